"""A worker's attempts. What the main process does with its log, order and locks is a request here."""

from collections import deque
from dataclasses import dataclass
from itertools import count

from dejima.engine.interface import Step, Trial
from dejima.model.changes import READ, WRITE, LockSet
from dejima.model.transactions import Outcome
from dejima.protocol.attempts.participant_state import Execution, ParticipantState, Phase, Revision
from dejima.protocol.attempts.pipeline import Predecessors
from dejima.protocol.attempts.prepared_sessions import PrepareCallback
from dejima.protocol.attempts.revision_drafts import RevisionDraft
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.trials import TrialRun, has_changes
from dejima.protocol.clock import Clock
from dejima.protocol.interface import InvalidStateError
from dejima.protocol.messages import Delta, Header
from dejima.protocol.records import Prepared
from dejima.protocol.sequencer.locks import LockOwner
from dejima.protocol.transactions.transaction import Transaction
from dejima.protocol.trial_runner import Evaluation, Wait
from dejima.protocol.workers import channel_messages as channel
from dejima.protocol.workers.channel_messages import HANDOVER_SHIFT, Validity
from dejima.protocol.workers.proxies import WorkerBoot

_REMOTE_HOLDER_KEY = "dejima_remote_holder"


class WorkerAttempt(ParticipantState):
    __slots__ = ("deltas", "handle", "is_validated", "pending_drafts", "remote_holder", "reply")

    def __init__(self, header: Header, clock: Clock, handle: int) -> None:
        super().__init__(header, {}, clock)
        self.handle = handle
        self.deltas: list[tuple[str, Delta]] = []
        """With their senders. Another process can begin the attempt from them until `is_validated`."""
        self.is_validated = False
        self.reply: channel.Verdict | channel.Pinned | None = None
        self.pending_drafts: deque[tuple[Execution | None, RevisionDraft]] = deque()
        """Of each `Prepare` without its `Durable`."""
        self.remote_holder: LockOwner | None = None
        """Stands, in the worker's lock table, for the owners for which the attempt waits at the sequencer."""


def _as_worker_attempt(participation: ParticipantState) -> WorkerAttempt:
    assert type(participation) is WorkerAttempt
    return participation


def _list_handles(participations: Predecessors) -> list[int]:
    return [_as_worker_attempt(each).handle for each in participations]


