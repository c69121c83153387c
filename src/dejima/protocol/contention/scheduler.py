"""Takes runnable transactions from the queue, and selects the policy that gives each an attempt."""

import math
from dataclasses import dataclass

from dejima.engine.interface import Trial
from dejima.engine.jobs import LockEstimator
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.coordinator_state import (
    AbortReason,
    BatchPolicy,
    CoordinatorState,
    Diverted,
    Failed,
    NeedsHints,
)
from dejima.protocol.clock import Clock
from dejima.protocol.contention.coalescing import MIN_COALESCED_COUNT, Coalescer
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Hint
from dejima.protocol.recent import RecentMap
from dejima.protocol.refusals import create_conflict_refusal
from dejima.protocol.transactions.retries import RetryTable
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction
from dejima.protocol.trial_runner import TrialRunner

_MAX_CACHED_HINTS = 128
_BUSY_TRANSACTION_COUNT = 48
"""With this many open writes, new ones wait for the running trials, so that more of them coalesce."""
_MAX_HOLD_SECONDS = 0.005


@dataclass(eq=False)
class Scheduler(BatchPolicy):
    """It is also the policy of the attempts that have one step."""

    _membership_view: MembershipView
    _clock: Clock
    _estimator: LockEstimator
    _hot_keys: HotKeys
    _transactions: TransactionTable
    _retries: RetryTable
    _coordinator: Coordinator
    _coalescer: Coalescer
    _runner: TrialRunner

    def __post_init__(self) -> None:
        self._hints: RecentMap[int, tuple[Hint, ...]] = RecentMap(512)
        self._clock.add_timer(self._refuse_late)
        self._hold_alarm = self._clock.create_alarm()

    def start_runnable(self) -> None:
        now, alarm = self._clock.now, self._hold_alarm
        is_busy = len(self._transactions.open_transactions) >= _BUSY_TRANSACTION_COUNT
        if is_busy and self._runner.has_jobs() and now < alarm.time:
            alarm.time = min(alarm.time, now + _MAX_HOLD_SECONDS)
            return
        alarm.time = math.inf
        runnable, capacity = self._transactions.runnable, self._get_capacity()
        late_writes = self._transactions.late_writes
        if capacity < len(runnable):
            # Interactive transactions hold locks that others may wait for, and local ones wait for no member.
            for transaction in [
                entry for entry in runnable if entry.session or entry.is_likely_local or entry in late_writes
            ]:
                runnable.remove(transaction)
                runnable.appendleft(transaction)
                capacity = max(capacity, 0) + 1
        transactions: list[Transaction] = []
        while runnable and len(transactions) < capacity:
            transaction = runnable.popleft()
            if transaction.outcome is not None:
                continue
            if transaction.waiters and not (transaction.statements or transaction.captured):
                self._transactions.refuse_transaction(
                    transaction, create_conflict_refusal(self._membership_view.name)
                )
            elif not transaction.waiters:
                message = "the write was aborted after its timeout"
                self._transactions.refuse_overloaded(transaction, "timeout", message)
            elif transaction in late_writes:
                self._start_attempt(transaction)
            elif self._hot_keys.hosts and (host := self._predict_host(transaction)):
                if refusal := self._transactions.admission.admit_without_trial(transaction):
                    self._transactions.refuse_transaction(transaction, refusal)
                else:
                    self._transactions.contended.append((transaction, host))
            else:
                transactions.append(transaction)
        if len(transactions) >= MIN_COALESCED_COUNT:
            transactions = self._coalescer.start_attempts(transactions)
        for transaction in transactions:
            self._start_attempt(transaction)

    def _start_attempt(self, transaction: Transaction) -> None:
        if self._hints and not transaction.hints:
            transaction.hints = self._hints.get(transaction.get_template()) or ()
        attempt = self._coordinator.start_attempt([transaction], transaction.priority, self)
        attempt.may_yield = not (transaction.session or transaction.has_yielded)

    def check_trial(self, attempt: CoordinatorState, trial: Trial) -> AbortReason | None:
        """Refuse a shared write that is late or beyond a member's limit. Queue one that needs a hot key."""
        transaction, result = attempt.participation.transactions[0], trial.steps[0]
        late_refusal = self._transactions.late_writes.pop(transaction, None)
        if late_refusal and result.changes:
            return Failed(late_refusal)
        if refusal := self._transactions.admission.admit_result(transaction, result):
            return Failed(refusal)
        if not self._hot_keys.hosts:
            return None
        host = self._hot_keys.find_host(trial.locks)
        if not (host and transaction.may_queue and (result.changes or result.refusal)):
            return None
        if result.changes and transaction.statements:
            self._hot_keys.queued_templates.put(transaction.get_template(), True)
        return Diverted(host)

    def handle_local_commit(self, attempt: CoordinatorState) -> None:
        self._transactions.shared_templates.put(attempt.participation.transactions[0].get_template(), False)

    def handle_proposal(self, attempt: CoordinatorState) -> None:
        if attempt.proceeded and (transaction := attempt.participation.transactions[0]).hints:
            hints = tuple(hint for hint in transaction.hints if hint[0] not in attempt.proceeded)
            self._hints.put(transaction.get_template(), hints)

    def handle_commit(self, attempt: CoordinatorState) -> None:
        transaction = attempt.participation.transactions[0]
        needs_own_attempt = transaction.hints or (
            transaction.session and attempt.participation.cascade.input_count
        )
        self._transactions.shared_templates.put(
            transaction.get_template(), None if needs_own_attempt else True
        )

    def handle_abort(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        transaction = attempt.participation.transactions[0]
        self._transactions.runnable.extendleft(self._retries.settle_abort(attempt.participation, reason))
        if isinstance(reason, NeedsHints):
            self._hints.put(transaction.get_template(), transaction.hints[-_MAX_CACHED_HINTS:])
        elif isinstance(reason, Diverted):
            self._transactions.shared_templates.put(transaction.get_template(), None)

    def _refuse_late(self) -> None:
        for transaction in self._transactions.runnable if self._get_capacity() <= 0 else ():
            if transaction.outcome is None and transaction.may_queue and not transaction.abort_count:
                self._transactions.refuse_if_late(transaction, may_be_local=True)

    def _predict_host(self, transaction: Transaction) -> str:
        """Return the queue host if the write is known to need a hot key, to save a trial."""
        if transaction.hints or not transaction.may_queue:
            return ""
        if not self._hot_keys.queued_templates.get(transaction.get_template()):
            return ""
        return self._hot_keys.find_host(
            transaction.session_locks or self._estimator.estimate_locks(transaction.statements)
        )

    def _get_capacity(self) -> int:
        return (
            self._membership_view.alliance.settings.max_active_transactions - self._coordinator.count_active()
        )
