"""Returns the idempotency keys of a resynchronizing peer's shared writes to its database, as digests."""

from collections.abc import Collection
from dataclasses import dataclass
from random import Random

from dejima.engine.interface import Commit
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.key_digests import KeyDigester, format_result_key, split_digests
from dejima.protocol.membership.tracking import COPY_ID
from dejima.protocol.outbox import Outbox
from dejima.protocol.recovery_messages import KeyDigestReply, KeyDigestRequest
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit

_RETRY_TICKS = 15


@dataclass(eq=False)
class KeyRecovery:
    _clock: Clock
    _outbox: Outbox
    _random: Random
    _fencing: Fencing
    _apply_queue: ApplyQueue
    _digester: KeyDigester

    def __post_init__(self) -> None:
        self._requests: dict[str, KeyDigestRequest] = {}
        self._retry_ticks: dict[str, int] = {}
        self._last_replies: dict[str, KeyDigestReply] = {}

    def fetch_digests(self, neighbor: str) -> bool:
        """Send the next request if it is due, and return whether `neighbor` has sent all its digests."""
        if neighbor not in self._requests:
            self._requests[neighbor] = KeyDigestRequest(self._random.getrandbits(63), None)
        request = self._requests[neighbor]
        if request.end_block != 0 and self._clock.tick >= self._retry_ticks.get(neighbor, 0):
            self._retry_ticks[neighbor] = self._clock.tick + _RETRY_TICKS
            self._outbox.send(neighbor, request)
        return request.end_block == 0

    def check_group(self, group: str, members: Collection[str]) -> bool:
        """Return whether the digests that the other `members` have sent are all that `group` has.

        Fence the peer if every member has answered, and each has lost its log or joined after this peer.
        """
        replies = [self._last_replies[member] for member in members if member in self._last_replies]
        if self._fencing.may_lose_keys or any(
            not reply.has_lost_digests and group not in reply.joined_groups for reply in replies
        ):
            return True
        if len(replies) < len(members):
            return False
        if replies:
            has_lost_digests = any(reply.has_lost_digests for reply in replies)
            cause = "its earlier partners have left or were suspended"
            cause = "one has lost its log too" if has_lost_digests else cause
            self._fencing.fence_peer(
                f"resynchronization failed: no member of group {group} has all digests of this peer's "
                f"idempotency keys, because {cause}; repeat it with --lost-secret"
            )
        return not self._fencing.fence_reason

    def handle_reply(self, sender: str, reply: KeyDigestReply) -> None:
        request = self._requests.get(sender)
        if request is None or request.nonce != reply.nonce or not self._fencing.is_resynchronizing:
            return
        digests = split_digests(reply.digests)
        usable_digests = [digest for digest in digests if digest.startswith(self._digester.secret_id)]
        if len(usable_digests) < len(digests) and not self._fencing.may_lose_keys:
            self._fencing.fence_peer(
                f"resynchronization failed: {sender} keeps idempotency keys under another secret; restore "
                "the former node.pem and node.secret and repeat it, or repeat it with --lost-secret"
            )
            return
        if usable_digests:
            results = [(format_result_key(digest), digest) for digest in usable_digests]
            self._apply_queue.enqueue_local(QueuedCommit(Commit(COPY_ID, [], results), {}, view_changes={}))
        self._requests[sender] = KeyDigestRequest(self._random.getrandbits(63), reply.end_block)
        self._retry_ticks[sender] = 0
        if reply.end_block == 0:
            self._last_replies[sender] = reply
