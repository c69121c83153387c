"""Keeps the defaults that migrations drop from required columns, so that derived putbacks can still insert.

They are JSON in the comment of the peer's schema. A migration logs it like its other DDL, and dumps have it.
"""

import json
from collections.abc import Iterable

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA, RELATIONS
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.connection import Session
from dejima.sql.catalog import Catalog
from dejima.sql.text import quote_text

ColumnDefaults = dict[tuple[int, int], str | None]
"""By table OID and column number, which a rename keeps."""

_COMMENT_SQL = f"SELECT obj_description(to_regnamespace('{OWN_SCHEMA}'), 'pg_namespace')"
_COLUMNS_SQL = f"""SELECT r.oid, attnum, name, attname, pg_get_expr(adbin, adrelid)
FROM ({RELATIONS}) AS r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped
LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) AND attgenerated = ''
WHERE r.oid = root AND is_guarded"""
_ADDED_VALUE_SQL = """SELECT attnum, (
    SELECT quote_literal((attmissingval::text::text[])[1]) FROM pg_attribute
    WHERE attname = a.attname AND atthasmissing
        AND (attrelid = a.attrelid OR attrelid IN (SELECT relid FROM pg_partition_tree(a.attrelid))) LIMIT 1)
FROM pg_attribute AS a WHERE attrelid = %s AND attname = %s"""
"""The number of a column, and the constant that ADD COLUMN gave to the existing rows."""


def read_former_defaults(session: Session) -> dict[str, dict[str, str]]:
    [(comment,)] = session.execute(_COMMENT_SQL)
    defaults: dict[str, dict[str, str]] = json.loads(comment or "{}")
    return defaults


def read_column_defaults(session: Session) -> ColumnDefaults:
    """Return the current or else the former default of each column of the managed tables."""
    former_defaults = read_former_defaults(session)
    return {
        (oid, number): sql or former_defaults.get(table, {}).get(column)
        for oid, number, table, column, sql in session.execute(_COLUMNS_SQL)
    }


def update_former_defaults(
    session: Session, tables: Iterable[StoredTable], old_defaults: ColumnDefaults, catalog: Catalog
) -> str:
    """After a migration, update `catalog`. Return SQL for the end of its script that stores the change."""
    defaults: dict[str, dict[str, str]] = {}
    for table in tables:
        for column in table.definition.columns:
            if not (column.is_nullable or column.default_sql or column.is_generated):
                [(number, added_sql)] = session.execute(_ADDED_VALUE_SQL, (table.oid, column.name))
                if sql := old_defaults.get((table.oid, number), added_sql):
                    defaults.setdefault(table.name, {})[column.name] = sql
    if defaults == catalog.former_defaults:
        return ""
    catalog.former_defaults.clear()
    catalog.former_defaults.update(defaults)
    return f"\n;COMMENT ON SCHEMA {OWN_SCHEMA} IS {quote_text(json.dumps(defaults))}"
