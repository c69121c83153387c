"""Keeps `nextval` from returning a key that a shared table has. A later INSERT cannot tell its source."""

import asyncio
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set
from contextlib import suppress
from typing import TypeVar

from dejima.database.postgresql.errors import STORED_KEY_MESSAGE, translate_error
from dejima.database.postgresql.pool import RunnerPool
from dejima.database.postgresql.sequences import MAX_STORED_KEY_COUNT, SequenceTracker
from dejima.database.postgresql.sessions.statements import Kind, SessionStatement
from dejima.database.refusals import StepError
from dejima.database.sql_analysis import run_analysis
from dejima.errors import StorageError
from dejima.sql.tokens import split_words
from dejima.transactions import Statement, Status

T = TypeVar("T")

_HAS_REACHED_SQL = "SELECT 1 WHERE pg_sequence_last_value(to_regclass($1)) >= $2"


class DrawnKeyChecker:
    def __init__(self, sequences: SequenceTracker, pool: RunnerPool) -> None:
        self._sequences = sequences
        self._pool = pool
        self.lock = asyncio.Lock()
        """Limits the checks of all sessions to one connection of `pool`."""

    def list_sequences(self, statement: SessionStatement) -> list[str]:
        """Return the sequences to check. A write to the table itself has its triggers and constraints."""
        if statement.kind is not Kind.DATA or statement.changes_schema:
            return []
        return self._list_drawn_sequences(statement.query, statement.names, statement.targets)

    def _list_drawn_sequences(self, sql: str, words: Set[str], written_tables: Collection[str]) -> list[str]:
        functions = self._pool.auditor.drawing_functions
        if functions and (texts := [functions[word] for word in words if word in functions]):
            return self._sequences.list_key_sequences(" ".join([sql, *texts]), ())
        return self._sequences.list_key_sequences(sql, written_tables) if "nextval" in words else []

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

    def run_trials(self, statements: Iterable[Statement], run: Callable[[], T]) -> T:
        """Repeat `run`, which executes `statements`, until they have drawn no stored key."""
        names = set[str]()
        function_names = ["nextval", *map(str.lower, self._pool.auditor.drawing_functions)]
        for sql in {each.sql for each in statements}:
            lowercase_sql = sql.lower()
            if not any(name in lowercase_sql for name in function_names):
                continue
            words = set(run_analysis(split_words, sql))
            is_query = words.isdisjoint(("insert", "merge", "update"))
            names.update(self._list_drawn_sequences(sql, words, () if is_query else words))
        retry_count = 0
        while names and (next_keys := self.find_next_stored_keys(sorted(names))):
            result = run()
            try:
                self.check_sequences(next_keys)
                return result
            except StepError:
                if (retry_count := retry_count + 1) > MAX_STORED_KEY_COUNT:
                    raise
        return run()
