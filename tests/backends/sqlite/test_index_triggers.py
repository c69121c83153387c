"""After each commit, a virtual table that triggers maintain is what plain SQLite would have made of it."""

from contextlib import closing

import apsw
import pytest
from msgspec import msgpack

from dejima.backends.sqlite.snapshots import copy_database, open_snapshot
from dejima.engine.interface import Commit, Step, TrialRequest
from dejima.model.transactions import Status
from tests.protocol.test_large_transactions import ROW_COUNT, UPDATE, create_scenario
from tests.support.members import Member, build_step, define_share, have_conflict

TABLES = """CREATE TABLE ride (id INTEGER PRIMARY KEY, note TEXT, driver_id INTEGER);
CREATE TABLE driver (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO driver VALUES (1, 'ada');
CREATE TABLE document (id INTEGER PRIMARY KEY AUTOINCREMENT, ride_id INTEGER);
CREATE VIRTUAL TABLE search USING fts5(note);"""
INDEX_NOTE = "INTO search (rowid, note) VALUES (new.id, new.note);"
ADD_DOCUMENT = "INSERT INTO document (ride_id) VALUES (new.id);"
TRIGGERS = {
    "replace": {"AFTER INSERT": f"INSERT {INDEX_NOTE}", "AFTER UPDATE": f"INSERT OR REPLACE {INDEX_NOTE}"},
    "replace_keyword": {"AFTER INSERT": f"REPLACE {INDEX_NOTE}", "AFTER UPDATE": f"REPLACE {INDEX_NOTE}"},
    "ignore": {"AFTER INSERT": f"INSERT {INDEX_NOTE}", "AFTER UPDATE": f"INSERT OR IGNORE {INDEX_NOTE}"},
    "own_row": {
        "AFTER INSERT": f"""{ADD_DOCUMENT} INSERT INTO search (rowid, note)
            SELECT max(id), "NEW".note FROM document WHERE ride_id = new.id;"""
    },
    "own_rowid": {
        "AFTER UPDATE": f"""{ADD_DOCUMENT}
            INSERT INTO search (rowid, note)
            VALUES ((SELECT max(id) FROM document), old.note || 'new.note');"""
    },
    "same_value": {"AFTER UPDATE OF note": "INSERT INTO search (note) VALUES (new.note);"},
    "origin": {"AFTER INSERT": "INSERT INTO search (note) VALUES (dejima_origin() || new.id);"},
    "deletion": {
        "AFTER INSERT": "INSERT INTO search (note) VALUES (new.note);",
        "AFTER DELETE": "DELETE FROM search WHERE note = old.note;",
    },
    "raise": {
        "AFTER INSERT": """INSERT INTO search (note)
            VALUES (CASE WHEN new.note = '' THEN RAISE(ABORT, 'empty (note)') ELSE new.note END);"""
    },
}
STATEMENTS = (
    "INSERT INTO ride VALUES (1, 'luggage', 1), (2, 'dog', 1), (3, 'skis', 1)",
    "UPDATE ride SET note = 'wheelchair' WHERE id = 1",
    "UPDATE ride SET note = note WHERE id = 2",
    "UPDATE ride SET driver_id = 2 WHERE id = 3",
    "INSERT OR REPLACE INTO ride VALUES (2, 'cat', 1)",
    "DELETE FROM ride WHERE id = 3",
    "INSERT OR IGNORE INTO ride VALUES (3, 'child', 1)",
)
SELECT_INDEX = "SELECT rowid, note FROM search ORDER BY rowid"


def build_schema(bodies, condition="1"):
    return TABLES + "".join(
        f"CREATE TRIGGER index_{number} {event} ON ride WHEN {condition} BEGIN {body} END;"
        for number, (event, body) in enumerate(bodies.items())
    )


def open_member(tmp_path, schema, *shares):
    return closing(Member(f"sqlite:///{tmp_path}/member.db", schema, *shares))


