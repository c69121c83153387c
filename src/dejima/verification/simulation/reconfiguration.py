"""A simulated run in which the members change a group, under traffic and faults.

Group `pool` starts as a and b, and c joins it. Peer z reaches it through b, so it coordinates for a group
that it does not belong to. In some runs c also shares the rows with a, which closes a cycle. Every shared
write reaches all connected peers, so after each commit all its participants must show the same rows.
"""

from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass, replace
from typing import Any

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Settings, Share, SharedTable
from dejima.model.transactions import Statement, Status
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.resynchronization import RESYNCHRONIZATION_ID
from dejima.protocol.messages import CopyChunk, Delta, DeltaOffer
from dejima.verification.simulation.clients import Clients
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.faults import FaultInjector
from dejima.verification.simulation.network import Packet
from dejima.verification.simulation.process import PeerProcess
from dejima.verification.simulation.progress import (
    retry_until_final,
    wait_for_progress,
    wait_until_idle,
    wait_until_trimmed,
)
from dejima.verification.simulation.scheduler import TraceWriter, ViolationError

_STATE_QUERY = "SELECT id, value FROM entry ORDER BY id"
_TABLE_SQL = "CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER NOT NULL);"
_ROWS_SQL = "INSERT INTO entry VALUES (0, 0), (1, 0), (2, 0), (3, 0), (4, 0);"
_FIRST_MARKER_ID = 100


@dataclass(frozen=True)
class _Sql:
    sql: str

    def build_statement(self, number: int) -> Statement:
        return Statement(self.sql.format(marker_id=_FIRST_MARKER_ID + number))


@dataclass(frozen=True)
class _Edition:
    """One version of everybody's files."""

    has_cycle: bool
    settings: Settings
    peers: str = "abcz"
    pool_members: str = "ab"
    has_extra_column: bool = False
    condition_at_b: str = "true"

    def create_files(self, name: str) -> Files:
        members = {"pool": self.pool_members, "side": "bz"}
        members |= {"link": "ac"} if self.has_cycle and "c" in self.peers else {}
        groups, shares = {}, []
        for group, names in members.items():
            columns = ["id", "value"] + ["doubled"] * (group == "pool" and self.has_extra_column)
            table = SharedTable(("id",), dict.fromkeys(columns, ColumnType.INTEGER))
            groups[group] = Group(tuple(names), {"entry": table})
            if name in names:
                shares.append(
                    _create_share(
                        group, columns, self.condition_at_b if (group, name) == ("pool", "b") else "true"
                    )
                )
        alliance = Alliance(
            "simulation",
            dict.fromkeys(self.peers, "main"),
            {"main": ("w1", "w2", "w3")},
            groups,
            settings=self.settings,
        )
        schema_sql = _TABLE_SQL + (_ROWS_SQL if name != "c" or self.has_cycle else "")
        return Files(alliance, PeerConfig(name, "peer.toml", tuple(shares), schema_sql))


def _create_share(group: str, columns: list[str], condition: str) -> Share:
    expressions = ", ".join(columns).replace("doubled", "2 * value AS doubled")
    return Share(
        group,
        "entry",
        view=f"SELECT {expressions} FROM entry WHERE {condition}",
        on_insert="INSERT INTO entry VALUES (new.id, new.value)",
        on_update="UPDATE entry SET value = new.value WHERE id = old.id",
        on_delete="DELETE FROM entry WHERE id = old.id",
        replace_rows=True,
    )


def run_seed(seed: int, write_trace: TraceWriter | None = None, *, has_workers: bool = False) -> Counter[str]:
    """Return counts of the run's changes, outcomes and faults, or raise `ViolationError`."""
    with closing(ReconfigurationRun(seed, write_trace)) as run:
        if has_workers:
            run.cluster.add_workers()
        return run.execute_phases()


