"""A cursor expires if rows of its tables change without events."""

import httpx

from tests.operations.test_migrated_clients import both_databases, run_migration
from tests.operations.test_newly_managed_tables import execute_directly, reconfigure
from tests.operations.test_restored_partitions import ATTACH, SCHEMA
from tests.support.alliances import create_note_alliance


def list_expired_selections(cluster, cursor, table):
    """Read the feed of `table`, of item and of all tables ("") from `cursor` up to a new commit."""
    last_id = cluster.commit_when_available(
        "a", f"INSERT INTO {table} (id) VALUES (1000)", "UPDATE item SET value = value + 1"
    )["transaction_id"]
    entry = cluster.manifest.peers["a"]

    def is_expired(selection):
        with httpx.stream(
            "GET",
            f"{entry.http_url}/v1/changes",
            params={"cursor": cursor} | ({"table": selection} if selection else {}),
            headers={"Authorization": f"Bearer {entry.token}"},
            trust_env=False,
        ) as response:
            lines = (line for line in response.iter_lines() if last_id in line or "cursor_expired" in line)
            return "cursor_expired" in next(lines)

    return list(filter(is_expired, [table, "item", ""]))


@both_databases
def test_cursor_expires_after_an_unmanaged_period(start_alliance):
    alliance = create_note_alliance("ab")
    cluster = start_alliance(alliance)
    cursor = cluster.get_status("a")["position"]
    reconfigure(cluster, alliance, exempt_tables=["note"])
    execute_directly(cluster, "INSERT INTO note VALUES (1, 'direct')")
    reconfigure(cluster, alliance, exempt_tables=[])
    assert list_expired_selections(cluster, cursor, "note") == ["note", ""]


@both_databases
def test_cursor_expires_after_a_table_is_recreated(start_alliance):
    cluster = start_alliance(create_note_alliance("ab"))
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'dropped')")
    cursors = []
    for sql in (
        "DROP TABLE note",
        *(f"CREATE TABLE {name} (id INTEGER PRIMARY KEY)" for name in ("note", "post")),
    ):
        cursors.append(cluster.get_status("a")["position"])
        assert run_migration(cluster, sql).returncode == 0
    assert list_expired_selections(cluster, cursors[1], "note") == ["note", ""]
    assert list_expired_selections(cluster, cursors[2], "post") == []


def test_cursor_expires_if_a_direct_partition_change_has_rows(start_alliance):
    alliance = create_note_alliance("ab", database="postgresql", managed_tables=["trip"])
    alliance.schemas["a"] += SCHEMA
    cluster = start_alliance(alliance)
    for sql, expected in [
        ("CREATE TABLE trip_4 PARTITION OF trip FOR VALUES FROM (40) TO (50)", []),
        (ATTACH, ["trip", ""]),
        ("DROP TABLE trip_1", ["trip", ""]),
    ]:
        cursor = cluster.get_status("a")["position"]
        execute_directly(cluster, sql)
        assert list_expired_selections(cluster, cursor, "trip") == expected, sql
        cluster.commit_transaction("a", "DELETE FROM trip WHERE id = 1000")
