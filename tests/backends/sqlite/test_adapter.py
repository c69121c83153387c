"""Behaviour that depends on SQLite's own features."""

import sqlite3
from contextlib import closing

import apsw
import pytest

from dejima.backends.connect import MEMORY_URL, get_sqlite_path
from dejima.backends.sqlite.snapshots import copy_database, open_snapshot
from dejima.engine import refusals
from dejima.engine.interface import Commit, Step, TrialRequest
from dejima.errors import ConfigurationError, StorageError
from dejima.model.transactions import RefusalError, Statement, Status
from tests.support.members import Member, build_step, define_share, have_conflict

SCHEMA = """
CREATE TABLE Cab (id INTEGER PRIMARY KEY, plate TEXT UNIQUE);
CREATE TABLE audit (id INTEGER PRIMARY KEY AUTOINCREMENT, note TEXT);
CREATE TABLE scratch (note TEXT);
CREATE TRIGGER log_cab AFTER INSERT ON cab BEGIN INSERT INTO audit (note) VALUES (new.plate); END;
CREATE TRIGGER veto BEFORE UPDATE OF plate ON cab FOR EACH ROW WHEN new.plate = 'bad' OR new.plate = 'worse'
BEGIN SELECT RAISE(ROLLBACK, 'private reason'); END;
INSERT INTO cab VALUES (1, 'a');
"""
SHARE = define_share("pool.cab", "id, plate:text", "SELECT * FROM cab")
NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)"


@pytest.fixture
def database_url(sqlite_url):
    return sqlite_url


def connect_directly(member):
    return closing(sqlite3.connect(get_sqlite_path(member.url), isolation_level=None))


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO cab (plate) VALUES (:plate)",
        'INSERT INTO main."CAB" VALUES (NULL, :plate) -- INTO cab',
        "INSERT INTO cab (plate, id) VALUES (:plate, :id) RETURNING id",
        "INSERT INTO cab AS c(plate)VALUES(:plate)ON CONFLICT (plate) DO NOTHING",
        "INSERT INTO cab (plate) SELECT :plate WHERE 1 ON CONFLICT DO NOTHING RETURNING id",
        "WITH s AS (SELECT NULL, :plate) INSERT INTO cab SELECT * FROM s",
        "INSERT INTO cab DEFAULT VALUES",
    ],
)
def test_hazard_21_undecided_inserts_get_distinct_keys(open_member, sql):
    member = open_member(SCHEMA, SHARE)
    first, second = (member.run_statements(Statement(sql, {"plate": plate, "id": None})) for plate in "bc")
    assert not have_conflict(first, second)
    member.apply_trial(second)
    member.apply_trial(first)
    for table in ("cab", "audit"):
        assert member.select_rows(f"SELECT id FROM {table} ORDER BY id") == [(1,), (2,), (3,)]


def test_hazard_21_recovered_keys_are_not_generated_again(open_member):
    member = open_member(SCHEMA)
    prepared = member.run_statements("INSERT INTO cab VALUES (7, 'b'), (NULL, 'c')")
    member.restart()
    member.database.reserve_keys(prepared.operations)
    assert member.commit_statements("INSERT INTO cab (plate) VALUES ('d') RETURNING id").results[0].rows == [
        (9,)
    ]


def test_hazard_22_raise_rollback_undoes_only_its_step(open_member):
    member = open_member(SCHEMA, SHARE)
    base = member.run_statements("INSERT INTO cab VALUES (2, 'b')")
    writes = [
        "INSERT INTO cab VALUES (3, 'c')",
        "UPDATE cab SET plate = 'bad'",
        "UPDATE cab SET plate = plate || id",
    ]
    trial = member.database.run_trial([build_step(sql) for sql in writes], base.operations)
    assert [step.refusal and step.refusal.detail for step in trial.steps] == [None, "private reason", None]
    assert member.select_rows("SELECT plate FROM cab") == [("a",)]
    member.apply_trial(base)
    member.apply_trial(trial)
    assert member.select_rows("SELECT plate FROM cab") == [("a1",), ("b2",), ("c3",)]
    assert member.select_rows("SELECT note FROM audit") == [("a",), ("b",), ("c",)]


