"""P4: a purely local write fails only for a fault of its own member, or for a conflict."""

from collections import defaultdict
from collections.abc import Iterator

from dejima.history.faults.kinds import LINK_KINDS, POSTGRESQL_KINDS, FaultKind
from dejima.history.records import Evidence, Violation, Write
from dejima.transactions import Status

MAX_CLOCK_SKEW_SECONDS = 0.1

_MEMBER_KINDS = frozenset(FaultKind).difference(LINK_KINDS)
_STORAGE_KINDS = frozenset((*POSTGRESQL_KINDS, FaultKind.FULL_DISK))
_CAUSES = {
    "not_ready": _MEMBER_KINDS - {FaultKind.PAUSE},
    "draining": frozenset((FaultKind.TERMINATE, *_STORAGE_KINDS)),
    "mirror_unavailable": _MEMBER_KINDS,
    "storage_failure": _STORAGE_KINDS,
    "database_busy: the connection to the database was lost": _STORAGE_KINDS,
    "database_unavailable": _STORAGE_KINDS,
}
"""The faults of the origin's own member that warrant each error."""


def check_local_writes(evidence: Evidence) -> Iterator[Violation]:
    """Yield each purely local write that was `unavailable`, or got SQLSTATE 40001, without a cause."""
    writes_by_counter: defaultdict[tuple[str, str, int], list[Write]] = defaultdict(list)
    local_writes = [write for write in evidence.writes if write.peers == {write.origin}]
    for write in local_writes:
        for increment in write.increments:
            writes_by_counter[write.origin, increment.name, increment.key].append(write)
    for write in local_writes:
        if write.status is Status.UNAVAILABLE:
            kinds = [kinds for error, kinds in _CAUSES.items() if write.error.startswith(error)]
            if not (kinds and _has_fault(evidence, write, kinds[0])):
                yield Violation("P4", f"the purely local {write} was refused with {write.error}")
        if (write.conflict_count or write.error.startswith("conflict")) and not (
            _has_fault(evidence, write, _MEMBER_KINDS)
            or any(
                other is not write and _overlaps(write, *other.get_interval())
                for increment in write.increments
                for other in writes_by_counter[write.origin, increment.name, increment.key]
            )
        ):
            yield Violation("P4", f"the purely local {write} lost a conflict, but no write used its rows")


def _has_fault(evidence: Evidence, write: Write, kinds: frozenset[FaultKind]) -> bool:
    return evidence.has_unrecorded_faults or any(
        fault.kind in kinds and _overlaps(write, fault.start_time, fault.end_time)
        for fault in evidence.faults[write.origin]
    )


def _overlaps(write: Write, start_time: float, end_time: float) -> bool:
    sent_time, finished_time = write.get_interval()
    return max(sent_time, start_time) <= min(finished_time, end_time) + MAX_CLOCK_SKEW_SECONDS
