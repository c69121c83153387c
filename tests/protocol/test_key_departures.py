"""A key update takes a row from one filtered view to another. No member may lose its private data."""

import pytest

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Settings, Share, SharedTable
from dejima.model.transactions import Status
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import Scenario, SqlAction

SCHEMA = """CREATE TABLE item (id INTEGER PRIMARY KEY, y INTEGER);
INSERT INTO item VALUES (1, 0), (2, 0), (3, 1);"""
PRIVATE_SCHEMA = f"{SCHEMA} ALTER TABLE item ADD secret INTEGER; UPDATE item SET secret = id;"
TABLE = SharedTable(("id",), dict.fromkeys(("id", "y"), ColumnType.INTEGER))
MOVE = "UPDATE item SET id = id + 10, y = 1 WHERE y = 0"
SHIFT = "UPDATE item SET id = -id; UPDATE item SET id = 1 - id, y = 1"
CHUNKED = Settings(large_transaction_rows=1, chunk_rows=1)


def run_write(layout, sql, settings, seed=0):
    """Return the error of `sql` at a, and the rows of z, which alone has private data.

    `layout` maps each group, whose name lists its members, to the comma-separated filters of its tables.
    """
    filters = {name: dict(zip("tu", text.split(","), strict=False)) for name, text in layout.items()}
    groups = {name: Group(tuple(name), dict.fromkeys(filters[name], TABLE)) for name in layout}
    peers = dict.fromkeys(sorted("".join(layout)), "main")
    alliance = Alliance("test", peers, {"main": ("w1", "w2", "w3")}, groups, settings=settings)
    databases = {}
    for peer in peers:
        shares = tuple(
            Share(name, table, f"SELECT id, y FROM item WHERE {condition}", policy={"delete": "remove"})
            for name in layout
            for table, condition in filters[name].items()
            if peer in name
        )
        schema = PRIVATE_SCHEMA if peer == "z" else SCHEMA
        databases[peer] = ReusableDatabase(alliance, PeerConfig(peer, "peer.toml", shares, schema))
    scenario = Scenario(alliance, databases, "SELECT 1", seed, write_trace=None)
    scenario.cluster.network.conditions = Conditions(0.0001, 0.01)
    transaction = scenario.submit_transaction("a", *map(SqlAction, sql.split(";")))
    assert scenario.wait_for_status(transaction) in (Status.COMMITTED, Status.REJECTED)
    scenario.heal_and_check()
    return transaction.replies[-1].outcome.error, scenario.select_rows("z", "SELECT id, secret FROM item")


@pytest.mark.parametrize("settings", [Settings(), CHUNKED], ids=["whole", "chunked"])
@pytest.mark.parametrize(
    ("layout", "sql"),
    [
        ({"az": "y = 0", "za": "y = 1"}, MOVE),
        ({"az": "y = 0, y = 1"}, MOVE),
        ({"az": "y = 0, y = 1"}, SHIFT),
        ({"ab": "y = 0, y = 1", "bz": "y < 9"}, "UPDATE item SET id = id + 10, y = 1"),
        ({"ab": "y = 0", "ba": "y = 1", "bz": "y < 9"}, MOVE),
        ({"ab": "y = 0", "bz": "y = 0", "az": "y = 1"}, MOVE),
        ({"ab": "y < 9", "ac": "y < 9", "bz": "y = 0", "cz": "y = 1"}, MOVE),
    ],
    ids=[
        "two_groups",
        "two_tables",
        "shift",
        "moving_relay",
        "merging_relay",
        "one_relay",
        "filtering_relays",
    ],
)
def test_key_update_between_views_is_rejected(layout, sql, settings):
    error, rows = run_write(layout, sql, settings)
    assert rows == [(1, 1), (2, 2), (3, 3)]
    assert "private data" in error.message


@pytest.mark.parametrize("settings", [Settings(), CHUNKED], ids=["whole", "chunked"])
@pytest.mark.parametrize(
    ("layout", "sql", "expected_rows"),
    [
        ({"az": "y = 0"}, MOVE, [(3, 3)]),
        ({"ab": "y = 0", "ba": "y = 1", "bz": "y = 0"}, MOVE, [(3, 3)]),
        ({"az": "y = 0", "za": "y < 1"}, f"{MOVE}; INSERT INTO item VALUES (4, 0)", [(3, 3), (4, None)]),
        ({"az": "y = 0, y = 1", "za": "y < 9"}, MOVE, [(3, 3), (11, 1), (12, 2)]),
    ],
    ids=["one_view", "relay_with_both_views", "unrelated_insertion", "third_view_moves_the_row"],
)
def test_key_update_out_of_a_view_commits(layout, sql, expected_rows, settings):
    assert run_write(layout, sql, settings) == (None, expected_rows)
