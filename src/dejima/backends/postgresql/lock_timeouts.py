"""Runs background queries, which must neither wait for a lock nor have its holder terminated."""

from dejima.backends.postgresql.connection import Call, Connection, build_settings_call
from dejima.backends.postgresql.errors import LOCK_NOT_AVAILABLE, ServerError
from dejima.errors import StorageError
from dejima.model.changes import Row

_LOCK_TIMEOUT_CALL = build_settings_call({"lock_timeout": "20ms"}, is_local=True)


def execute_with_lock_timeout(connection: Connection, *calls: Call) -> tuple[list[Row], int]:
    """Run `calls` as one transaction, and return the rows and the row count of the last.

    It suspends `on_wait`, with which the writer's connection removes the blockers of an apply.
    """
    on_wait, connection.on_wait = connection.on_wait, lambda elapsed_seconds: None
    try:
        connection.queue += [_LOCK_TIMEOUT_CALL, *calls[:-1]]
        return connection.execute_command(*calls[-1])
    finally:
        connection.on_wait = on_wait


def is_lock_timeout(error: StorageError) -> bool:
    return isinstance(error, ServerError) and (
        error.sqlstate == LOCK_NOT_AVAILABLE or error.is_early_cancellation
    )
