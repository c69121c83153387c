"""A child remains if one transaction deletes its former parent and gives that key to its new parent."""

import pytest

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.model.transactions import Status
from dejima.verification.simulation.database import ReusableDatabase
from tests.protocol.scenarios import Scenario, SqlAction

SCHEMA = """CREATE TABLE driver (id BIGINT PRIMARY KEY, x BIGINT);
CREATE TABLE ride (id BIGINT PRIMARY KEY, x BIGINT REFERENCES driver ON UPDATE CASCADE ON DELETE {},
    note TEXT);
INSERT INTO driver VALUES (1, 4), (2, 5); INSERT INTO ride VALUES (10, 1, 'first'), (20, 2, 'second');"""
REUSE = "DELETE FROM driver WHERE id = 2; UPDATE driver SET id = {}"
# The first statement makes the receiver run the putback of driver first.
MERGE = "UPDATE driver SET x = x; UPDATE ride SET x = 1; " + REUSE
PLAIN_VIEWS = {name: f"SELECT id, x FROM {name}" for name in ("driver", "ride")}
JOIN_VIEWS = PLAIN_VIEWS | {"ride": "SELECT ride.id, driver.id AS x FROM ride JOIN driver ON row_id = ride.x"}
JOIN_SCHEMA = """CREATE TABLE driver (row_id INTEGER PRIMARY KEY, id BIGINT NOT NULL UNIQUE, x BIGINT);
CREATE TABLE ride (id BIGINT PRIMARY KEY, x BIGINT NOT NULL REFERENCES driver ON DELETE CASCADE, note TEXT);
INSERT INTO driver VALUES (31, 1, 4), (32, 2, 5);
INSERT INTO ride VALUES (10, 31, 'first'), (20, 32, 'second');"""
REJECTION = Status.REJECTED, [(10, 1, "first"), (20, 2, "second")]


def run_transaction(sql, on_delete="CASCADE", amends=()):
    return run_with_schemas(sql, [SCHEMA.format(on_delete)] * 2, amends)


def run_with_schemas(sql, schemas, amends=(), views=PLAIN_VIEWS):
    """Run `sql` at a. Return its status, and the rides on which both peers agree."""
    table = SharedTable(("id",), dict.fromkeys(("id", "x"), ColumnType.INTEGER))
    group = Group(("a", "b"), {"driver": table, "ride": table})
    alliance = Alliance("test", dict.fromkeys("ab", "main"), {"main": ("w1", "w2", "w3")}, {"g": group})
    shares = tuple(Share("g", name, view, amends=amends) for name, view in views.items())
    databases = {
        peer: ReusableDatabase(alliance, PeerConfig(peer, "peer.toml", shares, schema))
        for peer, schema in zip("ab", schemas, strict=True)
    }
    scenario = Scenario(alliance, databases, "SELECT 1", 0, write_trace=None)
    status = scenario.wait_for_status(scenario.submit_transaction("a", *map(SqlAction, sql.split(";"))))
    scenario.heal_and_check()
    query = views["ride"].replace(" FROM", ", note FROM") + " ORDER BY 1"
    rows = [scenario.select_rows(peer, query) for peer in "ab"]
    assert rows[0] == rows[1]
    return status, rows[0]


@pytest.mark.parametrize("amends", [(), ("x",)])
@pytest.mark.parametrize("on_delete", ["CASCADE", "SET NULL"])
def test_child_remains_if_its_parent_takes_the_deleted_key(on_delete, amends):
    assert run_transaction(MERGE.format(2), on_delete, amends) in [
        (Status.COMMITTED, [(10, 2, "first"), (20, 2, "second")]),
        (Status.REJECTED, [(10, 1, "first"), (20, 2, "second")]),
    ]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (MERGE.format(1), [(10, 1, "first"), (20, 1, "second")]),
        (REUSE.format(2), [(10, 2, "first")]),
        pytest.param(
            MERGE.format(2),
            [(10, 2, "first"), (20, 2, "second")],
            marks=pytest.mark.xfail(strict=True, reason="The receiver gets no request for ride 20"),
        ),
    ],
)
def test_merge_or_key_reuse_commits(sql, expected):
    assert run_transaction(sql) == (Status.COMMITTED, expected)


@pytest.mark.parametrize("foreign_key", ["REFERENCES driver ON UPDATE CASCADE", ""])
def test_child_remains_if_only_the_receiver_has_a_delete_action(foreign_key):
    origin_schema = SCHEMA.replace("REFERENCES driver ON UPDATE CASCADE ON DELETE {}", foreign_key)
    sql = MERGE.format(2) + "; UPDATE ride SET x = 2"

    outcome = run_with_schemas(sql, [origin_schema, SCHEMA.format("CASCADE")])

    assert outcome in [(Status.COMMITTED, [(10, 2, "first"), (20, 2, "second")]), REJECTION]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (MERGE.format(2).replace("x = 1", "x = 31"), [(10, 2, "first"), (20, 2, "second")]),
        (
            "UPDATE driver SET id = 7 WHERE id = 1; INSERT INTO driver VALUES (33, 1, 6);"
            "UPDATE ride SET x = 33 WHERE id = 10",
            REJECTION[1],
        ),
    ],
    ids=["merge", "reuse"],
)
def test_joined_child_remains_under_a_reused_parent_key(sql, expected):
    outcome = run_with_schemas(sql, [JOIN_SCHEMA] * 2, views=JOIN_VIEWS)

    assert outcome in [(Status.COMMITTED, expected), REJECTION]


def test_key_reuse_commits_with_joined_children():
    outcome = run_with_schemas(REUSE.format(2), [JOIN_SCHEMA] * 2, views=JOIN_VIEWS)

    assert outcome == (Status.COMMITTED, [(10, 2, "first")])