def test_hazard_23_row_deleted_by_replace_is_captured(open_member):
    member = open_member(SCHEMA, SHARE)
    step = member.commit_statements("REPLACE INTO cab VALUES (2, 'a')")
    assert step.changes == {"pool": [("cab", (1,), (1, "a"), None), ("cab", (2,), None, (2, "a"))]}
    assert member.select_rows("SELECT * FROM cab") == [(2, "a")]


@pytest.mark.parametrize("columns", ["(k, v)", "(k TEXT PRIMARY KEY, v)", "(k, v, rowid)"])
def test_hazard_28_rows_without_a_key_are_captured(open_member, columns):
    member = open_member(f"CREATE TABLE t {columns}")
    member.commit_statements("INSERT INTO t (k, v) VALUES (NULL, 1), (NULL, 1), (NULL, 2)")
    member.commit_statements("UPDATE t SET v = 1.0 WHERE v = 1", "DELETE FROM t WHERE v = 2")
    assert member.select_rows("SELECT k, typeof(v) FROM t") == [(None, "real")] * 2
    member.commit_statements("DELETE FROM t")
    assert member.select_rows("SELECT * FROM t") == []


@pytest.mark.parametrize(("kind", "options"), [("VIRTUAL", ""), ("STORED", ""), ("STORED", "WITHOUT ROWID")])
def test_generated_columns_are_shared(open_member, kind, options):
    schema = f"CREATE TABLE t (v INTEGER, twice INTEGER AS (v * 2) {kind}, id INTEGER PRIMARY KEY) {options}"
    share = define_share(
        "g.t", "id, twice", "SELECT id, twice FROM t", on_insert="reject", on_update="reject"
    )
    member = open_member(schema, share)
    member.commit_statements("INSERT INTO t VALUES (5, 1), (6, 2)")
    step = member.commit_statements("UPDATE t SET v = v + 1", "DELETE FROM t WHERE id = 2")
    assert step.changes == {"g": [("t", (1,), (1, 10), (1, 12)), ("t", (2,), (2, 12), None)]}
    assert member.get_refusal("INSERT INTO t VALUES (0, 3), (0, 1)").code == "unique_violation"
    assert member.select_rows("SELECT * FROM t") == [(6, 12, 1)]


def test_replay_fires_no_trigger_and_evaluates_no_function_again(open_member):
    member = open_member(SCHEMA, SHARE)
    first = member.run_statements("INSERT INTO cab (plate) VALUES (hex(randomblob(8)))")
    second = member.database.run_trial([Step(replay=first.steps[0].client_operations)])
    assert (second.operations, second.steps[0].changes) == (first.operations, first.steps[0].changes)


def test_triggers_fire_in_the_same_order_as_without_the_peer(open_member):
    triggers = "".join(
        f"CREATE TRIGGER t{n} AFTER INSERT ON cab BEGIN INSERT INTO scratch VALUES ({n}); END;"
        for n in range(9)
    )
    member = open_member(f"{SCHEMA} {triggers} INSERT INTO cab VALUES (2, 'b')", SHARE)
    expected_rows = member.select_rows("SELECT note FROM scratch")
    member.commit_statements("DELETE FROM scratch", "INSERT INTO cab VALUES (3, 'c')")
    assert member.select_rows("SELECT note FROM scratch") == expected_rows


def test_deferred_violation_is_found_after_replay_of_a_cascade(open_member):
    member = open_member("""
        CREATE TABLE parent (id INTEGER PRIMARY KEY);
        CREATE TABLE part (parent_id INTEGER REFERENCES parent ON DELETE CASCADE);
        CREATE TABLE child (parent_id INTEGER REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO parent VALUES (1); INSERT INTO part VALUES (1); INSERT INTO child VALUES (1)""")
    operations = member.database.run_trial([build_step("DELETE FROM parent", is_partial=True)]).operations
    assert member.database.run_trial([Step(operations)]).steps[0].refusal.code == "foreign_key_violation"
    member.apply_trial(member.database.run_trial([build_step("DELETE FROM child", replay=operations)]))
    assert member.select_rows("SELECT * FROM parent") == []


