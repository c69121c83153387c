"""The controller: polls the suspendable members, and coordinates their suspensions and resumptions.

It counts time in heartbeats, so that it does not blame others for a stall of its own.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial

from dejima.protocol.attempts.coordinator_state import AbortReason, BatchPolicy, CoordinatorState, Failed
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.startup_validator import HEARTBEAT_SECONDS
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.suspension.epochs import Epochs
from dejima.protocol.membership.suspension.state import OUTAGE_MEMORY_SECONDS, create_epoch, is_suspension
from dejima.protocol.membership.suspension.switch import MEMBER_REACHABLE, SuspensionSwitches
from dejima.protocol.membership.switch import SwitchAttempts
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import SuspensionRequest
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import NeighborsRegistered
from dejima.protocol.suspension_messages import (
    MemberCondition,
    MemberPoll,
    MemberReport,
    NeighborReply,
    NeighborRequest,
)

_POLLS_PER_TIMEOUT = 8
"""Of a member without a recent outage. Any other is polled at each heartbeat."""
_MIN_OUTAGE_SECONDS = 1.2
"""A shorter delay of a report is no outage."""
_RESUME_DELAY_SECONDS = 5.0
_OUTAGE_WEIGHT = 2
"""An outage shortens the timeout by this multiple of its duration, so several cost less than one timeout."""
_MAX_RETRY_SECONDS = 30.0


@dataclass(slots=True)
class _Member:
    report: MemberReport | None = None
    silent_seconds: float = 0.0
    """Since its last report."""
    unavailable_seconds: float = 0.0
    """Since the last report by which it could vote."""
    available_seconds: float = 0.0
    """Since its last outage."""
    outage_seconds: float = 0.0
    """Of its recent outages. They shorten its timeout, so that one that flaps is suspended too."""
    suspension_count: int = 0
    """Since `outage_seconds` was last 0."""
    durable_version: int = 0
    retry_time: float = 0.0
    abort_count: int = 0
    obstacle: str = ""
    """Why its last switch has not committed."""

    def get_condition(self) -> MemberCondition | None:
        """Return None for a member that is silent."""
        return self.report.condition if self.report and self.silent_seconds < _MIN_OUTAGE_SECONDS else None


@dataclass(slots=True)
class _Plan:
    members: tuple[str, ...]
    parties: tuple[str, ...]
    unanswered_parties: set[str] = field(default_factory=set)
    attempt: CoordinatorState | None = None
    silent_members: tuple[str, ...] = ()
    epochs: dict[str, int] = field(default_factory=dict)


@dataclass(eq=False)
class Controller(BatchPolicy):
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _fencing: Fencing
    _epochs: Epochs
    _switch_attempts: SwitchAttempts
    _switches: SuspensionSwitches

    def __post_init__(self) -> None:
        self._members: dict[str, _Member] = {}
        self.plan: _Plan | None = None

    def is_switching(self) -> bool:
        """Return whether an epoch may be about to change."""
        return self._switches.running is not None or not self._fencing.is_current

    def list_obstacles(self) -> dict[str, str]:
        return {name: member.obstacle for name, member in self._members.items() if member.obstacle}

    def select_epochs(self, receiver: str, epochs: dict[str, int] | None = None) -> dict[str, int]:
        """Omit the suspensions whose end `receiver` will not be told."""
        registrations = self._epochs.state.registrations
        return {
            member: epoch
            for member, epoch in (epochs or self._epochs.state.epochs).items()
            if not is_suspension(epoch)
            or receiver in (member, self._membership_view.name)
            or member not in registrations
            or receiver in registrations[member].neighbors
        }

    def handle_heartbeat(self) -> None:
        suspension, state = self._membership_view.alliance.suspension, self._epochs.state
        if (
            suspension is None
            or suspension.controller != self._membership_view.name
            or not self._fencing.is_current
        ):
            self._members.clear()
            return
        names = self._membership_view.listed_peers & {*suspension.members, *state.list_suspended_members()}
        self._members = {name: self._members.get(name) or self._create_member(name) for name in sorted(names)}
        for name, member in self._members.items():
            is_suspended, timeout_seconds = state.is_suspended(name), suspension.timeout_seconds
            member.silent_seconds += HEARTBEAT_SECONDS
            member.unavailable_seconds += HEARTBEAT_SECONDS
            if member.unavailable_seconds < _MIN_OUTAGE_SECONDS + self._get_poll_seconds(name):
                member.available_seconds += HEARTBEAT_SECONDS
                if not is_suspended:
                    decay_seconds = HEARTBEAT_SECONDS * timeout_seconds / OUTAGE_MEMORY_SECONDS
                    member.outage_seconds = max(0.0, member.outage_seconds - decay_seconds)
                    member.suspension_count *= member.outage_seconds > 0
            else:
                member.available_seconds = 0.0
            if member.unavailable_seconds >= self._get_poll_seconds(name):
                self._send_poll(name)
        self._plan_switch()

    def _create_member(self, name: str) -> _Member:
        registration = self._epochs.state.registrations.get(name)
        member = _Member()
        if registration is not None:
            self._outbox.call_when_durable(setattr, member, "durable_version", registration.version)
        return member

    def _get_timeout(self) -> float:
        suspension = self._membership_view.alliance.suspension
        return suspension.timeout_seconds if suspension else 0.0

    def _get_poll_seconds(self, name: str) -> float:
        member = self._members[name]
        is_stable = not (member.outage_seconds or self._epochs.state.is_suspended(name))
        is_registered = member.report is not None and member.report.neighbors is None
        return min(self._get_timeout() / _POLLS_PER_TIMEOUT, 1.0) if is_stable and is_registered else 0.0

    def _send_poll(self, name: str) -> None:
        if member := self._members.get(name):
            poll = MemberPoll(
                self._epochs.state.epochs.copy(), member.durable_version, self._may_resume(name)
            )
            self._outbox.send(name, poll)

    def _may_resume(self, name: str) -> bool:
        member = self._members[name]
        delay_seconds = min(_RESUME_DELAY_SECONDS, self._get_timeout())
        delay_seconds = min(
            delay_seconds * 2 ** min(max(member.suspension_count - 1, 0), 16), OUTAGE_MEMORY_SECONDS
        )
        is_planned = member.report is not None and member.report.is_planned
        return self._epochs.state.is_suspended(name) and (
            is_planned or member.available_seconds >= delay_seconds
        )

    def handle_report(self, sender: str, report: MemberReport) -> None:
        if (member := self._members.get(sender)) is None:
            return
        if not self.is_switching():
            self._epochs.adopt_epochs(report.epochs)
            self._register_neighbors(sender, report)
        poll_seconds = self._get_poll_seconds(sender)
        member.report, member.silent_seconds = report, 0.0
        if report.condition is MemberCondition.IN_MAINTENANCE:
            member.available_seconds = 0.0
        if report.condition is not MemberCondition.UNAVAILABLE:
            if member.unavailable_seconds >= _MIN_OUTAGE_SECONDS + poll_seconds:
                member.outage_seconds = min(
                    member.outage_seconds + _OUTAGE_WEIGHT * member.unavailable_seconds, self._get_timeout()
                )
            member.unavailable_seconds = 0.0
        if report.condition in (MemberCondition.IN_MAINTENANCE, MemberCondition.CAUGHT_UP):
            self._plan_switch()

    def _register_neighbors(self, name: str, report: MemberReport) -> None:
        """The parties of a suspension stay registered, so that they take part in the resumption."""
        previous = self._epochs.state.registrations.get(name) or NeighborsRegistered(name, 0, ())
        if report.neighbors is not None and report.version > previous.version:
            kept_neighbors = previous.neighbors if self._epochs.state.is_suspended(name) else ()
            neighbors = tuple(sorted({*report.neighbors, *kept_neighbors}))
            self._epochs.log_record(NeighborsRegistered(name, report.version, neighbors))
            self._outbox.call_when_durable(self._confirm_registration, name, report.version)

    def handle_neighbor_request(self, sender: str, request: NeighborRequest) -> None:
        state = self._epochs.state
        if self._epochs.controller != self._membership_view.name or self.is_switching():
            return
        for name in filter(state.is_suspended, request.members):
            if (previous := state.registrations.get(name)) and sender not in previous.neighbors:
                neighbors = tuple(sorted([*previous.neighbors, sender]))
                self._epochs.log_record(NeighborsRegistered(name, previous.version, neighbors))
        reply = NeighborReply({name: state.epochs.get(name, 0) for name in request.members})
        self._outbox.call_when_durable(self._outbox.send, sender, reply)

    def _confirm_registration(self, name: str, version: int) -> None:
        if member := self._members.get(name):
            member.durable_version = version
            self._send_poll(name)

    def _needs_suspension(self, name: str) -> bool:
        member = self._members[name]
        timeout_seconds = self._get_timeout()
        remaining_seconds = 0.0 if member.suspension_count else timeout_seconds - member.outage_seconds
        timeout_seconds = max(remaining_seconds, min(timeout_seconds, _MIN_OUTAGE_SECONDS))
        return not self._epochs.state.is_suspended(name) and (
            member.get_condition() is MemberCondition.IN_MAINTENANCE
            or member.unavailable_seconds > timeout_seconds
        )

    def _needs_resumption(self, name: str) -> bool:
        """A report counts only if its sender knew of this suspension."""
        member = self._members[name]
        return (
            member.get_condition() in (MemberCondition.CAUGHT_UP, MemberCondition.RESYNCHRONIZING)
            and member.report is not None
            and member.report.epochs.get(name) == self._epochs.state.epochs.get(name)
            and self._may_resume(name)
        )

    def _plan_switch(self) -> None:
        """Members that time out together share a switch. Each resumption has its own."""
        if self.plan is not None or self.is_switching():
            return
        state = self._epochs.state
        for name, member in self._members.items():
            if not (self._needs_suspension(name) or self._needs_resumption(name)):
                member.obstacle, member.abort_count = "", member.abort_count * state.is_suspended(name)
            elif name not in state.registrations:
                member.obstacle = "it has never reported its neighbors to the controller"
        due_names = [
            name
            for name, member in self._members.items()
            if name in state.registrations and self._clock.now >= member.retry_time
        ]
        names = list(filter(self._needs_suspension, due_names))
        while names and (blocked := [name for name in names if self._find_absent_party(name, names)]):
            names = [name for name in names if name not in blocked]
        if not names:
            resumable = filter(self._needs_resumption, due_names)
            names = [name for name in resumable if not self._find_absent_party(name, [name])][:1]
        if names:
            self.plan = _Plan(tuple(names), self._list_parties(names))
            self.plan.unanswered_parties = set(self.plan.parties) - {self._membership_view.name}
            self._detector.end_probe_gaps()
            for party in sorted(self.plan.unanswered_parties):
                self._detector.probe_node(party)

    def _list_parties(self, names: list[str], switched_names: Iterable[str] = ()) -> tuple[str, ...]:
        state = self._epochs.state
        neighbors = {neighbor for name in names for neighbor in state.registrations[name].neighbors}
        parties = (self._membership_view.listed_peers & neighbors) - state.list_suspended_members()
        parties.difference_update(names, switched_names)
        parties.update(
            name
            for name in names
            if state.is_suspended(name) and self._members[name].get_condition() is MemberCondition.CAUGHT_UP
        )
        return tuple(sorted({*parties, self._membership_view.name}))

    def _find_absent_party(self, name: str, switched_names: list[str]) -> str:
        """Return a neighbor of `name` that could not vote now, and note it as the obstacle."""
        for party in self._list_parties([name], switched_names):
            other = self._members.get(party)
            is_unavailable = other is not None and other.get_condition() is MemberCondition.UNAVAILABLE
            if is_unavailable or self._detector.is_unreachable(party):
                self._members[name].obstacle = f"its neighbor {party} is unavailable"
                return party
        return ""

    def advance_plan(self) -> None:
        """A switch stops writes until its last vote, so it starts only once every party has answered."""
        if (plan := self.plan) is None:
            return
        if plan.attempt is not None:
            return self._switch_attempts.request_votes(
                plan.attempt, plan.parties, partial(self._create_request, plan, plan.attempt)
            )
        plan.unanswered_parties &= self._detector.probes.keys()
        needs_switch = all(
            name in self._members and (self._needs_suspension(name) or self._needs_resumption(name))
            for name in plan.members
        )
        if (
            not needs_switch
            or self.is_switching()
            or plan.parties != self._list_parties(list(plan.members))
            or any(map(self._detector.is_unreachable, plan.unanswered_parties))
        ):
            self.plan = None
        elif not plan.unanswered_parties:
            self._start_switch(plan)

    def _start_switch(self, plan: _Plan) -> None:
        attempt = plan.attempt = self._switch_attempts.start_attempt(self)
        plan.epochs = self._epochs.state.epochs.copy()
        for name in plan.members:
            plan.epochs[name] = create_epoch(plan.epochs.get(name, 0), attempt.participation.header.timestamp)
        plan.silent_members = tuple(
            name
            for name in plan.members
            if is_suspension(plan.epochs[name])
            and self._members[name].get_condition()
            not in (MemberCondition.UNAVAILABLE, MemberCondition.IN_MAINTENANCE)
        )
        self._switches.join_switch(
            attempt.participation, self._create_request(plan, attempt, self._membership_view.name)
        )
        self.advance_plan()

    def _create_request(self, plan: _Plan, attempt: CoordinatorState, party: str) -> SuspensionRequest:
        epochs = self.select_epochs(party, plan.epochs)
        members = tuple(name for name in plan.members if name in epochs)
        return SuspensionRequest(
            attempt.participation.header, members, plan.silent_members, plan.parties, epochs
        )

    def handle_commit(self, attempt: CoordinatorState) -> None:
        plan, self.plan = self.plan, None
        assert plan is not None
        for name in plan.members:
            is_suspended = is_suspension(plan.epochs[name])
            self._outbox.counters["suspensions" if is_suspended else "resumptions"] += 1
            if member := self._members.get(name):
                is_planned = member.get_condition() is MemberCondition.IN_MAINTENANCE
                member.suspension_count += is_suspended and not is_planned
                member.abort_count, member.obstacle, member.report = 0, "", None
                member.available_seconds *= not is_suspended

    def handle_abort(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        plan, self.plan = self.plan, None
        assert plan is not None
        refusal = reason.refusal if isinstance(reason, Failed) else None
        names = (refusal.peer,) if refusal and refusal.code == MEMBER_REACHABLE else plan.members
        for name in self._members.keys() & names:
            member = self._members[name]
            # Only a failed resumption has stopped writes that could otherwise commit.
            max_seconds = _MAX_RETRY_SECONDS if self._epochs.state.is_suspended(name) else 2.0
            delay_seconds = min(HEARTBEAT_SECONDS / 4 * 2 ** min(member.abort_count, 16), max_seconds)
            member.retry_time, member.abort_count = self._clock.now + delay_seconds, member.abort_count + 1
            member.obstacle = refusal.message if refusal else "its switch was interrupted"
