"""Makes the running nodes of a directory use its files, and waits for the result."""

import os
import signal
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from pathlib import Path

from dejima.config.alliance import list_nodes, load_alliance
from dejima.config.launch import RELOAD_MODE_FILE_NAME, ReloadMode
from dejima.errors import DejimaError
from dejima.protocol.interface import PeerStatus
from dejima.tools import cluster
from dejima.tools.credentials import NodeDirectory, is_deployment
from dejima.tools.edit_checks import check_edits, list_edits
from dejima.tools.endpoints import find_endpoints
from dejima.tools.files import write_private_file
from dejima.tools.manifest import ClusterError, Manifest, RunDirectory
from dejima.tools.processes import get_running_pid
from dejima.tools.readiness import POLL_INTERVAL_SECONDS, check_running
from dejima.tools.status import fetch_statuses

RELOAD_TIMEOUT_SECONDS = 60.0
PROGRESS_INTERVAL_SECONDS = 1.0
FILES_SUBJECT = "peer.toml"
"""The key in `PeerStatus.changes` for the installation of a member's own files."""


class ReloadPendingError(DejimaError):
    """A node has neither accepted nor refused its files yet."""


def reload_nodes(
    directory: Path, host: str | None = None, data_directory: Path | None = None, timeout_seconds: float = 0.0
) -> list[str]:
    """Signal the nodes of `directory`, and return the peers among them. A cluster also starts new nodes."""
    alliance = load_alliance(directory)
    deadline = time.monotonic() + max(timeout_seconds, RELOAD_TIMEOUT_SECONDS)
    if is_deployment(directory):
        paths = {name: NodeDirectory(directory, alliance, name).path for name in list_nodes(alliance)}
        nodes = {name: data_directory or path / "data" for name, path in paths.items() if path.is_dir()}
        if not nodes:
            raise ClusterError(f"{directory} has the directory of no node that its alliance.toml lists")
        peers = [name for name in nodes if name in alliance.peers]
        mirrors = {f"{name}.mirror": paths[name] / "mirror" for name in peers}
        mirrors = {name: path for name, path in mirrors.items() if _find_ready_pid(path)}
        # The host of a mirror process has the peer's files without its data.
        peers = [name for name in peers if f"{name}.mirror" not in mirrors or nodes[name].exists()]
        others = {name: path for name, path in nodes.items() if name not in alliance.peers} | mirrors
        _signal_nodes({name: nodes[name] for name in peers}, deadline, ReloadMode.REPAIR)
        _signal_nodes(others, deadline)
        return peers
    manifest = _reload_cluster(directory, host, deadline)
    cluster.start_nodes(directory, host)
    return [name for name, entry in manifest.peers.items() if entry.data_directory]


def _reload_cluster(directory: Path, host: str | None, deadline: float) -> Manifest:
    """Check the files of all nodes before any installs them. After a refusal, all keep their launches."""
    run_directory = RunDirectory(directory)
    patterns = ("*.json", "launch/*", "certificates/*")
    previous = {file: file.read_bytes() for pattern in patterns for file in run_directory.path.glob(pattern)}
    edited: dict[str, Path] = {}
    try:
        manifest = cluster.prepare_cluster(directory, host)
        running = {name: Path(entry.data_directory) for name, entry in manifest.nodes.items() if entry.pid}
        edits = list_edits(run_directory, manifest, host, previous)
        # The installation of a single edit is its check, so its writes wait for only one.
        is_single = len(edits) == 1 and edits.keys() <= running.keys()
        unchecked = edits if is_single else {}
        check_edits(directory, {name: edits[name] for name in edits.keys() - unchecked.keys()}, running)
        checked = {name: path for name, path in running.items() if name not in unchecked}
        edited = {name: path for name, path in running.items() if name in edits}
        _signal_nodes(checked, deadline, ReloadMode.DRY_RUN)
        _signal_nodes(edited, deadline, ReloadMode.REPAIR)
    except ReloadPendingError:
        raise
    except DejimaError:
        for file, content in previous.items():
            write_private_file(file, content)
        with suppress(DejimaError):
            _signal_nodes(edited, deadline)
        raise
    launch_files = map(run_directory.get_launch_file, running)
    is_unchanged = all(previous.get(file) == file.read_bytes() for file in launch_files)
    others = {name: path for name, path in running.items() if name not in edited}
    _signal_nodes(others, deadline, ReloadMode.REPAIR if is_unchanged else ReloadMode.INSTALL)
    return manifest


def _signal_nodes(
    data_directories: dict[str, Path], deadline: float, mode: ReloadMode = ReloadMode.INSTALL
) -> None:
    """Return once all nodes have accepted their files, and raise `ClusterError` once all have answered."""
    pids = {name: _require_ready_pid(name, path) for name, path in data_directories.items()}
    for name, path in data_directories.items():
        (path / "reloaded").unlink(missing_ok=True)
        (path / RELOAD_MODE_FILE_NAME).write_text(mode)
        os.kill(pids[name], signal.SIGHUP)
    causes: dict[str, str] = {}
    while remaining := [name for name in data_directories if name not in causes]:
        if time.monotonic() > deadline and any(causes.values()):
            break
        if time.monotonic() > deadline and mode is ReloadMode.DRY_RUN:
            raise ClusterError(f"{remaining[0]} has not finished the check of its files, so nothing changed")
        if time.monotonic() > deadline:
            raise ReloadPendingError(f"{remaining[0]} is still installing its files")
        time.sleep(POLL_INTERVAL_SECONDS / 10)
        _require_ready_pid(remaining[0], data_directories[remaining[0]])
        for name in remaining:
            with suppress(FileNotFoundError):
                causes[name] = (file := data_directories[name] / "reloaded").read_text()
                file.unlink()
    for name in data_directories:
        if cause := causes.get(name):
            raise ClusterError(f"{name} keeps its configuration, because the change is refused: {cause}")


def _find_ready_pid(data_directory: Path) -> int | None:
    return get_running_pid(data_directory / "ready", data_directory / "lock")


def _require_ready_pid(name: str, data_directory: Path) -> int:
    if pid := _find_ready_pid(data_directory):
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
        if is_deployment(directory):  # A standby only keeps the files, and its primary reports the changes.
            statuses = {name: each for name, each in statuses.items() if "code=not_primary" not in str(each)}
        else:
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
    _check_refusals(name, status)
    for subject, progress in status.changes.items():
        yield f"{name}: {subject}: {progress}"


def _check_refusals(name: str, status: PeerStatus) -> None:
    """While a peer installs new files, the refusals of its groups concern the previous ones."""
    for subject in status.refused_changes:
        if subject == FILES_SUBJECT or FILES_SUBJECT not in status.changes:
            raise ClusterError(f"{name}: the change of {subject} is refused: {status.changes[subject]}")
