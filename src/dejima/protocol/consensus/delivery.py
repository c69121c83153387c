"""A coordinator's decided attempts: delivers decisions and collects confirmations."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from dejima.config.model import MIN_WIDE_GROUP_SIZE
from dejima.model.transactions import MemberReplies
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.wide_groups import get_width_allowance
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Confirm, Decision, Finished
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.tracing import ReplyTrace

RETRY_TICKS = 15


def get_retry_interval(record: CommitRecord) -> int:
    """Return the ticks after which the participants that have not confirmed get the decision again."""
    count = len(record.revisions)
    return RETRY_TICKS + (get_width_allowance(count) if count >= MIN_WIDE_GROUP_SIZE else 0)


@dataclass(slots=True)
class UnconfirmedCommit:
    record: CommitRecord
    remaining: dict[str, int]
    """Participants that have not confirmed."""
    origins: list[str]
    retry_tick: int
    on_confirm: Callable[[Collection[str]], None] | None = None
    """Called with `remaining` after each confirmation but the last."""
    waiters: list[tuple[Collection[str], Callable[[], None]]] = field(default_factory=list)
    """The arguments of the calls of `wait_for_applies` that are still open."""
    confirmations: ReplyTrace | None = None
    replies: MemberReplies | None = None
    select_replies: Callable[[str], dict[int, MemberReplies]] | None = None
    """Returns the `Finished.replies` for an origin."""


class Delivery(ABC):
    def __init__(
        self,
        membership_view: MembershipView,
        clock: Clock,
        outbox: Outbox,
        order: TimestampOrder,
        attempts: AttemptTable,
    ) -> None:
        self._membership_view = membership_view
        self._clock = clock
        self._outbox = outbox
        self._order = order
        self._attempts = attempts
        self.unconfirmed: dict[int, UnconfirmedCommit] = {}

    def deliver_commit(self, attempt_id: AttemptId, record: CommitRecord, origins: list[str]) -> None:
        """Have every participant apply the attempt, and then tell `origins`."""
        name, number = attempt_id
        clock = self._order.read_clock()
        for peer, revision in record.revisions.items():
            if peer != name:
                self._outbox.send(peer, Decision(number, record.timestamp, revision, clock))
        self.track_commit(attempt_id, record, origins)

    def track_commit(self, attempt_id: AttemptId, record: CommitRecord, origins: list[str]) -> None:
        """Like `deliver_commit`, if the first `Decision` messages are sent elsewhere."""
        name, number = attempt_id
        retry_tick = self._clock.tick + get_retry_interval(record) + self._clock.slack_ticks
        self.unconfirmed[number] = UnconfirmedCommit(record, record.revisions.copy(), origins, retry_tick)
        participation = self._attempts.participations[attempt_id]
        participation.commit_record = record
        if participation.trace:
            self.unconfirmed[number].confirmations = ReplyTrace(self._clock)
        self._attempts.commit_revision(participation, record.timestamp, record.revisions[name])

    def wait_for_applies(self, number: int, peers: Collection[str], on_applied: Callable[[], None]) -> None:
        """Call `on_applied` once `peers` have confirmed the attempt that `deliver_commit` has just got."""
        self.unconfirmed[number].waiters.append((peers, on_applied))

    def handle_confirm(self, sender: str, confirm: Confirm) -> None:
        committed = self.unconfirmed.get(confirm.number)
        if committed is None:
            return
        if committed.remaining.pop(sender, None) is not None:
            if committed.replies:
                committed.replies.confirmations.append((sender, self._clock.now))
            if committed.confirmations:
                committed.confirmations.add_reply(sender)
        waiters, committed.waiters = committed.waiters, []
        for peers, on_applied in waiters:
            if committed.remaining.keys().isdisjoint(peers):
                on_applied()
            else:
                committed.waiters.append((peers, on_applied))
        if not committed.remaining:
            del self.unconfirmed[confirm.number]
            self._release_attempt(confirm.number)
            if committed.confirmations:
                self._attempts.tracer.finish_replies("last_confirmation", committed.confirmations)
            for origin in committed.origins:
                replies = committed.select_replies(origin) if committed.select_replies else None
                self._outbox.send(origin, Finished(confirm.number, (), replies))
        elif committed.on_confirm is not None:
            committed.on_confirm(committed.remaining)

    @abstractmethod
    def answer_query(self, sender: str, number: int) -> None:
        """Tell a participant what became of an attempt, unless it is still undecided."""

    @abstractmethod
    def schedule_trim(self) -> None:
        """The witnesses may hold ballots of an attempt that has ended."""

    @abstractmethod
    def _release_attempt(self, number: int) -> None:
        """Every participant has confirmed the attempt."""
