"""`dejima check` names the rules that serialize writes."""

from contextlib import closing

import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.proofs.plans.contention import list_contention_warnings
from tests.support.members import Member, define_share

SCHEMA = """CREATE TABLE cab (id integer PRIMARY KEY, zone integer, color text, ride integer UNIQUE);
CREATE INDEX cab_zone ON cab (zone)"""


@pytest.mark.parametrize(
    ("condition", "expected_text"),
    [
        ("id = new.id", None),
        ("id = (SELECT id FROM cab WHERE zone = new.id LIMIT 1 FOR UPDATE SKIP LOCKED)", None),
        ("id = (SELECT id FROM cab WHERE zone = new.id LIMIT 1)", "same zone run one after another"),
        ("id IN (SELECT id FROM cab FOR UPDATE SKIP LOCKED)", "give SKIP LOCKED a LIMIT"),
        ("color = 'red'", "locks all of cab"),
        ("id = 1", "instead of a constant"),
    ],
)
def test_warning_names_the_rule_and_the_remedy(condition, expected_text):
    view = "SELECT ride AS id FROM cab WHERE ride IS NOT NULL"
    putback = f"UPDATE cab SET ride = new.id WHERE {condition}"
    share = define_share("g.ride", "id", view, on_insert=putback, on_update="reject", on_delete="reject")
    with closing(Member(MEMORY_URL, SCHEMA, share)) as member:
        warnings = list_contention_warnings(member.database.views["g_ride"], member.database.executor)
    assert len(warnings) == bool(expected_text)
    assert all(each.startswith("in on_insert, ") and expected_text in each for each in warnings)
