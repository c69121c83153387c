"""Logs the definitions that change while a peer runs. See `storage.table_definitions`."""

from collections.abc import Callable
from contextlib import suppress

from dejima.engine import waiting
from dejima.server.peer_storage import PeerStorage
from dejima.storage.log import Log
from dejima.storage.table_definitions import record_definitions, write_definitions


class DefinitionRecorder:
    def __init__(self, storage: PeerStorage, log: Log, has_queued_migration: Callable[[], bool]) -> None:
        self._storage, self._log, self._has_queued_migration = storage, log, has_queued_migration
        self._table_names = storage.list_logged_tables()
        self._version: object = None

    def record_changes(self) -> None:
        """Call this within a job. A header must describe the schema after all commits that precede it."""
        storage, database = self._storage, self._storage.managed_database
        table_names = storage.list_logged_tables()
        version = database.adapter, database.adapter.get_outside_version(), table_names
        if version == self._version or database.adapter.get_problem() or self._has_queued_migration():
            return
        with suppress(database.adapter.retryable_error_type):  # The next call tries again.
            history = record_definitions(storage.history, database, self._table_names, table_names)
            if history != storage.history:
                # Before the log, or a start would take a later offline change for one that a backup lacks.
                write_definitions(database, history)
                if storage.system.is_embedded:  # Its sync would block the event loop.
                    waiting.run_in_thread(database.sync_commits)
                else:
                    database.sync_commits()
                if self._has_queued_migration():
                    return
                storage.history = history
                self._log.append_header()
            self._version, self._table_names = version, table_names
