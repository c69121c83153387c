"""A row takes the key of another row, in a table that groups share with different columns."""

import pytest

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.simulation.database import ReusableDatabase
from dejima.simulation.network import Conditions
from dejima.transactions import Status
from tests.protocol.scenarios import Scenario
from tests.protocol.test_amendments import run_write

SCHEMA = """CREATE TABLE item (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER, z INTEGER, secret TEXT);
INSERT INTO item VALUES (1, 0, 0, 0, 'of 1'), (2, 3, 3, 3, 'of 2'), (3, 0, 4, 0, 'of 3');"""
KEY_SHIFT = "UPDATE item SET id = id - 1, z = 3"
EXPECTED_ROWS = [(0, 0, 0, 3, "of 1"), (1, 3, 3, 3, "of 2"), (2, 0, 4, 3, "of 3")]
TRIANGLE = {"ab": "x", "bc": "z", "ac": "z"}


def create_scenario(layout, seed, max_delay=0.01):
    """`layout` maps each group, whose name lists its members, to its columns beside the key."""
    groups = {
        name: Group(
            tuple(name), {"entry": SharedTable(("id",), dict.fromkeys(("id", *columns), ColumnType.INTEGER))}
        )
        for name, columns in layout.items()
    }
    peers = sorted(set("".join(layout)))
    alliance = Alliance("test", dict.fromkeys(peers, "main"), {"main": ("w1", "w2", "w3")}, groups)
    databases = {}
    for peer in peers:
        shares = tuple(
            Share(name, "entry", f"SELECT id, {', '.join(columns)} FROM item")
            for name, columns in layout.items()
            if peer in name
        )
        databases[peer] = ReusableDatabase(alliance, PeerConfig(peer, "peer.toml", shares, SCHEMA))
    scenario = Scenario(alliance, databases, "SELECT 1", seed, write_trace=None)
    scenario.cluster.network.conditions = Conditions(0.0001, max_delay)
    return scenario


def check_shift_commits(layout, origin, peers, max_delay=0.01):
    for seed in range(4):
        scenario = create_scenario(layout, seed, max_delay)
        outcome = run_write(scenario, KEY_SHIFT, origin)
        assert outcome.status is Status.COMMITTED, outcome.error
        scenario.heal_and_check()
        for peer in peers:
            assert scenario.select_rows(peer, "SELECT * FROM item ORDER BY id") == EXPECTED_ROWS


@pytest.mark.parametrize("layout", [{"ab": "x", "ba": "z"}, {"ab": "z", "ba": "x"}])
def test_shift_keeps_a_value_that_the_previous_row_of_the_key_had(layout):
    check_shift_commits(layout, "b", "ab", max_delay=0.0001)


def test_shift_commits_in_a_cycle_with_a_narrower_view():
    check_shift_commits({"abc": "x", "bd": "xyz", "cd": "xyz"}, "c", "bcd")


@pytest.mark.parametrize("layout", [TRIANGLE, {"ab": "x", "ba": "z"}])
def test_shift_commits_whole_or_is_rejected_if_deltas_arrive_separately(layout):
    for seed in range(4):
        scenario = create_scenario(layout, seed)
        initial_rows = scenario.select_rows("b", "SELECT * FROM item ORDER BY id")
        outcome = run_write(scenario, KEY_SHIFT, "b")
        scenario.heal_and_check()
        expected_rows = EXPECTED_ROWS if outcome.status is Status.COMMITTED else initial_rows
        for peer in set("".join(layout)):
            assert scenario.select_rows(peer, "SELECT * FROM item ORDER BY id") == expected_rows


@pytest.mark.xfail(
    strict=True, reason="A member sends the old value of a moved row before the new one arrives"
)
def test_shift_commits_in_a_cycle_whose_views_have_disjoint_columns():
    check_shift_commits(TRIANGLE, "b", "abc")
