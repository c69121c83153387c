"""Orders the interactive transactions of several members that lock one row (journal/reservations.md).

A session's locks are local until its commit, so two members' sessions would both read the row, and one would
get 40001. After repeated conflicts the row therefore gets a queue at one peer, and a session requests a
reservation there before it locks the row. Locks alone keep transactions serializable, so a session that gets
no reservation goes on without one.
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice
from random import Random

from dejima.model.changes import EXCLUSIVE, LockKey, LockSet
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.reservation_messages import (
    ReservationEnd,
    ReservationGrant,
    ReservationNotice,
    ReservationRequest,
)
from dejima.protocol.sequencer.locks import LockOwner, LockTable
from dejima.protocol.transactions.reservation_host import MAX_HOLD_TICKS, PROBE_TICKS, RESEND_TICKS

MAX_INSPECTED_LOCK_COUNT = 64
_PROTOCOL_LEVEL = 4
_CONFLICT_WINDOW_SECONDS = 2.0
"""A key gets a queue at its second conflict within this time."""
_QUEUE_LIFETIME_SECONDS = 10.0
"""Counts from the last conflict, or the last wait for another member."""
_MAX_LOCAL_WAIT_SECONDS = 0.2
"""A write that waits longer for its reservation, and then needs no other member, suspends the queue."""
_MAX_KEY_COUNT = 4096

QueueName = tuple[str, int]
"""The host, and a random id. Lock keys differ between members, and stay at their peer."""


@dataclass(slots=True, eq=False)
class _Queue:
    name: QueueName
    keys: frozenset[LockKey] = frozenset()
    """The exclusive locks that this peer's recent attempts in the queue have in common."""
    expiry_time: float = 0.0
    needs_notice: bool = False
    """A conflict suggests that another member does not know the queue."""
    is_suspended: bool = False
    """This peer's sessions request no reservation until their next conflict."""
    waiting: deque["Reservation"] = field(default_factory=deque)
    request_id: int = 0
    request_tick: int = 0


@dataclass(slots=True, eq=False)
class Reservation:
    queue: _Queue
    owner: LockOwner
    request_time: float
    is_waiting: bool = True
    wait_seconds: float = 0.0
    is_proposed: bool = False
    grant: ReservationGrant | None = None
    """Set while `owner` holds the reservation."""
    grant_tick: int = 0


