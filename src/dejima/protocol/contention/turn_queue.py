"""The origin side of a contention queue: all waiting writes run as the steps of one attempt.

Each step builds on the ones before it, so a step that another peer refuses aborts the attempt. The retry
keeps the earlier steps and runs the others as *probes*, which every peer evaluates and undoes. One round trip
then sorts out any number of rejections, and probes that pass run for real in the next turn.
"""

import math
from collections import deque
from dataclasses import dataclass

from dejima.model.transactions import Refusal
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.coordinator_state import (
    AbortReason,
    BatchPolicy,
    CoordinatorState,
    Failed,
    StepsRefused,
)
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.contention.batch_size import MAX_BATCH_SECONDS, BatchSizeLimit
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Batch, TurnEnd, TurnGrant, TurnRequest
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.retries import RetryTable
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction, sort_steps

MAX_BATCH_SIZE = 1024
_MAX_UNPACED_PARTICIPANT_COUNT = 5
_INTERVAL_SECONDS_PER_PARTICIPANT = 0.002
"""Each participant spends about this much CPU time on a batch, whatever its size (journal/write-cpu.md)."""
_MAX_INTERVAL_SECONDS = 0.02
"""Between the starts of two batches. With a round trip of 5 ms, the votes take that long anyway."""
_PROBE_TICKS = 3
_REQUEST_RETRY_TICKS = 15
_PROBE_FIRST_RATIO = 0.2
"""While other peers refuse more than this share of the steps, new writes start as probes."""
_HISTORY_PROBE_COUNT = 16
"""In the estimate of that share, all earlier turns weigh as much as this many new probes."""


