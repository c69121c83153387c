"""A group does not start with Datalog rules whose constraints the existing rows violate."""

import pytest

from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command, wait_until

RULES = """source item('ID':int, 'VALUE':int). source blocked('ID':int). view v('ID':int, 'VALUE':int).
v(I, V) :- item(I, V). +item(I, V) :- v(I, V), not item(I, V). -item(I, V) :- item(I, V), not v(I, V).
_|_ :- v(I, _), blocked(I)."""
CAUSE = "violate the constraint on line 3"


def write_rules(alliance, directory):
    share = alliance.get_share("b", "ab")
    del share["view"]
    share["datalog"] = str(directory / "item.dl")
    (directory / "item.dl").write_text(RULES)


@pytest.fixture
def alliance():
    alliance = create_item_alliance("ab")
    alliance.schemas["b"] += "CREATE TABLE blocked (id INTEGER PRIMARY KEY); INSERT INTO blocked VALUES (1);"
    return alliance


def test_first_start_reports_the_constraint(alliance, tmp_path, request):
    directory = tmp_path / "alliance"
    write_rules(alliance, tmp_path)
    request.addfinalizer(lambda: run_command("cluster", "down", directory))

    process = run_command("cluster", "up", alliance.write_directory(directory))

    assert (process.returncode, CAUSE in process.stderr) == (1, True), process


@pytest.mark.parametrize("postgresql_peers", [(), ("b",)], ids=["sqlite", "postgresql"], indirect=True)
def test_edited_rules_wait_for_corrected_rows(alliance, start_alliance, tmp_path):
    cluster = start_alliance(alliance)
    write_rules(alliance, tmp_path)

    assert run_command("reconfigure", alliance.write_directory(cluster.directory)).returncode == 1
    wait_until(lambda: CAUSE in cluster.get_status("b")["changes"]["ab"])

    cluster.commit_when_available("b", "DELETE FROM blocked")
    assert run_command("reconfigure", cluster.directory).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unfolding drops the comparison X = X")
def test_null_in_a_repeated_variable_violates_no_constraint(alliance, start_alliance, tmp_path):
    alliance.schemas["b"] += "CREATE TABLE m (id INTEGER PRIMARY KEY, x INTEGER); DELETE FROM blocked;"
    cluster = start_alliance(alliance)
    cluster.commit_when_available("b", "INSERT INTO m VALUES (1, NULL)")
    write_rules(alliance, tmp_path)
    constraint = "source m('ID':int, 'X':int). h(X, X) :- m(1, X). _|_ :- h(X, Z), Z = X."
    (tmp_path / "item.dl").write_text(f"{RULES} {constraint}")

    process = run_command("reconfigure", alliance.write_directory(cluster.directory))

    assert process.returncode == 0, (process, cluster.get_status("b")["changes"])
