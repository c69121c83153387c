from collections import Counter

import pytest

from dejima.config.model import Settings, Share
from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept
from dejima.protocol.messages import Delegate, Delta, Vote, VoteType
from dejima.verification.simulation.actions import ClaimItem, CopyItem, UpdateItem, UpdatePair
from dejima.verification.simulation.layout import PeerLayout
from tests.protocol.scenarios import LayoutScenario, SqlAction, create_rule_scenario

CHAIN = "ab bc cd de"


@pytest.fixture(params=[False, True], ids=["queued", "delegated"])
def default_peer(request):
    return PeerLayout(counts_putbacks=False, delegates=request.param)


def count_statuses(transactions):
    return Counter(transaction.status for transaction in transactions)


def test_hazard_14_pipelined_attempt_does_not_commit_on_a_replaced_revision():
    scenario = LayoutScenario("ac:0:left ab:1:right bc:1:right")
    scenario.create_contention("ac")
    scenario.hold_messages(Delta, group="bc")
    scenario.submit_transaction("a", UpdateItem(0), UpdatePair(0))
    scenario.wait_for_message(Delta, sender="a")
    successor = scenario.submit_transaction("c", UpdateItem(0), UpdatePair(0, ("left",)))
    scenario.wait_for_message(Delta, sender="c")
    assert scenario.list_messages(Accept) == []

    scenario.heal_and_check()
    assert successor.status is Status.COMMITTED
    assert len({delta.header.number for delta in scenario.list_messages(Delta, sender="c")}) == 2


def test_pipelined_attempt_yields_a_lock_that_a_later_revision_of_its_predecessor_needs():
    scenario = LayoutScenario("ab:0 bc:0 ac:1")
    scenario.create_contention("ac")
    scenario.hold_messages(Delta, group="ac")
    scenario.submit_transaction("a", UpdateItem(0), UpdateItem(10, addend=50))
    scenario.wait_for_message(Delta, sender="a")
    successor = scenario.submit_transaction("c", CopyItem(0, source_id=10))
    scenario.wait_for_message(Delta, sender="c")
    assert scenario.list_messages(Accept) == []

    scenario.heal_and_check()
    assert successor.replies[-1].outcome.results[0].rows == [(52,)]


def test_refusal_of_a_delta_that_overtook_its_predecessor_is_not_reported():
    scenario = LayoutScenario("ab", settings=Settings(coalescing=False, contention_queues=False))
    held_deltas = scenario.hold_messages(Delta)
    first = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Delta)
    (first_delta,) = scenario.list_messages(Delta)
    held_deltas.predicate = lambda packet: packet.message == first_delta
    second = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote, sender="b", vote_type=VoteType.NO)
    scenario.run_for(0.005)
    scenario.restart_node("b")  # Releases the locks of the refused attempt.
    scenario.run_for(0.1)
    scenario.release_messages(held_deltas)

    assert [scenario.wait_for_status(entry) for entry in (first, second)] == [Status.COMMITTED] * 2
    scenario.heal_and_check()


def test_pipelined_attempt_runs_again_when_its_predecessor_aborts():
    scenario = LayoutScenario("ab bc")
    scenario.create_contention("ac")
    scenario.hold_messages(Vote, receiver="a")
    scenario.submit_transaction("a", UpdateItem(0, addend=5))
    scenario.wait_for_message(Delta, sender="a")
    successor = scenario.submit_transaction("c", UpdateItem(0))
    scenario.wait_for_message(Delta, sender="c")
    scenario.restart_node("a")

    scenario.wait_until_idle()
    assert scenario.repeat_transaction(successor) is Status.COMMITTED
    assert successor.replies[-1].outcome.results[0].rows == [(1,)]
    scenario.heal_and_check()


def test_hazard_35_origin_that_voted_reports_pending_when_it_loses_its_host():
    scenario = LayoutScenario("ab bc", PeerLayout(counts_putbacks=False, delegates=True))
    scenario.create_contention("ac")
    transaction = scenario.submit_transaction("a", UpdateItem(0), timeout_seconds=3.0)
    scenario.wait_for_message(Vote, sender="a", receiver="b", has_clients=True)
    scenario.hold_messages(receiver="a")

    assert scenario.wait_for_status(transaction) is Status.PENDING
    assert scenario.get_values("abc") == [0, 1, 1]

    scenario.heal_and_check()
    assert scenario.get_values("abc") == [1, 1, 1]


