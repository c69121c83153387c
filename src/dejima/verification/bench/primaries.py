"""Sends the requests for a peer with standbys to its primary, as a load balancer with health checks does."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial

from dejima.verification.bench.connections import ConnectionPool

CHECK_INTERVAL_SECONDS = 0.05
PROBE_BODY = b'{"sql": "SELECT 1"}'
_REDIRECTING_CODES = (b'"code":"not_primary"', b'"code":"draining"')

Reply = Callable[[bytes], None]


class PrimaryRouter:
    """Implements `Endpoint`. It repeats the open requests at a new primary, so they must be idempotent."""

    def __init__(self, peer: str, create_pools: Callable[[], Sequence[ConnectionPool]]) -> None:
        self.primary_index = 0
        self.create_pools = create_pools
        """Returns a new pool for each replica."""
        self._pools = pools = create_pools()
        self._peer_field = f'"peer":"{peer}"'.encode()
        self._open_requests: dict[Reply, tuple[bytes, bytes, bytes]] = {}
        self._found_event = asyncio.Event()
        self._tasks = [asyncio.create_task(self._watch_replica(index)) for index in range(len(pools))]

    def post_request(self, path: bytes, headers: bytes, body: bytes, reply: Reply) -> None:
        self._open_requests[reply] = path, headers, body
        self._send_request(reply, self.primary_index)

    async def open_connection(self) -> None:
        """Wait for the primary's first answer, or raise `TimeoutError`."""
        await asyncio.wait_for(self._found_event.wait(), 200 * CHECK_INTERVAL_SECONDS)

    def close(self) -> None:
        for task, pool in zip(self._tasks, self._pools, strict=True):
            task.cancel()
            pool.close()

    def _send_request(self, reply: Reply, index: int) -> None:
        if index == self.primary_index and (request := self._open_requests.get(reply)):
            self._pools[index].post_request(*request, partial(self._handle_response, reply, index))

    def _handle_response(self, reply: Reply, index: int, body: bytes) -> None:
        if self._peer_field in body and any(code in body for code in _REDIRECTING_CODES):
            asyncio.get_running_loop().call_later(CHECK_INTERVAL_SECONDS, self._send_request, reply, index)
        elif index == self.primary_index and reply in self._open_requests:
            del self._open_requests[reply]
            reply(body)

    async def _watch_replica(self, index: int) -> None:
        responses: asyncio.Queue[bytes] = asyncio.Queue()
        while True:
            if index != self.primary_index or not self._found_event.is_set():
                self._pools[index].post_request(b"/v1/query", b"", PROBE_BODY, responses.put_nowait)
                if b'"rows"' in await responses.get():
                    self._found_event.set()
                    self.primary_index = index
                    for reply in list(self._open_requests):
                        self._send_request(reply, index)
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
