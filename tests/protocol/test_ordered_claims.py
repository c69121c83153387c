"""Bookings that each claim the vehicle that has waited longest."""

from random import Random
from unittest.mock import patch

import pytest

from dejima.config.model import RejectRule, Settings, Share
from dejima.engine.claims import runner as claim_runner
from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Status
from dejima.protocol.attempts import pipeline
from dejima.protocol.consensus.witness_messages import Promise
from dejima.protocol.links import LinkMonitor
from dejima.protocol.messages import Decision
from dejima.verification.simulation.network import Conditions
from tests.protocol.claim_runs import run_claim_seed
from tests.protocol.scenarios import SqlAction, create_rule_scenario

RIDES = "CREATE TABLE ride (id INTEGER PRIMARY KEY, value INTEGER);"
VEHICLES = """CREATE TABLE vehicle (id INTEGER PRIMARY KEY, free_since INTEGER, ride_id INTEGER);
INSERT INTO vehicle WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 100)
SELECT n, n / 3, NULL FROM s"""
CLAIM = """INSERT INTO ride VALUES (new.id, new.value);
UPDATE vehicle SET ride_id = new.id
WHERE id = (SELECT id FROM vehicle WHERE ride_id IS NULL ORDER BY free_since, id LIMIT 1)"""
ALL_RIDES = "SELECT id, value FROM ride"


def book_rides(gaps_seconds, reject_condition, job_types=None):
    """Check after each booking that the committed rides have exactly the first vehicles."""
    views = {name: f"{ALL_RIDES} WHERE value = {index}" for index, name in enumerate("abc")}
    claims = [Share(name, "entry", view, CLAIM) for name, view in views.items()]
    scenario = create_rule_scenario(
        None if job_types is None else Settings(coalescing=False),
        d=(RIDES + VEHICLES, *claims, Share("f", "entry", ALL_RIDES)),
        f=(RIDES, Share("f", "entry", ALL_RIDES, reject=(RejectRule(reject_condition, "no"),))),
        **{name: (RIDES, Share(name, "entry", view)) for name, view in views.items()},
    )
    scenario.cluster.network.conditions = Conditions(0.0025, 0.003, is_ordered=True)
    bookings = []

    def record_job(job, deliver):
        job_types.append(type(job))
        scenario.cluster.scheduler.schedule(0.003, deliver)

    if job_types is not None:
        scenario.nodes["d"].deliver_result = record_job
    for index, gap_seconds in enumerate([*gaps_seconds, 2.0]):
        action = SqlAction(f"INSERT INTO ride VALUES ({index}, {index % 3})")
        bookings.append(scenario.submit_transaction("abc"[index % 3], action))
        scenario.run_for(gap_seconds)
        taken = scenario.select_rows("d", "SELECT id FROM vehicle WHERE ride_id IS NOT NULL ORDER BY id")
        assert taken == [(number + 1,) for number in range(len(taken))]
    return scenario, [booking.status for booking in bookings]


def test_overlapping_claims_wait_for_no_lock():
    scenario, statuses = book_rides([0.005] * 59, "new.id < 0")

    assert statuses == [Status.COMMITTED] * 60
    assert scenario.get_counter("lock_waits") == 0


def test_wait_for_a_range_is_no_slow_vote():
    scenario, _ = book_rides([], "new.id < 0")
    decisions = scenario.hold_messages(Decision, receiver="d")
    bookings = []
    with (
        patch.object(pipeline, "MAX_PREDECESSOR_COUNT", 0),
        patch.object(LinkMonitor, "record_own_vote", autospec=True) as record_vote,
    ):
        for index in (3, 4):
            action = SqlAction(f"INSERT INTO ride VALUES ({index}, {index % 3})")
            bookings.append(scenario.submit_transaction("abc"[index % 3], action))
            scenario.run_for(0.04)
        scenario.release_messages(decisions)
        assert [scenario.wait_for_status(booking) for booking in bookings] == [Status.COMMITTED] * 2

    assert scenario.get_counter("lock_waits") > 0
    assert max(call.args[1] for call in record_vote.call_args_list) < 0.03


def test_overlapping_claims_need_no_second_trial():
    scenario, _ = book_rides([0.005] * 59, "new.id < 0")

    assert scenario.get_counter("stale_trials") == 0


@pytest.mark.parametrize("seed", range(3))
def test_claims_behind_undecided_claims_need_no_second_trial(seed):
    views = {name: f"{ALL_RIDES} WHERE value = {index}" for index, name in enumerate("abc")}
    scenario = create_rule_scenario(
        options={"seed": seed},
        d=(RIDES + VEHICLES, *(Share(name, "entry", view, CLAIM) for name, view in views.items())),
        **{name: (RIDES, Share(name, "entry", view)) for name, view in views.items()},
    )
    decisions, bookings = scenario.hold_messages(Decision, receiver="d"), []
    seals = scenario.hold_messages(Promise, sender="d")  # They would give d the held decisions.
    for index in range(9):
        action = SqlAction(f"INSERT INTO ride VALUES ({index}, {index % 3})")
        bookings.append(scenario.submit_transaction("abc"[index % 3], action))
        scenario.run_for(0.005)
    scenario.wait_until(lambda: len(scenario.list_messages(Decision, receiver="d")) > 0)
    assert scenario.select_rows("d", "SELECT id FROM ride") == []
    scenario.release_messages(decisions, seals)

    assert list(map(scenario.wait_for_status, bookings)) == [Status.COMMITTED] * 9
    assert scenario.get_counter("lock_waits") == scenario.get_counter("stale_trials") == 0


def test_backlog_of_claims_shares_database_jobs():
    job_types = []
    scenario, statuses = book_rides([0.0001] * 89, "new.id < 0", job_types)

    assert statuses == [Status.COMMITTED] * 90
    assert scenario.get_counter("claim_waits") > 0
    assert scenario.get_counter("aborted_attempts") == 0
    assert job_types.count(RunTrials) < 15


@pytest.mark.parametrize("seed", range(3))
def test_vehicle_of_a_rejected_claim_goes_to_the_next_one(seed):
    random = Random(seed)

    _, statuses = book_rides([random.expovariate(200) for _ in range(79)], "new.id % 8 = 3")

    assert statuses == [Status.REJECTED if index % 8 == 3 else Status.COMMITTED for index in range(80)]


@pytest.mark.parametrize("seed", range(12))
def test_random_claims_equal_serial_execution(seed):
    assert run_claim_seed(seed)["committed_attempts"] > 0


def test_random_claims_detect_a_trial_on_a_wrong_base(monkeypatch):
    monkeypatch.setattr(claim_runner, "have_conflict", lambda *_: False)

    def finds_wrong_state(seed):
        """A wrong base can also cause a false rejection, which is a different finding."""
        try:
            run_claim_seed(seed)
        except AssertionError as error:
            assert "differs after" in str(error) or "no serial state rejects" in str(error)
            return "differs after" in str(error)
        return False

    assert any(map(finds_wrong_state, range(40)))
