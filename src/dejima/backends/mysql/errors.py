"""Errors that the server reports, and the refusals that they become."""

from dejima.engine.refusals import CONSTRAINT_VIOLATION, FOREIGN_KEY_VIOLATION, UNIQUE_VIOLATION, StepError
from dejima.errors import StorageError
from dejima.model.transactions import Status

CASCADE_ERROR, INEXACT_JSON_ERROR, DIRECT_WRITE_ERROR = 31001, 31002, 31003
"""The peer's triggers signal these error numbers."""
LOCK_WAIT_TIMEOUT, DEADLOCK, QUERY_INTERRUPTED = 1205, 1213, 1317
LOCK_ERRORS = (LOCK_WAIT_TIMEOUT, DEADLOCK)
NO_SUCH_TABLE = 1146
RESOURCE_ERRORS = (3, 1021, 1030, 1037, 1038, 1041, 1114, 1180, 1197, 1206, 1290, 1836)
"""A full disk, too little memory, or a read-only server."""

_REFUSALS = {
    **dict.fromkeys((1048, 1364), ("not_null_violation", "a not-null constraint is violated")),
    **dict.fromkeys((1022, 1062, 1586), UNIQUE_VIOLATION),
    **dict.fromkeys((1216, 1217, 1451, 1452), FOREIGN_KEY_VIOLATION),
    **dict.fromkeys((3819, 4025), ("check_violation", "a check constraint is violated")),
    **dict.fromkeys(
        (1265, 1292, 1300, 1301, 1366, 1367, 1411, 1416, 1525, 3140, 3141, 3854, 3988),
        ("invalid_value", "the value is invalid for its type"),
    ),
    **dict.fromkeys((1264, 1690), ("invalid_value", "the number is out of range for its type")),
    1365: ("invalid_value", "the value causes a division by zero"),
    1406: ("invalid_value", "the text is too long for its column"),
    1644: CONSTRAINT_VIOLATION,
    CASCADE_ERROR: FOREIGN_KEY_VIOLATION,
    INEXACT_JSON_ERROR: ("invalid_value", "the database cannot store the JSON value exactly"),
}


class ServerError(StorageError):
    """A failed statement. Its text may hold private values."""

    def __init__(self, number: int, message: str, sqlstate: str = "") -> None:
        super().__init__(number, message, sqlstate)
        self.number, self.message, self.sqlstate = number, message, sqlstate

    def __str__(self) -> str:
        return f"{self.message} (error {self.number}, SQLSTATE {self.sqlstate})"


def translate_error(error: StorageError, *, is_client_sql: bool) -> StepError:
    """Classify `error`. Its text becomes the detail."""
    detail = str(error)
    if not isinstance(error, ServerError) or error.number == DIRECT_WRITE_ERROR:
        message = "the connection to the database was lost"
        return StepError("database_busy", message, detail, Status.UNAVAILABLE)
    if error.number in (*LOCK_ERRORS, QUERY_INTERRUPTED):
        return StepError("database_busy", "another connection locks the database", detail, Status.UNAVAILABLE)
    if error.number in RESOURCE_ERRORS:
        return StepError("storage_failure", "the database server cannot write", detail, Status.UNAVAILABLE)
    if error.number in _REFUSALS or error.sqlstate.startswith(("22", "23", "45")):
        return StepError(*_REFUSALS.get(error.number, CONSTRAINT_VIOLATION), detail)
    if is_client_sql:
        return StepError("invalid_sql", "the database cannot run the statement", detail, Status.INVALID)
    return StepError("rule_failed", "a view or a rule failed in the member's database", detail)
