"""Runs a migration on a copy that may lack the direct changes of non-unique indexes, which no log has."""

import re

import apsw

from dejima.database.sqlite.connection import run_script
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name, split_statements, split_words

_INDEXES_SQL = """SELECT name, sql FROM main.sqlite_schema
WHERE sql GLOB 'CREATE INDEX*' AND name NOT GLOB 'dejima_*'"""
_MISSING_INDEX_ERRORS = ("no such index", "unable to identify the object to be reindexed")
_CONFLICT_PATTERN = re.compile(
    r"index (.+) already exists|there is already an index named (.+)|error in index (.+?)(?: after |: )"
)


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
