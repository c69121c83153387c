"""Random bookings with ordered claims under faults, compared with plain SQLite in commit order.

Apps a, b and c book rides at the dispatchers d and e, and fleet f owns the vehicles of d.
`python -m tests.protocol.claim_runs FIRST_SEED END_SEED` runs more seeds than the suite.
"""

import sqlite3
import sys
from collections import defaultdict
from contextlib import ExitStack, closing
from dataclasses import dataclass
from itertools import pairwise
from random import Random
from unittest.mock import patch

from dejima.config.model import RejectRule, Settings, Share
from dejima.model.transactions import Status
from dejima.verification.simulation.disk_faults import DiskFaults
from dejima.verification.simulation.faults import FaultInjector
from dejima.verification.simulation.network import Conditions
from dejima.verification.simulation.orders import merge_orders
from dejima.verification.simulation.progress import check_no_timeouts
from tests.protocol.scenarios import SqlAction, create_rule_scenario

APPS, DISPATCHERS = "abc", "de"
RIDES = "CREATE TABLE ride (id INTEGER PRIMARY KEY, zone INTEGER, value INTEGER, owner INTEGER);"
"""`value` has one bit for each dispatcher that gets the ride, and `owner` is the index of its app."""
VEHICLES = """
CREATE TABLE vehicle (id INTEGER PRIMARY KEY, zone INTEGER, value INTEGER, owner INTEGER, mileage INTEGER);
CREATE INDEX vehicle_zone ON vehicle (zone, value);
CREATE INDEX vehicle_owner ON vehicle (owner);
INSERT INTO vehicle WITH RECURSIVE s(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s LIMIT {vehicle_count})
SELECT n, n % 2, n / 3, NULL, 0 FROM s;"""
"""`value` is the time since which the vehicle is free, and `owner` is its ride."""
BOOK = """INSERT INTO ride VALUES (new.id, new.zone, new.value, new.owner);
UPDATE vehicle SET owner = new.id
WHERE id = (SELECT id FROM vehicle WHERE zone = new.zone AND owner IS NULL ORDER BY {order}, id LIMIT 1)"""
CANCEL = """DELETE FROM ride WHERE id = old.id;
UPDATE vehicle SET owner = NULL, value = value + old.id % 3 * 10 WHERE owner = old.id"""
STATE_QUERY = "SELECT * FROM ride ORDER BY id; SELECT * FROM vehicle ORDER BY id"
REJECTED_MODULUS = 11
MAX_STALL_SECONDS = 0.5
"""Below the vote deadline, which would end a deadlock."""


@dataclass(frozen=True)
class Write(SqlAction):
    effects: tuple[tuple[str, str], ...] = ()
    """The peer and the SQL of each effect at another peer."""


