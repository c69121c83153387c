"""A contended write sets a column that the group of its delegation does not show."""

from collections import defaultdict

import pytest

from dejima.model.transactions import Status
from dejima.protocol.messages import Delegate
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_delegated_hidden_values import create_delegating_share
from tests.protocol.test_late_inputs import share_columns

SCHEMA = (
    "CREATE TABLE item (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER); INSERT INTO item VALUES (1, 0, 0);"
)


def run_increments(layout, create_share=create_delegating_share):
    """Each letter of a group in `layout` is a member. Return the scenario and the status of each write."""
    shares = defaultdict(list)
    for group, columns in layout.items():
        for peer in group:
            shares[peer].append(create_share(group, *columns))
    peers = {peer: (SCHEMA, *shares[peer]) for peer in shares}
    scenario, statuses = create_rule_scenario(columns=("id", "value", "flag"), **peers), []
    action = SqlAction("UPDATE item SET x = x + 1, y = y + 1 WHERE id = 1")
    for _ in range(5):
        transactions = [scenario.submit_transaction("a", action) for _ in range(8)]
        statuses += map(scenario.wait_for_status, transactions)
    scenario.run_for(0.1)
    return scenario, statuses


@pytest.mark.parametrize(
    "layout",
    [
        {"ab": "x", "ac": "xy", "af": "x", "bc": "xy", "bd": "x", "de": "x"},
        {"ac": "x", "af": "xy", "bc": "x", "bf": "xy", "bd": "x", "de": "x"},
    ],
    ids=["adjacent_host", "distant_host"],
)
def test_delegated_write_keeps_its_other_column(layout):
    scenario, statuses = run_increments(layout)

    assert scenario.list_messages(Delegate, receiver="b")
    assert statuses == [Status.COMMITTED] * 40
    assert [scenario.select_rows(peer, "SELECT x, y FROM item") for peer in "ab"] == [[(40, 40)]] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="b and c each wait for the other's column")
def test_write_commits_if_two_members_of_a_group_each_receive_one_of_its_columns():
    _, statuses = run_increments({"ab": "x", "ac": "y", "bc": "xy"}, share_columns)

    assert statuses == [Status.COMMITTED] * 40
