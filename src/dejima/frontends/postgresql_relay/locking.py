"""Takes the peer's locks for the statements of one transaction."""

import asyncio
import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NoReturn

from dejima.backends.postgresql.sessions.calls import FIND_WAITER_SQL
from dejima.backends.postgresql.sessions.database import SessionDatabase
from dejima.backends.postgresql.sessions.planning import PlannedQuery
from dejima.backends.postgresql.wire_values import OPAQUE_VALUE, ValueDecoder
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError, convert_refusal
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.model.changes import READ, WRITE, LockSet, merge_locks
from dejima.model.spans import is_box, replace_boxes
from dejima.model.transactions import Outcome, Refusal
from dejima.protocol.sequencer.locks import select_missing
from dejima.rules.locks.reads import RowSource
from dejima.runtime.service import IMMEDIATE_GRANT, SessionService
from dejima.sql import wire

DEADLOCK_CHECK_SECONDS = 0.5

_DEADLOCK_MESSAGE = "the transaction waits for a lock of the peer, while another waits for it in the database"
_BLOCKED_MESSAGE = "the transaction wrote a row that another transaction had locked"
_STALE_SNAPSHOT_MESSAGE = (
    "another transaction may have changed the rows while this one waited for their locks"
)
_Lookup = tuple[str, tuple[Any, ...]]


class _MissingLookupError(Exception):
    """Suspends a lock plan, which is not a coroutine, until the result of its query is known."""


class Parameters(dict[Any, Any]):
    """The values that a lock plan may use. The server refuses a statement that lacks one."""

    def __missing__(self, key: Any) -> Any:
        return OPAQUE_VALUE


