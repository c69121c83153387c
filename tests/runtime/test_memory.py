import asyncio
import subprocess
import sys
from types import SimpleNamespace

import pytest

from dejima.runtime import memory
from dejima.runtime.memory import MIN_GROWTH_BYTES


def test_heap_is_compacted_once_after_it_has_grown_and_only_while_idle(monkeypatch):
    intervals = [(0, 0), (1, MIN_GROWTH_BYTES), (1, 0), (0, 0), (0, 0), (0, MIN_GROWTH_BYTES - 1), (0, 1)]
    process = SimpleNamespace(interval_index=-1, cpu_seconds=0, resident_bytes=0)
    compaction_indexes = []

    async def run_interval(seconds):
        process.interval_index += 1
        cpu_seconds, growth_bytes = intervals[process.interval_index]
        process.cpu_seconds += cpu_seconds
        process.resident_bytes += growth_bytes

    monkeypatch.setattr(memory, "asyncio", SimpleNamespace(sleep=run_interval))
    monkeypatch.setattr(memory, "time", SimpleNamespace(process_time=lambda: process.cpu_seconds))
    monkeypatch.setattr(memory, "read_resident_bytes", lambda: process.resident_bytes)
    monkeypatch.setattr(memory, "compact_heap", lambda: compaction_indexes.append(process.interval_index))
    with pytest.raises(IndexError):
        asyncio.run(memory.compact_heap_when_idle())

    assert compaction_indexes == [3, 6]


def test_compaction_releases_free_memory_below_a_live_allocation():
    source = """
from dejima.runtime.memory import compact_heap, read_resident_bytes
blocks = [b"x" * (50_000 + index) for index in range(1000)]
del blocks[:-1]
resident_bytes = read_resident_bytes()
compact_heap()
print(resident_bytes - read_resident_bytes())
"""
    assert int(subprocess.check_output([sys.executable, "-c", source])) > 30_000_000
