"""Attempts that vote on top of undecided predecessors. Two origins' writes conflict only at the hub."""

from dejima.config.model import Settings, Share
from dejima.engine.jobs import Apply
from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept, BallotReply, Watch
from dejima.protocol.messages import Decision, Delta, FloorRequest, Vote
from tests.protocol.scenarios import SqlAction, create_rule_scenario

ORIGIN_SCHEMA = "CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER);"
HUB_SCHEMA = """
    CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER, origin TEXT, sequence INTEGER);
    CREATE TABLE counter (id INTEGER PRIMARY KEY, total INTEGER);
    INSERT INTO counter VALUES (1, 0);
"""


def create_hub_share(origin, hub):
    return Share(
        origin + hub,
        "entry",
        f"SELECT id, value FROM item WHERE origin = '{origin}'",
        on_insert="UPDATE counter SET total = total + 1 WHERE id = 1;"
        f"INSERT INTO item SELECT new.id, new.value, '{origin}', total FROM counter WHERE id = 1",
    )


def create_scenario(hubs="h"):
    peers = {hub: (HUB_SCHEMA, *(create_hub_share(origin, hub) for origin in "ab")) for hub in hubs}
    for origin in "ab":
        peers[origin] = (
            ORIGIN_SCHEMA,
            *(Share(origin + hub, "entry", "SELECT id, value FROM item") for hub in hubs),
        )
    return create_rule_scenario(Settings(contention_queues=False), **peers)


def insert_item(scenario, origin, item_id):
    return scenario.submit_transaction(origin, SqlAction(f"INSERT INTO item VALUES ({item_id}, 0)"))


def start_chain(scenario):
    first = insert_item(scenario, "a", 1)
    scenario.wait_for_message(Vote, sender="h")
    second = insert_item(scenario, "b", 2)
    scenario.wait_for_message(Vote, sender="h", receiver="b", vote_type=0)
    scenario.run_for(0.005)
    return first, second


def list_sequences(scenario, hub="h"):
    return scenario.select_rows(hub, "SELECT id, sequence FROM item ORDER BY id")


def test_successor_is_decided_before_the_coordinator_of_its_predecessor_learns_of_the_commit():
    scenario = create_scenario()
    scenario.hold_messages(BallotReply, receiver="a")
    start_chain(scenario)
    assert scenario.list_messages(Decision, sender="b")
    assert not scenario.list_messages(Decision, sender="a")
    assert list_sequences(scenario) == []

    scenario.heal_and_check()
    assert list_sequences(scenario) == [(1, 1), (2, 2)]


def test_successor_waits_while_only_a_minority_has_accepted_its_predecessor():
    scenario = create_scenario()
    accepts = [scenario.hold_messages(Accept, sender="a", receiver=witness) for witness in ("w2", "w3")]
    _, second = start_chain(scenario)
    scenario.hold_messages(BallotReply, sender="w1")
    scenario.nodes["a"].crash()
    scenario.release_messages(*accepts, drop=True)

    assert scenario.wait_for_status(second) is Status.COMMITTED
    assert list_sequences(scenario) == [(2, 1)]


def test_successor_is_applied_after_a_predecessor_with_an_unknown_floor():
    scenario = create_scenario()
    votes = scenario.hold_messages(Vote, receiver="a")
    decisions = scenario.hold_messages(Decision, sender="a")
    start_chain(scenario)
    header = scenario.list_messages(Delta, sender="a")[0].header
    request = FloorRequest(header.number, header.timestamp + 50_000)
    scenario.nodes["a"].node._coordinator.handle_floor_request("a", request)
    scenario.release_messages(votes)
    scenario.wait_for_message(Decision, sender="b")
    scenario.release_messages(decisions)

    scenario.heal_and_check()
    assert scenario.select_rows("h", "SELECT total FROM counter") == [(2,)]


def test_successor_commits_without_any_answer_to_its_watch():
    scenario = create_scenario()
    scenario.hold_messages(Watch)
    votes = scenario.hold_messages(Vote, receiver="a")
    _, second = start_chain(scenario)
    scenario.release_messages(votes)
    assert scenario.wait_for_status(second) is Status.COMMITTED
    assert scenario.get_counter("aborted_attempts") == 0


def test_older_write_follows_a_younger_one_without_an_abort():
    scenario = create_scenario()
    deltas = scenario.hold_messages(Delta, sender="b")
    scenario.hold_messages(Vote, receiver="a")
    insert_item(scenario, "b", 2)
    scenario.wait_for_message(Delta)
    insert_item(scenario, "a", 1)
    scenario.wait_for_message(Vote, sender="h")
    scenario.release_messages(deltas)
    scenario.run_for(0.01)
    assert scenario.list_messages(Watch, sender="b")

    scenario.heal_and_check()
    assert list_sequences(scenario) == [(1, 1), (2, 2)]
    assert scenario.get_counter("aborted_attempts") == 0


def test_writes_that_follow_each_other_at_two_hubs_commit_without_a_vote_timeout():
    scenario = create_scenario("hk")
    deltas = [scenario.hold_messages(Delta, group=group) for group in ("ak", "bh")]
    transactions = [insert_item(scenario, "a", 1), insert_item(scenario, "b", 2)]
    scenario.run_for(0.01)
    scenario.release_messages(*deltas)

    assert [scenario.wait_for_status(entry) for entry in transactions] == [Status.COMMITTED] * 2
    assert list_sequences(scenario, "h") == list_sequences(scenario, "k")
    assert scenario.get_counter("wounded_attempts") > 0
    assert scenario.get_counter("vote_timeouts") == 0


def test_rejection_waits_for_the_apply_of_the_commit_that_causes_it():
    scenario = create_scenario()
    scenario.nodes["h"].draw_job_delay = lambda job: 0.2 if type(job) is Apply else 0.0
    decisions = scenario.hold_messages(Decision, receiver="h")
    insert_item(scenario, "a", 1)
    scenario.wait_for_message(Vote, sender="h")
    duplicate = insert_item(scenario, "b", 1)
    scenario.run_for(0.01)
    scenario.release_messages(decisions)

    assert scenario.wait_for_status(duplicate) is Status.REJECTED
    assert list_sequences(scenario) == [(1, 1)]
    assert scenario.get_counter("vote_timeouts") == 0
