"""A write commits whenever some sending order lets it converge, whichever path is faster."""

from itertools import combinations
from random import Random

import pytest

from dejima.config.model import Settings, Share
from dejima.model.transactions import Status
from dejima.protocol.messages import Delta, Proceed
from dejima.verification.simulation.actions import UpdateItem, UpdatePair
from dejima.verification.simulation.layout import PAIR_SIDES, GroupLayout, Layout, PeerLayout
from dejima.verification.simulation.network import Conditions
from dejima.verification.simulation.safety import check_safety
from dejima.verification.simulation.schema import STATE_QUERY, build_alliance, open_databases
from tests.protocol.scenarios import (
    LayoutScenario,
    Scenario,
    SqlAction,
    create_rule_scenario,
    send_partial_inputs,
)


def generate_cyclic_layout(random):
    names = "abcdef"[: random.randint(3, 6)]
    tree = [(random.choice(names[:index]), names[index]) for index in range(1, len(names))]
    others = random.choices([*combinations(names, 2), *combinations(names, 3)], k=random.randint(1, 4))
    groups = {
        f"g{index}{''.join(members)}": GroupLayout(
            members, pair_sides=random.choice([(), ("left",), ("right",), PAIR_SIDES, PAIR_SIDES])
        )
        for index, members in enumerate(tree + others)
    }
    settings = Settings(large_transaction_rows=random.choice([1, 2, 4000, 4000]), chunk_rows=1)
    return Layout(groups, dict.fromkeys(names, PeerLayout()), settings=settings)


@pytest.mark.parametrize("seed", range(40))
def test_narrow_and_wide_views_converge_on_random_cyclic_layouts(seed):
    other_actions = [[], [UpdateItem(0)], [UpdatePair(1, ("right",))]]
    check_convergence(generate_cyclic_layout(Random(seed)), seed, other_actions)


def check_convergence(layout, seed, other_actions):
    """Change both sides of a pair from every origin, together with each list of `other_actions`."""
    scenario = Scenario(build_alliance(layout), open_databases(layout), STATE_QUERY, seed, write_trace=None)
    scenario.cluster.network.conditions = Conditions(0.0001, 0.01)
    for origin in layout.peers:
        for others in other_actions:
            transaction = scenario.submit_transaction(origin, UpdatePair(0), *others)
            expected = (
                {Status.COMMITTED} if layout.can_converge(origin) else {Status.COMMITTED, Status.REJECTED}
            )
            assert scenario.wait_for_status(transaction) in expected, (origin, others, transaction.replies)

    scenario.heal_and_check()
    check_safety(layout, scenario.cluster, scenario.clients.transactions)


def submit_with_slow_group(scenario, action, group):
    slow_path = scenario.hold_messages(Delta, sender="a", group=group)
    transaction = scenario.submit_transaction("a", action)
    scenario.run_for(0.02)
    scenario.release_messages(slow_path)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED


def test_steady_diamond_costs_no_retry_and_no_release():
    scenario = LayoutScenario("ab:0:left ac:0:left:right bc:0:left:right")
    submit_with_slow_group(scenario, UpdatePair(0), "ac")
    assert scenario.get_counter("hinted_retries") == 1

    submit_with_slow_group(scenario, UpdatePair(0), "ac")
    assert scenario.get_counter("hinted_retries") == 1
    assert scenario.list_messages(Proceed) == []


def create_sum_scenario():
    """Peer b sends c the sum of two columns that arrive in different groups."""
    schema = """
        CREATE TABLE cell (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER);
        INSERT INTO cell VALUES (1, 0, 0)"""
    inputs = [Share(name, "entry", f"SELECT id, {name} AS value FROM cell") for name in "xy"]
    total = Share("total", "entry", "SELECT id, x + y AS value FROM cell", "reject", "reject", "reject")
    return create_rule_scenario(
        a=(schema, *inputs),
        b=(schema, *inputs, total),
        c=(schema, Share("total", "entry", "SELECT id, x AS value FROM cell")),
    )


def test_partial_sum_needs_no_hint_if_it_is_withheld():
    scenario = create_sum_scenario()
    for x, y in (1, 2), (10, 20), (11, 20):
        submit_with_slow_group(scenario, SqlAction(f"UPDATE cell SET x = {x}, y = {y}"), "y")
        assert scenario.select_rows("c", "SELECT x FROM cell") == [(x + y,)]
    assert scenario.get_counter("hinted_retries") == 0


@send_partial_inputs
def test_partial_sum_is_withheld_although_the_complete_sum_changes_the_same_column():
    scenario = create_sum_scenario()
    for sql in "x = 1, y = 2", "x = 10, y = 20":
        submit_with_slow_group(scenario, SqlAction(f"UPDATE cell SET {sql}"), "y")
    assert scenario.get_counter("hinted_retries") == 1
    assert scenario.list_messages(Proceed) == []

    submit_with_slow_group(scenario, SqlAction("UPDATE cell SET x = 11, y = 20"), "y")
    assert len(scenario.list_messages(Proceed)) == 1
    assert scenario.select_rows("c", "SELECT x FROM cell") == [(31,)]


def update_chained_sums():
    """Return the scenario after two writes in which b adds a value to the sum of c, whose input is slow."""
    schema = """
        CREATE TABLE cell (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER, z INTEGER, total INTEGER);
        INSERT INTO cell VALUES (1, 0, 0, 0, 0)"""

    def share_value(group, expression, *putbacks):
        return Share(group, "entry", f"SELECT id, {expression} AS value FROM cell", *putbacks)

    x, y, z, total = (share_value(name, name) for name in ("x", "y", "z", "total"))
    scenario = create_rule_scenario(
        a=(schema, x, y, z),
        b=(schema, z, total, share_value("sum", "z + total", *["reject"] * 3)),
        c=(schema, x, y, share_value("total", "x + y", *["reject"] * 3)),
        d=(schema, share_value("sum", "total")),
    )
    submit_with_slow_group(scenario, SqlAction("UPDATE cell SET x = 1, y = 2, z = 4"), "y")
    scenario.wait_until_idle()

    submit_with_slow_group(scenario, SqlAction("UPDATE cell SET x = 10, y = 2, z = 40"), "y")
    assert scenario.select_rows("d", "SELECT total FROM cell") == [(52,)]
    return scenario


def test_chained_sums_need_no_hint_if_they_are_withheld():
    assert update_chained_sums().get_counter("hinted_retries") == 0


@send_partial_inputs
def test_peer_that_was_released_before_its_source_repeats_its_hint():
    packets = update_chained_sums().packets
    released = [packet.receiver for packet in packets if isinstance(packet.message, Proceed)]
    assert released[:3] == ["b", "c", "b"]
