"""The file with each base row that a resynchronization deletes or updates."""

from pathlib import Path

from msgspec import json

from dejima.engine.interface import Operations
from dejima.sql.catalog import Catalog
from dejima.storage.files import sync_path


def get_replaced_rows_path(data_directory: str) -> Path:
    return Path(data_directory, "replaced-rows.jsonl")


def append_replaced_rows(path: Path, catalog: Catalog, operations: Operations) -> None:
    """Durably append one line for each of `operations` that has an old row."""
    entries = []
    for table, old, new in operations:
        if old is not None and table in catalog.tables:
            names = [column.name for column in catalog.tables[table].columns]
            old_values, new_values = (row and dict(zip(names, row, strict=False)) for row in (old, new))
            entries.append({"table": table, "old": old_values, "new": new_values})
    if entries:
        path.touch(0o600)
        with path.open("ab") as file:
            file.write(json.Encoder(enc_hook=str).encode_lines(entries))
        sync_path(path)
        sync_path(path.parent)
