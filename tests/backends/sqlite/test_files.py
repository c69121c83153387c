"""A SQLite member's file under other connections, maintenance and disk faults."""

import errno
import os
import subprocess
import sys
from contextlib import closing

import apsw
import pytest

from dejima.backends.connect import get_sqlite_path, open_database
from dejima.backends.sqlite import checkpoints
from dejima.backends.sqlite.damage import CorruptDatabaseError, check_marked_database, mark_corrupt
from dejima.backends.sqlite.snapshots import copy_database
from dejima.engine import waiting
from dejima.engine.interface import Commit
from dejima.errors import StorageError
from dejima.model.transactions import RefusalError, Statement
from tests.support.clusters import wait_until
from tests.support.members import build_step, define_share

SCHEMA = "CREATE TABLE item (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO item VALUES (1, '1');"
SHARE = define_share("g.item", "id, note:text", "SELECT id, note FROM item")
JSON_INDEX = "CREATE INDEX item_kind ON item (json_extract(note, '$.kind'))"
NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)"
INSERT = "INSERT INTO item (note) VALUES ('x')"


@pytest.fixture
def database_url(sqlite_url):
    return sqlite_url


@pytest.fixture
def path(sqlite_url):
    return get_sqlite_path(sqlite_url)


@pytest.fixture
def direct(path):
    with closing(apsw.Connection(str(path))) as connection:
        yield connection


@pytest.fixture
def frequent_checkpoints(monkeypatch):
    monkeypatch.setattr(checkpoints, "MIN_PAGE_COUNT", 50)
    monkeypatch.setattr(checkpoints, "MIN_INTERVAL_SECONDS", 0)


def update_note(member, note):
    return member.run_incoming(("g", [("item", (1,), (1, "1"), (1, note))]))


def count_restarts(path):
    with open(f"{path}-wal", "rb") as log:
        return int.from_bytes(log.read(16)[12:])


def is_foreign_checkpoint_busy(path):
    script = "import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute('PRAGMA wal_checkpoint'))"
    return subprocess.check_output([sys.executable, "-c", script, path]).startswith(b"(1,")


@pytest.mark.usefixtures("frequent_checkpoints")
def test_only_the_peer_runs_checkpoints_and_they_restart_the_log(open_member, path):
    member = open_member(SCHEMA)
    assert is_foreign_checkpoint_busy(path)
    wait_until(lambda: all(member.commit_statements(INSERT) for _ in range(5)) and count_restarts(path) >= 3)
    assert is_foreign_checkpoint_busy(path)
    member.restart()
    assert member.select_rows("SELECT count(*) - 1 FROM item") == [(member.database.get_applied_position(),)]


@pytest.mark.usefixtures("frequent_checkpoints")
def test_idle_peer_checkpoints_writes_of_exempt_tables(open_member, direct):
    member = open_member(SCHEMA + "CREATE TABLE memo (body)", exempt_tables=("memo",))
    direct.execute("INSERT INTO memo VALUES (zeroblob(1000000))")

    def is_copied():
        member.database.check_server()
        page_count, copied_count = direct.wal_checkpoint("main", apsw.SQLITE_CHECKPOINT_NOOP)
        return page_count == copied_count

    wait_until(is_copied)


@pytest.mark.usefixtures("frequent_checkpoints")
def test_pages_of_a_failed_checkpoint_sync_are_copied_again(open_member, direct, monkeypatch):
    class FailingFile(apsw.VFSFile):
        def xSync(self, flags):
            self.xWrite(synced_contents.ljust(self.xFileSize(), b"\0"), 0)
            raise apsw.IOError("lost write")

    member = open_member(SCHEMA)
    synced_contents = subprocess.check_output(["cat", direct.filename])
    assert direct.execute("SELECT count(*) FROM item").get == 1  # This connection keeps the WAL index alive.
    monkeypatch.setattr(apsw, "VFSFile", FailingFile)
    with pytest.raises(StorageError, match="lost write"):
        wait_until(lambda: not member.commit_statements(INSERT))
    commit_count = member.database.get_applied_position()
    member.restart()
    assert member.select_rows("SELECT count(*) - 1 FROM item") == [(commit_count,)]
    assert direct.pragma("integrity_check") == "ok"


