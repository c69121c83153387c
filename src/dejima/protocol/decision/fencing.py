"""The start-up check: a peer votes only after its witnesses confirm that its log is not an old copy."""

from collections import defaultdict
from collections.abc import Callable
from random import Random

from dejima.errors import OrderingChangedError
from dejima.protocol.clock import Clock
from dejima.protocol.decision.witness_view import WitnessView
from dejima.protocol.identifiers import BOOT_SHIFT, AttemptId
from dejima.protocol.membership.roster import Roster
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import Identity
from dejima.protocol.recovery import RecoveredState
from dejima.protocol.witness_messages import Enlist, Enlisted, Register, RegisterReply

_RETRY_TICKS = 5


class Fencing:
    """Registers this boot with every witness set that may hold one of this peer's revisions."""

    def __init__(
        self,
        roster: Roster,
        clock: Clock,
        outbox: Outbox,
        random: Random,
        view: WitnessView,
        recovered: RecoveredState,
    ) -> None:
        ordering = roster.alliance.settings.ordering
        if recovered.identity.boot and recovered.identity.ordering != ordering:
            raise OrderingChangedError(roster.name, recovered.identity.ordering, ordering)
        self._roster = roster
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
        self.position_offset = recovered.identity.position_offset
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
        if self.is_resynchronizing:
            self.position_offset = boot << BOOT_SHIFT
        nonce, position = (
            self._random.getrandbits(63),
            self._recovered_position + self.position_offset,
        )
        self._request = Register(boot, nonce, self._recovered_revision, position, self.is_resynchronizing)
        self._approvals: dict[str, set[str]] = {self._view.home_set: set()}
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
        return Identity(
            self.boot,
            last_revision,
            self.fence_reason,
            self.is_resynchronizing,
            self.position_offset,
            None if self.is_current else self._recovered_position,
            self._roster.alliance.settings.ordering,
        )

    def resolve_attempt(self, attempt_id: AttemptId) -> None:
        self.unresolved.discard(attempt_id)
        if self.is_current:
            self._log_identity()

    def handle_register_reply(self, sender: str, reply: RegisterReply) -> None:
        self._view.handle_stamp(sender, reply.stamp)
        if self.is_approved or reply.nonce != self._request.nonce:
            return
        if reply.is_stale and self.is_resynchronizing:
            self._start_boot(reply.boot + 1)
            return
        if reply.is_stale:
            self.fence_peer(
                f"witness {sender} has seen a later state of this peer than its log and mirror hold"
            )
            return
        self.lost_attempts.update(reply.numbers)
        witness_sets = self._roster.alliance.witness_sets
        self._approvals.setdefault(self._view.locations[sender][0], set()).add(sender)
        new_sets = [name for name in reply.witness_sets if name in witness_sets.keys() - self._approvals]
        if new_sets:
            self._approvals.update({name: set() for name in new_sets})
            self._send_requests()
        if all(2 * len(approvals) > len(witness_sets[name]) for name, approvals in self._approvals.items()):
            self.is_approved = True
            if not self.is_resynchronizing:
                self.complete_registration()

    def complete_registration(self) -> None:
        self.is_registered, self.is_resynchronizing = True, False
        self._log_identity()

    def _log_identity(self) -> None:
        self._outbox.log(self.create_identity())
        if self.is_current:
            self._outbox.call_when_durable(setattr, self, "is_position_verified", True)

    def verify_position(self, witness: str, position: int, attempt_id: AttemptId) -> bool:
        """Return whether an attempt that `witness` has forgotten must have aborted. If not, fence."""
        if attempt_id in self.unresolved and position > self._request.position:
            self.fence_peer(f"witness {witness} has seen position={position}, which the log and mirror lack")
        return not self.fence_reason

    def verify_revision(self, coordinator: str, revision: int) -> bool:
        """Return whether a committed `revision` that is not open here has been applied. If not, fence."""
        request = self._request
        if request.last_revision < revision < self.boot << BOOT_SHIFT and not request.is_resynchronizing:
            self.fence_peer(f"{coordinator} has committed revision={revision}, which the log and mirror lack")
        return not self.fence_reason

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
            for name, approvals in self._approvals.items():
                for witness in self._roster.alliance.witness_sets[name]:
                    if witness not in approvals:
                        self._outbox.call_when_durable(self._outbox.send, witness, self._request)
        for name in self._enlist_waiters:
            for witness in self._view.home_witnesses:
                self._outbox.send(witness, Enlist(name))

    def fence_peer(self, reason: str) -> None:
        self.fence_reason = reason
        self._outbox.log(self.create_identity())
        self._outbox.call_when_durable(lambda: None)
