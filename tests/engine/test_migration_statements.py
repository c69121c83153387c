"""The check and the replay of a migration do not change what its statements mean."""

import pytest
from msgspec.structs import replace

from dejima.engine.migrations import steps as migration_steps
from dejima.storage.unmanaged_tables import OUTDATED_SUFFIX, mark_outdated_tables
from tests.engine.test_migration_replay import (
    DRIVERS,
    SCHEMA,
    Member,
    create_members,
    migrate_members,
    read_feed,
)

__all__ = ["create_members"]

ROLES_SQL = """CREATE TABLE role (id serial, name text); CREATE TABLE login (role_id int);
INSERT INTO role (name) VALUES ('admin'), ('auditor'); INSERT INTO role (name) SELECT 'rider';"""


@pytest.mark.parametrize(
    ("script", "table"),
    [
        ("ALTER TABLE shift ALTER slot TYPE bigint", "shift"),
        ("CREATE TABLE line AS TABLE shift", "line"),
        ("ALTER TABLE staging ALTER rank TYPE int", "staging"),
    ],
)
def test_table_is_truncated_after_its_rewrite(create_members, script, table):
    members = create_members("postgres")
    migrate_members(
        *members, f"{script}; TRUNCATE {table}; INSERT INTO {table} (name) SELECT 'a' WHERE false"
    )
    assert [each.query_rows(f"TABLE {table}") for each in members] == [[], []]


def test_lastval_is_the_last_key_of_the_script(create_members):
    members = create_members("postgres")
    migrate_members(*members, f"{ROLES_SQL} INSERT INTO login VALUES (lastval())")
    assert [each.query_rows("TABLE login") for each in members] == [[(3,)]] * 2


def test_unmanaged_table_cannot_get_the_lastval_of_logged_rows(create_members):
    member, _ = create_members("postgres")
    script = f"SELECT nextval('shift_id_seq'); {ROLES_SQL} INSERT INTO staging (rank) VALUES (lastval())"
    assert "use currval()" in member.check_script(script).refusal


def test_statement_with_many_rows_does_not_read_the_hidden_rowids_of_a_copy(tmp_path, monkeypatch):
    monkeypatch.setattr(migration_steps, "MAX_REPEATABLE_ROWS_LENGTH", 0)
    rows = (
        "INSERT INTO driver (rowid, name) VALUES ({}, 'a'); CREATE TABLE cab (id INTEGER PRIMARY KEY, rank);"
    )
    members = [Member(f"sqlite:///{tmp_path}/{rowid}.db", SCHEMA + rows.format(rowid)) for rowid in (7, 1)]
    script = "UPDATE driver SET rank = rowid; INSERT INTO cab VALUES (4, 0); UPDATE cab SET rank = _rowid_"
    assert "UPDATE cab SET" in migrate_members(*members, script)
    assert [each.query_rows("SELECT rank FROM driver") for each in members] == [[(7,)]] * 2


def test_feed_has_the_rows_of_a_replaced_sqlite_column(tmp_path):
    member = Member(f"sqlite:///{tmp_path}/a.db", f"{SCHEMA} INSERT INTO driver VALUES ('a', 1, NULL)")
    script = "ALTER TABLE driver DROP rank; ALTER TABLE driver ADD rank DEFAULT 2"
    [(_, old, new)] = read_feed(member, member.check_script(script))
    assert (old["rank"], new["rank"]) == (1, 2)


def test_sqlite_view_is_stored_as_written(create_members):
    members, sql = create_members("sqlite"), "CREATE VIEW ranked AS SELECT name FROM driver WHERE rank > 0"
    migrate_members(*members, sql)
    assert members[0].query_rows("SELECT sql FROM sqlite_schema WHERE name = 'ranked'") == [(sql,)]


def test_copy_alters_a_table_although_a_view_names_a_table_that_it_lacks(tmp_path):
    member, copy = (Member(f"sqlite:///{tmp_path}/{name}.db", SCHEMA + DRIVERS) for name in "ab")
    copy.execute_directly("DROP TABLE staging")
    script = """CREATE VIEW staged AS SELECT name FROM staging;
    CREATE VIEW first AS SELECT min(name) FROM staged;
    CREATE TRIGGER stage INSTEAD OF INSERT ON staged BEGIN INSERT INTO staging (name) VALUES (new.name); END;
    CREATE VIEW ranks AS SELECT rank FROM driver; ALTER TABLE driver RENAME rank TO score"""
    migrate_members(member, copy, script)
    query = "SELECT type, name, sql FROM sqlite_schema WHERE name IN ('first', 'ranks', 'stage', 'staged')"
    assert sorted(copy.query_rows(query)) == sorted(member.query_rows(query))
    assert copy.query_rows("SELECT max(score) FROM driver") == [(3,)]

    copy.execute_directly("CREATE TABLE cache (id)")
    mark_outdated_tables(copy.config, tmp_path / "b.db", ["driver"])
    assert copy.query_rows(f"SELECT count(*) FROM cache{OUTDATED_SUFFIX}") == [(0,)]


def test_copy_adds_a_foreign_key_although_it_lacks_the_unmanaged_parent_rows(create_postgresql_database):
    schema = f"{SCHEMA}{DRIVERS} ALTER TABLE staging ADD UNIQUE (rank);"
    member, copy = (Member(create_postgresql_database(), schema) for _ in range(2))
    member.config = replace(member.config, exempt_tables=())
    script = "ALTER TABLE driver ADD FOREIGN KEY (rank) REFERENCES staging (rank), ADD note text DEFAULT 'x'"
    assert "violates foreign key" in member.check_script(script).refusal

    member.execute_directly("INSERT INTO staging (rank) VALUES (1), (2), (3)")
    migrate_members(member, copy, script)
    for query in ("TABLE driver ORDER BY name", "SELECT convalidated FROM pg_constraint WHERE contype = 'f'"):
        assert copy.query_rows(query) == member.query_rows(query) != []


def test_copy_drops_a_column_although_it_has_a_view_that_was_dropped_directly(create_members):
    member, copy = create_members("sqlite")
    copy.execute_directly("CREATE VIEW rates AS SELECT rate FROM driver")
    migrate_members(member, copy, "ALTER TABLE driver DROP rate")
    assert copy.query_rows("SELECT * FROM driver ORDER BY 1") == [("a", 2), ("b", 1), ("c", 3)]


def test_copy_keeps_no_view_of_a_dropped_column(create_members):
    member, copy = create_members("sqlite")
    copy.execute_directly("""CREATE VIEW Rates AS SELECT rate FROM driver;
    CREATE VIEW top_rate AS SELECT max(rate) FROM RATES; CREATE VIEW names AS SELECT name FROM driver""")
    migrate_members(member, copy, "ALTER TABLE driver DROP rate")
    assert copy.query_rows("SELECT name FROM sqlite_schema WHERE type = 'view'") == [("names",)]
    assert copy.check_script("ALTER TABLE staging RENAME rank TO score").refusal == ""
