"""The members of the alliance and the division of its vehicles, as a function of the parameters.

`schemas/seed.sql` states the same division in SQL.
"""

from bisect import bisect
from dataclasses import dataclass
from itertools import accumulate

from dejima.verification.bench.distributions import compute_zipf_weights
from dejima.verification.bench.gimlet.templates import PRODUCTION_PREFIX
from dejima.verification.bench.parameters import GimletParameters, Profile
from dejima.verification.bench.workload import Route

FULL_VEHICLE_COUNT = 200_000
RIDERS_PER_APP = 5_000
ZONE_COUNT = 100
INITIAL_FARE_CENTS = 300
SHARING_PERIOD = 20

APP_SCHEMAS = ("app_renamed", "app_coded")
FLEET_SCHEMAS = ("fleet_coded", "fleet_join", "fleet_union")


@dataclass(eq=False)
class Member:
    role: str
    number: int
    """Unique among the members of this role in all regions."""
    schema: str

    def __post_init__(self) -> None:
        self.name = f"{self.role}_{self.number}"


@dataclass(eq=False)
class Fleet(Member):
    vehicle_ids: range
    dispatchers: tuple[Member, Member]
    """The dispatcher that books a vehicle, by the parity of its id."""
    partners: tuple["Fleet", ...] = ()
    """The fleet that refers rides to this one through each of `dispatchers`, or this fleet if none does."""

    def get_dispatchers(self, vehicle_id: int) -> tuple[Member, ...]:
        """Return the dispatchers that share a vehicle: both for one vehicle in ten."""
        return self.dispatchers if vehicle_id % SHARING_PERIOD < 2 else (self.dispatchers[vehicle_id % 2],)


@dataclass(eq=False)
class Region:
    airport: Member
    apps: list[Member]
    dispatchers: list[Member]
    fleets: list[Fleet]
    hot_links: dict[Member, Member]
    """The dispatcher through which each hot origin shares the airport's rows."""
    roaming_apps: dict[Member, Member]
    """The app of the previous region that also books through each dispatcher."""

    @property
    def members(self) -> tuple[Member, ...]:
        return (self.airport, *self.apps, *self.dispatchers, *self.fleets)


class VehicleZones:
    """Assigns each vehicle a Zipf-distributed zone, equally in Python and in SQL."""

    MODULUS = 10_007
    MULTIPLIER = 6_185
    """Near `MODULUS` over the golden ratio, so that any range of ids spreads evenly."""

    def __init__(self, skew: float) -> None:
        totals = accumulate(compute_zipf_weights(ZONE_COUNT, skew))
        self._bounds = [round(total * self.MODULUS) for total in totals]

    def get_zone(self, vehicle_id: int) -> int:
        return bisect(self._bounds, vehicle_id // 2 * self.MULTIPLIER % self.MODULUS)

    def format_mysql_expression(self) -> str:
        bounds = ", ".join(map(str, self._bounds))
        return f"INTERVAL(vehicle_id DIV 2 * {self.MULTIPLIER} % {self.MODULUS}, {bounds})"

    def format_expression(self) -> str:
        hashed_id = f"vehicle_id / 2 * {self.MULTIPLIER} % {self.MODULUS}"
        return f"width_bucket({hashed_id}, CAST(ARRAY{self._bounds} AS BIGINT[]))"


def has_ordered_claims(dispatcher: Member) -> bool:
    """Return whether, in the production profile, `dispatcher` picks the vehicle that has waited longest."""
    return dispatcher.number % 2 == 1


def create_route(*members: Member) -> Route:
    return tuple({member.name: None for member in members})


def create_region(parameters: GimletParameters, region_index: int) -> Region:
    apps = _create_apps(parameters, region_index)
    schema = _get_schema_name(parameters, "dispatcher")
    dispatchers = [
        Member("dispatcher", region_index * parameters.dispatcher_count + index + 1, schema)
        for index in range(parameters.dispatcher_count)
    ]
    fleets = _create_fleets(parameters, region_index, dispatchers)
    roaming_apps = {}
    if parameters.region_count > 1:
        visitors = _create_apps(parameters, (region_index - 1) % parameters.region_count)
        roaming_apps = {member: visitors[index % len(visitors)] for index, member in enumerate(dispatchers)}
    hot_links = _link_hot_origins(parameters.hot_origin_count, apps, dispatchers, fleets)
    airport = Member("airport", region_index + 1, "airport")
    return Region(airport, apps, dispatchers, fleets, hot_links, roaming_apps)


def create_regions(parameters: GimletParameters, region_index: int | None = None) -> list[Region]:
    """Return all regions, or only that at `region_index`."""
    indexes = range(parameters.region_count) if region_index is None else [region_index]
    return [create_region(parameters, index) for index in indexes]


def get_min_new_ride_id(parameters: GimletParameters) -> int:
    """Return the first id above those of the initial rides."""
    last_region = create_region(parameters, parameters.region_count - 1)
    return last_region.fleets[-1].vehicle_ids.stop * parameters.rides_per_vehicle


def _get_schema_name(parameters: GimletParameters, name: str) -> str:
    return PRODUCTION_PREFIX + name if parameters.profile is Profile.PRODUCTION else name


def _create_apps(parameters: GimletParameters, region_index: int) -> list[Member]:
    schemas = [_get_schema_name(parameters, name) for name in APP_SCHEMAS]
    return [
        Member("app", region_index * parameters.app_count + index + 1, schemas[index % len(schemas)])
        for index in range(parameters.app_count)
    ]


def _create_fleets(parameters: GimletParameters, region_index: int, dispatchers: list[Member]) -> list[Fleet]:
    """Create a ring of fleets in which neighbours with a common dispatcher are partners."""
    weights = compute_zipf_weights(parameters.fleet_count, parameters.skew)
    vehicle_count = round(FULL_VEHICLE_COUNT * parameters.scale)
    sizes = [max(1, int(vehicle_count * weight)) for weight in weights]
    sizes[0] += max(0, vehicle_count - sum(sizes))
    first_id = region_index * sum(sizes) + 1
    fleets = []
    for index, size in enumerate(sizes):
        number = region_index * len(sizes) + index + 1
        schema = _get_schema_name(parameters, FLEET_SCHEMAS[index % len(FLEET_SCHEMAS)])
        pair = (dispatchers[index % len(dispatchers)], dispatchers[(index + 1) % len(dispatchers)])
        fleets.append(Fleet("fleet", number, schema, range(first_id, first_id + size), pair))
        first_id += size
    for index, fleet in enumerate(fleets):
        neighbours = (fleets[index - 1], fleets[(index + 1) % len(fleets)])
        fleet.partners = tuple(
            neighbour if neighbour.dispatchers[1 - parity] is fleet.dispatchers[parity] else fleet
            for parity, neighbour in enumerate(neighbours)
        )
    return fleets


def _link_hot_origins(
    origin_count: int, apps: list[Member], dispatchers: list[Member], fleets: list[Fleet]
) -> dict[Member, Member]:
    """Link up to half of the origins, the apps, to the first dispatcher. Fleets prefer the second."""
    links = dict.fromkeys(apps[: (origin_count + 1) // 2], dispatchers[0])
    preferred = dispatchers[1]
    candidates = sorted(fleets, key=lambda fleet: preferred not in fleet.dispatchers)
    for fleet in candidates[: origin_count - len(links)]:
        links[fleet] = preferred if preferred in fleet.dispatchers else fleet.dispatchers[0]
    return links
