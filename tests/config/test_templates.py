import re
from pathlib import Path

import pytest

from dejima.config.alliance import load_alliance
from dejima.config.peer import load_peer
from dejima.errors import ConfigurationError

MANUAL = (Path(__file__).parents[2] / "docs/configuration.md").read_text()
GROUPS, SHARES = re.findall(r"```toml\n(.*?)```", MANUAL.partition("## One group per member")[2], re.DOTALL)[
    :2
]
HEADER = 'name = "test"\npeers = { dispatcher = {}, red_cabs = {}, blue_taxis = {} }\n'
SCHEMA = "CREATE TABLE ride (id INTEGER PRIMARY KEY, status TEXT, fleet TEXT)"


def write_files(directory, groups=GROUPS, shares=SHARES):
    (directory / "alliance.toml").write_text(HEADER + groups)
    for name in ("dispatcher", "red_cabs", "blue_taxis"):
        fleet_shares = (
            f'shares = [{{ group = "rides_{name}", table = "ride", view = "SELECT id, status FROM ride" }}]'
        )
        (directory / "peers" / name).mkdir(parents=True)
        (directory / "peers" / name / "peer.toml").write_text(
            shares if name == "dispatcher" else fleet_shares
        )
        (directory / "peers" / name / "schema.sql").write_text(SCHEMA)
    return directory


def test_example_of_the_manual_gives_each_fleet_its_own_rides(tmp_path, start_alliance):
    rule = """reject = [{ when = "new.status = 'lost'", message = "{member} lost it" }]"""
    cluster = start_alliance(write_files(tmp_path, shares=SHARES + rule))
    cluster.commit_transaction("dispatcher", "INSERT INTO ride VALUES (1, 'new', 'red_cabs')")
    cluster.commit_transaction("blue_taxis", "INSERT INTO ride (id) VALUES (2)")

    assert cluster.query_all_peers("SELECT id FROM ride ORDER BY id") == {
        "dispatcher": [(1,), (2,)],
        "red_cabs": [(1,)],
        "blue_taxis": [(2,)],
    }
    outcome = cluster.submit_transaction("red_cabs", "UPDATE ride SET status = 'lost'")
    assert "red_cabs lost it" in outcome["error"]["message"]


@pytest.mark.parametrize(
    ("groups", "shares", "expected_message"),
    [
        (GROUPS, SHARES.replace("fleets", "fleet"), 'did you mean "fleets"'),
        (GROUPS, SHARES.replace("for_each", "foreach"), 'did you mean "for_each"'),
        (GROUPS.replace("red_cabs", "red_cab"), SHARES, "'red_cab' is not declared"),
        (GROUPS.replace("rides_{member}", "rides"), SHARES, "exactly if its name contains"),
        (GROUPS.replace("red_cabs", "dispatcher"), SHARES, "listed 2 times"),
        (GROUPS + "[groups.rides_red_cabs]", SHARES, "also defines the group rides_red_cabs"),
    ],
    ids=range(6),
)
def test_mistake_in_a_template_is_named(tmp_path, groups, shares, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        load_peer(tmp_path, load_alliance(write_files(tmp_path, groups, shares)), "dispatcher")
