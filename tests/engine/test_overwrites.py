"""An input is refused if it would undo what an earlier putback's trigger wrote, and only then."""

import pytest

from dejima.engine.interface import PUTBACK_MISMATCH, Step
from dejima.model.changes import create_key_update_marker
from tests.support.members import define_share

SCHEMA = """CREATE TABLE item (id int PRIMARY KEY, x int, y int, z int, secret text);
CREATE TABLE sale (id int PRIMARY KEY, item_id int, amount int);
INSERT INTO item VALUES (1, 0, 0, 0, 'first'), (2, 0, 0, 0, 'second');
INSERT INTO sale VALUES (1, 1, 5);"""
ORIGINAL_ROWS = [(1, 0, 0, 0, "first"), (2, 0, 0, 0, "second")]
ITEM_QUERY = "SELECT * FROM item ORDER BY id"
WRITTEN_UPDATE = {"on_update": "UPDATE item SET y = new.y, z = new.z WHERE id = new.id"}
PUTBACKS = pytest.mark.parametrize(
    "options", [{}, WRITTEN_UPDATE, {"amends": ("y",)}], ids=["derived", "written", "amending"]
)
ADD_SALE = "INSERT", "sale", "UPDATE item SET z = z + new.amount WHERE id = new.item_id"
REMOVE_SALE = "DELETE", "sale", "UPDATE item SET z = z - old.amount WHERE id = old.item_id"
UPDATE_X = "x", [("t", (1,), (1, 0), (1, 1))]
UPDATE_Y = "yz", [("t", (1,), (1, 0, 0), (1, 1, 0))]
INSERT_SALE = "sales", [("t", (2,), None, (2, 1, 5))]


@pytest.fixture
def open_receiver(open_member, database_url):
    def open_with_triggers(triggers, schema=SCHEMA, x_options=None, **options):
        for index, (event, table, statement) in enumerate(triggers):
            header = f"CREATE TRIGGER effect_{index} AFTER {event} ON {table} FOR EACH ROW"
            if database_url.startswith("postgres"):
                schema += f"""CREATE FUNCTION effect_{index}() RETURNS trigger LANGUAGE plpgsql
                    AS $$ BEGIN {statement}; RETURN NULL; END $$;
                    {header} EXECUTE FUNCTION effect_{index}();"""
            else:
                schema += f"{header} BEGIN {statement}; END;"
        return open_member(
            schema,
            define_share("x.t", "id, x", "SELECT id, x FROM item", **(x_options or {})),
            define_share("yz.t", "id, y, z", "SELECT id, y, z FROM item", **options),
            define_share("sales.t", "id, item_id, amount", "SELECT id, item_id, amount FROM sale"),
        )

    return open_with_triggers


def submit_inputs(member, *incoming):
    """Return the refusal, or commit the inputs and return None."""
    trial = member.run_steps([Step(incoming=incoming, origin="other")])
    if trial.steps[0].refusal is None:
        member.apply_trial(trial)
    return trial.steps[0].refusal


@PUTBACKS
@pytest.mark.parametrize(
    ("trigger", "first_input"),
    [
        (("UPDATE OF x", "item", "UPDATE item SET z = z + 1 WHERE id = new.id"), UPDATE_X),
        (ADD_SALE, INSERT_SALE),
        (("INSERT", "sale", "DELETE FROM item WHERE id = new.item_id"), INSERT_SALE),
        (("UPDATE OF x", "item", "DELETE FROM item WHERE id = 1"), ("x", [("t", (2,), (2, 0), (2, 1))])),
    ],
    ids=["same_row", "other_table", "deletion", "deletion_of_another_row"],
)
def test_update_cannot_undo_a_trigger_in_either_order(open_receiver, options, trigger, first_input):
    member = open_receiver([trigger], **options)

    assert submit_inputs(member, first_input, UPDATE_Y).code == PUTBACK_MISMATCH
    assert submit_inputs(member, UPDATE_Y, first_input).code == PUTBACK_MISMATCH
    assert member.select_rows(ITEM_QUERY) == ORIGINAL_ROWS


def test_update_does_not_reinsert_a_row_that_an_amending_putback_deleted(open_receiver):
    trigger = "UPDATE OF x", "item", "DELETE FROM item WHERE id = 1"
    member = open_receiver([trigger], x_options={"amends": ("x",)})
    updates = "yz", [("t", (key,), (key, 0, 0), (key, 1, 0)) for key in (1, 2)]
    first_input = "x", [("t", (1,), (1, 0), (1, 1))]

    assert submit_inputs(member, first_input, updates).code == PUTBACK_MISMATCH
    assert submit_inputs(member, ("x", [("t", (2,), (2, 0), (2, 1))]), updates).code == PUTBACK_MISMATCH


def test_refusal_names_the_column(open_receiver):
    assert "wrote to column z" in submit_inputs(open_receiver([ADD_SALE]), INSERT_SALE, UPDATE_Y).message


def test_key_update_cannot_undo_a_trigger(open_receiver):
    changes = [
        ("t", (1,), (1, 0, 0), None),
        ("t", (3,), None, (3, 0, 0)),
        create_key_update_marker("t", (1,), (3,)),
    ]

    assert submit_inputs(open_receiver([ADD_SALE]), INSERT_SALE, ("yz", changes)).code == PUTBACK_MISMATCH


@pytest.mark.parametrize("options", [{}, WRITTEN_UPDATE], ids=["derived", "written"])
@pytest.mark.parametrize(
    ("incoming", "expected_row"),
    [
        pytest.param([INSERT_SALE, ("yz", [("t", (1,), (1, 0, 0), (1, 1, 5))])], (1, 5), id="equal_trigger"),
        pytest.param([INSERT_SALE, ("yz", [("t", (1,), (1, 0, 0), (1, 1, 9))])], (1, 9), id="assignment"),
        pytest.param([INSERT_SALE, ("yz", [("t", (2,), (2, 0, 0), (2, 1, 0))])], (0, 5), id="other_row"),
        pytest.param(
            [("sales", [("t", (1,), (1, 1, 5), None), *INSERT_SALE[1]]), UPDATE_Y], (1, 0), id="zero_sum"
        ),
        pytest.param(
            [INSERT_SALE, UPDATE_Y, ("sales", [("t", (1,), (1, 1, 5), None)])], (1, 0), id="late_zero_sum"
        ),
    ],
)
def test_update_that_agrees_with_the_triggers_commits(open_receiver, options, incoming, expected_row):
    member = open_receiver([ADD_SALE, REMOVE_SALE], **options)

    assert submit_inputs(member, *incoming) is None
    assert member.select_rows("SELECT y, z, secret FROM item WHERE id = 1") == [(*expected_row, "first")]


def test_update_sets_the_values_of_another_base_row_at_its_key(open_member):
    schema = """CREATE TABLE item (id int PRIMARY KEY, slot int, y int, z int);
        INSERT INTO item VALUES (1, 7, 0, 0), (2, 8, 0, 3);"""
    member = open_member(
        schema,
        define_share("slots.t", "id, slot", "SELECT id, slot FROM item"),
        define_share("yz.t", "slot, y, z", "SELECT slot, y, z FROM item WHERE slot = 7", key=("slot",)),
    )
    exchange = "slots", [("t", (1,), (1, 7), (1, 9)), ("t", (2,), (2, 8), (2, 7))]

    assert submit_inputs(member, exchange, ("yz", [("t", (7,), (7, 0, 0), (7, 1, 0))])) is None
    assert member.select_rows(ITEM_QUERY) == [(1, 9, 0, 0), (2, 7, 1, 0)]
