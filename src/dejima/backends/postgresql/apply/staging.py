"""Writes the operations of large transactions ahead of their decision, each in an open server transaction.

A stage only saves time. If it is lost or fails, the apply replays the logged operations as usual.
"""

import logging
from collections.abc import Sequence
from dataclasses import dataclass

from dejima.backends.postgresql.apply.store import PostgresqlStore, Statement, check_writer_session
from dejima.backends.postgresql.connection import Connection, build_call
from dejima.backends.postgresql.errors import describe_cause
from dejima.engine import waiting
from dejima.engine.chunks.encoding import unpack_operations
from dejima.errors import StorageError

MAX_STAGE_COUNT = 2
_SETTINGS = {"lock_timeout": "250ms"}
"""Only a decided commit may end the sessions that block it."""

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Stage:
    connection: Connection
    chunk_count: int
    written_chunks: tuple[bytes, ...] = ()


class StagedWrites:
    """Only `commit_stage` may overlap another call."""

    def __init__(self, url: str, store: PostgresqlStore) -> None:
        self._url = url
        self._store = store
        self._stages: dict[int, _Stage] = {}

    def stage_chunks(self, stage_id: int, chunks: Sequence[bytes], chunk_count: int) -> bool:
        """Implement `Database.stage_chunks`."""
        try:
            if stage_id not in self._stages:
                if len(self._stages) >= MAX_STAGE_COUNT:
                    return False
                connection = Connection(self._url, self._store.connection.settings | _SETTINGS)
                connection.queue.append(build_call("BEGIN"))
                self._stages[stage_id] = _Stage(connection, chunk_count)
            stage = self._stages[stage_id]
            for chunk in chunks:  # The server writes one chunk while the next is encoded.
                statements = self._store.replayer.list_statements(unpack_operations(chunk))
                stage.connection.collect_results(blocks=True, results=[])
                _queue_statements(stage.connection, [(sql, [rows]) for sql, rows in statements])
                stage.connection.send_queue()
                waiting.yield_if_due()
            stage.connection.collect_results(blocks=True, results=[])
        except StorageError as error:
            logger.warning("staging_failed", extra={"cause": describe_cause(error)})
            self.discard_stage(stage_id)
            return False
        stage.written_chunks += tuple(chunks)
        return True

    def commit_stage(self, chunks: Sequence[bytes], statements: Sequence[Statement]) -> bool:
        """Commit a stage of exactly `chunks` with `statements`. After False, it may have committed."""
        for stage_id, stage in self._stages.items():
            if (stage.chunk_count, stage.written_chunks) == (len(chunks), tuple(chunks)):
                return self._commit_transaction(self._stages.pop(stage_id).connection, statements)
        return False

    def discard_stage(self, stage_id: int) -> None:
        if stage := self._stages.pop(stage_id, None):
            stage.connection.close()

    def close(self) -> None:
        for stage_id in list(self._stages):
            self.discard_stage(stage_id)

    def _commit_transaction(self, connection: Connection, statements: Sequence[Statement]) -> bool:
        try:
            check_writer_session(connection, self._store.session_key)
            _queue_statements(connection, statements)
            connection.execute_command(*build_call("COMMIT"))
        except StorageError as error:
            logger.warning("staging_failed", extra={"cause": describe_cause(error)})
            return False
        finally:
            connection.close()
        return True


def _queue_statements(connection: Connection, statements: Sequence[Statement]) -> None:
    connection.queue += [(connection.get_command(sql), arguments) for sql, arguments in statements]
