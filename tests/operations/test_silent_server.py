"""A PostgreSQL server and its peer each notice that the other has stopped answering."""

from contextlib import ExitStack, closing

import psutil
import pytest

from dejima.backends.connect import open_database
from dejima.config.alliance import load_alliance
from dejima.config.peer import load_peer
from dejima.tools import postgresql
from dejima.tools.ports import allocate_ports
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until


@pytest.fixture
def own_server(tmp_path_factory):
    """Yields the URL and the main process of a server that the test may pause."""
    directory = tmp_path_factory.mktemp("server")
    url = postgresql.start_server(directory, allocate_ports(1)[0], {"fsync": "off"})
    yield url, psutil.Process(int((directory / "data" / "postmaster.pid").read_text().split()[0]))
    postgresql.stop_server(directory, "immediate")


def test_peer_and_partner_report_a_paused_server(own_server, start_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["database"], server = own_server
    cluster = start_alliance(alliance)

    with ExitStack() as cleanup:
        server.suspend()
        cleanup.callback(server.resume)
        for process in server.children():
            process.suspend()
            cleanup.callback(process.resume)
        wait_until(lambda: cluster.get_status("a").get("database_problem"))
        assert cluster.send_request("a", "GET", "/health").status_code == 503
        wait_until(lambda: "the database of a" in cluster.send_request("b", "GET", "/console/overview").text)

    cluster.commit_when_available("b", "UPDATE item SET value = 1")
    wait_until(lambda: not cluster.get_status("a").get("database_problem"))
    wait_until(lambda: not cluster.get_status("b")["nodes_with_database_problem"])


def test_server_ends_a_lock_holder_that_acknowledges_no_reply(postgresql_url, tmp_path):
    """Keepalives do not cover that, because Linux sends none while data is unacknowledged."""
    alliance = load_alliance(create_item_alliance("ab").write_directory(tmp_path))

    with closing(open_database(alliance, load_peer(tmp_path, alliance, "a"), postgresql_url)) as database:
        for connection in (database.apply_connection, database.trial_connection):
            [(timeout_ms,)] = connection.fetch_rows("SELECT current_setting('tcp_user_timeout')::int")
            assert 0 < timeout_ms <= 10_000
