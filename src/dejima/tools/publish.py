"""Signs an alliance.toml and its protocol level, and sends them to the nodes that the file lists."""

import asyncio
import tempfile
import time
from collections.abc import Collection, Iterable
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from dejima import __version__, certificates
from dejima.config.alliance import ALLIANCE_FILE_NAME, load_alliance
from dejima.config.document import read_text, suggest_name
from dejima.config.launch import NodeLaunch
from dejima.config.levels import MAX_PROTOCOL_LEVEL, MIN_PROTOCOL_LEVEL
from dejima.config.model import Alliance
from dejima.config.publication import (
    PUBLISHER_NAME,
    LevelOrder,
    Publication,
    describe_nodes,
    list_allowlists,
    list_partners,
)
from dejima.config.tokens import check_file_mode
from dejima.errors import DejimaError
from dejima.runtime.connection import Connection
from dejima.runtime.framing import NODE_GREETING, Capabilities
from dejima.runtime.gossip import Announcement, decode_announcement, send_announcement
from dejima.runtime.levels import LevelState
from dejima.runtime.sockets import parse_address
from dejima.runtime.tls import TlsIdentity
from dejima.tools.credentials import AUTHORITY_FILE_NAME, is_deployment
from dejima.tools.deployment import check_addresses
from dejima.tools.launches import resolve_addresses
from dejima.tools.manifest import RunDirectory
from dejima.tools.plan import read_plan

TIMEOUT_SECONDS = 20.0

Replies = dict[str, Capabilities | str]
"""The greeting of each node, or why it failed."""


def publish_alliance(
    directory: Path, key_file: Path | None, excluded_nodes: Collection[str] = ()
) -> dict[str, str]:
    """Return why each node did not confirm the publication, or "" if it did.

    Raise `DejimaError`, without sending anything, if the nodes cannot take the file's protocol level.
    """
    alliance, authority_file, key_file = _load_alliance(directory, key_file)
    for name in excluded_nodes:
        if name not in alliance.addresses:
            raise DejimaError(f"--exclude {name}: no such node; {suggest_name(name, alliance.addresses)}")
    check_file_mode(key_file)
    authority = certificates.Credentials(authority_file.read_bytes(), key_file.read_bytes())
    identity, levels = _create_identity(alliance, authority, authority_file)

    replies = asyncio.run(_send_to_nodes(alliance, alliance.addresses, identity, None))
    if needs_level_order(alliance.protocol_level, replies, excluded_nodes):
        order = msgpack.encode(LevelOrder(alliance.name, alliance.protocol_level))
        levels.capabilities = replace(
            levels.capabilities,
            level=alliance.protocol_level,
            signed_order=certificates.sign_document(authority, order),
        )
    version, text = time.time_ns() // 1_000_000, read_text(directory / ALLIANCE_FILE_NAME)
    content = msgpack.encode(
        Publication(
            alliance.name,
            version,
            describe_nodes(alliance),
            text,
            list_partners(alliance),
            list_allowlists(alliance),
        )
    )
    announcement = Announcement(version, certificates.sign_document(authority, content))
    reachable_nodes = [node for node, reply in replies.items() if isinstance(reply, Capabilities)]
    replies |= asyncio.run(_send_to_nodes(alliance, reachable_nodes, identity, announcement))
    return {node: reply if isinstance(reply, str) else "" for node, reply in replies.items()}


def needs_level_order(level: int, replies: Replies, excluded_nodes: Collection[str]) -> bool:
    """Return whether to sign `level`. Raise `DejimaError` if it would be lowered, or lock out a node."""
    greetings = [reply for reply in replies.values() if isinstance(reply, Capabilities)]
    if greetings and (current_level := min(each.level for each in greetings)) > level:
        raise DejimaError(
            f"{ALLIANCE_FILE_NAME} has protocol_level={level}, but {current_level} is in effect and cannot "
            f"be lowered; set protocol_level = {current_level}"
        )
    if any(each.level == level and each.signed_order for each in greetings):
        return True
    if all(each.level >= level for each in greetings):
        return False
    causes = [
        f"  {node}: {cause}"
        for node, reply in replies.items()
        if node not in excluded_nodes and (cause := _explain_lack_of_support(level, reply))
    ]
    if causes:
        fix = "Upgrade or start these nodes. With --exclude NAME, a node is cut off until it is upgraded."
        subject = f"nothing was published, because some nodes may not support protocol_level={level}:"
        raise DejimaError("\n".join([subject, *causes, fix]))
    return True


