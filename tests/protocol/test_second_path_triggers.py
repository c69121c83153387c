"""A write reaches b by two paths, and the first input fires a trigger at b."""

import pytest

from dejima.transactions import Status
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_late_inputs import share_columns

SCHEMA = """CREATE TABLE item (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER, z INTEGER);
    INSERT INTO item VALUES (1, 0, 0, 0);"""
TRIGGER = """CREATE TRIGGER count_change AFTER UPDATE OF x ON item
    BEGIN UPDATE item SET z = z + 1 WHERE id = new.id; END;"""
LOST_WRITE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="The input from c resets z at b")


@pytest.mark.parametrize(
    "assignments", [["x = 1", "y = 1"], pytest.param(["x = 1, y = 1"], marks=LOST_WRITE)]
)
def test_input_by_a_second_path_keeps_the_write_of_a_trigger(assignments):
    ab, ac, bc = share_columns("ab", "x"), share_columns("ac", "y", "z"), share_columns("bc", "y", "z")
    scenario = create_rule_scenario(
        columns=("id", "value", "flag"), a=(SCHEMA, ab, ac), b=(SCHEMA + TRIGGER, ab, bc), c=(SCHEMA, ac, bc)
    )

    for assignment in assignments:
        transaction = scenario.submit_transaction(
            "a", SqlAction(f"UPDATE item SET {assignment} WHERE id = 1")
        )
        assert scenario.wait_for_status(transaction) == Status.COMMITTED
    scenario.run_for(0.1)

    assert scenario.select_rows("b", "SELECT x, y, z FROM item") == [(1, 1, 1)]
