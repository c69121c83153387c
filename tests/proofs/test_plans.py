"""The index advice, on both databases."""

import re
from contextlib import closing

import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.config.model import RejectRule
from dejima.proofs.plans.advice import IndexAdvisor
from dejima.tools import postgresql
from tests.support.members import Member, define_share

SCHEMA = """
CREATE TABLE driver (id INTEGER PRIMARY KEY, name TEXT, depot INTEGER, badge INTEGER, pooled INTEGER);
CREATE TABLE ride (id INTEGER PRIMARY KEY, driver_id INTEGER, fare INTEGER);
CREATE TABLE ban (driver_id INTEGER, reason TEXT);
INSERT INTO driver VALUES (1, 'a', 1, 1, 1); INSERT INTO ride VALUES (1, 1, 1); ANALYZE;"""
READ_ONLY = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
BY_DRIVER = ("ride", '"driver_id"')
CASES = {
    "primary_key": ("id, name:text", "SELECT id, name FROM driver WHERE pooled = 1", {}, []),
    "composite_key": (
        "depot, number",
        "SELECT depot, badge AS number FROM driver WHERE pooled = 1",
        {"key": ("depot", "number")},
        [("driver", '"badge", "depot"')],
    ),
    "join": (
        "id, name:text",
        "SELECT r.id, name FROM ride r JOIN driver d ON d.id = driver_id",
        {},
        [BY_DRIVER],
    ),
    "aggregate": (
        "id, total",
        "SELECT driver_id AS id, sum(fare) AS total FROM ride GROUP BY 1",
        {},
        [BY_DRIVER],
    ),
    "claim": (
        "id",
        "SELECT id FROM driver",
        {
            "on_insert": "UPDATE ride SET fare = 0 WHERE id = "
            "(SELECT id FROM ride WHERE driver_id = new.id LIMIT 1 FOR UPDATE SKIP LOCKED)"
        },
        [BY_DRIVER],
    ),
    "rules": (
        "id",
        "SELECT id FROM driver",
        {
            "on_delete": "DELETE FROM ride WHERE driver_id = old.id; DELETE FROM driver WHERE id = old.id",
            "reject": (
                RejectRule("EXISTS (SELECT 1 FROM ban WHERE reason = 'x' AND driver_id = new.id)", ""),
            ),
        },
        [("ban", '"driver_id"'), BY_DRIVER],
    ),
}


@pytest.fixture(params=["sqlite", "postgresql"])
def url(request):
    return MEMORY_URL if request.param == "sqlite" else request.getfixturevalue("postgresql_url")


def list_warnings(url, schema, columns, view, options):
    with closing(
        Member(url, schema, define_share("pool.item", columns, view, **READ_ONLY | options))
    ) as member:
        return IndexAdvisor(member.database).list_warnings(member.database.views["pool_item"])


@pytest.mark.parametrize("name", CASES)
def test_named_indexes_remove_every_scan(name, url):
    *share, expected_indexes = CASES[name]
    commands = set(re.findall(r"CREATE INDEX.*;", "\n".join(list_warnings(url, SCHEMA, *share))))
    indexes = re.findall(r'ON "(\w+)" \((.*?)\)', "".join(sorted(commands)))
    assert [(table, ", ".join(sorted(columns.split(", ")))) for table, columns in indexes] == expected_indexes
    if url != MEMORY_URL:
        postgresql.run_script(url, "".join(commands))
    assert list_warnings(url, SCHEMA + "".join(commands), *share) == []


def test_scan_for_a_computed_key_is_reported_without_an_index(url):
    warnings = list_warnings(url, SCHEMA, "id", "SELECT id + 1000 AS id FROM ride", {})
    assert warnings == ["in view, a write scans ride. No index on plain columns avoids that."]
