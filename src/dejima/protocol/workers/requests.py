"""Serves the requests of workers with the main process's locks, history, log and consensus."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

from dejima.model.changes import LockKey, LockSet
from dejima.protocol.attempts.logged_table import LoggedAttemptTable
from dejima.protocol.attempts.participant_state import Failure, Revision
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.logged_delivery import LoggedDelivery
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.contention.ranges import changes_span, find_claim_span, merge_spans
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.links import LinkMonitor
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Delta, Floor, FloorRequest, Header
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import Prepared
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait
from dejima.protocol.workers import channel_messages as channel
from dejima.protocol.workers.channel_messages import Validity
from dejima.protocol.workers.remote_attempts import RemoteAttempt, WorkerLink
from dejima.protocol.workers.routing import ASSIGNED_HANDOVER_COUNT, AttemptRouter
from dejima.protocol.workers.slots import (
    ADDRESSED_SLOTS,
    compute_number_slot,
    compute_range_slot,
    create_attempt_number,
)

_MOVED_HANDOVER_COUNT = ASSIGNED_HANDOVER_COUNT + 1
"""An attempt moves at most once to the process of a lock's holder."""
_HEAD_SECONDS = 0.2
"""A range without a batch for this long has no queue."""


class _RangeHead(NamedTuple):
    """What the batches of a contended range have claimed."""

    link: WorkerLink
    span: LockKey
    expiry_time: float


