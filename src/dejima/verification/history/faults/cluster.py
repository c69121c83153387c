"""A cluster on this machine whose processes and links can be stopped."""

import os
import signal
import time
from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from itertools import permutations
from pathlib import Path

import msgspec
import psutil

from dejima.config.launch import Launch
from dejima.config.peer import load_peer
from dejima.tools.alliance_cache import load_cached_alliance
from dejima.tools.cluster import prepare_cluster, start_prepared_nodes, stop_cluster
from dejima.tools.manifest import RunDirectory, write_generated_file
from dejima.tools.plan import read_plan
from dejima.tools.processes import get_running_pid, stop_processes
from dejima.verification.history.faults.proxy import Proxy
from dejima.verification.history.faults.relay import Link
from dejima.verification.history.records import HistoryError

WORKER_MODULE = "dejima.server.workers"
WORKER_TIMEOUT_SECONDS = 10.0
WORKER_POLL_SECONDS = 0.05


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.run_directory = RunDirectory(directory)
        self.manifest = prepare_cluster(directory)
        self.linked_nodes = [*self.manifest.witnesses, *self.manifest.peers]
        """The nodes that a partition can separate."""
        self.proxy: Proxy | None = None
        self._worker_faults: Counter[psutil.Process] = Counter()
        self._blocked_links: Counter[Link] = Counter()
        self._delay_microseconds: Counter[Link] = Counter()

    def list_worker_peers(self) -> list[str]:
        """Return the peers whose files set a number of workers."""
        alliance = load_cached_alliance(self.directory)
        peers = [load_peer(self.directory, alliance, name) for name in self.manifest.peers]
        return [peer.name for peer in peers if peer.http_workers or peer.trial_workers]

    def list_process_names(self) -> dict[int, str]:
        """Return the name of each running node and proxy process, by pid."""
        pids = {name: get_running_pid(self.run_directory.get_pid_file(name)) for name in self.manifest.nodes}
        if self.proxy is not None:
            pids |= {f"proxy/{process.pid}": process.pid for process in self.proxy.processes}
        return {pid: name for name, pid in pids.items() if pid is not None}

    def insert_proxy(
        self, nodes: Collection[str], round_trip_ms: float = 0.0, min_process_count: int = 1
    ) -> None:
        """Relay every link of `nodes`, for `block_links` and `delay_links`. No node may be running yet.

        Each of these links has `round_trip_ms`, to which `delay_links` adds.
        """
        plan = read_plan(self.directory)
        target_ports = {
            (sender, receiver): plan.nodes[receiver].ports[0]
            for sender, receiver in permutations(self.linked_nodes, 2)
            if sender in nodes or receiver in nodes
        }
        self.proxy = Proxy(target_ports, min_process_count)
        self._delay_microseconds += Counter(dict.fromkeys(target_ports, round(round_trip_ms * 500)))
        self.proxy.configure_links(self._blocked_links, self._delay_microseconds)

    def start_nodes(self, names: Collection[str]) -> None:
        """Start those of `names` that are not running, without waiting for them."""
        if self.proxy is not None:
            for name in names:
                self._redirect_links(name, self.proxy)
        start_prepared_nodes(self.directory, list(names))

    def close(self) -> None:
        stop_cluster(self.directory)
        if self.proxy is not None:
            self.proxy.close()

    def get_pid(self, name: str) -> int:
        pid = get_running_pid(self.run_directory.get_pid_file(name))
        if pid is None:
            raise HistoryError(f"{name} exited without a fault; see {self.run_directory.get_log_file(name)}")
        return pid

    def restart_node(self, name: str) -> None:
        """Kill and start a node that a fault may have made exit."""
        stop_processes([self.run_directory.get_pid_file(name)], signal.SIGKILL)
        self.start_nodes([name])

    @contextmanager
    def stop_nodes(self, names: Collection[str], signal_number: int = signal.SIGKILL) -> Iterator[None]:
        """Raises `HistoryError` if a node has exited by itself, which its restart would conceal."""
        for name in names:
            self.get_pid(name)
        stop_processes(map(self.run_directory.get_pid_file, names), signal_number)
        yield
        self.start_nodes(names)

    @contextmanager
    def kill_worker(self, name: str) -> Iterator[None]:
        with suppress(psutil.NoSuchProcess):
            self._select_worker(name).kill()
        yield

    @contextmanager
    def pause_worker(self, name: str) -> Iterator[None]:
        worker = self._select_worker(name)
        with suppress(psutil.NoSuchProcess):
            worker.suspend()
        yield
        with suppress(psutil.NoSuchProcess):
            worker.resume()

    def _select_worker(self, name: str) -> psutil.Process:
        """Return the oldest worker that has had the fewest faults. Wait for one that is being replaced."""
        deadline = time.monotonic() + WORKER_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(psutil.NoSuchProcess):
                children = psutil.Process(self.get_pid(name)).children()
                if workers := [child for child in children if WORKER_MODULE in child.cmdline()]:
                    worker = min(workers, key=lambda each: (self._worker_faults[each], each.create_time()))
                    self._worker_faults[worker] += 1
                    return worker
            time.sleep(WORKER_POLL_SECONDS)
        raise HistoryError(f"{name} has had no worker for {WORKER_TIMEOUT_SECONDS} s")

    @contextmanager
    def pause_node(self, name: str) -> Iterator[None]:
        pid = self.get_pid(name)
        os.kill(pid, signal.SIGSTOP)
        os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        yield
        os.kill(pid, signal.SIGCONT)

    def block_links(self, links: list[Link]) -> AbstractContextManager[None]:
        return self._impair_links(self._blocked_links, Counter(links))

    def delay_links(self, links: list[Link], microseconds: int) -> AbstractContextManager[None]:
        return self._impair_links(self._delay_microseconds, Counter(dict.fromkeys(links, microseconds)))

    @contextmanager
    def _impair_links(self, totals: Counter[Link], amounts: Counter[Link]) -> Iterator[None]:
        assert self.proxy is not None
        totals += amounts
        self.proxy.configure_links(self._blocked_links, self._delay_microseconds)
        yield
        totals -= amounts
        self.proxy.configure_links(self._blocked_links, self._delay_microseconds)

    def _redirect_links(self, name: str, proxy: Proxy) -> None:
        launch_file = self.run_directory.get_launch_file(name)
        launch: Launch = msgspec.json.decode(launch_file.read_bytes(), type=Launch)
        launch.alliance.addresses.update(
            (receiver, address) for (sender, receiver), address in proxy.addresses.items() if sender == name
        )
        write_generated_file(launch_file, launch, durable=False)
