"""Opens SQLite connections and translates their errors."""

import apsw

from dejima.backends.sqlite.arithmetic import (
    OPERAND_FUNCTION,
    QUOTIENT_FUNCTION,
    ROUND_DECIMAL_FUNCTION,
    ROUND_FLOAT_FUNCTION,
    check_operand,
    check_quotient,
    round_decimal,
    round_float,
)
from dejima.backends.sqlite.collations import register_collations
from dejima.backends.sqlite.damage import is_corruption, mark_corrupt
from dejima.backends.sqlite.text_formats import REFUSAL_FUNCTION, refuse_format
from dejima.engine import waiting
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.engine.refusals import FOREIGN_KEY_VIOLATION, UNIQUE_VIOLATION, StepError
from dejima.errors import StorageError
from dejima.model.transactions import Status

STATEMENT_ERRORS = (apsw.Error, UnicodeError, OverflowError, KeyError, TypeError, ValueError)
"""What apsw raises for a failed statement, including a missing or unbindable parameter."""

_CONNECTION_PRAGMAS = ("journal_mode", "synchronous", "temp_store", "locking_mode")
_BUSY_TIMEOUT_MS = 250
_BUSY_INTERVAL_MS = 2
_STATEMENT_CACHE_SIZE = 512
"""apsw scans its cache on every execution, and evicts a statement after this many executions of others."""
_PAGE_SIZE = 1024
"""Of a new database. A commit writes and checksums each changed page whole."""
_MAX_IDLE_WAL_BYTES = 32 << 20
_STORAGE_ERRORS = (apsw.CantOpenError, apsw.IOError, apsw.ReadOnlyError)
_CONSTRAINT_REFUSALS = {
    apsw.SQLITE_CONSTRAINT_CHECK: ("check_violation", "a check constraint is violated"),
    apsw.SQLITE_CONSTRAINT_FOREIGNKEY: FOREIGN_KEY_VIOLATION,
    apsw.SQLITE_CONSTRAINT_NOTNULL: ("not_null_violation", "a not-null constraint is violated"),
    apsw.SQLITE_CONSTRAINT_PRIMARYKEY: UNIQUE_VIOLATION,
    apsw.SQLITE_CONSTRAINT_ROWID: UNIQUE_VIOLATION,
    apsw.SQLITE_CONSTRAINT_UNIQUE: UNIQUE_VIOLATION,
}


def open_connection(filename: str, flags: int) -> apsw.Connection:
    """Open `filename` with stored triggers disabled (see `triggers`)."""
    flags |= apsw.SQLITE_OPEN_URI
    connection = apsw.Connection(filename, flags, statementcachesize=_STATEMENT_CACHE_SIZE)
    connection.set_busy_timeout(_BUSY_TIMEOUT_MS)
    connection.config(apsw.SQLITE_DBCONFIG_ENABLE_TRIGGER, 0)
    # Otherwise SQLite prepares a statement again for each value bound to LIKE or to an analyzed index.
    connection.config(apsw.SQLITE_DBCONFIG_ENABLE_QPSG, 1)
    register_collations(connection)
    connection.create_scalar_function(OPERAND_FUNCTION, check_operand, 1, deterministic=True)
    connection.create_scalar_function(QUOTIENT_FUNCTION, check_quotient, 1, deterministic=True)
    connection.create_scalar_function(ROUND_DECIMAL_FUNCTION, round_decimal, 1, deterministic=True)
    connection.create_scalar_function(ROUND_FLOAT_FUNCTION, round_float, 1, deterministic=True)
    connection.create_scalar_function(REFUSAL_FUNCTION, refuse_format, 1)
    connection.create_scalar_function(ORIGIN_FUNCTION, lambda *_: None, 0)  # ALTER TABLE checks triggers.
    return connection


def wait_while_busy(attempt_count: int) -> bool:
    """A busy handler that lets the event loop run. Return False once the timeout has passed."""
    if attempt_count * _BUSY_INTERVAL_MS >= _BUSY_TIMEOUT_MS:
        return False
    waiting.sleep(_BUSY_INTERVAL_MS / 1000)
    return True


def open_writer(filename: str, *, durable: bool, flags: int = 0) -> apsw.Connection:
    connection = open_connection(filename, apsw.SQLITE_OPEN_READWRITE | flags)
    connection.set_busy_handler(wait_while_busy)
    connection.pragma("page_size", _PAGE_SIZE)
    connection.pragma("synchronous", "NORMAL" if durable else "OFF")
    connection.pragma("journal_mode", "WAL")
    connection.pragma("journal_size_limit", _MAX_IDLE_WAL_BYTES)
    connection.pragma("temp_store", "FILE")  # Only sorts and statement journals past the cache use a file.
    connection.pragma("foreign_keys", True)
    connection.pragma("secure_delete", True, schema="main")
    return connection


def _ignore_transaction_control(action: int, name: str | None, *_: str | None) -> int:
    is_connection_pragma = action == apsw.SQLITE_PRAGMA and (name or "").lower() in _CONNECTION_PRAGMAS
    return apsw.SQLITE_IGNORE if action == apsw.SQLITE_TRANSACTION or is_connection_pragma else apsw.SQLITE_OK


def run_script(connection: apsw.Connection, script: str) -> None:
    """Run `script` in the open transaction, ignoring its BEGIN and COMMIT."""
    authorizer, connection.authorizer = connection.authorizer, _ignore_transaction_control
    try:
        connection.execute(script, can_cache=False).fetchall()
    finally:
        connection.authorizer = authorizer


def translate_error(error: Exception, filename: str, *, is_client_sql: bool) -> StepError | StorageError:
    """Classify one of `STATEMENT_ERRORS`. Its text, which may hold private values, becomes the detail."""
    detail = f"parameter {error} has no value" if isinstance(error, KeyError) else str(error)
    if is_corruption(error):
        return mark_corrupt(filename, error)
    if isinstance(error, apsw.FullError):  # Also raised for a large sort, and for the last AUTOINCREMENT key.
        return StepError(
            "storage_failure", "the database has no space for the write", detail, Status.UNAVAILABLE
        )
    if isinstance(error, _STORAGE_ERRORS):
        return StorageError(f"the SQLite database failed: {detail}")
    if isinstance(error, apsw.BusyError):
        return StepError("database_busy", "another connection locks the database", detail, Status.UNAVAILABLE)
    if isinstance(error, apsw.ConstraintError):
        default = ("constraint_violation", "a constraint or a trigger refuses the change")
        return StepError(*_CONSTRAINT_REFUSALS.get(getattr(error, "extendedresult", 0), default), detail)
    if is_client_sql:
        return StepError("invalid_sql", "the database cannot run the statement", detail, Status.INVALID)
    return StepError("rule_failed", "a view or a rule failed in the member's database", detail)
