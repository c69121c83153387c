"""`managed_tables` selects the tables that shares can reach."""

from contextlib import closing

import apsw
import psycopg
import pytest
from msgspec.structs import replace

from dejima.backends.connect import open_database
from dejima.backends.mysql.errors import ServerError
from dejima.config.model import RejectRule
from dejima.engine.interface import Commit
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.errors import ConfigurationError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import connect_database, run_command
from tests.support.members import define_share

TABLES = ("zone", "audit", "inbox", "ban", "closed", "status", "payslip")
SCHEMA = "".join(f"CREATE TABLE {name} (id int PRIMARY KEY);" for name in TABLES)
SCHEMA += """
CREATE TABLE ride (id int PRIMARY KEY, status int, zone_id int REFERENCES zone);
CREATE TABLE receipt (id int PRIMARY KEY, ride_id int REFERENCES ride);
CREATE TABLE bonus (id int PRIMARY KEY, payslip_id int REFERENCES payslip);
CREATE VIEW open_ride AS SELECT * FROM ride WHERE id NOT IN (SELECT id FROM closed);
"""
TRIGGERS = {
    "sqlite": "CREATE TRIGGER log AFTER INSERT ON ride BEGIN INSERT INTO audit VALUES (new.id); END;",
    "mysql": "CREATE TRIGGER log AFTER INSERT ON ride FOR EACH ROW INSERT INTO audit VALUES (new.id);",
    "postgresql": """CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO audit VALUES (new.id); RETURN NULL; END';
    CREATE TRIGGER log AFTER INSERT ON ride FOR EACH ROW EXECUTE FUNCTION log();""",
}
SHARE = define_share(
    "pool.trip",
    "id, status",
    "SELECT id, status FROM open_ride",
    on_insert="INSERT INTO ride (id, status) VALUES (new.id, new.status); INSERT INTO inbox VALUES (new.id)",
    on_update="reject",
    on_delete="reject",
    reject=(RejectRule("new.id IN (SELECT id FROM ban)", "banned"),),
)
EXPECTED_REASONS = {
    "ban": "share pool.trip uses it",
    "inbox": "share pool.trip uses it",
    "ride": "share pool.trip uses it",
    "closed": "view open_ride uses it",
    "audit": "a trigger, default or check of ride uses it",
    "zone": "a foreign key of ride references it",
    "receipt": "it has a foreign key to ride",
}


@pytest.fixture
def open_fleet(open_member, database_url):
    schema = SCHEMA + TRIGGERS[database_url.partition(":")[0]]
    return lambda managed_tables: open_member(schema, SHARE, managed_tables=managed_tables)


def accepts_direct_write(url, table):
    with connect_database(url) as connection:
        try:
            connection.execute(f"BEGIN; INSERT INTO {table} (id) VALUES (99); ROLLBACK")
        except (apsw.ConstraintError, psycopg.errors.InsufficientPrivilege, ServerError):
            return False
    return True


def test_only_reachable_tables_refuse_direct_writes(open_fleet):
    member = open_fleet("shared")
    assert member.database.get_catalog().management_reasons == EXPECTED_REASONS
    tables = {*TABLES, "ride", "receipt", "bonus"}
    assert {name for name in tables if not accepts_direct_write(member.url, name)} == EXPECTED_REASONS.keys()
    member.apply_trial(member.run_incoming(("pool", [("trip", (1,), None, (1, 2))])))
    assert member.select_rows("SELECT * FROM audit, inbox LEFT JOIN payslip ON true") == [(1, 1, None)]
    assert member.get_refusal("INSERT INTO payslip VALUES (1)").code == "exempt_table"


def test_listed_table_is_managed_with_the_tables_that_it_reaches(open_fleet):
    with pytest.raises(ConfigurationError, match="no such table: payslips"):
        open_fleet(("payslips",))
    added_reasons = {"payslip": "managed_tables lists it", "bonus": "it has a foreign key to payslip"}
    assert (
        open_fleet(("payslip",)).database.get_catalog().management_reasons == EXPECTED_REASONS | added_reasons
    )


def test_tables_stay_managed_until_the_shares_in_effect_are_installed(open_fleet):
    member = open_fleet("all")
    member.close()
    config, url = replace(member.config, managed_tables="shared"), member.url
    database = ManagedDatabase(lambda *files: open_database(*files, url), member.alliance, config)
    with closing(database.open_handle()):
        assert not accepts_direct_write(url, "payslip")
        database.install_shares(member.alliance, config)
        database.apply_migration(Commit("migration", [], [], migration="CREATE TABLE draft (id int)"), 1, 0.0)
        assert [accepts_direct_write(url, name) for name in ("payslip", "draft", "ride")] == [
            True,
            True,
            False,
        ]
        database.install_shares(member.alliance, replace(config, shares=()))
        assert accepts_direct_write(url, "ride")
    member.open()


def test_check_prints_the_managed_tables(tmp_path):
    process = run_command(
        "check", create_note_alliance("ab", managed_tables="shared").write_directory(tmp_path)
    )
    assert "a: manages table item: share ab.item uses it" in process.stdout
    assert "a: does not manage these tables: note" in process.stdout
    assert 'b: manages every table that is not exempt: managed_tables is "all"' in process.stdout
