"""The additional bookings of `--hot-zone-rate`, in the busiest zone of the first dispatcher."""

import math
from collections import Counter, deque
from random import Random

from dejima.verification.bench.gimlet.assignments import (
    CANCELLED_FRACTION,
    MEAN_RIDE_STEP_COUNT,
    STEP_INTERVAL_SECONDS,
    Assignment,
    Vehicle,
)
from dejima.verification.bench.gimlet.operations import OperationFactory
from dejima.verification.bench.gimlet.requests import RequestTracker
from dejima.verification.bench.gimlet.topology import ZONE_COUNT, Fleet, Region, VehicleZones
from dejima.verification.bench.parameters import BenchmarkError, Load
from dejima.verification.bench.workload import Operation, Stream, StreamBlockedError, StreamIdleError

HOT_ZONE_ID = 0
"""Zones are numbered by descending Zipf weight."""
STEP_ARRIVALS_PER_BOOKING = 2 * (MEAN_RIDE_STEP_COUNT - 1)
"""Twice the steps that follow a booking, so that a step that is due soon finds an arrival."""


class HotZone:
    """The vehicles that the first dispatcher of `region` can pick in the zone."""

    def __init__(self, region: Region, skew: float) -> None:
        zones, dispatcher = VehicleZones(skew), region.dispatchers[0]
        vehicles = [
            (fleet, vehicle_id)
            for fleet in region.fleets
            for vehicle_id in fleet.vehicle_ids
            if dispatcher in fleet.get_dispatchers(vehicle_id) and zones.get_zone(vehicle_id) == HOT_ZONE_ID
        ]
        self.exclusive_ids = {key for fleet, key in vehicles if len(fleet.get_dispatchers(key)) == 1}
        """The vehicles that no other dispatcher can pick."""
        if not self.exclusive_ids:
            raise BenchmarkError(f"{dispatcher.name} has no vehicle for --hot-zone-rate; raise --scale")
        counts = Counter(fleet for fleet, _ in vehicles)
        self.fleet_fractions = {fleet: count / len(vehicles) for fleet, count in counts.most_common()}
        """Each fleet's fraction of the vehicles, the largest first."""
        self._apps = region.apps

    def estimate_write_rates(self, booking_rate: float) -> dict[str, float]:
        """Return the writes per second that `booking_rate` causes at each origin."""
        app_rate = booking_rate * (1 + CANCELLED_FRACTION)
        fleet_rate = booking_rate * MEAN_RIDE_STEP_COUNT - app_rate
        return {app.name: app_rate / len(self._apps) for app in self._apps} | {
            fleet.name: fleet_rate * fraction for fleet, fraction in self.fleet_fractions.items()
        }

    def choose_barred_dropoff(self, rejected_percent: float) -> tuple[int, float]:
        """Return the zone that the largest fleet bars, and the fraction of bookings that must name it.

        A rejection leaves that fleet's vehicle first in the order, so one vehicle can cause several. Uniform
        dropoff zones cause the first 1 / `ZONE_COUNT` of rejections.
        """
        fleet, fleet_fraction = next(iter(self.fleet_fractions.items()))
        rejected_fraction = rejected_percent / 100
        odds = max(0.0, rejected_fraction - 1 / ZONE_COUNT) / (1 - rejected_fraction) / fleet_fraction
        return fleet.number % ZONE_COUNT, odds / (1 + odds)


class HotZoneTracker(RequestTracker):
    """Adds the hot zone's rides, which share that zone's capacity with the usual rides and breaks."""

    def __init__(
        self,
        region: Region,
        vehicles: list[tuple[Fleet, int]],
        skew: float,
        factory: OperationFactory,
        random: Random,
        load: Load,
    ) -> None:
        self._hot_vehicles: set[Vehicle] = set()
        """The `Assignment.vehicle` of each open hot ride: a copy that `_free_vehicles` never holds."""
        super().__init__(region, vehicles, skew, factory, random)
        zone = HotZone(region, skew)
        self._zone_vehicle_ids = zone.exclusive_ids
        self._zone_vehicles = [entry for entry in vehicles if entry[1] in zone.exclusive_ids]
        self._spare_count = len(self._zone_vehicles)
        """How many more assignments this shard may open in the zone."""
        self._waiting_hot_rides: deque[tuple[float, Assignment]] = deque()
        self._barred_dropoff, self._barred_fraction = zone.choose_barred_dropoff(
            load.hot_zone_rejected_percent
        )
        booking_rate = load.hot_zone_rate * len(self._zone_vehicles) / len(zone.exclusive_ids)
        self.stream_rates: dict[Stream, float] = {
            self._create_hot_booking: booking_rate,
            self._create_hot_step: booking_rate * STEP_ARRIVALS_PER_BOOKING,
        }
        """This shard's additional arrivals per second."""

    def create_cleanup_operation(self) -> Operation | None:
        return (
            self._resume_assignment(self._waiting_hot_rides, math.inf) or super().create_cleanup_operation()
        )

    def _create_hot_booking(self, now: float) -> Operation:
        if not self._spare_count:
            raise StreamBlockedError(self._create_hot_booking)
        vehicle = Vehicle(*self._zone_vehicles[0])
        self._hot_vehicles.add(vehicle)
        ride = self._create_ride(vehicle)
        if self._random.random() < self._barred_fraction:
            ride.parameters["dropoff"] = self._barred_dropoff
        booking = self._start_assignment(ride)
        booking.type_suffix = "_hot_zone"
        return booking

    def _create_hot_step(self, now: float) -> Operation:
        """Once half of the zone's vehicles are occupied, a ride does not pause between its steps."""
        is_scarce = self._spare_count < len(self._zone_vehicles) / 2
        if operation := self._resume_assignment(self._waiting_hot_rides, math.inf if is_scarce else now):
            return operation
        raise StreamIdleError

    def _require_free_vehicle(self, stream: Stream) -> None:
        """While the zone has no spare capacity, move its vehicles behind the next one of another zone."""
        for _ in range(len(self._free_vehicles)):
            if self._spare_count or self._free_vehicles[0].vehicle_id not in self._zone_vehicle_ids:
                return
            self._free_vehicles.rotate(-1)
        raise StreamBlockedError(stream)

    def _start_assignment(self, assignment: Assignment) -> Operation:
        self._spare_count -= assignment.vehicle.vehicle_id in self._zone_vehicle_ids
        return super()._start_assignment(assignment)

    def _schedule_step(self, assignment: Assignment, now: float) -> None:
        if assignment.vehicle in self._hot_vehicles:
            self._waiting_hot_rides.append((now + STEP_INTERVAL_SECONDS, assignment))
        else:
            super()._schedule_step(assignment, now)

    def _end_assignment(self, assignment: Assignment) -> None:
        self._spare_count += assignment.vehicle.vehicle_id in self._zone_vehicle_ids
        super()._end_assignment(assignment)

    def _release_vehicle(self, vehicle: Vehicle) -> None:
        if vehicle in self._hot_vehicles:
            self._hot_vehicles.remove(vehicle)
        else:
            super()._release_vehicle(vehicle)
