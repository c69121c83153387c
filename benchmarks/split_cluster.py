"""A cluster on two hosts of this machine, so that the nodes under test have their own cores and database."""

import os
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import tomli_w

from dejima.tools.cluster import get_postgresql_directory, start_nodes, stop_cluster, wait_until_ready
from dejima.tools.manifest import read_manifest
from dejima.tools.placement import place_cluster
from dejima.tools.ports import allocate_ports
from dejima.verification.bench.benchmarks import generate_directory
from dejima.verification.bench.parameters import BenchmarkError, GimletParameters
from dejima.verification.bench.runs import SETUP_TIMEOUT_SECONDS

TESTED_HOST, OTHER_HOST = "tested", "others"
PORT_COUNT = 400


@contextmanager
def run_on_cores(cores: list[int]) -> Iterator[None]:
    """Restrict this thread, and so the processes that it starts, to `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def allocate_base_port() -> int:
    """Return the first of `PORT_COUNT` consecutive free ports."""
    while (ports := allocate_ports(PORT_COUNT))[-1] != ports[0] + PORT_COUNT - 1:
        pass
    return ports[0]


def list_loaded_dispatchers(parameters: GimletParameters) -> list[str]:
    number = parameters.booking_dispatcher
    numbers = [number] if number else range(1, parameters.dispatcher_count + 1)
    return [f"dispatcher_{each}" for each in numbers]


@contextmanager
def start_split_cluster(
    parameters: GimletParameters,
    directory: Path | None,
    tested_nodes: list[str],
    core_count: int,
    *,
    shares_cores: bool = False,
) -> Iterator[Path]:
    """Start `tested_nodes` on `core_count` cores, and yield `directory`, by default a temporary one.

    All other nodes and the caller run on the remaining cores, or with `shares_cores` on all.
    """
    all_cores = sorted(os.sched_getaffinity(0))
    if not 0 < core_count < len(all_cores):
        raise BenchmarkError(
            f"--cores {core_count} must be above 0 and below the {len(all_cores)} available ones"
        )
    other_cores = all_cores if shares_cores else all_cores[core_count:]
    with tempfile.TemporaryDirectory(prefix="dejima-bench-") as temporary_directory:
        directory = (directory or Path(temporary_directory)).resolve()
        generate_directory(parameters, directory)
        hosts = {  # The nodes of one address divide its cores when they choose their numbers of workers.
            TESTED_HOST: {"address": "127.0.0.2", "nodes": tested_nodes},
            OTHER_HOST: {"address": "127.0.0.1"},
        }
        inventory = {name: {"data_directory": name, **keys} for name, keys in hosts.items()}
        inventory_file = directory / "inventory.toml"
        inventory_file.write_text(tomli_w.dumps({"hosts": inventory, "base_port": allocate_base_port()}))
        manifest = place_cluster(directory, inventory_file)
        try:
            for host, cores in ((TESTED_HOST, all_cores[:core_count]), (OTHER_HOST, other_cores)):
                with run_on_cores(cores):
                    start_nodes(directory, host)
            with run_on_cores(other_cores):
                wait_until_ready(directory, manifest.nodes, SETUP_TIMEOUT_SECONDS)
                yield directory
        finally:
            stop_cluster(directory)


def list_processes(directory: Path, peer: str) -> list[tuple[str, psutil.Process]]:
    """Return the main process of `peer`, its children and those of its database server, with their roles."""
    entry = read_manifest(directory).peers[peer]
    main = psutil.Process(entry.pid)
    pid_file = get_postgresql_directory(entry) / "data" / "postmaster.pid"
    server = psutil.Process(int(pid_file.read_text().split()[0]))
    return [
        ("main", main),
        *((f"child_{index}", each) for index, each in enumerate(main.children())),
        *(("postgresql", each) for each in server.children()),
    ]


def read_cpu_seconds(directory: Path, peer: str) -> Counter[str]:
    """Return the CPU time of each role of `list_processes`."""
    seconds: Counter[str] = Counter()
    for name, process in list_processes(directory, peer):
        with suppress(psutil.NoSuchProcess):
            seconds[name] += sum(process.cpu_times()[:2])
    return seconds