class ClaimRun:
    replicated_peers = ()

    def __init__(self, seed, write_trace=None):
        self.random = random = Random(f"claims {seed}")
        self.vehicle_count = random.choice([6, 30, 120])
        self.book_sql = BOOK.format(order=random.choice(["value", "value DESC"]))
        self.schema = RIDES + VEHICLES.format(vehicle_count=self.vehicle_count)
        self.zones, self.masks = random.choice([[0], [0, 1]]), random.choice([[1], [1, 1, 2, 3], [3]])
        self.weights = [10, *(random.choice([0, 1, 5]) for _ in range(4))]
        self.rides = {app: [] for app in APPS}
        self.scenario = create_rule_scenario(
            self._draw_settings(),
            ("id", "zone", "value", "owner"),
            {"state_query": STATE_QUERY, "seed": seed, "write_trace": write_trace},
            self.replicated_peers,
            **{name: (self.schema, *shares) for name, shares in self._create_shares().items()},
        )

    def _draw_settings(self):
        return Settings(coalescing=self.random.random() < 0.7, contention_queues=self.random.random() < 0.7)

    def _create_shares(self):
        shares, view = defaultdict(list), "SELECT id, zone, value, owner FROM"
        no_vehicle = "old.id IS NULL AND NOT EXISTS (SELECT 1 FROM vehicle WHERE owner = new.id)"
        rules = {"on_insert": self.book_sql, "on_delete": CANCEL, "reject": (RejectRule(no_vehicle, "none"),)}
        for index, app in enumerate(APPS):
            for bit, name in enumerate(DISPATCHERS, 1):
                rides = f"{view} ride WHERE owner = {index} AND value IN ({bit}, 3)"
                shares[app].append(Share(app + name, "entry", rides))
                shares[name].append(Share(app + name, "entry", rides, **rules))
        banned = RejectRule(f"new.owner % {REJECTED_MODULUS} = 0", "banned")
        shares["d"].append(Share("df", "entry", f"{view} vehicle"))
        shares["f"].append(Share("df", "entry", f"{view} vehicle", reject=(banned,)))
        return shares

    def _draw_booking(self, app):
        ride_id = sum(map(len, self.rides.values())) + 1
        row = {"id": ride_id, "zone": self.random.choice(self.zones), "value": self.random.choice(self.masks)}
        self.rides[app].append(ride_id)
        names = [name for bit, name in enumerate(DISPATCHERS, 1) if row["value"] & bit]
        effects = tuple((name, self.book_sql.replace("new.", ":")) for name in names)
        sql = "INSERT INTO ride VALUES (:id, :zone, :value, :owner)"
        return Write(sql, row | {"owner": APPS.index(app)}, effects)

    def _draw_cancellation(self, app):
        effects = tuple((name, CANCEL.replace("old.", ":")) for name in DISPATCHERS)
        ride_id = self.random.choice(self.rides[app][-8:] or [0])
        return Write("DELETE FROM ride WHERE id = :id", {"id": ride_id}, effects)

    def _draw_transaction(self):
        random = self.random
        app = random.choice(APPS)
        [kind] = random.choices(["book", "cancel", "both", "move", "drive"], self.weights)
        if kind == "book":
            return app, [self._draw_booking(app)]
        if kind in ("cancel", "both"):
            return app, [self._draw_cancellation(app), *([self._draw_booking(app)] if kind == "both" else [])]
        vehicle_id = random.choice([1, -1]) * random.randrange(12) % self.vehicle_count
        row = {"id": vehicle_id, "value": random.choice([None, -1, 2, 5, 50])}
        if kind == "drive":
            sql = "UPDATE vehicle SET mileage = mileage + coalesce(owner, 1) WHERE id = :id"
            return random.choice(DISPATCHERS), [Write(sql, row)]
        sql = f"UPDATE vehicle SET {random.choice(['zone = 1 - zone', 'value = :value'])} WHERE id = :id"
        origin, other = random.sample("df", 2)
        return origin, [Write(sql, row, ((other, sql),))]

    def run_traffic(self):
        scenario, cluster, random = self.scenario, self.scenario.cluster, self.random
        count, gap_seconds = random.choice([15, 40, 80]), random.choice([0.0002, 0.002, 0.01])
        reply_times = [cluster.scheduler.now]
        scenario.clients.reply_listeners.append(lambda _: reply_times.append(cluster.scheduler.now))
        if has_faults := random.random() < 0.75:
            # A peer that loses its database and its log also loses the private rows that are compared.
            with patch.object(DiskFaults, "roll_back_peer", DiskFaults.restore_peer_database):
                faults = FaultInjector(cluster)
            faults.schedule_faults(count * gap_seconds + 0.05)
        else:
            cluster.network.conditions = Conditions(0.0005, random.choice([0.001, 0.005]), is_ordered=True)
            for peer in cluster.peers.values():
                peer.max_job_delay = random.choice([0.0, 0.002, 0.01])
        for _ in range(count):
            origin, writes = self._draw_transaction()
            scenario.submit_transaction(origin, *writes)
            scenario.run_for(random.expovariate(1 / gap_seconds))
        if has_faults:
            scenario.run_for(random.uniform(0.05, 0.5))
            faults.heal_cluster()
        scenario.wait_until_idle()
        if not has_faults:
            statuses = {entry.status for entry in scenario.clients.transactions.values()}
            assert statuses <= {Status.COMMITTED, Status.REJECTED}
            check_no_timeouts(cluster, scenario.clients)
            assert max(later - earlier for earlier, later in pairwise(reply_times)) < MAX_STALL_SECONDS
        scenario.heal_and_check()

    def close(self):
        for peer in self.scenario.cluster.list_peer_processes():
            peer.database.storage.adapter.close()
        for replica in (replica for each in self.scenario.replica_sets for replica in each.replicas):
            replica.loop.close()

    def check_serial_execution(self, databases):
        """Require each state that a peer has shown, and a reason for each rejection in some state."""
        steps, rejected = defaultdict(dict), []
        histories = {
            name: {commit.transaction_id: commit for commit in peer.database.history if commit.transaction_id}
            for name, peer in self.scenario.cluster.peers.items()
        }
        order = merge_orders(map(list, histories.values()))
        for transaction in self.scenario.clients.transactions.values():
            step_id = transaction.replies[-1].outcome.transaction_id
            if transaction.status is Status.COMMITTED:
                commit_id, index = (step_id, 0) if step_id in order else step_id.rsplit(".", 1)
                steps[commit_id][int(index)] = transaction
            elif transaction.status is Status.REJECTED:
                rejected.append(transaction)
        for commit_id in [None, *order]:
            for _, transaction in sorted(steps.pop(commit_id, {}).items()) or [(0, None)]:
                assert not transaction or run_serially(databases, transaction, "COMMIT"), str(transaction)
                rejected = [entry for entry in rejected if run_serially(databases, entry, "ROLLBACK")]
            for name, history in histories.items():
                if commit_id in history and (rows := history[commit_id].rows) is not None:
                    expected = [row for sql in STATE_QUERY.split(";") for row in databases[name].execute(sql)]
                    assert rows == expected, (
                        f"{name} differs after {commit_id} in {set(rows) ^ set(expected)}"
                    )
        assert not steps, f"no peer has the acknowledged commits {list(steps)}"
        assert not rejected, f"no serial state rejects {rejected[0]}"


