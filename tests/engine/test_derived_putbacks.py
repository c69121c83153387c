"""A derived putback makes exactly the requested change, and keeps private data unless told otherwise."""

import re
import tomllib
from random import Random

import pytest

from dejima.errors import ConfigurationError
from tests.support.members import define_share

SCHEMA = """
CREATE TABLE parent (id BIGINT PRIMARY KEY, code BIGINT UNIQUE, secret TEXT);
CREATE TABLE a (
    id BIGINT PRIMARY KEY, x BIGINT, label TEXT, is_shared BOOLEAN, flag INTEGER, ratio DOUBLE PRECISION,
    parent_id BIGINT REFERENCES parent (id), secret TEXT
);
CREATE TABLE b (id BIGINT PRIMARY KEY, x BIGINT);
CREATE TABLE c (id BIGINT PRIMARY KEY, x BIGINT);
CREATE TABLE extension (a_id BIGINT PRIMARY KEY REFERENCES a (id), y BIGINT);
CREATE TABLE "order" ("group" BIGINT, "Select" BIGINT);
INSERT INTO parent VALUES (10, 0, 'p'), (11, 1, 'p'), (12, 2, 'p');
INSERT INTO a VALUES (1, 1, '1', true, 1, 1, 11, 'private');
"""
UNSHARE = {"conflict": "share"}
EXCLUDE = {"conflict": "share", "delete": "exclude"}
TOTAL_PUTBACKS = [
    ("SELECT id, x FROM a", {}),
    ('SELECT DISTINCT "group" AS id, "Select" AS x FROM "order"', {}),
    ("SELECT 5 - id AS id, -(x + 3) AS x FROM a", {}),
    ("SELECT id, CAST(label AS INTEGER) AS x FROM a", {}),
    ("SELECT id, CAST(round(ratio * 4) AS INTEGER) AS x FROM a", {}),
    ("SELECT id, coalesce(x, 0) AS x FROM a", {}),
    ("SELECT id, CASE label WHEN 'z' THEN 0 WHEN '1' THEN 1 WHEN 't' THEN 2 END AS x FROM a", {}),
    ("SELECT id, CASE x WHEN 5 THEN 0 WHEN 6 THEN 2 ELSE 1 END AS x FROM a", {"representative.x.1": "7"}),
    ("SELECT id, x FROM a WHERE is_shared", UNSHARE),
    ("SELECT id, x FROM a WHERE NOT is_shared", UNSHARE),
    ("SELECT id, x FROM a WHERE is_shared IS TRUE AND label = '1'", UNSHARE),
    ("SELECT id, x FROM a WHERE flag = 1", UNSHARE | {"delete": "unshare"}),
    ("WITH s AS (SELECT id, x + 1 AS y FROM a WHERE is_shared) SELECT id, y - 2 AS x FROM s", UNSHARE),
    ("SELECT a.id, code AS x FROM a JOIN parent ON parent.id = parent_id", {}),
    ("SELECT a.id, code AS x FROM parent, a WHERE parent.id = parent_id AND is_shared", UNSHARE),
    ("SELECT a.id, code AS x FROM a LEFT JOIN parent ON parent.id = parent_id", {}),
    ("SELECT id, y AS x FROM a JOIN extension ON a_id = id", {"parent": "insert"}),
    ("SELECT id, y AS x FROM a LEFT JOIN extension ON a_id = id", {}),
    ("SELECT id, y AS x FROM a LEFT JOIN extension ON a_id = id WHERE is_shared", UNSHARE),
    ("SELECT id, c.x FROM b JOIN c USING (id)", {"parent": "update"}),
    ("SELECT id, x FROM b WHERE x IN (SELECT code FROM parent)", {}),
    ("SELECT id, x FROM b WHERE x < 1 UNION ALL SELECT id, x FROM c WHERE x >= 1", {}),
    ("SELECT id, x FROM b WHERE x = 0 UNION ALL SELECT id, x FROM c", {}),
    ("SELECT id, x FROM a UNION SELECT id, x FROM b", {"branch": "b"}),
    ("SELECT id * 2 AS id, x FROM b UNION ALL SELECT id * 2 + 1, x FROM c", {}),
    ("SELECT id, x FROM a WHERE id NOT IN (SELECT id FROM b)", EXCLUDE),
    ("SELECT id, x FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.id = a.id AND b.x = 7)", EXCLUDE),
    ("SELECT a.id, a.x FROM a LEFT JOIN b ON b.id = a.id WHERE b.id IS NULL", EXCLUDE),
]


