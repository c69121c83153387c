"""A slow member delays only the writes that need it. Times are virtual."""

import pytest

from dejima.model.transactions import Status
from dejima.protocol.messages import Decision, Ping, Pong
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import LayoutScenario

SLOW_ITEM = 10


def create_scenario():
    """Items 0 to 3 reach a and b, and items 10 to 13 reach b and c."""
    scenario = LayoutScenario("ab:0 bc:1")
    scenario.cluster.network.conditions = Conditions(0.0025, 0.003, is_ordered=True)
    return scenario


def measure_write(scenario, origin, action):
    start_time = scenario.cluster.scheduler.now
    assert scenario.wait_for_status(scenario.submit_transaction(origin, action)) is Status.COMMITTED
    return scenario.cluster.scheduler.now - start_time


def measure_beside_slow_writes(scenario, slow_origin, seconds):
    """Return the latencies of writes at a, while `slow_origin` keeps up to four writes with c open."""
    scheduler, latencies, slow_writes = scenario.cluster.scheduler, [], [None] * 4
    end_time = scheduler.now + seconds
    while scheduler.now < end_time:
        index = len(latencies) // 3 % 4
        if slow_writes[index] is None or not slow_writes[index].open_request_count:
            assert slow_writes[index] is None or slow_writes[index].status is Status.COMMITTED
            slow_writes[index] = scenario.submit_transaction(slow_origin, UpdateItem(SLOW_ITEM + index))
        latencies.append(measure_write(scenario, "a", UpdateItem(0)))
    return latencies


def create_scenario_with_leads(round_trip_seconds=0.2):
    scenario = create_scenario()
    measure_beside_slow_writes(scenario, "c", 1.0)
    scenario.cluster.network.node_delays["c"] = round_trip_seconds / 2
    measure_beside_slow_writes(scenario, "c", 1.5)
    scenario.wait_until_idle()
    assert scenario.get_counter("leads") > 0
    return scenario


def decide_before_timestamp(scenario):
    """Return a write of c whose decision has reached b long before its timestamp."""
    del scenario.cluster.network.node_delays["c"]
    scenario.hold_messages(Pong, sender="c")
    transaction = scenario.submit_transaction("c", UpdateItem(SLOW_ITEM, addend=5))
    scenario.wait_for_message(Decision, sender="c")
    scenario.run_for(0.01)
    assert scenario.list_messages(Decision)[0].timestamp / 1e6 > scenario.nodes["b"].now + 0.2
    return transaction


@pytest.mark.parametrize("slow_origin", "bc")
@pytest.mark.parametrize("round_trip_seconds", [0.05, 0.2, 0.5])
def test_slow_link_delays_only_the_writes_that_need_it(slow_origin, round_trip_seconds):
    scenario = create_scenario()
    healthy_seconds = max(measure_beside_slow_writes(scenario, slow_origin, 1.0))
    scenario.cluster.network.node_delays["c"] = round_trip_seconds / 2
    measure_beside_slow_writes(scenario, slow_origin, max(1.0, 2.5 * round_trip_seconds))

    assert max(measure_beside_slow_writes(scenario, slow_origin, 3.0)) < 1.5 * healthy_seconds
    assert list(scenario.nodes["b"].get_status().slow_nodes) == ["c"]
    scenario.wait_until_idle()
    slow_seconds = measure_write(scenario, slow_origin, UpdateItem(SLOW_ITEM))
    assert slow_seconds < 5 * round_trip_seconds + healthy_seconds
    scenario.cluster.network.node_delays.clear()
    scenario.heal_and_check()
    assert scenario.nodes["b"].get_status().slow_nodes == {}


def test_slow_coordinator_stays_in_the_status_while_it_writes():
    scenario = create_scenario_with_leads(0.5)
    for _ in range(20):
        measure_beside_slow_writes(scenario, "c", 0.3)
        assert list(scenario.nodes["b"].get_status().slow_nodes) == ["c"]


