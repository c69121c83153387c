"""Finds the tables on which a statement needs nothing from the peer but to be relayed."""

from collections.abc import Collection

from dejima.backends.postgresql.catalog.deparsing import DefinitionReader, build_expression_sql
from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.sessions.names import MemberNames, add_referrers
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.tokens import split_words

TABLES_VERSION_SQL = """SELECT (SELECT max(oid) FROM pg_class WHERE relpersistence <> 't'),
    (SELECT max(oid) FROM pg_trigger WHERE tgname <> 'dejima'), (SELECT max(oid) FROM pg_policy)"""
"""Changes when another connection adds a table, a trigger, a foreign key or a policy."""

_RELATIONS_SQL = f"""
SELECT relname, relkind IN ('r', 'p', 'v', 'm') AND relnamespace <> '{OWN_SCHEMA}'::regnamespace
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname ~ '^dejima_')
        AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND ev_type <> '1'),
    array_to_string(ARRAY(
        SELECT conrelid::regclass::text FROM pg_constraint WHERE confrelid = c.oid
        UNION SELECT concat_ws(' ', inhrelid::regclass, inhparent::regclass) FROM pg_inherits
            WHERE c.oid IN (inhrelid, inhparent)
        UNION SELECT concat_ws(' ', {build_expression_sql("polqual", "polrelid")},
            {build_expression_sql("polwithcheck", "polrelid")})
            FROM pg_policy WHERE polrelid = c.oid), ' ')
FROM pg_class AS c WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'
UNION ALL SELECT relname, true, indrelid::regclass::text FROM pg_index JOIN pg_class ON oid = indexrelid
WHERE oid >= 16384
UNION ALL SELECT relname, true, coalesce(adrelid, refobjid)::regclass::text FROM pg_class AS c
JOIN pg_depend ON c.oid IN (objid, refobjid) AND refclassid = c.tableoid
LEFT JOIN pg_attrdef AS d ON d.oid = objid WHERE relkind = 'S'"""
"""The name of each relation, whether it is local and has no capture or rule, and what its use leads to."""


class UnmanagedNames:
    """By unqualified name. A name that also stands for a managed table counts as managed."""

    def __init__(self, reader: DefinitionReader, names: MemberNames, shared_tables: Collection[str]) -> None:
        links: dict[str, set[str]] = {}
        managed_names = {*shared_tables, *names.effect_names, *names.opaque_names}
        for name, is_plain, text in reader.fetch_rows(_RELATIONS_SQL):
            links.setdefault(name, set()).update(split_words(text, POSTGRESQL_SYNTAX))
            if not is_plain:
                managed_names.add(name)
        self.managed_names = add_referrers(managed_names, [*names.references, links])
        self.relation_names = frozenset(links) - self.managed_names

    def is_unmanaged(self, words: frozenset[str], targets: frozenset[str]) -> bool:
        """Return whether a statement with `words` that writes `targets` uses only unmanaged tables."""
        relations = self.relation_names
        return (
            targets <= relations and not relations.isdisjoint(words) and words.isdisjoint(self.managed_names)
        )
