"""Checks P6 on every message."""

import zlib
from collections import defaultdict
from itertools import permutations

from dejima.protocol.messages import ChunkReply
from dejima.verification.simulation.layout import Layout
from dejima.verification.simulation.network import Packet
from dejima.verification.simulation.scheduler import ViolationError
from dejima.verification.simulation.tags import find_tags


class PrivacyChecker:
    """A tagged value may travel only between two members of a group that shares its scope."""

    def __init__(self, layout: Layout) -> None:
        self._allowed_scopes: defaultdict[tuple[str, ...], set[str]] = defaultdict(set)
        for group in layout.groups.values():
            for link in permutations(group.members, 2):
                self._allowed_scopes[link].update(group.scopes)

    def check_packet(self, packet: Packet) -> None:
        chunk = packet.message.chunk if isinstance(packet.message, ChunkReply) else b""
        for _, scope in find_tags(zlib.decompress(chunk) if chunk else packet.payload):
            if scope not in self._allowed_scopes[packet.sender, packet.receiver]:
                raise ViolationError(
                    f"P6: {packet.sender} sends data of scope {scope} to {packet.receiver}: {packet.message}"
                )
