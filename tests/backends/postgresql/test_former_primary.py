"""A former primary is writable again, and precedes the promoted server in the URL."""

import subprocess

import psycopg
import pytest
from msgspec import msgpack

from dejima.engine.commits.metadata import TIMELINES
from dejima.engine.commits.timelines import TimelineHistory
from dejima.tools import postgresql
from dejima.tools.endpoints import find_peer_launch
from tests.backends.postgresql.test_server_selection import INSERT_NOTE, SELECT_WRITES, UPDATE_ITEM, servers  # noqa: F401
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync


@pytest.fixture
def promoted_servers(servers):  # noqa: F811
    """Returns `servers`, and a function that copies the running one and then begins its next timeline."""
    former, current, _ = servers

    def fail_over(cluster):
        cluster.stop_node("a")
        former.copy_from(current)
        current.stop()
        (current.directory / "data/standby.signal").touch()
        current.start()
        current.query_rows("SELECT pg_promote()")
        cluster.start_node("a")
        cluster.commit_when_available("a", UPDATE_ITEM)
        insert_note(cluster)
        cluster.stop_node("a")

    return *servers, fail_over


def insert_note(cluster):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        connection.execute(INSERT_NOTE)


def test_start_waits_for_the_promoted_server(promoted_servers, start_alliance):
    former, current, url, fail_over = promoted_servers
    fail_over(cluster := start_alliance(create_note_alliance("ab", database=url, exempt_tables=["note"])))
    current.stop()
    former.start()

    cluster.start_node("a", wait=False)

    wait_until(lambda: "is a former primary" in str(cluster.read_log("a")), 20)
    current.start()
    assert cluster.query_rows(find_primary(cluster, ["a"]), SELECT_WRITES) == [(1, 1)]


def test_start_accepts_a_former_primary_once_the_url_lacks_its_successor(promoted_servers, start_alliance):
    former, current, url, fail_over = promoted_servers
    fail_over(cluster := start_alliance(create_note_alliance("ab", database=url, exempt_tables=["note"])))
    cluster.stop_all_nodes()
    former.start()
    file = cluster.directory / "peers/a/peer.toml"
    file.write_text(file.read_text().replace(f":{current.port}/", f":{former.port}/"))

    cluster.start_all_nodes()

    assert cluster.query_rows("a", SELECT_WRITES) == [(1, 0)]


def test_log_updates_a_former_primary_if_all_tables_are_managed(promoted_servers, start_alliance):
    former, current, url, fail_over = promoted_servers
    fail_over(cluster := start_alliance(create_note_alliance("ab", database=url)))
    current.stop()
    former.start()

    cluster.start_node("a")

    assert former.query_rows(SELECT_WRITES) == [(1, 1)]


def test_dump_can_be_restored_into_the_former_primary(promoted_servers, start_alliance):
    former, current, url, fail_over = promoted_servers
    fail_over(cluster := start_alliance(create_note_alliance("ab", database=url, exempt_tables=["note"])))
    dump = subprocess.check_output([postgresql.get_program_path("pg_dump"), "-Fc", current.url])
    current.stop()
    former.start()
    command = [postgresql.get_program_path("pg_restore"), "--clean", f"--dbname={former.url}"]
    subprocess.run(command, input=dump, check=True)

    cluster.start_node("a")

    assert cluster.query_rows("a", SELECT_WRITES) == [(1, 1)]


def test_standby_takes_over_on_the_server_of_its_primary(servers, start_alliance):  # noqa: F811
    former, current, url = servers
    replicas = REPLICAS[:2]
    cluster = start_alliance(
        create_replicated_alliance(1, database=url, min_log_copies=1, exempt_tables=["note"])
    )
    wait_until_in_sync(cluster, replicas)
    former.copy_from(current)
    cluster.stop_node(replicas[1])
    former.start()
    cluster.start_node(replicas[1])
    wait_until_in_sync(cluster, replicas)
    wait_until(lambda: former.query_rows("SELECT 1 FROM pg_class WHERE relpersistence = 't'"))
    insert_note(cluster)

    cluster.kill_node("a")

    assert cluster.query_rows(find_primary(cluster, replicas[1:]), SELECT_WRITES) == [(0, 1)]


def test_uninstall_removes_the_peer_from_its_last_server(promoted_servers, start_alliance):
    former, current, url, fail_over = promoted_servers
    fail_over(cluster := start_alliance(create_note_alliance("ab", database=url)))
    former.start()

    assert run_command("peer", "uninstall", cluster.directory, "a").returncode == 0

    assert current.query_rows("SELECT to_regnamespace('dejima_internal')") == [(None,)]
    assert former.query_rows(SELECT_WRITES) == [(0, 0)]


