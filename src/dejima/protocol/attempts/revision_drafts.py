"""Turns an execution into the commit that a peer logs, and into the outcomes of its clients' writes."""

from operator import itemgetter

import msgspec

from dejima.engine.interface import Accepted, Commit, Refused
from dejima.engine.keys.key_changes import KeyChanges, list_key_changes
from dejima.model.transactions import Outcome, Status
from dejima.protocol.attempts.participant_state import Execution, ParticipantState
from dejima.protocol.identifiers import AttemptId, format_attempt_id
from dejima.protocol.membership.suspension.state import MissedKeysByGroup
from dejima.protocol.transactions.results import StoredResult
from dejima.protocol.transactions.transaction import Transaction

_get_after_image = itemgetter(3)


class RevisionDraft(msgspec.Struct, array_like=True, gc=False):
    """The parts of a `Prepared` record that do not depend on the log or on the timestamp order."""

    commit: Commit
    key_changes: list[KeyChanges]
    groups: tuple[str, ...]
    start_timestamp: int
    expected_timestamp: int
    """When the coordinator expects to propose the commit."""
    lead_seconds: float
    min_proposal: int = 0
    key_digests: dict[str, bytes] | None = None
    missed_keys: MissedKeysByGroup | None = None


def create_draft(
    participation: ParticipantState, execution: Execution, lead_seconds: float
) -> tuple[RevisionDraft, dict[Transaction, Outcome]]:
    header, cascade = participation.header, participation.cascade
    commit, outcomes = build_commit(participation, execution, participation.attempt_id)
    draft = RevisionDraft(
        commit,
        _list_key_changes(participation, execution),
        tuple(cascade.checksums),
        header.timestamp,
        header.timestamp + header.lead_microseconds,
        lead_seconds,
    )
    if cascade.key_digests or (header.batch is not None and header.batch.tickets):
        draft.key_digests = _collect_key_digests(participation, execution)
    return draft, outcomes


def _collect_key_digests(participation: ParticipantState, execution: Execution) -> dict[str, bytes]:
    """Return, by origin, the digests that neighbors have sent for the steps that `execution` commits."""
    entries, batch = participation.cascade.key_digests.copy(), participation.header.batch
    for index, transaction in participation.transactions.items():
        if transaction.source is not None and transaction.source.key_digest:
            entries[index] = transaction.source.path[0], transaction.source.key_digest
    digests: dict[str, bytes] = {}
    for index, (origin, digest) in entries.items():
        if isinstance(execution.results.get(index), Accepted) and not (batch and index in batch.probes):
            digests[origin] = digests.get(origin, b"") + digest
    return digests


def _list_key_changes(participation: ParticipantState, execution: Execution) -> list[KeyChanges]:
    """Return those of the steps that `execution` commits. Only a change without an after image has any."""
    batch = participation.header.batch
    key_changes: list[KeyChanges] = []
    for index, result in execution.results.items():
        if isinstance(result, Accepted) and not (batch and index in batch.probes):
            key_changes += result.key_changes or ()
            for group, changes in result.get_net_changes().items() if result.key_changes is None else ():
                if None in map(_get_after_image, changes):
                    key_changes += list_key_changes(group, changes)
    return key_changes


def build_commit(
    participation: ParticipantState, execution: Execution, shared_attempt_id: AttemptId | None
) -> tuple[Commit, dict[Transaction, Outcome]]:
    results, batch = execution.results, participation.header.batch
    commit = Commit(
        format_attempt_id(participation.attempt_id), execution.operations, [*execution.stored_results]
    )
    commit.chunks, commit.configuration = execution.chunks, execution.configuration
    commit.clock_offset_seconds = participation.header.clock_offset_seconds
    if batch is not None:
        commit.step_sizes = {
            index: len(result.operations) for index, result in results.items() if result.operations
        }
        if batch.tickets:
            commit.delegated_origins = {index: path[0] for index, (_, path) in batch.tickets.items()}
    outcomes = {}
    for index, transaction in participation.transactions.items():
        if isinstance(result := results[index], Refused) or (batch is not None and index in batch.probes):
            continue
        commit.is_prepared |= transaction.captured is not None and transaction.captured.needs_prepare
        replayed = participation.client_run.get_replayed_result(index) if participation.client_run else None
        source = transaction.captured or transaction.transferred_result or replayed or result
        outcome = outcomes[transaction] = Outcome(
            Status.COMMITTED, commit.format_step_id(index), source.results, amendments=result.amended_rows
        )
        if transaction.key is not None:
            stored = StoredResult(transaction.fingerprint, shared_attempt_id, outcome)
            commit.results.append((transaction.key, msgspec.msgpack.encode(stored)))
    return commit, outcomes
