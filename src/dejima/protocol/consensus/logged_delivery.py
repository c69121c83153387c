"""The main process's part of a delivery: repeats decisions, answers queries and trims the witnesses."""

import math
from random import Random

from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.delivery import Delivery, UnconfirmedCommit, get_retry_interval
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.witness_messages import CommitRecord, Trim, Trimmed
from dejima.protocol.consensus.witness_view import WitnessView
from dejima.protocol.identifiers import BOOT_SHIFT, PRIVATE_BIT, AttemptId
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Confirm, Decision, Finished
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import Released
from dejima.protocol.recovery import RecoveredState
from dejima.protocol.sequencer.ordering import TimestampOrder

TRIM_INTERVAL_SECONDS = 5.0


class LoggedDelivery(Delivery):
    def __init__(
        self,
        membership_view: MembershipView,
        clock: Clock,
        outbox: Outbox,
        random: Random,
        detector: FailureDetector,
        view: WitnessView,
        fencing: Fencing,
        order: TimestampOrder,
        attempts: AttemptTable,
        recovered: RecoveredState,
    ) -> None:
        super().__init__(membership_view, clock, outbox, order, attempts)
        self._random = random
        self._detector = detector
        self._view = view
        self._fencing = fencing
        self.unconfirmed = {
            number: UnconfirmedCommit(record, dict(record.revisions), [membership_view.name], 0)
            for number, record in recovered.unreleased.items()
            if (membership_view.name, number) not in attempts.participations
        }
        self._confirmed: list[int] = []
        self._positions = recovered.retained_positions
        self._untrimmed_witnesses = set(view.home_witnesses if fencing.boot > 1 else ())
        self._watermark = 0
        self.trim_alarm = clock.create_alarm()
        self._set_trim_alarm()
        self._clock.add_timer(self._handle_tick, lambda: self.unconfirmed)

    def handle_trim_alarm(self) -> None:
        self.trim_alarm.time = math.inf
        if self._fencing.is_registered:
            self._trim_witnesses()
        if self._untrimmed_witnesses:
            self._set_trim_alarm()

    def _set_trim_alarm(self) -> None:
        if self.trim_alarm.time == math.inf:
            self.trim_alarm.time = self._clock.now + TRIM_INTERVAL_SECONDS * self._random.uniform(0.5, 1.0)

    def schedule_trim(self) -> None:
        self._untrimmed_witnesses.update(self._view.home_witnesses)
        self._watermark = 0
        self._set_trim_alarm()

    def handle_sealed(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        """Act on the decision of an attempt that an earlier boot of this peer coordinated."""
        if record is None:
            self._attempts.discard_attempt(self._attempts.participations[attempt_id])
            self.schedule_trim()
        else:
            self.deliver_commit(attempt_id, record, [self._membership_view.name])

    def adopt_decision(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        """Take over the delivery of an attempt that is missing from this peer's log."""
        if record is not None:
            self.unconfirmed[attempt_id[1]] = UnconfirmedCommit(record, record.revisions.copy(), [], 0)

    def answer_query(self, sender: str, number: int) -> None:
        if number >> BOOT_SHIFT > self._fencing.boot:
            return  # This primary has been replaced, and its successor may commit the attempt.
        committed = self.unconfirmed.get(number)
        if committed is not None:
            record = committed.record
            revision = record.revisions.get(sender, 0)
            self._outbox.send(sender, Decision(number, record.timestamp, revision, self._order.read_clock()))
        elif (
            self._fencing.is_registered
            and (self._membership_view.name, number) not in self._attempts.participations
        ):
            self._outbox.send(sender, Finished(number))

    def handle_confirm(self, sender: str, confirm: Confirm) -> None:
        if confirm.number in self.unconfirmed and confirm.position > self._positions.get(sender, b""):
            self._positions[sender] = confirm.position
        super().handle_confirm(sender, confirm)

    def _release_attempt(self, number: int) -> None:
        self._confirmed.append(number)
        self._set_trim_alarm()

    def handle_trimmed(self, sender: str, reply: Trimmed) -> None:
        if reply.watermark == self._watermark:
            self._untrimmed_witnesses.discard(sender)

    def _handle_tick(self) -> None:
        if not self._fencing.is_registered:
            return
        for number, committed in self.unconfirmed.items():
            if self._clock.tick >= committed.retry_tick:
                committed.retry_tick = self._clock.tick + get_retry_interval(committed.record)
                for peer in committed.remaining:
                    if not self._detector.is_unreachable(peer):
                        self.answer_query(peer, number)

    def create_positions_record(self) -> Released:
        return Released([], self._positions.copy())

    def list_unreleased(self) -> dict[int, CommitRecord]:
        return {number: entry.record for number, entry in self.unconfirmed.items()}

    def _trim_witnesses(self) -> None:
        if self._confirmed:
            self._outbox.log(Released(self._confirmed, self._positions.copy()))
            self._confirmed = []
            self.schedule_trim()
        if not self._untrimmed_witnesses:
            return
        name = self._membership_view.name
        undecided = [number for coordinator, number in self._attempts.participations if coordinator == name]
        retained = frozenset(number for number in (*undecided, *self.unconfirmed) if not number & PRIVATE_BIT)
        self._watermark = self._fencing.create_identifier()
        trim = Trim(self._watermark, retained, self._positions.copy())
        # A witness that has trimmed may lose its disk, and copy the records of one that has not.
        self._untrimmed_witnesses.update(self._view.home_witnesses)
        for witness in self._view.home_witnesses:
            self._outbox.send(witness, trim)