def test_statement_that_inserts_a_child_before_its_parent_applies(open_member):
    member = open_member("CREATE TABLE node (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES node)")
    member.commit_statements("INSERT INTO node VALUES (1, 2), (2, NULL)")
    assert member.select_rows("SELECT * FROM node") == [(1, 2), (2, None)]


def open_node_member(open_member, reference=""):
    schema = f"CREATE TABLE node (id INTEGER PRIMARY KEY, next_id INTEGER REFERENCES node {reference})"
    return open_member(schema, define_share("g.node", "id, next_id", "SELECT * FROM node"))


def build_insertions(*rows):
    return "g", [("node", row[:1], None, row) for row in rows]


@pytest.mark.parametrize("table", ["node", "g_node"])
def test_statement_writes_rows_that_reference_each_other(open_member, table):
    member = open_node_member(open_member)
    member.commit_statements(f"INSERT INTO {table} VALUES (1, 2), (2, 1)")
    member.commit_statements(f"UPDATE {table} SET id = id + 10, next_id = next_id + 10")
    assert member.select_rows("SELECT * FROM node") == [(11, 12), (12, 11)]
    member.commit_statements(f"DELETE FROM {table}")
    assert member.select_rows("SELECT * FROM node") == []


@pytest.mark.parametrize(("reference", "is_deleted"), [("", True), ("ON DELETE RESTRICT", False)])
def test_putback_writes_rows_that_reference_each_other(open_member, reference, is_deleted):
    member = open_node_member(open_member, reference)
    rows = [(1, 2), (2, 3), (3, 1), (4, 1)]
    member.apply_trial(member.run_incoming(build_insertions(*rows)))
    assert member.select_rows("SELECT * FROM node") == rows
    deletions = [("node", row[:1], row, None) for row in rows]
    expected_code = "foreign_key_violation" if is_deleted else "constraint_violation"
    assert member.run_incoming(("g", deletions[:3])).steps[0].refusal.code == expected_code
    trial = member.run_incoming(("g", deletions))
    assert have_conflict(trial, member.run_statements("INSERT INTO node VALUES (5, 2)"))
    member.apply_trial(trial)
    assert member.select_rows("SELECT * FROM node") == ([] if is_deleted else rows)


def test_orphan_beside_a_reference_cycle_is_refused_and_later_steps_are_checked(open_member):
    member = open_node_member(open_member)
    trial = member.database.run_trial(
        [
            Step(incoming=[build_insertions((1, 2), (2, 1))]),
            Step(incoming=[build_insertions((3, 4), (4, 3), (5, 9))]),
            build_step("INSERT INTO node VALUES (6, 8)"),
            build_step("INSERT INTO g_node VALUES (6, 7), (7, 8)", is_partial=True),
        ]
    )
    assert [step.refusal and step.refusal.code for step in trial.steps] == [None] + [
        "foreign_key_violation"
    ] * 3
    assert have_conflict(trial, member.run_statements("INSERT INTO node VALUES (9, NULL)"))
    member.apply_trial(trial)
    assert member.select_rows("SELECT * FROM node") == [(1, 2), (2, 1)]


def test_hazard_30_direct_writes_are_refused_except_on_exempt_tables(open_member):
    member = open_member(SCHEMA, SHARE, exempt_tables=("scratch",))
    with connect_directly(member) as connection:
        for sql in ("INSERT INTO audit VALUES (2, 'x')", "UPDATE cab SET id = 5", "DELETE FROM cab"):
            with pytest.raises(sqlite3.IntegrityError, match="managed by the dejima peer fleet"):
                connection.execute(sql)
        connection.execute("INSERT INTO scratch VALUES ('direct')")
        assert connection.execute("SELECT * FROM cab").fetchall() == [(1, "a")]
    assert member.get_refusal("SELECT * FROM scratch").status == Status.INVALID
    assert member.select_rows("SELECT * FROM scratch") == [("direct",)]


