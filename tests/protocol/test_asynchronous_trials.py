"""Trials and applies that overlap, and the locks of sessions whose statements run outside the peer."""

import pytest

from dejima.config.model import Settings, Share
from dejima.engine.interface import Step
from dejima.engine.jobs import Apply, RunTrials, Sync
from dejima.model.transactions import Statement, Status
from dejima.protocol.consensus.witness_messages import Accept
from dejima.protocol.interface import Captured
from dejima.protocol.messages import Delta, TurnGrant, Vote
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import SqlAction, create_rule_scenario

SCHEMA = """
    CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER CHECK (value >= 0));
    INSERT INTO item
    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 50) SELECT n, 0 FROM s;
"""
MEMBER = (SCHEMA, Share("ab", "entry", "SELECT id, value FROM item"))


def create_scenario(**settings):
    return create_rule_scenario(Settings(**settings), a=MEMBER, b=MEMBER)


def add_value(addend, item_id=1):
    return SqlAction(f"UPDATE item SET value = value + {addend} WHERE id = {item_id}")


def get_value(scenario, peer="b", item_id=1):
    return scenario.select_rows(peer, f"SELECT value FROM item WHERE id = {item_id}")[0][0]


def overtake_trial(scenario, slow_action, fast_action):
    """Commit `fast_action` between the trial of `slow_action` and the arrival of its result."""
    results = scenario.hold_results("a", RunTrials, count=1)
    slow = scenario.submit_transaction("a", slow_action)
    scenario.wait_until(lambda: results)
    assert scenario.wait_for_status(scenario.submit_transaction("b", fast_action)) is Status.COMMITTED
    results.pop()()
    return scenario.wait_for_status(slow)


def test_hazard_39_trial_that_a_commit_overtakes_runs_again():
    scenario = create_scenario()
    assert overtake_trial(scenario, add_value(1), add_value(10)) is Status.COMMITTED
    assert get_value(scenario) == 11
    assert scenario.get_counter("stale_trials") == 1


def test_commit_of_other_rows_does_not_repeat_a_trial():
    scenario = create_scenario()
    assert overtake_trial(scenario, add_value(1), add_value(10, item_id=2)) is Status.COMMITTED
    assert scenario.get_counter("stale_trials") == 0


def test_hazard_40_refusal_on_a_stale_row_is_not_final():
    scenario = create_scenario()
    assert overtake_trial(scenario, add_value(-5), add_value(10)) is Status.COMMITTED
    assert get_value(scenario) == 5


def test_deletion_of_a_parent_row_sees_a_child_row_whose_commit_overtakes_its_trial():
    schema = SCHEMA + "CREATE TABLE note (id INTEGER PRIMARY KEY, item_id INTEGER REFERENCES item);"
    scenario = create_rule_scenario(a=(schema, MEMBER[1]), b=MEMBER)
    results = scenario.hold_results("a", RunTrials, count=1)
    deletion = scenario.submit_transaction("a", SqlAction("DELETE FROM item WHERE id = 1"))
    scenario.wait_until(lambda: results)
    insertion = scenario.submit_transaction("a", SqlAction("INSERT INTO note VALUES (1, 1)"))
    assert scenario.wait_for_status(insertion) is Status.COMMITTED
    results.pop()()
    assert scenario.wait_for_status(deletion) is Status.REJECTED


def test_hazard_41_trial_that_picks_another_row_each_time_does_not_starve():
    scenario = create_scenario()
    picks = []
    adapter = scenario.nodes["a"].database.storage.adapter
    run_trials = adapter.run_trials

    def pick_next_row(requests):
        for step in (step for request in requests for step in request.steps if step.statements):
            picks.append(len(picks) + 1)
            step.statements = [add_value(100, picks[-1]).build_statement(0)]
            scenario.submit_transaction("b", add_value(1, picks[-1]))
        return run_trials(requests)

    adapter.run_trials = pick_next_row
    scenario.nodes["a"].draw_job_delay = lambda job: (
        0.1 * (isinstance(job, RunTrials) and any(request.steps[0].statements for request in job.requests))
    )
    assert scenario.wait_for_status(scenario.submit_transaction("a", add_value(100))) is Status.COMMITTED
    assert 3 < len(picks) < 8


