"""Large transactions on the simulator, with chunks of a few rows."""

import zlib
from typing import NamedTuple

import pytest

from dejima.config.model import RejectRule, Settings, Share
from dejima.engine.chunks.encoding import MAX_CHUNK_BYTES, unpack_changes
from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Statement, Status
from dejima.protocol.attempts.transfer import WINDOW_CHUNK_COUNT
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.messages import ChunkReply, ChunkRequest, Confirm, Decision, Delta, DeltaOffer, Vote
from dejima.protocol.records import Prepared
from dejima.verification.simulation import reconfiguration
from tests.protocol.scenarios import SqlAction, create_rule_scenario

ROW_COUNT = 120
SCHEMA = f"""
    CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER);
    CREATE TABLE other (id INTEGER PRIMARY KEY, value INTEGER);
    INSERT INTO other VALUES (1, 0);
    INSERT INTO item
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {ROW_COUNT})
    SELECT n, n FROM series;
"""
UPDATE = SqlAction("UPDATE item SET value = value - 1")


class RangeUpdate(NamedTuple):
    low: int
    high: int

    def build_statement(self, number):
        return Statement(f"{UPDATE.sql} WHERE id BETWEEN :low AND :high", self._asdict())


def create_scenario(*groups, schemas=(), rules=(), **settings):
    """A group's name lists its members. One that ends in "_" shares `other`, and the rest share `item`."""
    peers = {}
    for name in sorted(set("".join(groups)) - {"_"}):
        peers[name] = [SCHEMA + dict(schemas).get(name, "")]
        for group in (group for group in groups if name in group):
            view = f"SELECT id, value FROM {'other' if '_' in group else 'item'}"
            peers[name].append(Share(group, "entry", view, **dict(rules).get((name, group), {})))
    settings = Settings(**{"large_transaction_rows": 10, "chunk_rows": 3} | settings)
    return create_rule_scenario(settings, **peers)


def count_updated_rows(scenario, peers="abc"):
    sql = "SELECT count(*) FROM item WHERE value = id - 1"
    return [scenario.select_rows(peer, sql)[0][0] for peer in peers]


@pytest.mark.parametrize("topology", ["ab bc", "abc", "ab bc ac", "ab ac bd cd"])
def test_large_write_travels_only_in_chunks(topology):
    scenario = create_scenario(*topology.split())
    assert scenario.wait_for_status(scenario.submit_transaction("a", UPDATE)) is Status.COMMITTED
    assert count_updated_rows(scenario) == [ROW_COUNT] * 3
    assert scenario.list_messages(Delta) == []
    assert scenario.get_counter("indivisible_large_trials") == 0
    scenario.heal_and_check()


def test_receiver_limits_the_chunks_in_flight_and_requests_lost_ones_again():
    scenario = create_scenario("ab", "bc")
    replies = scenario.hold_messages(ChunkReply)
    transaction = scenario.submit_transaction("a", UPDATE)
    scenario.wait_for_message(ChunkReply)
    scenario.run_for(0.05)
    assert len(scenario.list_messages(ChunkReply)) == WINDOW_CHUNK_COUNT
    scenario.release_messages(replies, drop=True)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert sum(offer.is_complete for offer in scenario.list_messages(DeltaOffer, sender="a")) == 1


def test_peer_that_runs_chunks_slowly_is_not_timed_out():
    scenario = create_scenario("ab", chunk_rows=1)
    peer = scenario.nodes["b"]
    peer.draw_job_delay = lambda job: 0.025
    transaction = scenario.submit_transaction("a", UPDATE, timeout_seconds=9.0)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert scenario.get_counter("vote_timeouts") == 0


