"""The indexes, constraints and enabled triggers that a partition does not inherit from its parent."""

from typing import Literal

from msgspec import Struct

from dejima.backends.postgresql.connection import Session

_DEFINITIONS_SQL = """SELECT 'column' AS kind, quote_ident(attname), '' AS body, false AS is_unique
FROM pg_attribute
WHERE attrelid = %(oid)s AND attnum > 0 AND attnotnull AND attname NOT IN (
    SELECT attname FROM pg_attribute JOIN pg_inherits ON inhparent = attrelid
    WHERE inhrelid = %(oid)s AND attnotnull) AND NOT EXISTS (SELECT FROM pg_constraint
    WHERE (conrelid, conkey[1], contype) = (attrelid, attnum, 'n') AND NOT convalidated)
UNION ALL SELECT CASE WHEN contype IN ('c', 'n') THEN 'check' WHEN contype = 'f' THEN 'foreign key'
    ELSE 'key' END,
    quote_ident(conname), pg_get_constraintdef(oid), false
FROM pg_constraint WHERE conrelid = %(oid)s
    AND (contype IN ('c', 'f', 'p', 'u', 'x') OR contype = 'n' AND NOT convalidated)
    AND conparentid = 0 AND coninhcount = 0
UNION ALL SELECT 'trigger', quote_ident(tgname), pg_get_triggerdef(oid), false FROM pg_trigger
WHERE tgrelid = %(oid)s AND NOT tgisinternal AND tgparentid = 0 AND tgenabled = 'O' AND tgname !~ '^dejima_'
UNION ALL SELECT 'index', quote_ident(relname),
    substr(definition, strpos(definition, prefix) + length(prefix)), indisunique
FROM pg_index JOIN pg_class ON oid = indexrelid, pg_get_indexdef(indexrelid) AS definition,
    concat(' ', indrelid::regclass, ' USING ') AS prefix
WHERE indrelid = %(oid)s AND indisvalid AND NOT relispartition AND NOT EXISTS (
    SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype IN ('p', 'u', 'x'))"""
_NAMES_SQL = """SELECT quote_ident(conname) FROM pg_constraint WHERE conrelid = to_regclass(%(table)s)
UNION SELECT quote_ident(relname) FROM pg_index JOIN pg_class ON oid = indexrelid
WHERE indrelid = to_regclass(%(table)s)"""
_REQUIRED_COLUMN_SQL = """SELECT FROM pg_attribute
WHERE attrelid = to_regclass(%s) AND quote_ident(attname) = %s AND attnotnull"""
_TRIGGER_SQL = "SELECT FROM pg_trigger WHERE tgrelid = to_regclass(%s) AND quote_ident(tgname) = %s"
_EXISTENCE_QUERIES = {"column": _REQUIRED_COLUMN_SQL, "trigger": _TRIGGER_SQL}
_USED_NAME_SQL = """SELECT FROM pg_class
WHERE oid = to_regclass(%s) AND to_regclass(concat(relnamespace::regnamespace, '.', %s::text)) > 0"""


class Definition(Struct, array_like=True):
    """A stored format. The kind "column" is NOT NULL, and "key" is a constraint with an index."""

    kind: Literal["column", "check", "foreign key", "key", "index", "trigger"]
    name_sql: str
    body_sql: str
    is_unique_index: bool


def read_definitions(session: Session, oid: int) -> list[Definition]:
    with session.transaction(force_rollback=True):
        session.execute("SET LOCAL search_path = ''")  # The server then qualifies each name.
        return [Definition(*row) for row in session.execute(_DEFINITIONS_SQL, {"oid": oid})]


def list_missing_definitions(session: Session, table: str, definitions: list[Definition]) -> list[Definition]:
    """Compare names, because a dump may change the text of an expression. `table` need not exist."""
    names = {name for (name,) in session.execute(_NAMES_SQL, {"table": table})}
    return [
        each
        for each in definitions
        if not (
            session.execute(_EXISTENCE_QUERIES[each.kind], (table, each.name_sql)).rowcount
            if each.kind in _EXISTENCE_QUERIES
            else each.name_sql in names
        )
    ]


def build_statement(session: Session, table: str, definition: Definition) -> str:
    """Return SQL that adds `definition` to `table`. The server names an index whose name is in use."""
    kind, name, body = definition.kind, definition.name_sql, definition.body_sql
    if kind == "trigger":
        return body
    if kind == "column":
        return f"ALTER TABLE {table} ALTER {name} SET NOT NULL"
    if kind in ("key", "index") and session.execute(_USED_NAME_SQL, (table, name)).rowcount:
        name = ""
    if kind == "index":
        return f"CREATE {'UNIQUE ' if definition.is_unique_index else ''}INDEX {name} ON {table} USING {body}"
    return f"ALTER TABLE {table} ADD {name and f'CONSTRAINT {name} '}{body}"
