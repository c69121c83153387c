"""The advisory lock that orders trials around a function of the member that claims rows.

With SKIP LOCKED or NOWAIT, the server treats a row that another trial has locked as taken, although every
trial rolls back. Such a function therefore runs only while no other trial can hold a row of its tables.
"""

from enum import Enum

from dejima.database.postgresql.connection import Call, build_call
from dejima.database.postgresql.queries import OWN_SCHEMA

_TIMEOUT = "50ms"
"""Longer than a trial's own lock timeout, because the holders are trials that end soon."""


class ClaimLock(Enum):
    """Each value is the server's function. The lock lasts until the trial's transaction ends."""

    SHARED = "pg_advisory_xact_lock_shared"
    """For a statement that writes a table which such a function names."""
    EXCLUSIVE = "pg_advisory_xact_lock"
    """For a statement that can run such a function."""

    def build_call(self) -> Call:
        """Return a query that takes the lock, and leaves `lock_timeout` as it was."""
        return build_call(
            f"SELECT set_config('lock_timeout', '{_TIMEOUT}', true), "
            f"{self.value}('{OWN_SCHEMA}'::regnamespace::int, 0), "
            "set_config('lock_timeout', previous, true) FROM current_setting('lock_timeout') AS previous"
        )
