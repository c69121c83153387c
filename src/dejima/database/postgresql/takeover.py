"""Takes a database from the former primary of a peer, which may be paused or cut off."""

from contextlib import closing

from dejima.database.postgresql.connection import Connection
from dejima.database.postgresql.installation import WRITER_LOCK_KEY

_TERMINATE_SQL = f"""SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE datname = current_database() AND usename = session_user AND pid <> pg_backend_pid()
    AND (application_name = current_setting('application_name') OR pid IN (SELECT pid FROM pg_locks
        WHERE locktype = 'advisory' AND (classid, objid) = (0, {WRITER_LOCK_KEY})
            OR mode NOT IN ('AccessShareLock', 'ShareUpdateExclusiveLock')
                AND relation IN (SELECT tgrelid FROM pg_trigger WHERE tgname ~ '^dejima_')))"""
"""A SQL session's backend has its client's application_name, so only its locks identify it."""


def end_other_writers(url: str) -> None:
    """End the backends of other replicas. One that reconnects finds the writer's lock taken."""
    with closing(Connection(url)) as connection, connection.open_session() as session:
        session.execute(_TERMINATE_SQL)
