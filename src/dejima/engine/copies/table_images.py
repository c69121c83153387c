"""Encodes all rows of some tables for `Commit.table_image`."""

import zlib
from collections.abc import Collection, Iterable, Iterator
from functools import partial

from msgspec import Struct, msgpack

from dejima.errors import DejimaError

MAX_IMAGE_BYTES = 2 << 30
"""After compression. An image is part of one log frame."""
CHUNK_BYTES = 1 << 20

ImagePart = tuple[list[str], Iterable[bytes]]
"""A description that only the back end reads, and the chunks of its rows."""


class TableImage(Struct, array_like=True):
    """A stored format."""

    names: list[str]
    parts: list[tuple[list[str], list[bytes]]]
    """The description and the compressed chunks of one SQLite file, or of each PostgreSQL table."""
    partition_changes: bytes = b""
    """If set, `parts` have only the rows of the new partitions in these encoded `PartitionChanges`."""


def compress_parts(
    sources: Iterable[ImagePart],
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


def decompress_parts(image: TableImage) -> list[ImagePart]:
    return [(description, map(zlib.decompress, chunks)) for description, chunks in image.parts]


def encode_image(names: Collection[str], parts: Iterable[ImagePart]) -> bytes:
    """Raise `DejimaError` if the tables `names` are too large."""
    return msgpack.encode(TableImage(sorted(names), compress_parts(parts)))


def list_image_tables(encoded: bytes) -> list[str]:
    return decode_image(encoded).names


def decode_image(encoded: bytes) -> TableImage:
    return msgpack.decode(encoded, type=TableImage)
