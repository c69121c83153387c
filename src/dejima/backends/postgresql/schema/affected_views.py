"""Finds the views whose rows a migration may change, from its effect on the catalog and from its locks.

The text of a migration does not tell: a session's DDL arrives among settings and blocks of recorded rows.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.model.changes import Row
from dejima.sql.tokens import split_words

StreamRows = Callable[[str], Iterable[Row]]

_MEMBER_SCHEMAS = f"""(SELECT oid FROM pg_catalog.pg_namespace
    WHERE nspname !~ '^pg_' AND nspname NOT IN ('{OWN_SCHEMA}', 'information_schema'))"""
_RELATIONS_SQL = f"""SELECT c.oid::bigint, relname::text, concat_ws(' ', relname, relnamespace, relfilenode,
    relrowsecurity, relforcerowsecurity, pg_catalog.pg_get_expr(relpartbound, 0),
    ARRAY(SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = c.oid ORDER BY 1),
    ARRAY(SELECT xmin::text FROM pg_catalog.pg_rewrite WHERE ev_class = c.oid ORDER BY oid)),
    EXISTS (SELECT FROM pg_catalog.pg_depend, pg_catalog.pg_type AS t WHERE t.oid = reltype AND deptype = 'n'
        AND refclassid = 'pg_catalog.pg_type'::regclass AND refobjid IN (reltype, typarray))
FROM pg_catalog.pg_class AS c WHERE relnamespace IN {_MEMBER_SCHEMAS} AND relkind NOT IN ('i', 'I', 'S')"""
_COLUMNS_SQL = f"""SELECT attrelid::bigint, attname::text,
    concat_ws(' ', attnum, atttypid, atttypmod, attcollation, attmissingval, attgenerated, (
        SELECT adbin FROM pg_catalog.pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)
        AND attgenerated <> ''))
FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class AS c ON c.oid = attrelid
WHERE relnamespace IN {_MEMBER_SCHEMAS} AND relkind NOT IN ('i', 'I', 'S')
    AND attnum > 0 AND NOT attisdropped"""
_READERS_SQL = """SELECT inhrelid::bigint, inhparent::bigint FROM pg_catalog.pg_inherits
UNION SELECT refobjid::bigint, ev_class::bigint FROM pg_catalog.pg_depend JOIN pg_catalog.pg_rewrite AS r
ON classid = 'pg_catalog.pg_rewrite'::regclass AND objid = r.oid
WHERE refclassid = 'pg_catalog.pg_class'::regclass"""
_OBJECTS_SQL = " UNION ALL ".join(
    f"SELECT concat_ws(' ', tableoid, oid, xmin), {name}::text FROM pg_catalog.{catalog} WHERE {condition}"
    for catalog, name, condition in (
        ("pg_proc", "proname", f"pronamespace IN {_MEMBER_SCHEMAS} AND prorettype <> 'trigger'::regtype"),
        ("pg_type", "typname", f"typnamespace IN {_MEMBER_SCHEMAS} AND typrelid = 0 AND typelem = 0"),
        ("pg_collation", "collname", f"collnamespace IN {_MEMBER_SCHEMAS}"),
        ("pg_namespace", "nspname", f"oid IN {_MEMBER_SCHEMAS}"),
        ("pg_enum", "''", "enumtypid >= 16384"),
        ("pg_operator", "NULL", "oid >= 16384"),
        ("pg_cast", "NULL", "oid >= 16384"),
    )
)
"""Each version of an object, and the name by which a view could use it. NULL is for an implicit use."""
_WRITTEN_SQL = """SELECT relation::bigint FROM pg_catalog.pg_locks
WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'relation' AND mode = 'RowExclusiveLock'"""
_CODE_SQL = f"""SELECT coalesce(pg_catalog.pg_get_function_sqlbody(oid), prosrc) FROM pg_catalog.pg_proc
WHERE pronamespace IN {_MEMBER_SCHEMAS} AND provolatile <> 'v'"""
"""A view can call such a function through an operator or a cast."""


class _Relation(NamedTuple):
    name: str
    state: str
    """Its name, storage, children and rules."""
    is_row_type_used: bool
    columns: dict[str, str]


class CatalogState:
    """What the rows of views depend on, apart from the rows of tables."""

    def __init__(self, stream_rows: StreamRows) -> None:
        self.relations = {
            oid: _Relation(name, state, is_used, {})
            for oid, name, state, is_used in stream_rows(_RELATIONS_SQL)
        }
        for oid, name, definition in stream_rows(_COLUMNS_SQL):
            self.relations[oid].columns[name] = definition
        self.readers: dict[int, list[int]] = defaultdict(list)
        """The parents of each table, and the SQL views that name it."""
        for oid, reader in stream_rows(_READERS_SQL):
            self.readers[oid].append(reader)
        self.objects: dict[str, str | None] = dict(stream_rows(_OBJECTS_SQL))

    def list_reading_names(self, oids: Iterable[int]) -> set[str]:
        """Return the names of the relations `oids`, and of all through which a query reads them."""
        found, pending = set(), list(oids)
        while pending:
            if (oid := pending.pop()) not in found:
                found.add(oid)
                pending += self.readers.get(oid, ())
        return {self.relations[oid].name for oid in found & self.relations.keys()}


def build_view_test(old: CatalogState, stream_migrated_rows: StreamRows) -> Callable[[str], bool]:
    """Return a function that is False for the SQL of each view whose rows the migration cannot have changed.

    `stream_migrated_rows` runs queries in the transaction of the migration, and `old` was read before that.
    """
    new = CatalogState(stream_migrated_rows)
    changed_oids = {oid for (oid,) in stream_migrated_rows(_WRITTEN_SQL)}
    changed_oids |= old.relations.keys() ^ new.relations.keys()
    added_columns: dict[int, set[str]] = {}
    is_type_changed = False
    for oid in old.relations.keys() & new.relations.keys():
        before, after = old.relations[oid], new.relations[oid]
        is_type_changed |= before.is_row_type_used and before.columns != after.columns
        if before.state != after.state or not before.columns.items() <= after.columns.items():
            changed_oids.add(oid)
        elif names := after.columns.keys() - before.columns.keys():
            added_columns[oid] = names | {"*", "natural"}
    new_names = {new.objects[key] for key in new.objects.keys() - old.objects.keys()}
    changed_names = old.list_reading_names(changed_oids) | new.list_reading_names(changed_oids) | new_names
    additions = [(new.list_reading_names([oid]), names) for oid, names in added_columns.items()]

    def is_affected(sql: str) -> bool:
        words = set(split_words(sql, POSTGRESQL_SYNTAX))
        return not words.isdisjoint(changed_names) or any(
            words & tables and words & names for tables, names in additions
        )

    is_global = is_type_changed or None in new_names or not old.objects.keys() <= new.objects.keys()
    if is_global or any(is_affected(sql) for (sql,) in list(stream_migrated_rows(_CODE_SQL))):
        return lambda _: True
    return is_affected
