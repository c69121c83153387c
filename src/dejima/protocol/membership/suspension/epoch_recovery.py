"""Tells a resynchronizing peer which members are suspended, before it copies any row."""

from collections.abc import Mapping
from dataclasses import dataclass

from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.suspension.controller import Controller
from dejima.protocol.membership.suspension.epochs import Epochs
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.suspension_messages import EpochReply, EpochRequest

_RETRY_SECONDS = 0.2
_NOTICE_HEARTBEAT_COUNT = 12
"""The controller tells its neighbors of a switch at this many heartbeats, and then at every such one."""


@dataclass(eq=False)
class EpochRecovery:
    """A peer asks the controller. The controller asks its neighbors and the parties of all switches."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _fencing: Fencing
    _groups: Groups
    _epochs: Epochs
    _controller: Controller

    def __post_init__(self) -> None:
        self._answered_peers: set[str] = set()
        self._retry_time = 0.0
        self._has_epochs = False
        self._heartbeat_count = 0
        """Since the last switch."""
        self._epochs.listeners.append(self._handle_epochs)

    def _handle_epochs(self, epochs: Mapping[str, int]) -> None:
        self._heartbeat_count = 0
        self.send_notices()

    def send_notices(self) -> None:
        """The controller may be the only party of a switch, so its neighbors keep a copy of the epochs."""
        suspension, epochs = self._membership_view.alliance.suspension, self._epochs.state.epochs
        if not (epochs and suspension and suspension.controller == self._membership_view.name):
            return
        if (
            self._heartbeat_count < _NOTICE_HEARTBEAT_COUNT
            or self._heartbeat_count % _NOTICE_HEARTBEAT_COUNT == 0
        ):
            neighbors = self._membership_view.listed_peers & self._groups.list_neighbors()
            for neighbor in sorted(neighbors.difference(suspension.members)):  # The others are polled.
                self._outbox.send(neighbor, EpochReply(0, epochs.copy()))
        self._heartbeat_count += 1

    def list_awaited_peers(self) -> list[str]:
        """A peer that no switch has needed counts only while it is reachable."""
        name, alliance = self._membership_view.name, self._membership_view.alliance
        if alliance.suspension is None or self._has_epochs:
            return []
        required_peers = peers = {alliance.suspension.controller}
        if name in peers:
            members = set(alliance.suspension.members)
            groups = (group for group in alliance.groups.values() if not members.isdisjoint(group.members))
            parties = {peer for group in groups for peer in group.members if peer != name}
            required_peers = parties - self._epochs.state.list_suspended_members()
            peers = parties | self._groups.list_neighbors()
        return [
            peer
            for peer in sorted((self._membership_view.listed_peers & peers) - self._answered_peers)
            if peer in required_peers or peer not in self._detector.unreachable
        ]

    def fetch_epochs(self) -> bool:
        """Return whether this peer knows the epochs, and no write can omit it. Ask again if that is due."""
        peers = self.list_awaited_peers()
        self._has_epochs = not peers
        if peers and self._clock.now >= self._retry_time:
            self._retry_time = self._clock.now + _RETRY_SECONDS
            for peer in peers:
                self._detector.probe_node(peer)
                self._outbox.send(peer, EpochRequest(self._fencing.nonce))
        return self._has_epochs and not self._epochs.state.is_suspended(self._membership_view.name)

    def handle_request(self, sender: str, request: EpochRequest) -> None:
        """A switch for which `sender` has voted may still commit, so the answer waits for it."""
        if self._fencing.is_resynchronizing:
            is_settled = sender == self._epochs.controller or self._has_epochs
        else:
            is_settled = not self._controller.is_switching()
        if is_settled:
            self._outbox.send(sender, EpochReply(request.nonce, self._controller.select_epochs(sender)))

    def handle_reply(self, sender: str, reply: EpochReply) -> None:
        is_answer = self._fencing.is_resynchronizing and reply.nonce == self._fencing.nonce
        if is_answer:
            self._answered_peers.add(sender)
        if is_answer or sender == self._epochs.controller:
            self._epochs.adopt_epochs(reply.epochs)
