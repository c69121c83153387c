"""Creates and removes the peer's own schema and its triggers."""

import re
from contextlib import closing, suppress

import psycopg
from msgspec.structs import replace

from dejima.backends.postgresql.apply.prepared import (
    CREATE_MARKERS_SQL,
    check_nothing_is_prepared,
    has_prepared_transaction,
)
from dejima.backends.postgresql.catalog import queries
from dejima.backends.postgresql.catalog.partition_layouts import update_logged_roots
from dejima.backends.postgresql.catalog.queries import (
    CREATE_VIEW_ANCHOR,
    NOTIFY_SCHEMA,
    OWN_SCHEMA,
    VIEW_ANCHOR,
)
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection, Session, build_call, build_settings_call
from dejima.backends.postgresql.errors import ServerError
from dejima.backends.postgresql.schema.absent_members import DROP_VIEW_SQL, create_absent_member_table
from dejima.backends.postgresql.schema.triggers import create_functions, install_triggers
from dejima.backends.postgresql.trials.notifications import install_notify_function, restore_search_paths
from dejima.backends.postgresql.trials.origin import DROP_UNUSED_FUNCTION_SQL, define_origin_function
from dejima.config.model import PeerConfig
from dejima.engine.commits.metadata import INSTALLATION_ID
from dejima.engine.migrations.unlogged_tables import UNLOGGED_TABLES, decode_names, encode_names
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.errors import ConfigurationError, DatabaseUnavailableError, DejimaError, FormatVersionError
from dejima.sql.text import quote_text

FORMAT_VERSION = 1
WRITER_LOCK_KEY = int.from_bytes(b"deji")

_RESTRICTION_PATTERN = re.compile(r"^\\(un)?restrict \w+\r?$", re.MULTILINE)
"""pg_dump encloses its output in these psql commands."""
LOCK_HOLDER_SETTINGS = {"tcp_user_timeout": "10000"}
"""Frees the locks of a lost connection whose last reply is unacknowledged, which suspends keepalives.

It also ends a connection that stops reading a long result, so it is not for scans or SQL clients.
"""
_WRITER_LOCK_TIMEOUT = "2s"
_METADATA_SQL = f"CREATE TABLE {OWN_SCHEMA}.metadata (name text PRIMARY KEY, value bytea NOT NULL)"
_RECEIPTS_SQL = f"""CREATE TABLE {queries.RECEIPTS_TABLE} (
    key text COLLATE "C", part text COLLATE "C", stored_at float8 NOT NULL, value bytea NOT NULL,
    PRIMARY KEY (key, part)
);
ALTER TABLE {queries.RECEIPTS_TABLE} ALTER value SET STORAGE EXTERNAL;
CREATE INDEX ON {queries.RECEIPTS_TABLE} (stored_at)"""
_TABLES_SQL = f"""
CREATE SCHEMA {OWN_SCHEMA};
CREATE TABLE {OWN_SCHEMA}.format AS SELECT {FORMAT_VERSION} AS version;
CREATE TABLE {OWN_SCHEMA}.commits (
    position bigint PRIMARY KEY, -- of the last commit of one applied batch
    applied_at float8 NOT NULL,
    end_offset bigint NOT NULL, -- the size of all rows ever stored, up to this one
    commits bytea NOT NULL -- msgpack: the transaction id and the operations of each commit
);
ALTER TABLE {OWN_SCHEMA}.commits ALTER commits SET STORAGE EXTERNAL, SET (toast_tuple_target = 8160);
CREATE TABLE {OWN_SCHEMA}.results (
    key_digest bytea PRIMARY KEY, stored_at float8 NOT NULL, result bytea NOT NULL
);
CREATE INDEX ON {OWN_SCHEMA}.results (stored_at);
{_METADATA_SQL};
INSERT INTO {OWN_SCHEMA}.metadata VALUES ('{INSTALLATION_ID}', uuid_send(gen_random_uuid()))"""
_GUARDED_TABLES_SQL = f"""SELECT tgrelid, pg_get_triggerdef(pg_trigger.oid)
FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
JOIN pg_class ON pg_class.oid = tgrelid AND relkind <> 'v' AND NOT relispartition
WHERE pronamespace = '{OWN_SCHEMA}'::regnamespace AND relnamespace <> pronamespace
    AND tgtype = 9"""
