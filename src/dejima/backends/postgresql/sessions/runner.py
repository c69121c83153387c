"""Runs the peer's own work in the open transaction of a session: putbacks, view queries and the commit.

The calls wait through `dejima.engine.waiting`, so they must run in a lane. The session is idle meanwhile.
"""

import asyncio
import logging
import operator
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import takewhile
from typing import Any

from msgspec import json

from dejima.backends.postgresql.apply.prepared import BLOCKING_LOCK_SQL, INSERT_MARKER_SQL
from dejima.backends.postgresql.apply.replay import Replayer
from dejima.backends.postgresql.apply.store import Statement
from dejima.backends.postgresql.connection import Command, RowCollector
from dejima.backends.postgresql.errors import ServerError, describe_cause, translate_error
from dejima.backends.postgresql.schema.triggers import REPLAY_FLAG, REPLAY_SETTINGS
from dejima.backends.postgresql.sessions.calls import COMMIT, RELEASE, ROLLBACK, ROLLBACK_TO, SAVEPOINT
from dejima.backends.postgresql.sessions.connection import SessionConnection
from dejima.backends.postgresql.sessions.guard import build_unsupported_error
from dejima.backends.postgresql.sessions.views import SharedTables
from dejima.backends.postgresql.statements import Query
from dejima.backends.postgresql.trials.audit import Auditor
from dejima.backends.postgresql.trials.origin import SET_ORIGIN_SQL
from dejima.backends.postgresql.trials.state import QueryResult, TrialState
from dejima.backends.postgresql.values import encode_parameters, get_decoder
from dejima.engine import waiting
from dejima.engine.backend import Operation
from dejima.engine.refusals import StepError
from dejima.errors import DatabaseUnavailableError, StorageError
from dejima.model.transactions import Status
from dejima.sql import wire
from dejima.sql.text import quote_text

COMMIT_TIMEOUT_SECONDS = 20.0
"""COMMIT copies the rows of held cursors, and all later commits of the peer wait for it."""

PREPARE_REFUSED = "prepare_refused"
"""The refusal code of a transaction that the server cannot prepare. The detail is the remedy."""

_PREPARE_REMEDIES = {
    "0A000": "use notifications, held cursors, temporary tables and shared tables only in other transactions",
    "55000": "set max_prepared_transactions to max_connections and restart the server",
}
_SERIALIZATION_FAILURE = b"40001"
_SET_SQL = b"""SELECT key, previous, pg_catalog.set_config(key, value, true)
FROM pg_catalog.json_each_text($1), pg_catalog.current_setting(key, true) AS previous
WHERE previous IS DISTINCT FROM value"""
_USE_UTF8 = wire.build_call(b"SET LOCAL client_encoding = UTF8")

logger = logging.getLogger(__name__)


def run_calls(connection: SessionConnection, calls: Sequence[bytes]) -> list[wire.RawRow]:
    """Return the rows of `calls`, or raise `ServerError` or `DatabaseUnavailableError`."""
    on_event = connection.on_event

    def register(resume: Callable[[None], object]) -> None:
        connection.on_event = lambda: resume(None)

    connection.send_calls(calls)
    while connection.is_running or connection.cancellation is not None:
        waiting.wait_for_callback(register)
    connection.on_event = on_event
    # A FATAL error can follow ReadyForQuery in one read, before the end of file closes the connection.
    if connection.is_closed or (connection.error is not None and connection.error.get(b"V") != b"ERROR"):
        raise DatabaseUnavailableError("the session's backend has ended")
    if connection.error is not None and connection.error[b"C"] == _SERIALIZATION_FAILURE:
        raise DatabaseUnavailableError("the session's snapshot is outdated")
    if connection.error is not None:
        raise ServerError(_ErrorFields(connection.error), was_queued=False)
    return connection.rows


class _ErrorFields(dict[bytes, bytes]):
    def error_field(self, code: int) -> bytes | None:
        return self.get(bytes([code]))


def _build_settings_call(settings: dict[str, str]) -> bytes:
    """The call returns the name and the previous value of each setting that it changes."""
    return wire.build_call(_SET_SQL, [json.encode(settings)])


