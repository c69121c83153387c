"""A node connects to a host name even if its lookup is slow or its first address is dead."""

import asyncio
import socket
import time

import uvloop

from dejima.runtime import sockets


def test_connect_timeout_excludes_the_lookup_and_applies_to_each_address(monkeypatch):
    resolve = socket.getaddrinfo

    def resolve_slowly(host, port, **options):
        if "flags" in options:
            return resolve(host, port, **options)
        time.sleep(1.2 * sockets.CONNECT_TIMEOUT_SECONDS)
        return [entry for each in (unused, listener) for entry in resolve(*each.getsockname(), **options)]

    async def fetch_remote_addresses():
        streams = await asyncio.gather(*(sockets.open_stream("fleet.test:7400") for _ in range(3)))
        addresses = {stream.get_extra_info("peername") for stream in streams}
        for stream in streams:
            stream.close()
        return addresses

    with socket.socket() as unused, socket.create_server(("127.0.0.1", 0)) as listener:
        unused.bind(("127.0.0.1", 0))
        monkeypatch.setattr(socket, "getaddrinfo", resolve_slowly)
        assert uvloop.run(fetch_remote_addresses()) == {listener.getsockname()}
