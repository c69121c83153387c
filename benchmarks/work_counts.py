"""Counts the work of database calls. Only the wake-ups depend on the machine and its load."""

import sys
from contextlib import contextmanager

from dejima.backends.postgresql.connection import Connection
from dejima.engine.waiting import Waiter

UNITS = ("calls", "statements", "sends", "round trips", "wake-ups")
"""Python calls, SQL statements, requests that wake the server, those with an awaited reply, and waits."""

_SEND_CODE, _WAIT_CODE = Connection.send_queue.__code__, Waiter.wait_for_socket.__code__


@contextmanager
def count_work(counts):
    """Add the `UNITS` of the enclosed code to `counts`. Each resumption of a generator is a call."""
    initial_round_trip_counts = {}

    def record_call(frame, event, _):
        if event == "call":
            counts["calls"] += 1
            counts["wake-ups"] += frame.f_code is _WAIT_CODE
            if frame.f_code is _SEND_CODE:
                connection = frame.f_locals["self"]
                initial_round_trip_counts.setdefault(connection, connection.round_trip_count)
                counts.update({"statements": len(connection.queue), "sends": 1})

    counts.update(dict.fromkeys(UNITS, 0))
    sys.setprofile(record_call)
    try:
        yield
    finally:
        sys.setprofile(None)
        for connection, initial_count in initial_round_trip_counts.items():
            counts["round trips"] += connection.round_trip_count - initial_count
