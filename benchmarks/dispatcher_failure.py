"""How soon the writes that need a dispatcher of the production profile resume after its failure.

Without `--standbys`, it is killed and restarted a second later. With them, all processes of its primary are
stopped, so that its connections stay open and silent, as when a machine is lost. Its database stays up.
The dispatcher has as many groups as one of the full-size alliance. The latency of the writes that avoid it
omits the wait for a pooled SQL connection.

Usage: python -m benchmarks.dispatcher_failure [--standbys] [--rate 300] [--repeats 3]
"""

import math
import tempfile
import time
import tomllib
from contextlib import closing
from pathlib import Path

import psutil
import tomli_w
import typer
from msgspec.structs import replace

from benchmarks.load_series import LoadSeries, compute_p99_ms, create_parameters, get_latency, select_samples
from dejima.config.alliance import ALLIANCE_FILE_NAME
from dejima.model.transactions import Status
from dejima.protocol.interface import PeerStatus
from dejima.tools.status import fetch_body, get_cluster_endpoints
from dejima.verification.bench.benchmarks import generate_directory
from dejima.verification.bench.display import require_verified
from dejima.verification.bench.faults import sleep_until
from dejima.verification.bench.parameters import BenchmarkError
from dejima.verification.bench.runs import start_all_nodes
from dejima.verification.history.faults.cluster import LocalCluster

PEER = "dispatcher_1"
FAULT_SECONDS = 5.0
DOWN_SECONDS = 1.0
AFTER_SECONDS = 8.0
SLOW_SECONDS = 0.5
SYNC_TIMEOUT_SECONDS = 60


def add_standbys(directory: Path) -> None:
    file = directory / ALLIANCE_FILE_NAME
    document = tomllib.loads(file.read_text())
    document["peers"][PEER]["standby_count"] = 2
    file.write_text(tomli_w.dumps(document))


def find_primary(cluster: LocalCluster) -> str:
    """Wait until all standbys are in sync, and return the node that is the primary."""
    nodes = [PEER, *(standby.name for standby in cluster.manifest.peers[PEER].standbys)]
    endpoint, deadline = (
        get_cluster_endpoints(cluster.manifest)[PEER],
        time.monotonic() + SYNC_TIMEOUT_SECONDS,
    )
    while time.monotonic() < deadline:
        status = fetch_body("/v1/status", PeerStatus, endpoint)
        roles = [] if isinstance(status, str) else [replica.role for replica in status.replicas]
        if sorted(roles) == ["in_sync", "in_sync", "primary"]:
            return nodes[roles.index("primary")]
        time.sleep(0.2)
    raise BenchmarkError(f"the standbys of {PEER} are not in sync after {SYNC_TIMEOUT_SECONDS:g} s")


def measure_failure(cluster: LocalCluster, series: LoadSeries, rate: float, has_standbys: bool) -> str:
    node, end_seconds = find_primary(cluster) if has_standbys else PEER, FAULT_SECONDS + AFTER_SECONDS
    main = psutil.Process(cluster.get_pid(node))
    with series.start_load(rate, end_seconds, has_faults=True) as start_time:
        sleep_until(start_time + FAULT_SECONDS)
        if has_standbys:
            processes = [main, *main.children(recursive=True)]
            for process in processes:
                process.suspend()
            fault_seconds = event_seconds = time.time() - start_time
            sleep_until(start_time + end_seconds)
            for process in processes:
                process.kill()
        else:
            with cluster.stop_nodes([node]):
                fault_seconds = time.time() - start_time
                time.sleep(DOWN_SECONDS)
                event_seconds = time.time() - start_time
    if has_standbys:
        cluster.restart_node(node)
    history = series.read_history()
    writes = select_samples(list(history.read_samples()), 0, end_seconds)
    affected = [each for each in writes if PEER in history.get_route(each)]
    # Waiting writes can occupy a client's whole SQL pool, which no peer can prevent.
    others = [
        replace(each, finished_time=each.finished_time - each.pool_wait_seconds)
        for each in writes
        if PEER not in history.get_route(each)
    ]
    first_time = min(
        (
            each.finished_time
            for each in affected
            if each.status is Status.COMMITTED and each.scheduled_time > fault_seconds
        ),
        default=math.inf,
    )
    last_time = max((each.scheduled_time for each in affected if get_latency(each) > SLOW_SECONDS), default=0)
    refused_count = sum(not each.is_expected for each in affected if each.scheduled_time > event_seconds)
    before_ms, during_ms = (
        compute_p99_ms(select_samples(others, start, start + FAULT_SECONDS - 1))
        for start in (0, FAULT_SECONDS)
    )
    return (
        f"after the {'loss' if has_standbys else 'restart'}: "
        f"first commit at {first_time - event_seconds:.2f} s, {refused_count} refused, "
        f"none refused or over {SLOW_SECONDS:g} s from {last_time - event_seconds:.2f} s; "
        f"p99 of the other writes {before_ms:.0f} ms before, {during_ms:.0f} ms during the failure"
    )


def measure_failures(
    standbys: bool = False,
    rate: float = 300,
    repeats: int = 3,
    fleets: int = 30,
    scale: float = 0.05,
    directory: Path | None = None,
) -> None:
    parameters = replace(create_parameters(scale), app_count=8, fleet_count=fleets)
    with tempfile.TemporaryDirectory(prefix="dejima-bench-") as temporary_directory:
        directory = (directory or Path(temporary_directory)).resolve()
        generate_directory(parameters, directory)
        if standbys:
            add_standbys(directory)
        with closing(LocalCluster(directory)) as cluster:
            start_all_nodes(cluster)
            series = LoadSeries(directory)
            series.run_load(rate / 2, FAULT_SECONDS)  # The peers compile their plans.
            for _ in range(repeats):
                print(measure_failure(cluster, series, rate, standbys), flush=True)
            require_verified(series.create_report())
    print("verified")


if __name__ == "__main__":
    typer.run(measure_failures)
