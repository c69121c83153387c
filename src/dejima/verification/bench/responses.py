"""The outcome of an operation as the load generator sees it, in the form of the HTTP API."""

from typing import Any

from msgspec import Struct

from dejima.model.transactions import Status


class Result(Struct, gc=False):
    rows: list[tuple[Any, ...]] = []


class ErrorBody(Struct, frozen=True, gc=False):
    code: str = ""
    message: str = ""
    peer: str = ""


class Response(Result, gc=False):
    """A transaction's outcome, or a query's result, which has no status."""

    status: Status = Status.COMMITTED
    transaction_id: str = ""
    results: list[Result] = []
    error: ErrorBody = ErrorBody()
    conflict_count: int = 0
    """How often the client repeated the transaction after SQLSTATE 40001."""
    pool_wait_seconds: float = 0.0