"""The row triggers that capture DELETE. A detached partition keeps its statement triggers."""
_GRANTS_SQL = f"""SELECT format(CASE WHEN can_read
    THEN 'GRANT USAGE ON SCHEMA %%s TO %%I; GRANT SELECT ON ALL TABLES IN SCHEMA %%1$s TO %%I'
    ELSE 'REVOKE ALL ON SCHEMA %%s FROM %%I; REVOKE ALL ON ALL TABLES IN SCHEMA %%1$s FROM %%I' END,
    nspname, rolname)
FROM pg_namespace, pg_roles AS role, LATERAL (
    SELECT bool_and(has_table_privilege(role.oid, oid, 'SELECT')
        AND has_schema_privilege(role.oid, relnamespace, 'USAGE')
        AND (NOT relrowsecurity OR rolbypassrls OR pg_has_role(role.oid, relowner, 'USAGE'))) AS can_read
    FROM pg_class WHERE oid = ANY (%s::oid[])) AS access
WHERE nspname = '{OWN_SCHEMA}' AND role.oid <> nspowner AND NOT rolsuper AND rolname !~ '^pg_'
    AND (can_read OR role.oid IN (SELECT grantee FROM aclexplode(nspacl)))"""
"""Lets exactly the roles that can read all managed tables read the peer's tables too, as pg_dump must."""


class BlockedGuardsError(DejimaError):
    """A prepared transaction keeps the set of guarded tables from changing."""


def lock_database(connection: Connection) -> None:
    """Become the only writer. This also outwaits a commit that a killed predecessor has left running."""
    try:
        connection.change_settings(LOCK_HOLDER_SETTINGS)
        connection.queue.append(build_settings_call({"lock_timeout": _WRITER_LOCK_TIMEOUT}, is_local=True))
        connection.execute_command(*build_call(f"SELECT pg_advisory_lock({WRITER_LOCK_KEY})"))
    except ServerError:
        raise DatabaseUnavailableError("a running peer is attached to the database") from None


def create_schema(session: Session, url: str, config: PeerConfig) -> None:
    """Run schema.sql if the database is empty, on a connection whose settings it may change."""
    if config.schema_sql is None or session.execute(queries.RELATIONS).rowcount:
        return
    try:
        with closing(Connection(url)) as connection, connection.open_session() as script_session:
            if f"CREATE FUNCTION public.{ORIGIN_FUNCTION}(" not in config.schema_sql:  # As in a dump.
                define_origin_function(script_session, config.name, b"\0", is_required=False)
            script_session.execute(_RESTRICTION_PATTERN.sub("", config.schema_sql))
        if names := [row.sql_name for row in session.execute(queries.RELATIONS) if row.relkind == "r"]:
            session.execute(f"VACUUM ANALYZE {', '.join(names)}")
    except psycopg.Error as error:
        file = config.file.removesuffix("peer.toml") + "schema.sql"
        raise ConfigurationError(file, "SQL", str(error), "correct the statement for PostgreSQL") from None


def install_objects(session: Session, schema: MemberSchema, peer: str) -> None:
    """Guard exactly the managed tables. No table is locked if they already are."""
    with session.transaction():
        if is_first_installation := not _has_own_schema(session):
            session.execute(_TABLES_SQL)
        [(version,)] = session.execute(f"SELECT max(version) FROM {OWN_SCHEMA}.format")
        if version not in (FORMAT_VERSION, None):  # A schema-only dump has no rows.
            raise FormatVersionError(f"schema {OWN_SCHEMA}", version, FORMAT_VERSION)
        if session.execute(f"SELECT WHERE to_regclass('{OWN_SCHEMA}.metadata') IS NULL").rowcount:
            session.execute(_METADATA_SQL)
        if session.execute(f"SELECT WHERE to_regclass('{queries.RECEIPTS_TABLE}') IS NULL").rowcount:
            session.execute(_RECEIPTS_SQL)
        if session.execute(f"SELECT WHERE to_regtype('{VIEW_ANCHOR}') IS NULL").rowcount:
            session.execute(CREATE_VIEW_ANCHOR)
        session.execute(CREATE_MARKERS_SQL)
        create_absent_member_table(session)
        session.execute(
            f"GRANT USAGE ON SCHEMA {OWN_SCHEMA} TO PUBLIC"
        )  # For the backends of clients' roles.
        if not is_first_installation:
            _record_unlogged_tables(session, schema)
        create_functions(session, schema, peer)
        schema.has_outdated_triggers = not _try_install_triggers(session, schema, peer)
        define_origin_function(session, peer, schema.origin_key, is_required=bool(schema.origin_readers))
        if schema.calls_notify:
            install_notify_function(session)
        table_oids = [table.oid for table in schema.tables.values()]
        for (sql,) in session.execute(_GRANTS_SQL, (table_oids,)):
            session.execute(sql)
        update_logged_roots(session, [table.oid for table in schema.tables.values() if table.is_partitioned])


