"""A key update, which a member may amend, in a cycle with views of different columns."""

import pytest

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.model.transactions import Status
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import Scenario
from tests.protocol.test_amendments import run_write

SCHEMA = """CREATE TABLE ride (id INTEGER PRIMARY KEY, fare INTEGER, state INTEGER, note TEXT);
INSERT INTO ride VALUES (1, 0, 0, 'private');"""
AMENDING_TRIGGER = """CREATE TRIGGER amend_state AFTER UPDATE OF state ON ride WHEN new.state = 1
BEGIN UPDATE ride SET state = 2 WHERE id = new.id; END;"""


def create_scenario(layout, seed):
    """`layout` has the columns beside the key of the groups ab, bc and ac."""
    group_columns = {
        name: ("id", *text.split(",")) for name, text in zip(("ab", "bc", "ac"), layout.split(), strict=True)
    }
    groups = {
        name: Group(tuple(name), {"entry": SharedTable(("id",), dict.fromkeys(columns, ColumnType.INTEGER))})
        for name, columns in group_columns.items()
    }
    alliance = Alliance("test", dict.fromkeys("abc", "main"), {"main": ("w1", "w2", "w3")}, groups)
    databases = {}
    for peer in "abc":
        shares = tuple(
            Share(
                name,
                "entry",
                f"SELECT {', '.join(columns)} FROM ride",
                amends=("state",) if (peer, name) == ("b", "ab") else (),
            )
            for name, columns in group_columns.items()
            if peer in name
        )
        schema = SCHEMA + (AMENDING_TRIGGER if peer == "b" else "")
        databases[peer] = ReusableDatabase(alliance, PeerConfig(peer, "peer.toml", shares, schema))
    scenario = Scenario(alliance, databases, "SELECT 1", seed, write_trace=None)
    scenario.cluster.network.conditions = Conditions(0.0001, 0.01)
    return scenario


@pytest.mark.parametrize(
    ("layout", "origin", "fare", "state"),
    [
        ("fare,state fare state", "a", 5, 1),
        ("fare,state fare fare,state", "c", 0, 1),
        ("state fare fare,state", "c", 5, 1),
        ("fare,state state fare", "c", 5, 0),
        ("fare,state fare,state state", "a", 5, 0),
    ],
)
@pytest.mark.parametrize("new_id", [1, 2])
def test_write_commits_in_a_cycle(new_id, layout, origin, fare, state):
    for seed in range(4):
        scenario = create_scenario(layout, seed)
        outcome = run_write(
            scenario, f"UPDATE ride SET id = {new_id}, fare = {fare}, state = {state}", origin
        )
        assert outcome.status is Status.COMMITTED, outcome.error
        scenario.heal_and_check()
        for peer in "abc":
            assert scenario.select_rows(peer, "SELECT * FROM ride") == [(new_id, fare, 2 * state, "private")]
