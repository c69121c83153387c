"""Deletes old idempotency results and feed entries in bounded steps."""

from collections.abc import Callable
from contextlib import AbstractContextManager, closing
from itertools import takewhile

import apsw

from dejima.config.model import Retention
from dejima.database.feed import EXPIRED_ENTRY, MIN_EXPIRY_ROW_COUNT

_RESULT_TIMES_SQL = "SELECT id, stored_at FROM dejima_results WHERE id > ? ORDER BY id LIMIT ?"
_BATCH_TIMES_SQL = (
    "SELECT position, applied_at FROM dejima_commits WHERE position > ? ORDER BY position LIMIT ?"
)
_DELETE_RESULTS_SQL = "DELETE FROM dejima_results WHERE id <= ?"
_DELETE_FEED_SQL = """
DELETE FROM dejima_commits WHERE position < :last;
UPDATE dejima_commits SET commits = :entry, results = NULL WHERE position = :last"""
_CLEAR_RESULTS_SQL = (
    "UPDATE dejima_commits SET results = NULL WHERE position BETWEEN ? AND ? AND results NOTNULL"
)


class RowExpiry:
    """The newest expired batch keeps its row without contents, because it may hold the applied position."""

    def __init__(self, connection: apsw.Connection) -> None:
        self.new_result_count = 0
        """Those stored since the last step, which deletes twice as many more so that it keeps up."""
        self._connection = connection
        self._feed_position = self._results_position = 0
        """The batches up to these positions have lost their feed entries and their results."""

    def expire_rows(
        self, now: float, retention: Retention, open_transaction: Callable[[], AbstractContextManager[None]]
    ) -> bool:
        """Take one step, and return whether it has reached its limit. All results must be indexed."""
        max_count, self.new_result_count = MIN_EXPIRY_ROW_COUNT + 2 * self.new_result_count, 0
        execute = self._connection.execute

        def list_expired_keys(sql: str, last_key: int, seconds: int) -> list[int]:
            with closing(execute(sql, (last_key, max_count))) as rows:
                return [key for key, _ in takewhile(lambda row: row[1] < now - seconds, rows)]

        result_ids = list_expired_keys(_RESULT_TIMES_SQL, 0, retention.result_seconds)
        result_positions = list_expired_keys(
            _BATCH_TIMES_SQL, self._results_position, retention.result_seconds
        )
        feed_positions = list_expired_keys(_BATCH_TIMES_SQL, self._feed_position, retention.feed_seconds)
        if not (result_ids or result_positions or feed_positions):
            return False
        with open_transaction():
            if result_ids:
                execute(_DELETE_RESULTS_SQL, (result_ids[-1],))
            if feed_positions:
                execute(_DELETE_FEED_SQL, {"last": feed_positions[-1], "entry": EXPIRED_ENTRY})
            if result_positions:
                execute(_CLEAR_RESULTS_SQL, (result_positions[0], result_positions[-1]))
        self._feed_position = max(feed_positions, default=self._feed_position)
        self._results_position = max(result_positions, default=self._results_position)
        return max_count in map(len, (result_ids, result_positions, feed_positions))
