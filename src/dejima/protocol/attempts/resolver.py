"""Obtains the decisions that do not arrive: asks the coordinator, or seals the attempt at its witnesses."""

from dataclasses import dataclass

from dejima.protocol.attempts.participant import SLOW_ATTEMPT_TICKS, Participant, is_check_due
from dejima.protocol.attempts.participant_state import ParticipantState, Phase
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.wide_groups import get_width_allowance
from dejima.protocol.clock import TICK_SECONDS, Clock, get_size_allowance
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.logged_delivery import LoggedDelivery
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import (
    Query,
    Stalled,
)
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.table import TransactionTable

_QUERY_INTERVAL_TICKS = 15


def _get_allowance(participation: ParticipantState) -> int:
    cascade = participation.cascade
    return get_size_allowance(cascade.get_row_count()) + get_width_allowance(cascade.wide_group_size)


@dataclass(eq=False)
class Resolver:
    """Only the main process has one. It also resolves the attempts of workers."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _fencing: Fencing
    _consensus: Consensus
    _order: TimestampOrder
    _transactions: TransactionTable
    _attempts: AttemptTable
    _delivery: LoggedDelivery

    def __post_init__(self) -> None:
        self.participant: Participant
        """It is built later, so that its timer skips the attempts that this one has ended."""
        self._order.on_unanswered_request = self._seal_early
        self._clock.add_timer(self._handle_tick, lambda: self._transactions.unacknowledged)

    def handle_stalled(self, sender: str, message: Stalled) -> None:
        attempt_id = (sender, message.number)
        if self._fencing.is_registered and not self._attempts.is_decided(attempt_id):
            self._seal_attempt(self._attempts.participations[attempt_id])

    def _seal_early(self, attempt_id: AttemptId) -> None:
        """Commits wait for an attempt whose coordinator has not answered a request for a floor."""
        participation = self._attempts.participations[attempt_id]
        header = participation.header
        is_cheap = not (header.round_trip_ms or _get_allowance(participation))
        if header.may_seal_early and is_cheap and attempt_id not in self._consensus.instances:
            self._outbox.counters["early_seals"] += 1
            self._seal_attempt(participation)

    def _handle_tick(self) -> None:
        clock = self._clock
        if not self._fencing.is_registered:
            return
        checks_attempts = is_check_due(clock, len(self._attempts.participations))
        for attempt_id, participation in list(self._attempts.participations.items()):
            age_ticks = clock.tick - participation.start_tick - clock.slack_ticks
            if participation.phase is Phase.RECOVERED:
                self._seal_attempt(participation)
            elif age_ticks < SLOW_ATTEMPT_TICKS or not participation.may_wait_for_others():
                continue
            elif participation.cascade.wide_group_size:
                self._check_wide_attempt(participation, age_ticks)
                continue
            elif checks_attempts and self._is_abandoned(participation, age_ticks):
                self._seal_attempt(participation)
            if age_ticks > 0 and age_ticks % _QUERY_INTERVAL_TICKS == _QUERY_INTERVAL_TICKS - 1:
                self._outbox.send(attempt_id[0], Query(attempt_id[1]))
        for attempt_id in list(filter(self._attempts.is_decided, self._consensus.instances)):
            if (
                attempt_id[0] in self._membership_view.listed_peers
                or attempt_id not in self._transactions.unacknowledged
            ):
                del self._consensus.instances[attempt_id]
        if clock.tick % _QUERY_INTERVAL_TICKS == 0:
            for coordinator, number in self._transactions.unacknowledged:
                self._outbox.send(coordinator, Query(number))

    def _check_wide_attempt(self, participation: ParticipantState, age_ticks: int) -> None:
        """Contact the coordinator so rarely that it can answer all members."""
        coordinator, number = participation.attempt_id
        if is_due := age_ticks % get_width_allowance(participation.cascade.wide_group_size) == 0:
            self._outbox.send(coordinator, Query(number))
        if (is_due or coordinator in self._detector.unreachable) and self._is_abandoned(
            participation, age_ticks
        ):
            self._seal_attempt(participation)

    def _is_abandoned(self, participation: ParticipantState, age_ticks: int) -> bool:
        """Return whether the coordinator of a slow attempt is another peer that seems to have failed."""
        coordinator = participation.header.coordinator
        allowance = _get_allowance(participation)
        round_trip_ticks = int(participation.header.round_trip_ms / 1000 / TICK_SECONDS)
        is_late = age_ticks >= 2 * round_trip_ticks
        return coordinator != self._membership_view.name and (
            (is_late and self._detector.is_suspected(coordinator, allowance + round_trip_ticks))
            or self._blocks_commits(participation, allowance)
        )

    def _blocks_commits(self, participation: ParticipantState, allowance_ticks: int) -> bool:
        """Return whether other commits have waited too long for a floor, however slow the coordinator is."""
        clock = self._clock
        waiting_ticks = clock.tick - self._order.blocking_ticks.get(participation.attempt_id, clock.tick)
        return waiting_ticks >= self._detector.seal_ticks + clock.slack_ticks + allowance_ticks

    def _seal_attempt(self, participation: ParticipantState) -> None:
        attempt_id = participation.attempt_id
        if not participation.revisions:
            self._handle_sealed(attempt_id, None)
        elif attempt_id not in self._consensus.instances:
            self._outbox.counters["seals"] += 1
            incarnations = participation.header.incarnations
            self._consensus.decide_attempt(attempt_id, incarnations, None, self._handle_sealed)

    def _handle_sealed(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        if self._attempts.is_decided(attempt_id):
            return
        participation, name = self._attempts.participations[attempt_id], self._membership_view.name
        if attempt_id[0] == name:
            self._delivery.handle_sealed(attempt_id, record)
        elif record is not None:
            self._attempts.commit_revision(participation, record.timestamp, record.revisions.get(name))
        else:
            self._attempts.discard_attempt(participation)
            self.participant.send_vote(participation)
