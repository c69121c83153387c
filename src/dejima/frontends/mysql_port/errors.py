"""MySQL's error numbers. docs/mysql-clients.md documents the mapping."""

import re

from dejima.backends.mysql.errors import ServerError
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError
from dejima.model.transactions import Status

ErrorCode = tuple[int, str]
"""The error number and the SQLSTATE."""

HANDSHAKE_ERROR = (1043, "08S01")
ACCESS_DENIED = (1045, "28000")
UNKNOWN_COMMAND = (1047, "08S01")
UNKNOWN_DATABASE = (1049, "42000")
DUPLICATE_COLUMN = (1060, "42S21")
PARSE_ERROR = (1064, "42000")
EMPTY_QUERY = (1065, "42000")
UNKNOWN_THREAD = (1094, "HY000")
UNKNOWN_CHARACTER_SET = (1115, "42000")
PACKET_TOO_LARGE = (1153, "08S01")
UNKNOWN_VARIABLE = (1193, "HY000")
WRONG_ARGUMENTS = (1210, "HY000")
WRONG_VALUE = (1231, "42000")
NOT_SUPPORTED = (1235, "42000")
UNKNOWN_STATEMENT = (1243, "HY000")
TRANSACTION_IN_PROGRESS = (1568, "25001")
MALFORMED_PACKET = (1835, "HY000")
TLS_REQUIRED = (3159, "HY000")
_UNKNOWN_ERROR_NUMBER = 1105
_SERVER_ERROR_PATTERN = re.compile(
    r"(?P<message>.*) \(error (?P<number>[0-9]+), SQLSTATE (?P<sqlstate>\w{5})\)", re.DOTALL
)
"""The text of a `ServerError`."""

_CODES_BY_REFUSAL = {
    "not_null_violation": (1048, "23000"),
    "unique_violation": (1062, "23000"),
    "foreign_key_violation": (1452, "23000"),
    "check_violation": (3819, "23000"),
    "query_timeout": (3024, "HY000"),
    "statement_timeout": (3024, "HY000"),
    "syntax_error": PARSE_ERROR,
    "unknown_table": (1146, "42S02"),
    "unsupported_statement": NOT_SUPPORTED,
}
_CODES_BY_SQLSTATE = {
    errors.TRANSACTION_RESOLUTION_UNKNOWN: (1180, "08007"),
    errors.PROTOCOL_VIOLATION: (1156, "08S01"),
    errors.FEATURE_NOT_SUPPORTED: NOT_SUPPORTED,
    errors.INVALID_PARAMETER_VALUE: WRONG_VALUE,
    errors.SQLSTATES_BY_STATUS[Status.REJECTED]: (1644, "45000"),
    errors.READ_ONLY_SQL_TRANSACTION: (1792, "25006"),
    errors.INVALID_AUTHORIZATION: ACCESS_DENIED,
    errors.INVALID_SAVEPOINT: (1305, "42000"),
    errors.SERIALIZATION_FAILURE: (1213, "40001"),
    errors.OUT_OF_MEMORY: (1041, "HY000"),
    errors.TOO_MANY_CONNECTIONS: (1040, "08004"),
    errors.SQLSTATES_BY_CODE["lock_not_available"]: (1205, "HY000"),
    errors.QUERY_CANCELED: (1317, "70100"),
}


class MysqlError(SqlError):
    """Fails the current statement."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(code[1], message)
        self.number = code[0]


class FatalMysqlError(MysqlError, errors.FatalError):
    """Closes the connection."""


def build_unsupported_error(construct: str, remedy: str) -> MysqlError:
    return MysqlError(NOT_SUPPORTED, f"the MySQL port does not support {construct}: {remedy}")


def convert_error(error: SqlError) -> ServerError:
    """An error of the member's own server stays unchanged, unless it concerns the peer's connection."""
    if isinstance(error, MysqlError):
        return ServerError(error.number, str(error), error.sqlstate)
    refusal = error.refusal
    is_statement_error = refusal and refusal.status in (Status.REJECTED, Status.INVALID)
    if refusal and is_statement_error and (match := _SERVER_ERROR_PATTERN.fullmatch(refusal.detail)):
        return ServerError(int(match["number"]), match["message"], match["sqlstate"])
    number, sqlstate = (
        _CODES_BY_REFUSAL.get(refusal.code if refusal else "")
        or _CODES_BY_SQLSTATE.get(error.sqlstate)
        or (_UNKNOWN_ERROR_NUMBER, error.sqlstate)
    )
    return ServerError(number, f"{error} ({error.detail})" if error.detail else str(error), sqlstate)
