"""Reads the members' databases on this machine directly, without their peers."""

import secrets
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

import httpx

from dejima.client.operations import create_http_options
from dejima.config.peer import SQLITE_PREFIX
from dejima.errors import DatabaseUnavailableError
from dejima.tools import mysql
from dejima.tools.manifest import PeerEntry, RunDirectory, read_manifest
from dejima.tools.processes import get_running_pid
from dejima.verification.history.checksums import format_checksum_query
from dejima.verification.history.files import Recorder
from dejima.verification.history.records import CounterColumns, Read

MIN_READ_INTERVAL_SECONDS = 0.05
MAX_READ_INTERVAL_SECONDS = 1.0
MAX_READ_TIME_FRACTION = 0.05
HEALTH_TIMEOUT_SECONDS = 5.0


def compute_read_interval(read_seconds: float) -> float:
    """Return the delay before the next checksum query, whose cost grows with the number of new rows."""
    interval = max(MIN_READ_INTERVAL_SECONDS, read_seconds / MAX_READ_TIME_FRACTION)
    return min(interval, MAX_READ_INTERVAL_SECONDS)


class DatabaseReader:
    """Connects anew for each read, because a fault may replace the database at any time."""

    def __init__(self, peer: str, entry: PeerEntry, pid_file: Path, query: str, authority_file: str) -> None:
        self._peer = peer
        self._entry = entry
        self._pid_file = pid_file
        self._query = query
        self._authority_file = authority_file

    def read_checksum(self, clock: str, get_time: Callable[[], float]) -> Read | None:
        """Return None if the database cannot be read now."""
        url = self._entry.database_url
        is_replica = bool(self._entry.standbys) and url.startswith(SQLITE_PREFIX)
        was_primary = is_replica and self._is_primary()
        unix_time, sent_time, pid = time.time(), get_time(), self._get_serving_pid()
        query_functions = {"sqlite": _query_sqlite, "mysql": _query_mysql}
        checksum = query_functions.get(url.partition(":")[0], _query_postgresql)(url, self._query)
        if checksum is None:
            return None
        is_serving = pid is not None and pid == self._get_serving_pid()
        read = Read(self._peer, clock, sent_time, get_time(), checksum, True, is_serving, unix_time=unix_time)
        read.may_be_standby = is_replica and not (is_serving and was_primary and self._is_primary())
        return read

    def _is_primary(self) -> bool:
        """Return whether the replica that owns the database file confirms that it is the primary."""
        options = create_http_options(self._entry.http_url, self._entry.token, self._authority_file)
        with suppress(httpx.HTTPError), httpx.Client(**options, timeout=HEALTH_TIMEOUT_SECONDS) as http:
            return http.get("/health").is_success
        return False

    def _get_serving_pid(self) -> int | None:
        with suppress(OSError, ValueError):
            pid = int(Path(self._entry.data_directory, "ready").read_text())
            return pid if pid == get_running_pid(self._pid_file) else None
        return None


def create_database_readers(directory: Path, columns: CounterColumns) -> dict[str, DatabaseReader]:
    """Return a reader for each peer that this machine has started."""
    run_directory, manifest = RunDirectory(directory), read_manifest(directory)
    return {
        peer: DatabaseReader(
            peer,
            entry,
            run_directory.get_pid_file(peer),
            format_checksum_query(columns[peer]),
            manifest.authority_file,
        )
        for peer, entry in manifest.peers.items()
        if entry.database_url
    }


def record_direct_reads(readers: list[DatabaseReader], duration_seconds: float, record: Recorder) -> None:
    clock, deadline = f"observer-{secrets.token_hex(6)}", time.monotonic() + duration_seconds
    while (start_time := time.monotonic()) < deadline:
        for reader in readers:
            if read := reader.read_checksum(clock, time.monotonic):
                record(read)
        time.sleep(compute_read_interval(time.monotonic() - start_time))


def _query_sqlite(url: str, query: str) -> int | None:
    import apsw

    path = Path(url.removeprefix(SQLITE_PREFIX))
    with suppress(apsw.Error, OSError):
        inode = path.stat().st_ino
        with closing(apsw.Connection(str(path), apsw.SQLITE_OPEN_READONLY)) as connection:
            checksum: int = connection.execute(query).get
        # A replacement during the read could have paired one database with another's write-ahead log.
        return checksum if path.stat().st_ino == inode else None
    return None


def _query_mysql(url: str, query: str) -> int | None:
    with suppress(DatabaseUnavailableError):
        return int(mysql.run_sql(url, query)[0][0])
    return None


def _query_postgresql(url: str, query: str) -> int | None:
    import psycopg

    with suppress(psycopg.OperationalError), psycopg.connect(url, autocommit=True) as connection:
        return int(connection.execute(query.encode()).fetchall()[0][0])
    return None