def _use_settings(
    connection: SessionConnection, settings: dict[str, str], first_calls: Sequence[bytes]
) -> bytes:
    """Run `first_calls`, switch to `settings` and UTF-8, and return the call that switches back."""
    encoding = connection.parameters[b"client_encoding"].decode()
    rows = run_calls(connection, [*first_calls, _USE_UTF8, _build_settings_call(settings)])
    previous = {(name or b"").decode(): (value or b"").decode() for name, value, _ in reversed(rows)}
    return _build_settings_call(previous | {"client_encoding": encoding})


def commit_statements(
    connection: SessionConnection, statements: Sequence[Statement], settings: dict[str, str]
) -> bool:
    """Run `statements` as the apply would, and commit. If this returns False, they may not have committed."""
    timer = asyncio.get_running_loop().call_later(COMMIT_TIMEOUT_SECONDS, connection.cancel_request)
    durability = {"synchronous_commit": settings["synchronous_commit"], REPLAY_FLAG: "off"}
    try:
        restore_call = _use_settings(connection, settings | REPLAY_SETTINGS, [])
        calls = [wire.build_call(sql.encode(), arguments) for sql, arguments in statements]
        run_calls(connection, [*calls, restore_call, _build_settings_call(durability), COMMIT])
    except StorageError as error:
        logger.warning("session_commit_failed", extra={"cause": describe_cause(error)})
        timer.cancel()
        with suppress(StorageError):
            run_calls(connection, [ROLLBACK])
        return False
    timer.cancel()
    return True


def prepare_statements(
    connection: SessionConnection,
    statements: Sequence[Statement],
    settings: dict[str, str],
    transaction_id: str,
) -> None:
    """Run `statements` as the apply would, and prepare the transaction, or raise `StepError`.

    Only the role that prepares a transaction can commit it, so that is the peer's.
    """
    own_settings = {"role": "none", "synchronous_commit": settings["synchronous_commit"], REPLAY_FLAG: "off"}
    calls = [wire.build_call(sql.encode(), arguments) for sql, arguments in statements]
    marker_call = wire.build_call(
        f"{INSERT_MARKER_SQL}, ({BLOCKING_LOCK_SQL})".encode(), [transaction_id.encode()]
    )
    try:
        restore_call = _use_settings(connection, settings | REPLAY_SETTINGS, [])
        identifier, locked_table = run_calls(connection, [*calls, marker_call])[-1]
        if locked_table:
            cause = f"its lock on {locked_table.decode(errors='replace')} would block a restart of the peer"
            raise StepError(PREPARE_REFUSED, cause, "omit LOCK and TRUNCATE", status=Status.INVALID)
        prepare_call = wire.build_call(
            b"PREPARE TRANSACTION %b" % quote_text((identifier or b"").decode()).encode()
        )
        run_calls(connection, [restore_call, _build_settings_call(own_settings), prepare_call])
    except DatabaseUnavailableError as error:
        raise StepError("conflict", str(error), status=Status.OVERLOADED) from None
    except ServerError as error:
        if error.sqlstate in _PREPARE_REMEDIES:
            raise StepError(
                PREPARE_REFUSED,
                error.primary_message,
                _PREPARE_REMEDIES[error.sqlstate],
                status=Status.INVALID,
            ) from None
        raise translate_error(error, is_client_sql=False) from None
    connection.has_prepared = True


