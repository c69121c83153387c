"""Brings the configuration in effect in line with a member's files. Without a difference it is inactive."""

from collections.abc import Callable, Container, Iterable, Mapping
from functools import partial
from random import Random
from typing import Any

from msgspec.structs import replace

from dejima.config.model import Group, PeerConfig
from dejima.engine.interface import Commit, Step, StepResult
from dejima.engine.jobs import Procedure, ReserveKeys
from dejima.model.transactions import Refusal
from dejima.protocol import messages
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.participant_state import Failure
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.logged_delivery import LoggedDelivery
from dejima.protocol.interface import PeerStatus
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.admission import Admissions
from dejima.protocol.membership.copy_receiver import Receivers, RowWriter
from dejima.protocol.membership.copy_source import CopySource
from dejima.protocol.membership.evicted_rows import EvictedRows
from dejima.protocol.membership.eviction import Evictions
from dejima.protocol.membership.groups import MEMBER_STAGES, Groups, compute_fingerprint
from dejima.protocol.membership.installation import InstallationRequest, Installer
from dejima.protocol.membership.key_recovery import KeyRecovery
from dejima.protocol.membership.member_lists import may_adopt_members
from dejima.protocol.membership.negotiation import Negotiator
from dejima.protocol.membership.plan import Files, replace_members
from dejima.protocol.membership.progress import describe_progress
from dejima.protocol.membership.proposal import Proposal
from dejima.protocol.membership.resynchronization import Resynchronizer
from dejima.protocol.membership.suspension.manager import Suspensions
from dejima.protocol.membership.suspension.state import SuspensionState
from dejima.protocol.membership.switch import SwitchAttempts, Switches
from dejima.protocol.membership.tracking import TrackedCopy, Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.membership.withdrawal import Withdrawals
from dejima.protocol.messages import CopyRequest, Stage, SummaryRequest, SwitchRequest
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import EpochsChanged, GroupRecord, Installed, Record, decode_configuration
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.trial_runner import TrialRunner
from dejima.rules.views.columns import find_column_sources

_RELEASE_INTERVAL_TICKS = 10

_Handler = Callable[[str, Any], None]


