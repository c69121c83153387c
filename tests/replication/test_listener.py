import asyncio
import socket
from types import SimpleNamespace

import pytest
import uvloop

from dejima.frontends.listener import ClientConnection, Listener


@pytest.mark.parametrize("iteration_count", range(4))
def test_connection_that_is_being_accepted_does_not_outlive_the_listener(iteration_count):
    """Otherwise a promoted standby would answer `not_primary` on it forever."""

    async def close_during_accept():
        server = socket.create_server(("127.0.0.1", 0))
        listener = await Listener(SimpleNamespace(reload_listeners=[])).start(ClientConnection, [server])
        with socket.create_connection(server.getsockname()):
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            await listener.close()
            await asyncio.sleep(0.01)
            assert not listener.connections

    uvloop.run(close_during_accept())
