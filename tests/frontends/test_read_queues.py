"""Slow queries, feed pages and Describe do not wait for each other."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import psycopg
import pytest

from dejima.frontends import limits
from dejima.model.transactions import Statement
from tests.frontends.stub_peer import SLOW_SQL, WAIT_SECONDS
from tests.support.clusters import wait_until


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
            assert wait([future], WAIT_SECONDS / 2).done
        return future.result()

    return call_function


def test_slow_queries_do_not_delay_the_feed(peer, http, call_beside_slow_queries):
    def read_feed():
        with http.stream("GET", "/v1/changes?cursor=0") as response:
            return read_event(response)

    peer.commit_row({"id": 1})
    assert call_beside_slow_queries(read_feed).startswith("data:")


def test_slow_queries_do_not_delay_a_write_with_an_untyped_parameter(peer, call_beside_slow_queries):
    def update_row():
        with psycopg.connect(peer.sql_url, autocommit=True) as connection:
            return connection.execute("UPDATE cab SET seats = 1 WHERE name = %s", ["first"]).rowcount

    assert call_beside_slow_queries(update_row) == 1


def test_queued_query_ends_at_its_timeout(http, call_beside_slow_queries):
    query = {"sql": SLOW_SQL, "timeout_ms": 5}
    response = call_beside_slow_queries(lambda: http.post("/v1/query", json=query))
    assert response.json()["error"]["code"] == "query_timeout"


def test_feed_streams_do_not_fill_the_query_queue(peer, http, monkeypatch):
    with ExitStack() as stack:
        responses = [stack.enter_context(http.stream("GET", "/v1/changes")) for _ in range(5)]
        monkeypatch.setattr(limits, "MAX_QUEUED_QUERY_COUNT", 2)
        peer.commit_row({"id": 1})
        assert [read_event(response)[:5] for response in responses] == ["data:"] * 5


def test_expired_query_gets_one_reply(peer, call_beside_slow_queries):
    queries, replies = peer.apis.context.queries, []

    def expire_query():
        peer.call_on_loop(queries.execute_query, Statement(SLOW_SQL), 0.005, replies.append)
        wait_until(lambda: replies)

    call_beside_slow_queries(expire_query)
    wait_until(lambda: not peer.call_on_loop(lambda: queries.counts.queued_count))

    assert [reply.code for reply in replies] == ["query_timeout"]