def _explain_lack_of_support(level: int, reply: Capabilities | str) -> str:
    if isinstance(reply, str):
        return reply
    if reply.max_level < level:
        return f"release {reply.release} supports levels {reply.min_level} to {reply.max_level}"
    if reply.max_copy_level == 0:
        return "a standby or its mirror process has not answered"
    if reply.max_copy_level is not None and reply.max_copy_level < level:
        return f"a standby or its mirror process supports levels up to {reply.max_copy_level}"
    return ""


def _load_alliance(directory: Path, key_file: Path | None) -> tuple[Alliance, Path, Path]:
    """Also return the certificate file and the key file of the authority."""
    alliance, run_directory = load_alliance(directory), RunDirectory(directory)
    if run_directory.plan_file.exists() and not is_deployment(directory):
        alliance = resolve_addresses(alliance, read_plan(directory))
        return alliance, run_directory.authority_file, key_file or run_directory.authority_key_file
    check_addresses(directory, alliance)
    if key_file is None:
        raise DejimaError("--key-file is required, except in the directory of a `dejima cluster up`")
    return alliance, directory / AUTHORITY_FILE_NAME, key_file


class _PublisherLevels(LevelState):
    """Accepts the greeting of every release, and has no level until the publisher raises one."""

    capabilities = Capabilities(__version__, MIN_PROTOCOL_LEVEL, MAX_PROTOCOL_LEVEL, 0)

    def get_capabilities(self) -> Capabilities:
        return self.capabilities

    def handle_greeting(self, sender: str, remote: Capabilities) -> None:
        pass


def _create_identity(
    alliance: Alliance, authority: certificates.Credentials, authority_file: Path
) -> tuple[TlsIdentity, _PublisherLevels]:
    with tempfile.TemporaryDirectory() as directory:
        file = Path(directory, "credentials.pem")
        file.write_bytes(b"".join(certificates.issue_credentials(authority, PUBLISHER_NAME)))
        launch = NodeLaunch(
            name=PUBLISHER_NAME,
            alliance=alliance,
            listen_address="",
            data_directory=directory,
            authority_file=str(authority_file),
            certificate_file=str(file),
            private_key_file=str(file),
        )
        identity = TlsIdentity(launch)
        levels = identity.levels = _PublisherLevels(launch)
    return identity, levels


async def _send_to_nodes(
    alliance: Alliance, nodes: Iterable[str], identity: TlsIdentity, announcement: Announcement | None
) -> Replies:
    async def send_to_replicas(node: str) -> tuple[str, Capabilities | str]:
        """Only the primary accepts the connection."""
        replicas = (
            _Delivery(announcement).send_to(identity, node, each) for each in alliance.list_addresses(node)
        )
        return node, min(await asyncio.gather(*replicas), key=lambda reply: isinstance(reply, str))

    return dict(await asyncio.gather(*map(send_to_replicas, nodes)))


class _Delivery:
    """Implements `ConnectionHandler`. Without an announcement, it only reads the node's greeting."""

    def __init__(self, announcement: Announcement | None) -> None:
        self._announcement = announcement
        self._errors: asyncio.Queue[str] = asyncio.Queue()

    async def send_to(self, identity: TlsIdentity, node: str, address: str) -> Capabilities | str:
        connection = Connection(self, identity, NODE_GREETING, node, is_outbound=True)
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                await asyncio.get_running_loop().create_connection(
                    lambda: connection, *parse_address(address)
                )
                try:
                    return await self._errors.get() or connection.capabilities
                finally:
                    connection.abort()
        except OSError as error:
            return error.strerror or f"no answer within {TIMEOUT_SECONDS:g} s"

    def handle_established(self, connection: Connection) -> None:
        if self._announcement is None:
            self._errors.put_nowait("")
        else:
            send_announcement(connection, self._announcement)

    def handle_frame(self, connection: Connection, payload: bytes) -> None:
        if self._announcement is None:
            return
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
