"""The load generator against a mock HTTP server."""

import asyncio
import re
import time
from collections import Counter, defaultdict
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest
import uvloop
from msgspec.structs import replace

from dejima.model.transactions import Status
from dejima.verification.bench.benchmarks import create_workload
from dejima.verification.bench.connections import CONNECT_TIMEOUT_SECONDS, MIN_SPARE_COUNT, ConnectionPool
from dejima.verification.bench.generator import DRAIN_TIMEOUT_SECONDS, record_shard
from dejima.verification.bench.history import read_history
from dejima.verification.bench.parameters import ChainParameters, GimletParameters, Load
from dejima.verification.bench.responses import Response
from dejima.verification.bench.sql_sessions import SessionPool
from dejima.verification.bench.verification import check_outcome
from dejima.verification.bench.workload import Shard

COMMITTED = b'{"status": "committed", "results": [{"rows": [[1, 2]]}]}'
PENDING = b'{"status": "pending"}'


def run_load(directory, create_response):
    """Send about 50 writes to a server that answers with `create_response`, or disconnects on None."""

    async def serve_connection(reader, writer):
        with closing(writer), suppress(asyncio.IncompleteReadError, ConnectionError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                body = await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))
                response = await create_response(re.search(rb"Idempotency-Key: (\S+)", head)[1], body)
                if response is None:
                    return
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(response), response))

    async def run_shard():
        async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
            workload = create_workload(ChainParameters(row_count=10), Shard(0, 1), seed=1)
            with closing(
                ConnectionPool(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "token", None)
            ) as pool:
                load = Load(rate=250, duration_seconds=0.2, warmup_seconds=0)
                endpoints = dict.fromkeys(workload.origins, pool)
                await record_shard(directory, workload, endpoints, load, Shard(0, 1), time.time())

    uvloop.run(run_shard())
    return list(read_history(directory).read_samples())


def test_unknown_outcome_is_retried_with_the_same_key_and_body(tmp_path):
    bodies = defaultdict(list)

    async def create_response(key, body):
        bodies[key].append(body)
        return [None, PENDING, COMMITTED][len(bodies[key]) - 1]

    samples = run_load(tmp_path, create_response)

    assert len(samples) == len(bodies) > 20
    assert {(len(attempts), len(set(attempts))) for attempts in bodies.values()} == {(3, 1)}
    assert {sample.status for sample in samples} == {Status.COMMITTED}


def test_arrivals_do_not_wait_for_responses(tmp_path):
    keys, is_released = set(), asyncio.Event()

    async def create_response(key, body):
        keys.add(key)
        if len(keys) == 20:
            is_released.set()
        await is_released.wait()
        return COMMITTED

    assert {sample.status for sample in run_load(tmp_path, create_response)} == {Status.COMMITTED}


def send_sequential_requests(request_count):
    """Return the number of connections that the server accepted."""
    writers = []

    async def serve_connection(reader, writer):
        writers.append(writer)
        with closing(writer), suppress(asyncio.IncompleteReadError, ConnectionError):
            while await reader.readuntil(b"\r\n\r\n"):
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    async def send_requests():
        async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
            url, responses = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", asyncio.Queue()
            with closing(ConnectionPool(url, "token", None)) as pool:
                for _ in range(request_count):
                    pool.post_request(b"/", b"", b"", responses.put_nowait)
                    await asyncio.wait_for(responses.get(), 20)

    uvloop.run(send_requests())
    return len(writers)


def test_sequential_requests_open_spare_connections():
    assert MIN_SPARE_COUNT < send_sequential_requests(200) <= 3 * MIN_SPARE_COUNT


@pytest.mark.parametrize("pass_count", range(1, 9))
def test_connect_timeout_in_any_event_loop_pass_loses_no_request(monkeypatch, pass_count):
    create_timeout = asyncio.timeout

    def expire_timeout(timeout, remaining_pass_count):
        if remaining_pass_count:
            asyncio.get_running_loop().call_soon(expire_timeout, timeout, remaining_pass_count - 1)
        else:
            with suppress(RuntimeError):  # The connection is already open.
                timeout.reschedule(0)

    def create_first_timeout(seconds):
        if seconds != CONNECT_TIMEOUT_SECONDS:
            return create_timeout(seconds)
        monkeypatch.undo()
        expire_timeout(timeout := create_timeout(seconds), pass_count)
        return timeout

    monkeypatch.setattr(asyncio, "timeout", create_first_timeout)

    assert send_sequential_requests(20) > 0


