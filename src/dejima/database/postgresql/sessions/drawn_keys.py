"""Keeps `nextval` from returning a key that a shared table has. A later INSERT cannot tell its source."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress

from dejima.database.postgresql.errors import STORED_KEY_MESSAGE, translate_error
from dejima.database.postgresql.pool import RunnerPool
from dejima.database.postgresql.sequences import SequenceTracker
from dejima.database.postgresql.sessions.statements import Kind, SessionStatement
from dejima.database.refusals import StepError
from dejima.errors import StorageError
from dejima.transactions import Status

_HAS_REACHED_SQL = "SELECT 1 WHERE pg_sequence_last_value(to_regclass($1)) >= $2"


class DrawnKeyChecker:
    def __init__(self, sequences: SequenceTracker, pool: RunnerPool) -> None:
        self._sequences = sequences
        self._pool = pool
        self.lock = asyncio.Lock()
        """Limits the checks of all sessions to one connection of `pool`."""

    def list_sequences(self, statement: SessionStatement) -> list[str]:
        """Return the sequences to check. A write to the table itself has its triggers and constraints."""
        if "nextval" not in statement.names or statement.kind is not Kind.DATA or statement.changes_schema:
            return []
        return self._sequences.list_key_sequences(statement.query, statement.targets)

    def find_next_stored_keys(self, names: Sequence[str]) -> dict[str, int]:
        """Call this in a lane before the statement. It finds nothing in a table that a session has locked."""
        with suppress(StorageError), self._pool.use_connection() as connection:
            return self._sequences.find_next_stored_keys(connection, names)
        return {}

    def check_sequences(self, next_keys: Mapping[str, int]) -> None:
        """In a lane, raise `StepError` if a sequence has reached its key in `next_keys`."""
        try:
            with self._pool.use_connection() as connection:
                has_reached = any(
                    connection.fetch_rows(_HAS_REACHED_SQL, *each) for each in next_keys.items()
                )
        except StorageError as error:
            raise translate_error(error, is_client_sql=False) from None
        if has_reached:
            raise StepError("conflict", STORED_KEY_MESSAGE, status=Status.OVERLOADED)
