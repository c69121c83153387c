"""Bounds the memory of the uncompressed rows that one step holds."""

from collections.abc import Iterable, Sequence
from typing import Any

from msgspec.msgpack import encode

from dejima.engine.refusals import (
    TRANSACTION_TOO_LARGE,
    VALUE_OVERHEAD_BYTES,
    StepError,
    estimate_row_bytes,
)
from dejima.model.changes import Row
from dejima.model.transactions import Status

_ROW_OVERHEAD_BYTES = 64
_ENCODED_VALUE_OVERHEAD_BYTES = VALUE_OVERHEAD_BYTES - 5
"""The encoding of a value has about five bytes besides its text."""


class MemoryBudget:
    """Adds up the estimated bytes of rows. It raises `StepError` past `max_bytes`."""

    __slots__ = ("byte_count", "max_bytes")

    def __init__(self, max_bytes: int) -> None:
        self.byte_count = 0
        self.max_bytes = max_bytes

    def add_rows(self, rows: Iterable[Row | None]) -> None:
        for row in rows:
            if row:
                self.byte_count += _ROW_OVERHEAD_BYTES + estimate_row_bytes(row)
        if self.byte_count > self.max_bytes:
            raise self.build_error()

    def add_operation(self, operation: tuple[str, Row | None, Row | None]) -> None:
        """Like `add_rows` for its images, with their encoded size as a quicker measure of the values."""
        _, old, new = operation
        image_bytes = _ROW_OVERHEAD_BYTES + _ENCODED_VALUE_OVERHEAD_BYTES * len(old or new or ())
        self.byte_count += len(encode(operation)) + (2 * image_bytes if old and new else image_bytes)
        if self.byte_count > self.max_bytes:
            raise self.build_error()

    def add_operations(self, operations: Iterable[Sequence[Any]]) -> None:
        self.add_rows(image for operation in operations for image in operation[1:])

    def collect_rows(self, rows: Iterable[Row]) -> list[Row]:
        """Return `rows` as a list without adding them, unless they alone exceed the limit."""
        collected, byte_count = [], 0
        for row in rows:
            byte_count += _ROW_OVERHEAD_BYTES + estimate_row_bytes(row)
            if byte_count > self.max_bytes:
                raise self.build_error()
            collected.append(row)
        return collected

    def build_error(self) -> StepError:
        message = f"the transaction needs more than max_transaction_bytes={self.max_bytes} of memory"
        return StepError(TRANSACTION_TOO_LARGE, message, status=Status.INVALID)
