"""Keeps `nextval` from returning a key that a shared table has. A later INSERT cannot tell its source."""

import asyncio
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set
from contextlib import suppress
from functools import partial
from typing import TypeVar

from dejima.backends.postgresql.apply.sequences import MAX_STORED_KEY_COUNT, SequenceTracker
from dejima.backends.postgresql.errors import (
    LOCK_NOT_AVAILABLE,
    STORED_KEY_MESSAGE,
    ServerError,
    translate_error,
)
from dejima.backends.postgresql.sessions import calls
from dejima.backends.postgresql.sessions.connection import SessionConnection
from dejima.backends.postgresql.sessions.runner import run_calls
from dejima.backends.postgresql.sessions.statements import Kind, SessionStatement
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.postgresql.trials.pool import RunnerPool
from dejima.engine.refusals import StepError
from dejima.engine.sql_analysis import run_analysis
from dejima.errors import StorageError
from dejima.model.transactions import Statement, Status
from dejima.sql import wire
from dejima.sql.tokens import split_words

T = TypeVar("T")

_HAS_REACHED_SQL = "SELECT 1 WHERE pg_sequence_last_value(to_regclass($1)) >= $2"
_SEARCH_SETTINGS = [
    wire.build_call(b"SET LOCAL " + each)
    for each in (b"role = none", b"lock_timeout = 1", b"enable_seqscan = off", b"jit = off")
]


class LockedTableError(StepError):
    """An exclusive table lock prevents the search for stored keys."""

    def __init__(self, detail: str) -> None:
        super().__init__(
            "database_busy", "the keys of a shared table cannot be read", detail, Status.UNAVAILABLE
        )


def _fetch_in_session(session: SessionConnection, sql: str, *arguments: str) -> list[list[int | None]]:
    """Run a query of integers with the peer's role. Its locks, settings and errors end with it."""
    try:
        query_call = session.build_call(sql, *arguments)
        rows = run_calls(session, [calls.SAVEPOINT, calls.USE_CATALOG_PATH, *_SEARCH_SETTINGS, query_call])
    finally:
        run_calls(session, [calls.ROLLBACK_TO, calls.RELEASE])
    return [[None if value is None else int(value) for value in row] for row in rows]


class DrawnKeyChecker:
    def __init__(self, sequences: SequenceTracker, pool: RunnerPool) -> None:
        self._sequences = sequences
        self._pool = pool
        self.lock = asyncio.Lock()
        """Limits the checks of all sessions to one connection of `pool`."""

    def list_sequences(self, statement: SessionStatement) -> list[str]:
        """Return the sequences to check. A write to the table itself has its triggers and constraints."""
        sources = self._pool.auditor.draw_sources
        if (
            statement.drawless_version is sources.version
            or statement.kind is not Kind.DATA
            or statement.changes_schema
        ):
            return []
        words = statement.names | {"insert"} if statement.is_copy_in else statement.names
        if "nextval" not in words and not sources.list_texts(words):
            statement.drawless_version = sources.version
            return []
        return self._list_drawn_sequences(statement.query, words, statement.targets)

    def _list_drawn_sequences(self, sql: str, words: Set[str], written_tables: Collection[str]) -> list[str]:
        if texts := self._pool.auditor.draw_sources.list_texts(words):
            return self._sequences.list_key_sequences(" ".join([sql, *texts]), ())
        return self._sequences.list_key_sequences(sql, written_tables) if "nextval" in words else []

    def find_next_stored_keys(
        self, names: Sequence[str], session: SessionConnection | None = None
    ) -> dict[str, int]:
        """Call this in a lane before the statement. Raise `LockedTableError` if a table is unreadable.

        With `session`, read the tables in its open transaction, which may hold their locks.
        """
        next_keys = {}
        for name in names:
            with suppress(StorageError), self._pool.use_connection() as connection:
                fetch_rows = partial(_fetch_in_session, session) if session else connection.fetch_rows
                try:
                    key = self._sequences.find_next_stored_key(name, connection, fetch_rows)
                except ServerError as error:
                    if error.sqlstate != LOCK_NOT_AVAILABLE:
                        raise
                    # This fails too if DDL has locked the sequence, whose new state no check can read.
                    connection.fetch_rows(_HAS_REACHED_SQL, name, 0)
                    raise LockedTableError(f"a transaction locks the table of sequence {name}") from None
                if key is not None:
                    next_keys[name] = key
        return next_keys

    def check_sequences(self, next_keys: Mapping[str, int]) -> None:
        """In a lane, raise `StepError` if a sequence has reached its key in `next_keys`."""
        try:
            with self._pool.use_connection() as connection:
                reached = [
                    each for each in next_keys.items() if connection.fetch_rows(_HAS_REACHED_SQL, *each)
                ]
        except StorageError as error:
            raise translate_error(error, is_client_sql=False) from None
        if reached:
            detail = ", ".join(f"sequence={name} key={key}" for name, key in reached)
            raise StepError("conflict", STORED_KEY_MESSAGE, detail, Status.OVERLOADED)

    def run_trials(self, statements: Iterable[Statement], run: Callable[[], T]) -> T:
        """Repeat `run`, which executes `statements`, until they have drawn no stored key."""
        names = set[str]()
        source_names = ["nextval", *self._pool.auditor.draw_sources.lowercase_names]
        for sql in {each.sql for each in statements}:
            lowercase_sql = sql.lower()
            if not any(name in lowercase_sql for name in source_names):
                continue
            words = set(run_analysis(partial(split_words, syntax=POSTGRESQL_SYNTAX), sql))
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
