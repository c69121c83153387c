"""Short queries share a round trip on the event loop, and have the same outcomes as on a thread."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import psycopg
import pytest
import uvloop

from dejima.backends.postgresql import query_pipeline
from dejima.backends.postgresql.connection import decode_rows
from dejima.backends.postgresql.system import PostgresqlSystem
from dejima.frontends.queries import QueryExecutor
from dejima.model.transactions import Refusal, Statement
from tests.support.members import Member, build_step, define_share

SCHEMA = "CREATE TABLE cab (id int PRIMARY KEY, fare int); INSERT INTO cab VALUES (1, 10), (2, 20), (3, 0);"
FARE_SQL = "SELECT fare FROM pool_cab WHERE id = :value"


class Client:
    def __init__(self, member):
        self.member = member
        self.service = SimpleNamespace(
            name="fleet", rules_version=0, is_ready=lambda: True, open_reader=member.database.open_reader
        )
        self.service.find_read_refusal = lambda sql: None
        self.service.deferred_reads = None
        self.loop = uvloop.new_event_loop()
        self.executor = self.loop.run_until_complete(self._create_executor())

    async def _create_executor(self):
        return QueryExecutor(self.service, PostgresqlSystem())

    def submit_query(self, sql, value, timeout_seconds=60):
        future = self.loop.create_future()
        self.executor.execute_query(Statement(sql, {"value": value}), timeout_seconds, future.set_result)
        return future

    def collect_outcomes(self, futures):
        """Return the rows or the refusal code of each query."""
        results = self.loop.run_until_complete(asyncio.gather(*futures))
        return [result.code if isinstance(result, Refusal) else result.rows for result in results]

    def run_queries(self, sql, *values):
        return self.collect_outcomes([self.submit_query(sql, value) for value in values])

    def repeat_until_pipelined(self, sql, value):
        inline_count, deadline = self.executor.counts.inline_count, self.loop.time() + 60
        while self.executor.counts.inline_count == inline_count:
            assert self.loop.time() < deadline
            [rows] = self.run_queries(sql, value)
        return rows

    def get_connection(self):
        return self.executor._get_pipeline()._connection

    def close(self):
        self.executor.close()
        self.loop.run_until_complete(self.loop.shutdown_default_executor())
        self.loop.close()


@pytest.fixture
def client(postgresql_url, monkeypatch):
    monkeypatch.setattr(query_pipeline, "STATEMENT_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(query_pipeline, "BATCH_TIMEOUT_SECONDS", 60)
    share = define_share("pool.cab", "id, fare", "SELECT id, fare FROM cab")
    with closing(Member(postgresql_url, SCHEMA, share)) as member, closing(Client(member)) as client:
        client.repeat_until_pipelined(FARE_SQL, 1)
        yield client


@pytest.fixture
def connection(postgresql_url):
    with closing(psycopg.connect(postgresql_url, autocommit=True)) as connection:
        yield connection


def test_queries_of_one_pass_share_a_round_trip_and_see_the_last_commit(client):
    client.member.apply_trial(client.member.run_statements("UPDATE cab SET fare = 11 WHERE id = 1"))
    thread_count = client.executor.counts.thread_count
    round_trip_count = client.get_connection().round_trip_count
    assert client.run_queries(FARE_SQL, 2, 9, 1) == [[(20,)], [], [(11,)]]
    assert client.get_connection().round_trip_count == round_trip_count + 1
    assert client.executor.counts.thread_count == thread_count


def test_every_query_of_a_burst_gets_its_own_result(client):
    assert client.run_queries(FARE_SQL, *[1, 2] * 200) == [[(10,)], [(20,)]] * 200


def test_failed_query_does_not_fail_the_others_of_its_batch(client):
    sql = "SELECT 100 / fare FROM cab WHERE id = :value"
    client.repeat_until_pipelined(sql, 1)
    assert client.run_queries(sql, 1, 3, 2) == [[(10,)], "invalid_value", [(5,)]]


@pytest.mark.parametrize(
    ("sql", "code"),
    [
        ("UPDATE cab SET fare = :value RETURNING fare", "read_only"),
        ("SELECT pg_advisory_lock(:value)", "forbidden_statement"),
        ("SELECT :other", "missing_parameter"),
    ],
)
def test_repeated_invalid_query_keeps_its_refusal(client, monkeypatch, sql, code):
    monkeypatch.setattr(query_pipeline, "RETRY_SECONDS", 0)
    for _ in range(4):
        assert client.run_queries(sql, 1) == [code]
        assert client.repeat_until_pipelined(FARE_SQL, 1) == [(10,)]


def test_large_result_is_read_on_a_thread(client):
    sql = "SELECT * FROM generate_series(1, :value)"
    client.repeat_until_pipelined(sql, 1)
    inline_count = client.executor.counts.inline_count
    assert len(client.run_queries(sql, 5000)[0]) == 5000
    assert client.executor.counts.inline_count == inline_count


@pytest.mark.parametrize("timeout_name", ["STATEMENT_TIMEOUT_SECONDS", "BATCH_TIMEOUT_SECONDS"])
def test_blocked_query_does_not_block_the_others_of_its_batch(client, connection, monkeypatch, timeout_name):
    monkeypatch.setattr(query_pipeline, timeout_name, 0.3)
    client.repeat_until_pipelined("SELECT :value", 7)
    with connection.transaction():
        connection.execute("LOCK cab")
        blocked = client.submit_query(FARE_SQL, 1)
        assert client.run_queries("SELECT :value", 7) == [[(7,)]]
        assert not blocked.done()
    assert client.collect_outcomes([blocked]) == [[(10,)]]


def test_pipeline_reconnects_after_its_session_is_terminated(client, connection, monkeypatch):
    monkeypatch.setattr(query_pipeline, "BATCH_TIMEOUT_SECONDS", 1)
    connection.execute("SELECT pg_terminate_backend(%s, 60000)", [client.get_connection().libpq.backend_pid])
    assert client.run_queries(FARE_SQL, 1, 2) == [[(10,)], [(20,)]]
    assert client.repeat_until_pipelined(FARE_SQL, 2) == [(20,)]


def test_query_shows_a_column_that_was_added_after_its_preparation(client, connection):
    sql = "SELECT * FROM cab WHERE id = :value"
    client.repeat_until_pipelined(sql, 1)
    connection.execute("ALTER TABLE cab ADD seat_count int DEFAULT 4")
    assert client.repeat_until_pipelined(sql, 1) == [(1, 10, 4)]


def test_result_is_discarded_if_the_peer_is_no_longer_ready(client):
    future = client.submit_query(FARE_SQL, 1)
    client.service.is_ready = lambda: False
    assert client.collect_outcomes([future]) == ["not_ready"]


def test_query_runs_again_if_the_rules_changed_meanwhile(client):
    future, thread_count = client.submit_query(FARE_SQL, 1), client.executor.counts.thread_count
    client.service.rules_version += 1
    assert client.collect_outcomes([future]) == [[(10,)]]
    assert client.executor.counts.thread_count == thread_count + 1


@pytest.mark.parametrize("is_allocation_noticed", [True, False])
def test_row_past_the_result_limit_is_refused_before_it_is_decoded(
    client, monkeypatch, is_allocation_noticed
):
    if not is_allocation_noticed:
        monkeypatch.setattr("dejima.backends.postgresql.input_limit.InputLimit.is_exceeded", lambda _: False)

    def decode_short_rows(command, result):
        assert all(len(result.get_value(index, 0) or b"") < 1_000_000 for index in range(result.ntuples))
        return decode_rows(command, result)

    monkeypatch.setattr("dejima.backends.postgresql.connection.decode_rows", decode_short_rows)
    sql = "SELECT repeat(repeat('x', 1000), n) FROM unnest(ARRAY[0, CAST(:value AS int)]) AS n"
    client.repeat_until_pipelined(sql, 0)

    assert client.run_queries(sql, 70_000) == ["result_too_large"]
    assert client.run_queries(sql, 0) == [[("",), ("",)]]
    steps = [build_step(Statement(sql, {"value": value})) for value in (0, 70_000, 0)]
    client.member.run_steps(steps)  # It loses its connection, so the protocol would repeat it.
    codes = [step.refusal and step.refusal.code for step in client.member.run_steps(steps).steps]
    assert codes == [None, "result_too_large", None]


def test_large_row_that_arrived_with_an_earlier_one_is_not_decoded(postgresql_url, monkeypatch):
    """One read can bring both rows. Here the second is small enough to be in the first's packet."""
    monkeypatch.setattr("dejima.backends.postgresql.connection.MAX_RESULT_BYTES", 100)
    member = Member(postgresql_url, SCHEMA)
    step = build_step(Statement("SELECT repeat('x', n) FROM unnest(ARRAY[0, 200]) AS n", {}))

    with closing(member):
        [result] = member.run_steps([step]).steps

    assert result.refusal and result.refusal.code == "result_too_large"