def compare_with_plain_sqlite(tmp_path, schema):
    """Compare after each of `STATEMENTS`, and at the end also a snapshot that applies them as one batch."""
    with open_member(tmp_path, schema) as member, closing(apsw.Connection(":memory:")) as plain:
        plain.create_scalar_function("dejima_origin", lambda: "fleet")
        plain.execute(schema)
        copy_database(tmp_path / "member.db", tmp_path / "snapshot.db")
        commits = []
        for sql in STATEMENTS:
            plain.execute(sql)
            operations = msgpack.decode(msgpack.encode(member.commit_statements(sql).operations))
            commits.append(Commit(sql, operations, []))
            assert member.select_rows(SELECT_INDEX) == plain.execute(SELECT_INDEX).fetchall(), sql
        with closing(open_snapshot(tmp_path / "snapshot.db")) as snapshot:
            snapshot.apply_commits(commits, len(commits), 0.0)
        with closing(apsw.Connection(str(tmp_path / "snapshot.db"))) as copy:
            assert copy.execute(SELECT_INDEX).fetchall() == plain.execute(SELECT_INDEX).fetchall()


@pytest.fixture(autouse=True)
def fail_blocked_apply(monkeypatch):
    """The adapter would repeat the apply forever."""
    monkeypatch.setattr(
        "dejima.backends.sqlite.database.logger.warning", lambda *_, extra: pytest.fail(str(extra))
    )


@pytest.mark.parametrize("name", TRIGGERS)
def test_index_equals_that_of_plain_sqlite(tmp_path, name):
    compare_with_plain_sqlite(tmp_path, build_schema(TRIGGERS[name]))


@pytest.mark.parametrize(
    "condition", ["EXISTS (SELECT 1 FROM document)", "dejima_origin() IS NULL", "dejima_origin() = 'fleet'"]
)
def test_condition_has_the_value_that_it_had_in_the_trial(tmp_path, condition):
    schema = build_schema({"AFTER INSERT": "INSERT INTO search (note) VALUES (new.note);"}, condition)
    schema += f"CREATE TRIGGER add_document AFTER INSERT ON ride BEGIN {ADD_DOCUMENT} END;"
    compare_with_plain_sqlite(tmp_path, schema)


@pytest.mark.parametrize("name", ["replace", "own_rowid"])
def test_logged_commit_without_index_statements_applies(tmp_path, name):
    """Such commits are in the logs of earlier versions, at which these two could not be applied."""
    rows = [(1, note, 1) for note in ("luggage", "dog", "skis")]
    operations = [[("ride", None, rows[0])], [("ride", rows[0], rows[1])], [("ride", rows[1], rows[2])]]
    with open_member(tmp_path, build_schema(TRIGGERS[name]) + "INSERT INTO document VALUES (1, 1)") as member:
        member.database.apply_commits([Commit("earlier", each, []) for each in operations], 3, 0.0)
        assert member.select_rows(SELECT_INDEX) == [(1, "skis" if name == "replace" else "dognew.note")]


def test_concurrent_commits_of_one_index_rowid_both_apply(tmp_path):
    """Such commits are in the logs of earlier versions."""
    schema = build_schema(
        {"AFTER INSERT": "INSERT INTO search (rowid, note) VALUES (new.driver_id, new.note);"}
    )
    with open_member(tmp_path, schema) as member:
        for trial in [
            member.run_statements(f"INSERT INTO ride VALUES ({key}, 'n{key}', 1)") for key in (1, 2)
        ]:
            member.apply_trial(trial)
        assert member.select_rows(SELECT_INDEX) == [(1, "n2")]


@pytest.mark.parametrize(
    ("source", "is_rowid_known"),
    [
        ("(rowid, note) VALUES (new.driver_id, new.note)", True),
        ('(note, "RowId") VALUES (coalesce(new.note, 1), new.driver_id)', True),
        ("(rowid, note) SELECT new.driver_id, new.note WHERE new.note <> ''", True),
        ("(rowid, note) VALUES (new.driver_id + 1, new.note)", False),
        ("(rowid, note) VALUES (new.id + 9, ''), (new.driver_id, new.note)", False),
        ("(rowid, note) SELECT new.id, '' UNION SELECT new.driver_id + 9, ''", False),
    ],
)
def test_insertions_of_one_full_text_rowid_conflict(tmp_path, source, is_rowid_known):
    with open_member(tmp_path, build_schema({"AFTER INSERT": f"INSERT INTO search {source};"})) as member:
        first, same, other = (
            member.run_statements(f"INSERT INTO ride VALUES ({key}, 'n{key}', {driver_id})")
            for key, driver_id in ((1, 1), (2, 1), (3, 2))
        )
        assert have_conflict(first, same)
        assert have_conflict(first, other) != is_rowid_known


