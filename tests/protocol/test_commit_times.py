"""`commit_time` follows the order of the feed, and the true time once a wrong clock is corrected."""

from contextlib import closing

import pytest

from dejima.config.model import Share
from dejima.model.transactions import Status
from dejima.protocol.messages import Vote
from tests.protocol.scenarios import SqlAction, create_rule_scenario

SCHEMA = """CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER); INSERT INTO entry VALUES (1, 0);
    CREATE TABLE note (id INTEGER PRIMARY KEY);"""
SHARED_WRITE = SqlAction("UPDATE entry SET value = value + 1")
LOCAL_WRITE = SqlAction("INSERT INTO note DEFAULT VALUES")


@pytest.fixture
def scenario():
    peer = SCHEMA, Share("ab", "entry", "SELECT id, value FROM entry")
    return create_rule_scenario(a=peer, b=peer)


def commit_write(scenario, origin, action):
    assert scenario.wait_for_status(scenario.submit_transaction(origin, action)) is Status.COMMITTED


def list_commit_times(scenario, name):
    with closing(scenario.nodes[name].database.open_reader()) as reader:
        return [commit.time.timestamp() for commit in reader.read_changes(0, 1000) if commit.origins]


def test_corrected_clock_leaves_no_offset(scenario):
    for offset in (3600, 0, 3600, 0):
        scenario.nodes["a"].clock_offset = offset
        commit_write(scenario, "a", SHARED_WRITE)
    for origin in "ab":
        commit_write(scenario, origin, SHARED_WRITE)
        scenario.wait_until_idle()
        times = list_commit_times(scenario, "a")
        assert times == list_commit_times(scenario, "b")
        assert times[-1] == pytest.approx(scenario.nodes["b"].now, abs=30)
        scenario.restart_node("b")
        scenario.wait_until_idle()


@pytest.mark.parametrize("clock_offset", [0, 0.5, -0.5])
def test_local_and_shared_writes_are_in_order(scenario, clock_offset):
    scenario.nodes["a"].clock_offset = clock_offset
    commit_write(scenario, "a", SHARED_WRITE)
    held = scenario.hold_messages(Vote, sender="b")
    shared = scenario.submit_transaction("a", SHARED_WRITE)
    scenario.run_for(0.02)
    commit_write(scenario, "b", LOCAL_WRITE)
    scenario.release_messages(held)
    assert scenario.wait_for_status(shared) is Status.COMMITTED
    commit_write(scenario, "b", LOCAL_WRITE)
    commit_write(scenario, "a", SHARED_WRITE)
    times = list_commit_times(scenario, "b")
    assert len(times) == 5 and times == sorted(times)
