"""Every member learns whose client sent a write, however the write was scheduled."""

import pytest

from dejima.config.model import Share
from dejima.model.transactions import Status
from tests.protocol.scenarios import SqlAction, create_rule_scenario

SCHEMA = """
CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER);
INSERT INTO entry VALUES (1, 0), (2, 0), (3, 0);"""
AUDIT = """
CREATE TABLE audit (origin TEXT, increment INTEGER);
CREATE TRIGGER audit_update AFTER UPDATE ON entry
BEGIN INSERT INTO audit VALUES (dejima_origin(), new.value - old.value); END"""
INCREMENTS = {"a": 1, "b": 2, "d": 3}


def define_share(group):
    return Share(group, "entry", "SELECT id, value FROM entry", delegate=True)


@pytest.mark.parametrize(
    ("counter", "writes"),
    [
        ("coalesced_writes", [("a", 1), ("a", 2), ("a", 3)]),
        ("delegated_writes", [("a", 1), ("b", 1), ("d", 1)] * 5),
    ],
)
def test_trigger_and_feed_name_the_origin(counter, writes):
    scenario = create_rule_scenario(
        a=(SCHEMA, define_share("ab")),
        b=(SCHEMA, define_share("ab"), define_share("bc")),
        c=(SCHEMA, define_share("bc"), define_share("cd")),
        d=(SCHEMA, define_share("cd"), define_share("de")),
        e=(SCHEMA + AUDIT, define_share("de")),
    )
    for _ in range(6):
        for origin, key in writes:
            sql = f"UPDATE entry SET value = value + {INCREMENTS[origin]} WHERE id = {key}"
            scenario.submit_transaction(origin, SqlAction(sql))
        scenario.wait_until_idle()
    assert scenario.get_counter(counter)
    transactions = scenario.clients.transactions.values()
    assert {transaction.status for transaction in transactions} == {Status.COMMITTED}
    expected_rows = sorted((each.origin, INCREMENTS[each.origin]) for each in transactions)
    assert sorted(scenario.select_rows("e", "SELECT * FROM audit")) == expected_rows

    expected_origins = {each.replies[-1].outcome.transaction_id: each.origin for each in transactions}
    commit_times = []
    for name in "abcde":
        reader = scenario.nodes[name].database.open_reader()
        commits = [commit for commit in reader.read_changes(0, 1000) if commit.origins]
        reader.close()
        assert dict(item for commit in commits for item in commit.origins.items()) == expected_origins
        commit_times.append([commit.time for commit in commits])
    assert commit_times == [sorted(commit_times[0])] * 5
