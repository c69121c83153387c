"""The retry of a range batch reuses exactly the steps whose results cannot have changed."""

from collections import Counter
from unittest.mock import Mock

import pytest

from dejima.engine.engine import Engine
from dejima.engine.interface import Step, TrialRequest
from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Status
from dejima.protocol.attempts.participant_state import Execution, Phase, StepCacheEntry
from dejima.protocol.attempts.step_cache import StepCache
from dejima.protocol.messages import Vote, VoteType
from dejima.protocol.sequencer.history import CommitHistory
from tests.protocol.scenarios import SqlAction
from tests.protocol.test_range_batches import (
    APPS,
    BOOK,
    book_rides,
    check_assignments,
    create_scenario,
    get_assignments,
    list_batch_deltas,
)

with_and_without_workers = pytest.mark.parametrize("worker_count", [0, 2])


def run_bookings(scenario, worker_count, ride_count):
    scenario.add_workers(worker_count)
    bookings = book_rides(scenario, range(ride_count))
    statuses = Counter(map(scenario.wait_for_status, bookings))
    assert statuses == {Status.COMMITTED: ride_count - 1, Status.REJECTED: 1}


@with_and_without_workers
def test_retry_after_a_rejection_reuses_the_other_steps(worker_count):
    scenario = create_scenario("new.value = 20")
    scenario.add_workers(worker_count)
    refusals = scenario.hold_messages(Vote, vote_type=VoteType.NO)
    bookings = book_rides(scenario, range(60))
    scenario.run_for(0.015)

    scenario.release_messages(refusals)

    assert Counter(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED: 59, Status.REJECTED: 1}
    assert scenario.get_counter("refused_range_batches") == 1
    assert scenario.get_counter("reused_steps") >= 20
    assert scenario.get_counter("stale_trials") == 0
    check_assignments(scenario, bookings)


@with_and_without_workers
def test_later_steps_run_again_if_the_substitute_takes_another_row(worker_count):
    """Ride 13 can take no vehicle before 13, so vehicle 8 must go to ride 9."""
    book_sql = BOOK.replace("AND value IS NULL", "AND value IS NULL AND (id >= 13 OR new.id < 13)")
    scenario = create_scenario("new.value = 8", book_sql=book_sql)

    run_bookings(scenario, worker_count, 14)

    scenario.heal_and_check()
    assert get_assignments(scenario).get(8) in (9, 10)
    assert list(get_assignments(scenario)) == [*range(12), 13]
    assert sorted(get_assignments(scenario).values()) == [*range(8), *range(9, 14)]


@with_and_without_workers
def test_later_steps_run_again_if_they_have_read_a_write_of_the_rejected_one(worker_count):
    """The putback of ride 10 stores how many of the rides 8 and 9 exist."""
    count_sql = "SELECT count(*) FROM ride WHERE id IN (8, 9)"
    book_sql = f"{BOOK}; UPDATE vehicle SET since = ({count_sql}) WHERE id = 150 AND new.id = 10"
    scenario = create_scenario("new.value = 8", book_sql=book_sql)

    run_bookings(scenario, worker_count, 14)

    assert scenario.select_rows("d", "SELECT since FROM vehicle WHERE id = 150") == [(1,)]
    scenario.heal_and_check()


@with_and_without_workers
def test_steps_run_again_after_a_commit_between_the_abort_and_the_retry(worker_count):
    scenario = create_scenario("new.value = 8")
    scenario.add_workers(worker_count)
    refusals = scenario.hold_messages(Vote, vote_type=VoteType.NO)
    bookings = book_rides(scenario, range(14))
    scenario.wait_until(lambda: refusals.packets)
    retries = scenario.hold_results("d", RunTrials, 1)
    scenario.release_messages(refusals)
    scenario.wait_until(lambda: retries)
    change = scenario.submit_transaction("d", SqlAction("UPDATE vehicle SET since = 500 WHERE id = 5"))
    assert scenario.wait_for_status(change) is Status.COMMITTED
    retries[0]()

    assert Counter(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED: 13, Status.REJECTED: 1}
    assert list(get_assignments(scenario)) == [vehicle for vehicle in range(14) if vehicle != 5]
    scenario.heal_and_check()


def test_cancellation_does_not_follow_the_claims_of_an_aborted_batch_in_their_retry():
    scenario = create_scenario("new.value = 8")
    assert scenario.wait_for_status(*book_rides(scenario, [0])) is Status.COMMITTED
    refusals = scenario.hold_messages(Vote, vote_type=VoteType.NO)
    bookings = book_rides(scenario, range(1, 30))
    scenario.run_for(0.02)
    cancellation = scenario.submit_transaction("a", SqlAction("DELETE FROM ride WHERE id = 0"))
    bookings += book_rides(scenario, range(30, 36))
    scenario.run_for(0.005)
    scenario.release_messages(refusals)

    assert scenario.wait_for_status(cancellation) is Status.COMMITTED
    for delta in list_batch_deltas(scenario, "a"):
        is_insertion = [delta.steps[index][0][2] is None for index in sorted(delta.steps)]
        assert is_insertion == sorted(is_insertion)
    check_assignments(scenario, bookings)


