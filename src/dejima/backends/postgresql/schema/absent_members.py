"""Stores `dejima_absent_member` in the peer's schema, behind a read-only view in schema public."""

from collections.abc import Mapping
from contextlib import suppress

from msgspec import json
from psycopg.errors import InsufficientPrivilege, InvalidSchemaName

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.connection import Connection, Session, build_call
from dejima.backends.postgresql.lock_timeouts import execute_with_lock_timeout
from dejima.engine.absent_members import ABSENT_MEMBER_TABLE

_TABLE, _VIEW = f"{OWN_SCHEMA}.absent_members", f"public.{ABSENT_MEMBER_TABLE}"
_TABLE_SQL = f"CREATE TABLE {_TABLE} (name text PRIMARY KEY, reason text NOT NULL)"
_VIEW_SQL = f"""CREATE VIEW {_VIEW} AS SELECT name, reason FROM {_TABLE} OFFSET 0;
GRANT SELECT ON {_VIEW} TO PUBLIC"""
"""OFFSET keeps the view from being updatable."""
_STORE_SQL = f"""WITH expected AS (SELECT key AS name, value AS reason FROM json_each_text($1::text::json)),
deleted AS (DELETE FROM {_TABLE} WHERE name NOT IN (SELECT name FROM expected) RETURNING 1),
written AS (
    INSERT INTO {_TABLE} TABLE expected EXCEPT TABLE {_TABLE}
    ON CONFLICT (name) DO UPDATE SET reason = excluded.reason RETURNING 1)
TABLE deleted UNION ALL TABLE written"""
_READERS_SQL = f"""SELECT 1 FROM pg_proc WHERE oid >= 16384 AND prosrc ~* '{ABSENT_MEMBER_TABLE}'
UNION ALL SELECT 1 FROM pg_depend
WHERE refclassid = 'pg_class'::regclass AND refobjid = to_regclass('{_VIEW}') AND deptype = 'n'
    AND objid NOT IN (SELECT oid FROM pg_rewrite WHERE ev_class = refobjid)"""
DROP_VIEW_SQL = f"DROP VIEW IF EXISTS {_VIEW}"
"""It fails if an object of the member depends on the view."""


def create_absent_member_table(session: Session) -> None:
    """A role that may not create objects in schema public runs without the view."""
    if session.execute(f"SELECT WHERE to_regclass('{_TABLE}') IS NULL").rowcount:
        session.execute(_TABLE_SQL)
    with suppress(InsufficientPrivilege, InvalidSchemaName), session.transaction():
        if session.execute(f"SELECT WHERE to_regclass('{_VIEW}') IS NULL").rowcount:
            session.execute(_VIEW_SQL)


def has_absent_member_readers(connection: Connection) -> bool:
    """Return whether a function or a view of the member reads the table."""
    return bool(connection.fetch_rows(_READERS_SQL))


def store_absent_members(connection: Connection, reasons: Mapping[str, str]) -> bool:
    """Implement `Database.store_absent_members`."""
    call = build_call(_STORE_SQL, json.encode(reasons))
    return bool(execute_with_lock_timeout(connection, call)[1])