def test_peer_without_superuser_records_its_server(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql"))
    sql = "SELECT value, current_setting('is_superuser') FROM dejima_internal.metadata WHERE name = %s"

    with psycopg.connect(find_peer_launch(cluster.directory, "a").database_url) as connection:
        [(encoded, is_superuser)] = connection.execute(sql, [TIMELINES])

    assert is_superuser == "off"
    assert msgpack.decode(encoded, type=TimelineHistory).server_lineage


def promote_copy(replica, source):
    replica.copy_from(source)
    (replica.directory / "data/standby.signal").touch()
    replica.start()
    replica.query_rows("SELECT pg_promote()")


def assert_start_waits(cluster, expected_cause):
    log_length = len(cluster.read_log("a"))
    cluster.start_node("a", wait=False)

    def find_outcome():
        entries = cluster.read_log("a")[log_length:]
        return next((each for each in entries if each["event"] in ("database_unavailable", "ready")), None)

    assert expected_cause in str(wait_until(find_outcome, 30))


def test_start_waits_for_a_choice_between_equal_positions(servers, start_alliance):  # noqa: F811
    promoted, former, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url, exempt_tables=["note"]))
    cluster.stop_node("a")
    promote_copy(promoted, former)

    assert_start_waits(cluster, "both accept writes")  # Either may have unmanaged rows that the other lacks.
    former.stop()
    find_primary(cluster, ["a"])

    insert_note(cluster)
    assert promoted.query_rows(SELECT_WRITES) == [(0, 1)]


def test_start_waits_while_a_promoted_copy_lacks_commits_of_its_source(servers, start_alliance):  # noqa: F811
    promoted, source, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url, exempt_tables=["note"]))
    promote_copy(promoted, source)
    cluster.commit_when_available("a", UPDATE_ITEM)
    insert_note(cluster)
    cluster.stop_node("a")

    assert_start_waits(cluster, "both accept writes")

    promoted.stop()
    assert cluster.query_rows(find_primary(cluster, ["a"]), SELECT_WRITES) == [(1, 1)]


def test_start_waits_while_a_promoted_copy_lacks_a_directly_created_table(servers, start_alliance):  # noqa: F811
    promoted, source, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url))
    promote_copy(promoted, source)
    with psycopg.connect(source.url) as connection:
        connection.execute("CREATE TABLE receipt (id int PRIMARY KEY); INSERT INTO receipt VALUES (1)")
    cluster.stop_node("a")

    assert_start_waits(cluster, "both accept writes")

    promoted.stop()
    assert cluster.query_rows(find_primary(cluster, ["a"]), "SELECT id FROM receipt") == [(1,)]


def test_start_prefers_a_promoted_copy_if_all_tables_are_managed(servers, start_alliance):  # noqa: F811
    promoted, former, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url))
    promote_copy(promoted, former)
    cluster.commit_when_available("a", UPDATE_ITEM)
    cluster.stop_node("a")

    cluster.start_node("a")

    insert_note(cluster)
    assert promoted.query_rows(SELECT_WRITES) == [(1, 1)]


def test_start_skips_a_former_primary_at_the_last_address(promoted_servers, start_alliance):
    former, current, url, fail_over = promoted_servers
    fail_over(cluster := start_alliance(create_note_alliance("ab", database=url, exempt_tables=["note"])))
    current.stop()
    former.port, current.port = current.port, former.port  # As if proxies had changed their targets.
    former.start()
    current.start()

    cluster.start_node("a")

    assert cluster.query_rows("a", SELECT_WRITES) == [(1, 1)]


def test_start_skips_a_former_primary_if_the_last_host_has_another_name(promoted_servers, start_alliance):
    former, current, url, fail_over = promoted_servers
    fail_over(cluster := start_alliance(create_note_alliance("ab", database=url, exempt_tables=["note"])))
    cluster.stop_all_nodes()
    former.start()
    file = cluster.directory / "peers/a/peer.toml"
    file.write_text(file.read_text().replace(f"127.0.0.1:{current.port}/", f"localhost:{current.port}/"))

    cluster.start_all_nodes()

    assert cluster.query_rows("a", SELECT_WRITES) == [(1, 1)]


@pytest.fixture
def single_host_cluster(promoted_servers, start_alliance):
    """Peer "a" is stopped, and a physical copy from before the failover answers at its only address."""
    former, current, _, fail_over = promoted_servers
    cluster = start_alliance(create_note_alliance("ab", database=current.url, exempt_tables=["note"]))
    fail_over(cluster)
    current.stop()
    former.port = current.port
    former.start()
    return cluster


def test_physical_backup_can_be_restored_at_the_only_address(single_host_cluster):
    single_host_cluster.start_node("a")

    assert single_host_cluster.query_rows("a", SELECT_WRITES) == [(1, 0)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is identical to a restored physical backup")
def test_start_skips_a_former_primary_at_the_only_address(single_host_cluster):
    assert_start_waits(single_host_cluster, "is a former primary")
