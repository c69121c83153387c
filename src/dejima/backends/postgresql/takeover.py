"""Takes a database from the former primary of a peer, which may be paused or cut off."""

from collections.abc import Iterable
from contextlib import closing

from dejima.backends.postgresql.connection import Connection, open_probe
from dejima.backends.postgresql.schema.installation import WRITER_LOCK_KEY

_IS_WRITER_LOCK = f"locktype = 'advisory' AND (classid, objid) = (0, {WRITER_LOCK_KEY})"
_TERMINATE_SQL = f"""SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE datname = current_database() AND usename = session_user AND pid <> pg_backend_pid()
    AND pid <> ALL ($1::int[])
    AND (application_name = current_setting('application_name') OR pid IN (SELECT pid FROM pg_locks
        WHERE {_IS_WRITER_LOCK}
            OR mode NOT IN ('AccessShareLock', 'ShareUpdateExclusiveLock')
                AND relation IN (SELECT tgrelid FROM pg_trigger WHERE tgname ~ '^dejima_')))"""
"""A SQL session's backend has its client's application_name, so only its locks identify it."""
_TERMINATE_BLOCKERS_SQL = f"""{_TERMINATE_SQL} AND pid IN (
    SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity
    WHERE wait_event_type = 'Lock' AND application_name = current_setting('application_name'))"""
_TERMINATE_LOCK_HOLDER_SQL = f"""{_TERMINATE_SQL}
    AND pid IN (SELECT pid FROM pg_locks WHERE granted AND {_IS_WRITER_LOCK})"""
_CATALOG_VERSION_SQL = """
WITH namespaces AS (SELECT oid, xmin FROM pg_namespace WHERE nspname !~ '^(pg|dejima)_'),
    relations AS (SELECT oid, xmin FROM pg_class
        WHERE oid >= 16384 AND relnamespace IN (SELECT oid FROM namespaces))
SELECT count(*), sum(hashtext(xmin::text)) FROM (
    SELECT xmin FROM namespaces UNION ALL SELECT xmin FROM relations
    UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT oid FROM relations))
    UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM relations)
    UNION ALL SELECT xmin FROM pg_index WHERE indrelid IN (SELECT oid FROM relations)
    UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM relations)
    UNION ALL SELECT xmin FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM relations)
    UNION ALL SELECT xmin FROM pg_sequence WHERE seqrelid IN (SELECT oid FROM relations)
    UNION ALL SELECT xmin FROM pg_constraint WHERE connamespace IN (SELECT oid FROM namespaces)
    UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM namespaces)
        AND proname !~ '^dejima_'
    UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typnamespace IN (SELECT oid FROM namespaces)
    UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_cast
    UNION ALL SELECT xmin FROM pg_enum UNION ALL SELECT xmin FROM pg_inherits
    UNION ALL SELECT xmin FROM pg_policy UNION ALL SELECT xmin FROM pg_db_role_setting
) AS definitions"""


def end_other_writers(connection: Connection, own_pids: Iterable[int] = ()) -> None:
    """End the backends of other replicas. One that reconnects finds the writer's lock taken."""
    with connection.limit_round_trips():
        connection.fetch_rows(_TERMINATE_SQL, "{" + ",".join(map(str, own_pids)) + "}")


def end_blocking_writers(connection: Connection) -> None:
    """End only those backends of other replicas for whose locks a replica waits."""
    connection.fetch_rows(_TERMINATE_BLOCKERS_SQL, "{}")


def end_lock_holder(url: str) -> None:
    """End the backend that has the writer's lock."""
    with closing(open_probe(url)) as connection:
        connection.fetch_rows(_TERMINATE_LOCK_HOLDER_SQL, "{}")


def read_catalog_version(connection: Connection) -> object:
    """Return a value that changes with every definition of the member. Temporary objects do not count."""
    with connection.limit_round_trips():
        return connection.fetch_rows(_CATALOG_VERSION_SQL)
