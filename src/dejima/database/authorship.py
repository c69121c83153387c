"""Makes `dejima_origin()` name the author of a side effect while the putback of that change runs."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import groupby

from dejima.changes import Row
from dejima.database.amendments.rows import list_differences
from dejima.database.amendments.versions import WHOLE_ROW
from dejima.database.backend import Backend
from dejima.database.interface import Step
from dejima.database.shares import SharedView
from dejima.rules.putbacks.form import Change, get_execution_rank


class Authorship:
    def __init__(self, step: Step, backend: Backend) -> None:
        self._origin = step.origin
        self._backend = backend
        self._columns: dict[tuple[str, str, Row], dict[str, set[int]]] = {}
        """By group, table and key, the indexes of the columns that each author has changed."""
        for (group, table, author, columns), keys in (step.side_effects or {}).items():
            for key in keys or ():
                self._columns.setdefault((group, table, key), {}).setdefault(author, set()).update(columns)

    def _find_author(self, view: SharedView, change: Change) -> str:
        """Return the member whose side effects are all of `change`, or else the origin."""
        keys = {view.get_key(row) for row in change if row}
        indexes = [WHOLE_ROW] if len(keys) > 1 else list_differences(*change)
        by_author = self._columns.get(
            (view.group, view.table, view.get_key(change[1] or change[0] or ())), {}
        )
        if not by_author.get(self._origin, set()).isdisjoint(indexes):
            return self._origin
        return min((each for each in by_author if by_author[each].issuperset(indexes)), default=self._origin)

    def split_changes(self, view: SharedView, changes: list[Change]) -> list[tuple[str, list[Change]]]:
        """Return each run of `changes` that has one author, in the order of execution."""
        ordered = sorted(changes, key=get_execution_rank)
        runs = [
            (author, list(run))
            for author, run in groupby(ordered, lambda each: self._find_author(view, each))
        ]
        return runs if view.putback.is_row_wise or len(runs) == 1 else [(self._origin, changes)]

    @contextmanager
    def use_author(self, author: str) -> Iterator[None]:
        self._backend.set_origin(author)
        try:
            yield
        finally:
            self._backend.set_origin(self._origin)


current_authorship: ContextVar[Authorship | None] = ContextVar("current_authorship", default=None)
"""Trials that interleave run in different greenlets."""


@contextmanager
def attribute_side_effects(step: Step, backend: Backend) -> Iterator[None]:
    """Set `current_authorship` for the enclosed putbacks, if `step` needs it."""
    is_needed = step.side_effects and backend.origin_readers
    token = current_authorship.set(Authorship(step, backend) if is_needed else None)
    try:
        yield
    finally:
        current_authorship.reset(token)
