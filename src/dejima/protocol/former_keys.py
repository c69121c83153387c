"""Remembers the key that a shared row had before a key update, for neighbors that resynchronize.

A comparison of rows shows such an update as a deletion and an insertion, which would drop the row's private
data. Each entry is stored with its commit's idempotency results, and expires like them.
"""

from collections.abc import Iterable, Sequence
from hashlib import blake2b

from msgspec import msgpack

from dejima.changes import Row, RowChange, is_key_update_marker
from dejima.database.interface import Commit
from dejima.database.jobs import UNREADABLE_RESULT, LookUpResults, Procedure, ReadSharedRows
from dejima.database.scans import TableKey

_ENTRY_PREFIX = b"\xc1"
"""MessagePack never uses this byte, so no result of a client begins with it."""
_TOMBSTONE = _ENTRY_PREFIX
"""Replaces an entry that is no longer valid."""
_VACATED = _ENTRY_PREFIX + msgpack.encode(True)
"""A key update has moved a row away from the key, so the key's entry does not describe its current row."""

_decode_key = msgpack.Decoder(Row).decode


def list_entries(
    secret: bytes, changes: Iterable[tuple[str, Sequence[RowChange]]]
) -> list[tuple[str, bytes]]:
    """Return the items of `Commit.results` for the key updates and deletions in each group's `changes`."""
    entries: dict[str, bytes] = {}
    for group, group_changes in changes:
        old_keys: dict[TableKey, Row] = {
            (table, keys[len(keys) // 2 :]): keys[: len(keys) // 2]
            for table, keys, _, _ in filter(is_key_update_marker, group_changes)
            if keys
        }
        vacated_keys = dict.fromkeys((table, old_key) for (table, _), old_key in old_keys.items())
        for table, key, before, after in group_changes:
            if before is not None and after is None and (table, key) not in vacated_keys:
                entries[_format_result_key(secret, group, (table, key))] = _TOMBSTONE
        for key in vacated_keys:
            entries[_format_vacancy_key(secret, group, key)] = _VACATED
        for key, old_key in old_keys.items():
            entries[_format_result_key(secret, group, key)] = _ENTRY_PREFIX + msgpack.encode(old_key)
            entries[_format_vacancy_key(secret, group, key)] = _TOMBSTONE
    return list(entries.items())


def list_client_results(commit: Commit) -> list[tuple[str, bytes]]:
    return [each for each in commit.results if not each[1].startswith(_ENTRY_PREFIX)]


def find_former_keys(
    secret: bytes, group: str, keys: Sequence[TableKey]
) -> Procedure[dict[TableKey, list[Row]] | None]:
    """Return the earlier keys of the rows with `keys`, latest first, or None if the database fails.

    Each list ends before a key that a row has now, because older entries may describe that other row.
    """
    former_keys: dict[TableKey, list[Row]] = {}
    vacancies = (
        (yield LookUpResults([_format_vacancy_key(secret, group, key) for key in keys])) if keys else []
    )
    if UNREADABLE_RESULT in vacancies:
        return None
    oldest_keys = {key: key for key, vacancy in zip(keys, vacancies, strict=True) if vacancy != _VACATED}
    while oldest_keys:
        entries = yield LookUpResults(
            [_format_result_key(secret, group, key) for key in oldest_keys.values()]
        )
        if UNREADABLE_RESULT in entries:
            return None
        found = {
            key: (key[0], _decode_key(entry.removeprefix(_ENTRY_PREFIX)))
            for key, entry in zip(oldest_keys, entries, strict=True)
            if entry not in (None, _TOMBSTONE)
        }
        if (rows := (yield ReadSharedRows(group, list(found.values()))) if found else []) is None:
            return None
        oldest_keys = {
            key: former_key
            for (key, former_key), row in zip(found.items(), rows, strict=True)
            if row is None and former_key[1] not in former_keys.get(key, ())
        }
        for key, former_key in oldest_keys.items():
            former_keys.setdefault(key, []).append(former_key[1])
    return former_keys


def _format_result_key(secret: bytes, group: str, key: TableKey) -> str:
    """No client can guess it."""
    return blake2b(msgpack.encode((group, key)), digest_size=16, key=secret).hexdigest()


def _format_vacancy_key(secret: bytes, group: str, key: TableKey) -> str:
    return _format_result_key(secret, group, key) + ":vacancy"
