"""Orders the trials of the ordered claims of each range, and detects the ranges that are contended.

A claim runs on the operations of the unapplied claims before it, so one range has one running trial. Claims
of different ranges never wait for each other here. Any other key for which many writes of different
shared rows wait, such as a table or a private counter, counts as a range too (journal/range-batches.md).
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from dejima.engine.interface import Step
from dejima.engine.jobs import LockEstimator
from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockKey, LockSet
from dejima.model.spans import HAS_SPANS, SPAN, SpanIndex
from dejima.model.transactions import Refusal, Status
from dejima.protocol.attempts.participant_state import Failure, ParticipantState, Phase
from dejima.protocol.attempts.pipeline import MAX_PREDECESSOR_COUNT
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import VoteType
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait

_MIN_CONTENDED_COUNT = 2
"""With this many undecided claims, each further one would wait for another round of the witnesses."""
_MIN_CONFLICT_COUNT = 3
"""Fewer attempts that need one key, other than that of an ordered claim, only pipeline."""
_MAX_WRITER_COUNT = MAX_PREDECESSOR_COUNT * 3 // 4
_MAX_UNDECIDED_COUNT = 5
"""Of a range with a queue. Each attempt in the chain delays the next batch by a round of the witnesses."""
_MAX_TRIAL_QUEUE_LENGTH = 96
_IDLE_TICKS = 5
STALL_TICKS = 3
"""A range whose writers do not change for this long may be in a deadlock, which only lock waits resolve."""


@dataclass(slots=True, eq=False)
class ClaimedRange:
    key: LockKey
    progress_tick: int
    """When `writers` last changed."""
    trial_queue: list[ParticipantState] = field(default_factory=list)
    """The attempts whose first trial is due or running."""
    running: ParticipantState | None = None
    lock_waiters: list[ParticipantState] = field(default_factory=list)
    """The attempts that have left `trial_queue` to wait for locks, until they have a valid trial."""
    writers: list[ParticipantState] = field(default_factory=list)
    """The attempts that have changed the range in a claim's trial, in execution order, until their apply."""
    is_empty: bool = False
    """The last claim changed nothing, so the next ones probably need only read locks."""
    head_span: LockKey | None = None
    """The ranks that the last claim has locked, up to its row. With a queue, those of all its claims."""
    job_count: int = 0
    """Of the claims' running trials. That of an aborted attempt still locks its rows in the database."""


def find_claim_span(locks: LockSet) -> LockKey | None:
    """Return the span of an ordered claim with `locks` that has taken rows."""
    for key in locks if HAS_SPANS in locks else ():
        if key[0] == SPAN and key != HAS_SPANS and locks.get(_get_range_key(key), 0) & WRITE:
            return key
    return None


def changes_span(locks: LockSet, span: LockKey) -> bool:
    return SpanIndex({span: READ}).has_conflict(locks.items())


def merge_spans(span: LockKey, other: LockKey | None) -> LockKey:
    """The span of a batch that takes only returned rows ends before the rows that others can return."""
    return span if other is None else (*span[:2], min(span[2], other[2]), max(span[3], other[3]), *span[4:])


def _get_range_key(span: LockKey) -> LockKey:
    return span[1], *span[5:]


def _is_claim(claimed: ClaimedRange, locks: LockSet) -> bool:
    span = find_claim_span(locks)
    return locks[claimed.key] == EXCLUSIVE or (span is not None and _get_range_key(span) == claimed.key)


def _find_contended_key(
    participation: ParticipantState, conflicting_attempts: list[ParticipantState], locks: LockSet
) -> LockKey | None:
    """Return a key that all `conflicting_attempts` read and write. Writers of one shared row take turns."""
    row_keys, conflicting_attempts = (
        participation.cascade.list_row_keys(),
        conflicting_attempts[:_MIN_CONFLICT_COUNT],
    )
    if not all(
        row_keys.isdisjoint(conflicting_attempt.cascade.list_row_keys())
        for conflicting_attempt in conflicting_attempts
    ):
        return None
    lock_sets = [
        locks,
        *(
            (conflicting_attempt.awaited_locks or {}) | conflicting_attempt.held_locks
            for conflicting_attempt in conflicting_attempts
        ),
    ]
    return next((key for key in locks if all(each.get(key) == EXCLUSIVE for each in lock_sets)), None)


def _needs_trial(participation: ParticipantState) -> bool:
    """One that waits for locks holds up no older claim, because that wait would escape wound-wait."""
    return participation.phase is Phase.EVALUATING and not (
        participation.awaited_locks or participation.is_queued
    )


