"""A two-hop alliance for the tests that need real peers: app - dispatcher - fleet."""

from tests.support.alliances import AllianceBuilder

BROKEN_VEHICLE_ID = 13
BOOK_SQL = "UPDATE vehicle SET status = 'booked' WHERE id = "
VEHICLE_SCHEMA = """
CREATE TABLE vehicle (id INTEGER PRIMARY KEY, status TEXT NOT NULL, trip_count INTEGER NOT NULL DEFAULT 0);
"""
PRIVATE_SCHEMA = """
CREATE TABLE rider (id {generated_key} PRIMARY KEY, name TEXT, account UUID, is_active BOOLEAN);
CREATE TABLE sample (
    a_integer BIGINT, a_float DOUBLE PRECISION, a_decimal NUMERIC, a_text TEXT, a_boolean BOOLEAN,
    a_bytes BYTEA, a_date DATE, a_timestamp TIMESTAMPTZ, a_uuid UUID, a_json JSON, id INTEGER PRIMARY KEY
);
"""


def create_taxi_alliance(app_database):
    alliance = AllianceBuilder()
    if app_database == "sqlite":
        alliance.add_peer("app", VEHICLE_SCHEMA + PRIVATE_SCHEMA.format(generated_key="INTEGER"))
    else:
        alliance.add_peer(
            "app", VEHICLE_SCHEMA + PRIVATE_SCHEMA.format(generated_key="SERIAL"), database=app_database
        )
    alliance.add_peer("dispatcher", VEHICLE_SCHEMA).add_peer("fleet", VEHICLE_SCHEMA)
    columns = {"id": "integer", "status": "text", "trip_count": "integer"}
    for group, members in {"orders": ("app", "dispatcher"), "pool": ("dispatcher", "fleet")}.items():
        views = dict.fromkeys(members, "SELECT id, status, trip_count FROM vehicle")
        alliance.add_group(group, views, table="vehicle", columns=columns)
    alliance.get_share("fleet", "pool")["reject"] = [
        {"when": f"new.id = {BROKEN_VEHICLE_ID} AND new.status = 'booked'", "message": "out of service"}
    ]
    return alliance


def reset_tables(cluster):
    vehicles = ", ".join(f"({index + 1}, 'free', 0)" for index in range(BROKEN_VEHICLE_ID))
    deletions = [f"DELETE FROM {table}" for table in ("vehicle", "rider", "sample")]
    cluster.commit_transaction("app", *deletions, f"INSERT INTO vehicle VALUES {vehicles}")


def get_booked_ids(cluster):
    """Read at the fleet, two hops from the app that the clients use."""
    return [
        row[0]
        for row in cluster.query_rows("fleet", "SELECT id FROM vehicle WHERE status = 'booked' ORDER BY id")
    ]
