"""The advisory lock that orders trials and sessions around a function of the member that claims rows.

With SKIP LOCKED or NOWAIT, the server treats a row that another transaction has locked as taken, although
that one may roll back. Such a function therefore runs only while no other holds a row of its tables.
"""

from enum import Enum

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.connection import Call, build_call

_TRIAL_TIMEOUT = "50ms"
"""Longer than a trial's own lock timeout, because most holders are trials that end soon."""


class ClaimLock(Enum):
    """Each value is the server's function. The lock lasts until the transaction ends."""

    SHARED = "pg_advisory_xact_lock_shared"
    """For a statement that writes a table which such a function names."""
    EXCLUSIVE = "pg_advisory_xact_lock"
    """For a statement that can run such a function."""

    def build_sql(self, timeout: str) -> str:
        """Return a query without rows that waits `timeout` for the lock, and then restores `lock_timeout`."""
        return (
            "SELECT FROM pg_catalog.current_setting('lock_timeout') AS previous WHERE '' = pg_catalog.concat("
            f"pg_catalog.set_config('lock_timeout', '{timeout}', true), "
            f"pg_catalog.{self.value}('{OWN_SCHEMA}'::regnamespace::int, 0), "
            "pg_catalog.set_config('lock_timeout', previous, true))"
        )

    def build_trial_call(self) -> Call:
        return build_call(self.build_sql(_TRIAL_TIMEOUT))
