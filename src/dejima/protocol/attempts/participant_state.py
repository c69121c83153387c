"""The state of one attempt at one participant, and its legal transitions."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple, Protocol

from msgspec import Struct, structs

from dejima.engine.interface import Accepted, Operations, SkippedRows, StepResult, Trial
from dejima.model.changes import LockKey, LockSet
from dejima.model.transactions import Outcome, Refusal
from dejima.protocol.attempts.cascade import Cascade
from dejima.protocol.attempts.client_run import ClientRun
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.interface import InvalidStateError, check_invariants
from dejima.protocol.messages import Batch, Delta, Header, Hint, Proceed, VoteType
from dejima.protocol.records import Prepared
from dejima.protocol.sequencer.apply_queue import ApplyLatch, ViewChanges
from dejima.protocol.sequencer.locks import LockOwner
from dejima.protocol.transactions.transaction import Transaction


class Phase(Enum):
    EVALUATING = auto()
    """Waits for a trial of its inputs, or for locks."""
    EXECUTED = auto()
    """Has a valid trial of all its inputs, and holds its locks."""
    PREPARED = auto()
    """Has logged that execution as a revision."""
    FAILED = auto()
    """Will not vote yes again. An earlier revision may still commit."""
    RECOVERED = auto()
    """An earlier boot prepared it."""
    COMMITTED = auto()
    APPLIED = auto()
    DISCARDED = auto()

    __hash__ = object.__hash__


_DECISIONS = (Phase.COMMITTED, Phase.DISCARDED)
_TRANSITIONS: dict[Phase, tuple[Phase, ...]] = {
    Phase.EVALUATING: (Phase.EXECUTED, Phase.FAILED, *_DECISIONS),
    Phase.EXECUTED: (Phase.PREPARED, Phase.EVALUATING, Phase.FAILED, *_DECISIONS),
    Phase.PREPARED: (*_DECISIONS, Phase.EVALUATING, Phase.FAILED),
    Phase.FAILED: _DECISIONS,
    Phase.RECOVERED: _DECISIONS,
    Phase.COMMITTED: (Phase.APPLIED,),
    Phase.APPLIED: (),
    Phase.DISCARDED: (),
}


class Execution(Struct, gc=False):
    """A valid trial whose locks were granted, and the vote that follows from it."""

    results: dict[int, StepResult]
    operations: Operations
    chunks: tuple[bytes, ...] = ()
    view_changes: ViewChanges | None = None
    refusals: dict[int, Refusal] = {}
    vote_type: VoteType = VoteType.YES
    awaited_peers: tuple[str, ...] = ()
    configuration: bytes = b""
    """What a switch commits in place of operations."""
    completing_peers: tuple[str, ...] | None = None
    last_withheld_step: int = 0
    pending_receivers: tuple[str, ...] = ()
    stored_results: tuple[tuple[str, bytes], ...] = ()
    """What a switch adds to `Commit.results`."""


class Failure(NamedTuple):
    refusal: Refusal | None = None
    """None if another attempt may well succeed."""
    steps: tuple[int, ...] = ()
    """The steps that would meet `refusal` by themselves too."""


class Revision(NamedTuple):
    """An execution with a prepare record. The decision may name any revision of the attempt."""

    record: Prepared
    outcomes: dict[Transaction, Outcome]
    view_changes: ViewChanges | None = None


class Predecessor(NamedTuple):
    attempt: "ParticipantState"
    execution: Execution
    locks: LockSet
    """The object that `CommitHistory` gets at the apply."""


class CachedStep(NamedTuple):
    """See `StepCache`."""

    result: Accepted
    trial: Trial
    """That of `result`, for its snapshot and its claimed keys."""
    base: tuple[Operations, ...]
    """Those of each step that precedes it and that its snapshot may lack."""
    predecessors: Sequence[Predecessor]
    """The attempts with steps in `base`."""
    peer_lock_count: int


@dataclass(slots=True)
class StepCacheEntry:
    """Lasts as long as one write in the queue of a range."""

    cached: CachedStep | None = None


class Origin(Protocol):
    """The coordinator of an attempt that no other peer knows yet."""

    def accept_trial(self, participation: "ParticipantState", trial: Trial) -> bool:
        """Return whether the attempt may lock `trial`. If not, it has been aborted."""

    def publish_attempt(self, participation: "ParticipantState") -> None:
        """The attempt is about to send its first delta."""

    def withdraw_attempt(self, participation: "ParticipantState") -> None:
        """The attempt changes no shared table, and has committed locally."""


class ParticipantState(LockOwner):
    """The only owner of this peer's vote and locks in one attempt."""

    __slots__ = (
        "attempt_id",
        "awaited_hints",
        "cascade",
        "claimed_keys",
        "client_run",
        "commit_record",
        "connection_id",
        "execution",
        "failure",
        "granted_round",
        "has_waited",
        "header",
        "hints",
        "is_blocking",
        "is_decided",
        "is_queued",
        "is_rechecked",
        "latch",
        "may_be_prepared",
        "may_defer",
        "may_follow",
        "may_pipeline",
        "may_withhold",
        "needs_prepare",
        "on_decided",
        "origin",
        "partial_releases",
        "phase",
        "predecessors",
        "progress_tick",
        "queue_head_rank",
        "range_key",
        "revision",
        "revisions",
        "skippable_keys",
        "skipped_rows",
        "start_tick",
        "start_time",
        "step_cache_entries",
        "successors",
        "tickets",
        "timestamp",
        "transactions",
        "transferable_delta",
        "vote_count",
        "vote_record_count",
    )
    is_remote = False
    """Whether a worker evaluates the attempt and sends its votes, while this process holds its locks."""

    def __init__(
        self,
        header: Header,
        transactions: dict[int, Transaction],
        clock: Clock,
        phase: Phase = Phase.EVALUATING,
    ) -> None:
        super().__init__((header.priority, header.coordinator, header.number))
        self.header = header
        self.attempt_id = (header.coordinator, header.number)
        self.transactions = transactions
        """The writes that this peer runs in the attempt, by step index."""
        self.skipped_rows: SkippedRows | None = None
        self.skippable_keys: Collection[LockKey] = ()
        self.claimed_keys: Collection[LockKey] = ()
        """Those of the last valid trial, whose changes may have been sent."""
        self.origin: Origin | None = None
        self.connection_id: int | None = None
        """See `Captured.connection_id`."""
        self.needs_prepare = self.may_be_prepared = False
        """Of that connection's transaction. `SessionPreparer` changes them."""
        self.start_tick = clock.tick
        self.start_time = clock.now
        self.cascade = Cascade()

        self.phase = phase
        self.is_decided = False
        self.execution: Execution | None = None
        """Of all inputs. After a commit it remains only if it is what committed."""
        self.failure: Failure | None = None
        self.revisions: dict[int, Revision] = {}
        self.revision: Revision | None = None
        """Of `execution`, once it is prepared. After the decision, the one that committed."""
        self.timestamp = 0
        self.commit_record: CommitRecord | None = None
        self.client_run: ClientRun | None = None

        self.predecessors: tuple[ParticipantState, ...] = ()
        """The pipelined attempts whose locks it shares, in execution order."""
        self.successors: tuple[ParticipantState, ...] = ()
        self.may_pipeline = True
        self.progress_tick = clock.tick
        """When an attempt that this one waits for last committed."""
        self.queue_head_rank = self.rank
        """That of `find_queue_head` at the previous progress report."""
        self.may_follow = False
        """It waits for locks, and would rather execute on top of their holders."""
        self.latch = ApplyLatch()

        self.range_key: LockKey | None = None
        """The range of its first ordered claim."""
        self.transferable_delta: Delta | None = None
        """The coordinator's first delta, if it has `Header.may_transfer`."""
        self.is_queued = False
        """That delta waits for a batch of this peer, so the attempt itself gets no further trial."""
        self.tickets: dict[int, ParticipantState] = {}
        """In a batch of transferred writes, this peer's own attempts by step index. It shares their locks."""
        self.step_cache_entries: Sequence[StepCacheEntry] = ()
        """At the coordinator of such a batch, one for each step, until a trial requests its locks."""
        self.on_decided: tuple[Callable[[], None], ...] = ()

        self.granted_round = 0
        self.may_withhold = self.may_defer = True
        self.partial_releases: tuple[Proceed, ...] = ()
        self.awaited_hints: tuple[Hint, ...] = ()
        self.hints: tuple[Hint, ...] = ()
        self.has_waited = False
        """Whether a vote has waited for a predecessor."""
        self.vote_count = 0
        self.vote_record_count = 0
        """The latest vote leaves once this many log records are durable."""
        self.is_rechecked = False
        self.is_blocking = False

    def finish_evaluation(self, execution: Execution) -> None:
        self._enter_phase(Phase.EXECUTED)
        self.execution = execution

    def restart_evaluation(self) -> None:
        self._enter_phase(Phase.EVALUATING)
        self.execution = self.revision = None

    def add_revision(self, revision: Revision) -> None:
        self._enter_phase(Phase.PREPARED)
        self.revision = self.revisions[revision.record.revision] = revision

    def record_failure(self, failure: Failure) -> None:
        self._enter_phase(Phase.FAILED)
        self.failure, self.execution, self.revision = failure, None, None

    def record_commit(self, revision: Revision | None, timestamp: int) -> None:
        """`revision` is None for a local commit."""
        self._enter_phase(Phase.COMMITTED)
        if revision is not self.revision:
            self.execution, self.revision = None, revision
        self.is_decided, self.timestamp = True, timestamp

    def record_apply(self) -> None:
        self._enter_phase(Phase.APPLIED)

    def record_abort(self) -> None:
        self._enter_phase(Phase.DISCARDED)
        self.is_decided, self.execution = True, None

    def merge_batch(self, batch: Batch) -> None:
        """Each delta of a batch of transferred writes describes only its own steps."""
        if (known := self.header.batch) is not None and known is not batch:
            merged = structs.replace(
                known, probes=known.probes | batch.probes, tickets=known.tickets | batch.tickets
            )
            self.header = structs.replace(self.header, batch=merged)

    def get_vote_type(self) -> VoteType:
        if self.is_decided or self.phase is Phase.FAILED:
            return VoteType.ABORTED
        if self.execution is None:
            return VoteType.BLOCKED
        vote_type = self.execution.vote_type
        if self.predecessors and self.is_speculative():
            if vote_type is VoteType.WAITING and not self.execution.refusals:
                return vote_type  # A `Proceed` need not wait for the decisions of the predecessors.
            is_conditional = vote_type is VoteType.YES and all(other.revision for other in self.predecessors)
            return vote_type if is_conditional else VoteType.BLOCKED
        return vote_type

    def list_conditions(self) -> tuple[int, ...]:
        """Return `Vote.conditions`. The commit of a revision implies those of its own predecessors."""
        undecided = [other for other in self.predecessors if not other.is_decided]
        implied = {earlier for other in undecided for earlier in other.predecessors}
        return tuple(
            other.revision.record.revision for other in undecided if other.revision and other not in implied
        )

    def is_speculative(self) -> bool:
        """Return whether the vote depends on an attempt that is still undecided."""
        return self.phase is not Phase.FAILED and not all(other.is_decided for other in self.predecessors)

    def may_wait_for_others(self) -> bool:
        """Return whether the attempt is undecided, and is either published or follows other attempts."""
        return not self.is_decided and (self.origin is None or bool(self.predecessors))

    def has_unexecuted_ticket(self, execution: Execution | None) -> bool:
        """Return whether `execution` lacks a write of this peer, whose step may have no input."""
        return execution is not None and not self.tickets.keys() <= execution.results.keys()

    def has_unapplied_predecessors(self) -> bool:
        return any(other.phase is not Phase.APPLIED for other in self.predecessors)

    def validate_state(self) -> None:
        phase, execution = self.phase, self.execution
        is_executed, is_prepared = phase in (Phase.EXECUTED, Phase.PREPARED), phase is Phase.PREPARED
        check_invariants(
            (self.attempt_id, phase),
            decision_matches_phase=self.is_decided == (phase in (*_DECISIONS, Phase.APPLIED)),
            execution_matches_phase=self.is_decided or is_executed == (execution is not None),
            revision_matches_phase=self.is_decided or is_prepared == (self.revision is not None),
            execution_covers_all_deltas=not (is_executed and self.cascade.pending_deltas),
            execution_awaits_no_lock=not (is_executed and self.blockers),
            revision_is_a_yes_vote=not is_prepared or self.get_vote_type() is VoteType.YES,
            predecessors_are_valid=self.is_decided
            or phase is Phase.FAILED
            or all(other.execution is not None for other in self.predecessors),
            predecessors_are_older=self.header.may_follow_younger
            or all(other.is_decided or other.rank < self.rank for other in self.predecessors),
        )

    def _enter_phase(self, phase: Phase) -> None:
        if phase not in _TRANSITIONS[self.phase]:
            raise InvalidStateError(
                f"a participant of attempt {self.attempt_id} cannot go from {self.phase.name} to {phase.name}"
            )
        self.phase = phase
