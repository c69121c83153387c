"""Divides a client's messages into commands, each of which concerns one statement."""

import re
import struct
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from msgspec import Struct

from dejima.backends.postgresql.sessions.encodings import encode_losslessly
from dejima.backends.postgresql.sessions.guard import build_unsupported_error
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.postgresql.wire_values import UNKNOWN_FORMAT, ValueDecoder
from dejima.frontends import limits
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.connection import SqlConnection
from dejima.frontends.pgwire.errors import FatalError
from dejima.sql import wire
from dejima.sql.tokens import fold_name, is_blank

MAX_NAME_BYTES = 63
"""The server ignores the rest of the name of a statement or a portal."""
MAX_INLINE_SQL_BYTES = 8192
"""Longer text is analyzed on a thread, because that can take seconds."""
MAX_PIPELINE_BYTES = 1024 * 1024
"""A longer pipeline starts to run before its end has arrived."""

_QUERY, _PARSE, _BIND, _DESCRIBE, _EXECUTE, _CLOSE, _SYNC, _FLUSH, _TERMINATE, _FUNCTION_CALL = b"QPBDECSHXF"
_COPY_TYPES = b"dcf"
_MAX_SCRIPT_STATEMENT_COUNT = 10 * limits.MAX_STATEMENT_COUNT
_BIND_COMPLETE, _NO_DATA = wire.build_message(b"2"), wire.build_message(b"n")
_DESCRIBE_PORTAL = wire.build_message(b"D", b"P\0")
_EMPTY_ARGUMENTS = (bytes(6), bytes(4) + wire.COUNT.pack(1) + bytes(2))
"""No parameters, and results as text."""
_USUAL_START_PATTERN = re.compile(
    rb"Q(.{4})([^\0]*+)\0\Z|B(.{4})\0([^\0]{0,%d})\0" % MAX_NAME_BYTES, re.DOTALL
)
_USUAL_ENDINGS = {
    describe + execute + wire.SYNC: (len(describe), execute)
    for describe in (b"", _DESCRIBE_PORTAL)
    for execute in (wire.build_message(b"E", b"\0" + wire.LENGTH.pack(row_count)) for row_count in (0, 1))
}
"""What drivers send after binding the unnamed portal, with the length of its Describe and its Execute."""


class Command(Struct, eq=False, gc=False):
    """A Query of one statement, or messages with at most one each of Parse, Bind and Execute."""

    messages: bytes = b""
    """All that precede `execution`."""
    execution: bytes = b""
    """The Query or Execute message."""
    sql: bytes | None = None
    """The text of Query or Parse."""
    parameter_types: bytes = b""
    statement_name: bytes | None = None
    portal_name: bytes | None = None
    arguments: bytes | None = None
    """The payload of Bind after its names."""
    formats_offset: int = 0
    """Where the result formats start in `arguments`, once `unpack_parameters` has run."""
    closed_name: bytes = b""
    """The payload of Close, which is a command of its own."""
    is_simple: bool = False
    script_offset: int = 0
    """The number of characters that precede the statement in its Query."""
    script_codec: str = ""
    """The codec of `sql`, if the statement was split from a Query."""
    has_parsed: bool = False
    has_completed: bool = False


class Request(Struct, gc=False):
    commands: list[Command]
    is_complete: bool
    """It ends with Sync or is a Query, so it ends an implicit transaction and gets ReadyForQuery."""


async def read_request(connection: SqlConnection, *, is_skipping: bool) -> Request | None:
    """Return the commands up to the point where the client may wait, or None at Terminate.

    With `is_skipping`, which follows an error, discard all messages up to Sync.
    """
    commands: list[Command] = []
    has_flush, byte_count = False, 0
    while True:
        while (message := connection.take_message()) is None:
            if has_flush:
                return Request(commands, False)
            await connection.wait_for_data()
        message_type = message[0]
        if message_type == _SYNC:
            return Request(commands, True)
        if message_type == _TERMINATE:
            return None
        if is_skipping or message_type in _COPY_TYPES:  # The latter are the rest of a COPY that failed.
            connection.unanswered_byte_count = byte_count
        elif message_type == _FLUSH:
            has_flush = True
        else:
            try:
                _add_message(commands, message)
            except ValueError:
                text = f"a message of type {message[:1]!r} is malformed or unexpected"
                raise FatalError(errors.PROTOCOL_VIOLATION, text) from None
            byte_count += len(message)
            if commands[-1].is_simple:
                return Request(commands, True)
            if byte_count > MAX_PIPELINE_BYTES and message_type not in (_PARSE, _BIND, _DESCRIBE):
                has_flush = True
            if byte_count > 2 * connection.max_message_bytes:
                return Request(commands, False)


