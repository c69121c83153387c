"""The one place that decides what becomes of the transactions of an aborted attempt.

| Reason | Alone | Coalesced | In a turn |
|---|---|---|---|
| `Conflict` | retry | retry in halves | retry with its own priority |
| `Interrupted` | retry | retry alone | retry |
| `Failed` | refuse | refuse the known steps, or else retry alone | the same |
| `StepsRefused` | refuse | retry, refused steps alone | refuse what ran on committed state, probe the rest |
| `StepsUnsettled` | | retry, those steps alone | the same |
| `Failed` with `NOT_TRANSFERABLE` | retry without a transfer | | |
| `NeedsHints` | retry with hints | retry alone | retry alone |
| `Yielded` | retry when the suspect answers | | |
| `Diverted` | enter the contention queue | | |

In place of a refusal for an unavailable member, a write is retried alone while `Header.retry_limit` permits.
After that, `RefusalDeferrer` can make it wait for the member's suspension.
"""

from dataclasses import dataclass
from functools import partial

from dejima.engine.amendments.versions import AMENDMENT_PENDING
from dejima.engine.interface import MISPREDICTED, PUTBACK_MISMATCH
from dejima.model.transactions import Refusal, Status
from dejima.protocol.attempts.coordinator_state import (
    AbortReason,
    Conflict,
    CoordinatorState,
    Diverted,
    Failed,
    Interrupted,
    NeedsHints,
    StepsRefused,
    StepsUnsettled,
    Yielded,
)
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Batch
from dejima.protocol.outbox import Outbox
from dejima.protocol.refusals import (
    NON_CONVERGENT,
    NOT_TRANSFERABLE,
    create_conflict_refusal,
    create_unreachable_refusal,
)
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction

BATCH_DEPENDENT_CODES = (AMENDMENT_PENDING, "copies_differ", MISPREDICTED, NON_CONVERGENT, PUTBACK_MISMATCH)
"""A batch cannot carry hints, and an amendment of one step outdates the before images of later ones."""
_MAX_SESSION_ABORT_COUNT = 3
"""An interactive transaction keeps its locks between attempts, so it gets few of them."""


