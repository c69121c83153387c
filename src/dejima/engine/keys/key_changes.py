"""The key updates and deletions of each shared commit, which a neighbor needs for its resynchronization.

A comparison of rows cannot tell which row of a backup has become which current one. Each commit's entry is
stored with its idempotency results, and expires like them.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Protocol, runtime_checkable

from msgspec import Struct, msgpack

from dejima.engine.keys.reuse_markers import get_old_key, is_reuse_marker
from dejima.model.changes import Row, RowChange, is_key_update_marker

ENTRY_PREFIX = b"\xc1"
"""MessagePack never uses this byte, so no result of a client begins with it."""
MAX_KEY_COUNT = 50_000
"""Of the updates, and of the deletions, that a large transaction stores for one shared table."""
MAX_HISTORY_BYTES = 8 << 20
_RECENT_ITEM_COUNT = 256
"""A history names this many last commits of a table, since another member's timestamps for them differ."""


class KeyChanges(Struct, array_like=True):
    """What one transaction did to the keys of one shared table, all at once."""

    group: str
    table: str
    updates: list[tuple[Row, Row]] = []
    """(old key, new key)."""
    deletions: list[Row] = []
    """Includes the key of each row that one of `updates` replaced."""
    is_complete: bool = True
    departures: list[Row] = []
    """Those of `deletions` whose rows left the view in a key update."""

    def add_part(self, other: "KeyChanges") -> None:
        self.updates += other.updates
        self.deletions += other.deletions
        self.departures += other.departures
        self.is_complete &= max(len(self.updates), len(self.deletions)) <= MAX_KEY_COUNT
        del self.updates[MAX_KEY_COUNT:], self.deletions[MAX_KEY_COUNT:], self.departures[MAX_KEY_COUNT:]


_Items = list[tuple[str, KeyChanges]]


class KeyHistory(Struct, array_like=True):
    items: _Items = []
    """Each has the transaction id of its commit. Those that concern one key are in commit order."""
    reused_keys: dict[str, list[Row]] = {}
    """For each table, the keys that a row has left in `items`, and that a row has now."""
    timestamps: dict[str, int] = {}
    """Of the entries of `items`, by transaction id."""
    start_time: float = 0.0
    """When the source joined the group or lost its log. It has no earlier entries."""
    read_time: float = 0.0
    """The source's system time after its scan."""
    expiry_time: float = 0.0
    """The system time before which the source's entries have expired, or 0.0 if none has."""


_decode_entry = msgpack.Decoder(tuple[int, str, list[KeyChanges]]).decode


@runtime_checkable
class SupportsKeyHistory(Protocol):
    def get_metadata(self, name: str) -> bytes: ...

    def scan_results(self, prefix: bytes) -> Iterator[bytes]: ...

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]: ...


def list_key_changes(group: str, changes: Sequence[RowChange]) -> list[KeyChanges]:
    by_table: dict[str, KeyChanges] = {}
    for change in changes:
        if change[3] is None and (key := change[1]):
            found = by_table.get(change[0]) or by_table.setdefault(change[0], KeyChanges(group, change[0]))
            if is_reuse_marker(change):
                found.departures.append(get_old_key(change))
            elif is_key_update_marker(change):
                found.updates.append((key[: len(key) // 2], key[len(key) // 2 :]))
            else:
                found.deletions.append(key)
    for table, found in by_table.items():
        if found.departures:
            found.deletions = list(dict.fromkeys(found.deletions + found.departures))
        if new_keys := dict(found.updates):
            inserted_keys = {
                key for name, key, before, after in changes if name == table and after and not before
            }
            replaced_keys = [key for key in new_keys.values() if key not in inserted_keys]
            found.deletions = [key for key in found.deletions + replaced_keys if key not in new_keys]
    return list(by_table.values())


def format_entry_key(transaction_id: str) -> str:
    """Neither an HTTP header nor SQL text can hold the first character."""
    return f"\0key changes {transaction_id}"


def create_entry(timestamp: int, transaction_id: str, key_changes: list[KeyChanges]) -> tuple[str, bytes]:
    """Return an item of `Commit.results`. `timestamp` must exceed that of each earlier conflicting commit."""
    return format_entry_key(transaction_id), ENTRY_PREFIX + msgpack.encode(
        (timestamp, transaction_id, key_changes)
    )


def read_entry_timestamp(entry: bytes) -> int:
    return _decode_entry(entry[len(ENTRY_PREFIX) :])[0]


def format_baseline_id(group: str) -> str:
    """Return the id of an entry. A copy included all commits of `group` up to its timestamp."""
    return f"copy of {group}"


def list_client_results(results: Iterable[tuple[str, bytes]]) -> list[tuple[str, bytes]]:
    return [each for each in results if not each[1].startswith(ENTRY_PREFIX)]


def read_key_history(group: str, key_indexes: dict[str, list[int]], snapshot: object) -> Iterator[KeyHistory]:
    """A scan for the tables of `key_indexes`. It omits each deletion whose key was not used again."""
    assert isinstance(snapshot, SupportsKeyHistory)
    entries = (_decode_entry(each[len(ENTRY_PREFIX) :]) for each in snapshot.scan_results(ENTRY_PREFIX))
    items = [(*entry[:2], each) for entry in entries for each in entry[2] if each.group == group]
    items.sort(key=lambda item: item[0])
    history = KeyHistory()
    for table, indexes in key_indexes.items():
        table_items = [item[1:] for item in items if item[2].table == table]
        rows = snapshot.scan_shared_table(group, table) if table_items else ()
        keys = _collect_old_keys(table_items).intersection(
            tuple(row[index] for index in indexes) for row in rows
        )
        table_items = _reduce_history(table_items, keys.copy(), MAX_HISTORY_BYTES // len(key_indexes))
        history.items += table_items
        history.reused_keys[table] = sorted(keys & _collect_old_keys(table_items))
    transaction_ids = dict(history.items)
    history.timestamps = {each: timestamp for timestamp, each, _ in items if each in transaction_ids}
    yield history


def _collect_old_keys(items: _Items) -> set[Row]:
    return {key for _, changes in items for key in (*dict(changes.updates), *changes.deletions)}


def _reduce_history(history: _Items, reused_keys: set[Row], max_bytes: int) -> _Items:
    """Keep the last deletion of `reused_keys`, and all deletions of keys that occur in an update."""
    updated_keys = {key for _, changes in history for update in changes.updates for key in update}
    updated_keys.update(key for _, changes in history for key in changes.departures)
    reduced: _Items = []
    for transaction_id, changes in reversed(history):
        changes.deletions = [key for key in changes.deletions if key in updated_keys or key in reused_keys]
        reused_keys.difference_update(changes.deletions)
        if changes.updates or changes.deletions or not changes.is_complete:
            max_bytes -= len(msgpack.encode((transaction_id, changes)))
            if max_bytes < 0:
                reduced.append((transaction_id, KeyChanges(changes.group, changes.table, is_complete=False)))
                break
        elif len(reduced) >= _RECENT_ITEM_COUNT:
            continue
        reduced.append((transaction_id, changes))
    return reduced[::-1]
