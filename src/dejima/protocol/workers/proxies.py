"""A worker's stand-ins for the components that only the main process has."""

from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec import structs

from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.consensus import DecisionCallback
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.interface import InvalidStateError
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Query
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.workers.channel_messages import Forwarded, Request


@dataclass(eq=False)
class WorkerBoot:
    """Implements `BootState`. The sequencer accepts an attempt only while these constants hold for it."""

    boot: int
    enlisted_sets: set[str]
    is_registered: bool = True
    is_current: bool = True
    unresolved: set[AttemptId] = field(default_factory=set)
    granted_number: int = 0
    """`Verdict.number` of the trial that was validated last."""

    def create_identifier(self) -> int:
        number, self.granted_number = self.granted_number, 0
        if not number:
            raise InvalidStateError("a worker publishes an attempt for which it has requested no number")
        return number

    def enlist(self, witness_set: str, on_enlisted: Callable[[], None]) -> None:
        raise InvalidStateError(f"a worker has an attempt of the unknown witness set {witness_set!r}")


@dataclass(eq=False)
class WorkerProposer:
    """Implements `Proposer`. The sequencer runs the ballots, and assigns no attempt while they stall."""

    _send_proposal: Callable[[AttemptId, CommitRecord], None]
    is_stalled: bool = False
    instances: dict[AttemptId, tuple[CommitRecord, DecisionCallback]] = field(default_factory=dict)

    def decide_attempt(
        self,
        attempt_id: AttemptId,
        incarnations: tuple[int, ...],
        record: CommitRecord,
        on_decided: DecisionCallback,
    ) -> None:
        self.instances[attempt_id] = record, on_decided
        self._send_proposal(attempt_id, record)

    def finish_instance(self, attempt_id: AttemptId, timestamp: int | None) -> None:
        """`timestamp` is None for an abort. The sequencer may have raised it for a floor."""
        record, on_decided = self.instances.pop(attempt_id)
        on_decided(attempt_id, None if timestamp is None else structs.replace(record, timestamp=timestamp))


class WorkerDelivery(Delivery):
    """Sends each decision once. The sequencer tracks the same confirmations, and does all the rest."""

    def __init__(
        self,
        membership_view: MembershipView,
        clock: Clock,
        outbox: Outbox,
        order: TimestampOrder,
        attempts: AttemptTable,
        requests: list[Request],
    ) -> None:
        super().__init__(membership_view, clock, outbox, order, attempts)
        self._requests = requests

    def answer_query(self, sender: str, number: int) -> None:
        self._requests.append(Forwarded(sender, Query(number)))

    def schedule_trim(self) -> None:
        """The sequencer does so when it discards the attempt."""

    def _release_attempt(self, number: int) -> None:
        """The sequencer has got the same confirmations."""
