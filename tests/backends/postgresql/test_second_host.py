"""A peer uses the second host of its URL once the first one drains or hangs."""

import socket
import threading
from contextlib import ExitStack, suppress

import httpx
import psutil
import psycopg
import pytest

from tests.backends.postgresql.test_server_selection import servers  # noqa: F401
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until


def copy_stream(source, target):
    with suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def relay_connection(client, port):
    with suppress(OSError), client, socket.create_connection(("127.0.0.1", port)) as server:
        thread = threading.Thread(target=copy_stream, args=(server, client), daemon=True)
        thread.start()
        copy_stream(client, server)
        thread.join()


def accept_connections(listener, port):
    with suppress(OSError):
        while True:
            threading.Thread(target=relay_connection, args=(listener.accept()[0], port), daemon=True).start()


@pytest.fixture
def poolers(servers):  # noqa: F811
    """Yields a server, a URL with two poolers of it, and the listener of the first."""
    _, server, _ = servers
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        for listener in (first, second):
            threading.Thread(target=accept_connections, args=(listener, server.port), daemon=True).start()
        ports = f":{first.getsockname()[1]},127.0.0.1:{second.getsockname()[1]}/"
        yield server, server.url.replace(f":{server.port}/", ports), first
        second.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("restarts_server", [False, True])
def test_query_uses_the_second_pooler_while_the_first_drains(poolers, start_alliance, restarts_server):
    server, url, listener = poolers
    cluster = start_alliance(create_note_alliance("ab", database=url))
    query = {"sql": "SELECT count(*) FROM item, generate_series(1, 100000)"}
    if restarts_server:
        server.stop()
        server.start()
        wait_until(lambda: "database_reconnected" in str(cluster.read_log("a")))

    listener.shutdown(socket.SHUT_RDWR)

    wait_until(lambda: cluster.send_request("a", "POST", "/v1/query", json=query).is_success, 8)


def test_verification_and_migration_use_the_second_pooler(poolers, start_alliance):
    _, url, listener = poolers
    cluster = start_alliance(create_note_alliance("ab", database=url))
    (cluster.directory / "peers/a/migration.sql").write_text("ALTER TABLE note ADD title text")

    listener.shutdown(socket.SHUT_RDWR)

    assert run_command("verify", cluster.directory).returncode == 0
    assert run_command("reconfigure", cluster.directory).returncode == 0
    cluster.commit_when_available("a", "INSERT INTO note (id, title) VALUES (1, 'new')")


def test_sql_session_uses_the_second_pooler(poolers, start_alliance):
    _, url, listener = poolers
    cluster = start_alliance(create_note_alliance("ab", database=url))

    def insert_note():
        with (
            suppress(psycopg.OperationalError),
            psycopg.connect(cluster.manifest.peers["a"].sql_url) as session,
        ):
            return session.execute("INSERT INTO note VALUES (1, 'new')").rowcount

    listener.shutdown(socket.SHUT_RDWR)

    wait_until(insert_note, 15)
    assert cluster.query_rows("a", "SELECT body FROM note") == [("new",)]


def test_peer_leaves_a_server_that_hangs_during_a_migration(servers, start_alliance):  # noqa: F811
    replica, source, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url))
    replica.copy_from(source)
    replica.start()
    postmaster = psutil.Process(int((source.directory / "data/postmaster.pid").read_text().split()[0]))
    (cluster.directory / "peers/a/migration.sql").write_text(
        "ALTER TABLE note ADD title text; SELECT pg_sleep(2)"
    )
    arguments = ("reconfigure", cluster.directory, "--timeout", "5")
    thread = threading.Thread(target=run_command, args=arguments)

    def insert_note():
        with suppress(httpx.TransportError):
            options = {"idempotency_key": "key", "timeout_ms": 500}
            outcome = cluster.submit_transaction("a", "INSERT INTO note (id) VALUES (1)", **options)
            return outcome["status"] == "committed"

    with ExitStack() as cleanup:
        thread.start()
        cleanup.callback(thread.join)
        wait_until(lambda: source.query_rows("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        for process in (postmaster, *postmaster.children()):
            with suppress(psutil.NoSuchProcess):
                process.suspend()
                cleanup.callback(process.resume)
        wait_until(insert_note, 45)