def run_serially(databases, transaction, end_sql):
    """Return whether the rules accept `transaction`."""
    for write in transaction.actions:
        for name, script in ((transaction.origin, write.sql), *write.effects):
            for sql in script.split(";"):
                databases[name].execute(sql, write.parameters)
    unassigned = "SELECT id FROM ride EXCEPT SELECT owner FROM vehicle"
    queries = {"d": unassigned, "e": unassigned}
    queries["d"] += f" UNION ALL SELECT owner FROM vehicle WHERE owner % {REJECTED_MODULUS} = 0"
    is_accepted = not any(databases[name].execute(sql).fetchall() for name, sql in queries.items())
    if end_sql == "COMMIT":
        vehicles = databases["d"].execute("SELECT zone, value, owner, id FROM vehicle")
        databases["f"].executemany("UPDATE vehicle SET zone = ?, value = ?, owner = ? WHERE id = ?", vehicles)
    for database in databases.values():
        if database.in_transaction:
            database.execute(end_sql)
    return is_accepted


def run_claim_seed(seed, write_trace=None, run_class=ClaimRun, *, has_workers=False):
    """Return the sums of the peers' counters, or raise if the run breaks a promise."""
    run = run_class(seed, write_trace)
    if has_workers:
        run.scenario.add_workers()
    peers = run.scenario.cluster.peers
    with ExitStack() as stack:
        databases = {name: stack.enter_context(closing(sqlite3.connect(":memory:"))) for name in peers}
        stack.callback(run.close)
        for database in databases.values():
            database.executescript(run.schema)
        run.run_traffic()
        run.check_serial_execution(databases)
        counters = (peer.sum_counters() for peer in run.scenario.cluster.list_peer_processes())
        return sum(counters, run.scenario.cluster.scheduler.coverage)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:3])):
        print(seed, dict(run_claim_seed(seed, has_workers="--workers" in sys.argv)))
