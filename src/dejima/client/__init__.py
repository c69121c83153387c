"""Typed clients of a peer's HTTP API, with automatic idempotency keys and safe retries."""

from dejima.client.asynchronous import AsyncClient
from dejima.client.errors import (
    AuthenticationError,
    ClientError,
    CursorExpiredError,
    InvalidError,
    OverloadedError,
    PendingError,
    RefusedError,
    RejectedError,
    UnavailableError,
)
from dejima.client.results import Change, Commit, QueryResult, StatementResult, TransactionResult
from dejima.client.synchronous import Client
from dejima.model.transactions import AmendedRow, Statement

__all__ = [
    "AmendedRow",
    "AsyncClient",
    "AuthenticationError",
    "Change",
    "Client",
    "ClientError",
    "Commit",
    "CursorExpiredError",
    "InvalidError",
    "OverloadedError",
    "PendingError",
    "QueryResult",
    "RefusedError",
    "RejectedError",
    "Statement",
    "StatementResult",
    "TransactionResult",
    "UnavailableError",
]