def test_unrelated_write_commits_while_a_large_one_is_undecided():
    scenario = create_scenario("ab", "bc", "abc_", chunk_rows=100)
    scenario.hold_messages(ChunkReply, receiver="c")
    large = scenario.submit_transaction("a", UPDATE)
    scenario.wait_for_message(ChunkReply, receiver="c")
    small = scenario.submit_transaction("b", SqlAction("UPDATE other SET value = 1 WHERE id = 1"))
    assert scenario.wait_for_status(small) is Status.COMMITTED
    assert count_updated_rows(scenario) == [0] * 3
    scenario.heal_and_check()
    assert large.status is Status.COMMITTED


@pytest.mark.parametrize("chunk_rows", [3, 100], ids=["row_locks", "spans"])
def test_large_write_does_not_starve_among_conflicting_ones(chunk_rows):
    scenario = create_scenario("ab", "bc", chunk_rows=chunk_rows)
    small, large = [], None
    while large is None or large.open_request_count:
        sql = f"UPDATE item SET value = value + 1000 WHERE id = {len(small) * 7 % ROW_COUNT + 1}"
        small.append(scenario.submit_transaction("abc"[len(small) % 3], SqlAction(sql)))
        if len(small) == 10:
            large = scenario.submit_transaction("a", UPDATE)
        assert len(small) < 1000
        scenario.run_for(0.001)
    scenario.heal_and_check()
    assert {transaction.status for transaction in [large, *small]} == {Status.COMMITTED}
    assert scenario.select_rows("c", "SELECT sum(value - id) FROM item") == [(1000 * len(small) - ROW_COUNT,)]


@pytest.mark.parametrize("peer", "abc")
def test_undecided_large_write_delays_only_the_writes_of_its_rows(peer):
    scenario = create_scenario("ab", "bc", chunk_rows=40)
    large = scenario.submit_transaction("a", SqlAction(f"{UPDATE.sql} WHERE id <= 80"))
    scenario.wait_for_message(Vote, sender="b")
    number = scenario.list_messages(Vote)[0].number
    votes = scenario.hold_messages(Vote, sender="c", receiver="a", number=number)
    scenario.wait_for_message(Vote, sender="c")
    small = []
    for key in (81, 80):
        small.append(
            scenario.submit_transaction(peer, SqlAction(f"UPDATE item SET value = 0 WHERE id = {key}"))
        )
        scenario.run_for(0.02)
    assert [transaction.open_request_count for transaction in small] == [0, 1]
    scenario.release_messages(votes)
    scenario.heal_and_check()
    assert {transaction.status for transaction in [large, *small]} == {Status.COMMITTED}
    assert count_updated_rows(scenario) == [79] * 3


@pytest.mark.parametrize("message_type", [DeltaOffer, ChunkRequest, Decision, Confirm])
@pytest.mark.parametrize("victim", "abc")
def test_large_write_is_atomic_and_applied_once_despite_a_crash(victim, message_type):
    scenario = create_scenario("ab", "bc")
    transaction = scenario.submit_transaction("a", UPDATE)
    scenario.wait_for_message(message_type, sender="c" if message_type is ChunkRequest else None)
    scenario.restart_node(victim)
    scenario.wait_for_status(transaction)
    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED or message_type in (DeltaOffer, ChunkRequest)
    assert count_updated_rows(scenario) == [ROW_COUNT * (transaction.status is Status.COMMITTED)] * 3


@pytest.mark.parametrize(
    ("schema", "expected_value"),
    [
        ("CREATE UNIQUE INDEX item_value ON item (value)", 0),
        ("CREATE TRIGGER t AFTER UPDATE ON item BEGIN UPDATE other SET value = value + 1; END", ROW_COUNT),
    ],
    ids=["unique_shift", "shared_counter"],
)
@pytest.mark.parametrize("peer", "ab")
def test_chunks_that_depend_on_one_another_run_as_one_trial(peer, schema, expected_value):
    scenario = create_scenario("ab", "bc", schemas={peer: schema})
    assert scenario.wait_for_status(scenario.submit_transaction("a", UPDATE)) is Status.COMMITTED
    assert count_updated_rows(scenario) == [ROW_COUNT] * 3
    assert scenario.select_rows(peer, "SELECT value FROM other") == [(expected_value,)]
    assert scenario.get_counter("indivisible_large_trials") == 1


