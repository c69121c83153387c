"""The main process's side of all its workers: starts and stops them, and exchanges their batches."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec.structs import replace

from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.witness_view import WitnessView
from dejima.protocol.interface import MessageHandlers, ProtocolViolationError
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.absence import AbsenceTracker
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import FloorRequest
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.workers import channel_messages as channel
from dejima.protocol.workers.remote_attempts import NoticeOutbox, WorkerLink
from dejima.protocol.workers.requests import RequestServer
from dejima.protocol.workers.routing import AttemptRouter
from dejima.protocol.workers.slot_table import BALANCE_INTERVAL_SECONDS
from dejima.protocol.workers.slots import ADDRESSED_SLOTS, create_attempt_number


@dataclass(slots=True)
class _Worker:
    outbox: NoticeOutbox = field(default_factory=NoticeOutbox)
    link: WorkerLink | None = None
    """Set between a `Start` and a `Stop`."""
    is_draining: bool = False


@dataclass(eq=False)
class Sequencer:
    """The driver calls its public methods, and then polls the peer."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _view: WitnessView
    _fencing: Fencing
    _consensus: Consensus
    _groups: Groups
    _history: CommitHistory
    _order: TimestampOrder
    _links: LinkMonitor
    _absences: AbsenceTracker
    _participant: Participant
    _coordinator: Coordinator
    _router: AttemptRouter
    _server: RequestServer
    _is_steady: Callable[[], bool]
    """Returns whether the trials of the main process depend on nothing but what `Start` has."""
    _needs_all_trials: Callable[[], bool]
    """Returns whether workers may only finish the attempts that need no further trial."""

    def __post_init__(self) -> None:
        self.attached: dict[int, _Worker] = {}
        """By worker index."""
        self._alarm = self._clock.create_alarm()
        self._generation = 0
        self._configuration: tuple[object, ...] | None = None
        """That of the started workers, or None while none may run."""
        self._is_assigning = False
        self._balance_time = 0.0
        self._health = self._create_health()
        """As it was last sent."""
        self._uninstalled_handlers: tuple[MessageHandlers, MessageHandlers] | None = None

    def connect_peer(
        self,
        peer_handlers: MessageHandlers,
        witness_handlers: MessageHandlers,
        handle_message: Callable[[str, Any], None],
    ) -> None:
        """The first `attach_worker` changes the handlers, which `handle_message` must use."""
        self._uninstalled_handlers, self._handle_message = (peer_handlers, witness_handlers), handle_message

    @property
    def slot_mask(self) -> int:
        """One bit for each slot that has a worker."""
        return ADDRESSED_SLOTS if self._router.slot_table.owners else 0

    def attach_worker(self, index: int) -> None:
        """A new `AttemptWorker` can run trials under the rules that are in effect."""
        if (handlers := self._uninstalled_handlers) is not None:
            self._uninstalled_handlers = None
            self._router.install_routes(*handlers)
            handlers[0][FloorRequest] = partial(self._server.handle_floor_request, handlers[0][FloorRequest])
            self._coordinator.create_number = partial(
                create_attempt_number, self._fencing.create_identifier, 0
            )
            self._view.on_new_stamp = lambda *arguments: self.broadcast_notice(channel.Forwarded(*arguments))
        self._history.reader_count += 1
        self.attached[index] = worker = _Worker()
        if self._configuration is not None:
            self._start_worker(index, worker)
            self._assign_slots()

    def drain_worker(self, index: int) -> None:
        """Give the worker no further attempt."""
        self.attached[index].is_draining = True
        self._assign_slots()

    def is_idle(self, index: int) -> bool:
        """Return whether detaching the worker would abort no attempt that the sequencer knows of."""
        link = self.attached[index].link
        return link is None or not (link.attempts or link in self._router.confirming_links.values())

    def detach_worker(self, index: int) -> None:
        """Take over the worker's attempts. It may still run, but the caller passes on none of its batches."""
        self._history.reader_count -= 1
        if (link := self.attached.pop(index).link) is not None:
            self._server.close_link(link, has_failed=True)
        self._alarm.time = math.inf  # The next poll sets it for the other workers.
        self._assign_slots()

    def handle_requests(self, index: int, batch: channel.RequestBatch, now: float) -> None:
        self._clock.set_time(now)
        self.update_workers()
        link = self.attached[index].link
        is_current = link is not None and link.generation == batch.generation
        self._order.observe_clock(batch.clock)
        if batch.counters:
            self._outbox.counters.update(batch.counters)
        for request in batch.requests:
            if type(request) is channel.Forwarded:
                self._handle_forwarded(request)
            elif type(request) is channel.Probe:
                self._detector.probe_node(request.node)
            elif type(request) is channel.LateMessage:
                self._record_late_message(request)
            elif type(request) is channel.MemberNeeded:
                self._absences.record_absence(request.report)
            elif link is not None and is_current and not self._fencing.fence_reason:
                self._server.handle_request(link, request)

    def broadcast_notice(self, notice: channel.Notice) -> None:
        for worker in self.attached.values():
            if worker.link is not None:
                worker.outbox.add_notice(notice)

    def take_batches(self) -> dict[int, channel.NoticeBatch]:
        """Call this last in a poll."""
        batches, clock, next_time = {}, self._clock, math.inf
        for index, worker in self.attached.items():
            if (outbox := worker.outbox).due_time <= clock.now:
                batches[index] = channel.NoticeBatch(
                    self._history.position,
                    self._order.read_clock(),
                    clock.typical_seconds,
                    self._participant.is_busy(),
                    outbox.notices,
                )
                outbox.notices, outbox.due_time = [], math.inf
            next_time = min(next_time, outbox.due_time)
        self._alarm.time = next_time
        return batches

    def update_workers(self) -> bool:
        """Tell the workers what has changed. Return whether attempts may have been taken over."""
        membership_view, is_stopping = self._membership_view, False
        configuration = (
            membership_view.alliance,
            membership_view.listed_peers,
            membership_view.protocol_level,
            self._groups.version,
        )
        if self._configuration is not None and not (
            self._is_steady() and configuration == self._configuration
        ):
            self._configuration, is_stopping = None, True
            for worker in self.attached.values():
                self._stop_worker(worker)
            self._assign_slots()
        if self._configuration is None and self._is_steady():
            self._configuration = configuration
            for index, worker in self.attached.items():
                self._start_worker(index, worker)
            self._assign_slots()
        is_assigning = not (
            self._participant.refusal or self._consensus.is_stalled or self._needs_all_trials()
        )
        if is_assigning != self._is_assigning:
            self._is_assigning = is_assigning
            self._assign_slots()
        if self._clock.now >= self._balance_time:
            self._balance_time = self._clock.now + BALANCE_INTERVAL_SECONDS
            if self._router.slot_table.balance_slots():
                self._outbox.counters["slot_rebalances"] += 1
                self._announce_slots()
        if (health := self._create_health()) != self._health:
            self._health = health
            self.broadcast_notice(self._add_silence(health))
        return is_stopping

    def _start_worker(self, index: int, worker: _Worker) -> None:
        membership_view = self._membership_view
        self._generation += 1
        worker.link = WorkerLink(self._generation, worker.outbox)
        start = channel.Start(
            self._generation,
            index,
            membership_view.name,
            membership_view.alliance,
            list(membership_view.listed_peers),
            membership_view.protocol_level,
            self._fencing.boot,
            self._groups.records.copy(),
            self._groups.suspended_members,
        )
        worker.outbox.add_notice(start)
        worker.outbox.add_notice(self._add_silence(self._create_health()))
        for witness, stamp in self._view.stamps.items():
            worker.outbox.add_notice(channel.Forwarded(witness, stamp))

    def _stop_worker(self, worker: _Worker) -> None:
        if worker.link is not None:
            self._server.close_link(worker.link, has_failed=False)
            worker.link = None
            worker.outbox.add_notice(channel.Stop())

    def _assign_slots(self) -> None:
        workers = [self.attached[index] for index in sorted(self.attached)]
        owners = [each.link for each in workers if each.link and self._is_assigning and not each.is_draining]
        self._router.slot_table.set_workers(owners)
        self._announce_slots()

    def _announce_slots(self) -> None:
        for link in filter(None, (each.link for each in self.attached.values())):
            if (slot_mask := self._router.slot_table.get_slot_mask(link)) != link.slot_mask:
                link.slot_mask = slot_mask
                link.send_notice(channel.Slots(slot_mask))

    def _handle_forwarded(self, request: channel.Forwarded) -> None:
        """The worker has the connection of the sender, so a violation cannot close it."""
        try:
            self._handle_message(request.sender, request.message)
        except ProtocolViolationError:
            self._outbox.counters["dropped_messages"] += 1

    def _record_late_message(self, request: channel.LateMessage) -> None:
        if request.delta_age_seconds is None:
            self._links.sample_node(request.node)
        else:
            self._links.record_delta_age(request.node, request.delta_age_seconds)

    def _create_health(self) -> channel.Health:
        links, absences = self._links, self._absences
        return channel.Health(
            self._detector.unreachable.copy(),
            links.slow_nodes,
            links.slow_links,
            links.threshold_seconds,
            links.own_round_trip_ms,
            absences.skipped_rows,
            [*absences.absent_members],
            [*absences.get_stored_members()],
        )

    def _add_silence(self, health: channel.Health) -> channel.Health:
        tick, probes = self._clock.tick, self._detector.probes
        return replace(
            health, silent_ticks={node: tick - probes[node].first_ping_tick for node in health.unreachable}
        )
