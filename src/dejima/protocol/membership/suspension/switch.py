"""A party's side of the switch that suspends or resumes members.

Its parties are the controller and the active neighbors of those members. Each locks only its groups with
them, so other writes continue. A member that resumes is a party too, and commits the rows that it has missed.
"""

from dataclasses import dataclass

from msgspec import msgpack

from dejima.model.changes import EXCLUSIVE
from dejima.model.transactions import Refusal, Status
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.participant_state import Execution, Failure, ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups, create_lock_key
from dejima.protocol.membership.suspension.catch_up import CatchUp
from dejima.protocol.membership.suspension.epochs import Epochs
from dejima.protocol.membership.suspension.state import is_suspension
from dejima.protocol.membership.switch import SwitchAttempts
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Stage, SuspensionRequest
from dejima.protocol.records import EpochsChanged, decode_configuration
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait

MEMBER_REACHABLE = "member_reachable"
"""The refusal code of a party that gets answers from a member which the controller finds silent."""

_PARTIES_KEY = "suspension.parties"


@dataclass(eq=False)
class SuspensionSwitches:
    _membership_view: MembershipView
    _runner: TrialRunner
    _detector: FailureDetector
    _fencing: Fencing
    _groups: Groups
    _locks: LockTable
    _attempts: AttemptTable
    _participant: Participant
    _switch_attempts: SwitchAttempts
    _epochs: Epochs
    _catch_up: CatchUp

    def __post_init__(self) -> None:
        self.running: ParticipantState | None = None
        """A peer takes part in one switch at a time."""
        for prepared in self._attempts.list_prepared():
            for record in decode_configuration(prepared.commit) if prepared.commit.configuration else ():
                if isinstance(record, EpochsChanged):
                    self.running = self._attempts.participations[prepared.attempt_id]
                    self._groups.switching_groups = frozenset(self._groups.states)

    def find_lock_holder(self) -> AttemptId | None:
        return self.running.attempt_id if self.running and self.running.held_locks else None

    def remove_finished_switch(self) -> None:
        if self.running and self.running.attempt_id not in self._attempts.participations:
            self.running, self._groups.switching_groups = None, frozenset()

    def handle_request(self, sender: str, request: SuspensionRequest) -> None:
        self.remove_finished_switch()
        if self.running is None and (
            participation := self._switch_attempts.join_attempt(sender, request.header)
        ):
            self.join_switch(participation, request)

    def join_switch(self, participation: ParticipantState, request: SuspensionRequest) -> None:
        if cause := self._find_objection(request):
            name = self._membership_view.name
            refusal = Refusal(Status.UNAVAILABLE, "switch_refused", f"{name} refuses: {cause}", name)
            return self._attempts.fail_attempt(participation, Failure(refusal))
        self.running = participation
        self._switch_attempts.announce_parties(participation, _PARTIES_KEY, request.parties)
        self._runner.start_evaluation(participation, self._evaluate(participation, request), is_urgent=True)

    def _find_objection(self, request: SuspensionRequest) -> str:
        """Return why this peer cannot vote for `request`, or ""."""
        name, state = self._membership_view.name, self._epochs.state
        if request.header.coordinator != self._epochs.controller:
            return f"its alliance.toml does not name {request.header.coordinator} as the controller"
        if self._participant.refusal is not None:
            return self._participant.refusal.message
        if any(request.epochs.get(member, 0) <= state.epochs.get(member, 0) for member in request.members):
            return "it knows of a later switch"
        if state.is_suspended(name) != (name in request.members):
            return "it disagrees on its own suspension"
        for group in self._list_affected_groups(request):
            if group not in self._groups.lock_keys:
                return f"its alliance.toml has no suspendable member in group {group}"
            for member in self._groups.records[group].definition.members:
                is_suspended = is_suspension(request.epochs.get(member, 0))
                if member in request.members:
                    continue
                if not is_suspended and member in self._membership_view.listed_peers - {*request.parties}:
                    return f"the switch omits {member} of group {group}"
                if is_suspended != state.is_suspended(member) and name not in request.members:
                    return f"it disagrees on the suspension of {member}"
        return ""

    def _list_affected_groups(self, request: SuspensionRequest) -> list[str]:
        records = self._groups.records
        return [
            name
            for name in self._groups.states
            if records[name].stage not in (Stage.JOINING, Stage.COPYING)
            and not set(request.members).isdisjoint(records[name].definition.members)
        ]

    def _evaluate(self, participation: ParticipantState, request: SuspensionRequest) -> Evaluation[None]:
        name, groups = self._membership_view.name, self._list_affected_groups(request)
        if member := (yield from self._find_reachable_member(request)):
            refusal = Refusal(Status.UNAVAILABLE, MEMBER_REACHABLE, f"{member} answers {name}", member)
            return self._attempts.fail_attempt(participation, Failure(refusal))
        while not self._switch_attempts.is_enlisted(participation):
            yield Wait.TICK
        # The last key makes a party without such a group conflict with the peer lock of a join too.
        locks = {create_lock_key(group): EXCLUSIVE for group in (*groups, "")}
        while not self._locks.acquire(participation, locks.copy()):
            yield Wait.RESUME
        execution: Execution | None = Execution({}, [], view_changes={})
        if self._find_objection(request) or groups != self._list_affected_groups(request):
            execution = None  # A group has changed during the wait.
        elif name in request.members:
            execution = yield from self._catch_up.execute_changes(participation)
        if execution is None:
            return self._attempts.fail_attempt(participation, Failure())
        execution.configuration = msgpack.encode([self._create_record(request, groups)])
        self._groups.switching_groups = frozenset(groups)
        self._attempts.record_execution(participation, execution)

    def _find_reachable_member(self, request: SuspensionRequest) -> Evaluation[str]:
        """Wait until each of the silent members has timed out here too, and return "", or one answers."""
        neighbors, probed_members = self._groups.list_neighbors(), set[str]()
        members = [member for member in request.silent_members if member in neighbors]
        while members := [member for member in members if not self._detector.is_unreachable(member)]:
            for member in members:
                if member in probed_members and member not in self._detector.probes:
                    return member
                self._detector.probe_node(member)
            probed_members.update(self._detector.probes.keys() & members)
            yield Wait.TICK
        return ""

    def _create_record(self, request: SuspensionRequest, groups: list[str]) -> EpochsChanged:
        record, records = EpochsChanged(request.epochs), self._groups.records
        recent_commits = self._fencing.recent_commits.by_group
        for member in request.members:
            if is_suspension(request.epochs[member]):
                record.last_commits[member] = {
                    group: list(recent_commits[group])
                    for group in groups
                    if records[group].definition.select_suspendable_tables(member)
                }
        return record
