"""Tells whether a database has changed since its peer last stopped."""

from contextlib import suppress
from pathlib import Path

from dejima.backends.connect import get_sqlite_path
from dejima.config.launch import PeerLaunch
from dejima.storage.files import replace_file, sync_path


class StopStamp:
    """Create it before the database is opened. A killed SQLite peer or a replica leaves no stamp.

    A stamp has the size and time of the SQLite files, or else the definitions behind the views.
    """

    def __init__(self, launch: PeerLaunch) -> None:
        self._path = Path(launch.data_directory, "stopped")
        self._database_path = get_sqlite_path(launch.database_url)
        self._outlasts_crash = self._database_path is None and launch.replica_count == 1
        self._initial_files = self._describe_files()
        self.verified_version = ""
        """The outside version that needs no comparison, or "" to keep the previous stamp."""

    def has_changed(self, outside_version: str) -> bool:
        stamp = self._initial_files or outside_version.split()[0]
        return self._path.exists() and self._path.read_text() != stamp

    def record_verification(self, outside_version: str) -> None:
        self.verified_version = outside_version
        if self._outlasts_crash:
            self.write_stamp()
        elif self._path.exists():
            self._path.unlink()
            sync_path(self._path.parent)

    def write_stamp(self) -> None:
        """A SQLite database must be closed first. A stamp that a power loss tore would count as a change."""
        if self.verified_version:
            with suppress(OSError):
                stamp = self._describe_files() or self.verified_version.split()[0]
                if not self._path.exists() or self._path.read_text() != stamp:
                    temporary_file = self._path.with_suffix(".tmp")
                    temporary_file.write_text(stamp)
                    replace_file(temporary_file, self._path)

    def _describe_files(self) -> str:
        paths = [Path(f"{self._database_path}{suffix}") for suffix in ("", "-wal") if self._database_path]
        stats = [path.stat() for path in paths if path.exists()]
        return " ".join(f"{each.st_size}:{each.st_mtime_ns}" for each in stats if each.st_size)