def test_arrivals_without_a_free_vehicle_keep_their_stream_and_their_scheduled_time(tmp_path):
    load, shard = Load(rate=9000, duration_seconds=0.5, warmup_seconds=0), Shard(0, 1)
    workload = create_workload(GimletParameters(scale=0.001), shard, seed=1)

    def post_request(path, headers, body, reply):
        asyncio.get_running_loop().call_soon(reply, COMMITTED)

    endpoints = dict.fromkeys(workload.origins, SimpleNamespace(post_request=post_request))
    # Every arrival is due before the first response.
    uvloop.run(record_shard(tmp_path, workload, endpoints, load, shard, time.time() - 1))

    history = read_history(tmp_path)
    samples = [sample for sample in history.read_samples() if sample.scheduled_time < 0.5]
    counts = Counter(sample.kind for sample in samples)
    ride_count = sum(counts[kind] for kind in ("book", "accept", "pick_up", "complete", "cancel"))
    assert ride_count == pytest.approx(1.5 * 2250, rel=0.06)
    assert counts["off_duty"] + counts["on_duty"] == pytest.approx(1.5 * 250, rel=0.15)
    assert counts["book"] / ride_count == pytest.approx(1 / 3.8, abs=0.03)
    assert history.summaries[0].blocked_arrival_count > 3000


def install_virtual_clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    virtual_time = SimpleNamespace(monotonic=lambda: clock.now, time=lambda: 1.0, process_time=lambda: 0.0)
    monkeypatch.setattr("dejima.verification.bench.generator.time", virtual_time)
    return clock


def drain_backlog(directory, monkeypatch, is_in_pool, lost_count=0, is_audited=False):
    """Answer about 10 interactive writes 20 virtual seconds apart, except the last `lost_count`."""
    clock, replies = install_virtual_clock(monkeypatch), []
    load, shard = Load(rate=10, duration_seconds=1, warmup_seconds=0, is_audited=is_audited), Shard(0, 1)
    workload = create_workload(ChainParameters(row_count=10), shard, seed=1)
    operation = replace(workload.create_operation(0, 0.0), uses_sql_port=True)
    monkeypatch.setattr(workload, "create_operation", lambda *_: operation)

    def create_cleanup_operation():
        """The generator calls this once in each pass of its drain."""
        clock.now += 20
        if len(replies) > lost_count:
            replies.pop()(Response(pool_wait_seconds=clock.now * is_in_pool))

    monkeypatch.setattr(workload, "create_cleanup_operation", create_cleanup_operation)
    pools = {operation.route[0]: SimpleNamespace(start_operation=lambda *call: replies.append(call[-1]))}
    uvloop.run(record_shard(directory, workload, {}, load, shard, 0.0, session_pools=pools))
    assert is_audited or clock.now > 2 * DRAIN_TIMEOUT_SECONDS
    return [message for sample in read_history(directory).read_samples() for message in check_outcome(sample)]


def test_backlog_in_the_own_pool_may_outlast_the_drain_timeout(tmp_path, monkeypatch):
    assert drain_backlog(tmp_path, monkeypatch, is_in_pool=True) == []


def test_write_that_its_peer_never_answers_is_a_violation_after_a_backlog(tmp_path, monkeypatch):
    [violation] = drain_backlog(tmp_path, monkeypatch, is_in_pool=True, lost_count=1)
    assert "never got a final outcome" in violation


def test_write_that_waits_at_its_peer_beyond_the_drain_timeout_is_a_violation(tmp_path, monkeypatch):
    violations = drain_backlog(tmp_path, monkeypatch, is_in_pool=False)
    assert violations
    assert all("after the drain timeout" in violation for violation in violations)


def test_backlog_of_an_audited_load_may_not_outlast_the_drain_timeout(tmp_path, monkeypatch):
    violations = drain_backlog(tmp_path, monkeypatch, is_in_pool=True, is_audited=True)
    assert violations
    assert all("never got a final outcome" in violation for violation in violations)


def test_cleanup_of_an_audited_load_continues_while_its_writes_commit(tmp_path, monkeypatch):
    """The peer answers one write at a time, in 0.4 virtual seconds."""
    clock, shard = install_virtual_clock(monkeypatch), Shard(0, 1)
    load = Load(rate=1e-6, duration_seconds=1, warmup_seconds=0, is_audited=True)
    workload = create_workload(ChainParameters(row_count=10), shard, seed=1)
    operations = (workload.create_operation(0, 0.0) for _ in range(300))
    monkeypatch.setattr(workload, "create_cleanup_operation", lambda: next(operations, None))

    def answer_request(reply):
        clock.now += 0.4
        reply(COMMITTED)

    def post_request(path, headers, body, reply):
        asyncio.get_running_loop().call_soon(answer_request, reply)

    endpoints = dict.fromkeys(workload.origins, SimpleNamespace(post_request=post_request))
    uvloop.run(record_shard(tmp_path, workload, endpoints, load, shard, 0.0))

    samples = list(read_history(tmp_path).read_samples())
    assert Counter(sample.status for sample in samples) == {Status.COMMITTED: 300}
    assert not any(sample.is_overdue for sample in samples)


def test_closed_session_pool_starts_no_task():
    async def count_tasks():
        workload = create_workload(ChainParameters(row_count=10), Shard(0, 1), seed=1)
        pool = SessionPool("", None, size=0, timeout_seconds=1.0)
        pool.close()
        pool.start_operation(workload.create_operation(0, 0.0), None, pytest.fail)
        return len(asyncio.all_tasks())

    assert uvloop.run(count_tasks()) == 1
