"""The operations that claim and release vehicles: the ride life cycle and vehicle status changes."""

import math
from collections import deque
from dataclasses import dataclass, field
from random import Random

from dejima.verification.bench.distributions import compute_zipf_weights, create_sampler
from dejima.verification.bench.gimlet.operations import OperationFactory
from dejima.verification.bench.gimlet.templates import TAKEN_MESSAGE, ZONE_MESSAGE
from dejima.verification.bench.gimlet.topology import (
    RIDERS_PER_APP,
    ZONE_COUNT,
    Fleet,
    Member,
    Region,
    create_route,
)
from dejima.verification.bench.workload import LatencyClass, Operation, Stream, StreamBlockedError

COMPLETED_RIDE = ("book", "accept", "pick_up", "complete")
CANCELLED_RIDE = ("book", "cancel")
DRIVER_BREAK = ("off_duty", "on_duty")

CANCELLED_FRACTION = 0.1
MEAN_RIDE_STEP_COUNT = CANCELLED_FRACTION * len(CANCELLED_RIDE) + (1 - CANCELLED_FRACTION) * len(
    COMPLETED_RIDE
)
PARTNER_FRACTION = 0.2
ROAMING_FRACTION = 0.05
RACING_FRACTION = 0.005
"""Bookings that name the vehicle of the previous claim, which is usually still undecided."""
STEP_INTERVAL_SECONDS = 0.05
"""The least time between the outcome of one step of an assignment and its next step."""
RESERVE_SECONDS = 0.5
"""Rides wait about this long for their next step, so a shorter stall does not turn arrivals into bookings."""
SHARE_CORRECTION, WARMUP_SHARE_CORRECTION = 0.1, 0.3
"""The share of bookings deviates by this fraction in order to keep that reserve, and to build it."""


def is_zone_barred(booking: dict[str, int]) -> bool:
    """Return whether the serving fleet's private rule rejects the booking with these parameters."""
    return booking["dropoff"] == booking["serving_fleet"] % ZONE_COUNT


@dataclass(slots=True, eq=False)
class Vehicle:
    fleet: Fleet
    vehicle_id: int
    assignments: list["Assignment"] = field(default_factory=list)
    """Those that hold the vehicle or are trying to claim it."""


@dataclass(slots=True, eq=False)
class Assignment:
    """A ride or a driver's break. Its first step claims the vehicle and its last step releases it."""

    vehicle: Vehicle
    steps: tuple[str, ...]
    parameters: dict[str, int]
    ride_members: tuple[Member, ...] = ()
    """The members that share the ride, its app first."""
    step_index: int = 0
    is_contested: bool = False


