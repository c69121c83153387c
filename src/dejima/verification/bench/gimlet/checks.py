"""Compares the final state of the Gimlet alliance with what its clients were told.

The checks read one copy of each shared row. Comparing the copies is a separate step.
"""

import math
from bisect import bisect, insort
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from itertools import pairwise

from dejima.model.transactions import Status
from dejima.verification.bench.gimlet.alliance import get_tariff_group_name
from dejima.verification.bench.gimlet.assignments import is_zone_barred
from dejima.verification.bench.gimlet.claim_order import check_claim_order
from dejima.verification.bench.gimlet.templates import get_statements
from dejima.verification.bench.gimlet.topology import (
    INITIAL_FARE_CENTS,
    Region,
    create_regions,
    get_min_new_ride_id,
    has_ordered_claims,
)
from dejima.verification.bench.history import Sample
from dejima.verification.bench.parameters import GimletParameters, Profile
from dejima.verification.bench.serial_order import check_serial_order
from dejima.verification.bench.verification import (
    ClusterReader,
    Rows,
    compare_rows,
    group_samples,
    select_committed,
)

RIDE_STATUSES = {
    "book": "booked",
    "accept": "accepted",
    "pick_up": "picked_up",
    "complete": "completed",
    "cancel": "cancelled",
}
RELEASING_KINDS = ("complete", "cancel", "on_duty")

Assignment = list[Sample]
"""The committed steps of one ride or one driver's break, in order."""


def check_writes(
    parameters: GimletParameters,
    reader: ClusterReader,
    writes: list[Sample],
    region_index: int | None,
    faulty_nodes: Collection[str] = (),
) -> Iterator[str]:
    regions = create_regions(parameters, region_index)
    steps = [write for write in select_committed(writes) if "ride" in write.parameters]
    assignments = list(group_samples(steps, lambda step: step.parameters["ride"]).values())
    is_production = parameters.profile is Profile.PRODUCTION
    if is_production:
        yield from check_exclusive_claims([steps for steps in assignments if steps[0].kind == "book"])
        yield from check_breaks(assignments)
        skipped_ids = _list_skipped_vehicles(
            regions, faulty_nodes if parameters.suspension_timeout_seconds else ()
        )
        for dispatcher in (member for region in regions for member in region.dispatchers):
            if has_ordered_claims(dispatcher):
                yield from check_claim_order(dispatcher, reader, steps, skipped_ids)
    else:
        yield from check_exclusive_claims(assignments)
    yield from _check_rides(regions, reader, assignments, get_min_new_ride_id(parameters))
    yield from _check_vehicles(regions, reader, assignments, is_production)
    if parameters.sql_fraction:
        yield from _check_notes(reader, writes)
    streams = group_samples(writes, lambda write: (write.kind, write.origin))
    for region in regions:
        hot_writes = [write for member in region.hot_links for write in streams["hot", member.name]]
        yield from _check_hot_rows(region, reader, hot_writes, parameters.airport_capacity)
        tariff_changes = [write for app in region.apps for write in streams["tariff", app.name]]
        origin, table = region.apps[0].name, f"{get_tariff_group_name(region)}_tariff"
        query = f"SELECT zone_id AS id, base_fare_cents - {INITIAL_FARE_CENTS} AS total FROM {table}"
        yield from _check_totals(reader.read_rows(origin, query), tariff_changes, f"{origin} {table}")
        members = (*region.apps, *region.fleets)
        queries = [(member.name, get_statements(member.schema, "audit")[0]) for member in members]
        for (peer, _), rows in zip(queries, reader.read_concurrently(queries), strict=True):
            yield from _check_totals(rows, streams["local", peer], f"{peer} private balance")


def _list_skipped_vehicles(regions: list[Region], faulty_nodes: Collection[str]) -> set[int]:
    """A fault of a dispatcher's own links can make each of its fleets absent there."""
    return {
        vehicle_id
        for region in regions
        for fleet in region.fleets
        if any(member.name in faulty_nodes for member in (fleet, *fleet.dispatchers))
        for vehicle_id in fleet.vehicle_ids
    }


def check_exclusive_claims(assignments: list[Assignment]) -> Iterator[str]:
    """Yield each pair of assignments that certainly held one vehicle at the same time."""
    intervals = sorted(
        (
            (steps[0].shard_index, steps[0].parameters["vehicle"]),
            steps[0].finished_time,
            steps[-1].sent_time if steps[-1].kind in RELEASING_KINDS else math.inf,
            steps[0].parameters["ride"],
        )
        for steps in assignments
    )
    for (vehicle, _, release_time, ride_id), (next_vehicle, claim_time, _, next_ride_id) in pairwise(
        intervals
    ):
        if vehicle == next_vehicle and claim_time < release_time:
            yield f"vehicle {vehicle[1]} was assigned to {ride_id} and {next_ride_id} at the same time"


