"""The definitions of tables and views that other connections can change, as the log records them."""

from collections.abc import Callable, Collection, Mapping
from typing import Protocol

Definitions = Mapping[str, list[str] | None]
"""A stored format: SQL by the name of a table, or by a key that the back end chooses."""


class DefinitionTracker(Protocol):
    """Reads the current definitions of one open database."""

    def collect_definitions(
        self,
        old: Definitions,
        old_names: Collection[str],
        new_names: Collection[str],
        unaltered_names: Collection[str],
        version: int,
    ) -> Definitions:
        """Return the successor of `old`, which has `version`. See `record_definitions` for the names."""

    def list_missing_changes(self, old: Definitions, new: Definitions) -> list[str]:
        """Return an instruction for each change from `old` to `new` that the operator has to repeat."""

    def plan_view_changes(self, new: Definitions) -> Callable[[], None] | None:
        """Return a function that gives the database the views of `new`, if any differ and it can do that.

        The function uses its own connection.
        """
