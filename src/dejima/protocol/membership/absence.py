"""Tracks the absent members, and keeps the claims of putbacks away from their rows.

A claim's rows are skipped once an attempt that took them has failed for an unavailable member. The attempt's
coordinator then repeats the write, up to the `Header.retry_limit` that the claiming peer has set.
"""

from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from dejima.engine.absent_members import ABSENT_MEMBER_LOCK
from dejima.engine.interface import SkippedRows, Step, Trial
from dejima.engine.jobs import LockEstimator
from dejima.model.changes import READ, LockKey
from dejima.model.transactions import Status
from dejima.protocol.attempts.coordinator_state import AbortReason, CoordinatorState, Failed, StepsRefused
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import TICK_SECONDS, Clock
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.plan import RETAINED_SUFFIX
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Unavailable
from dejima.protocol.outbox import Outbox

MAX_RETRY_COUNT = 16
"""Of a write whose claims keep meeting an unavailable member, which it may need with any row."""
_READER_RETRY_COUNT = 3
"""Of a write that reads the table, because its coordinator may find an outage before this peer does."""
_RECOVERY_TICKS = round(5 / TICK_SECONDS)
"""A member stays absent until it has answered for this long, so one that flaps is not chosen again."""
_PROBE_INTERVAL_TICKS = 25
_MAX_KEY_COUNT = 4096
"""Per member. A forgotten row costs one more attempt."""


@dataclass(slots=True)
class _Absence:
    recovery_ticks: int
    end_tick: int
    reason: str = ""
    """Its value in `dejima_absent_member`, or "" if only another peer has found the member unavailable."""
    keys: dict[LockKey, None] = field(default_factory=dict)
    groups: set[str] = field(default_factory=set)


class AbsentRows(Protocol):
    """See `AbsentMemberTable`."""

    is_read_by_rules: bool
    stored_reasons: Mapping[str, str]

    def set_rows(self, reasons: Mapping[str, str]) -> None: ...


