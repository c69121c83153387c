"""Records the CPU time, memory and log size of the processes on this machine, beside a history."""

import secrets
import socket
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event

import msgspec
import psutil
from msgspec import Struct

from dejima.tools.cluster import get_postgresql_directory
from dejima.tools.manifest import NodeEntry, PeerEntry, RunDirectory, read_manifest
from dejima.tools.processes import get_running_pid

GENERATOR_ROLE = "generator"


class ProcessUsage(Struct, array_like=True, gc=False):
    """Of a node or a load generator, with all its descendants."""

    pid: int
    cpu_seconds: float = 0.0
    resident_bytes: int = 0
    log_bytes: int = 0
    """Of its log and its mirror directory's, with their spare segments."""
    wal_bytes: int = 0
    """Of the SQLite write-ahead logs in its data directory."""
    main_thread_seconds: float = 0.0
    worker_seconds: float = 0.0
    """The part of `cpu_seconds` that its descendants used."""


class HostUsage(Struct, array_like=True, gc=False):
    """The seconds are totals since the boot, over the cores that the recorder may use."""

    host: str
    unix_time: float
    core_count: int
    idle_seconds: float
    steal_seconds: float
    processes: dict[str, ProcessUsage]
    postgresql_seconds: dict[str, float] = {}
    """CPU time of the backends of each peer's database, and under "" that of the rest of the servers."""


@contextmanager
def record_usage(
    directory: Path, history_directory: Path, generator_pids: Mapping[int, int], reference_time: float = 0.0
) -> Iterator[None]:
    """Sample this host's nodes, and the generators by shard index, at whole seconds from `reference_time`."""
    sampler, stop_event = _UsageSampler(directory, generator_pids), Event()

    def write_samples() -> None:
        while not stop_event.is_set():
            file.write(msgspec.json.encode(sampler.sample_host()) + b"\n")
            stop_event.wait((reference_time - time.time()) % 1)

    history_directory.mkdir(parents=True, exist_ok=True)
    path = history_directory / f"usage-{secrets.token_hex(6)}.jsonl"
    with path.open("xb", buffering=0) as file, ThreadPoolExecutor() as executor:
        writing = executor.submit(write_samples)
        try:
            yield
        finally:
            stop_event.set()
        writing.result()


def read_usage(history_directory: Path) -> Iterator[list[HostUsage]]:
    """Yield the samples of each recorder. A file that was copied during a write lacks its last sample."""
    decoder = msgspec.json.Decoder(HostUsage)
    for path in sorted(history_directory.rglob("usage-*.jsonl")):
        if samples := decoder.decode_lines(path.read_bytes().rpartition(b"\n")[0]):
            yield samples


class _UsageSampler:
    def __init__(self, directory: Path, generator_pids: Mapping[int, int]) -> None:
        self._run_directory = RunDirectory(directory)
        self._nodes = {
            name: node for name, node in read_manifest(directory).nodes.items() if node.data_directory
        }
        self._generator_pids = {f"{GENERATOR_ROLE}_{index}": pid for index, pid in generator_pids.items()}
        self._processes: dict[int, tuple[psutil.Process, int]] = {}
        """Every process with its parent's pid. `Process.children` would read them all again for each node."""
        self._server_pid_files = {
            get_postgresql_directory(node) / "data" / "postmaster.pid"
            for node in self._nodes.values()
            if isinstance(node, PeerEntry)
        }
        self._backends: dict[int, tuple[str, float]] = {}
        """The peer, or "", and the last CPU time of each PostgreSQL process."""
        self._postgresql_seconds: defaultdict[str, float] = defaultdict(float)

    def sample_host(self) -> HostUsage:
        unix_time, core_times = time.time(), psutil.cpu_times(percpu=True)
        cores = [core_times[index] for index in psutil.Process().cpu_affinity()]
        children = self._map_children()
        usages = {name: self._measure_tree(pid, children) for name, pid in self._generator_pids.items()}
        for name, node in self._nodes.items():
            if pid := get_running_pid(self._run_directory.get_pid_file(name)):
                usages[name] = usage = self._measure_tree(pid, children)
                usage.log_bytes = _sum_file_sizes(_list_log_files(node))
                usage.wal_bytes = _sum_file_sizes(Path(node.data_directory).glob("*-wal"))
        idle_seconds = sum(core.idle + core.iowait for core in cores)
        steal_seconds = sum(core.steal for core in cores)
        self._measure_postgresql(children)
        return HostUsage(
            socket.gethostname(),
            unix_time,
            len(cores),
            idle_seconds,
            steal_seconds,
            usages,
            dict(self._postgresql_seconds),
        )

    def _measure_postgresql(self, children: dict[int, list[int]]) -> None:
        """Add the CPU time since the last sample. A backend's title is `postgres: USER DATABASE ...`."""
        earlier, self._backends = self._backends, {}
        for path in self._server_pid_files:
            with suppress(FileNotFoundError, ValueError):
                server_pid = int(path.read_text().partition("\n")[0])
                for pid in (server_pid, *children[server_pid]):
                    with suppress(KeyError, psutil.NoSuchProcess):
                        process = self._processes[pid][0]
                        peer, earlier_seconds = earlier.get(pid, ("", 0.0))
                        words = [] if peer else " ".join(process.cmdline()).split()[2:3]
                        peer = next((word for word in words if word in self._nodes), peer)
                        self._backends[pid] = peer, (seconds := sum(process.cpu_times()[:2]))
                        self._postgresql_seconds[peer] += seconds - earlier_seconds

    def _map_children(self) -> dict[int, list[int]]:
        known, self._processes = self._processes, {}
        children = defaultdict(list)
        for pid in psutil.pids():
            with suppress(psutil.Error):
                self._processes[pid] = known.get(pid) or (process := psutil.Process(pid), process.ppid())
                children[self._processes[pid][1]].append(pid)
        return children

    def _measure_tree(self, root_pid: int, children: dict[int, list[int]]) -> ProcessUsage:
        usage, pids, own_seconds = ProcessUsage(root_pid), [root_pid], 0.0
        for pid in pids:
            pids += children[pid]
            with suppress(KeyError, psutil.NoSuchProcess):
                process = self._processes[pid][0]
                threads = process.threads() if pid == root_pid else []  # `times` must include their times.
                times = process.cpu_times()
                usage.cpu_seconds += times.user + times.system + times.children_user + times.children_system
                usage.resident_bytes += process.memory_info().rss
                if pid == root_pid:
                    own_seconds = times.user + times.system
                    usage.main_thread_seconds = sum(
                        thread.user_time + thread.system_time for thread in threads if thread.id == pid
                    )
        usage.worker_seconds = usage.cpu_seconds - own_seconds
        return usage


def _list_log_files(node: NodeEntry) -> Iterator[Path]:
    yield from Path(node.data_directory).glob("log/*")
    if isinstance(node, PeerEntry) and Path(node.mirror).is_absolute():
        yield from Path(node.mirror).glob("log/*")


def _sum_file_sizes(paths: Iterable[Path]) -> int:
    byte_count = 0
    for path in paths:
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count
