"""The generated alliance and the mix of operations have the documented shape."""

import tomllib
from collections import Counter, defaultdict, deque

import pytest

from dejima.config.alliance import load_alliance
from dejima.verification.bench.benchmarks import create_workload, generate_directory, list_increments
from dejima.verification.bench.gimlet.assignments import (
    CANCELLED_RIDE,
    COMPLETED_RIDE,
    MEAN_RIDE_STEP_COUNT,
    is_zone_barred,
)
from dejima.verification.bench.gimlet.templates import TAKEN_MESSAGE
from dejima.verification.bench.gimlet.topology import VehicleZones
from dejima.verification.bench.history import Sample
from dejima.verification.bench.parameters import ChainParameters, DatabaseKind, GimletParameters, Profile
from dejima.verification.bench.workload import Shard, sample_operations


def commit_operations(workload, operation_count):
    operations = []
    for index in range(operation_count):
        operations.append(workload.create_operation(index, now=index / 7001))
        workload.handle_commit(operations[-1], now=index / 7001)
    return operations


def test_first_of_twenty_shards_can_book_vehicles():
    """Every twentieth vehicle has two dispatchers, and the clients book only the others."""
    parameters = GimletParameters(scale=0.01, profile=Profile.PRODUCTION, database=DatabaseKind.POSTGRESQL)
    workload = create_workload(parameters, Shard(0, 20), seed=1)
    operations = [workload.create_operation(index, now=0.0) for index in range(20)]

    assert "book" in {operation.kind for operation in operations}


def test_alliance_has_73_peers_in_overlapping_groups(tmp_path):
    generate_directory(GimletParameters(scale=0.01), tmp_path)
    alliance = load_alliance(tmp_path)

    roles = Counter(name.partition("_")[0] for name in alliance.peers)
    assert roles == {"app": 8, "dispatcher": 4, "airport": 1, "fleet": 60}
    for name in (f"fleet_{number}" for number in range(1, 61)):
        pairs = [group.members for group in alliance.get_groups(name).values() if len(group.members) == 2]
        counterparts = Counter(
            member.partition("_")[0] for pair in pairs for member in pair if member != name
        )
        assert counterparts == {"dispatcher": 2, "fleet": 2}


def test_mix_has_the_peak_rates_and_participant_counts():
    operations = commit_operations(create_workload(GimletParameters(scale=0.01), Shard(0, 1), seed=1), 70_010)

    streams = {"off_duty": "status", "on_duty": "status"}
    streams |= dict.fromkeys(["book", "accept", "pick_up", "complete", "cancel"], "ride")
    route_lengths = defaultdict(list)
    for operation in operations:
        route_lengths[streams.get(operation.kind, operation.kind)].append(len(operation.route))
    expected_lengths = {
        "ride": {3, 4, 5},
        "status": {2, 3},
        "hot": {19},
        "tariff": {68},
        "read": {1},
        "local": {1},
    }
    assert {stream: set(lengths) for stream, lengths in route_lengths.items()} == expected_lengths
    for stream, rate in {"ride": 2250, "status": 250, "hot": 500, "read": 3000, "local": 1000}.items():
        assert len(route_lengths[stream]) / 10 == pytest.approx(rate, rel=0.06)
    bookings = [operation.parameters for operation in operations if operation.kind == "book"]
    partner_count = sum(booking["fleet"] != booking["serving_fleet"] for booking in bookings)
    assert partner_count / len(bookings) == pytest.approx(0.2, abs=0.02)
    assert sum(map(is_zone_barred, bookings)) / len(bookings) == pytest.approx(0.01, abs=0.005)


def test_shards_divide_the_vehicles_of_all_regions():
    parameters = GimletParameters(scale=0.0001, fleet_count=4, region_count=3)
    vehicle_ids = []
    for index in range(4):
        operations = sample_operations(create_workload(parameters, Shard(index, 4), seed=1), 2000)
        vehicle_ids += {
            operation.parameters["vehicle"] for operation in operations if operation.kind == "book"
        }
    assert sorted(vehicle_ids) == list(range(1, 61))


def test_refused_booking_needs_a_second_dispatcher_only_in_a_zone_with_a_vehicle_of_both():
    parameters = GimletParameters(
        scale=0.001,
        dispatcher_count=2,
        fleet_count=4,
        profile=Profile.PRODUCTION,
        database=DatabaseKind.POSTGRESQL,
    )
    workload, needs_both_by_zone = create_workload(parameters, Shard(0, 1), seed=1), {}
    for index in range(2000):
        if (operation := workload.create_operation(index, now=0.0)).kind == "book":
            operation.route += (f"dispatcher_{3 - operation.parameters['dispatcher']}",)
            workload.handle_refusal(operation, "unreachable", now=0.0)
            sample = Sample(
                "book", operation.latency_class, operation.route[0], 0, 0, operation.parameters, 0, 0
            )
            [increment] = list_increments(parameters, sample, operation.route)
            needs_both_by_zone[operation.parameters["pickup"]] = len(increment.peers) == 3

    zones = VehicleZones(parameters.skew)
    dual_zones = {zones.get_zone(vehicle_id) for vehicle_id in range(1, 201) if vehicle_id % 20 < 2}
    assert needs_both_by_zone == {zone: zone in dual_zones for zone in needs_both_by_zone}
    assert set(needs_both_by_zone.values()) == {False, True}


def test_rejection_of_an_uncontested_booking_is_unwarranted():
    workload = create_workload(GimletParameters(scale=0.01), Shard(0, 1), seed=1)
    while (operation := workload.create_operation(0, now=0.0)).kind != "book":
        workload.handle_commit(operation, now=0.0)
    assert not workload.handle_refusal(operation, TAKEN_MESSAGE, now=0.0)


@pytest.mark.parametrize(
    ("parameters", "expected_peers"),
    [
        (
            GimletParameters(scale=0.01, http_worker_count=2),
            [*(f"app_{number}" for number in range(1, 9)), "fleet_1", "fleet_2", "fleet_3"],
        ),
        (ChainParameters(http_worker_count=2), ["origin_1", "origin_2"]),
        (ChainParameters(), []),
    ],
)
def test_only_busy_origins_get_http_workers(tmp_path, parameters, expected_peers):
    generate_directory(parameters, tmp_path)
    peers = {file.parent.name: tomllib.loads(file.read_text()) for file in tmp_path.glob("peers/*/peer.toml")}
    worker_counts = {name: peer["http_workers"] for name, peer in peers.items() if "http_workers" in peer}
    assert worker_counts == dict.fromkeys(expected_peers, 2)


def test_share_of_bookings_does_not_follow_a_stall():
    workload = create_workload(GimletParameters(scale=0.04), Shard(0, 1), 0)
    open_operations, ride_kinds = deque(), defaultdict(list)
    for now in (index / 7000 for index in range(-28_000, 21_000)):
        while open_operations and open_operations[0][0] <= now and not 1 <= now < 1.3:
            workload.handle_commit(open_operations.popleft()[1], now)
        operation = workload.create_operation(0, now)
        open_operations.append((now + 0.07, operation))
        if now >= 0 and operation.kind in {*COMPLETED_RIDE, *CANCELLED_RIDE}:
            ride_kinds[now // 0.25].append(operation.kind)

    shares = [MEAN_RIDE_STEP_COUNT * kinds.count("book") / len(kinds) for kinds in ride_kinds.values()]
    assert shares == [pytest.approx(1, abs=0.3)] * 12
    assert sum(shares) / 12 == pytest.approx(1, abs=0.05)
