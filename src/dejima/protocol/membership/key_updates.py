"""Finds the rows of a restored database whose keys have changed, to keep their private data."""

from collections.abc import Container, Iterable
from dataclasses import dataclass, field

from dejima.engine.copies.scans import TableKey
from dejima.engine.interface import Step, TrialRequest
from dejima.engine.jobs import UNREADABLE_RESULT, LookUpResults, Procedure, ReadSharedRows, RunTrials
from dejima.engine.keys.key_changes import (
    KeyChanges,
    KeyHistory,
    create_entry,
    format_baseline_id,
    format_entry_key,
    read_entry_timestamp,
)
from dejima.model.changes import Row, RowChange, create_key_update_marker, is_key_update_marker
from dejima.protocol.membership.base_rows import BaseRows
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT

_MAX_LISTED_KEY_COUNT = 20


@dataclass
class _Lineages:
    """Follows the rows of one table through the changes that the restored database lacks."""

    keys_by_row: dict[Row, list[Row]] = field(default_factory=dict)
    """By current key, all keys that an updated row has had, oldest first."""
    first_rows: dict[Row, list[Row]] = field(default_factory=dict)
    """For each key that a row has left, the value of `keys_by_row` of the first such row."""

    def add_changes(self, changes: KeyChanges) -> None:
        moved_rows = {new_key: self._vacate_key(old_key) for old_key, new_key in changes.updates}
        for key in changes.deletions:
            self._vacate_key(key)
        for key, keys in moved_rows.items():
            keys.append(key)
        self.keys_by_row |= moved_rows

    def _vacate_key(self, key: Row) -> list[Row]:
        keys = self.keys_by_row.pop(key, [key])
        self.first_rows.setdefault(key, keys)
        return keys


