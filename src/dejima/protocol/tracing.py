"""Measures, for a sample of attempts, what each one waits for at this peer.

No trace leaves the peer or affects the protocol. docs/monitoring.md defines the groups and the phases.
"""

from collections.abc import Callable

from dejima.model.timings import create_timings, round_duration
from dejima.protocol.clock import Clock
from dejima.protocol.messages import Header

PHASES = (
    *("trial_queue", "trial", "locks", "vote_sync", "members", "witnesses"),
    *("order", "commit_sync", "apply", "database_sync", "total"),
)
SAMPLING_INTERVAL = 7
"""One attempt in this many is traced. A prime, because the priorities of a coarse clock are round numbers."""


class Trace:
    """Divides the time of one attempt at this peer among phases. It is in exactly one at any time."""

    __slots__ = ("_clock", "_phase", "_phase_time", "_start_time", "durations", "votes")

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._phase = "trial_queue"
        self._start_time = self._phase_time = clock.now
        self.durations: dict[str, float] = {}
        self.votes: ReplyTrace | None = None
        """At the coordinator, from its first delta on."""

    def enter_phase(self, phase: str) -> None:
        now = self._clock.now
        if now > self._phase_time:
            self.durations[self._phase] = self.durations.get(self._phase, 0.0) + now - self._phase_time
        self._phase, self._phase_time = phase, now

    def enter_until(self, phase: str, next_phase: str) -> Callable[[], None]:
        """Enter `phase`. Calling the result enters `next_phase`, unless `phase` has ended otherwise."""
        self.enter_phase(phase)
        return lambda: self.enter_phase(next_phase) if self._phase == phase else None

    def finish(self) -> None:
        self.enter_phase("")
        self.durations["total"] = self._clock.now - self._start_time


class ReplyTrace:
    """Finds the member whose reply to a coordinator came last, and how long after all others it came."""

    __slots__ = ("_clock", "_time", "delay_seconds", "last_member")

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._time = clock.now
        self.last_member = ""
        self.delay_seconds = 0.0

    def add_reply(self, member: str) -> None:
        earlier_seconds = self.delay_seconds if member == self.last_member else 0.0
        self.delay_seconds = earlier_seconds + self._clock.now - self._time
        self.last_member, self._time = member, self._clock.now


class Tracer:
    def __init__(self, name: str, clock: Clock) -> None:
        self._name = name
        self._clock = clock
        self.timings = create_timings()

    def start_trace(self, header: Header) -> Trace | None:
        """All participants trace the same attempts, and all attempts of the same writes."""
        return None if header.priority % SAMPLING_INTERVAL else Trace(self._clock)

    def get_group(self, header: Header, is_aborted: bool) -> str:
        role = "coordinator" if header.coordinator == self._name else "participant"
        if is_aborted:
            return f"aborted_{role}"
        is_queued = header.batch is not None and (header.batch.host or header.batch.is_transferred)
        return f"queued_{role}" if is_queued else role

    def finish_trace(self, trace: Trace, group: str) -> None:
        if trace.votes and trace.votes.last_member:
            self.finish_replies("last_vote", trace.votes)
        trace.finish()
        histograms = self.timings[group]
        for phase, seconds in trace.durations.items():
            histograms[phase][round_duration(seconds)] += 1

    def finish_replies(self, group: str, replies: ReplyTrace) -> None:
        self.timings[group][replies.last_member][round_duration(replies.delay_seconds)] += 1
