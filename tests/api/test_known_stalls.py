"""Known bugs in which one client's request stalls others."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from dejima.api.http import changes
from dejima.database.interface import CommittedChanges
from tests.api.test_read_queues import read_event
from tests.api.test_sqlite_sessions import ENDLESS_QUERY, INCREMENT
from tests.support.alliances import create_item_alliance

BLOCKED_SECONDS = 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each consumer encodes the whole event at once")
def test_large_feed_event_is_encoded_in_parts(peer, http, monkeypatch):
    """The encoder holds the interpreter lock, so the peer answers no ping during a call."""
    byte_counts, encode_json = [], changes.encode_json

    def record_encoding(body):
        byte_counts.append(len(encoded := encode_json(body)))
        return encoded

    monkeypatch.setattr(changes, "encode_json", record_encoding)
    rows = [("cab", None, {"id": index, "note": "x" * 200}) for index in range(50_000)]
    peer.commits.append(CommittedChanges(1, {"id": rows}))

    with http.stream("GET", "/v1/changes?cursor=0") as response:
        event = read_event(response)

    assert max(byte_counts) < len(event) / 2


@pytest.mark.xfail(raises=AssertionError, reason="a statement keeps SQLite's only write connection")
def test_slow_statement_of_a_sqlite_session_does_not_delay_an_unrelated_write(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    url = cluster.manifest.peers["a"].sql_url
    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor() as pool:
        connection.execute(f"BEGIN; {INCREMENT}1")
        statement = pool.submit(connection.execute, ENDLESS_QUERY)
        wait([statement], timeout=0.5)
        write = pool.submit(cluster.commit_transaction, "a", INCREMENT + "2")
        is_finished = bool(wait([write], BLOCKED_SECONDS).done)
        connection.cancel()
    assert is_finished
