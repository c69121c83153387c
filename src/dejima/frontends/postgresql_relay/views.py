"""The temporary views through which a backend sees the shared tables that its client has named."""

from dejima.backends.postgresql.sessions import calls
from dejima.backends.postgresql.sessions.views import SharedTables
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.sql import wire


class TemporaryViews:
    def __init__(self, channel: Channel, shared_tables: SharedTables) -> None:
        self.shared_tables = shared_tables
        self.requested_names: set[str] = set()
        self._channel = channel
        self._backend = channel.backend
        self._committed_names: set[str] = set()
        self._uncommitted_names: set[str] = set()
        self._expired_names: set[str] = set()

    def has_names(self, names: frozenset[str]) -> bool:
        return names <= self._committed_names or names <= self._committed_names | self._uncommitted_names

    def forget_uncommitted(self) -> None:
        self._uncommitted_names.clear()

    def expire_names(self) -> None:
        """Have the next calls drop all views."""
        self._expired_names |= self.requested_names
        self.requested_names, self._committed_names, self._uncommitted_names = set(), set(), set()

    def needs_calls(self) -> bool:
        """Return whether `define_names` has work to do outside a transaction, even without new names."""
        return bool(self._expired_names) or len(self._committed_names) < len(self.requested_names)

    async def define_names(self, names: frozenset[str]) -> None:
        """Create the missing views. One that a transaction created is created again after it."""
        if self._backend.status == wire.IDLE:
            missing_names = (self.requested_names | names) - self._committed_names
            self.requested_names -= missing_names
            await self._channel.run_calls(*self.list_calls(missing_names))
            self._committed_names |= missing_names
        else:
            missing_names = set(names - self._committed_names - self._uncommitted_names)
            sql = self.shared_tables.build_view_sql(missing_names, ())
            await self._channel.run_calls(self._backend.build_call(sql))
            self._uncommitted_names |= missing_names
        self.requested_names |= missing_names

    def list_calls(self, names: set[str]) -> list[bytes]:
        """Return calls that, outside a transaction, drop the expired views and create `names`."""
        sql = self.shared_tables.build_view_sql(names, self._expired_names)
        self._expired_names = set()
        return [calls.SET_READ_WRITE, self._backend.build_call(sql)]
