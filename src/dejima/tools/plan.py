"""The choices that a cluster keeps across restarts: hosts, ports, tokens and certificates."""

from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from dejima.config.alliance import list_nodes
from dejima.config.document import split_address
from dejima.config.idempotency_secret import get_secret_file, read_idempotency_secret
from dejima.config.model import Alliance, PeerConfig
from dejima.tools.credentials import create_token
from dejima.tools.files import write_private_file
from dejima.tools.manifest import (
    Manifest,
    NodeEntry,
    PeerEntry,
    RunDirectory,
    StandbyEntry,
    read_generated_file,
    write_generated_file,
)
from dejima.tools.ports import LOOPBACK, allocate_ports, is_port_free
from dejima.tools.processes import get_running_pid

LOCAL_HOST = "local"
MIRROR_SUFFIX = ".mirror"
LOOPBACK_ADDRESSES = (LOOPBACK, "localhost", "::1")


class Host(Struct, frozen=True):
    address: str
    data_directory: str | None = None
    """Environment variables and `~` are expanded on the host itself."""


class NodePlan(Struct, frozen=True):
    host: str
    ports: tuple[int, ...]
    """The node port, which a configured address overrides, then a peer's HTTP and SQL ports."""
    token: str = ""


class Plan(Struct):
    hosts: dict[str, Host] = {}
    nodes: dict[str, NodePlan] = {}
    has_inventory: bool = False

    def get_address(self, name: str, port_index: int = 0) -> str:
        node = self.nodes[name]
        host = self.hosts[node.host].address
        return f"[{host}]:{node.ports[port_index]}" if ":" in host else f"{host}:{node.ports[port_index]}"

    def get_listen_address(self, name: str, port_index: int = 0) -> str:
        """A host beyond loopback listens on all interfaces, since its public address may be translated."""
        node = self.nodes[name]
        host = self.hosts[node.host].address
        if host in LOOPBACK_ADDRESSES or host.startswith("127."):
            return self.get_address(name, port_index)
        return f"{'[::]' if ':' in host else '0.0.0.0'}:{node.ports[port_index]}"

    def has_client_tls(self, name: str) -> bool:
        return self.hosts[self.nodes[name].host].address not in LOOPBACK_ADDRESSES


def list_standbys(alliance: Alliance, peer: str) -> list[str]:
    """Return the node names of the standbys of `peer`, in the order of their addresses."""
    return [f"{peer}.standby{index + 1}" for index in range(len(alliance.standby_addresses.get(peer, ())))]


def count_ports(alliance: Alliance, name: str) -> int:
    return 3 if name.partition(".standby")[0] in alliance.peers else 1


def create_node_plan(
    alliance: Alliance, name: str, host: str, ports: Iterator[int], previous: Plan
) -> NodePlan:
    """Give node `name` the next `ports`. A peer keeps its `previous` token."""
    token = previous.nodes[name].token if name in previous.nodes else ""
    node_ports = tuple(next(ports) for _ in range(count_ports(alliance, name)))
    return NodePlan(host, node_ports, token or create_token() if name in alliance.peers else "")


def read_plan(directory: Path) -> Plan:
    """Return the stored plan, which is empty before the first start."""
    plan_file = RunDirectory(directory).plan_file
    return read_generated_file(plan_file, Plan) if plan_file.exists() else Plan()


def create_local_plan(directory: Path, alliance: Alliance, peers: dict[str, PeerConfig]) -> Plan:
    """Place every node on this machine, including each mirror process that has a loopback address.

    Nodes keep their ports, except those that another program took while the whole cluster was down.
    """
    previous, run_directory = read_plan(directory), RunDirectory(directory)
    names = list_nodes(alliance)
    for name, peer in peers.items():
        names += list_standbys(alliance, name)
        if (address := split_address(peer.mirror or "")) and address[0] in LOOPBACK_ADDRESSES:
            names.append(name + MIRROR_SUFFIX)
    is_running = any(get_running_pid(run_directory.get_pid_file(name)) for name in previous.nodes)
    kept = {
        name: node
        for name, node in previous.nodes.items()
        if len(node.ports) == count_ports(alliance, name)
        and (is_running or all(map(is_port_free, node.ports)))
    }
    ports = iter(allocate_ports(sum(count_ports(alliance, name) for name in names if name not in kept)))
    nodes = {
        name: kept.get(name) or create_node_plan(alliance, name, LOCAL_HOST, ports, previous)
        for name in names
    }
    return Plan({LOCAL_HOST: Host(LOOPBACK)}, nodes)


def write_plan(directory: Path, alliance: Alliance, plan: Plan) -> None:
    """Store `plan`, and issue a certificate to each node that has none for its address and generation."""
    from dejima import certificates

    previous, run_directory = read_plan(directory), RunDirectory(directory)
    if not run_directory.authority_key_file.exists():
        previous = Plan()
        authority = certificates.create_authority(alliance.name)
        write_private_file(run_directory.authority_file, authority.certificate)
        write_private_file(run_directory.authority_key_file, authority.private_key)
    authority = certificates.Credentials(
        run_directory.authority_file.read_bytes(), run_directory.authority_key_file.read_bytes()
    )
    certified = {name: previous.hosts[node.host].address for name, node in previous.nodes.items()}
    for name in list_nodes(alliance):
        replicas = [name, *list_standbys(alliance, name)]
        addresses = [plan.hosts[plan.nodes[replica].host].address for replica in replicas]
        certificate_file, generation = (
            run_directory.get_certificate_file(name),
            alliance.generations.get(name, 1),
        )
        is_certified = set(addresses) <= set(map(certified.get, replicas)) and certificate_file.exists()
        if not is_certified or certificates.get_generation(certificate_file.read_bytes()) < generation:
            credentials = certificates.issue_credentials(authority, name, sorted(set(addresses)), generation)
            key_file = run_directory.get_private_key_file(name)
            if name in alliance.peers and key_file.exists():
                write_private_file(get_secret_file(key_file), read_idempotency_secret(key_file))
            write_private_file(key_file, credentials.private_key)
            write_private_file(certificate_file, credentials.certificate)
    write_generated_file(run_directory.plan_file, plan)


def create_manifest(directory: Path, plan: Plan) -> Manifest:
    """Return the part of cluster.json that is the same on every host."""
    manifest = Manifest(authority_file=str(RunDirectory(directory).authority_file))
    for name, node in plan.nodes.items():
        peer = name.partition(".standby")[0]
        if token := plan.nodes[peer].token:
            http_url = f"{'https' if plan.has_client_tls(name) else 'http'}://{plan.get_address(name, 1)}"
            sql_url = f"postgresql://dejima:{token}@{plan.get_address(name, 2)}/{peer}"
            if name == peer:
                manifest.peers[name] = PeerEntry(
                    host=node.host, http_url=http_url, token=token, sql_url=sql_url
                )
            else:
                standby = StandbyEntry(host=node.host, name=name, http_url=http_url, sql_url=sql_url)
                manifest.peers[peer].standbys.append(standby)
        else:
            entries = manifest.mirrors if name.endswith(MIRROR_SUFFIX) else manifest.witnesses
            entries[name] = NodeEntry(host=node.host)
    return manifest
