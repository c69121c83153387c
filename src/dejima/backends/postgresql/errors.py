"""Errors that the server reports, and the refusals that they become."""

from math import inf
from typing import Protocol

from psycopg import pq

from dejima.engine import refusals
from dejima.engine.refusals import CONSTRAINT_VIOLATION, FOREIGN_KEY_VIOLATION, UNIQUE_VIOLATION, StepError
from dejima.errors import StorageError
from dejima.model.transactions import Status

QUERY_CANCELED = "57014"
DEADLOCK_DETECTED = "40P01"
LOCK_NOT_AVAILABLE = "55P03"
UNDEFINED_TABLE = "42P01"
INDETERMINATE_DATATYPE = "42P18"
READ_ONLY_TRANSACTION = "25006"
STALE_RESULT_TYPE = "0A000"
STORED_KEY_MESSAGE = "a sequence generated a key that the shared table already has"

_CONSTRAINT_REFUSALS = {
    "23502": ("not_null_violation", "a not-null constraint is violated"),
    "23503": FOREIGN_KEY_VIOLATION,
    "23505": UNIQUE_VIOLATION,
    "23514": ("check_violation", "a check constraint is violated"),
}
_VALUE_CAUSES = {
    "22001": "the text is too long for its column",
    "22003": "the number is out of range for its type",
    "22008": "the date or time is out of range",
    "22012": "the value causes a division by zero",
    "22P05": "the value has a character that the database cannot store",
}
_LOCK_ERRORS = (DEADLOCK_DETECTED, LOCK_NOT_AVAILABLE)
_RESOURCE_CLASSES = ("53", "58")
_STATEMENT_CLASSES = ("08", "0A", "21", "25", "2D", "3F", "42", "54", "55", "XX")


class ErrorFields(Protocol):
    def error_field(self, code: int, /) -> bytes | None: ...


class ServerError(StorageError):
    """A failed command. Its text may hold private values."""

    def __init__(self, result: ErrorFields, *, was_queued: bool, elapsed_seconds: float = inf) -> None:
        self.sqlstate, self.primary_message, detail = (
            (result.error_field(field) or b"").decode(errors="replace")
            for field in (
                pq.DiagnosticField.SQLSTATE,
                pq.DiagnosticField.MESSAGE_PRIMARY,
                pq.DiagnosticField.MESSAGE_DETAIL,
            )
        )
        super().__init__(f"{self.primary_message}: {detail}" if detail else self.primary_message)
        self.was_queued = was_queued
        """The error belongs to a command that was queued before the one that the caller executed."""
        self.is_early_cancellation = (
            self.sqlstate == QUERY_CANCELED and elapsed_seconds < refusals.STATEMENT_TIMEOUT_SECONDS
        )
        """A blocked apply cancels a trial, and the server reports some lock timeouts as cancellations."""


class _StaleResultFields:
    def error_field(self, code: int, /) -> bytes | None:
        return {
            int(pq.DiagnosticField.SQLSTATE): STALE_RESULT_TYPE.encode(),
            int(pq.DiagnosticField.MESSAGE_PRIMARY): b"the columns of the result have changed",
        }.get(code)


def build_stale_result_error() -> ServerError:
    return ServerError(_StaleResultFields(), was_queued=False)


def describe_cause(error: StorageError) -> str:
    """Omit the server's detail, which holds row values."""
    return error.primary_message if isinstance(error, ServerError) else " ".join(str(error).split())


def build_busy_error(detail: str) -> StepError:
    return StepError("database_busy", "another connection locks the database", detail, Status.UNAVAILABLE)


def translate_error(error: StorageError, *, is_client_sql: bool) -> StepError:
    """Classify `error`. Its text becomes the detail."""
    if not isinstance(error, ServerError):
        return StepError(
            "database_busy", "the connection to the database was lost", str(error), Status.UNAVAILABLE
        )
    sqlstate, detail = error.sqlstate, str(error)
    if sqlstate in _LOCK_ERRORS or (error.is_early_cancellation and not is_client_sql):
        return build_busy_error(detail)
    if sqlstate == READ_ONLY_TRANSACTION:
        return StepError("storage_failure", "the database server is read-only", detail, Status.UNAVAILABLE)
    if sqlstate.startswith(_RESOURCE_CLASSES):
        return StepError("storage_failure", "the database server lacks resources", detail, Status.UNAVAILABLE)
    if sqlstate == QUERY_CANCELED:
        return StepError("statement_timeout", "a statement exceeds its time limit", detail, Status.INVALID)
    if error.was_queued:
        message = "another transaction changed the rows of this one"
        return StepError("conflict", message, detail, Status.UNAVAILABLE)
    if error.primary_message == STORED_KEY_MESSAGE:
        return StepError(*UNIQUE_VIOLATION, detail)
    if sqlstate.startswith("22"):
        return StepError(
            "invalid_value", _VALUE_CAUSES.get(sqlstate, "the value is invalid for its type"), detail
        )
    if not sqlstate.startswith(_STATEMENT_CLASSES):
        return StepError(*_CONSTRAINT_REFUSALS.get(sqlstate, CONSTRAINT_VIOLATION), detail)
    if is_client_sql:
        return StepError("invalid_sql", "the database cannot run the statement", detail, Status.INVALID)
    return StepError("rule_failed", "a view or a rule failed in the member's database", detail)
