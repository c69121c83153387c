"""Checks that the read-modify-write updates of one row form one serial order.

Each update sets `value = value / 2 + amount`, increments `version`, and returns (version, value). The
result depends on the order, so a lost, repeated or reordered update breaks the chain of returned values.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import accumulate

from dejima.model.transactions import Status
from dejima.verification.bench.history import Sample
from dejima.verification.bench.verification import group_samples, select_committed
from dejima.verification.bench.workload import Route
from dejima.verification.history.records import Increment


def create_version_increment(name: str, update: Sample, route: Route) -> Increment:
    previous_version = update.returned[0] - 1 if update.returned else None
    return Increment(route, name, update.parameters["id"], 1, previous_version)


def check_serial_order(
    label: str, updates: list[Sample], final_row: tuple[int, ...] | None, capacity: int | None = None
) -> Iterator[str]:
    """Yield the violations of a row that began as (0, 0) and now holds the (version, value) `final_row`.

    With a `capacity`, no committed value may exceed it, and each rejected update must have been able to.
    """
    values = [0]
    for update in sorted(select_committed(updates), key=lambda update: update.returned):
        expected = (len(values), values[-1] // 2 + update.parameters["amount"])
        if update.returned != expected:
            yield f"{label}: an update returned (version, value)={update.returned}, expected {expected}"
            return
        values.append(expected[1])
    if final_row != (expected := (len(values) - 1, values[-1])):
        yield f"{label}: final (version, value)={final_row}, expected {expected}"
    if capacity is not None and max(values) > capacity:
        yield f"{label}: committed value={max(values)} exceeds capacity={capacity}"
    for shard_updates in group_samples(updates, lambda update: update.shard_index).values():
        for update, min_version, max_version in _bound_versions(shard_updates, len(values) - 1):
            if update.status is Status.COMMITTED:
                if update.returned[0] <= min_version:
                    yield f"{label}: version={update.returned[0]} began after version={min_version} ended"
            elif capacity is not None and update.is_expected:
                max_value = max(values[min_version : max_version + 1], default=math.inf)
                if max_value // 2 + update.parameters["amount"] <= capacity:
                    yield f"{label}: rejected {update.parameters}, which could not exceed capacity={capacity}"


def _bound_versions(updates: list[Sample], last_version: int) -> Iterator[tuple[Sample, int, int]]:
    """Yield each update of one shard with the lowest and highest version that real time lets it read."""
    by_finish = sorted((update.finished_time, update.returned[0]) for update in select_committed(updates))
    by_start = sorted((update.sent_time, update.returned[0]) for update in select_committed(updates))
    lower_bounds = list(accumulate((version for _, version in by_finish), max, initial=0))
    upper_bounds = list(
        accumulate((version - 1 for _, version in reversed(by_start)), min, initial=last_version)
    )
    for update in updates:
        earlier_count = bisect_left(by_finish, (update.sent_time, 0))
        later_count = len(by_start) - bisect_right(by_start, (update.finished_time, math.inf))
        yield update, lower_bounds[earlier_count], upper_bounds[later_count]
