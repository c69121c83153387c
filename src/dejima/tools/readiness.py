"""Waits for the nodes of a cluster, and explains why one does not become ready."""

import os
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from textwrap import shorten

from dejima.protocol.interface import PeerStatus
from dejima.protocol.membership.progress import SCANNING
from dejima.tools.alliance_cache import load_cached_alliance
from dejima.tools.manifest import ClusterError, Manifest, NodeEntry, RunDirectory, read_manifest
from dejima.tools.processes import get_running_pid
from dejima.tools.progress import ProgressLog

READY_TIMEOUT_SECONDS = 120.0
REMOTE_TIMEOUT_SECONDS = 3600.0
POLL_INTERVAL_SECONDS = 0.1
MAX_POLL_INTERVAL_SECONDS = 1.0
POLL_BACKOFF_FACTOR = 1.03
MIN_LOADING_CPU_FRACTION = 0.02
"""A peer that reports no status, and uses this much of a core, is loading or scanning its data."""
NO_STATUS = "no status"
MAX_DETAIL_LENGTH = 120
LOG_TAIL_BYTES = 8192
LOG_TAIL_LINE_COUNT = 8


def wait_until_ready(
    directory: Path,
    names: Iterable[str] | None = None,
    timeout_seconds: float = READY_TIMEOUT_SECONDS,
    remote_timeout_seconds: float = 0.0,
) -> None:
    """Wait for `names`, by default the nodes of this host. A peer is ready once its groups take writes.

    Raises `ClusterError` when a node exits, when the copies of a group differ, or at the timeout.
    The timeout starts again while a peer is loading or scanning. A member on another host that scans, or
    reports no status, counts during the first `remote_timeout_seconds`.
    """
    manifest, run_directory = read_manifest(directory), RunDirectory(directory)
    if names is None:
        names = [name for name, entry in manifest.nodes.items() if entry.data_directory]
    waiting = dict.fromkeys(names, "")
    deadline, remote_deadline = time.monotonic() + timeout_seconds, time.monotonic() + remote_timeout_seconds
    sample_time, sample_seconds = time.monotonic(), timeout_seconds / 4
    cpu_seconds: dict[str, float] = {}
    poll_interval = POLL_INTERVAL_SECONDS
    with ProgressLog("Starting", len(waiting), "nodes ready") as progress:
        while True:
            for name, reason in _get_wait_reasons(run_directory, manifest, list(waiting)).items():
                waiting[name] = reason
                if not reason:
                    del waiting[name]
                    progress.count_item()
            if not waiting:
                return
            silent_peers = [name for name, reason in waiting.items() if reason.startswith(NO_STATUS)]
            progress.detail = _describe_wait(waiting, silent_peers)
            if time.monotonic() > min(sample_time + sample_seconds, deadline):
                previous, cpu_seconds = cpu_seconds, _read_cpu_seconds(run_directory, silent_peers)
                sample_time, min_seconds = time.monotonic(), MIN_LOADING_CPU_FRACTION * sample_seconds
                is_loading = any(
                    cpu_seconds[name] - previous.get(name, 0) > min_seconds for name in silent_peers
                )
                is_loading |= any(SCANNING in reason for reason in waiting.values())
                if is_loading or (sample_time < remote_deadline and _find_busy_neighbors(directory, waiting)):
                    deadline = time.monotonic() + timeout_seconds
                elif sample_time > deadline:
                    waiting |= _find_busy_neighbors(directory, waiting)
                    reasons = "".join(f"\n  {name}: {reason}" for name, reason in waiting.items())
                    raise ClusterError(
                        f"not ready after {timeout_seconds:g} s; see {run_directory.path / 'logs'}{reasons}"
                    )
            time.sleep(poll_interval)
            poll_interval = min(poll_interval * POLL_BACKOFF_FACTOR, MAX_POLL_INTERVAL_SECONDS)


def _describe_wait(reasons: dict[str, str], silent_peers: list[str]) -> str:
    name = min(reasons, key=lambda name: SCANNING not in reasons[name])
    text = f"no status yet from {', '.join(silent_peers)}" if silent_peers else f"{name}: {reasons[name]}"
    return shorten(text, MAX_DETAIL_LENGTH)


