"""The storage of one peer, without a process around it."""

import asyncio
import time
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from dejima.config.launch import PeerLaunch
from dejima.config.model import Alliance, PeerConfig, Settings
from dejima.engine.interface import Commit
from dejima.engine.jobs import Apply, CheckServer
from dejima.protocol.records import PeerCheckpoint, Written
from dejima.server.peer_storage import PeerStorage
from dejima.storage import mirror

RETENTION_SECONDS = 7 * 86_400


class PowerLossError(Exception):
    pass


class RunningStorage:
    def __init__(self, storage):
        self.recovery = storage.recover_database()
        self.database = storage.managed_database
        self._storage = storage

    def start_timeline(self):
        async def open_log():
            writer = await self._storage.start_writer(self.recovery)
            await writer.close()
            return writer.log

        self._log = asyncio.run(open_log())

    def commit_key(self, key):
        """Insert a row, store a result for `key`, and end the segment."""
        position = self.database.get_applied_position() + 1
        commit = Commit("", [("note", None, (position,))], [(key, b"result")])
        self._log.append_records([Written(position, commit)])
        self._log.write_frames()
        self.database.run_job(Apply([commit], position, time.time()))
        self.database.run_job(CheckServer())
        self._log.append_checkpoint([PeerCheckpoint(position, 0, {}, [])])
        self._log.write_frames()
        self._storage.mirror.wait_for_compaction()


@contextmanager
def open_storage(directory):
    settings = Settings(idempotency_retention_seconds=RETENTION_SECONDS)
    unused_keys = ("listen_address", "authority_file", "certificate_file", "private_key_file", "http_address")
    launch = PeerLaunch(
        name="a",
        alliance=Alliance("test", {"a": "main"}, {"main": ("w",)}, {}, settings=settings),
        peer=PeerConfig("a", "peer.toml", (), "CREATE TABLE note (id INTEGER PRIMARY KEY)"),
        data_directory=str(directory / "data"),
        database_url=f"sqlite:///{directory}/data/database.db",
        mirror=str(directory / "mirror"),
        sql_address=None,
        write_tokens=(),
        **dict.fromkeys(unused_keys, ""),
    )
    with closing(PeerStorage(launch, None)) as storage:
        running = RunningStorage(storage)
        with closing(running.database):
            running.start_timeline()
            yield running


def advance_clock(monkeypatch, name, seconds):
    read_clock = getattr(time, name)
    monkeypatch.setattr(time, name, lambda: read_clock() + seconds)


@pytest.mark.parametrize(
    "failing_step",
    [
        "dejima.storage.directory.LogDirectory.write_frame",
        "dejima.storage.mirror.DirectoryMirror.write_frame",
        "dejima.server.peer_storage.write_history",
    ],
)
def test_hazard_36_power_loss_at_the_start_of_a_timeline_keeps_the_database(tmp_path, failing_step):
    def lose_power(*_):
        raise PowerLossError

    for key in ("first", "second"):
        with open_storage(tmp_path) as storage:
            assert not (storage.recovery.is_restored or storage.recovery.state.is_log_stale)
            storage.commit_key(key)
        with pytest.MonkeyPatch.context() as patch, pytest.raises(PowerLossError):
            patch.setattr(failing_step, lose_power)
            open_storage(tmp_path).__enter__()


def test_keys_expire_by_running_time_in_the_database_and_its_mirror(tmp_path, monkeypatch):
    monkeypatch.setattr(mirror, "MAX_COPY_RATIO", 0)
    monkeypatch.setattr(mirror, "COMPACTION_SEGMENT_COUNT", 1)
    with open_storage(tmp_path) as storage:
        storage.commit_key("payment")
        advance_clock(monkeypatch, "time", 10 * RETENTION_SECONDS)
        advance_clock(monkeypatch, "monotonic", RETENTION_SECONDS / 2)
        storage.commit_key("after the jump")
        assert storage.database.get_result("payment") == b"result"
    Path(tmp_path, "data/database.db").unlink()

    with open_storage(tmp_path) as storage:
        storage.commit_key("after the restore")
        assert storage.database.get_result("payment") == b"result"
        advance_clock(monkeypatch, "monotonic", RETENTION_SECONDS / 2 + 60)
        storage.commit_key("after the retention")
        assert storage.database.get_result("payment") is None


def test_damaged_database_is_restored_from_the_mirror(tmp_path):
    with open_storage(tmp_path) as storage:
        storage.commit_key("key")
        connection = storage.database.adapter.connection
        page_bytes = connection.pragma("page_size")
        root_page = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'note'").get
    with (tmp_path / "data/database.db").open("r+b") as file:
        file.seek((root_page - 1) * page_bytes)
        file.write(bytes(page_bytes))

    with open_storage(tmp_path) as storage:
        assert storage.recovery.is_restored
        assert storage.database.adapter.connection.execute("SELECT id FROM note").get == 1
