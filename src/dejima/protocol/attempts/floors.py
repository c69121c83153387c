"""Keeps the lower bounds of a coordinator's attempts near the present (journal/pushed-floors.md).

An attempt's timestamp is the time of its proposal, so decisions arrive almost in timestamp order. A commit
then waits only for the attempts whose bounds are outdated. Participants propose the expected time of the
proposal, and the busy ones get a floor whenever that time passes.
"""

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass

from dejima.protocol.attempts.coordinator_state import CoordinatorPhase, CoordinatorState
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.clock import Clock
from dejima.protocol.links import LinkMonitor
from dejima.protocol.messages import Floor
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.ordering import MAX_FLOOR_LEAD_SECONDS, TimestampOrder

_SAMPLE_COUNT = 7
_LEAD_QUANTILE = 0.5
"""A longer lead saves floors, and makes the fast attempts wait for the slow ones."""
_TOLERATED_FRACTION = 0.5
"""Of `_get_interval`. A bound that is outdated by less is not worth a message."""
_MIN_INTERVAL_SECONDS = 0.002
_MIN_VOTE_FRACTION = 0.5
"""Of the usual time until the last vote. Otherwise load would cause more floors, which add load."""
_SEAL_INTERVAL_SECONDS = 1.0
"""Early seals abort the attempts of one stall per interval on average, so an overloaded peer repeats few."""
_MAX_SEALED_STEP_COUNT = 8
"""A range with more unapplied writes has a backlog, and its owner's trials delay its answers."""


def _count_transferred_steps(participation: ParticipantState) -> int:
    return sum(len(each.cascade.transferred_changes) for each in (participation, *participation.predecessors))


@dataclass(eq=False)
class FloorPublisher:
    _clock: Clock
    _outbox: Outbox
    _links: LinkMonitor
    _order: TimestampOrder

    def __post_init__(self) -> None:
        self._vote_durations: deque[int] = deque([0] * _SAMPLE_COUNT, _SAMPLE_COUNT)
        """The microseconds from the start to the proposal of the last timed attempts."""
        self._lead_microseconds = 0
        self._timed_attempt: CoordinatorState | None = None
        """One at a time, so that all the attempts that one stall has delayed give one sample."""
        self._witness_seconds = 0.005
        """A moving average of the time from a proposal to its decision."""
        self._last_seal_time = self._seal_permission_time = -math.inf
        self._due_times: dict[CoordinatorState, float] = {}
        self._alarm = self._clock.create_alarm(self._send_due_floors)

    def complete_header(self, attempt: CoordinatorState) -> None:
        """Call this when the attempt has got its start timestamp."""
        participation, timed = attempt.participation, self._timed_attempt
        participation.header.lead_microseconds = self._lead_microseconds
        participation.header.may_seal_early = (
            self._clock.now >= self._seal_permission_time
            and participation.connection_id is None
            and not (participation.needs_prepare or participation.cascade.is_packed)
            and _count_transferred_steps(participation) <= _MAX_SEALED_STEP_COUNT
        )
        if timed is None or timed.phase is not CoordinatorPhase.COLLECTING or timed.owner:
            self._timed_attempt = attempt

    def handle_vote(self, attempt: CoordinatorState, sender: str) -> None:
        """`sender` needs floors, and `attempt` may not be proposed yet."""
        if attempt in self._due_times:
            self._send_floor(attempt, [sender])
        else:
            header = attempt.participation.header
            lead_seconds = (header.timestamp + header.lead_microseconds - self._order.read_clock()) / 1e6
            due_time = self._due_times[attempt] = self._clock.now + lead_seconds + self._get_interval()
            self._alarm.time = min(self._alarm.time, due_time)

    def handle_proposal(self, attempt: CoordinatorState) -> None:
        """Give `attempt.floor` its final value. It reaches the participants well before the decision."""
        timestamp, votes = self._order.read_clock(), attempt.votes
        attempt.floor = max(attempt.floor, timestamp, *[vote.proposal for vote in votes.values()])
        attempt.proposal_time = self._clock.now
        if self._due_times.pop(attempt, None) is not None:
            self._alarm.time = min(self._due_times.values(), default=math.inf)
        self._send_floor(attempt, votes)
        if attempt is self._timed_attempt and self._links.slow_nodes.keys().isdisjoint(votes):
            self._vote_durations.append(timestamp - attempt.participation.header.timestamp)
            duration = sorted(self._vote_durations)[int(_LEAD_QUANTILE * _SAMPLE_COUNT)]
            self._lead_microseconds = min(duration, int(MAX_FLOOR_LEAD_SECONDS * 1e6))

    def handle_commit(self, attempt: CoordinatorState) -> None:
        seconds = min(self._clock.now - attempt.proposal_time, 2 * self._get_interval())
        self._witness_seconds += (seconds - self._witness_seconds) / 16

    def handle_seal(self, attempt: CoordinatorState) -> None:
        """A participant has ended `attempt` without a refusal, perhaps by an early seal."""
        participation, now = attempt.participation, self._clock.now
        is_new_stall = participation.start_time >= self._last_seal_time
        if attempt.has_floor_request and participation.header.may_seal_early and is_new_stall:
            self._last_seal_time = now
            self._seal_permission_time = max(self._seal_permission_time + _SEAL_INTERVAL_SECONDS, now)

    def _get_interval(self) -> float:
        """Return how long a bound may be outdated. A floor overtakes a decision by `_witness_seconds`."""
        vote_seconds = self._lead_microseconds / 1e6
        return max(self._witness_seconds, _MIN_INTERVAL_SECONDS, _MIN_VOTE_FRACTION * vote_seconds)

    def _send_due_floors(self) -> None:
        now, interval, due_times = self._clock.now, self._get_interval(), {}
        for attempt, due_time in self._due_times.items():
            if attempt.phase is not CoordinatorPhase.COLLECTING or attempt.owner:
                continue
            if due_time <= now + interval / 4:  # Floors that are nearly due share the wake-up and the frames.
                header = attempt.participation.header
                late_seconds = (self._order.read_clock() - header.timestamp - header.lead_microseconds) / 1e6
                lead_seconds = min(max(late_seconds - interval, 0.0) / 2, MAX_FLOOR_LEAD_SECONDS)
                attempt.floor = max(attempt.floor, self._order.read_clock(lead_seconds))
                self._send_floor(attempt, attempt.votes)
                due_times[attempt] = now + lead_seconds + interval
            else:
                due_times[attempt] = due_time
        self._due_times, self._alarm.time = due_times, min(due_times.values(), default=math.inf)

    def _send_floor(self, attempt: CoordinatorState, voters: Iterable[str]) -> None:
        tolerated_bound = attempt.floor - _TOLERATED_FRACTION * self._get_interval() * 1e6
        for peer in voters:
            vote = attempt.votes[peer]
            if vote.needs_floors and max(vote.proposal, attempt.sent_floors.get(peer, 0)) < tolerated_bound:
                attempt.sent_floors[peer] = attempt.floor
                self._outbox.send(peer, Floor(attempt.participation.header.number, attempt.floor))
                self._outbox.counters["pushed_floors"] += 1
