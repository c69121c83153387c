"""Applies commits on the writer's connection, with the position, the change feed and idempotency results."""

import logging
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, takewhile
from typing import TypeVar

from dejima.backends.mysql import own_tables
from dejima.backends.mysql.catalog import AUTO_INCREMENT_DEFAULT, StoredTable
from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.errors import LOCK_ERRORS, RESOURCE_ERRORS, ServerError
from dejima.backends.mysql.installation import connect_writer
from dejima.backends.mysql.own_tables import (
    COMMITS_TABLE,
    RECEIPTS_TABLE,
    RESULTS_TABLE,
    compute_digest,
    format_digest,
    list_metadata_writes,
    list_part_rows,
)
from dejima.backends.mysql.replay import (
    BEGIN_REPLAY_SQL,
    CheckedStatement,
    Replayer,
    ReplayError,
    execute_checked,
    join_bounded,
)
from dejima.backends.mysql.values import format_literal
from dejima.config.model import Retention
from dejima.engine import waiting
from dejima.engine.absent_members import ABSENT_MEMBER_TABLE
from dejima.engine.chunks.encoding import iterate_operations
from dejima.engine.commits.expiry import ExpiryPlanner, ExpiryStep
from dejima.engine.commits.feed import EXPIRED_ENTRY, encode_batch
from dejima.engine.commits.key_filter import KeyFilter
from dejima.engine.commits.metadata import RESULT_EXPIRY_TIME, TIMELINES
from dejima.engine.interface import Commit, Operations
from dejima.errors import DatabaseUnavailableError, LogGapError, StorageError
from dejima.sql.definitions import Table

RETRY_INTERVAL_SECONDS = 0.1
_KEY_COLUMNS = {RESULTS_TABLE: "key_digest", RECEIPTS_TABLE: "key_digest, receipt_part"}

_Result = TypeVar("_Result")

logger = logging.getLogger(__name__)


class HistoryChangedError(DatabaseUnavailableError):
    """The server has lost commits, or has others. Only a start of the peer can recover it."""


def _list_deletions(table: str, keys: Iterable[str]) -> Iterator[str]:
    """Each of `keys` has the literals of `_KEY_COLUMNS`."""
    prefix = f"DELETE FROM {table} WHERE ({_KEY_COLUMNS[table]}) IN"
    return (f"{prefix} (({sql}))" for sql, _ in join_bounded(keys, "), ("))


def _list_inserts(table: str, rows: Iterable[str]) -> Iterator[str]:
    return (f"INSERT INTO {table} VALUES {sql}" for sql, _ in join_bounded(rows, ", "))


