"""Injects one fault into a node on this machine while a load runs."""

import time
from contextlib import ExitStack
from random import Random

import httpx

from dejima.tools.cluster import wait_until_ready
from dejima.verification.bench.parameters import BenchmarkError, Fault
from dejima.verification.bench.report import Report
from dejima.verification.history.faults.cluster import LocalCluster
from dejima.verification.history.faults.injector import FaultInjector
from dejima.verification.history.faults.kinds import DATA_LOSS_KINDS, MULTI_NODE_KINDS, FaultKind
from dejima.verification.history.peers import create_http_client

STATUS_TIMEOUT_SECONDS = 30.0
VOTE_TIMEOUT_SECONDS = 10.0
VOTE_POLL_SECONDS = 0.001
LOCK_CHECK_SECONDS = 1.0


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def inject_fault(cluster: LocalCluster, fault: Fault, start_time: float) -> Report:
    """Inject `fault`, timed from the Unix time `start_time`, and return once its node is ready again."""
    injector = FaultInjector(cluster, Random(0), fault.delay_ms)
    if fault.kind in DATA_LOSS_KINDS:
        injector.save_disks(fault.node)
    with ExitStack() as resources:
        clients = {
            peer: resources.enter_context(create_http_client(cluster.manifest, peer, STATUS_TIMEOUT_SECONDS))
            for peer in cluster.manifest.peers
        }
        sleep_until(start_time + fault.at_seconds)
        if fault.voters:
            _wait_for_votes([clients[voter] for voter in fault.voters], fault.node)
        undecided_count = None
        fault_time = time.time()
        with injector.inject_fault(fault.kind, fault.node):
            if fault.duration_seconds > LOCK_CHECK_SECONDS and fault.kind not in MULTI_NODE_KINDS:
                sleep_until(fault_time + LOCK_CHECK_SECONDS)
                undecided_count = sum(
                    len(_fetch_undecided(http, fault.node))
                    for peer, http in clients.items()
                    if peer != fault.node
                )
            sleep_until(fault_time + fault.duration_seconds)
            repair_time = time.time()
    wait_until_ready(cluster.directory, [fault.node])
    recovery_seconds = time.time() - repair_time
    return {
        "kind": fault.kind,
        "node": fault.node,
        **({"delay_ms": fault.delay_ms} if fault.kind is FaultKind.DELAY else {}),
        "at_seconds": round(fault_time - start_time, 3),
        "duration_seconds": round(repair_time - fault_time, 3),
        "recovery_seconds": round(recovery_seconds, 3),
        "undecided_after_1s": undecided_count,
    }


def _wait_for_votes(voters: list[httpx.Client], coordinator: str) -> None:
    deadline = time.monotonic() + VOTE_TIMEOUT_SECONDS
    while not set.intersection(*(_fetch_undecided(http, coordinator) for http in voters)):
        if time.monotonic() > deadline:
            raise BenchmarkError(
                f"the voters showed no attempt of {coordinator} in {VOTE_TIMEOUT_SECONDS:g} s"
            )
        time.sleep(VOTE_POLL_SECONDS)


def _fetch_undecided(http: httpx.Client, coordinator: str) -> set[str]:
    attempts = http.get("/v1/status").json()["undecided_attempts"]
    return {attempt_id for attempt_id, name, _ in attempts if name == coordinator}