class KeyUpdates:
    """The key updates that the resynchronization of one group has yet to repeat."""

    def __init__(self, view: str, base_rows: BaseRows) -> None:
        self._view = view
        self._base_rows = base_rows
        self._untracked_keys: dict[str, list[Row]] = {}
        """By table, the keys of the base rows that may have another key now, and were outside the view."""
        self.old_keys: dict[TableKey, Row] = {}
        """By current key."""
        self._reserved_keys: set[TableKey] = set()
        """The old keys. No other change may touch their rows, even if the update is refused."""
        self._ambiguities: list[str] = []
        """Why a row could get the private data of another."""
        self.late_source = ""
        """If set, planning stops at the first table with private data, and sets `needs_other_source`."""
        self.needs_other_source = False
        self.new_entries: list[tuple[str, bytes]] = []
        """Once the database has these, no later resynchronization repeats a commit of the key history."""
        self.is_planned = False
        self.has_failed = False

    def plan_updates(self, history: KeyHistory, uncovered_tables: Container[str]) -> Procedure[None]:
        """Set `is_planned`, and also `has_failed` if the database cannot be read.

        `history` may lack changes of the database's rows in `uncovered_tables`.
        """
        missing = yield from self._list_missing_items(history)
        for table, reused_keys in history.reused_keys.items():
            table_changes = [each for _, each in missing if each.table == table]
            if table_changes or table in uncovered_tables:
                # A marker without keys is refused only where a replacement would drop private data.
                marker = create_key_update_marker(table, (), ())
                [trial] = yield RunTrials(
                    [TrialRequest([Step([], incoming=[(self._view, [marker])], is_probe=True)])]
                )
                if trial.steps[0].refusal is None:
                    continue
                if self.late_source:
                    self.needs_other_source = True
                    return
                self._base_rows.private_views.append((self._view, table))
                yield from self._plan_table(table, table_changes, set(reused_keys))
                if table in uncovered_tables:
                    self._ambiguities.append(
                        f"{self._view}_{table} has changed, and no member remembers which keys were updated "
                        "or deleted in all of that time"
                    )
        self.is_planned = True

    def list_ambiguities(self) -> list[str]:
        """Call this once all groups are planned, because another view may follow a row throughout."""
        ambiguities, base_rows = self._ambiguities.copy(), self._base_rows
        for table, candidates in self._untracked_keys.items():
            view = self._view, table
            if keys := [
                key for key in candidates if base_rows.get_row_id(view, key) not in base_rows.moved_ids
            ]:
                ambiguities.append(
                    f"{len(keys)} rows may have changed their keys and also left or entered "
                    f"{self._view}_{table}, among them those that have key {_format_keys(keys)} here"
                )
            if keys := base_rows.list_displaced_keys(view):
                ambiguities.append(
                    f"{len(keys)} rows of {self._view}_{table} have changed their keys both directly and by "
                    "ON UPDATE CASCADE or through a join, "
                    f"among them those that have key {_format_keys(keys)} here"
                )
            if keys := base_rows.list_moved_keys(view):
                ambiguities.append(
                    f"{len(keys)} rows may have moved from {self._view}_{table} to another view, "
                    f"among them those that have key {_format_keys(keys)} here"
                )
        return ambiguities

    def is_reserved(self, table: str, key: Row) -> bool:
        """Return whether a key update of any group must precede the copy of the row with `key`."""
        if (table, key) in self._reserved_keys:
            return True
        if (table, key) in self.old_keys or not self._base_rows.reserved_ids:
            return False
        return self._base_rows.get_row_id((self._view, table), key) in self._base_rows.reserved_ids

    def _list_missing_items(self, history: KeyHistory) -> Procedure[list[tuple[str, KeyChanges]]]:
        """Return the items of `history` whose commits the database lacks, and set `new_entries`."""
        baseline_id = format_baseline_id(self._view)
        entry_ids = [baseline_id, *(transaction_id for transaction_id, _ in history.items)]
        baseline, *entries = yield LookUpResults(list(map(format_entry_key, entry_ids)))
        self.has_failed = UNREADABLE_RESULT in (baseline, *entries)
        if self.has_failed:
            return []
        baseline_timestamp = read_entry_timestamp(baseline) if baseline else 0
        missing = [
            item
            for item, entry in zip(history.items, entries, strict=True)
            if entry is None and history.timestamps[item[0]] > baseline_timestamp
        ]
        self.new_entries = [create_entry(0, transaction_id, []) for transaction_id in dict(missing)]
        if missing:
            self.new_entries.append(create_entry(max(history.timestamps.values()), baseline_id, []))
        return missing

    def _plan_table(self, table: str, history: list[KeyChanges], reused_keys: set[Row]) -> Procedure[None]:
        lineages = _Lineages()
        for changes in history:
            lineages.add_changes(changes)
        own_rows = yield from self._read_rows(table, list(lineages.first_rows | lineages.keys_by_row))
        updated_keys = dict.fromkeys(
            key for each in history for key in (*dict(each.updates), *each.departures)
        )
        hidden_keys = [key for key in updated_keys if key not in own_rows]
        self._untracked_keys[table] = yield from self._base_rows.select_stored_keys(
            (self._view, table), hidden_keys
        )
        ambiguous_keys: list[Row] = []
        for key in filter(own_rows.__contains__, lineages.first_rows):
            keys = lineages.first_rows[key]
            later_keys = [each for each in keys[keys.index(key) :] if each != key and each in own_rows]
            if lineages.keys_by_row.get(keys[-1]) is not keys:  # The row is deleted.
                if key in lineages.keys_by_row or (
                    key in reused_keys
                    and (yield from self._deletes_base_row((table, key, own_rows[key], None)))
                ):
                    ambiguous_keys.append(key)
                elif key in updated_keys and (
                    self._base_rows.has_other_view((self._view, table))
                    or not (yield from self._deletes_base_row((table, key, own_rows[key], None)))
                ):
                    self._untracked_keys[table].append(key)
            elif keys[-1] == key:
                continue
            elif not later_keys:
                self.old_keys[table, keys[-1]] = key
                self._base_rows.new_keys.setdefault((self._view, table), {})[key] = keys[-1]
                self._reserved_keys.add((table, key))
                row_ids = [self._base_rows.get_row_id((self._view, table), each) for each in (key, keys[-1])]
                self._base_rows.moved_ids.add(row_ids[0])
                self._base_rows.reserved_ids.update(row_ids)
            elif any(lineages.first_rows.get(each, keys) is not keys for each in later_keys):
                ambiguous_keys.append(key)
        if ambiguous_keys:
            self._ambiguities.append(
                f"{len(ambiguous_keys)} rows of {self._view}_{table} now conflict with the keys of others, "
                f"among them those that have key {_format_keys(ambiguous_keys)} here"
            )
        elif not all(changes.is_complete for changes in history):
            self._ambiguities.append(
                f"too many keys of {self._view}_{table} were updated or deleted to follow each row"
            )
        if not all(changes.is_complete for changes in history):
            self.finish_updates([key for key in self.old_keys if key[0] == table])

    def _read_rows(self, table: str, keys: list[Row]) -> Procedure[dict[Row, Row]]:
        own_rows: dict[Row, Row] = {}
        for start in range(0, len(keys), CHUNK_ROW_COUNT):
            batch = keys[start : start + CHUNK_ROW_COUNT]
            rows = yield ReadSharedRows(self._view, [(table, key) for key in batch])
            self.has_failed |= rows is None
            own_rows |= {key: row for key, row in zip(batch, rows or (), strict=False) if row}
        return own_rows

    def _deletes_base_row(self, deletion: RowChange) -> Procedure[bool]:
        """Return False if the row may only have left the view, and returned with its private data."""
        [trial] = yield RunTrials([TrialRequest([Step([], incoming=[(self._view, [deletion])])])])
        return any(operation[2] is None for operation in trial.operations)

    def add_updates(self, changes: list[RowChange]) -> Procedure[list[RowChange] | None]:
        """Return `changes` with the deletion and the marker of each key update, or None if a read fails."""
        new_keys = [change[:2] for change in changes if change[2] is None and change[:2] in self.old_keys]
        old_keys = [(key[0], self.old_keys[key]) for key in new_keys]
        if (old_rows := (yield ReadSharedRows(self._view, old_keys)) if old_keys else []) is None:
            return None
        updates: list[RowChange] = []
        for (table, key), (_, old_key), old_row in zip(new_keys, old_keys, old_rows, strict=True):
            if old_row is not None:
                updates += [(table, old_key, old_row, None), create_key_update_marker(table, old_key, key)]
        return changes + updates

    def finish_updates(self, keys: Iterable[TableKey]) -> None:
        """Release the old keys of the current `keys`."""
        for table, key in keys:
            if old_key := self.old_keys.pop((table, key), None):
                self._reserved_keys.discard((table, old_key))
                for each in key, old_key:
                    self._base_rows.reserved_ids.discard(
                        self._base_rows.get_row_id((self._view, table), each)
                    )


def _format_keys(keys: list[Row]) -> str:
    return ", ".join(str(list(key)) for key in keys[:_MAX_LISTED_KEY_COUNT])


def describe_key_update(view: str, changes: list[RowChange]) -> str:
    """Return the start of a refusal's text if `changes` have a key update, or else ""."""
    for table, keys, _, _ in filter(is_key_update_marker, changes):
        length = len(keys) // 2
        return f"key {list(keys[:length])} of {view}_{table} has become {list(keys[length:])}, but: "
    return ""