class ReconfigurationRun:
    def __init__(self, seed: int, write_trace: TraceWriter | None) -> None:
        settings = Settings(large_transaction_rows=2, chunk_rows=1) if seed % 1000 >= 800 else Settings()
        self._edition = edition = _Edition(has_cycle=seed % 2 == 1, settings=settings)
        self._databases = {name: ReusableDatabase(*edition.create_files(name)) for name in edition.peers}
        self.cluster = Cluster(
            edition.create_files("a").alliance, self._databases, _STATE_QUERY, seed, write_trace
        )
        self._peers = self.cluster.peers.copy()
        self._clients = Clients(self.cluster)
        self._faults: FaultInjector | None = None
        self.cluster.network.observers.append(self._check_consent)
        self.cluster.network.add_filter(self._is_cut_off)
        self._has_consent = False
        self._is_withdrawing = False
        self._withdrawn_numbers: set[int] = set()
        """The writes that began while some files shared less than was agreed. They may be refused."""
        for peer in self._peers.values():
            # A peer without its log knows only its files, so it may disagree on who shares a group.
            peer.may_close_connection = lambda: not all(map(self._has_keys, self._peers))

    def close(self) -> None:
        for database in self._databases.values():
            database.adapter.close()

    def execute_phases(self) -> Counter[str]:
        cluster, random = self.cluster, self.cluster.random
        if random.random() < 0.85:
            self._faults = FaultInjector(cluster)
        cluster.start_processes()
        wait_until_idle(cluster, self._clients)
        changes: list[dict[str, Any]] = [
            {"has_extra_column": True},
            {"condition_at_b": "id >= 0"},
            {"condition_at_b": "id > 0"},
        ]
        changes = [{"pool_members": "abc"}, *random.sample(changes, 2)]
        random.shuffle(changes)
        for change in [*changes, {"pool_members": "ab", "peers": random.choice(["abcz", "abz"])}]:
            self._run_change(replace(self._edition, **change))
        transactions = self._clients.transactions.values()
        pending = [
            entry
            for entry in transactions
            if entry.status is Status.PENDING and entry.origin != "c" and self._has_keys(entry.origin)
        ]
        retry_until_final(cluster, self._clients, pending)
        wait_until_trimmed(cluster, self._clients)
        self._check_commits()
        self._check_outcomes()
        return cluster.scheduler.coverage + Counter(
            f"reconfiguration.outcome.{entry.status}" for entry in transactions
        )

    def _has_keys(self, name: str) -> bool:
        return self._peers[name].history_before_rollback is None

    def _run_change(self, edition: _Edition) -> None:
        cluster, random = self.cluster, self.cluster.random
        duration = random.choice([0.3, 1.0, 3.0])
        is_refused = edition.condition_at_b == "id > 0"
        self._is_withdrawing = (
            is_refused
            or len(edition.pool_members) < len(self._edition.pool_members)
            or edition.has_extra_column < self._edition.has_extra_column
        )
        # Resynchronizing with such a view fails by design. The injector rolls back one peer per run.
        faults = None if is_refused and all(map(self._has_keys, self._peers)) else self._faults
        if faults is not None:
            faults.schedule_faults(duration)
        is_c_connected = edition.has_cycle or (
            "c" in self._edition.pool_members and edition.peers + edition.pool_members != "abczab"
        )
        for _ in range(random.randint(10, 60)):
            cluster.scheduler.schedule(
                random.uniform(0, duration),
                self._submit_write,
                random.choice("abcz" if is_c_connected else "abz"),
            )
        for name in edition.peers:
            delay = duration * (0.3 * random.random() + random.choice([0.0, 0.0, 0.6]))
            cluster.scheduler.schedule(delay, self._peers[name].install_files, edition.create_files(name))
        cluster.scheduler.run_for(duration + 0.1)
        if faults is not None:
            faults.heal_cluster()
        if "c" not in edition.peers:
            cluster.scheduler.run_for(2.0)
            cluster.processes.pop("c").crash()
            del cluster.peers["c"]
            cluster.scheduler.coverage["reconfiguration.evictions"] += 1
        if is_refused:
            wait_for_progress(cluster, self._find_missing_refusal)
            self._peers["b"].install_files(self._edition.create_files("b"))
        else:
            self._previous_edition, self._edition = self._edition, edition
        self._wait_for_edition()
        wait_until_idle(cluster, self._clients)
        cluster.scheduler.coverage[
            "reconfiguration.changes" if self._edition is edition else "reconfiguration.refusals"
        ] += 1

    def _wait_for_edition(self) -> None:
        """If c resynchronized with the files of its pending leave, cancel that change and then repeat it."""
        cluster = self.cluster
        wait_for_progress(
            cluster, lambda: iter(()) if self._is_pool_omitted() else self._find_pending_changes()
        )
        if self._is_pool_omitted():
            for _ in range(2):
                self._previous_edition, self._edition = self._edition, self._previous_edition
                wait_for_progress(cluster, self._find_pending_changes)

    def _is_pool_omitted(self) -> bool:
        peer = self.cluster.peers.get("c")
        return peer is not None and "without the group" in peer.get_status().changes.get("pool", "")

    def _submit_write(self, origin: str) -> None:
        random = self.cluster.random
        if not self._has_keys(origin) and (origin == "c" or not self._peers[origin].has_state("ready")):
            return
        actions: list[Any] = [
            _Sql(f"UPDATE entry SET value = value + 1 WHERE id = {random.randint(1, 3)}"),
            _Sql("INSERT INTO entry VALUES ({marker_id}, 0)"),
            _Sql(
                random.choice(["DELETE FROM entry WHERE id = 4", "INSERT OR IGNORE INTO entry VALUES (4, 0)"])
            ),
        ]
        transaction = self._clients.create_transaction(origin, actions)
        if self._is_withdrawing:
            self._withdrawn_numbers.add(transaction.number)
        self._clients.submit_transaction(transaction)

    def _is_cut_off(self, packet: Packet) -> bool:
        """A node has no connection to a peer that its alliance.toml does not list."""
        ends = {packet.sender, packet.receiver}
        alliances = [self._databases[name].files.alliance for name in ends & self._databases.keys()]
        return "c" in ends and not (
            "c" in self.cluster.peers and all("c" in entry.peers for entry in alliances)
        )

    def _check_consent(self, packet: Packet) -> None:
        pools = (self._databases[name].files.alliance.groups["pool"] for name in "ab")
        self._has_consent = self._has_consent or all("c" in pool.members for pool in pools)
        message = packet.message.delta if isinstance(packet.message, DeltaOffer) else packet.message
        has_rows = isinstance(message, Delta) or (isinstance(message, CopyChunk) and message.rows)
        if has_rows and (message.group, packet.receiver) == ("pool", "c") and not self._has_consent:
            raise ViolationError(f"P6: {packet.sender} sends c rows before all members consent: {message}")

    def _find_missing_refusal(self) -> Iterator[str]:
        proposal = self._peers["b"].get_node().reconfiguration.proposals.get("pool")
        if proposal is None or not proposal.is_refused():
            yield f"the view that hides a row is not refused: {self._peers['b'].get_status()}"

    def _find_pending_changes(self) -> Iterator[str]:
        for name, peer in self.cluster.peers.items():
            self._repeat_resynchronization(peer)
            expected = self._edition.create_files(name).alliance.get_groups(name)
            if peer.get_status().changes or peer.get_node().alliance.get_groups(name) != expected:
                yield f"{name} has not reached {self._edition}: {peer.get_status().changes}"

    def _repeat_resynchronization(self, peer: PeerProcess) -> None:
        """Act as the operator of a peer that lost its log while its files were ahead of the group."""
        files = self._edition.create_files(peer.name)
        if self._faults is not None and "another definition" in peer.get_status().fence_reason:
            has_cycle = self._edition.has_cycle and "c" in self._edition.peers
            peer.install_files(replace(self._previous_edition, has_cycle=has_cycle).create_files(peer.name))
            self._faults.disks.resynchronize_peer(peer)
        elif peer.has_state("ready") and peer.database.storage.files != files:
            peer.install_files(files)

    def _check_commits(self) -> None:
        states: dict[str, Any] = {}
        for name, peer in self._peers.items():
            for commit in peer.database.history:
                is_comparable = commit.rows is not None and commit.transaction_id not in (
                    "",
                    RESYNCHRONIZATION_ID,
                )
                if is_comparable and states.setdefault(commit.transaction_id, commit.rows) != commit.rows:
                    raise ViolationError(
                        f"P2: after {commit.transaction_id}, {name} differs from another participant"
                    )

    def _check_outcomes(self) -> None:
        rows = dict(self._peers["a"].database.select_state())
        if any(dict(self._peers[name].database.select_state()) != rows for name in "bz"):
            raise ViolationError("P2: the final copies differ")
        if sum(rows.values()) != sum(row_id > _FIRST_MARKER_ID for row_id in rows):
            raise ViolationError(f"P5: the increments do not match the markers: {rows}")
        for transaction in self._clients.transactions.values():
            is_applied, status = _FIRST_MARKER_ID + transaction.number in rows, transaction.status
            if status is not Status.PENDING and is_applied != (status is Status.COMMITTED):
                raise ViolationError(f"P1: {transaction} is {status}, but {is_applied=}")
            error = transaction.replies[-1].outcome.error
            if error and error.code == "share_withdrawn" and transaction.number in self._withdrawn_numbers:
                continue
            if self._faults is None and status is not Status.COMMITTED and "c" in self._edition.peers:
                raise ViolationError(f"progress: {transaction} got {transaction.replies} without any fault")