@dataclass(eq=False)
class Reservations:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _random: Random
    _detector: FailureDetector
    _locks: LockTable
    _attempts: AttemptTable

    def __post_init__(self) -> None:
        self._queues: RecentMap[QueueName, _Queue] = RecentMap(_MAX_KEY_COUNT)
        self._queues_by_key: RecentMap[LockKey, _Queue] = RecentMap(_MAX_KEY_COUNT)
        self._conflict_times: RecentMap[LockKey, float] = RecentMap(_MAX_KEY_COUNT)
        self._requesting: dict[int, _Queue] = {}
        """By the id of their open request, the queues in which sessions wait."""
        self._granted: dict[int, Reservation] = {}
        self._clock.add_timer(self._handle_tick, lambda: self._requesting or self._granted)

    def record_conflict(self, locks: LockSet) -> None:
        """A session that held `locks` has lost them to another write."""
        if (
            not self._membership_view.alliance.settings.contention_queues
            or self._membership_view.protocol_level < _PROTOCOL_LEVEL
        ):
            return
        keys, now = list_exclusive_keys(locks), self._clock.now
        repeated = [
            key for key in keys if (self._conflict_times.get(key) or 0) > now - _CONFLICT_WINDOW_SECONDS
        ]
        for key in keys:
            self._conflict_times.put(key, now)
        queue = self._find_queue(keys)
        if queue is None and repeated:
            queue = self._update_queue((self._membership_view.name, self._random.getrandbits(63)), repeated)
        if queue is not None:
            queue.needs_notice, queue.expiry_time = True, now + _QUEUE_LIFETIME_SECONDS
            queue.is_suspended = False

    def request_reservation(self, owner: LockOwner, locks: LockSet) -> Reservation | None:
        """Queue `owner` if `locks` have a contended key that it lacks. The end of the wait wakes it."""
        if not self._queues_by_key:
            return None
        queue = self._find_queue(key for key in list_exclusive_keys(locks) if key not in owner.held_locks)
        if queue is None or queue.is_suspended:
            return None
        queue.waiting.append(reservation := Reservation(queue, owner, self._clock.now))
        if queue.request_id not in self._requesting:
            self._send_request(queue)
        self._outbox.counters["reservations"] += 1
        return reservation

    def end_reservation(self, reservation: Reservation) -> None:
        """Leave the queue, or pass the grant on. Repeated calls change nothing."""
        if reservation.is_waiting:
            self._end_wait(reservation)
        elif (grant := reservation.grant) is not None:
            reservation.grant = None
            del self._granted[grant.request_id]
            self._outbox.send(reservation.queue.name[0], ReservationEnd(grant.queue_id, grant.request_id))

    def handle_proposal(self, reservation: Reservation, number: int, participants: Iterable[str]) -> None:
        """Attempt `number` holds its locks everywhere, so the next session can wait for those instead."""
        queue, grant, reservation.is_proposed = reservation.queue, reservation.grant, True
        if queue.needs_notice or (grant is not None and grant.is_contended):
            queue.needs_notice = False
            for peer in participants:
                self._outbox.send(peer, ReservationNotice(number, *queue.name))
        self.end_reservation(reservation)

    def handle_commit(self, reservation: Reservation) -> None:
        """The session has committed writes. Local ones must not depend on other members' slow clients."""
        if not reservation.is_proposed and reservation.wait_seconds > _MAX_LOCAL_WAIT_SECONDS:
            reservation.queue.is_suspended = True
            self._wake_all_sessions(reservation.queue)

    def handle_notice(self, sender: str, notice: ReservationNotice) -> None:
        participation = self._attempts.participations.get((sender, notice.number))
        if participation is not None and (keys := list_exclusive_keys(participation.held_locks)):
            self._update_queue((notice.host, notice.queue_id), keys)

    def handle_grant(self, sender: str, grant: ReservationGrant) -> None:
        queue = self._requesting.pop(grant.request_id, None)
        if queue is not None and queue.waiting:
            reservation = self._granted[grant.request_id] = self._wake_first_session(queue)
            reservation.grant, reservation.grant_tick = grant, self._clock.tick
            if queue.waiting:
                self._send_request(queue)
        elif grant.request_id not in self._granted:
            self._outbox.send(sender, ReservationEnd(grant.queue_id, grant.request_id))

    def _find_queue(self, keys: Iterable[LockKey]) -> _Queue | None:
        for key in keys:
            queue = self._queues_by_key.get(key)
            if (
                queue is not None
                and key in queue.keys
                and queue.expiry_time > self._clock.now
                and queue.name[0] in self._membership_view.listed_peers
            ):
                return queue
        return None

    def _update_queue(self, name: QueueName, keys: list[LockKey]) -> _Queue:
        """Narrow the queue `name` to `keys`. Of two queues for one key, all peers prefer the lower name."""
        queue = self._queues.get(name) or _Queue(name)
        queue.keys = queue.keys.intersection(keys) or frozenset(keys)
        queue.expiry_time = self._clock.now + _QUEUE_LIFETIME_SECONDS
        self._queues.put(name, queue)
        for key in keys:
            other = self._find_queue([key])
            if key in queue.keys and (other is None or name <= other.name):
                self._queues_by_key.put(key, queue)
        return queue

    def _send_request(self, queue: _Queue) -> None:
        queue.request_id, queue.request_tick = self._random.getrandbits(63), self._clock.tick
        self._requesting[queue.request_id] = queue
        self._outbox.send(queue.name[0], ReservationRequest(queue.name[1], queue.request_id))

    def _wake_first_session(self, queue: _Queue) -> Reservation:
        self._end_wait(reservation := queue.waiting[0])
        self._locks.woken.append(reservation.owner)
        return reservation

    def _wake_all_sessions(self, queue: _Queue) -> None:
        while queue.waiting:
            self._wake_first_session(queue)

    def _end_wait(self, reservation: Reservation) -> None:
        reservation.queue.waiting.remove(reservation)
        reservation.is_waiting, reservation.wait_seconds = False, self._clock.now - reservation.request_time

    def _handle_tick(self) -> None:
        tick, slack_ticks = self._clock.tick, self._clock.slack_ticks
        for reservation in list(self._granted.values()):
            if tick - reservation.grant_tick - slack_ticks >= MAX_HOLD_TICKS:
                self.end_reservation(reservation)
        for request_id, queue in list(self._requesting.items()):
            (host, queue_id), age_ticks = queue.name, tick - queue.request_tick
            if not queue.waiting:
                del self._requesting[request_id]
            elif age_ticks >= PROBE_TICKS + slack_ticks and self._detector.is_suspected(host):
                queue.expiry_time = 0.0
                self._wake_all_sessions(queue)
            elif age_ticks > 0 and age_ticks % RESEND_TICKS == 0:
                self._outbox.send(host, ReservationRequest(queue_id, request_id))


def list_exclusive_keys(locks: LockSet) -> list[LockKey]:
    return [key for key, mode in islice(locks.items(), MAX_INSPECTED_LOCK_COUNT) if mode == EXCLUSIVE]
