"""Interprets the server's report on a session's statement that ran code which the peer cannot analyze."""

from collections.abc import Collection, Sequence
from typing import Any, NamedTuple

from dejima.backends.postgresql.sessions.recording import ENCODED_TEXT, decode_text
from dejima.backends.postgresql.trials.audit import ACTIVITY_SQL, Auditor, AuditScope
from dejima.engine.backend import Operation
from dejima.sql import wire

ACTIVITY_CALL = wire.build_call(
    f"""SELECT CASE WHEN relpersistence = 't' THEN 'temporary' WHEN relname ~ '^pg_largeobject' THEN ''
    WHEN root < 16384 THEN 'catalog' ELSE 'table' END, root, {ENCODED_TEXT.format("label")},
    scan_count, block_count, write_count, has_read_lock, lock_count
FROM ({ACTIVITY_SQL})
    AS activity (root, label, scan_count, block_count, write_count, has_read_lock, lock_count)
    JOIN pg_catalog.pg_class ON oid = root""".encode()
)


class Report(NamedTuple):
    read_tables: list[str]
    """The managed tables that need a read lock."""
    exempt_table: str
    """One that the statement wrote, or ""."""
    has_other_writes: bool
    """It created, changed or dropped a temporary table."""


def compare_activity(
    auditor: Auditor,
    managed_oids: Collection[int],
    scope: AuditScope,
    reports: tuple[Sequence[wire.RawRow], Sequence[wire.RawRow]],
    operations: Sequence[Operation],
    *,
    changes_objects: bool,
) -> Report:
    """Compare the rows of `ACTIVITY_CALL` around a statement. Raise `StepError` for a forbidden effect.

    A session may write temporary and exempt tables, and the catalogs for the sake of temporary objects.
    """
    before, after = ({row[1]: _decode_row(row) for row in rows} for rows in reports)
    old_oids, new_oids = (
        {oid for oid, row in rows.items() if row[0] == "temporary"} for rows in (before, after)
    )
    has_other_writes = changes_objects = changes_objects or old_oids != new_oids
    exempt_table, checked_rows = "", []
    for key, (kind, *row) in after.items():
        earlier = before.get(key, (0,) * 8)
        is_written, has_ddl_lock = row[4] != earlier[5], row[6] > earlier[7]
        if kind == "temporary":
            has_other_writes |= is_written or has_ddl_lock
        elif kind == "table" and row[0] not in managed_oids and not has_ddl_lock:
            exempt_table = row[1] if is_written else exempt_table
        elif not (kind == "catalog" and changes_objects):
            checked_rows.append(tuple(row))
    read_tables = auditor.check_activity(
        scope, [row[1:] for row in before.values()], checked_rows, operations
    )
    return Report(read_tables, exempt_table, has_other_writes)


def _decode_row(row: wire.RawRow) -> tuple[Any, ...]:
    kind, oid, label, *counts, has_read_lock, lock_count = (
        (value or b"0").decode(errors="replace") for value in row
    )
    return kind, int(oid), decode_text(label), *map(int, counts), has_read_lock == "t", int(lock_count)
