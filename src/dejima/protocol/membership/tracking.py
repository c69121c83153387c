"""Digests of this member's copies that stay current: one scan of a snapshot, plus each later commit.

While it is enabled, the tracker sees the result of every trial and every apply. A view that is not in effect
is maintained and locked like any other, but its changes end here instead of going to a group.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from hashlib import blake2b
from itertools import filterfalse

from dejima.config.model import SharedTable
from dejima.engine.chunks.encoding import expand_changes
from dejima.engine.copies.range_digests import KeyRanges, summarize_rows
from dejima.engine.copies.scans import Scan, ScanError, ScanRunner, TableKey, TableSummary, summarize_groups
from dejima.engine.interface import Accepted, Refused, Step, StepResult, Trial
from dejima.model.changes import Row, RowChange, is_key_update_marker
from dejima.model.transactions import Refusal
from dejima.protocol.clock import Clock
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.plan import PROPOSED_SUFFIX, RETAINED_SUFFIX
from dejima.protocol.messages import Stage
from dejima.protocol.sequencer.apply_queue import QueuedCommit, ViewChanges

COPY_ID = "resynchronization"
"""The transaction id of every commit that copies rows from another member."""

_RESCAN_TICKS = 50


def _is_relayed(step: Step, changes: dict[str, list[RowChange]], view: str, groups: Iterable[str]) -> bool:
    """Return whether `step` is another member's write, and `groups` share each row that it changes in `view`.

    A copy cannot undo such a change, because it never changes another group.
    """
    if step.statements or step.replay or not (step.incoming or step.prediction):
        return False
    keys = {change[:2] for group in groups for change in expand_changes(changes.get(group, []))}
    return all(change[:2] in keys for change in expand_changes(changes.get(view, [])))


def _merge_awaited_groups(awaited_groups: dict[str, tuple[str, ...]]) -> dict[str, tuple[str, ...]]:
    """An input that can hide a row from a proposed view withdraws it, so the group waits for that too."""
    merged: dict[str, tuple[str, ...]] = {}
    for view, inputs in awaited_groups.items():
        if view.endswith(RETAINED_SUFFIX):
            continue
        group = view.removesuffix(PROPOSED_SUFFIX)
        if others := {*merged.get(group, ()), *inputs} - ({group} if view != group else set()):
            merged[group] = tuple(sorted(others))
    return merged


class TrackedCopy:
    def __init__(self, view: str, tables: dict[str, SharedTable]) -> None:
        self.view = view
        """The group name under which the database has compiled the views."""
        self.tables = tables
        self.digests: dict[str, dict[int, int]] | None = None
        """Of each table as the database holds it now. None until the scan has finished."""
        self.key_queues: list[dict[TableKey, None]] = []
        """Each receives the key of every changed row."""
        self.absent_keys: set[TableKey] = set()
        """The keys that the source of a copy lacks, and that the copy has yet to delete here."""
        self.large_commit_count = 0
        """The changes of a large commit are not tracked, so it outdates the digests and the key queues."""
        self.invalid_row_cause = ""
        """How a row that the scan found violates the key or a column type."""
        self.reserve_tick: int | None = None
        """Since when writes to the view are refused, because a copy is about to fill it."""
        self.scan: SharedScan | None = None
        self.summaries: dict[str, TableSummary] = {}
        """Of the tables that `scan` has finished."""
        self.scan_tick = 0
        self.scan_error = ""
        self._scan_position = 0
        """The snapshot of the scan may include commits whose apply the peer had not yet seen finish."""
        self._unscanned: list[tuple[int, list[RowChange]]] = []

    def may_have_rows(self) -> bool:
        return self.digests is None or any(self.digests.values())

    def compute_checksum(self) -> int | None:
        if self.digests is None:
            return None
        sums = sorted((table, sum(digests.values()) % 2**64) for table, digests in self.digests.items())
        return int.from_bytes(blake2b(repr(sums).encode(), digest_size=8).digest())

    def add_changes(self, position: int, changes: list[RowChange]) -> None:
        if self.digests is None:
            self._unscanned.append((position, changes))
        elif position > self._scan_position:
            self._update_digests(changes)

    def _update_digests(self, changes: list[RowChange]) -> None:
        assert self.digests is not None
        for table, digests in self.digests.items():
            pairs = [change[2:] for change in changes if change[0] == table]
            for sign, rows in zip((-1, 1), zip(*pairs, strict=True), strict=False):
                summary = summarize_rows(filter(None, rows), self.tables[table], KeyRanges())
                for residue, digest in summary.digests.items():
                    if total := (digests.pop(residue, 0) + sign * digest) % 2**64:
                        digests[residue] = total

    def add_summary(self, position: int, summary: TableSummary) -> None:
        self.summaries[summary.table] = summary
        if len(self.summaries) < len(self.tables):
            return
        summaries = [self.summaries[table] for table in self.tables]
        changes = [change for later, changes in self._unscanned if later > position for change in changes]
        self.discard_digests()
        self.digests = {each.table: each.summary.digests for each in summaries}
        self._scan_position, self.scan_error = position, ""
        self.invalid_row_cause = next(filter(None, (each.invalid_row_cause for each in summaries)), "")
        self._update_digests(changes)

    def discard_digests(self) -> None:
        if self.scan is not None:
            self.scan.remove_copy(self)
        self.digests, self.scan, self._unscanned, self.invalid_row_cause = None, None, [], ""
        self.summaries = {}


class FollowedCopy(TrackedCopy):
    """Only feeds its key queues, so it needs no scan."""

    def __init__(self, view: str, tables: dict[str, SharedTable]) -> None:
        super().__init__(view, tables)
        self.digests = {}

    def may_have_rows(self) -> bool:
        return True

    def discard_digests(self) -> None:
        """A commit has changed unknown keys."""
        self.large_commit_count += 1


class SharedScan:
    """One scan for several copies, so that the database can read a base table once for all its views."""

    def __init__(self, scans: ScanRunner, copies: list[TrackedCopy], is_idle: bool) -> None:
        self._copies = {copy.view: copy for copy in copies}
        job = partial(summarize_groups, {copy.view: copy.tables for copy in copies})
        self._scan: Scan[tuple[int, TableSummary]] = scans.start_scan(job, is_idle=is_idle)
        self.finished_table_count, self.table_count = 0, sum(len(copy.tables) for copy in copies)
        for copy in copies:
            copy.scan = self

    def remove_copy(self, copy: TrackedCopy) -> None:
        del self._copies[copy.view]
        if not self._copies:
            self._scan.close()

    def take_results(self, tick: int) -> None:
        try:
            while self._copies and (result := self._scan.take_result()) is not None:
                self.finished_table_count += 1
                if (copy := self._copies.get(result[1].group)) is not None:
                    copy.add_summary(*result)
        except ScanError as error:
            for copy in list(self._copies.values()):
                copy.discard_digests()
                copy.scan_error, copy.scan_tick = str(error), tick + _RESCAN_TICKS


class Tracker:
    def __init__(self, clock: Clock, groups: Groups, scans: ScanRunner) -> None:
        self._clock = clock
        self._groups = groups
        self.scans = scans
        self._copies: dict[str, TrackedCopy] = {}
        self.followed_copies: list[TrackedCopy] = []
        self.is_enabled = True
        self.find_refusal: Callable[[Step, StepResult], Refusal | None] = lambda *_: None

    def track_copy(self, view: str, tables: dict[str, SharedTable]) -> TrackedCopy:
        self.is_enabled = True
        if view not in self._copies:
            self._copies[view] = TrackedCopy(view, tables)
        return self._copies[view]

    def is_absent_at_source(self, view: str, key: TableKey) -> bool:
        return view in self._copies and key in self._copies[view].absent_keys

    def list_absent_tables(self, key: Row) -> list[tuple[TrackedCopy, str]]:
        """Return each copy and table whose source lacks `key`."""
        copies = self._copies.values()
        return [(copy, table) for copy in copies for table in copy.tables if (table, key) in copy.absent_keys]

    def retain_copies(self, copies: list[TrackedCopy]) -> None:
        self.drop_copies(self._copies.keys() - {copy.view for copy in copies})

    def drop_copies(self, views: Iterable[str]) -> None:
        for view in self._copies.keys() & views:
            self._copies.pop(view).discard_digests()

    def advance_scans(self) -> None:
        """After a failure each copy is scanned alone, so that one view cannot stop the other groups."""
        copies = [copy for copy in self._copies.values() if copy.digests is None]
        due = [copy for copy in copies if copy.scan is None and self._clock.tick >= copy.scan_tick]
        batches = [
            [copy for copy in due if not copy.scan_error],
            *([copy] for copy in due if copy.scan_error),
        ]
        for batch in filter(None, batches):
            SharedScan(self.scans, batch, self._is_idle())
        for scan in dict.fromkeys(copy.scan for copy in copies if copy.scan):
            scan.take_results(self._clock.tick)

    def _is_idle(self) -> bool:
        return all(self._groups.records[name].stage is Stage.INITIAL for name in self._groups.states)

    def find_withdrawn_step(self, steps: Sequence[Step], trial: Trial) -> tuple[int, Refused] | None:
        """Return the index and the result of the first step that would send rows of a withdrawn share."""
        for index, (step, result) in enumerate(zip(steps, trial.steps, strict=True)):
            if refusal := self.find_refusal(step, result):
                return index, Refused(refusal)
        return None

    def extract_changes(self, steps: Sequence[Step], trial: Trial) -> ViewChanges:
        """Refuse a withdrawn step and the later ones, which saw its writes. Then call `split_changes`."""
        if withdrawn := self.find_withdrawn_step(steps, trial):
            index, refused = withdrawn
            trial.steps[index:] = [refused] * (len(steps) - index)
        return self.split_changes(steps, trial)

    def split_changes(self, steps: Sequence[Step], trial: Trial, *, is_copy: bool = False) -> ViewChanges:
        """Return the changes of all views, and leave in `trial` only those of the groups in effect.

        Unless `is_copy`, changes that a copy would undo stay too, so that the executor refuses their step.
        """
        view_changes: ViewChanges = {}
        for step, result in zip(steps, trial.steps, strict=True):
            if not isinstance(result, Accepted):
                continue
            if not step.is_probe:
                for view, changes in result.get_net_changes().items():
                    view_changes.setdefault(view, []).extend(filterfalse(is_key_update_marker, changes))
            visible = self._select_changes(result.changes, Stage.STARTED, Stage.INITIAL, Stage.STOPPED)
            for view in () if is_copy else list(filter(self._is_reserved, result.changes)):
                if not _is_relayed(step, result.get_net_changes(), view, visible):
                    visible = visible | {view: result.changes[view]}
            result.changes = visible
            if result.awaited_groups:
                result.awaited_groups = _merge_awaited_groups(result.awaited_groups)
        return view_changes

    def _is_reserved(self, view: str) -> bool:
        """Return whether a copy is filling `view`, has partly filled it, or is about to."""
        record, copy = self._groups.records.get(view), self._copies.get(view)
        if record is not None and (record.stage is Stage.COPYING or record.copied_tables):
            return True
        return copy is not None and copy.reserve_tick is not None

    def _select_changes(
        self, changes: dict[str, list[RowChange]], *stages: Stage
    ) -> dict[str, list[RowChange]]:
        records = self._groups.records
        return {view: changes[view] for view in changes if view in records and records[view].stage in stages}

    def record_copied_tables(self, view: str, trial: Trial) -> None:
        """Call this before committing rows that a join has copied."""
        self._groups.add_copied_tables(view, {operation[0] for operation in trial.operations})

    def add_commit(self, entry: QueuedCommit, position: int) -> None:
        """Follow an applied commit of rows, whose database transaction ended at `position`."""
        commit = entry.commit
        for copy in (*self._copies.values(), *self.followed_copies):
            if commit.chunks or (commit.operations and entry.view_changes is None):
                copy.discard_digests()  # It is large, or its trial ran before tracking began.
                copy.large_commit_count += bool(commit.chunks)
            elif entry.view_changes and (changes := entry.view_changes.get(copy.view)):
                copy.add_changes(position, changes)
                for queue in copy.key_queues if commit.transaction_id != COPY_ID else ():
                    queue.update({change[:2]: None for change in changes})
