"""A switch: an ordinary attempt whose commit changes a group's configuration instead of rows.

Each party takes its peer lock, which outwaits every transaction that has executed there, and then votes with
the checksum of its proposed copy. The coordinator commits, as always, only if all checksums of a label agree.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from msgspec import msgpack

from dejima.engine.keys.key_changes import create_entry, format_baseline_id
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.coordinator_state import AbortReason, BatchPolicy, CoordinatorState, Interrupted
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.participant_state import Execution, Failure, ParticipantState, Phase
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.copy_receiver import Receivers
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.labels import format_label
from dejima.protocol.membership.proposal import Proposal
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Header, Message, Stage, SwitchRequest
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.records import GroupRecord, decode_configuration
from dejima.protocol.sequencer.locks import LockTable

_PRIORITY = 1
"""Older than every write, so a switch never starves."""
_RESEND_TICKS = 3
_MIN_RETRY_TICKS = 5
_MAX_RETRY_TICKS = 250


@dataclass(slots=True)
class _Switch:
    participation: ParticipantState
    target: GroupRecord
    proposal: Proposal | None = None
    """None if an earlier boot voted."""
    attempt: CoordinatorState | None = None
    """At the coordinator."""
    nonces: dict[str, int] | None = None
    parties: frozenset[str] = frozenset()

    def list_compared_members(self) -> set[str]:
        suspended_members = self.proposal.suspended_members if self.proposal else ()
        return set(self.target.definition.members).difference(suspended_members)


@dataclass(eq=False)
class SwitchAttempts:
    """What the switches of groups and of suspensions have in common: attempts with named parties."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _fencing: Fencing
    _attempts: AttemptTable
    _participant: Participant
    _coordinator: Coordinator

    def __post_init__(self) -> None:
        self._send_ticks: RecentMap[int, int] = RecentMap(256)
        """By attempt number."""

    def start_attempt(self, policy: BatchPolicy) -> CoordinatorState:
        attempt = self._coordinator.create_attempt([], _PRIORITY, policy)
        self._coordinator.publish_attempt(attempt.participation)
        return attempt

    def join_attempt(self, sender: str, header: Header) -> ParticipantState | None:
        """Return None for a repeated request."""
        attempt_id = (sender, header.number)
        is_known = attempt_id in self._attempts.participations or self._attempts.finished.get(attempt_id)
        if is_known or header.coordinator != sender:
            return None
        return self._participant.join_attempt(header, {})

    def add_checksum(
        self, participation: ParticipantState, name: str, members: Iterable[str], checksum: int = 0
    ) -> None:
        """Make the commit need the same `checksum` from each of `members`."""
        self._membership_view.group_labels[f"{name}.switch"] = format_label(name, members)
        participation.cascade.checksums[f"{name}.switch"] = checksum

    def announce_parties(self, participation: ParticipantState, name: str, parties: Iterable[str]) -> None:
        self.add_checksum(participation, name, parties)
        if not self.is_enlisted(participation):
            self._fencing.enlist(
                self._membership_view.alliance.peers[participation.header.coordinator], lambda: None
            )
        self._participant.send_vote(participation, is_overdue=True)

    def is_enlisted(self, participation: ParticipantState) -> bool:
        return (
            self._membership_view.alliance.peers[participation.header.coordinator]
            in self._fencing.enlisted_sets
        )

    def request_votes(
        self, attempt: CoordinatorState, parties: Iterable[str], create_request: Callable[[str], Message]
    ) -> None:
        """Send each of `parties` that has not voted its request, if that is due."""
        number = attempt.participation.header.number
        if number in self._coordinator.collecting and self._clock.tick >= (self._send_ticks.get(number) or 0):
            self._send_ticks.put(number, self._clock.tick + _RESEND_TICKS)
            for party in parties:
                if party != self._membership_view.name and party not in attempt.votes:
                    self._outbox.send(party, create_request(party))


