"""Tells whether a standby's groups, rules and tokens are those of its primary."""

import hashlib
from collections.abc import Callable
from pathlib import Path

from msgspec import json, msgpack
from msgspec.structs import replace

from dejima.config.launch import Launch, PeerLaunch
from dejima.storage.files import replace_file


def compute_configuration_digest(launch: Launch) -> bytes:
    """Return a digest of the groups, rules and tokens of `launch`, without its paths and addresses."""
    assert isinstance(launch, PeerLaunch)
    values = (
        launch.alliance.get_groups(launch.name),
        {json.encode(replace(share, datalog=None), order="sorted") for share in launch.peer.shares},
        launch.peer.function_tables,
        launch.peer.managed_tables,
        *map(set, (launch.peer.exempt_tables, launch.write_tokens, launch.read_tokens)),
    )
    return hashlib.sha256(json.encode(values, order="sorted")).digest()


class ConfigurationDigests:
    """Keeps the digest of the latest primary across restarts. `get_launch` returns this replica's files."""

    def __init__(self, data_directory: Path, get_launch: Callable[[], Launch]) -> None:
        self._path = data_directory / "configuration_digests"
        self._get_launch = get_launch
        self._launch: Launch | None = None
        self._digest = self._primary_digest = b""
        self._digest_at_change = b""
        """This replica's digest when that of the primary last changed."""
        if self._path.exists():
            self._primary_digest, self._digest_at_change = msgpack.decode(self._path.read_bytes())

    def get_own_digest(self) -> bytes:
        if (launch := self._get_launch()) is not self._launch:
            self._launch, self._digest = launch, compute_configuration_digest(launch)
        return self._digest

    def publish_own_digest(self) -> bytes:
        """Like `get_own_digest`, for a replica that is the primary."""
        self.store_primary_digest(self.get_own_digest())
        return self._digest

    def is_outdated(self) -> bool:
        """Return whether this replica's configuration differs from the primary's, which changed last."""
        return self.get_own_digest() == self._digest_at_change != self._primary_digest

    def store_primary_digest(self, digest: bytes) -> None:
        if digest not in (b"", self._primary_digest):
            self._primary_digest, self._digest_at_change = digest, self.get_own_digest()
            staging_path = self._path.with_suffix(".tmp")
            staging_path.write_bytes(msgpack.encode((digest, self._digest_at_change)))
            replace_file(staging_path, self._path)
