"""An origin obeys the limit of an overloaded member, and refuses no write that does not need that member."""

import pytest

from dejima.config.model import Settings, Share
from dejima.model.transactions import Status
from dejima.protocol.backlog import LIMIT_LIFETIME_SECONDS
from dejima.protocol.messages import AdmissionLimit, Vote
from dejima.protocol.trial_runner import TrialRunner
from tests.protocol.scenarios import SqlAction, create_rule_scenario

SCHEMA = """CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER);
CREATE TABLE memo (id INTEGER PRIMARY KEY)"""
SHARE = Share("g", "entry", "SELECT id, value FROM entry WHERE id > 0")
OTHER_SHARE = Share("h", "entry", "SELECT id, value FROM entry WHERE id < 0")
INSERT = "INSERT INTO entry VALUES ({}, 0)"
LIMIT = 8


def send_limit(scenario, limit, process_index=0):
    message = AdmissionLimit(process_index, limit)
    scenario.nodes["a"].call_node(lambda node, now: node.handle_message("b", message, now))


def run_write(scenario, sql):
    transaction = scenario.submit_transaction("a", SqlAction(sql))
    scenario.wait_for_status(transaction)
    return transaction.replies[-1].outcome


def submit_writes(scenario, row_ids):
    return [scenario.submit_transaction("a", SqlAction(INSERT.format(row_id))) for row_id in row_ids]


@pytest.fixture
def scenario():
    """Member a has as many open writes as the limit of b, which does not vote on them."""
    scenario = create_rule_scenario(
        a=(SCHEMA, SHARE, OTHER_SHARE), b=(SCHEMA, SHARE), c=(SCHEMA, OTHER_SHARE)
    )
    assert run_write(scenario, INSERT.format(100)).status is Status.COMMITTED
    scenario.hold_messages(Vote, sender="b")
    send_limit(scenario, LIMIT)
    submit_writes(scenario, range(1, LIMIT + 1))
    scenario.run_for(0.05)
    return scenario


@pytest.fixture
def trials(scenario, monkeypatch):
    """A list with an element for each further evaluation."""
    owners, start_evaluation = [], TrialRunner.start_evaluation
    monkeypatch.setattr(
        TrialRunner,
        "start_evaluation",
        lambda *arguments, **keywords: (
            owners.append(arguments[1]),
            start_evaluation(*arguments, **keywords),
        ),
    )
    return owners


@pytest.mark.parametrize("sql", [INSERT.format(50), "INSERT INTO entry SELECT 50, 0"], ids=["known", "new"])
def test_write_beyond_the_limit_is_refused(scenario, sql):
    error = run_write(scenario, sql).error

    assert (error.code, error.peer) == ("queue_full", "b")
    scenario.heal_and_check()
    assert scenario.select_rows("a", "SELECT id FROM entry WHERE id = 50") == []


def test_most_writes_of_a_burst_are_refused_before_their_trial(scenario, trials):
    writes = submit_writes(scenario, range(200, 400))
    scenario.run_for(0.05)

    assert {write.status for write in writes} == {Status.OVERLOADED}
    assert sum(len(owner.transactions) for owner in trials) <= len(writes) / 8


@pytest.mark.parametrize("sql", ["INSERT INTO memo VALUES (1)", INSERT.format(0)], ids=["new", "was shared"])
def test_local_write_exceeds_the_limit(scenario, sql):
    assert run_write(scenario, sql).status is Status.COMMITTED


def test_writes_for_an_idle_member_commit_during_a_burst(scenario):
    assert run_write(scenario, INSERT.format(-1)).status is Status.COMMITTED

    writes = submit_writes(scenario, [sign * row_id for row_id in range(200, 300) for sign in (1, -1)])

    assert {scenario.wait_for_status(write) for write in writes[::2]} == {Status.OVERLOADED}
    assert {scenario.wait_for_status(write) for write in writes[1::2]} == {Status.COMMITTED}


def test_local_write_survives_a_burst_if_its_template_has_been_local(scenario):
    assert run_write(scenario, INSERT.format(0)).status is Status.COMMITTED
    assert run_write(scenario, "DELETE FROM entry WHERE id = 0").status is Status.COMMITTED
    submit_writes(scenario, range(200, 300))

    assert run_write(scenario, INSERT.format(0)).status is Status.COMMITTED


@pytest.mark.xfail(strict=True, reason="beyond the probes, the recent routes of the template decide")
def test_first_local_write_of_a_shared_template_survives_a_burst(scenario):
    submit_writes(scenario, range(200, 300))

    assert run_write(scenario, INSERT.format(0)).status is Status.COMMITTED


def run_session(scenario, row_id):
    transaction = scenario.clients.create_transaction("a", [SqlAction(INSERT.format(row_id))])
    scenario.clients.start_session(transaction, None, 0.001)
    scenario.wait_until(lambda: transaction.replies)
    return transaction.replies[-1].outcome


@pytest.mark.parametrize(("row_id", "expected_code"), [(0, None), (50, "queue_full")])
def test_only_a_shared_session_is_refused(scenario, row_id, expected_code):
    error = run_session(scenario, row_id).error

    assert (error and error.code) == expected_code


