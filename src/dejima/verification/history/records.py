"""What the checker knows about a run.

A workload is described as integer counters in the members' base tables. Each write adds known amounts to
known counters at known peers, so the checker needs neither the rules nor the protocol to predict its effect.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct

from dejima.errors import DejimaError
from dejima.model.transactions import Status

FINAL_CLOCK = "final"
"""The clock of the reads that follow every write."""
WARNING = "warning"
"""Marks an anomaly that a recorded fault explains, such as an old disk."""
MAX_CLOCK_SKEW_SECONDS = 0.1


class HistoryError(DejimaError):
    """A history cannot be recorded, is incomplete, or violates a promise."""


class CounterColumn(Struct, frozen=True):
    """A column of one member's base table. Each row from `min_key` on is the counter (`name`, key)."""

    name: str
    table: str
    key_column: str
    value_column: str
    initial_value: int = 0
    """Counters are relative to this value, which NULL and an absent row also have."""
    min_key: int = 0


CounterColumns = dict[str, list[CounterColumn]]
"""By peer."""


class Increment(Struct, gc=False):
    peers: tuple[str, ...]
    name: str
    key: int
    amount: int
    previous_value: int | None = None
    """The value that the write must have found, if its client knows it."""


class Write(Struct, gc=False):
    """A client's request and its last outcome. Times are comparable only if their `clock` is the same."""

    kind: str
    origin: str
    clock: str
    sent_time: float
    finished_time: float
    status: Status
    transaction_id: str
    error: str
    increments: list[Increment]
    is_interactive: bool = False
    """Its client learns no `transaction_id`, so its first increments must identify its commit."""
    conflict_count: int = 0
    """How often its client repeated it after SQLSTATE 40001."""
    clock_epoch: float = 0.0
    """The Unix time at which `clock` read 0."""
    pending_count: int = 0
    """How often the peer answered `pending` before `status`."""

    def get_interval(self) -> tuple[float, float]:
        """Return `sent_time` and `finished_time` as Unix times."""
        return self.clock_epoch + self.sent_time, self.clock_epoch + self.finished_time

    def overlaps(self, start_time: float, end_time: float) -> bool:
        return have_overlap(self.get_interval(), (start_time, end_time))

    @property
    def commit_id(self) -> str:
        """The transaction id in the change feeds, which the writes of one batch have in common."""
        return self.transaction_id.partition(".")[0]

    @property
    def peers(self) -> set[str]:
        """The peers that the write affects if it commits."""
        return {peer for increment in self.increments for peer in increment.peers}

    def __str__(self) -> str:
        counters = ", ".join(f"{entry.name}[{entry.key}]{entry.amount:+}" for entry in self.increments)
        return f"{self.kind} at {self.origin} ({counters}; sent_time={self.sent_time:.3f})"


class Commit(Struct, array_like=True, tag=True, gc=False):
    """One event of a peer's change feed."""

    peer: str
    position: int
    commit_id: str
    """Empty if the event changed no row."""
    changes: list[tuple[str, int, int, int]]
    """The (name, key, old value, new value) of each counter that changed."""


class Read(Struct, array_like=True, tag=True, gc=False):
    """The checksum of all counters of one member, from one SQL statement or one interactive transaction."""

    peer: str
    clock: str
    sent_time: float
    finished_time: float
    checksum: int
    is_direct: bool = False
    is_serving: bool = True
    """False for a direct read while the peer was down or recovering, when the database may be an old copy."""
    is_interactive: bool = False
    unix_time: float = 0.0
    """At which a direct read began."""
    may_be_standby: bool = False
    """For a direct read of a replica's file, unless that replica was the primary before and after it."""


class MarkerScan(Struct, array_like=True, tag=True):
    node: str
    """The witness or the member whose files were searched."""
    locations: dict[str, str]
    """Where a private marker was found, by the member that owns it."""


class Fault(Struct, array_like=True, tag=True):
    """An injected fault that affected `member`, until the recovery. Times are Unix times."""

    kind: str
    member: str
    start_time: float
    end_time: float


Observation = Commit | Read | MarkerScan | Fault


@dataclass
class Evidence:
    writes: list[Write] = field(default_factory=list)
    commits: defaultdict[str, list[Commit]] = field(default_factory=lambda: defaultdict(list))
    """By peer, in any order. Several recorders may have seen one position."""
    reads: defaultdict[str, list[Read]] = field(default_factory=lambda: defaultdict(list))
    scans: list[MarkerScan] = field(default_factory=list)
    faults: defaultdict[str, list[Fault]] = field(default_factory=lambda: defaultdict(list))
    suspendable_counters: dict[str, set[str]] = field(default_factory=dict)
    """By peer, the names of the counters whose writes it may miss while it is suspended."""

    def add_observation(self, observation: Observation) -> None:
        if isinstance(observation, Commit):
            self.commits[observation.peer].append(observation)
        elif isinstance(observation, Read):
            self.reads[observation.peer].append(observation)
        elif isinstance(observation, Fault):
            self.faults[observation.member].append(observation)
        else:
            self.scans.append(observation)


class Violation(NamedTuple):
    promise: str
    """P1 to P6, or `WARNING`."""
    message: str


def have_overlap(first: tuple[float, float], second: tuple[float, float]) -> bool:
    """Compare two intervals of Unix times, which may be from different machines."""
    return max(first[0], second[0]) <= min(first[1], second[1]) + MAX_CLOCK_SKEW_SECONDS
