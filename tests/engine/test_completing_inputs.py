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
