"""Open bugs in how a peer obtains its connections."""

import socket
import time
from contextlib import ExitStack, closing, suppress
from urllib.parse import urlsplit

import psycopg
import pytest

from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.server_selection import record_server, select_server
from dejima.config.model import PeerConfig
from dejima.engine.commits.timelines import TimelineHistory
from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import create_note_alliance
from tests.support.poolers import run_pooler

POOL_SIZE = 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each host is probed with a timeout of 3 s")
def test_silent_second_host_does_not_delay_the_selection(create_postgresql_database):
    url = create_postgresql_database()
    with closing(Connection(url)) as connection:
        history = record_server(TimelineHistory(), connection)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = urlsplit(url).port
        url = url.replace(f":{port}/", f":{port},127.0.0.1:{listener.getsockname()[1]}/")
        start_time = time.monotonic()
        select_server(url, lambda: history, PeerConfig("a", "peer.toml", (), ""))
        assert time.monotonic() - start_time < 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the peer reserves no connection of a pooler")
def test_idle_sql_clients_leave_the_peer_a_pooled_connection(create_postgresql_database, start_alliance):
    with run_pooler(create_postgresql_database(), pool_size=POOL_SIZE) as url, ExitStack() as clients:
        cluster = start_alliance(create_note_alliance("ab", database=url, http_workers=0, trial_workers=0))
        clients.callback(cluster.stop_node, "a")

        def connect_client():
            sql_url = cluster.manifest.peers["a"].sql_url
            return clients.enter_context(
                closing(psycopg.connect(sql_url, autocommit=True, connect_timeout=5))
            )

        connection = connect_client()
        with suppress(psycopg.OperationalError):
            for _ in range(POOL_SIZE):
                connect_client()

        assert get_result(connection, "CREATE TABLE label (id int PRIMARY KEY)") == "CREATE TABLE"
