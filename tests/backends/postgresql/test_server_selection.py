"""All connections of a peer use its writer's server, although the URL also leads to another."""

import gzip
import shutil
import subprocess
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import httpx
import psutil
import psycopg
import pytest

from dejima.backends.postgresql.connection import Connection
from dejima.errors import DatabaseUnavailableError
from dejima.tools import postgresql
from dejima.tools.ports import allocate_ports
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.members import Member
from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync

SCHEMA = "CREATE TABLE item (id int PRIMARY KEY)"
INSERT_NOTE = "INSERT INTO note VALUES (1, 'unmanaged')"
UPDATE_ITEM = "UPDATE item SET value = 1 WHERE id = 1"
SELECT_WRITES = "SELECT value, (SELECT count(*) FROM note) FROM item WHERE id = 1"


class Server:
    def __init__(self, directory, port):
        self.directory, self.port = directory, port

    def start(self, **settings):
        settings |= {"fsync": "off", "max_prepared_transactions": "10"}
        self.url = postgresql.start_server(self.directory, self.port, settings)

    def stop(self):
        postgresql.stop_server(self.directory, "immediate")

    @contextmanager
    def suspend_processes(self):
        postmaster = psutil.Process(int((self.directory / "data/postmaster.pid").read_text().split()[0]))
        with ExitStack() as cleanup:
            for process in (postmaster, *postmaster.children()):
                with suppress(psutil.NoSuchProcess):
                    process.suspend()
                    cleanup.callback(process.resume)
            yield

    def copy_from(self, source):
        options = [f"--dbname={source.url}", f"--pgdata={self.directory}/data", "-cfast", "--no-sync"]
        subprocess.run([postgresql.get_program_path("pg_basebackup"), *options], check=True)
        shutil.copy(source.directory / "password", self.directory)
        subprocess.run(["chown", "-R", str(source.directory.stat().st_uid), self.directory], check=True)

    def recover_before_commit(self, source, xid):
        """Start this copy of the stopped `source`, with point-in-time recovery up to the commit of `xid`."""
        subprocess.run(["cp", "-a", source.directory / "data/pg_wal", self.directory / "data"], check=True)
        (self.directory / "data/recovery.signal").touch()
        self.start(
            restore_command="false",
            recovery_target_xid=xid,
            recovery_target_inclusive="off",
            recovery_target_action="promote",
        )
        wait_until(lambda: self.query_rows("SELECT pg_is_in_recovery()") == [(False,)])

    def query_rows(self, sql):
        with psycopg.connect(self.url) as connection:
            return connection.execute(sql).fetchall()


@pytest.fixture
def servers(tmp_path):
    """Yields a stopped server, a running one, and a URL that lists them in that order."""
    first, second = (Server(tmp_path / str(port), port) for port in allocate_ports(2))
    second.start()
    yield first, second, second.url.replace(f":{second.port}/", f":{first.port},127.0.0.1:{second.port}/")
    first.stop()
    second.stop()


def test_queries_verification_and_migration_ignore_a_returning_server(servers, start_alliance):
    former, current, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url))
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'old')")
    former.copy_from(current)
    cluster.commit_transaction("a", "UPDATE note SET body = 'new'", "UPDATE item SET value = 7")
    former.start()

    script = "ALTER TABLE note ADD title text; UPDATE note SET title = body"
    (cluster.directory / "peers/a/migration.sql").write_text(script)
    run_command("reconfigure", cluster.directory)

    assert current.query_rows("SELECT body, title FROM note") == [("new", "new")]
    assert cluster.query_rows("a", "SELECT title FROM note") == [("new",)]
    assert run_command("verify", cluster.directory).returncode == 0
    assert former.query_rows("SELECT * FROM note") == [(1, "old")]


def test_writer_reconnects_to_its_own_server(servers):
    former, current, url = servers
    with closing(Member(url, SCHEMA)) as member:
        former.copy_from(current)
        former.start()
        member.database.apply_connection.close()

        member.database.check_server()

        assert member.database.apply_connection.fetch_rows("SHOW port") == [(str(current.port),)]


def test_promoted_replica_at_the_same_address_is_another_server(servers):
    replica, source, url = servers
    with closing(Member(url, SCHEMA)) as member:
        replica.copy_from(source)
        source.stop()
        replica.port = source.port
        (replica.directory / "data/standby.signal").touch()
        replica.start()
        replica.query_rows("SELECT pg_promote()")

        with pytest.raises(DatabaseUnavailableError, match="another server"):
            Connection(member.database.create_attachment().url).close()
        with pytest.raises(DatabaseUnavailableError, match="another history"):
            member.database.check_server()


