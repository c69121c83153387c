"""A burst of new connections does not wait for one pass of a busy event loop each."""

import asyncio
import socket
from contextlib import ExitStack

import uvloop

from dejima.frontends.acceptor import Acceptor

CONNECTION_COUNT = 100


def test_burst_of_connections_is_accepted_in_few_passes():
    transports = []

    class Protocol(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)

    async def count_passes(stack):
        server = socket.create_server(("127.0.0.1", 0), backlog=CONNECTION_COUNT)
        for _ in range(CONNECTION_COUNT):
            stack.enter_context(socket.create_connection(server.getsockname()))
        acceptor, pass_count = Acceptor(server, Protocol), 0
        while len(transports) < CONNECTION_COUNT:
            await asyncio.sleep(0)
            pass_count += 1
        acceptor.close()
        for transport in transports:
            transport.close()
        await asyncio.sleep(0)
        return pass_count

    with ExitStack() as stack:
        assert uvloop.run(count_passes(stack)) < CONNECTION_COUNT / 4
