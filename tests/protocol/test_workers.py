"""A peer whose workers evaluate attempts. Their loss, pause or replacement costs only time."""

from collections import Counter
from functools import partial
from itertools import count

import pytest

from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Status
from dejima.protocol.messages import Decision, Vote, VoteType
from dejima.protocol.workers import channel_messages as channel
from dejima.protocol.workers import sequencer, slot_table
from dejima.verification.simulation import overload, reconfiguration, run
from dejima.verification.simulation.actions import AnnotateItem, CopyItem, UpdateItem
from dejima.verification.simulation.standbys import run as standby_run
from tests.protocol import test_range_batches as range_batches
from tests.protocol.batch_runs import run_batch_seed
from tests.protocol.claim_runs import run_claim_seed
from tests.protocol.scenarios import LayoutScenario, SqlAction


def create_scenario(topology="ab bc", worker_count=2):
    scenario = LayoutScenario(topology)
    scenario.add_workers(worker_count)
    return scenario


def get_pool(scenario, name="b"):
    return scenario.cluster.worker_pools[scenario.nodes[name]]


def record_channels(scenario, name="b"):
    """Return a list that receives (worker, request or notice) for all that the channels of a peer carry."""
    entries = []

    def record_batch(worker, batch):
        contents = batch.requests if isinstance(batch, channel.RequestBatch) else batch.notices
        entries.extend((worker, each) for each in contents)

    for worker in get_pool(scenario, name).workers.values():
        for each in (worker.requests, worker.notices):
            each.observers.append(partial(record_batch, worker))
    return entries


def wait_for_entry(scenario, entries, entry_type):
    """Run until a channel carries an `entry_type`, and return its worker."""
    scenario.wait_until(lambda: any(type(each) is entry_type for _, each in entries))
    return next(worker for worker, each in entries if type(each) is entry_type)


def crash_worker(pool, worker):
    pool.crash_worker(worker, detection_delay=0.0)


def detach_running_worker(pool, worker):
    pool.detach_worker(worker, exit_delay=1.0)


def drain_workers(pool, worker):
    pool.resize_pool(0)


LOSSES = [crash_worker, detach_running_worker, drain_workers]


def test_attempt_without_a_conflict_needs_one_lock_request_and_one_prepare_request():
    scenario = create_scenario()
    entries = record_channels(scenario)

    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.COMMITTED

    counts = Counter(type(each) for _, each in entries)
    assert counts[channel.Open] == counts[channel.Lock] == counts[channel.Prepare] == 1
    assert not counts[channel.Assigned]
    scenario.heal_and_check()


@pytest.mark.parametrize("lose_worker", LOSSES)
def test_write_commits_once_if_its_worker_is_lost_after_any_batch(lose_worker):
    scenario = create_scenario(worker_count=1)
    pool, adopted_counts = get_pool(scenario), []
    for entry_count in count(1):
        worker, entries = pool.workers[1], record_channels(scenario)
        write = scenario.submit_transaction("a", UpdateItem(0))
        scenario.wait_until(lambda: len(entries) >= entry_count or not write.open_request_count)  # noqa: B023
        if not write.open_request_count:
            break
        lose_worker(pool, worker)
        assert scenario.wait_for_status(write) is Status.COMMITTED
        adopted_counts.append(scenario.get_counter("adopted_attempts"))
        scenario.wait_until(lambda: worker not in pool.workers.values())  # noqa: B023
        pool.resize_pool(1)
        scenario.wait_until(pool.has_all_slots)

    assert len(adopted_counts) >= 5
    assert (adopted_counts[-1] == 0) == (lose_worker is drain_workers)
    scenario.heal_and_check()


