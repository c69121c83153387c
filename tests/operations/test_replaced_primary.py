"""A promoted standby that waits for PostgreSQL checks whether it has been replaced."""

import asyncio
from contextlib import closing, contextmanager
from functools import partial

import psycopg
import pytest

from dejima.backends.postgresql.apply.prepared import INSERT_MARKER_SQL
from dejima.errors import ReplacedError
from dejima.runtime.tls import TlsIdentity
from dejima.server.peer_storage import PeerStorage
from dejima.tools.endpoints import find_peer_launch
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync

PREPARED_QUERY = "SELECT split_part(gid, ':', 3) FROM pg_prepared_xacts WHERE database = current_database()"


def prepare_marker(url, transaction_id, sql=""):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"BEGIN; {sql}")
        [(identifier,)] = connection.execute(INSERT_MARKER_SQL.replace("$1", "%s"), [transaction_id])
        connection.execute(f"PREPARE TRANSACTION '{identifier}'")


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

    prepare_transaction = partial(prepare_marker, launch.database_url)
    prepare_transaction("aborted")
    primary = ReplacedPrimary(prepare_transaction)
    with closing(PeerStorage(launch, TlsIdentity(launch))) as storage, closing(storage.managed_database):
        recovery = storage.retry_while_unavailable(partial(storage.recover_database, primary), primary)
        with pytest.raises(ReplacedError):
            asyncio.run(recovery)

    assert ("of_successor",) in cluster.query_database("a", PREPARED_QUERY)
    cluster.start_node("a")
    assert cluster.query_database("a", PREPARED_QUERY) == []


def test_primary_rolls_back_what_its_predecessor_prepares_after_the_takeover(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql"))

    prepare_marker(find_peer_launch(cluster.directory, "a").database_url, "late", "TABLE item FOR UPDATE")

    wait_until(lambda: cluster.query_database("a", PREPARED_QUERY) == [], 20)
    cluster.commit_transaction("b", "UPDATE item SET value = 1 WHERE id = 1")


@contextmanager
def refuse_connections(url):
    address, _, database_name = url.rpartition("/")
    with psycopg.connect(f"{address}/postgres", autocommit=True) as connection:
        connection.execute(f"ALTER DATABASE {database_name} ALLOW_CONNECTIONS false")
        connection.execute(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = %s", [database_name]
        )
        yield
        connection.execute(f"ALTER DATABASE {database_name} ALLOW_CONNECTIONS true")


def list_new_events(cluster, log_sizes, name):
    return [entry["event"] for entry in cluster.read_log(name)[log_sizes[name] :]]


def find_waiting_primary(cluster, log_sizes):
    for name in log_sizes:
        events = list_new_events(cluster, log_sizes, name)
        if "promoted" in events and "database_unavailable" in events[events.index("promoted") :]:
            return name
    return None


def has_all_standbys(cluster, log_sizes, name):
    entries = cluster.read_log(name)[log_sizes[name] :]
    changes = [entry["in_sync"] for entry in entries if entry["event"] == "replicas_changed"]
    return not changes or len(changes[-1]) == len(REPLICAS)


def test_replica_that_is_replaced_while_it_waits_for_postgresql_steps_down(start_alliance, postgresql_url):
    """Each further attempt to open the database would end the backends of its successor."""
    cluster = start_alliance(create_replicated_alliance(database=postgresql_url))
    former_primary = wait_until_in_sync(cluster)
    log_sizes = {name: len(cluster.read_log(name)) for name in REPLICAS}

    with refuse_connections(postgresql_url):
        cluster.kill_node(former_primary)
        cluster.start_node(former_primary, wait=False)
        replaced = wait_until(partial(find_waiting_primary, cluster, log_sizes))
        wait_until(partial(has_all_standbys, cluster, log_sizes, replaced))
        log_sizes = {name: len(cluster.read_log(name)) for name in REPLICAS}
        cluster.pause_node(replaced)
        wait_until(partial(find_waiting_primary, cluster, log_sizes))
        cluster.resume_node(replaced)

        wait_until(lambda: "demoted" in list_new_events(cluster, log_sizes, replaced))

    cluster.commit_when_available(find_primary(cluster), "INSERT INTO note VALUES (1, 'local')")


@pytest.mark.parametrize("restarts_standby", [False, True])
def test_starting_primary_serves_while_the_witnesses_cannot_recover(
    start_alliance, postgresql_url, restarts_standby
):
    cluster = start_alliance(create_replicated_alliance(database=postgresql_url))
    former_primary = wait_until_in_sync(cluster)
    absent_witness, restarted_witness, _ = cluster.manifest.witnesses

    def restart_node(name):
        cluster.kill_node(name)
        cluster.start_node(name, wait=False)

    cluster.stop_node(absent_witness)
    log_sizes = {name: len(cluster.read_log(name)) for name in REPLICAS}
    with refuse_connections(postgresql_url):
        restart_node(former_primary)
        primary = wait_until(partial(find_waiting_primary, cluster, log_sizes))
        wait_until(partial(has_all_standbys, cluster, log_sizes, primary))
        restart_node(restarted_witness)
        if restarts_standby:
            restart_node(next(name for name in REPLICAS if name != primary))

    cluster.commit_when_available(find_primary(cluster), "INSERT INTO note VALUES (1, 'local')")
    assert cluster.query_database("a", "SELECT body FROM note") == [("local",)]