def test_peer_with_many_slow_neighbors_pings_them_in_turn_and_names_all():
    neighbors = "bcdefghijklmnopq"
    scenario = LayoutScenario(f"a{neighbors}:0")
    scenario.cluster.network.node_delays.update(dict.fromkeys(neighbors, 0.04))
    scenario.nodes["a"].node.probe_neighbors(scenario.nodes["a"].now)
    scenario.run_for(0.5)
    scenario.packets.clear()
    scenario.run_for(1.0)

    pings = [each for each in scenario.packets if type(each.message) is Ping and each.sender == "a"]
    assert sum(each.receiver in neighbors for each in pings) <= 8 * 10
    assert sorted(scenario.nodes["a"].get_status().slow_nodes) == list(neighbors)


def test_short_stall_starts_no_lead():
    scenario = create_scenario()
    scenario.cluster.scheduler.schedule(0.5, scenario.nodes["c"].pause)
    scenario.cluster.scheduler.schedule(0.9, scenario.nodes["c"].resume)
    measure_beside_slow_writes(scenario, "b", 2.0)
    assert scenario.get_counter("leads") == 0


def repeat_fault(scenario, start_fault, end_fault):
    """Impose a fault for 0.3 s of each second, and return the latencies of the writes at b between them."""
    latencies = []
    for _ in range(6):
        scenario.submit_transaction("b", UpdateItem(SLOW_ITEM + 1))
        scenario.run_for(0.004)
        start_fault()
        scenario.run_for(0.3)
        end_fault()
        end_time = scenario.cluster.scheduler.now + 0.7
        scenario.run_for(0.1)
        while scenario.cluster.scheduler.now < end_time:
            latencies.append(measure_write(scenario, "b", UpdateItem(SLOW_ITEM)))
    return latencies


def test_repeated_stalls_delay_no_write_between_them():
    scenario = create_scenario()
    latencies = repeat_fault(scenario, scenario.nodes["c"].pause, scenario.nodes["c"].resume)

    assert max(latencies) < 0.05
    assert scenario.get_counter("leads") == 0


def test_repeated_retransmissions_make_a_link_slow():
    scenario, held = create_scenario(), []
    repeat_fault(
        scenario,
        lambda: held.append(scenario.hold_messages(sender="c")),
        lambda: scenario.release_messages(held.pop()),
    )

    assert scenario.get_counter("leads") > 0


def test_hazard_62_successor_commits_after_its_decided_but_unreleased_predecessor():
    scenario = create_scenario_with_leads()
    decide_before_timestamp(scenario)
    for peer in "bc":  # The successor gets no lead of its own.
        scenario.nodes[peer].node._participant._compute_lead = lambda participation: 0.0
    scenario.submit_transaction("b", UpdateItem(SLOW_ITEM))
    scenario.wait_for_message(Decision, sender="b")

    predecessor, successor = scenario.list_messages(Decision)
    assert scenario.nodes["b"].now < predecessor.timestamp / 1e6
    assert predecessor.timestamp < successor.timestamp
    scenario.heal_and_check()


def test_hazard_63_fast_clock_of_a_participant_delays_no_write():
    scenario = LayoutScenario("ab bc")
    scenario.nodes["c"].clock_offset += 5.0
    assert measure_write(scenario, "a", UpdateItem(0)) < 0.05


def test_hazard_64_sealed_commit_does_not_wait_for_a_clock_offset_that_a_restart_lost():
    scenario = LayoutScenario("ab")
    scenario.nodes["a"].clock_offset += 600.0
    scenario.hold_messages(Decision)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Decision)
    scenario.nodes["a"].crash()
    scenario.restart_node("b")

    scenario.wait_until(lambda: scenario.get_values("b") == [1], timeout=2.0)
    scenario.heal_and_check()


def test_hazard_65_barrier_ahead_of_the_clock_delays_no_later_write():
    scenario = create_scenario()
    barrier = scenario.nodes["b"].node.barrier
    assert barrier.hold_commits(barrier.read_clock() + 1_000_000)
    barrier.release_commits()
    assert measure_write(scenario, "a", UpdateItem(0)) < 0.05


def test_hazard_66_commit_that_waits_for_its_time_requests_no_floor():
    scenario = create_scenario_with_leads()
    leading = decide_before_timestamp(scenario)

    assert max(measure_write(scenario, origin, UpdateItem(0)) for origin in "abab") < 0.05
    assert leading.status is Status.PENDING
    scenario.heal_and_check()
