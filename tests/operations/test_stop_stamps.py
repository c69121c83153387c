"""A power loss must not look like a change of the database, which stops its groups until a comparison."""

import os
from types import SimpleNamespace

from dejima.server.verification.stop_stamps import StopStamp


def test_stamp_of_a_server_database_survives_a_power_loss(tmp_path, monkeypatch):
    synced_contents = {}

    def record_contents(descriptor):
        inode = os.fstat(descriptor).st_ino
        synced_contents.update(
            (inode, path.read_bytes()) for path in tmp_path.iterdir() if path.stat().st_ino == inode
        )

    monkeypatch.setattr(os, "fsync", record_contents)
    launch = SimpleNamespace(data_directory=tmp_path, database_url="postgresql:///member", replica_count=1)
    for version in ("first", "first", "second"):
        StopStamp(launch).record_verification(version)
        for path in tmp_path.iterdir():
            path.write_bytes(synced_contents.get(path.stat().st_ino, b""))
        assert not StopStamp(launch).has_changed(version)
        assert StopStamp(launch).has_changed("other")
