"""A step names the missing inputs that decide a filter indirectly, or through a table of the same group."""

import pytest

from tests.engine.test_partial_inputs import INPUT_SHARES, SCHEMA, UPDATE
from tests.engine.test_view_deltas import REJECTING_PUTBACKS
from tests.support.members import define_share

HIDDEN_COLUMN = "ALTER TABLE item ADD is_hidden int DEFAULT 0;"
FUNCTION = "CREATE FUNCTION set_flag() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {}; RETURN NEW; END$$;"
TRIGGER = "CREATE TRIGGER set_flag {} UPDATE OF is_public ON item FOR EACH ROW EXECUTE FUNCTION set_flag();"


def define_output(condition):
    view = f"SELECT id, note FROM item WHERE {condition}"
    return define_share("out.t", "id, note:text", view, **REJECTING_PUTBACKS)


@pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)
@pytest.mark.parametrize(
    "definitions",
    [
        "ALTER TABLE item ADD is_hidden int GENERATED ALWAYS AS (1 - is_public) STORED",
        HIDDEN_COLUMN + FUNCTION.format("NEW.is_hidden := 1 - NEW.is_public") + TRIGGER.format("BEFORE"),
        HIDDEN_COLUMN
        + FUNCTION.format("UPDATE item SET is_hidden = 1 - NEW.is_public WHERE id = NEW.id")
        + TRIGGER.format("AFTER"),
    ],
    ids=["generated", "before", "after"],
)
def test_output_awaits_the_source_of_a_derived_filter_column(open_member, definitions):
    member = open_member(SCHEMA + definitions, *INPUT_SHARES[:2], define_output("is_hidden = 0"))
    assert member.run_incoming(("notes", [UPDATE])).steps[0].awaited_groups == {"out": ("flags",)}


def test_output_is_incomplete_without_another_table_of_its_input_group(open_member):
    flags = define_share("notes.flags", "id, is_public", "SELECT id, is_public FROM item")
    member = open_member(SCHEMA, INPUT_SHARES[0], flags, define_output("is_public = 1"))
    assert member.run_incoming(("notes", [UPDATE])).steps[0].completing_groups == {"out": ("notes",)}
    insertions = [("t", (2,), None, (2, "new")), ("flags", (2,), None, (2, 1))]
    assert member.run_incoming(("notes", insertions)).steps[0].completing_groups is None


ASSIGNMENT_SCHEMA = """CREATE TABLE seat (id int PRIMARY KEY, is_free int NOT NULL);
    CREATE TABLE ticket (id int PRIMARY KEY, note text, seat_id int DEFAULT 1, block int DEFAULT 0);
    INSERT INTO seat VALUES (1, 1); INSERT INTO ticket VALUES (1, 'old', 1, 0);"""
CLAIM = "UPDATE seat SET is_free = 0 WHERE id = 1"
LOOKUP_INSERT = "INSERT INTO ticket (id, note, seat_id) SELECT new.id, new.note, id FROM seat LIMIT 1"
SELECTING_INSERT = f"{CLAIM}; {LOOKUP_INSERT}"
KEYED_UPDATE = "UPDATE ticket SET seat_id = new.seat_id WHERE id = old.id"


@pytest.mark.parametrize(
    ("on_insert", "seat_putback", "is_deferred"),
    [
        (SELECTING_INSERT, {}, False),
        (SELECTING_INSERT, {"on_update": None}, False),
        (f"{CLAIM}; INSERT INTO ticket VALUES (new.id, new.note, (SELECT min(id) FROM seat), 0)", {}, False),
        (f"{CLAIM}; INSERT INTO ticket (id, note) VALUES (new.id, new.note)", {}, True),
        (f"{CLAIM}; INSERT INTO ticket (id, note, seat_id) SELECT new.id, new.note, 1 FROM seat", {}, True),
        (f"{CLAIM}; INSERT INTO ticket (id, note, seat_id) VALUES (new.id, new.note, new.id + 1)", {}, True),
        (f"{SELECTING_INSERT}; UPDATE ticket SET seat_id = 2 WHERE id = 1", {}, True),
        (LOOKUP_INSERT, {}, True),
        (SELECTING_INSERT, {"on_insert": None}, True),
        (SELECTING_INSERT, {"on_update": f"{KEYED_UPDATE} OR block = old.id"}, True),
        (SELECTING_INSERT, {"on_update": KEYED_UPDATE.replace("old.id", "old.seat_id")}, True),
        (SELECTING_INSERT, {"on_delete": "UPDATE ticket SET seat_id = 0 WHERE block = old.id"}, True),
    ],
)
def test_column_that_an_insertion_selects_is_final(open_member, on_insert, seat_putback, is_deferred):
    """The group `seats` can change that column only in the rows that it already shares."""
    view = "SELECT id, seat_id FROM ticket"
    putback = REJECTING_PUTBACKS | {"on_update": KEYED_UPDATE} | seat_putback
    member = open_member(
        ASSIGNMENT_SCHEMA,
        define_share("sales.t", "id, note:text", "SELECT id, note FROM ticket", on_insert=on_insert),
        define_share("seats.t", "id, seat_id", view, **putback),
        define_share(
            "out.t", "id, note:text, seat_id", "SELECT id, note, seat_id FROM ticket", **REJECTING_PUTBACKS
        ),
    )
    [step] = member.run_incoming(("sales", [("t", (2,), None, (2, "new"))])).steps
    assert "out" in step.changes
    assert (step.completing_groups or {}).get("out") == (("seats",) if is_deferred else None)
