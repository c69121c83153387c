"""Writes that meet only through range conditions are serialized, and other writes do not wait for a range."""

from itertools import pairwise
from random import Random

import pytest

from dejima.config.model import Share
from dejima.model import spans
from dejima.model.transactions import Status
from dejima.protocol.attempts.pipeline import MAX_OPERATIONS_PER_STEP
from dejima.protocol.consensus.witness_messages import Accept
from dejima.protocol.messages import Delta
from tests.protocol.scenarios import Scenario, SqlAction, create_rule_scenario

SCHEMA = "CREATE TABLE slot (id INTEGER PRIMARY KEY, value INTEGER); CREATE INDEX by_value ON slot (value);"
ROWS = """INSERT INTO slot WITH RECURSIVE s(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s LIMIT 200)
SELECT n, n FROM s"""
VIEW = "SELECT id, value FROM slot"
BOOK_IF_FREE = """INSERT INTO slot SELECT :id, :value
WHERE NOT EXISTS (SELECT 1 FROM slot WHERE value > :value - 5 AND value < :value + 5)"""


def create_scenario(schema):
    peers = {name: (schema, Share("all", "entry", VIEW)) for name in "abc"}
    return create_rule_scenario(options={"write_trace": None}, **peers)


def list_smallest_gaps(seed_count):
    """Yield, for each seed, the smallest distance between two slots that racing clients have booked."""
    for random in map(Random, range(seed_count)):
        scenario, writes = create_scenario(SCHEMA), []
        for row_id in range(30):
            action = SqlAction(BOOK_IF_FREE, {"id": row_id, "value": random.randrange(60)})
            writes.append(scenario.submit_transaction(random.choice("abc"), action))
            scenario.run_for(random.expovariate(2000))
        assert set(map(scenario.wait_for_status, writes)) == {Status.COMMITTED}
        values = [value for (value,) in scenario.select_rows("a", "SELECT value FROM slot ORDER BY value")]
        yield min(second - first for first, second in pairwise(values))


def test_racing_bookings_of_free_ranges_never_overlap():
    assert min(list_smallest_gaps(5)) >= 5


def test_racing_bookings_overlap_if_a_box_covers_nothing(monkeypatch):
    monkeypatch.setattr(spans, "_is_in_box", lambda *_: False)
    assert any(gap < 5 for gap in list_smallest_gaps(5))


def test_undecided_deletion_of_a_range_delays_no_write_outside_it():
    scenario = create_scenario(SCHEMA + ROWS)
    scenario.hold_messages(Accept, sender="a")
    scenario.submit_transaction("a", SqlAction("DELETE FROM slot WHERE value < 100"))
    scenario.wait_for_message(Accept, sender="a")
    scenario.submit_transaction("b", SqlAction("UPDATE slot SET value = 100 WHERE id = 150"))
    scenario.wait_for_message(Accept, sender="b")

    assert scenario.get_counter("lock_waits") == 0


@pytest.mark.parametrize("row_count", [MAX_OPERATIONS_PER_STEP, MAX_OPERATIONS_PER_STEP + 1])
def test_small_write_follows_only_a_predecessor_with_few_operations(row_count, monkeypatch):
    monkeypatch.setattr(Scenario, "worker_count", 0)  # Attempts pipeline only within one process.
    scenario = create_scenario(SCHEMA + ROWS)
    scenario.hold_messages(Accept, sender="a")
    scenario.submit_transaction("a", SqlAction(f"UPDATE slot SET value = -1 WHERE id < {row_count}"))
    scenario.wait_for_message(Accept, sender="a")
    scenario.submit_transaction("b", SqlAction("UPDATE slot SET value = value + 7 WHERE id = 0"))
    scenario.run_for(0.03)
    has_followed = any(each.header.coordinator == "b" for each in scenario.list_messages(Delta))

    assert has_followed == (row_count == MAX_OPERATIONS_PER_STEP)
    scenario.heal_and_check()
    assert scenario.select_rows("c", "SELECT value FROM slot WHERE id = 0") == [(6,)]
