"""The owner of a contended range runs the waiting writes of all origins as the steps of its own attempts.

A write arrives as the first delta of its origin's attempt. That attempt gets no yes vote here: it stays open
as a ticket until a batch commits the write, or until a vote to abort returns the write or its refusal.

The first refusal aborts a batch and the later ones. The retry runs that step as a probe, so that its refusal
has a position in the serial order, and gives its rows to a substitute. The other steps thus keep the rows
that their members have accepted (model/range_batches.pml, journal/range-batches.md).
"""

import math
from collections import deque
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, islice, takewhile
from random import Random

from dejima.engine.amendments.versions import EARLY_ROUND
from dejima.model.transactions import Refusal, Status
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.coordinator_state import (
    AbortReason,
    BatchPolicy,
    Conflict,
    CoordinatorPhase,
    CoordinatorState,
    Failed,
    Interrupted,
    StepsRefused,
    StepsUnsettled,
)
from dejima.protocol.attempts.participant_state import Failure, ParticipantState, Phase, StepCacheEntry
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.contention.ranges import STALL_TICKS, ClaimedRange, ClaimedRanges
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Batch, Delta, Finished, Progress, VoteType
from dejima.protocol.outbox import Outbox
from dejima.protocol.refusals import RULE_CODES, create_transfer_refusal
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.retries import BATCH_DEPENDENT_CODES

MAX_BATCH_SIZE = 32
_USUAL_COLLECTING_COUNT = 2
"""A further small batch would only wait for the proposals of the others."""
_MAX_COLLECTING_COUNT = 4
"""With full batches and retries."""
_MIN_OVERLOAD_COUNT = 3 * MAX_BATCH_SIZE
"""A shorter queue is late because a member is slow, and empties with the next batches."""
_BATCH_INTERVAL_SECONDS = 0.008
"""While a batch collects votes. Each batch is proposed a round of the witnesses after the one before it."""
_MAX_SUBSTITUTION_COUNT = 4
"""After this many refused batches in a row, all steps behind the first refused one become probes."""
_MAX_ABORT_COUNT = 4
"""A write whose batches abort this often for other reasons than a refusal returns to its origin."""
_STEP_INDEX_RANGE = range(1, 2**31)
"""Consecutive indexes would tell an origin how many writes the others have in a batch."""


@dataclass(slots=True, eq=False)
class _Write:
    ticket: ParticipantState
    """The origin's attempt at this peer."""
    delta: Delta
    is_claim: bool
    """Otherwise it changes the rows at the head of the range, as a cancellation does."""
    is_probe: bool = False
    needs_substitute: bool = False
    refused_number: int = 0
    """Until its retry starts, the number of its batch that a refusal has aborted."""
    refused_batch_count: int = 0
    """Since one of its batches last committed."""
    was_probe: bool = False
    """All members have accepted it as a probe, so its refusal may have been provisional."""
    abort_count: int = 0
    cache_entry: StepCacheEntry = field(default_factory=StepCacheEntry)

    def is_open(self) -> bool:
        return self.ticket.phase is Phase.EVALUATING