@dataclass(eq=False)
class TurnQueue(BatchPolicy):
    """This peer's writes that wait for a turn from one host."""

    _host: str
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _fencing: Fencing
    _order: TimestampOrder
    _transactions: TransactionTable
    _hot_keys: HotKeys
    _retries: RetryTable
    _attempts: AttemptTable
    _coordinator: Coordinator

    def __post_init__(self) -> None:
        self._waiting: deque[Transaction] = deque()
        self.sessions: list[Transaction] = []
        """Includes the interactive transactions of `_waiting`."""
        self._size_limit = BatchSizeLimit(MAX_BATCH_SIZE)
        self._turn: int | None = None
        self._request_tick = 0
        self.grant: TurnGrant | None = None
        self._attempt: CoordinatorState | None = None
        self._refusal_ratio = 0.0
        self._changed_groups: tuple[str, ...] = ()
        """Those that the last committed batch changed at this peer."""
        self._is_failing = False
        """The backlog is due to an unavailable member, and not to overload."""
        self._next_turn_time = 0.0
        self._alarm = self._clock.create_alarm(self._request_turn)

    def add_transaction(self, transaction: Transaction) -> None:
        self._waiting.append(transaction)
        if transaction.session is not None:
            self.sessions.append(transaction)
        self._request_turn()

    def handle_grant(self, grant: TurnGrant) -> None:
        if grant.turn != self._turn:
            self._outbox.send(self._host, TurnEnd(grant.turn, False))
        elif self._attempt is None:
            self.grant = grant

    def start_granted_turn(self) -> None:
        if self.sessions:
            self._remove_blocking_sessions()
        grant, max_size = self.grant, self._size_limit.step_count
        if grant is None:
            return
        if grant.predecessor is not None and not self._attempts.finished.get(grant.predecessor):
            predecessor = self._attempts.participations.get(grant.predecessor)
            if predecessor is None or not predecessor.held_locks:
                return
        self.grant = None
        transactions: list[Transaction] = []
        # A batch that is expected to hold a refused step would only abort.
        expected_refusal_count = self._refusal_ratio * min(len(self._waiting), max_size)
        while self._waiting and len(transactions) < max_size:
            transaction = self._waiting.popleft()
            if transaction.outcome is None and transaction.is_probe is None:
                transaction.is_probe = expected_refusal_count > 1 or self._refusal_ratio > _PROBE_FIRST_RATIO
                # A shorter queue is late because of a stall, and the next batch empties it.
                if len(self._waiting) > self._size_limit.compute_capacity() and not self._is_failing:
                    self._transactions.refuse_if_late(transaction)
            if transaction.outcome is None:
                if transactions and transactions[-1].is_probe:
                    transaction.is_probe = True  # Ahead of the probes, it could void them in every turn.
                if transaction.session is not None and (transaction.is_probe or not transaction.may_queue):
                    self._transactions.schedule_unbatched(transaction)  # A probe would lose its locks.
                else:
                    transactions.append(transaction)
        if transactions:
            self._start_batch(transactions, grant)
        else:
            self._end_turn(is_aborted=False)

    def handle_tick(self) -> None:
        age_ticks = self._clock.tick - self._request_tick
        if self._turn is None or self._attempt is not None or age_ticks < _PROBE_TICKS:
            return
        if age_ticks >= _PROBE_TICKS + self._clock.slack_ticks:
            self._detector.probe_members(self._changed_groups)
        if self._detector.is_suspected(self._host):
            self._take_turn()
        elif age_ticks % _REQUEST_RETRY_TICKS == 0:
            self._outbox.send(self._host, TurnRequest(self._turn))

    def handle_proposal(self, attempt: CoordinatorState) -> None:
        self._record_duration(attempt)
        paced_count = len(attempt.votes) - _MAX_UNPACED_PARTICIPANT_COUNT
        interval_seconds = min(paced_count * _INTERVAL_SECONDS_PER_PARTICIPANT, _MAX_INTERVAL_SECONDS)
        self._next_turn_time = attempt.participation.start_time + interval_seconds
        self._end_turn(is_aborted=False)

    def handle_commit(self, attempt: CoordinatorState) -> None:
        self._changed_groups, self._is_failing = tuple(attempt.participation.cascade.checksums), False
        refusals = attempt.collect_refusals()
        self._update_refusal_ratio(attempt, refusals)
        passed_probes = []
        for index, transaction in attempt.participation.transactions.items():
            if index in refusals:
                self._retries.refuse_committed_step(attempt, index, refusals[index])
            elif transaction.is_probe:
                transaction.is_probe = False
                passed_probes.append(transaction)
        self._requeue(passed_probes)

    def handle_local_commit(self, attempt: CoordinatorState) -> None:
        self._end_turn(is_aborted=False)

    def handle_abort(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        if isinstance(reason, StepsRefused):
            self._record_duration(attempt)
        if isinstance(reason, Failed):
            self._is_failing = True
            self._hot_keys.record_refusal(self._host)
        self._requeue(self._retries.settle_abort(attempt.participation, reason))
        if attempt is self._attempt:
            self._end_turn(is_aborted=True)

    def _record_duration(self, attempt: CoordinatorState) -> None:
        seconds = self._clock.now - attempt.participation.start_time
        if seconds <= MAX_BATCH_SECONDS or attempt.participation.start_time >= self._clock.failover_end_time:
            self._size_limit.record_batch(len(attempt.participation.transactions), seconds)

    def _remove_blocking_sessions(self) -> None:
        """An interactive transaction cannot wait for its turn while an earlier turn waits for its locks."""
        for transaction in self.sessions:
            assert transaction.session is not None
            if (transaction.session.waiters or not transaction.may_queue) and transaction in self._waiting:
                self._waiting.remove(transaction)
                self._transactions.schedule_unbatched(transaction)
        self.sessions = [entry for entry in self.sessions if entry.may_queue and entry.outcome is None]

    def _start_batch(self, transactions: list[Transaction], grant: TurnGrant) -> None:
        sort_steps(transactions)
        batch = Batch(
            self._host,
            grant.is_contended or len(transactions) > 1,
            frozenset(index for index, transaction in enumerate(transactions) if transaction.is_probe),
            {
                index: (transaction.source.ticket, transaction.source.path)
                for index, transaction in enumerate(transactions)
                if transaction.source is not None
            },
        )
        # Turns rank in grant order, but a write that was wounded keeps its age so that it cannot starve.
        priority = min(
            [
                grant.priority,
                *(transaction.priority for transaction in transactions if transaction.abort_count),
            ]
        )
        self._outbox.counters["turns"] += 1
        self._outbox.counters["queued_steps"] += len(transactions)
        self._attempt = self._coordinator.start_attempt(transactions, priority, self, batch=batch)

    def _update_refusal_ratio(self, attempt: CoordinatorState, refusals: dict[int, Refusal]) -> None:
        local_count = len(attempt.votes[self._membership_view.name].refusals or ())
        ratio = (len(refusals) - local_count) / len(attempt.participation.transactions)
        probe_count = sum(bool(entry.is_probe) for entry in attempt.participation.transactions.values())
        weight = max(0.25, probe_count / (probe_count + _HISTORY_PROBE_COUNT))
        self._refusal_ratio += (ratio - self._refusal_ratio) * weight

    def _requeue(self, transactions: list[Transaction]) -> None:
        self._waiting.extendleft(reversed(transactions))
        self.sessions = [transaction for transaction in self._waiting if transaction.session is not None]
        self._request_turn()

    def _request_turn(self) -> None:
        """After a batch with many participants, wait for more writes. A session cannot: it holds locks."""
        self._alarm.time = math.inf
        if self._waiting and self._turn is None:
            is_full = len(self._waiting) >= self._size_limit.step_count
            if self._clock.now < self._next_turn_time and not (is_full or self.sessions):
                self._alarm.time = self._next_turn_time
                return
            self._turn, self._request_tick = self._fencing.create_identifier(), self._clock.tick
            if self._detector.is_unreachable(self._host):
                self._take_turn()
            else:
                self._outbox.send(self._host, TurnRequest(self._turn))

    def _take_turn(self) -> None:
        """Run without the host's grant. As a batch, the writes that need the host are refused together."""
        assert self._turn is not None
        self.grant = TurnGrant(self._turn, self._order.create_timestamp(), False, None)

    def _end_turn(self, is_aborted: bool) -> None:
        assert self._turn is not None
        self._outbox.send(self._host, TurnEnd(self._turn, is_aborted))
        self._turn = self.grant = self._attempt = None
        self._request_turn()