class MysqlStore:
    """Implements `RowStore` and `ServerWriter`. Every call leaves the connection without a transaction."""

    is_locked_out = False

    def __init__(self, connection: Connection, tables: Mapping[str, StoredTable]) -> None:
        self.connection, self.url = connection, connection.url
        self.replayer = Replayer(tables)
        self.is_replaying = False
        """The connection may have the settings of `BEGIN_REPLAY_SQL`, which no rollback undoes."""
        self.holds_trial = False
        """The connection has the uncommitted rows of an ended trial, which its session may continue."""
        self.problem = ""
        self.repeats_failures = False
        """False during a recovery, whose caller reports a failure instead of waiting for its end."""
        self._tables = tables
        self._expiry = ExpiryPlanner()
        self._expired_position = 0
        self.key_filter = KeyFilter(self._list_digests)
        self.position, self._timelines = self._run_transaction(self._read_history)

    def _read_history(self) -> tuple[int, bytes]:
        return own_tables.read_position(self.connection), own_tables.read_metadata(self.connection, TIMELINES)

    def _list_digests(self, start: bytes, limit: int) -> list[bytes]:
        condition = f"key_digest >= {format_literal(start)} AND part = 0"
        sql = f"SELECT key_digest FROM {RESULTS_TABLE} WHERE {condition} ORDER BY key_digest LIMIT {limit}"
        return [digest for (digest,) in self._run_transaction(partial(self.connection.fetch_rows, sql))]

    def release_trial(self) -> None:
        """This precedes every use of the connection, except by a trial that continues the held one."""
        if self.holds_trial:
            self.holds_trial = False
            self.connection.send_rollback()

    def _run_transaction(self, call: Callable[[], _Result]) -> _Result:
        self.release_trial()
        try:
            return call()
        finally:
            self.connection.send_rollback()

    def _commit_statements(self, statements: Iterable[CheckedStatement]) -> None:
        self.release_trial()
        try:
            execute_checked(self.connection, statements)
            self.connection.execute("COMMIT")
        except BaseException:
            self.connection.send_rollback()
            raise

    def _commit_writes(self, statements: Iterable[str]) -> None:
        self._commit_statements((sql, None) for sql in statements)

    def check_connection(self, next_position: int | None = None) -> bool:
        """Reconnect if necessary, and return whether the server is usable. Set `problem` if it is not.

        Raise `HistoryChangedError` unless it has `position` or `next_position`, which `position` becomes.
        """
        try:
            try:
                position, timelines = self._run_transaction(self._read_history)
            except DatabaseUnavailableError:
                self.connection, self.is_replaying = connect_writer(self.url), False
                position, timelines = self._run_transaction(self._read_history)
        except StorageError as error:
            self.connection.close()  # No trial may use a server whose history is unknown.
            self._set_problem(f"the database is unreachable: {error}")
            return False
        if timelines != self._timelines or position not in (self.position, next_position):
            self.connection.close()
            raise HistoryChangedError(f"the database has another history: {position=}")
        self.position = position
        return True

    def _set_problem(self, problem: str) -> None:
        if problem and not self.problem:
            logger.warning("database_unavailable", extra={"cause": problem})
        self.problem = problem

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        """A decided commit cannot be refused, so a running peer waits until a failure has ended."""
        while commits or position != self.position:
            try:
                self.is_replaying = True
                self._commit_statements(self._list_apply_statements(commits, position, now))
                break
            except StorageError as error:
                if self.check_connection(position) and self.position == position:
                    break
                self._handle_apply_error(error, position)
        self.position, self.problem = position, ""
        self._expiry.new_result_count += sum(len(commit.results) for commit in commits)

    def _handle_apply_error(self, error: StorageError, position: int) -> None:
        """The server's message may quote a row, so only its number is reported."""
        number = error.number if isinstance(error, ServerError) else None
        cause = f"the server reports error {number}" if number else str(error)
        if number in LOCK_ERRORS:
            cause = "another connection holds a lock"
        elif not self.repeats_failures:
            is_refused = isinstance(error, ReplayError) or number not in (None, *RESOURCE_ERRORS)
            error_type = LogGapError if is_refused else DatabaseUnavailableError
            raise error_type(f"applying commits up to {position=} failed: {cause}") from None
        self._set_problem(f"decided commits cannot be applied: {cause}")
        waiting.sleep(RETRY_INTERVAL_SECONDS)

    def _list_apply_statements(
        self, commits: Sequence[Commit], position: int, now: float
    ) -> Iterator[CheckedStatement]:
        yield BEGIN_REPLAY_SQL, None
        if any(commit.chunks for commit in commits):
            for operations in chain.from_iterable(map(iterate_operations, commits)):
                yield from self.replayer.list_statements(operations)
        else:
            yield from self.replayer.list_statements(
                [each for commit in commits for each in commit.operations]
            )
        time_sql = format_literal(float(now))
        feed_rows = list_part_rows(f"{position}, {time_sql}", encode_batch(commits)[0])
        yield from ((sql, None) for sql in _list_inserts(COMMITS_TABLE, feed_rows))
        results = {compute_digest(key): result for commit in commits for key, result in commit.results}
        replaced_digests = [format_literal(each) for each in results if self.key_filter.may_contain(each)]
        for digest in results:
            self.key_filter.add_digest(digest)
        receipts = {
            f"{format_digest(key)}, {format_literal(part.encode())}": value
            for commit in commits
            for key, part, value in commit.receipt_rows
        }
        for table, old_keys, values in (
            (RESULTS_TABLE, replaced_digests, {format_literal(key): value for key, value in results.items()}),
            (RECEIPTS_TABLE, list(receipts), receipts),
        ):
            rows = (row for key in values for row in list_part_rows(f"{key}, {time_sql}", values[key]))
            yield from (
                (sql, None) for sql in chain(_list_deletions(table, old_keys), _list_inserts(table, rows))
            )

    def apply_migration(self, commit: Commit, position: int, now: float) -> None:
        raise LogGapError(f"the log has a migration at {position=}, which a MySQL member cannot apply")

    def expire_rows(self, now: float, retention: Retention) -> bool:
        try:
            return self._run_transaction(partial(self._expire_step, now, retention))
        except StorageError:  # The next step repeats it, and a lasting failure also stops the applies.
            return True

    def _expire_step(self, now: float, retention: Retention) -> bool:
        step = self._expiry.plan_step(now, retention.feed_seconds, retention)
        cutoff_times = {RESULTS_TABLE: step.result_cutoff_time, RECEIPTS_TABLE: step.receipt_cutoff_time}
        writes, row_counts = list[str](), []
        for table, cutoff_time in cutoff_times.items():
            keys = self.connection.fetch_rows(
                f"SELECT {_KEY_COLUMNS[table]} FROM {table} WHERE stored_at < {cutoff_time!r} AND part = 0 "
                f"ORDER BY stored_at LIMIT {step.max_row_count}"
            )
            writes += _list_deletions(table, (", ".join(map(format_literal, key)) for key in keys))
            row_counts.append(len(keys))
            if keys and table == RESULTS_TABLE:
                writes += list_metadata_writes(RESULT_EXPIRY_TIME, step.encode_expiry_time())
        positions = self._list_expired_batches(step)
        for last in positions[-1:]:
            condition = f"position BETWEEN {self._expired_position} AND {last}"
            writes += [
                f"DELETE FROM {COMMITS_TABLE} WHERE {condition} AND (position < {last} OR part > 0)",
                f"UPDATE {COMMITS_TABLE} SET value = {format_literal(EXPIRED_ENTRY)} WHERE position = {last}",
            ]
        if writes:
            self._commit_writes(writes)
        self._expired_position = max(positions, default=self._expired_position)
        return step.max_row_count in (len(positions), *row_counts)

    def _list_expired_batches(self, step: ExpiryStep) -> list[int]:
        """Usually the first batch is not due, so read that alone first."""
        sql = (
            f"SELECT position, applied_at FROM {COMMITS_TABLE} "
            f"WHERE position > {self._expired_position} AND part = 0 ORDER BY position LIMIT "
        )
        for limit in (1, step.max_row_count):
            rows = self.connection.fetch_rows(f"{sql}{limit}")
            if not (due := list(takewhile(lambda row: row[1] < step.feed_cutoff_time, rows))):
                break
        return [position for position, _ in due]

    def sync_commits(self) -> None:
        """Each commit is durable."""

    def get_applied_position(self) -> int:
        return self.position

    def get_applied_time(self) -> float:
        sql = f"SELECT applied_at FROM {COMMITS_TABLE} ORDER BY position DESC LIMIT 1"
        rows = self._run_transaction(partial(self.connection.fetch_rows, sql))
        return rows[0][0] if rows else 0.0

    def get_result(self, idempotency_key: str) -> bytes | None:
        return self.read_results([idempotency_key])[0]

    def read_results(self, idempotency_keys: Sequence[str]) -> list[bytes | None]:
        digests, results = list(map(compute_digest, idempotency_keys)), dict[bytes, bytes]()
        candidates = filter(self.key_filter.may_contain, digests)
        for items, _ in join_bounded(map(format_literal, candidates), ", "):
            sql = f"SELECT key_digest, value FROM {RESULTS_TABLE} WHERE key_digest IN ({items})"
            rows = self._run_transaction(partial(self.connection.fetch_rows, f"{sql} ORDER BY 1, part"))
            results.update(own_tables.join_parts(rows))
        return list(map(results.get, digests))

    def get_metadata(self, name: str) -> bytes:
        return self._run_transaction(partial(own_tables.read_metadata, self.connection, name))

    def set_metadata(self, name: str, value: bytes) -> None:
        self._commit_writes(list_metadata_writes(name, value))
        if name == TIMELINES:
            self._timelines = value

    def store_absent_members(self, reasons: Mapping[str, str]) -> bool:
        """See `Database.store_absent_members`."""
        sql = f"SELECT name, reason FROM {ABSENT_MEMBER_TABLE}"
        if dict(self._run_transaction(partial(self.connection.fetch_rows, sql))) == reasons:
            return False
        rows = (
            f"({format_literal(name)}, {format_literal(str(reason))})" for name, reason in reasons.items()
        )
        self._commit_writes([f"DELETE FROM {ABSENT_MEMBER_TABLE}", *_list_inserts(ABSENT_MEMBER_TABLE, rows)])
        return True

    def list_tables(self) -> list[Table]:
        return [table.definition for table in self._tables.values()]

    def reserve_keys(self, operations: Operations) -> None:
        """An insertion advances AUTO_INCREMENT even if it is rolled back."""
        insertions = []
        for name, table in self._tables.items():
            for index, column in enumerate(table.definition.columns):
                if column.default_sql == AUTO_INCREMENT_DEFAULT:
                    rows = {
                        int(new[index]): new
                        for table_name, _, new in operations
                        if table_name == name and new
                    }
                    insertions += [(name, None, rows[max(rows)])] if rows else []
        self.is_replaying = True
        statements = chain([(BEGIN_REPLAY_SQL, None)], self.replayer.list_statements(insertions, "REPLACE"))
        with suppress(ServerError):  # A key that is generated again waits for the lock of the earlier one.
            self._run_transaction(partial(execute_checked, self.connection, statements))

    def get_send_time(self) -> float:
        return self.connection.send_time

    def report_silent_server(self) -> None:
        self._set_problem("the database server does not reply")

    def end_lock_holder(self) -> None:
        """Only a standby could hold the lock, and a MySQL member has none."""

    def close(self) -> None:
        self.connection.close()
