"""What a member's files no longer share reaches no other member, on any path."""

import pytest
from msgspec.structs import replace

from dejima.config.model import ColumnType, Group, Share, SharedTable
from dejima.model.transactions import Status
from dejima.protocol.membership.plan import Files
from dejima.protocol.messages import Delegate, Delta
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.layout import PeerLayout
from tests.protocol.scenarios import LayoutScenario, SqlAction, create_rule_scenario

SCHEMA = """CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER, is_public INTEGER DEFAULT 1);
    INSERT INTO entry VALUES (1, 0, 1), (2, 0, 0);"""
VALUE_VIEW, FLAG_VIEW = "SELECT id, value FROM entry", "SELECT id, is_public AS value FROM entry"
REJECTING_RULES = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")


def install_files(scenario, name, **changes):
    alliance, config = scenario.nodes[name].database.storage.files
    alliance = replace(alliance, groups=changes.pop("groups", alliance.groups))
    scenario.nodes[name].install_files(Files(alliance, replace(config, **changes)))
    scenario.run_for(0.5)


@pytest.mark.parametrize(
    ("view", "expected_status"),
    [
        ("SELECT id, CAST(value AS TEXT) AS value FROM entry", Status.COMMITTED),
        ("SELECT id, CAST(value AS TEXT) AS value FROM entry WHERE id = 2", Status.UNAVAILABLE),
        ("SELECT id, iif(value > 5, 'high', 'low') AS value FROM entry", Status.UNAVAILABLE),
    ],
    ids=["same_value", "hidden_row", "coarser_value"],
)
def test_column_with_a_new_type_is_sent_only_if_the_new_view_shows_its_value(view, expected_status):
    share = Share("ab", "entry", view=VALUE_VIEW)
    scenario = create_rule_scenario(a=(SCHEMA, share), b=(SCHEMA, share))
    table = SharedTable(("id",), {"id": ColumnType.INTEGER, "value": ColumnType.TEXT})
    groups = {"ab": Group(("a", "b"), {"entry": table})}
    install_files(scenario, "a", groups=groups, shares=(replace(share, view=view, **REJECTING_RULES),))

    transaction = scenario.submit_transaction("a", SqlAction("UPDATE entry SET value = 7 WHERE id = 1"))

    assert scenario.wait_for_status(transaction) is expected_status


def test_contended_write_is_not_delegated_through_a_withdrawn_group():
    scenario = LayoutScenario("ab", PeerLayout(counts_putbacks=False, delegates=True))
    scenario.create_contention("ab")
    host = scenario.nodes["a"].get_status().hot_keys[0][1]
    [origin] = {"a", "b"} - {host}
    install_files(scenario, origin, groups={}, shares=())

    transactions = [scenario.submit_transaction(origin, UpdateItem(0)) for _ in range(5)]

    assert set(map(scenario.wait_for_status, transactions)) == {Status.UNAVAILABLE}
    assert scenario.list_messages(Delegate) == []


def test_value_is_withheld_until_the_flag_of_a_pending_view_has_arrived():
    values = {group: Share(group, "entry", view=VALUE_VIEW) for group in ("ab", "bc")}
    flags = {group: Share(group, "entry", view=FLAG_VIEW) for group in ("ad", "bd")}
    scenario = create_rule_scenario(
        a=(SCHEMA, values["ab"], flags["ad"]),
        b=(SCHEMA, *values.values(), flags["bd"]),
        c=(SCHEMA, values["bc"]),
        d=(SCHEMA, *flags.values()),
    )
    narrow_share = replace(values["bc"], view=f"{VALUE_VIEW} WHERE is_public = 1", **REJECTING_RULES)
    install_files(scenario, "b", shares=(values["ab"], narrow_share, flags["bd"]))
    flag_deltas = scenario.hold_messages(Delta, sender="d", receiver="b")

    sql = "UPDATE entry SET value = 7, is_public = 0 WHERE id = 1"
    transaction = scenario.submit_transaction("a", SqlAction(sql))
    scenario.run_for(0.1)
    scenario.release_messages(flag_deltas)

    assert scenario.wait_for_status(transaction) is Status.UNAVAILABLE
    assert scenario.list_messages(Delta, receiver="c") == []
