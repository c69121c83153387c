"""`dejima explain` prints the locks that a running peer takes."""

from contextlib import closing

import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.config.model import RejectRule
from dejima.errors import DejimaError
from dejima.model.transactions import Statement
from dejima.tools.explain import describe_shares, describe_transaction
from tests.support.members import Member, define_share

SCHEMA = """CREATE TABLE cab (id integer PRIMARY KEY, zone integer, ride integer UNIQUE);
CREATE INDEX cab_zone ON cab (zone); INSERT INTO cab VALUES (7, 1, NULL)"""


def test_claim_locks_its_row_and_not_its_range():
    view = "SELECT ride AS id FROM cab WHERE ride IS NOT NULL"
    claim = """UPDATE cab SET ride = new.id
        WHERE id = (SELECT id FROM cab WHERE zone = 1 AND ride IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED)"""
    share = define_share("g.ride", "id", view, on_insert=claim, on_update="reject", on_delete="reject")
    with closing(Member(MEMORY_URL, SCHEMA, share)) as member:
        rules = "\n".join(describe_shares(member.database, None))
        lines = list(describe_transaction(member.database, [Statement("INSERT INTO g_ride VALUES (5)")]))
    assert "read locks: cab(id = (claimed))\n" in rules
    assert "read locks if too few rows are free: cab(zone = 1)\n" in rules
    assert "  exclusive cab(id) 7" in lines
    assert [line for line in lines if "cab(zone)" in line] == ["  write cab(zone) 1"]


def test_incoming_change_shows_its_amendment_or_the_rule_that_rejects_it():
    rule = RejectRule("dejima_origin() = 'app'", "apps cannot move cabs", "before")
    putback = "UPDATE cab SET zone = min(new.zone, 9) WHERE id = old.id"
    share = define_share(
        "g.cab", "id, zone", "SELECT id, zone FROM cab", on_update=putback, amends=("zone",), reject=(rule,)
    )
    statements = [Statement("UPDATE g_cab SET zone = 12")]
    with closing(Member(MEMORY_URL, SCHEMA, share)) as member:
        rules = "\n".join(describe_shares(member.database, None))
        lines = list(describe_transaction(member.database, statements, "other"))
        with pytest.raises(DejimaError, match=rule.message):
            list(describe_transaction(member.database, statements, "app"))
        with pytest.raises(DejimaError, match="g_cab"):
            list(describe_transaction(member.database, [Statement("DELETE FROM cab")], "app"))
    assert (
        "(before the putbacks)" in rules
        and "amends:\n    zone;" in rules
        and "reads dejima_origin()" in rules
    )
    assert lines[:4] == [
        "group g:",
        "  - cab(id=7, zone=1)",
        "  + cab(id=7, zone=9)",
        "  amended in cab(7): zone",
    ]
