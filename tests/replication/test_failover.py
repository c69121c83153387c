"""Real replicas of peer a, which lose their primary under load."""

import itertools
import json
import os
import shutil
import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import httpx
import psycopg
import pytest

from dejima.protocol.consensus.startup_validator import HEARTBEAT_SECONDS
from dejima.tools import postgresql
from dejima.tools.manifest import RunDirectory
from dejima.verification.history.faults.proxy import Proxy
from tests.backends.postgresql.test_server_failures import Servers
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import (
    INCREMENT,
    REPLICAS,
    create_replicated_alliance,
    find_primary,
    open_client,
    wait_until_in_sync,
    write_continuously,
)


@pytest.fixture(scope="module", params=["sqlite", "postgresql"])
def module_cluster(request, start_module_alliance):
    keys = {}
    if request.param == "postgresql":
        keys["database"] = request.getfixturevalue("create_postgresql_database")()
    return start_module_alliance(create_replicated_alliance(**keys))


@pytest.fixture
def cluster(module_cluster):
    module_cluster.start_all_nodes()
    return module_cluster


def test_standbys_replace_killed_primaries_which_rejoin_with_any_disk(cluster, tmp_path):
    with open_client(cluster) as client:
        position = cluster.get_status(wait_until_in_sync(cluster))["position"]
        outcome = client.execute_statement(INCREMENT.format(3), idempotency_key="before")
        cursor = next(client.stream_changes(position)).cursor
        client.execute_statement(INCREMENT.format(4))
        with write_continuously(cluster) as wait_for_writes:
            for disk in ("current", "empty", "old"):
                primary = wait_until_in_sync(cluster)
                cluster.kill_node(primary)
                directory, old_copy = cluster.manifest.nodes[primary].data_directory, tmp_path / "old"
                if disk == "current":
                    shutil.copytree(directory, old_copy)
                else:
                    shutil.rmtree(directory)
                if disk == "old":
                    shutil.copytree(old_copy, directory)
                wait_for_writes()
                cluster.start_node(primary)

        assert client.execute_statement(INCREMENT.format(3), idempotency_key="before") == outcome
        assert next(client.stream_changes(cursor)).changes[0].new["id"] == 4


def test_hazard_55_replaced_primary_answers_no_read_and_commits_no_write(cluster):
    primary = wait_until_in_sync(cluster)
    query = "SELECT value FROM item WHERE id = 5"
    requests = [
        ("/v1/query", {"sql": query}),
        ("/v1/transactions", {"statements": [{"sql": query}]}),
        ("/v1/transactions", {"statements": [{"sql": INCREMENT.format(5)}]}),
    ]

    def send_request(path, body):
        with suppress(httpx.TransportError):
            return cluster.send_request(primary, "POST", path, json=body).status_code

    with ThreadPoolExecutor() as pool:
        cluster.pause_node(primary)
        try:
            cluster.commit_transaction("b", INCREMENT.format(5))
            responses = [pool.submit(send_request, *request) for request in requests]
            cluster.commit_transaction("b", INCREMENT.format(5))
        finally:
            cluster.resume_node(primary)

    assert 200 not in [response.result() for response in responses]
    assert cluster.query_rows(wait_until_in_sync(cluster), query) == [(2,)]
    assert cluster.send_request(primary, "GET", "/health").json()["error"]["code"] == "not_primary"


def test_sessions_of_a_replaced_primary_block_no_write_and_commit_no_read(cluster):
    primary = wait_until_in_sync(cluster)
    connect = partial(psycopg.connect, cluster.manifest.nodes[primary].sql_url, autocommit=True)

    with closing(connect()) as reader, closing(connect()) as writer:
        reader.execute("BEGIN; SELECT value FROM item WHERE id = 3")
        writer.execute(f"BEGIN; {INCREMENT.format(4)}")
        cluster.pause_node(primary)
        try:
            cluster.commit_transaction("b", INCREMENT.format("3 OR id = 4"))
            reader.pgconn.send_query(b"SELECT value FROM item WHERE id = 4; COMMIT")
        finally:
            cluster.resume_node(primary)

        assert reader.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR


