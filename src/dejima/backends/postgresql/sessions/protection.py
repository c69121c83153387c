"""Finds the DDL transactions that remove a protection of the member, by comparing the server's catalogs."""

import re
from collections.abc import Sequence
from typing import Any, NamedTuple

from dejima.backends.postgresql.sessions import calls
from dejima.backends.postgresql.sessions.guard import build_forbidden_error, build_unsupported_error
from dejima.backends.postgresql.sessions.names import add_referrers
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.sql import wire

_REFERENCES_SQL = """(SELECT string_agg(quote_ident(coalesce(proname, relname)), ' ') FROM pg_depend
    LEFT JOIN pg_proc AS callee ON (callee.tableoid, callee.oid) = (refclassid, refobjid)
    LEFT JOIN pg_class AS relation ON (relation.tableoid, relation.oid) = (refclassid, refobjid)
    WHERE (classid, objid) = (item.tableoid, item.oid))"""
_COLUMNS_SQL = """ARRAY(SELECT attname FROM pg_depend JOIN pg_attribute
    ON (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)
    WHERE (classid, objid) = (item.tableoid, item.oid) ORDER BY attname)"""
"""A definition follows a renamed column, and so would not cover a new column with the former name."""
DEFINITIONS_SQL = f"""
WITH relations AS (SELECT * FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'),
code (name, definition, text) AS (
    SELECT proname, ROW(pronamespace, proname, proargtypes, proargdefaults, prolang, provolatile, prosecdef,
        proisstrict, proconfig, prosrc, prosqlbody)::text, concat(prosrc, ' ', {_REFERENCES_SQL})
    FROM pg_proc AS item WHERE oid >= 16384 AND proname !~ '^dejima_'
        AND NOT EXISTS (
            SELECT FROM pg_depend WHERE (classid, objid, deptype) = (item.tableoid, item.oid, 'e'))
    UNION ALL SELECT relname, ROW(relnamespace, relname, ev_action)::text, {_REFERENCES_SQL}
    FROM relations JOIN pg_rewrite AS item ON ev_class = relations.oid),
triggers AS (
    SELECT tgrelid, tgname, {_REFERENCES_SQL} AS text, ROW(tgname, tgtype, tgattr, tgqual, tgenabled,
        (SELECT ROW(pronamespace, proname) FROM pg_proc WHERE oid = tgfoid), encode(tgargs, 'hex'),
        tginitdeferred, {_COLUMNS_SQL})::text AS definition
    FROM pg_trigger AS item WHERE NOT tgisinternal AND tgparentid = 0 AND tgname !~ '^dejima_'),
items (kind, table_oid, name, definition, text) AS (
    SELECT 'table', oid, relname, '', '' FROM relations
    UNION ALL SELECT 'table_name', 0, relname,
        array_agg(ROW(relations.oid, nspname, relname) ORDER BY relations.oid)::text, ''
    FROM relations JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'v', 'f') GROUP BY relname
    UNION ALL SELECT 'access', oid, relname, ROW(relowner, relacl)::text, '' FROM relations
    UNION ALL SELECT 'access', oid, relname, option, '' FROM relations, unnest(
        ARRAY(SELECT split_part(item, '=', 1) FROM unnest(reloptions) AS item
            WHERE CASE WHEN item ~ '^security_' THEN split_part(item, '=', 2)::boolean END)
        || ARRAY[CASE WHEN relrowsecurity THEN 'enabled' END, CASE WHEN relforcerowsecurity THEN 'forced' END]
    ) AS option WHERE option IS NOT NULL
    UNION ALL SELECT 'access', polrelid, relname,
        ROW(polcmd, polpermissive, polroles, polqual, polwithcheck)::text, {_REFERENCES_SQL}
    FROM pg_policy AS item JOIN relations ON relations.oid = polrelid
    UNION ALL SELECT CASE WHEN tgrelid IN (SELECT tgrelid FROM pg_trigger WHERE tgname ~ '^dejima_[0-9a-f]+$')
        THEN 'trigger' ELSE 'expression' END, tgrelid, tgname, definition, text
    FROM triggers JOIN relations ON relations.oid = tgrelid
    UNION ALL SELECT 'trigger_list', oid, relname, ARRAY(
        SELECT definition FROM triggers WHERE tgrelid = oid ORDER BY tgname)::text, ''
    FROM relations WHERE relkind IN ('r', 'p')
    UNION ALL SELECT 'expression', adrelid, relname, ROW({_COLUMNS_SQL}, adbin)::text, {_REFERENCES_SQL}
    FROM pg_attrdef AS item JOIN relations ON relations.oid = adrelid
    UNION ALL SELECT 'expression', attrelid, relname, ROW(attname, typdefaultbin)::text, {_REFERENCES_SQL}
    FROM pg_attribute JOIN relations ON relations.oid = attrelid JOIN pg_type AS item ON item.oid = atttypid
    WHERE relkind IN ('r', 'p') AND typdefaultbin IS NOT NULL AND NOT atthasdef
    UNION ALL SELECT 'expression', conrelid, conname, conbin::text, {_REFERENCES_SQL}
    FROM pg_constraint AS item JOIN relations ON relations.oid = conrelid WHERE conbin IS NOT NULL
    UNION ALL SELECT 'code', 0, name, definition, text FROM code
    UNION ALL SELECT 'overloads', 0, name, array_agg(definition ORDER BY definition COLLATE "C")::text, ''
    FROM code GROUP BY name)
SELECT kind, table_oid::text, encode(sha256(convert_to(concat_ws(' ', kind, table_oid, regexp_replace(
    definition, ' :(stmt_)?(location|len) -?[0-9]+', '', 'g')), getdatabaseencoding())), 'hex') AS digest,
    name::text, coalesce(text, '') FROM items"""
