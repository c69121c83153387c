"""`GET /health` and `GET /metrics` of a witness or a mirror process, which have no client ports."""

import asyncio
import shutil
import socket
import threading
from collections.abc import Callable, Iterable, Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from dejima.errors import DejimaError
from dejima.runtime.sockets import parse_address
from dejima.server.process import NodeProcess

TIMEOUT_SECONDS = 5.0
"""For a client's request, and for the node's event loop. A node whose loop is stuck is not healthy."""

Gauge = tuple[str, str, float]
"""The name without its prefix, the description and the value."""
_Response = tuple[HTTPStatus, bytes]


class _NodeCollector(Collector):
    def __init__(self, process: NodeProcess, list_gauges: Callable[[], Iterable[Gauge]]) -> None:
        self._process = process
        self._list_gauges = list_gauges

    def collect(self) -> Iterator[Metric]:
        process = self._process
        for name, description, value in (
            ("ready", "Whether the node serves.", process.is_ready()),
            ("protocol_level", "The level in effect.", process.identity.levels.level),
            (
                "certificate_expiry_timestamp_seconds",
                "When the node certificate expires.",
                process.get_certificate_expiry_time(),
            ),
            (
                "disk_free_bytes",
                "On the disk of the data directory.",
                shutil.disk_usage(process.data_directory).free,
            ),
            *self._list_gauges(),
        ):
            yield GaugeMetricFamily(f"dejima_{name}", description, value)


def start_monitoring_port(
    process: NodeProcess, address: str, list_gauges: Callable[[], Iterable[Gauge]]
) -> None:
    """Serve `address` until the resources of `process` close. `list_gauges` runs on the event loop."""
    loop, registry = asyncio.get_running_loop(), CollectorRegistry()
    registry.register(_NodeCollector(process, list_gauges))
    ProcessCollector(namespace="dejima", registry=registry)

    async def create_response(path: str) -> _Response:
        if path == "/metrics":
            return HTTPStatus.OK, generate_latest(registry)
        if path != "/health":
            return HTTPStatus.NOT_FOUND, b"the paths are /health and /metrics\n"
        return (
            (HTTPStatus.OK, b"ready\n")
            if process.is_ready()
            else (HTTPStatus.SERVICE_UNAVAILABLE, b"starting\n")
        )

    class Handler(BaseHTTPRequestHandler):
        timeout = TIMEOUT_SECONDS

        def do_GET(self) -> None:
            response = asyncio.run_coroutine_threadsafe(create_response(self.path.partition("?")[0]), loop)
            try:
                status, body = response.result(TIMEOUT_SECONDS)
            except TimeoutError:
                status, body = HTTPStatus.SERVICE_UNAVAILABLE, b"the event loop does not answer\n"
            self.send_response(status)
            self.send_header("Content-Type", CONTENT_TYPE_LATEST)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            """The node's log has only JSON lines."""

    class Server(ThreadingHTTPServer):
        address_family = socket.AF_INET6 if address.startswith("[") else socket.AF_INET

        def handle_error(self, *_: object) -> None:
            """A client has closed its connection early."""

    try:
        server = Server(parse_address(address), Handler)
    except OSError as error:
        raise DejimaError(f"cannot listen on {address}: {error.strerror}") from error
    threading.Thread(target=server.serve_forever, name="monitoring-port", daemon=True).start()
    process.resources.callback(server.server_close)
    process.resources.callback(server.shutdown)
