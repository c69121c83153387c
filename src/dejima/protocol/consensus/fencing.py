"""The start-up check: a peer votes only after its witnesses confirm that its log is not an old copy."""

from collections import defaultdict
from collections.abc import Callable
from random import Random
from typing import Protocol

from msgspec.structs import replace

from dejima.protocol.clock import Clock
from dejima.protocol.consensus.witness_messages import (
    Enlist,
    Enlisted,
    Heartbeat,
    IncarnationVector,
    Register,
    RegisterReply,
)
from dejima.protocol.consensus.witness_view import WitnessView
from dejima.protocol.identifiers import BOOT_SHIFT, AttemptId
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import Identity
from dejima.protocol.recovery import RecoveredState
from dejima.protocol.sequencer.positions import (
    KEY_BYTES,
    decrypt_position,
    encrypt_position,
    upgrade_position,
)

_RETRY_TICKS = 5
_MAX_GAP_COUNT = 64


class BootState(Protocol):
    """What the evaluation and the coordination of attempts need of `Fencing`."""

    boot: int
    is_registered: bool
    unresolved: set[AttemptId]
    enlisted_sets: set[str]

    @property
    def is_current(self) -> bool: ...

    def create_identifier(self) -> int: ...

    def enlist(self, witness_set: str, on_enlisted: Callable[[], None]) -> None: ...


