"""A key update that a member amends, in a cycle with one wide and two narrow views."""

import pytest

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.simulation.database import ReusableDatabase
from dejima.simulation.network import Conditions
from dejima.transactions import Status
from tests.protocol.scenarios import Scenario
from tests.protocol.test_amendments import run_write

GROUP_COLUMNS = {"ab": ("id", "fare", "state"), "bc": ("id", "fare"), "ac": ("id", "state")}
SCHEMA = """CREATE TABLE ride (id INTEGER PRIMARY KEY, fare INTEGER, state INTEGER, note TEXT);
INSERT INTO ride VALUES (1, 0, 0, 'private');"""
AMENDING_TRIGGER = """CREATE TRIGGER amend_state AFTER UPDATE OF state ON ride WHEN new.state = 1
BEGIN UPDATE ride SET state = 2 WHERE id = new.id; END;"""


def create_scenario(seed):
    groups = {
        name: Group(tuple(name), {"entry": SharedTable(("id",), dict.fromkeys(columns, ColumnType.INTEGER))})
        for name, columns in GROUP_COLUMNS.items()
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
            for name, columns in GROUP_COLUMNS.items()
            if peer in name
        )
        schema = SCHEMA + (AMENDING_TRIGGER if peer == "b" else "")
        databases[peer] = ReusableDatabase(alliance, PeerConfig(peer, "peer.toml", shares, schema))
    scenario = Scenario(alliance, databases, "SELECT 1", seed, write_trace=None)
    scenario.cluster.network.conditions = Conditions(0.0001, 0.01)
    return scenario


NON_CONVERGENT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the write ends with non_convergent"
)


@pytest.mark.parametrize("new_id", [1, pytest.param(2, marks=NON_CONVERGENT)])
def test_amended_write_commits_in_a_cycle(new_id):
    for seed in range(8):
        scenario = create_scenario(seed)
        outcome = run_write(scenario, f"UPDATE ride SET id = {new_id}, fare = 5, state = 1")
        assert outcome.status is Status.COMMITTED, outcome.error
        scenario.heal_and_check()
        for peer in "abc":
            assert scenario.select_rows(peer, "SELECT * FROM ride") == [(new_id, 5, 2, "private")]