@pytest.mark.parametrize("lose_worker", LOSSES[:2])
@pytest.mark.parametrize("entry_type", [channel.Durable, channel.Propose, channel.Committed, channel.Applied])
def test_claims_commit_once_if_the_worker_of_their_range_is_lost(entry_type, lose_worker):
    scenario = range_batches.create_scenario("new.value % 7 = 3")
    scenario.add_workers(2)
    entries, pool = record_channels(scenario, "d"), get_pool(scenario, "d")
    for ride_id in range(24):
        booking = range_batches.create_booking(ride_id)
        submit = partial(scenario.submit_transaction, range_batches.APPS[ride_id % 3], booking)
        scenario.cluster.scheduler.schedule(ride_id * 0.002, submit)

    lose_worker(pool, wait_for_entry(scenario, entries, entry_type))

    scenario.run_for(0.1)
    bookings = list(scenario.clients.transactions.values())
    statuses = Counter(map(scenario.wait_for_status, bookings))
    assert statuses == {Status.COMMITTED: 21, Status.REJECTED: 3}
    range_batches.check_assignments(scenario, bookings)


@pytest.mark.parametrize("cancelled_ride", range(3))
def test_cancellation_during_the_trial_of_a_batch_moves_to_its_worker(cancelled_ride):
    scenario = range_batches.create_scenario()
    scenario.add_workers(3)
    list(map(scenario.wait_for_status, range_batches.book_rides(scenario, range(10))))
    bookings = range_batches.book_rides(scenario, range(10, 50))
    deliveries = scenario.hold_results("d", RunTrials, 1)
    scenario.wait_until(lambda: deliveries)
    scenario.run_for(0.04)  # The earlier batches are applied, so none holds a lock.
    lock_wait_count = scenario.get_counter("lock_waits")
    action = SqlAction(f"DELETE FROM ride WHERE id = {cancelled_ride}")
    cancellation = scenario.submit_transaction(range_batches.APPS[cancelled_ride], action)
    scenario.run_for(0.005)
    deliveries[0]()

    assert scenario.wait_for_status(cancellation) is Status.COMMITTED
    assert cancellation.replies[-1].outcome.transaction_id.startswith("d")
    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}
    assert scenario.get_counter("lock_waits") == lock_wait_count
    scenario.heal_and_check()


def test_claims_equal_serial_execution_while_slots_move(monkeypatch):
    monkeypatch.setattr(slot_table, "MIN_BUSY_LOAD", 1)
    monkeypatch.setattr(sequencer, "BALANCE_INTERVAL_SECONDS", 0.005)
    assert sum(run_claim_seed(seed, has_workers=True)["slot_rebalances"] for seed in range(3))


def test_vote_of_a_worker_survives_a_power_loss_right_after_it_is_sent():
    scenario = create_scenario("ab")
    scenario.nodes["b"].max_sync_delay = 0.01
    write = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote, sender="b")
    scenario.nodes["b"].crash()
    scenario.wait_until(lambda: scenario.get_values("a") == [1])

    scenario.nodes["b"].start()

    assert scenario.wait_for_status(write) is Status.COMMITTED
    assert scenario.get_values("ab") == [1, 1]
    scenario.heal_and_check()


def test_vote_of_a_lost_worker_still_commits():
    scenario = create_scenario("ab")
    entries, decisions = record_channels(scenario), scenario.hold_messages(Decision)
    write = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_until(lambda: decisions.packets)

    crash_worker(get_pool(scenario), wait_for_entry(scenario, entries, channel.Durable))
    scenario.run_for(0.01)
    scenario.release_messages(decisions)

    assert scenario.wait_for_status(write) is Status.COMMITTED
    assert scenario.get_counter("committed_attempts") == 1
    scenario.heal_and_check()


def test_trial_of_a_worker_that_a_local_commit_overtakes_runs_again():
    scenario = create_scenario("ab:0")
    results = scenario.hold_results("b", RunTrials, count=1)
    write = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_until(lambda: results)
    assert scenario.wait_for_status(scenario.submit_transaction("b", AnnotateItem(0))) is Status.COMMITTED

    results.pop()()

    assert scenario.wait_for_status(write) is Status.COMMITTED
    assert scenario.get_counter("stale_trials") == 1
    scenario.heal_and_check()


