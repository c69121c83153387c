"""Records the plaintext that the nodes of a `DeployedAlliance` exchange, using the nodes' own keys."""

import asyncio
import ssl
import threading
from collections import defaultdict
from contextlib import contextmanager, suppress
from functools import partial

from dejima.config.document import split_address
from dejima.runtime.tls import read_certificate
from tests.support.deployments import allocate_address


def create_node_context(cluster, name, purpose=ssl.Purpose.SERVER_AUTH):
    """Return a TLS context with the identity of node `name`, by default for the connecting side."""
    context = ssl.create_default_context(purpose, cafile=cluster.manifest.authority_file)
    context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
    context.load_cert_chain(cluster.get_private_directory(name) / "node.pem")
    return context


@contextmanager
def record_traffic(cluster):
    """Restart every node behind a proxy. Yields the bytes sent so far, by (sender, receiver)."""
    traffic, loop = defaultdict(bytearray), asyncio.new_event_loop()
    cluster.stop_all_nodes()
    nodes, servers = cluster.alliance.document["peers"] | cluster.alliance.document["witnesses"], []
    for name, node in nodes.items():
        listen_address = allocate_address()
        cluster.node_options[name] = ["--listen", listen_address]
        relay = partial(_relay_connection, cluster, traffic, name, listen_address)
        context = create_node_context(cluster, name, ssl.Purpose.CLIENT_AUTH)
        server = asyncio.start_server(relay, *split_address(node["address"]), ssl=context)
        servers.append(loop.run_until_complete(server))
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        cluster.start_all_nodes()
        yield traffic
    finally:
        cluster.stop_all_nodes()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        for server in servers:
            server.close()
        if relays := asyncio.all_tasks(loop):
            loop.run_until_complete(asyncio.wait(relays))
        loop.close()


async def _relay_connection(cluster, traffic, server_name, listen_address, client_reader, client_writer):
    client_name = read_certificate(client_writer.get_extra_info("ssl_object")).name
    context = create_node_context(cluster, client_name)
    with suppress(OSError):
        reader, writer = await asyncio.open_connection(*split_address(listen_address), ssl=context)
        await asyncio.gather(
            _copy_stream(client_reader, writer, traffic[client_name, server_name]),
            _copy_stream(reader, client_writer, traffic[server_name, client_name]),
        )
    client_writer.transport.abort()


async def _copy_stream(reader, writer, recording):
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            recording += data
            writer.write(data)
    writer.transport.abort()
