"""Serves one authenticated client: its requests, their errors, and reruns of one-shot transactions."""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Self

from msgspec import Struct

from dejima.backends.postgresql.connection import BACKEND_PID_SQL
from dejima.backends.postgresql.errors import STORED_KEY_MESSAGE
from dejima.backends.postgresql.sessions import calls, guard
from dejima.backends.postgresql.sessions.database import SessionDatabase
from dejima.backends.postgresql.sessions.roles import RoleLoginError
from dejima.engine.refusals import StepError
from dejima.frontends.context import RelayContext
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.connection import SqlConnection
from dejima.frontends.pgwire.errors import FatalError, SqlError, convert_refusal
from dejima.frontends.postgresql_relay.channel import (
    MAX_DEFERRAL_SECONDS,
    BackendLostError,
    Channel,
    RelayedError,
)
from dejima.frontends.postgresql_relay.commands import (
    MAX_INLINE_SQL_BYTES,
    Command,
    Request,
    has_separator,
    read_request,
    split_query,
    take_usual_request,
    transcode_statement,
)
from dejima.frontends.postgresql_relay.dispatch import Dispatcher, wait_for_database
from dejima.frontends.postgresql_relay.forwarding import Forwarder
from dejima.frontends.postgresql_relay.idempotency import RepeatedKeyError, get_responses, is_transcript
from dejima.frontends.postgresql_relay.state import SessionState, is_neutral_setting
from dejima.frontends.postgresql_relay.transaction import Transaction
from dejima.frontends.tokens import WRITE_ACCESS
from dejima.model.transactions import Refusal, Status
from dejima.sql import wire
from dejima.sql.scram import Credentials

RETRY_TIMEOUT_SECONDS = 30.0
"""For this long, the peer repeats a transaction that loses conflicts before the client has seen a result."""

_SHOW_ROLE = wire.build_call(b"SHOW role")
_ENDING_PATTERN = re.compile(
    rb"(?:^|[;/\r\n])[ \t\f\v]*+(?:abort|commit|end|release|rollback)\b", re.IGNORECASE
)


class _RestartPoint(Struct, gc=False):
    """Where, in the running request, the open transaction began."""

    command_index: int
    output_size: int
    flush_count: int
    conflict_time: float = 0.0
    """When its first run lost a conflict."""
    has_tried_trial: bool = False
    """It has run again because its key may have been used by a trial."""
    duplicate_details: set[str] = set()
    """Those of the unique violations after which it has run again."""


def _may_follow_first_run(error: SqlError) -> bool:
    """Return whether an earlier commit of the same transaction and key can have caused `error`."""
    return isinstance(error, RelayedError) or "code=idempotency_key_reused" in error.detail


