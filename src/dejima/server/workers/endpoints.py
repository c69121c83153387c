"""The two ends of a worker's channel, as the parts of the peer and of the worker use them."""

import asyncio
import logging
from collections.abc import Callable
from itertools import count
from typing import Any

from msgspec import msgpack

from dejima.config.launch import PeerLaunch
from dejima.errors import ConfigurationError
from dejima.server.workers import messages
from dejima.server.workers.channel import Channel
from dejima.server.workers.messages import MessageToPeer, MessageToWorker
from dejima.server.workers.shared_memory import SharedCounters

logger = logging.getLogger(__name__)


class PeerEndpoint(Channel):
    """The peer's end of the channel to worker `index`."""

    def __init__(self, index: int, counters: SharedCounters) -> None:
        super().__init__(msgpack.Decoder(list[MessageToPeer]).decode)
        self.index = index
        self._counters = counters
        counters.urgent_message_counts[index] = 0

    def send_urgent_message(self, message: MessageToWorker) -> None:
        """From now until it has handled `message`, the worker starts no statement and answers no query."""
        self._counters.urgent_message_counts[self.index] += not self.closed.is_set()
        self.send_message(message)
        self.send_message(messages.UrgentMessageEnd())


class WorkerEndpoint(Channel):
    """The end of worker `index`, which matches the peer's replies to its requests."""

    launch: PeerLaunch

    def __init__(self, index: int, counters: SharedCounters, *, serves_ports: bool) -> None:
        super().__init__(msgpack.Decoder(list[MessageToWorker]).decode)
        self.index = index
        self.counters = counters
        self.serves_ports = serves_ports
        self.replies: dict[int, Callable[[Any], None]] = {}
        self._sent_urgent_count = counters.urgent_message_counts[index:]
        self._urgent_count = 0
        self._has_urgent_message = asyncio.Event()
        self._request_ids = count()

    def is_current(self) -> bool:
        """Return whether this process has handled every urgent message of the peer."""
        return self._sent_urgent_count[0] == self._urgent_count

    async def wait_until_current(self) -> None:
        """Wait for the urgent messages that the peer has sent so far."""
        expected_count = self._sent_urgent_count[0]
        while self._urgent_count < expected_count:
            self._has_urgent_message.clear()
            await self._has_urgent_message.wait()

    def register_reply(self, reply: Callable[[Any], None]) -> int:
        """Return the `request_id` whose `WriteOutcome` or `Answer` goes to `reply`."""
        self.replies[request_id := next(self._request_ids)] = reply
        return request_id

    def ask_peer(self, question: messages.Question) -> asyncio.Future[Any]:
        """Assign the `request_id` of `question`, and return the value of its `Answer`."""
        answer = self._loop.create_future()
        question.request_id = self.register_reply(answer.set_result)
        self.send_message(question)
        return asyncio.shield(answer)

    def report_failure(self, error: BaseException) -> None:
        """End this process. The peer starts another."""
        event = "http_worker_failed" if self.serves_ports else "trial_worker_failed"
        if isinstance(error, ConfigurationError):
            logger.error(event, extra={"cause": str(error)})
        else:
            logger.error(event, exc_info=error)
        self._transport.abort()

    def _count_urgent_message(self) -> None:
        self._urgent_count += 1
        self._has_urgent_message.set()
