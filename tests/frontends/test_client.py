import asyncio
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from decimal import Decimal

import pytest

from dejima import client as api
from dejima.frontends.http.changes import PAGE_COMMIT_COUNT
from dejima.model.transactions import Outcome, Status
from tests.frontends.stub_peer import WRITE_TOKEN, create_refusal
from tests.support.clusters import wait_until


@pytest.fixture
def client(peer):
    with api.Client(peer.url, WRITE_TOKEN, timeout_seconds=60) as client:
        yield client


def test_retries_reuse_one_idempotency_key(peer, client):
    peer.outcomes.extend(
        [create_refusal(Status.OVERLOADED), create_refusal(Status.UNAVAILABLE), Outcome(Status.PENDING), None]
    )
    with ThreadPoolExecutor() as pool:
        result = pool.submit(client.execute_statement, "UPDATE cab", {"id": 1})
        wait_until(lambda: peer.held_replies)
        peer.drop_connections()

    assert [request.idempotency_key for request in peer.requests] == [result.result().idempotency_key] * 5
    assert client.execute_statement("UPDATE cab").idempotency_key != result.result().idempotency_key


@pytest.mark.parametrize(
    ("outcomes", "error_type"),
    [
        ([create_refusal(Status.REJECTED)], api.RejectedError),
        ([create_refusal(Status.INVALID)], api.InvalidError),
        ([create_refusal(Status.UNAVAILABLE)] * 100, api.UnavailableError),
        ([create_refusal(Status.OVERLOADED)] * 100, api.OverloadedError),
        ([Outcome(Status.PENDING)] + [create_refusal(Status.UNAVAILABLE)] * 100, api.PendingError),
    ],
)
def test_each_status_has_its_exception(peer, outcomes, error_type):
    peer.outcomes.extend(outcomes)
    with api.Client(peer.url, WRITE_TOKEN, timeout_seconds=0.3) as client, pytest.raises(error_type):
        client.execute_statement("UPDATE cab")


def test_timeout_may_exceed_that_of_one_request(peer):
    with api.Client(peer.url, WRITE_TOKEN, timeout_seconds=3600) as client:
        assert client.execute_query("SELECT", {"a": 1}).rows == [(1,)]


def test_missing_authority_file_is_named(peer, tmp_path):
    with pytest.raises(api.InvalidError, match=r"missing\.crt.*No such file"):
        api.Client(peer.url, WRITE_TOKEN, authority_file=str(tmp_path / "missing.crt"))


def test_python_values_are_bound_exactly(client):
    values = [
        b"\0",
        float("inf"),
        Decimal("0.10000000000000000001"),
        datetime(2030, 1, 2, tzinfo=UTC),
        {"$bytes": ""},
    ]
    [row] = client.execute_query("SELECT", dict(zip("abcde", values, strict=True))).rows

    assert row == (b"\0", float("inf"), "0.10000000000000000001", "2030-01-02T00:00:00Z", '{"$bytes":""}')


@pytest.mark.parametrize("key", ["ride/7?é #", ".."])
def test_outcome_is_found_by_any_key(client, key):
    assert client.get_outcome(key) is None
    client.execute_statement("UPDATE cab", idempotency_key=key)
    assert client.get_outcome(key).transaction_id == "id"


def test_feed_resumes_without_a_gap_or_a_duplicate(peer, client):
    rows = [{"id": index, "text": "a\n\nb\u2028", "blob": b"\xff"} for index in range(3 * PAGE_COMMIT_COUNT)]
    peer.commit_row(rows[0])
    feed = client.stream_changes(0)
    commits = [next(feed)]
    peer.drop_connections()
    for row in rows[1:]:
        peer.commit_row(row)
    commits += [next(feed) for _ in rows[1:]]

    assert [commit.changes[0].new for commit in commits] == rows


def test_feed_starts_at_the_current_position_or_the_last_event_id(peer, http):
    peer.commit_row({"id": 1})
    peer.commit_row({"id": 2})
    with http.stream("GET", "/v1/changes") as response:
        assert next(response.iter_lines()) == "id: 2.0"
    with http.stream("GET", "/v1/changes?cursor=0", headers={"Last-Event-ID": "1"}) as response:
        assert next(response.iter_lines()) == "id: 1.0"
    peer.expired_position = 1
    assert http.get("/v1/changes?cursor=0").status_code == 410
    assert {
        http.get(f"/v1/changes?{query}").status_code
        for query in ("cursor=3", "cursor=-1", "cursor=2-1", "after=1")
    } == {400}


def test_stalled_consumer_is_not_buffered_for_and_learns_of_expiry(peer, client):
    peer.commit_row({"id": 0})
    feed = client.stream_changes(0)
    next(feed)
    row = {"text": "x" * 50_000}
    for _ in range(2000):
        peer.commit_row(row)
    peer.expired_position = 1900

    assert client.execute_statement("UPDATE cab").transaction_id == "id"
    with pytest.raises(api.CursorExpiredError):
        for commit in feed:
            assert int(commit.cursor.removesuffix(".0")) < 1900


def test_asynchronous_client_retries_queries_and_streams(peer):
    peer.outcomes.append(create_refusal(Status.OVERLOADED))
    peer.commit_row({"id": 1})

    async def use_client():
        async with api.AsyncClient(peer.url, WRITE_TOKEN) as client:
            result = await client.execute_statement("UPDATE cab", {"id": 1})
            assert (await client.get_outcome(result.idempotency_key)).transaction_id == "id"
            assert (await client.execute_query("SELECT :a", {"a": b"a"})).rows == [(b"a",)]
            feed = client.stream_changes(0)
            assert (await anext(feed)).changes == [api.Change("cab", None, {"id": 1})]
            await feed.aclose()

    asyncio.run(use_client())
    assert len(peer.requests) == 2
