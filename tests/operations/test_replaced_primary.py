"""A promoted standby that waits for PostgreSQL checks whether it has been replaced."""

import asyncio
from contextlib import closing
from functools import partial

import psycopg
import pytest

from dejima.database.postgresql.prepared import INSERT_MARKER_SQL
from dejima.errors import ReplacedError
from dejima.runtime.tls import TlsIdentity
from dejima.server.peer_storage import PeerStorage
from dejima.tools.endpoints import find_peer_launch
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync

PREPARED_QUERY = "SELECT split_part(gid, ':', 3) FROM pg_prepared_xacts WHERE database = current_database()"


class ReplacedPrimary:
    """Confirms its epoch once. Its successor then prepares a transaction."""

    def __init__(self, prepare_transaction):
        self._prepare_transaction = prepare_transaction

    def list_snapshot_sources(self):
        return []

    async def check_not_replaced(self):
        if self._prepare_transaction is None:
            raise ReplacedError("replica 1 has taken over")
        self._prepare_transaction("of_successor")
        self._prepare_transaction = None


def test_replaced_primary_rolls_back_no_transaction_of_its_successor(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql"))
    cluster.stop_node("a")
    launch = find_peer_launch(cluster.directory, "a")

    def prepare_transaction(transaction_id):
        with psycopg.connect(launch.database_url, autocommit=True) as connection:
            connection.execute("BEGIN")
            [(identifier,)] = connection.execute(INSERT_MARKER_SQL.replace("$1", "%s"), [transaction_id])
            connection.execute(f"PREPARE TRANSACTION '{identifier}'")

    prepare_transaction("aborted")
    primary = ReplacedPrimary(prepare_transaction)
    with closing(PeerStorage(launch, TlsIdentity(launch))) as storage, closing(storage.managed_database):
        recovery = storage.retry_while_unavailable(partial(storage.recover_database, primary), primary)
        with pytest.raises(ReplacedError):
            asyncio.run(recovery)

    assert ("of_successor",) in cluster.query_database("a", PREPARED_QUERY)
    cluster.start_node("a")
    assert cluster.query_database("a", PREPARED_QUERY) == []


@pytest.mark.parametrize("restarts_standby", [False, True])
def test_starting_primary_serves_while_the_witnesses_cannot_recover(
    start_alliance, postgresql_url, restarts_standby
):
    cluster = start_alliance(create_replicated_alliance(database=postgresql_url))
    former_primary = wait_until_in_sync(cluster)
    absent_witness, restarted_witness, _ = cluster.manifest.witnesses
    address, _, database_name = postgresql_url.rpartition("/")

    def restart_node(name):
        cluster.kill_node(name)
        cluster.start_node(name, wait=False)

    def find_waiting_primary():
        for name in REPLICAS:
            events = [entry["event"] for entry in cluster.read_log(name)[log_sizes[name] :]]
            if "promoted" in events and "database_unavailable" in events[events.index("promoted") :]:
                return name
        return None

    def has_all_standbys(name):
        entries = cluster.read_log(name)[log_sizes[name] :]
        changes = [entry["in_sync"] for entry in entries if entry["event"] == "replicas_changed"]
        return not changes or len(changes[-1]) == len(REPLICAS)

    with psycopg.connect(f"{address}/postgres", autocommit=True) as connection:
        cluster.stop_node(absent_witness)
        log_sizes = {name: len(cluster.read_log(name)) for name in REPLICAS}
        connection.execute(f"ALTER DATABASE {database_name} ALLOW_CONNECTIONS false")
        connection.execute(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = %s", [database_name]
        )
        restart_node(former_primary)
        primary = wait_until(find_waiting_primary)
        wait_until(lambda: has_all_standbys(primary))
        restart_node(restarted_witness)
        if restarts_standby:
            restart_node(next(name for name in REPLICAS if name != primary))
        connection.execute(f"ALTER DATABASE {database_name} ALLOW_CONNECTIONS true")

    cluster.commit_when_available(find_primary(cluster), "INSERT INTO note VALUES (1, 'local')")
    assert cluster.query_database("a", "SELECT body FROM note") == [("local",)]
