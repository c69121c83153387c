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
XFAIL = pytest.mark.xfail(strict=True, reason="the file's age is computed from the system clock")


@pytest.mark.parametrize("role", ["primary", "standby"])
@pytest.mark.parametrize("jump_hours", [0, pytest.param(48, marks=XFAIL), pytest.param(-48, marks=XFAIL)])
def test_clock_jump_does_not_change_the_retention_of_a_replaced_file(role, jump_hours, monkeypatch, tmp_path):
    replaced_path = tmp_path / "database.db.replaced"
    replaced_path.touch()
    launch = SimpleNamespace(
        retention=RETENTION, data_directory=str(tmp_path), database_url=f"sqlite:///{tmp_path}/database.db"
    )
    start_time, elapsed_seconds = time.time() + 1, 0

    def read_system_time():
        jump_seconds = jump_hours * HOUR_SECONDS if elapsed_seconds >= 2 * HOUR_SECONDS else 0
        return start_time + elapsed_seconds + jump_seconds

    async def advance_time(seconds):
        nonlocal elapsed_seconds
        if not replaced_path.exists() or elapsed_seconds > 100 * HOUR_SECONDS:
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

    assert elapsed_seconds == RETENTION.log_seconds
