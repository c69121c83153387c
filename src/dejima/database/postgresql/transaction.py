"""The server transaction of a trial, which is brought up to date only when a statement needs it.

A trial's state is its list of operations. BEGIN, savepoints, rollbacks and replay cost no round trip, because
they are queued in front of the next statement.
"""

from dejima.database.backend import Operation
from dejima.database.postgresql.connection import Connection
from dejima.database.postgresql.replay import Replayer
from dejima.database.postgresql.triggers import REPLAY_FLAG

_SWITCH_SQL = (
    f"SELECT set_config('session_replication_role', '{{}}', true), set_config('{REPLAY_FLAG}', '{{}}', true)"
)


class TrialTransaction:
    def __init__(self, connection: Connection, replayer: Replayer) -> None:
        self.operations: list[Operation] = []
        self.savepoints: list[int] = []
        """The length of `operations` at each of the engine's savepoints."""
        self.is_open = False
        self.sent_count = 0
        """The number of `operations` that the server's transaction holds, once the queue has run."""
        self.has_failed = False
        self._sent_savepoints: list[int] = []
        self._connection = connection
        self._queue = connection.queue
        self._replayer = replayer
        self.rollback_command = connection.prepare_command("ROLLBACK")
        (
            self._begin,
            self._save,
            self._release,
            self._restore,
            self._disable_triggers,
            self._enable_triggers,
        ) = (
            (connection.prepare_command(sql), None)
            for sql in (
                "BEGIN",
                "SAVEPOINT step",
                "RELEASE step",
                "ROLLBACK TO step",
                _SWITCH_SQL.format("replica", "on"),
                _SWITCH_SQL.format("origin", "off"),
            )
        )

    def queue_state(self) -> None:
        """Queue the commands after which the server holds all `operations` and `savepoints`."""
        if not self.is_open:
            self.is_open = True
            self._queue.append(self._begin)
        if not self.operations:
            return
        sent_savepoints = self._sent_savepoints
        while sent_savepoints and sent_savepoints[-1] not in self.savepoints:
            sent_savepoints.pop()
            self._queue.append(self._release)
        for operation_count in self.savepoints:
            if operation_count >= max(self.sent_count, 1) and operation_count not in sent_savepoints:
                self._queue_replay(operation_count)
                sent_savepoints.append(operation_count)
                self._queue.append(self._save)
        self._queue_replay(len(self.operations))

    def _queue_replay(self, operation_count: int) -> None:
        """Triggers stay on unless they interfere, because switching them expires all cached plans."""
        if operations := self.operations[self.sent_count : operation_count]:
            statements = self._replayer.list_statements(operations)
            calls = [(self._connection.get_command(sql), [rows]) for sql, rows in statements]
            if self._replayer.needs_replica_role(operations):
                self._queue += [self._disable_triggers, *calls, self._enable_triggers]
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
            self._queue += [self._restore, self._release]
        self._queue.append(self._restore)
        self.sent_count, self.has_failed = sent_savepoints[-1], False

    def queue_rollback(self) -> None:
        """End the server's transaction. `operations` stay, and `queue_state` would replay them."""
        if self.is_open:
            self._queue[:] = [(self.rollback_command, None)]
        self.record_rollback()

    def record_rollback(self) -> None:
        self.is_open = self.has_failed = False
        self.sent_count = 0
        self._sent_savepoints.clear()
