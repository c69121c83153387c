import asyncio
import itertools
import os
import resource
import threading
from contextlib import asynccontextmanager, closing
from random import Random

import pytest
import uvloop

from dejima.errors import StorageError
from dejima.runtime.sync_queue import SyncQueue
from dejima.runtime.writer import LogWriter
from dejima.storage import spares, tail
from dejima.storage.directory import LogDirectory
from dejima.storage.log import Log, decode_records
from dejima.storage.tail import BLOCK_BYTES, MAX_DIRECT_BYTES, DirectWrite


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


@pytest.mark.parametrize("supports_direct_writes", [True, False])
def test_frames_of_any_size_survive_a_restart(tmp_path, monkeypatch, supports_direct_writes):
    """Direct and buffered writes share blocks, while a reader keeps loading those into the page cache."""
    if not supports_direct_writes:
        monkeypatch.setattr(tail, "_open_direct_descriptor", lambda *_: None)
    random = Random(1)
    sizes = [1, 100, BLOCK_BYTES, MAX_DIRECT_BYTES - BLOCK_BYTES * 3 // 2, MAX_DIRECT_BYTES]
    expected_records = []

    async def run_test():
        async with open_writer(tmp_path) as writer:
            for size in random.choices(sizes, k=20):
                expected_records.append(random.randbytes(size).hex()[:size])
                writer.log.append_records(expected_records[-1:])
                assert await start_sync(writer) is None
                assert decode_records(writer.log.copies[0].read_segment(0), str) == expected_records

    for _ in range(2):
        uvloop.run(run_test())
        for name in ("local", "mirror"):
            assert read_records(tmp_path / name) == expected_records


@pytest.mark.parametrize("max_file_bytes", [BLOCK_BYTES, BLOCK_BYTES + 1])
def test_truncated_write_reports_its_cause(tmp_path, max_file_bytes):
    async def run_test():
        async with open_writer(tmp_path) as writer:
            writer.log.append_records(["x" * 2 * BLOCK_BYTES])
            limits = resource.getrlimit(resource.RLIMIT_FSIZE)
            resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes, limits[1]))
            try:
                return await start_sync(writer)
            except StorageError as error:  # A file system without direct writes.
                return error
            finally:
                resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    assert "File too large" in str(uvloop.run(run_test()))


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
    submit_operations = SyncQueue.submit_operations

    def submit_with_failure(queue, operations):
        failure = DirectWrite(writer_descriptor, b"x", 0)  # Accepted, then completes with EPIPE.
        submit_operations(
            queue, [failure if next(sync_indexes) == failing_index else operation for operation in operations]
        )

    async def run_test():
        async with open_writer(tmp_path) as writer:
            writer.log.append_records(["durable"])
            assert await start_sync(writer) is None
            monkeypatch.setattr(SyncQueue, "submit_operations", submit_with_failure)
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