def test_hazard_42_apply_does_not_wait_for_an_unrelated_trial():
    scenario = create_scenario()
    results = scenario.hold_results("b", RunTrials, count=1)
    slow = scenario.submit_transaction("a", add_value(1))
    scenario.run_for(4.0)

    assert scenario.wait_for_status(scenario.submit_transaction("a", add_value(1, 2))) is Status.COMMITTED
    assert scenario.nodes["a"].get_status().unreachable_nodes == []
    results.pop()()
    assert scenario.wait_for_status(slow) is Status.COMMITTED
    assert scenario.get_counter("aborted_attempts") == 0


def test_trial_does_not_replay_a_predecessor_that_is_being_applied():
    scenario = create_scenario()
    results = scenario.hold_results("b", Apply, count=1)
    scenario.submit_transaction("a", SqlAction("INSERT INTO item VALUES (99, 1)"))
    scenario.wait_until(lambda: results)
    successor = scenario.submit_transaction("a", add_value(1, 99))
    scenario.run_for(0.05)
    results.pop()()

    assert scenario.wait_for_status(successor) is Status.COMMITTED
    assert get_value(scenario, item_id=99) == 2


@pytest.mark.parametrize("peer", "ab")
def test_commit_is_reported_only_after_every_database_has_synced_it(peer):
    scenario = create_scenario()
    results = scenario.hold_results(peer, Sync, count=1)
    transaction = scenario.submit_transaction("a", add_value(1))
    scenario.run_for(1.0)

    assert (transaction.status, get_value(scenario, peer)) == (Status.PENDING, 1)
    results.pop()()
    assert scenario.wait_for_status(transaction) is Status.COMMITTED


class NativeSession:
    """Runs statements directly in the database of peer a, and takes their locks from the peer."""

    def __init__(self, scenario):
        self.process, self.outcomes = scenario.nodes["a"], []
        self.session_id = self.process.node.begin_session(self.process.now, self.outcomes.append)
        self.position = self.process.node.position

    def execute_action(self, action):
        statements = [action.build_statement(0)]
        trial = self.process.database.storage.adapter.run_trial([Step(statements=statements)])
        self.captured = Captured(statements, trial.operations)
        self.process.call_node(
            lambda peer, now: peer.acquire_statement_locks(
                self.session_id, trial.locks, self.position, self.outcomes.append, now
            )
        )

    def commit_work(self):
        self.process.call_node(
            lambda peer, now: peer.commit_session(
                self.session_id, self.captured, None, self.outcomes.append, now
            )
        )


def commit_sessions(scenario, *actions):
    sessions = [NativeSession(scenario) for _ in actions]
    for session, action in zip(sessions, actions, strict=True):
        session.execute_action(action)
        session.commit_work()
    scenario.wait_until(lambda: all(session.outcomes for session in sessions))
    return [session.outcomes[0].status for session in sessions]


def test_hazard_44_lock_that_is_taken_after_the_snapshot_is_validated_against_it():
    scenario = create_scenario()
    session = NativeSession(scenario)
    assert scenario.wait_for_status(scenario.submit_transaction("b", add_value(1))) is Status.COMMITTED
    session.execute_action(SqlAction("SELECT value FROM item WHERE id = 2"))
    scenario.run_for(0.01)
    assert session.outcomes == []

    session.execute_action(SqlAction("SELECT value FROM item WHERE id = 1"))
    scenario.run_for(0.01)
    assert [outcome.error.code for outcome in session.outcomes] == ["conflict"]


def test_interactive_commits_share_an_attempt_and_survive_the_rejection_of_one():
    strict_member = (SCHEMA.replace("value >= 0", "value < 9"), MEMBER[1])
    scenario = create_rule_scenario(a=MEMBER, b=strict_member)
    assert commit_sessions(scenario, add_value(1)) == [Status.COMMITTED]

    statuses = commit_sessions(scenario, add_value(1, 2), add_value(10, 3), add_value(1, 4))
    assert statuses == [Status.COMMITTED, Status.REJECTED, Status.COMMITTED]
    assert len(scenario.list_messages(Accept, receiver="w1")) == 2


