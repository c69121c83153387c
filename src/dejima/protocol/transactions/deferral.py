"""Defers the refusal of a write that needs a member whose next suspension is imminent.

The controller suspends a member that fails again soon after its resumption within about 2 s. Writes wait
for that, so a member that flaps fails no more of them than one that stays away (journal/suspension.md).
"""

from collections.abc import Mapping
from dataclasses import dataclass

from dejima.model.transactions import Refusal, Status
from dejima.protocol.clock import Clock
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.suspension.state import OUTAGE_MEMORY_SECONDS, is_suspension
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.refusals import MEMBER_SUSPENDED
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction

MAX_DEFERRAL_SECONDS = 4.0
"""Since the arrival of the write."""
_RETRY_SECONDS = 0.25
"""It also is the time that a retry gets before the client's timeout."""


@dataclass(eq=False)
class RefusalDeferrer:
    """A deferred write stays open, so its key is `pending`, and it holds no lock and no admission slot."""

    _membership_view: MembershipView
    _clock: Clock
    _detector: FailureDetector
    _groups: Groups
    _transactions: TransactionTable

    def __post_init__(self) -> None:
        self._end_times: dict[str, float] = {}
        """By member, until when the refusals that name it are deferred."""
        self._deferred: dict[Transaction, tuple[Refusal, float]] = {}
        """The refusal of each deferred write, and the earliest time of its retry."""
        self._clock.add_timer(self._retry_writes, lambda: self._deferred)

    def record_epochs(self, epochs: Mapping[str, int]) -> None:
        """A refusal that was sent before a suspension can arrive after it."""
        for member in epochs.keys() - {self._membership_view.name}:
            seconds = _RETRY_SECONDS if is_suspension(epochs[member]) else OUTAGE_MEMORY_SECONDS
            self._end_times[member] = self._clock.now + seconds

    def defer_refusal(self, transaction: Transaction, refusal: Refusal) -> bool:
        """Return whether `transaction`, which no attempt can commit, will be retried or refused later."""
        is_deferred = (
            self._clock.now < self._end_times.get(refusal.peer, 0.0)
            and refusal.status is Status.UNAVAILABLE
            and refusal.code != MEMBER_SUSPENDED
            and transaction.source is None
            and transaction.session is None
            and transaction.captured is None
            and self._has_time_left(transaction)
        )
        if is_deferred:
            transaction.attempt_id = transaction.is_probe = None
            self._transactions.admission.release_write(transaction)
            self._deferred[transaction] = refusal, self._clock.now + _RETRY_SECONDS
        return is_deferred

    def _has_time_left(self, transaction: Transaction) -> bool:
        client_deadline = max((deadline for deadline, _ in transaction.waiters), default=0.0)
        deadline = min(client_deadline - _RETRY_SECONDS, transaction.arrival_time + MAX_DEFERRAL_SECONDS)
        return self._clock.now < deadline

    def _retry_writes(self) -> None:
        for transaction, (refusal, retry_time) in list(self._deferred.items()):
            if transaction.outcome is not None:
                del self._deferred[transaction]
            elif not self._has_time_left(transaction):
                del self._deferred[transaction]
                self._transactions.refuse_transaction(transaction, refusal)
            elif self._clock.now >= retry_time and not self._is_blocking(refusal.peer):
                del self._deferred[transaction]
                self._transactions.late_writes.pop(transaction, None)
                transaction.may_queue, transaction.deferral_end_time = True, self._clock.now
                self._transactions.runnable.append(transaction)

    def _is_blocking(self, member: str) -> bool:
        return self._detector.is_unreachable(member) and member not in self._groups.suspended_members
