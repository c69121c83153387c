"""What the client's methods return. A value is None, bool, int, float, str or bytes."""

from datetime import datetime
from typing import Any

from msgspec import Struct

from dejima.model.transactions import AmendedRow


class QueryResult(Struct):
    columns: list[str]
    rows: list[tuple[Any, ...]]


class StatementResult(QueryResult):
    row_count: int


class TransactionResult(Struct):
    transaction_id: str
    results: list[StatementResult]
    """One per statement."""
    idempotency_key: str = ""
    amendments: list[AmendedRow] = []
    """The final shared rows, where they differ from what `results` show."""


class Change(Struct):
    """One row of a base table. `old` is None for an insertion, and `new` for a deletion."""

    table: str
    old: dict[str, Any] | None
    new: dict[str, Any] | None


class Commit(Struct):
    cursor: str
    """Resumes the feed after this transaction."""
    transaction_id: str
    changes: list[Change]
    origin: str | None = None
    """The member whose client sent the write. None for rows that the peer copied to join or resynchronize."""
    commit_time: datetime | None = None
