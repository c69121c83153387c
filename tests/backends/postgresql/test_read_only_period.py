"""A session writes again once the server is no longer read-only."""

import psycopg

from tests.backends.postgresql.test_server_selection import servers  # noqa: F401
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until


def test_session_writes_after_a_read_only_period(servers, start_alliance):  # noqa: F811
    _, server, _ = servers
    cluster = start_alliance(create_note_alliance("ab", database=server.url))
    with (
        psycopg.connect(server.url, autocommit=True) as administrator,
        psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection,
    ):
        for value in ("on", "off"):
            administrator.execute(f"ALTER SYSTEM SET default_transaction_read_only = {value}")
            administrator.execute("SELECT pg_reload_conf()")
            wait_until(lambda rows=[(value,)]: server.query_rows("SHOW transaction_read_only") == rows)
            with connection.transaction():
                connection.execute("TABLE item")
        cluster.commit_when_available("a", "UPDATE item SET value = 1 WHERE id = 3")

        connection.execute("UPDATE ab_item SET value = 7 WHERE id = 1")
        connection.execute("UPDATE item SET value = 7 WHERE id = 2")

    assert cluster.query_rows("b", "SELECT value FROM item WHERE id < 3") == [(7,), (7,)]
