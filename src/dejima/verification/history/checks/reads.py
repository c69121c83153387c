"""Checks that each read of a peer shows a prefix of its commits, and a recent enough one."""

from collections import defaultdict
from collections.abc import Iterator
from heapq import heapify, heappop, heappush

from dejima.model.transactions import Status
from dejima.verification.history.checksums import compute_prefix_checksums
from dejima.verification.history.faults.kinds import FaultKind
from dejima.verification.history.records import (
    FINAL_CLOCK,
    WARNING,
    Commit,
    Fault,
    Read,
    Violation,
    Write,
    have_overlap,
)

Bound = tuple[float, int, bool]
"""A time, the position that every later read must include, and whether an acknowledgement requires it."""
_DISK_LOSS_KINDS = (FaultKind.EMPTY_DISK, FaultKind.OLD_DISK)


def check_reads(
    peer: str, commits: list[Commit], writes: list[Write], reads: list[Read], faults: list[Fault]
) -> Iterator[Violation]:
    prefix_lengths: defaultdict[int, list[int]] = defaultdict(list)
    for length, checksum in enumerate(compute_prefix_checksums(commits)):
        prefix_lengths[checksum].append(length)
    positions = {commit.commit_id: commit.position for commit in reversed(commits)}
    bounds: defaultdict[str, list[Bound]] = defaultdict(list, {FINAL_CLOCK: [(-1.0, len(commits), True)]})
    for write in writes:
        if write.status is Status.COMMITTED:
            bounds[write.clock].append((write.finished_time, positions.get(write.commit_id, 0), True))
    for clock in {read.clock for read in reads}:
        clock_reads = sorted((read for read in reads if read.clock == clock), key=lambda read: read.sent_time)
        yield from _check_clock(peer, clock_reads, bounds[clock], prefix_lengths, faults)


def _check_clock(
    peer: str,
    reads: list[Read],
    bounds: list[Bound],
    prefix_lengths: dict[int, list[int]],
    faults: list[Fault],
) -> Iterator[Violation]:
    heapify(bounds)
    min_length, is_acknowledged = 0, False
    for read in reads:
        while bounds and bounds[0][0] < read.sent_time:
            min_length, is_acknowledged = max((min_length, is_acknowledged), heappop(bounds)[1:])
        lengths = prefix_lengths.get(read.checksum)
        if not lengths:
            yield Violation("P2", f"{read} shows no prefix of whole commits of {peer}")
        elif lengths[-1] >= min_length:
            length = next(length for length in lengths if length >= min_length)
            heappush(bounds, (read.finished_time, length, False))
        else:
            promise, cause = ("P1", "acknowledged") if is_acknowledged else ("P3", "read")
            yield Violation(
                WARNING if _may_be_stale(read, faults) else promise,
                f"{read} shows position={lengths[-1]} after position={min_length} was {cause}",
            )


def _may_be_stale(read: Read, faults: list[Fault]) -> bool:
    """Return whether `read` is of a standby's file, or of a database that a fault has replaced."""
    interval = read.unix_time, read.unix_time + read.finished_time - read.sent_time
    return read.may_be_standby or (
        not read.is_serving
        and any(
            fault.kind in _DISK_LOSS_KINDS and have_overlap(interval, (fault.start_time, fault.end_time))
            for fault in faults
        )
    )
