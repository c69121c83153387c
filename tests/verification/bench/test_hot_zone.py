"""The rates and the capacity of `--hot-zone-rate`, without a cluster."""

from collections import Counter
from contextlib import suppress

import pytest

from dejima.verification.bench.benchmarks import create_workload
from dejima.verification.bench.gimlet.hot_zone import HOT_ZONE_ID, HotZone
from dejima.verification.bench.gimlet.topology import create_region
from dejima.verification.bench.parameters import DatabaseKind, GimletParameters, Load, Profile
from dejima.verification.bench.workload import Shard, StreamBlockedError, StreamIdleError

PARAMETERS = GimletParameters(scale=0.05, profile=Profile.PRODUCTION, database=DatabaseKind.POSTGRESQL)
LOAD = Load(rate=1000, hot_zone_rate=500)


def generate_operations(shard, duration_seconds, is_committing):
    workload = create_workload(PARAMETERS, shard, 1, LOAD)
    arrival_rate = LOAD.rate * workload.operations_per_shared_write / shard.count
    for index in range(round(arrival_rate * duration_seconds)):
        with suppress(StreamIdleError) if is_committing else suppress(StreamIdleError, StreamBlockedError):
            operation = workload.create_operation(index, index / arrival_rate)
            if is_committing:
                if operation.lookup:
                    operation.parameters.update(vehicle=2, fleet=1, serving_fleet=1)
                workload.handle_commit(operation, index / arrival_rate)
            yield operation


@pytest.mark.parametrize("shard_count", [1, 2])
def test_shards_add_the_requested_bookings_and_their_later_steps(shard_count):
    operations = [
        operation
        for index in range(shard_count)
        for operation in generate_operations(Shard(index, shard_count), 10, is_committing=True)
    ]

    counts = Counter(operation.kind + operation.type_suffix for operation in operations)
    assert counts["book_hot_zone"] == pytest.approx(5000, rel=0.05)
    assert counts["hot"] == pytest.approx(10_000 / 6, rel=0.1)
    bookings = [operation.parameters for operation in operations if operation.type_suffix]
    assert {(booking["dispatcher"], booking["pickup"]) for booking in bookings} == {(1, HOT_ZONE_ID)}
    ride_ids = {booking["ride"] for booking in bookings}
    steps = Counter(
        operation.kind for operation in operations if operation.parameters.get("ride") in ride_ids
    )
    assert steps["cancel"] == pytest.approx(0.1 * steps["book"], rel=0.15)
    assert steps["complete"] == pytest.approx(0.9 * steps["book"], rel=0.05)


def test_open_rides_and_breaks_never_exceed_the_vehicles_of_the_zone():
    vehicle_ids = HotZone(create_region(PARAMETERS, 0), PARAMETERS.skew).exclusive_ids
    open_count = sum(
        (operation.parameters["dispatcher"], operation.parameters["pickup"]) == (1, HOT_ZONE_ID)
        if operation.kind == "book"
        else operation.kind == "off_duty" and operation.parameters["vehicle"] in vehicle_ids
        for operation in generate_operations(Shard(0, 1), 5, is_committing=False)
    )
    assert open_count == len(vehicle_ids)
