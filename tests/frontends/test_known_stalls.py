"""Known bugs in which one client's request stalls others."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import psycopg
import pytest

from tests.frontends.test_sqlite_sessions import ENDLESS_QUERY, INCREMENT
from tests.support.alliances import create_item_alliance

BLOCKED_SECONDS = 2


@pytest.mark.xfail(raises=AssertionError, reason="a statement keeps SQLite's only write connection")
def test_slow_statement_of_a_sqlite_session_does_not_delay_an_unrelated_write(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    url = cluster.manifest.peers["a"].sql_url
    with closing(psycopg.connect(url, autocommit=True)) as connection, ThreadPoolExecutor() as pool:
        connection.execute(f"BEGIN; {INCREMENT}1")
        statement = pool.submit(connection.execute, ENDLESS_QUERY)
        wait([statement], timeout=0.5)
        write = pool.submit(cluster.commit_transaction, "a", INCREMENT + "2")
        is_finished = bool(wait([write], BLOCKED_SECONDS).done)
        connection.cancel()
    assert is_finished
