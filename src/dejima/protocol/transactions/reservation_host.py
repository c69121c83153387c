"""The host side of reservations: it grants each queue to one peer at a time, in rotation."""

from dataclasses import dataclass, field

from dejima.protocol.clock import Clock
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.outbox import Outbox
from dejima.protocol.reservation_messages import ReservationEnd, ReservationGrant, ReservationRequest

RESEND_TICKS = 15
PROBE_TICKS = 5
MAX_HOLD_TICKS = 50
"""A peer ends the reservation of a session that has not reached its proposal by then."""


@dataclass(slots=True)
class _HostedQueue:
    holder: str
    grant: ReservationGrant
    grant_tick: int
    request_ids: dict[str, int] = field(default_factory=dict)
    """Of the waiting peers, in arrival order. A peer has one request, however many of its sessions wait."""


@dataclass(eq=False)
class ReservationHost:
    """Soft state: after a restart, the peers repeat their requests."""

    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector

    def __post_init__(self) -> None:
        self._queues: dict[int, _HostedQueue] = {}
        self._clock.add_timer(self._handle_tick, lambda: self._queues)

    def handle_request(self, sender: str, request: ReservationRequest) -> None:
        queue = self._queues.get(request.queue_id)
        if queue is None:
            grant = ReservationGrant(request.queue_id, request.request_id, is_contended=False)
            self._queues[request.queue_id] = _HostedQueue(sender, grant, self._clock.tick)
            self._outbox.send(sender, grant)
        elif (queue.holder, queue.grant.request_id) == (sender, request.request_id):
            self._outbox.send(sender, queue.grant)
        else:
            queue.request_ids[sender] = request.request_id

    def handle_end(self, sender: str, end: ReservationEnd) -> None:
        queue = self._queues.get(end.queue_id)
        if queue is not None and (queue.holder, queue.grant.request_id) == (sender, end.request_id):
            self._grant_next(queue)

    def _grant_next(self, queue: _HostedQueue) -> None:
        if not queue.request_ids:
            del self._queues[queue.grant.queue_id]
            return
        peer = next(iter(queue.request_ids))
        queue.grant = ReservationGrant(
            queue.grant.queue_id, queue.request_ids.pop(peer), peer != queue.holder
        )
        queue.holder, queue.grant_tick = peer, self._clock.tick
        self._outbox.send(peer, queue.grant)

    def _handle_tick(self) -> None:
        for queue in list(self._queues.values()):
            age_ticks = self._clock.tick - queue.grant_tick - self._clock.slack_ticks
            if age_ticks >= MAX_HOLD_TICKS + RESEND_TICKS or (
                age_ticks >= PROBE_TICKS and queue.request_ids and self._detector.is_suspected(queue.holder)
            ):
                self._grant_next(queue)
            elif age_ticks > 0 and age_ticks % RESEND_TICKS == 0:
                self._outbox.send(queue.holder, queue.grant)  # A peer that has ended it answers with an end.
