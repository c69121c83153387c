"""Makes the running nodes of a directory use its files, and waits for the result."""

import os
import signal
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

from dejima.config.alliance import list_nodes, load_alliance
from dejima.protocol.interface import PeerStatus
from dejima.tools import cluster
from dejima.tools.credentials import NodeDirectory, is_deployment
from dejima.tools.endpoints import find_endpoints
from dejima.tools.manifest import ClusterError, RunDirectory
from dejima.tools.processes import get_running_pid
from dejima.tools.readiness import POLL_INTERVAL_SECONDS, check_running
from dejima.tools.status import fetch_statuses

RELOAD_TIMEOUT_SECONDS = 60.0
PROGRESS_INTERVAL_SECONDS = 1.0


def reload_nodes(directory: Path, host: str | None = None, data_directory: Path | None = None) -> list[str]:
    """Signal the nodes of `directory`, and return the peers among them. A cluster also starts new nodes."""
    alliance = load_alliance(directory)
    if is_deployment(directory):
        paths = {name: NodeDirectory(directory, alliance, name).path for name in list_nodes(alliance)}
        nodes = {name: data_directory or path / "data" for name, path in paths.items() if path.is_dir()}
        if not nodes:
            raise ClusterError(f"{directory} has the directory of no node that its alliance.toml lists")
        _signal_nodes(nodes)
        return [name for name in nodes if name in alliance.peers]
    manifest = cluster.prepare_cluster(directory, host)
    _signal_nodes({name: Path(entry.data_directory) for name, entry in manifest.nodes.items() if entry.pid})
    cluster.start_nodes(directory, host)
    return [name for name, entry in manifest.peers.items() if entry.data_directory]


def _signal_nodes(data_directories: dict[str, Path]) -> None:
    for name, path in data_directories.items():
        (path / "reloaded").unlink(missing_ok=True)
        os.kill(_require_ready_pid(name, path), signal.SIGHUP)
    deadline = time.monotonic() + RELOAD_TIMEOUT_SECONDS
    for name, path in data_directories.items():
        while not (path / "reloaded").exists():
            _require_ready_pid(name, path)
            if time.monotonic() > deadline:
                raise ClusterError(f"{name} has not reloaded its files within {RELOAD_TIMEOUT_SECONDS:g} s")
            time.sleep(POLL_INTERVAL_SECONDS / 10)
        if cause := (path / "reloaded").read_text():
            raise ClusterError(f"{name} keeps its configuration: {cause}")


def _require_ready_pid(name: str, data_directory: Path) -> int:
    if pid := get_running_pid(data_directory / "ready", data_directory / "lock"):
        return pid
    raise ClusterError(
        f"{name} is not running and ready in {data_directory}; start it, or pass --data-directory"
    )


def wait_for_changes(
    directory: Path,
    peers: Collection[str],
    timeout_seconds: float,
    report_progress: Callable[[str], object] = print,
) -> list[str]:
    """Return the changes of `peers` that are pending at the timeout. Raise `ClusterError` for a refusal."""
    if not peers:
        return []
    endpoints, start_time = find_endpoints(directory), time.monotonic()
    report_time = start_time + PROGRESS_INTERVAL_SECONDS
    reported: list[str] = []
    while True:
        statuses = fetch_statuses({name: endpoints[name] for name in peers})
        if not is_deployment(directory):
            check_running(RunDirectory(directory), peers)
        pending = [line for name, status in statuses.items() for line in _describe_changes(name, status)]
        if not pending or time.monotonic() - start_time >= timeout_seconds:
            return pending
        if time.monotonic() >= report_time:
            for line in pending:
                if line not in reported:
                    report_progress(line)
            report_time, reported = time.monotonic() + PROGRESS_INTERVAL_SECONDS, pending
        time.sleep(POLL_INTERVAL_SECONDS)


def _describe_changes(name: str, status: PeerStatus | str) -> Iterator[str]:
    if isinstance(status, str):
        yield f"{name} gives no status: {status}"
        return
    for subject in status.refused_changes:
        raise ClusterError(f"{name}: the change of {subject} is refused: {status.changes[subject]}")
    for subject, progress in status.changes.items():
        yield f"{name}: {subject}: {progress}"
