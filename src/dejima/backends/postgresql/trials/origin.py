"""Implements `dejima_origin()` with a transaction-local setting.

Any function can change a setting, so the value counts only if it starts with a key that the peer draws at its
start. The key is set only during the peer's own statements, and the function holds only its digest.
"""

from hashlib import sha256

import psycopg

from dejima.backends.postgresql.connection import Session
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.config.model import PeerConfig
from dejima.engine.origin import ORIGIN_FUNCTION, find_origin_readers
from dejima.errors import DejimaError
from dejima.sql.text import quote_text

KEY_LENGTH = 32
_SETTING = "dejima.origin"
SET_ORIGIN_SQL = f"SELECT WHERE pg_catalog.set_config('{_SETTING}', $1, true) IS NULL"
"""Its parameter is the key followed by a member's name, or empty for this member."""

_SIGNATURE = f"public.{ORIGIN_FUNCTION}()"
_DEFINITIONS_SQL = f"""
SELECT proname::text AS name, coalesce(pg_get_function_sqlbody(oid), prosrc) AS sql FROM pg_proc
WHERE oid >= 16384 AND proname <> '{ORIGIN_FUNCTION}'
UNION ALL SELECT relname, pg_get_viewdef(oid) FROM pg_class
WHERE oid >= 16384 AND relkind = 'v' AND relpersistence <> 't'
UNION ALL SELECT '', '{ORIGIN_FUNCTION}' FROM pg_depend
WHERE refclassid = 'pg_proc'::regclass AND refobjid = to_regprocedure('{_SIGNATURE}')"""
DROP_UNUSED_FUNCTION_SQL = f"""DO $$BEGIN
    IF NOT EXISTS (SELECT FROM ({_DEFINITIONS_SQL}) AS definitions WHERE sql ~* '{ORIGIN_FUNCTION}') THEN
        DROP FUNCTION IF EXISTS {_SIGNATURE};
    END IF;
END$$"""


def read_origin_readers(session: Session, config: PeerConfig) -> frozenset[str]:
    """Like `find_origin_readers`, for the schema that `session` sees."""
    return find_origin_readers(config, session.execute(_DEFINITIONS_SQL), POSTGRESQL_SYNTAX)


def define_origin_function(session: Session, peer: str, key: bytes, *, is_required: bool) -> None:
    """Create or replace the function. Without `is_required`, the role need not be permitted to."""
    value = f"current_setting('{_SETTING}', true)"
    try:
        with session.transaction():
            session.execute(
                f"CREATE OR REPLACE FUNCTION {_SIGNATURE} RETURNS text STABLE PARALLEL SAFE RETURN CASE "
                f"WHEN sha256(convert_to(left({value}, {KEY_LENGTH}), 'UTF8')) "
                f"= decode('{sha256(key).hexdigest()}', 'hex') "
                f"THEN substr({value}, {KEY_LENGTH + 1}) ELSE {quote_text(peer)} END"
            )
    except (psycopg.errors.InsufficientPrivilege, psycopg.errors.InvalidSchemaName) as error:
        if is_required:
            fix = "let its role create functions in schema public, and own that function if it exists"
            raise DejimaError(f"the peer cannot define {_SIGNATURE}: {error}; {fix}") from None