class RelaySession:
    def __init__(self, context: RelayContext, client: SqlConnection, database: SessionDatabase) -> None:
        self._service = context.service
        self._client = client
        self._backend = database.create_connection()
        self._backend.abort_transaction = self._abort_transaction
        self._backend.expire_rules = self._expire_rules
        self._channel = Channel(client, self._backend)
        self._channel.confirm_epoch = context.queries.confirm_epoch
        self._state = SessionState(context.service, self._channel, database)
        self._dispatcher = Dispatcher(context, self._channel, self._state)
        self._forwarder = Forwarder(context.service, self._channel, self._state, self._dispatcher)
        self._last_stored_key_text = ""
        """Of the last error that began with `STORED_KEY_MESSAGE`."""

    @classmethod
    async def create_session(cls, context: RelayContext, client: SqlConnection) -> Self:
        return cls(context, client, await wait_for_database(context.service))

    async def start(self, settings: dict[str, str], credentials: Credentials | None) -> tuple[bytes, int]:
        """Open the backend. Return its ParameterStatus messages and its process id, or raise `SqlError`."""
        database = self._state.database
        try:
            if credentials is not None:
                settings = await self._authenticate_role(credentials, settings) | settings
            for name, value in settings.items():
                guard.check_setting(name, value)
            self._state.setting_names = {
                name for name in settings if not is_neutral_setting(name, settings[name])
            }
            key = settings.pop(guard.IDEMPOTENCY_KEY, "")
            settings = database.build_settings(settings, is_read_only=self._client.access != WRITE_ACCESS)
            await self._open_backend(settings)
            if await self._channel.run_calls(database.server_check_call):
                raise ConnectionError("it has restarted, and the peer has yet to recover")
            if credentials and await self._channel.run_calls(_SHOW_ROLE) == [[b"none"]]:
                raise ConnectionError("this minor version of the server ignores the start-up parameter role")
            if key:  # As a start-up parameter, it would return with each RESET.
                await self._channel.run_calls(self._backend.build_setting_call(guard.IDEMPOTENCY_KEY, key))
                await self._state.key.fetch_value()
        except RoleLoginError as error:
            raise FatalError(error.sqlstate, str(error)) from None
        except StepError as error:
            raise self._convert_error(error) from None
        except (BackendLostError, OSError) as error:
            if self._backend.error is not None:
                raise RelayedError(self._backend.error) from None
            raise FatalError(errors.CANNOT_CONNECT_NOW, f"cannot connect to the database: {error}") from None
        return self._backend.take_output(), self._backend.process_id

    async def _open_backend(self, settings: dict[str, str]) -> None:
        """A client's role must be a start-up parameter, or RESET ROLE in any code would select the peer's."""
        backend, pooled_settings = self._backend, self._state.pooled_settings
        if backend.role:
            settings = settings | {"role": backend.role}
        elif backend.is_pooled:
            pooled_settings.values, settings = settings, {}
        await backend.start_login(settings)
        try:
            await self._channel.wait_until_ready()
        except BackendLostError:
            if backend.role and b"unsupported startup parameter" in (backend.error or {}).get(b"M", b""):
                message = "the peer's pooler prevents logins of database roles; use a token"
                raise FatalError(errors.INVALID_AUTHORIZATION, message) from None
            raise
        if backend.is_pooled:
            [[process_id]] = await self._channel.run_calls(backend.build_call(BACKEND_PID_SQL))
            backend.process_id = int(process_id or 0)
            await pooled_settings.apply_values(pooled_settings.values)

    async def _authenticate_role(
        self, credentials: Credentials, client_settings: dict[str, str]
    ) -> dict[str, str]:
        """Return the role's default settings. The server's privileges limit what the client may do."""
        self._backend.role, settings = await self._state.database.verify_credentials(
            credentials, client_settings
        )
        self._state.key.prefix = f"{self._backend.role}\0"
        self._client.authenticate(b"", WRITE_ACCESS)
        return settings

    async def serve_queries(self) -> None:
        channel, backend, dispatcher, is_skipping = self._channel, self._backend, self._dispatcher, False
        channel.is_idle, client, loop = True, self._client, self._client.listener.loop
        timer: asyncio.TimerHandle | None = None
        may_forward = False
        try:
            while True:
                request, run_command = None, dispatcher.run_command
                if client.buffer:
                    pass
                elif dispatcher.transaction is not None or not may_forward:
                    await client.wait_for_data()
                elif request := await self._forwarder.forward_requests():
                    run_command = self._forwarder.finish_command
                if not (request or is_skipping):
                    request = take_usual_request(client.buffer)
                if not (request or (request := await read_request(client, is_skipping=is_skipping))):
                    return
                channel.is_idle, channel.request = False, request
                if timer is not None:
                    timer.cancel()
                    timer = None
                if (backend.is_running or backend.is_closed) and not channel.is_relaying:
                    await channel.wait_until_ready()
                is_skipping = not await self._run_request(request, run_command) and not request.is_complete
                may_forward = request.is_complete and channel.confirm_epoch is None
                if dispatcher.sequence_logger.pending_names and dispatcher.transaction is None:
                    await dispatcher.sequence_logger.log_sequences()
                transaction, channel.is_idle = dispatcher.transaction, True
                if request.is_complete:
                    backend.output += wire.READY_MESSAGES[
                        wire.IDLE if transaction is None else backend.status
                    ]
                if transaction is not None:
                    transaction.end_request()
                    if backend.has_deferred_begin or transaction.locks.deferred:
                        timer = loop.call_later(MAX_DEFERRAL_SECONDS, self._send_deferred_work, transaction)
                await channel.flush_output()
                if backend.output or backend.is_closed:
                    channel.handle_event()
        except BackendLostError:
            transaction = dispatcher.transaction
            if transaction is None or not (
                transaction.lifecycle.is_implicit() or transaction.lifecycle.is_committing()
            ):
                self._client.write_data(backend.take_output())
            channel.close_client()

    def cancel_statement(self) -> None:
        """Cancel a running statement or a wait for the peer's locks. A commit cannot be canceled."""
        transaction = self._dispatcher.transaction
        if self._channel.is_relaying:
            self._backend.cancel_request()
        elif transaction is not None and transaction.locks.is_waiting and not self._channel.is_idle:
            transaction.locks.is_canceled = True
            self._channel.handle_event()

    def close(self) -> None:
        if self._dispatcher.committer.defer_until_outcome(self.close):
            return
        if self._dispatcher.transaction is not None:
            self._dispatcher.transaction.locks.release_locks()
        self._state.database.close_connection(self._backend)

    def _send_deferred_work(self, transaction: Transaction) -> None:
        transaction.locks.request_deferred_locks()
        if self._backend.has_deferred_begin:
            self._backend.send_calls(())

    def _abort_transaction(self, message: str) -> bool:
        """Give the open transaction SQLSTATE 40001. Return False if that cannot release its server locks."""
        self._forwarder.stop()
        transaction = self._dispatcher.transaction
        if transaction is None:
            return False
        if is_first := transaction.locks.error is None:
            transaction.abort(self._convert_error(StepError("conflict", message, status=Status.OVERLOADED)))
        return is_first or not self._channel.is_relaying

    def _expire_rules(self) -> None:
        """Release whatever could block a migration or depends on the old schema."""
        self._forwarder.stop()
        views = self._state.views
        views.expire_names()
        if self._dispatcher.transaction is not None:
            self._abort_transaction("the peer's rules or schema changed")
        elif views.needs_calls() and self._channel.is_idle and not self._backend.is_running:
            self._backend.send_calls(views.list_calls(set()))

    async def _run_request(self, request: Request, run_command: Callable[..., Awaitable[None]]) -> bool:
        """Run commands until one fails, and return whether none did."""
        commands, index, backend, dispatcher = request.commands, 0, self._backend, self._dispatcher
        if backend.role and (refusal := self._state.database.role_refusals.get(backend.role)):
            raise FatalError(errors.INVALID_AUTHORIZATION, refusal)
        point = script = None
        if commands and commands[-1].is_simple and (script := commands[-1].sql) and has_separator(script):
            split = partial(split_query, commands[-1], backend.codec)
            try:
                commands[-1:] = (
                    await asyncio.to_thread(split) if len(script) > MAX_INLINE_SQL_BYTES else split()
                )
            except SqlError as limit_error:
                await self._report_error(limit_error, commands[-1])
                return False
        last_index = len(commands) - 1
        while last_index > 0 and commands[last_index].portal_name is None and not script:
            last_index -= 1
        while True:
            try:
                if script and len(commands) > 1 and point is None:
                    dispatcher.may_write = True  # A syntax error then clears the idempotency key.
                    await self._check_syntax(script, commands)
                while index < len(commands):
                    if dispatcher.transaction is None:
                        has_tried_trial = point is not None and point.has_tried_trial
                        point = _RestartPoint(
                            index, len(backend.output), self._channel.flush_count, 0.0, has_tried_trial
                        )
                    if (command := commands[index]).script_codec:
                        transcode_statement(command, backend.codec)
                    await run_command(command, is_alone=index >= last_index and request.is_complete)
                    index += 1
                transaction = dispatcher.transaction
                if transaction is not None and transaction.lifecycle.is_implicit() and request.is_complete:
                    await dispatcher.commit_implicitly(transaction)
                return True
            except FatalError:
                raise
            except (SqlError, StepError) as cause:
                error = self._convert_error(cause)
            if point is not None and point.flush_count != self._channel.flush_count:
                point = None
            if point is not None and await self._restart_as_trial(error, point):
                index = point.command_index
                continue
            if point is not None or (
                dispatcher.transaction and dispatcher.transaction.lifecycle.is_implicit()
            ):
                error = await self._explain_error(error)
            error = self._convert_repeated_key_error(error)
            is_key_generated = await self._skip_duplicate_key(
                error, point.duplicate_details if point else set()
            )
            if point is not None:
                if await self._restart_transaction(error, point, is_key_generated=is_key_generated):
                    index = point.command_index
                    continue
                if (
                    script
                    and dispatcher.transaction is not None
                    and await self._is_script_error(error, script)
                ):
                    backend.discard_output(point.output_size)
                    await dispatcher.roll_back()
            await self._report_error(error, commands[index] if index < len(commands) else None)
            return False

    async def _check_syntax(self, script: bytes, commands: list[Command]) -> None:
        """The server parses a whole Query first, so a syntax error prevents an earlier COMMIT too."""
        if not any(_ENDING_PATTERN.search(each.sql or b"") for each in commands[:-1]):
            return
        has_savepoint = self._backend.status == wire.IN_TRANSACTION
        if error := await self._find_syntax_error(script, [calls.SAVEPOINT] if has_savepoint else []):
            raise error
        if has_savepoint:
            await self._channel.run_calls(calls.ROLLBACK_TO, calls.RELEASE)

    async def _is_script_error(self, error: SqlError, script: bytes) -> bool:
        """Return whether `error` is a syntax error of `script` itself, and not of code that it ran."""
        is_syntax_error = isinstance(error, RelayedError) and error.is_syntax_error()
        return is_syntax_error and await self._find_syntax_error(script, []) is not None

    async def _find_syntax_error(self, script: bytes, first_calls: list[bytes]) -> RelayedError | None:
        """The server checks the syntax even in a failed transaction. Any other error fails an open one."""
        try:
            await self._channel.run_calls(*first_calls, wire.build_message(b"P", b"\0%b\0\0\0" % script))
        except RelayedError as error:
            return error if error.is_syntax_error() else None
        return None

    async def _explain_error(self, error: SqlError) -> SqlError:
        """A repeated transaction may fail because its first run committed. Return the error to act on."""
        transaction = self._dispatcher.transaction
        if not (transaction and transaction.key and _may_follow_first_run(error)):
            return error
        outcome = await self._service.get_outcome(transaction.key)
        if not isinstance(error, RelayedError):
            is_same = outcome is not None and transaction.transcript.has_same_requests(outcome.results)
            return RepeatedKeyError(outcome.results) if outcome and is_same else error
        if outcome is not None and outcome.status is Status.PENDING:
            return errors.create_pending_error(outcome)
        if (
            outcome is None
            or outcome.status is not Status.COMMITTED
            or transaction.transcript.is_repetition()
        ):
            return error
        if transaction.lifecycle.is_implicit() or get_responses(outcome.results) is not None:
            return RepeatedKeyError(outcome.results)
        return error

    async def _restart_as_trial(self, error: SqlError, point: _RestartPoint) -> bool:
        """If `HotRowWriter` may have used the key during this run, prepare one rerun and return True."""
        transaction = self._dispatcher.transaction
        if (
            transaction is None
            or not (transaction.key and transaction.lifecycle.is_implicit())
            or point.has_tried_trial
        ):
            return False
        if not _may_follow_first_run(error):
            return False
        outcome = await self._service.get_outcome(transaction.key)
        if (
            outcome is None
            or outcome.error
            or is_transcript(outcome.results)
            or not transaction.is_repeatable()
        ):
            return False
        point.has_tried_trial = True
        await self._dispatcher.roll_back(keeps_key=True)
        self._backend.discard_output(point.output_size)
        return True

    def _format_error(self, error: SqlError) -> str:
        if not isinstance(error, RelayedError):
            return str(error)
        text = b": ".join(error.fields.get(field, b"") for field in (b"M", b"D"))
        return text.decode(self._backend.codec, "replace")

    def _convert_repeated_key_error(self, error: SqlError) -> SqlError:
        """A sequence reaches one stored key twice only if it was set back, so another retry cannot help."""
        if (text := self._format_error(error)).startswith(STORED_KEY_MESSAGE):
            if text == self._last_stored_key_text:
                message = "a sequence was set back to stored keys; set it past them"
                return convert_refusal(
                    Refusal(Status.REJECTED, "unique_violation", message, self._service.name, text)
                )
            self._last_stored_key_text = text
        return error

    async def _skip_duplicate_key(self, error: SqlError, tried_details: set[str]) -> bool:
        """Return whether `error` may be due to a sequence that has reached another member's keys."""
        database = self._state.database
        if not isinstance(error, RelayedError) or database.is_closed:
            return False
        detail = self._format_error(error)
        if error.sqlstate != "23505" and not detail.startswith(STORED_KEY_MESSAGE):
            return False
        return await self._channel.run_in_lane(partial(database.skip_duplicate_key, detail, tried_details))

    async def _restart_transaction(
        self, error: SqlError, point: _RestartPoint, *, is_key_generated: bool
    ) -> bool:
        """If a rerun from `point` can hide `error` from the client, prepare it and return True."""
        dispatcher, previous = self._dispatcher, self._dispatcher.transaction
        has_responses = isinstance(error, RepeatedKeyError) and get_responses(error.results) is not None
        if previous is None or not (error.is_conflict() or has_responses or is_key_generated):
            return False
        point.conflict_time = point.conflict_time or time.monotonic()
        age_seconds = time.monotonic() - point.conflict_time
        if age_seconds > RETRY_TIMEOUT_SECONDS or not previous.is_repeatable():
            return False
        await dispatcher.roll_back(keeps_key=True)
        await dispatcher.adopt_rules()
        self._backend.discard_output(point.output_size)
        transaction = dispatcher.begin_transaction()
        if isinstance(error, RepeatedKeyError):
            transaction.repeat_responses(error.results)
        else:
            transaction.locks.inherit_locks(previous.locks, age_seconds)
        return True

    async def _report_error(self, error: SqlError, command: Command | None) -> None:
        """Send `error`, and leave the backend as the server would have after an error of its own."""
        transaction, backend = self._dispatcher.transaction, self._backend
        if isinstance(error, RelayedError) and command is not None and b"P" in error.fields:
            error.fields[b"P"] = b"%d" % (int(error.fields[b"P"]) + command.script_offset)
        if (command is None or command.has_completed) and backend.output.endswith(backend.completion):
            del backend.output[len(backend.output) - len(backend.completion) :]
        if transaction is None:
            if self._dispatcher.may_write or not isinstance(error, RelayedError):
                self._state.clear_key()
        elif (
            transaction.lifecycle.is_implicit()
            or transaction.lifecycle.is_committing()
            or backend.status == wire.IDLE
        ):
            transaction.effects.has_error = True
            await self._dispatcher.roll_back()
        else:
            await transaction.fail()
        backend.output += error.encode_response()

    def _convert_error(self, error: SqlError | StepError) -> SqlError:
        if isinstance(error, StepError):
            return convert_refusal(error.build_refusal(self._service.name))
        transaction = self._dispatcher.transaction
        if (
            isinstance(error, RelayedError)
            and transaction is not None
            and not transaction.lifecycle.is_abort_reported()
        ):
            return transaction.locks.error or error  # The abort has canceled the statement.
        return error
