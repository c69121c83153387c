"""The heap settings of a node (journal/process-layout.md)."""

import asyncio
import ctypes
import gc
import mmap
import time
from pathlib import Path

HUGE_PAGE_BYTES = 2 << 20
MIN_RESIDENT_FRACTION = 0.75
MAX_FREE_HEAP_BYTES = 4 << 20
IDLE_INTERVAL_SECONDS = 5.0
MAX_IDLE_CPU_SECONDS = 0.02
MIN_GROWTH_BYTES = 2 << 20
_MADV_COLLAPSE = 25
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3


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
    """Return free pages to the kernel. That splits huge pages, so collapse the remaining ones again."""
    gc.collect()
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(ctypes.c_size_t(0))
    collapse_heap()


def collapse_heap() -> None:
    """Move mostly resident ranges into huge pages, which need fewer TLB entries. Requires Linux 6.1."""
    libc = ctypes.CDLL(None)
    size = ctypes.c_size_t(HUGE_PAGE_BYTES)
    page_flags = ctypes.create_string_buffer(HUGE_PAGE_BYTES // mmap.PAGESIZE)
    for address in map(ctypes.c_void_p, list_heap_ranges(Path("/proc/self/maps").read_bytes())):
        libc.mincore(address, size, page_flags)
        if page_flags.raw.count(1) >= MIN_RESIDENT_FRACTION * len(page_flags):
            libc.madvise(address, size, _MADV_COLLAPSE)


def list_heap_ranges(memory_map: bytes) -> list[int]:
    """Return the start of each aligned range of `HUGE_PAGE_BYTES` within a private anonymous mapping."""
    addresses: list[int] = []
    for line in memory_map.splitlines():
        bounds, permissions, _, _, inode = line.split()[:5]
        if permissions == b"rw-p" and inode == b"0":
            start, end = (int(bound, 16) for bound in bounds.split(b"-"))
            addresses += range(start + -start % HUGE_PAGE_BYTES, end - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES)
    return addresses
