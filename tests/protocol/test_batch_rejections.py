"""A step of a committed batch is rejected only once reads show the earlier step that caused it."""

import pytest

from dejima.config.model import Settings, Share
from dejima.engine.jobs import Apply
from dejima.model.transactions import Status
from dejima.protocol.messages import Decision, Vote
from tests.protocol import test_conditional_votes
from tests.protocol.scenarios import SqlAction, create_rule_scenario

SCHEMA = "CREATE TABLE seat (id INTEGER PRIMARY KEY, value INTEGER CHECK (value <= 100));"
INSERT = "INSERT INTO seat VALUES (:id, 0)"
ADD = "UPDATE seat SET value = value + :amount WHERE id = 1"


@pytest.fixture
def scenario():
    member = SCHEMA, Share("pool", "entry", "SELECT id, value FROM seat")
    scenario = create_rule_scenario(Settings(), options={"write_trace": None}, a=member, b=member)
    scenario.wait_for_status(submit_without_key(scenario, "a", INSERT, id=1))
    return scenario


def submit_without_key(scenario, origin, sql, **parameters):
    """A rejection with an idempotency key is stored, and so follows the origin's apply in any case."""
    transaction = scenario.clients.create_transaction(origin, [SqlAction(sql, parameters)])
    transaction.idempotency_key = None
    scenario.clients.submit_transaction(transaction)
    return transaction


def delay_applies(scenario):
    scenario.nodes["a"].draw_job_delay = lambda job: 0.2 if type(job) is Apply else 0.0


def test_coalesced_duplicate_is_rejected_after_the_apply_of_the_row(scenario):
    delay_applies(scenario)
    _, duplicate = (submit_without_key(scenario, "a", INSERT, id=2) for _ in range(2))
    assert scenario.wait_for_status(duplicate) is Status.REJECTED
    assert scenario.get_counter("coalesced_writes") == 2
    assert scenario.select_rows("a", "SELECT id FROM seat WHERE id = 2") == [(2,)]


def test_step_of_a_turn_is_rejected_after_the_apply_of_its_cause(scenario):
    for _ in range(3):
        for origin in "ab" * 5:
            submit_without_key(scenario, origin, ADD, amount=1)
        scenario.wait_until_idle()
    step_count = scenario.get_counter("queued_steps")
    delay_applies(scenario)
    _, excess = (submit_without_key(scenario, "a", ADD, amount=60) for _ in range(2))
    assert scenario.wait_for_status(excess) is Status.REJECTED
    assert scenario.get_counter("queued_steps") == step_count + 2
    assert scenario.select_rows("a", "SELECT value FROM seat") == [(90,)]


def test_rejection_that_waits_for_a_slow_apply_causes_no_vote_timeout():
    scenario = test_conditional_votes.create_scenario()
    scenario.nodes["h"].draw_job_delay = lambda job: 2.0 if type(job) is Apply else 0.0
    decisions = scenario.hold_messages(Decision, receiver="h")
    test_conditional_votes.insert_item(scenario, "a", 7)
    scenario.wait_for_message(Vote, sender="h")
    second_insert = test_conditional_votes.insert_item(scenario, "b", 7)
    scenario.wait_for_message(Vote, sender="h", receiver="b")
    scenario.release_messages(decisions)
    assert scenario.wait_for_status(second_insert) is Status.REJECTED
    assert scenario.get_counter("vote_timeouts") == 0
