"""Non-unique indexes, which a member may create and drop directly, so that the log does not have them."""

import logging
import re
from contextlib import closing
from pathlib import Path

import apsw
from msgspec import Struct

from dejima.database.metadata import FEED_SCHEMAS
from dejima.database.sqlite.connection import open_connection, run_script
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name, split_statements, split_words

_INDEXES_SQL = """SELECT name, sql FROM main.sqlite_schema
WHERE sql GLOB 'CREATE INDEX*' AND name NOT GLOB 'dejima_*'"""
_MISSING_INDEX_ERRORS = ("no such index", "unable to identify the object to be reindexed")
_CONFLICT_PATTERN = re.compile(
    r"index (.+) already exists|there is already an index named (.+)|error in index (.+?)(?: after |: )"
)

logger = logging.getLogger(__name__)


class IndexSet(Struct, frozen=True):
    migration_version: bytes | None
    """Changes with each migration."""
    definitions: dict[str, str]
    """The SQL of each index, by folded name."""


def read_indexes(path: Path) -> IndexSet:
    with closing(open_connection(str(path), apsw.SQLITE_OPEN_READWRITE)) as connection:
        connection.execute("BEGIN")
        version = connection.execute("SELECT value FROM dejima_metadata WHERE name = ?", (FEED_SCHEMAS,)).get
        return IndexSet(version, _read_definitions(connection))


def restore_indexes(path: Path, expected: IndexSet) -> None:
    """Give the database at `path` the `expected` indexes, unless it has had a later migration.

    A failure is only logged, because no result depends on these indexes.
    """
    actual = read_indexes(path)
    if actual.migration_version != expected.migration_version:
        return
    with closing(open_connection(str(path), apsw.SQLITE_OPEN_READWRITE)) as connection:
        for name in dict(actual.definitions.items() ^ expected.definitions.items()):
            try:
                with connection:
                    connection.execute(f"DROP INDEX IF EXISTS {quote_name(name)}")
                    if name in expected.definitions:
                        connection.execute(expected.definitions[name])
            except apsw.Error as error:
                logger.warning("index_not_restored", extra={"cause": f"index {name}: {error}"})


def run_migration(connection: apsw.Connection, script: str) -> None:
    """Run `script`, which has passed its check on a database that may have had other indexes."""
    for sql in split_statements(script, "sqlite"):
        while name := _try_statement(connection, sql):
            connection.execute(f"DROP INDEX main.{quote_name(name)}", can_cache=False)


def _try_statement(connection: apsw.Connection, sql: str) -> str | None:
    """Run `sql`, or return the name of the non-unique index that prevents it."""
    try:
        run_script(connection, sql)
    except apsw.SQLError as error:
        match = _CONFLICT_PATTERN.match(str(error))
        if match and (name := fold_name("".join(match.groups("")))) in _read_definitions(connection):
            return name
        is_index_missing = str(error).startswith(_MISSING_INDEX_ERRORS)
        if not (is_index_missing and split_words(sql, "sqlite")[0] in ("drop", "reindex")):
            raise
    return None


def _read_definitions(connection: apsw.Connection) -> dict[str, str]:
    return {fold_name(str(name)): str(sql) for name, sql in connection.execute(_INDEXES_SQL)}
