"""The definitions that direct DDL can change, and that a restored dump must have before later commits."""

import re
from collections.abc import Callable, Iterator, Mapping
from functools import cache
from typing import TYPE_CHECKING

from dejima.engine.definitions import Definitions

if TYPE_CHECKING:
    from dejima.backends.postgresql.connection import Session

VIEW_PREFIX = "dejima_code view "
_CODE_PREFIX = "dejima_code "
"""Precedes the key of a view or a trigger function, whose one statement replaces it."""

_DEFINITIONS_SQL = rf"""WITH relation (oid, name) AS (
    SELECT * FROM unnest(%(oids)s::oid[], %(names)s::text[])
), own_trigger AS (
    SELECT name, t.oid, tgfoid FROM relation r JOIN pg_trigger t ON tgrelid = r.oid
    WHERE NOT tgisinternal AND tgparentid = 0 AND tgname !~ '^dejima_')
SELECT name, pg_get_triggerdef(oid) AS sql FROM own_trigger
UNION SELECT '{_CODE_PREFIX}' || tgfoid::regprocedure, pg_get_functiondef(tgfoid) FROM own_trigger
UNION SELECT name,
    concat(CASE tgenabled WHEN 'D' THEN 'DISABLE' ELSE 'ENABLE' END, ' TRIGGER ', quote_ident(tgname))
FROM relation r JOIN pg_trigger t ON tgrelid = r.oid WHERE NOT tgisinternal AND tgname !~ '^dejima_'
    AND (tgenabled = 'D') <> EXISTS (SELECT FROM pg_trigger WHERE oid = t.tgparentid AND tgenabled = 'D')
UNION SELECT name, pg_get_constraintdef(c.oid) FROM relation r JOIN pg_constraint c ON conrelid = r.oid
WHERE contype IN ('c', 'f', 'p', 'u', 'x') AND conparentid = 0 AND coninhcount = 0
UNION SELECT name, quote_ident(attname) || ' NOT NULL' FROM relation JOIN pg_attribute ON attrelid = oid
WHERE attnum > 0 AND attnotnull
UNION SELECT name, concat(quote_ident(attname), ' DEFAULT ', pg_get_expr(adbin, adrelid))
FROM relation r JOIN pg_attrdef ON adrelid = r.oid JOIN pg_attribute ON attrelid = r.oid AND attnum = adnum
WHERE coalesce(pg_partition_root(r.oid), r.oid) = r.oid
UNION SELECT name,
    regexp_replace(pg_get_indexdef(indexrelid), 'INDEX (\w+|("[^"]*")+) ON( ONLY)?', 'INDEX ON')
FROM relation JOIN pg_index ON indrelid = oid WHERE indisunique AND indisvalid AND NOT EXISTS (
    SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype IN ('p', 'u'))
    AND indexrelid NOT IN (SELECT inhrelid FROM pg_inherits)
UNION SELECT '{VIEW_PREFIX}' || name,
    concat('CREATE OR REPLACE VIEW ', oid::regclass, ' AS', pg_get_viewdef(oid))
FROM relation JOIN pg_class USING (oid) WHERE relkind = 'v'"""
_IGNORED_TEXT_PATTERN = re.compile(r"('[^']*')| NOT VALID$|\s")
_PARTITION_BOUND_PATTERN = re.compile(r"CHECK \(+(satisfies_hash_partition\(|(.+) IS NOT NULL\) AND \(+\2)")
"""The constraint that DETACH PARTITION CONCURRENTLY adds. A replay runs a plain DETACH, which adds none."""


def read_definitions(session: "Session", names_by_oid: Mapping[int, str]) -> dict[str, list[str]]:
    """Return the SQL of the constraints and triggers by relation, and that of views and trigger functions."""
    definitions: dict[str, list[str]] = {name: [] for name in names_by_oid.values()}
    parameters = {"oids": list(names_by_oid), "names": list(names_by_oid.values())}
    with session.transaction(force_rollback=True):
        session.execute("SET LOCAL search_path = ''; SET LOCAL TimeZone = 'UTC'")
        for name, sql in sorted(session.execute(_DEFINITIONS_SQL, parameters)):
            definitions.setdefault(name, []).append(sql)
    return definitions


def list_instructions(
    actual: Definitions, old: Definitions, new: Definitions, list_variants: Callable[[str, str], list[str]]
) -> Iterator[str]:
    """Yield each change from `old` to `new` that `actual` lacks. Earlier releases recorded no `old`.

    `list_variants(name, sql)` returns `sql` and the texts that dumps turn it into.
    """

    @cache
    def collect_texts(name: str, sql: str) -> set[str]:
        return {_IGNORED_TEXT_PATTERN.sub(r"\1", each) for each in list_variants(name, sql)}

    def has_definition(definitions: Definitions, name: str, sql: str) -> bool:
        others = definitions.get(name) or ()
        return sql in others or any(collect_texts(name, sql) & collect_texts(name, each) for each in others)

    for name in sorted(actual.keys() & new.keys()) if old else ():
        is_code = name.startswith(_CODE_PREFIX)
        previous, expected = set(old.get(name) or ()), set(new[name] or ())
        for sql in sorted(expected - previous):
            is_bound = name not in old and _PARTITION_BOUND_PATTERN.match(sql)
            if not (is_bound or has_definition(actual, name, sql) or has_definition(old, name, sql)):
                yield f"run: {sql}" if is_code else f"add to table {name}: {sql}"
        for sql in () if is_code else sorted(previous - expected):
            if has_definition(actual, name, sql) and not has_definition(new, name, sql):
                yield f"remove from table {name}: {sql}"
