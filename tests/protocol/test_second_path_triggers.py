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
SEEDS = pytest.mark.parametrize("seed", range(12))  # The outcome depends on whether deltas share a trial.


def create_triangle(seed, origin_trigger=""):
    ab, ac, bc = share_columns("ab", "x"), share_columns("ac", "y", "z"), share_columns("bc", "y", "z")
    return create_rule_scenario(
        columns=COLUMNS,
        options={"seed": seed},
        a=(SCHEMA + origin_trigger, ab, ac),
        b=(SCHEMA + TRIGGER, ab, bc),
        c=(SCHEMA, ac, bc),
    )


def update_item(scenario, assignment):
    transaction = scenario.submit_transaction("a", SqlAction(f"UPDATE item SET {assignment}"))
    status = scenario.wait_for_status(transaction)
    scenario.run_for(0.1)
    return status


@SEEDS
def test_input_by_a_second_path_cannot_undo_the_write_of_a_trigger(seed):
    scenario = create_triangle(seed)

    assert update_item(scenario, "x = 1, y = 1") is Status.REJECTED
    assert [update_item(scenario, each) for each in ("x = 1", "y = 1")] == [Status.COMMITTED] * 2
    assert [scenario.select_rows(name, "SELECT y, z FROM item") for name in "abc"] == [[(1, 1)]] * 3


@SEEDS
def test_input_by_a_second_path_may_repeat_the_write_of_a_trigger(seed):
    scenario = create_triangle(seed, TRIGGER)

    assert update_item(scenario, "x = 1, y = 1") is Status.COMMITTED
    assert scenario.select_rows("b", "SELECT x, y, z FROM item") == [(1, 1, 1)]


def test_written_putback_cannot_undo_the_write_of_a_trigger_on_an_earlier_row():
    share, schema = share_columns("ab", "y", "z"), SCHEMA + "INSERT INTO item VALUES (2, 0, 0, 0);"
    trigger = """CREATE TRIGGER count_change AFTER UPDATE OF y ON item WHEN new.id = 1
        BEGIN UPDATE item SET z = z + 1 WHERE id = 2; END;"""
    scenario = create_rule_scenario(columns=COLUMNS, a=(schema, share), b=(schema + trigger, share))

    assert update_item(scenario, "y = 1") is Status.REJECTED
    assert scenario.select_rows("b", "SELECT y, z FROM item") == [(0, 0)] * 2


@SEEDS
def test_update_does_not_reinsert_a_row_that_a_trigger_deleted(seed):
    schema = SCHEMA + "CREATE TABLE sale (id INTEGER PRIMARY KEY, item_id INTEGER, amount INTEGER);"
    trigger = "CREATE TRIGGER sell AFTER INSERT ON sale BEGIN DELETE FROM item WHERE id = new.item_id; END;"
    sales = Share("entries", "entry", "SELECT id, item_id AS value, amount AS flag FROM sale")
    items = Share("items", "entry", "SELECT id, y AS value, z AS flag FROM item")
    scenario = create_rule_scenario(
        columns=COLUMNS, options={"seed": seed}, a=(schema, sales, items), b=(schema + trigger, sales, items)
    )
    actions = SqlAction("INSERT INTO sale VALUES (1, 1, 5)"), SqlAction("UPDATE item SET y = 1")

    assert scenario.wait_for_status(scenario.submit_transaction("a", *actions)) is Status.REJECTED
    assert scenario.select_rows("b", "SELECT x FROM item") == [(0,)]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("origin_trigger", "expected_rows"),
    [("", [(1, 0), (2, 0)]), (TRIGGER, [(2, 1), (3, 1)])],
    ids=["differs", "agrees"],
)
def test_key_shift_cannot_undo_the_write_of_a_trigger(seed, origin_trigger, expected_rows):
    schema = SCHEMA + "INSERT INTO item VALUES (2, 0, 0, 0); ALTER TABLE item ADD w INTEGER;"
    ab = Share("ab", "entry", "SELECT id, x AS value, w AS flag FROM item")
    ac, bc = (Share(group, "entry", "SELECT id, y AS value, z AS flag FROM item") for group in ("ac", "bc"))
    scenario = create_rule_scenario(
        columns=COLUMNS,
        options={"seed": seed},
        a=(schema + origin_trigger, ab, ac),
        b=(schema + TRIGGER, ab, bc),
        c=(schema, ac, bc),
    )
    actions = (SqlAction(f"UPDATE item SET x = 1, y = 1, id = id + 1 WHERE id = {key}") for key in (2, 1))

    scenario.wait_for_status(scenario.submit_transaction("a", *actions))
    scenario.run_for(0.1)

    assert scenario.select_rows("b", "SELECT id, z FROM item ORDER BY id") == expected_rows
