"""A migration cannot silently turn a working putback into a rejection."""

import psycopg
import pytest

from tests.support.alliances import ITEM_VIEW, create_item_alliance
from tests.support.clusters import run_command

DJANGO_MIGRATION = """BEGIN; ALTER TABLE {0} ADD COLUMN rating integer DEFAULT 0 NOT NULL;
ALTER TABLE {0} ALTER COLUMN rating DROP DEFAULT; COMMIT"""
WRITTEN_INSERTS = {
    "named": "INSERT INTO named (id, value) VALUES (new.id, new.value)",
    "positional": "INSERT INTO positional VALUES (new.id, new.value)",
    "refusing": "reject",
}


@pytest.fixture(scope="module")
def alliance():
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["database"] = "postgresql"
    for table, sql in WRITTEN_INSERTS.items():
        view = ITEM_VIEW.replace("item", table)
        for name in "ab":
            alliance.schemas[name] += f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, value BIGINT);"
        alliance.add_group("ab", {"a": {"view": view, "on_insert": sql}, "b": view}, table=table)
    return alliance


@pytest.fixture(scope="module")
def cluster(start_module_alliance, alliance):
    return start_module_alliance(alliance)


def run_ddl(cluster, sql):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        connection.execute(sql)


def test_derived_insert_keeps_a_dropped_default(cluster):
    run_ddl(cluster, DJANGO_MIGRATION.format("item"))
    cluster.commit_when_available("b", "INSERT INTO item VALUES (51, 1)")
    run_ddl(cluster, "ALTER TABLE item ADD remark text NOT NULL DEFAULT 'it''s'")
    run_ddl(cluster, "ALTER TABLE item ALTER remark DROP DEFAULT; ALTER TABLE item RENAME rating TO score")
    cluster.stop_node("a")
    cluster.start_node("a")
    cluster.commit_when_available("b", "INSERT INTO item VALUES (52, 1)")
    assert cluster.query_rows("a", "SELECT score, remark FROM item WHERE id IN (51, 52)") == [(0, "it's")] * 2
    with pytest.raises(psycopg.errors.NotNullViolation):
        run_ddl(cluster, "INSERT INTO item VALUES (53, 1)")


def test_required_column_that_never_had_a_default_is_refused(cluster):
    sql = "ALTER TABLE item ADD tip int; UPDATE item SET tip = id; ALTER TABLE item ALTER tip SET NOT NULL"
    with pytest.raises(psycopg.Error, match=r"putback of ab\.item: .*item\.tip needs a value"):
        run_ddl(cluster, sql)


@pytest.mark.parametrize("table", ["named", "positional"])
def test_required_column_that_a_written_insert_omits_is_refused(cluster, table):
    with pytest.raises(psycopg.Error, match=rf"putback of ab\.{table}: .*insert.*{table}\.rating"):
        run_ddl(cluster, DJANGO_MIGRATION.format(table))
    run_ddl(cluster, f"ALTER TABLE {table} ADD COLUMN rating integer DEFAULT 3 NOT NULL")
    cluster.commit_when_available("b", f"INSERT INTO {table} VALUES (50, 1)")
    assert cluster.query_rows("a", f"SELECT rating FROM {table} WHERE id = 50") == [(3,)]


def test_required_column_is_accepted_if_the_share_declares_the_rejection(cluster):
    run_ddl(cluster, DJANGO_MIGRATION.format("refusing"))
    assert cluster.query_rows("a", "SELECT count(rating) FROM refusing") == [(0,)]


def test_migration_file_needs_the_policy_that_its_refusal_names(cluster, alliance):
    (cluster.directory / "peers" / "b" / "migration.sql").write_text(
        """CREATE TABLE rated (id INTEGER PRIMARY KEY, value BIGINT, stars INTEGER NOT NULL);
        INSERT INTO rated SELECT id, value, 0 FROM named;
        DROP TABLE named; ALTER TABLE rated RENAME TO named;"""
    )
    assert 'policy."default.named.stars"' in run_command("reconfigure", cluster.directory).stderr
    alliance.peers["b"]["shares"][1]["policy"] = {"default.named.stars": "5"}
    process = run_command("reconfigure", alliance.write_directory(cluster.directory, ["b"]))
    assert process.returncode == 0, process.stderr
    cluster.commit_when_available("a", "INSERT INTO named VALUES (60, 1)")
    assert cluster.query_rows("b", "SELECT stars FROM named WHERE id = 60") == [(5,)]
