"""The simple and extended query protocols of one authenticated connection."""

from collections.abc import Awaitable, Callable
from typing import Any

from pygwire import messages
from pygwire.constants import TransactionStatus

from dejima.frontends import limits
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.analysis import analyze_text
from dejima.frontends.pgwire.connection import SqlConnection
from dejima.frontends.pgwire.errors import FatalError, SqlError, check_limit
from dejima.frontends.sessions.transaction import TransactionManager
from dejima.frontends.sqlite_sessions.commands import Command
from dejima.frontends.sqlite_sessions.copy_in import receive_copy
from dejima.frontends.sqlite_sessions.output import OutputQueue
from dejima.frontends.sqlite_sessions.statements import (
    Portal,
    PreparedStatement,
    StatementCache,
    encode_row_description,
)
from dejima.frontends.sqlite_sessions.syntax import split_statements, unquote_name
from dejima.model.transactions import StatementResult
from dejima.sql.templates import MAX_SQL_LENGTH

PARSE_COMPLETE = messages.ParseComplete().to_wire()
BIND_COMPLETE = messages.BindComplete().to_wire()
CLOSE_COMPLETE = messages.CloseComplete().to_wire()
READY_FOR_QUERY = {status: messages.ReadyForQuery(status).to_wire() for status in TransactionStatus}