def test_refused_direct_write_releases_the_write_lock(open_member):
    member = open_member(SCHEMA, SHARE)
    with connect_directly(member) as connection:
        connection.execute("BEGIN")
        with pytest.raises(sqlite3.IntegrityError):
            connection.execute("DELETE FROM cab")
        member.commit_statements("INSERT INTO cab VALUES (2, 'b')")
        assert connection.execute("SELECT id FROM cab ORDER BY id").fetchall() == [(1,), (2,)]


def test_table_that_a_trigger_writes_cannot_be_exempt(open_member):
    with pytest.raises(ConfigurationError, match="audit is exempt"):
        open_member(SCHEMA, exempt_tables=("audit",))


def test_schema_change_refuses_writes_until_a_restart(open_member):
    member = open_member(SCHEMA)
    with connect_directly(member) as connection:
        connection.execute("CREATE INDEX audit_note ON audit (note)")
        assert len(member.run_statements("INSERT INTO cab (id) VALUES (2)").operations) == 2
        connection.execute("ALTER TABLE cab ADD COLUMN seats INTEGER")
    assert member.get_refusal("DELETE FROM cab").code == "schema_changed"
    member.restart()
    assert member.commit_statements("UPDATE cab SET seats = 4").results[0].row_count == 1


def test_locked_database_is_unavailable(open_member):
    member = open_member(SCHEMA)
    # File locks do not separate two SQLite libraries in one process, so this connection uses the peer's.
    with closing(apsw.Connection(str(get_sqlite_path(member.url)))) as connection:
        connection.execute("BEGIN IMMEDIATE")
        assert member.get_refusal("DELETE FROM cab").status == Status.UNAVAILABLE
    assert member.get_refusal("DELETE FROM cab") is None


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM dejima_results",
        "SELECT count(*) FROM main.DEJIMA_COMMITS",
        "DELETE FROM dejima_commits",
        "SELECT count(*) FROM (SELECT 'k' AS key) JOIN dejima_results USING (key)",
        "SELECT 1 FROM (SELECT 1 AS position) NATURAL JOIN (main.'dejima_commits')",
        "SELECT 1 FROM (SELECT 'main' AS name), pragma_database_list() USING (name)",
        "SELECT total_changes()",
        "UPDATE sqlite_sequence SET seq = 0",
        "SELECT * FROM pragma_database_list",
        "SELECT dejima_internal_rowid('cab')",
        "PRAGMA foreign_keys = OFF",
        "ATTACH ':memory:' AS other",
        "VACUUM",
        "SELECT :missing",
        "SELECT ?",
        "SELECT CAST(x'ff' AS TEXT)",
        "INSERT INTO scratch VALUES (CAST(x'ff' AS TEXT))",
        "SELECT zeroblob(100000000)",
        f"{NUMBERS} SELECT zeroblob(1000000) FROM n",
    ],
)
def test_forbidden_or_malformed_sql_is_invalid(open_member, sql):
    member = open_member(SCHEMA)
    assert member.get_refusal(sql).status == Status.INVALID
    with pytest.raises(RefusalError) as raised:
        member.select_rows(sql)
    assert raised.value.refusal.status == Status.INVALID
    assert member.commit_statements("DELETE FROM cab").results[0].row_count == 1


@pytest.mark.parametrize("value", [2**64, [1], {"a": 1}, "\ud800"], ids=ascii)
def test_unbindable_parameter_is_invalid(open_member, value):
    statement = Statement("DELETE FROM cab WHERE id = :value OR plate = :value", {"value": value})
    assert open_member(SCHEMA).get_refusal(statement).status == Status.INVALID


