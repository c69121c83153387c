"""What a successor must know of the primary besides its log: its configuration and its SQLite indexes."""

import hashlib
from collections.abc import Callable
from pathlib import Path

from msgspec import Struct, json, msgpack
from msgspec.structs import replace

from dejima.config.launch import Launch, PeerLaunch
from dejima.database.sqlite.indexes import IndexSet
from dejima.storage.files import replace_file


class UnloggedState(Struct, frozen=True):
    configuration_digest: bytes = b""
    indexes: IndexSet | None = None


def compute_configuration_digest(launch: Launch) -> bytes:
    """Return a digest of the groups, rules and tokens of `launch`, without its paths and addresses."""
    assert isinstance(launch, PeerLaunch)
    values = (
        launch.alliance.get_groups(launch.name),
        {json.encode(replace(share, datalog=None), order="sorted") for share in launch.peer.shares},
        launch.peer.function_tables,
        *map(set, (launch.peer.exempt_tables, launch.write_tokens, launch.read_tokens)),
    )
    return hashlib.sha256(json.encode(values, order="sorted")).digest()


class UnloggedStateStore:
    """Keeps the state of the latest primary across restarts. `get_launch` returns this replica's files."""

    def __init__(self, data_directory: Path, get_launch: Callable[[], Launch]) -> None:
        self._path = data_directory / "primary_state"
        self._get_launch = get_launch
        self._launch: Launch | None = None
        self._digest = b""
        self.state = UnloggedState()
        self._digest_at_change = b""
        """This replica's digest when that of the primary last changed."""
        if self._path.exists():
            content = self._path.read_bytes()
            self.state, self._digest_at_change = msgpack.decode(content, type=tuple[UnloggedState, bytes])

    def get_own_digest(self) -> bytes:
        if (launch := self._get_launch()) is not self._launch:
            self._launch, self._digest = launch, compute_configuration_digest(launch)
        return self._digest

    def is_outdated(self) -> bool:
        """Return whether this replica's configuration differs from the primary's, which changed last."""
        return self.get_own_digest() == self._digest_at_change != self.state.configuration_digest

    def store_state(self, state: UnloggedState) -> None:
        if state == self.state:
            return
        if state.configuration_digest != self.state.configuration_digest:
            self._digest_at_change = self.get_own_digest()
        self.state = state
        staging_path = self._path.with_suffix(".tmp")
        staging_path.write_bytes(msgpack.encode((state, self._digest_at_change)))
        replace_file(staging_path, self._path)
