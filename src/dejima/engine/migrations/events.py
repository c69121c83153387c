"""Computes the change feed's events for a migration, by comparing the tables that it wrote."""

from collections.abc import Iterable
from contextlib import closing

from msgspec import msgpack

from dejima.engine.backend import Operation
from dejima.engine.commits.feed import MAX_FEED_ROW_COUNT
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.migrations.inspection import SchemaInspector
from dejima.model.changes import Row
from dejima.sql.definitions import Table
from dejima.sql.dialect import Dialect
from dejima.sql.text import quote_name

MAX_COMPARED_ROW_COUNT = 250_000
_MAX_COMPARED_BYTES = 64 << 20
_MAX_EVENT_BYTES = 16 << 20

_Images = dict[tuple[bytes, int], bytes]
"""Encoded rows by their encoded key, and the number of earlier rows with that key."""


def list_events(inspector: SchemaInspector, script: str, tables: list[Table]) -> list[Operation]:
    """Return the changes of `tables` with their new columns. One without images omits its table.

    The feed of an omitted table does not continue, so its consumers load it again.
    """
    if not tables:
        return []
    events: list[Operation] = []
    byte_count, dialect = 0, inspector.dialect
    # The old rows come first, because the migration's locks would block their query.
    with closing(inspector.open_snapshot()) as snapshot:
        old_images = _read_tables(snapshot, dialect, tables)
    with closing(inspector.open_snapshot(script)) as snapshot:
        new_images = _read_tables(snapshot, dialect, tables)
    for table, old, new in zip(tables, old_images, new_images, strict=True):
        if old is not None and new is not None:
            pairs: list[tuple[bytes | None, bytes | None]] = [
                (old[key], None) for key in old if key not in new
            ]
            pairs += [(old.get(key), image) for key, image in new.items() if old.get(key) != image]
            size = sum(len(image or b"") for pair in pairs for image in pair)
            if len(events) + len(pairs) <= MAX_FEED_ROW_COUNT and byte_count + size <= _MAX_EVENT_BYTES:
                events += [
                    (table.name, _decode_image(first), _decode_image(second)) for first, second in pairs
                ]
                byte_count += size
                continue
        events.append((table.name, None, None))
    return events


def _decode_image(image: bytes | None) -> Row | None:
    return None if image is None else tuple(msgpack.decode(image))


def _read_tables(snapshot: ReadSnapshot, dialect: Dialect, tables: list[Table]) -> list[_Images | None]:
    """Return None for a table that is too large, or whose rows lack a column of the key."""
    results: list[_Images | None] = []
    remaining_bytes = _MAX_COMPARED_BYTES
    for table in tables:
        sql_name, names = dialect.quote_table(table.name), [column.name for column in table.columns]
        existing = snapshot.connection.read_column_names(table.name)
        columns = ", ".join(quote_name(name) if name in existing else "NULL" for name in names)
        query = f"SELECT {columns} FROM {sql_name} LIMIT {MAX_COMPARED_ROW_COUNT + 1}"
        key_indexes = [names.index(name) for name in table.primary_key or names]
        images = _encode_rows(snapshot.stream_rows(query) if existing else (), key_indexes, remaining_bytes)
        remaining_bytes -= sum(map(len, (images or {}).values()))
        results.append(None if images and not existing.issuperset(table.primary_key) else images)
    return results


def _encode_rows(rows: Iterable[Row], key_indexes: list[int], max_bytes: int) -> _Images | None:
    images: _Images = {}
    counts: dict[bytes, int] = {}
    for row in rows:
        key = msgpack.encode([row[index] for index in key_indexes])
        counts[key] = counts.get(key, -1) + 1
        image = images[key, counts[key]] = msgpack.encode(row)
        if (max_bytes := max_bytes - len(image)) < 0 or len(images) > MAX_COMPARED_ROW_COUNT:
            return None
    return images
