"""The command phase of one authenticated connection: text queries and prepared statements."""

import asyncio
import re
import struct
from collections.abc import Awaitable, Callable
from itertools import count

from pymysql.constants import COMMAND, SERVER_STATUS

from dejima.frontends import limits
from dejima.frontends.mysql_port import errors
from dejima.frontends.mysql_port.errors import MysqlError
from dejima.frontends.mysql_port.packets import (
    MysqlConnection,
    PayloadReader,
    encode_eof,
    encode_error,
    encode_integer,
    encode_ok,
)
from dejima.frontends.mysql_port.parameters import PreparedStatement
from dejima.frontends.mysql_port.results import ResultSet, define_column, get_result_encoder
from dejima.frontends.mysql_port.session import Completion, Session
from dejima.frontends.mysql_port.syntax import Translation, translate_statement
from dejima.frontends.pgwire.analysis import analyze_text
from dejima.frontends.pgwire.errors import FatalError, SqlError, check_limit

COM_RESET_CONNECTION = 0x1F
MAX_PARAMETER_COUNT = 0xFFFF
_SESSION_ENDS = (COMMAND.COM_QUIT, COMMAND.COM_CHANGE_USER, COM_RESET_CONNECTION)
_ROWS_PER_SLICE = 1000
"""The event loop runs other work after it has encoded this many."""
_PARAMETER_DEFINITION = define_column("?", "text")
_SCRIPT_END_PATTERN = re.compile(r"[\s;]*+\Z")


