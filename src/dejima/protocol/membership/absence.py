"""Tracks the absent members and the rows of theirs that claims skip, for all processes of a peer."""

from collections.abc import Collection, Container
from dataclasses import dataclass, field

from dejima.engine.interface import SkippedRows
from dejima.engine.jobs import LockEstimator
from dejima.model.changes import LockKey
from dejima.protocol.clock import TICK_SECONDS, Clock
from dejima.protocol.links import LinkMonitor
from dejima.protocol.membership.absence_avoidance import AbsenceAvoider, AbsenceReport
from dejima.protocol.membership.absent_member_table import AbsentMemberTable
from dejima.protocol.membership.plan import RETAINED_SUFFIX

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


@dataclass(eq=False)
class AbsenceTracker(AbsenceAvoider):
    _clock: Clock
    _estimator: LockEstimator
    _links: LinkMonitor
    _table: AbsentMemberTable
    _senders: Container[str]
    """The nodes that have sent a message to this boot."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._absences: dict[str, _Absence] = {}
        self.absent_members = self._absences.keys()
        self._neighbors: set[str] = set()
        self._lasting_reasons: dict[str, str] = {}
        """Of the evicted and the suspended members, which no answer makes present."""
        self._groups.listeners.append(self._handle_reconfiguration)
        self._groups.suspension_listeners.append(self._handle_reconfiguration)
        self._clock.add_timer(self._handle_tick, self._has_recovering_member)

    def _add_absence(self, member: str) -> _Absence:
        if (absence := self._absences.get(member)) is None:
            # A member that merely starts later than this peer counts as present from its first message.
            absence = self._absences[member] = _Absence(_RECOVERY_TICKS * (member in self._senders), 0)
        absence.end_tick = self._clock.tick + absence.recovery_ticks
        return absence

    def get_stored_members(self) -> Collection[str]:
        return self._table.stored_reasons

    def record_absence(self, report: AbsenceReport) -> None:
        member, groups = report.member, report.groups
        if report.is_unreachable:
            self._set_reason(member, "unreachable")
        absence = self._add_absence(member)
        if report.claimed_keys is None:
            return
        absence.recovery_ticks, absence.end_tick = _RECOVERY_TICKS, self._clock.tick + _RECOVERY_TICKS
        absence.groups.update(group for group in groups if self._groups.has_member(group, member))
        absence.groups.update(
            name + RETAINED_SUFFIX
            for name, record in self._groups.records.items()
            if record.retained and member in record.retained.definition.members
        )
        absence.keys.update(dict.fromkeys(report.claimed_keys))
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
        return members - self._membership_view.listed_peers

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
