"""The host side of a contention queue: origins take turns in arrival order."""

from collections.abc import Iterable
from dataclasses import dataclass

from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import TurnEnd, TurnGrant, TurnRequest
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.ordering import TimestampOrder

_MAX_RUNNING_COUNT = 3
_PROBE_TICKS = 3
_GRANT_RETRY_TICKS = 50
"""An origin answers the grant of a finished turn with another `TurnEnd`."""
_TURN_TIMEOUT_TICKS = 300
_CONTENTION_MEMORY_SECONDS = 1.0
_SERIAL_TURNS_AFTER_ABORT = 4
"""An abort takes its pipelined successor with it, so the next turns do not overlap."""


@dataclass(slots=True)
class _Turn:
    grant: TurnGrant
    start_tick: int
    attempt_id: AttemptId | None = None


@dataclass(eq=False)
class TurnHost:
    """Soft state: locks alone keep transactions serializable, and a lost turn only costs a timeout."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _order: TimestampOrder

    def __post_init__(self) -> None:
        self._waiting: dict[str, int] = {}
        self.running: dict[str, _Turn] = {}
        """In grant order. Each follows the deltas of the one before it."""
        self._changed_groups: Iterable[str] = ()
        """Those that the last turn changed at this peer."""
        self._serial_turn_count = 0
        self._contended_until = 0.0
        self._clock.add_timer(self._handle_tick, lambda: self.running)

    def handle_request(self, sender: str, request: TurnRequest) -> None:
        if (turn := self.running.get(sender)) is not None:
            if request.turn <= turn.grant.turn:
                self._outbox.send(sender, turn.grant)
                return
            self._end_turn(sender)
        if self.running:
            self._contended_until = self._clock.now + _CONTENTION_MEMORY_SECONDS
        self._waiting[sender] = max(request.turn, self._waiting.get(sender, 0))
        self._grant_next()

    def handle_execution(self, attempt_id: AttemptId, groups: Iterable[str]) -> None:
        """The deltas of a turn have passed this host, so the next origin can wait for them."""
        if (turn := self.running.get(attempt_id[0])) is not None:
            turn.attempt_id, self._changed_groups = attempt_id, groups
            self._grant_next()

    def handle_end(self, sender: str, end: TurnEnd) -> None:
        turn = self.running.get(sender)
        if turn is not None and turn.grant.turn == end.turn:
            self._serial_turn_count = (
                _SERIAL_TURNS_AFTER_ABORT if end.is_aborted else self._serial_turn_count - 1
            )
            self._end_turn(sender)

    def _handle_tick(self) -> None:
        for origin, turn in list(self.running.items()):
            age_ticks = self._clock.tick - turn.start_tick - self._clock.slack_ticks
            if age_ticks >= _PROBE_TICKS:
                self._detector.probe_members(self._changed_groups)
            if age_ticks >= _TURN_TIMEOUT_TICKS or (
                age_ticks >= _PROBE_TICKS and self._detector.is_suspected(origin)
            ):
                self._end_turn(origin)
            elif age_ticks > 0 and age_ticks % _GRANT_RETRY_TICKS == 0:
                self._grant_without_predecessor(origin, turn)

    def _end_turn(self, origin: str) -> None:
        attempt_id = self.running.pop(origin).attempt_id
        for successor, turn in self.running.items():
            # The predecessor's deltas may never reach this origin.
            if turn.attempt_id is None and turn.grant.predecessor == attempt_id:
                self._grant_without_predecessor(successor, turn)
        self._grant_next()

    def _grant_without_predecessor(self, origin: str, turn: _Turn) -> None:
        turn.grant = TurnGrant(turn.grant.turn, turn.grant.priority, turn.grant.is_contended, None)
        self._outbox.send(origin, turn.grant)

    def _grant_next(self) -> None:
        if not self._waiting or len(self.running) >= _MAX_RUNNING_COUNT:
            return
        predecessor = None
        for turn in self.running.values():
            predecessor = turn.attempt_id
            if (
                predecessor is None
                or self._serial_turn_count > 0
                or not self._membership_view.alliance.settings.pipelining
            ):
                return
        origin = next(iter(self._waiting))
        is_contended = self._clock.now < self._contended_until
        grant = TurnGrant(
            self._waiting.pop(origin), self._order.create_timestamp(), is_contended, predecessor
        )
        self.running[origin] = _Turn(grant, self._clock.tick)
        self._outbox.send(origin, grant)
