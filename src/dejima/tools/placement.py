"""Places the nodes of an alliance on the hosts of an inventory file."""

from fnmatch import fnmatchcase
from itertools import count, cycle
from pathlib import Path

from dejima.config.alliance import list_nodes
from dejima.config.document import Section, load_document, split_address, suggest_name
from dejima.config.model import Alliance
from dejima.config.peer import load_peer
from dejima.tools.alliance_cache import cache_alliance
from dejima.tools.files import lock_file
from dejima.tools.manifest import ClusterError, Manifest, RunDirectory, write_generated_file
from dejima.tools.plan import (
    MIRROR_SUFFIX,
    Host,
    Plan,
    create_manifest,
    create_node_plan,
    list_standbys,
    read_plan,
    write_plan,
)
from dejima.tools.processes import get_running_pid

DEFAULT_BASE_PORT = 7400
MAX_PORT = 65535


def place_cluster(directory: Path, inventory_file: Path) -> Manifest:
    """Write the plan, the certificates and cluster.json. The inventory overrides configured addresses."""
    alliance, inventory = cache_alliance(directory), load_document(inventory_file)
    inventory.check_keys(("base_port", "remote_mirrors", "hosts"))
    host_table = inventory.get_section("hosts")
    sections = {name: host_table.get_section(name) for name in host_table.values}
    hosts = {name: _load_host(name, section) for name, section in sections.items()}
    assignment = _assign_nodes(inventory, sections, list_nodes(alliance))
    assignment |= _assign_standbys(alliance, sections, assignment)
    if inventory.get_value("remote_mirrors", bool, False):
        assignment |= _assign_mirrors(directory, alliance, inventory, assignment)

    base_port = inventory.get_value("base_port", int, DEFAULT_BASE_PORT)
    ports = {host.address: count(base_port) for host in hosts.values()}
    run_directory = RunDirectory(directory)
    with lock_file(run_directory.lock_file):
        previous = read_plan(directory)
        if any(get_running_pid(run_directory.get_pid_file(name)) for name in previous.nodes):
            raise ClusterError(f"the cluster is running; run `dejima cluster down {directory}` first")
        nodes = {
            name: create_node_plan(alliance, name, host, ports[hosts[host].address], previous)
            for name, host in assignment.items()
        }
        last_port = max(node.ports[-1] for node in nodes.values())
        if base_port < 1 or last_port > MAX_PORT:
            raise inventory.create_error(
                "base_port",
                f"the nodes need ports {base_port} to {last_port}",
                f"stay within 1 to {MAX_PORT}",
            )
        plan = Plan(hosts, nodes, has_inventory=True)
        write_plan(directory, alliance, plan)
        manifest = create_manifest(directory, plan)
        write_generated_file(run_directory.manifest_file, manifest)
    return manifest


def _load_host(name: str, section: Section) -> Host:
    section.check_keys(("address", "data_directory", "nodes"))
    address = section.get_value("address", str, name)
    if not (split_address(f"{address}:1") or split_address(f"[{address}]:1")):
        raise section.create_error(
            "address",
            f"{address!r} is not a host name or an IP address",
            "write it without a port or a scheme",
        )
    return Host(address.strip("[]"), section.get_value("data_directory", str, None))


def _assign_nodes(inventory: Section, hosts: dict[str, Section], names: list[str]) -> dict[str, str]:
    """Return the host of each node: the first with a matching pattern, else round-robin among the rest."""
    matched: dict[str, str] = {}
    for host, section in hosts.items():
        for pattern in section.get_value("nodes", tuple[str, ...], ()):
            matches = (
                [pattern] if pattern in names else [name for name in names if fnmatchcase(name, pattern)]
            )
            if not matches and ".standby" not in pattern:
                raise section.create_error(
                    "nodes", f"{pattern!r} matches no node", suggest_name(pattern, names)
                )
            for name in matches:
                matched.setdefault(name, host)
    default_hosts = [host for host, section in hosts.items() if "nodes" not in section.values]
    unmatched = [name for name in names if name not in matched]
    if unmatched and not default_hosts:
        raise inventory.create_error(
            "hosts", f"no host takes {unmatched[0]}", "list it in a host's nodes, or add a host without nodes"
        )
    matched.update(zip(unmatched, cycle(default_hosts)))
    return {name: matched[name] for name in names}


def _assign_standbys(
    alliance: Alliance, hosts: dict[str, Section], assignment: dict[str, str]
) -> dict[str, str]:
    """Put each standby on the host that names it, or else on one of the hosts that follow its peer's."""
    host_names, standby_hosts = list(hosts), {}
    patterns = {
        pattern: host
        for host, section in hosts.items()
        for pattern in section.get_value("nodes", tuple[str, ...], ())
        if ".standby" in pattern
    }
    for peer in alliance.standby_addresses:
        for index, name in enumerate(list_standbys(alliance, peer), host_names.index(assignment[peer]) + 1):
            named_hosts = (host for pattern, host in patterns.items() if fnmatchcase(name, pattern))
            standby_hosts[name] = next(named_hosts, host_names[index % len(hosts)])
    return standby_hosts


def _assign_mirrors(
    directory: Path, alliance: Alliance, inventory: Section, assignment: dict[str, str]
) -> dict[str, str]:
    """Give each peer without a configured mirror a mirror process on the next host."""
    hosts = list(dict.fromkeys(assignment.values()))
    if len(hosts) < 2:
        raise inventory.create_error("remote_mirrors", "all nodes are on one host", "add a second host")
    next_hosts = dict(zip(hosts, hosts[1:] + hosts[:1], strict=True))
    return {
        name + MIRROR_SUFFIX: next_hosts[assignment[name]]
        for name in alliance.peers
        if load_peer(directory, alliance, name).mirror is None and name not in alliance.standby_addresses
    }