def take_usual_request(buffer: bytearray) -> Request | None:
    """Empty `buffer` if `match_usual_command` accepts it."""
    if len(buffer) > MAX_INLINE_SQL_BYTES or (command := match_usual_command(bytes(buffer))) is None:
        return None
    buffer.clear()
    return Request([command], True)


def match_usual_command(data: bytes) -> Command | None:
    """Return the command if `data` is exactly one short Query, or one execution of a prepared statement."""
    if len(data) > MAX_INLINE_SQL_BYTES or not (match := _USUAL_START_PATTERN.match(data)):
        return None
    sql_length, sql, bind_length, name = match.groups()
    end = 1 + int.from_bytes(bind_length or sql_length)
    if bind_length and (ending := _USUAL_ENDINGS.get(data[end:])) and (start := match.end()) <= end:
        return Command(data[: end + ending[0]], ending[1], None, b"", name, b"", data[start:end])
    return Command(execution=data, sql=sql, is_simple=True) if sql_length and end == len(data) else None


def _add_message(commands: list[Command], message: bytes) -> None:
    message_type, payload = message[0], message[wire.HEADER.size :]
    if message_type == _QUERY:
        sql, _ = payload.split(b"\0")
        return commands.append(Command(execution=message, sql=sql, is_simple=True))
    last = commands[-1] if commands and not commands[-1].execution else None
    if message_type == _BIND:
        portal_name, name, arguments = payload.split(b"\0", 2)
        if last is None or last.portal_name is not None or last.statement_name != name[:MAX_NAME_BYTES]:
            commands.append(last := Command(statement_name=name[:MAX_NAME_BYTES]))
        last.messages += message
        last.portal_name, last.arguments = portal_name[:MAX_NAME_BYTES], arguments
    elif message_type == _EXECUTE:
        portal_name = payload[: payload.index(0)][:MAX_NAME_BYTES]
        if last is None or last.portal_name != portal_name:
            commands.append(last := Command(portal_name=portal_name))
        last.execution = message
    elif message_type == _PARSE:
        name, sql, types = payload.split(b"\0", 2)
        commands.append(
            Command(message, sql=sql, parameter_types=types, statement_name=name[:MAX_NAME_BYTES])
        )
    elif message_type == _DESCRIBE:
        name, is_portal = payload[1:-1][:MAX_NAME_BYTES], payload.startswith(b"P")
        if last is None or name != (last.portal_name if is_portal else last.statement_name):
            commands.append(last := Command(portal_name=name) if is_portal else Command(statement_name=name))
        last.messages += message
    elif message_type == _CLOSE:
        commands.append(Command(message, closed_name=payload[:-1][: 1 + MAX_NAME_BYTES]))
    elif message_type == _FUNCTION_CALL:
        commands.append(Command(is_simple=True))
    else:
        raise ValueError


def predict_bind_response(command: Command) -> bytes | None:
    """Return the server's answer to the `messages` of a statement without parameters or rows, if certain."""
    if command.is_simple:
        return b""
    if command.arguments not in _EMPTY_ARGUMENTS:
        return None
    bind = wire.build_message(b"B", b"\0%b\0%b" % (command.statement_name or b"", command.arguments))
    return {bind: _BIND_COMPLETE, bind + _DESCRIBE_PORTAL: _BIND_COMPLETE + _NO_DATA}.get(command.messages)


def has_separator(script: bytes) -> bool:
    """Return False if `script` certainly has at most one statement."""
    return b";" in script.rstrip(b"; \t\r\n")