class AssignmentTracker:
    """Turns each arrival into a new assignment, or into the next step of one that is due."""

    def __init__(
        self,
        region: Region,
        vehicles: list[tuple[Fleet, int]],
        skew: float,
        factory: OperationFactory,
        random: Random,
    ) -> None:
        self._region = region
        self._fleets = {fleet.number: fleet for fleet in region.fleets}
        self._random = random
        self._factory = factory
        self._choose_zone = create_sampler(random, range(ZONE_COUNT), compute_zipf_weights(ZONE_COUNT, skew))
        shuffled = [Vehicle(fleet, vehicle_id) for fleet, vehicle_id in vehicles]
        random.shuffle(shuffled)
        self._free_vehicles = deque(shuffled)
        self._min_free_count = len(shuffled) / 2
        self._last_claimed = shuffled[0]
        self._assignments: dict[int, Assignment] = {}
        self._waiting_rides: deque[tuple[float, Assignment]] = deque()
        self._waiting_breaks: deque[tuple[float, Assignment]] = deque()

    def create_ride_operation(self, now: float) -> Operation:
        rides, has_spare_vehicles = self._waiting_rides, len(self._free_vehicles) > self._min_free_count / 2
        has_choice = has_spare_vehicles and rides and rides[0][0] <= now
        if has_choice and self._random.random() < self._get_booking_share(now):
            return self._start_ride()
        return self._resume_assignment(rides, now) or self._start_ride()

    def create_status_operation(self, now: float) -> Operation:
        return self._resume_assignment(self._waiting_breaks, now) or self._start_break()

    def create_cleanup_operation(self) -> Operation | None:
        return self._resume_assignment(self._waiting_rides or self._waiting_breaks, math.inf)

    def handle_commit(self, operation: Operation, now: float) -> None:
        assignment = self._assignments[operation.parameters["ride"]]
        assignment.step_index += 1
        if assignment.step_index == len(assignment.steps):
            self._end_assignment(assignment)
        else:
            self._schedule_step(assignment, now)

    def handle_refusal(self, operation: Operation, message: str, now: float) -> bool:
        """Drop a refused claim, or schedule a later step again. Return whether the refusal is warranted."""
        assignment = self._assignments[operation.parameters["ride"]]
        if assignment.step_index > 0:
            self._schedule_step(assignment, now)
            return False
        self._end_assignment(assignment)
        if operation.kind == "off_duty":
            return assignment.is_contested and "expected_row_count" in message
        if message == ZONE_MESSAGE:
            return is_zone_barred(assignment.parameters)
        return assignment.is_contested and message == TAKEN_MESSAGE

    def _get_booking_share(self, now: float) -> float:
        """`now` is negative during the warm-up."""
        has_reserve = now - self._waiting_rides[0][0] >= RESERVE_SECONDS - STEP_INTERVAL_SECONDS
        if has_reserve or len(self._free_vehicles) < self._min_free_count:
            return (1 - SHARE_CORRECTION) / MEAN_RIDE_STEP_COUNT
        return (1 + (WARMUP_SHARE_CORRECTION if now < 0 else SHARE_CORRECTION)) / MEAN_RIDE_STEP_COUNT

    def _start_break(self) -> Operation:
        self._require_free_vehicle(self.create_status_operation)
        return self._start_assignment(Assignment(self._free_vehicles.popleft(), DRIVER_BREAK, {}))

    def _start_ride(self) -> Operation:
        self._require_free_vehicle(self.create_ride_operation)
        return self._start_assignment(self._create_ride(self._select_vehicle()))

    def _create_ride(self, vehicle: Vehicle) -> Assignment:
        random = self._random
        fleet, parity = vehicle.fleet, vehicle.vehicle_id % 2
        dispatcher = fleet.dispatchers[parity]
        contractor = fleet.partners[parity] if random.random() < PARTNER_FRACTION else fleet
        is_roaming = self._region.roaming_apps and random.random() < ROAMING_FRACTION
        app = self._region.roaming_apps[dispatcher] if is_roaming else random.choice(self._region.apps)
        parameters = {
            "rider": random.randrange(RIDERS_PER_APP),
            "fleet": contractor.number,
            "pickup": self._select_zone(vehicle),
            "dropoff": random.randrange(ZONE_COUNT),
            "amount": random.getrandbits(12),
        }
        steps = CANCELLED_RIDE if random.random() < CANCELLED_FRACTION else COMPLETED_RIDE
        return Assignment(vehicle, steps, parameters, (app, dispatcher, contractor, fleet))

    def _select_vehicle(self) -> Vehicle:
        is_racing = self._random.random() < RACING_FRACTION and self._last_claimed.assignments
        return self._last_claimed if is_racing else self._free_vehicles.popleft()

    def _select_zone(self, vehicle: Vehicle) -> int:
        return self._choose_zone()

    def _release_vehicle(self, vehicle: Vehicle) -> None:
        self._free_vehicles.append(vehicle)

    def _require_free_vehicle(self, stream: Stream) -> None:
        if not self._free_vehicles:
            raise StreamBlockedError(stream)

    def _start_assignment(self, assignment: Assignment) -> Operation:
        self._last_claimed = vehicle = assignment.vehicle
        ride_id = next(self._factory.unique_ids)
        assignment.parameters.update(
            ride=ride_id,
            vehicle=vehicle.vehicle_id,
            serving_fleet=vehicle.fleet.number,
            dispatcher=vehicle.fleet.dispatchers[vehicle.vehicle_id % 2].number,
        )
        self._assignments[ride_id] = assignment
        for competitor in vehicle.assignments:
            competitor.is_contested = assignment.is_contested = True
        vehicle.assignments.append(assignment)
        return self._create_step(assignment)

    def _resume_assignment(self, waiting: deque[tuple[float, Assignment]], now: float) -> Operation | None:
        if waiting and (waiting[0][0] <= now or not self._free_vehicles):
            return self._create_step(waiting.popleft()[1])
        return None

    def _schedule_step(self, assignment: Assignment, now: float) -> None:
        waiting = self._waiting_rides if assignment.ride_members else self._waiting_breaks
        waiting.append((now + STEP_INTERVAL_SECONDS, assignment))

    def _end_assignment(self, assignment: Assignment) -> None:
        del self._assignments[assignment.parameters["ride"]]
        assignment.vehicle.assignments.remove(assignment)
        if not assignment.vehicle.assignments:
            self._release_vehicle(assignment.vehicle)

    def _create_step(self, assignment: Assignment) -> Operation:
        kind = assignment.steps[assignment.step_index]
        members = self._list_members(assignment)
        return self._factory.create_operation(
            kind, LatencyClass.STANDARD, create_route(*members), members[0].schema, assignment.parameters
        )

    def _list_members(self, assignment: Assignment) -> tuple[Member, ...]:
        """Return the members that the current step affects, its origin first."""
        kind, parameters = assignment.steps[assignment.step_index], assignment.parameters
        fleet = self._fleets[parameters["serving_fleet"]]
        origin = assignment.ride_members[0] if kind in ("book", "cancel") else fleet
        dispatchers = () if kind in ("accept", "pick_up") else fleet.get_dispatchers(parameters["vehicle"])
        return (origin, *assignment.ride_members, *dispatchers)
