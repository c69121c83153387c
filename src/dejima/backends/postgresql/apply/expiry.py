"""Executes each step of expiry as one statement."""

import math

from dejima.backends.postgresql.catalog.queries import (
    COMMITS_TABLE,
    OWN_SCHEMA,
    RECEIPTS_TABLE,
    RESULTS_TABLE,
)
from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.lock_timeouts import execute_with_lock_timeout
from dejima.config.model import Retention
from dejima.engine.commits.expiry import ExpiryPlanner
from dejima.engine.commits.feed import EXPIRED_ENTRY
from dejima.engine.commits.metadata import RESULT_EXPIRY_TIME

_EXPIRY_SQL = f"""
WITH RECURSIVE expired (position, batch_count) AS (
    SELECT $1::bigint, 0 UNION ALL
    SELECT next.position, batch_count + 1 FROM expired, LATERAL (
        SELECT position, applied_at FROM {COMMITS_TABLE} AS batch WHERE batch.position > expired.position
        ORDER BY position LIMIT 1) AS next
    WHERE applied_at < $2::float8 AND batch_count < $5::int
), last_expired AS (
    SELECT max(position) FROM expired
), deleted AS (
    DELETE FROM {COMMITS_TABLE} WHERE position >= $1 AND position < (TABLE last_expired)
), cleared AS (
    UPDATE {COMMITS_TABLE} SET commits = decode('{EXPIRED_ENTRY.hex()}', 'hex')
    WHERE position > $1 AND position = (TABLE last_expired)
), results AS (
    DELETE FROM {RESULTS_TABLE} WHERE ctid = ANY (ARRAY(SELECT ctid FROM {RESULTS_TABLE}
        WHERE stored_at >= $3::float8 AND stored_at < $4::float8 ORDER BY stored_at LIMIT $5))
    RETURNING stored_at
), receipts AS (
    DELETE FROM {RECEIPTS_TABLE} WHERE ctid = ANY (ARRAY(SELECT ctid FROM {RECEIPTS_TABLE}
        WHERE stored_at < $7::float8 ORDER BY stored_at LIMIT $5))
    RETURNING 1
), recorded AS (
    INSERT INTO {OWN_SCHEMA}.metadata SELECT '{RESULT_EXPIRY_TIME}', $6::bytea WHERE EXISTS (TABLE results)
    ON CONFLICT (name) DO UPDATE SET value = excluded.value
)
SELECT (TABLE last_expired), CASE count(*) WHEN $5 THEN max(stored_at) ELSE $4::float8 END,
    (SELECT count(*) = $5 FROM receipts), set_config('synchronous_commit', 'off', true)
FROM results"""


class RowExpiry(ExpiryPlanner):
    """Each step starts where the last one ended: an old snapshot keeps the deleted rows in the indexes."""

    def __init__(self) -> None:
        super().__init__()
        self._min_position, self._min_stored_time = 0, -math.inf

    def record_results(self, result_count: int, now: float) -> None:
        self.new_result_count += result_count
        self._min_stored_time = min(self._min_stored_time, now)

    def expire_rows(self, connection: Connection, now: float, retention: Retention) -> bool:
        """Take one step, and return whether more rows may be due."""
        step = self.plan_step(now, retention.feed_seconds, retention)
        feed_range = self._min_position, step.feed_cutoff_time
        result_range = self._min_stored_time, step.result_cutoff_time
        call = connection.bind_values(
            _EXPIRY_SQL,
            *feed_range,
            *result_range,
            step.max_row_count,
            step.encode_expiry_time(),
            step.receipt_cutoff_time,
        )
        [(self._min_position, self._min_stored_time, has_receipts, _)] = execute_with_lock_timeout(
            connection, call
        )[0]
        return bool(
            has_receipts or self._min_position > feed_range[0] or self._min_stored_time < result_range[1]
        )
