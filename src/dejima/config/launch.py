"""Everything that one node process needs, with addresses, paths and secrets resolved."""

from enum import StrEnum
from pathlib import Path

from msgspec import Struct, structs

from dejima.config.cores import count_usable_cores
from dejima.config.model import MAX_TRIAL_WORKERS, Alliance, PeerConfig, Retention
from dejima.config.tokens import READ_TOKEN_FILE_NAME, WRITE_TOKEN_FILE_NAME, read_tokens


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
    monitoring_address: str | None = None
    """Serves `/health` and `/metrics`."""


class MirrorLaunch(NodeLaunch, frozen=True, kw_only=True):
    peer: PeerConfig
    monitoring_address: str | None = None


class PeerLaunch(NodeLaunch, frozen=True, kw_only=True):
    peer: PeerConfig
    database_url: str
    mirror: str
    """An absolute directory, a mirror process's `host:port`, or "none"."""
    http_address: str
    sql_address: str | None
    write_tokens: tuple[str, ...]
    read_tokens: tuple[str, ...] = ()
    token_directory: str | None = None
    """Has the files of further tokens. A launch file omits those, so that SIGHUP can add and revoke them."""
    token_digest: str = ""
    """Of those tokens when the launch file was written, so that `reconfigure` notices a change."""
    client_certificate_file: str | None = None
    """With `client_private_key_file`, turns on TLS for the client ports."""
    client_private_key_file: str | None = None
    core_count: int = 1
    """The cores that this peer need not share with other nodes."""
    replica_index: int = 0
    """0 for the process at the peer's `address`, and from 1 for those at its `standby_addresses`."""

    def add_file_tokens(self) -> "PeerLaunch":
        """Return this launch with the tokens in `token_directory`, or raise `ConfigurationError`."""
        if (directory := self.token_directory) is None:
            return self
        return structs.replace(
            self,
            write_tokens=self.write_tokens + read_tokens(Path(directory, WRITE_TOKEN_FILE_NAME), {}),
            read_tokens=self.read_tokens + read_tokens(Path(directory, READ_TOKEN_FILE_NAME), {}),
            token_directory=None,
            token_digest="",
        )

    def describe_rules(self) -> object:
        """Return a value that differs for launches whose shares may compile differently."""
        return self.peer, self.alliance.get_groups(self.name)

    @property
    def replica_count(self) -> int:
        return 1 + len(self.alliance.standby_addresses.get(self.name, ()))

    @property
    def retention(self) -> Retention:
        return Retention.from_files(self.alliance.settings, self.peer)

    @property
    def trial_workers(self) -> int:
        """Only on PostgreSQL. By default the first needs a core beside those of the peer and the ports."""
        if not self.database_url.startswith("postgres"):
            return 0
        configured_count = self.peer.trial_workers
        return min((self.core_count + 1) // 4, 3) if configured_count is None else configured_count

    @property
    def max_trial_workers(self) -> int:
        """By default, load may add workers on half of the cores that this process may use, shared or not."""
        if self.peer.trial_workers is not None or not self.database_url.startswith("postgres"):
            return self.trial_workers
        return max(self.trial_workers, min(count_usable_cores() // 2, MAX_TRIAL_WORKERS))

    @property
    def min_log_copies(self) -> int:
        return self.peer.min_log_copies or 2

    @property
    def http_workers(self) -> int:
        """A worker adds two process switches per write, so by default it needs a core of its own."""
        if self.peer.http_workers is not None:
            return self.peer.http_workers
        max_count = 1 if self.database_url.startswith("sqlite:") else 4
        return min((self.core_count + 2) // 4, max_count)

    @property
    def max_http_workers(self) -> int:
        """By default, load may add the first worker of a peer that shares its cores."""
        may_add_worker = self.peer.http_workers is None and count_usable_cores() > 2
        return max(self.http_workers, int(may_add_worker))

    @property
    def has_sql_workers(self) -> bool:
        """Whether the `http_workers` serve the SQL port too. Only PostgreSQL's sessions are relayed."""
        return bool(self.http_workers and self.sql_address) and self.database_url.startswith("postgres")


Launch = PeerLaunch | WitnessLaunch | MirrorLaunch

RELOAD_MODE_FILE_NAME = "reload_mode"


class ReloadMode(StrEnum):
    """What a command asks of a node with SIGHUP. It first writes this to the node's data directory."""

    INSTALL = "install"
    DRY_RUN = "dry_run"
    REPAIR = "repair"
    """Like `INSTALL`, and a first start with differing copies may continue as a join."""
