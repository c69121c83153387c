"""A key shift commits if it cascades into shared rows."""

import sqlite3
from contextlib import closing

import pytest

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.model.transactions import Status
from dejima.verification.simulation.database import ReusableDatabase
from tests.protocol.scenarios import Scenario, SqlAction

SCHEMA = """CREATE TABLE ride (id BIGINT PRIMARY KEY, n BIGINT REFERENCES ride ON UPDATE CASCADE,
    x INTEGER, secret INTEGER);
CREATE TABLE leg (id BIGINT NOT NULL REFERENCES ride ON UPDATE CASCADE ON DELETE {on_delete},
    n BIGINT NOT NULL, x INTEGER, secret INTEGER, PRIMARY KEY (id, n));
INSERT INTO ride VALUES (1, NULL, 1, 1), (2, NULL, 2, 2), (3, NULL, 3, 3);
INSERT INTO leg SELECT ride.id, other.id, ride.id, 10 * ride.id + other.id FROM ride, ride AS other
    WHERE ride.id + other.id <> 5;"""
KEYS = {"ride": ("id",), "leg": ("id", "n")}
COLUMNS = dict.fromkeys(("id", "n", "x"), ColumnType.INTEGER)
SHIFT = "UPDATE ride SET id = -id; UPDATE ride SET id = {} - id"
DELETION = "DELETE FROM leg WHERE id = 1; DELETE FROM ride WHERE id = 1"


def assert_peers_agree(sql, schema, tables=tuple(KEYS), amends=(), may_reject=False, seed=0):
    """Commit `sql` at a, and compare all columns of both peers with those of plain SQLite."""
    names = {f"group{index}": table for index, table in enumerate(tables)}
    groups = {name: Group(("a", "b"), {"entry": SharedTable(KEYS[names[name]], COLUMNS)}) for name in names}
    alliance = Alliance("test", dict.fromkeys("ab", "main"), {"main": ("w1", "w2", "w3")}, groups)
    databases = {}
    for peer, columns in ("a", ()), ("b", amends):
        shares = (
            Share(name, "entry", f"SELECT id, n, x FROM {names[name]}", amends=columns) for name in names
        )
        databases[peer] = ReusableDatabase(alliance, PeerConfig(peer, "peer.toml", tuple(shares), schema))
    scenario = Scenario(alliance, databases, "SELECT 1", seed, write_trace=None)

    transaction = scenario.submit_transaction("a", *map(SqlAction, sql.split(";")))

    status = scenario.wait_for_status(transaction)
    assert status is Status.COMMITTED or (may_reject and status is Status.REJECTED)
    scenario.heal_and_check()
    queries = [f"SELECT * FROM {table} ORDER BY id, n" for table in tables]
    with closing(sqlite3.connect(":memory:")) as model:
        model.executescript(
            f"PRAGMA foreign_keys = ON; {schema}; {sql if status is Status.COMMITTED else ''}"
        )
        expected = {query: model.execute(query).fetchall() for query in queries}
    for query in queries:
        assert scenario.select_rows("b", query) == scenario.select_rows("a", query) == expected[query]
    return status


@pytest.mark.parametrize("amends", [(), ("x",)])
@pytest.mark.parametrize("tables", [("ride", "leg"), ("leg", "ride")])
@pytest.mark.parametrize("on_delete", ["CASCADE", "RESTRICT"])
@pytest.mark.parametrize(
    "sql",
    [SHIFT.format(1), f"{DELETION}; {SHIFT.format(-1)}", f"{DELETION}; UPDATE ride SET id = 1 WHERE id = 2"],
)
def test_parent_and_child_keep_their_private_data(sql, on_delete, tables, amends):
    assert_peers_agree(sql, SCHEMA.format(on_delete=on_delete), tables, amends)


@pytest.mark.xfail(strict=True, reason="A later move cascades into the reference that an earlier one has set")
def test_key_shift_of_rows_that_reference_each_other_commits():
    assert_peers_agree(SHIFT.format(1), SCHEMA.format(on_delete="CASCADE") + "UPDATE ride SET n = 1;")


@pytest.mark.parametrize("amends", [(), ("x",)])
@pytest.mark.parametrize("tables", [("ride", "leg"), ("leg", "ride")])
@pytest.mark.parametrize("setup", ["", "ALTER TABLE leg DROP secret;"])
@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE ride SET id = 7 WHERE id = 1; DELETE FROM leg",
        "UPDATE ride SET id = 7 WHERE id = 1; UPDATE leg SET n = 2",
        "UPDATE ride SET id = 7 WHERE id = 1; UPDATE leg SET id = 2",
        f"{SHIFT.format(1)}; DELETE FROM leg",
    ],
)
def test_child_is_deleted_or_moved_after_a_cascade(sql, setup, tables, amends, request):
    """The outcome depends on whether the two groups' deltas share a trial. Each must leave the right rows."""
    schema = SCHEMA.format(on_delete="CASCADE") + "DELETE FROM leg WHERE id + n > 2;" + setup

    statuses = [
        assert_peers_agree(sql, schema, tables, amends, may_reject=True, seed=seed) for seed in range(12)
    ]

    if amends and sql.startswith(SHIFT.format(1)):
        request.applymarker(pytest.mark.xfail(strict=True, reason="An amended shift is always rejected"))
    assert statuses.count(Status.COMMITTED) >= (1 if "DELETE" in sql else 6)


@pytest.mark.xfail(strict=True, reason="The origin refuses the child's move that the parent's group causes")
@pytest.mark.parametrize("child_sql", ["DELETE FROM leg", "UPDATE leg SET n = 2"])
def test_change_of_a_child_after_a_cascade_commits_in_every_schedule(child_sql):
    schema = SCHEMA.format(on_delete="CASCADE") + "DELETE FROM leg WHERE id + n > 2;"
    for seed in range(40):
        assert_peers_agree(f"UPDATE ride SET id = 7 WHERE id = 1; {child_sql}", schema, seed=seed)


@pytest.mark.parametrize("amends", [(), ("x",)])
@pytest.mark.parametrize("sql", ["UPDATE ride SET id = 7 WHERE id = 1", SHIFT.format(1)])
def test_deleted_child_does_not_return_through_another_group(sql, amends):
    schema = SCHEMA.format(on_delete="CASCADE") + "ALTER TABLE leg DROP secret;"
    assert_peers_agree(f"{sql}; DELETE FROM leg", schema, amends=amends, may_reject=True)


def test_child_that_returns_to_a_reused_parent_key_stays_there():
    sql = """UPDATE ride SET id = 7 WHERE id = 1; INSERT INTO ride (id, x) VALUES (1, 5);
        UPDATE leg SET id = 1 WHERE id = 7 AND n = 2"""
    assert_peers_agree(sql, SCHEMA.format(on_delete="CASCADE"), may_reject=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new child requests the cascaded key")
def test_child_is_renumbered_and_replaced_with_its_parents_key_update():
    sql = """UPDATE ride SET id = 7 WHERE id = 1; UPDATE leg SET n = 9 WHERE id = 7 AND n = 2;
        INSERT INTO leg (id, n, x) VALUES (7, 2, 99)"""
    assert_peers_agree(sql, SCHEMA.format(on_delete="CASCADE"))
