"""The requests that a standby serves besides those of a mirror. Each gets a `StandbyState` in reply."""

from msgspec import Struct, msgpack

from dejima.replication.unlogged_state import UnloggedState
from dejima.runtime.mirror_client import RemoteMirror


class _Message(Struct, array_like=True, gc=False):
    pass


class Follow(_Message, tag=20):
    """Serve the mirror requests of this connection, and of no other."""

    epoch: int


class KeepAlive(_Message, tag=21):
    """The primary of `epoch` is running. The end of this connection means that it has stopped."""

    epoch: int


class Inspect(_Message, tag=22):
    """Stop following the primaries before `epoch`, so that none of them adds to the reported log."""

    epoch: int


class MarkVerified(_Message, tag=23):
    """The log has every durable frame, and it continues the database."""


class RequestSwitchover(_Message, tag=24):
    """Ask the primary to step down, and be the first to replace it."""


class StoreUnloggedState(_Message, tag=25):
    """Valid only on the connection of the current primary's `KeepAlive` requests."""

    state: UnloggedState


class ProbeDatabase(_Message, tag=26):
    """Try to connect to the PostgreSQL server before replying."""


StandbyRequest = (
    Follow | KeepAlive | Inspect | MarkVerified | RequestSwitchover | StoreUnloggedState | ProbeDatabase
)


class StandbyState(_Message):
    next_sequence: int
    is_verified: bool
    wants_switchover: bool
    has_database_file: bool
    is_outdated: bool
    """See `UnloggedStateStore.is_outdated`."""
    is_database_reachable: bool = False
    """Set only in the reply to `ProbeDatabase`."""


class StandbyClient(RemoteMirror):
    def send_request(self, request: StandbyRequest, timeout_seconds: float) -> StandbyState:
        """Connect if necessary, and block until the reply. Raises `MirrorUnavailableError`."""
        if not self.is_connected:
            self.connect()
        return msgpack.decode(self._execute(request, timeout_seconds), type=StandbyState)
