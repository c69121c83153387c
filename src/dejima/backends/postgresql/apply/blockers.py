"""Removes the sessions whose locks block a decided commit, and tells whose locks block a trial."""

import logging
import time
from collections.abc import Callable
from contextlib import AbstractContextManager

from dejima.backends.postgresql.apply.prepared import roll_back_blocking
from dejima.backends.postgresql.connection import Connection, build_settings_call
from dejima.backends.postgresql.errors import describe_cause
from dejima.backends.postgresql.lock_timeouts import is_lock_timeout
from dejima.errors import StorageError

MAX_APPLY_DELAY_SECONDS = 0.25
"""A direct session that blocks a decided commit for this long is terminated, as on a hot standby."""
_CHECK_INTERVAL_SECONDS = 0.02
_BLOCKERS_SQL = """SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_get_activity($1)
WHERE wait_event IN ('relation', 'transactionid', 'tuple')"""
_PREPARED_PID = 0
"""How `pg_blocking_pids` reports a prepared transaction."""
_CLASSIFICATION_SECONDS = 0.05
_HOLDERS_SQL = """SELECT bool_and(usename = session_user)
    AND bool_or(mode = 'RowExclusiveLock' AND xact_start < now() - interval '5 ms')
FROM pg_locks JOIN pg_stat_activity USING (pid)
WHERE datname = current_database() AND usename IS NOT NULL AND locktype = 'relation'
    AND mode NOT IN ('AccessShareLock', 'ShareUpdateExclusiveLock', 'SIReadLock')
    AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname ~ '^dejima_')"""
_AWAIT_VACUUM_SQL = """SELECT pg_relation_size(relation)
FROM pg_locks JOIN pg_stat_progress_vacuum USING (pid)
WHERE datname = current_database() AND locktype = 'relation' AND mode = 'AccessExclusiveLock' AND granted"""
"""Requests a lock on each table that VACUUM is truncating."""
_VACUUM_TIMEOUT_CALL = build_settings_call({"lock_timeout": "100ms"}, is_local=True)
"""VACUUM looks for waiters every 20 ms, and so misses the shorter wait of a trial."""

logger = logging.getLogger(__name__)


class BlockerRemover:
    def __init__(self, url: str, is_trial_backend: Callable[[int], bool]) -> None:
        self.abort_session: Callable[[int], bool] = lambda backend_pid: False
        """Aborts the transaction of the client session with that backend. Returns whether one has it."""
        self.unlogged_prepared_ids: set[str] = set()
        """The prepared transactions that the log lacked at the start. Only these may be rolled back."""
        self._url = url
        self._is_trial_backend = is_trial_backend
        self._connection: Connection | None = None
        self._next_check_time = 0.0

    def remove_blockers(self, writer_pid: int, elapsed_seconds: float) -> None:
        """Call this periodically while backend `writer_pid` has been applying for `elapsed_seconds`."""
        if elapsed_seconds < _CHECK_INTERVAL_SECONDS or time.monotonic() < self._next_check_time:
            return
        self._next_check_time = time.monotonic() + min(elapsed_seconds / 2, MAX_APPLY_DELAY_SECONDS)
        try:
            if self._connection is None or self._connection.is_closed():
                self._connection = Connection(self._url)
            for (pid,) in self._connection.fetch_rows(_BLOCKERS_SQL, writer_pid):
                if pid == _PREPARED_PID:
                    roll_back_blocking(self._connection, writer_pid, self.unlogged_prepared_ids)
                elif self._is_trial_backend(pid):
                    self._connection.fetch_rows("SELECT pg_cancel_backend($1)", pid)
                elif not self.abort_session(pid) and elapsed_seconds >= MAX_APPLY_DELAY_SECONDS:
                    self._connection.fetch_rows("SELECT pg_terminate_backend($1)", pid)
                    logger.warning("blocking_session_terminated", extra={"backend_pid": pid})
        except StorageError as error:
            logger.warning("apply_blocked", extra={"cause": describe_cause(error)})

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()


class LockClassifier:
    """A direct client cannot write a managed table, so a writer with the peer's role is the peer's own."""

    def __init__(self, use_connection: Callable[[], AbstractContextManager[Connection]]) -> None:
        self._use_connection = use_connection
        self._expiry_time = 0.0
        self._are_transient = False

    def are_locks_transient(self) -> bool:
        """Return whether only the peer's own writes block a write, or VACUUM does, which then yields."""
        if time.monotonic() >= self._expiry_time:
            self._expiry_time = time.monotonic() + _CLASSIFICATION_SECONDS
            try:
                with self._use_connection() as connection:
                    vacuum_call = connection.bind_values(_AWAIT_VACUUM_SQL)
                    connection.queue.append(_VACUUM_TIMEOUT_CALL)
                    has_waited = bool(connection.execute_command(*vacuum_call)[0])
                    self._are_transient = has_waited or connection.fetch_rows(_HOLDERS_SQL) == [(True,)]
            except StorageError as error:
                self._are_transient = is_lock_timeout(error)
        return self._are_transient
