"""A write's timeline names the members that it reached, and the one that delayed it. Times are virtual."""

import pytest

from dejima.engine.jobs import RunTrials
from dejima.frontends.monitor import TransactionMonitor
from dejima.model.transactions import Status
from dejima.protocol.interface import RejectionCount
from dejima.protocol.messages import Confirm, Delta, Finished, Vote
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.layout import PeerLayout
from tests.protocol import test_coalescing as coalescing
from tests.protocol import test_range_batches as batches
from tests.protocol.scenarios import LayoutScenario

DELAY_SECONDS = 0.03
DELAY = pytest.approx(DELAY_SECONDS, abs=0.008)


def describe_transaction(scenario, transaction):
    monitor = TransactionMonitor(scenario.cluster.alliance.groups.values, 250)
    monitor.record_outcome(outcome := transaction.replies[-1].outcome, 0.0)
    return monitor.describe_record(monitor.find_transaction(outcome.transaction_id))


def list_names(timeline):
    return "".join(member.name for member in timeline.members)


@pytest.mark.parametrize("member", "bcd")
@pytest.mark.parametrize(
    ("message_type", "role", "field"),
    [
        (Delta, "receiver", "added_seconds"),
        (Vote, "sender", "added_seconds"),
        (Confirm, "sender", "confirmation_seconds"),
    ],
)
def test_delay_is_charged_to_its_member_and_not_to_those_behind_it(member, message_type, role, field):
    scenario = LayoutScenario("ab:0 bc:0 cd:0")
    held = scenario.hold_messages(message_type, **{role: member})
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(message_type, **{role: member})
    scenario.run_for(DELAY_SECONDS)
    scenario.release_messages(held)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED

    timeline = describe_transaction(scenario, transaction)
    assert (list_names(timeline), timeline.slowest_member) == ("abcd", member)
    delays = {each.name: getattr(each, field) for each in timeline.members}
    assert delays.pop(member) == DELAY
    assert max(delays.values()) < DELAY_SECONDS / 2


def test_timeout_names_the_member_whose_vote_is_missing():
    scenario = LayoutScenario("ab:0 bc:0 cd:0")
    scenario.hold_results("c", RunTrials, 1)
    transaction = scenario.submit_transaction("a", UpdateItem(0), timeout_seconds=0.1)
    assert scenario.wait_for_status(transaction) is Status.OVERLOADED

    timeline = describe_transaction(scenario, transaction)
    assert (list_names(timeline), timeline.slowest_member) == ("abc", "c")
    assert timeline.members[-1].vote_seconds is None


def test_write_of_a_coalesced_attempt_names_only_its_own_members():
    scenario = coalescing.create_scenario()
    writes = coalescing.submit_updates(scenario)
    assert list(map(scenario.wait_for_status, writes)) == [Status.COMMITTED] * 2

    timelines = [describe_transaction(scenario, each) for each in writes]
    assert len({each.transaction_id.partition(".")[0] for each in timelines}) == 1
    assert list(map(list_names, timelines)) == ["ab", "ac"]


def test_origin_of_a_transferred_write_learns_only_of_that_writes_members():
    scenario = batches.create_scenario()
    bookings = batches.book_rides(scenario, range(30))
    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}

    fleets = {ride: "gf"[vehicle % 2] for vehicle, ride in batches.get_assignments(scenario).items()}
    for ride, booking in enumerate(bookings):
        members = describe_transaction(scenario, booking).members
        assert {each.name for each in members} == {booking.origin, "d", fleets[ride]}
        assert None not in [each.confirmation_seconds for each in members]
    for app in batches.APPS:
        messages = scenario.list_messages(Finished, sender="d", receiver=app)
        replies = [each for message in messages for each in (message.replies or {}).values()]
        assert replies
        assert {name for each in replies for name, *_ in each.votes + each.confirmations} <= {app, *"dfg"}


def test_delegated_write_names_its_slow_member_and_none_that_only_its_turn_has_reached():
    """All members share item 0, and all but f share item 10."""
    scenario = LayoutScenario("ab bc cd de ef:0", PeerLayout(delegates=True))
    for item_id in (0, 10):
        scenario.create_contention("ad", item_id)
    held = scenario.hold_messages(Confirm, sender="d")
    writes = [scenario.submit_transaction("a", UpdateItem(item_id)) for item_id in (0, 10) * 4]
    scenario.wait_for_message(Confirm, sender="d")
    scenario.run_for(DELAY_SECONDS)
    scenario.release_messages(held)
    assert set(map(scenario.wait_for_status, writes)) == {Status.COMMITTED}

    timelines = [describe_transaction(scenario, each) for each in writes]
    attempt_ids = [each.transaction_id.partition(".")[0] for each in timelines]
    assert {each[0] for each in attempt_ids} == {"c"}
    assert set(attempt_ids[::2]) & set(attempt_ids[1::2])
    assert ["".join(sorted(list_names(each))) for each in timelines] == ["abcdef", "abcde"] * 4
    assert {each.slowest_member for each in timelines} == {"d"}


def test_pending_write_reports_its_outcome_under_the_same_id():
    scenario, late_outcomes = LayoutScenario("ab:0 bc:0"), []
    scenario.nodes["a"].get_node().set_late_outcome_listener(late_outcomes.append)
    held = scenario.hold_messages(Confirm, sender="c")
    transaction = scenario.submit_transaction("a", UpdateItem(0), timeout_seconds=0.1)
    assert scenario.wait_for_status(transaction) is Status.PENDING
    timeline = describe_transaction(scenario, transaction)
    assert timeline.slowest_member == "c"

    scenario.release_messages(held)
    scenario.wait_until(lambda: late_outcomes)
    assert [(each.status, each.pending_id) for each in late_outcomes] == [
        (Status.COMMITTED, timeline.transaction_id)
    ]


def test_member_counts_each_rejected_write_once_whatever_its_batches():
    scenario = batches.create_scenario("new.value % 7 = 3")
    bookings = batches.book_rides(scenario, range(60))
    rejected_count = list(map(scenario.wait_for_status, bookings)).count(Status.REJECTED)
    scenario.repeat_transaction(bookings[3])
    scenario.wait_until_idle()

    counts = [
        each for peer in "adfg" for each in scenario.nodes[peer].get_node().get_status(0).incoming_rejections
    ]
    assert counts == [RejectionCount("rule_rejected", "banned", each.count) for each in counts]
    assert sum(each.count for each in counts) == rejected_count == 9
