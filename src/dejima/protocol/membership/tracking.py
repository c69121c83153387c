"""Digests of this member's copies that stay current: one scan of a snapshot, plus each later commit.

While it is enabled, the tracker stands between the protocol and the database. A view that is not in effect
is maintained and locked like any other, but its changes end here instead of going to a group.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from hashlib import blake2b
from itertools import filterfalse
from typing import Any

from dejima.changes import RowChange, is_key_update_marker
from dejima.config.model import SharedTable
from dejima.database.interface import Accepted, Commit, Step, Trial, apply_in_order
from dejima.database.managed import ManagedDatabase
from dejima.database.ranges import KeyRanges, RangeSummary, summarize_rows
from dejima.database.scans import InlineScan, Scan, ScanError, ScanRunner, TableKey, summarize_group
from dejima.protocol.clock import Clock
from dejima.protocol.membership.groups import Groups
from dejima.protocol.messages import Stage

COPY_ID = "resynchronization"
"""The transaction id of every commit that copies rows from another member."""

_RESCAN_TICKS = 50


class _TrackedOperations(list[Any]):
    changes: dict[str, list[RowChange]]


class _TrackedTrial(Trial):
    tracked_operations: _TrackedOperations

    @property
    def operations(self) -> _TrackedOperations:
        return self.tracked_operations


class TrackedCopy:
    def __init__(self, view: str, tables: dict[str, SharedTable]) -> None:
        self.view = view
        """The group name under which the database has compiled the views."""
        self.tables = tables
        self.digests: dict[str, dict[int, int]] | None = None
        """Of each table as the database holds it now. None until the scan has finished."""
        self.key_queues: list[dict[TableKey, None]] = []
        """Each receives the key of every changed row."""
        self.large_commit_count = 0
        """The changes of a large commit are not tracked, so it outdates the digests and the key queues."""
        self.is_scan_outdated = False
        self.scan: Scan[tuple[int, dict[str, RangeSummary]]] | None = None
        self.scan_tick = 0
        self.scan_error = ""
        self._unscanned: list[tuple[int, list[RowChange]]] = []

    def compute_checksum(self) -> int | None:
        if self.digests is None:
            return None
        sums = sorted((table, sum(digests.values()) % 2**64) for table, digests in self.digests.items())
        return int.from_bytes(blake2b(repr(sums).encode(), digest_size=8).digest())

    def add_changes(self, position: int, changes: list[RowChange]) -> None:
        if self.digests is None:
            self._unscanned.append((position, changes))
            return
        for table, digests in self.digests.items():
            pairs = [change[2:] for change in changes if change[0] == table]
            for sign, rows in zip((-1, 1), zip(*pairs, strict=True), strict=False):
                summary = summarize_rows(filter(None, rows), self.tables[table], KeyRanges())
                for residue, digest in summary.digests.items():
                    if total := (digests.pop(residue, 0) + sign * digest) % 2**64:
                        digests[residue] = total

    def finish_scan(self, position: int, summaries: dict[str, RangeSummary]) -> None:
        changes = [change for later, changes in self._unscanned if later > position for change in changes]
        self.discard_digests()
        self.digests = {table: summary.digests for table, summary in summaries.items()}
        self.add_changes(position, changes)

    def add_large_commit(self) -> None:
        """This runs on a task's thread, which must not close the scan."""
        self.digests, self.is_scan_outdated = None, True
        self.large_commit_count += 1

    def discard_digests(self) -> None:
        if self.scan is not None:
            self.scan.close()
        self.digests, self.scan, self._unscanned = None, None, []
        self.is_scan_outdated = False


