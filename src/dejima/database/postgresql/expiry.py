"""Deletes old idempotency results and feed entries in bounded steps."""

import math

from dejima.database.feed import FEED_RETENTION_BYTES
from dejima.database.postgresql.connection import Connection
from dejima.database.postgresql.queries import COMMITS_TABLE, RESULTS_TABLE

_INTERVAL_SECONDS = 1.0
_MIN_ROW_COUNT = 64
_EXPIRY_SQL = f"""
WITH first_kept AS (
    SELECT position FROM {COMMITS_TABLE} WHERE position >= $1 AND end_offset > $2 ORDER BY position LIMIT 1
), feed AS (
    DELETE FROM {COMMITS_TABLE} WHERE position >= $1 AND position < (TABLE first_kept)
), results AS (
    DELETE FROM {RESULTS_TABLE} WHERE ctid = ANY (ARRAY(SELECT ctid FROM {RESULTS_TABLE}
        WHERE stored_at >= $3::float8 AND stored_at < $4::float8 ORDER BY stored_at LIMIT $5))
    RETURNING stored_at
)
SELECT coalesce((TABLE first_kept), $1), CASE count(*) WHEN $5 THEN max(stored_at) ELSE $4::float8 END,
    set_config('synchronous_commit', 'off', true)
FROM results"""


class Expiry:
    """Each step starts where the last one ended: an old snapshot keeps the deleted rows in the indexes."""

    def __init__(self, result_retention_seconds: float) -> None:
        self._retention_seconds = result_retention_seconds
        self._last_time = 0.0
        self._new_result_count = 0
        self._min_position, self._min_stored_time = 0, -math.inf

    def record_results(self, result_count: int, now: float) -> None:
        self._new_result_count += result_count
        self._min_stored_time = min(self._min_stored_time, now)

    def expire_rows(self, connection: Connection, end_offset: int, now: float) -> None:
        """If a step is due, delete up to twice as many results as were added, so that expiry keeps up."""
        if abs(now - self._last_time) < _INTERVAL_SECONDS:
            return
        row_count = _MIN_ROW_COUNT + 2 * self._new_result_count
        self._last_time, self._new_result_count = now, 0
        feed_range = self._min_position, end_offset - FEED_RETENTION_BYTES
        [(self._min_position, self._min_stored_time, _)] = connection.fetch_rows(
            _EXPIRY_SQL, *feed_range, self._min_stored_time, now - self._retention_seconds, row_count
        )
