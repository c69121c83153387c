"""A promoted standby keeps the adapter that it opened beforehand."""

from contextlib import suppress

import psycopg

from tests.backends.postgresql.test_server_selection import SELECT_WRITES, UPDATE_ITEM, servers  # noqa: F401
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync


def test_promoted_standby_accepts_logins_after_a_server_restart(servers, start_alliance):  # noqa: F811
    _, server, _ = servers
    cluster = start_alliance(create_replicated_alliance(1, database=server.url, min_log_copies=1))
    assert wait_until_in_sync(cluster, REPLICAS[:2]) == "a"
    assert run_command("peer", "switchover", cluster.directory, "a").returncode == 0
    primary = find_primary(cluster, REPLICAS[1:2])

    server.stop()
    server.start()
    cluster.commit_when_available(primary, UPDATE_ITEM)

    def query_rows():
        url = cluster.manifest.peers["a"].standbys[0].sql_url
        with suppress(psycopg.OperationalError), psycopg.connect(url) as connection:
            return connection.execute(SELECT_WRITES).fetchall()

    assert wait_until(query_rows, 15) == [(1, 0)]
