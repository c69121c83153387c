"""What a peer requires of an existing database, and how it reacts to other connections."""

import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from urllib.parse import urlsplit
from uuid import uuid4

import pytest

from dejima.backends.connect import select_system
from dejima.backends.mysql.copies import copy_database
from dejima.backends.mysql.database import PRIVILEGES
from dejima.backends.mysql.installation import run_script
from dejima.config.model import PeerConfig
from dejima.engine import refusals
from dejima.errors import ConfigurationError, DatabaseUnavailableError
from dejima.model.transactions import RefusalError, Statement
from dejima.tools import mysql
from tests.support.clusters import wait_until
from tests.support.members import AuditedMember, build_step, define_share

SCHEMA = """CREATE TABLE item (id INT PRIMARY KEY, value INT); INSERT INTO item VALUES (1, 0);
CREATE TABLE other (id INT PRIMARY KEY);"""
SHARE = define_share("g.t", "id, value", "SELECT * FROM item")
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
TRIGGER = "CREATE TRIGGER act AFTER UPDATE ON item FOR EACH ROW "
MARIADB_CASES = [
    ("CREATE SEQUENCE number; ALTER TABLE item ALTER value SET DEFAULT NEXT VALUE FOR number", "a sequence"),
    (f"CREATE SEQUENCE number; {TRIGGER} DO NEXT VALUE FOR number", "NEXTVAL"),
    (f"CREATE SEQUENCE number; {TRIGGER} DO nextval(number)", "NEXTVAL"),
    ("ALTER TABLE item DROP PRIMARY KEY, ADD at DATETIME ON UPDATE now()", "no primary key"),
    (
        "DELETE FROM item; ALTER TABLE item ADD first_day DATE, ADD last_day DATE, "
        "ADD PERIOD FOR days (first_day, last_day), ADD UNIQUE (value, days WITHOUT OVERLAPS)",
        "WITHOUT OVERLAPS",
    ),
]


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        ("ALTER TABLE item ENGINE = MyISAM", "engine MyISAM"),
        ("ALTER TABLE item PARTITION BY HASH (id)", "partitioned"),
        ("ALTER TABLE item ADD name VARCHAR(9), ADD UNIQUE (name(3))", "on a prefix"),
        ("ALTER TABLE item ADD name TEXT CHARACTER SET sjis", "convert it to utf8mb4"),
        ("ALTER TABLE item ADD hidden INT INVISIBLE", "unsupported column hidden"),
        ("ALTER TABLE other ADD FOREIGN KEY (id) REFERENCES item (id)", "foreign key of other"),
        (f"{TRIGGER} INSERT INTO other VALUES (NEW.id)", "unmanaged table other"),
        (f"CREATE PROCEDURE run() UPDATE IGNORE item SET id = 1; {TRIGGER} CALL run()", "uses IGNORE"),
        (f"{TRIGGER} SET @@session.foreign_key_checks = 0", "FOREIGN_KEY_CHECKS"),
        (f"{TRIGGER} SET time_zone = '+01:00'", "TIME_ZONE"),
        (f"{TRIGGER} BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; END", "HANDLER"),
        (f"{TRIGGER} INSERT INTO archive.item VALUES (NEW.id)", "database archive"),
        (f"{TRIGGER} SET @origin = dejima_origin()", "dejima_origin"),
        *(MARIADB_CASES if mysql.is_mariadb() else []),
    ],
)
def test_unsupported_table_is_refused_before_any_change(open_member, mysql_url, script, cause):
    run_script(mysql_url, SCHEMA + script)
    tables = mysql.run_sql(mysql_url, "SHOW TABLES")
    config = PeerConfig("fleet", "peer.toml", (), None, database=mysql_url, exempt_tables=("other",))
    assert cause in select_system(mysql_url).check_prerequisites(config)[0][0]
    with pytest.raises(ConfigurationError, match=cause):
        open_member(None, exempt_tables=("other",))
    assert mysql.run_sql(mysql_url, "SHOW TABLES") == tables


def test_failed_schema_script_leaves_the_database_empty(open_member):
    with pytest.raises(ConfigurationError, match="SQL syntax"):
        open_member(f"{SCHEMA} CREATE VIEW v AS SELECT 1; CREATE FUNCTION f() RETURNS INT RETURN 1; SELEC")
    open_member(f"{SCHEMA} CREATE FUNCTION f() RETURNS INT RETURN 1").commit_statements(INCREMENT)


