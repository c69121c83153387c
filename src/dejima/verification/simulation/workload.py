"""Random client traffic."""

from collections.abc import Sequence

from dejima.model.transactions import Status
from dejima.verification.simulation.actions import (
    Action,
    AnnotateItem,
    ClaimItem,
    CopyItem,
    IncrementCounter,
    SetZonePolicy,
    UnlistItem,
    UpdateItem,
    UpdatePair,
    UpsertItem,
)
from dejima.verification.simulation.clients import DEFAULT_TIMEOUT_SECONDS, Clients, Transaction
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.layout import PAIR_SIDES, ZONES
from dejima.verification.simulation.scheduler import ViolationError
from dejima.verification.simulation.state import ITEMS_PER_ZONE, PAIR_IDS, get_item_id

_PERMANENT_ITEMS_PER_ZONE = 2
"""The first items of each zone are never unlisted."""
_HOT_ITEM_IDS = (
    get_item_id(0, 0),
    get_item_id(1, 0),
    get_item_id(0, _PERMANENT_ITEMS_PER_ZONE),
    get_item_id(0, 1),
)


class Workload:
    def __init__(self, cluster: Cluster, clients: Clients) -> None:
        self._cluster = cluster
        self._clients = clients
        self._random = cluster.random
        self._scheduler = cluster.scheduler
        self._retry_probability = self._random.choice([0.0, 0.4, 0.8])
        self._session_probability = self._random.choice([0.0, 0.05, 0.3])
        self._timeouts = self._random.choice([[], [0.005, 0.1, 1.0]]) + [DEFAULT_TIMEOUT_SECONDS] * 4
        self._submitted_after_rollback: set[int] = set()
        clients.reply_listeners += [self._check_local_availability, self._schedule_retry]

    def schedule_traffic(self, duration: float) -> None:
        """Schedule independent transactions, and bursts on hot rows, within `duration` seconds."""
        random = self._random
        origins = list(self._cluster.peers)
        for _ in range(random.randint(2, 6)):
            start_time = random.uniform(0, duration)
            for _ in range(random.randint(1, 4)):
                delay = start_time + random.uniform(0, 0.01)
                self._scheduler.schedule(
                    delay, self._start_client, random.choice(origins), self._draw_actions()
                )
        busy_origins = random.choices(origins, k=2)
        for _ in range(random.choice([0, 4, 8])):
            self._scheduler.schedule(
                random.uniform(0, duration), self._start_burst, random.choice(busy_origins)
            )
        for _ in range(random.choice([0, 1, 1, 2])):
            length = min(duration, random.choice([0.05, 0.2, 1.0]))
            self._schedule_contention(
                random.uniform(0, duration - length), length, random.choices(origins, k=4)
            )

    def schedule_stream(self, duration: float, write_count: int) -> None:
        """Schedule insertions of new rows, and updates of recent ones, whatever becomes of earlier writes."""
        random = self._random
        origins = random.choices(list(self._cluster.peers), k=3)
        update_probability, update_distance = random.choice([0.1, 0.5]), random.choice([3, 30])
        item_ids = [get_item_id(0, 0)]
        for index, delay in enumerate(sorted(random.uniform(0, duration) for _ in range(write_count))):
            action: Action
            if random.random() < update_probability:
                action = UpdateItem(random.choice(item_ids[-update_distance:]), random.randrange(100))
            else:
                item_ids.append(get_item_id(random.choice(ZONES), ITEMS_PER_ZONE + index))
                action = UpsertItem(item_ids[-1], random.randrange(100))
            self._scheduler.schedule(delay, self._start_client, random.choice(origins), [action])

    def create_transaction(self, origin: str, actions: list[Action]) -> Transaction:
        transaction = self._clients.create_transaction(origin, actions)
        if self._cluster.peers[origin].history_before_rollback is not None:
            self._submitted_after_rollback.add(transaction.number)
        return transaction

    def stop_retries(self) -> None:
        self._retry_probability = 0.0

    def can_retry(self, transaction: Transaction) -> bool:
        """A peer that lost its database and its log has also lost its earlier idempotency keys."""
        has_lost_key = (
            self._cluster.peers[transaction.origin].history_before_rollback is not None
            and transaction.number not in self._submitted_after_rollback
        )
        is_interactive = transaction.session_results is not None
        return transaction.idempotency_key is not None and not is_interactive and not has_lost_key

    def _start_burst(self, origin: str) -> None:
        """Submit mostly unrelated writes in one event, so that the origin starts them in one poll."""
        random = self._random
        for _ in range(random.randint(2, 6)):
            item_id = get_item_id(random.choice(ZONES), random.randrange(ITEMS_PER_ZONE))
            update = UpdateItem(item_id, random.randrange(100))
            self._start_client(origin, [update] if random.random() < 0.6 else self._draw_actions())

    def _schedule_contention(self, start_time: float, duration: float, origins: list[str]) -> None:
        """Schedule bursts of writes to a few rows, each burst large enough to keep those rows hot."""
        random = self._random
        hot_ids = _HOT_ITEM_IDS[: random.choice([1, 1, 2, 3, 4])]
        claim_probability = random.choice([0.0, 0.0, 0.1, 0.7])
        other_probability = random.choice([0.0, 0.1, 0.3])
        copy_probability = random.choice([0.0, 0.0, 0.5])
        for _ in range(random.randint(2, 6)):
            burst_time = start_time + random.uniform(0, duration)
            burst_duration = random.choice([0.0, 0.002, 0.01, 0.05])
            for _ in range(random.randint(6, 20)):
                actions = self._draw_contended_actions(hot_ids, claim_probability)
                if random.random() < copy_probability:
                    actions = [CopyItem(*random.sample(_HOT_ITEM_IDS[:2], 2))]
                elif random.random() < other_probability:
                    actions = self._draw_actions()
                    if actions != [IncrementCounter()] and random.random() < 0.5:
                        actions.append(UpdateItem(hot_ids[0]))
                delay = burst_time + random.uniform(0, burst_duration)
                self._scheduler.schedule(delay, self._start_client, random.choice(origins), actions)

    def _draw_contended_actions(self, hot_ids: Sequence[int], claim_probability: float) -> list[Action]:
        random = self._random
        if random.random() < claim_probability:
            return [
                ClaimItem(0) if random.random() < 0.6 else UpsertItem(random.randrange(ITEMS_PER_ZONE), 0)
            ]
        item_ids = random.choices(hot_ids, k=1 if random.random() < 0.85 else 2)
        return [UpdateItem(item_id, random.randrange(100), random.random() < 0.2) for item_id in item_ids]

    def _draw_actions(self) -> list[Action]:
        random = self._random
        zone = random.choice(ZONES)
        removable_id = get_item_id(zone, random.randrange(_PERMANENT_ITEMS_PER_ZONE, ITEMS_PER_ZONE))
        item_id = get_item_id(zone, random.randrange(_PERMANENT_ITEMS_PER_ZONE))
        other_id = get_item_id(random.choice(ZONES), random.randrange(_PERMANENT_ITEMS_PER_ZONE))
        operand = random.randrange(100)
        candidates: list[list[Action]] = [
            [UpdateItem(item_id, operand)],
            [UpdateItem(removable_id, operand, requires_row=random.random() < 0.5)],
            [UpdateItem(item_id, operand), UpdateItem(other_id)],
            [CopyItem(item_id, other_id)],
            [ClaimItem(zone)],
            [UpsertItem(removable_id, operand)],
            # A deletion carries no tag, so the update identifies the transaction at the other peers.
            [UnlistItem(removable_id), UpdateItem(item_id, operand)],
            [UpdatePair(random.choice(PAIR_IDS))],
            [UpdatePair(random.choice(PAIR_IDS), (random.choice(PAIR_SIDES),)), UpdateItem(item_id)],
            [AnnotateItem(item_id)],
            [SetZonePolicy(zone, is_blocked=random.random() < 0.5)],
            [IncrementCounter()],
        ]
        return random.choice(candidates)

    def _start_client(self, origin: str, actions: list[Action]) -> None:
        random = self._random
        peer = self._cluster.peers[origin]
        if peer.history_before_rollback is not None and not peer.has_state("ready"):
            return
        transaction = self.create_transaction(origin, actions)
        transaction.timeout_seconds = random.choice(self._timeouts)
        if random.random() < 0.15:
            transaction.idempotency_key = None
        if random.random() < self._session_probability and actions != [IncrementCounter()]:
            undone_action = (
                UpdateItem(get_item_id(random.choice(ZONES), 0)) if random.random() < 0.3 else None
            )
            self._clients.start_session(transaction, undone_action, random.choice([0.0005, 0.01]))
            return
        self._clients.submit_transaction(transaction)
        if random.random() < 0.1:
            self._scheduler.schedule(random.uniform(0, 0.02), self._retry_transaction, transaction)

    def _schedule_retry(self, transaction: Transaction) -> None:
        is_final = transaction.status in (Status.COMMITTED, Status.REJECTED)
        if self._random.random() < self._retry_probability * (0.1 if is_final else 1.0):
            self._scheduler.schedule(self._random.random() ** 2 * 0.3, self._retry_transaction, transaction)

    def _retry_transaction(self, transaction: Transaction) -> None:
        if self._retry_probability and self.can_retry(transaction):
            self._clients.query_outcome(transaction)
            self._clients.submit_transaction(transaction)

    def _check_local_availability(self, transaction: Transaction) -> None:
        """A slow disk explains `timeout` and `pending`, so `check_no_timeouts` covers those."""
        outcome, cluster = transaction.replies[-1].outcome, self._cluster
        if (
            transaction.actions != [IncrementCounter()]
            or outcome.status is Status.PENDING
            or not outcome.error
        ):
            return
        processes = cluster.replicas.get(transaction.origin) or [cluster.peers[transaction.origin]]
        nodes = [process.node for process in processes if process.node is not None]
        limit = cluster.alliance.settings.max_queued_transactions
        has_cause = {
            "not_ready": not (nodes and all(node.is_ready() for node in nodes)),
            "queue_full": f"limit of {limit} " in outcome.error.message,
            "timeout": True,
        }
        if not has_cause.get(outcome.error.code):
            raise ViolationError(f"P4: the purely local {transaction} was refused with {outcome.error}")
