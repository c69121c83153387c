"""Recognizes an amended value in the member's other views."""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from dejima.changes import Row
from dejima.database.shares import SharedView


class AmendedCell(NamedTuple):
    view: SharedView
    key: Row
    column_index: int
    value: Any
    author: str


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
