"""Scripted schedules on the simulator. Times are virtual, so no test depends on the machine's speed."""

from dataclasses import dataclass, field
from unittest.mock import patch

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Settings, SharedTable
from dejima.model.transactions import Statement, Status
from dejima.protocol.attempts.partial_inputs import PartialInputFilter
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.clients import Clients
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.layout import GroupLayout, Layout, PeerLayout
from dejima.verification.simulation.privacy import PrivacyChecker
from dejima.verification.simulation.progress import retry_until_final, wait_until_idle, wait_until_trimmed
from dejima.verification.simulation.safety import check_copies, check_safety
from dejima.verification.simulation.schema import STATE_QUERY, build_alliance, open_databases
from dejima.verification.simulation.standbys.replica_set import ReplicaSet

send_partial_inputs = patch.multiple(
    PartialInputFilter,
    _list_possible_senders=lambda *_: [],
    remove_deferred=lambda _filter, _participation, results: (results, ()),
)
"""Makes a test's peers send at once what they would withhold, as they do after a premature release."""


class Scenario:
    """A started cluster without faults, which records every packet."""

    worker_count = 0
    """Of each peer, besides its main process."""

    def __init__(self, alliance, databases, state_query, seed=0, write_trace=print):
        self.cluster = Cluster(alliance, databases, state_query, seed, write_trace)
        self.replica_sets = [ReplicaSet(self.cluster, name, 2) for name in alliance.standby_addresses]
        self.nodes = self.cluster.processes
        self.clients = Clients(self.cluster)
        self.run_for = self.cluster.scheduler.run_for
        self.packets = []
        self._filters = []
        self.cluster.network.observers.append(self.packets.append)
        self.cluster.start_processes()
        self.wait_until_idle()
        if self.worker_count:
            self.add_workers(self.worker_count)

    def add_workers(self, worker_count=None):
        """Like `Cluster.add_workers`, and wait until they take attempts."""
        self.cluster.add_workers(worker_count)
        pools = self.cluster.worker_pools.values()
        self.wait_until(lambda: all(pool.peer.node is None or pool.has_all_slots() for pool in pools))

    def submit_transaction(self, origin, *actions, timeout_seconds=5.0):
        transaction = self.clients.create_transaction(origin, actions)
        transaction.timeout_seconds = timeout_seconds
        self.clients.submit_transaction(transaction)
        return transaction

    def wait_for_status(self, transaction):
        self.wait_until(lambda: not transaction.open_request_count)
        return transaction.status

    def repeat_transaction(self, transaction):
        self.clients.submit_transaction(transaction)
        return self.wait_for_status(transaction)

    def wait_until(self, condition, timeout=10.0):
        assert self.cluster.scheduler.run_until(condition, timeout), f"condition is false after {timeout} s"

    def wait_until_idle(self):
        """Finish all work, and clear the recorded packets."""
        wait_until_idle(self.cluster, self.clients)
        self.packets.clear()

    def list_messages(self, message_type, **criteria):
        return [packet.message for packet in filter(create_predicate(message_type, **criteria), self.packets)]

    def wait_for_message(self, message_type, **criteria):
        """Run until a matching message has been sent."""
        self.wait_until(lambda: self.list_messages(message_type, **criteria))

    def hold_messages(self, message_type=object, **criteria):
        self._filters.append(self.cluster.network.add_filter(create_predicate(message_type, **criteria)))
        return self._filters[-1]

    def release_messages(self, *filters, drop=False):
        for packet_filter in filters:
            self._filters.remove(packet_filter)
            self.cluster.network.remove_filter(packet_filter, drop=drop)

    def hold_results(self, peer, job_type, count):
        """Return a list that receives, for each of the next `count` jobs, a call that delivers its result."""
        deliveries, jobs = [], []

        def deliver_result(job, deliver):
            if isinstance(job, job_type) and len(jobs) < count:
                jobs.append(job)
                deliveries.append(deliver)
            else:
                deliver()

        self.nodes[peer].deliver_result = deliver_result
        return deliveries

    def restart_node(self, name):
        self.nodes[name].crash()
        self.nodes[name].start()

    def select_rows(self, peer, sql):
        return self.nodes[peer].database.storage.select_rows(sql)

    def get_counter(self, name):
        """Return the sum of a counter over the running peers."""
        peers = [peer for peer in self.cluster.peers.values() if peer.node is not None]
        return sum(peer.get_status().counters.get(name, 0) for peer in peers)

    def has_undecided_attempts(self, peers):
        return any(self.nodes[name].get_status().undecided_attempts for name in peers)

    def heal_and_check(self):
        """End all faults, resolve pending transactions, and check progress and safety."""
        self.release_messages(*self._filters)
        self.cluster.start_processes()
        pending = [entry for entry in self.clients.transactions.values() if entry.status is Status.PENDING]
        retry_until_final(self.cluster, self.clients, pending)
        wait_until_trimmed(self.cluster, self.clients)
        check_copies(self.cluster)


