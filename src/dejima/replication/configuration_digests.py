"""Tells whether a standby's groups, rules and credentials are those of its primary."""

import hashlib
from collections.abc import Callable
from pathlib import Path

from msgspec import Struct, json, msgpack
from msgspec.structs import replace

from dejima.config.launch import Launch, PeerLaunch
from dejima.storage.files import replace_file

_DIGEST_BYTES = 32
_GRANT_BYTES = 8


def _hash_value(value: object) -> bytes:
    return hashlib.sha256(json.encode(value, order="sorted")).digest()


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
    return _hash_value(values)


def compute_grants(launch: Launch) -> frozenset[bytes]:
    """Return a digest of each token, node key, group definition and share that `launch` accepts."""
    assert isinstance(launch, PeerLaunch)
    grants = [
        *(("write_token", token) for token in launch.write_tokens),
        *(("token", token) for token in (*launch.write_tokens, *launch.read_tokens)),
        *(("key", name, launch.alliance.generations.get(name, 1)) for name in launch.alliance.addresses),
        *(("group", *entry) for entry in launch.alliance.get_groups(launch.name).items()),
        *(("share", replace(share, datalog=None)) for share in launch.peer.shares),
    ]
    return frozenset(_hash_value(grant)[:_GRANT_BYTES] for grant in grants)


class _State(Struct, array_like=True, frozen=True):
    primary_digest: bytes = b""
    digest_at_change: bytes = b""
    """This replica's digest when that of the primary last changed."""
    revoked_grants: frozenset[bytes] = frozenset()
    """Those that the latest primary has removed."""
    known_grants: frozenset[bytes] = frozenset()
    """All that this replica has had, or that a primary has removed."""


class ConfigurationDigests:
    """Keeps what the latest primary has sent across restarts."""

    def __init__(self, data_directory: Path, get_launch: Callable[[], Launch]) -> None:
        """`get_launch` returns this replica's files."""
        self._path = data_directory / "configuration_digests"
        self._get_launch = get_launch
        self._launch: Launch | None = None
        self._digest, self._grants = b"", frozenset[bytes]()
        self._state = _State()
        if self._path.exists():
            self._state = msgpack.decode(self._path.read_bytes(), type=_State)
        self._refresh_own_digests()

    def publish_own_digest(self) -> bytes:
        """Return the digest of a replica that is the primary, followed by the grants that it has removed."""
        self._refresh_own_digests()
        message = b"".join([self._digest, *sorted(self._state.known_grants - self._grants)])
        self.store_primary_digest(message)
        return message

    def is_outdated(self) -> bool:
        """Return whether this replica has a removed grant, or differs from a primary that changed last."""
        self._refresh_own_digests()
        state = self._state
        is_behind = self._digest == state.digest_at_change != state.primary_digest
        return is_behind or not self._grants.isdisjoint(state.revoked_grants)

    def store_primary_digest(self, message: bytes) -> None:
        """`message` is a result of `publish_own_digest`, or empty before the primary has one."""
        if not message:
            return
        self._refresh_own_digests()
        state, digest = self._state, message[:_DIGEST_BYTES]
        offsets = range(_DIGEST_BYTES, len(message), _GRANT_BYTES)
        revoked_grants = frozenset(message[offset : offset + _GRANT_BYTES] for offset in offsets)
        if (digest, revoked_grants) != (state.primary_digest, state.revoked_grants):
            digest_at_change = state.digest_at_change if digest == state.primary_digest else self._digest
            self._store_state(
                _State(digest, digest_at_change, revoked_grants, state.known_grants | revoked_grants)
            )

    def _refresh_own_digests(self) -> None:
        if (launch := self._get_launch()) is not self._launch:
            self._launch = launch
            self._digest, self._grants = compute_configuration_digest(launch), compute_grants(launch)
            self._store_state(replace(self._state, known_grants=self._state.known_grants | self._grants))

    def _store_state(self, state: _State) -> None:
        if state != self._state:
            self._state, staging_path = state, self._path.with_suffix(".tmp")
            staging_path.write_bytes(msgpack.encode(state))
            replace_file(staging_path, self._path)
