"""The client ports notice a client whose machine is gone."""

import socket

import uvloop

from dejima.frontends.listener import open_listening_sockets


def test_accepted_connection_probes_a_silent_client_for_25_seconds():
    [listener] = uvloop.run(open_listening_sockets("127.0.0.1", 0))
    listener.setblocking(True)
    with listener, socket.create_connection(listener.getsockname()), listener.accept()[0] as accepted:
        idle_seconds, interval_seconds, probe_count = (
            accepted.getsockopt(socket.IPPROTO_TCP, option)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT)
        )
        assert accepted.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert idle_seconds + interval_seconds * probe_count == 25
