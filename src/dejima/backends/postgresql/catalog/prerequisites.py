"""Finds what a member's server, connection or role lacks for its peer. It changes nothing."""

from collections.abc import Iterator
from contextlib import closing

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA, RELATIONS
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection, Session
from dejima.config.model import PeerConfig
from dejima.errors import ConfigurationError

MIN_MAJOR_VERSION, MAX_MAJOR_VERSION = 15, 18
"""A later catalog can give a known column a new meaning, as 18 did with `attnotnull` and `indisunique`."""
_TABLES_SQL = f"""WITH relations AS ({RELATIONS.replace("%", "%%")}), managed AS (
    SELECT * FROM relations
    WHERE root IN (SELECT oid FROM relations WHERE relkind IN ('r', 'p') AND name <> ALL (%s::text[])))"""
_OBSTACLES_SQL = f"{_TABLES_SQL} SELECT name FROM managed WHERE row_security_active(oid)"
_GRANTS_SQL = f"""{_TABLES_SQL}, missing (privilege, object) AS (
    SELECT privilege, format('DATABASE %%I', current_database())
    FROM unnest(ARRAY['TEMPORARY', CASE WHEN to_regnamespace('{OWN_SCHEMA}') IS NULL THEN 'CREATE' END])
        AS privilege
    WHERE NOT has_database_privilege(current_database(), privilege)
    UNION SELECT 'SET', 'PARAMETER session_replication_role'
    WHERE NOT has_parameter_privilege('session_replication_role', 'SET')
    UNION SELECT 'USAGE', format('SCHEMA %%I', nspname) FROM managed
    WHERE NOT has_schema_privilege(nspname, 'USAGE')
    UNION SELECT privilege, 'TABLE ' || sql_name
    FROM managed, unnest('{{SELECT,INSERT,UPDATE,DELETE,TRIGGER}}'::text[]) AS privilege
    WHERE NOT has_table_privilege(oid, privilege) AND (oid = root OR privilege IN ('SELECT', 'TRIGGER'))
    UNION SELECT privilege, 'SEQUENCE ' || seqrelid::regclass
    FROM pg_sequence, unnest('{{USAGE,UPDATE}}'::text[]) AS privilege
    WHERE NOT has_sequence_privilege(seqrelid, privilege) AND seqrelid IN (
        SELECT objid FROM pg_depend JOIN managed ON refobjid = oid WHERE classid = 'pg_class'::regclass
        UNION SELECT refobjid FROM pg_depend JOIN pg_attrdef AS d ON (d.tableoid, d.oid) = (classid, objid)
        JOIN managed ON managed.oid = adrelid))
SELECT format('GRANT %%s ON %%s TO %%I;', string_agg(privilege, ', ' ORDER BY privilege), object,
    current_user) FROM missing GROUP BY object ORDER BY object"""


def _has_known_version(connection: Connection) -> bool:
    return MIN_MAJOR_VERSION <= connection.libpq.server_version // 10_000 <= MAX_MAJOR_VERSION


def list_server_errors(connection: Connection, config: PeerConfig) -> Iterator[ConfigurationError]:
    if not _has_known_version(connection):
        cause = f"the server has version {connection.libpq.server_version // 10_000}"
        fix = f"use PostgreSQL {MIN_MAJOR_VERSION} to {MAX_MAJOR_VERSION}"
        yield ConfigurationError(config.file, "database", cause, fix)
    if connection.fetch_rows("SELECT current_setting('track_counts')") == [("off",)]:
        yield ConfigurationError(config.file, "database", "the server has track_counts=off", "turn it on")


def list_prerequisite_errors(config: PeerConfig) -> Iterator[ConfigurationError]:
    """Yield every error of the server that `config.database` names, each with its remedy."""
    assert config.database is not None
    with closing(Connection(config.database)) as connection:
        if not _keeps_backend(connection, config.database):
            cause = "the URL names a pooler in transaction mode, but the peer needs whole sessions"
            yield ConfigurationError(config.file, "database", cause, "connect directly or in session mode")
            return
        yield from list_server_errors(connection, config)
        if _has_known_version(connection):
            with connection.open_session() as session:
                yield from _list_role_errors(session, config)


def list_unmanaged_table_warnings(url: str) -> Iterator[str]:
    with closing(Connection(url)) as connection:
        if connection.fetch_rows("SELECT current_setting('max_prepared_transactions')") == [("0",)]:
            yield (
                "the server has max_prepared_transactions=0, so a transaction cannot write both managed and "
                "unmanaged tables: set it to max_connections, or manage the tables of such transactions"
            )


def _keeps_backend(connection: Connection, url: str) -> bool:
    """A pooler lends an idle client's backend to another, so the two share one or the first gets another."""
    query = "SELECT pg_backend_pid()"
    with (
        closing(Connection(url)) as other_connection,
        connection.open_session() as session,
        other_connection.open_session() as other,
    ):
        first_pid = session.execute(query).fetchone()
        with other.transaction():
            return other.execute(query).fetchone() != first_pid == session.execute(query).fetchone()


def _list_role_errors(session: Session, config: PeerConfig) -> Iterator[ConfigurationError]:
    unmanaged_tables = [list(config.exempt_tables)]
    if config.managed_tables != "all":
        unmanaged_tables = [list(MemberSchema(session, config).catalog.unmanaged_tables)]
    if grants := [sql for (sql,) in session.execute(_GRANTS_SQL, unmanaged_tables)]:
        fix = "\n    ".join(["run as an administrator:", *grants])
        yield ConfigurationError(config.file, "database", "the role lacks privileges", fix)
    if tables := ", ".join(name for (name,) in session.execute(_OBSTACLES_SQL, unmanaged_tables)):
        fix = "give the role BYPASSRLS, or add the tables to exempt_tables"
        yield ConfigurationError(config.file, "database", f"row security restricts the role in {tables}", fix)