class Backend:
    def __init__(
        self,
        connection: SqlConnection,
        transactions: TransactionManager,
        cache: StatementCache,
    ) -> None:
        self._connection = connection
        self._transactions = transactions
        self._cache = cache
        self._output = OutputQueue(connection, transactions)
        self._statements: dict[str, PreparedStatement] = {}
        self._portals: dict[str, Portal] = {}
        self._next_message: messages.PGMessage | None = None
        self._handlers: dict[type, Callable[[Any], Awaitable[None]]] = {
            messages.Query: self._handle_query,
            messages.Parse: self._handle_parse,
            messages.Bind: self._handle_bind,
            messages.Describe: self._handle_describe,
            messages.Execute: self._handle_execute,
            messages.Close: self._handle_close,
            messages.Flush: self._handle_flush,
            messages.Sync: self._handle_sync,
        }

    async def serve_queries(self) -> None:
        while not isinstance(message := await self._read_message(), messages.Terminate):
            handler = self._handlers.get(type(message))
            if handler is None:  # The remaining data of a COPY that failed.
                continue
            try:
                check_limit("request_bytes", self._connection.unanswered_byte_count, limits.MAX_REQUEST_BYTES)
                await handler(message)
            except FatalError:
                raise
            except SqlError as error:
                await self._recover_from_error(error, message)

    async def _read_message(self) -> messages.PGMessage:
        message, self._next_message = self._next_message, None
        return message or await self._connection.read_message()

    async def _recover_from_error(self, error: SqlError, message: messages.PGMessage) -> None:
        self._transactions.fail()
        self._output.add_error(error)
        try:
            await self._output.send_messages()
        except SqlError as encoding_error:
            # The client must still learn that an outcome is unknown.
            self._output.add_error(
                error if error.sqlstate == errors.TRANSACTION_RESOLUTION_UNKNOWN else encoding_error
            )
            await self._output.send_messages()
        self._close_aborted_portals()
        while not isinstance(message, messages.Sync | messages.Query):
            message = await self._read_message()
        await self._send_ready()

    def _close_aborted_portals(self) -> None:
        """Keep only the portals from before the innermost savepoint."""
        number = self._transactions.get_savepoint_number()
        self._portals = {name: each for name, each in self._portals.items() if each.savepoint_number < number}

    async def _send_ready(self) -> None:
        status = self._transactions.status
        if status is TransactionStatus.IDLE:
            self._portals.clear()
        self._output.add_message(self._transactions.settings.encode_new_statuses() + READY_FOR_QUERY[status])
        await self._output.send_messages()

    async def _handle_sync(self, _: messages.PGMessage) -> None:
        if self._transactions.status is TransactionStatus.IDLE:
            await self._transactions.commit()
        else:
            await self._transactions.run_queue()
        await self._send_ready()

    async def _handle_flush(self, _: object = None) -> None:
        await self._transactions.run_queue()
        await self._output.send_messages()

    async def _handle_query(self, message: messages.Query) -> None:
        statements = await analyze_text(split_statements, message.query_string) or [""]
        check_limit("statement_count", len(statements), limits.MAX_STATEMENT_COUNT)
        for sql in statements:
            check_limit("sql_length", len(sql), MAX_SQL_LENGTH)
            prepared = await analyze_text(PreparedStatement, sql, ())  # Literals would flush the cache.
            portal = Portal(prepared, await prepared.bind_parameters((), (), self._transactions))
            await self._execute_portal(portal, 0, has_description=True, is_simple=True)
        await self._handle_sync(message)

    async def _handle_parse(self, message: messages.Parse) -> None:
        sql, *other_statements = await analyze_text(split_statements, message.query) or [""]
        if other_statements:
            raise SqlError(errors.SYNTAX_ERROR, "a prepared statement cannot contain multiple commands")
        check_limit("sql_length", len(sql), MAX_SQL_LENGTH)
        if message.statement not in self._statements:
            check_limit("prepared_statement_count", len(self._statements) + 1, limits.MAX_STATEMENT_COUNT)
        # Replacing a name is allowed: a deferred error can drop the confirmation of an earlier Parse.
        prepared = await analyze_text(self._cache.prepare_statement, sql, tuple(message.param_types))
        prepared.is_named = bool(message.statement)
        self._statements[message.statement] = prepared
        self._output.add_message(PARSE_COMPLETE)

    async def _handle_bind(self, message: messages.Bind) -> None:
        prepared = self._get_statement(message.statement)
        statement = await prepared.bind_parameters(
            message.param_values, message.param_formats, self._transactions
        )
        self._portals[message.portal] = portal = Portal(prepared, statement, message.result_formats)
        portal.savepoint_number = self._transactions.last_savepoint_number
        check_limit("portal_count", len(self._portals), limits.MAX_STATEMENT_COUNT)
        self._output.add_message(BIND_COMPLETE)

    async def _handle_describe(self, message: messages.Describe) -> None:
        if message.kind == "S":
            prepared, format_codes = self._get_statement(message.name), list[int]()
            description = await prepared.describe(self._transactions)
            self._output.add_message(messages.ParameterDescription(prepared.parameter_oids).to_wire())
        else:
            portal = self._get_portal(message.name)
            following = await self._read_message()
            if isinstance(following, messages.Execute) and following.portal == message.name:
                # The result then gives the types of computed columns, so none has to be inferred.
                return await self._execute_portal(portal, following.max_rows, has_description=True)
            self._next_message = following
            prepared, format_codes = portal.prepared, portal.format_codes
            description = await prepared.describe(self._transactions)
        self._output.add_message(
            prepared.encode_description(description.columns, description.column_types, format_codes)
        )

    async def _handle_execute(self, message: messages.Execute) -> None:
        await self._execute_portal(self._get_portal(message.portal), message.max_rows, has_description=False)

    async def _handle_close(self, message: messages.Close) -> None:
        (self._statements if message.kind == "S" else self._portals).pop(message.name, None)
        self._output.add_message(CLOSE_COMPLETE)

    async def _execute_portal(
        self, portal: Portal, max_row_count: int, *, has_description: bool, is_simple: bool = False
    ) -> None:
        if self._transactions.status is TransactionStatus.ERROR_TRANSACTION:
            if portal.tag not in ("COMMIT", "ROLLBACK"):
                raise SqlError(errors.IN_FAILED_SQL_TRANSACTION, "the transaction has failed; send ROLLBACK")
            portal.tag = "ROLLBACK"
        execution = portal.execution
        if not portal.is_started:
            portal.savepoint_number = self._transactions.last_savepoint_number
            if not has_description:
                await portal.infer_columns(self._transactions)
        if portal.is_started:
            pass
        elif portal.prepared.command is not None:
            execution.result = await self._execute_command(
                portal.prepared.command, execution.statement.parameters
            )
        elif not portal.prepared.source:
            execution.result = StatementResult([], [], 0)
        elif portal.tag == "COPY":
            if has_description and not is_simple:
                self._output.add_message(encode_row_description([], []))
            has_description = False
            await self._handle_flush()
            row_count, last_insert = await receive_copy(
                portal.prepared.source, self._connection, self._transactions
            )
            execution.result = StatementResult([], [], row_count)
            execution = last_insert or execution
        else:
            self._transactions.queue_execution(execution)
        portal.is_started = True
        response = portal.encode_response(
            max_row_count,
            self._transactions.context.queries,
            has_description=has_description,
            is_simple=is_simple,
        )
        self._output.add_deferred_messages(execution, response)

    async def _execute_command(self, command: Command, parameters: dict[str, Any]) -> StatementResult:
        rows = await command.execute(self._transactions, parameters)
        if command.tag == "DEALLOCATE" and command.arguments[0].upper() != "ALL":
            self._statements.pop(unquote_name(command.arguments[0]), None)
        elif command.tag in ("DEALLOCATE", "DISCARD ALL"):
            self._statements.clear()
        elif command.tag == "ROLLBACK":
            self._close_aborted_portals()
        return StatementResult(command.columns, rows, len(rows))

    def _get_statement(self, name: str) -> PreparedStatement:
        if name not in self._statements:
            raise SqlError(errors.INVALID_SQL_STATEMENT_NAME, f"prepared statement {name!r} does not exist")
        return self._statements[name]

    def _get_portal(self, name: str) -> Portal:
        if name not in self._portals:
            raise SqlError(errors.INVALID_CURSOR_NAME, f"portal {name!r} does not exist")
        return self._portals[name]
