"""A coordinator's decided attempts: delivers decisions, collects confirmations and trims the witnesses."""

from dataclasses import dataclass

from dejima.protocol.context import Context
from dejima.protocol.fencing import Fencing
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.ledger import Ledger
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.messages import Confirm, Decision, Finished
from dejima.protocol.records import Released
from dejima.protocol.recovery import RecoveredState
from dejima.protocol.witness_messages import CommitRecord, Trim, Trimmed
from dejima.protocol.witness_view import WitnessView

_RETRY_TICKS = 15
TRIM_INTERVAL_SECONDS = 5.0


@dataclass(slots=True)
class _Committed:
    record: CommitRecord
    remaining: dict[str, int]
    """Participants that have not confirmed."""
    origins: list[str]
    retry_tick: int


class Delivery:
    def __init__(
        self,
        context: Context,
        detector: FailureDetector,
        view: WitnessView,
        fencing: Fencing,
        ledger: Ledger,
        recovered: RecoveredState,
    ) -> None:
        self._context = context
        self._detector = detector
        self._view = view
        self._fencing = fencing
        self._ledger = ledger
        self.unconfirmed = {
            number: _Committed(record, dict(record.revisions), [context.name], 0)
            for number, record in recovered.unreleased.items()
            if (context.name, number) not in ledger.participations
        }
        self._confirmed: list[int] = []
        self._positions = recovered.retained_positions
        self._untrimmed_witnesses = set(view.home_witnesses if fencing.boot > 1 else ())
        self._watermark = 0
        self.trim_time = context.now + TRIM_INTERVAL_SECONDS * context.random.random()

    def needs_trim(self) -> bool:
        return bool(self._confirmed or self._untrimmed_witnesses)

    def schedule_trim(self) -> None:
        self._untrimmed_witnesses.update(self._view.home_witnesses)
        self._watermark = 0

    def handle_sealed(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        """Act on the decision of an attempt that an earlier boot of this peer coordinated."""
        if record is None:
            self._ledger.discard_attempt(self._ledger.participations[attempt_id])
            self.schedule_trim()
        else:
            self.deliver_commit(attempt_id, record, [self._context.name])

    def adopt_decision(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        """Take over the delivery of an attempt that is missing from this peer's log."""
        if record is not None:
            self.unconfirmed[attempt_id[1]] = _Committed(record, record.revisions.copy(), [], 0)

    def deliver_commit(self, attempt_id: AttemptId, record: CommitRecord, origins: list[str]) -> None:
        """Have every participant apply the attempt, and then tell `origins`."""
        context = self._context
        name, number = attempt_id
        retry_tick = context.tick + _RETRY_TICKS + context.slack_ticks
        self.unconfirmed[number] = _Committed(record, record.revisions.copy(), origins, retry_tick)
        for peer, revision in record.revisions.items():
            if peer != name:
                context.send(peer, Decision(number, record.timestamp, revision))
        participation = self._ledger.participations[attempt_id]
        participation.commit_record = record
        self._ledger.commit_revision(participation, record.timestamp, record.revisions[name])

    def answer_query(self, sender: str, number: int) -> None:
        """Tell a participant what became of an attempt, unless it is still undecided."""
        context = self._context
        committed = self.unconfirmed.get(number)
        if committed is not None:
            record = committed.record
            revision = record.revisions.get(sender, 0)
            context.send(sender, Decision(number, record.timestamp, revision))
        elif self._fencing.is_registered and (context.name, number) not in self._ledger.participations:
            context.send(sender, Finished(number))

    def handle_confirm(self, sender: str, confirm: Confirm) -> None:
        committed = self.unconfirmed.get(confirm.number)
        if committed is None:
            return
        if confirm.position > self._positions.get(sender, 0):
            self._positions[sender] = confirm.position
        committed.remaining.pop(sender, None)
        if not committed.remaining:
            del self.unconfirmed[confirm.number]
            self._confirmed.append(confirm.number)
            for origin in committed.origins:
                self._context.send(origin, Finished(confirm.number))

    def handle_trimmed(self, sender: str, reply: Trimmed) -> None:
        if reply.watermark == self._watermark:
            self._untrimmed_witnesses.discard(sender)

    def handle_tick(self) -> None:
        context = self._context
        if not self._fencing.is_registered:
            return
        for number, committed in self.unconfirmed.items():
            if context.tick >= committed.retry_tick:
                committed.retry_tick = context.tick + _RETRY_TICKS
                for peer in committed.remaining:
                    if not self._detector.is_unreachable(peer):
                        self.answer_query(peer, number)
        if context.now >= self.trim_time:
            self.trim_time = context.now + TRIM_INTERVAL_SECONDS
            self._trim_witnesses()

    def create_positions_record(self) -> Released:
        return Released([], self._positions.copy())

    def list_unreleased(self) -> dict[int, CommitRecord]:
        return {number: entry.record for number, entry in self.unconfirmed.items()}

    def _trim_witnesses(self) -> None:
        if self._confirmed:
            self._context.log(Released(self._confirmed, self._positions.copy()))
            self._confirmed = []
            self.schedule_trim()
        if not self._untrimmed_witnesses:
            return
        name = self._context.name
        undecided = [number for coordinator, number in self._ledger.participations if coordinator == name]
        retained = frozenset([*undecided, *self.unconfirmed])
        self._watermark = self._fencing.create_identifier()
        trim = Trim(self._watermark, retained, self._positions.copy())
        # A witness that has trimmed may lose its disk, and copy the records of one that has not.
        self._untrimmed_witnesses.update(self._view.home_witnesses)
        for witness in self._view.home_witnesses:
            self._context.send(witness, trim)
