"""The host side of a contention queue: origins take turns in arrival order."""

from dataclasses import dataclass

from dejima.protocol.context import Context
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.messages import TurnEnd, TurnGrant, TurnRequest
from dejima.protocol.ordering import TimestampOrder

_PROBE_TICKS = 3
_TURN_TIMEOUT_TICKS = 50
_CONTENTION_MEMORY_SECONDS = 1.0
_SERIAL_TURNS_AFTER_ABORT = 4
"""An abort takes its pipelined successor with it, so the next turns do not overlap."""


@dataclass(slots=True)
class _Turn:
    grant: TurnGrant
    start_tick: int
    attempt_id: AttemptId | None = None


class TurnHost:
    """Soft state: locks alone keep transactions serializable, and a lost turn only costs a timeout."""

    def __init__(self, context: Context, detector: FailureDetector, order: TimestampOrder) -> None:
        self._context = context
        self._detector = detector
        self._order = order
        self._waiting: dict[str, int] = {}
        self.running: dict[str, _Turn] = {}
        """At most two: one that collects its votes, and one that follows its deltas."""
        self._serial_turn_count = 0
        self._contended_until = 0.0

    def handle_request(self, sender: str, request: TurnRequest) -> None:
        if (turn := self.running.get(sender)) is not None:
            if request.turn <= turn.grant.turn:
                self._context.send(sender, turn.grant)
                return
            self._end_turn(sender)
        if self.running:
            self._contended_until = self._context.now + _CONTENTION_MEMORY_SECONDS
        self._waiting[sender] = max(request.turn, self._waiting.get(sender, 0))
        self._grant_next()

    def handle_execution(self, attempt_id: AttemptId) -> None:
        """The deltas of a turn have passed this host, so the next origin can wait for them."""
        if (turn := self.running.get(attempt_id[0])) is not None:
            turn.attempt_id = attempt_id
            self._grant_next()

    def handle_end(self, sender: str, end: TurnEnd) -> None:
        turn = self.running.get(sender)
        if turn is not None and turn.grant.turn == end.turn:
            self._serial_turn_count = (
                _SERIAL_TURNS_AFTER_ABORT if end.is_aborted else self._serial_turn_count - 1
            )
            self._end_turn(sender)

    def handle_tick(self) -> None:
        for origin, turn in list(self.running.items()):
            age_ticks = self._context.tick - turn.start_tick - self._context.slack_ticks
            if age_ticks >= _TURN_TIMEOUT_TICKS or (
                age_ticks >= _PROBE_TICKS and self._detector.is_suspected(origin)
            ):
                self._end_turn(origin)

    def _end_turn(self, origin: str) -> None:
        del self.running[origin]
        for successor, turn in self.running.items():
            # The predecessor's deltas may never reach this origin.
            if turn.attempt_id is None:
                turn.grant = TurnGrant(turn.grant.turn, turn.grant.priority, turn.grant.is_contended, None)
                self._context.send(successor, turn.grant)
        self._grant_next()

    def _grant_next(self) -> None:
        if not self._waiting or len(self.running) > 1:
            return
        context, predecessor = self._context, None
        for turn in self.running.values():
            predecessor = turn.attempt_id
            if predecessor is None or self._serial_turn_count > 0 or not context.alliance.settings.pipelining:
                return
        origin = next(iter(self._waiting))
        is_contended = context.now < self._contended_until
        grant = TurnGrant(
            self._waiting.pop(origin), self._order.create_timestamp(), is_contended, predecessor
        )
        self.running[origin] = _Turn(grant, context.tick)
        context.send(origin, grant)
