"""A SQLite migration leaves nothing on the connection on which a replay applies the later commits."""

from contextlib import closing

import pytest

from dejima.backends.sqlite.snapshots import open_snapshot
from dejima.engine.interface import Commit
from tests.engine.test_migration_replay import Member, migrate_members
from tests.support import members

SCHEMA = """CREATE TABLE memo (id INTEGER PRIMARY KEY);
CREATE TABLE card (id INTEGER PRIMARY KEY, memo_id INTEGER REFERENCES memo);"""


@pytest.mark.parametrize(
    "script",
    [
        "CREATE TEMP TABLE memo AS SELECT * FROM main.memo",
        "CREATE TEMP VIEW memo AS SELECT 1 AS id",
        "PRAGMA legacy_alter_table = ON",
    ],
)
def test_later_commits_do_not_see_the_connection_state_of_a_script(tmp_path, script):
    member = Member(f"sqlite:///{tmp_path}/a.db", f"{SCHEMA} CREATE TABLE staging (id INTEGER);")

    with closing(open_snapshot(tmp_path / "a.db")) as snapshot:
        snapshot.apply_migration(Commit("first", [], [], migration=script), 1, 0.0)
        snapshot.apply_commits([Commit("write", [("memo", None, (9,))], [])], 2, 0.0)
        snapshot.apply_migration(
            Commit("second", [], [], migration="ALTER TABLE memo RENAME TO note"), 3, 0.0
        )

    query = """SELECT note.id, "table" FROM note, pragma_foreign_key_list('card')"""
    assert member.query_rows(query) == [(9, "note")]


@pytest.mark.parametrize("pragma", ["case_sensitive_like", "query_only"])
def test_replay_resets_a_pragma_that_an_earlier_release_has_logged(tmp_path, pragma):
    member = Member(f"sqlite:///{tmp_path}/a.db", f"{SCHEMA} CREATE TABLE staging (id INTEGER);")
    scripts = [f"PRAGMA {pragma} = ON", "INSERT INTO memo SELECT 9 WHERE 'Airport' LIKE 'air%'"]

    with closing(open_snapshot(tmp_path / "a.db")) as snapshot:
        for position, script in enumerate(scripts, 1):
            snapshot.apply_migration(Commit(str(position), [], [], migration=script), position, 0.0)

    assert member.query_rows("SELECT id FROM memo") == [(9,)]


@pytest.mark.parametrize(
    ("script", "name"),
    [
        ("PRAGMA case_sensitive_like = ON", "case_sensitive_like"),
        ("pragma main.'Case_Sensitive_Like'(1)", "case_sensitive_like"),
        ("EXPLAIN PRAGMA [case_sensitive_like] = 1", "case_sensitive_like"),
        ("ALTER TABLE memo ADD body; PRAGMA max_page_count = 1", "max_page_count"),
    ],
)
def test_check_refuses_a_pragma_that_is_not_known_to_be_safe(tmp_path, script, name):
    member = Member(f"sqlite:///{tmp_path}/a.db", f"{SCHEMA} CREATE TABLE staging (id INTEGER);")
    assert f"cannot set PRAGMA {name}" in member.check_script(script).refusal


def test_script_may_have_the_pragmas_of_a_table_rebuild(tmp_path):
    schema = f"{SCHEMA} CREATE TABLE staging (id INTEGER);"
    members = [Member(f"sqlite:///{tmp_path}/{name}.db", schema) for name in "ab"]
    script = """PRAGMA foreign_keys = OFF; PRAGMA defer_foreign_keys = ON; PRAGMA journal_mode = WAL;
    PRAGMA cache_size = -64000; PRAGMA secure_delete = ON; BEGIN; ALTER TABLE memo ADD pragma TEXT;
    PRAGMA foreign_key_check(card); PRAGMA main.user_version = 7; COMMIT; PRAGMA page_count"""
    migrate_members(*members, script)
    assert [each.query_rows("PRAGMA user_version") for each in members] == [[(7,)]] * 2


@pytest.mark.parametrize("pragma", ["case_sensitive_like", "ignore_check_constraints", "query_only"])
def test_pragma_of_the_initial_schema_does_not_affect_writes(tmp_path, pragma):
    schema = f"CREATE TABLE cab (id INTEGER PRIMARY KEY CHECK (id > 0)); PRAGMA {pragma} = ON"
    with closing(members.Member(f"sqlite:///{tmp_path}/a.db", schema)) as member:
        assert member.get_refusal("INSERT INTO cab SELECT 0 WHERE 'a' LIKE 'A'").code == "check_violation"


def test_replay_uses_the_schema_that_a_script_has_edited(tmp_path):
    member = Member(f"sqlite:///{tmp_path}/a.db", f"{SCHEMA} CREATE TABLE staging (id INTEGER);")
    script = """CREATE TABLE cab (id INTEGER PRIMARY KEY, plate TEXT NOT NULL); PRAGMA writable_schema = ON;
    UPDATE sqlite_schema SET sql = replace(sql, ' NOT NULL', '') WHERE name = 'cab';
    PRAGMA writable_schema = OFF"""

    with closing(open_snapshot(tmp_path / "a.db")) as snapshot:
        snapshot.apply_migration(Commit("edit", [], [], migration=script), 1, 0.0)
        snapshot.apply_commits([Commit("write", [("cab", None, (9, None))], [])], 2, 0.0)

    assert member.query_rows("SELECT * FROM cab") == [(9, None)]


@pytest.mark.parametrize(
    "script",
    [
        "PRAGMA ignore_check_constraints = ON; INSERT INTO cab VALUES (1, 0)",
        """INSERT INTO cab VALUES (1, NULL); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'CHECK', 'NOT NULL CHECK') WHERE name = 'cab'""",
    ],
)
def test_check_refuses_a_violation_that_a_pragma_permits(tmp_path, script):
    schema = "CREATE TABLE cab (id INTEGER PRIMARY KEY, seats INTEGER CHECK (seats > 0));"
    member = Member(f"sqlite:///{tmp_path}/a.db", f"{schema} CREATE TABLE staging (id INTEGER);")
    assert not member.check_script(f"{script}; UPDATE cab SET seats = 4").refusal
    assert "would violate a constraint" in member.check_script(script).refusal