def test_endless_writes_are_stopped_without_losing_the_batch(open_member, monkeypatch):
    member = open_member(SCHEMA, max_changed_rows=100)
    assert (
        member.get_refusal(f"{NUMBERS} INSERT INTO scratch SELECT i FROM n").code == "transaction_too_large"
    )
    monkeypatch.setattr(refusals, "STATEMENT_TIMEOUT_SECONDS", 0.01)
    endless = build_step(f"{NUMBERS} INSERT INTO scratch SELECT max(i) FROM n")
    trial = member.database.run_trial(
        [build_step("DELETE FROM cab"), endless, build_step("SELECT * FROM cab")]
    )
    assert [step.refusal and step.refusal.code for step in trial.steps] == [None, "statement_timeout", None]
    assert trial.steps[2].results[0].rows == []


def test_value_that_cannot_arrive_unchanged_is_rejected_with_its_column(open_member):
    share = define_share("g.t", "id, price:decimal", "SELECT * FROM t")
    member = open_member("CREATE TABLE t (id INTEGER PRIMARY KEY, price NUMERIC)", share)
    assert "column price" in member.get_refusal("INSERT INTO t VALUES (1, 'cheap')").message
    assert member.run_incoming(("g", [("t", (1,), None, (1, "0.1"))])).steps[0].refusal is None
    step = member.run_incoming(("g", [("t", (1,), None, (1, "0.12345678901234567890123"))])).steps[0]
    assert "column price" in step.refusal.message


def test_apply_of_a_missing_row_stores_nothing(open_member):
    member = open_member(SCHEMA)
    stale = member.run_statements("INSERT INTO scratch VALUES ('x')", "UPDATE cab SET plate = 'b'")
    member.commit_statements("DELETE FROM cab")
    with pytest.raises(StorageError):
        member.apply_trial(stale)
    assert member.select_rows("SELECT * FROM scratch") == []


def test_snapshot_takes_commits_and_restores_a_member(open_member, tmp_path):
    member = open_member(SCHEMA, SHARE)
    snapshot_path = tmp_path / "snapshot.db"
    copy_database(get_sqlite_path(member.url), snapshot_path)
    operations = member.run_statements("INSERT INTO cab VALUES (2, 'b')").operations
    with closing(open_snapshot(snapshot_path)) as snapshot:
        snapshot.apply_commits([Commit("t1", operations, [])], 1, 0.0)
    assert list(tmp_path.glob("snapshot*")) == [snapshot_path]
    with closing(Member(f"sqlite:///{snapshot_path}", SCHEMA, SHARE)) as restored:
        assert restored.select_rows("SELECT note FROM audit") == [("a",), ("b",)]


def test_failed_schema_leaves_the_database_empty(open_member):
    with pytest.raises(ConfigurationError, match=r"schema\.sql"):
        open_member("BEGIN; CREATE TABLE t (a); COMMIT; CREATE TABEL u (a)")
    member = open_member("PRAGMA journal_mode = DELETE; BEGIN; CREATE TABLE t (b); COMMIT")
    assert member.select_rows("SELECT b FROM t") == []


def test_reloaded_memory_database_repeats_its_trials():
    with closing(Member(MEMORY_URL, SCHEMA, SHARE)) as member:
        image = member.database.connection.serialize("main")
        first = member.commit_statements("INSERT INTO cab (plate) VALUES ('b')")
        assert member.select_rows("SELECT count(*) FROM pool_cab") == [(2,)]
        member.database.connection.deserialize("main", image)
        member.database.reload_state()
        assert member.commit_statements("INSERT INTO cab (plate) VALUES ('b')") == first


def test_first_use_of_a_shared_table_keeps_the_state_of_the_trial(open_member):
    member = open_member(SCHEMA, SHARE)
    statements = ("INSERT INTO cab VALUES (9, 'c')", "SELECT count(*), last_insert_rowid() FROM pool_cab")
    for _ in range(2):
        trial = member.database.run_trial(
            [build_step("INSERT INTO cab VALUES (7, 'b')"), build_step(*statements)]
        )
        assert (trial.steps[1].results[1].rows, len(trial.operations)) == ([(3, 9)], 4)
    assert member.select_rows("SELECT count(*) FROM pool_cab") == [(1,)]


