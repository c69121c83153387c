"""The keys that one side of a copy has yet to compare with the other side."""

from functools import partial
from itertools import islice

from dejima.engine.copies.range_digests import KeyRanges
from dejima.engine.copies.scans import Scan, ScanError, ScanRunner, TableKey, list_keys
from dejima.protocol.membership.tracking import TrackedCopy

CHUNK_ROW_COUNT = 256
"""Of a first chunk. Later ones double up to `MAX_CHUNK_ROW_COUNT`."""
MAX_CHUNK_ROW_COUNT = 4096


class KeyQueue:
    """Holds the keys that commits change from now on, and reads those of a scan as it empties."""

    def __init__(self, copy: TrackedCopy) -> None:
        self.copy = copy
        self.keys: dict[TableKey, None] = {}
        self.has_read_error = False
        self._large_commit_count = copy.large_commit_count
        self._scan: Scan[list[TableKey]] | None = None
        copy.key_queues.append(self.keys)

    @property
    def has_failed(self) -> bool:
        return self.has_read_error or self.copy.large_commit_count != self._large_commit_count

    def add_ranges(self, scans: ScanRunner, ranges: dict[str, KeyRanges]) -> None:
        if ranges and self.copy.may_have_rows():
            self._scan = scans.start_scan(partial(list_keys, self.copy.view, self.copy.tables, ranges))

    def is_drained(self, max_key_count: int = 0) -> bool:
        return self._scan is None and len(self.keys) <= max_key_count

    def take_keys(self, max_count: int) -> list[TableKey]:
        if self._scan is not None and len(self.keys) < max_count:
            self._read_scan(self._scan)
        keys = list(islice(self.keys, max_count))
        for key in keys:
            del self.keys[key]
        return keys

    def close(self) -> None:
        self.copy.key_queues = [queue for queue in self.copy.key_queues if queue is not self.keys]
        if self._scan is not None:
            self._scan.close()

    def _read_scan(self, scan: Scan[list[TableKey]]) -> None:
        try:
            batch = scan.take_result()
        except ScanError:
            self.has_read_error = True
            return
        self.keys.update(dict.fromkeys(batch or ()))
        if batch == []:
            scan.close()
            self._scan = None
