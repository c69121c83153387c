"""The server transaction of a trial, which is brought up to date only when a statement needs it.

A trial's state is its list of operations. BEGIN, savepoints, rollbacks and replay cost no round trip, because
they are queued in front of the next statement.
"""

from dataclasses import dataclass
from time import monotonic

from dejima.backends.postgresql.apply.replay import Replayer
from dejima.backends.postgresql.catalog.schema_monitor import SchemaMonitor
from dejima.backends.postgresql.connection import Call, Connection, build_call, build_settings_call
from dejima.backends.postgresql.schema.triggers import REPLAY_FLAG, REPLAY_SETTINGS
from dejima.backends.postgresql.trials.audit import Auditor
from dejima.backends.postgresql.trials.claim_locks import ClaimLock
from dejima.engine.backend import Operation

ROLLBACK, _BEGIN, _SAVE, _RELEASE, _RESTORE = map(
    build_call, ("ROLLBACK", "BEGIN", "SAVEPOINT step", "RELEASE step", "ROLLBACK TO step")
)
_DISABLE_TRIGGERS = build_settings_call(REPLAY_SETTINGS, is_local=True)
_ENABLE_TRIGGERS = build_call("SET LOCAL session_replication_role = origin")
_END_REPLAY = build_call(f"SET LOCAL {REPLAY_FLAG} = off")


@dataclass(slots=True)
class TableCheck:
    """Takes a writer's lock on tables that trials change without a write at the server.

    The sentinel follows the lock, so that the schema monitor has then noticed each change of those tables.
    """

    lock_sql: str
    was_queued: bool = False
    has_succeeded: bool = False


class TrialTransaction:
    def __init__(
        self, connection: Connection, replayer: Replayer, monitor: SchemaMonitor, auditor: Auditor
    ) -> None:
        self.operations: list[Operation] = []
        self.savepoints: list[int] = []
        """The length of `operations` at each of the engine's savepoints."""
        self.is_open = False
        self.begin_time = 0.0
        """When the last server transaction was queued, and with it the schema monitor's sentinel."""
        self.sent_count = 0
        """The number of `operations` that the server's transaction holds, once the queue has run."""
        self.has_failed = False
        self.first_calls: list[Call] = []
        """They follow each BEGIN."""
        self.table_check: TableCheck | None = None
        """It follows the next BEGIN, unless another transaction has tried it."""
        self._begin_call, self.rollback_call = map(connection.prepare_call, (_BEGIN, ROLLBACK))
        self._sent_savepoints: list[int] = []
        self._connection = connection
        self._queue = connection.queue
        self._replayer = replayer
        self._monitor = monitor
        self._auditor = auditor

    def queue_begin(self) -> None:
        if not self.is_open:
            get_command, calls = self._connection.get_command, [self._begin_call]
            if (check := self.table_check) and check.was_queued:  # It has failed, and would stop each trial.
                self.table_check = None
            elif check:
                calls.append((get_command(check.lock_sql), None))
                check.was_queued = True
            self._queue += (*calls, (get_command(self._monitor.sentinel_sql), None), *self.first_calls)
            self.is_open, self.begin_time = True, monotonic()

    def confirm_check(self) -> None:
        """Record that the calls of `queue_begin` have succeeded."""
        if self.table_check:
            self.table_check.has_succeeded, self.table_check = True, None

    def queue_state(self) -> None:
        """Queue the commands after which the server holds all `operations` and `savepoints`."""
        if not self.is_open:
            self.queue_begin()
        if not self.operations:
            return
        sent_savepoints = self._sent_savepoints
        while sent_savepoints and sent_savepoints[-1] not in self.savepoints:
            sent_savepoints.pop()
            self._queue.append(_RELEASE)
        for operation_count in self.savepoints:
            if operation_count >= max(self.sent_count, 1) and operation_count not in sent_savepoints:
                self._queue_replay(operation_count)
                sent_savepoints.append(operation_count)
                self._queue.append(_SAVE)
        self._queue_replay(len(self.operations))

    def _get_sentinel_call(self) -> Call:
        return self._connection.get_command(self._monitor.sentinel_sql), None

    def _queue_replay(self, operation_count: int) -> None:
        """Triggers stay on unless they interfere, because switching them expires all cached plans."""
        if operations := self.operations[self.sent_count : operation_count]:
            statements = self._replayer.list_statements(operations)
            calls = [(self._connection.get_command(sql), [rows]) for sql, rows in statements]
            if (tables := self._auditor.claimed_tables) and any(each[0] in tables for each in operations):
                self._queue.append(ClaimLock.SHARED.build_trial_call())
            if self._replayer.needs_replica_role(operations):
                self._queue += [
                    _DISABLE_TRIGGERS,
                    *calls,
                    _ENABLE_TRIGGERS,
                    self._get_sentinel_call(),
                    _END_REPLAY,
                ]
            else:
                self._queue += calls
            self.sent_count = operation_count

    def truncate_operations(self, operation_count: int) -> None:
        """Undo all but the first `operation_count` operations, and recover from a failed statement."""
        del self.operations[operation_count:]
        if self.sent_count <= operation_count and not self.has_failed:
            return
        sent_savepoints = self._sent_savepoints
        if not sent_savepoints or sent_savepoints[0] > operation_count:
            self.queue_rollback()
            return
        while sent_savepoints[-1] > operation_count:
            sent_savepoints.pop()
            self._queue += [_RESTORE, _RELEASE]
        self._queue.append(_RESTORE)
        self.sent_count, self.has_failed = sent_savepoints[-1], False

    def queue_rollback(self) -> None:
        """End the server's transaction. `operations` stay, and `queue_state` would replay them."""
        if self.is_open:
            self._queue[:] = [self.rollback_call]
        self.record_rollback()

    def record_rollback(self) -> None:
        self.is_open = self.has_failed = False
        self.sent_count = 0
        self._sent_savepoints.clear()
