"""The state of the shared rows that one step changes, and who set each of their values."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from dejima.engine.amendments.versions import WHOLE_ROW, RowVersion
from dejima.engine.shares import SharedView
from dejima.model.changes import Row, RowChange


def list_differences(left: Row | None, right: Row | None) -> list[int]:
    """Return the indexes of the columns that differ, or `WHOLE_ROW` if just one of the rows exists."""
    if left is None or right is None:
        return [] if left is right else [WHOLE_ROW]
    return [index for index, value in enumerate(left) if value != right[index]]


@dataclass(slots=True, eq=False)
class SharedRow:
    view: SharedView
    key: Row
    before: Row | None
    current: Row | None
    received: list[RowVersion] = field(default_factory=list)
    sent: list[RowVersion] = field(default_factory=list)
    authors: dict[int, str] = field(default_factory=dict)
    overridden: tuple[int, ...] = ()
    """Both are as in `RowVersion`, for `current`."""
    replaced_values: dict[int, Any] = field(default_factory=dict)
    """By column index, what this member held or was told before an amendment."""
    moved_from: Row | None = None
    """If a key update gives a row this key, its image before the step, under the old key."""
    is_replaced: bool = False
    """Whether a key update moves the row of `before` away, so that any row with this key is another one."""

    def get_initial_image(self) -> Row | None:
        """Return the image before the step of the row that has this key after it."""
        return self.moved_from or (None if self.is_replaced else self.before)

    def find_version(self, max_round_number: float = float("inf")) -> RowVersion | None:
        """Return the last version that the group knows, up to a round."""
        versions = (each for each in self.sent + self.received if each.round_number <= max_round_number)
        return max(versions, key=lambda version: version.round_number, default=None)

    def record_write(self, row: Row | None, author: str | None) -> None:
        """Follow a write of the amender `author`, or of the client if that is None."""
        for index in list_differences(self.current, row):
            if author is None:
                self.authors.pop(index, None)
            else:
                self.authors[index] = author
                if self.current and row:
                    self.replaced_values.setdefault(index, self.current[index])
        self.current = row

    def record_requested_values(self) -> None:
        """Complete `replaced_values` with the received values that no write has stored."""
        for version in sorted(self.received, key=lambda each: -each.round_number):
            for index, value in enumerate(version.after or ()):
                if index not in version.authors:
                    self.replaced_values.setdefault(index, value)

    def has_changed(self, column_index: int) -> bool:
        if self.moved_from or self.is_replaced:
            return True
        return not (self.before and self.current) or self.before[column_index] != self.current[column_index]

    def get_change(self) -> RowChange:
        return self.view.table, self.key, self.before, self.current

    def split_change(self) -> Iterator[tuple[str | None, RowChange]]:
        """Yield the client's own change with the author None, and then each amender's to the final row."""
        table, before, final = self.view.table, self.before, self.current
        authors = {index: author for index, author in self.authors.items() if final and index != WHOLE_ROW}
        replaced = dict(enumerate(before or ())) | self.replaced_values
        # Where the client's value is unknown, the final one stands for it. Else an amendment would hide it.
        unknown = [index for index in self.overridden if replaced.get(index) == (before and before[index])]
        first = final and tuple(
            replaced.get(index) if index in authors and index not in unknown else value
            for index, value in enumerate(final)
        )
        if first != before and (first or WHOLE_ROW not in self.authors):
            yield None, (table, self.key, before, first)
        if WHOLE_ROW in self.authors and not (before and final):
            yield self.authors[WHOLE_ROW], self.get_change()
        for author in sorted(set(authors.values())):
            pairs = enumerate(final or ())
            old = tuple(
                replaced.get(index) if authors.get(index) == author else value for index, value in pairs
            )
            if old != final:
                yield author, (table, self.key, old, final)
