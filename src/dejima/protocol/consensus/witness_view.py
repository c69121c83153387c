"""What a peer knows about the incarnations of witnesses, and which of their replies it may count."""

from collections.abc import Callable

from dejima.protocol.consensus.witness_messages import IncarnationVector
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.view import MembershipView


class WitnessView:
    def __init__(self, membership_view: MembershipView, detector: FailureDetector) -> None:
        self._witness_sets = witness_sets = membership_view.alliance.witness_sets
        self._detector = detector
        self.home_set = membership_view.alliance.peers[membership_view.name]
        self.home_witnesses = witness_sets[self.home_set]
        self.locations = membership_view.alliance.witness_locations
        self.incarnations = {self.home_set: (0,) * len(self.home_witnesses)}
        """Of the home set, and of every other set that has answered this peer."""
        self.stamps: dict[str, IncarnationVector] = {}
        """The latest of each witness."""
        self.on_new_stamp: Callable[[str, IncarnationVector], None] = lambda witness, stamp: None

    def handle_stamp(self, witness: str, stamp: IncarnationVector) -> None:
        if stamp == self.stamps.get(witness):
            return
        set_name, index = self.locations[witness]
        known = self.incarnations.get(set_name) or (0,) * len(self._witness_sets[set_name])
        if len(stamp.incarnations) != len(known):
            raise ProtocolViolationError(f"{witness} is configured with another witness set")
        self.incarnations[set_name] = tuple(map(max, known, stamp.incarnations))
        if stamp.incarnations[index] >= known[index]:
            self.stamps[witness] = stamp
            self.on_new_stamp(witness, stamp)

    def is_valid(self, witness: str, stamp: IncarnationVector, attempt_incarnations: tuple[int, ...]) -> bool:
        """Return whether a reply with `stamp` counts toward a quorum for an attempt.

        A superseded incarnation may have lost what it acknowledged. A recovering one may have lost
        promises, unless the attempt began after it did.
        """
        set_name, index = self.locations[witness]
        incarnation = stamp.incarnations[index]
        if incarnation < self.incarnations[set_name][index]:
            return False
        return not stamp.is_recovering or attempt_incarnations[index : index + 1] == (incarnation,)

    def has_home_quorum(self, attempt_incarnations: tuple[int, ...]) -> bool:
        """Return whether a commit record is likely to be decided. If not, refusing beats blocking."""
        if not self._detector.unreachable:
            return True
        usable_count = 0
        for witness in self.home_witnesses:
            stamp = self.stamps.get(witness)
            is_usable = (
                stamp is None
                or not stamp.is_recovering
                or self.is_valid(witness, stamp, attempt_incarnations)
            )
            usable_count += is_usable and not self._detector.is_unreachable(witness)
        return 2 * usable_count > len(self.home_witnesses)
