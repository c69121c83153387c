"""A step names the groups whose missing input could hide the rows that it would send."""

import pytest

from tests.engine.test_view_deltas import REJECTING_PUTBACKS
from tests.support.members import define_share

SCHEMA = """CREATE TABLE item (id int PRIMARY KEY, note text, is_public int DEFAULT 1, stock int);
CREATE TABLE embargo (id int PRIMARY KEY); INSERT INTO item (id, note) VALUES (1, 'public');"""
UPDATE, INSERTION = ("t", (1,), (1, "public"), (1, "secret")), ("t", (2,), None, (2, "secret"))
INPUT_SHARES = [
    define_share("notes.t", "id, note:text", "SELECT id, note FROM item"),
    define_share("flags.t", "id, is_public", "SELECT id, is_public FROM item"),
    define_share("stocks.t", "id, stock", "SELECT id, stock FROM item"),
    define_share("embargoes.t", "id", "SELECT id FROM embargo"),
]
FILTERED_VIEW = "SELECT id, note FROM item WHERE is_public = 1"


def open_relay(open_member, view):
    return open_member(
        SCHEMA, *INPUT_SHARES, define_share("out.t", "id, note:text", view, **REJECTING_PUTBACKS)
    )


@pytest.mark.parametrize(
    ("view", "expected_groups"),
    [
        (FILTERED_VIEW, {"out": ("flags",)}),
        ("SELECT id, CASE is_public WHEN 1 THEN note END AS note FROM item", {"out": ("flags",)}),
        ("SELECT id, note FROM item WHERE id NOT IN (SELECT id FROM embargo)", {"out": ("embargoes",)}),
        ("SELECT id, note FROM item WHERE note <> 'private'", None),
    ],
)
def test_output_awaits_the_groups_that_can_hide_it(open_member, view, expected_groups):
    member = open_relay(open_member, view)
    for change in (UPDATE, UPDATE, INSERTION):
        assert member.run_incoming(("notes", [change])).steps[0].awaited_groups == expected_groups


def test_output_awaits_no_group_whose_input_has_arrived(open_member):
    flag = ("t", (2,), None, (2, 1))
    [step] = (
        open_relay(open_member, FILTERED_VIEW).run_incoming(("notes", [INSERTION]), ("flags", [flag])).steps
    )
    assert (step.changes["out"], step.awaited_groups) == ([INSERTION], None)


@pytest.mark.parametrize(
    ("on_insert", "change", "expected_groups"),
    [
        ("reject", ("t", (1,), (1, "a"), (1, "b")), None),
        ("reject", ("t", (2,), (2, "a"), (2, "b")), {"fleet1": ("fleet2",), "fleet2": ("fleet1",)}),
        ("reject", ("t", (3,), None, (3, "b")), None),
        (
            "UPDATE ride SET owner = new.owner WHERE id = new.id",
            ("t", (1,), (1, "a"), (1, "b")),
            {"fleet1": ("fleet2", "fleet3")},
        ),
    ],
)
def test_output_awaits_the_other_receivers_that_can_reassign_it(
    open_member, on_insert, change, expected_groups
):
    schema = """CREATE TABLE ride (id int PRIMARY KEY, note text, owner int DEFAULT 1, partner int DEFAULT 2);
        INSERT INTO ride VALUES (1, 'a', 1, 1), (2, 'a', 1, 2);"""
    shares = (
        define_share(
            f"fleet{number}.t",
            "id, note:text, owner, partner",
            f"SELECT * FROM ride WHERE owner = {number} OR partner = {number}",
            on_insert=on_insert,
        )
        for number in (1, 2, 3)
    )
    member = open_member(schema, define_share("app.t", "id, note:text", "SELECT id, note FROM ride"), *shares)
    assert member.run_incoming(("app", [change])).steps[0].awaited_groups == expected_groups