def open_view(open_member, view, policy):
    return open_member(SCHEMA, define_share("g.t", "id, x", view, policy=policy))


def list_policies(text):
    return [tomllib.loads(line)["policy"] for line in re.findall(r"^ +(policy\..*)", text, re.MULTILINE)]


@pytest.mark.parametrize(("view", "policy"), TOTAL_PUTBACKS)
def test_random_changes_are_translated_exactly(open_member, view, policy):
    member, random = open_view(open_member, view, policy), Random(1)
    rows = {row[0]: row for row in member.database.scan_shared_table("g", "t")}
    private_query = "SELECT id, secret FROM a WHERE secret > '' UNION SELECT id, secret FROM parent"
    for _ in range(30):
        requested = {
            key: random.choice([None, (key, 0), (key, 1), (key, 2)]) for key in random.sample(range(5), 2)
        }
        changes = [
            ("t", (key,), rows.get(key), row) for key, row in requested.items() if row != rows.get(key)
        ]
        private_rows = set(member.select_rows(private_query))
        trial = member.run_incoming(("g", changes))
        assert trial.steps[0].refusal is None, changes
        member.apply_trial(trial)
        rows |= requested
        assert sorted(member.database.scan_shared_table("g", "t")) == sorted(filter(None, rows.values()))
        if "conflict" in policy or None not in requested.values():
            assert set(member.select_rows(private_query)) == private_rows


@pytest.mark.parametrize(
    "view",
    [
        "SELECT id, x FROM a WHERE flag = 1",
        "SELECT id, x FROM a WHERE label = '1'",
        "SELECT id, x FROM a EXCEPT SELECT id, x FROM b",
        "SELECT id, x FROM a WHERE parent_id IN (SELECT id FROM parent)",
    ],
)
def test_ambiguous_delete_of_private_data_is_rejected_and_its_choices_are_listed(open_member, view):
    member = open_view(open_member, view, {})
    assert member.run_incoming(("g", [("t", (1,), (1, 1), None)])).steps[0].refusal.code == "putback_rejected"
    assert {"delete": "remove"} in list_policies("\n".join(member.database.views["g_t"].putback.notes))


@pytest.mark.parametrize(
    ("view", "change"),
    [
        ("SELECT id, x FROM a WHERE NOT is_shared", (None, (1, 2))),
        ("SELECT id, x FROM a JOIN extension ON a_id = id", (None, (1, 2))),
        ("SELECT id, 1 AS x FROM a UNION ALL SELECT id, 2 FROM b", ((1, 1), (1, 2))),
        ("SELECT a.id, code AS x FROM a JOIN parent ON parent.id = parent_id", ((1, 1), (1, 9))),
        ("SELECT id, x + flag AS x FROM a", ((1, 2), (1, 3))),
    ],
)
def test_default_policy_does_not_overwrite_unshared_data(open_member, view, change):
    result = open_view(open_member, view, {}).run_incoming(("g", [("t", (1,), *change)])).steps[0]
    assert result.refusal.status == "rejected"


@pytest.mark.parametrize(
    ("view", "policy", "expected_policies"),
    [
        ("SELECT * FROM b UNION SELECT * FROM c", {}, [{"branch": "b"}, {"branch": "c"}]),
        (
            "SELECT id, CASE WHEN x IN (4, 5) THEN 1 END AS x FROM a",
            {},
            [{"representative.x.1": "4"}, {"representative.x.1": "5"}],
        ),
        ("SELECT id, x FROM a", {"delete": "unshare"}, [{"delete": "remove"}, {"delete": "reject"}]),
        ("SELECT id, x FROM a", {"parent": "update"}, []),
    ],
)
def test_missing_or_inapplicable_policy_is_an_error_that_lists_the_choices(
    open_member, view, policy, expected_policies
):
    with pytest.raises(ConfigurationError, match="policy") as raised:
        open_view(open_member, view, policy)
    assert list_policies(raised.value.fix) == expected_policies
