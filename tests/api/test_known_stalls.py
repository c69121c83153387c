"""Known bugs in which one client's request stalls others."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import psycopg
import pytest

from dejima.api import limits
from dejima.api.http import changes
from dejima.database.interface import CommittedChanges
from tests.api.stub_peer import SLOW_SQL
from tests.api.test_sqlite_sessions import ENDLESS_QUERY, INCREMENT
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until

BLOCKED_SECONDS = 2


def read_event(response):
    """Return the first line of a feed that has data or starts an error."""
    return next(line for line in response.iter_lines() if line.startswith(("data:", "event:")))


@pytest.fixture
def call_beside_slow_queries(peer, http):
    """A function that returns the result of a call which must finish while all query threads are busy."""

    def call_function(function):
        with ThreadPoolExecutor(limits.QUERY_THREAD_COUNT + 1) as pool, ExitStack() as cleanup:
            cleanup.callback(peer.slow_query_released.set)
            for _ in range(limits.QUERY_THREAD_COUNT):
                pool.submit(http.post, "/v1/query", json={"sql": SLOW_SQL, "timeout_ms": 200_000})
            wait_until(lambda: peer.apis.context.queries.counts.queued_count == limits.QUERY_THREAD_COUNT)
            future = pool.submit(function)
            assert wait([future], BLOCKED_SECONDS).done
        return future.result()

    return call_function


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="feed pages wait for a query thread")
def test_slow_queries_do_not_delay_the_feed(peer, http, call_beside_slow_queries):
    def read_feed():
        with http.stream("GET", "/v1/changes?cursor=0") as response:
            return read_event(response)

    peer.commit_row({"id": 1})
    assert call_beside_slow_queries(read_feed).startswith("data:")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Describe waits for a query thread")
def test_slow_queries_do_not_delay_a_write_with_an_untyped_parameter(peer, call_beside_slow_queries):
    def update_row():
        with psycopg.connect(peer.sql_url, autocommit=True) as connection:
            return connection.execute("UPDATE cab SET seats = 1 WHERE id = %s", ["1"]).rowcount

    assert call_beside_slow_queries(update_row) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the timeout starts when the query runs")
def test_queued_query_ends_at_its_timeout(http, call_beside_slow_queries):
    query = {"sql": SLOW_SQL, "timeout_ms": 5}
    response = call_beside_slow_queries(lambda: http.post("/v1/query", json=query))
    assert response.json()["error"]["code"] == "query_timeout"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="feed pages count as slow queries")
def test_feed_streams_do_not_fill_the_query_queue(peer, http, monkeypatch):
    with ExitStack() as stack:
        responses = [stack.enter_context(http.stream("GET", "/v1/changes")) for _ in range(5)]
        monkeypatch.setattr(limits, "MAX_QUEUED_QUERY_COUNT", 2)
        peer.commit_row({"id": 1})
        assert [read_event(response)[:5] for response in responses] == ["data:"] * 5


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
