"""What a coordinator does about attempts that need a slow node (journal/leads.md)."""

from collections.abc import Iterable
from dataclasses import dataclass

from dejima.protocol.attempts.coordinator_state import CoordinatorState
from dejima.protocol.clock import Clock
from dejima.protocol.links import LinkMonitor
from dejima.protocol.messages import Floor, Vote
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.ordering import TimestampOrder

_MIN_LEAD_MICROSECONDS = 25_000
_MAX_STRAGGLER_RATIO = 0.2
"""A slow node that more attempts need may be overloaded, and then batches help it."""


@dataclass(eq=False)
class Leads:
    _clock: Clock
    _outbox: Outbox
    _links: LinkMonitor
    _order: TimestampOrder
    straggler_time: float = 0.0
    """When one of the few attempts that need a slow node last committed."""
    _slow_ratio: float = 0.0

    def announce_lead(self, attempt: CoordinatorState, sender: str, vote: Vote) -> None:
        """Pass the lead of `vote` on to the earlier voters, or theirs on to `sender`."""
        header = attempt.participation.header
        expected_timestamp = header.timestamp + header.lead_microseconds
        if vote.proposal > max(vote.clock, attempt.floor, expected_timestamp) + _MIN_LEAD_MICROSECONDS:
            self._links.record_lead((vote.proposal - vote.clock) / 1e6)
            self._announce_floor(attempt, vote.proposal, attempt.votes)
        elif 0 < vote.proposal < attempt.floor - _MIN_LEAD_MICROSECONDS:
            self._announce_floor(attempt, attempt.floor, [sender])

    def extend_lead(self, attempt: CoordinatorState, round_trip_seconds: float) -> None:
        """Send a floor before a lead ends, because a request for it would cross this peer's slow link."""
        votes = attempt.votes.values()
        proposals = [vote.proposal for vote in votes if vote.proposal > vote.clock + _MIN_LEAD_MICROSECONDS]
        if proposals and max(attempt.floor, min(proposals)) < self._order.read_clock(
            1.5 * round_trip_seconds
        ):
            self._announce_floor(attempt, self._order.read_clock(2 * round_trip_seconds), attempt.votes)

    def record_slow_nodes(self, attempt: CoordinatorState) -> None:
        links, transactions, step_mask = self._links, attempt.participation.transactions, 0
        for peer in links.slow_nodes.keys() & attempt.votes.keys() if links.slow_nodes else ():
            step_mask |= attempt.votes[peer].step_mask or (1 << len(transactions)) - 1
        self._slow_ratio += (step_mask.bit_count() / max(len(transactions), 1) - self._slow_ratio) / 64
        if step_mask and self._slow_ratio < _MAX_STRAGGLER_RATIO:
            self.straggler_time = self._clock.now

    def _announce_floor(self, attempt: CoordinatorState, timestamp: int, voters: Iterable[str]) -> None:
        """Spare `voters` the wait that precedes a request for the floor. Of a wide group, few need it."""
        attempt.floor = timestamp
        for peer in () if attempt.wide_group_size else voters:
            if attempt.votes[peer].proposal < timestamp - _MIN_LEAD_MICROSECONDS:
                self._outbox.send(peer, Floor(attempt.participation.header.number, timestamp, is_lead=True))