def test_switchover_fails_no_write_and_libpq_finds_the_new_primary(cluster):
    former_primary = wait_until_in_sync(cluster)
    with (
        write_continuously(cluster),
        closing(psycopg.connect(cluster.manifest.nodes[former_primary].sql_url)) as session,
    ):
        session.execute(INCREMENT.format(6))
        assert "is now the primary" in run_command("peer", "switchover", cluster.directory, "a").stdout
        with pytest.raises(psycopg.errors.SerializationFailure):
            session.commit()

    assert wait_until_in_sync(cluster) != former_primary
    with pytest.raises(psycopg.OperationalError, match="not_primary"):
        psycopg.connect(cluster.manifest.nodes[former_primary].sql_url).execute(INCREMENT.format(6))
    with pytest.raises(psycopg.OperationalError, match="session is read-only"):
        psycopg.connect(cluster.manifest.nodes[former_primary].sql_url, target_session_attrs="read-write")
    with psycopg.connect(cluster.manifest.peers["a"].primary_sql_url) as connection:
        assert connection.execute(INCREMENT.format("6 RETURNING value")).fetchall() == [(1,)]


@pytest.mark.parametrize("worker_count", [0, 1])
@pytest.mark.parametrize("database", [{}, {"database": "postgresql"}], ids=["sqlite", "postgresql"])
def test_statement_at_a_stopping_primary_is_a_serialization_failure(start_alliance, database, worker_count):
    cluster = start_alliance(create_replicated_alliance(http_workers=worker_count, **database))
    primary = cluster.manifest.nodes[name := wait_until_in_sync(cluster)]

    def submit_write():
        return cluster.submit_transaction(name, INCREMENT.format(1), timeout_ms=300)["status"]

    def find_error():
        try:
            session.execute("SELECT value FROM item WHERE id = 2")
        except psycopg.Error as error:
            return error

    with closing(psycopg.connect(primary.sql_url, autocommit=True)) as session:
        for witness in cluster.manifest.witnesses:
            cluster.pause_node(witness)
        # The undecided write delays the stop. A write that times out before its proposal is refused instead.
        wait_until(lambda: submit_write() == "pending")
        os.kill(primary.pid, signal.SIGTERM)
        assert isinstance(wait_until(find_error), psycopg.errors.SerializationFailure)


def test_hazards_52_and_54_neither_an_old_disk_nor_a_removed_standby_takes_over(cluster):
    primary = wait_until_in_sync(cluster)
    removed, in_sync = (name for name in REPLICAS if name != primary)
    cluster.pause_node(removed)
    cluster.commit_transaction(primary, "INSERT INTO note VALUES (-1, 'private')")
    assert "is unreachable" in run_command("status", cluster.directory).stdout
    cluster.pause_node(in_sync)
    for name in (primary, in_sync):
        cluster.kill_node(name)
    shutil.rmtree(cluster.manifest.nodes[in_sync].data_directory)
    event_counts = {name: len(cluster.read_log(name)) for name in (removed, in_sync)}

    cluster.start_node(in_sync, wait=False)
    cluster.resume_node(removed)

    def list_decisions(name):
        events = [entry["event"] for entry in cluster.read_log(name)[event_counts[name] :]]
        return [event for event in events if event.startswith("promot")]

    wait_until(lambda: all(map(list_decisions, event_counts)))
    assert set(itertools.chain(*map(list_decisions, event_counts))) == {"promotion_blocked"}
    cluster.start_node(primary)
    outcome = cluster.commit_transaction(wait_until_in_sync(cluster), "DELETE FROM note WHERE id = -1")
    assert outcome["results"][0]["row_count"] == 1


def test_hazard_53_new_primary_shows_no_write_that_another_standby_lacks(cluster):
    primary = wait_until_in_sync(cluster)
    successor, lagging = (name for name in REPLICAS if name != primary)
    event_count = len(cluster.read_log(successor))
    # The primary logs b's heartbeats, and an unfinished frame of those would hold back the write's frame.
    paused_nodes = ["b", *cluster.manifest.witnesses]
    for name in paused_nodes:
        cluster.pause_node(name)
    time.sleep(2 * HEARTBEAT_SECONDS)
    cluster.commit_transaction(primary, "INSERT INTO note VALUES (-3, 'replicated')")
    cluster.pause_node(lagging)
    insert, query = "INSERT INTO note VALUES (-2, 'in flight')", "SELECT body FROM note WHERE id = -2"
    assert cluster.submit_transaction(primary, insert, timeout_ms=1000)["status"] == "pending"

    def has_record(name):
        segments = Path(cluster.manifest.nodes[name].data_directory).glob("log/*.log")
        return any(b"in flight" in segment.read_bytes() for segment in segments)

    wait_until(lambda: has_record(successor))
    for name in (lagging, primary):
        cluster.kill_node(name)
    assert not has_record(lagging)
    for name in paused_nodes:
        cluster.resume_node(name)

    wait_until(
        lambda: (
            "standbys_unavailable" in [entry["event"] for entry in cluster.read_log(successor)[event_count:]]
        )
    )

    assert cluster.query_database(successor, query) == []
    cluster.start_node(lagging)
    assert cluster.query_rows(find_primary(cluster), query) == [("in flight",)]


