"""A participant's open attempts, and the effects of their transitions: records, order and locks."""

from dataclasses import dataclass
from functools import partial
from itertools import takewhile

from dejima.engine.interface import MISPREDICTED
from dejima.engine.keys.key_changes import create_entry, list_client_results
from dejima.model.transactions import Outcome
from dejima.protocol.attempts.participant_state import Execution, Failure, ParticipantState, Phase, Revision
from dejima.protocol.attempts.prepared_sessions import PrepareCallback, SessionPreparer
from dejima.protocol.attempts.revision_drafts import RevisionDraft, build_commit, create_draft
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Confirm, Decision, Finished, Header
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.records import Discarded, Prepared
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.tracing import Tracer
from dejima.protocol.transactions.digest_store import KeyDigestStore
from dejima.protocol.transactions.results import decode_result
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction
from dejima.protocol.trial_runner import TrialRunner


@dataclass(eq=False)
class AttemptTable:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _fencing: Fencing
    _locks: LockTable
    _runner: TrialRunner
    _order: TimestampOrder
    _apply_queue: ApplyQueue
    _transactions: TransactionTable
    _digest_store: KeyDigestStore
    _preparer: SessionPreparer

    def __post_init__(self) -> None:
        self.participations: dict[AttemptId, ParticipantState] = {}
        """From the first delta until the attempt is discarded, or applied and synced."""
        self.finished: RecentMap[AttemptId, bool] = RecentMap(4096)
        """Saves running a late delta of a finished attempt, which its coordinator would only discard."""
        self.pending_voters: dict[ParticipantState, None] = {}
        """Participations that owe their coordinator a new vote."""
        self._turn_hosts: dict[ParticipantState, str] = {}
        self.tracer = Tracer(self._roster.name, self._clock)

    def add_attempt(self, participation: ParticipantState) -> None:
        self.participations[participation.attempt_id] = participation
        if participation.phase is not Phase.RECOVERED:
            participation.trace = self.tracer.start_trace(participation.header)
        if (batch := participation.header.batch) is not None and batch.host:
            self._turn_hosts[participation] = batch.host

    def restore_attempt(self, records: dict[int, Prepared]) -> None:
        """Take back the locks and proposals of an attempt that an earlier boot prepared."""
        first = next(iter(records.values()))
        header = Header(*first.attempt_id, 0, first.incarnations)
        self.add_attempt(participation := ParticipantState(header, {}, self._clock, Phase.RECOVERED))
        participation.may_be_prepared = header.coordinator == self._roster.name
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

    def renumber_attempt(self, participation: ParticipantState, number: int) -> None:
        del self.participations[participation.attempt_id]
        participation.header.number = number
        attempt_id = participation.attempt_id = (participation.header.coordinator, number)
        self.participations[attempt_id] = participation
        for transaction in participation.transactions.values():
            transaction.attempt_id = attempt_id

    def list_earlier_turns(self, participation: ParticipantState, host: str) -> list[ParticipantState]:
        """Return the unapplied shared turns of `host` that reached this peer before `participation`."""
        earlier = takewhile(lambda other: other is not participation, self._turn_hosts)
        return [other for other in earlier if self._turn_hosts[other] == host and other.cascade.checksums]

    def record_execution(self, participation: ParticipantState, execution: Execution) -> None:
        participation.finish_evaluation(execution)
        self.announce_execution(participation)

    def announce_execution(self, participation: ParticipantState) -> None:
        """Vote on the current execution, and let the attempts that wait for its locks follow it."""
        if participation.trace:
            participation.trace.enter_phase("members")
        self.pending_voters[participation] = None
        self._offer_pipelining(participation)

    def discard_execution(self, participation: ParticipantState) -> None:
        participation.restart_evaluation()
        self._fail_successors(participation)

    def fail_attempt(self, participation: ParticipantState, failure: Failure) -> None:
        """Vote to abort. The locks stay until the decision, since an earlier revision may commit."""
        if participation.phase is not Phase.FAILED and not participation.is_decided:
            participation.record_failure(failure)
            if participation.trace:
                participation.trace.enter_phase("members")
            self._runner.cancel_evaluation(participation)
            self.pending_voters[participation] = None
            self._fail_successors(participation)

    def withdraw_revisions(self, participation: ParticipantState) -> None:
        """Keep only the locks of an attempt that this peer coordinates and will never propose."""
        self.fail_attempt(participation, Failure())
        self.pending_voters.pop(participation, None)
        if participation.awaited_locks is not None:
            self._locks.cancel_wait(participation)
        self._discard_revisions(participation)
        participation.trace = None  # The batches have their own.

    def _discard_revisions(self, participation: ParticipantState) -> None:
        if participation.revisions:
            participation.revisions = {}
            self._order.remove_proposal(participation.attempt_id)
            self._outbox.log(Discarded(participation.attempt_id))

    def prepare_revision(self, participation: ParticipantState, lead_seconds: float) -> None:
        """Log the current execution. The vote must wait until the record is durable."""
        execution = participation.execution
        assert execution is not None
        draft, outcomes = create_draft(participation, execution, lead_seconds)
        if participation.revisions or participation.predecessors:
            draft.min_proposal = self.get_min_proposal(participation)
        self._save_draft(participation, draft, outcomes)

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
            self._order.create_proposal(draft.start_timestamp, draft.lead_seconds), draft.min_proposal
        )
        if draft.key_changes:
            commit.results.append(create_entry(proposal, commit.transaction_id, draft.key_changes))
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

    def add_revision(self, participation: ParticipantState, revision: Revision) -> None:
        """Make `revision` that of the current execution, on which successors may then vote."""
        participation.add_revision(revision)
        for successor in participation.successors:
            self.pending_voters[successor] = None

    def get_min_proposal(self, participation: ParticipantState) -> int:
        """Return a timestamp after all predecessors, and not below an earlier revision's proposal."""
        proposals = [revision.record.proposal for revision in participation.revisions.values()]
        for other in participation.predecessors:
            assert other.revision is not None
            proposals.append(max(other.timestamp, other.revision.record.proposal) + 1)
        return max(proposals)

    def prepare_session(
        self, participation: ParticipantState, execution: Execution, on_result: PrepareCallback
    ) -> None:
        """See `SessionPreparer`."""
        attempt_id = participation.attempt_id if participation.cascade.checksums else None
        self._preparer.prepare_session(
            participation, build_commit(participation, execution, attempt_id)[0], on_result
        )

    def commit_locally(self, participation: ParticipantState, execution: Execution) -> None:
        """Finish an attempt that changes no shared table, without any other node."""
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

    def commit_revision(
        self, participation: ParticipantState, timestamp: int, revision_id: int | None
    ) -> None:
        """Act on a commit decision that names `revision_id` for this peer."""
        revision = participation.revisions.get(revision_id or 0)
        if revision is None:
            self.discard_attempt(participation)
            return
        participation.record_commit(revision, timestamp)
        if participation.trace:
            participation.trace.enter_phase("order")
        if participation.execution is None:
            self._runner.cancel_evaluation(participation)
            self._fail_successors(participation)
        else:
            for successor in participation.successors:
                self._advance_successor(successor, timestamp)
            for other in (*participation.successors, *participation.waiters):
                if isinstance(other, ParticipantState):
                    other.progress_tick = self._clock.tick
            self._offer_pipelining(participation)
        self._order.add_decision(participation.attempt_id, timestamp)
        for transaction in participation.transactions.values():
            transaction.outcome = revision.outcomes.get(transaction, transaction.outcome)
            if transaction.outcome is None:
                self._unbind_transaction(participation, transaction)
        if revision.outcomes:
            for transaction, outcome in revision.outcomes.items():
                outcome.timeline = (transaction.arrival_time, participation.start_time, self._clock.now)
            self._transactions.unacknowledged[participation.attempt_id] = list(revision.outcomes)
        for callback in participation.on_decided:
            callback()

    def discard_attempt(self, participation: ParticipantState) -> None:
        participation.record_abort()
        self._runner.cancel_evaluation(participation)
        self._fail_successors(participation)
        self._discard_revisions(participation)
        if participation.may_be_prepared:
            self._preparer.discard_session(participation)
        for transaction in participation.transactions.values():
            self._unbind_transaction(participation, transaction)
        self._release_locks(participation)
        self._remove_attempt(participation)
        for callback in participation.on_decided:
            callback()

    def apply_decided(self) -> None:
        for timestamp, attempt_id in self._order.take_ready():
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
        if message.steps:
            self._transactions.acknowledge_steps(attempt_id, message.steps)
        elif participation is None:
            self.finished.put(attempt_id, True)
            self._transactions.acknowledge_attempt(attempt_id)
        # An earlier boot may have applied and confirmed it on a disk that is now lost: ask the witnesses.
        elif not participation.is_decided and participation.phase is not Phase.RECOVERED:
            self.discard_attempt(participation)

    def list_prepared(self) -> list[Prepared]:
        return [
            revision.record
            for participation in self.participations.values()
            for revision in participation.revisions.values()
        ]

    def _offer_pipelining(self, participation: ParticipantState) -> None:
        """Let the attempts that wait for `participation` check whether they can follow it."""
        for waiter in participation.waiters:
            if isinstance(waiter, ParticipantState) and waiter.may_follow:
                self._runner.resume_evaluation(waiter)

    def _advance_successor(self, successor: ParticipantState, timestamp: int) -> None:
        """A predecessor has committed, at `timestamp`, the execution that `successor` has read."""
        if successor.phase is Phase.PREPARED and len(successor.revisions) == 1:
            self._order.raise_bound(successor.attempt_id, timestamp + 1)
        if not successor.is_speculative():
            self.pending_voters[successor] = None

    def _fail_successors(self, participation: ParticipantState) -> None:
        successors, participation.successors = participation.successors, ()
        for successor in successors:
            self.fail_attempt(successor, Failure())
            successor.execution = None  # If its decision came first, nothing more may follow it.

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

    def _release_applied(self, participation: ParticipantState) -> None:
        participation.record_apply()
        if participation.trace:
            participation.trace.enter_phase("database_sync")
        for successor in participation.successors:
            if successor.is_rechecked and not (
                successor.is_decided or successor.has_unapplied_predecessors()
            ):
                self.pending_voters[successor] = None
        self._release_locks(participation)

    def _release_locks(self, participation: ParticipantState) -> None:
        self._locks.release(participation)
        participation.predecessors = participation.successors = ()
        if participation.header.batch is not None:
            self._turn_hosts.pop(participation, None)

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
        del self.participations[participation.attempt_id]
        if participation.trace:
            group = self.tracer.get_group(participation.header, participation.phase is Phase.DISCARDED)
            self.tracer.finish_trace(participation.trace, group)
        self.finished.put(participation.attempt_id, True)
        if self._fencing.unresolved:
            self._fencing.resolve_attempt(participation.attempt_id)
