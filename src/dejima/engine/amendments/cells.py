"""Recognizes an amended value in the member's other views."""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from dejima.engine.amendments.rows import SharedRow
from dejima.engine.amendments.versions import WHOLE_ROW, RowVersion
from dejima.engine.shares import SharedView
from dejima.model.changes import Row


class AmendedCell(NamedTuple):
    view: SharedView
    key: Row
    column_index: int
    value: Any
    author: str
    is_override: bool
    """The client's write had changed the value too."""


def get_key_space(view: SharedView) -> object:
    """Return a value that is equal only for views which give a base row the same key."""
    return view.column_sources.key_signature or view


def list_base_columns(view: SharedView, column_index: int) -> list[tuple[str, str]]:
    """A shared column whose sources are unknown stands for itself."""
    return sorted(view.column_sources.base_columns[column_index]) or [(view.label, str(column_index))]


class CellIndex:
    """Finds cells by the base columns that they show. Of one row and column, it keeps the latest."""

    def __init__(self) -> None:
        self._cells: dict[tuple[str, str], dict[object, dict[Row, AmendedCell]]] = {}

    def add_cells(self, cells: Iterable[AmendedCell]) -> None:
        for cell in cells:
            for column in list_base_columns(cell.view, cell.column_index):
                self._cells.setdefault(column, {}).setdefault(get_key_space(cell.view), {})[cell.key] = cell

    def find_cell(
        self, view: SharedView, key: Row, columns: Iterable[tuple[str, str]], *, accepts_any_row: bool
    ) -> AmendedCell | None:
        """Return a cell in `columns` of the row with `key`, or else one that may be in that row."""
        key_space, candidate = get_key_space(view), None
        for other_space, cells in self._iterate_spaces(columns):
            if other_space != key_space:
                candidate = next(reversed(cells.values()))
            elif key in cells:
                return cells[key]
        return candidate if accepts_any_row else None

    def find_equal_cell(self, cell: AmendedCell) -> AmendedCell | None:
        """Return a cell of the same row and column. Between key spaces, it must have the same value."""
        columns, key_space = list_base_columns(cell.view, cell.column_index), get_key_space(cell.view)
        candidates = (
            other
            for other_space, cells in self._iterate_spaces(columns)
            if other_space != key_space
            for other in cells.values()
            if other.value == cell.value
        )
        return self.find_cell(cell.view, cell.key, columns, accepts_any_row=False) or next(candidates, None)

    def _iterate_spaces(
        self, columns: Iterable[tuple[str, str]]
    ) -> Iterator[tuple[object, dict[Row, AmendedCell]]]:
        for column in columns:
            yield from self._cells.get(column, {}).items()


class KnownAmendments:
    """Decides which value counts when the versions of a row in different views disagree."""

    def __init__(self, peer: str) -> None:
        self.own = CellIndex()
        """Where this member's putbacks have stored another value than the requested one."""
        self.agreed = CellIndex()
        """What the groups were told in the rounds so far."""
        self._peer = peer

    def add_version(self, row: SharedRow, version: RowVersion) -> None:
        self.agreed.add_cells(
            AmendedCell(row.view, row.key, index, version.after[index], author, index in version.overridden)
            for index, author in version.authors.items()
            if version.after and index != WHOLE_ROW and not self.is_superseded(row, version, index)
        )

    def is_superseded(self, row: SharedRow, version: RowVersion, index: int) -> bool:
        """Return whether another group knows an amendment of a column that the sender of `version` lacked.

        Of two members that have amended it without knowing of each other, the one with the lower name wins.
        """
        author = version.authors.get(index)
        cell = _find_column(self.agreed, row, index, accepts_any_row=not author and row.has_changed(index))
        if cell is None or cell.view is row.view:
            return False
        previous = row.find_version(version.round_number - 1)
        was_known = previous is not None and previous.authors.get(index) == cell.author
        return author is None or (cell.author < author and not was_known)

    def is_overruled(self, row: SharedRow, version: RowVersion, index: int) -> bool:
        """Like `is_superseded`, but count this member's own amendments too, sent or not."""
        if index == WHOLE_ROW:
            cell = self.own.find_cell(row.view, row.key, row.view.filter_columns, accepts_any_row=False)
            return cell is not None and cell.view is not row.view and not version.round_number
        cell = _find_column(self.own, row, index, accepts_any_row=row.has_changed(index))
        author = version.authors.get(index)
        if cell is not None and (author == self._peer or (author is None and cell.view is not row.view)):
            return True
        return self.is_superseded(row, version, index)


def _find_column(
    cells: CellIndex, row: SharedRow, index: int, *, accepts_any_row: bool
) -> AmendedCell | None:
    columns = list_base_columns(row.view, index)
    cell = cells.find_cell(row.view, row.key, columns, accepts_any_row=accepts_any_row)
    return cell if cell and list_base_columns(cell.view, cell.column_index) == columns else None
