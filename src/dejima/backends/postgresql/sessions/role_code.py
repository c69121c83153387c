"""Finds code with which a client's role could return to the peer's role, under which its backend logs in.

The port refuses such code, but a role can also define it on a direct connection.
"""

import re
from collections.abc import Iterable, Sequence

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.errors import StatementError
from dejima.sql.functions import split_names
from dejima.sql.tokens import split_words

_DYNAMIC_FUNCTIONS = "query_to_xml.*|ts_stat|ts_rewrite|crosstab[0-9]?|connectby|xpath_table"
"""They run SQL that is an argument."""
TRUSTED_ROLE = "dejima_trusted"
"""The administrator permits its members to define code, which the peer's role may then run."""
_OWNED_OBJECTS_SQL = """
WITH owners AS (
    SELECT owner.oid FROM pg_roles AS client, pg_roles AS owner
    WHERE client.rolname = $1::name AND pg_has_role(client.oid, owner.oid, 'MEMBER')
        AND NOT pg_has_role(client.oid, $2::name, 'MEMBER')),
relations AS (SELECT oid FROM pg_class WHERE relowner IN (TABLE owners) AND relpersistence <> 't'),
types AS (SELECT * FROM pg_type WHERE typowner IN (TABLE owners)),
functions AS (SELECT * FROM pg_proc WHERE proowner IN (TABLE owners))"""
DEFINITION_RIGHT_SQL = f"""{_OWNED_OBJECTS_SQL},
schemas AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_(toast_)?temp_'),
objects (catalog, oid) AS (
    SELECT 'pg_namespace', n.oid FROM pg_namespace AS n JOIN schemas USING (oid), owners
    WHERE nspowner = owners.oid OR has_schema_privilege(owners.oid, n.oid, 'CREATE')
    UNION ALL SELECT 'pg_database', d.oid FROM pg_database AS d, owners WHERE datname = current_database()
        AND (datdba = owners.oid OR has_database_privilege(owners.oid, d.oid, 'CREATE'))
    UNION ALL SELECT 'pg_class', oid FROM relations
    UNION ALL SELECT 'pg_type', oid FROM types WHERE typnamespace IN (TABLE schemas)
    UNION ALL SELECT 'pg_proc', oid FROM functions WHERE pronamespace IN (TABLE schemas))
SELECT pg_describe_object(catalog::regclass, oid, 0) FROM objects WHERE NOT EXISTS (
    SELECT FROM pg_roles JOIN owners USING (oid) WHERE rolname = '{TRUSTED_ROLE}') LIMIT 1"""
"""Returns an object that the untrusted role $1 owns, or in which it may create. $2 is the peer's role."""
ROLE_CODE_SQL = f"""{_OWNED_OBJECTS_SQL},
trees (catalog, oid, tree) AS (
    SELECT 'pg_proc', oid, concat(proargdefaults, CASE WHEN NOT prosecdef THEN prosqlbody END) FROM functions
    UNION ALL SELECT 'pg_proc', oid, regexp_replace(ROW(aggtransfn::oid, aggfinalfn::oid, aggcombinefn::oid,
        aggmtransfn::oid, aggminvtransfn::oid, aggmfinalfn::oid)::text, '([0-9]+)', ':funcid \\1 ', 'g')
    FROM pg_aggregate JOIN functions ON oid = aggfnoid
    UNION ALL SELECT 'pg_operator', oid, format(':funcid %s ', oprcode::oid) FROM pg_operator
    WHERE oprowner IN (TABLE owners)
    UNION ALL SELECT 'pg_type', oid, typdefaultbin::text FROM types
    UNION ALL SELECT 'pg_constraint', oid, conbin::text FROM pg_constraint
    WHERE conrelid IN (TABLE relations) OR contypid IN (SELECT oid FROM types)
    UNION ALL SELECT 'pg_attrdef', oid, adbin::text FROM pg_attrdef WHERE adrelid IN (TABLE relations)
    UNION ALL SELECT 'pg_trigger', oid, tgqual::text FROM pg_trigger WHERE NOT tgisinternal
        AND has_table_privilege((SELECT oid FROM pg_roles WHERE rolname = $1::name), tgrelid, 'TRIGGER')
    UNION ALL SELECT 'pg_policy', oid, concat(polqual, polwithcheck) FROM pg_policy
    WHERE polrelid IN (TABLE relations)
    UNION ALL SELECT 'pg_rewrite', oid, concat(ev_qual, ev_action) FROM pg_rewrite
    WHERE ev_class IN (TABLE relations))
SELECT pg_describe_object(catalog::regclass, oid, 0), '' FROM trees WHERE tree ~ (
    SELECT format(':(funcid (%s)|relid %s) ', string_agg(oid::text, '|'), 'pg_settings'::regclass::oid)
    FROM pg_proc WHERE proname ~ '^(set_config|{_DYNAMIC_FUNCTIONS})$')
UNION ALL SELECT pg_describe_object('pg_proc'::regclass, f.oid, 0),
    CASE WHEN is_readable THEN prosrc ELSE '' END
FROM functions AS f JOIN pg_language AS l ON l.oid = prolang, LATERAL (
    SELECT lanname IN ('sql', 'plpgsql') AND concat(proconfig) !~* '[{{,]"?(role|session_authorization)='
) AS code (is_readable)
WHERE lanpltrusted AND NOT prosecdef AND (NOT is_readable OR prosrc <> '')"""
"""Returns the description and the source of code that role $1 may alter. An empty source means unsafe code.

$2 is the peer's role. The server itself refuses a change of role inside a SECURITY DEFINER function.
"""
ROLE_QUERIES = (DEFINITION_RIGHT_SQL, ROLE_CODE_SQL)

DYNAMIC_PATTERN = re.compile(f"execute|{_DYNAMIC_FUNCTIONS}")
_ROLE_SETTINGS = split_names("authorization role session_authorization")
_SETTING_NAME_PATTERN = re.compile(r"'(?!role'|session_authorization')[\w.]+'", re.IGNORECASE)
_CODE_KINDS = split_names("aggregate function operator procedure routine")


def describe_refusal(right_rows: Sequence[Sequence[str]], code_rows: Iterable[Sequence[str]]) -> str:
    """Return why the role with these results of `ROLE_QUERIES` may have no session, or ""."""
    if right_rows:
        return (
            f"the role can define code in {right_rows[0][0]}, and so obtain the peer's privileges; "
            f"remove its CREATE privileges and its objects, or make it a member of the role {TRUSTED_ROLE}"
        )
    for description, source in code_rows:
        if not source or _may_change_role(source):
            return (
                f"{description} could assume the peer's role; "
                "remove it, give it another owner, or make its function SECURITY DEFINER"
            )
    return ""


def _may_change_role(source: str) -> bool:
    try:
        words = split_words(source, POSTGRESQL_SYNTAX)
    except StatementError:
        return True
    names = set(words)
    if {"pg_settings", "update"} <= names or (names & {"alter", "create"} and names & _CODE_KINDS):
        return True
    padded = [";", *words, "", "", ""]
    for index, word in enumerate(words, 1):
        first, second, third = padded[index + 1 : index + 4]
        is_command = padded[index - 1] in (";", "begin", "else", "loop", "then")
        if (
            DYNAMIC_PATTERN.fullmatch(word)
            or (word, first) == ("u", "&")
            or (is_command and word in ("do", "discard"))
            or (is_command and word in ("set", "reset") and _ROLE_SETTINGS & {first, second, third})
            or (word == "set_config" and not (_SETTING_NAME_PATTERN.fullmatch(second) and third == ","))
        ):
            return True
    return False
