"""An unmanaged table that some interactive transactions of the history checker write beside managed ones."""

import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path

from dejima.model.transactions import Status
from dejima.verification.bench.directory import add_peer_keys
from dejima.verification.bench.history import Sample
from dejima.verification.bench.verification import ClusterReader, group_samples

TABLE = PARAMETER = "unmanaged_note"
"""A transaction that writes the table has a parameter of that name, with the row's value."""
INSERT_SQL = f"INSERT INTO {TABLE} VALUES ($1)"


def add_unmanaged_tables(directory: Path) -> None:
    """Give each PostgreSQL member the table. It has no key, so that a second commit of a write would show."""
    for file in directory.glob("peers/*/peer.toml"):
        if tomllib.loads(file.read_text()).get("database", "").startswith("postgresql"):
            add_peer_keys(directory, file.parent.name, {"exempt_tables": [TABLE]})
            with file.with_name("schema.sql").open("a") as schema_file:
                schema_file.write(f"\n;CREATE TABLE {TABLE} (id bigint);\n")


def check_unmanaged_notes(reader: ClusterReader, writes: Iterable[Sample]) -> Iterator[str]:
    """Yield each of `writes` that committed without exactly one row, or was refused and has one."""
    for origin, samples in group_samples(writes, lambda write: write.origin).items():
        counts = reader.read_rows(origin, f"SELECT id, count(*) FROM {TABLE} GROUP BY id")
        for write in samples:
            [row_count] = counts.get(write.parameters[PARAMETER], [0])
            if row_count != (write.status is Status.COMMITTED):
                yield f"{origin}: {write.kind} {write.parameters} was {write.status}; {row_count=}"
