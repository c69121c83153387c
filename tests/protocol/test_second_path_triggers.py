"""A write has two inputs at b, and the first fires a trigger on the row of the second."""

import pytest

from dejima.config.model import Share
from dejima.model.transactions import Status
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_late_inputs import share_columns

COLUMNS = ("id", "value", "flag")
SCHEMA = """CREATE TABLE item (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER, z INTEGER);
    INSERT INTO item VALUES (1, 0, 0, 0);"""
TRIGGER = """CREATE TRIGGER count_change AFTER UPDATE OF x ON item
    BEGIN UPDATE item SET z = z + 1 WHERE id = new.id; END;"""
LOST_WRITE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A later input assigns its whole row"
)


@pytest.mark.parametrize(
    "assignments", [["x = 1", "y = 1"], pytest.param(["x = 1, y = 1"], marks=LOST_WRITE)]
)
def test_input_by_a_second_path_keeps_the_write_of_a_trigger(assignments):
    ab, ac, bc = share_columns("ab", "x"), share_columns("ac", "y", "z"), share_columns("bc", "y", "z")
    scenario = create_rule_scenario(
        columns=COLUMNS, a=(SCHEMA, ab, ac), b=(SCHEMA + TRIGGER, ab, bc), c=(SCHEMA, ac, bc)
    )

    for assignment in assignments:
        transaction = scenario.submit_transaction(
            "a", SqlAction(f"UPDATE item SET {assignment} WHERE id = 1")
        )
        assert scenario.wait_for_status(transaction) == Status.COMMITTED
    scenario.run_for(0.1)

    assert scenario.select_rows("b", "SELECT x, y, z FROM item") == [(1, 1, 1)]


@LOST_WRITE
def test_written_putback_keeps_the_write_of_a_trigger_on_an_earlier_row():
    share, schema = share_columns("ab", "y", "z"), SCHEMA + "INSERT INTO item VALUES (2, 0, 0, 0);"
    trigger = """CREATE TRIGGER count_change AFTER UPDATE OF y ON item WHEN new.id = 1
        BEGIN UPDATE item SET z = z + 1 WHERE id = 2; END;"""
    scenario = create_rule_scenario(columns=COLUMNS, a=(schema, share), b=(schema + trigger, share))

    scenario.wait_for_status(scenario.submit_transaction("a", SqlAction("UPDATE item SET y = 1")))
    scenario.run_for(0.1)

    assert scenario.select_rows("b", "SELECT y = z FROM item WHERE id = 2") == [(1,)]


@LOST_WRITE
def test_update_does_not_reinsert_a_row_that_a_trigger_deleted():
    schema = SCHEMA + "CREATE TABLE sale (id INTEGER PRIMARY KEY, item_id INTEGER, amount INTEGER);"
    trigger = "CREATE TRIGGER sell AFTER INSERT ON sale BEGIN DELETE FROM item WHERE id = new.item_id; END;"
    sales = Share("entries", "entry", "SELECT id, item_id AS value, amount AS flag FROM sale")
    items = Share("items", "entry", "SELECT id, y AS value, z AS flag FROM item")
    for seed in range(12):  # The outcome depends on whether the two groups' deltas share a trial.
        scenario = create_rule_scenario(
            columns=COLUMNS,
            options={"seed": seed},
            a=(schema, sales, items),
            b=(schema + trigger, sales, items),
        )
        actions = SqlAction("INSERT INTO sale VALUES (1, 1, 5)"), SqlAction("UPDATE item SET y = 1")

        status = scenario.wait_for_status(scenario.submit_transaction("a", *actions))
        scenario.run_for(0.1)

        assert scenario.select_rows("b", "SELECT x FROM item") == (
            [] if status is Status.COMMITTED else [(0,)]
        )
