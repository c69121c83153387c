from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import apsw
import psycopg
import pytest
from msgspec.structs import replace

from dejima.backends.connect import check_migration, get_sqlite_path, open_database
from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.engine.copies.scans import MigrationView
from tests.support.clusters import TIMEOUT_SECONDS

TABLE = SharedTable(("id",), {"id": ColumnType.INTEGER, "value": ColumnType.INTEGER})
ALLIANCE = Alliance("test", {"a": "main"}, {"main": ()}, {"g": Group(("a", "b"), {"item": TABLE})})
VIEW = "SELECT id, value FROM item WHERE EXISTS (SELECT 1 FROM zone WHERE number = value)"
SCHEMA = """CREATE TABLE zone (number INTEGER PRIMARY KEY); INSERT INTO zone VALUES (5);
CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER REFERENCES zone, note TEXT);
INSERT INTO item VALUES (1, 5, NULL);"""


@pytest.mark.parametrize(
    ("script", "expected_refusal"),
    [
        ("BEGIN; UPDATE item SET note = 'x'; COMMIT;", None),
        ("CREATE TABLE audit (id INTEGER PRIMARY KEY, at TEXT DEFAULT CURRENT_TIMESTAMP);", None),
        ("BEGIN; DELETE FROM item; COMMIT;", "present at the old schema; missing at the new schema"),
        ("ALTER TABLE zone ADD COLUMN value INTEGER;", "missing at the new schema"),
        ("UPDATE item SET note = random();", "random would give another result"),
        ("UPDATE item SET note = datetime('now');", "would give another result"),
        ("CREATE TABLE v (id INT, at DEFAULT CURRENT_DATE); INSERT INTO v (id) VALUES (1);", "current_date"),
        ("UPDATE item SET note = date('2020-01-31', '+1 day') || 'now';", None),
        ("DELETE FROM zone;", "violate a foreign key of table item"),
        ("ALTER TABLE item RENAME value TO amount;", "no such column: value"),
        ("ALTER TABLE missing ADD COLUMN x;", "no such table: missing"),
    ],
)
def test_migration_is_checked_without_changing_the_database(tmp_path, script, expected_refusal):
    assert_verdict(f"sqlite:///{tmp_path}/a.db", SCHEMA, script, expected_refusal)


@pytest.mark.parametrize(
    ("script", "is_in_place"),
    [
        ("ALTER TABLE zone ADD COLUMN name text", True),
        ("ALTER TABLE item ADD COLUMN x int DEFAULT 3; ALTER TABLE item ALTER x DROP DEFAULT", True),
        ("CREATE TABLE stop (id int PRIMARY KEY, zone int REFERENCES zone)", False),
        ("CREATE TABLE unrelated (id int PRIMARY KEY)", False),
    ],
)
def test_only_a_migration_that_keeps_the_tables_is_applied_in_place(postgresql_url, script, is_in_place):
    config = PeerConfig("a", "peer.toml", (Share("g", "item", VIEW),), SCHEMA)
    with closing(open_database(ALLIANCE, config, postgresql_url, durable=False)) as database:
        running_rules = config, database.get_catalog()
    [verdict] = check_migration(
        postgresql_url, ALLIANCE, replace(config, migration_sql=script), [], running_rules
    )
    assert (verdict.refusal, verdict.is_in_place) == ("", is_in_place)


@pytest.mark.parametrize(
    "script",
    [
        "ALTER TABLE item ADD COLUMN x int, DROP value CASCADE, ADD value int DEFAULT 6",
        "CREATE TABLE old_item AS WITH gone AS (DELETE FROM item RETURNING id) TABLE gone",
        "ALTER TABLE zone ADD COLUMN x int DEFAULT delete_items()",
    ],
)
def test_statement_that_begins_like_an_addition_is_checked(postgresql_url, script):
    function = "CREATE FUNCTION delete_items() RETURNS int LANGUAGE sql AS 'DELETE FROM item RETURNING 1'"
    assert_verdict(postgresql_url, SCHEMA + function, script, "it would change shared rows")


@pytest.mark.parametrize(
    ("script", "expected_refusal"),
    [
        ("ALTER TABLE item ADD COLUMN x int", None),
        ("ALTER TABLE item ALTER value TYPE bigint", None),
        ("ALTER TABLE item DROP note", "on_update"),
        ("CREATE UNLOGGED TABLE cache (id int)", "exempt"),
        ("CREATE TABLE v (id serial, at timestamptz DEFAULT now()); INSERT INTO v (at) VALUES (NULL)", None),
        ("CREATE TABLE v (id int, at timestamptz DEFAULT now()); INSERT INTO v VALUES (1)", "other rows"),
        ("DO $$ BEGIN UPDATE item SET note = random(); END $$", "other rows"),
        ("ALTER TABLE item ADD COLUMN at timestamp DEFAULT localtimestamp", "other rows"),
        ("UPDATE item SET note = current_date", "current_date would"),
    ],
)
def test_postgresql_migration_must_be_repeatable_and_keep_the_rules_valid(
    postgresql_url, script, expected_refusal
):
    on_update = "UPDATE item SET value = new.value, note = 'changed' WHERE id = new.id"
    assert_verdict(postgresql_url, SCHEMA, script, expected_refusal, on_update=on_update)


def test_check_without_a_script_takes_no_write_lock(database_url):
    """A peer runs this check concurrently with its writes."""
    config = PeerConfig("a", "peer.toml", (Share("g", "item", VIEW),), SCHEMA)
    open_database(ALLIANCE, config, database_url, durable=False).close()
    path = get_sqlite_path(database_url)
    writer = apsw.Connection(str(path)) if path else psycopg.connect(database_url, autocommit=True)
    with ThreadPoolExecutor() as pool, closing(writer):
        if not path:  # If a function calls setval, a check locks every sequence.
            writer.execute(
                "CREATE SEQUENCE ids; CREATE FUNCTION reset_ids() RETURNS int RETURN setval('ids', 1)"
            )
        writer.execute(
            "BEGIN IMMEDIATE" if path else "BEGIN; LOCK item IN ROW EXCLUSIVE MODE; SELECT nextval('ids')"
        )

        verdict = pool.submit(next, check_migration(database_url, ALLIANCE, replace(config, shares=()), []))

        assert verdict.result(TIMEOUT_SECONDS).refusal == ""


def assert_verdict(url, schema, script, expected_refusal, **share_keys):
    config = PeerConfig("a", "peer.toml", (Share("g", "item", VIEW, **share_keys),), schema)
    with closing(open_database(ALLIANCE, config, url, durable=False)) as database:
        view = MigrationView("g", "item", TABLE, database.describe_shared_table("g", "item")[0], VIEW)
        [verdict] = check_migration(url, ALLIANCE, replace(config, migration_sql=script), [view])

        assert expected_refusal in verdict.refusal if expected_refusal else verdict.refusal == ""
        assert list(database.scan_shared_table("g", "item")) == [(1, 5)]
