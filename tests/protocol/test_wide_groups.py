"""The messages of a wide group grow linearly with its members, and no member gets those of all others."""

import dataclasses
from collections import Counter

import pytest

from dejima.config.model import MIN_WIDE_GROUP_SIZE
from dejima.model.transactions import Status
from dejima.protocol.attempts.wide_groups import estimate_vote_seconds
from dejima.protocol.consensus.witness_messages import Heartbeat
from dejima.protocol.messages import Decision, Delta, FloorRequest, GroupOffer, Ping, Vote
from dejima.protocol.recovery import recover_state
from dejima.protocol.recovery_messages import VouchRequest
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.layout import GroupLayout, Layout, PeerLayout
from dejima.verification.simulation.safety import check_safety
from dejima.verification.simulation.schema import STATE_QUERY, build_alliance, open_databases
from dejima.verification.simulation.state import get_item_id
from tests.protocol.scenarios import LayoutScenario, Scenario
from tests.protocol.test_startup_validator import assert_never_ready, crash_nodes

MEMBERS = tuple(f"m{index:03}" for index in range(MIN_WIDE_GROUP_SIZE))
ORIGIN, PARTNER, OTHER = MEMBERS[5:8]
WITNESSES = ("w1", "w2", "w3")
NARROW_ITEM = get_item_id(1, 0)
LAYOUT = Layout(
    {"wide": GroupLayout(MEMBERS, (0,)), "narrow": GroupLayout((PARTNER, OTHER), (1,))},
    dict.fromkeys(MEMBERS, PeerLayout()),
    (len(WITNESSES),),
)


@pytest.fixture
def scenario():
    yield (scenario := Scenario(build_alliance(LAYOUT), open_databases(LAYOUT), STATE_QUERY))
    scenario.heal_and_check()
    check_safety(LAYOUT, scenario.cluster, scenario.clients.transactions)


def list_packets(scenario, message_type):
    packets = (each for each in scenario.packets if isinstance(each.message, message_type))
    return [each for each in packets if each.receiver in MEMBERS and each.sender in MEMBERS]


def test_offers_heartbeats_and_status_probes_are_few_per_member(scenario):
    assert scenario.cluster.network.message_counts[GroupOffer.__name__] < 4 * len(MEMBERS)
    for name in MEMBERS:
        scenario.nodes[name].node.probe_neighbors(scenario.cluster.scheduler.now)
    scenario.run_for(1.0)

    for message_type in (Heartbeat, Ping):
        links = {(each.sender, each.receiver) for each in list_packets(scenario, message_type)}
        assert {sender for sender, _ in links} == set(MEMBERS)
        assert max(Counter(receiver for _, receiver in links).values()) <= 3


def test_coordinator_pings_only_the_silent_member_and_refuses_the_write(scenario):
    scenario.hold_messages(sender=OTHER)
    transaction = scenario.submit_transaction(ORIGIN, UpdateItem(0))

    assert scenario.wait_for_status(transaction) is Status.UNAVAILABLE
    assert {each.receiver for each in list_packets(scenario, Ping) if each.sender == ORIGIN} == {OTHER}


def test_undecided_write_delays_no_later_commit(scenario):
    scenario.hold_messages(Decision, sender=ORIGIN)
    scenario.submit_transaction(ORIGIN, UpdateItem(0))
    scenario.wait_for_message(Delta, receiver=OTHER)
    scenario.run_for(estimate_vote_seconds(len(MEMBERS)) / 8)
    transaction = scenario.submit_transaction(PARTNER, UpdateItem(NARROW_ITEM))

    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert not list_packets(scenario, FloorRequest)


def test_members_end_the_write_of_a_crashed_coordinator_and_rarely_ping_it(scenario):
    scenario.hold_messages(Vote, receiver=ORIGIN)
    scenario.submit_transaction(ORIGIN, UpdateItem(0))
    scenario.wait_until(lambda: len(scenario.list_messages(Vote)) == len(MEMBERS) - 1)
    scenario.nodes[ORIGIN].crash()
    scenario.wait_until(lambda: not scenario.has_undecided_attempts(set(MEMBERS) - {ORIGIN}), timeout=1.0)
    scenario.packets.clear()
    scenario.run_for(4.0)

    assert len(scenario.list_messages(Ping, receiver=ORIGIN)) <= 3 * len(MEMBERS)


def test_members_vouch_for_a_restart_without_witnesses_a_few_at_a_time(scenario):
    for witness in WITNESSES:
        scenario.nodes[witness].crash()
    scenario.restart_node(ORIGIN)
    scenario.run_for(4.0)

    assert 0 < len({each.receiver for each in list_packets(scenario, VouchRequest)}) <= 4
    scenario.wait_until(lambda: scenario.nodes[ORIGIN].has_state("ready"))


@pytest.fixture
def mirrored_scenario(monkeypatch):
    """Peer a is in two wide groups, and its mirror process vouches for it from its next start on."""
    monkeypatch.setattr("dejima.config.model.MIN_WIDE_GROUP_SIZE", 10)
    scenario = LayoutScenario("abcdefghij:0 aklmnopqrs:1")
    monkeypatch.setattr(
        "dejima.verification.simulation.process.recover_state",
        lambda records: dataclasses.replace(recover_state(records), is_vouched_by_mirror=True),
    )
    return scenario


@pytest.mark.parametrize(
    "stopped_members",
    ["", "klmn", "klmnopqs"],
    ids=["second_group", "successors_are_down", "one_member_is_up"],
)
def test_wide_group_contradicts_a_mirror_that_was_rolled_back_with_its_peer(
    mirrored_scenario, stopped_members
):
    scenario, peer = mirrored_scenario, mirrored_scenario.nodes["a"]
    backup = peer.create_backup()
    scenario.hold_messages(Heartbeat, sender="a")
    write = scenario.submit_transaction("s", UpdateItem(get_item_id(1, 0)))
    assert scenario.wait_for_status(write) is Status.COMMITTED
    crash_nodes(scenario, *WITNESSES, *stopped_members)
    peer.restore_database_and_log(backup)

    peer.start()

    assert_never_ready(scenario, "a")


def test_mirror_vouches_once_all_members_of_wide_groups_were_asked(mirrored_scenario):
    scenario, neighbors = mirrored_scenario, set("bcdefghijklmnopqrs")
    crash_nodes(scenario, *WITNESSES, *sorted(neighbors - {"s"}))

    scenario.restart_node("a")
    scenario.wait_until(lambda: scenario.nodes["a"].has_state("ready"))

    assert any(isinstance(each.message, VouchRequest) and each.receiver == "s" for each in scenario.packets)
