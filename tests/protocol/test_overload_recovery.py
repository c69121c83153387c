"""Load that the alliance can sustain commits again after a delay, an overload or an outage."""

import pytest

from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Status
from dejima.protocol import backlog
from dejima.protocol.contention.turn_queue import MAX_BATCH_SIZE
from dejima.verification.simulation.actions import UpdateItem
from tests.protocol.open_loop import HOT_UPDATE, InsertRow, count_failures, create_chain, run_load
from tests.protocol.scenarios import LayoutScenario

pytestmark = pytest.mark.usefixtures("skip_state_validation")


def limit_trial_rate(scenario, peer, steps_per_second, delay_seconds=0.0):
    """Make the database of `peer` run one trial step at a time, and delay each result of trials."""
    scheduler, end_time = scenario.cluster.scheduler, 0.0

    def deliver_result(job, deliver):
        nonlocal end_time
        step_count = sum(len(request.steps) for request in job.requests) if isinstance(job, RunTrials) else 0
        end_time = max(end_time, scheduler.now) + step_count / steps_per_second
        scheduler.schedule(end_time - scheduler.now + delay_seconds * bool(step_count), deliver)

    scenario.nodes[peer].deliver_result = deliver_result


def retry_refusals(scenario):
    """Make clients repeat a refused write five times, with backoff over 3.1 s."""

    def handle_reply(write):
        if write.status in (Status.OVERLOADED, Status.UNAVAILABLE) and len(write.replies) <= 5:
            delay = 0.05 * 2 ** len(write.replies)
            scenario.cluster.scheduler.schedule(delay, scenario.clients.submit_transaction, write)

    scenario.clients.reply_listeners.append(handle_reply)


def test_lasting_delay_without_a_queue_stops_refusing_writes():
    """Each sync takes up to 0.25 s, but covers any number of writes."""
    scenario = create_chain("ab bc", 0.0025)
    run_load(scenario, "a", InsertRow(), 50, 1.0)
    for process in scenario.nodes.values():
        process.max_sync_delay = 0.25
    run_load(scenario, "a", InsertRow(), 50, 20.0)

    assert count_failures(scenario, run_load(scenario, "a", InsertRow(), 50, 10.0)) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cold process lets its backlog grow")
def test_half_of_the_sustainable_rate_commits_during_a_sudden_overload():
    scenario = create_chain("ab bc", 0.0025)
    limit_trial_rate(scenario, "b", 30)
    run_load(scenario, "ac", InsertRow(), 18, 1.0)

    burst = run_load(scenario, "ac", InsertRow(), 90, 4.0)

    assert sum(write.status is Status.COMMITTED for write in burst) >= 15 * 4


@pytest.mark.parametrize("origins", ["ac", "a"], ids=["neighbors", "two hops away"])
def test_overloaded_member_keeps_committing_and_refuses_quickly(origins, monkeypatch):
    monkeypatch.setattr(backlog, "_COLD_TRIAL_COUNT", 0)
    scenario, capacity = create_chain("ab bc", 0.0025), 100
    limit_trial_rate(scenario, "b" if origins == "ac" else "c", capacity)
    run_load(scenario, origins, InsertRow(), capacity / 2, 2.0)
    run_load(scenario, origins, InsertRow(), 3 * capacity, 5.0)

    burst = run_load(scenario, origins, InsertRow(), 3 * capacity, 4.0)
    run_load(scenario, origins, InsertRow(), capacity / 2, 2.0)
    later_writes = run_load(scenario, origins, InsertRow(), capacity / 2, 1.0)

    failures = count_failures(scenario, burst)
    assert failures.keys() == {"queue_full"}
    assert len(burst) - failures.total() >= 0.9 * capacity * 4
    assert count_failures(scenario, later_writes) == {}


def test_timeouts_and_retries_do_not_prolong_an_overload():
    scenario = create_chain("ab bc", 0.0025)
    limit_trial_rate(scenario, "b", 30)
    retry_refusals(scenario)
    run_load(scenario, "ac", InsertRow(), 18, 2.0)
    burst = run_load(scenario, "ac", InsertRow(), 90, 5.0)
    run_load(scenario, "ac", InsertRow(), 18, 30.0)

    writes = run_load(scenario, "ac", InsertRow(), 18, 2.0)

    assert any(write.status is Status.OVERLOADED for write in burst)
    assert count_failures(scenario, writes) == {}
    assert {len(write.replies) for write in writes} == {1}


@pytest.mark.parametrize("action", [InsertRow(), HOT_UPDATE], ids=["standard", "hot"])
def test_no_write_fails_from_five_seconds_after_a_long_pause(action):
    scenario = create_chain("ab bc cd de", 0.0025, delegates=True)
    retry_refusals(scenario)
    run_load(scenario, "ae", action, 200, 0.5)
    scenario.nodes["b"].pause()
    refused = run_load(scenario, "ae", action, 5, 30.0)
    scenario.nodes["b"].resume()
    run_load(scenario, "ae", action, 20, 5.0)

    writes = run_load(scenario, "ae", action, 200, 0.5)

    assert any(write.status is Status.UNAVAILABLE for write in refused)
    assert count_failures(scenario, writes) == {}
    assert {len(write.replies) for write in writes} == {1}


