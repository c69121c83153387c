"""What the load generator requires of a workload."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from enum import StrEnum
from typing import Protocol, TypeVar

from msgspec import Struct

T = TypeVar("T")

Route = tuple[str, ...]
"""The peers that an operation affects if it commits, its origin first."""


class LatencyClass(StrEnum):
    STANDARD = "standard"
    HOT = "hot"
    LOCAL = "local"
    READ = "read"


SHARED_CLASSES = (LatencyClass.STANDARD, LatencyClass.HOT)


class Shard(Struct, frozen=True):
    """One of `count` generator processes, each of which sends an equal part of the load."""

    index: int
    count: int

    def select_items(self, items: list[T]) -> list[T]:
        """Return the slice at `index`, of `count` consecutive slices of `items`."""
        return items[len(items) * self.index // self.count : len(items) * (self.index + 1) // self.count]


class Operation(Struct, gc=False):
    """One query or transaction. Each of its statements must return or change exactly one row."""

    kind: str
    latency_class: LatencyClass
    route: Route
    statements: list[str]
    parameters: dict[str, int]
    uses_sql_port: bool = False
    """On the SQL port, a write is an interactive transaction."""
    locked_column: str = ""
    """The integer column of an interactive transaction's first statement that its sample records."""
    lookup: "Lookup | None" = None
    """Set if another member chooses some parameters. `route` is then incomplete until the outcome."""
    type_suffix: str = ""
    """Follows `kind` in the name under which the report lists the operation."""


class Lookup(Struct, gc=False):
    """A query that follows a commit. Its row holds the values of the write's remaining parameters."""

    query: Operation
    parameter_names: tuple[str, ...]


Stream = Callable[[float], Operation]
"""Returns the operation of an arrival at the given time."""


class StreamBlockedError(Exception):
    """`stream` has no valid operation until an open one ends."""

    def __init__(self, stream: Stream) -> None:
        self.stream = stream


class StreamIdleError(Exception):
    """The stream has no operation that is due, and the arrival is dropped."""


class Workload(Protocol):
    """One shard's source of operations."""

    origins: list[str]
    operations_per_shared_write: float

    def create_operation(self, client_index: int, now: float) -> Operation:
        """Return the next operation, or raise `StreamBlockedError` or `StreamIdleError`.

        In an open loop, each arrival has a new `client_index`.
        """

    def handle_commit(self, operation: Operation, now: float) -> None:
        """Note the commit. With a `lookup`, its parameters are now known, and this completes its `route`."""

    def handle_refusal(self, operation: Operation, message: str, now: float) -> bool:
        """Return whether the alliance's rules can warrant the refusal with the error `message`."""

    def create_cleanup_operation(self) -> Operation | None:
        """After the load, return a write that releases what the load still holds, if one is ready."""


def sample_operations(workload: Workload, operation_count: int) -> Iterator[Operation]:
    """Yield the operations that `workload` creates if each commits at once. None may have a `lookup`."""
    for index in range(operation_count):
        with suppress(StreamBlockedError, StreamIdleError):
            operation = workload.create_operation(index, now=index)
            workload.handle_commit(operation, now=index)
            yield operation
