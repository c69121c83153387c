"""Connects the parts of suspension. It has work only while a switch or a catch-up runs."""

from collections.abc import Callable, Mapping
from functools import partial
from random import Random
from typing import Any

from dejima.config.model import Group
from dejima.protocol import messages, suspension_messages
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.interface import PeerStatus
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.proposal import Proposal
from dejima.protocol.membership.suspension.catch_up import CatchUp, RowBuffer
from dejima.protocol.membership.suspension.catch_up_source import CatchUpSource
from dejima.protocol.membership.suspension.controller import Controller
from dejima.protocol.membership.suspension.epoch_recovery import EpochRecovery
from dejima.protocol.membership.suspension.epochs import Epochs
from dejima.protocol.membership.suspension.member import SuspendableMember
from dejima.protocol.membership.suspension.omissions import Omissions
from dejima.protocol.membership.suspension.state import SuspensionState
from dejima.protocol.membership.suspension.switch import SuspensionSwitches
from dejima.protocol.membership.switch import SwitchAttempts
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import EpochsChanged
from dejima.protocol.sequencer.apply_queue import ApplyQueue
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.trial_runner import TrialRunner


class Suspensions:
    def __init__(
        self,
        membership_view: MembershipView,
        clock: Clock,
        outbox: Outbox,
        random: Random,
        jobs: JobQueue,
        history: CommitHistory,
        runner: TrialRunner,
        tracker: Tracker,
        detector: FailureDetector,
        fencing: Fencing,
        groups: Groups,
        locks: LockTable,
        order: TimestampOrder,
        apply_queue: ApplyQueue,
        attempts: AttemptTable,
        participant: Participant,
        switch_attempts: SwitchAttempts,
        state: SuspensionState,
        activate: Callable[[], None],
        adopt_members: Callable[[str, Group], None],
    ) -> None:
        """`activate` makes the caller run `advance_switches` in each poll, until that returns False."""
        self._membership_view = membership_view
        self._outbox = outbox
        self._runner = runner
        self._tracker = tracker
        self._fencing = fencing
        self._groups = groups
        self._activate = activate
        self.create_checkpoint = state.create_checkpoint
        self.epochs = epochs = Epochs(membership_view, outbox, fencing, groups, attempts, state)
        create_buffer = partial(RowBuffer, membership_view, jobs, history, locks, apply_queue, tracker)
        self._catch_up = catch_up = CatchUp(
            membership_view,
            clock,
            outbox,
            random,
            jobs,
            runner,
            detector,
            groups,
            tracker,
            attempts,
            create_buffer,
            adopt_members,
        )
        self._source = CatchUpSource(
            clock, outbox, jobs, tracker.scans, groups, order, attempts, lambda *_: None, lambda _: 0.0
        )
        self._source.state = state
        self._switches = switches = SuspensionSwitches(
            membership_view,
            runner,
            detector,
            fencing,
            groups,
            locks,
            attempts,
            participant,
            switch_attempts,
            epochs,
            catch_up,
        )
        self._controller = Controller(
            membership_view, clock, outbox, detector, fencing, epochs, switch_attempts, switches
        )
        self.member = SuspendableMember(
            membership_view, clock, outbox, fencing, groups, participant, epochs, catch_up
        )
        self.recovery = EpochRecovery(
            membership_view, clock, outbox, detector, fencing, groups, epochs, self._controller
        )
        self.omissions = Omissions(membership_view, outbox, groups, epochs)
        self.handle_chunk = catch_up.handle_chunk
        epochs.listeners.append(self._handle_epochs)
        groups.listeners.append(self._handle_reconfiguration)

    def create_handlers(self) -> dict[type, Callable[[str, Any], None]]:
        return {
            suspension_messages.MemberPoll: self._handle_poll,
            suspension_messages.MemberReport: self._handle_report,
            suspension_messages.EpochRequest: self.recovery.handle_request,
            suspension_messages.EpochReply: self.recovery.handle_reply,
            suspension_messages.NeighborRequest: self._controller.handle_neighbor_request,
            suspension_messages.NeighborReply: self.omissions.handle_reply,
            messages.SuspensionRequest: self._handle_switch_request,
            messages.CatchUpRequest: self._handle_catch_up_request,
        }

    def find_obstacle(self, proposal: Proposal) -> str:
        """Return why the change of `proposal` must wait for a resumption or for the controller, or ""."""
        return self.omissions.find_obstacle(proposal) or self.member.find_obstacle(proposal)

    def handle_heartbeat(self) -> None:
        self._controller.handle_heartbeat()
        self.recovery.send_notices()
        if self._controller.plan:
            self._activate()

    def set_maintenance(self, on_finished: Callable[[str], None], *, is_enabled: bool) -> None:
        """Ask for this member's suspension, or end that. `on_finished` gets the cause of a refusal, or ""."""
        name, records = self._membership_view.name, self._groups.records
        is_suspendable = any(
            records[each].definition.select_suspendable_tables(name) for each in self._groups.states
        )
        if is_enabled and not (is_suspendable and self.epochs.controller):
            on_finished(f"no table in effect lists {name} as suspendable")
        else:
            self.member.set_maintenance(is_enabled=is_enabled)
            self._outbox.call_when_durable(on_finished, "")

    def _handle_poll(self, sender: str, poll: suspension_messages.MemberPoll) -> None:
        self.member.handle_poll(sender, poll)
        if self.member.may_catch_up():
            self._activate()

    def _handle_report(self, sender: str, report: suspension_messages.MemberReport) -> None:
        self._controller.handle_report(sender, report)
        if self._controller.plan:
            self._activate()

    def _handle_switch_request(self, sender: str, request: messages.SuspensionRequest) -> None:
        if self._fencing.is_current:
            self._switches.handle_request(sender, request)
            self._activate()

    def _handle_catch_up_request(self, sender: str, request: messages.CatchUpRequest) -> None:
        self._groups.check_sender(request.group, sender)
        if self._fencing.is_current:
            self._source.handle_request(sender, request)
            self._activate()

    def advance_switches(self) -> bool:
        """Return whether a switch or a catch-up is still running."""
        self._switches.remove_finished_switch()
        self._controller.advance_plan()
        if self._runner.is_paused:
            return True
        if self.member.may_catch_up():
            self._catch_up.start_pass()
        elif self._catch_up.is_running:
            self._catch_up.stop_pass()
        self._catch_up.advance_pass()
        self._source.answer_requests(self._switches.find_lock_holder())
        self._tracker.followed_copies = self._source.list_copies()
        return bool(
            self._switches.running
            or self._controller.plan
            or self._source.sessions
            or self._catch_up.is_running
        )

    def apply_switch(self, record: EpochsChanged) -> None:
        self._groups.switching_groups = frozenset()
        self.epochs.apply_record(record)

    def _handle_epochs(self, epochs: Mapping[str, int]) -> None:
        for member in epochs:
            self._source.end_sessions(member=member)

    def _handle_reconfiguration(self) -> None:
        """Another rule may accept the catch-up, and other files may name other suspendable members."""
        self._groups.set_suspended_members(self.epochs.state.list_suspended_members())
        self._catch_up.stop_pass()
        for group in self._groups.records if self._source.sessions else ():
            self._source.end_sessions(group)

    def add_status(self, status: PeerStatus) -> PeerStatus:
        name, state = self._membership_view.name, self.epochs.state
        is_controller, obstacles = name == self.epochs.controller, self._controller.list_obstacles()
        members = self._membership_view.listed_peers & state.list_suspended_members()
        status.suspended_members = sorted(
            members if is_controller else members & self._groups.list_neighbors()
        )
        for member, obstacle in obstacles.items():
            action = "resumption" if state.is_suspended(member) else "suspension"
            status.suspension_obstacles[member] = f"its {action} waits, because {obstacle}"
        if status.state == "resynchronizing" and (peers := self.recovery.list_awaited_peers()):
            status.suspension = f"waiting for {', '.join(peers)} to name the suspended members"
        elif state.is_in_maintenance:
            status.suspension = "in maintenance, until `dejima member resume`"
        elif state.is_suspended(name):
            status.suspension = (
                self._catch_up.describe_progress() or "waiting for the controller to resume it"
            )
        if status.state == "ready" and self.epochs.is_durably_suspended():
            status.state = "suspended"
        return status