class Reconfiguration:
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
        consensus: Consensus,
        groups: Groups,
        locks: LockTable,
        order: TimestampOrder,
        apply_queue: ApplyQueue,
        transactions: TransactionTable,
        attempts: AttemptTable,
        delivery: LoggedDelivery,
        participant: Participant,
        coordinator: Coordinator,
        key_recovery: KeyRecovery,
        get_history_start_time: Callable[[str], float],
        record_earlier_members: Callable[[str, Iterable[str]], None],
        suspension: SuspensionState,
    ) -> None:
        self._record_earlier_members = record_earlier_members
        self._outbox = outbox
        self._membership_view = membership_view
        self._clock = clock
        self._jobs = jobs
        self._runner = runner
        self._fencing = fencing
        self._groups = groups
        self._attempts = attempts
        self._participant = participant
        self._tracker, scans = tracker, tracker.scans
        self._installer = installer = Installer(
            membership_view,
            clock,
            outbox,
            jobs,
            history,
            runner,
            groups,
            tracker,
            locks,
            apply_queue,
            self._restart_proposals,
        )
        create_writer = partial(RowWriter, membership_view, jobs, history, locks, apply_queue, tracker)
        self._receivers = receivers = Receivers(clock, outbox, random, scans, create_writer)
        self._source = CopySource(
            clock, outbox, jobs, scans, groups, order, attempts, self._find_copy, get_history_start_time
        )
        switch_attempts = SwitchAttempts(
            membership_view, clock, outbox, fencing, attempts, participant, coordinator
        )
        self.suspensions = Suspensions(
            membership_view,
            clock,
            outbox,
            random,
            jobs,
            history,
            runner,
            tracker,
            detector,
            fencing,
            groups,
            locks,
            order,
            apply_queue,
            attempts,
            participant,
            switch_attempts,
            suspension,
            self._activate,
            self._adopt_members,
        )
        self._switches = switches = Switches(
            membership_view,
            clock,
            outbox,
            switch_attempts,
            groups,
            locks,
            attempts,
            participant,
            coordinator,
            receivers,
            self.suspensions.find_obstacle,
            self.suspensions.omissions.prepare_join,
        )
        self._admissions = Admissions(
            membership_view, outbox, random, groups, installer, record_earlier_members
        )
        self._negotiator = Negotiator(
            membership_view,
            clock,
            outbox,
            random,
            fencing,
            groups,
            installer,
            tracker,
            receivers,
            switches,
            attempts,
            apply_queue,
            self._admissions,
            self.suspensions.omissions,
        )
        self._evictions = Evictions(
            membership_view, outbox, groups, consensus, transactions, attempts, delivery
        )
        self.resynchronizer = Resynchronizer(
            membership_view,
            outbox,
            detector,
            fencing,
            consensus,
            groups,
            order,
            apply_queue,
            delivery,
            tracker,
            receivers,
            key_recovery,
            jobs,
            suspension,
        )
        self.suspensions.epochs.listeners.append(self._handle_epochs)
        apply_queue.observer = self
        self.proposals = self.suspensions.member.proposals = self._negotiator.proposals
        self._withdrawals = Withdrawals(
            groups, self._negotiator.list_proposals, self._installer.get_uninstalled_start_files
        )
        self._evicted_rows = EvictedRows(membership_view.name, groups, scans)
        tracker.find_refusal = self._find_refusal
        self.find_read_refusal: Callable[[str], Refusal | None] = lambda _: None
        """Returns the refusal of SQL that could read a partial copy."""
        self.records, self.listeners = groups.records, groups.listeners
        self.is_active = True
        """Whether `advance_changes` has anything to do."""
        self._clock.add_timer(self._handle_tick, lambda: self.is_active)

    def _activate(self) -> None:
        self.is_active = True

    def _handle_epochs(self, epochs: Mapping[str, int]) -> None:
        for member in epochs:
            self._source.end_sessions(member=member)
        if self._fencing.is_resynchronizing:
            self.resynchronizer.restart_round()
        self._negotiator.update_parties()

    def _adopt_members(self, name: str, definition: Group) -> None:
        """Apply the switches of group `name` that have omitted this peer, because it is suspended."""
        record = self.records[name]
        if not may_adopt_members(record.definition, definition):
            return
        record = replace_members(record, definition)
        if is_removed := self._membership_view.name not in definition.members:
            record = replace(self.records[name], stage=Stage.JOINING, checksum=None)
        self._groups.set_record(record)
        self._outbox.log(record)
        self._installer.update_targets()
        self._restart_proposals()
        if is_removed and (files := self.get_settled_files()) and not self._installer.error:
            self.request_installation(InstallationRequest(files, is_forced=True))

    def _find_refusal(self, step: Step, result: StepResult) -> Refusal | None:
        """Check after the trial, because a copy can begin while an admitted write waits."""
        refusals = (self.find_read_refusal(statement.sql) for statement in step.statements)
        refusal = next(filter(None, refusals), None) or self._withdrawals.find_refusal(step, result)
        return refusal or self._evicted_rows.find_refusal(step, result)

    def install_at_start(self, files: Files, installed: Installed | None) -> Procedure[None]:
        yield from self._installer.install_at_start(files, installed)
        yield ReserveKeys([prepared.commit for prepared in self._attempts.list_prepared()])
        self._restart_proposals()

    def mark_copies_as_partial(self) -> None:
        """Set `copied_tables` of each running copy to its base tables. Release 0.1.0 did not record them."""
        scans = self._tracker.scans
        for name, record in list(self.records.items()):
            is_unmarked = record.stage is Stage.COPYING and not record.copied_tables
            for table in record.definition.tables if is_unmarked else ():
                sources = find_column_sources(*scans.describe_shared_table(name, table), scans.get_catalog())
                base_tables = {base_table for columns in sources.base_columns for base_table, _ in columns}
                self._groups.add_copied_tables(name, base_tables)

    def reload_files(self, files: Files) -> None:
        """Consent to `files`, and try refused changes again."""
        self.request_installation(InstallationRequest(files))

    def request_installation(self, request: InstallationRequest) -> None:
        self._installer.request_installation(request)
        if self._fencing.is_resynchronizing and not request.is_dry_run:
            # It installs nothing yet, and may wait for an evicted peer.
            self._membership_view.listed_peers = request.files.alliance.peers.keys()
        self.is_active = True
        self._activate_if_stalled()

    def release_group(self, name: str, on_finished: Callable[[str], None]) -> None:
        """Drop the retained views of group `name`. `on_finished` gets the cause of a refusal, or ""."""
        record, files = self.records.get(name), self.get_settled_files()
        if record is None or record.retained is None:
            groups = ", ".join(self._evicted_rows.members_by_group) or "none"
            on_finished(f"it has no rows of an evicted member; the groups that have some are: {groups}")
        elif files is None or self._installer.error:
            on_finished("the peer is starting, or has not installed its latest files")
        else:
            self.request_installation(
                InstallationRequest(files, on_finished=on_finished, released_group=name)
            )

    def set_script_check(self, is_script_current: Callable[[PeerConfig], bool]) -> None:
        """Refuse the files with a new migration for which `is_script_current` returns False."""
        self._installer.is_script_current = is_script_current

    def allow_repairs(self, groups: Container[str]) -> None:
        """Let the current installation turn a first start of `groups` with differing copies into a join."""
        self._negotiator.repairable_groups = groups

    def require_comparisons(self) -> None:
        """Refuse the writes of each started group until `record_comparison`."""
        for name, record in self.records.items():
            if record.stage is Stage.STARTED:
                self._groups.unverified.add(name)
                self._groups.set_record(record)

    def record_comparison(self, name: str, *, are_copies_equal: bool) -> None:
        """Stop the group `name` if its copies differ, and otherwise repeat the switch that resumes it."""
        self._groups.unverified.discard(name)
        self._groups.set_record(self.records[name])
        stage, proposal = self.records[name].stage, self.proposals.get(name)
        if is_repaired := stage is Stage.STOPPED and are_copies_equal:
            self._groups.repaired.add(name)
        if stage is Stage.STARTED and not are_copies_equal:
            self._groups.set_stage(name, Stage.STOPPED)
        elif not (is_repaired and proposal and (proposal.is_refused() or proposal.obstacle)):
            return
        self._negotiator.restart_proposal(name)
        self.is_active = True

    def get_stopped_sources(self) -> set[str]:
        """Return the groups whose catch-ups this peer supplies only after another `record_comparison`."""
        return {
            name
            for name in self._groups.unstarted - self._groups.repaired
            if self.records[name].stage is Stage.STOPPED and self._groups.states[name].stores_missed_keys
        }

    def get_settled_files(self) -> Files | None:
        """Return the installed files, or None if the peer could not install others right away."""
        return self._installer.files if self._can_install() and not self._installer.pending else None

    def _can_install(self) -> bool:
        return self._fencing.is_current and not self._fencing.is_resynchronizing

    def _activate_if_stalled(self) -> None:
        if self._installer.pending and not self._can_install():
            self._installer.activate_request(self._installer.pending)

    def create_checkpoint(self) -> list[Record]:
        return [*self._groups.records.values(), self._installer.record, *self.suspensions.create_checkpoint()]

    def create_handlers(self) -> dict[type, _Handler]:
        return {
            messages.GroupOffer: self._wrap_handler(self._handle_offer),
            messages.DefinitionRequest: self._wrap_handler(self._admissions.handle_request),
            messages.DefinitionReply: self._wrap_handler(self._handle_definition),
            messages.SwitchRequest: self._wrap_handler(self._handle_switch_request),
            messages.CopyRequest: self._wrap_handler(self._handle_copy_request),
            messages.CopyChunk: self._handle_chunk,
            messages.ReleaseRequest: self._wrap_handler(self._evictions.handle_request),
            messages.ReleaseReply: self._evictions.handle_reply,
            **self.suspensions.create_handlers(),
        }

    def _wrap_handler(self, handler: _Handler) -> _Handler:
        """Drop the message while an attempt of an earlier boot can still change the copies."""

        def handle_message(sender: str, message: Any) -> None:
            if self._fencing.is_current:
                self.is_active = True
                handler(sender, message)

        return handle_message

    def _handle_offer(self, sender: str, offer: messages.GroupOffer) -> None:
        if offer.nonce != 0 and offer.stage in MEMBER_STAGES and not offer.is_receiver_member:
            self._record_earlier_members(offer.group, [sender])
        self._negotiator.handle_offer(sender, offer)

    def _handle_definition(self, sender: str, reply: messages.DefinitionReply) -> None:
        self._groups.check_sender(reply.group, sender)
        self._negotiator.handle_definition(sender, reply)

    def _handle_switch_request(self, sender: str, request: SwitchRequest) -> None:
        proposal = self._negotiator.get_proposal(request.group, request.subject)
        if request.subject:
            self._groups.check_sender(request.group, sender)
        elif proposal is None or sender not in proposal.offers:
            self._groups.get_common_group(request.group, sender)
        self._switches.handle_request(sender, request, proposal)

    def _handle_copy_request(self, sender: str, request: CopyRequest) -> None:
        self._groups.check_sender(request.group, sender)
        self._source.handle_request(sender, request)

    def _handle_chunk(self, sender: str, chunk: messages.CopyChunk) -> None:
        self._groups.check_sender(chunk.group, sender)
        self._receivers.handle_chunk(sender, chunk)
        self.suspensions.handle_chunk(sender, chunk)

    def _handle_tick(self) -> None:
        if self._clock.tick % _RELEASE_INTERVAL_TICKS == 0 and self._fencing.is_current:
            self._evictions.request_releases()
        elif self._fencing.is_resynchronizing:
            self.resynchronizer.handle_tick()

    def advance_changes(self) -> None:
        fencing, tracker = self._fencing, self._tracker
        tracker.is_enabled = True
        self._activate_if_stalled()
        if self._jobs.is_reopening():
            return
        if fencing.is_resynchronizing:
            if fencing.is_approved and self.suspensions.recovery.fetch_epochs():
                tracker.advance_scans()
                if self.resynchronizer.advance_repair():
                    self._installer.update_targets()
                    self._restart_proposals()
            return
        if fencing.is_current:
            self._installer.advance_installation()
        if fencing.is_current and not self._runner.is_paused:
            tracker.advance_scans()
            self._negotiator.advance_proposals()
        self._switches.advance_switches(self.proposals)
        if not self._runner.is_paused:
            self._source.answer_requests(self._switches.find_lock_holder())
        is_suspension_active = self.suspensions.advance_switches()
        self._resume_deltas()
        copies = [proposal.copy for proposal in self.proposals.values() if proposal.copy]
        tracker.retain_copies(copies + self._source.list_copies())
        self.is_active = bool(
            self.proposals
            or is_suspension_active
            or self._switches.running
            or self._source.sessions
            or self._installer.pending
            or self._installer.get_uninstalled_start_files()
        )
        tracker.is_enabled = self.is_active or bool(self._evicted_rows.members_by_group)

    def _resume_deltas(self) -> None:
        deferred = self._groups.deferred_deltas
        for _ in range(len(deferred)):
            sender, delta = deferred.popleft()
            state = self._groups.states.get(delta.group)
            if not self._groups.defer_delta(sender, delta) and state and sender in state.others:
                self._participant.handle_delta(sender, delta)

    def _restart_proposals(self) -> None:
        for name in self._groups.records | {each.target.group: None for each in self.proposals.values()}:
            self._source.end_sessions(name)
            self._negotiator.restart_proposal(name)
        self._negotiator.repairable_groups = ()
        self._groups.notify_listeners()

    def observe_commits(self, entries: list[QueuedCommit], position: int) -> Procedure[None]:
        for entry in entries if self._tracker.is_enabled else ():
            if entry.commit.configuration:
                yield from self._apply_configuration(entry.commit)
            if entry.commit.operations or not entry.commit.configuration:
                self._tracker.add_commit(entry, position)

    def _apply_configuration(self, commit: Commit) -> Procedure[None]:
        groups = self._groups
        for record in decode_configuration(commit):
            if isinstance(record, EpochsChanged):
                self.suspensions.apply_switch(record)
            if not isinstance(record, GroupRecord):
                continue
            name, previous = record.group, groups.states.get(record.group)
            groups.set_record(record)
            if commit.migration:
                continue
            if previous != groups.states.get(name):
                self._end_outdated_attempts(name)
            yield from self._installer.reinstall_files()
            self._source.end_sessions(name)
            self._negotiator.finish_proposal(name)
            groups.notify_listeners()

    def _end_outdated_attempts(self, name: str) -> None:
        """End the attempts with an input of the old definition of group `name`. Its sender has dropped it."""
        for participation in list(self._attempts.participations.values()):
            cascade = participation.cascade
            if name in cascade.checksums and not participation.is_decided:
                self._attempts.discard_attempt(participation)
            elif any(group == name for group, _ in cascade.transferred_changes.values()):
                self._attempts.fail_attempt(participation, Failure())

    def find_view(self, sender: str, request: CopyRequest | SummaryRequest) -> str | None:
        """Return the name under which the database has the requested views, if `sender` may see them."""
        if request.is_proposed:
            copy = self._find_proposed_copy(sender, request)
            return copy.view if copy else None
        state = self._groups.states.get(request.group)
        if state is None:
            return None
        record = self._groups.records[request.group]
        # A comparison is valid only among members that agree on who is suspended.
        suspended_members = state.suspended_members if isinstance(request, SummaryRequest) else ()
        if request.fingerprint != compute_fingerprint(record.definition, suspended_members):
            return None
        is_shared = sender in record.definition.members and record.stage not in (Stage.JOINING, Stage.COPYING)
        return request.group if is_shared else None

    def _find_proposed_copy(self, sender: str, request: CopyRequest | SummaryRequest) -> TrackedCopy | None:
        def is_match(proposal: Proposal) -> bool:
            definition = proposal.target.definition
            suspended_members = proposal.suspended_members if isinstance(request, SummaryRequest) else ()
            return (
                sender in definition.members
                and request.fingerprint == compute_fingerprint(definition, suspended_members)
                and (proposal.offer.stage is Stage.INITIAL or not proposal.list_missing_consents())
            )

        return next(
            (each.copy for each in self._negotiator.list_proposals(request.group) if is_match(each)), None
        )

    def _find_copy(self, sender: str, request: CopyRequest) -> TrackedCopy | None:
        if request.is_proposed:
            copy = self._find_proposed_copy(sender, request)
            return copy and self._tracker.track_copy(copy.view, copy.tables)
        if (view := self.find_view(sender, request)) is None:
            return None
        return self._tracker.track_copy(view, self._groups.records[view].definition.tables)

    def add_progress(self, status: PeerStatus) -> PeerStatus:
        installer, status.unreleased_groups = self._installer, self._evicted_rows.members_by_group.copy()
        for name in self._groups.states:
            members = ", ".join(self._negotiator.list_stopping_members(name))
            status.groups[name] = members and f"it is stopped at {members}, whose status gives the cause"
            if name in self._groups.unverified:
                status.groups[name] = (
                    "comparing the copies, because the database changed while the peer was stopped"
                )
        if installer.pending or installer.error:
            status.changes["peer.toml"] = installer.error or (
                "migrating" if self._runner.is_paused else "installing"
            )
            status.refused_changes += ["peer.toml"] * bool(installer.error)
        for name, proposal in self.proposals.items():
            is_member = any(offer.is_receiver_member for offer in proposal.offers.values())
            if not (proposal.offer.is_requested or (proposal.is_omitted and is_member)):
                continue
            status.changes[name] = describe_progress(proposal, self._receivers.by_group.get(name))
            refused = [name] if proposal.is_refused() and proposal.differences is not None else []
            status.refused_changes += refused
            if name in self._groups.unstarted:
                status.groups[name] = status.changes[name]
                status.mismatched_groups += refused
        return self.suspensions.add_status(status)
