"""Finds the direct renames that a restored database lacks, although it may have tables with the new names.

An OID identifies a table between two log headers. A dump changes it, but keeps the names of its dependents.
"""

from collections.abc import Iterator, Mapping

from dejima.backends.postgresql.connection import Session
from dejima.engine.definitions import Definitions

_PREFIX = "dejima_identity "
"""Precedes a table's name in `Definitions`. The value has the table's OID, and then its dependents."""
_DEPENDENTS_SQL = """SELECT table_oid, format('%%s.%%I', relnamespace::regnamespace, relname) FROM (
    SELECT indrelid, indexrelid FROM pg_index WHERE indrelid = ANY (%(oids)s::oid[])
    UNION SELECT refobjid, CASE classid WHEN 'pg_class'::regclass THEN objid
        WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = objid) END
    FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (%(oids)s::oid[])
) AS dependent (table_oid, oid) JOIN pg_class USING (oid)
WHERE relkind <> 't' AND relpersistence <> 't' AND relname !~ '^dejima_'"""
"""The indexes, owned sequences, partitions and views of each table."""


def read_identities(session: Session, names_by_oid: Mapping[int, str]) -> dict[str, list[str]]:
    identities = {oid: [str(oid)] for oid in names_by_oid}
    for oid, name in sorted(session.execute(_DEPENDENTS_SQL, {"oids": list(names_by_oid)})):
        identities[oid].append(name)
    return {_PREFIX + names_by_oid[oid]: identity for oid, identity in identities.items()}


def list_missing_renames(actual: Definitions, old: Definitions, new: Definitions) -> Iterator[str]:
    """Yield each rename from `old` to `new` whose dependents `actual` still has under the old name."""
    new_by_oid = {
        each[0]: (key, set(each[1:])) for key, each in new.items() if each and key.startswith(_PREFIX)
    }
    for old_key, identity in sorted(old.items()):
        if identity and old_key.startswith(_PREFIX) and identity[0] in new_by_oid:
            new_key, dependents = new_by_oid[identity[0]]
            moved_dependents = dependents.intersection(identity).difference(new.get(old_key) or ())
            if moved_dependents.intersection(actual.get(old_key) or ()):
                yield f"rename table {old_key.removeprefix(_PREFIX)} to {new_key.removeprefix(_PREFIX)}"