def test_writer_reports_a_hung_server_before_it_leaves(servers, caplog):
    replica, source, url = servers
    with closing(Member(url, SCHEMA)) as member:
        replica.copy_from(source)
        replica.start()

        with source.suspend_processes(), pytest.raises(DatabaseUnavailableError, match="another history"):
            member.database.check_server()

    causes = [record.cause for record in caplog.records if record.message == "database_problem"]
    assert causes == ["the database server does not answer"]


def test_peer_reports_and_leaves_a_hung_server(servers, start_alliance):
    replica, source, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url))
    replica.copy_from(source)
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'before')")
    replica.start()

    def insert_note():
        with suppress(httpx.TransportError):
            options = {"idempotency_key": "key", "timeout_ms": 500}
            outcome = cluster.submit_transaction("a", "INSERT INTO note VALUES (2, 'after')", **options)
            return outcome["status"] == "committed"

    with source.suspend_processes():
        wait_until(insert_note, 90)

    assert "the database server does not answer" in str(cluster.read_log("a"))
    assert replica.query_rows("SELECT body FROM note ORDER BY id") == [("before",), ("after",)]


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param([UPDATE_ITEM], id="managed"),
        pytest.param([UPDATE_ITEM, INSERT_NOTE], id="mixed"),
        pytest.param([INSERT_NOTE], id="unmanaged"),
    ],
)
def test_start_with_a_writable_former_primary_keeps_writes(servers, start_alliance, statements):
    former, current, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url, exempt_tables=["note"]))
    former.copy_from(current)
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        for sql in statements:
            connection.execute(sql)
    expected_rows = cluster.query_rows("a", SELECT_WRITES)
    cluster.stop_node("a")
    former.start()

    cluster.start_node("a")

    assert cluster.query_rows("a", SELECT_WRITES) == expected_rows


def test_restore_commits_a_prepared_transaction_from_a_standby_archive(servers, start_alliance):
    restored, source, url = servers
    keys = {"database": url, "feed_retention_seconds": 1, "min_log_copies": 1, "exempt_tables": ["note"]}
    alliance, replicas = create_replicated_alliance(1, **keys), REPLICAS[:2]
    alliance.schemas["a"] += "CREATE TABLE label (name text PRIMARY KEY);"
    cluster, standby = start_alliance(alliance), replicas[1]
    wait_until_in_sync(cluster, replicas)
    cluster.stop_node("a")
    restored.copy_from(source)
    cluster.commit_when_available(find_primary(cluster, [standby]), UPDATE_ITEM)
    with psycopg.connect(cluster.manifest.peers["a"].standbys[0].sql_url) as connection:
        connection.execute("INSERT INTO label VALUES ('archived')")
        connection.execute(INSERT_NOTE)
        [(xid,)] = connection.execute("SELECT txid_current()").fetchall()

    def is_archived():
        with suppress(FileNotFoundError):
            paths = Path(cluster.manifest.nodes[standby].data_directory).glob("log/*.log")
            return not any(b"archived" in path.read_bytes() for path in paths)

    wait_until(is_archived)
    cluster.start_node("a")
    wait_until_in_sync(cluster, replicas)
    cluster.stop_node(standby)
    cluster.commit_when_available(find_primary(cluster, ["a"]), "UPDATE item SET value = 2")
    cluster.kill_node("a")
    for path in Path(cluster.manifest.nodes["a"].data_directory).glob("log/*.gz"):
        if b"archived" in gzip.decompress(path.read_bytes()):
            path.unlink()  # The repair of archives has copied it before the standby stopped.
    source.stop()
    restored.recover_before_commit(source, xid)
    [prepared_row] = restored.query_rows("SELECT gid FROM pg_prepared_xacts")

    cluster.start_node("a", wait=False)
    wait_until(lambda: "the log has no record of" in str(cluster.read_log("a")))
    assert restored.query_rows("SELECT gid FROM pg_prepared_xacts") == [prepared_row]
    cluster.kill_node("a")
    log_length = len(cluster.read_log(standby))
    cluster.start_node(standby, wait=False)
    wait_until(lambda: cluster.read_log(standby)[log_length:])
    cluster.start_node("a", wait=False)

    rows = cluster.query_rows(find_primary(cluster, replicas), "SELECT name, body FROM label, note")
    assert rows == [("archived", "unmanaged")]
