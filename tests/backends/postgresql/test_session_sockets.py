"""The socket of a SQL client's backend notices a silent server, as the peer's libpq connections do."""

import asyncio
import ctypes
import socket
import struct
from contextlib import closing
from unittest.mock import Mock

import pytest
import uvloop
from psycopg.conninfo import make_conninfo

from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.sessions.connection import SessionConnection
from dejima.backends.postgresql.sessions.login import Endpoint
from dejima.sql import wire

SO_ATTACH_FILTER = 26
DROP_INSTRUCTION = struct.pack("HBBI", 0x06, 0, 0, 0)


def drop_incoming_packets(connection):
    program = ctypes.create_string_buffer(DROP_INSTRUCTION)
    argument = struct.pack("HP", 1, ctypes.addressof(program))
    with socket.fromfd(
        connection._transport.get_extra_info("socket").fileno(), socket.AF_INET, socket.SOCK_STREAM
    ) as duplicate:
        duplicate.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, argument)


async def wait_for_reply(connection):
    async with asyncio.timeout(60):
        while connection.is_running:
            await asyncio.sleep(0.01)


@pytest.fixture
def run_with_session(postgresql_url):
    """A function that calls a coroutine function with a session whose user timeout is one second."""

    async def open_session(use_session):
        url = make_conninfo(postgresql_url, tcp_user_timeout=1000, keepalives_idle=1)
        with closing(Connection(url)) as peer_connection:
            connection = SessionConnection(Endpoint(peer_connection.libpq, url), Mock())
        with closing(connection):
            await connection.start_login({})
            await wait_for_reply(connection)
            await use_session(connection)

    return lambda use_session: uvloop.run(open_session(use_session))


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_request_ends_if_the_server_becomes_silent(run_with_session, is_acknowledged):
    async def use_session(connection):
        connection.send_calls([wire.build_call(b"SELECT length($1)", [b"x" * 100_000])])
        await wait_for_reply(connection)
        if not is_acknowledged:
            drop_incoming_packets(connection)
        connection.send_calls([wire.build_call(b"SELECT pg_sleep(3)")])
        await asyncio.sleep(0.3)
        if is_acknowledged and connection.is_running:
            drop_incoming_packets(connection)
        await wait_for_reply(connection)
        assert connection.is_closed

    run_with_session(use_session)


def test_large_request_outlasts_a_backend_that_does_not_read(run_with_session):
    async def use_session(connection):
        calls = (
            wire.build_call(b"SELECT pg_sleep(3)"),
            wire.build_call(b"SELECT length($1)", [b"x" * 20_000_000]),
        )
        connection.send_calls(calls)
        await wait_for_reply(connection)
        assert list(connection.rows[-1]) == [b"20000000"]

    run_with_session(use_session)


@pytest.mark.parametrize("is_hidden", [False, True])
def test_only_the_failure_of_a_deferred_call_closes_the_connection(run_with_session, is_hidden):
    async def use_session(connection):
        for value, is_closed in (("8MB", False), ("invalid", True)):
            connection.defer_setting("work_mem", value)
            if is_hidden:
                connection.send_calls([wire.build_call(b"SELECT 1 / 0")])
            else:
                connection.send_request(wire.build_message(b"Q", b"SELECT 1 / 0\0"))
            await wait_for_reply(connection)
            assert connection.is_closed == is_closed
            if not is_closed:
                connection.send_calls([wire.build_call(b"SHOW work_mem")])
                await wait_for_reply(connection)
                assert list(connection.rows[0]) == [b"8MB"]

    run_with_session(use_session)
