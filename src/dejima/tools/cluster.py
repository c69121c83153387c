"""Starts and stops the nodes of an alliance directory as background processes."""

import json
import signal
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from dejima.backends.connect import select_system
from dejima.config.document import suggest_name
from dejima.config.launch import Launch, PeerLaunch
from dejima.config.model import Alliance
from dejima.config.peer import load_peer
from dejima.tools.alliance_cache import load_cached_alliance
from dejima.tools.credentials import AUTHORITY_FILE_NAME, is_deployment
from dejima.tools.files import lock_file
from dejima.tools.launcher import launch_nodes
from dejima.tools.launches import LaunchFactory
from dejima.tools.manifest import (
    ClusterError,
    Manifest,
    PeerEntry,
    RunDirectory,
    read_manifest,
    write_generated_file,
)
from dejima.tools.plan import (
    LOCAL_HOST,
    Plan,
    create_local_plan,
    create_manifest,
    read_plan,
    write_plan,
)
from dejima.tools.processes import get_running_pid, stop_processes
from dejima.tools.readiness import READY_TIMEOUT_SECONDS, REMOTE_TIMEOUT_SECONDS, wait_until_ready

__all__ = [
    "prepare_cluster",
    "start_cluster",
    "start_node",
    "start_nodes",
    "start_prepared_nodes",
    "stop_cluster",
    "stop_node",
    "wait_until_ready",
]


def prepare_cluster(directory: Path, host: str | None = None) -> Manifest:
    """Write the ports, certificates, tokens, launch files and cluster.json, without starting a node.

    `host` selects one host's nodes after `place_cluster`. Repeating the call changes nothing.
    """
    if is_deployment(directory):
        raise ClusterError(
            f"{directory} is a deployment, because it has {AUTHORITY_FILE_NAME}; "
            "start its nodes with `dejima peer run` and `dejima witness run`"
        )
    alliance = load_cached_alliance(directory)
    with lock_file(RunDirectory(directory).lock_file):
        plan = read_plan(directory)
        if not plan.has_inventory:
            if host not in (None, LOCAL_HOST):
                raise ClusterError(f"--host {host} needs a placement; run `dejima cluster place` first")
            peers = {name: load_peer(directory, alliance, name) for name in alliance.peers}
            plan, host = create_local_plan(directory, alliance, peers), LOCAL_HOST
            write_plan(directory, alliance, plan)
        elif host not in plan.hosts:
            fix = suggest_name(host or "", plan.hosts)
            raise ClusterError(f"--host must name a host of the cluster's inventory; {fix}")
        names = [name for name, node in plan.nodes.items() if node.host == host]
        return _write_launches(directory, alliance, plan, names)


def start_nodes(directory: Path, host: str | None = None) -> list[str]:
    """Start the nodes of `host` that are not running, and return their names without waiting."""
    manifest = prepare_cluster(directory, host)
    _stop_removed_nodes(directory, manifest, signal.SIGTERM)
    return start_prepared_nodes(directory, _list_host_nodes(manifest, host))


def start_prepared_nodes(directory: Path, names: list[str]) -> list[str]:
    """Start those of `names` that are not running from their existing launch files, and return them."""
    with lock_file(RunDirectory(directory).lock_file):
        return _start_processes(directory, names)


def start_cluster(
    directory: Path,
    host: str | None = None,
    timeout_seconds: float = READY_TIMEOUT_SECONDS,
    remote_timeout_seconds: float = REMOTE_TIMEOUT_SECONDS,
) -> Manifest:
    """Start the nodes of `host` and wait until all are ready.

    On failure, stop those that were started, unless the cluster has an inventory: other hosts need them.
    """
    started = start_nodes(directory, host)
    manifest = read_manifest(directory)
    try:
        wait_until_ready(directory, _list_host_nodes(manifest, host), timeout_seconds, remote_timeout_seconds)
    except BaseException as error:
        if not read_plan(directory).has_inventory:
            _stop_nodes(directory, started, signal.SIGTERM)
            stop_unused_servers(directory)
        elif isinstance(error, ClusterError):
            raise ClusterError(
                f"{error}\nThis host's nodes keep running until `dejima cluster down`."
            ) from None
        raise
    return manifest


def start_node(directory: Path, name: str) -> Manifest:
    """Restart node `name` on its previous ports with the current configuration, without waiting for it."""
    alliance, run_directory = load_cached_alliance(directory), RunDirectory(directory)
    _check_node_name(directory, name)
    with lock_file(run_directory.lock_file):
        _write_launches(directory, alliance, read_plan(directory), [name])
        stop_processes([run_directory.get_pid_file(name)])
        _start_processes(directory, [name])
        return read_manifest(directory)


def stop_node(directory: Path, name: str, signal_number: int = signal.SIGTERM) -> None:
    _check_node_name(directory, name)
    _stop_nodes(directory, [name], signal_number)


