"""Reads the text of definitions while DDL locks their tables.

The server's deparsers, such as `pg_get_expr`, wait for each relation that a definition uses. The stored node
tree needs no lock, and shows all functions, relations and strings of the text.
"""

from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.lock_timeouts import execute_with_lock_timeout, is_lock_timeout
from dejima.errors import StorageError
from dejima.model.changes import Row

_LOCKED_RELATIONS_SQL = """SELECT relation::text FROM pg_locks JOIN pg_class ON oid = relation
WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation' AND relpersistence <> 't'
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"""
_SUMMARY_SQL = r"""(SELECT array_to_string(ARRAY(
    SELECT ids[1]::oid::regproc || '(NULL)'
    FROM regexp_matches(tree, ':(?:funcid|aggfnoid|winfnoid) (\d+)', 'g') AS ids
    UNION SELECT keyword || ids[1]::oid::regclass FROM regexp_matches(tree, ':relid (\d+)', 'g') AS ids
    UNION SELECT 'NOWAIT' WHERE tree ~ ':waitPolicy [12]'
    UNION SELECT (SELECT quote_literal(string_agg(chr(greatest(code & 127, 32)), ''))
        FROM unnest((string_to_array(constant[2], ' ')::int[])[header_length + 1:]) AS code)
    FROM regexp_matches(tree, ':consttype (\d+) [^{}]*:constvalue \d+ \[ ([-0-9 ]+) \]', 'g') AS constant,
        CAST(CASE WHEN constant[1]::oid IN ('unknown'::regtype, 'cstring'::regtype) THEN 0 ELSE 4 END AS int)
            AS header_length
), ', ') FROM (
    SELECT tree, CASE WHEN tree ~ ':commandType [2-5]|:hasForUpdate true' THEN 'UPDATE ' ELSE 'FROM ' END
    FROM CAST(%s AS text) AS tree OFFSET 0) AS node (tree, keyword))"""
"""It overestimates: a write may change each relation, and no call of `set_config` is local."""


def build_text_sql(deparse_sql: str, tree_sql: str, relation_sql: str = "0") -> str:
    """Return `deparse_sql` for `DefinitionReader.fetch_rows`. It becomes a summary if it would wait.

    `tree_sql` is the node tree that it deparses, and `relation_sql` the relation that owns the tree.
    """
    return f"""CASE WHEN $1::text <> '' AND ':relid ' || {relation_sql} || ' ' || {tree_sql}::text ~ $1
        THEN {_SUMMARY_SQL % tree_sql} COLLATE "default" ELSE {deparse_sql} END"""


def build_expression_sql(tree_sql: str, relation_sql: str) -> str:
    return build_text_sql(f"pg_get_expr({tree_sql}, {relation_sql})", tree_sql, relation_sql)


FUNCTION_BODY_SQL = f"coalesce({build_text_sql('pg_get_function_sqlbody(p.oid)', 'prosqlbody')}, prosrc)"
"""Of the row `p` of pg_proc."""


def _fetch_locked_oids(connection: Connection) -> set[str]:
    return {oid for (oid,) in connection.fetch_rows(_LOCKED_RELATIONS_SQL)}


class DefinitionReader:
    """An instance serves one reading of the definitions."""

    def __init__(self, connection: Connection, *, may_wait: bool = False) -> None:
        """`may_wait` keeps the connection's own lock_timeout, as an open transaction requires."""
        self._connection, self._may_wait = connection, may_wait
        self._locked_oids = _fetch_locked_oids(connection)
        self._has_timed_out = False

    def fetch_rows(self, sql: str) -> list[Row]:
        """After a timeout for a newer lock, or for the table of a row type, summarize every definition."""
        pattern = "|".join(f":relid {oid} " for oid in self._locked_oids)
        connection = self._connection
        if self._may_wait:
            return connection.fetch_rows(sql, pattern)
        try:
            return execute_with_lock_timeout(connection, connection.bind_values(sql, pattern))[0]
        except StorageError as error:
            if not is_lock_timeout(error):
                raise
        self._has_timed_out = True
        return execute_with_lock_timeout(connection, connection.bind_values(sql, "^"))[0]

    def is_outdated(self, connection: Connection) -> bool:
        """Return whether another reading may give a text in place of a summary."""
        return self._has_timed_out or bool(
            self._locked_oids and self._locked_oids - _fetch_locked_oids(connection)
        )
