"""A slow member lowers the origin's admission limit, which must not refuse purely local writes."""

import pytest

from dejima.config.model import Settings, Share
from dejima.model.transactions import Status
from dejima.protocol.messages import Vote
from dejima.protocol.transactions.admission import AdmissionLimit
from tests.protocol.scenarios import SqlAction, create_rule_scenario

SCHEMA = """CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER);
CREATE TABLE memo (id INTEGER PRIMARY KEY)"""
SHARE = Share("g", "entry", "SELECT id, value FROM entry WHERE id > 0")
INSERT = "INSERT INTO entry VALUES ({}, 0)"
LIMIT = 8


@pytest.fixture
def scenario(monkeypatch):
    """Member a has as many open writes as its lowered limit, and b does not vote on them."""
    monkeypatch.setattr(AdmissionLimit, "compute_limit", lambda *_: LIMIT)
    scenario = create_rule_scenario(**dict.fromkeys("ab", (SCHEMA, SHARE)))
    assert run_write(scenario, INSERT.format(100)).status is Status.COMMITTED
    scenario.hold_messages(Vote, sender="b")
    for row_id in range(1, LIMIT + 1):
        scenario.submit_transaction("a", SqlAction(INSERT.format(row_id)))
    scenario.run_for(0.05)
    return scenario


def test_local_write_does_not_time_out_behind_shared_writes():
    scenario = create_rule_scenario(
        Settings(max_active_transactions=2, max_queue_delay_ms=100), **dict.fromkeys("ab", (SCHEMA, SHARE))
    )
    scenario.hold_messages(Vote, sender="b")
    shared_writes = [scenario.submit_transaction("a", SqlAction(INSERT.format(n))) for n in (1, 2, 3)]
    scenario.run_for(0.01)

    assert run_write(scenario, "INSERT INTO memo VALUES (1)").status is Status.COMMITTED
    assert [write.replies[-1].outcome.error.code for write in shared_writes if write.replies] == [
        "queue_timeout"
    ]


def test_timeouts_at_a_slow_member_do_not_refuse_the_writes_of_another_group():
    other_share = Share("h", "entry", "SELECT id, value FROM entry WHERE id < 0")
    scenario = create_rule_scenario(
        a=(SCHEMA, SHARE, other_share), b=(SCHEMA, SHARE), c=(SCHEMA, other_share)
    )
    assert run_write(scenario, INSERT.format(-1)).status is Status.COMMITTED
    scenario.hold_messages(Vote, sender="b")
    slow_writes, other_writes = [], []
    for row_id in range(1, 201):
        slow_writes.append(
            scenario.submit_transaction("a", SqlAction(INSERT.format(row_id)), timeout_seconds=1)
        )
        if row_id % 50 == 0 and row_id > 50:
            other_writes.append(scenario.submit_transaction("a", SqlAction(INSERT.format(-row_id))))
        scenario.run_for(0.04)
    scenario.run_for(2)

    assert {write.replies[-1].outcome.error.code for write in slow_writes} == {"timeout", "queue_full"}
    assert [write.status for write in other_writes] == [Status.COMMITTED] * 3


def run_write(scenario, sql):
    transaction = scenario.submit_transaction("a", SqlAction(sql))
    scenario.wait_for_status(transaction)
    return transaction.replies[-1].outcome


@pytest.mark.parametrize("sql", ["INSERT INTO memo VALUES (1)", INSERT.format(0)], ids=["new", "was shared"])
def test_local_write_exceeds_the_lowered_limit(scenario, sql):
    assert run_write(scenario, sql).status is Status.COMMITTED


@pytest.mark.parametrize(("row_id", "expected_code"), [(0, None), (50, "queue_full")])
def test_only_a_shared_session_is_refused(scenario, row_id, expected_code):
    transaction = scenario.clients.create_transaction("a", [SqlAction(INSERT.format(row_id))])
    scenario.clients.start_session(transaction, None, 0.001)
    scenario.wait_until(lambda: transaction.replies)

    error = transaction.replies[-1].outcome.error
    assert (error and error.code) == expected_code


@pytest.mark.parametrize("sql", [INSERT.format(50), "INSERT INTO entry SELECT 50, 0"], ids=["known", "new"])
def test_shared_write_is_refused(scenario, sql):
    assert run_write(scenario, sql).error.code == "queue_full"
    scenario.heal_and_check()
    assert scenario.select_rows("a", "SELECT id FROM entry WHERE id = 50") == []


@pytest.mark.xfail(strict=True, reason="while 8 writes await their trial, the template's last use decides")
def test_local_write_with_a_shared_template_survives_a_burst(scenario):
    for row_id in range(50, 58):
        scenario.submit_transaction("a", SqlAction(INSERT.format(row_id)))

    assert run_write(scenario, INSERT.format(0)).status is Status.COMMITTED
