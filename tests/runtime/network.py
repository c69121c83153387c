"""Nodes with real certificates and sockets, on one event loop."""

import asyncio
import functools
import socket
from contextlib import ExitStack

import uvloop
from msgspec import msgpack

from dejima.certificates import create_authority, issue_credentials
from dejima.config.launch import WitnessLaunch
from dejima.config.model import Alliance
from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.tls import TlsIdentity
from dejima.runtime.transport import Transport


class Endpoint:
    def __init__(self, alliance, identity):
        self.transport = Transport(alliance, identity, msgpack.Decoder(list[str]).decode)
        self.identity = identity
        self.events = asyncio.Queue()

    def handle_messages(self, sender, messages):
        if messages == ["forbidden"]:
            raise ProtocolViolationError("forbidden message")
        self.events.put_nowait((sender, messages))

    def handle_unreachable(self, node):
        self.events.put_nowait((node, "unreachable"))


class Network(ExitStack):
    """Keeps each node's loopback port bound, so that no other process can take it during a test."""

    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.authority = create_authority("test")
        addresses = {}
        for name in "abc":
            reservation = self.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            addresses[name] = f"127.0.0.1:{reservation.getsockname()[1]}"
        self.alliance = Alliance("test", {}, {}, {}, addresses)

    def create_launch(self, name, common_name=None, authority=None):
        authority = authority or self.authority
        authority_file, node_file = self.directory / "authority.pem", self.directory / "node.pem"
        authority_file.write_bytes(self.authority.certificate + authority.certificate)
        node_file.write_bytes(b"".join(issue_credentials(authority, common_name or name)))
        return WitnessLaunch(
            name=name,
            alliance=self.alliance,
            listen_address="",
            data_directory="",
            authority_file=str(authority_file),
            certificate_file=str(node_file),
            private_key_file=str(node_file),
        )

    async def start_endpoint(self, name, address_of=None, authority=None):
        endpoint = Endpoint(self.alliance, TlsIdentity(self.create_launch(name, authority=authority)))
        await endpoint.transport.start(self.alliance.addresses[address_of or name], endpoint)
        self.callback(endpoint.transport.close)
        return endpoint


def run_on_event_loop(test):
    async def run_with_timeout(network, **arguments):
        with network:
            await asyncio.wait_for(test(network, **arguments), 60)

    return functools.wraps(test)(lambda **arguments: uvloop.run(run_with_timeout(**arguments)))
