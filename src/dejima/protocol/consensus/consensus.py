"""The proposer side of Paxos Commit: one single-decree instance per attempt.

An attempt has only two possible values, its commit record and abort. Even ballots carry the first and odd
ballots the second, so any number of proposers can share a ballot. The coordinator proposes at ballot 0
without phase 1. Participants that lose their coordinator all *seal* at ballot 1, and do not compete.
"""

from collections.abc import Callable, Container
from dataclasses import dataclass, field
from random import Random
from typing import Protocol

from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.witness_messages import (
    Accept,
    BallotReply,
    CommitRecord,
    Forgotten,
    Promise,
    Voided,
)
from dejima.protocol.consensus.witness_view import WitnessView
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox

DecisionCallback = Callable[[AttemptId, CommitRecord | None], None]

_RETRY_TICKS = 5
_LAST_IMMEDIATE_BALLOT = 4
"""Higher ballots mean that proposers compete, so they start after a random delay."""


@dataclass(slots=True)
class _Instance:
    attempt_id: AttemptId
    witnesses: tuple[str, ...]
    incarnations: tuple[int, ...]
    on_decided: DecisionCallback
    start_tick: int
    retry_tick: int
    record: CommitRecord | None
    ballot: int
    is_accepting: bool
    replies: dict[str, BallotReply] = field(default_factory=dict)
    voided_by: frozenset[str] = frozenset()

    @property
    def is_voided(self) -> bool:
        """Whether a majority refuses the commit record, so that only an abort can be chosen."""
        return 2 * len(self.voided_by) > len(self.witnesses)


class Proposer(Protocol):
    """What the evaluation and the coordination of attempts need of `Consensus`."""

    is_stalled: bool

    @property
    def instances(self) -> Container[AttemptId]: ...

    def decide_attempt(
        self,
        attempt_id: AttemptId,
        incarnations: tuple[int, ...],
        record: CommitRecord,
        on_decided: DecisionCallback,
    ) -> None: ...


@dataclass(eq=False)
class Consensus:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _random: Random
    _view: WitnessView
    _detector: FailureDetector
    _fencing: Fencing

    def __post_init__(self) -> None:
        self.instances: dict[AttemptId, _Instance] = {}
        self.is_stalled = False
        """Some instance has found no quorum for the unreachable timeout."""
        self._clock.add_timer(self._handle_tick, lambda: self.instances or self.is_stalled)

    def decide_attempt(
        self,
        attempt_id: AttemptId,
        incarnations: tuple[int, ...],
        record: CommitRecord | None,
        on_decided: DecisionCallback,
    ) -> None:
        """Propose `record` as the coordinator, or seal with None. Either may end in either value."""
        alliance, tick = self._membership_view.alliance, self._clock.tick
        witnesses = alliance.witness_sets[alliance.peers[attempt_id[0]]]
        is_seal = record is None
        instance = _Instance(
            attempt_id,
            witnesses,
            incarnations,
            on_decided,
            tick,
            tick + _RETRY_TICKS + self._clock.slack_ticks,
            record,
            ballot=int(is_seal),
            is_accepting=not is_seal,
        )
        self.instances[attempt_id] = instance
        self._send_request(instance)

    def handle_reply(self, sender: str, reply: BallotReply) -> None:
        self._view.handle_stamp(sender, reply.stamp)
        instance = self.instances.get((reply.coordinator, reply.number))
        if instance is None or sender not in instance.witnesses:
            return
        if reply.record is not None:
            instance.record = reply.record
            instance.voided_by -= {sender}  # It may have lost its disk, and copied the record.
        elif instance.record is None and reply.accepted % 2 == 0:
            return  # It answers an `Accept` of an earlier boot, so it omits the commit record.
        instance.replies[sender] = reply
        if 2 * len(instance.replies) <= len(instance.witnesses):
            return
        replies = self._list_valid_replies(instance)
        votes = [other for other in replies if other.accepted == reply.accepted and not other.is_copied]
        if reply.accepted >= 0 and 2 * len(votes) > len(instance.witnesses):
            self._finish(instance, None if reply.accepted % 2 else instance.record)
        elif self._select_request(instance, replies, _LAST_IMMEDIATE_BALLOT):
            instance.start_tick = self._clock.tick  # A quorum answers, however slowly.
            self._send_request(instance)

    def handle_voided(self, sender: str, reply: Voided) -> None:
        instance = self.instances.get((reply.coordinator, reply.number))
        if instance is not None and sender in instance.witnesses:
            instance.voided_by |= {sender}
            if instance.is_voided and instance.ballot % 2 == 0:
                # A refusal does not survive a disk loss, so a majority must accept the abort.
                instance.ballot, instance.is_accepting = instance.ballot + 1, False
                self._send_request(instance)

    def handle_forgotten(self, sender: str, reply: Forgotten) -> None:
        instance = self.instances.get((reply.coordinator, reply.number))
        if instance is not None and self._fencing.verify_position(sender, reply.position):
            self._finish(instance, None)

    def _handle_tick(self) -> None:
        self.is_stalled = False
        timeout_ticks = self._detector.timeout_ticks + self._clock.slack_ticks
        for instance in self.instances.values():
            self.is_stalled |= self._clock.tick - instance.start_tick >= timeout_ticks
            if self._clock.tick >= instance.retry_tick:
                instance.retry_tick = self._clock.tick + self._random.randint(2, 2 * _RETRY_TICKS)
                self._select_request(instance, self._list_valid_replies(instance), None)
                self._send_request(instance)
                for witness in instance.witnesses:
                    self._detector.probe_node(witness)

    def _list_valid_replies(self, instance: _Instance) -> list[BallotReply]:
        is_valid = self._view.is_valid
        return [
            reply
            for witness, reply in instance.replies.items()
            if is_valid(witness, reply.stamp, instance.incarnations)
        ]

    def _select_request(
        self, instance: _Instance, replies: list[BallotReply], last_ballot: int | None
    ) -> bool:
        """Move to phase 2, or to a ballot up to `last_ballot`, if `replies` allow. Return whether it did."""
        ballot = max([instance.ballot, *(reply.promised for reply in replies)])
        promises = [reply for reply in replies if reply.promised == ballot]
        if instance.is_voided:  # Any majority is a quorum, so wait for one without the commit record.
            promises = [reply for reply in promises if reply.accepted < 0 or reply.accepted % 2 == 1]
        is_accepting = instance.is_accepting and ballot == instance.ballot
        if not is_accepting and 2 * len(promises) > len(instance.witnesses):
            accepted = max(reply.accepted for reply in promises)
            has_value = ballot % 2 == 1 or instance.record is not None
            is_accepting = has_value and (accepted < 0 or accepted % 2 == ballot % 2)
            ballot += not is_accepting
        if (ballot, is_accepting) == (instance.ballot, instance.is_accepting):
            return False
        if last_ballot is not None and ballot > max(last_ballot, instance.ballot):
            return False
        instance.ballot, instance.is_accepting = ballot, is_accepting
        return True

    def _send_request(self, instance: _Instance) -> None:
        coordinator, number = instance.attempt_id
        request: Accept | Promise
        if instance.is_accepting:
            record = None if instance.ballot % 2 else instance.record
            request = Accept(coordinator, number, instance.ballot, record)
        else:
            request = Promise(coordinator, number, instance.ballot)
        for witness in instance.witnesses:
            self._outbox.send(witness, request)

    def _finish(self, instance: _Instance, record: CommitRecord | None) -> None:
        del self.instances[instance.attempt_id]
        instance.on_decided(instance.attempt_id, record)
