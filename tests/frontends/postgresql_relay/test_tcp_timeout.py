"""The server ends a session's writing transaction once its replies stay unacknowledged."""

import psycopg

from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import create_note_alliance

TIMEOUT_QUERY = "SELECT current_setting('tcp_user_timeout')::int"
"""It returns the option of the backend's socket."""


def test_only_a_transaction_that_blocks_writes_has_a_tcp_timeout(start_alliance, postgresql_url):
    cluster = start_alliance(create_note_alliance("ab", database=postgresql_url))
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        for sql, expected_ms in (
            ("BEGIN; TABLE item", 0),
            ("UPDATE item SET value = 1", 60_000),
            ("NOTIFY events; COMMIT", 0),
            ("BEGIN; LOCK TABLE item IN ACCESS SHARE MODE", 0),
            ("LOCK TABLE item IN SHARE MODE", 60_000),
            ("COMMIT", 0),
            ("BEGIN; SAVEPOINT a; UPDATE item SET value = 3; ROLLBACK TO a", 0),
            ("UPDATE item SET value = 4", 60_000),
            ("RESET tcp_user_timeout; UPDATE item SET value = 5", 60_000),
            ("ROLLBACK", 0),
            ("SET tcp_user_timeout = 0; BEGIN; UPDATE item SET value = 2", 0),
        ):
            connection.execute(sql)
            assert get_result(connection, TIMEOUT_QUERY) == [(expected_ms,)]
        connection.execute("ROLLBACK")
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        assert get_result(connection, "BEGIN; SAVEPOINT a; UPDATE item SET value = 1 / 0") == "22012"
        connection.execute("ROLLBACK TO a; UPDATE item SET value = 6")
        assert get_result(connection, TIMEOUT_QUERY) == [(60_000,)]
