"""Runs a migration on a copy that may lack direct changes of non-unique indexes and unmanaged tables."""

import logging
import re
from contextlib import suppress
from itertools import pairwise
from typing import Any

import apsw

from dejima.backends.sqlite.connection import run_script
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.migrations.steps import Requirement
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name, split_statements, split_words

_INDEXES_SQL = """SELECT name, sql FROM main.sqlite_schema
WHERE sql GLOB 'CREATE INDEX*' AND name NOT GLOB 'dejima_*'"""
_MISSING_INDEX_ERRORS = ("no such index", "unable to identify the object to be reindexed")
_CONFLICT_PATTERN = re.compile(
    r"index (.+) already exists|there is already an index named (.+)|error in index (.+?)(?: after |: )"
)
_DEPENDENT_PATTERN = re.compile(
    r"error in (trigger|view) (.+?)(?: after drop column| after rename)?: no such "
)
_DEPENDENTS_SQL = """SELECT sql FROM main.sqlite_schema
WHERE (type, name) = (?1, ?2) OR (?1 = 'view' AND tbl_name = ?2 COLLATE NOCASE) ORDER BY type DESC"""

logger = logging.getLogger(__name__)


def mark_statement(sql: str, requirement: Requirement) -> str:
    """Return `sql` in the form from which `run_migration` reads its `requirement`."""
    return sql if requirement is Requirement.REQUIRED else f"{_build_marker(requirement)}; {sql}"


def _build_marker(requirement: Requirement) -> str:
    return f"SELECT 'dejima: the next statement is {requirement.value}'"


def run_migration(connection: apsw.Connection, script: str, *, is_first_apply: bool) -> None:
    """Run `script`, which has passed its check on a database that may have had other indexes and tables."""
    markers = {_build_marker(each): each for each in Requirement}
    has_skipped = False
    for previous, sql in pairwise(["", *split_statements(script, SQLITE_SYNTAX)]):
        requirement = markers.get(previous, Requirement.REQUIRED)
        if has_skipped and requirement is Requirement.UNMANAGED:
            continue
        try:
            _run_statement(connection, sql, is_first_apply=is_first_apply)
        except (apsw.ConstraintError, apsw.MismatchError, apsw.SQLError) as error:
            if is_first_apply or requirement is Requirement.REQUIRED or not connection.in_transaction:
                raise
            has_skipped |= requirement is Requirement.UNMANAGED
            logger.warning("migration_statement_skipped", extra={"cause": type(error).__name__})


def _run_statement(
    connection: apsw.Connection, sql: str, *, is_first_apply: bool, obsolete_views: tuple[str, ...] = ()
) -> None:
    """ALTER TABLE checks every view and trigger, so a replay hides those that do not fit its copy.

    `obsolete_views` read the column that `sql` drops. They stay dropped, or they would fail each later ALTER.
    """
    try:
        while name := _try_statement(connection, sql):
            connection.execute(f"DROP INDEX main.{quote_name(name)}", can_cache=False)
    except apsw.SQLError as error:
        match = None if is_first_apply else _DEPENDENT_PATTERN.match(str(error))
        objects: list[Any] = connection.execute(_DEPENDENTS_SQL, match.groups()).fetchall() if match else []
        if not (match and objects):
            raise
        connection.execute(f"DROP {match[1]} main.{quote_name(match[2])}", can_cache=False)
        suffixes = tuple(f"no such table: main.{name}" for name in obsolete_views)
        is_obsolete = match[1] == "view" and (
            match[0].endswith(" after drop column: no such ") or fold_name(str(error)).endswith(suffixes)
        )
        if is_obsolete:
            obsolete_views += (fold_name(match[2]),)
        try:
            _run_statement(connection, sql, is_first_apply=False, obsolete_views=obsolete_views)
            if is_obsolete:
                objects = []
        finally:
            logger.warning(
                "migration_statement_skipped", extra={"cause": f"{match[1]} {match[2]} is not migrated"}
            )
            for (definition,) in objects if connection.in_transaction else ():
                with suppress(apsw.SQLError):  # The table of a trigger has another name now.
                    run_script(connection, definition)


def _try_statement(connection: apsw.Connection, sql: str) -> str | None:
    """Run `sql`, or return the name of the non-unique index that prevents it."""
    try:
        run_script(connection, sql)
    except apsw.SQLError as error:
        match = _CONFLICT_PATTERN.match(str(error))
        if match and (name := fold_name("".join(match.groups("")))) in _read_definitions(connection):
            return name
        is_index_missing = str(error).startswith(_MISSING_INDEX_ERRORS)
        if not (is_index_missing and split_words(sql, SQLITE_SYNTAX)[0] in ("drop", "reindex")):
            raise
    return None


def _read_definitions(connection: apsw.Connection) -> dict[str, str]:
    return {fold_name(str(name)): str(sql) for name, sql in connection.execute(_INDEXES_SQL)}