@pytest.mark.parametrize("has_digest", [False, True])
def test_local_and_shared_interactive_commits_share_separate_attempts(has_digest):
    member = (f"{SCHEMA} CREATE TABLE note (id INTEGER PRIMARY KEY);", MEMBER[1])
    scenario = create_rule_scenario(a=member, b=MEMBER)

    def commit_relayed_sessions(*row_ids):
        sessions = []
        for row_id in row_ids:
            for action in (SqlAction(f"INSERT INTO note VALUES ({row_id})"), add_value(1, row_id)):
                sessions.append(session := NativeSession(scenario))
                session.execute_action(action)
                session.captured.statements = [Statement(f"digest{len(sessions)}x{row_id}")] * has_digest
                session.commit_work()
        scenario.wait_until(lambda: all(session.outcomes for session in sessions))
        assert {session.outcomes[0].status for session in sessions} == {Status.COMMITTED}

    commit_relayed_sessions(1)
    commit_relayed_sessions(2, 3)
    assert scenario.get_counter("coalesced_writes") == 4
    assert scenario.get_counter("aborted_attempts") == 0


def test_no_step_of_a_batch_changes_what_an_interactive_one_has_read():
    scenario = create_scenario()
    hidden_update = SqlAction("UPDATE item SET value = value + 10 WHERE id + 0 = 1")
    scenario.submit_transaction("a", hidden_update)
    scenario.wait_until_idle()
    commit_sessions(scenario, add_value(1))
    session = NativeSession(scenario)
    session.execute_action(add_value(1))
    one_shot = scenario.clients.create_transaction("a", [hidden_update])
    one_shot.idempotency_key = None
    scenario.clients.submit_transaction(one_shot)
    session.commit_work()

    scenario.wait_until_idle()
    assert scenario.get_counter("coalesced_writes") == 2
    assert get_value(scenario) == 22
    assert scenario.get_counter("aborted_attempts") == 0


def create_returning_scenario():
    """An update of item 2 makes `b` change the total, which returns to `a`."""
    total = "CREATE TABLE total (id INTEGER PRIMARY KEY, value INTEGER, note INTEGER);"
    total += "INSERT INTO total VALUES (1, 0, 0);"
    trigger = "CREATE TRIGGER t AFTER UPDATE ON item WHEN new.id = 2 BEGIN UPDATE total SET value = 7; END"
    shares = MEMBER[1], Share("back", "entry", "SELECT id, value FROM total")
    onward = Share("bc", "entry", "SELECT id, value FROM item")  # Makes `b` the host of every queue.
    return create_rule_scenario(
        a=(SCHEMA + total, *shares), b=(SCHEMA + total + trigger, *shares, onward), c=(SCHEMA, onward)
    )


def copy_total(item_id):
    return SqlAction(f"UPDATE item SET value = 1 + (SELECT value FROM total) WHERE id = {item_id}")


def test_interactive_step_that_cannot_be_batched_does_not_wait_for_another_turn():
    scenario = create_returning_scenario()
    for _ in range(3):
        for origin in "ab" * 8:
            scenario.submit_transaction(origin, add_value(1, 3), add_value(1, 4))
        scenario.wait_until_idle()
    both_items = SqlAction("UPDATE item SET value = value + 1 WHERE id IN (2, 4)")

    assert Status.COMMITTED in commit_sessions(scenario, both_items, copy_total(3))
    assert len(scenario.list_messages(Delta)[0].steps) == 2
    packets = [
        packet for packet in scenario.packets if type(packet.message) is TurnGrant or packet.sender == "a"
    ]
    order = [type(packet.message) for packet in packets if isinstance(packet.message, TurnGrant | Delta)]
    assert order[:3] == [TurnGrant, Delta, Delta]


