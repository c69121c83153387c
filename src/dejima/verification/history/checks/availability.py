"""P4: a write fails only for a fault of a node that it needs, or for a conflict."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator

from dejima.model.transactions import Status
from dejima.verification.history.faults.kinds import LINK_KINDS, SERVER_KINDS, SWITCHOVER, FaultKind
from dejima.verification.history.records import Evidence, Violation, Write

_ALL_KINDS = frozenset(FaultKind)
_MEMBER_KINDS = _ALL_KINDS.difference(LINK_KINDS)
_STORAGE_KINDS = frozenset((*SERVER_KINDS, FaultKind.FULL_DISK))
_CAUSES = {
    "not_ready": _MEMBER_KINDS - {FaultKind.PAUSE},
    "draining": frozenset((FaultKind.TERMINATE, *_STORAGE_KINDS)),
    "mirror_unavailable": _MEMBER_KINDS,
    "storage_failure": _STORAGE_KINDS,
    "database_busy: the connection to the database was lost": _STORAGE_KINDS,
    "database_unavailable": _STORAGE_KINDS,
    "queue_full": _MEMBER_KINDS,
    "queue_timeout": _MEMBER_KINDS,
    "timeout": _MEMBER_KINDS,
    "pool_timeout": _MEMBER_KINDS,
}
"""The faults of the origin's own member that warrant each error."""
_CONFLICT_CODES = ("conflict", "lock_not_available")


def check_local_writes(evidence: Evidence) -> Iterator[Violation]:
    """Yield each purely local write that was refused, was `pending` or lost a conflict without a cause."""
    writes_by_counter: defaultdict[tuple[str, str, int], list[Write]] = defaultdict(list)
    local_writes = [write for write in evidence.writes if write.peers == {write.origin}]
    for write in local_writes:
        for increment in write.increments:
            writes_by_counter[write.origin, increment.name, increment.key].append(write)
    for write in local_writes:
        origin, is_conflict = [write.origin], write.error.startswith(_CONFLICT_CODES)
        if write.status in (Status.UNAVAILABLE, Status.OVERLOADED) and not is_conflict:
            kinds = [kinds for error, kinds in _CAUSES.items() if write.error.startswith(error)]
            if not (kinds and _has_fault(evidence, write, origin, kinds[0])):
                yield Violation("P4", f"the purely local {write} was refused with {write.error}")
        if write.pending_count and not _has_fault(evidence, write, origin, _MEMBER_KINDS):
            yield Violation("P4", f"the purely local {write} was pending without a fault of its member")
        if (write.conflict_count or is_conflict) and not (
            _has_fault(evidence, write, origin, _STORAGE_KINDS)
            or (not is_conflict and _has_fault(evidence, write, origin, [SWITCHOVER]))
            or any(
                other is not write and write.overlaps(*other.get_interval())
                for increment in write.increments
                for other in writes_by_counter[write.origin, increment.name, increment.key]
            )
        ):
            yield Violation("P4", f"the purely local {write} lost a conflict, but no write used its rows")


def check_shared_writes(evidence: Evidence, witnesses: Collection[str]) -> Iterator[Violation]:
    """Yield each shared write that was `unavailable` without a fault of its peers or of `witnesses`."""
    for write in evidence.writes:
        if write.status is Status.UNAVAILABLE and write.peers != {write.origin}:
            # The lock holder is another transaction, which may need any node.
            is_blocked = write.error.startswith("lock_holder_unresolved")
            nodes = list(evidence.faults) if is_blocked else [write.origin, *write.peers, *witnesses]
            if not _has_fault(evidence, write, nodes, _ALL_KINDS):
                yield Violation("P4", f"{write} was refused with {write.error}, but its nodes had no fault")


def _has_fault(evidence: Evidence, write: Write, nodes: Iterable[str], kinds: Collection[str]) -> bool:
    return any(
        fault.kind in kinds and write.overlaps(fault.start_time, fault.end_time)
        for node in nodes
        for fault in evidence.faults.get(node, ())
    )
