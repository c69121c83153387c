"""Compares the copies of groups that cannot change, because a member of a local cluster is stopped."""

from collections.abc import Iterator
from contextlib import ExitStack, closing
from functools import cache, partial
from pathlib import Path

from dejima.backends.connect import get_sqlite_path, select_system
from dejima.client import Client, ClientError
from dejima.config.model import Alliance, Group, SharedTable
from dejima.config.peer import MANAGED_MYSQL, MANAGED_POSTGRESQL, load_peer
from dejima.engine.copies.comparison import TableReport, compare_scans
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.interface import Database
from dejima.model.changes import Row
from dejima.model.values import InvalidValueError, RowCanonicalizer
from dejima.rules.rows import build_getter
from dejima.sql.dialect import Dialect
from dejima.sql.text import quote_names
from dejima.tools.cluster import get_mysql_directory, get_postgresql_directory, stop_unused_servers
from dejima.tools.manifest import ClusterError, Manifest, read_manifest
from dejima.tools.replicas import find_latest_replica, is_peer_stopped, list_database_urls

PAGE_ROW_COUNT = 20_000
REQUEST_TIMEOUT_SECONDS = 60.0


def compare_offline_groups(
    directory: Path, alliance: Alliance, groups: dict[str, Group]
) -> Iterator[TableReport]:
    """Read stopped peers from their databases, and running ones through their client ports."""
    with ExitStack() as resources:
        open_source = cache(partial(_open_source, directory, alliance, read_manifest(directory), resources))
        for group_name, group in groups.items():
            for name, table in group.tables.items():
                scans = {
                    peer: partial(open_source(peer).scan_shared_table, group_name, name)
                    for peer in group.members
                }
                yield compare_scans(f"{group_name}_{name}", table, scans)


class _RunningPeer:
    def __init__(self, name: str, alliance: Alliance, client: Client, dialect: Dialect) -> None:
        self._dialect = dialect
        self._name = name
        self._alliance = alliance
        self._client = client

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]:
        definition = self._alliance.groups[group].tables[table]
        canonicalize_row = RowCanonicalizer(
            definition.columns, self._dialect.numeric_text_types
        ).canonicalize_row
        try:
            for page in self._fetch_pages(f"{group}_{table}", definition):
                yield from map(canonicalize_row, page)
        except (ClientError, InvalidValueError) as error:
            raise ClusterError(f"cannot read {group}_{table} at {self._name}: {error}") from error

    def _fetch_pages(self, sql_name: str, table: SharedTable) -> Iterator[list[Row]]:
        last_key: Row = ()
        limit = PAGE_ROW_COUNT
        while True:
            key_filter = _format_key_filter(table) if last_key else ""
            sql = f'SELECT {quote_names(table.columns)} FROM "{sql_name}" {key_filter}'
            sql += f" ORDER BY {quote_names(table.key)} LIMIT {limit}"
            try:
                rows = self._client.execute_query(sql, _bind_key(last_key)).rows
            except ClientError as error:
                if error.code != "result_too_large" or limit == 1:
                    raise
                limit = max(1, limit // 8)
                continue
            yield rows
            if len(rows) < limit:
                return
            last_key = build_getter(list(table.columns), table.key)(rows[-1])


def _open_source(
    directory: Path, alliance: Alliance, manifest: Manifest, resources: ExitStack, name: str
) -> _RunningPeer | Database | ReadSnapshot:
    entry = manifest.peers.get(name)
    if entry is None:
        raise ClusterError(f"{name} has never been started; run `dejima cluster up {directory}`")
    if not is_peer_stopped(directory, name, entry):
        client = Client(
            [entry.http_url, *(standby.http_url for standby in entry.standbys)],
            entry.token,
            authority_file=manifest.authority_file,
            timeout_seconds=REQUEST_TIMEOUT_SECONDS,
        )
        dialect = select_system(entry.database_url).load_dialect()
        return _RunningPeer(name, alliance, resources.enter_context(client), dialect)

    peer = load_peer(directory, alliance, name)
    url = list_database_urls(name, entry)[find_latest_replica(name, entry)]
    if (path := get_sqlite_path(url)) and not path.exists():
        raise ClusterError(
            f"the database of {name}, {url}, does not exist; run `dejima cluster up {directory}`"
        )
    if peer.database == MANAGED_POSTGRESQL:
        from dejima.tools import postgresql

        resources.callback(stop_unused_servers, directory)
        url = postgresql.create_database(get_postgresql_directory(entry), name)
    elif peer.database == MANAGED_MYSQL:
        from dejima.tools import mysql

        resources.callback(stop_unused_servers, directory)
        mysql.ensure_server(get_mysql_directory(entry))
        url = mysql.create_member_database(get_mysql_directory(entry), name)
    system = select_system(url)
    if not system.is_embedded and system.is_uninstalled(url):
        raise ClusterError(f"the database of {name} lacks the peer's tables: it is uninstalled or lost")
    return resources.enter_context(closing(system.open_stopped_database(alliance, peer, url)))


def _format_key_filter(table: SharedTable) -> str:
    parameters = ", ".join(f":key_{index}" for index in range(len(table.key)))
    return f"WHERE ({quote_names(table.key)}) > ({parameters})"


def _bind_key(key: Row) -> dict[str, object]:
    return {f"key_{index}": value for index, value in enumerate(key)}