def test_trial_that_loses_the_write_lock_during_an_undo_is_unavailable(open_member):
    member = open_member(SCHEMA)
    commands = []
    with closing(apsw.Connection(str(get_sqlite_path(member.url)))) as other:

        def take_lock_after_rollback(cursor, sql, parameters):
            if commands[-1:] == ["ROLLBACK"]:
                other.execute("BEGIN IMMEDIATE")
            commands.append(sql)
            return True

        member.database.connection.exec_trace = take_lock_after_rollback
        trial = member.database.run_trial(
            [build_step(f"INSERT INTO cab (id) VALUES ({key})") for key in (2, 1, 3)]
        )
        member.database.connection.exec_trace = None
    assert [step.refusal.status for step in trial.steps] == [Status.UNAVAILABLE] * 3
    assert member.select_rows("SELECT id FROM cab") == [(1,)]


def test_bulk_replay_continues_after_a_violation_and_detects_a_missing_row(open_member):
    member = open_member("CREATE TABLE node (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES node, v)")
    member.commit_statements(
        f"{NUMBERS} INSERT INTO node SELECT i, iif(i = 20, 30, NULL), 0 FROM n LIMIT 600"
    )
    member.commit_statements("UPDATE node SET v = id % 2")
    assert member.select_rows("SELECT count(*), sum(parent_id), sum(v) FROM node") == [(600, 30, 300)]
    stale = member.run_statements("UPDATE node SET v = 5")
    member.commit_statements("DELETE FROM node WHERE id > 550")
    with pytest.raises(StorageError):
        member.apply_trial(stale)
    assert member.select_rows("SELECT count(*), max(v) FROM node") == [(550, 1)]


def test_each_step_has_its_own_last_rowid_and_change_count(open_member):
    member, query = open_member(SCHEMA), "SELECT last_insert_rowid(), changes()"
    insert = "INSERT INTO cab VALUES (7, 'b'), (9, 'c')"
    steps = [build_step(insert, query, "DELETE FROM cab WHERE id = 7", query), build_step(query)]
    results = [result for step in member.database.run_trial(steps).steps for result in step.results]
    assert [result.rows for result in results] == [[], [(9, 2)], [], [(9, 1)], [(0, 0)]]
    assert results[1].columns == ["last_insert_rowid()", "changes()"]


def test_session_continues_its_open_transaction_until_other_work_needs_it(open_member):
    member, operations = open_member(SCHEMA), []

    def execute_in_session(sql):
        request = TrialRequest([build_step(sql, is_partial=True)], operations, connection_id=1)
        [result] = member.database.run_trials([request])[0].steps
        operations.extend(result.operations)
        return result

    initial_write_count = member.database.connection.total_changes()
    for _ in range(100):
        execute_in_session("INSERT INTO scratch VALUES ('x')")
        assert execute_in_session("INSERT INTO cab VALUES (1, 'b')").refusal.code == "unique_violation"
    del operations[90:]
    assert execute_in_session("SELECT count(*) FROM scratch").results[0].rows == [(90,)]
    assert member.database.connection.total_changes() - initial_write_count == 110
    assert execute_in_session("UPDATE cab SET plate = 'bad'").refusal.detail == "private reason"
    assert member.commit_statements("SELECT count(*) FROM scratch").results[0].rows == [(0,)]
    assert execute_in_session("SELECT count(*) FROM scratch").results[0].rows == [(90,)]
    member.database.apply_commits([Commit("other", [], [])], 2, 1000.0)
    assert member.select_rows("SELECT count(*) FROM scratch") == [(0,)]


FTS5_INSERT = "INSERT INTO words (rowid, plate) VALUES (new.id, new.plate);"
FTS5_DELETE = "INSERT INTO words (words, rowid, plate) VALUES ('delete', old.id, old.plate);"
ROWID_DELETE = "DELETE FROM words WHERE rowid = old.id;"


