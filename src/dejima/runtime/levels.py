"""The protocol level that is in effect at a node, and how greetings raise it (model/levels.pml).

Each connection begins with the sender's level, and repeats it after a raise. The receiver stores a higher
level, or closes the connection, before it reads the next frame. So no node handles a message of a level that
it has not stored, and other frames need not name their level.
"""

import logging
from collections.abc import Callable
from pathlib import Path
from threading import Lock

from msgspec import DecodeError, Struct, json, msgpack

from dejima import __version__
from dejima.config.launch import NodeLaunch
from dejima.config.levels import MAX_PROTOCOL_LEVEL, MIN_PROTOCOL_LEVEL
from dejima.config.publication import PUBLISHER_NAME, LevelOrder
from dejima.errors import DejimaError, StorageError
from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.framing import Capabilities
from dejima.storage.files import replace_file

LEVEL_FILE_NAME = "protocol_level"

logger = logging.getLogger(__name__)


class _StoredLevel(Struct):
    level: int
    signed_order: bytes = b""


def _read_stored_level(file: Path) -> _StoredLevel | None:
    try:
        stored = json.decode(file.read_bytes(), type=_StoredLevel)
    except FileNotFoundError:
        return None
    except DecodeError as error:
        raise StorageError(f"{file} is corrupt ({error}); delete it to use alliance.toml's level") from None
    if not MIN_PROTOCOL_LEVEL <= stored.level <= MAX_PROTOCOL_LEVEL:
        fix = (
            "the level has been raised, so install a later release"
            if stored.level > MAX_PROTOCOL_LEVEL
            else "run the previous release until the level has been raised"
        )
        raise StorageError(f"{file.parent} has protocol_level={stored.level}, {_describe_support()}; {fix}")
    return stored


def _describe_support() -> str:
    return f"but release {__version__} supports levels {MIN_PROTOCOL_LEVEL} to {MAX_PROTOCOL_LEVEL}"


class LevelState:
    """The level of alliance.toml counts only until the first contact with another process stores it."""

    def __init__(self, launch: NodeLaunch) -> None:
        """Raise `StorageError` if the data directory has a level that this release does not support."""
        self._file = Path(launch.data_directory, LEVEL_FILE_NAME)
        self._file_lock = Lock()
        self._stored = _read_stored_level(self._file)
        self._current = self._stored or _StoredLevel(launch.alliance.protocol_level)
        self._name = launch.name
        self._alliance_name, self._authority_file = launch.alliance.name, launch.authority_file
        self.owns_directory = False
        """False in a command, which stores nothing."""
        self.listeners: set[Callable[[], None]] = set()
        """Each is called after a raise, before this node sends any frame of the new level."""
        self.copy_names: dict[str, str] = {}
        """By address, the mirror process and the other replicas of this peer."""
        self._copies: dict[str, Capabilities] = {}
        """From the latest greeting at each of those addresses."""
        self._releases: dict[str, str] = {}

    @property
    def level(self) -> int:
        return self._current.level

    def get_capabilities(self) -> Capabilities:
        copies = [self._copies.get(address) for address in self.copy_names]
        max_copy_level = min((each.max_level if each else 0 for each in copies), default=None)
        return Capabilities(
            __version__,
            MIN_PROTOCOL_LEVEL,
            MAX_PROTOCOL_LEVEL,
            self._current.level,
            self._current.signed_order,
            max_copy_level,
        )

    def list_releases(self) -> dict[str, str]:
        """Return the release of each node and copy at its latest greeting."""
        copies = {name: self._copies.get(address) for address, name in self.copy_names.items()}
        return self._releases | {name: each.release for name, each in copies.items() if each}

    def record_copy(self, address: str, remote: Capabilities) -> None:
        """Check the greeting of a standby or a mirror process, without adopting its level. Thread-safe."""
        self._copies[address] = remote
        self._check_greeting(address, remote)

    def _check_greeting(self, sender: str, remote: Capabilities) -> None:
        """Raise `ProtocolViolationError` unless both releases support the higher of the two levels."""
        self.check_support(sender, remote)
        if remote.level > MAX_PROTOCOL_LEVEL:
            raise ProtocolViolationError(
                f"{sender} has protocol_level={remote.level}, {_describe_support()}; upgrade this node"
            )
        if self._stored is None and remote.level == self.level:
            self._store_level(self._current)

    def check_support(self, sender: str, remote: Capabilities) -> None:
        if remote.max_level < self.level:
            raise ProtocolViolationError(
                f"this node has protocol_level={self.level}, but release {remote.release} of {sender} "
                f"supports levels {remote.min_level} to {remote.max_level}; upgrade {sender}"
            )

    def handle_greeting(self, sender: str, remote: Capabilities) -> None:
        """Adopt a higher level if the authority has signed it, or raise `ProtocolViolationError`."""
        if sender not in (PUBLISHER_NAME, self._name):
            self._releases[sender] = remote.release
        self._check_greeting(sender, remote)
        is_raised = remote.level > self.level
        # The publisher's order replaces one that a former authority has signed.
        if is_raised or (sender == PUBLISHER_NAME and remote.level == self.level and remote.signed_order):
            self._verify_order(sender, remote)
            self._store_level(_StoredLevel(remote.level, remote.signed_order))
        if is_raised:
            logger.info("protocol_level_raised", extra={"level": self.level, "remote": sender})
            for listener in list(self.listeners):
                listener()

    def _verify_order(self, sender: str, remote: Capabilities) -> None:
        from dejima.certificates import verify_document

        try:
            content = verify_document(Path(self._authority_file).read_bytes(), remote.signed_order)
            order = msgpack.decode(content, type=LevelOrder)
        except (DejimaError, DecodeError, OSError):
            order = None
        if order != LevelOrder(self._alliance_name, remote.level):
            raise ProtocolViolationError(
                f"{sender} has protocol_level={remote.level} without the authority's signature, and this "
                f"node has {self.level}; correct the alliance.toml of the new node among the two, or run "
                "`dejima alliance publish`"
            )

    def _store_level(self, level: _StoredLevel) -> None:
        with self._file_lock:
            if level.level < self.level:
                return  # Another thread has raised it.
            if self.owns_directory:
                try:
                    temporary_file = self._file.with_suffix(".tmp")
                    temporary_file.write_bytes(json.encode(level))
                    replace_file(temporary_file, self._file)
                except OSError as error:
                    raise ProtocolViolationError(f"cannot write {self._file}: {error.strerror}") from error
            self._stored = self._current = level


class FollowingLevelState(LevelState):
    """That of a worker. Only its peer's main process adopts and stores a higher level."""

    def set_level(self, level: int, signed_order: bytes) -> None:
        is_raised, self._current = level > self.level, _StoredLevel(level, signed_order)
        for listener in list(self.listeners) if is_raised else ():
            listener()

    def handle_greeting(self, sender: str, remote: Capabilities) -> None:
        self._check_greeting(sender, remote)
