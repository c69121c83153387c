"""Runs docs/recipes.md as it is written, with members in separate directories and on both databases."""

import tomllib

import pytest

from tests.support.alliances import GENEROUS_SETTINGS, AllianceBuilder
from tests.support.deployments import invoke_command
from tests.support.manual import collect_files, list_snippets, read_section, run_session

pytestmark = pytest.mark.parametrize(
    "postgresql_peers", [(), ("app", "blue")], ids=["sqlite", "mixed"], indirect=True
)


def start_recipe(start_alliance, heading):
    """Return the cluster and the text of the recipe."""
    section, alliance = read_section("recipes.md", heading), AllianceBuilder()
    files = collect_files(section)
    alliance.document = tomllib.loads(files["alliance.toml"]) | {"settings": GENEROUS_SETTINGS}
    for name in alliance.document["peers"]:
        alliance.peers[name] = tomllib.loads(files[f"peers/{name}/peer.toml"])
        alliance.schemas[name] = files[f"peers/{name}/schema.sql"]
    cluster = start_alliance(alliance, deployed=True)
    for name in alliance.peers:
        invoke_command("check", cluster.directory / name)
    return cluster, section


def test_member_adopts_an_optional_column_without_an_edit_by_the_others(start_alliance):
    cluster, section = start_recipe(start_alliance, "An optional column")
    first_session, second_session = list_snippets(section, "console")
    run_session(cluster, first_session)

    alliance, directory = cluster.alliance, cluster.directory / "blue"
    alliance.document["groups"]["night"]["members"].append("blue")
    alliance.peers["blue"]["shares"].append(alliance.get_share("red", "night"))
    cluster.write_configuration("blue")
    cluster.publish_alliance()
    (cluster.get_private_directory("blue") / "migration.sql").write_text(list_snippets(section, "sql")[1])
    invoke_command("reconfigure", directory)
    run_session(cluster, second_session)
    cluster.assert_copies_equal()


def test_positions_bypass_the_peer_and_a_stale_one_books_no_taken_vehicle(start_alliance):
    cluster, section = start_recipe(start_alliance, "Vehicle positions")
    position = cluster.get_status("app")["position"]
    run_session(cluster, *list_snippets(section, "console"))
    assert cluster.get_status("app")["position"] == position + 2  # The two bookings.


def test_each_member_archives_its_own_row(start_alliance):
    cluster, section = start_recipe(start_alliance, "Archiving old rides")
    run_session(cluster, *list_snippets(section, "console"))
    cluster.assert_copies_equal()
