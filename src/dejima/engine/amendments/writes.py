"""Divides the inputs of a round among their authors, and orders those that concern one base row."""

from collections.abc import Sequence

from dejima.engine.amendments.cells import AmendedCell, CellIndex, get_key_space, list_base_columns
from dejima.engine.amendments.rows import SharedRow, list_differences
from dejima.engine.amendments.versions import WHOLE_ROW, RowVersion
from dejima.engine.shares import SharedView
from dejima.model.changes import Row

Write = tuple[SharedRow, RowVersion, list[int]]
"""An input, and the indexes of the columns to take from it."""


def list_assignments(row: SharedRow, version: RowVersion, *, separates_authors: bool) -> dict[str, list[int]]:
    """Return, by amender or "" for the client, the columns in which `version` tells something new."""
    before = None if row.moved_from or row.is_replaced else row.before
    previous = row.find_version(version.round_number - 1) or RowVersion("", (), None, before)
    row_author = version.authors.get(WHOLE_ROW, "")
    if previous.after is None or version.after is None:
        indexes, assignments = list(range(len(version.after or ()))), {row_author: list[int]()}
        if row.moved_from and version.after:  # A sender with a narrower view may lack the other values.
            indexes = sorted(
                {*list_differences(row.moved_from, version.after), *version.authors} - {WHOLE_ROW}
            )
    else:
        indexes, assignments = list_differences(previous.after, version.after), {}
        indexes += [index for index, _ in version.authors.items() - previous.authors.items()]
    for index in indexes:
        assignments.setdefault(version.authors.get(index, row_author), []).append(index)
    return assignments if separates_authors or not assignments else {min(assignments): indexes}


def find_deferred_rows(writes: Sequence[Write]) -> set[SharedRow]:
    """Return the rows whose putbacks must see the results of the others. At least one row is not deferred."""
    if len({row.view for row, _, _ in writes}) == 1:
        return set()
    deferred, assigned, kept = _find_amendable_rows(writes), CellIndex(), CellIndex()
    for row, version, indexes in sorted(writes, key=lambda write: -len(write[2])):
        if row in deferred or not (row.current and version.after):
            continue
        cells = [AmendedCell(row.view, row.key, index, None, "", False) for index in range(len(row.current))]
        if any(_is_in_other_view(cell, kept if cell.column_index in indexes else assigned) for cell in cells):
            deferred.add(row)  # One update would restore the old value of a column that the other assigns.
        else:
            assigned.add_cells(cell for cell in cells if cell.column_index in indexes)
            kept.add_cells(cell for cell in cells if cell.column_index not in indexes)
    return deferred


def find_disjoint_views(view: SharedView, writes: Sequence[Write]) -> set[SharedView]:
    """Return `view` and views of its key space, no two of which write one row. They may exchange keys."""
    images: dict[SharedView, set[tuple[Row, int]]] = {}
    for row, version, _ in writes:
        if get_key_space(row.view) == get_key_space(view):
            images.setdefault(row.view, set()).update(_identify_images(row, version))
    views, covered = {view}, images.pop(view)
    for other, other_images in images.items():
        if covered.isdisjoint(other_images):
            views.add(other)
            covered |= other_images
    return views


def _identify_images(row: SharedRow, version: RowVersion) -> set[tuple[Row, int]]:
    """Return the key with 0 if it has a row before the write, and with 1 if it has one after it."""
    return {(row.key, index) for index, image in enumerate((row.current, version.after)) if image}


def _is_in_other_view(cell: AmendedCell, cells: CellIndex) -> bool:
    columns = list_base_columns(cell.view, cell.column_index)
    other = cells.find_cell(cell.view, cell.key, columns, accepts_any_row=True)
    return other is not None and other.view is not cell.view


def _find_amendable_rows(writes: Sequence[Write]) -> set[SharedRow]:
    """Return the rows whose values the putback of another one, in another view, may amend."""
    images_by_view: dict[SharedView, set[tuple[Row, int]]] = {}
    dependent_rows = set()
    for row, version, _ in sorted(writes, key=lambda write: not write[0].view.putback.amended_columns):
        images = _identify_images(row, version)
        if any(
            view is not row.view
            and not view.plan.row_tables.isdisjoint(row.view.plan.row_tables)
            and (not images.isdisjoint(other_images) or get_key_space(view) != get_key_space(row.view))
            for view, other_images in images_by_view.items()
        ):
            dependent_rows.add(row)
        elif row.view.putback.amended_columns:
            images_by_view.setdefault(row.view, set()).update(images)
    return dependent_rows
