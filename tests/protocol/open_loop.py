"""Writes that arrive at a fixed rate in virtual time, whatever became of the earlier ones."""

from collections import Counter

from dejima.config.model import Share
from dejima.model.transactions import Status
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import SqlAction, create_rule_scenario

SCHEMA = "CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER); INSERT INTO entry VALUES (0, 0)"
HOT_UPDATE = SqlAction("UPDATE entry SET value = value + 1 WHERE id = 0")


class InsertRow:
    def build_statement(self, number):
        return SqlAction("INSERT INTO entry VALUES (:id, 0)", {"id": number}).build_statement(number)


def create_chain(groups, one_way_seconds, settings=None, delegates=False, seed=0):
    """In `groups`, "ab bc" means that a and b share the table, and so do b and c."""
    peers = {}
    for group in groups.split():
        for name in group:
            share = Share(group, "entry", "SELECT id, value FROM entry", delegate=delegates)
            peers.setdefault(name, [SCHEMA]).append(share)
    scenario = create_rule_scenario(settings, options={"write_trace": None, "seed": seed}, **peers)
    scenario.cluster.network.conditions = Conditions(one_way_seconds, 1.2 * one_way_seconds, is_ordered=True)
    for process in scenario.cluster.peers.values():
        process.database.storage.adapter.audit_trial = lambda *_: None  # It reads all rows after each step.
    return scenario


def run_load(scenario, origins, action, rate, seconds):
    """Submit `rate` writes per second, at each of `origins` in rotation, and return them."""
    writes = []
    for index in range(round(rate * seconds)):
        writes.append(scenario.submit_transaction(origins[index % len(origins)], action))
        scenario.run_for(1 / rate)
    return writes


def count_failures(scenario, writes):
    """Wait for `writes`, and count those that have not committed by their error code or status."""
    outcomes = [
        write.replies[-1].outcome
        for write in writes
        if scenario.wait_for_status(write) is not Status.COMMITTED
    ]
    return Counter(outcome.error.code if outcome.error else outcome.status.value for outcome in outcomes)
