import errno
import os
import random
import shutil
from contextlib import closing, contextmanager

import pytest

from dejima.errors import StorageError
from dejima.storage import files
from dejima.storage.directory import LogDirectory
from dejima.storage.log import Log, decode_records, reconcile_copies
from dejima.storage.segments import MAX_COPIED_BYTES, CorruptLogError


@contextmanager
def open_copies(root):
    with (
        closing(LogDirectory(root / "local", "node", 1)) as local,
        closing(LogDirectory(root / "mirror", "node", 3)) as mirror,
    ):
        reconcile_copies(local, mirror)
        yield local, mirror


def read_records(copy):
    segments = copy.describe_log().segments
    return decode_records(copy.read_segment(segments[-1].first_sequence), str) if segments else []


def write_records(root, *records):
    with open_copies(root) as copies:
        log = Log(*copies)
        for record in records:
            log.append_records([record])
            log.write_frames()


def recover_records(root):
    with open_copies(root) as (local, mirror):
        assert read_records(local) == read_records(mirror)
        return read_records(local)


def corrupt_record(directory, record):
    (path,) = directory.glob("log/*.log")
    path.write_bytes(path.read_bytes().replace(record, record.upper()))


def replace_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination)


def test_log_continues_after_a_torn_tail(tmp_path):
    write_records(tmp_path, "first", "torn" * 50)
    for name in ("local", "mirror"):
        corrupt_record(tmp_path / name, b"torn")
    write_records(tmp_path, "second")
    assert recover_records(tmp_path) == ["first", "second"]


@pytest.mark.parametrize("name", ["local", "mirror"])
@pytest.mark.parametrize("record", [b"first", b"second"])
def test_corrupt_copy_is_repaired_from_the_other(tmp_path, name, record):
    write_records(tmp_path, "first", "second")
    corrupt_record(tmp_path / name, record)
    assert recover_records(tmp_path) == ["first", "second"]


@pytest.mark.parametrize(("corrupt_name", "empty_name"), [("local", "mirror"), ("mirror", "local")])
def test_corrupt_copy_is_never_replaced_by_an_empty_one(tmp_path, corrupt_name, empty_name):
    write_records(tmp_path, "first", "second")
    corrupt_record(tmp_path / corrupt_name, b"first")
    shutil.rmtree(tmp_path / empty_name)
    with pytest.raises(CorruptLogError, match="offset="):
        recover_records(tmp_path)
    assert list((tmp_path / corrupt_name).glob("log/*.log"))


def test_returning_disk_with_an_unacknowledged_frame_loses_to_later_records(tmp_path):
    with open_copies(tmp_path) as (local, mirror):
        log = Log(local, mirror)
        log.append_records(["unacknowledged"])
        local.write_frame(*log.take_frames())
    (tmp_path / "local").rename(tmp_path / "detached")
    write_records(tmp_path, "acknowledged")
    replace_directory(tmp_path / "detached", tmp_path / "local")
    assert recover_records(tmp_path) == ["acknowledged"]


@pytest.mark.parametrize("seed", range(4))
def test_durable_records_survive_crashes_with_one_old_or_empty_disk(tmp_path, small_segments, seed):
    generator = random.Random(seed)
    durable_records = []
    for run_index in range(25):
        with open_copies(tmp_path) as copies:
            records = read_records(copies[0])
            assert records[: len(durable_records)] == durable_records
            durable_records = list(records)
            log = Log(*copies)
            for is_last in [False] * generator.randrange(8) + [True]:
                records.append(f"{run_index}-{len(records)}")
                log.append_records(records[-1:])
                if generator.random() < 0.3:
                    log.append_checkpoint(records)
                writes = [
                    (copy, frame) for frame in log.take_frames() for copy in generator.sample(copies, 2)
                ]
                for copy, frame in writes[: generator.randrange(len(writes))] if is_last else writes:
                    copy.write_frame(frame)
            durable_records = records[:-1]
        name = generator.choice(["local", "mirror"])
        (tmp_path / name).rename(tmp_path / f"{name}-{run_index}")
        if disk := generator.choice([None, *sorted(tmp_path.glob(f"{name}-*"))]):
            replace_directory(disk, tmp_path / name)


def test_disk_usage_is_bounded(tmp_path, small_segments):
    with closing(LogDirectory(tmp_path, "node")) as local:
        log = Log(local)
        for _ in range(500):
            log.append_records(["x" * 1000])
            if log.needs_checkpoint():
                log.append_checkpoint(["checkpoint"])
            log.write_frames()
        assert read_records(local)[0] == "checkpoint"
    assert sum(path.stat().st_size for path in tmp_path.glob("log/*")) < 4 * small_segments


def test_failed_write_raises_a_storage_error(tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    with closing(LogDirectory(tmp_path, "node")) as local:
        log = Log(local)
        log.append_records(["record"])
        monkeypatch.setattr(os, "pwrite", fail_write)
        with pytest.raises(StorageError, match="Input/output error"):
            log.write_frames()


def test_directory_is_refused_to_a_second_user_and_to_another_node(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "LOCK_TIMEOUT_SECONDS", 0)
    with closing(LogDirectory(tmp_path, "node")), pytest.raises(StorageError, match="in use"):
        LogDirectory(tmp_path, "node")
    with pytest.raises(StorageError, match="belongs to 'node'"):
        LogDirectory(tmp_path, "other")


def test_segment_is_synced_before_its_rename_and_the_directory_before_retention(tmp_path):
    with closing(LogDirectory(tmp_path, "node")) as local:
        log = Log(local)
        log.append_checkpoint(["checkpoint"])
        syncs = [
            (os.path.isdir(step), [local.get_segment_path(sequence).exists() for sequence in (0, 1)])
            for step in local.start_segment(*log.take_frames())
            if isinstance(step, int)
        ]
    assert syncs == [(False, [True, False]), (True, [True, True])]
    assert not local.get_segment_path(0).exists()


def test_failed_recycling_fails_the_next_checkpoint_and_leaves_no_gap(tmp_path, monkeypatch):
    def fail_sync(_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    with closing(LogDirectory(tmp_path, "node", 3)) as local:
        log = Log(local)
        for checkpoint in ("first", "second"):
            log.append_checkpoint([checkpoint])
        log.write_frames()
        monkeypatch.setattr("dejima.storage.preallocated_segments.sync_path", fail_sync)
        local.release_segments([0, 1])
        log.append_checkpoint(["third"])
        with pytest.raises(StorageError, match="Input/output error"):
            log.write_frames()
    assert local.get_segment_path(1).exists()


def test_payload_that_is_written_apart_from_its_header_is_read_again(tmp_path):
    record = "x" * MAX_COPIED_BYTES
    with closing(LogDirectory(tmp_path, "node")) as local:
        log = Log(local)
        log.append_checkpoint([record])
        log.append_records([record, "last"])
        log.write_frames()
    with closing(LogDirectory(tmp_path, "node")) as local:
        assert decode_records(local.read_segment(1), str) == [record, record, "last"]
