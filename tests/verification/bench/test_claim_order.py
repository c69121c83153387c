"""The check of ordered claims accepts the histories of a priority queue, and finds a skipped vehicle."""

from random import Random

import pytest

from dejima.model.transactions import Status
from dejima.verification.bench.gimlet.claim_order import VehicleState, check_vehicle_states
from dejima.verification.bench.history import Sample
from dejima.verification.bench.workload import LatencyClass


class Zone:
    """Records the audit log and the history of one zone, whose vehicles initially wait in id order."""

    def __init__(self, vehicle_count=3):
        self.states = {key: VehicleState(key, 0, key, True, None, 0) for key in range(1, vehicle_count + 1)}
        self.changes, self.commits = [], []

    def commit_write(self, kind, vehicle_id, sent_time, finished_time, dispatcher=1, shard_index=0):
        old, ride_id = self.states[vehicle_id], len(self.commits) + 1
        if kind == "book":
            new = old._replace(ride_id=ride_id)
        elif kind in ("off_duty", "on_duty"):
            new = old._replace(is_on_duty=kind == "on_duty", duty_changes=old.duty_changes + 1)
        else:
            free_since = old.free_since if kind == "cancel" else 100 + ride_id
            new, ride_id = old._replace(ride_id=None, free_since=free_since), old.ride_id
        self.states[vehicle_id] = new
        self.changes.append(new)
        parameters = {"ride": ride_id, "vehicle": vehicle_id, "dispatcher": dispatcher}
        times = (sent_time, sent_time, finished_time)
        self.commits.append(
            Sample(kind, LatencyClass.STANDARD, "app_1", shard_index, 0, parameters, *times, Status.COMMITTED)
        )

    def list_violations(self):
        return list(check_vehicle_states(1, list(self.states.values()), self.changes, self.commits))


@pytest.mark.parametrize(
    ("writes", "expected_ride_ids"),
    [
        pytest.param([("book", 1, 0, 1), ("book", 2, 2, 3)], [], id="in_order"),
        pytest.param([("book", 2, 0, 1)], [1], id="first_vehicle_never_taken"),
        pytest.param([("book", 2, 0, 1), ("book", 1, 2, 3)], [1], id="first_vehicle_taken_later"),
        pytest.param([("book", 2, 0, 2), ("book", 1, 1, 3)], [], id="concurrent_claims"),
        pytest.param([("book", 2, 0, 1), ("book", 1, 2, 3, 1, 1)], [], id="clocks_of_two_shards"),
        pytest.param([("book", 2, 0, 1, 2)], [], id="claim_of_another_dispatcher"),
        pytest.param([("book", 1, 0, 1), ("cancel", 1, 2, 3), ("book", 2, 4, 5)], [3], id="after_cancel"),
        pytest.param([("book", 1, 0, 1), ("cancel", 1, 2, 5), ("book", 2, 4, 6)], [], id="during_cancel"),
        pytest.param([("book", 1, 0, 1), ("complete", 1, 2, 3), ("book", 2, 4, 5)], [], id="after_complete"),
        pytest.param([("book", 1, 0, 1), ("complete", 1, 2, 3), ("book", 1, 4, 5)], [3], id="last_vehicle"),
        pytest.param([("off_duty", 1, 0, 1), ("book", 2, 2, 3), ("on_duty", 1, 4, 5)], [], id="during_break"),
        pytest.param([("off_duty", 1, 0, 1), ("on_duty", 1, 2, 3), ("book", 2, 4, 5)], [3], id="after_break"),
        pytest.param(
            [("book", 1, 0, 1), ("book", 3, 2, 7), ("cancel", 1, 3, 4), ("off_duty", 2, 5, 6)],
            [2],
            id="two_vehicles_cover_the_claim_together",
        ),
    ],
)
def test_claim_is_reported_exactly_if_no_serial_order_explains_it(writes, expected_ride_ids):
    zone = Zone()
    for write in writes:
        zone.commit_write(*write)
    assert [int(message.split()[1]) for message in zone.list_violations()] == expected_ride_ids


def simulate_zone(seed, skipping_time=None):
    """Run overlapping writes on a correct queue. One claim after `skipping_time` takes the last vehicle."""
    zone, random = Zone(vehicle_count=40), Random(seed)
    for now in range(2000):
        state = random.choice(list(zone.states.values()))
        free_keys = sorted(
            (each.free_since, each.vehicle_id) for each in zone.states.values() if each.is_free
        )
        kind, vehicle_id = "on_duty", state.vehicle_id
        if len(free_keys) > 20:
            is_skipping = skipping_time is not None and now >= skipping_time
            kind, vehicle_id = "book", free_keys[-1 if is_skipping else 0][1]
            skipping_time = None if is_skipping else skipping_time
        elif state.ride_id:
            kind = random.choice(["cancel", "complete", "complete"])
        elif state.is_on_duty:
            kind = "off_duty"
        zone.commit_write(kind, vehicle_id, now - random.uniform(0, 5), now + random.uniform(0, 5))
    return zone


@pytest.mark.parametrize("seed", range(3))
def test_one_skipping_claim_is_found_among_overlapping_writes(seed):
    assert simulate_zone(seed).list_violations() == []
    assert len(simulate_zone(seed, skipping_time=1000).list_violations()) == 1