class CommandHandler:
    def __init__(self, connection: MysqlConnection, session: Session, allows_scripts: bool) -> None:
        self.allows_scripts = allows_scripts
        """Whether a query may have several statements."""
        self._connection = connection
        self._session = session
        self._statements: dict[int, PreparedStatement] = {}
        self._statement_ids = count(1)
        self._handlers: dict[int, Callable[[PayloadReader], Awaitable[None]]] = {
            COMMAND.COM_QUERY: self._handle_query,
            COMMAND.COM_STMT_PREPARE: self._handle_prepare,
            COMMAND.COM_STMT_EXECUTE: self._handle_execute,
            COMMAND.COM_STMT_SEND_LONG_DATA: self._handle_long_data,
            COMMAND.COM_STMT_RESET: self._handle_reset,
            COMMAND.COM_STMT_CLOSE: self._handle_close,
            COMMAND.COM_INIT_DB: self._handle_database,
            COMMAND.COM_SET_OPTION: self._handle_option,
            COMMAND.COM_PING: self._send_ok,
        }

    async def serve_commands(self) -> bytes:
        """Return the packet that ends the session."""
        connection, session = self._connection, self._session
        while True:
            reader = PayloadReader(payload := await connection.read_packet())
            if (command := reader.read_integer(1)) in _SESSION_ENDS:
                return payload
            try:
                if command not in self._handlers:
                    raise MysqlError(errors.UNKNOWN_COMMAND, f"the MySQL port does not support {command=}")
                await self._handlers[command](reader)
            except FatalError:
                raise
            except SqlError as error:
                session.handle_error(error)
                await connection.send_packets(
                    encode_error(error, session.variables.result_character_set.encoding)
                )
            connection.is_in_transaction = session.is_in_transaction()
            connection.idle_timeout_seconds = session.variables.idle_timeout_seconds

    def _decode_text(self, reader: PayloadReader) -> str:
        return reader.read_rest().decode(
            self._session.variables.lexicon.character_set.encoding, "surrogateescape"
        )

    async def _translate_statement(
        self, script: str, offset: int, *, allows_more: bool
    ) -> tuple[Translation, int | None]:
        """Also return the offset of the next statement, if there is one."""
        lexicon = self._session.variables.lexicon
        translation, offset = await analyze_text(translate_statement, script, offset, lexicon)
        if _SCRIPT_END_PATTERN.match(script, offset):
            return translation, None
        if not translation.words:
            raise MysqlError(errors.PARSE_ERROR, f"the statement before {offset=} is empty")
        if allows_more:
            return translation, offset
        following, offset = await analyze_text(translate_statement, script, offset, lexicon)
        if following.words or not _SCRIPT_END_PATTERN.match(script, offset):
            raise MysqlError(
                errors.PARSE_ERROR, "several statements need a query with CLIENT_MULTI_STATEMENTS"
            )
        return translation, None

    async def _handle_query(self, reader: PayloadReader) -> None:
        script = self._decode_text(reader)
        if _SCRIPT_END_PATTERN.match(script):
            raise MysqlError(errors.EMPTY_QUERY, "Query was empty")
        offset: int | None = 0
        statement_count = 0
        while offset is not None:
            check_limit("statement_count", statement_count := statement_count + 1, limits.MAX_STATEMENT_COUNT)
            translation, offset = await self._translate_statement(
                script, offset, allows_more=self.allows_scripts
            )
            response = await self._session.execute_statement(translation, ())
            await self._send_response(response, is_binary=False, has_more=offset is not None)
            if offset is not None:  # The write has released the reservation.
                self._connection.reserve_message(len(script))
                await self._connection.wait_until_writable()

    async def _send_response(
        self, response: ResultSet | Completion, *, is_binary: bool, has_more: bool = False
    ) -> None:
        connection = self._connection
        status = self._session.get_status_flags() | SERVER_STATUS.SERVER_MORE_RESULTS_EXISTS * has_more
        if isinstance(response, Completion):
            return await connection.send_packets(encode_ok(status, *response))
        definitions, rows = response
        encoder = get_result_encoder(
            tuple(definitions), self._session.variables.result_character_set, is_binary
        )
        header = [encode_integer(len(definitions)), *encoder.column_definitions, encode_eof(status)]
        parts = [connection.frame_packets(header)]
        for start in range(0, len(rows), _ROWS_PER_SLICE):
            if start:
                await asyncio.sleep(0)
            parts.append(connection.frame_packets(encoder.encode_rows(rows[start : start + _ROWS_PER_SLICE])))
        parts.append(connection.frame_packets([encode_eof(status)]))
        await connection.send_data(b"".join(parts))

    async def _send_ok(self, _: object = None) -> None:
        await self._connection.send_packets(encode_ok(self._session.get_status_flags()))

    async def _handle_prepare(self, reader: PayloadReader) -> None:
        check_limit("prepared_statement_count", len(self._statements) + 1, limits.MAX_STATEMENT_COUNT)
        translation, _ = await self._translate_statement(self._decode_text(reader), 0, allows_more=False)
        check_limit(
            "parameter_count", parameter_count := len(translation.parameter_indexes), MAX_PARAMETER_COUNT
        )
        definitions = await self._session.describe_statement(translation)
        self._statements[statement_id := next(self._statement_ids)] = PreparedStatement(translation)
        payloads = [struct.pack("<BIHHxH", 0, statement_id, len(definitions), parameter_count, 0)]
        payloads += [_PARAMETER_DEFINITION] * parameter_count
        payloads += [encode_eof(self._session.get_status_flags())] * bool(parameter_count)
        character_set = self._session.variables.result_character_set
        payloads += get_result_encoder(tuple(definitions), character_set, True).column_definitions
        payloads += [encode_eof(self._session.get_status_flags())] * bool(definitions)
        await self._connection.send_packets(*payloads)

    def _get_statement(self, reader: PayloadReader) -> PreparedStatement:
        if (statement_id := reader.read_integer(4)) not in self._statements:
            raise MysqlError(errors.UNKNOWN_STATEMENT, f"no prepared statement has {statement_id=}")
        return self._statements[statement_id]

    def _discard_long_values(self, statement: PreparedStatement) -> None:
        self._connection.held_byte_count -= sum(map(len, statement.long_values.values()))
        statement.long_values.clear()

    async def _handle_execute(self, reader: PayloadReader) -> None:
        """A client that asks for a cursor gets all rows at once, which the protocol allows."""
        statement = self._get_statement(reader)
        reader.read_bytes(5)  # The cursor flags and the iteration count.
        try:
            values = statement.read_values(reader, self._session.variables.lexicon.character_set)
        finally:
            self._discard_long_values(statement)
        response = await self._session.execute_statement(statement.translation, values)
        await self._send_response(response, is_binary=True)

    async def _handle_long_data(self, reader: PayloadReader) -> None:
        """This command has no response, so the execution reports any error."""
        if statement := self._statements.get(reader.read_integer(4)):
            index = min(reader.read_integer(2), len(statement.translation.parameter_indexes))
            statement.long_values.setdefault(index, bytearray()).extend(data := reader.read_rest())
            self._connection.held_byte_count += len(data)

    async def _handle_reset(self, reader: PayloadReader) -> None:
        self._discard_long_values(self._get_statement(reader))
        await self._send_ok()

    async def _handle_close(self, reader: PayloadReader) -> None:
        if statement := self._statements.pop(reader.read_integer(4), None):
            self._discard_long_values(statement)

    async def _handle_database(self, reader: PayloadReader) -> None:
        self._session.client.check_database(self._decode_text(reader))
        await self._send_ok()

    async def _handle_option(self, reader: PayloadReader) -> None:
        self.allows_scripts = reader.read_integer(2) == 0
        await self._connection.send_packets(encode_eof(self._session.get_status_flags()))
