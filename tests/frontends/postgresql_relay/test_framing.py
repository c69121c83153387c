"""The relay's shortcuts for usual messages agree with its general parsing, however the bytes are divided."""

from unittest.mock import Mock

import pytest

from dejima.backends.postgresql.sessions.connection import SessionConnection
from dejima.frontends.postgresql_relay.commands import MAX_NAME_BYTES, take_usual_request
from dejima.sql import wire

COMPLETION, READY = wire.build_message(b"C", b"SELECT 5\0"), wire.build_message(b"Z", b"T")
EXECUTE = wire.build_message(b"E", bytes(5))
ARGUMENTS = bytes(2) + wire.pack_values([b"Z\0\0\0\5T"]) + bytes(2)


def build_row(value):
    return wire.build_message(b"D", wire.pack_values([value]))


def build_bind(statement_name, portal_name=b""):
    return wire.build_message(b"B", b"%b\0%b\0%b" % (portal_name, statement_name, ARGUMENTS))


def test_response_is_separated_from_that_of_a_call_at_every_split():
    call_response = b"".join(
        [*map(wire.build_message, (b"3", b"3", b"1", b"2", b"3")), build_row(b"hidden")]
    ) + b"".join([wire.build_message(b"C", b"SHOW\0"), wire.CLOSE_COMPLETE])
    values = [b"", READY, b"\n" * 245, b"\n" * 246, COMPLETION]  # The longest short row has 245 bytes.
    expected_output = b"".join([wire.build_message(b"2"), *map(build_row, values), COMPLETION])
    response = call_response + expected_output + READY
    for offset in range(1, len(response)):
        connection = SessionConnection(Mock(), Mock())
        connection._transport, connection.is_closed = Mock(), False
        connection.send_request(wire.SYNC, [wire.build_call(b"SHOW role")])
        connection.data_received(response[:offset])
        assert connection.is_running
        connection.data_received(response[offset:])
        assert (connection.output, connection.completion) == (expected_output, COMPLETION)
        assert (connection.rows, connection.is_running) == ([[b"hidden"]], False)


def test_plain_call_equals_the_general_one():
    assert wire.build_plain_call(b"SET a.b = 'c'") == wire.build_call(b"SET a.b = 'c'")


def test_usual_bind_becomes_one_command():
    buffer = bytearray(build_bind(b"name") + EXECUTE + wire.SYNC)
    [command] = take_usual_request(buffer).commands
    assert (command.messages, command.execution, buffer) == (build_bind(b"name"), EXECUTE, b"")
    assert (command.statement_name, command.portal_name, command.arguments) == (b"name", b"", ARGUMENTS)


@pytest.mark.parametrize(
    "data",
    [
        build_bind(b"name") + EXECUTE,
        build_bind(b"name", b"portal") + EXECUTE + wire.SYNC,
        build_bind(b"n" * (MAX_NAME_BYTES + 1)) + EXECUTE + wire.SYNC,
        2 * (build_bind(b"name") + EXECUTE + wire.SYNC),
        wire.build_message(b"B", b"\0name") + EXECUTE + wire.SYNC,
        2 * wire.build_message(b"Q", b"BEGIN\0"),
        wire.build_message(b"Q", b"BEGIN\0") + b"\0",
        wire.build_message(b"Q", b"BEGIN\0COMMIT\0"),
        wire.build_message(b"Q", b"BEGIN; COMMIT\0")[:10] + b"\0",
    ],
)
def test_other_request_is_left_to_the_general_reader(data):
    buffer = bytearray(data)
    assert take_usual_request(buffer) is None
    assert buffer == data