RTREE = "rtree(id, low, high); INSERT INTO box VALUES (1, 0, 9), (2, 0, 9)"
FTS = "{}; INSERT INTO box (rowid, note) VALUES (1, ''), (2, '')"


@pytest.mark.parametrize(
    ("module", "body", "expected_conflicts"),
    [
        (RTREE, "REPLACE INTO box VALUES (new.driver_id, 0, 1)", (True, False)),
        (RTREE, "INSERT OR IGNORE INTO box (low, high, id) VALUES (0, 1, new.driver_id)", (True, False)),
        (RTREE, "INSERT INTO box SELECT new.driver_id + 5, 0, 1", (True, True)),
        (RTREE, "INSERT INTO box (low, high) VALUES (0, 1)", (False, False)),
        (RTREE, "UPDATE box SET low = new.id WHERE id = new.driver_id", (True, False)),
        (RTREE, "UPDATE box SET low = new.id WHERE id = new.driver_id OR high > 0", (True, True)),
        (RTREE, "UPDATE box SET low = new.id", (True, True)),
        (RTREE, "UPDATE box SET (low, id) = (0, 7) WHERE id = new.driver_id", (True, True)),
        (FTS.format("fts5(note)"), "UPDATE box SET rowid = 7 WHERE rowid = new.driver_id", (True, True)),
        (FTS.format("fts4(note)"), "UPDATE box SET note = '', docid = 7 WHERE docid = 1", (True, True)),
        (FTS.format("fts5(note)"), "UPDATE box SET note = new.id WHERE rowid > 0", (False, False)),
        (
            FTS.format("fts5(docid, note)"),
            "REPLACE INTO box (docid, rowid) VALUES (new.id, new.driver_id)",
            (True, False),
        ),
    ],
)
def test_writes_that_could_fail_in_commit_order_conflict(tmp_path, module, body, expected_conflicts):
    schema = f"CREATE VIRTUAL TABLE box USING {module};" + build_schema({"AFTER INSERT": f"{body};"})
    with open_member(tmp_path, schema) as member:
        trials = [
            member.run_statements(f"INSERT INTO ride VALUES ({key}, '', {driver_id})")
            for key, driver_id in ((1, 1), (2, 1), (3, 2))
        ]
        assert [trial.steps[0].refusal for trial in trials] == [None] * 3
        assert tuple(have_conflict(trials[0], other) for other in trials[1:]) == expected_conflicts


def test_ignored_insertion_takes_effect_after_a_concurrent_deletion(tmp_path):
    bodies = {
        "AFTER INSERT": "INSERT OR IGNORE INTO search (rowid, note) VALUES (new.driver_id, new.note);",
        "AFTER DELETE": "DELETE FROM search WHERE rowid = old.driver_id;",
    }
    with open_member(tmp_path, build_schema(bodies)) as member:
        member.commit_statements("INSERT INTO ride VALUES (1, 'dog', 1)")
        writes = ("DELETE FROM ride WHERE id = 1", "INSERT INTO ride VALUES (2, 'cat', 1)")
        for trial in list(map(member.run_statements, writes)):
            member.apply_trial(trial)
        assert member.select_rows(SELECT_INDEX) == [(1, "cat")]


def test_assigned_rowid_conflicts_only_with_an_explicit_one(tmp_path):
    bodies = {
        "AFTER INSERT": "INSERT INTO search (note) VALUES (new.note);",
        "AFTER UPDATE": "INSERT INTO search (rowid, note) VALUES (new.driver_id, new.note);",
    }
    with open_member(tmp_path, build_schema(bodies)) as member:
        member.commit_statements("INSERT INTO ride VALUES (9, 'dog', 2)")
        first, second = (member.run_statements(f"INSERT INTO ride VALUES ({key}, '', 1)") for key in (1, 2))
        assert not have_conflict(first, second)
        assert have_conflict(first, member.run_statements("UPDATE ride SET note = 'cat' WHERE id = 9"))


