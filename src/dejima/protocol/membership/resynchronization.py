"""Rebuilds the shared tables of a peer that has lost its log and its mirror, from its neighbours.

The witnesses first void every revision of the peer that they have not accepted. From then on its groups
cannot change, except by attempts that its neighbours already know, so a copy read after those is final.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto
from functools import cached_property, partial

from msgspec.structs import replace

from dejima.config.model import Group
from dejima.engine.interface import Commit, Operations
from dejima.engine.keys.key_changes import KeyHistory
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.logged_delivery import LoggedDelivery
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.base_rows import BaseRows
from dejima.protocol.membership.copy_receiver import CopyReceiver, Receivers
from dejima.protocol.membership.groups import Groups, compute_fingerprint
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT
from dejima.protocol.membership.key_recovery import KeyRecovery
from dejima.protocol.membership.key_updates import KeyUpdates
from dejima.protocol.membership.member_lists import has_same_terms
from dejima.protocol.membership.suspension.state import SuspensionState
from dejima.protocol.membership.tracking import COPY_ID, TrackedCopy, Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import CopyChunk, CopyState, Stage
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import Identity, PeerCheckpoint, Record
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit
from dejima.protocol.sequencer.ordering import TimestampOrder

RESYNCHRONIZATION_ID = COPY_ID


def create_resynchronization_log(
    position: int,
    *,
    may_lose_keys: bool = False,
    matches_keys: bool = False,
    position_key: bytes = b"",
    last_commit_time: float = 0.0,
) -> list[Record]:
    """Return the records of a new log with which a peer resynchronizes a database at `position`.

    Only the former `position_key` finds the blocks of neighbors' key digests in that database.
    """
    return [
        PeerCheckpoint(position, 0, {}, []),
        Identity(
            is_resynchronizing=True,
            position_key=position_key,
            may_lose_keys=may_lose_keys,
            matches_keys=matches_keys,
            last_commit_time=last_commit_time,
        ),
    ]


class _Phase(Enum):
    PLANNING = auto()
    """One round finds the key updates, and changes nothing."""
    COMPARING = auto()
    """If no constraint would reveal a row that moved between views, one read-only round looks for it."""
    ADDING = auto()
    """One round deletes nothing, because a row that one group lacks may have moved to another."""
    MOVING = auto()
    """That round is repeated if it refused a row, now that the absent keys of all groups are known."""
    COMPLETING = auto()


@dataclass(eq=False)
class Resynchronizer:
    """Copies one group at a time, in rounds, until a round finds the digests of all groups equal."""

    _membership_view: MembershipView
    _outbox: Outbox
    _detector: FailureDetector
    _fencing: Fencing
    _consensus: Consensus
    _groups: Groups
    _order: TimestampOrder
    _apply_queue: ApplyQueue
    _delivery: LoggedDelivery
    _tracker: Tracker
    _receivers: Receivers
    _key_recovery: KeyRecovery
    _jobs: JobQueue
    _suspension: SuspensionState

    def __post_init__(self) -> None:
        self._remaining_groups: list[str] | None = None
        self._declining_members: set[str] = set()
        """Of the group that is being copied."""
        self._late_members: set[tuple[str, str]] = set()
        """Each (group, member) whose key history begins after the database's last commit."""
        self._difference_counts = [0]
        """Of each round."""
        self._refusal = ""
        self._sources: set[str] = set()
        self._outdated_groups: set[str] = set()
        """Those whose suspended source has sent its rows of suspendable tables, which may be outdated."""
        self._phase = _Phase.PLANNING
        self._key_updates: dict[str, KeyUpdates] = {}
        self.save_rows: Callable[[Operations], None] = lambda _: None
        """Receives the operations of each commit before it is logged."""

    @cached_property
    def _base_rows(self) -> BaseRows:
        views = [
            (name, table)
            for name in self._list_groups()
            for table in self._groups.records[name].definition.tables
        ]
        return BaseRows(self._tracker.scans, views)

    def advance_repair(self) -> bool:
        """Return True when the peer has finished and is registered."""
        fencing = self._fencing
        while fencing.lost_attempts:
            attempt_id = (self._membership_view.name, fencing.lost_attempts.pop())
            self._consensus.decide_attempt(attempt_id, (), None, self._delivery.adopt_decision)
        if self._consensus.instances or self._apply_queue.queue:
            return False
        if self._remaining_groups is None:
            self._remaining_groups = sorted(self._list_groups(), key=self._get_copy_epoch, reverse=True)
        if self._remaining_groups:
            self._copy_group(self._remaining_groups)
            return False
        ambiguities = "; ".join(
            each for plan in self._key_updates.values() for each in plan.list_ambiguities()
        )
        if ambiguities and not fencing.matches_keys:
            fencing.fence_peer(
                f"resynchronization refused: since the backup, {ambiguities}. Private data could go "
                "to another row, so repeat those key updates and deletions in the database, and then run "
                "`dejima peer resynchronize` with --match-keys"
            )
            return False
        *previous_counts, difference_count = self._difference_counts
        if difference_count == 0:
            self._store_missing_entries()
            if has_all_keys := not self._apply_queue.queue and self._fetch_keys():
                self._finish_repair()
            return has_all_keys
        self._remaining_groups = None
        if self._phase is not _Phase.COMPLETING:
            self._advance_phase(difference_count)
            return False
        if difference_count in previous_counts:
            cause = self._refusal or "the putbacks of its groups undo each other"
            fencing.fence_peer(f"resynchronization failed: {cause}; restore a newer backup and repeat it")
        self._difference_counts.append(0)
        return False

    def restart_round(self) -> None:
        """The groups may have changed without this peer, because it was suspended."""
        for name in list(self._receivers.by_group):
            self._receivers.stop_copy(name)
        self._remaining_groups, self._difference_counts = None, [0]

    def _get_copy_epoch(self, name: str) -> float:
        """Return until when the best source of group `name` has its writes. Later rows replace earlier."""
        state, epochs = self._groups.states[name], self._suspension.epochs
        if state.others or not state.suspended_members:
            return math.inf
        return max(epochs[member] for member in state.suspended_members)

    def _select_tables(self, name: str, source: str) -> set[str]:
        """A suspended `source` supplies its suspendable tables once, and only to an older database."""
        definition = self._groups.records[name].definition
        is_newer = self._fencing.last_commit_time * 1e6 < self._suspension.epochs.get(source, 0)
        if not self._suspension.is_suspended(source) or (is_newer and name not in self._outdated_groups):
            return set(definition.tables)
        return definition.tables.keys() - definition.select_suspendable_tables(source)

    def _store_missing_entries(self) -> None:
        for plan in self._key_updates.values():
            entries, plan.new_entries = plan.new_entries, []
            for start in range(0, len(entries), CHUNK_ROW_COUNT):
                commit = Commit(COPY_ID, [], entries[start : start + CHUNK_ROW_COUNT])
                self._apply_queue.enqueue_local(QueuedCommit(commit, {}, view_changes={}))

    def _advance_phase(self, difference_count: int) -> None:
        """After `PLANNING` and `COMPARING`, `difference_count` is the number of groups that differ."""
        if (
            self._phase is _Phase.PLANNING
            and not self._fencing.matches_keys
            and self._base_rows.may_duplicate_moved_rows()
        ):
            self._phase = _Phase.COMPARING
        elif self._phase in (_Phase.PLANNING, _Phase.COMPARING) and difference_count > 1:
            self._phase = _Phase.ADDING
        elif self._phase is _Phase.ADDING and self._refusal:
            self._phase = _Phase.MOVING
        else:
            self._phase = _Phase.COMPLETING
        self._difference_counts, self._refusal = [0], ""

    def handle_tick(self) -> None:
        for receiver in self._receivers.by_group.values():
            self._detector.probe_node(receiver.source)

    def _fetch_keys(self) -> bool:
        """Return whether the sources of the copies, and all other reachable neighbors, have sent theirs.

        Unless one of those has all digests of a group, its unreachable members are needed too.
        """
        members = {member for name in self._list_groups() for member in self._groups.states[name].neighbors}
        for neighbor in sorted(self._membership_view.listed_peers & members):
            is_needed = neighbor in self._sources or not self._detector.is_unreachable(neighbor)
            if is_needed and not self._key_recovery.fetch_digests(neighbor):
                self._detector.probe_node(neighbor)
                return False
        for name in self._list_groups():
            others = sorted(self._membership_view.listed_peers & set(self._groups.states[name].neighbors))
            if not self._key_recovery.check_group(name, others):
                for neighbor in others:
                    if not self._key_recovery.fetch_digests(neighbor):
                        self._detector.probe_node(neighbor)
                return False
        return True

    def _list_groups(self) -> list[str]:
        records = self._groups.records
        return [name for name in self._groups.states if records[name].stage is not Stage.JOINING]

    def _get_copy(self, name: str) -> TrackedCopy:
        return self._tracker.track_copy(name, self._groups.records[name].definition.tables)

    def _copy_group(self, remaining_groups: list[str]) -> None:
        name = remaining_groups[-1]
        state, receiver = self._groups.states[name], self._receivers.by_group.get(name)
        sources = [member for member in state.neighbors if member in self._membership_view.listed_peers]
        sources = [member for member in sources if member not in self._declining_members]
        if not sources:
            # This peer had not been admitted yet, or all other members are evicted.
            if receiver is not None:
                self._end_pass(name, receiver)
            self._groups.set_stage(remaining_groups.pop(), Stage.JOINING)
            self._declining_members.clear()
            return
        source = min(sources, key=partial(self._rank_source, name))
        if receiver is None:
            if (copy := self._get_copy(name)).digests is not None:
                self._start_pass(copy, source)
        elif (
            self._phase is _Phase.PLANNING
            and receiver.chunk is not None
            and not receiver.has_ended()
            and not self._plan_key_updates(name, receiver, receiver.chunk)
        ):
            return
        elif receiver.were_digests_equal or receiver.is_caught_up:
            self._end_pass(remaining_groups.pop(), receiver)
            self._difference_counts[-1] += not receiver.were_digests_equal
            self._sources.add(receiver.source)
            if self._phase is _Phase.COMPLETING and self._suspension.is_suspended(receiver.source):
                self._outdated_groups.add(name)
            self._declining_members.clear()
        elif receiver.has_ended() or self._is_better_source(name, source, receiver.source):
            self._end_pass(name, receiver)
            if receiver.chunk is not None and receiver.chunk.state is CopyState.DECLINED:
                self._declining_members.add(receiver.source)
            elif receiver.chunk is not None and receiver.chunk.definition is not None:
                self._handle_mismatch(name, receiver.source, receiver.chunk.definition)
        else:
            receiver.advance_copy()

    def _start_pass(self, copy: TrackedCopy, source: str) -> None:
        name, is_planning = copy.view, self._phase is _Phase.PLANNING
        fingerprint = compute_fingerprint(self._groups.records[name].definition)
        self._receivers.start_copy(
            name, fingerprint, copy, source, is_proposed=False, needs_key_history=is_planning
        )
        receiver = self._receivers.by_group[name]
        receiver.tables = self._select_tables(name, source)
        if self._phase is _Phase.COMPARING:
            receiver.writer.record_differences = self._base_rows.record_differences
        elif not is_planning:
            receiver.queue.keys.update(dict.fromkeys(self._key_updates[name].old_keys))
            receiver.writer.key_updates, receiver.writer.save_rows = self._key_updates[name], self.save_rows
            receiver.writer.defers_deletions = self._phase is not _Phase.COMPLETING

    def _plan_key_updates(self, name: str, receiver: CopyReceiver, chunk: CopyChunk) -> bool:
        """Return whether the plan of group `name` is complete. A late member's first pass only ends."""
        plan = self._key_updates.get(name)
        if plan is None or (plan.is_planned and plan.has_failed):
            history, commit_time = chunk.key_history or KeyHistory(), self._fencing.last_commit_time
            retention_seconds = self._membership_view.alliance.settings.idempotency_retention_seconds
            digests = receiver.queue.copy.digests or {}
            changed_tables = [table for table in chunk.ranges if digests.get(table)]
            is_late = commit_time < history.start_time
            is_old = 0 < commit_time < history.read_time - retention_seconds
            has_gap = is_late or is_old or commit_time < history.expiry_time
            plan = self._key_updates[name] = KeyUpdates(name, self._base_rows)
            if changed_tables and is_late and (name, receiver.source) not in self._late_members:
                plan.late_source = receiver.source
            self._jobs.run_procedure(plan.plan_updates(history, changed_tables if has_gap else ()))
        if plan.needs_other_source:
            del self._key_updates[name]
            self._late_members.add((name, plan.late_source))
            self._end_pass(name, receiver)
        return plan.is_planned

    def _rank_source(self, name: str, member: str) -> tuple[float, ...]:
        """Without `matches_keys`, the plan waits for a member that may have the whole key history."""
        is_unreachable = self._detector.is_unreachable(member)
        is_late = self._phase is _Phase.PLANNING and (name, member) in self._late_members
        epoch = self._suspension.epochs[member] if self._suspension.is_suspended(member) else math.inf
        rank = (is_unreachable, is_late) if self._fencing.matches_keys else (is_late, is_unreachable)
        return -epoch, *rank

    def _is_better_source(self, name: str, candidate: str, current: str) -> bool:
        if current not in self._membership_view.listed_peers:
            return True
        return self._rank_source(name, candidate) < self._rank_source(name, current)

    def _handle_mismatch(self, name: str, source: str, definition: Group) -> None:
        """Adopt `definition` if the files consent to its members, or lack only evicted ones.

        Their eviction needs this peer's vote.
        """
        record = self._groups.records[name]
        known, members = set(record.definition.members), definition.members
        lacks_only_evicted = known < set(members) and known.issuperset(
            self._membership_view.listed_peers & members
        )
        if has_same_terms(record.definition, definition) and (
            definition.has_standing_consent or lacks_only_evicted
        ):
            self._groups.set_record(replace(record, definition=definition))
        else:
            cause = f"{source} has another definition of group {name} in effect"
            self._fencing.fence_peer(f"resynchronization failed: {cause}; install that and repeat it")

    def _end_pass(self, name: str, receiver: CopyReceiver) -> None:
        self._receivers.stop_copy(name)
        self._difference_counts[-1] += receiver.writer.written_count + receiver.writer.refused_count
        self._refusal = receiver.writer.refusal_cause or self._refusal
        if receiver.chunk is not None:
            self._order.skip_commits(receiver.chunk.timestamp)

    def _finish_repair(self) -> None:
        for name in self._list_groups():
            self._groups.set_stage(name, Stage.STARTED, self._get_copy(name).compute_checksum())
        unreleased = self._delivery.list_unreleased()
        self._outbox.log(
            PeerCheckpoint(self._apply_queue.position, self._order.released_timestamp, unreleased, [])
        )
        self._fencing.recent_commits.timestamp = self._order.released_timestamp
        self._outbox.log(self._fencing.recent_commits.create_record())
        self._fencing.complete_registration()
        self._delivery.schedule_trim()
