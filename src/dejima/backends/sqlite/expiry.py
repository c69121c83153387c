"""Executes the steps of expiry, and erases the deleted values from the file."""

import logging
import shutil
from collections.abc import Callable
from contextlib import AbstractContextManager, closing
from itertools import takewhile
from pathlib import Path

import apsw

from dejima.backends.sqlite.erasure import ValueEraser
from dejima.config.model import Retention
from dejima.engine.commits.expiry import ExpiryPlanner
from dejima.engine.commits.feed import EXPIRED_ENTRY
from dejima.engine.commits.metadata import RESULT_EXPIRY_TIME

MIN_AVAILABLE_BYTES = 1 << 30
MIN_FEED_SECONDS = 600
"""The feed's retention while the database cannot grow by `MIN_AVAILABLE_BYTES`."""

_RESULT_TIMES_SQL = "SELECT id, stored_at FROM dejima_results WHERE id > ? ORDER BY id LIMIT ?"
_RECEIPT_TIMES_SQL = "SELECT id, stored_at FROM dejima_receipts WHERE id > ? ORDER BY id LIMIT ?"
_BATCH_TIMES_SQL = (
    "SELECT position, applied_at FROM dejima_commits WHERE position > ? ORDER BY position LIMIT ?"
)
_DELETE_RESULTS_SQL = "DELETE FROM dejima_results WHERE id <= ?"
_SET_EXPIRY_TIME_SQL = f"INSERT OR REPLACE INTO dejima_metadata VALUES ('{RESULT_EXPIRY_TIME}', ?)"
_DELETE_FEED_SQL = """
DELETE FROM dejima_commits WHERE position < :last;
UPDATE dejima_commits SET commits = :entry, results = NULL WHERE position = :last"""
_CLEAR_RESULTS_SQL = (
    "UPDATE dejima_commits SET results = NULL WHERE position BETWEEN ? AND ? AND results NOTNULL"
)


logger = logging.getLogger(__name__)


class RowExpiry(ExpiryPlanner):
    def __init__(self, connection: apsw.Connection) -> None:
        super().__init__()
        self._connection = connection
        self._eraser = ValueEraser(connection)
        self._next_warning_time = 0.0
        self._feed_position = self._results_position = 0
        """The batches up to these positions have lost their feed entries and their results."""

    def expire_rows(
        self, now: float, retention: Retention, open_transaction: Callable[[], AbstractContextManager[None]]
    ) -> bool:
        """Take one step, and return whether it has reached its limit. All results must be indexed."""
        feed_seconds = self._limit_feed_retention(retention.feed_seconds, now)
        step = self.plan_step(now, feed_seconds, retention)
        execute = self._connection.execute

        def list_expired_keys(sql: str, last_key: int, cutoff_time: float) -> list[int]:
            with closing(execute(sql, (last_key, step.max_row_count))) as rows:
                return [key for key, _ in takewhile(lambda row: row[1] < cutoff_time, rows)]

        result_ids = list_expired_keys(_RESULT_TIMES_SQL, 0, step.result_cutoff_time)
        result_positions = list_expired_keys(
            _BATCH_TIMES_SQL, self._results_position, step.result_cutoff_time
        )
        feed_positions = list_expired_keys(_BATCH_TIMES_SQL, self._feed_position, step.feed_cutoff_time)
        receipt_ids = list_expired_keys(_RECEIPT_TIMES_SQL, 0, step.receipt_cutoff_time)
        expired = result_ids, result_positions, feed_positions, receipt_ids
        sweep_number = now // retention.sweep_seconds
        if not any(expired):
            return self._eraser.erase_values(sweep_number, open_transaction)
        with open_transaction():
            if result_ids:
                execute(_DELETE_RESULTS_SQL, (result_ids[-1],))
                execute(_SET_EXPIRY_TIME_SQL, (step.encode_expiry_time(),))
            if receipt_ids:
                execute("DELETE FROM dejima_receipts WHERE id <= ?", (receipt_ids[-1],))
            if feed_positions:
                execute(_DELETE_FEED_SQL, {"last": feed_positions[-1], "entry": EXPIRED_ENTRY})
            if result_positions:
                execute(_CLEAR_RESULTS_SQL, (result_positions[0], result_positions[-1]))
        self._feed_position = max(feed_positions, default=self._feed_position)
        self._results_position = max(result_positions, default=self._results_position)
        is_erasing = self._eraser.erase_values(sweep_number, open_transaction)  # It may need the freed pages.
        return is_erasing or step.max_row_count in map(len, expired)

    def _limit_feed_retention(self, feed_seconds: int, now: float) -> int:
        if feed_seconds <= MIN_FEED_SECONDS or not self._lacks_space():
            return feed_seconds
        if now >= self._next_warning_time:
            self._next_warning_time = now + MIN_FEED_SECONDS
            cause = f"the database's disk has under {MIN_AVAILABLE_BYTES} available bytes; add space"
            logger.warning("feed_retention_shortened", extra={"cause": cause})
        return MIN_FEED_SECONDS

    def _lacks_space(self) -> bool:
        """A deletion frees pages within the file, which does not shrink."""
        if not (file := self._connection.filename):
            return False
        pragma = self._connection.pragma
        free_page_bytes: int = pragma("freelist_count") * pragma("page_size")
        return shutil.disk_usage(Path(file).parent).free + free_page_bytes < MIN_AVAILABLE_BYTES
