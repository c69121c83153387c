"""Turns a cluster's plan into the launch file of each node on this host."""

import os
from hashlib import sha256
from pathlib import Path
from typing import Any

import msgspec

from dejima.config.alliance import list_nodes
from dejima.config.cores import count_usable_cores
from dejima.config.launch import Launch, MirrorLaunch, PeerLaunch, WitnessLaunch
from dejima.config.model import Alliance, PeerConfig
from dejima.config.neighbourhood import select_nearby_groups
from dejima.config.peer import MANAGED_MYSQL, MANAGED_POSTGRESQL, NO_MIRROR, SQLITE_PREFIX, load_peer
from dejima.tools.credentials import NodeDirectory, check_password_file
from dejima.tools.manifest import ClusterError, RunDirectory
from dejima.tools.plan import MIRROR_SUFFIX, Host, Plan, list_standbys

EMBEDDED_DATABASE_NAME = "database.db"


def get_storage_directory(directory: Path, host: Host) -> Path:
    """Return the directory on this machine that holds the data and the mirrors of `host`."""
    if host.data_directory is None:
        return RunDirectory(directory).path
    expanded = os.path.expandvars(host.data_directory)
    if "$" in expanded:
        raise ClusterError(f"data_directory={host.data_directory!r} names an unset environment variable")
    return directory.resolve() / Path(expanded).expanduser()


def resolve_addresses(alliance: Alliance, plan: Plan) -> Alliance:
    """Return `alliance` with the address of every node and standby."""
    standbys = [name for peer in alliance.standby_addresses for name in list_standbys(alliance, peer)]
    if unplaced := [name for name in list_nodes(alliance) + standbys if name not in plan.nodes]:
        command = "place" if plan.has_inventory else "up"
        raise ClusterError(
            f"alliance.toml has new nodes ({', '.join(unplaced)}); run `dejima cluster {command}`"
        )
    addresses = {name: plan.get_address(name) for name in list_nodes(alliance)}
    standby_addresses = {
        peer: configured
        if all(configured) and not plan.has_inventory
        else tuple(map(plan.get_address, list_standbys(alliance, peer)))
        for peer, configured in alliance.standby_addresses.items()
    }
    addresses |= {} if plan.has_inventory else alliance.addresses
    return msgspec.structs.replace(alliance, addresses=addresses, standby_addresses=standby_addresses)


class LaunchFactory:
    def __init__(self, directory: Path, alliance: Alliance, plan: Plan) -> None:
        self.operator_urls: dict[str, str] = {}
        """For direct connections to each database that `create_launch` has set up."""
        self._directory = directory
        self._run_directory = RunDirectory(directory)
        self._plan = plan
        self._configured_addresses = {} if plan.has_inventory else alliance.addresses
        self._alliance = resolve_addresses(alliance, plan)

    def create_launch(self, name: str) -> Launch:
        """Return the launch of node `name`. This starts the database server that a peer asks for."""
        identity = name.partition(".")[0]
        host = self._plan.hosts[self._plan.nodes[name].host]
        storage_directory = get_storage_directory(self._directory, host)
        groups = select_nearby_groups(self._alliance, identity)
        fields: dict[str, Any] = {
            "name": identity,
            "alliance": msgspec.structs.replace(self._alliance, groups=groups),
            "listen_address": self._configured_addresses.get(name) or self._plan.get_listen_address(name),
            "data_directory": str(storage_directory / "data" / name),
            "authority_file": str(self._run_directory.authority_file),
            "certificate_file": str(self._run_directory.get_certificate_file(identity)),
            "private_key_file": str(self._run_directory.get_private_key_file(identity)),
        }
        if identity not in self._alliance.peers:
            return WitnessLaunch(**fields)
        peer = load_peer(self._directory.resolve(), self._alliance, identity)
        if not name.endswith(MIRROR_SUFFIX):
            return self._create_peer_launch(name, peer, storage_directory, fields)
        fields["listen_address"] = peer.mirror or fields["listen_address"]
        return MirrorLaunch(peer=peer, **fields)

    def _create_peer_launch(
        self, replica: str, peer: PeerConfig, storage_directory: Path, fields: dict[str, Any]
    ) -> Launch:
        check_password_file(peer)
        plan, name = self._plan, peer.name
        database_url = peer.database or f"{SQLITE_PREFIX}{fields['data_directory']}/{EMBEDDED_DATABASE_NAME}"
        if replica_index := [name, *list_standbys(self._alliance, name)].index(replica):
            if database_url.startswith(SQLITE_PREFIX):
                database_url = f"{SQLITE_PREFIX}{fields['data_directory']}/{EMBEDDED_DATABASE_NAME}"
            if not plan.has_inventory:
                fields["listen_address"] = self._alliance.list_addresses(name)[replica_index]
            elif database_url == MANAGED_POSTGRESQL and plan.nodes[replica].host != plan.nodes[name].host:
                raise ClusterError(
                    f"{replica} cannot reach the local server of {name}; give `database` a URL"
                )
        if database_url == MANAGED_POSTGRESQL:
            from dejima.tools.member_roles import SCHEMA_EPILOGUE, create_member_database

            database_url, self.operator_urls[replica] = create_member_database(
                storage_directory / "postgresql", name, has_schema=bool(peer.schema_sql)
            )
            if peer.schema_sql:
                peer = msgspec.structs.replace(peer, schema_sql=peer.schema_sql + SCHEMA_EPILOGUE)
        elif database_url == MANAGED_MYSQL:
            from dejima.tools import mysql

            mysql.ensure_server(server_directory := storage_directory / "mysql")
            database_url = mysql.create_member_database(server_directory, name)
        if name in self._alliance.standby_addresses:
            default_mirror = NO_MIRROR
        elif name + MIRROR_SUFFIX in plan.nodes:
            default_mirror = plan.get_address(name + MIRROR_SUFFIX)
        else:
            default_mirror = str(storage_directory / "mirrors" / name)
        node = NodeDirectory(self._directory, self._alliance, name)
        host = plan.nodes[replica].host
        node_count = sum(
            plan.hosts[other.host].address == plan.hosts[host].address and not key.endswith(MIRROR_SUFFIX)
            for key, other in plan.nodes.items()
        )
        launch = PeerLaunch(
            core_count=count_usable_cores() // node_count,
            peer=peer,
            database_url=database_url,
            mirror=peer.mirror or default_mirror,
            http_address=plan.get_listen_address(replica, 1),
            sql_address=plan.get_listen_address(replica, 2),
            replica_index=replica_index,
            write_tokens=(plan.nodes[name].token,),
            token_directory=str(node.path),
            client_certificate_file=fields["certificate_file"] if plan.has_client_tls(replica) else None,
            client_private_key_file=fields["private_key_file"] if plan.has_client_tls(replica) else None,
            **fields,
        )
        loaded = launch.add_file_tokens()
        digest = sha256(repr((loaded.write_tokens, loaded.read_tokens)).encode()).hexdigest()
        return msgspec.structs.replace(launch, token_digest=digest)
