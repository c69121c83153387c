"""Everything that one node process needs, with addresses, paths and secrets resolved."""

from msgspec import Struct

from dejima.config.model import Alliance, PeerConfig


class NodeLaunch(Struct, frozen=True, kw_only=True, tag=True):
    name: str
    """Also the common name of the node's certificate. A mirror uses its peer's name and certificate."""
    alliance: Alliance
    """`addresses` is complete."""
    listen_address: str
    data_directory: str
    authority_file: str
    certificate_file: str
    private_key_file: str


class WitnessLaunch(NodeLaunch, frozen=True, kw_only=True):
    pass


class MirrorLaunch(NodeLaunch, frozen=True, kw_only=True):
    peer: PeerConfig


class PeerLaunch(NodeLaunch, frozen=True, kw_only=True):
    peer: PeerConfig
    database_url: str
    mirror: str
    """An absolute directory, a mirror process's `host:port`, or "none"."""
    http_address: str
    sql_address: str | None
    write_tokens: tuple[str, ...]
    read_tokens: tuple[str, ...] = ()
    client_certificate_file: str | None = None
    """With `client_private_key_file`, turns on TLS for the client ports."""
    client_private_key_file: str | None = None

    @property
    def http_workers(self) -> int:
        return self.peer.http_workers


Launch = PeerLaunch | WitnessLaunch | MirrorLaunch