class Tracker:
    def __init__(
        self,
        clock: Clock,
        database: ManagedDatabase,
        groups: Groups,
        scans: ScanRunner,
        on_configuration: Callable[[Commit], None],
    ) -> None:
        self._clock = clock
        self._database = database
        self._groups = groups
        self.scans = scans
        self._on_configuration = on_configuration
        self._copies: dict[str, TrackedCopy] = {}
        self.is_enabled = False
        self.skips_trials = False
        """The holder of the peer lock has the database to itself. A blocked trial is repeated anyway."""

    def set_enabled(self, is_enabled: bool) -> None:
        if is_enabled and not self.is_enabled:
            # Copies read rows without locks, so commits must become visible within `apply_commits`.
            self._database.override_methods(
                run_trial=self._run_trial,
                apply_commits=self._apply_commits,
                run_serial_trial=lambda *_: None,
                start_apply=lambda *_: False,
                is_apply_running=lambda: False,
            )
        elif self.is_enabled and not is_enabled:
            self._database.override_methods()
        self.is_enabled = is_enabled

    def track_copy(self, view: str, tables: dict[str, SharedTable]) -> TrackedCopy:
        self.set_enabled(True)
        if view not in self._copies:
            self._copies[view] = TrackedCopy(view, tables)
        return self._copies[view]

    def retain_copies(self, copies: list[TrackedCopy]) -> None:
        self.drop_copies(self._copies.keys() - {copy.view for copy in copies})

    def drop_copies(self, views: Iterable[str]) -> None:
        for view in self._copies.keys() & views:
            self._copies.pop(view).discard_digests()

    def list_changed_views(self, commit: Commit) -> list[str]:
        return list(commit.operations.changes) if isinstance(commit.operations, _TrackedOperations) else []

    def advance_scans(self) -> None:
        for copy in self._copies.values():
            if copy.is_scan_outdated:
                copy.discard_digests()
            if copy.digests is not None or self._clock.tick < copy.scan_tick:
                continue
            copy.scan = copy.scan or self._start_scan(copy)
            try:
                if (result := copy.scan.take_result()) is not None:
                    copy.finish_scan(*result)
            except ScanError as error:
                copy.discard_digests()
                copy.scan_error, copy.scan_tick = str(error), self._clock.tick + _RESCAN_TICKS

    def _start_scan(self, copy: TrackedCopy) -> Scan[tuple[int, dict[str, RangeSummary]]]:
        """A peer that has no started group and no commit delays nobody, so it saves the child process."""
        job, groups, adapter = (
            partial(summarize_group, copy.view, copy.tables),
            self._groups,
            self._database.adapter,
        )
        if len(groups.unstarted) == len(groups.states) and adapter.get_applied_position() == 0:
            return InlineScan(job, adapter)
        return self.scans.start_scan(job)

    def _run_trial(self, steps: Sequence[Step], *arguments: Any) -> Trial:
        trial = (
            self._create_empty_trial(steps)
            if self.skips_trials
            else self._database.adapter.run_trial(steps, *arguments)
        )
        operations = _TrackedOperations(trial.operations)
        operations.changes = {}
        for step, result in zip(steps, trial.steps, strict=True):
            if not isinstance(result, Accepted):
                continue
            if not step.is_probe:
                for view, changes in result.changes.items():
                    operations.changes.setdefault(view, []).extend(filterfalse(is_key_update_marker, changes))
            visible = self._select_changes(result.changes, Stage.STARTED, Stage.INITIAL, Stage.SUSPENDED)
            if not visible and not step.incoming:
                # The copy would undo this local write, so the executor must see and refuse it.
                visible = self._select_changes(result.changes, Stage.COPYING)
            result.changes = visible
        return _TrackedTrial(trial.steps, trial.locks, operations)

    def _create_empty_trial(self, steps: Sequence[Step]) -> Trial:
        return Trial([Accepted([], {}) for _ in steps], {})

    def _select_changes(
        self, changes: dict[str, list[RowChange]], *stages: Stage
    ) -> dict[str, list[RowChange]]:
        records = self._groups.records
        return {view: changes[view] for view in changes if view in records and records[view].stage in stages}

    def _apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        if migrations := [commit for commit in commits if commit.migration]:
            apply_in_order(self._database.handle, commits, position, now)
            commits = migrations
        else:
            self._database.adapter.apply_commits(commits, position, now)
        for commit in commits:
            if commit.configuration:
                self._on_configuration(commit)
            elif commit.chunks:
                for copy in self._copies.values():
                    copy.add_large_commit()
            elif commit.operations:
                for copy in self._copies.values():
                    self._add_commit(copy, commit, position)

    def _add_commit(self, copy: TrackedCopy, commit: Commit, position: int) -> None:
        if not isinstance(commit.operations, _TrackedOperations):
            copy.discard_digests()  # Its trial ran before tracking began.
        elif changes := commit.operations.changes.get(copy.view):
            copy.add_changes(position, changes)
            for queue in copy.key_queues if commit.transaction_id != COPY_ID else ():
                queue.update({change[:2]: None for change in changes})
