"""Runs in every process of a node: traces its messages, jobs and syncs, and stops its time on request.

With time stopped, no timer fires and no node looks slow. So a trace does not depend on the machine's load,
and a write that waits for a timer never ends.
"""

import json
import mmap
import os
import time
from pathlib import Path

TRACE_FILE_NAME, STOP_TIME_FILE_NAME = "trace.jsonl", "stop_time"
"""The second file has two doubles: the values at which `time.time` and `time.monotonic` stop."""


def install_tracing(directory):
    """Call this before `dejima` is imported, because its modules bind the functions of `time`."""
    with Path(directory, STOP_TIME_FILE_NAME).open("rb") as file:
        _limit_time(memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)).cast("d"))
    descriptor = os.open(Path(directory, TRACE_FILE_NAME), os.O_WRONLY | os.O_APPEND)

    def write_event(kind, name="", node=""):
        os.write(descriptor, json.dumps([os.getpid(), kind, name, node]).encode() + b"\n")

    _trace_calls(write_event)


def _limit_time(stop_times):
    import uvloop

    read_wall_time, read_monotonic_time, call_later = time.time, time.monotonic, uvloop.Loop.call_later
    time.time = lambda: min(read_wall_time(), stop_times[0])
    time.monotonic = lambda: min(read_monotonic_time(), stop_times[1])

    def call_unless_stopped(loop, delay, callback, *arguments, context=None):
        def handle_timer():
            if delay <= 0 or read_monotonic_time() < stop_times[1]:
                callback(*arguments)

        return call_later(loop, delay, handle_timer, context=context)

    uvloop.Loop.call_later = call_unless_stopped


def _add_hook(owner, method_name):
    """Return a decorator whose function runs before each call of that method, with its arguments."""
    method = getattr(owner, method_name)

    def install_hook(hook):
        def call_method(*arguments):
            hook(*arguments)
            return method(*arguments)

        setattr(owner, method_name, call_method)

    return install_hook


def _trace_calls(write_event):
    from dejima.engine.jobs import RunTrials
    from dejima.model.transactions import Status
    from dejima.protocol.outbox import Outbox
    from dejima.protocol.peer import Peer
    from dejima.runtime.driver import Driver
    from dejima.runtime.writer import LogWriter
    from dejima.server.workers.channel import Channel

    @_add_hook(Outbox, "send")
    def trace_send(outbox, destination, message):
        if destination != outbox._name:
            write_event("send", type(message).__name__, destination)

    @_add_hook(Driver, "handle_messages")
    def trace_receive(_driver, sender, messages):
        for message in messages:
            write_event("receive", type(message).__name__, sender)

    @_add_hook(Outbox, "reply")
    def trace_reply(_outbox, _callback, outcome):
        if outcome.status is not Status.PENDING:
            write_event("reply", outcome.status.value)

    @_add_hook(Outbox, "add_job")
    def trace_job(_outbox, job, _on_result):
        suffix = f" trial_count={len(job.requests)}" if isinstance(job, RunTrials) else ""
        write_event("job", type(job).__name__ + suffix)

    _add_hook(Peer, "handle_result")(lambda *_: write_event("job_end"))
    _add_hook(Outbox, "log")(lambda _outbox, record: write_event("log", type(record).__name__))
    _add_hook(LogWriter, "start_sync")(lambda *_: write_event("sync"))
    _add_hook(Driver, "_finish_sync")(lambda *_: write_event("sync_end"))
    _add_hook(Channel, "send_message")(lambda _channel, message: write_event("ipc", type(message).__name__))
