from dejima.config.model import Settings
from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Promise
from dejima.protocol.messages import Decision, Delta, Floor, Vote, VoteType
from dejima.verification.simulation.actions import AnnotateItem, CopyItem, UpdateItem
from tests.protocol.scenarios import LayoutScenario


def test_hazard_12_peers_expose_unrelated_commits_in_one_order():
    scenario = LayoutScenario("abc:0 bcd:1")
    scenario.hold_messages(Decision, sender="a", receiver="c")
    scenario.hold_messages(Decision, sender="d", receiver="b")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.submit_transaction("d", UpdateItem(10))
    scenario.run_for(0.1)

    assert (scenario.get_values("bc"), scenario.get_values("bc", item_id=10)) != ([1, 0], [0, 1])

    scenario.heal_and_check()
    assert scenario.get_values("bc") == scenario.get_values("bc", item_id=10) == [1, 1]


def test_hazard_13_floor_resolves_a_cycle_of_lock_wait_and_apply_wait():
    check_wait_cycle(Settings(pipelining=False))


def test_hazard_13_pipelined_attempt_does_not_wait_for_the_lock():
    check_wait_cycle(Settings())


def check_wait_cycle(settings):
    scenario = LayoutScenario("ab:0 bc:0 ac:1 cd:2", settings=settings)
    long_path = scenario.hold_messages(Delta, sender="b", receiver="c")
    undecided = scenario.submit_transaction("a", UpdateItem(0), UpdateItem(10))
    scenario.wait_for_message(Vote, sender="c", vote_type=VoteType.YES)
    decided = scenario.submit_transaction("c", CopyItem(20, source_id=0))
    scenario.wait_for_message(Decision, sender="c")
    scenario.release_messages(long_path)
    if not settings.pipelining:
        scenario.wait_for_message(Vote, sender="c", vote_type=VoteType.BLOCKED)

    scenario.heal_and_check()
    assert decided.status is undecided.status is Status.COMMITTED
    assert scenario.get_counter("aborted_attempts") == 0


def test_hazard_15_retried_wide_write_keeps_its_priority_and_commits():
    scenario = LayoutScenario("ab:0 ac:1 ad:2")
    lost_deltas = scenario.hold_messages(Delta, sender="a")
    wide_write = scenario.submit_transaction("a", UpdateItem(0), UpdateItem(10), UpdateItem(20))
    scenario.wait_for_message(Delta)
    scenario.release_messages(lost_deltas, drop=True)

    def submit_successor(transaction):
        if wide_write.open_request_count:
            scenario.submit_transaction(transaction.origin, *transaction.actions)

    scenario.clients.reply_listeners.append(submit_successor)
    for origin, item_id in 2 * [("b", 0), ("c", 10), ("d", 20)]:
        scenario.submit_transaction(origin, UpdateItem(item_id))

    assert scenario.wait_for_status(wide_write) is Status.COMMITTED
    headers = [delta.header for delta in scenario.list_messages(Delta, sender="a")]
    assert len({header.number for header in headers}) > 1
    assert len({header.priority for header in headers}) == 1
    scenario.heal_and_check()


def test_hazard_31_local_write_waits_for_a_decided_but_unapplied_transaction():
    scenario = LayoutScenario("ab:0 bc:1")
    scenario.hold_messages((Decision, Floor), sender="c")
    scenario.hold_messages(Promise, sender="b")  # A seal would give b that decision.
    scenario.submit_transaction("c", UpdateItem(10))
    scenario.wait_for_message(Decision, sender="c")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Decision, sender="a")
    scenario.run_for(0.01)
    assert scenario.get_values("ab") == [1, 0]

    local_write = scenario.submit_transaction("b", AnnotateItem(0))
    scenario.run_for(0.05)
    assert local_write.status is Status.PENDING

    scenario.heal_and_check()
    assert scenario.select_rows("b", "SELECT value, note FROM item WHERE id = 0") == [(1, "<3:private>")]


def test_writes_that_read_each_others_rows_are_serializable():
    scenario = LayoutScenario("ab")
    scenario.submit_transaction("a", CopyItem(0, source_id=10))
    scenario.submit_transaction("b", CopyItem(10, source_id=0))

    scenario.heal_and_check()
    assert sorted(scenario.get_values("a") + scenario.get_values("a", item_id=10)) == [2, 4]


def test_later_revision_does_not_commit_below_the_first_proposal_after_a_lead():
    scenario = LayoutScenario("ab:0 bc:0 ac:1")
    short_path, long_path = (scenario.hold_messages(Delta, sender=name, receiver="c") for name in "ab")
    scenario.submit_transaction("a", UpdateItem(0), UpdateItem(10))
    scenario.run_for(0.03)
    links = scenario.nodes["c"].node._links
    links.slow_nodes = {"a": 0.2}  # A slow link would stay in the header, and give each revision a lead.
    scenario.release_messages(short_path)
    scenario.wait_for_message(Vote, sender="c", vote_type=VoteType.YES)
    links.slow_nodes = {}
    scenario.release_messages(long_path)
    scenario.wait_for_message(Decision, receiver="c")

    first_vote, *_, last_vote = scenario.list_messages(Vote, sender="c")
    assert last_vote.revision != first_vote.revision
    assert last_vote.proposal == first_vote.proposal > last_vote.clock
    assert scenario.list_messages(Decision)[0].timestamp >= first_vote.proposal
    scenario.heal_and_check()
