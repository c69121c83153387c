"""Divides the deletion of old idempotency results, feed entries and receipts into bounded steps."""

from typing import NamedTuple

from msgspec import msgpack

from dejima.config.model import Retention

MIN_EXPIRY_ROW_COUNT = 4096
"""The feed entries, and the results, that any step may delete."""


class ExpiryStep(NamedTuple):
    """The newest expired batch keeps its row as `EXPIRED_ENTRY`, because it may hold the applied position."""

    max_row_count: int
    feed_cutoff_time: float
    result_cutoff_time: float
    receipt_cutoff_time: float
    """Rows that were stored before these times are due."""

    def encode_expiry_time(self) -> bytes:
        """Return the metadata `RESULT_EXPIRY_TIME`, which must be stored with each deletion of results."""
        return msgpack.encode(self.result_cutoff_time)


class ExpiryPlanner:
    """A back end's subclass executes the steps."""

    def __init__(self) -> None:
        self.new_result_count = 0
        """The results stored since the last step. The next may delete twice as many more, to keep up."""

    def plan_step(self, now: float, feed_seconds: int, retention: Retention) -> ExpiryStep:
        max_row_count, self.new_result_count = MIN_EXPIRY_ROW_COUNT + 2 * self.new_result_count, 0
        return ExpiryStep(
            max_row_count, now - feed_seconds, now - retention.result_seconds, now - retention.receipt_seconds
        )
