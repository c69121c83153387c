"""The order in which groups deliver a change does not decide whether a Datalog constraint rejects it."""

import pytest

from dejima.config.model import Settings, Share
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import SqlAction, create_rule_scenario

SCHEMA = """CREATE TABLE cab (id INTEGER PRIMARY KEY, value INTEGER);
    INSERT INTO cab VALUES (1, 0), (2, 0), (3, 0), (4, 0)"""
VIEW = "SELECT id, value FROM cab"
RULES = """source cab('ID':int, 'VALUE':int). view v('ID':int, 'VALUE':int).
    v(I, V) :- cab(I, V). +cab(I, V) :- v(I, V), not cab(I, V). -cab(I, V) :- cab(I, V), not v(I, V).
    _|_ :- v(I, V), V < 0, not cab(I, V)."""
MAP_SHARE, POOL_SHARE = Share("map", "entry", VIEW), Share("pool", "entry", VIEW)
DATALOG_PEER = SCHEMA, MAP_SHARE, Share("pool", "entry", datalog="pool.dl", datalog_text=RULES)


def collect_statuses(scenario, values):
    scenario.cluster.network.conditions = Conditions(0.001, 0.03, is_ordered=False)
    statuses = set()
    for value in values:
        write = scenario.submit_transaction("a", SqlAction(f"UPDATE cab SET value = {value}"))
        scenario.run_for(2)
        statuses.add(write.status)
    return statuses


@pytest.mark.parametrize(
    "settings", [Settings(), Settings(large_transaction_rows=2, chunk_rows=2)], ids=["inline", "packed"]
)
def test_request_of_a_sender_with_two_groups_is_checked(settings):
    scenario = create_rule_scenario(settings, a=(SCHEMA, MAP_SHARE, POOL_SHARE), b=DATALOG_PEER)
    assert collect_statuses(scenario, range(1, 13)) == {"committed"}
    assert collect_statuses(scenario, range(-12, 0)) == {"rejected"}


def test_change_from_another_group_may_return_through_a_cycle():
    link = Share("link", "entry", VIEW)
    scenario = create_rule_scenario(a=(SCHEMA, MAP_SHARE, link), b=DATALOG_PEER, c=(SCHEMA, link, POOL_SHARE))
    assert collect_statuses(scenario, range(-20, 0)) == {"committed"}


UNCONSTRAINED_SHARE = Share("pool", "entry", datalog="pool.dl", datalog_text=RULES.partition("_|_")[0])
UNCONSTRAINED_PEER = SCHEMA, MAP_SHARE, UNCONSTRAINED_SHARE


@pytest.mark.parametrize("value", ["NULL WHERE id = 1", "NULL", "nullif(id, 1)", "nullif(id, 4)"])
@pytest.mark.parametrize(
    "settings", [Settings(), Settings(large_transaction_rows=2, chunk_rows=2)], ids=["inline", "packed"]
)
def test_null_from_a_sender_with_two_groups_is_rejected(settings, value):
    scenario = create_rule_scenario(settings, a=(SCHEMA, MAP_SHARE, POOL_SHARE), b=UNCONSTRAINED_PEER)
    assert collect_statuses(scenario, range(5, 9)) == {"committed"}
    assert collect_statuses(scenario, [value] * 12) == {"rejected"}


def test_null_from_another_group_may_return_through_a_cycle():
    link = Share("link", "entry", VIEW)
    scenario = create_rule_scenario(
        a=(SCHEMA, MAP_SHARE, link), b=UNCONSTRAINED_PEER, c=(SCHEMA, link, POOL_SHARE)
    )
    assert collect_statuses(scenario, ["NULL", 1] * 10) == {"committed"}


def test_datalog_member_may_send_its_own_null_to_two_groups():
    scenario = create_rule_scenario(a=UNCONSTRAINED_PEER, b=(SCHEMA, MAP_SHARE, POOL_SHARE))
    assert collect_statuses(scenario, ["NULL", 1] * 6) == {"committed"}
