"""All connections of a peer use its writer's server, although the URL also leads to another."""

import shutil
import subprocess
from contextlib import ExitStack, closing, suppress

import httpx
import psutil
import psycopg
import pytest

from dejima.database.postgresql.connection import Connection
from dejima.errors import DatabaseUnavailableError
from dejima.tools import postgresql
from dejima.tools.ports import allocate_ports
from tests.database.members import Member
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until

SCHEMA = "CREATE TABLE item (id int PRIMARY KEY)"


class Server:
    def __init__(self, directory, port):
        self.directory, self.port = directory, port

    def start(self):
        self.url = postgresql.start_server(self.directory, self.port, {"fsync": "off"})

    def stop(self):
        postgresql.stop_server(self.directory, "immediate")

    def copy_from(self, source):
        options = [f"--dbname={source.url}", f"--pgdata={self.directory}/data", "-cfast", "--no-sync"]
        subprocess.run([postgresql.get_program_path("pg_basebackup"), *options], check=True)
        shutil.copy(source.directory / "password", self.directory)
        subprocess.run(["chown", "-R", str(source.directory.stat().st_uid), self.directory], check=True)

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


def test_peer_reports_and_leaves_a_hung_server(servers, start_alliance):
    replica, source, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url))
    replica.copy_from(source)
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'before')")
    replica.start()
    postmaster = psutil.Process(int((source.directory / "data/postmaster.pid").read_text().split()[0]))

    def insert_note():
        with suppress(httpx.TransportError):
            options = {"idempotency_key": "key", "timeout_ms": 500}
            outcome = cluster.submit_transaction("a", "INSERT INTO note VALUES (2, 'after')", **options)
            return outcome["status"] == "committed"

    with ExitStack() as cleanup:
        for process in (postmaster, *postmaster.children()):
            with suppress(psutil.NoSuchProcess):
                process.suspend()
                cleanup.callback(process.resume)
        wait_until(insert_note, 90)

    assert "the database server does not answer" in str(cluster.read_log("a"))
    assert replica.query_rows("SELECT body FROM note ORDER BY id") == [("before",), ("after",)]
