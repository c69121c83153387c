"""Checks rules and migrations against a PostgreSQL database."""

from collections.abc import Callable, Set
from contextlib import closing, suppress
from itertools import pairwise

from dejima.backends.postgresql.dialect import POSTGRESQL_DIALECT
from dejima.backends.postgresql.schema import migration_check
from dejima.backends.postgresql.schema.affected_views import CatalogState, build_view_test
from dejima.backends.postgresql.schema.indexes import build_index_preamble
from dejima.backends.postgresql.snapshot_connection import PostgresqlSnapshotConnection
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.migrations.inspection import SchemaInspector, ViewTest
from dejima.engine.migrations.steps import RecordedMigration
from dejima.errors import DatabaseUnavailableError
from dejima.sql.tokens import split_statements, split_words

_CLOCK_FUNCTIONS = frozenset(("now", "current_date", "current_time", "current_timestamp", "clock_timestamp"))


class PostgresqlSchemaInspector(SchemaInspector):
    dialect = POSTGRESQL_DIALECT
    can_apply_in_place = True

    def __init__(self, url: str) -> None:
        self._url = url

    def open_snapshot(self, script: str = "") -> ReadSnapshot:
        return ReadSnapshot(PostgresqlSnapshotConnection(self._url, script), {})

    def check_rules(self, alliance: Alliance, config: PeerConfig) -> None:
        with suppress(DatabaseUnavailableError):
            migration_check.check_current_rules(self._url, alliance, config)

    def record_migration(self, alliance: Alliance, config: PeerConfig) -> RecordedMigration:
        return migration_check.record_migration(self._url, alliance, config)

    def describe_volatility(self, script: str) -> str | None:
        if function := _find_clock_call(script):
            return f"{function} would give another result"
        table = migration_check.find_volatile_table(self._url, script)
        return table and f"table {table} would get other rows"

    def prepare_view_test(self, added_names: Set[str | None]) -> Callable[[ReadSnapshot], ViewTest]:
        with closing(self.open_snapshot()) as snapshot:
            old_state = CatalogState(snapshot.stream_rows)
        return lambda migrated: build_view_test(old_state, migrated.stream_rows)

    def build_preamble(self, script: str) -> str:
        return build_index_preamble(self._url, script)


def _find_clock_call(script: str) -> str | None:
    """Two runs can agree on a truncated time, such as now()::date. A column default is evaluated later."""
    for statement in split_statements(script, POSTGRESQL_SYNTAX):
        words = split_words(statement, POSTGRESQL_SYNTAX)
        is_deferred = (words[0] == "create" and "select" not in words) or ("set", "default") in pairwise(
            words
        )
        if not (is_deferred or "view" in words[:4]) and (calls := _CLOCK_FUNCTIONS.intersection(words)):
            return min(calls)
    return None
