"""The tools that bring a member with its own schema and rows into a group."""

import json
from pathlib import Path
from uuid import uuid4

import psycopg
import pytest

from dejima.tools.check import check_alliance
from dejima.tools.cluster import start_nodes, stop_cluster
from dejima.tools.postgresql import get_database_url
from tests.operations.test_reconfigure import wait_until_serving
from tests.support.alliances import create_item_alliance, create_note_alliance
from tests.support.clusters import RunningCluster, run_command, wait_until
from tests.support.deployments import allocate_address
from tests.support.manual import run_page
from tests.support.storage import PostgresqlPart

PRIVATE_SCHEMA = """
CREATE TABLE trip (id INTEGER PRIMARY KEY, item_id INTEGER REFERENCES item ON DELETE CASCADE);
CREATE TABLE payslip (trip_id INTEGER REFERENCES trip ON DELETE CASCADE);
CREATE TABLE rating (item_id INTEGER REFERENCES item);
CREATE TABLE tip (trip_id INTEGER);
"""
TRIGGERS = {
    "sqlite": "CREATE TRIGGER purge AFTER DELETE ON trip BEGIN DELETE FROM tip WHERE trip_id = old.id; END;",
    "postgresql": """CREATE FUNCTION purge() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN DELETE FROM public.tip WHERE trip_id = old.id; RETURN NULL; END';
        CREATE TRIGGER purge AFTER DELETE ON trip FOR EACH ROW EXECUTE FUNCTION purge();""",
}


@pytest.fixture(params=TRIGGERS)
def alliance(request):
    alliance = create_item_alliance("ab", row_count=3)
    alliance.schemas["a"] += PRIVATE_SCHEMA + TRIGGERS[request.param]
    alliance.peers["a"] |= {"database": "postgresql"} if request.param == "postgresql" else {}
    return alliance


def test_manual_leads_from_differing_databases_to_an_alliance_and_out_again(postgresql_url, tmp_path):
    run_page("existing-data.md", tmp_path / "city", FLEET_URL=postgresql_url)
    assert "dejima_" not in PostgresqlPart(postgresql_url).save_copy(tmp_path / "dump").read_text()
    files = [path for path in tmp_path.glob("city/.run/*/fleet*/**/*") if path.is_file()]
    assert files and not [path for path in files if b"Dalia" in path.read_bytes()]


def test_uninstall_applies_the_log_and_erases_it_at_a_mirror_process(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", mirror=allocate_address()))
    run_command("peer", "backup", cluster.directory, "a", tmp_path)
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'only in the log')")
    for name in ("a", "a.mirror"):
        cluster.stop_node(name)
    run_command("peer", "restore", cluster.directory, "a", tmp_path)
    assert "mirror" in run_command("peer", "uninstall", cluster.directory, "a").stderr
    cluster.start_node("a.mirror")
    assert "are erased" in run_command("peer", "uninstall", cluster.directory, "a").stdout

    files = filter(Path.is_file, cluster.directory.rglob("*"))
    assert [path.name for path in files if b"only in the log" in path.read_bytes()] == ["database.db"]
    assert cluster.query_database("a", "DELETE FROM note RETURNING id") == [(1,)]
    assert cluster.query_database("a", "SELECT name FROM sqlite_schema ORDER BY 1") == [("item",), ("note",)]


def test_check_names_the_private_tables_of_an_incoming_deletion(alliance, tmp_path):
    alliance.schemas["b"] += PRIVATE_SCHEMA
    alliance.get_share("b", "ab")["on_delete"] = "reject"
    warnings = check_alliance(alliance.write_directory(tmp_path)).warnings
    [(text, subjects)] = (item for item in warnings.items() if "member's DELETE" in item[0])
    assert ("rows of payslip, tip, trip," in text, subjects) == (True, ["a ab.item"])


