"""Random rounds of overlapping faults, each within what an alliance tolerates without an operator."""

import time
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack
from random import Random

from dejima.tools.manifest import Manifest
from dejima.tools.plan import MIRROR_SUFFIX
from dejima.tools.readiness import wait_until_ready
from dejima.verification.history.faults.cluster import LocalCluster
from dejima.verification.history.faults.injector import FaultInjector, list_affected_nodes, list_targets
from dejima.verification.history.faults.kinds import (
    DATA_LOSS_KINDS,
    LINK_KINDS,
    MULTI_NODE_KINDS,
    PARTITION_KINDS,
    WORKER_KINDS,
    FaultKind,
)
from dejima.verification.history.files import Recorder
from dejima.verification.history.markers import scan_nodes
from dejima.verification.history.records import Fault, HistoryError

MAX_OVERLAPPING_FAULT_COUNT = 4
STEP_SECONDS = (0.01, 0.1, 0.5, 1.5)
"""Upper bounds of the delay after a step. They lie on both sides of the failure detector's timeouts."""
RECOVERY_TIMEOUT_SECONDS = 60.0
OUTAGE_KINDS = (FaultKind.KILL, FaultKind.PAUSE, FaultKind.OLD_DISK, *PARTITION_KINDS)
ROUNDS_PER_SCAN = 10
OUTAGE_SECONDS = (1.0, 4.0)
"""The range of the time for which a suspendable member has its round's only fault."""

Round = list[tuple[FaultKind, str]]


def draw_round(
    manifest: Manifest,
    random: Random,
    required_kind: FaultKind | None = None,
    worker_peers: Collection[str] = (),
    suspendable_members: Collection[str] = (),
) -> Round:
    """The round begins with a fault of one of `suspendable_members`, if `required_kind` allows that."""
    targets = {kind: list_targets(kind, manifest) for kind in FaultKind}
    targets |= {kind: list(worker_peers) for kind in WORKER_KINDS}
    if not worker_peers:
        del targets[FaultKind.KILL_WORKER]
    if required_kind is not FaultKind.PAUSE_WORKER:
        del targets[FaultKind.PAUSE_WORKER]
    faults: Round = []
    if required_kind is not None and not targets.get(required_kind):
        raise HistoryError(f"no node of this alliance can have a fault of kind={required_kind}")
    if suspendable_members:
        required_kind = required_kind or random.choice(OUTAGE_KINDS)
    if required_kind is not None:
        members = [node for node in targets[required_kind] if node in suspendable_members]
        faults.append((required_kind, random.choice(members or targets[required_kind])))
    fault_count = random.randint(1, MAX_OVERLAPPING_FAULT_COUNT)
    roles = [nodes for nodes in (manifest.peers, manifest.peers, manifest.witnesses, manifest.nodes) if nodes]
    while len(faults) < fault_count:
        kind, node = random.choice(list(targets)), random.choice(list(random.choice(roles)))
        if node in targets[kind] and _is_valid_round([*faults, (kind, node)], manifest):
            faults.append((kind, node))
    return faults


def _is_valid_round(faults: Round, manifest: Manifest) -> bool:
    """A member or a witness has one fault besides those of links, and at most one witness loses its disk."""
    owners = [node.removesuffix(MIRROR_SUFFIX) for kind, node in faults if kind not in LINK_KINDS]
    return (
        len(owners) == len(set(owners))
        and (len(owners) == 1 or all(kind not in MULTI_NODE_KINDS for kind, _ in faults))
        and sum(kind in DATA_LOSS_KINDS and node in manifest.witnesses for kind, node in faults) <= 1
    )


def run_random_rounds(
    cluster: LocalCluster,
    seed: int,
    fault_count: int,
    required_kind: FaultKind | None,
    record: Recorder,
    log_step: Callable[[str], object],
    suspendable_members: Collection[str] = (),
) -> Iterator[Round]:
    """Inject `fault_count` faults, and yield each round once every node is ready again.

    `seed` fixes faults and delays. Raises `DejimaError` if a node exits by itself or does not recover.
    """
    random = Random(f"faults {seed}")
    injector = FaultInjector(cluster, random)
    for node in cluster.linked_nodes:
        injector.save_disks(node)
    round_count, worker_peers = 0, cluster.list_worker_peers()
    arguments = required_kind, worker_peers, suspendable_members
    while faults := draw_round(cluster.manifest, random, *arguments)[:fault_count]:
        start_time, copied_node = time.time(), random.choice(cluster.linked_nodes)
        injector.save_disks(copied_node)
        record(Fault(FaultKind.PAUSE, copied_node, start_time, time.time()))
        _run_round(injector, faults, random, log_step, has_outage=bool(suspendable_members))
        wait_until_ready(cluster.directory, timeout_seconds=RECOVERY_TIMEOUT_SECONDS)
        yield faults
        for kind, node in faults:
            for name in list_affected_nodes(kind, node, cluster.manifest):
                record(Fault(kind, name.partition(".")[0], start_time, time.time()))
        fault_count -= len(faults)
        round_count += 1
        if round_count % ROUNDS_PER_SCAN == 0:
            for scan in scan_nodes(cluster.directory):
                record(scan)


def _run_round(
    injector: FaultInjector,
    faults: Round,
    random: Random,
    log_step: Callable[[str], object],
    *,
    has_outage: bool,
) -> None:
    repairs = []
    for kind, node in faults:
        log_step(f"inject {kind} {node}")
        repair = ExitStack()
        repair.enter_context(injector.inject_fault(kind, node))
        repairs.append((f"repair {kind} {node}", repair))
        if has_outage and len(repairs) == 1:
            time.sleep(random.uniform(*OUTAGE_SECONDS))
        time.sleep(random.uniform(0, random.choice(STEP_SECONDS)))
    random.shuffle(repairs)
    for description, repair in repairs:
        time.sleep(random.uniform(0, random.choice(STEP_SECONDS)))
        log_step(description)
        repair.close()
