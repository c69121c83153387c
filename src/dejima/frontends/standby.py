"""The client ports of a standby, which refuse every request except for the console's page."""

from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial

from dejima.config.launch import PeerLaunch
from dejima.engine.interface import Reader
from dejima.frontends.console.page import PAGE_HANDLERS
from dejima.frontends.context import DataContext
from dejima.frontends.http.connection import HttpConnection
from dejima.frontends.http.exchange import Request, Responder
from dejima.frontends.listener import Listener, open_listening_sockets
from dejima.frontends.server import parse_client_address
from dejima.model.transactions import Outcome, Refusal, RefusalError, Status, TransactionRequest
from dejima.protocol.interface import ReplyCallback
from dejima.runtime.service import create_not_primary_refusal


class StandbyService:
    """Implements `DataService`."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.rules_version = 0
        self.deferred_reads: list[Callable[[], None]] | None = None
        self.refusal = create_not_primary_refusal(name)

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None:
        reply(Outcome(Status.UNAVAILABLE, error=self.refusal))

    def open_reader(self) -> Reader:
        raise RefusalError(self.refusal)

    def find_read_refusal(self, sql: str) -> Refusal:
        return self.refusal

    def is_ready(self) -> bool:
        return False

    def is_current(self) -> bool:
        return True

    async def wait_until_current(self) -> None:
        pass


async def start_standby_api(launch: PeerLaunch, resources: AsyncExitStack) -> DataContext:
    """Serve the ports until `resources` close."""
    service = StandbyService(launch.name)
    context = DataContext(service, launch)
    sockets = await open_listening_sockets(*parse_client_address(launch, launch.http_address))

    def handle_request(responder: Responder, request: Request) -> None:
        if send_page := PAGE_HANDLERS.get(request.target.partition(b"?")[0]):
            return send_page(responder, request)
        responder.send_refusal(service.refusal)

    create_connection = partial(HttpConnection, handle_request)
    listener = await Listener(context).start(create_connection, sockets, context.certificate.tls_context)
    resources.push_async_callback(listener.close)
    if launch.sql_address:
        from dejima.frontends.pgwire.connection import SqlConnection
        from dejima.frontends.pgwire.standby import StandbySqlServer

        serve_connection = StandbySqlServer(context, service.refusal).serve_connection
        sockets = await open_listening_sockets(*parse_client_address(launch, launch.sql_address))
        listener = await Listener(context).start(partial(SqlConnection, serve_connection), sockets)
        resources.push_async_callback(listener.close)
    return context