class TransactionLocks:
    """A session of the protocol. Its coroutines raise `error` once that is set."""

    def __init__(
        self,
        service: SessionService,
        channel: Channel,
        database: SessionDatabase,
        on_abort: Callable[[SqlError], None],
        has_one_time_zone: Callable[[], bool],
    ) -> None:
        self.session_id: int | None = None
        self.snapshot_position: int | None = None
        """Every snapshot of the transaction includes the commits up to this position."""
        self.held: LockSet = {}
        """Until `confirm_locks`, it includes the locks of `request_row_locks` that are not yet granted."""
        self.deferred: LockSet = {}
        """The part of `held` that the next request will carry."""
        self.inherited: LockSet = {}
        """What earlier runs of the transaction held or requested. Taking it first prevents starvation."""
        self.age_seconds = 0.0
        self.timeout_seconds = math.inf
        self.error: SqlError | None = None
        self.is_waiting = self.has_waited = False
        self.is_canceled = False
        """The client has canceled its running request, whose wait for locks must fail."""
        self._refusal: Refusal | None = None
        self._aborts_on_refusal = False
        self.service = service
        self._channel = channel
        self._database = database
        self._planner = database.planner
        self._on_abort = on_abort
        self._has_one_time_zone = has_one_time_zone
        self._has_queried_server = False

    def get_position(self) -> int:
        """Return the applied position. Call this before anything that may take a snapshot."""
        position = self.service.get_position()
        if self.snapshot_position is None:
            self.snapshot_position = position
        return position

    def open_session(self) -> int:
        if self.session_id is None:
            self.session_id = self.service.begin_session(self._handle_reply, self.age_seconds)
        return self.session_id

    def take_session(self) -> int:
        """Return the session, which the caller must commit."""
        assert not (self.is_waiting or self.deferred)
        session_id, self.session_id = self.open_session(), None
        return session_id

    def inherit_locks(self, previous: "TransactionLocks", age_seconds: float) -> None:
        """Continue the run `previous`, which lost a conflict."""
        self.age_seconds, self.inherited, self.has_waited = age_seconds, previous.held, True
        merge_locks(self.inherited, previous.inherited)

    async def try_locks(self, locks: LockSet, read_position: int | None) -> bool:
        """Like `acquire_locks`, but return False instead of waiting."""
        timeout_seconds, self.timeout_seconds = self.timeout_seconds, 0.0
        try:
            await self.acquire_locks(locks, read_position)
        except SqlError as error:
            if self.error is not None or error.sqlstate == errors.QUERY_CANCELED:
                raise
            return False
        finally:
            self.timeout_seconds = timeout_seconds
        return True

    async def request_row_locks(self, locks: LockSet, read_position: int | None, *, waits: bool) -> None:
        """Like `acquire_row_locks`, but leave it to `confirm_locks` to wait for the grant, unless `waits`.

        If all missing locks only announce writes to rows that the transaction holds, do not even send them.
        """
        if self.timeout_seconds < math.inf:
            return await self.acquire_row_locks(locks, read_position)
        locks = self._select_missing(locks)
        if all(mode == WRITE for mode in locks.values()):
            self.deferred |= locks
        elif waits:
            await self.acquire_row_locks(locks, read_position)
        else:
            await self._wait_for_grant()
            self._send_request(locks, read_position, math.inf, has_locked_rows=True)
        merge_locks(self.held, locks)

    def request_deferred_locks(self) -> None:
        """Send the request for `deferred`, unless an earlier one is unanswered."""
        if self.deferred and not self.is_waiting and self.error is None:
            self._send_request({}, None, math.inf, has_locked_rows=True)

    async def confirm_locks(self) -> None:
        """Wait until all of `held` is granted."""
        await self._wait_for_grant()
        if self.deferred:
            self.request_deferred_locks()
            await self._wait_for_grant()

    async def acquire_row_locks(self, locks: LockSet, read_position: int | None) -> None:
        """Like `acquire_locks`, after the statement that needs them has run."""
        await self.acquire_locks(locks, read_position, has_locked_rows=True)

    async def acquire_locks(
        self, locks: LockSet, read_position: int | None, *, has_locked_rows: bool = False
    ) -> None:
        """Wait for `locks`. With `read_position`, fail if a later commit has changed what they cover."""
        if locks := self._select_missing(locks):
            await self._wait_for_grant()
            deferred = self.deferred
            self._send_request(locks, read_position, self.timeout_seconds, has_locked_rows=has_locked_rows)
            inherited, self.inherited = self.inherited, locks
            await self._wait_for_reply()
            if self.is_waiting:
                await self._withdraw_request(deferred)
            await self._wait_for_grant()
            self.inherited = inherited
            merge_locks(self.held, locks)
        if self.error is not None:
            raise self.error

    def _select_missing(self, locks: LockSet) -> LockSet:
        self._planner.add_intention_locks(locks)
        missing = select_missing(locks, self.held)
        return missing if any(missing.values()) else {}

    def _send_request(
        self, locks: LockSet, read_position: int | None, timeout_seconds: float, *, has_locked_rows: bool
    ) -> None:
        if self.deferred and timeout_seconds == math.inf:  # A timeout would lose them.
            merged = self.deferred.copy()
            merge_locks(merged, locks)
            locks, self.deferred, has_locked_rows = merged, {}, True
        self.is_waiting = not self.service.acquire_statement_locks(
            self.open_session(), locks, read_position, self._handle_reply, timeout_seconds
        )
        self._channel.backend.abort_if_blocked = (
            self._abort_if_blocked if has_locked_rows and self.is_waiting else None
        )

    def _abort_if_blocked(self) -> None:
        """Cancel the request, and abort if that refuses it. One that was only in transit is granted first."""
        self._aborts_on_refusal, self._channel.backend.abort_if_blocked = True, None
        self.service.cancel_session_request(self.open_session())

    async def _wait_for_grant(self) -> None:
        """Wait for the answer to the last request, and raise its refusal once.

        A cancellation leaves the request pending, because the rows of earlier statements need its locks.
        """
        if self.is_waiting:
            await self._wait_for_reply()
        if self.is_waiting:
            raise _build_cancellation_error()
        refusal, self._refusal = self._refusal, None
        if self.error is not None:
            raise self.error
        if refusal is not None:
            self.inherited = {}
            raise convert_refusal(refusal)

    async def _withdraw_request(self, deferred: LockSet) -> NoReturn:
        """Cancel the running statement's request, which also carried the `deferred` locks of earlier ones."""
        self.service.cancel_session_request(self.open_session())
        while self.is_waiting:
            await self._channel.wait_for_event()
        if self.error is not None:
            raise self.error
        self._refusal, self.inherited, self.deferred = None, {}, deferred
        raise _build_cancellation_error()

    async def _wait_for_reply(self) -> None:
        """Neither the peer nor the server sees a deadlock that has a wait in each, so look for one here.

        This returns early if `is_canceled` is set.
        """
        loop = asyncio.get_running_loop()
        check_time = loop.time() + DEADLOCK_CHECK_SECONDS
        while self.is_waiting and not self.is_canceled:
            timer = loop.call_at(check_time, self._channel.handle_event)
            await self._channel.wait_for_event()
            timer.cancel()
            if self.is_waiting and loop.time() >= check_time:
                check_time = loop.time() + DEADLOCK_CHECK_SECONDS
                if await self._has_server_waiter() and self.is_waiting:
                    self._on_abort(SqlError(errors.SERIALIZATION_FAILURE, _DEADLOCK_MESSAGE))

    async def _has_server_waiter(self) -> bool:
        """Return whether another backend waits for this one. A failed transaction can run no query."""
        backend = self._channel.backend
        sql = FIND_WAITER_SQL.format(backend.process_id)
        if backend.status == wire.FAILED:
            return await self._channel.run_in_lane(partial(self._database.has_rows, sql))
        self.get_position()
        return bool(await self._channel.run_calls(backend.build_call(sql)))

    async def lock_query(
        self, query: PlannedQuery, parameters: Parameters, expected_locks: LockSet, *, has_one_snapshot: bool
    ) -> None:
        """Take the locks of `query` before it runs."""
        locks, lookup_position = await self.compute_locks(query, parameters)
        merge_locks(locks, expected_locks)
        if self.inherited:
            merge_locks(locks, self.inherited)
            self.inherited = {}
        earlier_position = self.snapshot_position
        await self.acquire_locks(locks, earlier_position if has_one_snapshot else None)
        if has_one_snapshot and earlier_position != self.snapshot_position:  # By the search for a deadlock.
            self._on_abort(error := SqlError(errors.SERIALIZATION_FAILURE, _STALE_SNAPSHOT_MESSAGE))
            raise error
        if lookup_position is not None and not has_one_snapshot and lookup_position != self.get_position():
            await self.acquire_locks(*await self.compute_locks(query, parameters))

    async def compute_locks(self, query: PlannedQuery, parameters: Parameters) -> tuple[LockSet, int | None]:
        """Return the locks of `query`, and the position before the lookups that they depend on, if any."""
        results: dict[_Lookup, list[list[Any]]] = {}
        run_lookup, position = partial(_get_lookup_result, results), None
        source = RowSource(run_lookup, run_query=run_lookup if self._has_one_time_zone() else lambda *_: ())
        while True:
            locks: LockSet = {}
            try:
                query.plan.add_locks(parameters, locks, source)
                return locks, position
            except _MissingLookupError as error:
                position = self.get_position() if position is None else position
                self._has_queried_server = True
                results[error.args[0]] = await self._run_lookup(*error.args[0])

    async def lock_moved_ranges(self) -> None:
        """Call this before a cursor or a portal continues. It evaluates its limits in the current zone."""
        if self._has_queried_server and not self._has_one_time_zone():
            boxes = {key: READ for key, mode in self.held.items() if mode & READ and is_box(key)}
            await self.acquire_locks(replace_boxes(boxes) or {}, self.snapshot_position)

    def release_locks(self) -> None:
        self.deferred, self._channel.backend.abort_if_blocked = {}, None
        if self.session_id is not None:
            session_id, self.session_id, self.is_waiting = self.session_id, None, False
            self.service.close_session(session_id)

    def close(self) -> None:
        """Release the locks, and drop `on_abort`, which forms a reference cycle with the transaction."""
        self.release_locks()
        del self._on_abort

    async def _run_lookup(self, sql: str, key: tuple[Any, ...]) -> list[list[Any]]:
        backend = self._channel.backend
        rows = await self._channel.run_calls(
            *backend.wrap_in_peer_role(
                backend.build_query_call(sql, *map(str, key)), search_path=self._database.search_path
            )
        )
        decoder = ValueDecoder(frozenset(), "utf-8")
        return [decoder.decode_values(row, (), []) for row in rows]

    def _handle_reply(self, outcome: Outcome) -> None:
        """Receive a grant, a lock timeout or an abort."""
        self.is_waiting, self._refusal = False, outcome.error
        self.has_waited |= outcome is not IMMEDIATE_GRANT
        if self.session_id is None:
            return
        self._channel.backend.abort_if_blocked = None
        aborts_on_refusal, self._aborts_on_refusal = self._aborts_on_refusal, False
        if outcome.error is not None and outcome.error.code == "conflict":
            self._on_abort(convert_refusal(outcome.error))
        elif outcome.error is not None and aborts_on_refusal:
            self._on_abort(SqlError(errors.SERIALIZATION_FAILURE, _BLOCKED_MESSAGE))
        else:
            self._channel.handle_event()


def _build_cancellation_error() -> SqlError:
    return SqlError(errors.QUERY_CANCELED, "canceling statement due to user request")


def _get_lookup_result(
    results: dict[_Lookup, list[list[Any]]], sql: str, key: tuple[Any, ...]
) -> Sequence[Sequence[Any]]:
    if (sql, key) not in results:
        raise _MissingLookupError((sql, key))
    return results[sql, key]