@dataclass(eq=False)
class WorkerAttemptTable(AttemptTable):
    """Also implements `RemoteSequencer` and `LargeStepRunner`.

    The worker's lock table orders its own attempts, and the sequencer's orders them against all others. An
    attempt keeps its locks here for at least as long as there.
    """

    _boot: WorkerBoot
    _requests: list[channel.Request]

    def __post_init__(self) -> None:
        super().__post_init__()
        self.by_handle: dict[int, WorkerAttempt] = {}
        self.handover_count = 0
        """Of the attempt that the next delta may begin."""
        self._handles = count(1)

    def create_attempt(self, header: Header, transactions: dict[int, Transaction]) -> ParticipantState:
        if transactions:
            raise InvalidStateError(
                f"a worker cannot run the {len(transactions)} client writes of an attempt"
            )
        self.add_attempt(attempt := WorkerAttempt(header, self._clock, next(self._handles)))
        attempt.vote_count = self.handover_count << HANDOVER_SHIFT
        attempt.trace = None  # The sequencer traces it.
        self.by_handle[attempt.handle] = attempt
        self._requests.append(channel.Open(attempt.handle, header, self.handover_count))
        return attempt

    # Trials.

    def validate_run(self, participation: ParticipantState, run: TrialRun) -> Evaluation[Wait | None]:
        attempt = _as_worker_attempt(participation)
        request = channel.Lock(
            attempt.handle,
            attempt.held_locks,
            run.trial.snapshot_position,
            _list_handles(run.skipped_predecessors),
            needs_number=attempt.origin is not None and has_changes(run.results),
            range_key=attempt.range_key,
        )
        self._requests.append(request)
        yield Wait.SEQUENCER
        verdict = attempt.reply
        assert type(verdict) is channel.Verdict
        if verdict.validity is Validity.STALE:
            return self._runner.lock_trial(attempt, run.trial, True, run.predecessors)
        if verdict.validity is Validity.BLOCKED:
            key, attempt.remote_holder = (_REMOTE_HOLDER_KEY, attempt.handle), LockOwner((0, "", 0))
            self._locks.grant(attempt.remote_holder, {key: WRITE})
            self._locks.acquire(attempt, {key: READ})
            return Wait.RESUME
        attempt.is_validated, self._boot.granted_number = True, verdict.number
        return None

    def pin_predecessors(
        self, participation: ParticipantState, predecessors: Predecessors
    ) -> Evaluation[bool]:
        attempt = _as_worker_attempt(participation)
        self._requests.append(channel.Pin(attempt.handle, _list_handles(predecessors)))
        yield Wait.SEQUENCER
        assert type(attempt.reply) is channel.Pinned
        return not attempt.reply.closed_handles

    def unpin_predecessors(self, participation: ParticipantState) -> None:
        self._requests.append(channel.Unpin(_as_worker_attempt(participation).handle))

    def run_step(
        self, participation: ParticipantState, step: Step, expected_locks: LockSet
    ) -> Evaluation[Trial]:
        """Return a large step to the main process. The reply ends the attempt here."""
        self._requests.append(channel.Return(_as_worker_attempt(participation).handle))
        while True:
            yield Wait.RESUME

    def handle_verdict(self, verdict: channel.Verdict) -> None:
        if (attempt := self.by_handle.get(verdict.handle)) is not None:
            attempt.reply = verdict
            self._runner.continue_evaluation(attempt)

    def handle_pinned(self, pinned: channel.Pinned) -> None:
        for handle in self.by_handle.keys() & pinned.closed_handles:
            self.by_handle[handle].latch.is_closed = True
        attempt = self.by_handle.get(pinned.handle)
        if attempt is not None and self._runner.has_evaluation(attempt):
            attempt.reply = pinned
            self._runner.continue_evaluation(attempt)
        elif not pinned.closed_handles:
            self._requests.append(channel.Unpin(pinned.handle))

    def handle_woken(self, woken: channel.Woken) -> None:
        if (attempt := self.by_handle.get(woken.handle)) is not None:
            self._release_remote_holder(attempt)

    def _release_remote_holder(self, attempt: WorkerAttempt) -> None:
        if attempt.remote_holder is not None:
            self._locks.release(attempt.remote_holder)
            attempt.remote_holder = None

    # Revisions.

    def _save_draft(
        self, participation: ParticipantState, draft: RevisionDraft, outcomes: dict[Transaction, Outcome]
    ) -> None:
        attempt = _as_worker_attempt(participation)
        if not (attempt.pending_drafts and attempt.pending_drafts[-1][0] is attempt.execution):
            attempt.pending_drafts.append((attempt.execution, draft))
            self._requests.append(channel.Prepare(attempt.handle, draft, attempt.has_waited))

    def is_syncing(self, participation: ParticipantState) -> bool:
        return bool(_as_worker_attempt(participation).pending_drafts)

    def handle_durable(self, durable: channel.Durable) -> None:
        """No vote names the revision of an execution that has ended meanwhile, so it cannot commit."""
        if (attempt := self.by_handle.get(durable.handle)) is None:
            return
        execution, draft = attempt.pending_drafts.popleft()
        if attempt.phase is Phase.EXECUTED and attempt.execution is execution:
            record = Prepared(attempt.attempt_id, durable.revision, durable.proposal, (), {}, draft.commit)
            self.add_revision(attempt, Revision(record, {}))
            self.pending_voters[attempt] = None

    def _discard_revisions(self, participation: ParticipantState) -> None:
        participation.revisions = {}

    def raise_bound(self, participation: ParticipantState, timestamp: int) -> None:
        self._requests.append(channel.RaiseBound(_as_worker_attempt(participation).handle, timestamp))

    # Outcomes.

    def _order_commit(self, participation: ParticipantState, revision: Revision) -> None:
        """The sequencer has done so before it sent `Committed`."""

    def handle_applied(self, applied: channel.Applied) -> None:
        if (attempt := self.by_handle.pop(applied.handle, None)) is not None:
            self._release_applied(attempt)
            self._remove_attempt(attempt)

    def commit_locally(self, participation: ParticipantState, execution: Execution) -> None:
        """This ends a batch of transferred writes that this peer has all refused."""
        if execution.operations:
            raise InvalidStateError(f"attempt {participation.attempt_id} of a worker has only private writes")
        participation.finish_evaluation(execution)
        participation.record_commit(None, 0)
        self._release_applied(participation)
        self._remove_attempt(participation)

    def prepare_session(
        self, participation: ParticipantState, execution: Execution, on_result: PrepareCallback
    ) -> None:
        raise InvalidStateError(f"attempt {participation.attempt_id} of a worker has a session")

    def _release_writes(self, participation: ParticipantState) -> None:
        """A worker has no client's write."""

    def _remove_attempt(self, participation: ParticipantState) -> None:
        """Tell the sequencer, unless a notice of it has removed the handle."""
        super()._remove_attempt(attempt := _as_worker_attempt(participation))
        self._release_remote_holder(attempt)
        if self.by_handle.pop(attempt.handle, None) is not None:
            is_abort = attempt.phase is Phase.DISCARDED and not attempt.is_queued
            self._requests.append(channel.Discard(attempt.handle, is_abort))