def test_later_steps_are_reused_if_the_rejected_claim_had_the_vehicle_of_a_cancellation():
    scenario = create_scenario("new.value = 4")
    assert scenario.wait_for_status(*book_rides(scenario, [0])) is Status.COMMITTED
    bookings = book_rides(scenario, range(1, 4))
    scenario.run_for(0.002)
    cancellation = scenario.submit_transaction("a", SqlAction("DELETE FROM ride WHERE id = 0"))
    bookings += book_rides(scenario, range(4, 14))

    assert scenario.wait_for_status(cancellation) is Status.COMMITTED
    check_assignments(scenario, bookings)
    assert bookings[3].status is Status.REJECTED
    assert scenario.get_counter("reused_steps") >= 5


def run_claims(engine, entries, predecessors=(), position=0, snapshot_position=0):
    """Return the first trial of a batch that books the rides which are the keys of `entries`.

    The batch starts at `position`, and the database runs its trials at `snapshot_position`.
    """
    steps = [
        Step(incoming=[(APPS[ride % 3], [("entry", (ride,), None, (ride, 0, 0))])], records_locks=True)
        for ride in entries
    ]
    skipped_base = [operation for each in predecessors for operation in each.execution.operations]
    request = TrialRequest(steps, excluded_keys=set(), skipped_base=skipped_base)
    cache = StepCache(engine, list(entries.values()), predecessors, 0, position)

    def run_all_steps():
        return (yield request)

    for evaluation in (cache.combine_steps(request), cache.run_request(run_all_steps(), request)):
        with pytest.raises(StopIteration) as end:
            trial = None
            while True:
                [trial] = engine.run_trials([evaluation.send(trial)])
                trial.snapshot_position = snapshot_position
        if end.value.value:
            return end.value.value


def list_claimed_vehicles(trial):
    return [old[0] for step in trial.steps for table, old, _ in step.operations if table == "vehicle"]


def test_commit_within_the_snapshot_of_a_step_does_not_replace_a_removed_claim():
    """Ride 0 has taken vehicle 0 and was canceled. Ride 2 then took that vehicle, and has timed out."""
    engine = create_scenario().nodes["d"].database.storage.adapter
    entries = {ride: StepCacheEntry() for ride in range(4)}
    [result] = run_claims(engine, {0: entries[0]}).steps
    predecessor = Mock(phase=Phase.PREPARED, execution=Execution({0: result}, result.operations))
    run_claims(engine, {1: entries[1]}, [predecessor])
    predecessor.phase = Phase.APPLIED
    assert list_claimed_vehicles(run_claims(engine, {2: entries[2], 3: entries[3]})) == [0, 1]

    retry = run_claims(engine, {3: entries[3], 1: entries[1]})

    assert list_claimed_vehicles(retry) == [0, 1]


def test_reused_claim_is_validated_from_before_the_commit_of_the_predecessor_that_it_skipped():
    """The commits 1 and 2 are that of ride 0 and its cancellation, so vehicle 0 is free again."""
    engine, entry = create_scenario().nodes["d"].database.storage.adapter, StepCacheEntry()
    [result] = run_claims(engine, {0: StepCacheEntry()}).steps
    predecessor = Mock(phase=Phase.PREPARED, execution=Execution({0: result}, result.operations))
    run_claims(engine, {1: entry}, [predecessor], snapshot_position=2)
    predecessor.phase = Phase.APPLIED

    retry = run_claims(engine, {1: entry}, position=2, snapshot_position=2)

    assert (list_claimed_vehicles(retry), retry.snapshot_position) == ([1], 0)


def test_substitute_is_validated_from_the_snapshot_of_the_reused_claim_that_it_skipped():
    engine = create_scenario().nodes["d"].database.storage.adapter
    entries = {ride: StepCacheEntry() for ride in range(2)}
    run_claims(engine, {0: entries[0]}, position=1, snapshot_position=1)

    assert list_claimed_vehicles(run_claims(engine, entries, position=2, snapshot_position=2)) == [0, 1]

    assert entries[1].cached.trial.snapshot_position == 1


@pytest.mark.parametrize(
    ("owner", "method", "result", "run_schedule"),
    [
        (
            Engine,
            "lock_replaced_operations",
            {},
            test_later_steps_run_again_if_the_substitute_takes_another_row,
        ),
        (
            Engine,
            "lock_replaced_operations",
            {},
            test_later_steps_run_again_if_they_have_read_a_write_of_the_rejected_one,
        ),
        (
            CommitHistory,
            "is_stale",
            False,
            test_steps_run_again_after_a_commit_between_the_abort_and_the_retry,
        ),
    ],
)
def test_schedule_detects_a_missing_validation(owner, method, result, run_schedule, monkeypatch):
    monkeypatch.setattr(owner, method, lambda *_: result)
    with pytest.raises(AssertionError):
        run_schedule(0)
