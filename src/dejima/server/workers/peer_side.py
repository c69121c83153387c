"""Executes the requests of one HTTP worker in the peer process."""

import select
import socket
from functools import partial
from time import monotonic

from msgspec import msgpack

from dejima.api.http.exchange import Responder, ResponseStream
from dejima.api.server import ClientApis
from dejima.server.workers.channel import Channel
from dejima.server.workers.messages import (
    Close,
    MessageToPeer,
    RelayedRequest,
    Response,
    Statistics,
    StreamData,
    StreamResume,
    StreamStart,
    Write,
    WriteOutcome,
)
from dejima.transactions import Outcome

STREAM_WINDOW_BYTES = 64 << 10

_decoder = msgpack.Decoder(list[MessageToPeer])


class ChannelToWorker(Channel):
    def __init__(self, apis: ClientApis, channel_socket: socket.socket) -> None:
        super().__init__(_decoder.decode)
        self.has_started = False
        self.streaming: dict[int, Responder] = {}
        self._context = apis.context
        self._router = apis.router
        self._hangup = select.poll()
        self._hangup.register(channel_socket, select.POLLRDHUP)

    def handle_messages(self, batch: list[MessageToPeer]) -> None:
        if self._hangup.poll(0):
            # The clients of a dead worker retry. If a retry has been refused, the first copy must not run.
            return
        submit, now = self._context.service.submit, monotonic()
        for message in batch:
            if type(message) is Write:
                submit(message.request, partial(self._send_outcome, message.request_id, now))
            else:
                self._handle_message(message)

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        for request_id in list(self.streaming):
            self._handle_message(Close(request_id))
        if self.has_started:
            self._context.query_counts[self].queued_count = 0

    def _send_outcome(self, request_id: int, start_time: float, outcome: Outcome) -> None:
        self.send_message(WriteOutcome(request_id, outcome))
        self._context.monitor.record_outcome(outcome, start_time)

    def _handle_message(self, message: MessageToPeer) -> None:
        match message:
            case RelayedRequest(request_id, request):
                request.access = min(request.access, self._context.tokens.get_access(request.token))
                self._router.handle_request(_RelayedResponder(self, request_id), request)
            case StreamResume(request_id):
                if (responder := self.streaming.get(request_id)) and responder.stream:
                    responder.is_writable = True
                    responder.stream.resume()
            case Close(request_id):
                if (responder := self.streaming.pop(request_id, None)) and responder.stream:
                    responder.stream.close()
            case Statistics(query_counts):
                self.has_started = True
                self._context.query_counts[self] = query_counts


class _RelayedResponder(Responder):
    def __init__(self, channel: ChannelToWorker, request_id: int) -> None:
        self.is_writable = False
        self.stream = None
        self._channel = channel
        self._request_id = request_id
        self._window_bytes = STREAM_WINDOW_BYTES

    def send_response(self, head: bytes, body: bytes) -> None:
        self._end_request(Response(self._request_id, head, body))

    def start_stream(self, stream: ResponseStream) -> None:
        self.stream = stream
        self._channel.streaming[self._request_id] = self
        self._channel.send_message(StreamStart(self._request_id))

    def write_stream(self, data: bytes) -> None:
        self._window_bytes -= len(data)
        if needs_resume := self._window_bytes <= 0:
            self.is_writable, self._window_bytes = False, STREAM_WINDOW_BYTES
        self._channel.send_message(StreamData(self._request_id, data, needs_resume))

    def close(self) -> None:
        self._end_request(Close(self._request_id))

    def _end_request(self, message: Response | Close) -> None:
        self._channel.streaming.pop(self._request_id, None)
        self._channel.send_message(message)
