"""Turns the deltas and the transactions of an attempt into the steps of a trial."""

from collections.abc import Container, Mapping
from dataclasses import dataclass

from dejima.engine.chunks.encoding import unpack_operations
from dejima.engine.interface import MISPREDICTED, Accepted, Refused, Step, Trial
from dejima.model.changes import LockSet, merge_locks
from dejima.model.spans import have_conflict
from dejima.model.transactions import Refusal, Status
from dejima.protocol.attempts.cascade import Results
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Batch
from dejima.protocol.transactions.transaction import Transaction

Steps = dict[int, Step | None]
"""In index order. A delegated step whose ticket is spent is None."""


def may_become_large(participation: ParticipantState) -> bool:
    """Return whether the attempt has sent nothing yet, and has one cause: a client's write or a delta."""
    cascade = participation.cascade
    return (
        len(participation.transactions) + cascade.input_count == 1
        and participation.header.batch is None
        and cascade.may_stay_packed
        and not cascade.outputs
    )


def list_invalid_tickets(participation: ParticipantState, results: Results) -> tuple[int, ...]:
    """Return the transferred steps whose replay may be stale, because another step writes what they read.

    That is an earlier step or, for a probe, whose ticket outlasts the commit, any step. The clients' own
    operations do not count: all tickets held their locks at the same time.
    """
    tickets, batch, invalid_steps = participation.tickets, participation.header.batch, []
    assert batch is not None
    written: LockSet = {}
    is_unknown = False

    def check_ticket(index: int) -> None:
        if is_unknown or (written and have_conflict(tickets[index].held_locks, written)):
            invalid_steps.append(index)

    for index, result in results.items():
        if index in tickets and index not in batch.probes:
            check_ticket(index)
        if type(result) is Accepted and result.operations:
            locks = (result.putback_locks or {}) if index in tickets else result.locks
            is_unknown |= locks is None
            merge_locks(written, locks or {})
    for index in batch.probes & tickets.keys():
        check_ticket(index)
    return tuple(invalid_steps)


@dataclass(eq=False)
class StepBuilder:
    _membership_view: MembershipView
    _delegated_writes: Mapping[int, Transaction]
    """See `TransactionTable.by_ticket`."""

    def __post_init__(self) -> None:
        message = "a delegated write does not match its prediction"
        self._mispredicted = Refused(
            Refusal(Status.OVERLOADED, MISPREDICTED, message, self._membership_view.name)
        )

    def build_steps(self, participation: ParticipantState, excluded_inputs: Container[int] = ()) -> Steps:
        steps, batch = participation.cascade.build_steps(excluded_inputs), participation.header.batch
        is_delegated = batch and batch.tickets and not batch.is_transferred
        unclaimed = self._claim_tickets(participation, batch, steps) if batch and is_delegated else ()
        for index, transaction in participation.transactions.items():
            if index not in steps:
                steps[index] = Step()
            _add_transaction(participation, index, steps[index], transaction)
        if batch is None:
            step = steps.get(0) or Step()
            step.origin = participation.header.coordinator
            if may_become_large(participation):
                step.max_row_count = self._membership_view.max_inline_rows
            return {0: step}
        for index, step in steps.items():
            step.max_row_count = self._membership_view.max_inline_rows
            ticket = batch.tickets.get(index)
            step.origin = ticket[1][0] if ticket else participation.header.coordinator
            if participation.step_cache_entries or (
                participation.tickets and index not in participation.tickets
            ):
                step.records_locks = True  # For `StepCache` or `list_invalid_tickets`.
        for index in batch.probes & steps.keys():
            steps[index].is_probe = True
        return {index: None if index in unclaimed else steps[index] for index in sorted(steps)}

    def collect_results(self, participation: ParticipantState, steps: Steps, trial: Trial) -> Results:
        batch = participation.header.batch
        if batch is None or batch.is_transferred or not batch.tickets:
            return dict(zip(steps, trial.steps, strict=True))
        step_results = iter(trial.steps)
        results = {index: next(step_results) if step else self._mispredicted for index, step in steps.items()}
        for index, transaction in participation.transactions.items():
            result = results[index]
            if transaction.source is not None:
                # Without a delta, the step would never reach the origin that has to run its SQL.
                is_mispredicted = not (result.changes or result.refusal)
            else:
                # The refusal of a client's SQL may show private results, so the origin repeats it alone.
                is_mispredicted = bool(transaction.forwarded_update and result.refusal)
            if is_mispredicted:
                results[index] = self._mispredicted
        return results

    def _claim_tickets(
        self, participation: ParticipantState, batch: Batch, steps: Container[int]
    ) -> set[int]:
        """Bind the writes that this peer delegated to their steps. Return the steps whose ticket is spent."""
        unclaimed = set()
        for index, (ticket, path) in batch.tickets.items():
            if (
                self._membership_view.name not in path
                or index not in steps
                or index in participation.transactions
            ):
                continue
            entry = self._delegated_writes.get(ticket)
            if entry is None or entry.forwarded_update is None or entry.attempt_id or entry.outcome:
                unclaimed.add(index)
                continue
            participation.transactions[index] = entry
            if index not in batch.probes:
                entry.attempt_id = participation.attempt_id
        return unclaimed


def _add_transaction(
    participation: ParticipantState, index: int, step: Step, transaction: Transaction
) -> None:
    """Make `step` run this peer's own form of a write."""
    client_run = participation.client_run
    step.records_locks = index > 0 and participation.origin is not None and transaction.source is None
    step.expected = transaction.forwarded_update
    if transaction.source is not None:
        step.prediction = transaction.source.update
    elif transaction.captured is not None:
        step.replay = transaction.captured.operations
    elif result := transaction.transferred_result or (client_run and client_run.get_replayed_result(index)):
        step.replay = result.client_operations or [
            operation for chunk in result.chunks for operation in unpack_operations(chunk)
        ]
        step.replaced_keys = result.replaced_keys
    else:
        step.statements = transaction.statements
