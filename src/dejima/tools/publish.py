"""Signs an alliance.toml, and sends it to the nodes that it lists."""

import asyncio
import tempfile
import time
from pathlib import Path

from msgspec import msgpack

from dejima import certificates
from dejima.config.alliance import ALLIANCE_FILE_NAME, load_alliance
from dejima.config.document import read_text
from dejima.config.launch import NodeLaunch
from dejima.config.model import Alliance
from dejima.config.publication import PUBLISHER_NAME, Publication, describe_nodes, list_partners
from dejima.runtime.connection import Connection
from dejima.runtime.framing import NODE_GREETING
from dejima.runtime.gossip import Announcement, decode_announcement, send_announcement
from dejima.runtime.sockets import parse_address
from dejima.runtime.tls import TlsIdentity
from dejima.tools.credentials import AUTHORITY_FILE_NAME, check_file_mode
from dejima.tools.deployment import check_addresses

TIMEOUT_SECONDS = 20.0


def publish_alliance(directory: Path, key_file: Path) -> dict[str, str]:
    """Return why each node did not confirm the publication, or "" if it did."""
    alliance, authority_file = load_alliance(directory), directory / AUTHORITY_FILE_NAME
    check_addresses(directory, alliance)
    check_file_mode(key_file)
    authority = certificates.Credentials(authority_file.read_bytes(), key_file.read_bytes())
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(b"".join(certificates.issue_credentials(authority, PUBLISHER_NAME)))
        launch = NodeLaunch(
            name=PUBLISHER_NAME,
            alliance=alliance,
            listen_address="",
            data_directory="",
            authority_file=str(authority_file),
            certificate_file=file.name,
            private_key_file=file.name,
        )
        identity = TlsIdentity(launch)
    version, text = time.time_ns() // 1_000_000, read_text(directory / ALLIANCE_FILE_NAME)
    content = msgpack.encode(
        Publication(alliance.name, version, describe_nodes(alliance), text, list_partners(alliance))
    )
    announcement = Announcement(version, certificates.sign_document(authority, content))
    return asyncio.run(_send_to_nodes(alliance, identity, announcement))


async def _send_to_nodes(
    alliance: Alliance, identity: TlsIdentity, announcement: Announcement
) -> dict[str, str]:
    async def send_to_replicas(node: str) -> str:
        """Only the primary accepts the connection."""
        replicas = (
            _Delivery(announcement).send_to(identity, node, each) for each in alliance.list_addresses(node)
        )
        return min(await asyncio.gather(*replicas), key=bool)

    deliveries = map(send_to_replicas, alliance.addresses)
    return dict(zip(alliance.addresses, await asyncio.gather(*deliveries), strict=True))


class _Delivery:
    """Implements `ConnectionHandler`."""

    def __init__(self, announcement: Announcement) -> None:
        self._announcement = announcement
        self._errors: asyncio.Queue[str] = asyncio.Queue()

    async def send_to(self, identity: TlsIdentity, node: str, address: str) -> str:
        connection = Connection(self, identity, NODE_GREETING, node, is_outbound=True)
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                await asyncio.get_running_loop().create_connection(
                    lambda: connection, *parse_address(address)
                )
                try:
                    return await self._errors.get()
                finally:
                    connection.abort()
        except OSError as error:
            return error.strerror or f"no answer within {TIMEOUT_SECONDS:g} s"

    def handle_established(self, connection: Connection) -> None:
        send_announcement(connection, self._announcement)

    def handle_frame(self, connection: Connection, payload: bytes) -> None:
        reply, version = decode_announcement(payload), self._announcement.version
        if reply.error:
            self._errors.put_nowait(f"{reply.error}; see publication_refused in its log")
        elif reply.version >= version:
            is_newer = reply.version > version
            self._errors.put_nowait(
                "it has a later publication; check this machine's clock" if is_newer else ""
            )

    def handle_closed(self, connection: Connection) -> None:
        self._errors.put_nowait(connection.violation or "it closed the connection")
