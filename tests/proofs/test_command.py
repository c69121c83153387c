"""`dejima check` on whole alliance directories."""

import shutil
from importlib.resources import files

import apsw
import pytest
from typer.testing import CliRunner

from dejima.cli.main import app
from dejima.tools import check
from tests.support.alliances import AllianceBuilder, create_item_alliance

CAB_SCHEMA = """CREATE TABLE cab (id INTEGER PRIMARY KEY, value INTEGER NOT NULL, pooled INTEGER NOT NULL);
INSERT INTO cab VALUES (7, 7, 0);"""
IGNORING_INSERT = """INSERT INTO cab SELECT new.id, new.value, 1
WHERE NOT EXISTS (SELECT 1 FROM cab WHERE id = new.id AND value = new.value)"""
DATALOG = """
source cab('ID':int, 'VALUE':int, 'POOLED':int).
view pool('ID':int, 'VALUE':int).
pool(I, V) :- cab(I, V, 1).
-cab(I, V, P) :- cab(I, V, P), P = 1, not pool(I, V).
-cab(I, V, P) :- cab(I, V, P), P <> 1, pool(I, _).
+cab(I, V, 1) :- pool(I, V), not cab(I, V, 1).
"""


def run_command(*arguments):
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)


def check_fleet(directory, share, schema=CAB_SCHEMA, datalog="", **peer_keys):
    """Check an alliance of which only the public file and the fleet's directory are present."""
    alliance = AllianceBuilder().add_peer("fleet", schema, **peer_keys).add_peer("dispatcher", "")
    alliance.add_group("pool", {"fleet": share, "dispatcher": {}}).write_directory(directory, ["fleet"])
    (directory / "peers/fleet/pool.dl").write_text(datalog)
    return run_command("check", directory)


def build_share(**rules):
    return {"view": "SELECT id, value FROM cab WHERE pooled = 1", **rules}


@pytest.mark.parametrize("peer_keys", [{}, {"database": "postgresql"}])
def test_ignoring_an_identical_unshared_row_is_refuted(tmp_path, peer_keys):
    result = check_fleet(tmp_path, build_share(on_insert=IGNORING_INSERT), **peer_keys)
    assert result.exit_code == 1
    assert "fleet pool.item: on_insert refuted, on_update proved" in result.stdout
    assert "peer.toml: shares[pool.item].on_insert: PutGet is refuted" in result.stderr
    lines = [line.strip() for line in result.stderr.splitlines()]
    assert lines[2:4] == ["cab, before:", "| id | value | pooled |"]
    assert lines[6:8] == ["view, before: no rows", "view, requested:"]
    assert lines[5].startswith(lines[10])
    assert lines[11] == "view, after the putback: no rows"


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected"),
    [
        ("", "", "GetPut proved, PutGet proved"),
        ("not cab(I, V, 1)", "not cab(I, V, _)", "GetPut proved, PutGet refuted"),
        ("P = 1, not", "not", "GetPut refuted, PutGet proved"),
    ],
)
def test_datalog_file_is_checked_for_both_laws(tmp_path, old_text, new_text, expected):
    result = check_fleet(tmp_path, {"datalog": "pool.dl"}, datalog=DATALOG.replace(old_text, new_text))
    assert f"fleet pool.item: {expected}" in result.stdout
    assert result.exit_code == ("refuted" in expected)


def test_unknown_rule_and_missing_index_are_warnings(tmp_path):
    trigger = "CREATE TRIGGER purge AFTER UPDATE ON cab BEGIN DELETE FROM cab WHERE pooled = 0; END;"
    result = check_fleet(tmp_path, build_share(), CAB_SCHEMA.replace("PRIMARY KEY", "") + trigger)
    assert result.exit_code == 0
    assert "on_update is unknown: the prover does not model the trigger purge. Randomized" in result.stdout
    assert 'CREATE INDEX "cab_by_id" ON "cab" ("id");' in result.stdout
    assert "note: dispatcher: not checked" in result.stdout


def test_existing_database_is_checked_and_left_unchanged(tmp_path):
    file = tmp_path / "fleet.db"
    apsw.Connection(str(file)).execute(CAB_SCHEMA).connection.close()
    contents = file.read_bytes()
    result = check_fleet(tmp_path, build_share(on_insert=IGNORING_INSERT), "", database=f"sqlite:///{file}")
    assert "on_insert refuted" in result.stdout
    assert "| 7 " not in result.stderr
    assert file.read_bytes() == contents


def test_rows_of_large_databases_are_compared_on_request(tmp_path, monkeypatch):
    monkeypatch.setattr(check, "MAX_COPIED_BYTES", 32_768)
    alliance = create_item_alliance("ab", row_count=3000)
    alliance.schemas["b"] += "UPDATE item SET value = 1 WHERE id = 5"
    alliance.write_directory(tmp_path)
    assert "a, b: the rows were not compared" in run_command("check", tmp_path).output
    assert "ab_item (id=5): value=0 at a; value=1 at b" in run_command("check", tmp_path, "--all-rows").stderr


@pytest.mark.parametrize("name", ["init", "demo", "gimlet"])
def test_every_bundled_rule_is_proved_and_uses_indexes(tmp_path, name):
    directory = tmp_path / name
    if name == "init":
        run_command("init", directory)
    elif name == "demo":
        shutil.copytree(files("dejima.verification.demo") / "alliance", directory)
    else:
        options = ["--scale=0.0001", "--apps=2", "--dispatchers=2", "--fleets=6", "--hot-origins=4"]
        run_command("bench", "gimlet", *options, "--generate-only", "--directory", directory)
    result = run_command("check", directory)
    assert result.exit_code == 0
    assert "on_update proved" in result.stdout
    assert "warning" not in result.stdout
