"""What a client submits and what it gets back, independent of the client protocol."""

from collections.abc import Container
from contextlib import suppress
from enum import StrEnum
from typing import Any

from msgspec import DecodeError, Struct, msgpack

from dejima.errors import DejimaError

LAST_ROWID_PARAMETER = "dejima_last_insert_rowid"
CHANGES_PARAMETER = "dejima_changes"
"""The parameters with which a connection to the SQL port continues these two SQLite functions."""
SHORT_LIMIT_PARAMETER = "dejima_short_time_limit"
"""A query with this parameter gets `statement_timeout` before it delays other writes much."""
SHORT_LIMIT_SECONDS = 0.02
_ORIGINAL_PARAMETER = "dejima_original_statement"


class Status(StrEnum):
    COMMITTED = "committed"
    PENDING = "pending"
    REJECTED = "rejected"
    UNAVAILABLE = "unavailable"
    OVERLOADED = "overloaded"
    INVALID = "invalid"


class Statement(Struct, forbid_unknown_fields=True, gc=False):
    sql: str
    parameters: dict[str, Any] = {}
    expected_row_count: int | None = None


def attach_original(converted: Statement, original: Statement) -> Statement:
    """Let `restore_original` undo the conversion of parameters, which can depend on the stored rows."""
    if converted != original:
        values = {
            name: value for name, value in original.parameters.items() if converted.parameters[name] != value
        }
        added_names = list(converted.parameters.keys() - original.parameters.keys())
        converted.parameters[_ORIGINAL_PARAMETER] = msgpack.encode((original.sql, values, added_names))
    return converted


def restore_original(statement: Statement) -> Statement:
    """Return `statement` as its client sent it."""
    if _ORIGINAL_PARAMETER not in statement.parameters:
        return statement
    with suppress(TypeError, ValueError, DecodeError):  # A client may use that name itself.
        sql, values, added_names = msgpack.decode(statement.parameters[_ORIGINAL_PARAMETER])
        names = statement.parameters.keys() - {_ORIGINAL_PARAMETER, *added_names}
        parameters = {name: statement.parameters[name] for name in names} | values
        return Statement(sql, parameters, statement.expected_row_count)
    return statement


class StatementResult(Struct, omit_defaults=True, gc=False):
    columns: list[str]
    rows: list[tuple[Any, ...]]
    """Values are None, bool, int, float, str or bytes, so that a stored result repeats exactly."""
    row_count: int
    column_types: list[str | None] = []
    """The name of each column's type, where the database declares one."""
    last_insert_rowid: int | None = None
    """The new value of `last_insert_rowid()` if the statement changed it, or MySQL's insert id."""
    native_metadata: bytes = b""
    """What else a client of the database's own protocol needs. The back end defines the encoding."""


class Refusal(Struct, frozen=True, omit_defaults=True, gc=False):
    """Why a transaction was not applied. Every field except `detail` is public."""

    status: Status
    code: str
    message: str
    peer: str
    detail: str = ""
    """Database error text. Only clients of `peer` see it: the protocol removes it from messages."""
    statement_index: int | None = None
    """Of the client's statement that failed, if the transaction has several."""


def format_refusal(refusal: Refusal) -> str:
    """Return the message for this member's own clients, who may see its database's error text."""
    if refusal.detail in refusal.message:
        return refusal.message
    return f"{refusal.message}: {refusal.detail}"


class RefusalError(DejimaError):
    def __init__(self, refusal: Refusal) -> None:
        super().__init__(refusal.message)
        self.refusal = refusal


class TransactionRequest(Struct, gc=False):
    statements: list[Statement]
    idempotency_key: str | None = None
    timeout_seconds: float = 5.0


class AmendedRow(Struct, gc=False):
    """A shared row in which a member has stored other values than the client wrote."""

    group: str
    table: str
    key: dict[str, Any]
    row: dict[str, Any] | None
    """As committed. None if the amendment has taken it out of this shared table."""
    amended_by: dict[str, str]
    """The member that set each amended column."""


class MemberReplies(Struct, array_like=True, gc=False):
    """When the replies to one attempt reached its coordinator, by that peer's clock."""

    coordinator: str
    start_time: float
    votes: list[tuple[str, float, int]] = []
    """The sender, the time and the `step_mask` of each vote that no lock has blocked."""
    decision_time: float = 0.0
    confirmations: list[tuple[str, float]] = []
    awaited_members: tuple[str, ...] = ()
    """Those that the attempt waited for when it failed."""

    def select_members(self, members: Container[str]) -> "MemberReplies":
        """Return the replies of `members`, with times that count from the start."""
        start = self.start_time
        return MemberReplies(
            self.coordinator,
            0.0,
            [(name, time - start, 0) for name, time, _ in self.votes if name in members],
            self.decision_time - start,
            [(name, time - start) for name, time in self.confirmations if name in members],
        )


class Outcome(Struct, omit_defaults=True, gc=False):
    status: Status
    transaction_id: str = ""
    results: list[StatementResult] = []
    error: Refusal | None = None
    timeline: tuple[float, ...] = ()
    """When a shared write arrived, began its last attempt, was decided, applied here and confirmed.

    Empty for any other outcome, and for a repeated key.
    """
    amendments: tuple[AmendedRow, ...] = ()
    is_repetition: bool = False
    """Set only for a session whose idempotency key already had a transaction, so its own was discarded."""
    replies: MemberReplies | None = None
    """To the write's last attempt. Like `timeline`, they are not stored."""
    pending_id: str = ""
    """The `transaction_id` with which a client of this write was told `pending`."""
