"""Runs the putbacks of one step round by round, and derives what its groups must be told next."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import groupby
from typing import TypeVar

from dejima.engine.amendments.cells import (
    AmendedCell,
    CellIndex,
    KnownAmendments,
    get_key_space,
    list_base_columns,
)
from dejima.engine.amendments.generated_values import overwrite_cells
from dejima.engine.amendments.rows import SharedRow, list_differences
from dejima.engine.amendments.versions import (
    AMENDMENT_PENDING,
    EARLY_ROUND,
    MAX_ROUND_COUNT,
    WHOLE_ROW,
    RowVersion,
    encode_version,
)
from dejima.engine.amendments.writes import Write, find_deferred_rows, find_disjoint_views, list_assignments
from dejima.engine.interface import Step
from dejima.engine.keys.cascaded_rows import run_cascading_putbacks
from dejima.engine.keys.key_updates import (
    Markers,
    Request,
    combine_key_updates,
    find_rotating_view,
    has_key_shift,
    is_moved_by_cascade,
)
from dejima.engine.keys.reuse_markers import map_marked_keys
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.overwrites import find_unrequested_deletions
from dejima.engine.steps.putbacks import (
    build_before_image_error,
    build_lost_row_error,
    build_mismatch_error,
    run_putbacks,
)
from dejima.engine.views.deltas import ViewMaintainer
from dejima.engine.views.projections import ViewChanges
from dejima.engine.waiting import yield_if_due
from dejima.model.changes import Row, RowChange, SideEffect, collect_marked_keys, is_key_update_marker
from dejima.rules.putbacks.triggers import Volatility

T = TypeVar("T")


class RoundRunner:
    """Its methods raise `StepError`. Add all versions, then call `run_rounds` and `collect_deltas` once."""

    def __init__(
        self,
        peer: str,
        step: Step,
        start: int,
        predicted: list[Request],
        executor: SqlExecutor,
        maintainer: ViewMaintainer,
    ) -> None:
        """`start` is the index of the step's first operation. The putbacks of `predicted` have run."""
        self.rows: dict[tuple[SharedView, Row], SharedRow] = {}
        self.changes: ViewChanges = {}
        """The net changes of the step so far."""
        self.markers: Markers = {}
        self._sent_markers: Markers = {}
        self.round_number = 0
        """The last round that this member knows of."""
        self._peer = peer
        self._step = step
        self._start = self._operation_count = start
        self._putback_start = len(executor.backend.operations)
        self._executor = executor
        self._backend = executor.backend
        self._maintainer = maintainer
        self._amendments = KnownAmendments(peer)
        self.withdrawn: set[RowChange] = set()
        """The sent changes that this trial no longer makes."""
        self.side_effects: dict[SideEffect, list[Row]] = {}
        """The amenders that `SharedRow.authors` cannot name: of a deletion, or further ones of a column."""
        self._predicted = {(view, change[1]): change for view, changes in predicted for change in changes}
        for (view, _), change in self._predicted.items():
            self.add_version(view, RowVersion(*change), is_sent=False)

    def add_version(self, view: SharedView, version: RowVersion, *, is_sent: bool) -> None:
        yield_if_due()
        _, key, before, after, round_number, *_ = version
        if before is after and not round_number:
            (self._sent_markers if is_sent else self.markers).setdefault(view, []).append(version[:4])
            return
        row = self.rows.setdefault((view, key), SharedRow(view, key, before, before))
        if row.before != before:
            raise build_before_image_error(view, key)
        (row.sent if is_sent else row.received).append(version)
        self.round_number = max(self.round_number, round_number)

    def iterate_rows(self) -> Iterator[SharedRow]:
        return _interleave_events(self.rows.values())

    def list_requests(self) -> list[Request]:
        requests: dict[SharedView, list[RowChange]] = {}
        for row in self.iterate_rows():
            for version in row.received:
                requests.setdefault(row.view, []).append(version[:4])
        return list(requests.items())

    def drop_superseded_versions(self) -> None:
        for row in self.iterate_rows():
            row.record_requested_values()
            last = max(version.round_number for version in row.sent + row.received)
            last_received = max((version.round_number for version in row.received), default=0)
            row.received = [version for version in row.received if version.round_number == last_received]
            row.sent = [version for version in row.sent if version.round_number in (0, last)]

    def run_rounds(self, *, separates_authors: bool) -> None:
        """With `separates_authors`, a row gets one putback for each member that set some of its values."""
        self._follow_writes(None)
        self._follow_key_updates()
        for row_id, change in self._predicted.items():
            self._amendments.own.add_cells(self._list_deviations(self.rows[row_id], change[3]))
        numbers = {each.round_number for row in self.iterate_rows() for each in row.sent + row.received}
        for number in sorted(numbers):
            inputs = [
                (row, each)
                for row in self.iterate_rows()
                for each in row.received
                if each.round_number == number and (number or (row.view, row.key) not in self._predicted)
            ]
            for row in self.iterate_rows() if number else ():
                for version in row.sent + row.received:
                    if version.round_number == number:
                        self._amendments.add_version(row, version)
            assignments = [
                list_assignments(*each, separates_authors=separates_authors)
                for each in _interleave_events(inputs)
            ]
            for author in sorted({author or "" for each in assignments for author in each}):
                pairs = zip(inputs, assignments, strict=True)
                writes = [(*each, by_author[author]) for each, by_author in pairs if author in by_author]
                self._apply_writes(writes, author or None)
            self._restore_generated_values(number)
            if not self._step.origin:  # Copied rows cannot be amended, but `on_update` may undo `on_insert`.
                self._apply_writes(
                    [(*each, list(each[0].view.putback.amended_columns)) for each in inputs], None
                )
                self._restore_generated_values(number)
            self._check_round(number)
        self._attribute_cells()
        if not self.round_number:
            self._supersede_inputs()

    def _follow_key_updates(self) -> None:
        for view, markers in (*self.markers.items(), *self._sent_markers.items()):
            for old_key, new_key in _interleave_events(map_marked_keys(markers).items()):
                old_row, new_row = self.rows.get((view, old_key)), self.rows.get((view, new_key))
                if old_row and new_row:
                    new_row.moved_from, old_row.is_replaced = old_row.before, True
        marked_keys = {
            (get_key_space(view), key)
            for view, markers in self.markers.items()
            for key in collect_marked_keys(markers)
        }
        for row in self.iterate_rows() if marked_keys else ():  # A row that crosses a filter has no marker.
            if row.before and not row.moved_from and (get_key_space(row.view), row.key) in marked_keys:
                row.is_replaced = True

    def _list_pending_markers(self) -> Markers:
        """Return the received markers whose rows have not moved yet."""
        pending = {}
        for view, markers in self.markers.items():
            applied = set(self.changes.get(view, ()))
            pending[view] = [marker for marker in markers if marker not in applied]
        return pending

    def _find_shifting_view(self, writes: list[Write], markers: Markers) -> SharedView | None:
        """Return the view whose putback runs a key shift of `markers`, before any other writes those rows."""
        views = [
            view
            for view in markers
            if has_key_shift((each[:4] for row, each, _ in writes if row.view is view), markers[view])
        ]
        return max(
            views,
            key=lambda view: (
                not is_moved_by_cascade(view, markers),
                view.putback.updates_keys,
                len(set(markers[view])),
                bool(view.putback.amended_columns),
                len(view.plan.columns),
            ),
            default=None,
        )

    def _list_child_deletions(
        self, parent: SharedView, writes: list[Write], markers: Markers
    ) -> list[Request]:
        """Return the deletions among `writes` that precede the cascades of the key shift of `parent`."""
        requests: list[Request] = []
        for view in markers:
            if view.key_parent_tables & parent.plan.row_tables and is_moved_by_cascade(view, markers):
                new_keys = map_marked_keys(markers[view])
                targets = set(new_keys.values())
                deletions: dict[Row, RowChange] = {
                    row.key: (view.table, row.key, row.current, None)
                    for row, version, indexes in writes
                    if row.view is view and row.current and row.key not in new_keys
                    if row.key in targets or not self._build_target(row, row.current, version, indexes)
                }
                requests.append((view, list(deletions.values())))
        return requests

    def _apply_writes(self, writes: list[Write], author: str | None) -> None:
        """A row that arrives through several views waits for the first putback that may amend it."""
        if self._backend.origin_readers:
            self._backend.set_origin(author or self._step.origin or self._peer)
        missing_rows: list[tuple[SharedRow, Row]] = []
        while writes:
            markers = self._list_pending_markers()
            shifted_rows: set[SharedRow] = set()
            if shifting_view := self._find_shifting_view(writes, markers):
                others = (row.view for row, _, _ in writes)
                shifting_view = find_rotating_view(shifting_view, markers, others) or shifting_view
                views = find_disjoint_views(shifting_view, writes)
                keys = {view: collect_marked_keys(markers.get(view, ())) for view in views}
                deferred = {row for row, _, _ in writes if row.view not in views}
                shifted_rows = {row for row, _, _ in writes if row.key in keys.get(row.view, ())}
            else:
                deferred = find_deferred_rows(writes)
            images: dict[SharedRow, Row | None] = {}
            for row, version, indexes in _interleave_events(writes):
                if row not in deferred:
                    image = images.get(row, None if row in shifted_rows else row.current)
                    images[row] = self._build_target(row, image, version, indexes)
            targets = [
                (row, each) for row, each in images.items() if each != row.current or row in shifted_rows
            ]
            if absent_rows := [row for row, target in targets if target and row.before and not row.current]:
                self._check_deleted_rows(absent_rows)
            requests = [
                (view, [(view.table, row.key, row.current, target) for row, target in pairs])
                for view, pairs in groupby(targets, lambda pair: pair[0].view)
            ]
            if requests:
                deletions = (
                    self._list_child_deletions(shifting_view, writes, markers) if shifting_view else []
                )
                self._run_putbacks(deletions + combine_key_updates(requests, markers))
                self._backend.run_deferred_triggers()
                self._follow_writes(author)
            for row, target in _interleave_events(targets):
                self._amendments.own.add_cells(self._list_deviations(row, target))
                if row in shifted_rows and target and not row.current:
                    missing_rows.append((row, target))
            writes = [write for write in writes if write[0] in deferred]
        for row, expected in missing_rows:  # A default from another view's insertion is no amendment.
            if row.current and any(self._list_deviations(row, expected)):
                raise build_mismatch_error(row.view, row.current, expected)

    def _check_deleted_rows(self, rows: list[SharedRow]) -> None:
        """Refuse to insert again one of the updated `rows` that a trigger or a putback may have deleted."""
        operations = self._backend.operations[self._putback_start :]
        tables = find_unrequested_deletions(self.list_requests(), operations)
        for row in rows:
            if not (row.moved_from or row.is_replaced or tables.isdisjoint(row.view.base_tables)):
                raise build_lost_row_error(row.view, row.key)

    def _run_putbacks(self, requests: list[Request]) -> None:
        def compute_changes() -> ViewChanges:
            self._executor.lock_operations(self._start)
            return self._maintainer.compute_changes(self._backend.operations[self._start :])

        if self.markers:
            run_cascading_putbacks(requests, self._executor, self._start, compute_changes)
        else:
            run_putbacks(requests, self._executor, self._backend.operations[self._start :])

    def _build_target(
        self, row: SharedRow, image: Row | None, version: RowVersion, indexes: Sequence[int]
    ) -> Row | None:
        if image is None or version.after is None:
            return image if self._amendments.is_overruled(row, version, WHOLE_ROW) else version.after
        assigned = {index for index in indexes if not self._amendments.is_overruled(row, version, index)}
        pairs = enumerate(zip(image, version.after, strict=True))
        return tuple(requested if index in assigned else current for index, (current, requested) in pairs)

    def _list_deviations(self, row: SharedRow, requested: Row | None) -> Iterator[AmendedCell]:
        for index in row.view.putback.amended_columns:
            if row.current and requested and row.current[index] != requested[index]:
                is_override = row.replaced_values.get(index) != (row.before and row.before[index])
                yield AmendedCell(row.view, row.key, index, row.current[index], self._peer, is_override)

    def _follow_writes(self, author: str | None) -> None:
        """Bring `changes` and `rows` up to date with the operations, whose new ones are due to `author`."""
        if self._operation_count == len(self._backend.operations):
            return
        self._executor.lock_operations(self._operation_count)
        self._operation_count = len(self._backend.operations)
        self.changes = self._maintainer.compute_changes(self._backend.operations[self._start :])
        images = {row: row.before for row in self.iterate_rows()}
        for view, changes in self.changes.items():
            for _, key, before, after in _interleave_events(changes):
                if before is not after:
                    row = self.rows.setdefault((view, key), SharedRow(view, key, before, before))
                    if row.before != before:
                        raise build_before_image_error(view, key)
                    images[row] = after
        for row, image in _interleave_events(images.items()):
            row.record_write(image, author)

    def _restore_generated_values(self, round_number: int) -> None:
        """Undo the generation of a value for a column that is already amended, or was already sent."""
        cells = [
            (row.view, version.after, index)
            for row in self.iterate_rows()
            for index in row.view.volatile_columns
            if row.current and (version := row.find_version(round_number)) and version.after
            if row.current[index] != version.after[index]
            and self._is_final(row, version, index, round_number)
        ]
        if cells:
            overwrite_cells(cells, self._executor, self._start)
            authors = {row: row.authors.copy() for row in self.iterate_rows()}
            self._follow_writes(None)
            for row, row_authors in authors.items():
                row.authors = row_authors

    def _is_final(self, row: SharedRow, version: RowVersion, index: int, round_number: int) -> bool:
        volatility = row.view.volatile_columns[index]
        if version.round_number == round_number and version not in row.received:
            if self._step.statements or Volatility.UNREPEATABLE not in volatility:
                return False  # An earlier step of the batch may have changed what the value derives from.
            return version.authors.get(index) == self._peer or not self._amendments.is_overruled(
                row, version, index
            )
        is_generated = Volatility.GENERATED in volatility
        is_settled = index in version.authors or not self._step.origin
        is_amendable = index in row.view.putback.amended_columns
        return (
            is_generated
            and is_settled
            and is_amendable
            and not self._amendments.is_superseded(row, version, index)
        )

    def _check_round(self, round_number: int) -> None:
        """Check PutGet for the inputs of a round. A sent version that fails it is withdrawn."""
        for row in self.iterate_rows():
            amended = row.view.putback.amended_columns if self._step.origin else ()
            for version in row.received:
                if version.round_number == round_number and any(
                    index not in amended
                    and not self._amendments.is_overruled(row, version, index)
                    and not self._is_partial(row, version, index)
                    for index in list_differences(row.current, version.after)
                ):
                    raise build_mismatch_error(row.view, row.current, version.after, amended)
            for version in row.sent:
                if version.round_number == round_number and any(
                    version.authors.get(index) == self._peer
                    or not self._amendments.is_overruled(row, version, index)
                    for index in list_differences(row.current, version.after)
                ):
                    self.withdrawn.add(encode_version(version))

    def _is_partial(self, row: SharedRow, version: RowVersion, index: int) -> bool:
        """Return whether `version` only lacks a change of the client that another input has brought."""
        before = row.get_initial_image()
        if not (before and row.current and version.after) or version.after[index] != before[index]:
            return False
        cell = self._client_cells.find_equal_cell(
            AmendedCell(row.view, row.key, index, row.current[index], "", False)
        )
        return cell is not None and index not in version.authors and self._is_shown(cell)

    @cached_property
    def _client_cells(self) -> CellIndex:
        cells = CellIndex()
        cells.add_cells(
            AmendedCell(row.view, row.key, index, version.after[index], "", False)
            for row in self.iterate_rows()
            for version in row.received
            if (before := row.get_initial_image()) and version.after
            for index in list_differences(before, version.after)
            if index not in version.authors
        )
        return cells

    def _is_shown(self, cell: AmendedCell) -> bool:
        current = self.rows[cell.view, cell.key].current
        return current is not None and current[cell.column_index] == cell.value

    def _supersede_inputs(self) -> None:
        """Enter a later round if a row differs from an input of the current one."""
        if rows := [
            row
            for row in self.iterate_rows()
            if any(
                each.round_number == self.round_number and each.after != row.current for each in row.received
            )
        ]:
            self._enter_granted_round(rows)

    def _attribute_cells(self) -> None:
        """Give each amended value its author in every view, and refuse the step if it needs a round."""
        cells = self._amendments.agreed
        for row in self.iterate_rows():
            row.record_requested_values()
        new_cells = [
            cell
            for row in self.iterate_rows()
            if row.received
            for cell in self._list_deviations(
                row, max(row.received, key=lambda each: each.round_number).after
            )
            if not self._is_agreed(cell, cells)
        ]
        if new_cells:
            self._enter_granted_round([self.rows[cell.view, cell.key] for cell in new_cells])
            cells.add_cells(new_cells)
        for row in self.iterate_rows() if self.round_number else ():
            for index in range(len(row.current or ())):
                self._attribute_column(row, index)
            if row.before and not row.current:
                self._add_side_effects(row, WHOLE_ROW, row.view.filter_columns)

    def _attribute_column(self, row: SharedRow, index: int) -> None:
        columns, is_changed = list_base_columns(row.view, index), row.has_changed(index)
        is_override = bool(
            row.before and row.replaced_values.get(index, row.before[index]) != row.before[index]
        )
        if found := self._amendments.agreed.find_cell(row.view, row.key, columns, accepts_any_row=is_changed):
            row.authors[index] = found.author
            is_override |= found.is_override
            has_other_keys = get_key_space(found.view) != get_key_space(row.view)
            if is_changed and (len(columns) > 1 or has_other_keys):  # It may combine several changes.
                is_override |= bool(
                    self._client_cells.find_cell(row.view, row.key, columns, accepts_any_row=has_other_keys)
                ) or (len(columns) > 1 and not row.before)
                self._add_side_effects(row, index, columns)
        if is_override and index in row.authors:
            row.overridden += (index,)

    def _add_side_effects(self, row: SharedRow, index: int, columns: list[tuple[str, str]]) -> None:
        for column in columns:
            cell = self._amendments.agreed.find_cell(row.view, row.key, [column], accepts_any_row=True)
            if cell and cell.author != row.authors.get(index):
                effect = SideEffect(row.view.group, row.view.table, cell.author, (index,))
                self.side_effects.setdefault(effect, []).append(row.key)

    def _enter_granted_round(self, rows: Sequence[SharedRow]) -> None:
        """Begin a round in which this member supersedes the inputs of `rows`, or ask for one."""
        is_host = self._step.prediction and not self._step.expected  # No other member has the step yet.
        granted_round = self._step.granted_round or (EARLY_ROUND if is_host else 0)
        inputs = (version for row in rows for version in row.received)
        outputs = (
            each for name, row in self.rows.items() if name not in self._predicted for each in row.sent
        )
        if (
            granted_round < self.round_number
            or any(version.round_number >= granted_round for version in inputs)
            or (granted_round == EARLY_ROUND and not all(version.round_number for version in outputs))
        ):
            message = f"{rows[0].view.label}: the amendments exceed max_round_count={MAX_ROUND_COUNT}"
            raise StepError(AMENDMENT_PENDING, message)
        self.round_number = granted_round

    def _is_agreed(self, cell: AmendedCell, known_cells: CellIndex) -> bool:
        """Return whether some group knows the value of `cell` as an amendment."""
        if (known := known_cells.find_equal_cell(cell)) is None:
            return False
        if self._is_shown(known):
            return True
        if known.author != self._peer:
            column = cell.view.plan.columns[cell.column_index]
            message = f"{cell.view.label}: both {known.author} and {self._peer} amend column {column}"
            raise StepError("amendment_conflict", message)
        return False

    def collect_deltas(self) -> dict[str, list[RowChange]]:
        """Return `Accepted.changes`: the known versions that still hold, after those that supersede them.

        Once a group knows exactly these changes, its last version of each row is this member's row.
        """
        self._supersede_inputs()
        deltas: dict[str, dict[RowChange, None]] = {}
        changed_rows = {(view, change[1]) for view, changes in self.changes.items() for change in changes}
        for row in self.iterate_rows():
            last_number = last.round_number if (last := row.find_version()) else -1
            outdated = [
                version
                for version in row.received + row.sent
                if version.round_number == last_number and version.after != row.current
            ]
            if last_number == self.round_number:
                self.withdrawn.update(map(encode_version, outdated))
            if outdated or (last is None and (row.view, row.key) in changed_rows):
                version = RowVersion(*row.get_change(), self.round_number, row.authors, row.overridden)
                deltas.setdefault(row.view.group, {})[encode_version(version)] = None
        predicted = [(view.group, [change]) for (view, _), change in self._predicted.items()]
        for group, known in (*predicted, *self._step.incoming, *self._step.sent):
            deltas.setdefault(group, {}).update({each: None for each in known if each not in self.withdrawn})
        for view, changes in self.changes.items():
            deltas.get(view.group, {}).update(dict.fromkeys(filter(is_key_update_marker, changes)))
        return {group: list(changes) for group, changes in deltas.items()}


def _interleave_events(items: Iterable[T]) -> Iterator[T]:
    """Yield `items`, and let the event loop run in between."""
    for item in items:
        yield_if_due()
        yield item
