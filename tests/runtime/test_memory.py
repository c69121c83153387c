from dejima.runtime.memory import list_heap_ranges

MEMORY_MAP = b"""\
00100000-00700000 rw-p 00000000 00:00 0 [heap]
00800000-00a00000 rw-p 00000000 00:00 0
00b00000-00d00000 rw-p 00000000 00:00 0
01000000-01400000 rw-p 00000000 fe:00 77 /lib/a library.so
02000000-02400000 ---p 00000000 00:00 0
"""


def test_only_aligned_ranges_of_writable_anonymous_mappings_are_listed():
    assert list_heap_ranges(MEMORY_MAP) == [0x200000, 0x400000, 0x800000]
