"""Encodes all rows of some tables for `Commit.table_image`, and replaces those of another copy with them."""

import zlib
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from pathlib import Path

from msgspec import Struct, msgpack

from dejima.backends.connect import get_sqlite_path
from dejima.backends.sqlite.direct_changes import export_tables, import_tables
from dejima.engine.interface import Database
from dejima.errors import DejimaError

MAX_IMAGE_BYTES = 2 << 30
"""After compression. An image is part of one log frame."""
CHUNK_BYTES = 1 << 20


class TableImage(Struct, array_like=True):
    """A stored format."""

    names: list[str]
    parts: list[tuple[list[str], list[bytes]]]
    """The description and the compressed chunks of one SQLite file, or of each PostgreSQL table."""
    partition_changes: bytes = b""
    """If set, `parts` have only the rows of the new partitions in these encoded `PartitionChanges`."""


def compress_parts(
    sources: Iterable[tuple[list[str], Iterable[bytes]]],
) -> list[tuple[list[str], list[bytes]]]:
    """Raise `DejimaError` if the result is too large."""
    byte_count = 0

    def compress_chunks(chunks: Iterable[bytes]) -> Iterator[bytes]:
        nonlocal byte_count
        for chunk in map(partial(zlib.compress, level=1), chunks):
            if (byte_count := byte_count + len(chunk)) > MAX_IMAGE_BYTES:
                raise DejimaError(f"their compressed rows exceed {MAX_IMAGE_BYTES} bytes")
            yield chunk

    return [(description, list(compress_chunks(chunks))) for description, chunks in sources]


def decompress_parts(image: TableImage) -> list[tuple[list[str], Iterable[bytes]]]:
    return [(description, map(zlib.decompress, chunks)) for description, chunks in image.parts]


def create_image(url: str, database: Database, names: Collection[str]) -> bytes:
    """Read the guarded tables `names` on a new connection. Raise `DejimaError` if they are too large."""
    if (path := get_sqlite_path(url)) is None:
        from dejima.backends.postgresql.schema.table_images import read_tables

        sources = read_tables(url, database, names, CHUNK_BYTES)
    else:
        sources = _read_sqlite_tables(path, names)
    return msgpack.encode(TableImage(sorted(names), compress_parts(sources)))


def install_image(url: str, encoded: bytes) -> None:
    """Atomically replace the rows of the image's tables, on a new connection. This is idempotent."""
    image = decode_image(encoded)
    if image.partition_changes:
        from dejima.backends.postgresql.schema import partition_images

        return partition_images.install_image(url, image)
    sources = decompress_parts(image)
    if (path := get_sqlite_path(url)) is None:
        from dejima.backends.postgresql.schema.table_images import write_tables

        return write_tables(url, sources)
    file_path = Path(f"{path}.image")
    try:
        with file_path.open("wb") as file:
            file.writelines(sources[0][1])
        import_tables(path, file_path, replaces_definitions=True)
    finally:
        file_path.unlink(missing_ok=True)


def list_image_tables(encoded: bytes) -> list[str]:
    return decode_image(encoded).names


def decode_image(encoded: bytes) -> TableImage:
    return msgpack.decode(encoded, type=TableImage)


def _read_sqlite_tables(path: Path, names: Collection[str]) -> Iterator[tuple[list[str], Iterable[bytes]]]:
    file_path = Path(f"{path}.image")
    try:
        export_tables(path, names, file_path)
        with file_path.open("rb") as file:
            yield [], iter(partial(file.read, CHUNK_BYTES), b"")
    finally:
        file_path.unlink(missing_ok=True)