class Fencing:
    """Registers this boot with every witness set that may hold one of this peer's revisions."""

    def __init__(
        self,
        membership_view: MembershipView,
        clock: Clock,
        outbox: Outbox,
        random: Random,
        view: WitnessView,
        recovered: RecoveredState,
    ) -> None:
        self._membership_view = membership_view
        self._clock = clock
        self._outbox = outbox
        self._random = random
        self._view = view
        unverified_position = recovered.identity.unverified_position
        self._recovered_position = recovered.position if unverified_position is None else unverified_position
        self.is_position_verified = False
        """Later boots will register with their true position, so other nodes may learn this one's."""
        self._recovered_revision = recovered.last_revision
        self.fence_reason = recovered.identity.fence_reason
        self.is_resynchronizing = recovered.identity.is_resynchronizing
        self.first_identifier = recovered.identity.first_identifier
        """Not 0 if this peer has ever resynchronized."""
        self.position_key = recovered.identity.position_key
        self._reported_position, self._reported_time = -1, 0
        self._earlier_gaps = recovered.identity.revision_gaps
        self._is_vouched = False
        self._is_vouched_by_mirror = recovered.is_vouched_by_mirror
        self.recent_commits = recovered.recent_commits
        self.may_lose_keys = recovered.identity.may_lose_keys
        self.matches_keys = recovered.identity.matches_keys
        self.last_commit_time = recovered.identity.last_commit_time
        self.is_approved = False
        self.is_registered = False
        """The witnesses have approved this boot, and no resynchronization is in progress."""
        self.lost_attempts: set[int] = set()
        """Attempts of a resynchronizing peer that only its witnesses remember."""
        self.unresolved = set(recovered.prepared)
        """Attempts that were prepared before this boot and are still without an outcome here."""
        self.enlisted_sets = {view.home_set}
        self._enlist_replies: defaultdict[str, set[str]] = defaultdict(set)
        self._enlist_waiters: dict[str, list[Callable[[], None]]] = {}
        if recovered.is_log_stale and not self.fence_reason:
            self.fence_reason = f"the log ends before the database's position={recovered.position}"
        self._start_boot(recovered.identity.boot + 1)
        self._clock.add_timer(self._handle_tick, lambda: not self.is_registered)

    def _start_boot(self, boot: int) -> None:
        self.boot, self.last_identifier = boot, boot << BOOT_SHIFT
        self.nonce = self._random.getrandbits(63)
        if self.is_resynchronizing:
            self.first_identifier = self.last_identifier
        self._request = Register(boot, self.nonce, self._recovered_revision, b"", self.is_resynchronizing)
        self._approvals: dict[str, dict[str, IncarnationVector]] = {self._view.home_set: {}}
        """By witness set and witness, the stamp of its approval."""
        self._unchecked_witnesses = dict.fromkeys(self._view.home_witnesses)
        """Those that may still show that this boot began with an old state."""
        self._outbox.log(self.create_identity())
        self._send_requests()

    @property
    def is_current(self) -> bool:
        """Whether this boot is registered, and has applied or discarded every attempt of earlier boots."""
        return self.is_registered and not self.unresolved

    def create_identifier(self) -> int:
        """Return a number above every attempt number and revision that this peer has ever used."""
        self.last_identifier += 1
        return self.last_identifier

    def create_identity(self) -> Identity:
        last_revision = self.last_identifier if self.is_registered else self._request.last_revision
        is_vouched = self.is_registered or self._is_vouched or self._is_vouched_by_mirror
        return Identity(
            self.boot,
            last_revision,
            self.fence_reason,
            self.is_resynchronizing,
            self.first_identifier,
            None if self.is_current else self._recovered_position,
            is_vouched=is_vouched and not self.fence_reason,
            position_key=self.position_key,
            revision_gaps=self._list_revision_gaps() if self.is_registered else self._earlier_gaps,
            matches_keys=self.matches_keys and self.is_resynchronizing,
            last_commit_time=self.last_commit_time if self.is_resynchronizing else 0.0,
            may_lose_keys=self.may_lose_keys and self.is_resynchronizing,
        )

    def resolve_attempt(self, attempt_id: AttemptId) -> None:
        self.unresolved.discard(attempt_id)
        if self.is_current:
            self._log_identity()

    def handle_register_reply(self, sender: str, reply: RegisterReply) -> None:
        self._view.handle_stamp(sender, reply.stamp)
        if reply.nonce != self.nonce or sender not in self._unchecked_witnesses:
            return
        mark, position = reply.mark, upgrade_position(reply.mark.position)
        is_boot_used = mark.boot >= self.boot and not reply.is_approved
        if is_boot_used and self.is_resynchronizing and not self.is_approved:
            self._start_boot(mark.boot + 1)
        elif is_boot_used and not self.is_approved:
            self.fence_peer(f"witness {sender} has seen a later start of this peer than its log and mirror")
        elif not (
            self.verify_position(sender, position) and self.verify_revision(sender, mark.last_revision)
        ):
            return
        elif is_boot_used:
            del self._unchecked_witnesses[sender]
        elif reply.is_approved:
            self._add_approval(sender, reply)
        else:
            self._request = replace(self._request, position=max(position, self._request.position))
            self._outbox.send(sender, self._request)

    def _add_approval(self, witness: str, reply: RegisterReply) -> None:
        witness_sets = self._membership_view.alliance.witness_sets
        self._approvals[self._view.locations[witness][0]][witness] = reply.stamp
        if not reply.stamp.is_recovering:
            del self._unchecked_witnesses[witness]
        for name in reply.mark.witness_sets:
            if name in witness_sets and name not in self._approvals:
                self._approvals[name] = {}
                self._unchecked_witnesses.update(dict.fromkeys(witness_sets[name]))
                self._send_requests()
        if not self.is_approved:
            self.lost_attempts.update(reply.numbers)
            self._count_approvals()

    def _count_approvals(self) -> None:
        """A recovering witness may have lost its evidence, so it counts only if others have vouched."""
        for name, approvals in self._approvals.items():
            incarnations = self._view.incarnations.get(name, ()) if self._is_vouched else ()
            approval_count = sum(
                self._view.is_valid(*approval, incarnations) for approval in approvals.items()
            )
            if 2 * approval_count <= len(self._membership_view.alliance.witness_sets[name]):
                return
        self.is_approved = True
        if not self.is_resynchronizing:
            self.complete_registration()

    def vouch_for_boot(self) -> None:
        """The mirror process or all neighbors have confirmed that the log is complete."""
        self._is_vouched = True
        if not self.is_approved:
            self._count_approvals()

    def complete_registration(self) -> None:
        self.is_registered, self.is_resynchronizing = True, False
        self.position_key = self.position_key or self._random.randbytes(KEY_BYTES)
        self._log_identity()

    def encrypt_position(self, position: int) -> bytes:
        """Return a durable `position` for other nodes. It requires `is_position_verified`."""
        self._reported_position = position
        self._reported_time = max(self._reported_time + 1, int(self._clock.now * 1e6))
        return encrypt_position(self.position_key, self.boot, self._reported_time, position)

    def send_heartbeat(self, heartbeat: Heartbeat) -> None:
        """It replaces a witness's evidence of earlier boots, so that must have been checked first."""
        approvals = self._approvals[self._view.home_set]
        for witness in self._view.home_witnesses:
            if witness in approvals or witness not in self._unchecked_witnesses:
                self._outbox.send(witness, heartbeat)
        for witness in self._list_unchecked_witnesses():
            self._outbox.send(witness, self._request)

    def _list_unchecked_witnesses(self) -> list[str]:
        """A witness that has restarted since its approval may have lost its promise, and copied evidence."""
        for approvals in self._approvals.values():
            for witness, stamp in approvals.items():
                if not self._view.is_valid(witness, stamp, ()):
                    self._unchecked_witnesses[witness] = None
        return list(self._unchecked_witnesses)

    def _log_identity(self) -> None:
        self._outbox.log(self.create_identity())
        if self.is_current:
            self._outbox.call_when_durable(setattr, self, "is_position_verified", True)

    def verify_position(self, node: str, encrypted: bytes) -> bool:
        """Return whether this peer has every commit up to a position that `node` stores. If not, fence."""
        if encrypted and not self._request.is_resynchronizing:
            boot, position = decrypt_position(self.position_key, encrypted)
            max_position = self._recovered_position if boot < self.boot else self._reported_position
            if position > max_position and boot << BOOT_SHIFT >= self.first_identifier:
                self.fence_peer(f"{node} has seen a later position of this peer than its log and mirror hold")
        return not self.fence_reason

    def verify_revision(self, node: str, revision: int) -> bool:
        """Return whether this peer has, or had, a `revision` that a commit record names. If not, fence."""
        is_of_later_boot = revision > self.last_identifier and not self._request.is_resynchronizing
        if is_of_later_boot or any(low < revision < high for low, high in self._list_revision_gaps()):
            self.fence_peer(f"{node} has seen a commit of {revision=}, which the log and mirror lack")
        return not self.fence_reason

    def _list_revision_gaps(self) -> tuple[tuple[int, int], ...]:
        if self._request.is_resynchronizing:
            return ()
        return (*self._earlier_gaps, (self._recovered_revision, self.boot << BOOT_SHIFT))[-_MAX_GAP_COUNT:]

    def enlist(self, witness_set: str, on_enlisted: Callable[[], None]) -> None:
        """Have the home witnesses remember that every later boot must register with `witness_set` too."""
        waiters = self._enlist_waiters.setdefault(witness_set, [])
        waiters.append(on_enlisted)
        if len(waiters) == 1:
            self._send_requests()

    def handle_enlisted(self, sender: str, reply: Enlisted) -> None:
        senders = self._enlist_replies[reply.witness_set]
        senders.add(sender)
        if 2 * len(senders) > len(self._view.home_witnesses):
            self.enlisted_sets.add(reply.witness_set)
            for on_enlisted in self._enlist_waiters.pop(reply.witness_set, ()):
                on_enlisted()

    def _handle_tick(self) -> None:
        if self._clock.tick % _RETRY_TICKS == 0:
            self._send_requests()

    def _send_requests(self) -> None:
        if not self.is_approved and not self.fence_reason:
            for witness in self._list_unchecked_witnesses():
                self._outbox.call_when_durable(self._outbox.send, witness, self._request)
        for name in self._enlist_waiters:
            for witness in self._view.home_witnesses:
                self._outbox.send(witness, Enlist(name))

    def fence_peer(self, reason: str) -> None:
        self.fence_reason = reason
        self._outbox.log(self.create_identity())
        self._outbox.call_when_durable(lambda: None)
