"""Locks the tables of a migration in advance, so that its next run cannot deadlock on them."""

import re

import psycopg

from dejima.backends.postgresql.connection import Session

_NAME = r'(?:"[^"]+"|[\w$]+)'
_TARGET_PATTERN = re.compile(
    rf"\b(?:alter|drop)\s+table\s+(?:if\s+exists\s+)?(?:only\s+)?({_NAME}(?:\.{_NAME})?)", re.IGNORECASE
)
_TARGETS_SQL = """SELECT oid::regclass::text FROM pg_class WHERE relkind IN ('p', 'r')
AND pg_has_role(relowner, 'USAGE') AND oid IN (SELECT to_regclass(unnest(%s::text[])))
AND oid IN (SELECT tgrelid FROM pg_trigger WHERE tgname ~ '^dejima_') ORDER BY oid"""
"""It omits unmanaged tables, because the recording detects their use by a new lock."""
_LOCK_TIMEOUT = "200ms"
"""It is below the server's default deadlock_timeout, so the other transaction is not aborted."""
_MAX_ATTEMPT_COUNT = 15


def lock_altered_tables(session: Session, script: str) -> None:
    """Lock all managed tables that `script` alters or drops, or none if that keeps timing out."""
    names = [name for (name,) in session.execute(_TARGETS_SQL, (_TARGET_PATTERN.findall(script),))]
    [(old_timeout,)] = session.execute("SHOW lock_timeout")
    for _ in range(_MAX_ATTEMPT_COUNT):
        session.execute(f"SAVEPOINT locks; SET LOCAL lock_timeout = '{_LOCK_TIMEOUT}'")
        try:
            for name in names:
                session.execute(f"LOCK TABLE {name}")
        except (psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected):
            session.execute("ROLLBACK TO locks; RELEASE locks")
            names.insert(0, names.pop(names.index(name)))  # The other transaction has locked it first.
        else:
            session.execute(f"RELEASE locks; SET LOCAL lock_timeout = '{old_timeout}'")
            return
