"""A `.replaced` file lasts for the log's retention, whatever happens to the system clock meanwhile."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from dejima.config.model import Retention
from dejima.server import sweeps

HOUR_SECONDS = 3600
RETENTION = Retention(36 * HOUR_SECONDS, 24 * HOUR_SECONDS, 24 * HOUR_SECONDS)


@pytest.mark.parametrize("role", ["primary", "standby"])
@pytest.mark.parametrize(
    ("jump_hours", "creation_hours"),
    [(0, 0), (48, 0), (48, 5), (-48, 5), (-48, 0)],
)
def test_clock_jump_does_not_change_the_retention(role, jump_hours, creation_hours, monkeypatch, tmp_path):
    replaced_path = tmp_path / "database.db.replaced"
    launch = SimpleNamespace(
        retention=RETENTION, data_directory=str(tmp_path), database_url=f"sqlite:///{tmp_path}/database.db"
    )
    creation_seconds, elapsed_seconds = creation_hours * HOUR_SECONDS, 0
    creation_time = time.time() + HOUR_SECONDS / 2  # After the file's real ctime, by less than one sweep.

    def add_jump(seconds):
        return seconds + (jump_hours * HOUR_SECONDS if seconds >= 2 * HOUR_SECONDS else 0)

    def read_system_time():
        return creation_time + add_jump(elapsed_seconds) - add_jump(creation_seconds)

    async def advance_time(seconds):
        nonlocal elapsed_seconds
        if elapsed_seconds == creation_seconds:
            replaced_path.touch()
        is_deleted = elapsed_seconds > creation_seconds and not replaced_path.exists()
        if is_deleted or elapsed_seconds > 100 * HOUR_SECONDS:
            raise asyncio.CancelledError
        elapsed_seconds += seconds

    clock = SimpleNamespace(time=read_system_time, monotonic=lambda: elapsed_seconds)
    monkeypatch.setattr(sweeps, "time", clock)
    monkeypatch.setattr(sweeps, "asyncio", SimpleNamespace(sleep=advance_time, to_thread=asyncio.to_thread))

    with suppress(asyncio.CancelledError):
        if role == "primary":
            asyncio.run(sweeps.run_sweeps(launch, Mock(), clock.monotonic, lambda: True))
        else:
            asyncio.run(sweeps.run_standby_sweeps(launch))

    assert elapsed_seconds - creation_seconds == RETENTION.log_seconds
