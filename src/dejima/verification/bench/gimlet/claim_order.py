"""Checks that each ordered claim took the first free vehicle of its zone, in some serial order.

A zone is a priority queue. A dispatcher's audit log gives the states of each vehicle, and the history gives
the interval in which each change took effect. The audit log's ids do not order the changes of two vehicles.

A vehicle is certainly free from the acknowledgement of the write that frees it until the next write that
takes it is sent. A claim has no position in a serial order if, at every moment of its own interval, a vehicle
that precedes its own is certainly free. Times are compared only within one shard.
"""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

from dejima.verification.bench.gimlet.assignments import DRIVER_BREAK
from dejima.verification.bench.gimlet.topology import Member
from dejima.verification.bench.history import Sample
from dejima.verification.bench.verification import ClusterReader, group_samples

_COLUMNS = (
    "vehicle_id, zone_id, CAST(extract(epoch FROM free_since) * 1000000 AS BIGINT) AS free_since, "
    "status = 'on_duty' AS is_on_duty, ride_id, duty_changes"
)
_FINAL_QUERY = f"SELECT vehicle_id AS id, {_COLUMNS} FROM vehicle"
_AUDIT_QUERY = (
    f"SELECT audit_id AS id, {_COLUMNS} "
    "FROM audit_log, jsonb_populate_record(CAST(NULL AS vehicle), new_row) WHERE table_name = 'vehicle'"
)


class VehicleState(NamedTuple):
    vehicle_id: int
    zone_id: int
    free_since: int
    is_on_duty: bool
    ride_id: int | None
    duty_changes: int

    @property
    def is_free(self) -> bool:
        return self.is_on_duty and self.ride_id is None


class FreePeriod(NamedTuple):
    """One stay of a vehicle in the queue of its zone."""

    sort_key: tuple[int, int]
    """(free_since, vehicle_id)."""
    start: Sample | None
    """The write that freed the vehicle, or None if it was free initially."""
    end: Sample | None
    """The write that took the vehicle, or None if it is still free."""


def check_claim_order(
    dispatcher: Member, reader: ClusterReader, commits: list[Sample], skipped_vehicle_ids: Container[int] = ()
) -> Iterator[str]:
    """`commits` are the committed steps of all rides and breaks, in the order of the history.

    Claims may pass over `skipped_vehicle_ids`, whose fleets were absent at some time.
    """
    final_states, changes = (
        [
            VehicleState(*row)
            for row in reader.read_rows(dispatcher.name, query).values()
            if row[0] not in skipped_vehicle_ids
        ]
        for query in (_FINAL_QUERY, _AUDIT_QUERY)
    )
    for message in check_vehicle_states(dispatcher.number, final_states, changes, commits):
        yield f"{dispatcher.name}: {message}"


def check_vehicle_states(
    dispatcher_number: int,
    final_states: list[VehicleState],
    changes: list[VehicleState],
    commits: list[Sample],
) -> Iterator[str]:
    """`changes` holds the state after each change, in order for each vehicle."""
    states: defaultdict[int, list[VehicleState]] = defaultdict(list)
    for state in changes:
        states[state.vehicle_id].append(state)
    writes = _WriteIndex(commits)
    zones: defaultdict[int, list[FreePeriod]] = defaultdict(list)
    for final_state in final_states:
        zones[final_state.zone_id] += _list_free_periods(states[final_state.vehicle_id], final_state, writes)
    for zone_id, periods in zones.items():
        periods.sort(key=attrgetter("sort_key"))
        shard_indexes = {period.end.shard_index for period in periods if period.end}
        claims = {
            claim.parameters["ride"]: claim
            for shard_index in sorted(shard_indexes)
            for claim in _find_misordered_claims(periods, dispatcher_number, shard_index)
        }
        for ride_id, claim in claims.items():
            yield (
                f"ride {ride_id} took vehicle {claim.parameters['vehicle']} "
                f"while one that had waited longer was free in zone {zone_id}"
            )


class _WriteIndex:
    def __init__(self, commits: list[Sample]) -> None:
        self._rides = group_samples(commits, lambda write: write.parameters["ride"])
        duty_changes = (write for write in commits if write.kind in DRIVER_BREAK)
        self._duty_changes = group_samples(duty_changes, lambda write: write.parameters["vehicle"])

    def find_write(self, old: VehicleState, new: VehicleState) -> Sample | None:
        """Return the write that changed `old` to `new`, or None if no client saw it commit."""
        if new.duty_changes != old.duty_changes:
            candidates = self._duty_changes[new.vehicle_id][old.duty_changes : new.duty_changes]
        elif new.ride_id is not None:
            candidates = self._rides[new.ride_id][:1]
        else:
            candidates = [
                step for step in self._rides[old.ride_id or 0] if step.kind in ("complete", "cancel")
            ]
        return next(iter(candidates), None)


def _list_free_periods(
    changes: list[VehicleState], final_state: VehicleState, writes: _WriteIndex
) -> Iterator[FreePeriod]:
    """Omit a period that an unknown write begins or ends. The checks of the final state report that write."""
    # Every vehicle is free initially, and the write that takes it keeps its `free_since`.
    old = (changes or [final_state])[0]._replace(is_on_duty=True, ride_id=None, duty_changes=0)
    start, is_start_known = None, True
    for new in changes:
        if old.is_free != new.is_free:
            write = writes.find_write(old, new)
            if new.is_free:
                start, is_start_known = write, write is not None
            elif write and is_start_known:
                yield FreePeriod((old.free_since, old.vehicle_id), start, write)
        old = new
    if old.is_free and is_start_known:
        yield FreePeriod((old.free_since, old.vehicle_id), start, None)


def _find_misordered_claims(
    periods: Iterable[FreePeriod], dispatcher_number: int, shard_index: int
) -> Iterator[Sample]:
    """`periods` must be sorted. A write of another shard may have taken effect at any time."""

    def get_bounds(write: Sample | None, default_time: float) -> tuple[float, float]:
        if write is None:
            return default_time, default_time
        is_comparable = write.shard_index == shard_index
        return (write.sent_time, write.finished_time) if is_comparable else (-math.inf, math.inf)

    preceded_times = _IntervalSet()
    for _, group in groupby(periods, attrgetter("sort_key")):
        free_intervals = []
        for _, start, end in group:
            earliest_start, latest_start = get_bounds(start, -math.inf)
            earliest_end, latest_end = get_bounds(end, math.inf)
            free_intervals.append((latest_start, earliest_end))
            is_claim = end and end.kind == "book" and end.parameters["dispatcher"] == dispatcher_number
            if (
                end
                and is_claim
                and preceded_times.contains_interval(max(earliest_start, earliest_end), latest_end)
            ):
                yield end
        for interval in free_intervals:
            preceded_times.add_interval(*interval)


class _IntervalSet:
    """A union of closed intervals."""

    def __init__(self) -> None:
        self._bounds: list[float] = []
        """The start and the end of each disjoint interval, ascending."""

    def add_interval(self, start: float, end: float) -> None:
        if start < end:
            first, last = bisect_left(self._bounds, start), bisect_right(self._bounds, end)
            self._bounds[first:last] = [start] * (first % 2 == 0) + [end] * (last % 2 == 0)

    def contains_interval(self, start: float, end: float) -> bool:
        index = bisect_right(self._bounds, start)
        return index % 2 == 1 and end <= self._bounds[index]
