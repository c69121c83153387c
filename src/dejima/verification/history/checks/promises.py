"""Runs every check."""

from collections import defaultdict
from collections.abc import Collection, Iterator

from dejima.model.transactions import Status
from dejima.verification.history.checks.availability import check_local_writes
from dejima.verification.history.checks.catch_ups import CatchUps
from dejima.verification.history.checks.effects import check_effects
from dejima.verification.history.checks.order import Predecessors, check_global_order, reduce_orders
from dejima.verification.history.checks.reads import check_reads
from dejima.verification.history.markers import find_marker_owners
from dejima.verification.history.records import Commit, Evidence, HistoryError, Violation, Write


def check_promises(
    evidence: Evidence, peers: Collection[str], all_peers: Collection[str] = ()
) -> Iterator[Violation]:
    """Check `peers`, a subset of `all_peers`. Raises `HistoryError` if a part of a change feed is missing."""
    _identify_interactive_commits(evidence)
    writes_by_peer: defaultdict[str, list[Write]] = defaultdict(list)
    for write in evidence.writes:
        for peer in write.peers:
            writes_by_peer[peer].append(write)
        if write.status is Status.PENDING:
            yield Violation("P2", f"{write} was still pending after every fault had ended")
    yield from check_local_writes(evidence)
    committed_ids = {write.commit_id for write in evidence.writes if write.status is Status.COMMITTED}
    orders = {}
    for peer in peers:
        by_position: dict[int, Commit] = {}
        for commit in evidence.commits[peer]:
            if (first := by_position.setdefault(commit.position, commit)) != commit:
                yield Violation("P1", f"{peer} showed both {first} and {commit}")
        commits = _list_commits(peer, by_position)
        catch_ups = CatchUps(peer, commits, writes_by_peer[peer], evidence)
        yield from catch_ups.check_commits()
        yield from check_effects(peer, catch_ups.other_commits, catch_ups.other_writes, committed_ids)
        yield from check_reads(
            peer, commits, writes_by_peer[peer], evidence.reads[peer], evidence.faults.get(peer, [])
        )
        orders[peer] = _list_commit_ids(commits)
        orders |= catch_ups.orders
    yield from check_global_order(orders)
    yield from _check_markers(evidence, all_peers or peers)


def compute_boundary_order(evidence: Evidence, peers: set[str]) -> Predecessors:
    """Return the order that `peers` impose on the commits that they share with other peers."""
    boundary_ids = {write.commit_id for write in evidence.writes if write.peers - peers}
    return reduce_orders({peer: _list_commit_ids(evidence.commits[peer]) for peer in peers}, boundary_ids)


def count_evidence(evidence: Evidence) -> dict[str, int]:
    """Return how much the checks had to work with: one that had nothing proves nothing."""
    reads = [read for peer_reads in evidence.reads.values() for read in peer_reads]
    committed_count = sum(write.status is Status.COMMITTED for write in evidence.writes)
    counts = {
        "committed_writes": committed_count,
        "interactive_writes": sum(write.is_interactive for write in evidence.writes),
        "interactive_reads": sum(read.is_interactive for read in reads),
        "other_writes": len(evidence.writes) - committed_count,
        "feed_events": sum(map(len, evidence.commits.values())),
        "peer_reads": sum(not read.is_direct for read in reads),
        "direct_reads": sum(read.is_direct for read in reads),
        "scanned_nodes": len({scan.node for scan in evidence.scans}),
        "members_with_markers": len({scan.node for scan in evidence.scans if scan.node in scan.locations}),
    }
    if evidence.suspendable_counters:
        counts["missed_writes"] = sum(
            _count_missed_writes(evidence, peer) for peer in evidence.suspendable_counters
        )
    return counts


def _count_missed_writes(evidence: Evidence, peer: str) -> int:
    applied_ids = {"", *(commit.commit_id for commit in evidence.commits.get(peer, ()))}
    writes = (write for write in evidence.writes if write.status is Status.COMMITTED and peer in write.peers)
    return sum(write.commit_id not in applied_ids for write in writes) if peer in evidence.commits else 0


def _identify_interactive_commits(evidence: Evidence) -> None:
    """Give each committed interactive write the id of the first commit that has one of its increments."""
    writes = [write for write in evidence.writes if write.is_interactive and write.status is Status.COMMITTED]
    commit_ids = {
        (peer, name, key, old_value): commit.commit_id
        for peer, commits in (evidence.commits if writes else {}).items()
        for commit in commits
        for name, key, old_value, _ in commit.changes
    }
    for index, write in enumerate(writes):
        candidates = (
            commit_ids.get((peer, increment.name, increment.key, increment.previous_value))
            for increment in write.increments
            if increment.previous_value is not None
            for peer in increment.peers
        )
        write.transaction_id = next(filter(None, candidates), f"unidentified-{index}")


def _list_commit_ids(commits: list[Commit]) -> list[str]:
    ordered = sorted(commits, key=lambda commit: commit.position)
    return list({commit.commit_id: None for commit in ordered if commit.commit_id})


def _list_commits(peer: str, by_position: dict[int, Commit]) -> list[Commit]:
    try:
        return [by_position[position] for position in range(1, len(by_position) + 1)]
    except KeyError as error:
        raise HistoryError(
            f"the history lacks position={error} of the change feed of {peer}; "
            "give the history of every load, recorded with --audit"
        ) from None


def _check_markers(evidence: Evidence, peers: Collection[str]) -> Iterator[Violation]:
    for scan in evidence.scans:
        for owner, location in scan.locations.items():
            if owner != scan.node and owner in peers:
                yield Violation("P6", f"{scan.node} holds private data of {owner} in {location}")
    for write in evidence.writes:
        if write.error and find_marker_owners(write.error.encode()) - {write.origin}:
            yield Violation("P6", f"{write} received another member's private data in {write.error!r}")