@pytest.mark.parametrize("refuses_connections", [False, True], ids=["silent", "refusing"])
def test_lost_machine_refuses_only_the_writes_that_need_it(refuses_connections):
    """Items 0 to 3 reach a and b, and items 10 to 13 reach b and c, whose machine also has a witness."""
    scenario = LayoutScenario("ab:0 bc:1")
    scenario.cluster.refuses_connections = refuses_connections
    for name in ("c", min(scenario.cluster.witnesses)):
        scenario.nodes[name].crash()
    unaffected, affected = [], []
    for index in range(60):
        unaffected += run_load(scenario, "ab", UpdateItem(index % 4), 20, 0.1)
        affected += run_load(scenario, "b", UpdateItem(10 + index % 4), 20, 0.05)

    assert count_failures(scenario, unaffected) == {}
    assert count_failures(scenario, affected) == {"peer_unreachable": len(affected)}


@pytest.mark.parametrize("seed", range(8))
def test_backlog_of_a_single_stall_commits_within_a_second(seed):
    scenario = create_chain("ab bc", 0.0025, seed=seed)
    run_load(scenario, "ac", InsertRow(), 100, 0.5)
    scenario.nodes["c"].pause()
    writes = run_load(scenario, "c", InsertRow(), 50, 1.8)
    scenario.nodes["c"].resume()
    # At this instant no message can have told a that c answers again, so c takes the first write.
    writes += run_load(scenario, "ca", InsertRow(), 100, 0.5)

    scenario.run_for(0.1)

    assert {write.status for write in writes} == {Status.COMMITTED}


@pytest.mark.parametrize("action", [InsertRow(), HOT_UPDATE], ids=["standard", "hot"])
@pytest.mark.parametrize("running_seconds", [0.2, 0.04])
def test_repeated_stalls_refuse_no_write(action, running_seconds):
    scenario = create_chain("ab bc", 0.0025, delegates=True)
    writes = run_load(scenario, "ac", action, 200, 0.5)
    for _ in range(8):
        scenario.nodes["b"].pause()
        writes += run_load(scenario, "ac", action, 200, 0.46)
        scenario.nodes["b"].resume()
        writes += run_load(scenario, "ac", action, 200, running_seconds)

    later_writes = run_load(scenario, "ac", action, 200, 0.5)

    assert count_failures(scenario, writes + later_writes) == {}


@pytest.mark.parametrize(("batch_size", "failure"), [(256, "timeout"), (MAX_BATCH_SIZE, "pending")])
def test_bursts_on_a_hot_row_are_admitted_soon_after_one_has_timed_out(batch_size, failure, monkeypatch):
    """Only the writes beyond the first batch time out. The others become pending."""
    monkeypatch.setattr("dejima.protocol.contention.turn_queue.MAX_BATCH_SIZE", batch_size)
    scenario = create_chain("ab", 0.0025)

    def run_burst(timeout_seconds=5.0):
        writes = [
            scenario.submit_transaction("a", HOT_UPDATE, timeout_seconds=timeout_seconds) for _ in range(300)
        ]
        scenario.run_for(0.5)
        return writes

    run_load(scenario, "a", HOT_UPDATE, 5, 1.0)
    assert count_failures(scenario, [write for _ in range(6) for write in run_burst()][-300:]) == {}
    scenario.nodes["b"].pause()
    paused_writes = run_burst(0.4)
    scenario.nodes["b"].resume()
    for _ in range(7):
        run_burst()

    assert count_failures(scenario, paused_writes).keys() >= {failure}
    assert count_failures(scenario, run_burst()) == {}


def test_backlog_of_a_stall_on_a_hot_row_commits():
    scenario = create_chain("ab bc", 0.0025)
    writes = run_load(scenario, "ac", HOT_UPDATE, 200, 0.5) + run_load(scenario, "a", HOT_UPDATE, 700, 0.2)
    scenario.nodes["b"].pause()
    writes += run_load(scenario, "a", HOT_UPDATE, 700, 0.58)
    scenario.nodes["b"].resume()
    writes += run_load(scenario, "a", HOT_UPDATE, 700, 0.3)

    assert count_failures(scenario, writes) == {}


@pytest.mark.parametrize("steps_per_second", [2000, 700])
def test_turns_grow_while_a_member_is_slow(steps_per_second):
    """Each turn costs c another 0.3 s, so it keeps up only with turns of 200 or 530 steps."""
    scenario = create_chain("ab bc", 0.0025, delegates=True)
    run_load(scenario, "ac", HOT_UPDATE, 200, 0.5)
    limit_trial_rate(scenario, "c", steps_per_second, 0.3)

    assert count_failures(scenario, run_load(scenario, "a", HOT_UPDATE, 500, 6.0)) == {}


def test_overloaded_hot_row_commits_at_its_capacity_before_the_timeout():
    scenario, capacity = create_chain("ab bc", 0.0025, delegates=True), 100
    run_load(scenario, "ac", HOT_UPDATE, 200, 0.5)
    limit_trial_rate(scenario, "c", capacity)
    run_load(scenario, "a", HOT_UPDATE, 3 * capacity, 6.0)

    writes = run_load(scenario, "a", HOT_UPDATE, 3 * capacity, 6.0)

    failures = count_failures(scenario, writes)
    assert failures.keys() == {"queue_timeout"}
    assert len(writes) - failures.total() >= 0.9 * capacity * 6
