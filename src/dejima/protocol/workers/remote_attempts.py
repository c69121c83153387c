"""What the sequencer knows of a worker, and of each attempt that the worker evaluates."""

import math
from dataclasses import dataclass, field

from dejima.model.changes import LockSet
from dejima.protocol.attempts.participant_state import ParticipantState, Revision
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.messages import Header
from dejima.protocol.recent import RecentMap
from dejima.protocol.sequencer.apply_queue import ApplyLatch
from dejima.protocol.workers import channel_messages as channel
from dejima.protocol.workers.channel_messages import HANDOVER_SHIFT


@dataclass(slots=True)
class NoticeOutbox:
    """The unsent notices for all generations of a worker."""

    notices: list[channel.Notice] = field(default_factory=list)
    due_time: float = math.inf

    def add_notice(self, notice: channel.Notice, due_time: float = 0.0) -> None:
        self.notices.append(notice)
        if due_time < self.due_time:
            self.due_time = due_time


@dataclass(eq=False)
class WorkerLink:
    """Lasts for one generation of a worker."""

    generation: int
    outbox: NoticeOutbox
    is_open: bool = True
    slot_mask: int = 0
    attempts: dict[int, "RemoteAttempt"] = field(default_factory=dict)
    """By handle, until they are applied, discarded or taken over."""
    unopened_headers: dict[AttemptId, Header] = field(default_factory=dict)
    """Of the attempts that were assigned to the worker, until their `Open`."""
    pinned_latches: dict[int, list[ApplyLatch]] = field(default_factory=dict)
    """By the handle of each `Pin`."""
    applied_locks: RecentMap[int, LockSet] = field(default_factory=lambda: RecentMap(256))
    """By handle, the objects that `CommitHistory` has got."""
    expedite_end_time: float = 0.0

    def send_notice(self, notice: channel.Notice) -> None:
        self.outbox.add_notice(notice)

    def expedite_notices(self, now: float) -> None:
        self.expedite_end_time = now + channel.EXPEDITE_SECONDS
        if self.outbox.notices:
            self.outbox.due_time = 0.0

    def __contains__(self, owner: object) -> bool:
        """Return whether the worker's own lock table has the locks of `owner`."""
        return type(owner) is RemoteAttempt and owner.link is self


class RemoteAttempt(ParticipantState):
    """Has the locks and the revisions of the attempt, but no input and no execution.

    Decisions, seals and the apply treat it like any other, and it passes their results on to the worker.
    """

    __slots__ = ("_clock", "floor", "handle", "handover_count", "is_claim", "is_validated", "link")
    is_remote = True

    def __init__(
        self, header: Header, clock: Clock, link: WorkerLink, handle: int, handover_count: int
    ) -> None:
        super().__init__(header, {}, clock)
        self.link: WorkerLink | None = link
        """None once the worker has no more part in it."""
        self.handle = handle
        self.handover_count = handover_count
        self._clock = clock
        self.is_claim = False
        self.floor = 0
        """If the worker coordinates it, the lowest timestamp with which it may be proposed."""
        self.is_validated = False
        """The worker may have sent deltas, or votes that depend on a trial."""
        self.vote_count = handover_count + 1 << HANDOVER_SHIFT  # This process votes only to abort it.
        link.attempts[handle] = self

    def detach(self, notice: channel.Notice | None) -> None:
        """Ignore the worker's further requests for this attempt, and send it a last `notice`."""
        if (link := self.link) is not None:
            del link.attempts[self.handle]
            self.link = None
            if notice is not None:
                link.send_notice(notice)

    def record_commit(self, revision: Revision | None, timestamp: int) -> None:
        super().record_commit(revision, timestamp)
        if self.link is not None and revision is not None:
            self._report_commit(
                self.link, channel.Committed(self.handle, revision.record.revision, timestamp)
            )

    def record_apply(self) -> None:
        super().record_apply()
        if self.link is not None:
            self.link.applied_locks.put(self.handle, self.held_locks)
            self._report_commit(self.link, channel.Applied(self.handle))
            self.detach(None)

    def record_abort(self) -> None:
        super().record_abort()
        self.detach(channel.Ended(self.handle))

    def _report_commit(self, link: WorkerLink, notice: channel.Committed | channel.Applied) -> None:
        """Only a range, its batches and the worker's other attempts can wait for `notice`."""
        now = self._clock.now
        is_awaited = self.is_claim or now < link.expedite_end_time
        link.outbox.add_notice(notice, 0.0 if is_awaited else now + channel.MAX_DEFERRAL_SECONDS)