def split_query(command: Command, codec: str) -> list[Command]:
    """Return one command for each statement of a Query."""
    assert command.sql is not None
    script = command.sql.decode(codec, "surrogateescape")
    commands: list[Command] = []
    start = end = depth = 0
    is_empty, word = True, ""
    is_definition = is_in_body = False
    for token in POSTGRESQL_SYNTAX.split_tokens(script):
        end += len(token)
        depth += (token == "(") - (token == ")")
        if not is_blank(token):
            previous, word = word, fold_name(token)
            is_definition = word == "create" if is_empty else is_definition
            if (previous, word) == ("begin", "atomic"):
                is_in_body = is_definition and depth == 0
            elif word == "end" and previous in (";", "atomic"):
                is_in_body = False
        is_empty &= token == ";" or (
            is_blank(token) and not (end == len(script) and token.count("/*") > token.count("*/"))
        )
        if not is_empty and ((token == ";" and depth <= 0 and not is_in_body) or end == len(script)):
            sql = script[start:end].encode(codec, "surrogateescape")
            query = wire.build_message(b"Q", sql + b"\0")
            commands.append(
                Command(execution=query, sql=sql, is_simple=True, script_offset=start, script_codec=codec)
            )
            start, depth, is_empty = end, 0, True
            errors.check_limit("statement_count", len(commands), _MAX_SCRIPT_STATEMENT_COUNT)
    return commands or [command]


def transcode_statement(command: Command, codec: str) -> None:
    """Encode a statement of a script in `codec`, which an earlier statement of that script may have set."""
    if command.sql is None or command.script_codec in ("", codec):
        return
    with suppress(UnicodeDecodeError):
        if (sql := encode_losslessly(command.sql.decode(command.script_codec), codec)) is not None:
            command.sql, command.script_codec = sql, codec
            return replace_sql(command, sql)
    raise build_unsupported_error(
        "the statement cannot be converted to the client_encoding that its query string has set; "
        "send SET client_encoding separately"
    )


def replace_sql(command: Command, sql: bytes) -> None:
    """Make the Query or the Parse message of `command` send `sql`."""
    if command.is_simple:
        command.execution = wire.build_message(b"Q", sql + b"\0")
    else:
        parse = wire.build_message(
            b"P", b"\0".join([command.statement_name or b"", sql, command.parameter_types])
        )
        command.messages = parse + command.messages[1 + wire.HEADER.unpack_from(command.messages)[1] :]


def unpack_type_oids(counted_list: bytes) -> tuple[int, ...]:
    """Decode the end of Parse or of ParameterDescription."""
    return struct.unpack_from(f"!{max(len(counted_list) - 2, 0) // 4}I", counted_list[2:])


def unpack_parameters(command: Command) -> tuple[wire.RawRow, list[int]]:
    """Return the values and the format codes of the Bind of `command`, or raise `struct.error`."""
    formats, offset = wire.unpack_formats(command.arguments or b"", 0)
    values, command.formats_offset = wire.unpack_values(command.arguments or b"", offset)
    return values, formats


def decode_parameters(command: Command, decoder: ValueDecoder, type_oids: Sequence[int]) -> list[Any]:
    """Return the values that `command` binds, or none if it has no Bind or a malformed one."""
    try:
        values, formats = unpack_parameters(command)
    except struct.error:
        return []
    return decoder.decode_values(values, type_oids, formats)


def is_true_parameter(command: Command, token: str) -> bool:
    """Return whether `token` is a parameter that `command` binds to true, in either format."""
    if command.arguments is None or not (token[:1] == "$" and token[1:].isdigit()):
        return False
    with suppress(struct.error, IndexError):
        return unpack_parameters(command)[0][int(token[1:7]) - 1] in (b"\1", b"t", b"true", b"TRUE")
    return False


def get_result_formats(command: Command) -> list[int]:
    """Without a Bind message, the format is unknown. Its code then makes every value opaque."""
    if command.arguments is None:
        return [] if command.is_simple else [UNKNOWN_FORMAT]
    return wire.unpack_formats(split_arguments(command)[1], 0)[0]


def split_arguments(command: Command) -> tuple[bytes, bytes]:
    """Return the parameters and the counted result formats of a Bind that the server has accepted."""
    if (arguments := command.arguments) is None:
        return b"", b""
    if not command.formats_offset:
        unpack_parameters(command)
    return arguments[: command.formats_offset], arguments[command.formats_offset :]
