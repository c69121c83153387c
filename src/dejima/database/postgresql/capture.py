"""Turns the notices of the capture triggers into row operations."""

import re
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from psycopg import pq

from dejima.database.backend import Operation, ViewWrite
from dejima.database.postgresql.tables import StoredTable
from dejima.database.postgresql.values import get_decoder
from dejima.database.refusals import StepError, build_row_limit_error
from dejima.transactions import Status

_MAX_STATEMENT_BYTES = 128 * 2**20
"""Replay passes the images of a row as jsonb, which holds at most 256 MiB."""
_ROW_NOTICE, _VIEW_NOTICE = b"DJ001", b"DJ002"
_INSERT, _UPDATE = b"IU"
_SQLSTATE, _TABLE, _MESSAGE, _DETAIL = (
    int(pq.DiagnosticField[name]) for name in ("SQLSTATE", "TABLE_NAME", "MESSAGE_PRIMARY", "MESSAGE_DETAIL")
)
_FIELD_PATTERN = re.compile(rb'[(,]((?:"[^"]*+")++|[^,)]*+)')


def build_schema_error() -> StepError:
    message = "another connection changed the database schema: restart the peer"
    return StepError("schema_changed", message, status=Status.UNAVAILABLE)


def _split_fields(change: bytes) -> list[Any]:
    """Return the fields of the record literals that follow the first byte of `change`."""
    if b'"' not in change:
        return [field or None for field in change[2:-1].replace(b")(", b",").split(b",")]
    return [
        field[1:-1].replace(b'""', b'"').replace(b"\\\\", b"\\") if field[:1] == b'"' else field or None
        for field in _FIELD_PATTERN.findall(change)
    ]


class _ChangeDecoder:
    def __init__(self, name: str, type_oids: Iterable[int], sequence_count: int = 0) -> None:
        self._name = name
        decoders = list(map(get_decoder, type_oids))
        self._decoders = {
            _INSERT: decoders + [int] * sequence_count,
            _UPDATE: decoders * 2,
            ord("D"): decoders,
        }
        self._width = len(decoders)
        self._padding = (None,) * sequence_count

    def decode_change(self, change: bytes) -> Operation:
        event = change[0]
        try:
            pairs = zip(self._decoders[event], _split_fields(change), strict=True)
            values = tuple([None if field is None else decode(field) for decode, field in pairs])
        except ValueError:
            raise build_schema_error() from None
        if event == _UPDATE:
            return self._name, values[: self._width] + self._padding, values[self._width :] + self._padding
        return (self._name, None, values) if event == _INSERT else (self._name, values + self._padding, None)


class Capture:
    """Collects the notices of one statement at a time."""

    def __init__(
        self, tables: Mapping[str, StoredTable], max_changed_rows: int, cancel_statement: Callable[[], None]
    ) -> None:
        self.row_changes: list[tuple[Any, Any]] = []
        self.view_changes: list[tuple[Any, Any]] = []
        self._byte_count = 0
        self.max_changed_rows = self.row_limit = max_changed_rows
        self._exceeds_row_limit = False
        self._cancel_statement = cancel_statement
        self._decoders = {
            name.encode(): _ChangeDecoder(
                name, (column.type_oid for column in table.columns.values()), len(table.sequences)
            )
            for name, table in tables.items()
        }

    def add_view(self, name: str, type_oids: Iterable[int]) -> None:
        self._decoders[name.encode()] = _ChangeDecoder(name, type_oids)

    def handle_notice(self, notice: pq.abc.PGresult) -> None:
        get_field = notice.error_field
        sqlstate = get_field(_SQLSTATE)
        if sqlstate in (_ROW_NOTICE, _VIEW_NOTICE):
            changes = self.row_changes if sqlstate == _ROW_NOTICE else self.view_changes
            if operation_count := get_field(_DETAIL):
                del changes[int(operation_count) - 1 :]
            change = get_field(_MESSAGE) or b""
            self._byte_count += len(change)
            if len(changes) > self.row_limit:
                if not self._exceeds_row_limit:
                    self._exceeds_row_limit = True
                    self._cancel_statement()
            elif self._byte_count <= _MAX_STATEMENT_BYTES:
                changes.append((get_field(_TABLE), change))

    def move_operations(self, operations: list[Operation]) -> list[ViewWrite]:
        """Append the statement's row operations to `operations`, and return its writes to shared tables."""
        try:
            if self._byte_count > _MAX_STATEMENT_BYTES:
                message = (
                    f"the rows that one statement changes exceed the limit of {_MAX_STATEMENT_BYTES} bytes"
                )
                raise StepError("transaction_too_large", message, status=Status.INVALID)
            if self._exceeds_row_limit or len(self.row_changes) + len(self.view_changes) > self.row_limit:
                raise build_row_limit_error(self.max_changed_rows)
            operations += [self._decoders[table].decode_change(change) for table, change in self.row_changes]
            return [self._decoders[view].decode_change(change)[1:] for view, change in self.view_changes]
        finally:
            self.clear_changes()

    def clear_changes(self) -> None:
        self._byte_count, self._exceeds_row_limit = 0, False
        self.row_changes.clear()
        self.view_changes.clear()
