"""Turns the insertions of a resynchronization into the key updates that its source remembers."""

from dejima.changes import Row, RowChange, create_key_update_marker, is_key_update_marker
from dejima.database.interface import Step, TrialRequest
from dejima.database.jobs import Procedure, ReadSharedRows, RunTrials
from dejima.database.scans import TableKey


class KeyUpdates:
    """The state of one pass over one group."""

    def __init__(self) -> None:
        self.former_keys: dict[TableKey, list[Row]] = {}
        """By current key, as the source has sent them."""
        self.new_keys: dict[TableKey, Row] = {}
        """By the key that a row had here. No deletion may remove that row, even if its update is refused."""
        self.ambiguity = ""
        """Names two rows of the source that may each be the same row of this member."""
        self._protected_tables: set[str] = set()

    def add_updates(self, view: str, changes: list[RowChange]) -> Procedure[list[RowChange] | None]:
        """Return `changes` with the deletion and the marker of each key update, or None if a read fails."""
        candidates = [
            (table, former_key, key)
            for table, key, own_row, _ in changes
            if own_row is None
            for former_key in self.former_keys.get((table, key), ())
        ]
        for table in sorted({each[0] for each in candidates} - self._protected_tables):
            # A marker without keys is refused only where a replacement would drop private data.
            step = Step([], incoming=[(view, [create_key_update_marker(table, (), ())])], is_probe=True)
            [trial] = yield RunTrials([TrialRequest([step])])
            if trial.steps[0].refusal is not None:
                self._protected_tables.add(table)
        if not (candidates := [each for each in candidates if each[0] in self._protected_tables]):
            return changes
        if (old_rows := (yield ReadSharedRows(view, [each[:2] for each in candidates]))) is None:
            return None
        updates: dict[TableKey, list[RowChange]] = {}
        for (table, old_key, key), old_row in zip(candidates, old_rows, strict=True):
            if (table, key) in updates:
                continue
            if (other_key := self.new_keys.get((table, old_key), key)) != key:
                self.ambiguity = (
                    f"keys {list(other_key)} and {list(key)} of {view}_{table} have both had key "
                    f"{list(old_key)}, so either row may own its private data"
                )
            elif old_row is not None:
                self.new_keys[table, old_key] = key
                marker = create_key_update_marker(table, old_key, key)
                updates[table, key] = [(table, old_key, old_row, None), marker]
        return changes + [change for update in updates.values() for change in update]


def describe_key_update(view: str, changes: list[RowChange]) -> str:
    """Return the start of a refusal's text if `changes` have a key update, or else ""."""
    for table, keys, _, _ in filter(is_key_update_marker, changes):
        length = len(keys) // 2
        return f"key {list(keys[:length])} of {view}_{table} has become {list(keys[length:])}, but: "
    return ""