class SessionRunner(TrialState):
    """Brings the server to the state after `operations` before each query."""

    def __init__(
        self,
        connection: SessionConnection,
        executed: list[Operation],
        auditor: Auditor,
        replayer: Replayer,
        shared_tables: SharedTables,
    ) -> None:
        """The transaction has `executed` these operations. No savepoint precedes them."""
        super().__init__([], [], connection.capture.max_changed_rows)
        self._connection = connection
        self._auditor = auditor
        self._replayer = replayer
        self._shared_tables = shared_tables
        self._saved_operations = [executed]
        """What the server holds at each of its savepoints."""
        self._sent_count: int | None = len(executed)
        """The number of `operations` that the server holds, or None if it must first roll back."""
        self._keeps_changes = False

    @contextmanager
    def use_settings(self, settings: dict[str, str], *, keeps_changes: bool) -> Iterator[None]:
        """Run queries under the peer's `settings`. Unless `keeps_changes`, undo their writes afterwards."""
        restore_call = _use_settings(self._connection, settings, [SAVEPOINT])
        self._keeps_changes = keeps_changes
        try:
            run_calls(self._connection, [_build_savepoint_call(b"SAVEPOINT", 0)])
            yield
            if keeps_changes and self._sent_count != len(self.operations):
                run_calls(self._connection, self._list_state_calls())
        except BaseException:
            keeps_changes = False
            raise
        finally:
            run_calls(self._connection, [RELEASE, restore_call] if keeps_changes else [ROLLBACK_TO, RELEASE])

    def execute_query(
        self, query: Query, parameters: Any, collect_rows: RowCollector | None = None
    ) -> QueryResult:
        connection = self._connection
        type_oids, arguments = encode_parameters(query.keys, parameters)
        if self._sent_count != len(self.operations):
            run_calls(connection, self._list_state_calls())
        calls, self._sent_count = [], None
        if len(self._saved_operations[-1]) < max(self.savepoints, default=0):
            calls.append(_build_savepoint_call(b"SAVEPOINT", len(self._saved_operations)))
            self._saved_operations.append(self.operations.copy())
        if names := self._shared_tables.find_names(query.sql):
            calls.append(connection.build_call(self._shared_tables.build_view_sql(names, ())))
        if self.origin_setting is not None:
            calls.append(wire.build_call(SET_ORIGIN_SQL.encode(), [self.origin_setting]))
        calls.append(wire.build_call(query.sql.encode(), arguments, type_oids, describes=True))
        if scope := self._auditor.find_scope(query.sql):
            self._auditor.lock_tables(scope.reachable_tables)
        try:
            raw_rows = run_calls(connection, calls)
        except DatabaseUnavailableError as error:
            raise StepError("conflict", str(error), status=Status.OVERLOADED) from None
        finally:
            view_writes = connection.capture.move_operations(self.operations)
        self._sent_count = len(self.operations)
        columns = wire.parse_description(connection.descriptions[0]) if connection.descriptions else []
        decoders = [get_decoder(type_oid) for _, _, type_oid in columns]
        rows = [
            tuple(None if text is None else decode(text) for decode, text in zip(decoders, row, strict=True))
            for row in raw_rows
        ]
        return Command(b"", [], [], []), rows, len(rows), view_writes

    def truncate_operations(self, operation_count: int) -> None:
        del self.operations[operation_count:]
        if self._sent_count is not None and operation_count < self._sent_count:
            self._sent_count = None

    @contextmanager
    def hold_transaction(self) -> Iterator[None]:
        try:
            yield
        except Exception:
            self._sent_count = None
            raise

    def _list_state_calls(self) -> list[bytes]:
        """Return the calls after which the server holds `operations`. Inverses undo what no savepoint can."""
        operations, saved, calls, inverses = self.operations, self._saved_operations, [], []
        sent_count, self._sent_count = self._sent_count, None
        if sent_count is None or sent_count > len(operations):
            while len(saved) > 1 and saved[-1] != operations[: len(saved[-1])]:
                saved.pop()
            calls.append(_build_savepoint_call(b"ROLLBACK TO", len(saved) - 1))
            sent_count = sum(takewhile(bool, map(operator.eq, saved[-1], operations)))
            inverses = [(table, new, old) for table, old, new in reversed(saved[-1][sent_count:])]
        if missing := inverses + operations[sent_count:]:
            if self._keeps_changes:
                raise build_unsupported_error("this write to a shared table needs the HTTP API")
            calls.append(_build_settings_call(REPLAY_SETTINGS))
            calls += [
                wire.build_call(sql.encode(), [rows]) for sql, rows in self._replayer.list_statements(missing)
            ]
            calls.append(_build_settings_call({"session_replication_role": "origin", REPLAY_FLAG: "off"}))
        return calls


def _build_savepoint_call(command: bytes, index: int) -> bytes:
    return wire.build_call(b"%b dejima_internal_%d" % (command, index))