@dataclass(eq=False)
class Switches(BatchPolicy):
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _switch_attempts: SwitchAttempts
    _groups: Groups
    _locks: LockTable
    _attempts: AttemptTable
    _participant: Participant
    _coordinator: Coordinator
    _receivers: Receivers
    find_obstacle: Callable[[Proposal], str]
    _prepare_join: Callable[[Proposal], None]

    def __post_init__(self) -> None:
        self.running: dict[AttemptId, _Switch] = {}
        for prepared in self._attempts.list_prepared():
            [target] = decode_configuration(prepared.commit) if prepared.commit.configuration else [None]
            if isinstance(target, GroupRecord):
                participation = self._attempts.participations[prepared.attempt_id]
                self.running[prepared.attempt_id], self._groups.expected[target.group] = (
                    _Switch(participation, target),
                    target,
                )
                self._locks.acquire_peer_lock(participation)

    def is_switching(self, group: str) -> bool:
        return any(switch.target.group == group for switch in self.running.values())

    def find_lock_holder(self) -> AttemptId | None:
        return next((key for key, switch in self.running.items() if switch.participation.held_locks), None)

    def start_switch(self, proposal: Proposal) -> None:
        attempt = self._switch_attempts.start_attempt(self)
        switch = self._join_switch(attempt.participation, proposal, proposal.parties)
        switch.attempt, switch.nonces = attempt, proposal.collect_nonces()

    def handle_request(self, sender: str, request: SwitchRequest, proposal: Proposal | None) -> None:
        if (participation := self._switch_attempts.join_attempt(sender, request.header)) is None:
            return
        if (
            proposal is not None
            and proposal.offer.is_ready
            and proposal.offer.fingerprint == request.fingerprint
            and proposal.accepts_parties(frozenset(request.parties))
            and self._participant.refusal is None
            and not self.is_switching(request.group)
        ):
            self._join_switch(participation, proposal, request.parties)
        else:
            self._attempts.fail_attempt(participation, Failure())

    def _join_switch(
        self, participation: ParticipantState, proposal: Proposal, parties: tuple[str, ...]
    ) -> _Switch:
        switch = self.running[participation.attempt_id] = _Switch(participation, proposal.target, proposal)
        switch.parties = frozenset(parties)
        self._switch_attempts.announce_parties(participation, f"{proposal.target.group}.parties", parties)
        return switch

    def advance_switches(self, proposals: dict[str, Proposal]) -> None:
        for attempt_id, switch in list(self.running.items()):
            participation, proposal = switch.participation, switch.proposal
            if attempt_id not in self._attempts.participations:
                del self.running[attempt_id]
                self._groups.expected.pop(switch.target.group, None)
            elif proposal is not None and not participation.is_decided:
                if participation.phase is Phase.EVALUATING:
                    self._update_verdict(switch, proposal, proposals.get(proposal.key) is proposal)
                if switch.attempt is not None and attempt_id[1] in self._coordinator.collecting:
                    self._collect_votes(switch, switch.attempt, proposal)

    def _update_verdict(self, switch: _Switch, proposal: Proposal, is_still_proposed: bool) -> None:
        participation, copy = switch.participation, proposal.copy
        receiver = self._receivers.by_group.get(switch.target.group)
        has_lost_copy = (copy and copy.digests is None) or (receiver and receiver.has_ended())
        is_current = is_still_proposed and proposal.accepts_parties(switch.parties)
        if not is_current or has_lost_copy or self.find_obstacle(proposal):
            self._attempts.fail_attempt(participation, Failure())
        elif (
            self._switch_attempts.is_enlisted(participation)
            and self._locks.acquire_peer_lock(participation)
            and (receiver is None or receiver.advance_copy(participation.attempt_id))
        ):
            if copy is not None:
                members, checksum = switch.list_compared_members(), copy.compute_checksum() or 0
                self._switch_attempts.add_checksum(participation, switch.target.group, members, checksum)
            execution = Execution({}, [], configuration=msgpack.encode([switch.target]))
            if proposal.offer.stage in (Stage.JOINING, Stage.COPYING):
                self._prepare_join(proposal)
                baseline_id = format_baseline_id(switch.target.group)
                execution.stored_results = (create_entry(participation.header.timestamp, baseline_id, []),)
            self._attempts.record_execution(participation, execution)
            self._groups.expected[switch.target.group] = switch.target

    def _collect_votes(self, switch: _Switch, attempt: CoordinatorState, proposal: Proposal) -> None:
        copy_label = format_label(switch.target.group, switch.list_compared_members())
        if len({vote.checksums.get(copy_label) for vote in attempt.votes.values()} - {None}) > 1:
            proposal.refused_nonces = switch.nonces or {}
            self._coordinator.abort_attempt(attempt, Interrupted())
        else:
            header, offer = attempt.participation.header, proposal.offer
            parties = tuple(sorted(switch.parties))
            request = SwitchRequest(header, offer.group, offer.fingerprint, parties, offer.subject)
            self._switch_attempts.request_votes(attempt, parties, lambda _: request)

    def handle_commit(self, attempt: CoordinatorState) -> None:
        self._outbox.counters["switches"] += 1

    def handle_abort(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        switch = self.running.get(attempt.participation.attempt_id)
        if switch is not None and (proposal := switch.proposal) is not None:
            delay_ticks = min(_MIN_RETRY_TICKS << proposal.switch_count, _MAX_RETRY_TICKS)
            if proposal.hub:  # The switches of two hubs abort each other, so they must not repeat in step.
                delay_ticks += proposal.offer.nonce % delay_ticks
            proposal.switch_tick, proposal.switch_count = (
                self._clock.tick + delay_ticks,
                proposal.switch_count + 1,
            )