"""Its rows are `_Definition`s. It deparses nothing, because that would wait for the DDL's table locks."""
DIGEST_CALLS = [
    calls.SAVEPOINT,
    calls.USE_CATALOG_PATH,
    calls.AVOID_JIT,
    wire.build_call(f"SELECT table_oid, digest FROM ({DEFINITIONS_SQL}) AS definitions".encode()),
    calls.ROLLBACK_TO,
    calls.RELEASE,
]
_NON_TABLE_PATTERN = re.compile(
    r"""(\be'(?:[^'\\]|\\.|'')*' | '[^']*' | "[^"]*" | (\$\w*\$).*?\2
        | \b(?:update|merge\s+into|delete\s+from)\s+\w+)
    | \binsert\s+into\s+((?:[\w$.]|"[^"]*")+) (?:\s*\(\s*\w+\s*(?:,\s*\w+\s*)*\))?
    | --[^\n\r]* | /\*.*?\*/ | \b(?:new|old)\.(?:\w+|"[^"]*")""",
    re.IGNORECASE | re.DOTALL | re.VERBOSE,
)
"""Matches comments, fields of NEW and OLD, and INSERT column lists. Groups 1 and 3 may name a table."""
_QUOTED_NAME_PATTERN = re.compile(r"""(?=(["'])((?:(?!\1).|\1\1){1,63})\1)""", re.DOTALL)
"""Matches an identifier of PostgreSQL's 63 bytes after any quote, also as a string argument of `format`."""


class _Definition(NamedTuple):
    kind: str
    table_oid: str
    """The table with which it may be dropped, or "0"."""
    digest: str
    name: str
    text: str
    """Has the names of the objects that it uses."""


def check_protections(
    committed_rows: Sequence[Any], digest_rows: Sequence[wire.RawRow], *, is_token: bool
) -> None:
    """Raise `StepError` if a transaction has changed a definition that its client may not change.

    `committed_rows` come from `DEFINITIONS_SQL` outside it, and `digest_rows` from `DIGEST_CALLS` in it.
    """
    remaining = {"0", *((value or b"").decode() for row in digest_rows for value in row)}
    committed = list(map(_Definition._make, committed_rows))
    definitions = [each for each in committed if each.table_oid in remaining]
    protected = _list_protected_code(definitions, committed) if is_token else set()
    for definition in (each for each in definitions if each.digest not in remaining):
        if definition.kind == "access":
            raise build_unsupported_error(
                f"the SQL port does not change the privileges or the row security of {definition.name}"
            )
        if definition in protected:
            raise build_forbidden_error(
                f"a token cannot change {definition.name}, because a trigger, a policy or a use of "
                f"{ORIGIN_FUNCTION}() depends on it; use migration.sql, or a database role that owns it"
            )


def _list_protected_code(
    definitions: Sequence[_Definition], committed: Sequence[_Definition]
) -> set[_Definition]:
    """Return managed tables' triggers, whatever reads the origin, and the code that they or policies run.

    That includes the names of the audit tables in the code of triggers and policies. `committed` has
    `definitions` and those of the dropped tables.
    """
    words = {each: _extract_names(each.text) for each in committed}
    references: dict[str, set[str]] = {}
    for each in definitions:
        if each.kind == "code":
            references.setdefault(each.name.lower(), set()).update(words[each])
    origin_names = add_referrers({ORIGIN_FUNCTION}, [references])
    readers = {each for each in definitions if not words[each].isdisjoint(origin_names)}
    triggers = {each for each in definitions if each.kind == "trigger"}
    audit_names = _add_references(origin_names.union(*map(words.__getitem__, readers)), references)
    guard_words = (words[each] for each in definitions if each.kind in ("trigger", "access"))
    guard_names = _add_references(frozenset[str]().union(*guard_words), references)
    audit_oids = {each.table_oid for each in readers}
    reader_oids = {each.table_oid for each in committed if not words[each].isdisjoint(origin_names)}
    audit_table_names = audit_names.union(
        each.name.lower() for each in committed if each.kind == "table" and each.table_oid in reader_oids
    ).intersection(
        name
        for each in definitions
        if each.kind == "code" and each.name.lower() in guard_names
        for name in _extract_names(_NON_TABLE_PATTERN.sub(_keep_table_text, each.text))
    )
    return {
        *readers,
        *triggers,
        *(
            each
            for each in definitions
            if each.kind == "table_name" and each.name.lower() in audit_table_names
        ),
        *(
            each
            for each in definitions
            if each.kind in ("code", "overloads") and each.name.lower() in guard_names
        ),
        *(
            each
            for each in definitions
            if (each.kind in ("overloads", "trigger_list") and each.name.lower() in audit_names)
            or (each.kind == "trigger_list" and each.table_oid in audit_oids)
        ),
    }


def _keep_table_text(match: re.Match[str]) -> str:
    return match[1] or f" {match[3] or ''} "


def _extract_names(text: str) -> set[str]:
    """Return the words and quoted names of `text` in lowercase, including those in string literals."""
    matches = _QUOTED_NAME_PATTERN.findall(text.lower())
    return {
        *re.findall(r"[\w$]+", text.lower()),
        *(name.replace(quote * 2, quote) for quote, name in matches),
    }


def _add_references(names: frozenset[str], references: dict[str, set[str]]) -> frozenset[str]:
    while len(larger := names.union(*(references.get(name, ()) for name in names))) > len(names):
        names = larger
    return names
