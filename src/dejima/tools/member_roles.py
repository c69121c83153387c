"""The roles on the PostgreSQL server that `cluster up` shares among members.

A peer's clients act as its role. A superuser could read the other members' SQL and files, so each peer gets
an ordinary role that owns its database and can connect to no other member's.
"""

import hmac
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from dejima.sql.text import quote_text
from dejima.tools import postgresql

OPERATOR_ROLE = "dejima_operator"
"""Acts as the superuser without being one, so a peer can end its session if that blocks a decided commit."""

SCHEMA_EPILOGUE = """
;DO $$ BEGIN
    IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = session_user) THEN
        ALTER ROLE SESSION_USER NOSUPERUSER;
    END IF;
END $$;
"""
"""Must end schema.sql, which runs as a superuser so that it can create any extension."""

_ROLES_SQL = r"""
SET default_transaction_read_only = off;
SELECT format('CREATE USER %I', name) FROM unnest(ARRAY[:'role', :'operator']) AS name
WHERE name NOT IN (SELECT rolname FROM pg_roles) \gexec
ALTER ROLE :"operator" PASSWORD :'operator_password';
GRANT :"superuser" TO :"operator";
ALTER ROLE :"operator" SET role = :'superuser';

SELECT :has_schema AND NOT EXISTS (SELECT FROM pg_class WHERE oid >= 16384) AS runs_schema \gset
\if :runs_schema
ALTER ROLE :"role" SUPERUSER PASSWORD :'password';
\else
ALTER ROLE :"role" NOSUPERUSER PASSWORD :'password';
\endif
GRANT pg_signal_backend TO :"role";
ALTER ROLE :"role" BYPASSRLS;
GRANT SET ON PARAMETER session_replication_role TO :"role";
ALTER DATABASE :"DBNAME" OWNER TO :"role";
REVOKE CONNECT ON DATABASE :"DBNAME" FROM PUBLIC;
GRANT CONNECT ON DATABASE :"DBNAME" TO :"operator";
SELECT format('ALTER DEFAULT PRIVILEGES GRANT ALL ON %s TO %I', kind, :'role')
FROM unnest(ARRAY['TABLES', 'SEQUENCES', 'SCHEMAS']) AS kind \gexec

-- REASSIGN OWNED refuses the first superuser. A dependent object changes its owner with its parent.
SELECT format('ALTER %s %s OWNER TO %I', kind, (pg_identify_object(catalog, oid, 0)).identity, :'role')
FROM (
    SELECT 'SCHEMA', tableoid, oid, nspowner, false FROM pg_namespace WHERE nspname !~ '^pg_'
    UNION ALL SELECT 'TABLE', tableoid, oid, relowner, relkind = 'S' FROM pg_class
        WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
    UNION ALL SELECT 'ROUTINE', tableoid, oid, proowner, false FROM pg_proc
    UNION ALL SELECT 'TYPE', tableoid, oid, typowner, false FROM pg_type
) AS object (kind, catalog, oid, owner, is_sequence)
WHERE oid >= 16384 AND owner = :'superuser'::regrole AND NOT EXISTS (
    SELECT FROM pg_depend WHERE (classid, objid, objsubid) = (catalog, object.oid, 0)
    AND (deptype IN ('e', 'i') OR deptype = 'a' AND is_sequence)
) \gexec
"""


class MemberUrls(NamedTuple):
    peer_url: str
    operator_url: str


def create_member_database(directory: Path, name: str, *, has_schema: bool = False) -> MemberUrls:
    """Create the database and the role of member `name`, and give it the superuser's objects there."""
    url, secret = postgresql.create_database(directory, name), postgresql.read_password(directory)
    role = f"peer_{name[:40]}_{sha256(name.encode()).hexdigest()[:8]}"  # A role name has at most 63 bytes.
    password = hmac.new(secret.encode(), name.encode(), sha256).hexdigest()
    variables = {
        "role": role,
        "password": password,
        "operator": OPERATOR_ROLE,
        "operator_password": secret,
        "superuser": postgresql.SUPERUSER,
        "has_schema": str(has_schema),
    }
    assignments = "".join(f"\\set {key} {quote_text(value)}\n" for key, value in variables.items())
    postgresql.run_script(url, assignments + _ROLES_SQL)
    peer_url = postgresql.get_database_url(directory, name, role, password)
    operator_url = postgresql.get_database_url(directory, name, OPERATOR_ROLE)
    return MemberUrls(*map(postgresql.select_unix_socket, (peer_url, operator_url)))
