"""Generates the alliance directory."""

from itertools import product
from pathlib import Path

from dejima.verification.bench.directory import AllianceBuilder, define_table
from dejima.verification.bench.gimlet import templates, topology
from dejima.verification.bench.gimlet.templates import load_schema, read_template, substitute_variables
from dejima.verification.bench.gimlet.topology import Fleet, Member, Region
from dejima.verification.bench.mysql_sql import complete_production_schema
from dejima.verification.bench.parameters import DatabaseKind, GimletParameters, Profile
from dejima.verification.history.markers import format_marker

TABLES = {
    "ride": define_table(
        *("ride_id", "dispatcher_id", "fleet_id", "serving_fleet_id", "vehicle_id"),
        *("pickup_zone", "dropoff_zone", "status", "fare_cents", "version"),
        status="text",
    ),
    "vehicle": define_table("vehicle_id", "status", "ride_id", "duty_changes", status="text"),
    "terminal": define_table("terminal_id", "queue_length", "version"),
    "tariff": define_table("zone_id", "base_fare_cents"),
}
_REQUEST_COLUMNS = ("ride_id", "dispatcher_id", "pickup_zone", "dropoff_zone", "version")
_REQUEST_TYPES = {"status": "text", "fare": "decimal", "requested_at": "timestamp", "options": "json"}
_ASSIGNMENT_COLUMNS = ("vehicle_id", "fleet_id", "serving_fleet_id")
PRODUCTION_TABLES = TABLES | {
    "request": define_table(*_REQUEST_COLUMNS, **_REQUEST_TYPES),
    "assignment": define_table("ride_id", *_ASSIGNMENT_COLUMNS),
    "ride": define_table(*_REQUEST_COLUMNS, *_ASSIGNMENT_COLUMNS, **_REQUEST_TYPES),
    "vehicle": define_table(
        "vehicle_id", "zone_id", "ride_id", "duty_changes", status="text", free_since="timestamp"
    ),
}
ORDERED_CLAIM = "ORDER BY free_since, vehicle_id LIMIT 1 FOR UPDATE"
UNORDERED_CLAIM = "LIMIT 1 FOR UPDATE SKIP LOCKED"
PRESENCE_FILTER = " AND 'fleet_' || {} NOT IN (SELECT name FROM dejima_absent_member)"
TRIGGERS_SQL = """\
CREATE TRIGGER set_updated_at BEFORE UPDATE ON {0} FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE TRIGGER write_audit_log AFTER INSERT OR UPDATE ON {0} FOR EACH ROW EXECUTE FUNCTION write_audit_log();
"""


def get_group_name(first: Member, second: Member) -> str:
    return f"{first.name}_{second.name}"


def get_tariff_group_name(region: Region) -> str:
    return f"pricing_{region.airport.number}"


def write_alliance(parameters: GimletParameters, directory: Path) -> None:
    builder = AllianceBuilder("gimlet", parameters.database, parameters.settings)
    generators = [
        _RegionGenerator(parameters, builder, region) for region in topology.create_regions(parameters)
    ]
    for generator in generators:
        generator.add_peers()
    for generator in generators:
        generator.add_ride_groups()
        generator.add_hot_rows()
        generator.add_tariff_group()
    if parameters.suspension_timeout_seconds:
        builder.suspension = {
            "controller": "dispatcher_1",
            "timeout_seconds": parameters.suspension_timeout_seconds,
        }
        for generator in generators:
            generator.make_fleets_suspendable()
    builder.write_directory(directory)


