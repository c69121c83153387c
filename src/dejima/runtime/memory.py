"""The heap settings of a node (journal/resident-memory.md)."""

import asyncio
import ctypes
import gc
import mmap
import time
from pathlib import Path

GC_THRESHOLDS = (10_000, 10, 100)
"""For work whose pauses delay no write."""
SERVING_GC_THRESHOLDS = (1_000, 2, 300)
"""A young collection then rarely takes over 3 ms, instead of up to 35 (journal/frames.md)."""
MAX_FREE_HEAP_BYTES = 4 << 20
IDLE_INTERVAL_SECONDS = 5.0
MAX_IDLE_CPU_SECONDS = 0.02
MIN_GROWTH_BYTES = 2 << 20
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3


def freeze_heap() -> None:
    """Call this after the start. Its objects are never collected, and later collections are short."""
    gc.collect()
    gc.freeze()
    gc.set_threshold(*SERVING_GC_THRESHOLDS)


def retain_free_memory() -> None:
    """Otherwise glibc may grow and shrink the heap for each SQLite statement with a temporary table."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_TRIM_THRESHOLD, MAX_FREE_HEAP_BYTES)
        mallopt(_M_MMAP_THRESHOLD, MAX_FREE_HEAP_BYTES // 2)


async def compact_heap_when_idle() -> None:
    """Compact the heap after each idle interval at whose end it has grown by `MIN_GROWTH_BYTES`."""
    compacted_bytes = read_resident_bytes()
    while True:
        start_cpu_seconds = time.process_time()
        await asyncio.sleep(IDLE_INTERVAL_SECONDS)
        is_idle = time.process_time() - start_cpu_seconds < MAX_IDLE_CPU_SECONDS
        if is_idle and read_resident_bytes() >= compacted_bytes + MIN_GROWTH_BYTES:
            compact_heap()
            compacted_bytes = read_resident_bytes()


def read_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_bytes().split()[1]) * mmap.PAGESIZE


def compact_heap() -> None:
    """Return free pages to the kernel."""
    gc.collect()
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(ctypes.c_size_t(0))