@dataclass(eq=False)
class ClaimedRanges:
    """Soft state: it selects predecessors and queues, and the locks alone keep the claims serializable."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _estimator: LockEstimator
    _locks: LockTable
    _runner: TrialRunner
    _attempts: AttemptTable

    def __post_init__(self) -> None:
        self.ranges: dict[LockKey, ClaimedRange] = {}
        self.active: dict[ClaimedRange, None] = {}
        """The ranges with a `trial_queue`."""
        self.queued: dict[ClaimedRange, None] = {}
        """The ranges for which a `RangeQueue` has writes."""
        self.head_writes: RecentMap[AttemptId, LockKey] = RecentMap(256)
        """The attempts that are known to change the first rows of a range, without a trial here."""
        self.queue_write: Callable[[ClaimedRange, ParticipantState, bool], None]
        """Passes an attempt to the `RangeQueue` of a range, and tells whether it is a claim."""
        self._clock.add_timer(self._remove_idle_ranges, lambda: self.ranges)

    def route_claim(self, participation: ParticipantState, steps: Iterable[Step | None]) -> bool:
        """Return whether the first trial of `participation`, with `steps`, needs `wait_for_range`."""
        key = participation.range_key or self._estimator.find_claimed_range(filter(None, steps))
        if key is None:
            key = self.head_writes.get(participation.attempt_id)
            queued = self.ranges.get(key) if key else None
            if queued is None or queued not in self.queued:
                return False
            return self._transfer_write(queued, participation, is_claim=False)
        claimed = self._add_range(key)
        is_own_batch, participation.range_key = participation.range_key is not None, key
        if not is_own_batch:
            if claimed.is_empty:
                return False
            if self._is_contended(claimed) and self._transfer_write(claimed, participation, is_claim=True):
                return True
            if sum(map(_needs_trial, claimed.trial_queue)) >= _MAX_TRIAL_QUEUE_LENGTH:
                message = "too many writes wait for the same rows"
                refusal = Refusal(Status.OVERLOADED, "queue_full", message, self._membership_view.name)
                self._attempts.fail_attempt(participation, Failure(refusal))
                return True
        claimed.trial_queue.append(participation)
        self.active[claimed] = None
        self._start_next_trial(claimed)
        return claimed.running is not participation or bool(claimed.writers)

    def route_head_write(self, participation: ParticipantState, locks: LockSet) -> bool:
        """Like `route_conflict`, before `locks` are requested. Return whether the attempt needs no locks.

        Between an aborted batch and its retry no claim blocks a write, but the retry would have to replay it.
        """
        if participation.transferable_delta is None or participation.held_locks:
            return False
        for claimed in self.queued:
            span = claimed.head_span
            if span and claimed.key in locks and changes_span(locks, span):
                return self._transfer_write(claimed, participation, _is_claim(claimed, locks))
        return False

    def route_conflict(self, participation: ParticipantState, locks: LockSet) -> None:
        """Pass an attempt that awaits `locks` to the queue of the range in which it conflicts, if any."""
        if participation.transferable_delta is None or participation.held_locks or participation.is_queued:
            return
        conflicting_attempts = [each for each in participation.blockers if isinstance(each, ParticipantState)]
        for conflicting_attempt in conflicting_attempts:
            key = conflicting_attempt.range_key
            claimed = self.ranges.get(key) if key and locks.get(key, 0) & WRITE else None
            if claimed and self._is_contended(claimed):
                self._transfer_write(claimed, participation, _is_claim(claimed, locks))
                return
        if len(conflicting_attempts) >= _MIN_CONFLICT_COUNT and (
            key := _find_contended_key(participation, conflicting_attempts, locks)
        ):
            self._transfer_write(self._add_range(key), participation, is_claim=True)

    def wait_for_range(self, participation: ParticipantState) -> Evaluation[None]:
        """Wait for the trials of the earlier claims. A queued or failed attempt never continues."""
        claimed = self.get_range(participation)
        while claimed is None or claimed.running is not participation:
            participation.has_waited = True
            self._outbox.counters["claim_waits"] += 1
            yield Wait.RESUME

    def record_trial(self, participation: ParticipantState) -> None:
        """`participation` has a valid trial, and holds its locks."""
        span = find_claim_span(participation.held_locks)
        spanned_key = span and _get_range_key(span)
        if (key := participation.range_key or spanned_key) is None:
            return
        claimed, participation.range_key = self._add_range(key), key
        claimed.is_empty = not participation.held_locks.get(key, 0) & WRITE
        if span and key == spanned_key:
            claimed.head_span = merge_spans(span, claimed.head_span if claimed in self.queued else None)
        claimed.progress_tick = self._clock.tick
        if not claimed.is_empty and participation not in claimed.writers:
            claimed.writers.append(participation)

    def list_writers(self, participation: ParticipantState) -> list[ParticipantState]:
        """Return the attempts on whose operations the first trial of `participation` should run."""
        claimed = self.get_range(participation)
        if claimed is None or claimed.running is not participation or participation.held_locks:
            return []
        return self._prune_writers(claimed)

    def get_range(self, participation: ParticipantState) -> ClaimedRange | None:
        return self.ranges.get(participation.range_key) if participation.range_key else None

    def may_start_trial(self, claimed: ClaimedRange) -> bool:
        """Return whether a new claim can follow all writers of `claimed`, or must wait for their locks."""
        writers = self._prune_writers(claimed)
        if claimed.job_count or not writers or self._is_stalled(claimed):
            return not claimed.job_count
        if claimed in self.queued and sum(not each.is_decided for each in writers) > _MAX_UNDECIDED_COUNT:
            return False
        return (
            self._membership_view.alliance.settings.pipelining
            and len(writers) < _MAX_WRITER_COUNT
            and all(each.execution and each.execution.vote_type is VoteType.YES for each in writers)
        )

    def start_trials(self) -> None:
        for claimed in list(self.active):
            self._start_next_trial(claimed)

    def _start_next_trial(self, claimed: ClaimedRange) -> None:
        """A batch alternates with the other claims, of which the oldest goes first, as at every owner."""
        if claimed.running is not None and _needs_trial(claimed.running):
            return
        claimed.lock_waiters = [
            each
            for each in (*claimed.lock_waiters, *(each for each in claimed.trial_queue if each.awaited_locks))
            if each.phase is Phase.EVALUATING and not each.is_queued and each not in claimed.writers
        ]
        queue = claimed.trial_queue = list(filter(_needs_trial, claimed.trial_queue))
        claimed.running = None
        if not queue:
            del self.active[claimed]
            return
        first = min(queue, key=lambda each: (not each.cascade.transferred_changes, each.rank))
        if not self._is_stalled(claimed) and any(each.rank < first.rank for each in claimed.lock_waiters):
            return  # Its locks would queue behind that attempt, and its trial would then run again.
        # Waiting here for a younger writer would escape wound-wait.
        if self.may_start_trial(claimed) or (
            not claimed.job_count
            and any(first.rank < each.rank and not each.is_decided for each in claimed.writers)
        ):
            claimed.running = first
            self._runner.resume_evaluation(first)

    def _transfer_write(self, claimed: ClaimedRange, participation: ParticipantState, is_claim: bool) -> bool:
        """Return whether `participation` has entered the queue, or has failed so that its writes can."""
        cascade = participation.cascade
        has_one_input = cascade.input_count == 1 and not (cascade.pending_deltas or cascade.is_packed)
        if participation.transferable_delta is None or not has_one_input:
            return False
        if participation.awaited_locks is not None:
            self._locks.cancel_wait(participation)
        participation.is_queued = True
        if participation.header.batch is None:
            self.queue_write(claimed, participation, is_claim)
        else:
            self._attempts.fail_attempt(participation, Failure())  # Its origin retries each write alone.
        return True

    def _is_stalled(self, claimed: ClaimedRange) -> bool:
        return self._clock.tick - claimed.progress_tick - self._clock.slack_ticks >= STALL_TICKS

    def _is_contended(self, claimed: ClaimedRange) -> bool:
        undecided_count = sum(not each.is_decided for each in claimed.writers) + len(claimed.trial_queue)
        return claimed in self.queued or undecided_count >= _MIN_CONTENDED_COUNT

    def _add_range(self, key: LockKey) -> ClaimedRange:
        if key not in self.ranges:
            self.ranges[key] = ClaimedRange(key, self._clock.tick)
        return self.ranges[key]

    def _prune_writers(self, claimed: ClaimedRange) -> list[ParticipantState]:
        if not all(each.held_locks for each in claimed.writers):
            claimed.writers = [each for each in claimed.writers if each.held_locks]
            claimed.progress_tick = self._clock.tick
        return claimed.writers

    def _remove_idle_ranges(self) -> None:
        for key, claimed in list(self.ranges.items()):
            is_used = self._prune_writers(claimed) or claimed.trial_queue or claimed in self.queued
            if not is_used and self._clock.tick - claimed.progress_tick > _IDLE_TICKS:
                del self.ranges[key]