def check_breaks(assignments: list[Assignment]) -> Iterator[str]:
    """Yield each ride whose vehicle was certainly off duty during the whole booking."""
    breaks: defaultdict[tuple[int, int], list[tuple[float, float]]] = defaultdict(list)
    for first, *later in assignments:
        if first.kind == "off_duty":
            end_time = later[0].sent_time if later else math.inf
            insort(breaks[first.shard_index, first.parameters["vehicle"]], (first.finished_time, end_time))
    for booking, *_ in assignments:
        vehicle_id = booking.parameters["vehicle"]
        intervals = breaks[booking.shard_index, vehicle_id]
        index = bisect(intervals, (booking.sent_time, 0.0))
        if index and booking.finished_time < intervals[index - 1][1]:
            yield f"vehicle {vehicle_id} was assigned to {booking.parameters['ride']} while it was off duty"


def _check_notes(reader: ClusterReader, writes: list[Sample]) -> Iterator[str]:
    """Check that the private insert of an interactive transaction is present exactly if it committed."""
    interactive_writes = (write for write in writes if "note" in write.parameters)
    groups = group_samples(interactive_writes, lambda write: write.origin)
    results = reader.read_concurrently([(each, "SELECT note_id AS id FROM activity_note") for each in groups])
    for (origin, samples), notes in zip(groups.items(), results, strict=True):
        for write in samples:
            if (is_present := write.parameters["note"] in notes) != (write.status is Status.COMMITTED):
                yield f"{origin}: {write.kind} {write.parameters} was {write.status}; note {is_present=}"


def _check_rides(
    regions: list[Region], reader: ClusterReader, assignments: list[Assignment], min_ride_id: int
) -> Iterator[str]:
    expected: Rows = {}
    for steps in assignments:
        if steps[0].kind == "book":
            booking = steps[0].parameters
            expected[booking["ride"]] = (booking["vehicle"], RIDE_STATUSES[steps[-1].kind], len(steps))
            if is_zone_barred(booking):
                yield f"ride {booking['ride']} committed although its fleet bars zone={booking['dropoff']}"
    query = "SELECT ride_id AS id, vehicle_id, status, version FROM ride"
    actual = _read_dispatchers(regions, reader, query, min_ride_id)
    yield from compare_rows("ride (vehicle_id, status, version)", actual, expected)


def _check_vehicles(
    regions: list[Region], reader: ClusterReader, assignments: list[Assignment], is_production: bool
) -> Iterator[str]:
    duty_changes: Counter[int] = Counter()
    ride_ids = {}
    for steps in assignments:
        vehicle_id = steps[0].parameters["vehicle"]
        if steps[0].kind != "book":
            duty_changes[vehicle_id] += len(steps)
        elif steps[-1].kind not in RELEASING_KINDS:
            ride_ids[vehicle_id] = steps[0].parameters["ride"]

    def get_status(vehicle_id: int) -> str:
        if duty_changes[vehicle_id] % 2:
            return "off_duty"
        return "on_duty" if is_production else "booked" if vehicle_id in ride_ids else "free"

    expected = {
        vehicle_id: (get_status(vehicle_id), ride_ids.get(vehicle_id), duty_changes[vehicle_id])
        for vehicle_id in range(
            regions[0].fleets[0].vehicle_ids.start, regions[-1].fleets[-1].vehicle_ids.stop
        )
    }
    actual = _read_dispatchers(
        regions, reader, "SELECT vehicle_id AS id, status, ride_id, duty_changes FROM vehicle"
    )
    yield from compare_rows("vehicle (status, ride_id, duty_changes)", actual, expected)


def _read_dispatchers(regions: list[Region], reader: ClusterReader, query: str, min_id: int = 0) -> Rows:
    rows: Rows = {}
    for region in regions:
        for dispatcher in region.dispatchers:
            rows |= reader.read_rows(dispatcher.name, query, min_id)
    return rows


def _check_hot_rows(
    region: Region, reader: ClusterReader, writes: list[Sample], capacity: int
) -> Iterator[str]:
    rows = reader.read_rows(
        region.airport.name, "SELECT rank_id AS id, call_count, passengers FROM rank_state"
    )
    updates = group_samples(writes, lambda write: write.parameters["id"])
    for key in rows.keys() | updates.keys():
        yield from check_serial_order(
            f"{region.airport.name} row {key}", updates[key], rows.get(key), capacity
        )


def _check_totals(rows: Rows, writes: list[Sample], label: str) -> Iterator[str]:
    """Check that each `total` of `rows` is the sum of the random amounts that were committed to its row."""
    totals: Counter[int] = Counter()
    for write in select_committed(writes):
        totals[write.parameters["id"]] += write.parameters["amount"]
    actual = {key: row for key, row in rows.items() if row != (0,)}
    yield from compare_rows(label, actual, {key: (total,) for key, total in totals.items()})
