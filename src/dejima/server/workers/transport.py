"""How a worker exchanges messages with other nodes: on its direct connections, or through its peer."""

import asyncio
import logging
import socket
from contextlib import suppress
from typing import Any

from msgspec import Raw, msgpack

from dejima.config.launch import PeerLaunch
from dejima.errors import ConfigurationError
from dejima.protocol.messages import Message
from dejima.protocol.workers.slots import get_slot
from dejima.replication.confirmations import reports_state
from dejima.runtime.direct_connections import DirectConnections
from dejima.runtime.driver import EventDriver
from dejima.runtime.levels import FollowingLevelState
from dejima.runtime.tls import TlsIdentity
from dejima.server.workers import messages
from dejima.server.workers.endpoints import WorkerEndpoint

logger = logging.getLogger(__name__)


def _list_credential_files(launch: PeerLaunch) -> tuple[str, ...]:
    return launch.authority_file, launch.certificate_file, launch.private_key_file


class WorkerTransport:
    def __init__(self, worker: WorkerEndpoint, descriptor_socket: socket.socket) -> None:
        """The peer passes accepted connections through `descriptor_socket`."""
        self.receiver: EventDriver | None = None
        self._worker = worker
        self._slot_mask = 0
        self._has_standbys = False
        self._direct: DirectConnections | None = None
        """None while this process has no valid credentials."""
        self._credential_files: tuple[str, ...] = ()
        self._descriptor_socket = descriptor_socket
        asyncio.get_running_loop().add_reader(descriptor_socket, self._receive_socket)

    def send_messages(self, node: str, node_messages: list[Any]) -> None:
        if self._direct is None or (self._has_standbys and any(map(reports_state, node_messages))):
            self._relay_messages(node, node_messages)
        else:
            self._direct.send_messages(node, node_messages, may_connect=True)

    def is_mirror_available(self) -> bool:
        return bool(self._worker.counters.is_mirror_available[0])

    def set_slot_mask(self, slot_mask: int) -> None:
        if slot_mask != self._slot_mask:
            self._slot_mask = self._worker.counters.slot_masks[self._worker.index] = slot_mask
            if self._direct is not None:
                self._direct.set_slot_mask(slot_mask)

    def deliver_held_frames(self) -> None:
        if self._direct is not None:
            self._direct.deliver_held_frames()

    def handle_state(self, state: messages.NetworkState) -> None:
        launch = state.launch
        self._has_standbys = launch.replica_count > 1
        if (files := _list_credential_files(launch)) != self._credential_files:
            self._credential_files = files
            self._load_credentials(launch)
        if self._direct is not None:
            self._identity.reload_alliance(launch.alliance)
            self._levels.set_level(state.level, state.signed_order)
            self._direct.epoch = state.epoch
            self._direct.reload_alliance(launch.alliance)
            for node, epoch in state.node_epochs.items():
                self._direct.raise_node_epoch(node, epoch)

    def _load_credentials(self, launch: PeerLaunch) -> None:
        """The peer keeps running on a certificate that has expired or has been revoked since it loaded it."""
        try:
            if self._direct is not None:
                return self._identity.prepare_reload(launch)()
            self._identity: TlsIdentity = TlsIdentity(launch)
        except ConfigurationError as error:
            logger.warning("worker_credentials_refused", extra={"cause": str(error)})
            if self._direct is not None:
                self._direct.close()
            self._direct = None
            return
        self._identity.levels = self._levels = FollowingLevelState(launch)
        decode_messages = msgpack.Decoder(list[Message]).decode
        self._direct = DirectConnections(
            launch.alliance,
            self._identity,
            get_slot,
            decode_messages,
            self._deliver_messages,
            self._relay_messages,
        )
        self._direct.is_current = self._worker.is_current
        self._direct.set_slot_mask(self._slot_mask)

    def _deliver_messages(self, sender: str, node_messages: list[Any]) -> None:
        if self.receiver is None or self.receiver.is_stopped:
            self._worker.send_message(messages.ReceivedFrame(sender, Raw(msgpack.encode(node_messages))))
        else:
            self.receiver.handle_messages(sender, node_messages)

    def _relay_messages(self, node: str, node_messages: list[Any]) -> None:
        self._worker.send_message(messages.RelayedFrame(node, Raw(msgpack.encode(node_messages))))

    def _receive_socket(self) -> None:
        with suppress(OSError):
            slot, descriptors, *_ = socket.recv_fds(self._descriptor_socket, 1, 1)
            for accepted_socket in (socket.socket(fileno=each) for each in descriptors):
                if self._direct is None:
                    accepted_socket.close()
                else:
                    self._direct.adopt_socket(slot[0], accepted_socket)
