"""Connects the workers that evaluate attempts to the peer's sequencer and to its transport."""

import socket
from contextlib import suppress
from typing import Any

from msgspec import Raw, msgpack

from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.messages import Message
from dejima.protocol.peer import Peer
from dejima.protocol.workers.channel_messages import RequestBatch
from dejima.runtime.direct_connections import ALL_SLOTS
from dejima.runtime.driver import Driver
from dejima.server.process import NodeProcess
from dejima.server.restarts import LoadedFiles
from dejima.server.workers import messages
from dejima.server.workers.adapter_link import LinkToWorker
from dejima.server.workers.endpoints import PeerEndpoint
from dejima.server.workers.shared_memory import SharedCounters

_decode_requests = msgpack.Decoder(RequestBatch).decode
_decode_messages = msgpack.Decoder(list[Message]).decode
_encode_notices = msgpack.Encoder().encode


class AttemptRouter:
    """The sequencer's index of a worker is one more than its index in the pool."""

    def __init__(self, process: NodeProcess, peer: Peer, driver: Driver, counters: SharedCounters) -> None:
        self._process = process
        self._sequencer = peer.workers
        self._driver = driver
        self._transport = transport = driver.transport
        self._counters = counters
        self._descriptor_sockets: dict[PeerEndpoint, socket.socket] = {}
        self._links: dict[int, LinkToWorker] = {}
        """By the sequencer's index, the workers that it has attached."""
        self._available_links: dict[int, LinkToWorker] = {}
        self._draining_indexes: set[int] = set()
        self._is_delegating = False
        driver.send_channel_batches = self._send_notices
        transport.pass_socket, transport.on_epoch_raised = self._pass_socket, self._publish_network_state
        process.reloader.hooks.append(lambda _: self._publish_network_state())
        process.identity.levels.listeners.add(self._publish_network_state)

    def add_channel(self, channel: PeerEndpoint, descriptor_socket: socket.socket) -> None:
        descriptor_socket.setblocking(False)
        self._descriptor_sockets[channel] = descriptor_socket
        self._counters.slot_masks[channel.index] = 0
        channel.send_urgent_message(self._create_network_state())

    def remove_channel(self, channel: PeerEndpoint) -> None:
        self._descriptor_sockets.pop(channel, None)

    def add_link(self, index: int, link: LinkToWorker) -> None:
        self._available_links[index + 1] = link
        self.set_delegation(self._is_delegating)

    def drain_link(self, index: int) -> bool:
        """Give the worker no further attempt, and return whether it has none left."""
        self._available_links.pop(index + 1, None)
        self.set_delegation(self._is_delegating)
        return index + 1 not in self._links

    def remove_link(self, index: int) -> None:
        self._available_links.pop(index + 1, None)
        if index + 1 in self._links:
            self._detach_worker(index + 1)

    def set_delegation(self, is_delegating: bool) -> None:
        """Attach or drain the workers. A later call detaches those that have become idle."""
        self._is_delegating, sequencer, call_node = is_delegating, self._sequencer, self._driver.call_node
        expected_links = self._available_links if is_delegating else {}
        for index in list(self._draining_indexes):
            if self._driver.is_stopped or sequencer.is_idle(index):
                self._detach_worker(index)
        for index in self._links.keys() - expected_links.keys() - self._draining_indexes:
            self._draining_indexes.add(index)
            call_node(lambda each, _: sequencer.drain_worker(each), index)
        for index in expected_links.keys() - self._links.keys():
            self._links[index] = expected_links[index]
            call_node(lambda each, _: sequencer.attach_worker(each), index)

    def _detach_worker(self, index: int) -> None:
        del self._links[index]
        self._draining_indexes.discard(index)
        self._driver.call_node(lambda _: self._sequencer.detach_worker(index))
        self.handle_poll()

    def handle_poll(self) -> None:
        self._counters.is_mirror_available[0] = self._driver.may_communicate()
        self._transport.direct.set_slot_mask(ALL_SLOTS & ~self._sequencer.slot_mask)

    def handle_message(self, index: int, message: messages.AttemptMessage) -> None:
        if type(message) is messages.Requests:
            if (link := self._links.get(index + 1)) is not None:
                link.adapter.store.is_recovering = False
                self._driver.call_node(
                    self._sequencer.handle_requests, index + 1, _decode_requests(message.batch)
                )
        elif type(message) is messages.RelayedFrame:
            if self._driver.may_communicate():
                self._transport.send_messages(message.node, _decode_messages(message.node_messages))
        elif type(message) is messages.ReceivedFrame:
            with suppress(ProtocolViolationError):
                self._driver.handle_messages(message.node, _decode_messages(message.node_messages))

    def _send_notices(self, batches: dict[int, Any]) -> None:
        for index, batch in batches.items():
            if (link := self._links.get(index)) is not None:
                update = link.take_adapter_update()
                link.channel.send_message(messages.Notices(Raw(_encode_notices(batch)), update))

    def _create_network_state(self) -> messages.NetworkState:
        process, direct = self._process, self._transport.direct
        launch = LoadedFiles(process.launch, process.credentials).copy_credentials()  # type: ignore[arg-type]
        capabilities = process.identity.levels.get_capabilities()
        return messages.NetworkState(
            launch, capabilities.level, capabilities.signed_order, direct.epoch, direct.node_epochs
        )

    def _publish_network_state(self) -> None:
        for channel in self._descriptor_sockets:
            channel.send_urgent_message(self._create_network_state())

    def _pass_socket(self, slot: int, accepted_socket: socket.socket) -> None:
        """Raise `OSError` if the slot's worker takes no more sockets."""
        for channel, descriptor_socket in self._descriptor_sockets.items():
            if self._counters.slot_masks[channel.index] >> slot & 1:
                with accepted_socket:
                    socket.send_fds(descriptor_socket, [bytes([slot])], [accepted_socket.fileno()])
                return
        self._transport.direct.adopt_socket(slot, accepted_socket)