def test_change_that_returns_to_one_interactive_step_is_not_overwritten_by_the_next():
    scenario = create_returning_scenario()
    commit_sessions(scenario, copy_total(1))
    statuses = commit_sessions(scenario, copy_total(2), copy_total(3))

    assert scenario.get_counter("coalesced_writes") == 2
    commit_ids = [
        commit.transaction_id for commit in scenario.nodes["a"].database.history if commit.operations
    ]
    assert len(commit_ids) == 1 + statuses.count(Status.COMMITTED) > 1


def test_interactive_commit_of_a_hot_row_takes_a_turn():
    scenario = create_scenario()
    for _ in range(3):
        for origin in "ab" * 8:
            scenario.submit_transaction(origin, add_value(1))
        scenario.wait_until_idle()

    assert commit_sessions(scenario, add_value(1)) == [Status.COMMITTED]
    assert scenario.list_messages(Delta)[0].header.batch.host


def test_write_propagates_on_top_of_an_undecided_one_and_runs_again_if_that_aborts():
    scenario = create_scenario()
    scenario.hold_messages(Vote, receiver="a")
    scenario.submit_transaction("a", add_value(5))
    scenario.wait_for_message(Vote)
    successor = scenario.submit_transaction("b", add_value(1))
    scenario.wait_for_message(Delta, sender="b")
    assert scenario.list_messages(Delta, sender="b")[0].steps[0][0][3] == (1, 6)
    scenario.restart_node("a")

    scenario.wait_until_idle()
    assert scenario.repeat_transaction(successor) is Status.COMMITTED
    assert get_value(scenario) == 1


def test_write_whose_locks_depend_on_its_predecessors_does_not_alternate_between_them():
    scenario = create_scenario(coalescing=False)
    votes = scenario.hold_messages(Vote)
    for item_id in (1, 2):
        scenario.submit_transaction("a", add_value(1, item_id))
    scenario.run_for(0.01)
    adapter, bases = scenario.nodes["a"].database.storage.adapter, []
    run_trials = adapter.run_trials

    def pick_other_row(requests):
        for request in requests:
            bases.append([operation[1][0] for operation in request.base])
            assert len(bases) < 10
            request.steps[0].statements = [add_value(1, 2 if bases[-1] == [1] else 1).build_statement(0)]
        return run_trials(requests)

    adapter.run_trials = pick_other_row
    transaction = scenario.submit_transaction("a", add_value(1))
    scenario.run_for(0.01)
    scenario.release_messages(votes)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert bases[:3] == [[], [1], [2]]


def test_ordered_claims_of_several_origins_run_in_batches():
    rides = "CREATE TABLE ride (id INTEGER PRIMARY KEY, value INTEGER);"
    vehicles = """CREATE TABLE vehicle (id INTEGER PRIMARY KEY, ride_id INTEGER);
        INSERT INTO vehicle (id) WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 900)
        SELECT n FROM s"""
    claim = """INSERT INTO ride VALUES (new.id, new.value);
        UPDATE vehicle SET ride_id = new.id WHERE id = (SELECT min(id) FROM vehicle WHERE ride_id IS NULL)"""
    views = {name: f"SELECT id, value FROM ride WHERE value = {index}" for index, name in enumerate("abc")}
    scenario = create_rule_scenario(
        d=(rides + vehicles, *(Share(name, "entry", view, claim) for name, view in views.items())),
        **{name: (rides, Share(name, "entry", view)) for name, view in views.items()},
    )
    scenario.cluster.network.conditions = Conditions(0.0025, 0.003, is_ordered=True)
    bookings = []
    for index in range(900):
        action = SqlAction(f"INSERT INTO ride VALUES ({index}, {index % 3})")
        bookings.append(scenario.submit_transaction("abc"[index % 3], action))
        scenario.run_for(0.002)
    scenario.run_for(0.15)

    assert {booking.status for booking in bookings} == {Status.COMMITTED}
    assert scenario.select_rows("d", "SELECT count(DISTINCT ride_id) FROM vehicle") == [(900,)]
