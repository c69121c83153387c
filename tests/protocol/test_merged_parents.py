"""A child remains if one transaction deletes its former parent and gives that key to its new parent."""

import pytest

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.simulation.database import ReusableDatabase
from dejima.transactions import Status
from tests.protocol.scenarios import Scenario, SqlAction

SCHEMA = """CREATE TABLE driver (id BIGINT PRIMARY KEY, x BIGINT);
CREATE TABLE ride (id BIGINT PRIMARY KEY, x BIGINT REFERENCES driver ON UPDATE CASCADE ON DELETE {},
    note TEXT);
INSERT INTO driver VALUES (1, 4), (2, 5); INSERT INTO ride VALUES (10, 1, 'first'), (20, 2, 'second');"""
REUSE = "DELETE FROM driver WHERE id = 2; UPDATE driver SET id = {}"
# The first statement makes the receiver run the putback of driver first.
MERGE = "UPDATE driver SET x = x; UPDATE ride SET x = 1; " + REUSE


def run_transaction(sql, on_delete="CASCADE", amends=()):
    """Run `sql` at a. Return its status, and the rides on which both peers agree."""
    table = SharedTable(("id",), dict.fromkeys(("id", "x"), ColumnType.INTEGER))
    group = Group(("a", "b"), {"driver": table, "ride": table})
    alliance = Alliance("test", dict.fromkeys("ab", "main"), {"main": ("w1", "w2", "w3")}, {"g": group})
    shares = tuple(
        Share("g", name, f"SELECT id, x FROM {name}", amends=amends) for name in ("driver", "ride")
    )
    configs = {peer: PeerConfig(peer, "peer.toml", shares, SCHEMA.format(on_delete)) for peer in "ab"}
    databases = {peer: ReusableDatabase(alliance, config) for peer, config in configs.items()}
    scenario = Scenario(alliance, databases, "SELECT 1", 0, write_trace=None)
    status = scenario.wait_for_status(scenario.submit_transaction("a", *map(SqlAction, sql.split(";"))))
    scenario.heal_and_check()
    rows = [scenario.select_rows(peer, "SELECT * FROM ride ORDER BY id") for peer in "ab"]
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