class _RegionGenerator:
    def __init__(self, parameters: GimletParameters, builder: AllianceBuilder, region: Region) -> None:
        self.parameters = parameters
        self.builder = builder
        self.region = region
        self.is_production = parameters.profile is Profile.PRODUCTION
        self.tables = PRODUCTION_TABLES if self.is_production else TABLES
        if parameters.has_receipts:
            names = self.tables.keys() & {"ride", "request", "assignment"}
            self.tables = self.tables | {name: self.tables[name] | {"receipts": True} for name in names}
        row_counts = (
            topology.RIDERS_PER_APP,
            parameters.rides_per_vehicle,
            parameters.hot_row_count,
            len(region.fleets[0].vehicle_ids),
        )
        self.variables = {
            "max_number": max(row_counts),
            "first_app": region.apps[0].number,
            "app_count": parameters.app_count,
            "hot_row_count": parameters.hot_row_count,
            "airport_capacity": parameters.airport_capacity,
            "rides_per_vehicle": parameters.rides_per_vehicle,
            "rider_count": topology.RIDERS_PER_APP,
            "zone_count": topology.ZONE_COUNT,
            "zone_expression": topology.VehicleZones(parameters.skew).format_expression(),
            "mysql_zone_expression": topology.VehicleZones(parameters.skew).format_mysql_expression(),
            "initial_fare_cents": topology.INITIAL_FARE_CENTS,
            "taken_message": templates.TAKEN_MESSAGE,
            "zone_message": templates.ZONE_MESSAGE,
            "capacity_message": templates.CAPACITY_MESSAGE,
        }
        for name, column in ("vehicle_filter", "fleet_id"), ("partner_filter", "fleet.partner_id"):
            self.variables[name] = (
                PRESENCE_FILTER.format(column) if parameters.suspension_timeout_seconds else ""
            )

    def add_peers(self) -> None:
        region = self.region
        for app in region.apps:
            self._add_peer(app, region.fleets)
        for dispatcher in region.dispatchers:
            self._add_peer(dispatcher, [fleet for fleet in region.fleets if dispatcher in fleet.dispatchers])
        self._add_peer(region.airport, [])
        for fleet in region.fleets:
            self._add_peer(fleet, [other for other in region.fleets if fleet in (other, *other.partners)])

    def add_ride_groups(self) -> None:
        region = self.region
        for dispatcher, app in (*product(region.dispatchers, region.apps), *region.roaming_apps.items()):
            if self.is_production:
                self._link_members(app, dispatcher, "request")
                self._link_members(app, dispatcher, "assignment")
            else:
                self._link_members(app, dispatcher, "ride", "app_ride")
        for fleet in region.fleets:
            for dispatcher in fleet.dispatchers:
                self._link_members(fleet, dispatcher, "ride", "fleet_ride")
                self._link_members(fleet, dispatcher, "vehicle")
            for partner in dict.fromkeys(fleet.partners):
                if fleet.number < partner.number:
                    self._link_members(fleet, partner, "ride")

    def add_hot_rows(self) -> None:
        for origin, dispatcher in self.region.hot_links.items():
            self._link_members(origin, dispatcher, "terminal")
        for dispatcher in dict.fromkeys(self.region.hot_links.values()):
            self._link_members(self.region.airport, dispatcher, "terminal")

    def add_tariff_group(self) -> None:
        group = get_tariff_group_name(self.region)
        for member in (*self.region.apps, *self.region.fleets):
            rules = load_schema(member.schema)["shares"]["tariff"]
            self.builder.add_share(member.name, group, "tariff", TABLES["tariff"], rules)

    def make_fleets_suspendable(self) -> None:
        fleets = {fleet.name for fleet in self.region.fleets}
        for group in self.builder.groups.values():
            members = [member for member in group["members"] if member in fleets]
            for table in group["tables"].keys() & {"tariff", "terminal"} if members else ():
                group["tables"][table] = group["tables"][table] | {"suspendable": members}

    def _add_peer(self, member: Member, fleets: list[Fleet]) -> None:
        """Add `member`, whose initial rows derive from the vehicles of `fleets`."""
        variables = self.variables | {"member": member.number, "marker": format_marker(member.name)}
        variables["fleets"] = ",\n".join(map(_format_fleet_row, fleets)) or "(0, 0, 0, 0, 0, 0, 0)"
        schema = load_schema(member.schema)
        variables["member_schema"] = substitute_variables(schema["schema"], variables)
        database = DatabaseKind.POSTGRESQL if self.is_production and member.role != "fleet" else None
        if audited_tables := schema.get("audited_tables"):
            template = "production/common.sql"
            variables["triggers"] = "".join(map(TRIGGERS_SQL.format, audited_tables))
            if (database or self.parameters.database) is DatabaseKind.MYSQL:
                template = "production/common_mysql.sql"
                variables["member_schema"], variables["triggers"] = complete_production_schema(
                    str(variables["member_schema"]), audited_tables
                )
            variables["member_schema"] = substitute_variables(read_template(template), variables)
        schema_sql = substitute_variables(read_template("seed.sql"), variables)
        self.builder.add_peer(member.name, schema_sql, f"region_{self.region.airport.number}", database)

    def _link_members(self, first: Member, second: Member, table: str, second_share: str = "") -> None:
        """Share `table` in the group of two members. `second_share` names a template other than `table`."""
        for member, counterpart, share in ((first, second, table), (second, first, second_share or table)):
            schema = load_schema(member.schema)
            variables = self.variables | {"member": member.number, "counterpart": counterpart.number}
            row_filter = schema.get("filters", {}).get(counterpart.role, "")
            variables["filter"] = substitute_variables(row_filter, variables)
            variables["is_misrouted"] = _format_misrouted_condition(counterpart)
            variables["claim_clause"] = (
                ORDERED_CLAIM if topology.has_ordered_claims(member) else UNORDERED_CLAIM
            )
            rules = substitute_variables(schema["shares"][share], variables)
            if table == "terminal":
                rules["delegate"] = self.parameters.delegation
            self.builder.add_share(
                member.name, get_group_name(first, second), table, self.tables[table], rules
            )


def _format_fleet_row(fleet: Fleet) -> str:
    linked_numbers = (member.number for member in (*fleet.dispatchers, *fleet.partners))
    return str((fleet.number, fleet.vehicle_ids.start, len(fleet.vehicle_ids), *linked_numbers))


def _format_misrouted_condition(counterpart: Member) -> str:
    """Return the SQL condition under which a ride lies outside the group with `counterpart`."""
    if counterpart.role == "fleet":
        return f"new.fleet_id <> {counterpart.number} AND new.serving_fleet_id <> {counterpart.number}"
    return f"new.dispatcher_id <> {counterpart.number}"
