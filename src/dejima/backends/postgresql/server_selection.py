"""Selects the server on which a peer starts. Only the last one is known to have all unmanaged rows."""

from collections.abc import Callable
from contextlib import closing, suppress
from typing import NamedTuple

from msgspec.structs import replace
from psycopg.conninfo import conninfo_to_dict

from dejima.backends.postgresql.catalog.queries import COMMITS_TABLE, OWN_SCHEMA, RELATIONS
from dejima.backends.postgresql.connection import Connection, list_addresses, open_probe
from dejima.backends.postgresql.errors import ServerError
from dejima.backends.postgresql.pinned_url import PinnedUrl
from dejima.config.model import PeerConfig
from dejima.engine.commits.metadata import TIMELINES
from dejima.engine.commits.timelines import ServerIdentity, TimelineHistory
from dejima.errors import DatabaseUnavailableError, StorageError

_LINEAGE_SQL = f"""SELECT concat(system_identifier, ':', to_regclass('{COMMITS_TABLE}')::oid)
FROM pg_catalog.pg_control_system()"""
_STATE_SQL = f"""SELECT coalesce(max(position), 0), (SELECT value FROM {OWN_SCHEMA}.metadata WHERE name = $1),
    EXISTS (SELECT FROM ({RELATIONS}) AS r WHERE oid = root AND relkind IN ('r', 'p') AND NOT is_guarded)
FROM {COMMITS_TABLE}"""


class _Candidate(NamedTuple):
    server: ServerIdentity
    lineage: str
    position: int = 0
    history: bytes | None = None
    """The encoded `TimelineHistory`, which each start of the peer changes."""
    has_unguarded_tables: bool = False
    """A directly created table is unmanaged until the next start, whatever the configuration."""

    def is_ancestor_of(self, server: ServerIdentity, lineage: str) -> bool:
        """Return whether `server`, which has `lineage`, is a promoted physical copy of this database."""
        return "" < self.server.timeline < server.timeline and self.lineage == lineage != ""


def record_server(history: TimelineHistory, connection: Connection) -> TimelineHistory:
    return replace(history, server=connection.server, server_lineage=_read_lineage(connection))


def select_server(url: str, read_history: Callable[[], TimelineHistory], config: PeerConfig) -> str:
    """Restrict `url` to a writable server: the last one or else the first, unless it has a promoted copy.

    Skip a former primary that may lack unmanaged rows. Raise `DatabaseUnavailableError` if no server remains.
    """
    addresses, hosts = list_addresses(url), str(conninfo_to_dict(url).get("host", "")).split(",")
    unresolved_hosts = set(hosts).difference(each.host for each in addresses)
    if len(addresses) + len(unresolved_hosts) < 2:
        return url
    history = read_history()
    if (last_server := history.server) is None:
        return url
    last_addresses = [each for each in addresses if last_server.has_address(each)] or [
        each for each in addresses if each.host and last_server.has_address(each._replace(hostaddr=""))
    ]
    resolved_hosts = {(each.host or each.hostaddr, each.port) for each in addresses}
    has_single_host = len(resolved_hosts) + len(unresolved_hosts) == 1
    if has_single_host and not last_addresses:
        return url
    has_unmanaged_tables = config.managed_tables != "all" or bool(config.exempt_tables)
    candidates, causes = [], []
    for address in sorted(addresses, key=lambda each: each not in last_addresses):
        try:
            candidate = _read_candidate(PinnedUrl.from_server(url, address))
        except StorageError as error:
            causes.append(str(error))
            continue
        accepts_backup = has_single_host and address in last_addresses
        if (
            has_unmanaged_tables
            and not accepts_backup
            and candidate.is_ancestor_of(last_server, history.server_lineage)
        ):
            causes.append(_describe_former_primary(candidate.server, last_server))
        else:
            candidates.append(candidate)
    if not candidates:
        raise DatabaseUnavailableError("\n".join(causes))
    return PinnedUrl.from_server(url, _select_promoted_copy(candidates, has_unmanaged_tables))


def _select_promoted_copy(candidates: list[_Candidate], has_unmanaged_tables: bool) -> ServerIdentity:
    """Return the first of `candidates`, or its copy that was promoted after the peer's last start there."""
    selected, *others = candidates
    for other in others:
        if selected.is_ancestor_of(other.server, other.lineage) and other.history == selected.history:
            if has_unmanaged_tables or selected.has_unguarded_tables:
                raise DatabaseUnavailableError(
                    f"{selected.server.host}:{selected.server.port} and its promoted copy "
                    f"{other.server.host}:{other.server.port} both accept writes, at positions "
                    f"{selected.position} and {other.position}, and either may have unmanaged rows that the "
                    "other lacks. Stop the server that the peer must not use"
                )
            selected = other
    return selected.server


def _read_candidate(url: PinnedUrl) -> _Candidate:
    with closing(open_probe(url)) as connection:
        lineage = _read_lineage(connection)
        with suppress(ServerError):  # The peer may not be installed there.
            return _Candidate(connection.server, lineage, *connection.fetch_rows(_STATE_SQL, TIMELINES)[0])
        return _Candidate(connection.server, lineage)


def _read_lineage(connection: Connection) -> str:
    """Return "" if the role may not read it."""
    with suppress(ServerError):
        return str(connection.fetch_rows(_LINEAGE_SQL)[0][0])
    return ""


def _describe_former_primary(server: ServerIdentity, last_server: ServerIdentity) -> str:
    return (
        f"{server.host}:{server.port} is a former primary or its backup, and lacks the unmanaged rows "
        f"of the promoted server that answered at {last_server.host}:{last_server.port}. Make that server "
        "reachable or, if it is lost, list only one host in the database URL"
    )
