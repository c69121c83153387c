"""Copies whole tables out of one SQLite database and into another, as a database file."""

from collections.abc import Collection, Iterator
from functools import partial
from pathlib import Path

from dejima.backends.sqlite.direct_changes import export_tables, import_tables
from dejima.engine.copies.table_images import CHUNK_BYTES, ImagePart, TableImage, decompress_parts


def read_sqlite_tables(path: Path, names: Collection[str]) -> Iterator[ImagePart]:
    file_path = Path(f"{path}.image")
    try:
        export_tables(path, names, file_path)
        with file_path.open("rb") as file:
            yield [], iter(partial(file.read, CHUNK_BYTES), b"")
    finally:
        file_path.unlink(missing_ok=True)


def install_sqlite_image(path: Path, image: TableImage) -> None:
    file_path = Path(f"{path}.image")
    try:
        with file_path.open("wb") as file:
            file.writelines(decompress_parts(image)[0][1])
        import_tables(path, file_path, replaces_definitions=True)
    finally:
        file_path.unlink(missing_ok=True)