def test_incoming_change_locks_the_rows_that_its_index_statement_reads(tmp_path):
    body = "INSERT INTO search (note) SELECT name FROM driver WHERE id = new.driver_id;"
    share = define_share("pool.ride", "id, driver_id", "SELECT id, driver_id FROM ride")
    with open_member(tmp_path, build_schema({"AFTER INSERT": body}), share) as member:
        trial = member.run_steps([Step(incoming=[("pool", [("ride", (1,), None, (1, 1))])])])
        assert have_conflict(trial, member.run_statements("UPDATE driver SET name = 'bo' WHERE id = 1"))
        member.apply_trial(trial)
        assert member.select_rows(SELECT_INDEX) == [(1, "ada")]
        [commit] = member.reader.read_changes(0, 10)
        assert [change[0] for changes in commit.transactions.values() for change in changes] == ["ride"]


def test_session_that_rolls_back_to_a_savepoint_can_index_the_row_again(tmp_path):
    with open_member(tmp_path, build_schema(TRIGGERS["replace"])) as member:

        def run_in_session(sql, base):
            [trial] = member.database.run_trials([TrialRequest([build_step(sql)], base, connection_id=1)])
            assert trial.steps[0].refusal is None
            return base + trial.operations

        savepoint = run_in_session("INSERT INTO ride VALUES (1, 'luggage', 1)", [])
        run_in_session("INSERT INTO ride VALUES (2, 'dog', 1)", savepoint)
        operations = run_in_session("INSERT INTO ride VALUES (2, 'cat', 1)", savepoint)
        member.database.apply_commits([Commit("session", operations, [])], 1, 0.0)
        assert member.select_rows(SELECT_INDEX) == [(1, "luggage"), (2, "cat")]


def test_commit_applies_to_a_backup_that_predates_the_index(tmp_path):
    with open_member(tmp_path, build_schema(TRIGGERS["replace"])) as member:
        trial = member.run_statements(STATEMENTS[0])
    with closing(Member(f"sqlite:///{tmp_path}/backup.db", TABLES + "DROP TABLE search")) as backup:
        backup.apply_trial(trial)
        assert backup.select_rows("SELECT count(*) FROM ride") == [(3,)]


@pytest.mark.parametrize(
    "dependency", ["", "UPDATE other SET value = value + 1;"], ids=["independent", "serial"]
)
def test_large_transaction_maintains_the_index_at_each_member(dependency):
    index = f"""CREATE VIRTUAL TABLE search USING fts5(note);
        INSERT INTO search (rowid, note) SELECT id, '' FROM item;
        CREATE TRIGGER index_item AFTER UPDATE ON item BEGIN {dependency}
        REPLACE INTO search (rowid, note) VALUES (new.id, new.value + (SELECT value FROM other)); END;"""
    scenario = create_scenario("ab", schemas=dict.fromkeys("ab", index))
    assert scenario.wait_for_status(scenario.submit_transaction("a", UPDATE)) is Status.COMMITTED
    expected = [(key, key - 1 + (key if dependency else 0)) for key in range(1, ROW_COUNT + 1)]
    assert [scenario.select_rows(name, SELECT_INDEX) for name in "ab"] == [expected] * 2


def test_index_statements_do_not_count_toward_the_limit_of_the_feed(tmp_path, monkeypatch):
    monkeypatch.setattr("dejima.engine.commits.feed.MAX_FEED_ROW_COUNT", 3)
    with open_member(tmp_path, build_schema(TRIGGERS["replace"])) as member:
        member.commit_statements(STATEMENTS[0])
        [commit] = member.reader.read_changes(0, 10)
    assert [len(changes) for changes in commit.transactions.values()] == [3]


def test_replayed_statement_keeps_the_affinity_and_the_collation_of_its_values(sqlite_url):
    schema = """CREATE TABLE page (id INTEGER PRIMARY KEY, visibility TEXT COLLATE NOCASE);
        CREATE VIRTUAL TABLE search USING fts5(page_id);
        CREATE TRIGGER add_page AFTER INSERT ON page BEGIN
            INSERT INTO search SELECT CAST(new.id AS TEXT) WHERE new.visibility = 'public'; END;
        CREATE TRIGGER remove_page AFTER DELETE ON page
            BEGIN DELETE FROM search WHERE page_id = old.id; END;"""
    with closing(Member(sqlite_url, schema)) as member:
        member.commit_statements("INSERT INTO page VALUES (1, 'public'), (2, 'Public'), (3, 'private')")
        member.commit_statements("DELETE FROM page WHERE id = 1")
        assert member.select_rows("SELECT page_id FROM search") == [("2",)]
