import asyncio
import socket
import time
from functools import partial

import uvloop
from greenlet import greenlet

from dejima.engine import waiting
from dejima.runtime.lanes import LanePool


def run_calls(lane_count, *calls):
    async def run_test():
        lanes, results = LanePool(lane_count), asyncio.Queue()
        for call in calls:
            lanes.submit_call(lambda call=call: results.put_nowait(call()))
        try:
            return [await asyncio.wait_for(results.get(), 60) for _ in calls]
        finally:
            lanes.close()

    return uvloop.run(run_test())


def test_one_lane_runs_calls_in_order_although_the_first_waits():
    assert run_calls(1, partial(waiting.sleep, 0.01), lambda: "second") == [None, "second"]


def test_second_lane_runs_while_the_first_waits_in_a_child_greenlet():
    reader, writer = socket.socketpair()
    with reader, writer:
        wait = partial(waiting.wait_for_socket, reader.fileno())
        assert run_calls(2, lambda: greenlet(wait).switch(), partial(writer.send, b"xy")) == [2, True]


def test_call_can_let_the_queued_calls_of_its_lane_run_first():
    assert run_calls(1, lambda: (waiting.sleep(0.01), waiting.run_queued_calls()), lambda: 2) == [
        2,
        (None, None),
    ]


def test_socket_wait_ends_at_its_timeout():
    reader, writer = socket.socketpair()
    with reader, writer:
        assert run_calls(1, partial(waiting.wait_for_socket, reader.fileno(), 0.01)) == [False]


def test_socket_wait_has_its_own_timeout_after_a_shorter_or_longer_one():
    def time_wait(first_timeout_seconds):
        writer.send(b"x")
        assert waiting.wait_for_socket(reader.fileno(), first_timeout_seconds)
        reader.recv(1)
        start_time = time.monotonic()
        return waiting.wait_for_socket(reader.fileno(), 0.1), time.monotonic() - start_time > 0.09

    reader, writer = socket.socketpair()
    with reader, writer:
        assert run_calls(1, partial(time_wait, 0.05), partial(time_wait, 600)) == [(False, True)] * 2


def test_callback_may_be_called_before_the_lane_waits():
    assert run_calls(1, partial(waiting.wait_for_callback, lambda resume: resume(7))) == [7]


def test_socket_waits_at_any_depth_of_the_c_stack_leave_the_event_loop_intact():
    def wait_at_depth(depth):
        return sum(map(wait_at_depth, [depth - 1])) if depth else waiting.wait_for_socket(reader.fileno())

    reader, writer = socket.socketpair()
    with reader, writer:
        writer.send(b"x")
        assert run_calls(1, lambda: sum(map(wait_at_depth, range(200)))) == [200]