def test_dry_run_lists_affected_and_refused_rows(alliance, tmp_path):
    alliance.schemas["a"] += """INSERT INTO trip VALUES (10, 1), (20, 2); INSERT INTO rating VALUES (3);
        INSERT INTO tip VALUES (20); INSERT INTO payslip VALUES (20);"""
    alliance.schemas["b"] += "DELETE FROM item; INSERT INTO item VALUES (1, 7), (4, 0), (5, -1);"
    alliance.get_share("a", "ab")["reject"] = [{"when": "new.value < 0", "message": "negative value"}]
    report = tmp_path / "report.json"
    run_command("diff", alliance.write_directory(tmp_path), "a", "--replace-rows", "--json", report)
    results = {
        item["key"]["id"]: item.get("refusal")
        or {(each["action"], each["table"]) for each in item["effects"]}
        for item in json.loads(report.read_text())
    }
    assert results == {
        1: {("update", "item"), ("keep", "trip")},
        2: {("delete", table) for table in ("item", "trip", "tip", "payslip")},
        3: "a foreign key constraint is violated",
        4: {("insert", "item")},
        5: "negative value",
    }


def test_check_prints_the_grants_with_which_the_peer_works(
    postgresql_directory, postgresql_url, tmp_path, start_alliance
):
    alliance, role = create_item_alliance("ab", row_count=0), f"peer_{uuid4().hex}"
    url = get_database_url(postgresql_directory, postgresql_url.rpartition("/")[2], role, "secret")
    alliance.peers["a"].update(database=url, exempt_tables=["cache"])
    alliance.schemas["a"] = ""
    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        connection.execute(f"""CREATE USER {role} PASSWORD 'secret'; CREATE SCHEMA pay;
            CREATE TABLE item (id serial PRIMARY KEY, value bigint); CREATE TABLE cache (id int);
            CREATE TABLE pay."Slip" (id int GENERATED ALWAYS AS IDENTITY);
            ALTER TABLE item ENABLE ROW LEVEL SECURITY""")
        privileges, row_security = check_alliance(alliance.write_directory(tmp_path)).errors
        assert "cache" not in privileges and "row security restricts the role in item" in row_security
        connection.execute(f"{privileges.partition('administrator:')[2]} ALTER ROLE {role} BYPASSRLS")
    assert check_alliance(tmp_path).errors == []
    statements = "INSERT INTO item (value) VALUES (1)", 'INSERT INTO pay."Slip" DEFAULT VALUES'
    start_alliance(tmp_path).commit_transaction("a", *statements)


def test_members_repair_rows_while_their_group_has_not_started(tmp_path, request):
    alliance = create_item_alliance("abc", row_count=2)
    alliance.schemas["b"] += "UPDATE item SET value = 5 WHERE id = 1;"
    request.addfinalizer(lambda: stop_cluster(tmp_path))
    start_nodes(alliance.write_directory(tmp_path), None)
    cluster = RunningCluster(tmp_path)
    for name in "abc":
        wait_until_serving(cluster, name)
    wait_until(lambda: cluster.get_status("a")["mismatched_groups"])
    assert cluster.submit_transaction("a", "DELETE FROM item")["error"]["code"] == "group_not_started"

    assert "value=5 at b" in run_command("reconfigure", tmp_path).stderr
    for name, value in (("a", 5), ("b", 0), ("c", 5)):  # Each side now has the other's first checksum.
        cluster.commit_transaction(name, f"UPDATE item SET value = {value} WHERE id = 1")
    assert "value=0 at b" in run_command("reconfigure", tmp_path).stderr
    cluster.commit_transaction("b", "UPDATE item SET value = 5 WHERE id = 1")
    assert run_command("reconfigure", tmp_path).returncode == 0

    cluster.commit_transaction("c", "UPDATE item SET value = value + 1")
    assert cluster.query_all_peers("SELECT sum(value) FROM item") == {name: [(7,)] for name in "abc"}
