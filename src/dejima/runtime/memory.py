"""Moves the heap into huge pages, because a node starts most wake-ups with an empty TLB."""

import ctypes
import mmap
from pathlib import Path

HUGE_PAGE_BYTES = 2 << 20
MIN_RESIDENT_FRACTION = 0.75
_MADV_COLLAPSE = 25


def collapse_heap() -> None:
    """Convert the ranges that are mostly resident. It has no effect before Linux 6.1."""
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
