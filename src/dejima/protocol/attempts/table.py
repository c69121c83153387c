"""A participant's open attempts, and the effects of their transitions on locks, votes and successors."""

from abc import ABC, abstractmethod
from dataclasses import dataclass
from itertools import takewhile

from dejima.model.transactions import Outcome
from dejima.protocol.attempts.participant_state import Execution, Failure, ParticipantState, Phase, Revision
from dejima.protocol.attempts.prepared_sessions import PrepareCallback
from dejima.protocol.attempts.receipt_changes import encode_shared_changes
from dejima.protocol.attempts.revision_drafts import RevisionDraft, create_draft
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.suspension.state import MissedKeysByGroup
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Header
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.records import Prepared
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.tracing import Tracer
from dejima.protocol.transactions.transaction import Transaction
from dejima.protocol.trial_runner import TrialRunner


@dataclass(eq=False)
class AttemptTable(ABC):
    """The main process has a `LoggedAttemptTable`. A worker's table asks the sequencer instead."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _locks: LockTable
    _runner: TrialRunner

    def __post_init__(self) -> None:
        self.participations: dict[AttemptId, ParticipantState] = {}
        """From the first delta until the attempt is discarded, or applied and synced."""
        self.added_count = 0
        self.finished: RecentMap[AttemptId, bool] = RecentMap(4096)
        """Saves running a late delta of a finished attempt, which its coordinator would only discard."""
        self.pending_voters: dict[ParticipantState, None] = {}
        """Participations that owe their coordinator a new vote."""
        self._turn_hosts: dict[ParticipantState, str] = {}
        self.tracer = Tracer(self._membership_view.name, self._clock)

    def create_attempt(self, header: Header, transactions: dict[int, Transaction]) -> ParticipantState:
        self.add_attempt(participation := ParticipantState(header, transactions, self._clock))
        return participation

    def add_attempt(self, participation: ParticipantState) -> None:
        self.participations[participation.attempt_id] = participation
        self.added_count += 1
        if participation.phase is not Phase.RECOVERED:
            participation.trace = self.tracer.start_trace(participation.header)
        if (batch := participation.header.batch) is not None and batch.host:
            self._turn_hosts[participation] = batch.host

    def renumber_attempt(self, participation: ParticipantState, number: int) -> None:
        del self.participations[participation.attempt_id]
        participation.header.number = number
        attempt_id = participation.attempt_id = (participation.header.coordinator, number)
        self.participations[attempt_id] = participation
        for transaction in participation.transactions.values():
            transaction.attempt_id = attempt_id

    def is_decided(self, attempt_id: AttemptId) -> bool:
        """An unknown attempt counts as decided."""
        participation = self.participations.get(attempt_id)
        return participation is None or participation.is_decided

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

    @abstractmethod
    def _discard_revisions(self, participation: ParticipantState) -> None: ...

    def prepare_revision(
        self,
        participation: ParticipantState,
        groups: Groups,
        lead_seconds: float,
        missed_keys: MissedKeysByGroup | None,
    ) -> None:
        """Log the current execution. The vote must wait until the record is durable."""
        execution = participation.execution
        assert execution is not None
        draft, outcomes = create_draft(participation, execution, lead_seconds)
        draft.missed_keys = missed_keys
        if groups.receipt_groups:
            draft.commit.shared_changes = encode_shared_changes(
                groups, participation, execution, draft.commit
            )
        if participation.revisions or participation.predecessors:
            draft.min_proposal = self.get_min_proposal(participation)
        self._save_draft(participation, draft, outcomes)

    @abstractmethod
    def _save_draft(
        self, participation: ParticipantState, draft: RevisionDraft, outcomes: dict[Transaction, Outcome]
    ) -> None:
        """Have `draft` logged, and call `add_revision` now or later, unless the execution ends first."""

    @abstractmethod
    def is_syncing(self, participation: ParticipantState) -> bool:
        """Return whether the attempt's latest yes vote waits for the log."""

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

    @abstractmethod
    def prepare_session(
        self, participation: ParticipantState, execution: Execution, on_result: PrepareCallback
    ) -> None:
        """See `SessionPreparer`."""

    @abstractmethod
    def commit_locally(self, participation: ParticipantState, execution: Execution) -> None:
        """Finish an attempt that changes no shared table, without any other node."""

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
        self._order_commit(participation, revision)
        for callback in participation.on_decided:
            callback()

    @abstractmethod
    def _order_commit(self, participation: ParticipantState, revision: Revision) -> None:
        """Have the committed `revision` applied."""

    def discard_attempt(self, participation: ParticipantState) -> None:
        participation.record_abort()
        self._runner.cancel_evaluation(participation)
        self._fail_successors(participation)
        self._discard_revisions(participation)
        self._release_writes(participation)
        self._release_locks(participation)
        self._remove_attempt(participation)
        for callback in participation.on_decided:
            callback()

    @abstractmethod
    def _release_writes(self, participation: ParticipantState) -> None:
        """Let the clients' writes of an aborted attempt run again."""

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
            self.raise_bound(successor, timestamp + 1)
        if not successor.is_speculative():
            self.pending_voters[successor] = None

    @abstractmethod
    def raise_bound(self, participation: ParticipantState, timestamp: int) -> None:
        """See `TimestampOrder.raise_bound`."""

    def _fail_successors(self, participation: ParticipantState) -> None:
        successors, participation.successors = participation.successors, ()
        for successor in successors:
            self.fail_attempt(successor, Failure())
            successor.execution = None  # If its decision came first, nothing more may follow it.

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

    def _remove_attempt(self, participation: ParticipantState) -> None:
        del self.participations[participation.attempt_id]
        if participation.trace:
            group = self.tracer.get_group(participation.header, participation.phase is Phase.DISCARDED)
            self.tracer.finish_trace(participation.trace, group)
        self.finished.put(participation.attempt_id, True)
