"""`dejima diff` on databases that no peer has opened yet."""

import json
from contextlib import closing

import apsw
import psycopg

from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command


def test_differing_databases_are_repaired_and_then_verify(
    tmp_path, create_postgresql_database, start_alliance
):
    alliance, url, path = (
        create_item_alliance("ab", "bc", row_count=30),
        create_postgresql_database(),
        tmp_path / "b.db",
    )
    alliance.peers["a"]["database"], alliance.peers["b"]["database"] = url, f"sqlite:///{path}"
    with psycopg.connect(url, autocommit=True) as first, closing(apsw.Connection(str(path))) as second:
        first.execute(alliance.schemas["a"] + "UPDATE item SET value = 7 WHERE id > 10")
        second.execute(alliance.schemas["b"] + "DELETE FROM item WHERE id = 1")
        alliance.schemas.update(a="", b="")
        directory, report = alliance.write_directory(tmp_path / "alliance"), tmp_path / "report.json"
        initial_version = second.pragma("data_version")

        process = run_command("diff", directory, "b", "--json", report)
        assert (process.returncode, process.stdout.splitlines()) == (
            1,
            [
                "ab_item with a: 1 only at a",
                "ab_item with a: 20 with other values",
                "bc_item with c: 1 only at c",
            ],
        )
        differences = json.loads(report.read_text())
        assert len(differences) == 22
        assert next(item for item in differences if item["key"] == {"id": 11}) == {
            "group": "ab",
            "table": "item",
            "partner": "a",
            "key": {"id": 11},
            "rows": [{"id": 11, "value": 0}],
            "partner_rows": [{"id": 11, "value": 7}],
        }
        assert second.pragma("data_version") == initial_version
        assert first.execute("SELECT count(*) FROM pg_trigger").fetchone() == (0,)
        first.execute("UPDATE item SET value = 0")
        second.execute("INSERT INTO item VALUES (1, 0)")
    cluster = start_alliance(directory)
    cluster.commit_transaction("a", "UPDATE item SET value = id")
    cluster.assert_copies_equal()
    assert run_command("diff", directory, "b").returncode == 0


def test_partner_on_another_machine_sends_only_the_rows_of_the_common_group(tmp_path):
    alliance = create_item_alliance("ab", "bc", row_count=2)
    alliance.schemas["b"] += "INSERT INTO item VALUES (3, 5), (100, 987654);"
    alliance.get_share("b", "ab")["view"] += " WHERE id < 100"
    first, second = (alliance.write_directory(tmp_path / name, [name]) for name in "ab")
    assert "ab is not compared with b" in run_command("diff", first, "a").stdout
    assert run_command("diff", second, "b", "--export", tmp_path).returncode == 0
    file = tmp_path / "b.ab.jsonl"
    assert "987654" not in file.read_text()

    difference, summary = run_command("diff", first, "a", "--partner-file", file).stdout.splitlines()
    assert json.loads(difference)["partner_rows"] == [{"id": 3, "value": 5}]
    assert summary == "ab_item with b: 1 only at b"
    file.write_text("".join(file.read_text().splitlines(keepends=True)[:-1]))
    assert "row_count=2; expected 3" in run_command("diff", first, "a", "--partner-file", file).stderr