def test_sync_covers_the_write_ahead_log_and_a_failure_is_not_forgotten(open_member, path, monkeypatch):
    member = open_member(SCHEMA)
    synced_inodes, errors = [], iter([None, OSError(errno.EIO, "lost write"), None])

    def record_sync(descriptor):
        synced_inodes.append(os.fstat(descriptor).st_ino)
        if error := next(errors):
            raise error

    monkeypatch.setattr(os, "fdatasync", record_sync)
    with closing(open_database(member.alliance, member.config, member.url, durable=True)) as database:
        database.apply_commits([Commit("transaction-1", [], [])], 1, 1000.0)
        database.sync_commits()
        assert synced_inodes == [os.stat(f"{path}-wal").st_ino]
        for _ in range(2):
            with pytest.raises(StorageError, match="lost write"):
                database.sync_commits()


def test_corruption_that_a_reader_meets_stops_the_peer_and_reaches_no_copy(open_member, path, tmp_path):
    member = open_member(f"{SCHEMA} {NUMBERS} INSERT INTO item SELECT i, 'note ' || i FROM n")
    mark_corrupt(str(path), "a false alarm")
    member.database.check_server()
    member.close()
    contents = bytearray(path.read_bytes())
    contents[contents.index(b"note 500") // 1024 * 1024] = 0
    path.write_bytes(contents)
    member.open()
    with pytest.raises(RefusalError, match="unreadable"):
        member.select_rows("SELECT * FROM item")
    with pytest.raises(CorruptDatabaseError):
        member.database.check_server()
    with pytest.raises(CorruptDatabaseError):
        copy_database(path, tmp_path / "copy.db")
    with pytest.raises(CorruptDatabaseError):
        member.restart()


def test_marked_database_with_a_stale_index_is_corrupt(direct):
    direct.execute("""CREATE TABLE shifts (a, b); CREATE INDEX shifts_a ON shifts (a);
        INSERT INTO shifts VALUES (1, 2); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, '(a)', '(b)')""")
    mark_corrupt(direct.filename, "a lost page")
    with pytest.raises(CorruptDatabaseError, match="shifts_a"):
        check_marked_database(direct.filename)


def test_direct_blob_write_is_refused(open_member, direct):
    open_member(SCHEMA)
    with pytest.raises(apsw.SQLError, match="for writing"):
        direct.blob_open("main", "item", "note", 1, True)
    assert direct.blob_open("main", "item", "note", 1, False).read() == b"1"


def test_vacuum_keeps_hidden_rowids(open_member, direct):
    member = open_member("CREATE TABLE t (v); INSERT INTO t (rowid, v) VALUES (5, 'a'), (9, 'b')")
    direct.execute("VACUUM")
    member.commit_statements("DELETE FROM t WHERE v = 'a'")
    assert member.select_rows("SELECT rowid, v FROM t") == [(9, "b")]


@pytest.mark.parametrize("columns", ["(k, v COLLATE NOCASE)", "(k TEXT PRIMARY KEY, v COLLATE NOCASE)"])
@pytest.mark.parametrize("offset", [-1, 1])
def test_operations_apply_to_a_copy_with_other_hidden_rowids(open_member, direct, columns, offset):
    rows = "(NULL, 'a'), (NULL, 'A'), (NULL, 'a'), (NULL, 1), (NULL, 1.0), (NULL, 1), ('k', 2)"
    member = open_member(f"CREATE TABLE t {columns}; INSERT INTO t VALUES {rows}")
    trial = member.run_statements(
        "DELETE FROM t WHERE v = 'A' COLLATE BINARY OR typeof(v) = 'real'",
        "INSERT INTO t VALUES ('m', 3), ('n', 4)",
        "UPDATE t SET v = v + 10 WHERE k NOT NULL",
    )
    direct.config(apsw.SQLITE_DBCONFIG_ENABLE_TRIGGER, 0)
    direct.execute(f"UPDATE t SET rowid = rowid + 100; UPDATE t SET rowid = rowid - 100 + {offset}")
    member.apply_trial(trial)
    values = [value for (value,) in member.select_rows("SELECT quote(v) FROM t ORDER BY v")]
    assert values == ["1", "1", "12", "13", "14", "'a'", "'a'"]


@pytest.mark.parametrize("sql", [JSON_INDEX, "CREATE INDEX item_kind ON item (id) WHERE note ->> 'kind'"])
def test_trial_evaluates_an_index_that_was_created_meanwhile(open_member, direct, sql):
    member = open_member(SCHEMA, SHARE)
    direct.execute(sql)
    assert update_note(member, "not JSON").steps[0].refusal.detail == "malformed JSON"
    member.apply_trial(update_note(member, "{}"))
    assert member.select_rows("SELECT note FROM item") == [("{}",)]


@pytest.mark.parametrize(
    ("cause_sql", "remedy_sql", "expected_problem"),
    [
        (JSON_INDEX, "DROP INDEX item_kind", "malformed JSON"),
        ("BEGIN IMMEDIATE", "ROLLBACK", "write lock"),
        ("ALTER TABLE item RENAME note TO body", "ALTER TABLE item RENAME body TO note", "column: note"),
    ],
)
def test_blocked_apply_names_its_cause_and_is_repeated(
    open_member, direct, monkeypatch, cause_sql, remedy_sql, expected_problem
):
    member, problems = open_member(SCHEMA, SHARE), []

    def remove_cause(seconds):
        if problem := member.database.get_problem():
            problems.append(problem)
            direct.execute(remedy_sql)

    trial = update_note(member, "not JSON")
    direct.execute(cause_sql)
    monkeypatch.setattr(waiting, "sleep", remove_cause)
    member.apply_trial(trial)
    assert expected_problem in problems[0]
    assert member.commit_statements("SELECT note FROM item").results[0].rows == [("not JSON",)]
    assert member.database.get_problem() == ""


@pytest.mark.parametrize("sql", ["ALTER TABLE item ADD seats", "DROP TRIGGER dejima_guard_update_item"])
def test_idle_peer_reports_a_schema_change(open_member, direct, sql):
    member = open_member(SCHEMA)
    direct.execute(sql)
    member.database.check_server()
    assert "item: restart the peer" in member.database.get_problem()
    refusal = member.get_refusal(INSERT)
    assert refusal.code == "schema_changed" and "item" not in refusal.message


def test_apply_does_not_evaluate_a_random_check_again(open_member):
    member = open_member("CREATE TABLE t (v CHECK (random() % 2))")
    trials = [member.database.run_trial([build_step("INSERT INTO t VALUES (1)")]) for _ in range(60)]
    for trial in trials:
        member.apply_trial(trial)
    assert member.select_rows("SELECT sum(v) FROM t") == [(sum(len(trial.operations) for trial in trials),)]


def test_exhausted_autoincrement_key_is_a_refusal(open_member):
    member = open_member("CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT)")
    member.commit_statements(f"INSERT INTO t VALUES ({2**63 - 1})")
    assert member.get_refusal("INSERT INTO t DEFAULT VALUES").code == "storage_failure"


def test_long_statement_yields_or_runs_on_a_thread(open_member, monkeypatch):
    member, waits = open_member(f"{SCHEMA} {NUMBERS} INSERT INTO item SELECT i, i FROM n"), set()
    monkeypatch.setattr(waiting, "yield_if_due", lambda: waits.add("yield"))
    monkeypatch.setattr(waiting, "run_in_thread", lambda call: waits.add("thread") or call())
    member.run_statements("SELECT sum(id + note) FROM item")
    assert waits == {"yield"}
    query = Statement("SELECT instr(note, 'b') FROM item WHERE id = 1")
    member.run_statements(query)
    assert waits == {"yield", "thread"}
    with pytest.raises(RefusalError, match="timeout"):
        member.reader.execute_query(query, timeout_seconds=0.001)


def test_closing_does_not_enter_a_suspended_statement(open_member, monkeypatch):
    member = open_member(f"{SCHEMA} {NUMBERS} INSERT INTO item SELECT i, i FROM n")
    monkeypatch.setattr(waiting, "yield_if_due", member.database.close)
    [result] = member.database.run_trial([build_step(INSERT, "SELECT count(note) FROM item")]).steps
    assert result.results[1].rows == [(1001,)]