@dataclass(eq=False)
class RetryTable:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _locks: LockTable
    _transactions: TransactionTable
    _delivery: Delivery

    def __post_init__(self) -> None:
        self._suspects: dict[Transaction, tuple[str, int]] = {}
        """For each write that has yielded its locks, the peer that it waits for, and its retry limit."""
        self._delayed: list[Transaction] = []
        """The writes that are retried at the next tick."""
        self._clock.add_timer(self._resume_yielded)

    def settle_abort(self, participation: ParticipantState, reason: AbortReason) -> list[Transaction]:
        """Refuse or move some transactions of the attempt, and return the others to the caller's queue.

        Call this before any other owner can take the attempt's locks.
        """
        retries = self._apply_rules(participation, reason)
        for transaction in participation.transactions.values():
            if (
                transaction.session
                and transaction.outcome is None
                and not self._keep_locks(transaction, reason)
            ):
                self._transactions.refuse_transaction(
                    transaction, create_conflict_refusal(self._membership_view.name)
                )
        return retries

    def refuse_step(self, transaction: Transaction, refusal: Refusal) -> None:
        """Report the refusal of a step of a batch, unless the write may succeed by itself."""
        if refusal.code in BATCH_DEPENDENT_CODES:
            self._outbox.counters["mispredictions"] += refusal.code == MISPREDICTED
            self._transactions.schedule_unbatched(transaction)
        else:
            self._transactions.refuse_transaction(transaction, refusal)

    def refuse_committed_step(self, attempt: CoordinatorState, index: int, refusal: Refusal) -> None:
        """Like `refuse_step`, once reads here and at the refusing peer show the steps before `index`."""
        transaction = attempt.participation.transactions[index]
        if refusal.code in BATCH_DEPENDENT_CODES:
            return self.refuse_step(transaction, refusal)
        self._delivery.wait_for_applies(
            attempt.participation.header.number,
            (self._membership_view.name, refusal.peer),
            partial(self._refuse_if_open, transaction, refusal),
        )

    def _refuse_if_open(self, transaction: Transaction, refusal: Refusal) -> None:
        if transaction.outcome is None:  # Its timeout may have passed.
            self._transactions.refuse_transaction(transaction, refusal)

    def _apply_rules(self, participation: ParticipantState, reason: AbortReason) -> list[Transaction]:
        transactions, batch = list(participation.transactions.values()), participation.header.batch
        retry_limit = participation.header.retry_limit
        match reason, batch:
            case Conflict() | Interrupted(), _:
                for transaction in transactions:
                    _count_abort(transaction, reason, batch, len(transactions))
                return transactions
            case Failed(refusal), None if refusal.code == NOT_TRANSFERABLE:
                self._outbox.counters["returned_writes"] += 1
                transactions[0].may_transfer, transactions[0].max_step_count = False, 1
                return transactions
            case Failed(refusal) | StepsRefused({0: refusal}), None:
                self._refuse_or_repeat(transactions[0], refusal, retry_limit)
            case NeedsHints(hints), None:
                self._outbox.counters["hinted_retries"] += 1
                transactions[0].hints += hints
                transactions[0].max_step_count = 1
                return transactions
            case Yielded(suspect), None:
                transactions[0].has_yielded, self._suspects[transactions[0]] = True, (suspect, retry_limit)
            case Diverted(host), None:
                self._transactions.contended.append((transactions[0], host))
            case Failed(refusal, steps), Batch() if steps:
                for index in participation.transactions.keys() & steps:
                    self._refuse_or_repeat(transactions[index], refusal, retry_limit)
                return [
                    transaction
                    for index, transaction in participation.transactions.items()
                    if index not in steps and transaction.outcome is None
                ]
            case StepsRefused(indexes) | StepsUnsettled(indexes), Batch(host=""):
                for index in participation.transactions.keys() & indexes:
                    transactions[index].max_step_count = 1
                return transactions
            case StepsUnsettled(steps), Batch():
                for index in reversed(steps):
                    self._transactions.schedule_unbatched(participation.transactions[index])
                return [each for index, each in participation.transactions.items() if index not in steps]
            case StepsRefused(refusals), Batch():
                return self._settle_turn(participation, refusals)
            case _:
                for transaction in reversed(transactions):
                    self._transactions.schedule_unbatched(transaction)
        return []

    def _refuse_or_repeat(self, transaction: Transaction, refusal: Refusal, retry_limit: int) -> None:
        """All repetitions but the first wait for a tick, in which `dejima_absent_member` can be written."""
        captured = transaction.captured
        is_repeatable = transaction.source is None and (captured is None or captured.connection_id is None)
        may_succeed = refusal.status is Status.UNAVAILABLE and transaction.unavailable_count < retry_limit
        if not (is_repeatable and may_succeed):
            return self._transactions.refuse_or_defer(transaction, refusal)
        self._outbox.counters["absence_retries"] += 1
        transaction.unavailable_count += 1
        transaction.may_queue, transaction.is_probe, transaction.max_step_count = False, None, 1
        if transaction.unavailable_count > 1:
            self._delayed.append(transaction)
        else:
            self._transactions.runnable.appendleft(transaction)

    def _settle_turn(
        self, participation: ParticipantState, refusals: dict[int, Refusal]
    ) -> list[Transaction]:
        retries = []
        is_state_committed, is_past_refusal = True, False
        for index, transaction in participation.transactions.items():
            refusal = refusals.get(index)
            has_effect = not transaction.is_probe and (
                not refusal or participation.cascade.is_step_shared(index)
            )
            if refusal and (is_state_committed or (refusal.code == MISPREDICTED and not is_past_refusal)):
                self.refuse_step(transaction, refusal)
            else:
                transaction.is_probe = is_past_refusal or refusal is not None
                retries.append(transaction)
            is_state_committed &= not has_effect
            is_past_refusal |= has_effect and refusal is not None
        return retries

    def _keep_locks(self, transaction: Transaction, reason: AbortReason) -> bool:
        """Give an interactive transaction its locks back, unless an older transaction waits for them."""
        assert transaction.session is not None and transaction.captured is not None
        is_repeatable = transaction.captured.connection_id is None or isinstance(reason, NeedsHints)
        return (
            is_repeatable
            and transaction.abort_count < _MAX_SESSION_ABORT_COUNT
            and self._locks.acquire(transaction.session, dict(transaction.session_locks or ()))
        )

    def _resume_yielded(self) -> None:
        if self._delayed:
            self._transactions.runnable.extendleft(self._delayed)
            self._delayed.clear()
        suspects, self._suspects = self._suspects, {}
        for transaction, (peer, retry_limit) in suspects.items():
            if transaction.outcome is not None:
                continue
            if self._detector.is_unreachable(peer):
                self._refuse_or_repeat(transaction, create_unreachable_refusal(peer), retry_limit)
            elif self._detector.is_suspected(peer):
                self._suspects[transaction] = peer, retry_limit
            else:
                self._transactions.runnable.appendleft(transaction)


def _count_abort(transaction: Transaction, reason: AbortReason, batch: Batch | None, step_count: int) -> None:
    is_conflict = isinstance(reason, Conflict)
    transaction.vote_timeout_count += reason == Interrupted(is_vote_timeout=True)
    if batch is not None and batch.host:
        transaction.abort_count += is_conflict
    else:
        transaction.abort_count += batch is None
        transaction.max_step_count = (step_count + 1) // 2 if is_conflict else 1
