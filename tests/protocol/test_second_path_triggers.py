"""A write reaches b through two shares, and the input of one fires a trigger on a column of the other."""

from collections import defaultdict

import pytest
from msgspec import structs

from dejima.config.model import Settings, Share
from dejima.protocol.messages import Delta, RoundGrant
from dejima.transactions import Status
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_late_inputs import share_columns

COLUMNS = ("id", "value", "flag")
SCHEMA = """CREATE TABLE item (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER, z INTEGER);
    INSERT INTO item VALUES (1, 0, 0, 0);"""
TRIGGER = """CREATE TRIGGER count_change AFTER UPDATE OF x ON item WHEN new.x <> old.x
    BEGIN UPDATE item SET z = z + 1 WHERE id = new.id; END;"""
TRIANGLE = {"ab": "x", "ac": "yz", "bc": "yz"}
SALE_SCHEMA = "CREATE TABLE sale (id INTEGER PRIMARY KEY, item_id INTEGER, amount INTEGER);"
SALE_TRIGGER = """CREATE TRIGGER count_sale AFTER INSERT ON sale
    BEGIN UPDATE item SET z = z + new.amount WHERE id = new.item_id; END;"""


def create_scenario(layout, triggers, create_share=share_columns):
    """Each letter of a group in `layout` is a member. `triggers` has further schema SQL by member."""
    shares = defaultdict(list)
    for group, columns in layout.items():
        for peer in group:
            shares[peer].append(create_share(group, *columns))
    peers = {peer: (SCHEMA + triggers.get(peer, ""), *shares[peer]) for peer in shares}
    return create_rule_scenario(columns=COLUMNS, **peers)


def run_write(scenario, sql, delayed_link=None):
    """`delayed_link` is the sender and the receiver of the deltas that arrive last."""
    held = delayed_link and scenario.hold_messages(Delta, sender=delayed_link[0], receiver=delayed_link[1])
    transaction = scenario.submit_transaction("a", SqlAction(sql))
    if held:
        scenario.run_for(0.05)
        scenario.release_messages(held)
    status = scenario.wait_for_status(transaction)
    scenario.run_for(0.1)
    return status


def select_values(scenario, peers, columns="y, z"):
    return [row for peer in peers for row in scenario.select_rows(peer, f"SELECT {columns} FROM item")]


@pytest.mark.parametrize("assignments", [["x = 1", "y = 1"], ["x = 1, y = 1"]])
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


@pytest.mark.parametrize("delayed_link", ["ab", "ac", "bc", "cb"])
@pytest.mark.parametrize(
    "layout", [TRIANGLE, TRIANGLE | {"bd": "z", "ad": "z"}, {"ab": "x", "abc": "yz"}], ids=",".join
)
def test_trigger_write_reaches_all_members_in_any_arrival_order(layout, delayed_link):
    scenario = create_scenario(layout, {"b": TRIGGER})

    assert run_write(scenario, "UPDATE item SET x = 1, y = 1", delayed_link) is Status.COMMITTED
    assert select_values(scenario, "abc") == [(1, 1)] * 3


def test_delegated_writes_keep_each_trigger_write():
    def create_share(*arguments):
        return structs.replace(share_columns(*arguments), delegate=True)

    scenario = create_scenario(TRIANGLE, {"b": TRIGGER}, create_share)
    action = SqlAction("UPDATE item SET x = x + 1, y = y + 1 WHERE id = 1")
    for _ in range(3):
        transactions = [scenario.submit_transaction("a", action) for _ in range(6)]
        assert set(map(scenario.wait_for_status, transactions)) == {Status.COMMITTED}
    scenario.run_for(0.1)

    assert select_values(scenario, "abc") == [(18, 18)] * 3


def test_second_path_keeps_the_side_effect_of_a_putback():
    ab, ac, bc = share_columns("ab", "x"), share_columns("ac", "y", "z"), share_columns("bc", "y", "z")
    counting = structs.replace(ab, on_update="UPDATE item SET x = new.value, z = z + 1 WHERE id = new.id")
    scenario = create_rule_scenario(
        columns=COLUMNS, a=(SCHEMA, ab, ac), b=(SCHEMA, counting, bc), c=(SCHEMA, ac, bc)
    )

    assert run_write(scenario, "UPDATE item SET x = 1, y = 1") is Status.COMMITTED
    assert select_values(scenario, "abc") == [(1, 1)] * 3


@pytest.mark.parametrize("delayed_group", ["items", "sales"])
@pytest.mark.parametrize("row_count", [1, 40])
def test_trigger_of_another_table_keeps_its_write(row_count, delayed_group):
    sales = Share("sales", "entry", "SELECT id, item_id AS value, amount AS flag FROM sale")
    items = Share("items", "entry", "SELECT id, y AS value, z AS flag FROM item")
    schema = SCHEMA + SALE_SCHEMA
    schema += "".join(f"INSERT INTO item VALUES ({key}, 0, 0, 0);" for key in range(2, row_count + 1))
    scenario = create_rule_scenario(
        Settings(large_transaction_rows=20, chunk_rows=10),
        COLUMNS,
        a=(schema, sales, items),
        b=(schema + SALE_TRIGGER, sales, items),
    )
    held = scenario.hold_messages(Delta, group=delayed_group)
    actions = SqlAction("INSERT INTO sale SELECT id, id, 5 FROM item"), SqlAction("UPDATE item SET y = 1")

    transaction = scenario.submit_transaction("a", *actions)
    scenario.run_for(0.05)
    scenario.release_messages(held)

    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    scenario.run_for(0.1)
    assert select_values(scenario, "ab") == [(1, 5)] * 2 * row_count