@dataclass(eq=False)
class RequestServer:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _links: LinkMonitor
    _fencing: Fencing
    _consensus: Consensus
    _locks: LockTable
    _history: CommitHistory
    _runner: TrialRunner
    _attempts: LoggedAttemptTable
    _delivery: LoggedDelivery
    _router: AttemptRouter
    _needs_all_trials: Callable[[], bool]

    def __post_init__(self) -> None:
        self._heads: dict[LockKey, _RangeHead] = {}
        self._attempt_handlers: dict[type, Callable[[WorkerLink, RemoteAttempt, Any], None]] = {
            channel.Lock: self._handle_lock,
            channel.Prepare: self._handle_prepare,
            channel.RaiseBound: lambda _, attempt, request: self._attempts.raise_bound(
                attempt, request.timestamp
            ),
            channel.Propose: self._handle_proposal,
            channel.Discard: self._handle_discard,
            channel.Return: lambda _, attempt, request: self._recall_attempt(attempt),
            channel.Pin: self._handle_pin,
        }

    def handle_request(self, link: WorkerLink, request: Any) -> None:
        """A request that has crossed the notice of its attempt's decision or end gets no reply."""
        if type(request) is channel.Open:
            self._handle_open(link, request)
        elif type(request) is channel.Unpin:
            self._release_latches(link, request.handle)
        elif type(request) is channel.Expedite:
            link.expedite_notices(self._clock.now)
        elif (attempt := link.attempts.get(request.handle)) is not None and not attempt.is_decided:
            self._attempt_handlers[type(request)](link, attempt, request)

    def handle_large_delta(self, sender: str, delta: Delta) -> None:
        """Evaluate the attempt of a delta that came in chunks in this process."""
        attempt_id = (delta.header.coordinator, delta.header.number)
        attempt = self._attempts.participations.get(attempt_id)
        if type(attempt) is RemoteAttempt and attempt.link is not None and not attempt.is_decided:
            self._recall_attempt(attempt)
        self._router.retain_write(delta.header)
        self._router.route_delta(sender, delta)

    def handle_floor_request(
        self, route_request: Callable[[str, FloorRequest], None], sender: str, request: FloorRequest
    ) -> None:
        """Answer this peer's own order at once, so that a slow worker delays no other commit here."""
        name = self._membership_view.name
        attempt = self._attempts.participations.get((name, request.number))
        if sender != name or type(attempt) is not RemoteAttempt:
            return route_request(sender, request)
        if not (attempt.is_decided or attempt.attempt_id in self._consensus.instances):
            attempt.floor = max(attempt.floor, request.timestamp)
        self._outbox.send(name, Floor(request.number, attempt.floor))

    def close_link(self, link: WorkerLink, *, has_failed: bool) -> None:
        """Take over the attempts of a worker, which may still run. `has_failed` may be due to one of them."""
        link.is_open = False
        for attempt in list(link.attempts.values()):
            if has_failed:
                self._router.retain_write(attempt.header)
            if has_failed or not self._may_move(attempt):
                self._adopt_attempt(attempt, None)
            else:
                self._move_attempt(attempt, None)
        for header in link.unopened_headers.values() if has_failed else ():
            self._abort_unopened(link, header)
        for handle in list(link.pinned_latches):
            self._release_latches(link, handle)
        links = self._router.confirming_links
        self._router.confirming_links = {number: each for number, each in links.items() if each is not link}

    # Ownership.

    def _handle_open(self, link: WorkerLink, request: channel.Open) -> None:
        header = request.header
        attempt_id = (header.coordinator, header.number)
        link.unopened_headers.pop(attempt_id, None)
        if attempt_id in self._attempts.participations:
            link.send_notice(channel.Redirect(request.handle))
        elif header.coordinator == self._membership_view.name or (
            self._router.may_delegate(header) and attempt_id not in self._attempts.finished
        ):
            attempt = RemoteAttempt(header, self._clock, link, request.handle, request.handover_count)
            self._attempts.add_attempt(attempt)
            self._outbox.counters["worker_attempts"] += 1
            if attempt.trace:
                attempt.trace.enter_phase("trial")
        else:
            self._router.set_target(attempt_id, None, max(request.handover_count, ASSIGNED_HANDOVER_COUNT))
            link.send_notice(channel.Redirect(request.handle))

    def _may_move(self, attempt: RemoteAttempt) -> bool:
        """Return whether the worker has all inputs of `attempt`, and has sent no result of them."""
        return not attempt.is_validated and attempt.header.coordinator != self._membership_view.name

    def _move_attempt(
        self, attempt: RemoteAttempt, target: WorkerLink | None, range_key: LockKey | None = None
    ) -> None:
        """Forget `attempt`, so that its deltas begin it again at `target`."""
        attempt.detach(channel.Redirect(attempt.handle))
        attempt.trace = None
        self._attempts.discard_attempt(attempt)
        self._attempts.finished.remove(attempt.attempt_id)
        self._router.set_target(attempt.attempt_id, target, _MOVED_HANDOVER_COUNT, range_key)
        self._outbox.counters["moved_attempts"] += 1

    def _recall_attempt(self, attempt: RemoteAttempt) -> None:
        """Have the main process evaluate `attempt`, or else the next attempt of its write."""
        self._router.retain_write(attempt.header)
        if (
            attempt.header.coordinator == self._membership_view.name
            and attempt.attempt_id in self._consensus.instances
        ):
            return  # `Ended` would tell its worker that the witnesses have chosen the abort.
        if not self._may_move(attempt):
            self._adopt_attempt(attempt, channel.Ended(attempt.handle))
        else:
            self._move_attempt(attempt, None)

    def _adopt_attempt(self, attempt: RemoteAttempt, notice: channel.Notice | None) -> None:
        """Its evaluation is lost, so only a revision for which the worker has already voted can commit."""
        attempt.detach(notice)
        if attempt.is_decided:
            return
        self._outbox.counters["adopted_attempts"] += 1
        if attempt.header.coordinator != self._membership_view.name:
            self._attempts.fail_attempt(attempt, Failure())
            if attempt.awaited_locks is not None:
                self._locks.cancel_wait(attempt)
        elif attempt.attempt_id not in self._consensus.instances:
            self._delivery.handle_sealed(attempt.attempt_id, None)  # Nobody has proposed it, or ever will.

    def _abort_unopened(self, link: WorkerLink, header: Header) -> None:
        """The deltas of the attempt are lost with the worker. A vote spares its coordinator the timeout."""
        attempt_id = (header.coordinator, header.number)
        if attempt_id not in self._attempts.participations and attempt_id not in self._attempts.finished:
            self._router.retain_write(header)
            self._attempts.add_attempt(
                attempt := RemoteAttempt(header, self._clock, link, 0, _MOVED_HANDOVER_COUNT)
            )
            self._adopt_attempt(attempt, None)

    def _handle_discard(self, link: WorkerLink, attempt: RemoteAttempt, request: channel.Discard) -> None:
        attempt.detach(None)
        if not request.is_abort:
            attempt.trace = None
        self._attempts.discard_attempt(attempt)
        if attempt.header.coordinator == self._membership_view.name:
            self._delivery.schedule_trim()

    # Trials.

    def _handle_lock(self, link: WorkerLink, attempt: RemoteAttempt, request: channel.Lock) -> None:
        """The rules are those of `TrialRunner.lock_trial`. The worker has resolved its own conflicts."""
        if self._needs_all_trials():
            return self._recall_attempt(attempt)
        key, attempt.is_claim = request.range_key, request.range_key is not None
        slot = compute_range_slot(key) if key else compute_number_slot(attempt.header.number)
        self._router.slot_table.loads[slot] += len(request.locks)
        if key and attempt.header.coordinator == self._membership_view.name:
            self._record_head(link, key, request.locks)
        elif self._heads and not key and self._move_to_range(link, attempt, request.locks):
            return
        skipped_locks = filter(None, map(link.applied_locks.get, request.skipped_handles))
        is_stale = self._history.is_stale(
            request.locks, request.snapshot_position, attempt.held_locks, skipped_locks
        )
        verdict = channel.Verdict(attempt.handle, Validity.VALID)
        if not self._locks.acquire(attempt, request.locks, link):
            if not key and self._move_to_blocker(link, attempt):
                return
            verdict.validity = Validity.BLOCKED
            self._runner.start_evaluation(attempt, self._wait_for_locks(link, attempt), is_urgent=True)
        elif is_stale:
            verdict.validity = Validity.STALE
        else:
            attempt.is_validated = True
            if attempt.trace:
                attempt.trace.enter_phase("members")
            if request.needs_number:
                verdict.number = self._publish_attempt(link, attempt)
        link.send_notice(verdict)

    def _move_to_blocker(self, link: WorkerLink, attempt: RemoteAttempt) -> bool:
        """Return whether `attempt` has left for the one process in which it can follow all that block it."""
        targets = {each.link if type(each) is RemoteAttempt else None for each in attempt.blockers} - {link}
        return len(targets) == 1 and self._move_once(attempt, targets.pop(), None)

    def _record_head(self, link: WorkerLink, key: LockKey, locks: LockSet) -> None:
        now = self._clock.now
        self._heads = {each: head for each, head in self._heads.items() if head.expiry_time > now}
        if span := find_claim_span(locks):
            span = merge_spans(span, self._heads[key].span if key in self._heads else None)
            self._heads[key] = _RangeHead(link, span, now + _HEAD_SECONDS)

    def _move_to_range(self, link: WorkerLink, attempt: RemoteAttempt, locks: LockSet) -> bool:
        """Like `ClaimedRanges.route_head_write`. A batch holds no lock during its trial."""
        for key in self._heads.keys() & locks.keys() if attempt.header.may_transfer else ():
            target, span, expiry_time = self._heads[key]
            if target is not link and expiry_time > self._clock.now and changes_span(locks, span):
                return self._move_once(attempt, target, key)
        return False

    def _move_once(
        self, attempt: RemoteAttempt, target: WorkerLink | None, range_key: LockKey | None
    ) -> bool:
        is_first = not attempt.held_locks and attempt.handover_count < _MOVED_HANDOVER_COUNT
        if may_move := is_first and self._may_move(attempt):
            self._move_attempt(attempt, target, range_key)
        return may_move

    def _wait_for_locks(self, link: WorkerLink, attempt: RemoteAttempt) -> Evaluation[None]:
        while attempt.blockers:
            yield Wait.RESUME
        link.send_notice(channel.Woken(attempt.handle))

    def _publish_attempt(self, link: WorkerLink, attempt: RemoteAttempt) -> int:
        """Return a number that leads the votes to the worker. From now on, each `Trim` retains it."""
        number = create_attempt_number(self._fencing.create_identifier, link.slot_mask & ADDRESSED_SLOTS)
        self._attempts.renumber_attempt(attempt, number)
        return number

    def _handle_pin(self, link: WorkerLink, attempt: RemoteAttempt, request: channel.Pin) -> None:
        handles, attempts = request.predecessor_handles, link.attempts
        closed_handles = [each for each in handles if each not in attempts or attempts[each].latch.is_closed]
        if not closed_handles:
            link.pinned_latches[attempt.handle] = latches = [attempts[each].latch for each in handles]
            for latch in latches:
                latch.trial_count += 1
        link.send_notice(channel.Pinned(attempt.handle, closed_handles))

    def _release_latches(self, link: WorkerLink, handle: int) -> None:
        for latch in link.pinned_latches.pop(handle, ()):
            latch.trial_count -= 1

    # Revisions and decisions.

    def _handle_prepare(self, link: WorkerLink, attempt: RemoteAttempt, request: channel.Prepare) -> None:
        draft, is_own_delay = request.draft, not (attempt.revisions or request.has_waited)
        if attempt.revisions:
            draft.min_proposal = max(draft.min_proposal, self._attempts.get_min_proposal(attempt))
        record = self._attempts.log_revision(attempt, draft)
        attempt.revisions[record.revision] = Revision(record, {})
        self._outbox.call_when_durable(self._release_vote, attempt, record, is_own_delay)

    def _release_vote(self, attempt: RemoteAttempt, record: Prepared, is_own_delay: bool) -> None:
        if is_own_delay:
            self._links.record_own_vote(self._clock.now - attempt.start_time)
        if attempt.link is not None and not self._fencing.fence_reason:
            attempt.link.send_notice(channel.Durable(attempt.handle, record.revision, record.proposal))

    def _handle_proposal(self, link: WorkerLink, attempt: RemoteAttempt, request: channel.Propose) -> None:
        if attempt.trace:
            attempt.trace.enter_phase("witnesses")
        attempt.floor = request.record.timestamp = max(attempt.floor, request.record.timestamp)
        on_decided = partial(self._handle_decided, attempt)
        self._consensus.decide_attempt(
            attempt.attempt_id, attempt.header.incarnations, request.record, on_decided
        )

    def _handle_decided(
        self, attempt: RemoteAttempt, attempt_id: AttemptId, record: CommitRecord | None
    ) -> None:
        if record is None or attempt.link is None:
            self._delivery.handle_sealed(attempt_id, record)
        else:
            self._router.confirming_links[attempt_id[1]] = attempt.link
            self._delivery.track_commit(attempt_id, record, [])
