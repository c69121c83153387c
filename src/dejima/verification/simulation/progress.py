"""Checks that a cluster without faults finishes its work and releases its resources."""

import math
from collections.abc import Callable, Iterator, Sequence
from itertools import chain

from dejima.model.transactions import Status
from dejima.protocol.peer import Peer
from dejima.protocol.records import PeerCheckpoint, Prepared, Record, WitnessCheckpoint
from dejima.verification.simulation.clients import DEFAULT_TIMEOUT_SECONDS, Clients, Transaction
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.scheduler import ViolationError

_TIMEOUT_SECONDS = 30.0
_MIN_CHECK_INTERVAL_SECONDS = 0.05


def wait_until_idle(cluster: Cluster, clients: Clients) -> None:
    """Run until every node is ready, every request is answered and no attempt is undecided."""
    wait_for_progress(cluster, lambda: _find_unfinished_work(cluster, clients))


def wait_until_trimmed(cluster: Cluster, clients: Clients) -> None:
    wait_until_idle(cluster, clients)
    wait_for_progress(
        cluster, lambda: chain(_find_unfinished_work(cluster, clients), _find_retained_state(cluster))
    )


def retry_until_final(cluster: Cluster, clients: Clients, transactions: Sequence[Transaction]) -> None:
    """Repeat each of `transactions` until it is committed or rejected.

    A peer admits few of them at a time, so the polling interval starts again whenever one finishes.
    """

    def list_unfinished() -> list[Transaction]:
        return [entry for entry in transactions if entry.status not in (Status.COMMITTED, Status.REJECTED)]

    def retry_unfinished() -> Iterator[str]:
        for transaction in unfinished if list_unfinished() == unfinished else ():
            if not transaction.open_request_count:
                clients.submit_transaction(transaction)
            yield f"{transaction} has no final outcome after {transaction.replies[-1:]}"

    for transaction in transactions:
        transaction.timeout_seconds = _TIMEOUT_SECONDS
    deadline = cluster.scheduler.now + _TIMEOUT_SECONDS
    while unfinished := list_unfinished():
        wait_for_progress(cluster, retry_unfinished, deadline - cluster.scheduler.now)


def check_no_timeouts(cluster: Cluster, clients: Clients) -> None:
    """In a run without faults, a timeout can only conceal a deadlock or a lost wake-up."""
    for name, peer in cluster.peers.items():
        if peer.sum_counters()["vote_timeouts"]:
            raise ViolationError(f"progress: a vote deadline expired at {name} without any fault")
    for transaction in clients.transactions.values():
        has_long_timeout = transaction.timeout_seconds >= DEFAULT_TIMEOUT_SECONDS
        for _, outcome in transaction.replies:
            is_timeout = (
                outcome.error.code == "timeout" if outcome.error else outcome.status is Status.PENDING
            )
            if outcome.status is Status.UNAVAILABLE or (is_timeout and has_long_timeout):
                raise ViolationError(f"progress: {transaction} got {outcome} without any fault")


def wait_for_progress(
    cluster: Cluster,
    find_remaining_work: Callable[[], Iterator[str]],
    timeout_seconds: float = _TIMEOUT_SECONDS,
) -> None:
    """Run until `find_remaining_work` yields nothing, or raise `ViolationError` at the timeout."""
    start_time = cluster.scheduler.now
    while remaining_work := list(find_remaining_work()):
        elapsed_seconds = cluster.scheduler.now - start_time
        if elapsed_seconds > timeout_seconds:
            raise ViolationError(f"progress: {'; '.join(remaining_work)}")
        cluster.scheduler.run_for(_MIN_CHECK_INTERVAL_SECONDS + elapsed_seconds / 4)


def _find_unfinished_work(cluster: Cluster, clients: Clients) -> Iterator[str]:
    if request_count := clients.count_open_requests():
        yield f"{request_count} requests have no reply"
    for name, peer in cluster.peers.items():
        if peer.node is None:  # A takeover that began before the last link healed can end after it.
            yield f"{name} has no primary"
            continue
        status = peer.get_status()
        if status.state != "ready":
            yield f"{name} is {status.state} {status.fence_reason}"
        if status.undecided_attempts or status.lock_waits:
            yield f"{name} has attempts {status.undecided_attempts} and lock waits {status.lock_waits}"
        if status.open_request_count or any(status.groups.values()):
            yield f"{name} has {status.open_request_count} open requests and groups {status.groups}"
    for name, witness in cluster.witnesses.items():
        if witness.get_node().is_recovering:
            yield f"{name} is recovering"


def _find_retained_state(cluster: Cluster) -> Iterator[str]:
    """Describe the attempts that a checkpoint of any node would still store, and the running timers."""
    for pool in cluster.worker_pools.values():
        yield from pool.list_unfinished_work()
    for name, process in cluster.processes.items():
        if (node := process.node) is None:
            yield f"{name} is down"
            continue
        if node.has_timer() if isinstance(node, Peer) else node.get_deadline() < math.inf:
            yield f"{name} has a timer"
        for record in node.create_checkpoint():
            if _holds_attempts(record, cluster):
                yield f"{name} retains {record}"


def _holds_attempts(record: Record, cluster: Cluster) -> bool:
    """Witnesses keep the last decisions of an evicted coordinator."""
    if isinstance(record, WitnessCheckpoint):
        return any(log.ballots for name, log in record.logs.items() if name in cluster.peers)
    if isinstance(record, PeerCheckpoint):
        return bool(record.unreleased or record.unacknowledged)
    return isinstance(record, Prepared)
