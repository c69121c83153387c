"""Stops a peer's database at one timestamp of the global order, for the moment it takes to open a snapshot.

Every member of a group applies the same changes to it at the same timestamps. So snapshots that hold exactly
the commits below one timestamp have equal shared tables.
"""

import math
from collections import deque

from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import VerifyReply, VerifyRequest
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.apply_queue import ApplyQueue
from dejima.protocol.sequencer.ordering import TimestampOrder


class SnapshotBarrier:
    """The driver opens and scans the snapshots. It takes the messages about them from `inbox`."""

    def __init__(
        self,
        membership_view: MembershipView,
        outbox: Outbox,
        fencing: Fencing,
        groups: Groups,
        order: TimestampOrder,
        apply_queue: ApplyQueue,
    ) -> None:
        self.inbox: deque[tuple[str, VerifyRequest | VerifyReply]] = deque()
        self.send_message = outbox.send
        self._name = membership_view.name
        self._fencing = fencing
        self._groups = groups
        self._order = order
        self._apply_queue = apply_queue
        self._required_position: int | None = None

    def handle_message(self, sender: str, message: VerifyRequest | VerifyReply) -> None:
        if sender != self._name:
            self._groups.get_common_group(message.group, sender)
        self.inbox.append((sender, message))

    def read_clock(self) -> int:
        return max(self._order.released_timestamp + 1, self._order.create_timestamp())

    def hold_commits(self, timestamp: int) -> bool:
        """Apply no commit at or above `timestamp`. Return False if this peer may already have applied one."""
        order = self._order
        if order.released_timestamp >= timestamp or not self._fencing.is_current:
            return False
        order.barrier = timestamp
        order.skip_commits(timestamp)
        self._required_position = None
        return True

    def is_reached(self) -> bool:
        """Return whether the database has every commit below the timestamp. New votes are above it."""
        if self._required_position is None:
            if self._order.has_attempt_below_barrier():
                return False
            self._required_position = self._apply_queue.position + len(self._apply_queue.queue)
        return self._apply_queue.position >= self._required_position

    def release_commits(self) -> bool:
        """Remove the barrier, and return whether it was set."""
        timestamp, self._order.barrier = self._order.barrier, math.inf
        return timestamp != math.inf
