"""Apps race for a few shared rows in virtual time: each app's share of the commits, and the conflicts.

The apps share the rows through one hub, and the first two have the fastest clients. Each client repeats its
transaction without a pause. Usage: python -m benchmarks.row_races [--rows 1] [--clients 2] [--seconds 10]
"""

import argparse
from collections import Counter
from dataclasses import dataclass, field
from functools import partial
from random import Random

from dejima.config.model import Share
from dejima.model.transactions import Status
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import SqlAction, create_rule_scenario

APPS, HUB = "abcdefgh", "z"
INCREMENT_SQL = "UPDATE entry SET value = value + 1 WHERE id = :id"
PRIVATE_INCREMENT_SQL = "UPDATE entry SET private_value = private_value + 1 WHERE id = :id"
READ_SQL = "SELECT value FROM entry WHERE id = :id"
PATTERNS = {
    "autocommit": [INCREMENT_SQL],
    "for_update": [f"{READ_SQL} FOR UPDATE", INCREMENT_SQL],
    "plain_read": [READ_SQL, INCREMENT_SQL],
    "two_rows": [f"{READ_SQL} FOR UPDATE", INCREMENT_SQL.replace(":id", ":other_id"), INCREMENT_SQL],
}
"""The statements of each kind of transaction. More than one make it interactive."""
ONE_WAY_SECONDS = 0.0025
NEAR_CLIENT_SECONDS, FAR_CLIENT_SECONDS = 0.0002, 0.002


@dataclass
class RaceResult:
    commits: Counter = field(default_factory=Counter)
    """By app."""
    failures: Counter = field(default_factory=Counter)
    """By error code or status."""


def create_star(row_count, seed=0):
    rows = "".join(f"INSERT INTO entry VALUES ({index}, 0, 0);" for index in range(row_count))
    schema = (
        f"CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER, private_value INTEGER DEFAULT 0); {rows}"
    )
    shares = {app: Share(app, "entry", "SELECT id, value FROM entry") for app in APPS}
    peers = {app: (schema, share) for app, share in shares.items()} | {HUB: (schema, *shares.values())}
    scenario = create_rule_scenario(options={"write_trace": None, "seed": seed}, **peers)
    scenario.cluster.network.conditions = Conditions(ONE_WAY_SECONDS, 1.2 * ONE_WAY_SECONDS, is_ordered=True)
    return scenario


def run_race(scenario, patterns, row_count, client_count, seconds):
    """Run `client_count` clients at each app of `patterns`, which maps it to a key of `PATTERNS`."""
    clients, scheduler, random = scenario.clients, scenario.cluster.scheduler, Random(0)
    result, end_time = RaceResult(), scheduler.now + seconds

    def start_transaction(app):
        row_ids = {name: random.randrange(row_count) for name in ("id", "other_id")}
        actions = [
            SqlAction(sql, {name: value for name, value in row_ids.items() if f":{name}" in sql})
            for sql in PATTERNS[patterns[app]]
        ]
        transaction = clients.create_transaction(app, actions)
        if len(actions) == 1:
            clients.submit_transaction(transaction)
        else:
            clients.start_session(transaction, None, get_client_seconds(app))

    def record_reply(transaction):
        if scheduler.now < end_time:
            outcome = transaction.replies[-1].outcome
            if outcome.status is Status.COMMITTED:
                result.commits[transaction.origin] += 1
            else:
                result.failures[outcome.error.code if outcome.error else outcome.status.value] += 1
            app = transaction.origin
            scheduler.schedule(get_client_seconds(app), partial(start_transaction, app))

    clients.reply_listeners.append(record_reply)
    for app in list(patterns) * client_count:
        start_transaction(app)
    scenario.run_for(seconds)
    clients.reply_listeners.remove(record_reply)
    return result


def get_client_seconds(app):
    return NEAR_CLIENT_SECONDS if app in APPS[:2] else FAR_CLIENT_SECONDS


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1)
    parser.add_argument("--clients", type=int, default=2, help="per app")
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    cases = {name: dict.fromkeys(APPS, name) for name in PATTERNS}
    cases["mixed"] = {app: ("autocommit", "for_update")[index % 2] for index, app in enumerate(APPS)}
    for name, patterns in cases.items():
        result = run_race(
            create_star(arguments.rows), patterns, arguments.rows, arguments.clients, arguments.seconds
        )
        counts = [result.commits[app] for app in APPS]
        print(
            f"{name}: {sum(counts) / arguments.seconds:.0f} commits/s, by app {counts}, "
            f"top two {sum(sorted(counts)[-2:]) / max(sum(counts), 1):.0%}, failures {dict(result.failures)}"
        )


if __name__ == "__main__":
    main()