@dataclass(eq=False)
class AbsenceTracker:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _estimator: LockEstimator
    _detector: FailureDetector
    _links: LinkMonitor
    _groups: Groups
    _attempts: AttemptTable
    _table: AbsentRows
    _senders: Container[str]
    """The nodes that have sent a message to this boot."""

    def __post_init__(self) -> None:
        self.skipped_rows: SkippedRows | None = None
        """Replaced at each change, so an attempt can keep the one that it began with."""
        self.has_table_readers = False
        self._absences: dict[str, _Absence] = {}
        self._neighbors: set[str] = set()
        self._lasting_reasons: dict[str, str] = {}
        """Of the evicted and the suspended members, which no answer makes present."""
        self._groups.listeners.append(self._handle_reconfiguration)
        self._groups.suspension_listeners.append(self._handle_reconfiguration)
        self._clock.add_timer(self._handle_tick, self._has_recovering_member)

    def record_trial(self, participation: ParticipantState, steps: Sequence[Step], trial: Trial) -> None:
        """Lock the table for `trial`, and let its write be repeated if another attempt may avoid a member."""
        if trial.skippable_keys:
            participation.skippable_keys = trial.skippable_keys
        retry_limit = MAX_RETRY_COUNT if trial.skippable_keys else 0
        reads_table = self.has_table_readers and any(step.incoming or step.prediction for step in steps)
        if reads_table:
            trial.locks[ABSENT_MEMBER_LOCK] = READ
        elif not retry_limit:
            return
        members = self._find_absent_receivers(participation, trial) if self._is_anyone_absent() else []
        if reads_table and not all(member in self._table.stored_reasons for member in members):
            retry_limit = MAX_RETRY_COUNT
        elif reads_table and not members:
            retry_limit = max(retry_limit, _READER_RETRY_COUNT)
        participation.header.retry_limit = max(participation.header.retry_limit, retry_limit)

    def _is_anyone_absent(self) -> bool:
        return bool(self._absences or self._detector.unreachable)

    def _find_absent_receivers(self, participation: ParticipantState, trial: Trial) -> list[str]:
        """Return the absent members that `trial` needs, and skip its rows if one is unreachable."""
        groups = {group for step in trial.steps for group in step.changes}
        members = self._list_members(groups)
        for member in filter(self._detector.is_unreachable, members):
            self._set_reason(member, "unreachable")
            self._skip_claimed_rows(participation, member, groups)
        return [member for member in members if member in self._absences]

    def announce_abort(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        """Collect the retry limit, and name an unavailable member to the participants before `Finished`."""
        header = attempt.participation.header
        header.retry_limit = max([header.retry_limit, *(vote.retry_limit for vote in attempt.votes.values())])
        match reason:
            case Failed(refusal) | StepsRefused({0: refusal}) if refusal.status is Status.UNAVAILABLE:
                header.retry_limit *= refusal.peer != self._roster.name
                if header.retry_limit:
                    self._announce_member(attempt, refusal.peer)

    def _announce_member(self, attempt: CoordinatorState, member: str) -> None:
        message, name = Unavailable(attempt.participation.header.number, member), self._roster.name
        self.handle_unavailable(name, message)
        neighbors = self._list_members(attempt.participation.cascade.checksums)
        for peer in sorted({*attempt.votes, *neighbors} - {name, member}):
            self._outbox.send(peer, message)

    def handle_unavailable(self, sender: str, message: Unavailable) -> None:
        participation, member = self._attempts.participations.get((sender, message.number)), message.member
        is_other_peer = member != self._roster.name and member in self._roster.alliance.peers
        if participation and is_other_peer and (participation.skippable_keys or self.has_table_readers):
            if member in self._roster.listed_peers:
                self._detector.probe_node(member)
            groups = [group for output in participation.cascade.outputs for group in output.groups]
            self._skip_claimed_rows(participation, member, groups)

    def _list_members(self, groups: Iterable[str]) -> list[str]:
        states = self._groups.states
        return sorted({member for group in groups if group in states for member in states[group].others})

    def _add_absence(self, member: str) -> _Absence:
        if (absence := self._absences.get(member)) is None:
            # A member that merely starts later than this peer counts as present from its first message.
            absence = self._absences[member] = _Absence(_RECOVERY_TICKS * (member in self._senders), 0)
        absence.end_tick = self._clock.tick + absence.recovery_ticks
        return absence

    def _skip_claimed_rows(
        self, participation: ParticipantState, member: str, groups: Collection[str]
    ) -> None:
        """`groups` are those that the attempt has changed here."""
        absence = self._add_absence(member)
        if not participation.skippable_keys:
            return
        absence.recovery_ticks, absence.end_tick = _RECOVERY_TICKS, self._clock.tick + _RECOVERY_TICKS
        absence.groups.update(group for group in groups if self._groups.has_member(group, member))
        absence.groups.update(
            name + RETAINED_SUFFIX
            for name, record in self._groups.records.items()
            if record.retained and member in record.retained.definition.members
        )
        if participation.header.batch is None:  # A batch does not tell which step has claimed which row.
            absence.keys.update(dict.fromkeys(participation.skippable_keys))
            while len(absence.keys) > _MAX_KEY_COUNT:
                del absence.keys[next(iter(absence.keys))]
        self._update_skipped_rows()

    def _set_reason(self, member: str, reason: str) -> None:
        if member in self._neighbors and (absence := self._add_absence(member)).reason != reason:
            absence.reason = reason
            self._update_table()

    def _has_recovering_member(self) -> bool:
        """The detector notices the return of an unprobed member, and an evicted one does not return."""
        return bool(
            self._absences and self._absences.keys() - self._detector.unprobed - self._lasting_reasons.keys()
        )

    def _handle_tick(self) -> None:
        detector, tick = self._detector, self._clock.tick
        if not (self._is_anyone_absent() or self._links.problem_times):
            return
        reasons = dict.fromkeys(self._links.list_database_problems(), "database_unavailable")
        reasons |= dict.fromkeys(detector.unreachable, "unreachable")
        for member, reason in reasons.items():
            self._set_reason(member, reason)
        for member, absence in list(self._absences.items()):
            if member in reasons or member in detector.unprobed or member in self._lasting_reasons:
                absence.end_tick = tick + absence.recovery_ticks
                if tick % _PROBE_INTERVAL_TICKS == 0 and reasons.get(member) == "database_unavailable":
                    detector.probe_node(member)
            elif tick >= absence.end_tick and not (absence.recovery_ticks and member in detector.probes):
                del self._absences[member]
                self._update_skipped_rows()
                self._update_table()
            elif tick % _PROBE_INTERVAL_TICKS == 0:
                detector.probe_node(member)

    def _handle_reconfiguration(self) -> None:
        self.has_table_readers = self._table.is_read_by_rules = self._estimator.reads_absent_members()
        self._neighbors = {member for state in self._groups.states.values() for member in state.neighbors}
        reasons = dict.fromkeys(sorted(self._neighbors & self._groups.suspended_members), "suspended")
        reasons |= dict.fromkeys(sorted(self._list_evicted_members()), "evicted")
        for member in self._lasting_reasons.keys() - reasons.keys():
            self._absences.pop(member, None)
        self._lasting_reasons = reasons
        self._update_skipped_rows()
        self._update_table()

    def _list_evicted_members(self) -> set[str]:
        """Return the present and former neighbors that are evicted, except those whose rows are released."""
        records = self._groups.records.values()
        members = self._neighbors.union(*(record.former_members for record in records))
        retained = [record.retained for record in records if record.retained]
        members.difference_update(*(each.definition.members for each in retained if not each.shares))
        members.update(*(each.definition.members for each in retained if each.shares))
        return members - self._roster.listed_peers

    def _update_skipped_rows(self) -> None:
        absences = self._absences.values()
        keys = frozenset().union(*(absence.keys for absence in absences))
        groups = frozenset().union(*(absence.groups for absence in absences))
        self.skipped_rows = SkippedRows(keys, groups) if keys or groups else None

    def _update_table(self) -> None:
        reasons = {
            member: absence.reason
            for member, absence in self._absences.items()
            if absence.reason and member in self._neighbors
        }
        self._table.set_rows(reasons | self._lasting_reasons)