def test_replica_without_its_database_file_yields_after_a_restart_of_all(start_alliance):
    cluster = start_alliance(create_replicated_alliance())
    cluster.commit_transaction(wait_until_in_sync(cluster), "INSERT INTO note VALUES (1, 'kept')")
    for stop_node, name in itertools.product((cluster.pause_node, cluster.kill_node), REPLICAS):
        stop_node(name)
    for path in Path(cluster.manifest.nodes["a"].data_directory).glob("database.db*"):
        path.unlink()

    cluster.start_all_nodes()

    assert cluster.query_rows(wait_until_in_sync(cluster), "SELECT body FROM note") == [("kept",)]


def test_hazard_51_primary_writes_alone_only_once_the_removal_is_chosen(start_alliance):
    cluster = start_alliance(create_replicated_alliance(1, min_log_copies=1))
    assert wait_until_in_sync(cluster, REPLICAS[:2]) == "a"
    insert = "INSERT INTO note VALUES (1, 'alone')"
    for witness in cluster.manifest.witnesses:
        cluster.pause_node(witness)
    cluster.commit_transaction("a", "INSERT INTO note VALUES (0, 'without witnesses')")
    cluster.kill_node("a.standby1")

    assert (
        cluster.submit_transaction("a", insert, idempotency_key="k", timeout_ms=500)["status"] != "committed"
    )
    assert cluster.query_database("a", "SELECT id FROM note") == [(0,)]

    for witness in cluster.manifest.witnesses:
        cluster.resume_node(witness)
    with open_client(cluster) as client:
        client.execute_statement(insert, idempotency_key="k")
    assert "a has no standby that could take over" in run_command("status", cluster.directory).stdout


def test_deployed_peer_gains_two_standbys_as_the_manual_says(start_alliance):
    cluster = start_alliance(create_note_alliance("ab"), deployed=True)
    cluster.commit_transaction("a", "INSERT INTO note VALUES (0, 'before the standbys')")
    cluster.add_standbys("a", 2)
    assert wait_until_in_sync(cluster) == "a"

    with write_continuously(cluster):
        cluster.kill_node("a")
        shutil.rmtree(cluster.directory / "a")

    query = "SELECT body FROM note WHERE id = 0"
    assert cluster.query_rows(find_primary(cluster), query) == [("before the standbys",)]


def test_hazard_56_replaced_primary_applies_nothing_to_a_promoted_server(start_alliance, request, tmp_path):
    servers = Servers(tmp_path)
    for directory in (servers.primary, servers.standby):
        request.addfinalizer(partial(postgresql.stop_server, directory, "immediate"))
    cluster = start_alliance(create_replicated_alliance(database=servers.create_database("a")))
    former_primary = wait_until_in_sync(cluster)

    with write_continuously(cluster, allows_refusals=True) as wait_for_writes:
        servers.copy_primary()
        cluster.pause_node(former_primary)
        wait_for_writes()
        servers.kill_primary()
        cluster.resume_node(former_primary)
        postgresql.start_server(servers.standby, servers.standby_port)

    wait_until_in_sync(cluster)


def test_postgresql_server_fails_over_to_its_streaming_replica_under_load(start_alliance, request, tmp_path):
    servers = Servers(tmp_path)
    for directory in (servers.primary, servers.standby):
        request.addfinalizer(partial(postgresql.stop_server, directory, "immediate"))
    url = servers.create_database("a")
    cluster = start_alliance(create_replicated_alliance(database=url))
    primary = wait_until_in_sync(cluster)
    servers.copy_primary()
    (servers.standby / "data/standby.signal").touch()
    source = {"primary_conninfo": postgresql.get_database_url(servers.primary, "postgres")}
    postgresql.start_server(servers.standby, servers.standby_port, postgresql.CLUSTER_SETTINGS | source)
    replica = psycopg.connect(url, host="127.0.0.1", port=servers.standby_port, autocommit=True)

    def count_notes():
        return replica.execute("SELECT count(*) FROM note").fetchone()[0]

    with closing(replica), write_continuously(cluster, allows_refusals=True) as wait_for_writes:
        wait_until(count_notes)
        assert replica.execute("SELECT status FROM pg_stat_wal_receiver").fetchall() == [("streaming",)]
        replica.execute("ALTER SYSTEM SET primary_conninfo = ''")
        replica.execute("SELECT pg_reload_conf()")
        wait_for_writes()
        wait_until(lambda: cluster.query_rows(primary, "SELECT count(*) - 3 FROM note")[0][0] > count_notes())
        servers.kill_primary()
        assert replica.execute("SELECT pg_promote()").fetchall() == [(True,)]

    wait_until_in_sync(cluster)