def test_printed_script_and_documented_privileges_suffice(mysql_directory, mysql_url):
    run_script(
        mysql_url,
        rf"""{SCHEMA} CREATE TABLE log (entry TEXT);
        {TRIGGER} INSERT INTO log VALUES ("second\\");
        CREATE TRIGGER early AFTER UPDATE ON item FOR EACH ROW PRECEDES act
        INSERT INTO log VALUES ('it\'s')""",
    )
    name = mysql_url.rpartition("/")[2]
    user = name[-30:]
    account = f"'{user}'@'127.0.0.1'"
    mysql.run_sql(
        mysql.get_database_url(mysql_directory, name),
        f"CREATE USER {account} IDENTIFIED BY 'p@ss'; GRANT {PRIVILEGES} ON {name}.* TO {account}",
    )
    url = mysql.get_database_url(mysql_directory, name, user, "p%40ss")
    with pytest.raises(ConfigurationError, match="early, act would fire again") as raised:
        AuditedMember(url, None, SHARE)
    run_script(mysql_url, raised.value.fix.partition("\n")[2])
    with closing(AuditedMember(url, None, SHARE)) as member:
        member.commit_statements(INCREMENT)
        assert member.select_rows("SELECT * FROM log") == [("it's",), ("second\\",)]
    select_system(url).uninstall_objects(mysql_url, "fleet")
    assert select_system(url).is_uninstalled(url)
    sql = f"SET foreign_key_checks = 0; {INCREMENT}; SELECT count(*) FROM log"
    assert mysql.run_sql(url, sql) == [(4,)]


def test_binary_default_need_not_be_utf8(open_member, mysql_directory, mysql_url):
    member = open_member(f"{SCHEMA} ALTER TABLE other ADD mask VARBINARY(2) DEFAULT x'ff5c'", SHARE)
    insertion = "INSERT INTO other (id) VALUES (1)"
    assert member.commit_statements(insertion).operations == [("other", None, (1, b"\xff\\"))]
    copy_url = mysql.create_member_database(mysql_directory, uuid4().hex)
    copy_database(mysql_url, copy_url, copies_rows=False)
    assert mysql.run_sql(copy_url, f"{insertion}; SELECT mask FROM other") == [(b"\xff\\",)]


def test_second_peer_is_refused(open_member):
    open_member(SCHEMA)
    with pytest.raises(DatabaseUnavailableError, match="another peer"):
        open_member(SCHEMA)


def get_problem(member):
    member.database.check_server()
    return member.database.get_problem()


def test_direct_ddl_stops_writes_until_a_restart(open_member, connect_directly):
    member, connection = open_member(SCHEMA, SHARE), connect_directly()
    connection.execute("CREATE INDEX by_value ON item (value); ALTER TABLE other ADD note TEXT")
    assert "changed table other" in wait_until(lambda: get_problem(member))
    assert member.get_refusal(INCREMENT).code == "schema_changed"
    member.restart()
    assert member.commit_statements("INSERT INTO other VALUES (1, 'a')").operations == [
        ("other", None, (1, "a"))
    ]


def test_truncation_changes_the_outside_version_although_the_peer_refills_the_table(
    open_member, connect_directly
):
    member, connection = open_member(SCHEMA, SHARE), connect_directly()

    def get_checked_version():
        member.database.check_server()
        member.database.backend.monitor._check.result()
        return member.database.get_outside_version()

    version = get_checked_version()
    connection.execute("SET lock_wait_timeout = 5; CREATE INDEX by_value ON item (value)")
    member.commit_statements("DELETE FROM item", "INSERT INTO item VALUES (2, 0)")
    assert get_checked_version() == version
    connection.execute("SET foreign_key_checks = 0; TRUNCATE item")
    member.commit_statements("INSERT INTO item VALUES (3, 0)")
    assert version != (version := get_checked_version())
    assert get_checked_version() == version


def test_write_without_its_capture_trigger_is_refused_at_once(open_member, connect_directly):
    member, connection = open_member(SCHEMA + f"{TRIGGER} INSERT INTO other VALUES (1)"), connect_directly()
    for name, event, table, _, timing, *_ in connection.fetch_rows("SHOW TRIGGERS"):
        if (event, table, timing) == ("UPDATE", "item", "AFTER") and name != "act":
            connection.execute(f"DROP TRIGGER {name}")
    assert member.get_refusal(INCREMENT).code == "schema_changed"
    member.restart()
    assert len(member.commit_statements(INCREMENT).operations) == 2


def test_direct_lock_refuses_a_trial_and_delays_an_apply(open_member, connect_directly):
    member, connection = open_member(SCHEMA, SHARE), connect_directly()
    trial = member.run_statements(INCREMENT)
    connection.execute("BEGIN; SELECT * FROM item FOR UPDATE")
    assert member.get_refusal(INCREMENT).code == "database_busy"
    with ThreadPoolExecutor() as pool:
        apply = pool.submit(member.apply_trial, trial)
        assert "holds a lock" in wait_until(member.database.get_problem)
        connection.execute("ROLLBACK")
        apply.result()
    assert (member.select_rows("SELECT value FROM item"), get_problem(member)) == ([(1,)], "")


