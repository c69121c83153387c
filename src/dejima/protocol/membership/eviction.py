"""Finishes the committed attempts that wait for an evicted peer.

Its confirmation is waived once every other participant has applied the attempt and shares no group with it.
A member that merely deletes a name from its own alliance.toml therefore releases nothing.
"""

from dataclasses import dataclass

from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Confirm, ReleaseReply, ReleaseRequest
from dejima.protocol.outbox import Outbox
from dejima.protocol.transactions.table import TransactionTable


@dataclass(eq=False)
class Evictions:
    _membership_view: MembershipView
    _outbox: Outbox
    _groups: Groups
    _consensus: Consensus
    _transactions: TransactionTable
    _attempts: AttemptTable
    _delivery: Delivery

    def __post_init__(self) -> None:
        self._orphans: dict[AttemptId, CommitRecord] = {}
        """Attempts of evicted coordinators that have clients here."""
        self._awaited: dict[tuple[AttemptId, tuple[str, ...]], list[str]] = {}

    def request_releases(self) -> None:
        listed, unacknowledged = self._membership_view.listed_peers, self._transactions.unacknowledged
        self._orphans = {key: record for key, record in self._orphans.items() if key in unacknowledged}
        for attempt_id in unacknowledged:
            if attempt_id[0] not in listed and not (
                attempt_id in self._orphans or attempt_id in self._consensus.instances
            ):
                self._consensus.decide_attempt(attempt_id, (), None, self._adopt_orphan)
        records = self._orphans | {
            (self._membership_view.name, number): committed.record
            for number, committed in self._delivery.unconfirmed.items()
            if listed.isdisjoint(committed.remaining)
        }
        previous, self._awaited = self._awaited, {}
        for attempt_id, record in records.items():
            key = (attempt_id, tuple(peer for peer in record.revisions if peer not in listed))
            self._awaited[key] = previous.get(key) or [peer for peer in record.revisions if peer in listed]
            for peer in self._awaited[key]:
                self._outbox.send(peer, ReleaseRequest(*key))

    def _adopt_orphan(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        """The attempt committed, so the witnesses lack its record only if every participant confirmed it."""
        if record is None:
            self._transactions.acknowledge_attempt(attempt_id)
        else:
            self._orphans[attempt_id] = record

    def handle_request(self, sender: str, request: ReleaseRequest) -> None:
        groups = self._groups
        is_neighbour = any(
            groups.has_member(name, peer) for name in groups.records for peer in request.evicted
        )
        if not is_neighbour and request.attempt_id not in self._attempts.participations:
            self._outbox.send(sender, ReleaseReply(request.attempt_id, request.evicted))

    def handle_reply(self, sender: str, reply: ReleaseReply) -> None:
        awaited = self._awaited.get((reply.attempt_id, reply.evicted), [])
        if sender not in awaited:
            return
        awaited.remove(sender)
        if not awaited and reply.attempt_id in self._orphans:
            self._transactions.acknowledge_attempt(reply.attempt_id)
        elif not awaited:
            for peer in reply.evicted:
                self._delivery.handle_confirm(peer, Confirm(reply.attempt_id[1], b""))
