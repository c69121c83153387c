"""An origin's side of the batches in which the owner of a contended range runs its writes.

A ticket is the number of the write's own attempt. Once a batch has used it, that attempt can no longer
commit. It only holds the write's locks, so that any later batch can replay the operations of its trial, and
it cannot abort while a batch may commit them (model/transfer.pml).
"""

from dataclasses import dataclass
from functools import partial

from dejima.engine.interface import Accepted
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.coordinator_state import CoordinatorState
from dejima.protocol.attempts.participant_state import Failure, ParticipantState, Phase
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.contention.coalescing import Coalescer
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Batch
from dejima.protocol.refusals import create_transfer_refusal
from dejima.protocol.sequencer.locks import LockTable


@dataclass(eq=False)
class Tickets:
    _membership_view: MembershipView
    _locks: LockTable
    _attempts: AttemptTable
    _coordinator: Coordinator
    _coalescer: Coalescer

    def add_steps(self, participation: ParticipantState, batch: Batch) -> None:
        """Learn the steps of one delta of a batch from its `batch`, and bind this peer's writes to them."""
        name = self._membership_view.name
        participation.merge_batch(batch)
        if participation.phase is Phase.FAILED:
            return
        spent_steps = [
            index
            for index, (number, path) in batch.tickets.items()
            if path[0] == name
            and index not in participation.transactions
            and not self._bind_write(participation, index, number)
        ]
        if spent_steps:
            self._attempts.fail_attempt(
                participation, Failure(create_transfer_refusal(name), tuple(spent_steps))
            )

    def _bind_write(self, batch: ParticipantState, index: int, number: int) -> bool:
        attempt, owner = self._coordinator.collecting.get(number), batch.header.coordinator
        if attempt is None or attempt.is_bound or attempt.owner not in ("", owner):
            return False
        ticket = attempt.participation
        if not attempt.owner:
            result = ticket.client_run and ticket.client_run.get_replayed_result(0)
            is_offered = ticket.header.may_transfer and ticket.header.batch is None
            if not (is_offered and type(result) is Accepted) or ticket.phase is Phase.FAILED:
                return False
            if ticket.predecessors:  # A later revision has read what they wrote.
                return False
            ticket.transactions[0].transferred_result = result
            self._coordinator.transfer_attempt(attempt, owner)
            self._coalescer.exclude_template(ticket.transactions[0])
        attempt.is_bound = True
        transaction = batch.transactions[index] = ticket.transactions[0]
        transaction.attempt_id = batch.attempt_id
        batch.tickets[index] = ticket
        batch.on_decided += (partial(self._unbind_write, attempt),)
        self._locks.grant(batch, ticket.held_locks.copy())
        return True

    def _unbind_write(self, attempt: CoordinatorState) -> None:
        attempt.is_bound = False
        transaction = attempt.participation.transactions[0]
        if transaction.outcome is None:
            transaction.attempt_id = attempt.participation.attempt_id
        self._coordinator.resume_transferred(attempt, is_committed=transaction.outcome is not None)