def test_writes_that_read_each_others_rows_in_different_processes_are_serializable():
    scenario = create_scenario("ab:0 bc:1", worker_count=3)
    for _ in range(10):
        scenario.submit_transaction("a", UpdateItem(0))
        scenario.submit_transaction("c", UpdateItem(10))
        scenario.submit_transaction("b", CopyItem(0, 10))
        scenario.submit_transaction("b", CopyItem(10, 0))
        scenario.wait_until_idle()

    assert {each.status for each in scenario.clients.transactions.values()} == {Status.COMMITTED}
    assert scenario.get_counter("moved_attempts")
    scenario.heal_and_check()


def test_loss_of_a_worker_releases_the_predecessors_that_it_has_pinned():
    scenario = create_scenario("ab", worker_count=1)
    entries, decisions = record_channels(scenario), scenario.hold_messages(Decision)
    writes = [scenario.submit_transaction("a", UpdateItem(0))]
    scenario.wait_for_message(Vote, sender="b", vote_type=VoteType.YES)
    writes.append(scenario.submit_transaction("a", UpdateItem(0)))

    crash_worker(get_pool(scenario), wait_for_entry(scenario, entries, channel.Pinned))
    scenario.release_messages(decisions)

    assert list(map(scenario.wait_for_status, writes)) == [Status.COMMITTED] * 2
    scenario.heal_and_check()


def test_delta_that_is_lost_with_its_worker_needs_no_vote_timeout():
    scenario = create_scenario(worker_count=1)
    entries, pool = record_channels(scenario), get_pool(scenario)
    scenario.nodes["b"].select_receiver = lambda packet: scenario.nodes["b"]
    write = scenario.submit_transaction("a", UpdateItem(0))

    crash_worker(pool, wait_for_entry(scenario, entries, channel.Assigned))

    assert scenario.wait_for_status(write) is Status.COMMITTED
    assert (scenario.get_counter("adopted_attempts"), scenario.get_counter("vote_timeouts")) == (1, 0)
    scenario.heal_and_check()


def test_paused_worker_delays_no_write_of_another_process():
    scenario = create_scenario("ab")
    entries = record_channels(scenario)
    blocked_write = scenario.submit_transaction("a", UpdateItem(0))
    worker = wait_for_entry(scenario, entries, channel.Durable)
    worker.pause()

    other_write = scenario.submit_transaction("b", UpdateItem(10))
    scenario.run_for(0.1)

    assert other_write.status is Status.COMMITTED
    assert blocked_write.open_request_count
    worker.resume()
    assert scenario.wait_for_status(blocked_write) is Status.COMMITTED
    scenario.heal_and_check()


def test_writes_commit_without_a_timeout_if_each_message_reaches_a_random_process():
    scenario = create_scenario("ab bc ca", worker_count=3)
    for pool in scenario.cluster.worker_pools.values():
        pool.misrouting_probability = 1.0
    for index in range(30):
        write = scenario.submit_transaction("abc"[index % 3], UpdateItem(index % 2))
        assert scenario.wait_for_status(write) is Status.COMMITTED

    assert scenario.get_counter("aborted_attempts") == 0
    scenario.heal_and_check()


@pytest.mark.parametrize(
    ("run_seed", "seed_count"),
    [
        (run.run_seed, 8),
        (overload.run_seed, 2),
        (standby_run.run_seed, 3),
        (reconfiguration.run_seed, 3),
        (run_claim_seed, 4),
        (run_batch_seed, 4),
    ],
    ids=["plain", "overload", "standbys", "reconfiguration", "claims", "batches"],
)
def test_seeds_with_workers_pass(run_seed, seed_count):
    counts = Counter()
    for seed in range(seed_count):
        print("seed", seed)
        counts += run_seed(seed, has_workers=True)
    assert counts["worker.trials"] > 0
