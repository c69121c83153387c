"""Spreads the latest publication of the alliance over the connections that nodes have anyway."""

import logging
from collections.abc import Callable
from typing import Protocol

from msgspec import Struct, msgpack

from dejima.config.publication import EditReport
from dejima.errors import DejimaError
from dejima.runtime.connection import Connection
from dejima.runtime.framing import decode_payload

GOSSIP_PREFIX = b"\xc1"
"""No MessagePack value starts with this byte, so no frame of protocol messages does."""

logger = logging.getLogger(__name__)


class Announcement(Struct):
    version: int
    """Of the sender's publication, or 0."""
    signed_publication: bytes = b""
    """Only for a receiver that has announced a lower version."""
    error: str = ""
    """Why the sender did not adopt the receiver's publication."""
    report: EditReport | None = None
    """Only a witness or a peer's primary has one."""
    revocations: tuple[bytes, ...] = ()
    """Earlier signed publications, with generations that the sender's publication lacks."""


class PublicationSource(Protocol):
    @property
    def version(self) -> int: ...

    @property
    def signed_publication(self) -> bytes: ...

    @property
    def revocations(self) -> tuple[bytes, ...]: ...


def send_announcement(connection: Connection, announcement: Announcement) -> None:
    connection.send_frame(GOSSIP_PREFIX + msgpack.encode(announcement))


def decode_announcement(payload: bytes) -> Announcement:
    return decode_payload(msgpack.Decoder(Announcement).decode, payload.removeprefix(GOSSIP_PREFIX))


class Gossip:
    def __init__(
        self,
        source: PublicationSource,
        adopt_publication: Callable[[bytes], None],
        adopt_report: Callable[[str, EditReport], None],
        adopt_revocations: Callable[[list[bytes]], None],
    ) -> None:
        """`adopt_publication` updates `source`, or raises `DejimaError`."""
        self._source = source
        self._adopt_publication = adopt_publication
        self._adopt_report = adopt_report
        self._adopt_revocations = adopt_revocations
        self._report: EditReport | None = None
        self.connections: set[Connection] = set()

    def add_connection(self, connection: Connection) -> None:
        self.connections.add(connection)
        if self._source.version:
            self._announce(connection)

    def announce_report(self, report: EditReport) -> None:
        previous, self._report = self._report, report
        if report != previous and self._source.version:
            self._announce_to_all()

    def handle_frame(self, connection: Connection, payload: bytes) -> None:
        announcement, source = decode_announcement(payload), self._source
        try:
            if revocations := [each for each in announcement.revocations if each not in source.revocations]:
                self._adopt_revocations(revocations)
                if any(each in source.revocations for each in revocations):
                    self._announce_to_all()
            if announcement.report is not None:
                self._adopt_report(connection.node, announcement.report)
            if announcement.error or announcement.version == source.version:
                return
            if announcement.version < source.version:
                return self._announce(connection, source.signed_publication)
            if not announcement.signed_publication:
                return self._announce(connection)
            self._adopt_publication(announcement.signed_publication)
        except (DejimaError, OSError) as error:
            logger.warning("publication_refused", extra={"remote": connection.node, "cause": str(error)})
            return send_announcement(connection, Announcement(source.version, error="it refuses the file"))
        logger.info("publication_adopted", extra={"version": source.version})
        self._announce_to_all()

    def _announce_to_all(self) -> None:
        for connection in list(self.connections):
            self._announce(connection)

    def _announce(self, connection: Connection, signed_publication: bytes = b"") -> None:
        source = self._source
        announcement = Announcement(source.version, signed_publication, "", self._report, source.revocations)
        send_announcement(connection, announcement)
