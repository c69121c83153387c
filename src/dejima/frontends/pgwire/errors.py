"""SQLSTATE codes. docs/sql-clients.md documents the mapping from statuses."""

from pygwire.messages import ErrorResponse

from dejima.errors import DejimaError
from dejima.model.transactions import Outcome, Refusal, Status, format_refusal
from dejima.runtime.service import TakeoverRefusal

TRANSACTION_RESOLUTION_UNKNOWN = "08007"
PROTOCOL_VIOLATION = "08P01"
FEATURE_NOT_SUPPORTED = "0A000"
INVALID_PARAMETER_VALUE = "22023"
INVALID_TEXT_REPRESENTATION = "22P02"
INVALID_BINARY_REPRESENTATION = "22P03"
BAD_COPY_FILE_FORMAT = "22P04"
ACTIVE_SQL_TRANSACTION = "25001"
READ_ONLY_SQL_TRANSACTION = "25006"
NO_ACTIVE_SQL_TRANSACTION = "25P01"
IN_FAILED_SQL_TRANSACTION = "25P02"
INVALID_SQL_STATEMENT_NAME = "26000"
INVALID_AUTHORIZATION = "28000"
INVALID_PASSWORD = "28P01"
INVALID_CURSOR_NAME = "34000"
INVALID_SAVEPOINT = "3B001"
INVALID_CATALOG_NAME = "3D000"
SERIALIZATION_FAILURE = "40001"
SYNTAX_ERROR = "42601"
UNDEFINED_OBJECT = "42704"
DATATYPE_MISMATCH = "42804"
OUT_OF_MEMORY = "53200"
TOO_MANY_CONNECTIONS = "53300"
PROGRAM_LIMIT_EXCEEDED = "54000"
QUERY_CANCELED = "57014"
CANNOT_CONNECT_NOW = "57P03"

SQLSTATES_BY_STATUS = {
    Status.REJECTED: "23000",
    Status.UNAVAILABLE: "58000",
    Status.OVERLOADED: "53000",
    Status.INVALID: "42000",
}
SQLSTATES_BY_CODE = {
    "conflict": SERIALIZATION_FAILURE,
    "lock_not_available": "55P03",
    "unsupported_feature": FEATURE_NOT_SUPPORTED,
    "not_null_violation": "23502",
    "foreign_key_violation": "23503",
    "unique_violation": "23505",
    "check_violation": "23514",
    "read_only": READ_ONLY_SQL_TRANSACTION,
    "forbidden_statement": "42501",
    "statement_too_large": PROGRAM_LIMIT_EXCEEDED,
    "transaction_too_large": PROGRAM_LIMIT_EXCEEDED,
    "query_canceled": QUERY_CANCELED,
    "query_timeout": QUERY_CANCELED,
    "result_too_large": PROGRAM_LIMIT_EXCEEDED,
}


class SqlError(DejimaError):
    """Fails the current transaction. The connection stays usable."""

    severity = "ERROR"
    refusal: Refusal | None = None
    """The cause, if the error comes from `convert_refusal`."""

    def __init__(self, sqlstate: str, message: str, detail: str = "") -> None:
        super().__init__(message)
        self.sqlstate = sqlstate
        self.detail = detail

    def is_conflict(self) -> bool:
        """Return whether the same transaction may succeed if it runs again."""
        return self.sqlstate == SERIALIZATION_FAILURE

    def encode_response(self) -> bytes:
        fields = {
            "S": self.severity,
            "V": self.severity,
            "C": self.sqlstate,
            "M": str(self),
            "D": self.detail,
        }
        return ErrorResponse(
            {name: text.replace("\0", "\\0") for name, text in fields.items() if text}
        ).to_wire()


class FatalError(SqlError):
    """Closes the connection."""

    severity = "FATAL"


def convert_refusal(refusal: Refusal) -> SqlError:
    sqlstate = SQLSTATES_BY_CODE.get(refusal.code) or SQLSTATES_BY_STATUS[refusal.status]
    if isinstance(refusal, TakeoverRefusal):
        sqlstate = SERIALIZATION_FAILURE
    detail = f"status={refusal.status} code={refusal.code} peer={refusal.peer}"
    error = SqlError(sqlstate, format_refusal(refusal), detail)
    error.refusal = refusal
    return error


def create_pending_error(outcome: Outcome) -> SqlError:
    message = f"the outcome of transaction {outcome.transaction_id} is unknown; it may still commit"
    return SqlError(TRANSACTION_RESOLUTION_UNKNOWN, message, "status=pending")


def check_outcome(outcome: Outcome) -> None:
    """Raise `SqlError` unless the transaction has committed."""
    if outcome.status is Status.COMMITTED:
        return
    if outcome.status is Status.PENDING or outcome.error is None:
        raise create_pending_error(outcome)
    raise convert_refusal(outcome.error)


def check_limit(name: str, value: int, maximum: int) -> None:
    if value > maximum:
        raise SqlError(PROGRAM_LIMIT_EXCEEDED, f"{name}={value} exceeds max_{name}={maximum}")
