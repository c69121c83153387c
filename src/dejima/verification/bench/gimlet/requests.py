"""The ride life cycle of the production profile, in which the dispatcher picks the vehicle."""

from collections import deque
from functools import cached_property
from random import Random

from dejima.verification.bench.gimlet.assignments import (
    DRIVER_BREAK,
    Assignment,
    AssignmentTracker,
    Vehicle,
    is_zone_barred,
)
from dejima.verification.bench.gimlet.operations import OperationFactory
from dejima.verification.bench.gimlet.templates import ZONE_MESSAGE
from dejima.verification.bench.gimlet.topology import Fleet, Region, VehicleZones, create_route
from dejima.verification.bench.workload import LatencyClass, Lookup, Operation

ASSIGNED_PARAMETERS = ("vehicle", "fleet", "serving_fleet")
"""The parameters of a ride that its dispatcher chooses."""


class RequestTracker(AssignmentTracker):
    """Requests a ride only where a vehicle must be free, so a dispatcher that finds none is wrong.

    A ride's `Assignment.vehicle` only reserves capacity: it gives the zone and the dispatcher, which may pick
    any other vehicle there. A vehicle with two dispatchers guarantees capacity to neither.
    """

    def __init__(
        self,
        region: Region,
        vehicles: list[tuple[Fleet, int]],
        skew: float,
        factory: OperationFactory,
        random: Random,
    ) -> None:
        super().__init__(region, vehicles, skew, factory, random)
        self._zones = VehicleZones(skew)
        self._dual_vehicles: deque[Vehicle] = deque()
        """Those with two dispatchers, which this tracker uses only for breaks."""
        for _ in vehicles:
            self._release_vehicle(self._free_vehicles.popleft())
        self._dual_fraction = len(self._dual_vehicles) / len(vehicles)

    def handle_commit(self, operation: Operation, now: float) -> None:
        if operation.lookup:
            assignment = self._assignments[operation.parameters["ride"]]
            assignment.parameters.update((name, operation.parameters[name]) for name in ASSIGNED_PARAMETERS)
            fleets = (self._fleets[operation.parameters[name]] for name in ("fleet", "serving_fleet"))
            assignment.ride_members = (*assignment.ride_members[:2], *fleets)
            operation.route = create_route(*self._list_members(assignment))
        super().handle_commit(operation, now)

    def handle_refusal(self, operation: Operation, message: str, now: float) -> bool:
        super().handle_refusal(operation, message, now)
        role, _, number = operation.route[-1].partition("_")
        if (operation.kind, role) == ("book", "dispatcher") and (
            operation.parameters["pickup"],
            frozenset(operation.route[1:]),
        ) not in self._dual_zones:
            operation.route = operation.route[:2]  # No vehicle of that zone needs the second dispatcher.
        return (operation.kind, message, role) == ("book", ZONE_MESSAGE, "fleet") and is_zone_barred(
            operation.parameters | {"serving_fleet": int(number)}
        )

    @cached_property
    def _dual_zones(self) -> set[tuple[int, frozenset[str]]]:
        """The zone and the dispatchers of each vehicle that has two."""
        return {
            (self._zones.get_zone(vehicle_id), frozenset(create_route(*dispatchers)))
            for fleet in self._region.fleets
            for vehicle_id in fleet.vehicle_ids
            if len(dispatchers := fleet.get_dispatchers(vehicle_id)) > 1
        }

    def _start_break(self) -> Operation:
        if self._dual_vehicles and self._random.random() < self._dual_fraction:
            return self._start_assignment(Assignment(self._dual_vehicles.popleft(), DRIVER_BREAK, {}))
        return super()._start_break()

    def _select_vehicle(self) -> Vehicle:
        return self._free_vehicles.popleft()

    def _select_zone(self, vehicle: Vehicle) -> int:
        return self._zones.get_zone(vehicle.vehicle_id)

    def _release_vehicle(self, vehicle: Vehicle) -> None:
        is_dual = len(vehicle.fleet.get_dispatchers(vehicle.vehicle_id)) > 1
        (self._dual_vehicles if is_dual else self._free_vehicles).append(vehicle)

    def _create_step(self, assignment: Assignment) -> Operation:
        if assignment.steps[assignment.step_index] != "book":
            return super()._create_step(assignment)
        app, dispatcher = assignment.ride_members[:2]
        parameters = {
            name: value for name, value in assignment.parameters.items() if name not in ASSIGNED_PARAMETERS
        }
        create_operation = self._factory.create_operation
        route = create_route(app, dispatcher)
        booking = create_operation("book", LatencyClass.STANDARD, route, app.schema, parameters)
        query = create_operation(
            "look_up", LatencyClass.READ, route[:1], app.schema, {"ride": parameters["ride"]}
        )
        booking.lookup = Lookup(query, ASSIGNED_PARAMETERS)
        return booking