@pytest.mark.parametrize("is_committed", [False, True])
def test_apply_whose_connection_is_lost_takes_effect_once(open_member, is_committed):
    member = open_member(SCHEMA)
    trial, database = member.run_statements("INSERT INTO other VALUES (1)"), member.database
    database.check_server()
    connection = database.store.connection

    def execute(sql, execute=connection.execute):
        if sql == "COMMIT":
            execute("COMMIT" if is_committed else "DO 0")
            connection.close()
        return execute(sql)

    connection.execute = execute
    member.apply_trial(trial)
    assert (member.select_rows("SELECT * FROM other"), database.get_applied_position()) == ([(1,)], 1)


def test_server_that_has_lost_commits_is_neither_written_nor_read(open_member, connect_directly):
    member = open_member(SCHEMA)
    member.commit_statements(INCREMENT)
    member.database.store.connection.close()
    connect_directly().execute("DELETE FROM dejima_commits")
    with pytest.raises(DatabaseUnavailableError, match="another history"):
        member.run_statements(INCREMENT)
    with closing(member.database.open_reader()) as reader, pytest.raises(RefusalError):
        reader.execute_query(Statement("SELECT * FROM item"), 60)


def test_slow_statement_is_stopped_and_the_connections_stay_usable(open_member, monkeypatch):
    member = open_member(SCHEMA, SHARE)
    with pytest.raises(RefusalError, match=re.escape("timeout_seconds=0.05")):
        member.reader.execute_query(Statement("SELECT sleep(100)"), 0.05)
    with monkeypatch.context() as patch:
        patch.setattr(refusals, "STATEMENT_TIMEOUT_SECONDS", 0.5)
        [step] = member.database.run_trial([build_step("UPDATE item SET value = 5 + sleep(100)")]).steps
    assert step.refusal.code == "statement_timeout"
    member.commit_statements(INCREMENT)
    assert member.select_rows("SELECT value FROM item") == [(1,)]


@pytest.mark.parametrize(
    ("columns", "view", "cause"),
    [
        ("id, value:float", "SELECT id, ratio AS value FROM item", "FLOAT"),
        ("id:text, value", "SELECT name AS id, count(*) AS value FROM item GROUP BY name", "collation"),
        ("id, value:text", "SELECT id, name AS value FROM item UNION ALL SELECT id, id FROM other", "CAST"),
        ("id:decimal, value", "SELECT id, value FROM item", "key column id"),
    ],
)
def test_view_with_inexact_values_is_refused(open_member, columns, view, cause):
    schema = SCHEMA + "ALTER TABLE item ADD ratio FLOAT, ADD name VARCHAR(9) COLLATE utf8mb4_general_ci"
    with pytest.raises(ConfigurationError, match=cause):
        open_member(schema, define_share("g.t", columns, view))


def test_server_with_tls_and_a_binary_log_needs_no_superuser(tmp_path):
    key, certificate, directory = tmp_path / "key.pem", tmp_path / "certificate.pem", tmp_path / "server"
    options = [
        "-x509",
        "-nodes",
        "-newkey",
        "rsa:2048",
        "-subj",
        "/CN=server",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
    ]
    subprocess.run(["openssl", "req", *options, "-keyout", key, "-out", certificate], check=True)
    settings = {"ssl_key": key, "ssl_cert": certificate, "log_bin": "binlog", "binlog_format": "MIXED"}
    with ExitStack() as cleanup:
        cleanup.callback(mysql.stop_server, directory, signal.SIGKILL)
        mysql.ensure_server(directory, {**mysql.SCRATCH_SETTINGS, **settings})
        url, admin_url = mysql.create_member_database(directory, "a"), mysql.get_database_url(directory, "")
        mysql.run_sql(admin_url, f"ALTER USER {urlsplit(url).username}@'127.0.0.1' REQUIRE SSL")
        for suffix, cause in (("", "Access denied"), ("?ssl-mode=VERIFY_IDENTITY", "certificate verify")):
            with pytest.raises(DatabaseUnavailableError, match=cause):
                AuditedMember(url + suffix, SCHEMA, SHARE)
        url += f"?ssl-ca={certificate}"
        with pytest.raises(ConfigurationError, match="SUPER"):
            AuditedMember(url, SCHEMA, SHARE)

        mysql.run_sql(admin_url, "SET GLOBAL log_bin_trust_function_creators = 1")
        schema = f"{SCHEMA} CREATE TABLE note (id INT PRIMARY KEY, body LONGTEXT)"
        member = cleanup.enter_context(closing(AuditedMember(url, schema, SHARE)))
        member.commit_statements(INCREMENT, "INSERT INTO note VALUES (1, repeat('x', 3000000))")
        assert member.select_rows("SELECT value, body FROM item, note") == [(1, "x" * 3_000_000)]
        # A replica would run the guards for a write that is logged as a statement.
        events = mysql.run_sql(admin_url, "SHOW BINLOG EVENTS IN 'binlog.000001'")
        assert not [row for row in events if row[2] == "Query" and 'UPDATE "item"' in row[5]]
        assert any(row[2].startswith("Update_rows") for row in events)
