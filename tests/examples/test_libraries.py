"""The library alliance behaves as its README says, and `dejima explain` describes it."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import tomli_w

from dejima.tools.cluster import stop_cluster
from tests.support.alliances import GENEROUS_SETTINGS, create_item_alliance
from tests.support.clusters import run_command

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "libraries"


@pytest.fixture
def directory(tmp_path):
    copy = shutil.copytree(
        EXAMPLE_DIRECTORY, tmp_path / "examples/libraries", ignore=shutil.ignore_patterns(".run")
    )
    with (copy / "alliance.toml").open("a") as file:
        file.write(tomli_w.dumps({"settings": GENEROUS_SETTINGS}))
    yield copy
    stop_cluster(copy)


def test_readme_commands_have_the_described_results(directory, tmp_path):
    [script] = re.findall(r"```sh\n(.*?)```", (directory / "README.md").read_text(), re.DOTALL)
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    result = subprocess.run(
        ["bash", "-c", script], cwd=tmp_path, env=environment, capture_output=True, text=True
    )
    for expected in (
        "No errors",
        "\n other_library\n",
        "title='Tides', status='out'",
        "intention volume\n",
        "all copies are equal",
    ):
        assert expected in result.stdout, result.stdout + result.stderr
    first_error, second_error = re.findall(r"(?im)^error:.*", result.stderr)
    assert "reserved for a course" in first_error
    assert "constraint on line 9" in second_error


def test_explain_prints_derived_sql_locks_and_choices(directory):
    output = run_command("explain", directory, "university", "--share", "lending.copy").stdout
    assert re.search(r"on_update \(derived\):\n +UPDATE \"volume\" .*'other_library'.*\n", output)
    assert "read locks: volume(barcode = :old_barcode)" in output
    assert "on_insert: reject" in output
    assert 'policy.parent = "update"' in output
    assert 'DELETE FROM "remote_book"' in run_command("explain", directory, "town").stdout


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--statement", "INSERT INTO loan VALUES ('U-1', 'Marit')"], "constraint on line 9"),
        (["--statement", "SELECT 1", "--parameters", "[1]"], "--parameters"),
        (["--share", "borrowing.cpy"], 'did you mean "borrowing.copy"'),
    ],
)
def test_explain_reports_refusal_or_wrong_argument(directory, arguments, expected):
    result = run_command("explain", directory, "town", *arguments)
    assert result.returncode == 1
    assert expected in result.stderr


@pytest.mark.parametrize("peer_keys", [{}, {"database": "postgresql"}], ids=["sqlite", "postgresql"])
def test_explained_statement_sees_current_rows_and_commits_nothing(start_alliance, peer_keys):
    alliance = create_item_alliance("ab")
    alliance.peers["a"].update(peer_keys)
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", "UPDATE item SET value = 5 WHERE id = 1")
    sql = "UPDATE item SET value = value + 1 WHERE id = :id"
    result = run_command("explain", cluster.directory, "a", "--statement", sql, "--parameters", '{"id": 1}')
    assert "group ab:\n  - item(id=1, value=5)\n  + item(id=1, value=6)\n" in result.stdout, result.stderr
    assert cluster.query_all_peers("SELECT value FROM item WHERE id = 1") == {"a": [(5,)], "b": [(5,)]}
