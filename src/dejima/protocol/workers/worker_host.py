"""One generation of a worker: the attempts that it evaluates between a `Start` and a `Stop`."""

from collections.abc import Callable
from random import Random
from typing import Any

from dejima.engine.jobs import LockEstimator
from dejima.protocol.attempt_host import AttemptHost
from dejima.protocol.attempts.coordinator_state import Interrupted
from dejima.protocol.attempts.participant_state import Failure, ParticipantState
from dejima.protocol.attempts.transfer import DeltaTransfer
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.witness_messages import CommitRecord, IncarnationVector, WatchReply
from dejima.protocol.identifiers import PRIVATE_BIT, AttemptId
from dejima.protocol.interface import Effects, MessageHandlers, ProtocolViolationError
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Batch, Delta
from dejima.protocol.recent import RecentMap
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.workers import channel_messages as channel
from dejima.protocol.workers import slots
from dejima.protocol.workers.health import WorkerAbsences, WorkerDetector, WorkerLinks
from dejima.protocol.workers.proxies import WorkerBoot, WorkerDelivery, WorkerProposer
from dejima.protocol.workers.worker_attempts import WorkerAttempt, WorkerAttemptTable

_PRIVATE_RANGE_SHIFT = 32


class WorkerHost(AttemptHost):
    _attempts: WorkerAttemptTable
    _consensus: WorkerProposer
    _links: WorkerLinks
    _detector: WorkerDetector
    _absences: WorkerAbsences

    def __init__(
        self,
        start: channel.Start,
        position: int,
        estimator: LockEstimator,
        random: Random,
        now: float,
        requests: list[channel.Request],
    ) -> None:
        """The caller sends what this object appends to `requests`."""
        membership_view, clock = MembershipView(start.name, start.alliance), Clock(now)
        membership_view.protocol_level = start.protocol_level
        membership_view.listed_peers = dict.fromkeys(start.listed_peers, "").keys()
        self._requests = requests
        super().__init__(membership_view, clock, estimator, start.groups, start.suspended_members, position)
        outbox, detector, groups = self._outbox, self._detector, self._groups
        self.slot_mask = 0
        self._next_expedite_time = 0.0
        self._forwarded: RecentMap[AttemptId, bool] = RecentMap(4096)
        """The attempts that the sequencer assigns, because it has got one of their deltas."""
        self._fencing = boot = WorkerBoot(start.boot, set(start.alliance.witness_sets))
        self._consensus = WorkerProposer(self._send_proposal)
        self._order = TimestampOrder(membership_view, clock, outbox, 0)
        self._attempts = attempts = WorkerAttemptTable(
            membership_view, clock, outbox, self._locks, self._runner, boot, requests
        )
        self._delivery = WorkerDelivery(membership_view, clock, outbox, self._order, attempts, requests)
        self._absences = WorkerAbsences(membership_view, outbox, detector, groups, attempts, requests)
        self._absences.has_table_readers = estimator.reads_absent_members()
        self._transfer = DeltaTransfer(clock, outbox, random, detector, groups, attempts)
        self._assemble_roles(random, attempts, {}, None, attempts)
        self._participant.add_transferred_steps = self._add_transferred_steps
        self._coordinator.private_count = PRIVATE_BIT // 2 + (start.worker_index << _PRIVATE_RANGE_SHIFT)
        self._backlog.process_index = start.worker_index
        self._handlers: MessageHandlers = {
            **self._create_attempt_handlers(),
            WatchReply: self._coordinator.handle_watch_reply,
            IncarnationVector: self._view.handle_stamp,
        }
        self._notice_handlers: dict[type, Callable[[Any], None]] = {
            channel.Forwarded: lambda notice: self._dispatch_message(notice.sender, notice.message),
            channel.Slots: self._handle_slots,
            channel.Assigned: self._handle_assigned,
            channel.Verdict: attempts.handle_verdict,
            channel.Woken: attempts.handle_woken,
            channel.Pinned: attempts.handle_pinned,
            channel.Durable: attempts.handle_durable,
            channel.Committed: self._handle_committed,
            channel.Applied: attempts.handle_applied,
            channel.Ended: self._handle_ended,
            channel.Redirect: self._handle_redirect,
            channel.FailedOver: lambda notice: self._handle_failover(notice.node),
            channel.Health: self._handle_health,
        }

    def _create_monitors(self) -> tuple[WorkerLinks, WorkerDetector]:
        links = WorkerLinks(self._membership_view, self._clock, self._outbox, self._requests)
        return links, WorkerDetector(self._membership_view, self._clock, self._outbox, links, self._requests)

    def set_time(self, now: float) -> None:
        if now != self._clock.wall_time:
            self._clock.set_time(now)

    def observe_sequencer(self, batch: channel.NoticeBatch) -> None:
        self._history.position = batch.position  # It has no lock sets, so it finds no trial stale.
        self._order.observe_clock(batch.clock)
        self._clock.set_typical_seconds(batch.typical_seconds)
        self._participant.is_sequencer_busy = batch.is_busy

    def handle_notice(self, notice: channel.Notice) -> None:
        self._notice_handlers[type(notice)](notice)

    def handle_message(self, sender: str, message: Any) -> None:
        """Handle a message that has not passed the sequencer, or else forward it."""
        message_type, participations = type(message), self._attempts.participations
        if message_type is Delta:
            attempt_id = (message.header.coordinator, message.header.number)
            if attempt_id in participations or self._may_begin(sender, attempt_id, message):
                return self._handle_delta(sender, message, 0)
            self._forwarded.put(attempt_id, True)
        elif (message_type in slots.PARTICIPANT_MESSAGES and (sender, message.number) in participations) or (
            message_type in slots.COORDINATOR_MESSAGES
            and (self._membership_view.name, message.number) in participations
        ):
            return self._handlers[message_type](sender, message)
        self._requests.append(channel.Forwarded(sender, message))

    def forward_unvalidated(self) -> None:
        """Let another process begin the attempts of which the sequencer may not know."""
        for attempt in self._attempts.by_handle.values():
            if not attempt.is_validated:
                self._forward_deltas(attempt)

    def poll(self) -> Effects:
        self._run_until_idle()
        if self._clock.run_timers():
            self._run_until_idle()
        self._runner.submit_trials()
        return self._outbox.take_effects()

    def create_batch(self, generation: int, requests: list[channel.Request]) -> channel.RequestBatch:
        batch = channel.RequestBatch(
            generation, self._order.read_clock(), requests, dict(self._outbox.counters)
        )
        self._outbox.counters.clear()
        return batch

    def get_deadline(self) -> float:
        return self._clock.compute_deadline()

    def _run_until_idle(self) -> None:
        loopback, locks, voters = self._outbox.loopback, self._locks, self._attempts.pending_voters
        while True:
            while loopback:
                self.handle_message(self._membership_view.name, loopback.popleft())
            if locks.woken or locks.blocked:
                self._expedite_outcomes()
                self._handle_lock_events()
            self._attempts.handover_count = 0
            self._advance_attempts()
            if voters:
                self._send_votes()
            if not (loopback or voters or locks.woken or locks.blocked):
                return

    def _expedite_outcomes(self) -> None:
        """Waits end, and successors vote, upon the notices of commits."""
        if self._locks.blocked and self._clock.now >= self._next_expedite_time:
            self._next_expedite_time = self._clock.now + channel.EXPEDITE_SECONDS / 2
            self._requests.append(channel.Expedite())

    def _may_begin(self, sender: str, attempt_id: AttemptId, delta: Delta) -> bool:
        """The sequencer has the last word: this only saves it the delta."""
        return (
            self.slot_mask != 0
            and not (attempt_id in self._forwarded or attempt_id in self._attempts.finished)
            and not slots.needs_main_process(delta.header, self._membership_view.name)
            and sender not in self._detector.unreachable  # The sequencer must learn of its return.
            and self._groups.get_common_group(delta.group, sender).accepts_delta(delta)
            and bool(self.slot_mask >> slots.select_evaluation_slot(delta, self._estimator) & 1)
        )

    def _handle_delta(self, sender: str, delta: Delta, handover_count: int) -> None:
        self._attempts.handover_count = handover_count
        self._participant.handle_delta(sender, delta)
        attempt = self._attempts.participations.get((delta.header.coordinator, delta.header.number))
        if type(attempt) is WorkerAttempt and not attempt.is_validated:
            attempt.deltas.append((sender, delta))

    def _add_transferred_steps(self, participation: ParticipantState, batch: Batch) -> None:
        """The main process has the tickets of this peer's own writes."""
        participation.merge_batch(batch)
        if slots.has_own_step(batch, self._membership_view.name):
            assert type(participation) is WorkerAttempt
            self._requests.append(channel.Return(participation.handle))
            self._runner.cancel_evaluation(participation)
            if participation.is_validated:
                self._attempts.fail_attempt(participation, Failure())

    def _handle_slots(self, notice: channel.Slots) -> None:
        if notice.slot_mask & ~self.slot_mask:
            self._backlog.handle_new_slots()
        self.slot_mask = notice.slot_mask

    def _handle_assigned(self, notice: channel.Assigned) -> None:
        if notice.range_key:
            header = notice.delta.header
            self._ranges.head_writes.put((header.coordinator, header.number), notice.range_key)
        try:
            self._handle_delta(notice.sender, notice.delta, notice.handover_count)
        except ProtocolViolationError:
            self._outbox.counters["dropped_messages"] += 1

    def _dispatch_message(self, sender: str, message: Any) -> None:
        """Another process has the connection of `sender`, so a violation cannot close it."""
        try:
            self._handlers[type(message)](sender, message)
        except ProtocolViolationError:
            self._outbox.counters["dropped_messages"] += 1

    def _send_proposal(self, attempt_id: AttemptId, record: CommitRecord) -> None:
        attempt = self._attempts.participations[attempt_id]
        assert type(attempt) is WorkerAttempt
        self._requests.append(channel.Propose(attempt.handle, record))

    def _handle_committed(self, notice: channel.Committed) -> None:
        if (attempt := self._attempts.by_handle.get(notice.handle)) is None:
            return
        if attempt.attempt_id in self._consensus.instances:
            self._consensus.finish_instance(attempt.attempt_id, notice.timestamp)
        else:
            self._attempts.commit_revision(attempt, notice.timestamp, notice.revision)

    def _handle_ended(self, notice: channel.Ended | channel.Redirect) -> None:
        if (attempt := self._attempts.by_handle.pop(notice.handle, None)) is None:
            return
        coordinator, number = attempt.attempt_id
        if attempt.attempt_id in self._consensus.instances:
            self._consensus.finish_instance(attempt.attempt_id, None)
        elif coordinator == self._membership_view.name:
            self._coordinator.abort_attempt(self._coordinator.collecting[number], Interrupted())
        else:
            self._attempts.discard_attempt(attempt)

    def _handle_redirect(self, notice: channel.Redirect) -> None:
        if (attempt := self._attempts.by_handle.get(notice.handle)) is not None:
            self._handle_ended(notice)
            self._attempts.finished.remove(attempt.attempt_id)  # The sequencer may assign it again.
            self._forwarded.put(attempt.attempt_id, True)
            self._forward_deltas(attempt)

    def _forward_deltas(self, attempt: WorkerAttempt) -> None:
        self._requests.extend(channel.Forwarded(sender, delta) for sender, delta in attempt.deltas)

    def _handle_health(self, health: channel.Health) -> None:
        self._links.set_health(health)
        self._detector.set_health(health)
        self._absences.set_health(health)
