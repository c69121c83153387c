"""Starts and stops the client ports of a peer."""

import asyncio
import ipaddress
from collections.abc import Callable
from functools import partial
from socket import socket

from dejima.config.launch import PeerLaunch
from dejima.errors import ConfigurationError
from dejima.frontends.context import ApiContext, RelayContext
from dejima.frontends.http.connection import HttpConnection
from dejima.frontends.http.routes import PeerRouter
from dejima.frontends.listener import ClientConnection, Listener, open_listening_sockets
from dejima.runtime.service import PeerService

ConnectionFactory = Callable[[Listener], ClientConnection]


def _create_postgresql_port(context: ApiContext) -> ConnectionFactory:
    from dejima.frontends.pgwire.server import SqlServer  # Its modules take 2 MB.

    relay_context = RelayContext(context.service, context.queries, context.monitor.record_outcome)
    return SqlServer(context, relay_context).create_connection


def _create_mysql_port(context: ApiContext) -> ConnectionFactory:
    from dejima.frontends.mysql_port.server import MysqlServer  # It needs the optional PyMySQL.

    return MysqlServer(context).create_connection


_SQL_PORTS = {"postgresql": _create_postgresql_port, "mysql": _create_mysql_port}
"""By `DatabaseSystem.sql_url_scheme`."""


class ClientApis:
    def __init__(self, service: PeerService, launch: PeerLaunch) -> None:
        self.context = ApiContext(service, launch)
        self.router = PeerRouter(self.context)
        self.listeners: list[Listener] = []

    async def start(self, launch: PeerLaunch) -> None:
        """Bind the ports. With `http_workers`, the caller has `worker_sockets` served."""
        http_address = parse_client_address(launch, launch.http_address)
        sql_address = parse_client_address(launch, launch.sql_address) if launch.sql_address else None
        self.http_sockets = await open_listening_sockets(*http_address)
        sql_sockets = self._sql_sockets = await open_listening_sockets(*sql_address) if sql_address else []
        self.worker_sockets = self.http_sockets + (sql_sockets if launch.has_sql_workers else [])
        own_http_sockets = [] if launch.http_workers else self.http_sockets
        await self._serve_sockets(own_http_sockets, [] if launch.has_sql_workers else sql_sockets)

    def share_sockets(self, launch: PeerLaunch) -> list[Listener]:
        """Set `worker_sockets` for the workers that `launch` adds. Return the listeners that they replace."""
        sql_sockets = self._sql_sockets if launch.has_sql_workers else []
        self.worker_sockets = [each.dup() for each in self.http_sockets + sql_sockets]
        return self.listeners[: 1 + bool(sql_sockets)]

    async def serve_worker_sockets(self) -> list[Listener]:
        """Also accept the workers' connections in this process, until the returned listeners stop."""
        sockets, count = [each.dup() for each in self.worker_sockets], len(self.http_sockets)
        return await self._serve_sockets(sockets[:count], sockets[count:])

    async def _serve_sockets(self, http_sockets: list[socket], sql_sockets: list[socket]) -> list[Listener]:
        context, first_index = self.context, len(self.listeners)
        if http_sockets:
            create_connection = partial(HttpConnection, self.router.handle_request)
            tls_context = context.certificate.tls_context
            self.listeners.append(await Listener(context).start(create_connection, http_sockets, tls_context))
        if sql_sockets:
            create_sql_connection = _SQL_PORTS[context.system.sql_url_scheme](context)
            self.listeners.append(await Listener(context).start(create_sql_connection, sql_sockets))
        return self.listeners[first_index:]

    async def close(self) -> None:
        """Stop accepting requests and wait for the running ones. The peer must keep running meanwhile."""
        await asyncio.gather(*(listener.close() for listener in self.listeners))
        self.context.queries.close()


async def start_client_apis(service: PeerService, launch: PeerLaunch) -> ClientApis:
    apis = ClientApis(service, launch)
    await apis.start(launch)
    return apis


def parse_client_address(launch: PeerLaunch, address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    host = host.strip("[]")
    if launch.client_certificate_file is None and not _is_loopback(host):
        raise ConfigurationError(
            launch.peer.file,
            "client_certificate_file",
            f"the client address {address} is not a loopback address, so it requires TLS",
            "configure a certificate and a private key for the client ports, or listen on 127.0.0.1",
        )
    return host, int(port)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
