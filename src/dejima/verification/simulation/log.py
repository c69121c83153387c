"""A node's log, with a write buffer that a crash truncates."""

from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec import msgpack

from dejima.protocol.records import Record

_DECODER = msgpack.Decoder(Record)


class _Write(NamedTuple):
    records: list[bytes]
    is_checkpoint: bool


@dataclass
class SimulatedLog:
    durable_records: list[bytes] = field(default_factory=list)
    """Includes the records before the last checkpoint, as a mirror that has not folded them does."""
    checkpoint_index: int = 0
    """Where the last durable checkpoint starts in `durable_records`."""
    buffered_writes: list[_Write] = field(default_factory=list)

    def append_record(self, record: Any) -> None:
        self.buffered_writes.append(_Write([msgpack.encode(record)], is_checkpoint=False))

    def append_checkpoint(self, records: list[Any]) -> None:
        self.buffered_writes.append(_Write(list(map(msgpack.encode, records)), is_checkpoint=True))

    def sync_writes(self, write_count: int) -> None:
        """Make the first `write_count` buffered writes durable."""
        for write in self.buffered_writes[:write_count]:
            if write.is_checkpoint:
                self.checkpoint_index = len(self.durable_records)
            self.durable_records += write.records
        del self.buffered_writes[:write_count]

    def read_records(self, start_index: int = 0, end_index: int | None = None) -> list[Any]:
        return list(map(_DECODER.decode, self.durable_records[start_index:end_index]))

    def copy_durable_state(self) -> "SimulatedLog":
        return SimulatedLog(self.durable_records.copy(), self.checkpoint_index)
