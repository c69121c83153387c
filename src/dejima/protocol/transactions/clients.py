"""Admits the writes of clients, matches their idempotency keys, and enforces their timeouts."""

import math
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from dejima.model.transactions import Outcome, Refusal, Status
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.coordinator_state import Failed
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.clock import Clock, get_size_allowance
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.interface import ReplyCallback
from dejima.protocol.key_digests import KeyDigester
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.transactions.results import StoredResult, compute_fingerprint
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction


@dataclass(eq=False)
class ClientRequests:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _locks: LockTable
    _hot_keys: HotKeys
    _transactions: TransactionTable
    _coordinator: Coordinator
    _digester: KeyDigester
    _consensus: Consensus

    def __post_init__(self) -> None:
        self._next_deadline = math.inf
        self._clock.add_timer(self._expire_deadlines, lambda: self._transactions.open_transactions)

    def submit_transaction(
        self, transaction: Transaction, timeout_seconds: float, reply: ReplyCallback, refusal: Refusal | None
    ) -> None:
        """Queue `transaction`, or refuse it with `refusal`, unless its key is open or has a result."""
        transaction.waiters.append((self._clock.now + timeout_seconds, reply))
        if transaction.key is None:
            self._admit_transaction(transaction, refusal, None)
        else:
            transaction.fingerprint = compute_fingerprint(transaction.statements)
            transaction.key_digest = self._digester.compute_digest(transaction.key, transaction.fingerprint)
            self._transactions.find_key(
                transaction.key,
                partial(self._admit_transaction, transaction, refusal),
                timeout_seconds,
                partial(self._report_unreadable_key, transaction),
            )

    def check_session(self, template: int) -> Refusal | None:
        """See `Admission.check_session`."""
        return self._transactions.admission.check_session(template)

    def is_session_shared(self, template: int) -> bool:
        """Return whether all recent interactive transactions with `template` were shared writes."""
        return bool(self._transactions.admission.list_routes(template))

    def _report_unreadable_key(self, transaction: Transaction) -> None:
        """The database may hold a commit of the key, so a refusal could be false."""
        self._release_session(transaction)
        message = (
            f"the database of peer {self._membership_view.name} does not answer, so this request did not "
            "run; it cannot tell whether an earlier one with this key did"
        )
        refusal = Refusal(Status.PENDING, "key_history_unknown", message, self._membership_view.name)
        self._outbox.reply(transaction.waiters[0][1], Outcome(Status.PENDING, error=refusal))

    def _release_session(self, transaction: Transaction) -> None:
        """End the session of a transaction that will not run."""
        if transaction.session is not None:
            self._locks.release(transaction.session)
        if transaction.on_end is not None:
            transaction.on_end(None)

    def _admit_transaction(
        self, transaction: Transaction, refusal: Refusal | None, earlier: Transaction | StoredResult | None
    ) -> None:
        self._next_deadline = min(self._next_deadline, transaction.waiters[0][0])
        if earlier is not None:
            self._repeat_transaction(earlier, transaction)
            return
        self._transactions.add_transaction(transaction)
        if refusal is not None:
            self._transactions.refuse_transaction(transaction, refusal)
        elif not self._transactions.refuse_if_full(transaction):
            self._transactions.runnable.append(transaction)

    def _repeat_transaction(self, earlier: Transaction | StoredResult, transaction: Transaction) -> None:
        deadline, reply = transaction.waiters[0]
        if transaction.session is not None:
            transaction.waiters[0] = deadline, (reply := partial(_report_repetition, reply))
        self._release_session(transaction)
        fingerprint = earlier.fingerprint
        if not transaction.fingerprint.startswith(fingerprint) and transaction.key_digest != fingerprint:
            message = f"idempotency key {transaction.key!r} was already used with other statements"
            refusal = Refusal(Status.INVALID, "idempotency_key_reused", message, self._membership_view.name)
            self._outbox.reply(reply, Outcome(Status.INVALID, error=refusal))
        elif isinstance(earlier, StoredResult):
            self._outbox.reply(reply, earlier.outcome)
        else:
            # An interactive client has seen results, so its statements must not run again.
            if not (earlier.statements or transaction.captured):
                earlier.statements, earlier.priority = transaction.statements, transaction.priority
                earlier.key_digest = transaction.key_digest
            earlier.waiters += transaction.waiters

    def _expire_deadlines(self) -> None:
        now, open_transactions = self._clock.now, self._transactions.open_transactions
        if self._next_deadline <= now:
            for transaction in list(open_transactions):
                if any(deadline <= now for deadline, _ in transaction.waiters):
                    self._expire_waiters(transaction)
            deadlines = (deadline for transaction in open_transactions for deadline, _ in transaction.waiters)
            self._next_deadline = min(deadlines, default=math.inf)

    def _expire_waiters(self, transaction: Transaction) -> None:
        """Refuse a write that nobody waits for, if it cannot commit. Otherwise report `pending`."""
        now, name = self._clock.now, self._membership_view.name
        if transaction.outcome is None and all(deadline <= now for deadline, _ in transaction.waiters):
            refusal = Refusal(
                Status.OVERLOADED, "timeout", "the write reached no decision within its timeout", name
            )
            # Revoking a ticket would abort the batch that carries it, and delay others past their timeouts.
            if transaction.attempt_id is None and transaction.ticket is None:
                self._transactions.refuse_transaction(transaction, refusal)
                return
            coordinator, number = transaction.attempt_id or ("", 0)
            attempt = self._coordinator.collecting.get(number) if coordinator == name else None
            # Only a commit selects a host. In a lock convoy, each write gets its lock as it times out.
            if (
                attempt is not None
                and attempt.participation.header.batch is None
                and not self._hot_keys.list_unhosted_keys(attempt.participation.held_locks)
            ):
                refusal = self._find_unresolved_holder(attempt.participation) or refusal
                self._coordinator.abort_attempt(attempt, Failed(refusal))
                return
        for deadline, reply in transaction.waiters:
            if deadline <= now:
                self._outbox.reply(reply, self._transactions.create_pending_outcome(transaction))
        transaction.waiters = [waiter for waiter in transaction.waiters if waiter[0] > now]

    def _is_sealing(self, holder: ParticipantState) -> bool:
        return (
            holder.header.coordinator != self._membership_view.name
            and holder.attempt_id in self._consensus.instances
        )

    def _find_unresolved_holder(self, participation: ParticipantState) -> Refusal | None:
        """Without an unreachable node or a seal, an old holder is only slow."""
        for holder in (*participation.blockers, *participation.predecessors):
            if (
                isinstance(holder, ParticipantState)
                and holder.revisions
                and (self._detector.unreachable or self._is_sealing(holder))
                and self._clock.tick - holder.start_tick
                >= self._detector.timeout_ticks + get_size_allowance(holder.cascade.get_row_count())
            ):
                message = "the write needs a lock of a transaction whose decision cannot be obtained"
                return Refusal(
                    Status.UNAVAILABLE, "lock_holder_unresolved", message, holder.header.coordinator
                )
        return None


def _report_repetition(reply: ReplyCallback, outcome: Outcome) -> None:
    reply(replace(outcome, is_repetition=True))
