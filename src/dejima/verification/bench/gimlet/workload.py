"""The mix of operations, and its division among shards."""

from collections import defaultdict
from random import Random

from dejima.verification.bench.distributions import create_sampler
from dejima.verification.bench.gimlet.assignments import MEAN_RIDE_STEP_COUNT, AssignmentTracker
from dejima.verification.bench.gimlet.hot_zone import HotZoneTracker
from dejima.verification.bench.gimlet.operations import OperationFactory
from dejima.verification.bench.gimlet.requests import RequestTracker
from dejima.verification.bench.gimlet.templates import CAPACITY_MESSAGE, get_statements
from dejima.verification.bench.gimlet.topology import (
    RIDERS_PER_APP,
    SHARING_PERIOD,
    ZONE_COUNT,
    Member,
    Region,
    create_region,
    create_route,
)
from dejima.verification.bench.parameters import BenchmarkError, GimletParameters, Load, Profile
from dejima.verification.bench.workload import LatencyClass, Operation, Shard, Stream

SHARED_WRITE_RATES = {"ride": 2250, "vehicle_status": 250, "hot": 500, "tariff": 1}
STREAM_RATES = SHARED_WRITE_RATES | {"read": 3000, "local": 1000}
"""Operations per second at the peak. Every stream scales with the requested rate."""
HOTTEST_ROW_FRACTION = 0.7


class GimletWorkload:
    """Each region's vehicles are cut into `shard.count` slices, and a shard owns consecutive slices.

    So a shard connects to few regions, and knows the state of its vehicles without asking other shards.
    """

    def __init__(self, parameters: GimletParameters, shard: Shard, random: Random, load: Load) -> None:
        rates = dict[str, float](STREAM_RATES)
        if parameters.profile is Profile.PRODUCTION:
            rates["read"] -= rates["ride"] / MEAN_RIDE_STEP_COUNT  # A lookup follows each booking.
        self.operations_per_shared_write = sum(rates.values()) / sum(SHARED_WRITE_RATES.values())
        slices: defaultdict[int, set[int]] = defaultdict(set)
        for offset in range(parameters.region_count):
            region_index, slice_index = divmod(shard.index * parameters.region_count + offset, shard.count)
            slices[region_index].add(slice_index)
        factory = OperationFactory(parameters.sql_fraction, shard, random)
        self._regions = [
            _RegionWorkload(parameters, index, slice_indexes, shard.count, factory, random, load)
            for index, slice_indexes in slices.items()
        ]
        self._trackers = {
            member.number: part.tracker for part in self._regions for member in part.region.dispatchers
        }
        weights = {
            part.streams[name]: len(slice_indexes) * rate
            for part, slice_indexes in zip(self._regions, slices.values(), strict=True)
            for name, rate in rates.items()
        }
        if isinstance(tracker := self._regions[0].tracker, HotZoneTracker):
            shared_weight = parameters.region_count * sum(SHARED_WRITE_RATES.values())
            for stream, rate in tracker.stream_rates.items():
                arrivals_per_shared_write = rate * shard.count / load.rate
                weights[stream] = arrivals_per_shared_write * shared_weight
                self.operations_per_shared_write += arrivals_per_shared_write
        self._choose_stream = create_sampler(random, list(weights), list(weights.values()))
        self.origins = sorted(
            {member.name for part in self._regions for member in _list_origins(part.region)}
        )

    def create_operation(self, client_index: int, now: float) -> Operation:
        return self._choose_stream()(now)

    def handle_commit(self, operation: Operation, now: float) -> None:
        if dispatcher := operation.parameters.get("dispatcher"):
            self._trackers[dispatcher].handle_commit(operation, now)

    def handle_refusal(self, operation: Operation, message: str, now: float) -> bool:
        if dispatcher := operation.parameters.get("dispatcher"):
            return self._trackers[dispatcher].handle_refusal(operation, message, now)
        return operation.kind == "hot" and message == CAPACITY_MESSAGE

    def create_cleanup_operation(self) -> Operation | None:
        return next(filter(None, (part.tracker.create_cleanup_operation() for part in self._regions)), None)


def _list_origins(region: Region) -> list[Member]:
    return [*region.apps, *region.fleets, *region.roaming_apps.values()]


