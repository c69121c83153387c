"""A workload of bookings alone, all through one dispatcher of the production profile."""

import math
from random import Random

from dejima.verification.bench.gimlet.operations import OperationFactory
from dejima.verification.bench.gimlet.requests import RequestTracker
from dejima.verification.bench.gimlet.topology import create_region
from dejima.verification.bench.parameters import GimletParameters
from dejima.verification.bench.workload import Operation, Shard


class BookingWorkload(RequestTracker):
    """A ride takes its later steps only if every vehicle is booked."""

    operations_per_shared_write = 1.0

    def __init__(self, parameters: GimletParameters, shard: Shard, random: Random) -> None:
        region = create_region(parameters, 0)
        vehicles = [
            (fleet, vehicle_id)
            for fleet in region.fleets
            for vehicle_id in fleet.vehicle_ids
            if fleet.dispatchers[vehicle_id % 2].number == parameters.booking_dispatcher
        ]
        factory = OperationFactory(parameters.sql_fraction, shard, random)
        super().__init__(region, vehicles[shard.index :: shard.count], parameters.skew, factory, random)
        self.origins = [app.name for app in region.apps]

    def create_operation(self, client_index: int, now: float) -> Operation:
        return self.create_ride_operation(-math.inf)

    def create_cleanup_operation(self) -> Operation | None:
        return None