@dataclass(eq=False)
class RangeScheduler:
    """Has a `RangeQueue` for each contended range, and what they share."""

    membership_view: MembershipView
    clock: Clock
    outbox: Outbox
    random: Random
    order: TimestampOrder
    ranges: ClaimedRanges
    attempts: AttemptTable
    coordinator: Coordinator
    delivery: Delivery

    def __post_init__(self) -> None:
        self.queues: dict[ClaimedRange, RangeQueue] = {}
        self._alarm = self.clock.create_alarm()
        self.ranges.queue_write = self._queue_write
        self.clock.add_timer(self._handle_tick)

    def start_batches(self) -> None:
        self._alarm.time = math.inf
        for claimed, queue in list(self.queues.items()):
            queue.abort_batch_early()
            if queue.waiting:
                self._alarm.time = min(self._alarm.time, queue.start_batch())
            elif not queue.batches:
                del self.queues[claimed], self.ranges.queued[claimed]

    def _queue_write(self, claimed: ClaimedRange, ticket: ParticipantState, is_claim: bool) -> None:
        assert ticket.transferable_delta is not None
        self.get_queue(claimed).waiting.append(_Write(ticket, ticket.transferable_delta, is_claim))
        self.outbox.counters["transferred_writes"] += 1
        ticket.trace = None  # Its end is no abort.

    def get_queue(self, claimed: ClaimedRange) -> "RangeQueue":
        if claimed not in self.queues:
            self.queues[claimed], self.ranges.queued[claimed] = RangeQueue(self, claimed), None
        return self.queues[claimed]

    def _handle_tick(self) -> None:
        for queue in self.queues.values():
            queue.handle_tick()

    def refuse_write(self, write: _Write, refusal: Refusal | None = None) -> None:
        """Without `refusal`, the origin runs the write again in an attempt that it keeps."""
        if refusal is None or refusal.code in BATCH_DEPENDENT_CODES:
            refusal = create_transfer_refusal(self.membership_view.name)
        self.attempts.fail_attempt(write.ticket, Failure(refusal))


