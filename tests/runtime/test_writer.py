import asyncio
import errno
import itertools
import os
import threading
from contextlib import asynccontextmanager, closing
from types import SimpleNamespace

import pytest
import uvloop
from caio.linux_aio import Operation

from dejima.errors import StorageError
from dejima.runtime.writer import LogWriter
from dejima.storage import preallocated_segments as spares
from dejima.storage.directory import LogDirectory
from dejima.storage.log import Log, decode_records


@asynccontextmanager
async def open_writer(root):
    with (
        closing(LogDirectory(root / "local", "node")) as local,
        closing(LogDirectory(root / "mirror", "node")) as mirror,
    ):
        writer = LogWriter(Log(local, mirror))
        async with asyncio.timeout(60):
            yield writer
        await writer.close()


def start_sync(writer):
    error = asyncio.get_running_loop().create_future()
    writer.start_sync(error.set_result)
    assert not error.done()
    return error


def read_records(path):
    with closing(LogDirectory(path, "node")) as copy:
        starts = [segment.first_sequence for segment in copy.describe_log().segments]
        return decode_records(itertools.chain(*map(copy.read_segment, starts)), str)


def test_both_copies_hold_the_records_after_the_last_checkpoint(tmp_path):
    async def run_test():
        async with open_writer(tmp_path) as writer:
            assert await start_sync(writer) is None
            for checkpoint in ("small", "large" * 2**20, "last"):
                writer.log.append_records(["replaced" * 2**15])
                writer.log.append_checkpoint([checkpoint])
                writer.log.append_records(["record"])
                assert await start_sync(writer) is None
            writer.log.append_records(["later"])
            assert await start_sync(writer) is None

    uvloop.run(run_test())
    for name in ("local", "mirror"):
        assert read_records(tmp_path / name) == ["last", "record", "later"]


@pytest.mark.parametrize("copy_index", [0, 1])
def test_sync_fails_if_the_kernel_refuses_either_copy(tmp_path, copy_index):
    async def run_test(device):
        async with open_writer(tmp_path) as writer:
            writer.log.copies[copy_index].append_frame = lambda frame: device.fileno()
            writer.log.append_records(["record"])
            with pytest.raises(StorageError, match="sync"):
                start_sync(writer)

    with open(os.devnull, "wb") as device:
        uvloop.run(run_test(device))


@pytest.mark.parametrize("failing_index", range(8))
def test_error_in_any_sync_around_a_checkpoint_is_reported_and_loses_no_record(
    tmp_path, monkeypatch, failing_index
):
    """Each of two copies syncs a frame, the new segment, its directory and another frame."""
    sync_indexes = itertools.count()

    def create_sync(descriptor):
        if next(sync_indexes) == failing_index:
            return Operation.write(b"x", writer_descriptor, 0)  # Accepted, then completes with EPIPE.
        return Operation.fdsync(descriptor)

    async def run_test():
        async with open_writer(tmp_path) as writer:
            writer.log.append_records(["durable"])
            assert await start_sync(writer) is None
            monkeypatch.setattr("caio.linux_aio.Operation", SimpleNamespace(fdsync=create_sync))
            writer.log.append_records(["before"])
            writer.log.append_checkpoint(["durable", "before"])
            writer.log.append_records(["after"])
            assert "Broken pipe" in str(await start_sync(writer))

    reader_descriptor, writer_descriptor = os.pipe()
    os.close(reader_descriptor)
    with open(writer_descriptor, "wb"):
        uvloop.run(run_test())
    for name in ("local", "mirror"):
        assert read_records(tmp_path / name)[0] == "durable"


def test_slow_preallocation_delays_a_checkpoint_but_not_the_event_loop(tmp_path, monkeypatch):
    async def run_test():
        async with open_writer(tmp_path) as writer:
            fill_gate = threading.Event()
            gate_results = []
            monkeypatch.setattr(spares, "_fill_file", lambda *_: gate_results.append(fill_gate.wait(20)))
            writer.log.append_checkpoint(["checkpoint"])
            error = start_sync(writer)
            await asyncio.sleep(0.01)
            assert not error.done()
            fill_gate.set()
            assert await error is None
            assert gate_results == [True, True]

    uvloop.run(run_test())


def refuse_context(_):
    raise SystemError(errno.ENOSYS, os.strerror(errno.ENOSYS))


@pytest.mark.parametrize("linux_aio", [None, SimpleNamespace(Context=refuse_context)])
def test_threads_sync_the_log_without_linux_asynchronous_io(tmp_path, monkeypatch, linux_aio):
    async def run_test(device):
        async with open_writer(tmp_path) as writer:
            writer.log.append_checkpoint(["checkpoint"])
            writer.log.append_records(["record"])
            assert await start_sync(writer) is None
            writer.log.copies[1].append_frame = lambda frame: device.fileno()
            writer.log.append_records(["failed"])
            assert "Invalid argument" in str(await start_sync(writer))

    monkeypatch.setattr("caio.linux_aio", linux_aio)
    with open(os.devnull, "wb") as device:
        uvloop.run(run_test(device))
    assert read_records(tmp_path / "mirror") == ["checkpoint", "record"]