class LayoutScenario(Scenario):
    """A scenario on the simulator's schema, which the reference model checks too."""

    def __init__(self, topology, default_peer=None, witness_count=3, settings=None, **peers):
        """In `topology`, "ab:01 bc" means that a and b share zones 0 and 1, and b and c share all zones.

        "ab:0:left" also shares that side of the pairs.
        """
        groups = {}
        for word in topology.split():
            members, zones, *pair_sides = (word if ":" in word else f"{word}:012").split(":")
            groups[members] = GroupLayout(tuple(members), tuple(map(int, zones)), tuple(pair_sides))
        names = sorted(set("".join(groups)))
        peers = {name: peers.get(name, default_peer or PeerLayout()) for name in names}
        self.layout = Layout(
            groups, peers, witness_set_sizes=(witness_count,), settings=settings or Settings()
        )
        super().__init__(build_alliance(self.layout), open_databases(self.layout), STATE_QUERY)
        self.cluster.network.observers.append(PrivacyChecker(self.layout).check_packet)

    def get_values(self, peers, item_id=0):
        return [
            self.select_rows(name, f"SELECT value FROM item WHERE id = {item_id}")[0][0] for name in peers
        ]

    def create_contention(self, origins, item_id=0):
        """Update one row from all `origins` at once, until each routes it to a contention queue."""
        for _ in range(3):
            for origin in origins * 5:
                self.submit_transaction(origin, UpdateItem(item_id, addend=0))
            self.wait_until_idle()
        assert all(self.nodes[origin].get_status().hot_keys for origin in origins)

    def heal_and_check(self):
        super().heal_and_check()
        check_safety(self.layout, self.cluster, self.clients.transactions)


@dataclass(frozen=True)
class SqlAction:
    sql: str
    parameters: dict = field(default_factory=dict)

    def build_statement(self, number):
        return Statement(self.sql, self.parameters)


def create_predicate(message_type, sender=None, receiver=None, **fields):
    def is_match(packet):
        return (
            isinstance(packet.message, message_type)
            and sender in (None, packet.sender)
            and receiver in (None, packet.receiver)
            and all(getattr(packet.message, name) == value for name, value in fields.items())
        )

    return is_match


def create_rule_scenario(settings=None, columns=("id", "value"), options=None, replicated=(), **peers):
    """Each peer is (schema SQL, *shares). Each group has one table, `entry`, of integer `columns`.

    `options` are arguments of `Scenario`. The peers in `replicated` have two standbys.
    """
    table = SharedTable(("id",), dict.fromkeys(columns, ColumnType.INTEGER))
    members = {}
    for name, (_, *shares) in peers.items():
        for share in shares:
            members.setdefault(share.group, []).append(name)
    groups = {group: Group(tuple(names), {"entry": table}) for group, names in members.items()}
    alliance = Alliance(
        "test",
        dict.fromkeys(peers, "main"),
        {"main": ("w1", "w2", "w3")},
        groups,
        settings=settings or Settings(),
        standby_addresses=dict.fromkeys(replicated, ("", "")),
    )
    databases = {
        name: ReusableDatabase(alliance, PeerConfig(name, "peer.toml", tuple(shares), schema_sql))
        for name, (schema_sql, *shares) in peers.items()
    }
    return Scenario(alliance, databases, **({"state_query": "SELECT 1"} | (options or {})))
