"""The attempts of a peer's main process: their log records, their order, their apply and their clients."""

from dataclasses import dataclass
from functools import partial

from dejima.engine.interface import MISPREDICTED
from dejima.engine.keys.key_changes import create_entry, list_client_results
from dejima.model.transactions import Outcome
from dejima.protocol.attempts.participant_state import Execution, ParticipantState, Phase, Revision
from dejima.protocol.attempts.prepared_sessions import PrepareCallback, SessionPreparer
from dejima.protocol.attempts.revision_drafts import RevisionDraft, build_commit
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.membership.suspension.state import SuspensionState
from dejima.protocol.messages import Confirm, Decision, Finished, Header
from dejima.protocol.records import Discarded, Prepared
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.digest_store import KeyDigestStore
from dejima.protocol.transactions.results import decode_result
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction


@dataclass(eq=False)
class LoggedAttemptTable(AttemptTable):
    _fencing: Fencing
    _order: TimestampOrder
    _apply_queue: ApplyQueue
    _transactions: TransactionTable
    _digest_store: KeyDigestStore
    _preparer: SessionPreparer
    _suspension: SuspensionState

    def restore_attempt(self, records: dict[int, Prepared]) -> None:
        """Take back the locks and proposals of an attempt that an earlier boot prepared."""
        first = next(iter(records.values()))
        header = Header(*first.attempt_id, 0, first.incarnations)
        self.add_attempt(participation := ParticipantState(header, {}, self._clock, Phase.RECOVERED))
        participation.may_be_prepared = header.coordinator == self._membership_view.name
        for record in records.values():
            outcomes = {}
            for key, encoded in list_client_results(record.commit.results):
                stored = decode_result(encoded)
                transaction = self._transactions.by_key.get(key)
                if transaction is None:
                    transaction = self._transactions.restore_transaction(key, stored)
                    participation.transactions[len(participation.transactions)] = transaction
                outcomes[transaction] = stored.outcome
            participation.revisions[record.revision] = Revision(record, outcomes)
            self._locks.grant(participation, record.locks)
            self._order.add_proposal(record.attempt_id, record.proposal)

    def _save_draft(
        self, participation: ParticipantState, draft: RevisionDraft, outcomes: dict[Transaction, Outcome]
    ) -> None:
        assert participation.execution is not None
        record = self.log_revision(participation, draft)
        self.add_revision(participation, Revision(record, outcomes, participation.execution.view_changes))

    def log_revision(self, participation: ParticipantState, draft: RevisionDraft) -> Prepared:
        """Give `draft` its number and its proposal. The numbers of a peer's revisions rise in log order."""
        attempt_id, commit = participation.attempt_id, draft.commit
        proposal = max(
            self._order.create_proposal(draft.start_timestamp, draft.expected_timestamp, draft.lead_seconds),
            draft.min_proposal,
        )
        if draft.key_changes:
            commit.results.append(create_entry(proposal, commit.transaction_id, draft.key_changes))
        for missed_keys in self._suspension.add_missed_keys(draft.missed_keys) if draft.missed_keys else ():
            self._outbox.log(missed_keys)
        record = Prepared(
            attempt_id,
            self._fencing.create_identifier(),
            proposal,
            participation.header.incarnations,
            participation.held_locks,
            commit,
            draft.groups,
            draft.key_digests,
        )
        self._order.add_proposal(attempt_id, proposal, has_lead=draft.lead_seconds > 0)
        self._outbox.log(record)
        if participation.trace:
            self._outbox.observe_durability(participation.trace.enter_until("vote_sync", "members"))
        return record

    def is_syncing(self, participation: ParticipantState) -> bool:
        return participation.vote_record_count > self._outbox.durable_count

    def _discard_revisions(self, participation: ParticipantState) -> None:
        if participation.revisions:
            participation.revisions = {}
            self._order.remove_proposal(participation.attempt_id)
            self._outbox.log(Discarded(participation.attempt_id))

    def prepare_session(
        self, participation: ParticipantState, execution: Execution, on_result: PrepareCallback
    ) -> None:
        attempt_id = participation.attempt_id if participation.cascade.checksums else None
        self._preparer.prepare_session(
            participation, build_commit(participation, execution, attempt_id)[0], on_result
        )

    def commit_locally(self, participation: ParticipantState, execution: Execution) -> None:
        participation.finish_evaluation(execution)
        participation.record_commit(None, 0)
        commit, outcomes = build_commit(participation, execution, None)
        for transaction, outcome in outcomes.items():
            transaction.outcome = outcome
        release = partial(self._release_applied, participation)
        report = partial(self._report_local, participation, execution)
        has_effect = commit.operations or commit.results or commit.chunks
        if has_effect or (outcomes and participation.connection_id is not None):
            entry = QueuedCommit(commit, participation.held_locks, release, report, execution.view_changes)
            entry.connection_id = participation.connection_id
            self._apply_queue.enqueue_local(entry)
            if participation.trace:
                self._outbox.observe_durability(participation.trace.enter_until("commit_sync", "apply"))
        else:
            release()
            report()

    def _order_commit(self, participation: ParticipantState, revision: Revision) -> None:
        self._order.add_decision(participation.attempt_id, participation.timestamp)
        for transaction in participation.transactions.values():
            transaction.outcome = revision.outcomes.get(transaction, transaction.outcome)
            if transaction.outcome is None:
                self._unbind_transaction(participation, transaction)
        if revision.outcomes:
            for transaction, outcome in revision.outcomes.items():
                outcome.timeline = (transaction.arrival_time, participation.start_time, self._clock.now)
            self._transactions.unacknowledged[participation.attempt_id] = list(revision.outcomes)

    def raise_bound(self, participation: ParticipantState, timestamp: int) -> None:
        self._order.raise_bound(participation.attempt_id, timestamp)

    def _release_writes(self, participation: ParticipantState) -> None:
        if participation.may_be_prepared:
            self._preparer.discard_session(participation)
        for transaction in participation.transactions.values():
            self._unbind_transaction(participation, transaction)

    def apply_decided(self) -> None:
        for timestamp, attempt_id in self._order.take_ready() if self._order.decided else ():
            participation = self.participations[attempt_id]
            assert participation.revision is not None
            record, _, view_changes = participation.revision
            participation.revisions = {}
            entry = QueuedCommit(
                record.commit,
                participation.held_locks,
                partial(self._release_applied, participation),
                partial(self._confirm_synced, participation),
                view_changes,
                participation.latch,
                participation.connection_id,
            )
            self._apply_queue.enqueue_shared(entry, record, timestamp, participation.commit_record)
            if participation.trace:
                self._outbox.observe_durability(participation.trace.enter_until("commit_sync", "apply"))
            self._fencing.recent_commits.add_commit(record, timestamp)
            if record.key_digests:
                self._digest_store.add_digests(record.key_digests)
        if self._apply_queue.queue:
            self._apply_queue.apply_ready()

    def handle_decision(self, sender: str, decision: Decision) -> None:
        if not self._fencing.is_registered:
            return
        participation = self.participations.get((sender, decision.number))
        if participation is None:
            if self._fencing.verify_revision(sender, decision.revision):
                self._send_confirmation(sender, decision.number)
        elif not participation.is_decided:
            self._order.observe_clock(decision.clock)
            self.commit_revision(participation, decision.timestamp, decision.revision)

    def handle_finished(self, sender: str, message: Finished) -> None:
        attempt_id = (sender, message.number)
        participation = self.participations.get(attempt_id)
        if message.replies:
            self._transactions.set_replies(attempt_id, message.replies)
        if message.steps:
            self._transactions.acknowledge_steps(attempt_id, message.steps)
        elif participation is None:
            self.finished.put(attempt_id, True)
            self._transactions.acknowledge_attempt(attempt_id)
        # An earlier boot may have applied and confirmed it on a disk that is now lost: ask the witnesses.
        elif not participation.is_decided and participation.phase is not Phase.RECOVERED:
            self.discard_attempt(participation)

    def _unbind_transaction(self, participation: ParticipantState, transaction: Transaction) -> None:
        """Let a write that this attempt does not commit run again. `RetryTable` decides how."""
        if transaction.attempt_id == participation.attempt_id:
            transaction.attempt_id = None
            if participation.attempt_id in self._fencing.unresolved:
                self._transactions.runnable.append(transaction)

    def _report_local(self, participation: ParticipantState, execution: Execution) -> None:
        del self.participations[participation.attempt_id]
        if participation.trace:
            self.tracer.finish_trace(participation.trace, "local")
        for index, transaction in participation.transactions.items():
            if index in execution.refusals and execution.refusals[index].code != MISPREDICTED:
                self._transactions.refuse_transaction(transaction, execution.refusals[index])
            elif transaction.outcome is None:
                self._transactions.schedule_unbatched(transaction)
            else:
                self._transactions.finish_transaction(transaction)

    def _confirm_synced(self, participation: ParticipantState) -> None:
        assert participation.revision is not None
        for outcome in participation.revision.outcomes.values():
            outcome.timeline += (self._clock.now,)
        self._remove_attempt(participation)
        self._send_confirmation(*participation.attempt_id)

    def _send_confirmation(self, coordinator: str, number: int) -> None:
        """A peer that may not yet report its position stays silent, and the coordinator asks again."""
        fencing = self._fencing
        if fencing.is_position_verified:
            self._outbox.send(
                coordinator, Confirm(number, fencing.encrypt_position(self._apply_queue.position))
            )

    def _remove_attempt(self, participation: ParticipantState) -> None:
        super()._remove_attempt(participation)
        if self._fencing.unresolved:
            self._fencing.resolve_attempt(participation.attempt_id)