def _find_busy_neighbors(directory: Path, names: Iterable[str]) -> dict[str, str]:
    """Describe each peer of another host that shares a group with one of `names`, and is silent or scans."""
    from dejima.tools.status import fetch_statuses, get_cluster_endpoints

    manifest = read_manifest(directory)
    remote_peers = {name for name, entry in manifest.peers.items() if not entry.data_directory}
    groups = load_cached_alliance(directory).groups.values() if remote_peers else ()
    members = {
        member for group in groups if not set(group.members).isdisjoint(names) for member in group.members
    }
    endpoints = get_cluster_endpoints(manifest)
    statuses = fetch_statuses(
        {name: endpoints[name] for name in sorted(members & remote_peers)}, probes=False
    )
    reasons = {}
    for name, status in statuses.items():
        if isinstance(status, str):
            reasons[name] = f"{NO_STATUS} from host {manifest.peers[name].host}: {status}"
        elif progress := next((each for each in status.changes.values() if each.startswith(SCANNING)), ""):
            reasons[name] = f"on host {manifest.peers[name].host}: {progress}"
    return reasons


def check_running(run_directory: RunDirectory, names: Iterable[str]) -> dict[str, int | None]:
    """Return the pid of each node, or raise `ClusterError` with the log of one that has exited."""
    pids = {name: get_running_pid(run_directory.get_pid_file(name)) for name in names}
    for name, pid in pids.items():
        if pid is None:
            log_file = run_directory.get_log_file(name)
            raise ClusterError(f"{name} is not running. The end of {log_file}:\n{_read_log_tail(log_file)}")
    return pids


def _read_cpu_seconds(run_directory: RunDirectory, names: list[str]) -> dict[str, float]:
    import psutil

    pids = check_running(run_directory, names)
    return {name: sum(psutil.Process(pid).cpu_times()[:2]) for name, pid in pids.items()}


def _get_wait_reasons(run_directory: RunDirectory, manifest: Manifest, names: list[str]) -> dict[str, str]:
    """Return why each node is not ready yet, or "" if it is."""
    from dejima.tools.status import fetch_statuses, get_cluster_endpoints

    pids = check_running(run_directory, names)
    endpoints = {name: endpoint for name, endpoint in get_cluster_endpoints(manifest).items() if name in pids}
    statuses, entries = fetch_statuses(endpoints, probes=False), manifest.nodes
    # Pings in every poll would delay the start. One round opens the connections before the first write.
    ready_peers = [name for name, status in statuses.items() if not _check_peer(name, status)]
    statuses |= fetch_statuses({name: endpoints[name] for name in ready_peers})
    return {
        name: _check_peer(name, statuses[name]) if name in statuses else _check_ready_file(entries[name], pid)
        for name, pid in pids.items()
    }


def _check_ready_file(entry: NodeEntry, pid: int | None) -> str:
    with suppress(FileNotFoundError):
        if Path(entry.data_directory, "ready").read_text().strip() == str(pid):
            return ""
    return "starting"


def _check_peer(name: str, status: PeerStatus | str) -> str:
    """Return what the peer waits for. Raise `ClusterError` if only an operator can make it ready."""
    if isinstance(status, str):
        return f"{NO_STATUS}: {status}"
    if status.state == "fenced":
        raise ClusterError(
            f"{name} is fenced: {status.fence_reason}\n"
            "  fix: restore its mirror, or run `dejima peer resynchronize`"
        )
    if status.mismatched_groups:
        lines = (
            f"{name}: group {group} cannot start: {status.groups[group]}"
            for group in status.mismatched_groups
        )
        raise ClusterError("\n".join(lines))
    if status.state not in ("ready", "suspended"):  # A resumption may need an operator, or other nodes.
        return status.state
    return "; ".join(f"group {group}: {reason}" for group, reason in status.groups.items() if reason)


def _read_log_tail(log_file: Path) -> str:
    with suppress(FileNotFoundError), log_file.open("rb") as stream:
        stream.seek(max(0, stream.seek(0, os.SEEK_END) - LOG_TAIL_BYTES))
        return "\n".join(stream.read().decode(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:])
    return "(the node was never started)"