def test_writes_to_a_hot_row_commit_in_batches(default_peer):
    scenario = LayoutScenario(CHAIN, default_peer)
    scenario.create_contention("abde")
    transactions = [
        scenario.submit_transaction(origin, UpdateItem(0, addend))
        for addend in range(15)
        for origin in "abde"
    ]

    scenario.heal_and_check()
    assert count_statuses(transactions) == {Status.COMMITTED: 60}
    assert len(scenario.list_messages(Accept, receiver="w1")) <= 8
    assert bool(scenario.list_messages(Delegate)) == default_peer.delegates


def test_queued_writes_release_their_locks_when_the_host_dies(default_peer):
    scenario = LayoutScenario(CHAIN, default_peer)
    scenario.create_contention("abde")
    assert {host for _, host in scenario.nodes["a"].get_status().hot_keys} == {"c"}
    transactions = [scenario.submit_transaction(origin, UpdateItem(0)) for origin in "abde" * 3]
    scenario.wait_for_message(Delta, sender="c")
    scenario.nodes["c"].crash()

    scenario.run_for(1.0)
    assert not scenario.has_undecided_attempts("abde")
    assert count_statuses(transactions) == {Status.UNAVAILABLE: 12}
    scenario.heal_and_check()


def test_transactions_that_span_hot_rows_in_opposite_orders_all_commit(default_peer):
    scenario = LayoutScenario(CHAIN, default_peer)
    transactions = []
    for addend in range(10):
        for origin, item_ids in [("a", (0, 10)), ("e", (10, 0)), ("b", (0,)), ("d", (10,))]:
            actions = [UpdateItem(item_id, addend) for item_id in item_ids]
            transactions.append(scenario.submit_transaction(origin, *actions))
        scenario.run_for(0.005)

    scenario.heal_and_check()
    assert count_statuses(transactions) == {Status.COMMITTED: 40}
    assert scenario.get_counter("turns") > 0


def test_racing_claims_take_each_free_row_once(default_peer):
    scenario = LayoutScenario(CHAIN, default_peer)
    scenario.create_contention("ace")
    claims = [scenario.submit_transaction(origin, ClaimItem(zone=0)) for origin in "ace" * 4]

    scenario.heal_and_check()
    assert count_statuses(claims) == {Status.COMMITTED: 4, Status.REJECTED: 8}
    claimed_rows = [result.rows for claim in claims for result in claim.replies[-1].outcome.results]
    assert sorted(claimed_rows) == [[(0,)], [(1,)], [(2,)], [(3,)]]


@pytest.mark.parametrize("addends", [(2, 4, 1, 6, 8), (1, 3, 2, 5, 7)], ids=["few_rejected", "most_rejected"])
def test_distant_rejection_does_not_fail_other_writes_of_its_batch(default_peer, addends):
    scenario = LayoutScenario(CHAIN, default_peer, e=PeerLayout(reject_modulus=2))
    scenario.create_contention("ab")
    writes = [(origin, addend) for origin in "abab" for addend in addends]
    transactions = [scenario.submit_transaction(origin, UpdateItem(0, addend)) for origin, addend in writes]

    scenario.heal_and_check()
    # The committed value stays even, so e rejects exactly the odd addends.
    expected_statuses = [Status.REJECTED if addend % 2 else Status.COMMITTED for _, addend in writes]
    assert [transaction.status for transaction in transactions] == expected_statuses


def test_batch_that_needs_a_dead_member_is_refused_without_running_each_write_alone(default_peer):
    scenario = LayoutScenario(CHAIN, default_peer)
    scenario.create_contention("ab")
    scenario.nodes["e"].crash()
    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.UNAVAILABLE
    scenario.run_for(1.0)
    scenario.packets.clear()

    transactions = [scenario.submit_transaction(origin, UpdateItem(0)) for origin in "ab" * 30]

    assert {scenario.wait_for_status(transaction) for transaction in transactions} == {Status.UNAVAILABLE}
    assert len(scenario.list_messages(Delta, receiver="d")) <= 8
    scenario.heal_and_check()


