"""Private markers: text in a member's private columns that names the member and must exist nowhere else."""

import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from dejima.tools.manifest import PeerEntry, read_manifest
from dejima.verification.history.records import MarkerScan

CHUNK_BYTES = 1 << 22
MAX_MARKER_BYTES = 128

_MARKER_PATTERN = re.compile(rb"<<(\w{1,100})>>")


def format_marker(peer: str) -> str:
    return f"<<{peer}>>"


def find_marker_owners(data: bytes) -> set[str]:
    return {name.decode() for name in set(_MARKER_PATTERN.findall(data))}


def scan_nodes(directory: Path) -> Iterator[MarkerScan]:
    """Search the data directory, the mirror directory and the log file of each node on this machine."""
    for name, entry in read_manifest(directory).nodes.items():
        if entry.data_directory:
            files = [Path(entry.log_file), *Path(entry.data_directory).rglob("*")]
            if isinstance(entry, PeerEntry) and Path(entry.mirror).is_absolute():
                files += Path(entry.mirror).rglob("*")
            locations = {owner: str(file) for file in files for owner in _scan_file(file)}
            yield MarkerScan(name.partition(".")[0], locations)  # Mirrors and standbys belong to the member.


def _scan_file(path: Path) -> Iterator[str]:
    with suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
        overlap = b""
        while chunk := file.read(CHUNK_BYTES):
            yield from find_marker_owners(overlap + chunk)
            overlap = chunk[-MAX_MARKER_BYTES:]
