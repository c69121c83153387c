"""Tells a resynchronizing peer which members are suspended, before it copies any row."""

from dataclasses import dataclass

from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.membership.roster import Roster
from dejima.protocol.membership.suspension.controller import Controller
from dejima.protocol.membership.suspension.epochs import Epochs
from dejima.protocol.outbox import Outbox
from dejima.protocol.suspension_messages import EpochReply, EpochRequest

_RETRY_SECONDS = 0.2


@dataclass(eq=False)
class EpochRecovery:
    """A peer asks the controller. The controller asks the parties of all possible switches."""

    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _fencing: Fencing
    _epochs: Epochs
    _controller: Controller

    def __post_init__(self) -> None:
        self._answered_peers: set[str] = set()
        self._retry_time = 0.0

    def list_awaited_peers(self) -> list[str]:
        name, alliance = self._roster.name, self._roster.alliance
        if alliance.suspension is None:
            return []
        peers = {alliance.suspension.controller}
        if name in peers:
            members = set(alliance.suspension.members)
            groups = (group for group in alliance.groups.values() if not members.isdisjoint(group.members))
            peers = {peer for group in groups for peer in group.members if peer != name}
            peers -= self._epochs.state.list_suspended_members()
        return sorted((self._roster.listed_peers & peers) - self._answered_peers)

    def fetch_epochs(self) -> bool:
        """Return whether this peer knows the epochs, and no write can omit it. Ask again if that is due."""
        peers = self.list_awaited_peers()
        if peers and self._clock.now >= self._retry_time:
            self._retry_time = self._clock.now + _RETRY_SECONDS
            for peer in peers:
                self._outbox.send(peer, EpochRequest(self._fencing.nonce))
        return not peers and not self._epochs.state.is_suspended(self._roster.name)

    def handle_request(self, sender: str, request: EpochRequest) -> None:
        """A switch for which `sender` has voted may still commit, so the answer waits for it."""
        if self._fencing.is_resynchronizing:
            is_settled = sender == self._epochs.controller or not self.list_awaited_peers()
        else:
            is_settled = not self._controller.is_switching()
        if is_settled:
            self._outbox.send(sender, EpochReply(request.nonce, self._controller.select_epochs(sender)))

    def handle_reply(self, sender: str, reply: EpochReply) -> None:
        if self._fencing.is_resynchronizing and reply.nonce == self._fencing.nonce:
            self._answered_peers.add(sender)
            self._epochs.adopt_epochs(reply.epochs)
