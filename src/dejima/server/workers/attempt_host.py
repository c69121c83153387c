"""Runs the protocol's `AttemptWorker` in a worker process."""

from collections.abc import Callable
from random import Random
from time import time
from typing import Any

from msgspec import Raw, msgpack

from dejima.protocol.workers.channel_messages import SEQUENCER_INDEX, NoticeBatch
from dejima.protocol.workers.worker import AttemptWorker
from dejima.runtime.driver import EventDriver
from dejima.server.workers import messages
from dejima.server.workers.link_to_peer import LinkToPeer
from dejima.server.workers.transport import WorkerTransport

_decode_notices = msgpack.Decoder(NoticeBatch).decode
_encode_requests = msgpack.Encoder().encode


class AttemptHost(EventDriver):
    """It lasts as long as `link`."""

    def __init__(
        self, link: LinkToPeer, transport: WorkerTransport, on_failure: Callable[[BaseException], None]
    ) -> None:
        self._worker = AttemptWorker(link.database, Random(), time())
        super().__init__(self._worker, transport, on_failure)
        self._link = link
        self._transport = transport
        self.job_runner = link.job_runner
        self.send_channel_batches = self._send_requests
        transport.receiver, link.on_expired = self, self.close

    def handle_notices(self, message: messages.Notices) -> None:
        self._link.update_adapter(message.adapter_update)
        self.call_node(self._worker.handle_notices, _decode_notices(message.batch))
        self._transport.set_slot_mask(self._worker.slot_mask)

    def close(self) -> None:
        self.is_stopped = True
        self._transport.set_slot_mask(0)

    def may_communicate(self) -> bool:
        return not self.is_stopped and self._transport.is_mirror_available()

    def _send_requests(self, batches: dict[int, Any]) -> None:
        self._link.send_observations()
        self._link.channel.send_message(messages.Requests(Raw(_encode_requests(batches[SEQUENCER_INDEX]))))
        self._link.channel.flush_messages()
