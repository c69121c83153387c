import asyncio
import math
import os
import threading
import time
from contextlib import asynccontextmanager, closing
from types import SimpleNamespace

import uvloop

from dejima.engine.jobs import RunTrials
from dejima.engine.waiting import run_in_thread
from dejima.errors import StorageError
from dejima.protocol.interface import Effects
from dejima.runtime import writer
from dejima.runtime.driver import Driver
from dejima.runtime.jobs import JobRunner
from dejima.storage.directory import LogDirectory
from dejima.storage.log import Log


class Recorder:
    """Is the node, the transport and the mirror of a driver. The node logs and echoes every message."""

    def __init__(self):
        self.events = []
        self.received = []
        self.deadline = math.inf
        self.on_write = lambda: None
        self.failure = asyncio.get_running_loop().create_future()

    def handle_message(self, sender, message, now):
        if message == "bug":
            raise KeyError(message)
        self.received.append(message)

    def handle_durable(self, record_count, now):
        self.events.append(("durable", record_count))

    def handle_result(self, callback, result, now):
        callback(result)

    def handle_job(self, result):
        self.received.append(result)

    def poll(self, now):
        if now >= self.deadline:
            self.deadline = math.inf
            self.events.append("deadline")
        received, self.received = self.received, []
        return Effects({"a": received}, records=received, needs_sync=True) if received else Effects()

    def get_deadline(self):
        return self.deadline

    def send_messages(self, node, messages):
        self.events.append(("send", *messages))

    def write_frame(self, frame):
        self.on_write()
        self.events.append("write")

    def start_write(self, frame):
        return asyncio.create_task(asyncio.to_thread(self.write_frame, frame))

    async def wait_for_event(self, event):
        while event not in self.events:
            await asyncio.sleep(0.001)


@asynccontextmanager
async def start_driver(directory):
    recorder = Recorder()
    with closing(LogDirectory(directory, "node")) as local:
        driver = Driver(recorder, writer.LogWriter(Log(local), recorder), recorder, recorder.failure)
        database = SimpleNamespace(
            adapter=SimpleNamespace(trial_connection_count=0),
            run_job=lambda job: job() if callable(job) else 2,
        )
        driver.job_runner = JobRunner(database, driver.report_failure)
        recorder.events.clear()
        async with asyncio.timeout(60):
            yield driver, recorder
        await driver.close()


def test_input_of_one_pass_shares_one_frame_and_one_sync(tmp_path):
    async def run_test():
        async with start_driver(tmp_path) as (driver, recorder):
            driver.handle_messages("a", [1])
            driver.handle_messages("b", [2])
            await recorder.wait_for_event(("durable", 2))
            assert recorder.events == [("send", 1, 2), "write", ("durable", 2)]

    uvloop.run(run_test())


def test_effects_before_and_after_a_short_job_share_the_sync_of_their_pass(tmp_path, monkeypatch):
    monkeypatch.setattr("dejima.runtime.driver.TIME_SLICE_SECONDS", 60)

    async def run_test():
        async with start_driver(tmp_path) as (driver, recorder):
            effects = [
                Effects({"a": [1]}, records=[1], needs_sync=True, jobs=[(RunTrials([]), recorder.handle_job)])
            ]
            recorder.poll = lambda now: effects.pop() if effects else Recorder.poll(recorder, now)
            driver.schedule_poll()
            await recorder.wait_for_event(("durable", 2))
            assert recorder.events == [("send", 1), ("send", 2), "write", ("durable", 2)]

    uvloop.run(run_test())


def test_slow_disk_does_not_block_messages_and_later_records_share_the_next_sync(tmp_path):
    async def run_test():
        async with start_driver(tmp_path) as (driver, recorder):
            driver.handle_messages("a", [1])
            await recorder.wait_for_event(("durable", 1))
            recorder.events.clear()
            write_gate = threading.Event()
            recorder.on_write = lambda: write_gate.wait(10)
            for message in (2, 3, 4):
                driver.handle_messages("a", [message])
                await recorder.wait_for_event(("send", message))
            write_gate.set()
            await recorder.wait_for_event(("durable", 4))
            assert recorder.events[3:] == ["write", ("durable", 2), "write", ("durable", 4)]

    uvloop.run(run_test())


def test_directory_that_cannot_be_synced_is_never_reported_as_durable(tmp_path):
    async def run_test():
        recorder = Recorder()
        with closing(LogDirectory(tmp_path, "node")) as local, open(os.devnull, "wb") as device:
            driver = Driver(recorder, writer.LogWriter(Log(local)), recorder, recorder.failure)
            driver.handle_messages("a", [1])
            await recorder.wait_for_event(("durable", 1))
            local.append_frame = lambda frame: device.fileno()
            driver.handle_messages("a", [2])
            await recorder.failure
            assert ("durable", 2) not in recorder.events
            await driver.close()

    uvloop.run(run_test())


def test_failed_mirror_write_is_never_reported_as_durable(tmp_path):
    def fail_write():
        raise StorageError("sync failed")

    async def run_test():
        async with start_driver(tmp_path) as (driver, recorder):
            recorder.on_write = fail_write
            driver.handle_messages("a", [1])
            assert isinstance(await recorder.failure, StorageError)
            recorder.on_write = lambda: None
            driver.handle_messages("a", [2])
            await asyncio.sleep(0.01)
            assert recorder.events == [("send", 1)]

    uvloop.run(run_test())


def test_exception_in_the_state_machine_suppresses_its_effects(tmp_path):
    async def run_test():
        async with start_driver(tmp_path) as (driver, recorder):
            driver.handle_messages("a", [1, "bug"])
            await asyncio.sleep(0.01)
            assert isinstance(await recorder.failure, KeyError)
            assert recorder.events == []

    uvloop.run(run_test())


def test_earlier_deadline_replaces_the_timer(tmp_path, monkeypatch):
    async def run_test():
        async with start_driver(tmp_path) as (driver, recorder):
            for delay in (3600, 0.02):
                recorder.deadline = time.time() + delay
                driver.schedule_poll()
                await asyncio.sleep(0.001)
            await recorder.wait_for_event("deadline")
            assert recorder.events == ["deadline"]

    monkeypatch.setattr("dejima.runtime.driver.MAX_TIMER_SECONDS", 3600)
    uvloop.run(run_test())


def test_messages_are_handled_while_a_job_waits(tmp_path):
    async def run_test():
        async with start_driver(tmp_path) as (driver, recorder):
            job_gate = threading.Event()
            job = (lambda: run_in_thread(lambda: job_gate.wait(60)), recorder.events.append)
            effects = [Effects({"a": [0]}, jobs=[job])]
            recorder.poll = lambda now: effects.pop() if effects else Recorder.poll(recorder, now)
            driver.schedule_poll()
            await recorder.wait_for_event(("send", 0))
            driver.handle_messages("a", [1])
            await recorder.wait_for_event(("durable", 1))
            assert True not in recorder.events
            job_gate.set()
            await recorder.wait_for_event(True)

    uvloop.run(run_test())
