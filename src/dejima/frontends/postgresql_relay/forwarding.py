"""Passes requests that need nothing from the peer between the sockets, without resuming the session's task.

Those are plain queries outside a block, and blocks of unmanaged statements while no idempotency key is set.
Such a block has no `Transaction`. Anything else that happens to it first creates one, from the same records
that the dispatcher would have made.
"""

import asyncio

from dejima.backends.postgresql.sessions.statements import Kind, SessionStatement
from dejima.engine.refusals import StepError
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.postgresql_relay.channel import MAX_DEFERRAL_SECONDS, Channel
from dejima.frontends.postgresql_relay.commands import Command, Request, has_separator, match_usual_command
from dejima.frontends.postgresql_relay.dispatch import Dispatcher
from dejima.frontends.postgresql_relay.lifecycle import Event
from dejima.frontends.postgresql_relay.prepared import PortalExecution, Prepared
from dejima.frontends.postgresql_relay.state import SessionState
from dejima.frontends.postgresql_relay.transaction import Transaction
from dejima.runtime.service import SessionService
from dejima.sql import wire

MAX_BLOCK_STATEMENT_COUNT = 64
MAX_BLOCK_RESPONSE_BYTES = 8192
"""Together they bound the memory of a block's records."""


class Forwarder:
    def __init__(
        self, service: SessionService, channel: Channel, state: SessionState, dispatcher: Dispatcher
    ) -> None:
        self._service = service
        self._channel = channel
        self._client = channel.client
        self._backend = channel.backend
        self._state = state
        self._dispatcher = dispatcher
        self._block: list[tuple[Command, Prepared, bytes]] | None = None
        """The statements of the open block, with their responses."""
        self._snapshot_position: int | None = None
        self._running: tuple[Command, Prepared] | None = None
        self._begin_timer: asyncio.TimerHandle | None = None

    async def forward_requests(self) -> Request | None:
        """Call this between transactions while the client's buffer is empty. It ends at any other request.

        Return the request that the backend has already received, if any. `finish_command` must follow then.
        """
        self._client.intercept_data, self._backend.on_event = self._forward_request, self._forward_response
        try:
            await self._client.wait_for_data()
        finally:
            self._hand_over()
        return Request([self._running[0]], True) if self._running else None

    def stop(self) -> None:
        """Give an open block its `Transaction` now. The caller may be a lane."""
        if self._client.intercept_data is not None:
            self._hand_over()
            self._client.listener.loop.call_soon(self._client.end_wait)

    async def finish_command(self, command: Command, *, is_alone: bool) -> None:
        """Stand in for `Dispatcher.run_command`, for the request that `forward_requests` has returned."""
        assert self._running is not None
        (_, prepared), self._running = self._running, None
        dispatcher, flush_count = self._dispatcher, self._channel.flush_count
        dispatcher.may_write = prepared.statement.may_write
        if (transaction := dispatcher.transaction) is None:
            return await self._channel.finish_relay()
        if prepared.statement.kind is Kind.COMMIT:
            transaction.lifecycle.advance_block(Event.COMMIT)
            await self._channel.finish_relay()
            return await dispatcher.end_explicitly(transaction, is_chained=False)
        transaction.begin_relay(execution := PortalExecution(command, prepared, prepared.statement, [], []))
        await self._channel.finish_relay()
        self._end_relay(
            transaction,
            execution,
            bytes(self._backend.output) if flush_count == self._channel.flush_count else None,
        )
        if transaction.locks.error is not None:
            raise transaction.locks.error

    def _forward_request(self, data: bytes) -> bool:
        """Return False, without an effect on the session, if `data` is no request that can be forwarded."""
        backend, database = self._backend, self._state.database
        if (
            self._running
            or backend.is_running
            or backend.is_closed
            or backend.output
            or database.is_closed
            or (backend.role and database.role_refusals.get(backend.role))
            or not (self._service.is_current() and self._client.is_writable.is_set())
            or (command := match_usual_command(data)) is None
            or (command.sql and has_separator(command.sql))
        ):
            return False
        try:
            prepared = self._dispatcher.statements.resolve_command(command, database)
        except (SqlError, StepError):
            return False
        statement, block = prepared.statement, self._block
        if not statement.is_ordinary:
            if block is None:
                return self._answer_command(command, statement)
            if statement.kind is not Kind.COMMIT or statement.is_chained:
                return False
        elif not self._dispatcher.needs_no_checks(command, statement):
            return False
        elif block is None:
            if not statement.is_plain_query:
                return False
        elif not (
            statement.is_unmanaged
            and len(block) < MAX_BLOCK_STATEMENT_COUNT
            and database.planner.is_known(statement)
        ):
            return False
        elif not block:
            self._snapshot_position = self._service.get_position()
        if self._begin_timer is not None:
            self._begin_timer.cancel()
            self._begin_timer = None
        self._running, self._channel.is_idle = (command, prepared), False
        self._client.is_busy = self._channel.is_relaying = True
        backend.send_request(command.execution if command.is_simple else data)
        return True

    def _answer_command(self, command: Command, statement: SessionStatement) -> bool:
        """Outside a block, answer a BEGIN or a SET of the key, or return False."""
        state = self._state
        if statement.is_bare and state.key.is_known_empty():
            if state.is_customized or state.views.needs_calls() or not self._dispatcher.defer_begin(command):
                return False
            self._block, self._snapshot_position = [], None
            self._backend.prepare_capture()
            self._begin_timer = self._client.listener.loop.call_later(MAX_DEFERRAL_SECONDS, self._send_begin)
        elif not (statement.assigned_key and self._dispatcher.defer_key(command, statement.assigned_key)):
            return False
        self._send_response()
        return True

    def _send_begin(self) -> None:
        if self._channel.is_idle and self._backend.has_deferred_begin:
            self._backend.send_calls(())

    def _forward_response(self) -> None:
        backend, block = self._backend, self._block
        if self._running is None:
            return self._channel.handle_event()
        if (
            backend.is_running
            or backend.is_closed
            or backend.error
            or backend.cancellation
            or (block is not None and len(backend.output) > MAX_BLOCK_RESPONSE_BYTES)
        ):
            return self._client.end_wait()
        (command, prepared), self._running = self._running, None
        if backend.status == wire.IDLE and block is not None:
            self._block = None
            self._state.key.mark_empty()
        elif block is not None:
            block.append((command, prepared, bytes(backend.output)))
        self._channel.is_relaying, self._channel.is_idle = False, True
        self._send_response()

    def _send_response(self) -> None:
        client = self._client
        client.is_busy, client.remaining_idle_seconds = False, client.idle_timeout_seconds
        client.write_data(self._backend.take_output() + wire.READY_MESSAGES[self._backend.status])

    def _hand_over(self) -> None:
        self._client.intercept_data, self._backend.on_event = None, self._channel.handle_event
        block, self._block = self._block, None
        if block is None:
            return
        self._state.key.mark_empty()
        transaction = self._dispatcher.create_transaction()
        transaction.lifecycle.advance_block(Event.BEGIN)
        transaction.locks.snapshot_position = self._snapshot_position
        transaction.end_request()
        for command, prepared, response in block:
            transaction.begin_relay(
                execution := PortalExecution(command, prepared, prepared.statement, [], [])
            )
            self._end_relay(transaction, execution, response)

    def _end_relay(
        self, transaction: Transaction, execution: PortalExecution, response: bytes | None
    ) -> None:
        portals = self._dispatcher.statements.portals
        if execution.command.is_simple:
            portals.pop(b"", None)
        else:
            portals[b""] = execution.prepared
        execution.command.has_completed = True
        transaction.end_relay(execution, response)