def test_conflict_between_distant_chunks_is_found():
    putback = """UPDATE item SET value = new.value WHERE id = new.id;
                 UPDATE other SET value = value + 1 WHERE id = new.value"""
    scenario = create_scenario("ab", rules={("b", "ab"): {"on_update": putback}})
    transaction = scenario.submit_transaction("a", SqlAction("UPDATE item SET value = (id + 30) % 40"))
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert scenario.select_rows("b", "SELECT value FROM other") == [(3,)]


def test_change_that_a_large_write_causes_elsewhere_returns_to_the_origin():
    trigger = "CREATE TRIGGER t AFTER UPDATE ON item BEGIN UPDATE other SET value = value + 1; END"
    scenario = create_scenario("ab", "bc", "ac_", schemas={"c": trigger})
    assert scenario.wait_for_status(scenario.submit_transaction("a", UPDATE)) is Status.COMMITTED
    assert count_updated_rows(scenario) == [ROW_COUNT] * 3
    assert scenario.select_rows("a", "SELECT value FROM other") == [(ROW_COUNT,)]


def test_small_delta_that_changes_many_rows_continues_in_chunks():
    trigger = f"CREATE TRIGGER t AFTER UPDATE ON other BEGIN {UPDATE.sql}; END"
    scenario = create_scenario("ab_", "bc", schemas={"b": trigger})
    transaction = scenario.submit_transaction("a", SqlAction("UPDATE other SET value = 1"))
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert count_updated_rows(scenario) == [0, ROW_COUNT, ROW_COUNT]
    assert scenario.list_messages(Delta, sender="b") == []


def test_rejection_of_the_last_chunk_at_the_last_peer_changes_nothing():
    rule = RejectRule(f"new.id = {ROW_COUNT}", "the last row is fixed")
    scenario = create_scenario("ab", "bc", rules={("c", "bc"): {"reject": (rule,)}})
    assert scenario.wait_for_status(scenario.submit_transaction("a", UPDATE)) is Status.REJECTED
    assert scenario.get_counter("indivisible_large_trials") == 0
    scenario.heal_and_check()
    assert count_updated_rows(scenario) == [0] * 3


@pytest.mark.parametrize(
    ("schema", "rules"),
    [
        ("", {"reject": (RejectRule("new.id % 10 = 0", "the row is fixed"),)}),
        ("", {"on_update": "reject"}),
        ("ALTER TABLE item ADD note TEXT CHECK (id % 10 OR value = id)", {}),
    ],
    ids=["reject_rule", "rejecting_putback", "check_constraint"],
)
def test_refusal_of_several_independent_chunks_needs_no_whole_trial(schema, rules):
    scenario = create_scenario("ab", schemas={"b": schema}, rules={("b", "ab"): rules})
    assert scenario.wait_for_status(scenario.submit_transaction("a", UPDATE)) is Status.REJECTED
    assert scenario.get_counter("indivisible_large_trials") == 0
    scenario.heal_and_check()
    assert count_updated_rows(scenario, "ab") == [0] * 2


def test_refused_chunks_commit_together_if_they_change_one_parent_row():
    view = "SELECT item.id, other.value FROM item JOIN other ON other.id = item.value"
    member = (SCHEMA + "UPDATE item SET value = 1", Share("ab", "entry", view, policy={"parent": "update"}))
    origin = (SCHEMA + "UPDATE item SET value = 0", Share("ab", "entry", "SELECT id, value FROM item"))
    scenario = create_rule_scenario(Settings(large_transaction_rows=10, chunk_rows=3), a=origin, b=member)
    transaction = scenario.submit_transaction("a", SqlAction("UPDATE item SET value = 7"))
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert scenario.list_messages(ChunkReply)
    assert scenario.select_rows("b", "SELECT value FROM other") == [(7,)]