def _get_slice_index(vehicle_id: int, slice_count: int) -> int:
    """Every slice needs vehicles that only one dispatcher has. See `Fleet.get_dispatchers`."""
    offset = 0 if slice_count % SHARING_PERIOD else vehicle_id // slice_count
    return (vehicle_id + offset) % slice_count


class _RegionWorkload:
    def __init__(
        self,
        parameters: GimletParameters,
        region_index: int,
        slice_indexes: set[int],
        slice_count: int,
        factory: OperationFactory,
        random: Random,
        load: Load,
    ) -> None:
        self.region = region = create_region(parameters, region_index)
        self._random = random
        self._vehicles = [
            (fleet, vehicle_id)
            for fleet in region.fleets
            for vehicle_id in fleet.vehicle_ids
            if _get_slice_index(vehicle_id, slice_count) in slice_indexes
        ]
        if not self._vehicles:
            raise BenchmarkError(
                f"scale={parameters.scale} has too few vehicles for shard_count={slice_count}"
            )
        self._factory = factory
        self._rides_per_vehicle = parameters.rides_per_vehicle
        arguments = (region, self._vehicles, parameters.skew, factory, random)
        self.tracker: AssignmentTracker
        if parameters.profile is not Profile.PRODUCTION:
            self.tracker = AssignmentTracker(*arguments)
        elif load.hot_zone_rate and region_index == 0:
            self.tracker = HotZoneTracker(*arguments, load)
        else:
            self.tracker = RequestTracker(*arguments)
        hot_members = (region.airport, *region.hot_links, *region.hot_links.values())
        self._hot_routes = [create_route(origin, *hot_members) for origin in region.hot_links]
        members = (*region.apps, *region.fleets)
        self._tariff_routes = [
            create_route(origin, *members) for origin in region.apps[: parameters.tariff_origin_count]
        ]
        other_row_count = parameters.hot_row_count - 1
        row_weights = [
            HOTTEST_ROW_FRACTION,
            *((1 - HOTTEST_ROW_FRACTION) / other_row_count for _ in range(other_row_count)),
        ]
        self._choose_hot_row = create_sampler(random, range(parameters.hot_row_count), row_weights)
        self.streams: dict[str, Stream] = {
            "ride": self.tracker.create_ride_operation,
            "vehicle_status": self.tracker.create_status_operation,
            "hot": self._create_hot_write,
            "tariff": self._create_tariff_change,
            "read": self._create_read,
            "local": self._create_local_write,
        }

    def _create_hot_write(self, now: float) -> Operation:
        route = self._random.choice(self._hot_routes)
        parameters = {"id": self._choose_hot_row(), "amount": self._random.randint(1, 100)}
        return Operation("hot", LatencyClass.HOT, route, get_statements("member", "hot"), parameters)

    def _create_tariff_change(self, now: float) -> Operation:
        route = self._random.choice(self._tariff_routes)
        parameters = {"id": self._random.randrange(ZONE_COUNT), "amount": self._random.randint(1, 100)}
        return self._factory.create_operation("tariff", LatencyClass.STANDARD, route, "member", parameters)

    def _create_read(self, now: float) -> Operation:
        """Read a vehicle at its fleet, or one of the vehicle's initial rides at that ride's app."""
        member: Member
        member, key = self._random.choice(self._vehicles)
        if self._random.random() < 0.5:
            ride_index = self._random.randrange(self._rides_per_vehicle)
            member = self.region.apps[(key + ride_index) % len(self.region.apps)]
            key = key * self._rides_per_vehicle + ride_index
        return self._factory.create_operation(
            "read", LatencyClass.READ, (member.name,), member.schema, {"id": key}
        )

    def _create_local_write(self, now: float) -> Operation:
        """Add to a driver's pay at a fleet, or to a rider's balance at an app."""
        member: Member
        member, key = self._random.choice(self._vehicles)
        if self._random.random() < 0.5:
            member, key = self._random.choice(self.region.apps), self._random.randrange(RIDERS_PER_APP)
        parameters = {"id": key, "amount": 1 + self._random.getrandbits(24)}
        return self._factory.create_operation(
            "local", LatencyClass.LOCAL, (member.name,), member.schema, parameters
        )
