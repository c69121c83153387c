"""The record of a load: for each shard, a file of samples and a summary."""

import gzip
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec import Struct

from dejima.model.transactions import Status
from dejima.verification.bench.parameters import BenchmarkError, Load
from dejima.verification.bench.workload import LatencyClass, Route, Shard

WRITE_BATCH_SIZE = 64
"""Compressing this many samples delays the generator by less than its timer's resolution."""
READ_CHUNK_BYTES = 1 << 16


class Sample(Struct, array_like=True, gc=False):
    """One operation. Times are seconds on its shard's clock since the end of the warm-up."""

    kind: str
    latency_class: LatencyClass
    origin: str
    shard_index: int
    route_index: int
    parameters: dict[str, int]
    scheduled_time: float
    sent_time: float
    finished_time: float = 0.0
    status: Status = Status.PENDING
    """`pending` means that the generator stopped before it learned the outcome."""
    error: str = ""
    is_expected: bool = False
    """Whether the operation committed, or was rejected as the alliance's rules warrant."""
    returned: tuple[int, ...] = ()
    """The row that a write returned, or the `Operation.locked_column` that its transaction read."""
    transaction_id: str = ""
    """Empty for an interactive transaction."""
    conflict_count: int = 0
    """How often the client repeated the transaction after SQLSTATE 40001."""
    uses_sql_port: bool = False
    pool_wait_seconds: float = 0.0
    """How long it waited, after `sent_time`, for a connection to the SQL port."""
    pending_count: int = 0
    """How often the peer answered `pending`."""
    type_suffix: str = ""
    """That of `Operation`."""
    is_overdue: bool = False
    """Whether its peer, after the load, took longer than the generator's drain timeout for the outcome."""


class ShardSummary(Struct):
    shard: Shard
    load: Load
    start_time: float
    """The Unix time at which the warm-up began."""
    routes: list[Route]
    cpu_seconds: float
    """Of the generator process, during the measured interval."""
    sample_count: int = 0
    blocked_arrival_count: int = 0


def format_clock_name(start_time: float, shard: Shard) -> str:
    return f"shard-{shard.index}-{start_time:.3f}"


def get_samples_path(directory: Path, shard_index: int) -> Path:
    return directory / f"shard-{shard_index}.samples.jsonl.gz"


@contextmanager
def open_sample_writer(directory: Path, shard_index: int) -> Iterator[Callable[[Sample], None]]:
    """Yield a function that records a sample, which must not change afterwards."""
    encode_lines = msgspec.json.Encoder().encode_lines
    batch: list[Sample] = []

    def write_sample(sample: Sample) -> None:
        batch.append(sample)
        if len(batch) == WRITE_BATCH_SIZE:
            file.write(encode_lines(batch))
            batch.clear()

    with gzip.open(get_samples_path(directory, shard_index), "wb", compresslevel=1) as file:
        yield write_sample
        file.write(encode_lines(batch))


def write_summary(directory: Path, summary: ShardSummary) -> None:
    (directory / f"shard-{summary.shard.index}.summary.json").write_bytes(msgspec.json.encode(summary))


@dataclass
class History:
    """The shards of one load, or those of one region."""

    summaries: list[ShardSummary]
    """In shard order."""
    sample_paths: list[Path]

    def get_route(self, sample: Sample) -> Route:
        return self.summaries[sample.shard_index - self.summaries[0].shard.index].routes[sample.route_index]

    def read_samples(self) -> Iterator[Sample]:
        decoder = msgspec.json.Decoder(Sample)
        for path in self.sample_paths:
            with gzip.open(path) as file:
                while lines := file.read(READ_CHUNK_BYTES) + file.readline():
                    yield from decoder.decode_lines(lines)


def read_history(directory: Path, region: Shard | None = None) -> History:
    """Merge the shards in `directory` and its subdirectories. Each shard must be present once.

    `region` selects the shards of one region, and then the others may be absent.
    """
    shards = [
        (msgspec.json.decode(path.read_bytes(), type=ShardSummary), path.parent)
        for path in directory.rglob("shard-*.summary.json")
    ]
    shards.sort(key=lambda entry: entry[0].shard.index)
    shard_count = shards[0][0].shard.count if shards else 0
    expected = [Shard(index, shard_count) for index in range(shard_count)]
    if region is not None:
        if shard_count % region.count:
            raise BenchmarkError(f"{shard_count=} must be a multiple of region_count={region.count}")
        expected = region.select_items(expected)
        shards = [entry for entry in shards if entry[0].shard in expected]
    found = [summary.shard for summary, _ in shards]
    if not found or found != expected:
        raise BenchmarkError(f"{directory} must hold each shard of one load once, but holds {found}")
    sample_paths = [get_samples_path(parent, summary.shard.index) for summary, parent in shards]
    return History([summary for summary, _ in shards], sample_paths)