@pytest.mark.parametrize(
    ("layout", "trigger"),
    [
        (TRIANGLE | {"ab": "xz"}, TRIGGER),
        (TRIANGLE, TRIGGER.replace("OF x ON item WHEN new.x <> old.x", "OF x, y ON item")),
    ],
    ids=["first_input", "second_input"],
)
def test_trigger_that_overwrites_its_own_input_needs_amends(layout, trigger):
    scenario = create_scenario(layout, {"b": trigger})

    assert run_write(scenario, "UPDATE item SET x = 1, y = 1") is Status.REJECTED
    assert select_values(scenario, "abc", "x, y, z") == [(0, 0, 0)] * 3


@pytest.mark.parametrize(
    ("triggers", "assignments", "expected"),
    [
        ({"a": TRIGGER, "b": TRIGGER}, "x = 1, y = 1", (1, 1)),
        ({"b": TRIGGER}, "x = 1, y = 1, z = 7", (1, 7)),
        ({"b": TRIGGER.replace("<>", "<")}, "x = 1, y = 1", (1, 0)),
    ],
    ids=["same_trigger_at_origin", "client_assigns_column", "trigger_does_not_fire"],
)
def test_write_without_a_retained_value_needs_no_amendment(triggers, assignments, expected):
    scenario = create_scenario(TRIANGLE, triggers)

    assert run_write(scenario, f"UPDATE item SET {assignments}", "cb") is Status.COMMITTED
    assert select_values(scenario, "abc") == [expected] * 3
    assert not scenario.list_messages(RoundGrant)


def create_derived_scenario(trigger):
    """The triangle with derived putbacks, which also insert rows and update keys."""
    schema = SCHEMA.replace("INTEGER,", "INTEGER DEFAULT 0,").replace("z INTEGER", "z INTEGER DEFAULT 0")
    schema += "ALTER TABLE item ADD w INTEGER DEFAULT 0; INSERT INTO item (id) VALUES (2);"
    ab = Share("ab", "entry", "SELECT id, x AS value, w AS flag FROM item")
    ac, bc = (Share(group, "entry", "SELECT id, y AS value, z AS flag FROM item") for group in ("ac", "bc"))
    return create_rule_scenario(
        columns=COLUMNS, a=(schema, ab, ac), b=(schema + trigger, ab, bc), c=(schema, ac, bc)
    )


@pytest.mark.parametrize(
    "statements",
    [
        ["DELETE FROM item WHERE id = 2", "INSERT INTO item (id) VALUES (3)"],
        ["UPDATE item SET id = 3 WHERE id = 2"],
    ],
    ids=["replacement", "key_update"],
)
def test_trigger_write_survives_if_another_row_changes_its_key(statements):
    scenario = create_derived_scenario(TRIGGER)
    actions = map(SqlAction, ["UPDATE item SET x = 1, y = 1 WHERE id = 1", *statements])

    assert scenario.wait_for_status(scenario.submit_transaction("a", *actions)) is Status.COMMITTED
    scenario.run_for(0.1)
    for peer in "abc":
        assert scenario.select_rows(peer, "SELECT id, y, z FROM item ORDER BY id") == [(1, 1, 1), (3, 0, 0)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The row from c has a new key, so all its values count"
)
@pytest.mark.parametrize(
    ("trigger", "sql"),
    [
        (TRIGGER, "UPDATE item SET id = 3, x = 1, y = 1 WHERE id = 1"),
        (
            TRIGGER.replace("UPDATE OF x ON item WHEN new.x <> old.x", "INSERT ON item"),
            "INSERT INTO item (id, x, y) VALUES (3, 1, 1)",
        ),
    ],
    ids=["key_update", "insertion"],
)
def test_row_with_a_new_key_keeps_the_write_of_a_trigger(trigger, sql):
    scenario = create_derived_scenario(trigger)

    run_write(scenario, sql, "cb")

    assert scenario.select_rows("b", "SELECT id FROM item WHERE x <> z") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The written on_update of row 2 assigns z")
def test_written_putback_keeps_the_write_of_a_trigger_on_an_earlier_row():
    share, schema = share_columns("ab", "y", "z"), SCHEMA + "INSERT INTO item VALUES (2, 0, 0, 0);"
    trigger = """CREATE TRIGGER count_change AFTER UPDATE OF y ON item WHEN new.id = 1
        BEGIN UPDATE item SET z = z + 1 WHERE id = 2; END;"""
    scenario = create_rule_scenario(columns=COLUMNS, a=(schema, share), b=(schema + trigger, share))

    run_write(scenario, "UPDATE item SET y = 1")

    assert scenario.select_rows("b", "SELECT y = z FROM item WHERE id = 2") == [(1,)]