def test_row_stays_queued_while_an_outage_refuses_its_writes(default_peer):
    scenario = LayoutScenario(CHAIN, default_peer)
    scenario.create_contention("ab")
    scenario.nodes["e"].crash()
    for origin in "ab" * 8:
        assert (
            scenario.wait_for_status(scenario.submit_transaction(origin, UpdateItem(0))) is Status.UNAVAILABLE
        )
        scenario.run_for(1.0)

    assert all(scenario.nodes[origin].get_status().hot_keys for origin in "ab")
    scenario.heal_and_check()


def test_origin_with_one_client_does_not_starve_beside_busy_origins(default_peer):
    scenario = LayoutScenario(CHAIN, default_peer)
    client_counts = {"a": 1, "c": 8, "d": 4, "e": 1}
    commit_counts = Counter()

    def submit_successor(transaction):
        assert transaction.status is Status.COMMITTED
        commit_counts[transaction.origin] += 1
        if commit_counts.total() < 300:
            scenario.submit_transaction(transaction.origin, UpdateItem(0))

    scenario.clients.reply_listeners.append(submit_successor)
    for origin in Counter(client_counts).elements():
        scenario.submit_transaction(origin, UpdateItem(0))

    scenario.heal_and_check()
    commits_per_client = [commit_counts[origin] / count for origin, count in client_counts.items()]
    assert min(commits_per_client) >= max(commits_per_client) / 3


def test_interactive_step_does_not_displace_the_tickets_of_its_batch():
    scenario = LayoutScenario("ab bc", PeerLayout(counts_putbacks=False, delegates=True))
    for item_id in (0, 1):
        scenario.create_contention("abc", item_id)
    votes = scenario.hold_messages(Vote, receiver="b")
    for _ in range(2):
        scenario.submit_transaction("a", UpdateItem(0))
        scenario.run_for(0.01)
    scenario.clients.start_session(scenario.clients.create_transaction("b", [UpdateItem(1)]), None, 0.0)
    scenario.run_for(0.01)
    scenario.release_messages(votes)
    scenario.run_for(0.05)

    batch = scenario.list_messages(Delta, sender="b")[-1]
    assert (list(batch.steps), list(batch.header.batch.tickets)) == ([0, 1], [1])
    scenario.heal_and_check()


def book_in_one_batch(statement):
    """Run `statement` at `a` for eight ids at once. For each, `b` returns a receipt that updates its row."""
    schema = "CREATE TABLE job (id INTEGER PRIMARY KEY, value INTEGER, receipt INTEGER {})"
    request = Share("request", "entry", "SELECT id, value FROM job")
    on_insert = "UPDATE job SET receipt = new.value WHERE id = new.id"
    view = "SELECT id, receipt AS value FROM job WHERE receipt IS NOT NULL"
    receipt = Share("receipt", "entry", view, on_insert, "reject", "reject")
    scenario = create_rule_scenario(
        a=(schema.format(""), request, receipt), b=(schema.format("DEFAULT 7"), request, receipt)
    )
    for ids in [0], range(1, 9):
        transactions = [scenario.submit_transaction("a", SqlAction(statement, {"id": each})) for each in ids]
        scenario.wait_until_idle()
        assert count_statuses(transactions) == {Status.COMMITTED: len(ids)}
    returned = [transaction.replies[-1].outcome.results[0].rows[0] for transaction in transactions]
    assert scenario.select_rows("b", "SELECT value FROM job WHERE id > 0 ORDER BY id") == returned
    assert scenario.get_counter("coalesced_writes") >= 8
    scenario.heal_and_check()
    return scenario, [value for (value,) in returned]


def test_batch_of_nondeterministic_writes_commits_although_changes_return_to_its_origin():
    scenario, _ = book_in_one_batch("INSERT INTO job (id, value) VALUES (:id, random()) RETURNING value")

    assert scenario.get_counter("aborted_attempts") == 0


def test_step_of_a_batch_sees_the_change_that_returned_to_an_earlier_step():
    previous_receipt = "(SELECT coalesce(receipt, -1) FROM job WHERE id = :id - 1)"
    _, values = book_in_one_batch(
        f"INSERT INTO job (id, value) VALUES (:id, {previous_receipt}) RETURNING value"
    )

    assert 7 in values and -1 not in values
