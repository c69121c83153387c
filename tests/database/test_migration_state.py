"""A SQLite migration leaves nothing on the connection on which a replay applies the later commits."""

from contextlib import closing

import pytest

from dejima.database.interface import Commit
from dejima.database.sqlite.snapshots import open_snapshot
from tests.database.test_migration_replay import Member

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