def stop_cluster(directory: Path, signal_number: int = signal.SIGTERM) -> None:
    """Stop the nodes on this machine. Peers stop first, because they need the others to drain."""
    if not RunDirectory(directory).manifest_file.exists():
        return
    manifest = read_manifest(directory)
    _stop_removed_nodes(directory, manifest, signal_number)
    _stop_nodes(directory, [*manifest.peers, *manifest.standbys], signal_number)
    _stop_nodes(directory, manifest.nodes, signal_number)
    stop_unused_servers(directory)


def _list_host_nodes(manifest: Manifest, host: str | None) -> list[str]:
    return [name for name, entry in manifest.nodes.items() if entry.host == (host or LOCAL_HOST)]


def _check_node_name(directory: Path, name: str) -> None:
    nodes = read_manifest(directory).nodes
    if name not in nodes:
        raise ClusterError(f"the cluster has no node {name!r}; {suggest_name(name, nodes)}")


def _write_launches(directory: Path, alliance: Alliance, plan: Plan, names: list[str]) -> Manifest:
    """Write the launch files of `names` and their entries in cluster.json. The caller holds the lock."""
    run_directory, factory = RunDirectory(directory), LaunchFactory(directory, alliance, plan)
    is_partial = len(names) < len(plan.nodes) and run_directory.manifest_file.exists()
    manifest = read_manifest(directory) if is_partial else create_manifest(directory, plan)
    entries = manifest.nodes
    for name in names:
        launch = _keep_known_groups(
            factory.create_launch(name), alliance, run_directory.get_launch_file(name)
        )
        write_generated_file(run_directory.get_launch_file(name), launch, durable=False)
        Path(launch.data_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
        entries[name].data_directory = launch.data_directory
        entries[name].log_file = str(run_directory.get_log_file(name))
        if isinstance(launch, PeerLaunch) and launch.replica_index:
            manifest.standbys[name].database_url = factory.operator_urls.get(name, launch.database_url)
        elif isinstance(launch, PeerLaunch):
            manifest.peers[name].database_url = factory.operator_urls.get(name, launch.database_url)
            manifest.peers[name].mirror = launch.mirror
            scheme = select_system(launch.database_url, launch.peer.file).sql_url_scheme
            manifest.peers[name].sql_url = f"{scheme}:{manifest.peers[name].sql_url.partition(':')[2]}"
    _write_manifest(run_directory, manifest)
    return manifest


def _keep_known_groups(launch: Launch, alliance: Alliance, previous_file: Path) -> Launch:
    """A peer that leaves a group must consent to its new definition, even if it is no longer a nearby one."""
    if isinstance(launch, PeerLaunch) and len(launch.alliance.groups) < len(alliance.groups):
        with suppress(FileNotFoundError, ValueError):  # A power loss may have left the file empty.
            names = {*launch.alliance.groups, *json.loads(previous_file.read_bytes())["alliance"]["groups"]}
            groups = {name: group for name, group in alliance.groups.items() if name in names}
            return replace(launch, alliance=replace(launch.alliance, groups=launch.alliance.groups | groups))
    return launch


def _write_manifest(run_directory: RunDirectory, manifest: Manifest) -> None:
    """Store `manifest` with the current pids. The caller holds the lock."""
    for name, entry in manifest.nodes.items():
        entry.pid = get_running_pid(run_directory.get_pid_file(name))
    write_generated_file(run_directory.manifest_file, manifest)


def _start_processes(directory: Path, names: list[str]) -> list[str]:
    """Start those of `names` that are not running, and return them. The caller holds the lock."""
    run_directory = RunDirectory(directory)
    stopped = [name for name in names if get_running_pid(run_directory.get_pid_file(name)) is None]
    launch_nodes(directory, stopped)
    _write_manifest(run_directory, read_manifest(directory))
    return stopped


def _stop_nodes(directory: Path, names: Collection[str], signal_number: int) -> None:
    run_directory = RunDirectory(directory)
    stop_processes(map(run_directory.get_pid_file, names), signal_number)
    with lock_file(run_directory.lock_file):
        _write_manifest(run_directory, read_manifest(directory))


def _stop_removed_nodes(directory: Path, manifest: Manifest, signal_number: int) -> None:
    pattern, nodes = RunDirectory(directory).get_pid_file("*"), manifest.nodes
    stop_processes(
        (file for file in pattern.parent.glob(pattern.name) if file.stem not in nodes), signal_number
    )


def get_postgresql_directory(entry: PeerEntry) -> Path:
    return Path(entry.data_directory).parents[1] / "postgresql"


def get_mysql_directory(entry: PeerEntry) -> Path:
    return Path(entry.data_directory).parents[1] / "mysql"


def stop_unused_servers(directory: Path) -> None:
    """Stop the database servers that the cluster started on this machine, once no peer runs."""
    entries = [entry for entry in read_manifest(directory).peers.values() if entry.data_directory]
    if any(entry.pid for entry in entries):
        return
    for server_directory in set(map(get_postgresql_directory, entries)):
        if server_directory.exists():
            from dejima.tools import postgresql

            postgresql.stop_server(server_directory)
    for server_directory in filter(Path.exists, set(map(get_mysql_directory, entries))):
        from dejima.tools import mysql

        mysql.stop_server(server_directory)