def test_directly_changed_indexes_survive_a_failover_and_block_no_migration(start_alliance):
    cluster = start_alliance(create_replicated_alliance())
    primary = wait_until_in_sync(cluster)
    standbys = [name for name in REPLICAS if name != primary]
    directories = {name: Path(cluster.manifest.nodes[name].data_directory) for name in REPLICAS}

    def run_migration(script):
        (cluster.directory / "peers/a/migration.sql").write_text(script)
        assert run_command("reconfigure", cluster.directory).returncode == 0

    with closing(sqlite3.connect(directories[primary] / "database.db")) as connection:
        run_migration(
            "ALTER TABLE note ADD COLUMN tag TEXT; CREATE INDEX by_tag ON note (tag);"
            "CREATE INDEX reused ON note (body); CREATE INDEX removed ON note (body);"
        )
        connection.executescript("CREATE INDEX direct ON note (body); DROP INDEX by_tag; DROP INDEX reused")
        run_migration("DROP INDEX direct; ALTER TABLE note DROP COLUMN tag; CREATE INDEX reused ON note (id)")
        connection.executescript("DROP INDEX removed; CREATE INDEX retained ON note (body)")
    query = "SELECT name FROM pragma_index_list('note') WHERE name NOT GLOB 'dejima_*' ORDER BY 1"
    wait_until(lambda: all(("retained",) in cluster.query_database(name, query) for name in standbys))

    cluster.kill_node(primary)

    assert cluster.query_database(find_primary(cluster, standbys), query) == [("retained",), ("reused",)]


@pytest.mark.parametrize("restarts_all", [False, True])
def test_standby_replaces_a_primary_that_alone_cannot_reach_postgresql(
    create_postgresql_database, start_alliance, request, restarts_all
):
    url = create_postgresql_database()
    port = httpx.URL(url).port
    cluster = start_alliance(create_replicated_alliance(database=url))
    for name in REPLICAS:
        cluster.kill_node(name)
    peer_file = cluster.directory / "peers/a/peer.toml"
    peer_text, proxies = peer_file.read_text(), {}

    def start_behind_proxy(name):
        address = proxies[name].addresses[name, "database"]
        peer_file.write_text(peer_text.replace(f"127.0.0.1:{port}", address))
        cluster.start_node(name, wait=False)

    for name in REPLICAS:
        proxies[name] = proxy = Proxy({(name, "database"): port})
        request.addfinalizer(proxy.close)
        start_behind_proxy(name)
    primary = wait_until_in_sync(cluster)

    restarted_names = REPLICAS if restarts_all else ()
    for stop_node, name in itertools.product((cluster.pause_node, cluster.kill_node), restarted_names):
        stop_node(name)
    proxies[primary].close()
    for name in restarted_names:
        start_behind_proxy(name)

    successor = find_primary(cluster, [name for name in REPLICAS if name != primary])
    cluster.commit_when_available(successor, INCREMENT.format(1))


def test_standby_with_a_removed_token_takes_over_only_after_its_reload(start_alliance):
    cluster = start_alliance(create_replicated_alliance(1, min_log_copies=1))
    primary, standby = REPLICAS[:2]

    def reload_tokens(name, tokens):
        launch_file = RunDirectory(cluster.directory).get_launch_file(name)
        launch_file.write_text(json.dumps(json.loads(launch_file.read_text()) | {"read_tokens": tokens}))
        ready_file = Path(cluster.manifest.nodes[name].data_directory, "ready")
        os.kill(int(ready_file.read_text()), signal.SIGHUP)

    def wait_for_role(role):
        wait_until(lambda: cluster.get_status(primary)["replicas"][1]["role"] == role)

    assert wait_until_in_sync(cluster, REPLICAS[:2]) == primary
    for name, tokens in ((primary, ["x" * 16]), (standby, ["x" * 16]), (primary, [])):
        reload_tokens(name, tokens)
        wait_for_role("outdated" if name == primary else "in_sync")
    assert "a has no standby that could take over" in run_command("status", cluster.directory).stdout

    cluster.kill_node(primary)

    wait_until(lambda: any("tokens differ" in entry.get("cause", "") for entry in cluster.read_log(standby)))
    reload_tokens(standby, [])
    cluster.commit_when_available(find_primary(cluster, [standby]), INCREMENT.format(1))