def test_session_is_refused_at_its_first_write(scenario):
    assert run_session(scenario, 50).error.code == "queue_full"
    submit_writes(scenario, range(200, 300))
    statement, outcomes = SqlAction(INSERT.format(51)).build_statement(0), []

    scenario.nodes["a"].call_node(
        lambda node, now: node.execute_in_session(node.begin_session(now), statement, outcomes.append, now)
    )

    scenario.wait_until(lambda: outcomes)
    assert outcomes[0].error.code == "queue_full"


def test_session_that_begins_like_a_local_one_is_refused_at_its_shared_write(scenario):
    def run_statements(*texts):
        actions = list(map(SqlAction, texts))
        transaction = scenario.clients.create_transaction("a", actions)
        scenario.clients.start_session(transaction, None, 0.001)
        scenario.wait_until(lambda: transaction.replies)
        return transaction.replies[-1].outcome

    assert run_statements("INSERT INTO memo VALUES (1)").status is Status.COMMITTED
    assert run_statements("INSERT INTO memo VALUES (2)", INSERT.format(50)).error.code == "queue_full"
    submit_writes(scenario, range(200, 300))

    assert run_statements("INSERT INTO memo VALUES (3)").status is Status.COMMITTED
    submit_writes(scenario, range(300, 400))
    refused = run_statements("INSERT INTO memo VALUES (4)", INSERT.format(51))
    assert (refused.error.code, refused.transaction_id) == ("queue_full", "")  # It has not reached COMMIT.


def test_lowest_limit_of_a_members_processes_holds_until_it_ends(scenario):
    send_limit(scenario, 100, process_index=1)
    assert run_write(scenario, INSERT.format(50)).error.code == "queue_full"

    send_limit(scenario, 0)
    [write] = submit_writes(scenario, [51])
    scenario.heal_and_check()

    assert write.status is Status.COMMITTED


@pytest.mark.parametrize("interval_seconds", [0.0, 0.001], ids=["coalesced", "single"])
def test_first_limit_refuses_the_newest_writes_beyond_it(interval_seconds):
    scenario = create_rule_scenario(
        a=(SCHEMA, SHARE, OTHER_SHARE), b=(SCHEMA, SHARE), c=(SCHEMA, OTHER_SHARE)
    )
    assert run_write(scenario, INSERT.format(100)).status is Status.COMMITTED
    scenario.hold_messages(Vote, sender="b")
    writes = []
    for row_ids in ([1, 2], [3, 4], [5, -1, 6]):
        for row_id in row_ids:
            writes += submit_writes(scenario, [row_id])
            scenario.run_for(interval_seconds)
        scenario.run_for(0.005)

    send_limit(scenario, 4)
    scenario.run_for(0.001)
    send_limit(scenario, 2)
    scenario.heal_and_check()

    errors = [write.replies[-1].outcome.error for write in writes]
    assert [error and error.code for error in errors] == [None] * 4 + ["queue_full", None, "queue_full"]
    assert scenario.select_rows("b", "SELECT id FROM entry ORDER BY id") == [(1,), (2,), (3,), (4,), (100,)]


def test_overloaded_origin_runs_few_probes(scenario, trials):
    scenario.nodes["a"].call_node(lambda node, now: node.handle_message("a", AdmissionLimit(0, LIMIT), now))

    writes = submit_writes(scenario, range(200, 400))
    scenario.run_for(0.005)

    assert {write.status for write in writes} == {Status.OVERLOADED}
    assert sum(len(owner.transactions) for owner in trials) == 1


def test_limit_expires(scenario):
    scenario.run_for(LIMIT_LIFETIME_SECONDS)
    [write] = submit_writes(scenario, [50])
    scenario.heal_and_check()

    assert write.status is Status.COMMITTED


def test_local_write_does_not_time_out_behind_shared_writes():
    scenario = create_rule_scenario(
        Settings(max_active_transactions=2, max_queue_delay_ms=100), **dict.fromkeys("ab", (SCHEMA, SHARE))
    )
    scenario.hold_messages(Vote, sender="b")
    shared_writes = submit_writes(scenario, (1, 2, 3))
    scenario.run_for(0.01)

    assert run_write(scenario, "INSERT INTO memo VALUES (1)").status is Status.COMMITTED
    assert [write.replies[-1].outcome.error.code for write in shared_writes if write.replies] == [
        "queue_timeout"
    ]


def test_timeouts_at_a_slow_member_do_not_refuse_the_writes_of_another_group():
    scenario = create_rule_scenario(
        a=(SCHEMA, SHARE, OTHER_SHARE), b=(SCHEMA, SHARE), c=(SCHEMA, OTHER_SHARE)
    )
    assert run_write(scenario, INSERT.format(-1)).status is Status.COMMITTED
    scenario.hold_messages(Vote, sender="b")
    slow_writes, other_writes = [], []
    for row_id in range(1, 201):
        slow_writes.append(
            scenario.submit_transaction("a", SqlAction(INSERT.format(row_id)), timeout_seconds=1)
        )
        if row_id % 50 == 0 and row_id > 50:
            other_writes += submit_writes(scenario, [-row_id])
        scenario.run_for(0.04)
    scenario.run_for(2)

    assert {write.replies[-1].outcome.error.code for write in slow_writes} == {"timeout"}
    assert [write.status for write in other_writes] == [Status.COMMITTED] * 3