class RangeQueue(BatchPolicy):
    def __init__(self, scheduler: RangeScheduler, claimed: ClaimedRange) -> None:
        self._scheduler = scheduler
        self._range = claimed
        self.waiting: deque[_Write] = deque()
        self.batches: dict[CoordinatorState, dict[int, _Write]] = {}
        """The undecided ones in execution order, each with its writes by step index."""
        self._next_start_time = 0.0
        self._report_tick = scheduler.clock.tick
        """When the last batch committed, or the origins were last told that none does."""

    def start_batch(self) -> float:
        """Start the next batch if it is due. Return when to call this again, apart from other events."""
        scheduler, now = self._scheduler, self._scheduler.clock.now
        phases = [attempt.phase for attempt in self.batches]
        if CoordinatorPhase.PRIVATE in phases or not scheduler.ranges.may_start_trial(self._range):
            return math.inf
        if collecting_count := phases.count(CoordinatorPhase.COLLECTING):
            is_urgent = len(self.waiting) >= MAX_BATCH_SIZE or self.waiting[0].refused_number
            if collecting_count >= (_MAX_COLLECTING_COUNT if is_urgent else _USUAL_COLLECTING_COUNT):
                return math.inf
            if now < self._next_start_time and not is_urgent:
                return self._next_start_time
        if writes := self._take_writes():
            self._next_start_time = now + _BATCH_INTERVAL_SECONDS
            self._start_attempt(writes)
        return math.inf

    def handle_tick(self) -> None:
        scheduler, clock = self._scheduler, self._scheduler.clock
        limit_ms = scheduler.membership_view.alliance.settings.max_queue_delay_ms
        late_time = clock.now - limit_ms / 1000
        # The refusal of a write that has had a trial would change the rows of the later ones.
        new_writes = (each for each in self.waiting if not (each.refused_number or each.cache_entry.cached))
        for write in list(islice(new_writes, max(0, len(self.waiting) - _MIN_OVERLOAD_COUNT))):
            if max(write.ticket.start_time, clock.get_backlog_end_time()) >= late_time:
                break
            message = f"the write could not start within max_queue_delay_ms={limit_ms}"
            refusal = Refusal(Status.OVERLOADED, "queue_timeout", message, scheduler.membership_view.name)
            self.waiting.remove(write)
            scheduler.refuse_write(write, refusal)
        if clock.tick - self._report_tick >= STALL_TICKS + clock.slack_ticks:
            self._report_tick = clock.tick
            for write in chain(self.waiting, *(writes.values() for writes in self.batches.values())):
                coordinator, number = write.ticket.attempt_id
                scheduler.outbox.send(coordinator, Progress(number, is_queued=True, is_stalled=True))
        for attempt, writes in self.batches.items():
            # A ticket ends here once its origin is suspected, long before that origin is unreachable.
            if attempt.phase is CoordinatorPhase.COLLECTING and any(
                not write.is_open()
                and attempt.participation.cascade.is_step_shared(index)
                and write.delta.header.coordinator not in attempt.votes
                for index, write in writes.items()
            ):
                return scheduler.coordinator.abort_attempt(attempt, Interrupted())

    def abort_batch_early(self) -> None:
        """Abort the first batch that is refused or deadlocked, without awaiting its other votes."""
        scheduler, has_blocked_predecessor = self._scheduler, False
        for attempt in self.batches:
            if attempt.phase is not CoordinatorPhase.COLLECTING:
                continue
            if attempt.is_wounded and has_blocked_predecessor:  # It has overtaken that one at a member.
                scheduler.outbox.counters["wounded_attempts"] += 1
                return scheduler.coordinator.abort_attempt(attempt, Conflict())
            if refusals := self._find_early_refusals(attempt):
                return scheduler.coordinator.abort_attempt(attempt, StepsRefused(refusals))
            has_blocked_predecessor |= VoteType.BLOCKED in attempt.non_yes_votes.values()

    def _find_early_refusals(self, attempt: CoordinatorState) -> dict[int, Refusal]:
        """These are provisional. They only select the probes, whose refusals a commit makes final."""
        if set(attempt.non_yes_votes.values()) != {VoteType.NO}:
            return {}
        writes, cascade = self.batches[attempt], attempt.participation.cascade
        refusals = {
            index: refusal
            for index, refusal in attempt.collect_refusals().items()
            if index in writes and not writes[index].is_probe and cascade.is_step_shared(index)
        }
        are_rules = all(each.code in RULE_CODES for each in refusals.values())
        return refusals if are_rules and not any(writes[index].was_probe for index in refusals) else {}

    def handle_local_commit(self, attempt: CoordinatorState) -> None:
        """This peer has refused every step."""
        assert attempt.participation.execution is not None
        for index, write in self.batches.pop(attempt).items():
            refusal = attempt.participation.execution.refusals.get(index)
            self._scheduler.refuse_write(write, refusal if write.delta.is_only_delta else None)

    def handle_commit(self, attempt: CoordinatorState) -> None:
        scheduler, participation = self._scheduler, attempt.participation
        number, refusals = participation.header.number, attempt.collect_refusals()
        self._report_tick = scheduler.clock.tick
        steps_by_origin: dict[str, list[int]] = {}
        for index, write in reversed(self.batches.pop(attempt).items()):
            if (refusal := refusals.get(index)) is not None:
                # Otherwise the input of another path, which never ran, might have made the step acceptable.
                is_final = write.delta.is_only_delta or participation.cascade.is_step_shared(index)
                refuse_write = partial(scheduler.refuse_write, write, refusal if is_final else None)
                scheduler.delivery.wait_for_applies(
                    number, (scheduler.membership_view.name, refusal.peer), refuse_write
                )
            elif write.is_probe:
                write.is_probe, write.was_probe, write.refused_batch_count = False, True, 0
                self.waiting.appendleft(write)
            else:
                steps_by_origin.setdefault(write.delta.header.coordinator, []).append(index)
                if not write.ticket.is_decided:
                    scheduler.attempts.discard_attempt(write.ticket)
        committed = scheduler.delivery.unconfirmed[number]
        committed.on_confirm = partial(self._acknowledge_steps, attempt, steps_by_origin, committed.origins)
        committed.select_replies = lambda origin: attempt.select_replies(steps_by_origin.get(origin, ()))

    def handle_abort(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        later = list(takewhile(lambda other: other is not attempt, reversed(self.batches)))
        writes = self.batches.pop(attempt)
        for other in later:
            if other.phase is not CoordinatorPhase.PROPOSED:
                self.waiting.extendleft(reversed(self.batches[other].values()))
                self.batches[other] = {}
                self._scheduler.coordinator.abort_attempt(other, Interrupted())
        match reason:
            case StepsRefused(refusals):
                self._select_probes(writes, refusals, attempt.participation)
            case StepsUnsettled(steps):
                for index in sorted(writes.keys() & steps):
                    self._scheduler.refuse_write(writes[index])
            case Conflict() | Interrupted(is_vote_timeout=False):
                for write in writes.values():
                    write.abort_count += not self.batches
                    if write.abort_count >= _MAX_ABORT_COUNT:
                        self._scheduler.refuse_write(write)
            case _:
                failed_steps = self._find_failed_steps(attempt, reason) if isinstance(reason, Failed) else ()
                for index in sorted(writes.keys() & failed_steps or writes):
                    self._scheduler.refuse_write(writes[index])
        self.waiting.extendleft(reversed(writes.values()))

    def _find_failed_steps(self, attempt: CoordinatorState, reason: Failed) -> Collection[int]:
        """Return the steps that are known to need the member of `reason`."""
        membership_view, member = self._scheduler.membership_view, reason.refusal.peer
        groups = {name for name, group in membership_view.alliance.groups.items() if member in group.members}
        sent = (entry for output in attempt.participation.cascade.outputs for entry in output.groups.items())
        return reason.steps or {index for group, steps in sent if group in groups for index in steps}

    def _select_probes(
        self, writes: dict[int, _Write], refusals: dict[int, Refusal], batch: ParticipantState
    ) -> None:
        refused_batch_count = max((write.refused_batch_count for write in writes.values()), default=0)
        may_substitute = refused_batch_count < _MAX_SUBSTITUTION_COUNT
        self._scheduler.outbox.counters["refused_range_batches"] += 1
        is_past_refusal = False
        for index, write in writes.items():
            refusal, write.refused_number = refusals.get(index), batch.header.number
            write.refused_batch_count += 1
            if refusal is not None and refusal.code in BATCH_DEPENDENT_CODES:
                self._scheduler.refuse_write(write)
            elif refusal is not None and not write.is_probe and batch.cascade.is_step_shared(index):
                write.is_probe = is_past_refusal = True
                write.needs_substitute = may_substitute and write.is_claim
            elif is_past_refusal and not may_substitute:
                write.is_probe = True

    def _take_writes(self) -> list[_Write]:
        waiting = self.waiting
        writes: list[_Write] = []
        while waiting and (waiting[0].refused_number or not waiting[0].is_open()):
            if writes and waiting[0].refused_number not in (0, writes[0].refused_number):
                break
            if (write := waiting.popleft()).is_open():
                writes.append(write)
        if writes:
            return self._add_substitutes(deque(writes))
        while waiting and len(writes) < MAX_BATCH_SIZE and not waiting[0].refused_number:
            if writes and writes[0].cache_entry.cached and writes[-1].is_claim and not waiting[0].is_claim:
                break  # The claims of an aborted batch would take other rows.
            if (write := waiting.popleft()).is_open():
                writes.append(write)
        # The claims then take the rows that the others return, which later batches need not replay. A change
        # that is withheld behind such a claim would also leave the batch unsettled.
        return sorted(writes, key=lambda write: write.is_claim)

    def _add_substitutes(self, retried: deque[_Write]) -> list[_Write]:
        """Put a waiting claim, or else the last retried one, behind each new probe."""
        writes = []
        while retried:
            writes.append(write := retried.popleft())
            needs_substitute, write.needs_substitute, write.refused_number = write.needs_substitute, False, 0
            if not (needs_substitute and (retried or (self.waiting and self.waiting[0].cache_entry.cached))):
                continue  # No later claim has a row that it could lose.
            if (substitute := self._find_substitute()) is not None:
                self.waiting.remove(substitute)
            elif retried and _may_substitute(retried[-1]):
                substitute = retried.pop()
            else:
                continue
            substitute.cache_entry.cached = None  # After an invalid result, all later steps would run again.
            retried.appendleft(substitute)
        return writes

    def _find_substitute(self) -> _Write | None:
        """Return the oldest claim without a row, or else the last one, so that the others keep their rows."""
        substitute = None
        for substitute in filter(_may_substitute, self.waiting):
            if substitute.cache_entry.cached is None:
                break
        return substitute

    def _start_attempt(self, writes: list[_Write]) -> None:
        scheduler = self._scheduler
        head = _list_head_writes(writes)
        if not all(write.cache_entry.cached for write in head):
            for write in head:  # A trial that only skips the rows of the others would miss a returned one.
                write.cache_entry.cached = None
        steps = dict(
            zip(sorted(scheduler.random.sample(_STEP_INDEX_RANGE, len(writes))), writes, strict=True)
        )
        batch = Batch(
            "",
            False,
            frozenset(index for index, write in steps.items() if write.is_probe),
            {
                index: (each.delta.header.number, (each.delta.header.coordinator,))
                for index, each in steps.items()
            },
            is_transferred=True,
        )
        # A new batch is younger than those that it follows. After an abort, its writes keep their age.
        ages = [write.delta.header.priority for write in writes if write.abort_count]
        attempt = scheduler.coordinator.start_attempt(
            [], min([scheduler.order.create_timestamp(), *ages]), self, batch
        )
        participation, cascade = attempt.participation, attempt.participation.cascade
        participation.range_key, self.batches[attempt] = self._range.key, steps
        participation.step_cache_entries = [write.cache_entry for write in writes]
        cascade.transferred_changes = {
            index: (write.delta.group, write.delta.steps[0]) for index, write in steps.items()
        }
        cascade.sole_steps = {index for index, write in steps.items() if write.delta.is_only_delta}
        for index, write in steps.items():
            if write.delta.key_digests:
                cascade.key_digests[index] = write.delta.header.coordinator, write.delta.key_digests[0]
            if write.delta.amendable_steps:
                cascade.granted_rounds[index] = EARLY_ROUND
        scheduler.outbox.counters["range_batches"] += 1

    def _acknowledge_steps(
        self,
        attempt: CoordinatorState,
        steps_by_origin: dict[str, list[int]],
        uninformed_origins: list[str],
        unconfirmed: Collection[str],
    ) -> None:
        """Tell each origin of the writes whose own participants have all applied the batch."""
        number = attempt.participation.header.number
        open_steps = {index for peer in unconfirmed for index in attempt.votes[peer].steps}
        for origin, steps in list(steps_by_origin.items()):
            if open_steps.isdisjoint(steps):
                del steps_by_origin[origin]
                uninformed_origins.remove(origin)
                self._scheduler.outbox.send(origin, Finished(number, (), attempt.select_replies(steps)))
            elif complete_steps := _exclude(steps, open_steps):
                steps_by_origin[origin] = list(_exclude(steps, complete_steps))
                self._scheduler.outbox.send(
                    origin, Finished(number, complete_steps, attempt.select_replies(complete_steps))
                )


def _list_head_writes(writes: list[_Write]) -> list[_Write]:
    """Return the writes at the start of a batch that return rows, and the claims that take those rows."""
    row_count = 0
    for index, write in enumerate(writes):
        if write.is_claim and not row_count:
            return writes[:index]
        if not write.is_probe:
            row_count += -1 if write.is_claim else 1
    return writes


def _may_substitute(write: _Write) -> bool:
    return write.is_claim and not write.is_probe and write.is_open()


def _exclude(steps: Iterable[int], excluded: Collection[int]) -> tuple[int, ...]:
    return tuple(index for index in steps if index not in excluded)
