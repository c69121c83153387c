"""Runs writes that become runnable together as the steps of one attempt.

They share its messages, log records and consensus, so a write costs less the busier its origin is. Whatever
delays or aborts the attempt divides it, so no write fails because of another.
"""

from collections.abc import Collection
from dataclasses import dataclass
from functools import partial

from dejima.engine.interface import Trial
from dejima.engine.jobs import LockEstimator
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.coordinator_state import (
    AbortReason,
    BatchPolicy,
    Conflict,
    CoordinatorPhase,
    CoordinatorState,
    Failed,
    Interrupted,
)
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import COALESCED_BATCH
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.transactions.retries import RetryTable
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction, sort_steps

MIN_COALESCED_COUNT = 2
_SLOW_TICKS = 3
_SUSPENSION_SECONDS = 1.0
_SUSPENSION_WRITE_COUNT = 256
"""A slow batch makes at most this many writes run alone, because more could overload a busy origin."""


@dataclass(eq=False)
class Coalescer(BatchPolicy):
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _estimator: LockEstimator
    _locks: LockTable
    _hot_keys: HotKeys
    _transactions: TransactionTable
    _retries: RetryTable
    _coordinator: Coordinator
    _delivery: Delivery

    def __post_init__(self) -> None:
        self._attempts: list[CoordinatorState] = []
        self._suspended_until = 0.0
        self._excluded_until: RecentMap[int, float] = RecentMap(512)
        """By statement template."""
        self._clock.add_timer(self._divide_slow_attempts)

    def start_attempts(self, transactions: list[Transaction]) -> list[Transaction]:
        """Start attempts for the shared and for the local `transactions`, and return the remainder."""
        if not self._membership_view.alliance.settings.coalescing:
            return transactions
        self._suspended_until -= len(transactions) * _SUSPENSION_SECONDS / _SUSPENSION_WRITE_COUNT
        # The origin cannot know which writes will reach a slow member.
        is_suspended = self._clock.now < max(
            self._suspended_until, self._coordinator.leads.straggler_time + 2 * _SUSPENSION_SECONDS
        )
        candidates: dict[tuple[bool, bool, int], list[Transaction]] = {}
        remainder = []
        for transaction in transactions:
            is_shared = self._transactions.shared_templates.get(transaction.get_template())
            is_excluded = self._clock.now < (self._excluded_until.get(transaction.get_template()) or 0.0)
            is_excluded |= is_shared is None or (is_shared and is_suspended)
            if is_excluded or self._is_likely_blocked(transaction):
                remainder.append(transaction)
            else:
                # The refusal of a new step aborts its batch, which must not happen to an admitted one again.
                is_admitted = transaction in self._transactions.admission.routes
                key = (bool(is_shared), is_admitted, transaction.max_step_count)
                candidates.setdefault(key, []).append(transaction)
        for (_, _, max_count), group in candidates.items():
            for start in range(0, len(group), max_count):
                steps = group[start : start + max_count]
                if len(steps) < MIN_COALESCED_COUNT:
                    remainder += steps
                    continue
                self._outbox.counters["coalesced_writes"] += len(steps)
                sort_steps(steps)
                priority = min([transaction.priority for transaction in steps])
                self._attempts.append(self._coordinator.start_attempt(steps, priority, self, COALESCED_BATCH))
                self._clock.keep_ticking()
        return remainder

    def exclude_template(self, transaction: Transaction) -> None:
        """Give writes like `transaction` their own attempts, which the owner of a range can take over."""
        self._excluded_until.put(transaction.get_template(), self._clock.now + _SUSPENSION_SECONDS)

    def check_trial(self, attempt: CoordinatorState, trial: Trial) -> AbortReason | None:
        """Abort if one write would make another wait for a lock, a turn or other peers, or is refused."""
        is_mixed = len({bool(result.changes) for result in trial.steps if not result.refusal}) > 1
        is_contended = self._hot_keys.find_host(trial.locks) or self._locks.has_conflict(
            trial.locks, attempt.participation
        )
        if is_mixed or is_contended:
            return Conflict()
        refusals = {
            index: refusal
            for index, transaction in attempt.participation.transactions.items()
            if (refusal := self._transactions.admission.admit_result(transaction, trial.steps[index]))
        }
        return Failed(refusals[min(refusals)], tuple(refusals)) if refusals else None

    def handle_commit(self, attempt: CoordinatorState) -> None:
        committed = self._delivery.unconfirmed[attempt.participation.header.number]
        committed.on_confirm = partial(self._acknowledge_complete_steps, attempt)
        for index, refusal in attempt.collect_refusals().items():
            self._retries.refuse_committed_step(attempt, index, refusal)

    def handle_abort(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        self._transactions.runnable.extendleft(
            reversed(self._retries.settle_abort(attempt.participation, reason))
        )

    def _is_likely_blocked(self, transaction: Transaction) -> bool:
        if transaction.session is not None:
            return False
        return self._locks.has_conflict(self._estimator.estimate_locks(transaction.statements))

    def _divide_slow_attempts(self) -> None:
        clock, open_phases = self._clock, (CoordinatorPhase.PRIVATE, CoordinatorPhase.COLLECTING)
        self._attempts = [attempt for attempt in self._attempts if attempt.phase in open_phases]
        for attempt in self._attempts:
            is_slow = clock.tick - attempt.participation.start_tick >= _SLOW_TICKS + 2 * clock.slack_ticks
            if is_slow and attempt.phase is CoordinatorPhase.COLLECTING:
                self._suspended_until = clock.now + _SUSPENSION_SECONDS
                self._coordinator.abort_attempt(attempt, Interrupted())

    def _acknowledge_complete_steps(self, attempt: CoordinatorState, unconfirmed: Collection[str]) -> None:
        """Report each write whose own participants have all applied the attempt."""
        participation, waiting_mask = attempt.participation, 0
        for peer in unconfirmed:
            waiting_mask |= attempt.votes[peer].step_mask
        for index, transaction in participation.transactions.items():
            if not waiting_mask >> index & 1:
                self._transactions.acknowledge_transaction(participation.attempt_id, transaction)