def test_refused_chunks_commit_together_if_their_rows_reference_each_other():
    schema = "CREATE TABLE node (id INTEGER PRIMARY KEY, value INTEGER REFERENCES node)"
    member = (SCHEMA + schema, Share("ab", "entry", "SELECT id, value FROM node"))
    scenario = create_rule_scenario(Settings(large_transaction_rows=10, chunk_rows=3), a=member, b=member)
    insertion = SqlAction(f"INSERT INTO node SELECT id, {ROW_COUNT} + 1 - id FROM item")
    assert scenario.wait_for_status(scenario.submit_transaction("a", insertion)) is Status.COMMITTED
    assert scenario.select_rows("b", "SELECT count(*) FROM node") == [(ROW_COUNT,)]


def test_endless_insert_is_refused_at_the_row_limit_before_anything_is_sent():
    scenario = create_scenario("ab", max_changed_rows=5000)
    sql = """INSERT INTO item
             WITH RECURSIVE s(n) AS (SELECT 1000 UNION ALL SELECT n + 1 FROM s) SELECT n, n FROM s"""
    transaction = scenario.submit_transaction("a", SqlAction(sql))
    assert scenario.wait_for_status(transaction) is Status.INVALID
    assert transaction.replies[-1].outcome.error.code == "transaction_too_large"
    assert scenario.list_messages(DeltaOffer) == []


def test_statement_that_restarts_the_trial_loses_no_spilled_operation():
    """The first use of a shared table's name restarts the SQLite transaction."""
    scenario = create_scenario("ab", chunk_rows=500)
    insertion = SqlAction(
        "INSERT INTO item SELECT 1000 * x.id + y.id, 0 FROM item x, item y WHERE x.id <= 50"
    )
    query = SqlAction("SELECT count(*) FROM ab_entry")
    transaction = scenario.submit_transaction("a", insertion, query)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert transaction.replies[-1].outcome.results[1].rows == [(51 * ROW_COUNT,)]
    assert scenario.select_rows("b", "SELECT count(*) FROM item") == [(51 * ROW_COUNT,)]


@pytest.mark.parametrize("chunk", [b"not compressed", zlib.compress(b"\x91\x01")])
def test_malformed_chunk_is_a_protocol_violation(chunk):
    scenario = create_scenario("ab")
    scenario.hold_messages(ChunkReply)
    scenario.submit_transaction("a", UPDATE)
    scenario.wait_for_message(ChunkReply)
    reply, receiver = scenario.list_messages(ChunkReply)[0], scenario.nodes["b"]
    with pytest.raises(ProtocolViolationError, match="malformed chunk"):
        receiver.node.handle_message("a", ChunkReply("ab", reply.tag, reply.index, chunk), receiver.now)
    scenario.heal_and_check()
    assert count_updated_rows(scenario, "ab") == [ROW_COUNT] * 2


@pytest.mark.parametrize("seed", [800, 801])
def test_members_change_a_group_while_writes_run_in_chunks(seed):
    trace = []
    assert reconfiguration.run_seed(seed, trace.append)["reconfiguration.changes"]
    assert any("ChunkReply" in line for line in trace)


@pytest.mark.parametrize("max_changed_rows", [11, ROW_COUNT - 1])
def test_write_that_exceeds_a_limit_after_some_chunks_changes_nothing(max_changed_rows):
    scenario = create_scenario("ab", max_changed_rows=max_changed_rows)
    assert scenario.wait_for_status(scenario.submit_transaction("a", UPDATE)) is Status.INVALID
    scenario.run_for(1.0)
    assert count_updated_rows(scenario, "ab") == [0, 0]


def start_slow_write(scenario, *actions):
    """Submit a write whose origin takes 5 ms per chunk, so that its receivers can keep up."""
    scenario.nodes["a"].draw_job_delay = lambda job: 0.0025
    return scenario.submit_transaction("a", *actions)


