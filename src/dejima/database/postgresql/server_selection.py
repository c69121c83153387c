"""Selects the server on which a peer starts. Only the last one is known to have all unmanaged rows."""

from collections.abc import Callable
from contextlib import closing, suppress

from msgspec.structs import replace
from psycopg.conninfo import conninfo_to_dict

from dejima.config.model import PeerConfig
from dejima.database.postgresql.connection import Connection, list_addresses, open_probe
from dejima.database.postgresql.errors import ServerError
from dejima.database.postgresql.pinned_url import PinnedUrl, ServerIdentity
from dejima.database.postgresql.queries import COMMITS_TABLE
from dejima.database.timelines import TimelineHistory
from dejima.errors import DatabaseUnavailableError, StorageError

_LINEAGE_SQL = f"""SELECT concat(system_identifier, ':', to_regclass('{COMMITS_TABLE}')::oid)
FROM pg_catalog.pg_control_system()"""


def record_server(history: TimelineHistory, connection: Connection) -> TimelineHistory:
    return replace(history, server=connection.server, server_lineage=_read_lineage(connection))


def select_server(url: str, read_history: Callable[[], TimelineHistory], config: PeerConfig) -> str:
    """Restrict `url` to the last server if that accepts writes, and otherwise to the first one that does.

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
    if not (last_addresses or last_server.host in unresolved_hosts):
        return url
    has_unmanaged_tables = config.managed_tables != "all" or bool(config.exempt_tables)
    causes = []
    for address in sorted(addresses, key=lambda each: each not in last_addresses):
        try:
            with closing(open_probe(PinnedUrl.from_server(url, address))) as connection:
                if address in last_addresses or not (
                    has_unmanaged_tables and _is_superseded(connection, history)
                ):
                    return PinnedUrl.from_server(url, connection.server)
                causes.append(_describe_former_primary(connection.server, last_server))
        except StorageError as error:
            causes.append(str(error))
    raise DatabaseUnavailableError("\n".join(causes))


def _is_superseded(connection: Connection, history: TimelineHistory) -> bool:
    """Return whether `history.server` is a physical copy of this database that has been promoted since."""
    assert history.server is not None
    is_older = "" < connection.server.timeline < history.server.timeline
    return is_older and bool(history.server_lineage) and _read_lineage(connection) == history.server_lineage


def _read_lineage(connection: Connection) -> str:
    """Return "" if the role may not read it."""
    with suppress(ServerError):
        return str(connection.fetch_rows(_LINEAGE_SQL)[0][0])
    return ""


def _describe_former_primary(server: ServerIdentity, last_server: ServerIdentity) -> str:
    return (
        f"{server.host}:{server.port} is a former primary or its backup, and lacks the unmanaged rows "
        f"that were written at {last_server.host}:{last_server.port}. Start that server or, if it is lost, "
        "remove it from the database URL"
    )
