"""Keeps the claims of putbacks away from the rows of absent members.

A claim's rows are skipped once an attempt that took them has failed for an unavailable member. The attempt's
coordinator then repeats the write, up to the `Header.retry_limit` that the claiming peer has set.
"""

from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass

from msgspec import Struct

from dejima.engine.absent_members import ABSENT_MEMBER_LOCK
from dejima.engine.interface import SkippedRows, Step, Trial
from dejima.model.changes import READ, LockKey
from dejima.model.transactions import Status
from dejima.protocol.attempts.coordinator_state import AbortReason, CoordinatorState, Failed, StepsRefused
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Unavailable
from dejima.protocol.outbox import Outbox

MAX_RETRY_COUNT = 16
"""Of a write whose claims keep meeting an unavailable member, which it may need with any row."""
_READER_RETRY_COUNT = 3
"""Of a write that reads the table, because its coordinator may find an outage before this peer does."""


class AbsenceReport(Struct, array_like=True, gc=False):
    """An attempt has needed the unavailable `member`."""

    member: str
    groups: list[str]
    """Those that the attempt has changed at this peer."""
    claimed_keys: list[LockKey] | None
    """None if it has claimed no row that could be skipped. A batch does not tell which step claimed which."""
    is_unreachable: bool
    """This peer has found so itself."""


def _create_report(
    participation: ParticipantState, member: str, groups: Iterable[str], *, is_unreachable: bool
) -> AbsenceReport:
    keys = list(participation.skippable_keys) if participation.header.batch is None else []
    return AbsenceReport(
        member, sorted(groups), keys if participation.skippable_keys else None, is_unreachable
    )


@dataclass(eq=False)
class AbsenceAvoider(ABC):
    """The main process has an `AbsenceTracker`, whose findings each worker gets."""

    _membership_view: MembershipView
    _outbox: Outbox
    _detector: FailureDetector
    _groups: Groups
    _attempts: AttemptTable

    def __post_init__(self) -> None:
        self.skipped_rows: SkippedRows | None = None
        """Replaced at each change, so an attempt can keep the one that it began with."""
        self.has_table_readers = False
        self.absent_members: Collection[str] = ()

    @abstractmethod
    def get_stored_members(self) -> Collection[str]:
        """Return those in `dejima_absent_member`."""

    @abstractmethod
    def record_absence(self, report: AbsenceReport) -> None: ...

    def record_trial(
        self,
        participation: ParticipantState,
        steps: Sequence[Step],
        trial: Trial,
        stored_members: Collection[str],
    ) -> None:
        """Lock the table for `trial`, and let its write be repeated if another attempt may avoid a member.

        `stored_members` are those from before `trial`: a worker may refuse it before it is found stale.
        """
        if trial.skippable_keys:
            participation.skippable_keys = trial.skippable_keys
        retry_limit = MAX_RETRY_COUNT if trial.skippable_keys else 0
        reads_table = self.has_table_readers and any(step.incoming or step.prediction for step in steps)
        if reads_table:
            trial.locks[ABSENT_MEMBER_LOCK] = READ
        elif not retry_limit:
            return
        members = self._find_absent_receivers(participation, trial) if self._is_anyone_absent() else []
        if reads_table and not all(member in stored_members for member in members):
            retry_limit = MAX_RETRY_COUNT
        elif reads_table and not members:
            retry_limit = max(retry_limit, _READER_RETRY_COUNT)
        participation.header.retry_limit = max(participation.header.retry_limit, retry_limit)

    def _is_anyone_absent(self) -> bool:
        return bool(self.absent_members or self._detector.unreachable)

    def _find_absent_receivers(self, participation: ParticipantState, trial: Trial) -> list[str]:
        """Return the absent members that `trial` needs, and skip its rows if one is unreachable."""
        groups = {group for step in trial.steps for group in step.changes}
        members = self._list_members(groups)
        unreachable = list(filter(self._detector.is_unreachable, members))
        for member in unreachable:
            self.record_absence(_create_report(participation, member, groups, is_unreachable=True))
        return [member for member in members if member in self.absent_members or member in unreachable]

    def announce_abort(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        """Collect the retry limit, and name an unavailable member to the participants before `Finished`."""
        header = attempt.participation.header
        header.retry_limit = max([header.retry_limit, *(vote.retry_limit for vote in attempt.votes.values())])
        match reason:
            case Failed(refusal) | StepsRefused({0: refusal}) if refusal.status is Status.UNAVAILABLE:
                header.retry_limit *= refusal.peer != self._membership_view.name
                if header.retry_limit:
                    self._announce_member(attempt, refusal.peer)

    def _announce_member(self, attempt: CoordinatorState, member: str) -> None:
        message, name = Unavailable(attempt.participation.header.number, member), self._membership_view.name
        self.handle_unavailable(name, message)
        neighbors = self._list_members(attempt.participation.cascade.checksums)
        for peer in sorted({*attempt.votes, *neighbors} - {name, member}):
            self._outbox.send(peer, message)

    def handle_unavailable(self, sender: str, message: Unavailable) -> None:
        participation, member = self._attempts.participations.get((sender, message.number)), message.member
        is_other_peer = (
            member != self._membership_view.name and member in self._membership_view.alliance.peers
        )
        if participation and is_other_peer and (participation.skippable_keys or self.has_table_readers):
            if member in self._membership_view.listed_peers:
                self._detector.probe_node(member)
            groups = [group for output in participation.cascade.outputs for group in output.groups]
            self.record_absence(_create_report(participation, member, groups, is_unreachable=False))

    def _list_members(self, groups: Iterable[str]) -> list[str]:
        states = self._groups.states
        return sorted({member for group in groups if group in states for member in states[group].others})