def list_sent_rows(scenario, sender):
    replies = [reply for reply in scenario.list_messages(ChunkReply, sender=sender) if reply.chunk]
    return [change[3] for reply in replies for change in unpack_changes(reply.chunk) if change[3]]


def test_receivers_run_chunks_before_their_sender_has_finished():
    scenario = create_scenario("ab", "bc")
    assert scenario.wait_for_status(start_slow_write(scenario, UPDATE)) is Status.COMMITTED
    assert count_updated_rows(scenario) == [ROW_COUNT] * 3
    assert scenario.get_counter("early_chunk_trials") >= 2 * (ROW_COUNT // 3 - 2)
    assert len(scenario.list_messages(ChunkReply)) == 2 * ROW_COUNT // 3
    assert {offer.delta.header.number for offer in scenario.list_messages(DeltaOffer, is_complete=False)} == {
        0
    }
    scenario.heal_and_check()


def test_value_that_a_later_statement_replaces_is_never_sent():
    scenario = create_scenario("ab")
    actions = SqlAction("UPDATE item SET value = 777"), SqlAction("UPDATE item SET value = id - 1")
    assert scenario.wait_for_status(start_slow_write(scenario, *actions)) is Status.COMMITTED
    assert sorted(list_sent_rows(scenario, "a")) == [(key, key - 1) for key in range(1, ROW_COUNT + 1)]


HIDE_ROW = f"UPDATE item SET is_hidden = 1 WHERE id = new.id - {ROW_COUNT - 1}"


@pytest.mark.parametrize(
    ("schema", "rules", "condition"),
    [
        (f"CREATE TRIGGER t AFTER UPDATE OF value ON item BEGIN {HIDE_ROW}; END", {}, "NOT is_hidden"),
        (
            "",
            {"on_update": f"UPDATE item SET value = new.value WHERE id = new.id; {HIDE_ROW}"},
            "NOT is_hidden",
        ),
        (
            "",
            {},
            f"NOT EXISTS (SELECT 1 FROM item AS x WHERE x.id = item.id + {ROW_COUNT - 1} AND x.value < x.id)",
        ),
    ],
    ids=["trigger", "putback", "view"],
)
def test_row_that_a_later_chunk_hides_is_never_forwarded(schema, rules, condition):
    view = "SELECT id, value FROM item"
    scenario = create_rule_scenario(
        Settings(large_transaction_rows=10, chunk_rows=3),
        a=(SCHEMA, Share("ab", "entry", view)),
        b=(
            f"{SCHEMA} ALTER TABLE item ADD is_hidden INTEGER NOT NULL DEFAULT 0; {schema}",
            Share("ab", "entry", view, **rules),
            Share("bc", "entry", f"{view} WHERE {condition}", "reject", "reject", "reject"),
        ),
        c=(SCHEMA, Share("bc", "entry", view)),
    )
    assert scenario.wait_for_status(start_slow_write(scenario, UPDATE)) is Status.COMMITTED
    assert sorted(list_sent_rows(scenario, "b")) == [(key, key - 1) for key in range(2, ROW_COUNT + 1)]


def test_early_trials_give_way_to_a_conflicting_write_and_run_again():
    scenario = create_scenario("ab", schemas={"b": "ALTER TABLE item ADD note INTEGER"})
    offers = scenario.hold_messages(DeltaOffer, is_complete=True)
    large = start_slow_write(scenario, UPDATE)
    scenario.wait_for_message(DeltaOffer, is_complete=True)
    local = scenario.submit_transaction("b", SqlAction("UPDATE item SET note = value WHERE id = 1"))
    assert scenario.wait_for_status(local) is Status.COMMITTED
    scenario.release_messages(offers)
    assert scenario.wait_for_status(large) is Status.COMMITTED
    assert scenario.get_counter("early_chunk_trials") == 0
    assert scenario.select_rows("b", "SELECT value, note FROM item WHERE id = 1") == [(0, 1)]
    scenario.heal_and_check()


def test_early_trials_end_after_their_origin_has_restarted():
    scenario = create_scenario("ab", "bc", "ac")
    start_slow_write(scenario, UPDATE)
    scenario.wait_for_message(ChunkReply, sender="b")
    scenario.restart_node("a")
    scenario.wait_until(lambda: not any(scenario.nodes[name].node.has_timer() for name in "bc"))
    assert count_updated_rows(scenario) == [0] * 3
    scenario.heal_and_check()


def test_large_step_of_a_batch_is_retried_alone_in_chunks():
    scenario = create_scenario("ab")

    def submit_update(low, high):
        return scenario.submit_transaction("a", RangeUpdate(low, high))

    scenario.wait_for_status(submit_update(1, 1))
    transactions = [submit_update(2, 2), submit_update(3, ROW_COUNT)]
    assert [scenario.wait_for_status(each) for each in transactions] == [Status.COMMITTED] * 2
    assert scenario.get_counter("coalesced_writes") == 2
    assert all(len(delta.steps[0]) == 1 for delta in scenario.list_messages(Delta))
    assert count_updated_rows(scenario, "ab") == [ROW_COUNT] * 2


def test_few_wide_rows_run_in_chunks_of_bounded_size():
    scenario = create_scenario("ab", schemas={"a": "ALTER TABLE item ADD note BLOB"}, chunk_rows=500)
    sql = f"{UPDATE.sql}, note = zeroblob({MAX_CHUNK_BYTES}) WHERE id <= 9"
    assert scenario.wait_for_status(scenario.submit_transaction("a", SqlAction(sql))) is Status.COMMITTED
    [record] = [each for each in scenario.nodes["a"].log.read_records() if isinstance(each, Prepared)]
    assert len(record.commit.chunks) == 9
    assert count_updated_rows(scenario, "ab") == [9] * 2


def test_trial_of_a_later_chunk_runs_again_if_a_commit_overtakes_it():
    putback = "UPDATE item SET value = new.value, note = coalesce(note, 0) + 1 WHERE id = new.id"
    scenario = create_scenario(
        "ab", schemas={"b": "ALTER TABLE item ADD note INTEGER"}, rules={("b", "ab"): {"on_update": putback}}
    )
    receiver, held_results = scenario.nodes["b"], []
    receiver.node.set_trial_concurrency(2)

    def deliver_result(job, deliver):
        steps = job.requests[0].steps if isinstance(job, RunTrials) else ()
        if not held_results and any(changes[0][1] == (31,) for step in steps for _, changes in step.incoming):
            held_results.append(deliver)
        else:
            deliver()

    receiver.deliver_result = deliver_result
    offers = scenario.hold_messages(DeltaOffer, is_complete=False)
    large = scenario.submit_transaction("a", UPDATE)
    scenario.wait_until(lambda: held_results)
    scenario.run_for(0.01)
    local = scenario.submit_transaction("b", SqlAction("UPDATE item SET note = 10 WHERE id IN (31, 34)"))
    assert scenario.wait_for_status(local) is Status.COMMITTED
    held_results[0]()
    assert scenario.wait_for_status(large) is Status.COMMITTED
    assert scenario.select_rows("b", "SELECT id, note FROM item WHERE note <> 1") == [(31, 11), (34, 11)]
    scenario.release_messages(offers)
    scenario.heal_and_check()


def test_chunks_of_another_group_definition_do_not_run_early():
    scenario = create_scenario("ab")
    held = scenario.hold_messages(DeltaOffer)
    scenario.submit_transaction("a", UPDATE)
    scenario.wait_for_message(DeltaOffer, is_complete=True)
    offer, jobs = held.packets[-1].message, []
    scenario.release_messages(held, drop=True)
    scenario.nodes["b"].draw_job_delay = lambda job: jobs.append(type(job)) or 0.0
    offer.delta.fingerprint += 1

    scenario.cluster.network.send_message("a", "b", offer)

    scenario.wait_for_message(Vote, sender="b")
    assert RunTrials not in jobs
