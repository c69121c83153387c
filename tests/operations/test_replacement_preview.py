"""`dejima diff --replace-rows` has the effects and refusals of the join's copy."""

import json

from tests.support.alliances import AllianceBuilder
from tests.support.clusters import run_command

SCHEMA = """CREATE TABLE ride (id INTEGER PRIMARY KEY, value INTEGER UNIQUE);
    CREATE TABLE leg (id INTEGER PRIMARY KEY, value INTEGER REFERENCES ride ON DELETE CASCADE);
    CREATE TABLE payment (ride_id INTEGER REFERENCES ride ON DELETE CASCADE);
    INSERT INTO ride VALUES (1, 1), (2, 2); INSERT INTO leg VALUES (1, 2); INSERT INTO payment VALUES (2);"""
DELETE_RIDE = "DELETE FROM ride WHERE id = 2;"


def create_alliance(**scripts):
    """Peer j has the rows of `SCHEMA`, and each of its partners has run its script on them."""
    alliance = AllianceBuilder()
    for name, sql in (scripts | {"j": ""}).items():
        alliance.add_peer(name, SCHEMA + sql)
    for table in ("ride", "leg"):
        alliance.add_group(
            "pool", dict.fromkeys(alliance.peers, f"SELECT id, value FROM {table}"), table=table
        )
    return alliance


def preview_join(alliance, tmp_path):
    """Return the effects as (partner, action, table), and the refusals."""
    report = tmp_path / "report.json"
    run_command("diff", alliance.write_directory(tmp_path), "j", "--replace-rows", "--json", report)
    differences = json.loads(report.read_text())
    effects = [
        (item["partner"], effect["action"], effect["table"])
        for item in differences
        for effect in item.get("effects", ())
    ]
    return sorted(effects), [item["refusal"] for item in differences if "refusal" in item]


def test_rows_that_exchange_unique_values_are_updated(tmp_path):
    alliance = create_alliance(a="UPDATE ride SET value = -value; UPDATE ride SET value = 3 + value;")

    effects, refusals = preview_join(alliance, tmp_path)

    assert refusals == []
    assert effects == [("a", "keep", "leg"), ("a", "keep", "payment"), *[("a", "update", "ride")] * 2]


def test_each_distinct_copy_of_the_partners_is_previewed(tmp_path):
    deletion = f"DELETE FROM leg; {DELETE_RIDE}"
    alliance = create_alliance(a="UPDATE ride SET value = 5 WHERE id = 1;", b=deletion, c=deletion)

    effects, refusals = preview_join(alliance, tmp_path)

    assert refusals == []
    assert effects == [
        ("a", "update", "ride"),
        *(("b", "delete", name) for name in ("leg", "payment", "ride")),
    ]


def test_change_of_another_group_is_refused(tmp_path):
    alliance = create_alliance(a="UPDATE ride SET value = 5 WHERE id = 1;").add_peer("b", SCHEMA)
    alliance.add_group("other", dict.fromkeys("bj", "SELECT id, value FROM ride"))

    assert preview_join(alliance, tmp_path) == ([], ["it would also change group other"])


def test_deletion_that_cascades_to_a_row_of_the_group_is_refused(tmp_path):
    alliance = create_alliance(a=f"UPDATE leg SET value = 1; {DELETE_RIDE}")
    alliance.schemas["j"] += "CREATE TRIGGER keep BEFORE UPDATE ON leg BEGIN SELECT RAISE(ABORT, 'no'); END;"

    effects, refusals = preview_join(alliance, tmp_path)

    assert effects == []
    assert "it would also delete key [1] of pool_leg, which the group has" in refusals
