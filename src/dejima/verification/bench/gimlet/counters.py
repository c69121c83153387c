"""Describes the tables and the writes to the history checker, as counters and their increments."""

from collections.abc import Iterator

from dejima.verification.bench.gimlet.assignments import CANCELLED_RIDE, COMPLETED_RIDE, DRIVER_BREAK
from dejima.verification.bench.gimlet.templates import load_schema
from dejima.verification.bench.gimlet.topology import INITIAL_FARE_CENTS, create_regions, get_min_new_ride_id
from dejima.verification.bench.history import Sample
from dejima.verification.bench.parameters import GimletParameters
from dejima.verification.bench.serial_order import create_version_increment
from dejima.verification.bench.workload import Route
from dejima.verification.history.records import CounterColumn, CounterColumns, Increment

RIDE_VERSIONS = {
    kind: index for steps in (COMPLETED_RIDE, CANCELLED_RIDE) for index, kind in enumerate(steps)
}
"""The version that each step of a ride finds."""


def list_counter_columns(parameters: GimletParameters, region_index: int | None = None) -> CounterColumns:
    regions = create_regions(parameters, region_index)
    options = {
        "ride": {"min_key": get_min_new_ride_id(parameters)},
        "tariff": {"initial_value": INITIAL_FARE_CENTS},
    }
    return {
        member.name: [
            CounterColumn(name, table, key_column, value_column, **options.get(name, {}))
            for name, table, key_column, value_column in load_schema(member.schema)["counters"]
        ]
        for region in regions
        for member in region.members
    }


def list_suspendable_counters(parameters: GimletParameters) -> dict[str, set[str]]:
    fleets = (fleet for region in create_regions(parameters) for fleet in region.fleets)
    return {fleet.name: {"tariff", "terminal"} for fleet in fleets if parameters.suspension_timeout_seconds}


def list_increments(write: Sample, route: Route) -> Iterator[Increment]:
    parameters = write.parameters
    locked_value = write.returned[0] if write.returned else None
    if "note" in parameters:
        yield Increment(route[:1], "note", parameters["note"], 1, 0)
    if write.kind == "hot":
        yield create_version_increment("terminal", write, route)
    elif write.kind == "tariff":
        previous_value = None if locked_value is None else locked_value - INITIAL_FARE_CENTS
        yield Increment(route, "tariff", parameters["id"], parameters["amount"], previous_value)
    elif write.kind == "local":
        yield Increment(route, "balance", parameters["id"], parameters["amount"], locked_value)
    elif write.kind in DRIVER_BREAK:
        yield Increment(route, "duty", parameters["vehicle"], 1, locked_value)
    else:
        yield from _list_ride_increments(write.kind, parameters, route)


def _list_ride_increments(kind: str, parameters: dict[str, int], route: Route) -> Iterator[Increment]:
    """A vehicle's `claim` is the id of its current ride, or 0."""
    ride_id = parameters["ride"]
    dispatchers = [peer for peer in route if peer.startswith("dispatcher_")]
    ride_peers = (
        f"dispatcher_{parameters['dispatcher']}",
        *(peer for peer in route if peer not in dispatchers),
    )
    vehicle_id = parameters.get("vehicle")
    yield Increment(route if vehicle_id is None else ride_peers, "ride", ride_id, 1, RIDE_VERSIONS[kind])
    if vehicle_id is None:
        return  # The client of a refused request learns no vehicle, only the peers that `route` has.
    vehicle_peers = (f"fleet_{parameters['serving_fleet']}", *dispatchers)
    if kind == "book":
        yield Increment(vehicle_peers, "claim", vehicle_id, ride_id, 0)
    elif kind in ("complete", "cancel"):
        yield Increment(vehicle_peers, "claim", vehicle_id, -ride_id, ride_id)