def _try_install_triggers(session: Session, schema: MemberSchema, peer: str) -> bool:
    """Return False if a prepared transaction blocks that. Only a running peer can resolve it.

    The installed triggers must then guard exactly the managed tables, as after an upgrade.
    """
    if not has_prepared_transaction(session):
        install_triggers(session, schema, peer)
        return True
    session.execute("SET LOCAL lock_timeout = '2s'")
    with suppress(psycopg.errors.LockNotAvailable), session.transaction():
        install_triggers(session, schema, peer)
        return True
    if _list_guarded_oids(session) != {table.oid for table in schema.tables.values()}:
        raise BlockedGuardsError(
            "the managed tables cannot change while a transaction is still prepared: "
            "start the peer with its previous files, and then reconfigure it"
        )
    return False


def postpone_new_tables(session: Session, schema: MemberSchema, config: PeerConfig) -> MemberSchema:
    """Install and return a schema in which the unguarded tables stay unmanaged until the peer restarts."""
    guarded_oids = _list_guarded_oids(session)
    names = [name for name, table in schema.tables.items() if table.oid not in guarded_oids]
    schema = MemberSchema(session, replace(config, exempt_tables=(*config.exempt_tables, *names)))
    install_objects(session, schema, config.name)
    schema.has_outdated_triggers = True
    return schema


def _list_guarded_oids(session: Session) -> set[int]:
    return {oid for oid, _ in session.execute(_GUARDED_TABLES_SQL)}


def _record_unlogged_tables(session: Session, schema: MemberSchema) -> None:
    """Those include renamed tables. A migration marks the ones that it has renamed as logged."""
    trigger_sql = dict(list(session.execute(_GUARDED_TABLES_SQL)))
    if names := {
        name
        for name, table in schema.tables.items()
        if f"dejima_capture_row({quote_text(name)}::text" not in trigger_sql.get(table.oid, "")
    }:
        delete_sql = f"DELETE FROM {OWN_SCHEMA}.metadata WHERE name = %s RETURNING value"
        for (encoded,) in session.execute(delete_sql, (UNLOGGED_TABLES,)):
            names |= decode_names(encoded)
        insert_sql = f"INSERT INTO {OWN_SCHEMA}.metadata VALUES (%s, %s)"
        session.execute(insert_sql, (UNLOGGED_TABLES, encode_names(names)))


def is_installed(url: str) -> bool:
    """Return whether the database at `url` has the peer's schema."""
    with closing(Connection(url)) as connection, connection.open_session() as session:
        return _has_own_schema(session)


def _has_own_schema(session: Session) -> bool:
    return bool(session.execute("SELECT FROM pg_namespace WHERE nspname = %s", (OWN_SCHEMA,)).rowcount)


def uninstall_objects(url: str) -> None:
    """Remove the peer's schema and triggers from the database at `url`. The member's rows stay."""
    try:
        with closing(Connection(url)) as connection:
            lock_database(connection)
            check_nothing_is_prepared(connection)
            connection.execute_command(*build_call(DROP_VIEW_SQL))
            with connection.open_session() as session:
                restore_search_paths(session)
            connection.execute_command(
                *build_call(f"DROP SCHEMA IF EXISTS {OWN_SCHEMA}, {NOTIFY_SCHEMA} CASCADE")
            )
            connection.execute_command(*build_call(DROP_UNUSED_FUNCTION_SQL))
    except ServerError as error:
        raise DejimaError(f"cannot drop schema {OWN_SCHEMA}: {error}") from None
