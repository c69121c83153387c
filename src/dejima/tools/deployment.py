"""Builds the launch of one node from the public files and that node's own directory."""

import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from dejima.config.alliance import ALLIANCE_FILE_NAME, list_nodes, list_witnesses, load_alliance
from dejima.config.cores import count_usable_cores
from dejima.config.document import split_address, suggest_name
from dejima.config.launch import MirrorLaunch, PeerLaunch, WitnessLaunch
from dejima.config.model import Alliance
from dejima.config.peer import MANAGED_SERVERS, NO_MIRROR, SQLITE_PREFIX, load_peer
from dejima.config.tokens import check_file_mode, read_tokens
from dejima.errors import ConfigurationError, DejimaError
from dejima.tools.credentials import NodeDirectory, check_password_file
from dejima.tools.launches import EMBEDDED_DATABASE_NAME


@dataclass(frozen=True)
class Deployment:
    """The command line of a deployed node. Each method reads the files again, so it also serves a reload."""

    directory: Path
    name: str
    listen_address: str | None = None
    data_directory: Path | None = None
    replica_index: int = 0
    monitoring_address: str | None = None

    def create_witness_launch(self) -> WitnessLaunch:
        alliance = load_alliance(self.directory)
        if self.name not in (witnesses := list_witnesses(alliance)):
            raise DejimaError(
                f"the alliance has no witness {self.name!r}; {suggest_name(self.name, witnesses)}"
            )
        return WitnessLaunch(monitoring_address=self.monitoring_address, **self._create_node_fields(alliance))

    def create_mirror_launch(self) -> MirrorLaunch:
        alliance = load_alliance(self.directory)
        peer = load_peer(self.directory, alliance, self.name)
        if peer.mirror is None or split_address(peer.mirror) is None:
            raise ConfigurationError(
                peer.file,
                "mirror",
                "the peer has no mirror process",
                'set mirror = "host:port" of this process',
            )
        return MirrorLaunch(
            peer=peer,
            monitoring_address=self.monitoring_address,
            **self._create_node_fields(alliance, peer.mirror, "mirror"),
        )

    def create_peer_launch(self) -> PeerLaunch:
        alliance = load_alliance(self.directory)
        peer = load_peer(self.directory, alliance, self.name)
        standby_addresses = alliance.standby_addresses.get(self.name, ())
        if not 0 <= self.replica_index <= len(standby_addresses):
            raise DejimaError(
                f"--standby {self.replica_index}: {self.name} has {len(standby_addresses)} standby_addresses"
            )
        if peer.mirror is None and not standby_addresses:
            raise ConfigurationError(
                peer.file,
                "mirror",
                "`peer run` requires this key",
                'set it to a directory on another disk, the "host:port" of a mirror process, '
                'or "none" for a database with its own synchronous standby',
            )
        if peer.database in MANAGED_SERVERS:
            raise ConfigurationError(
                peer.file,
                "database",
                "only `cluster up` starts a server",
                f'write "{peer.database}://USER@HOST/NAME"',
            )
        check_password_file(peer)
        fields = self._create_node_fields(alliance, (None, *standby_addresses)[self.replica_index])
        if client_key_file := peer.client_private_key_file or peer.client_certificate_file:
            check_file_mode(Path(client_key_file))
        write_tokens, read_only_tokens = self._read_tokens(alliance)
        return PeerLaunch(
            peer=peer,
            database_url=peer.database or self.get_embedded_url(alliance),
            mirror=peer.mirror or NO_MIRROR,
            replica_index=self.replica_index,
            http_address=peer.http_address,
            sql_address=peer.sql_address,
            write_tokens=write_tokens,
            read_tokens=read_only_tokens,
            client_certificate_file=peer.client_certificate_file,
            client_private_key_file=client_key_file,
            core_count=count_usable_cores(),
            **fields,
        )

    def get_embedded_url(self, alliance: Alliance) -> str:
        return f"{SQLITE_PREFIX}{self._get_data_directory(alliance) / EMBEDDED_DATABASE_NAME}"

    def _get_data_directory(self, alliance: Alliance, default_name: str = "data") -> Path:
        node = NodeDirectory(self.directory, alliance, self.name)
        return (self.data_directory or node.path / default_name).absolute()

    def _read_tokens(self, alliance: Alliance) -> tuple[tuple[str, ...], tuple[str, ...]]:
        node = NodeDirectory(self.directory, alliance, self.name)
        tokens = read_tokens(node.write_token_file, os.environ), read_tokens(node.read_token_file, os.environ)
        if not any(tokens):
            fix = f"run `dejima token create {self.directory} {self.name}`, or set DEJIMA_WRITE_TOKENS"
            raise ConfigurationError(
                str(node.write_token_file), "(file)", "the peer has no client token", fix
            )
        return tokens

    def _create_node_fields(
        self, alliance: Alliance, address: str | None = None, data_directory_name: str = "data"
    ) -> dict[str, Any]:
        self._check_addresses(alliance)
        node = NodeDirectory(self.directory, alliance, self.name)
        fixes = {
            node.authority_file: "copy it from the operator who ran `dejima certificate authority`",
            node.credentials_file: "run `dejima certificate request`, then `sign` and `install`",
        }
        for file, fix in fixes.items():
            if not file.exists():
                raise ConfigurationError(str(file), "(file)", "the file does not exist", fix)
        check_file_mode(node.credentials_file)
        return {
            "name": self.name,
            "alliance": alliance,
            "listen_address": self.listen_address or address or alliance.addresses[self.name],
            "data_directory": str(self._get_data_directory(alliance, data_directory_name)),
            "authority_file": str(node.authority_file),
            "certificate_file": str(node.credentials_file),
            "private_key_file": str(node.credentials_file),
        }

    def _check_addresses(self, alliance: Alliance) -> None:
        for option, address in ("--listen", self.listen_address), ("--http-address", self.monitoring_address):
            if address is not None and split_address(address) is None:
                raise DejimaError(f"{option} {address} is not host:port, such as 0.0.0.0:7400")
        check_addresses(self.directory, alliance)


def check_addresses(directory: Path, alliance: Alliance) -> None:
    for name, addresses in alliance.standby_addresses.items():
        if not all(addresses):
            file, key = str(directory / ALLIANCE_FILE_NAME), f"peers.{name}.standby_count"
            raise ConfigurationError(
                file, key, "only `cluster up` chooses addresses", "set standby_addresses"
            )
    for name in list_nodes(alliance):
        if name not in alliance.addresses:
            table = f"{'peers' if name in alliance.peers else 'witnesses'}.{name}"
            raise ConfigurationError(
                str(directory / ALLIANCE_FILE_NAME),
                f"{table}.address",
                "a deployed alliance needs the address of every node",
                f'add address = "host:port" under [{table}], or use `dejima cluster up`',
            )