@pytest.mark.parametrize(
    ("module", "timing", "deletion"),
    [
        ("fts5(plate, content='cab', content_rowid='id')", "AFTER", FTS5_DELETE),
        ("fts5(plate)", "AFTER", ROWID_DELETE),
        ("fts4(plate, content='cab')", "BEFORE", ROWID_DELETE),
    ],
)
def test_triggers_maintain_a_full_text_index_also_in_a_snapshot(
    open_member, tmp_path, module, timing, deletion
):
    index = f"""CREATE VIRTUAL TABLE words USING {module}; DELETE FROM cab;
        CREATE TRIGGER t1 AFTER INSERT ON cab BEGIN {FTS5_INSERT} INSERT INTO scratch VALUES (1); END;
        CREATE TRIGGER t2 AFTER UPDATE ON cab BEGIN {FTS5_INSERT} END;
        CREATE TRIGGER t3 {timing} UPDATE ON cab BEGIN {deletion} END;
        CREATE TRIGGER t4 {timing} DELETE ON cab BEGIN {deletion} END;"""
    member = open_member(SCHEMA + index, SHARE)
    copy_database(get_sqlite_path(member.url), tmp_path / "snapshot.db")
    trial = member.run_steps(
        [
            build_step(f"{NUMBERS} INSERT INTO cab SELECT i, 'van ' || i FROM n LIMIT 20"),
            build_step("INSERT INTO cab VALUES (30, 'refused van'), (1, 'duplicate')"),
            Step(incoming=[("pool", [("cab", (2,), (2, "van 2"), (2, "bus"))])]),
            build_step("DELETE FROM pool_cab WHERE id > 3"),
        ]
    )
    member.apply_trial(trial)
    with closing(open_snapshot(tmp_path / "snapshot.db")) as snapshot:
        snapshot.apply_commits([Commit("t1", trial.operations, [])], 1, 0.0)
    for copy in (member, open_member("", url=f"sqlite:///{tmp_path}/snapshot.db")):
        assert copy.select_rows("SELECT rowid FROM words WHERE plate MATCH 'van'") == [(1,), (3,)]
        assert copy.select_rows("SELECT rowid FROM words WHERE plate MATCH 'bus'") == [(2,)]
        assert copy.select_rows("SELECT count(*) FROM scratch") == [(20,)]
    assert member.get_refusal("DELETE FROM words").status == Status.INVALID
    assert not have_conflict(*(member.run_statements(f"DELETE FROM cab WHERE id = {key}") for key in (1, 2)))


def test_migration_drops_a_trigger_and_its_column(open_member):
    member = open_member(SCHEMA)
    script = "DROP TRIGGER log_cab; DROP TABLE audit; ALTER TABLE cab RENAME plate TO label"
    member.database.apply_migration(Commit("t1", [], [], migration=script), 1, 0.0)
    member.restart()
    assert member.select_rows("SELECT label FROM cab") == [("a",)]


def test_existing_text_in_another_encoding_is_named(open_member):
    with pytest.raises(ConfigurationError, match=r"table scratch .* UTF-8, in columns=\['note'\]"):
        open_member(SCHEMA + "INSERT INTO scratch VALUES (CAST(x'636166e9' AS TEXT))")


@pytest.mark.parametrize("is_dump", [False, True], ids=["schema", "dump"])
def test_output_of_the_shell_is_a_valid_schema(open_member, is_dump):
    with closing(sqlite3.connect(":memory:")) as source:
        source.executescript(SCHEMA + "ANALYZE")
        definitions = [
            f"{sql};" for (sql,) in source.execute("SELECT sql FROM sqlite_schema WHERE sql NOT NULL")
        ]
        member = open_member("\n".join(source.iterdump() if is_dump else definitions))
    member.commit_statements("INSERT INTO cab (plate) VALUES ('b')")
    assert member.select_rows("SELECT id FROM audit WHERE note = 'b'") == [(2 if is_dump else 1,)]
