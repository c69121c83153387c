"""Refuses the writes that an origin has admitted before a member's first limit arrived.

At ten times its capacity, a member gets seconds of work while it detects the overload. That backlog would
hold the clients' connections, and so delay their reads and the refusals (journal/admission.md).
"""

from dataclasses import dataclass

from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.coordinator_state import CoordinatorPhase, CoordinatorState, Failed
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import COALESCED_BATCH, AdmissionLimit
from dejima.protocol.outbox import Outbox
from dejima.protocol.refusals import create_overload_refusal
from dejima.protocol.transactions.admission import Admission


@dataclass(eq=False)
class BacklogShedder:
    _membership_view: MembershipView
    _outbox: Outbox
    _admission: Admission
    _coordinator: Coordinator

    def handle_limit(self, sender: str, message: AdmissionLimit) -> None:
        is_first = message.limit and not self._admission.has_limit(sender)
        self._admission.handle_limit(sender, message)
        if is_first and sender != self._membership_view.name:
            self._refuse_newest_writes(sender, message.limit)

    def _refuse_newest_writes(self, member: str, limit: int) -> None:
        writes, refusal = self._admission.find_open_writes(member), create_overload_refusal(member)
        excess_count = len(writes) - limit
        for attempt in reversed(list(self._coordinator.collecting.values())):
            steps = tuple(
                index for index, each in attempt.participation.transactions.items() if each in writes
            )
            if 0 < len(steps) <= excess_count and self._is_cheap_to_abort(attempt, member):
                excess_count -= len(steps)
                self._outbox.counters["shed_writes"] += len(steps)
                self._coordinator.abort_attempt(attempt, Failed(refusal, steps))

    def _is_cheap_to_abort(self, attempt: CoordinatorState, member: str) -> bool:
        """`member` has yet to do its part, and the attempt is neither large nor a queue's batch."""
        participation = attempt.participation
        max_row_count = self._membership_view.max_inline_rows * len(participation.transactions)
        return (
            attempt.phase is CoordinatorPhase.COLLECTING
            and member not in attempt.votes
            and not attempt.is_bound
            and participation.header.batch in (None, COALESCED_BATCH)
            and participation.cascade.get_row_count() <= max_row_count
        )
