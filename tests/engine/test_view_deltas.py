"""Incremental view maintenance against full recomputation, on every backend."""

from itertools import filterfalse

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from dejima.errors import ConfigurationError
from dejima.model.changes import collect_marked_keys, is_key_update_marker
from dejima.model.transactions import Statement
from tests.support.members import build_step, define_share, have_conflict

SCHEMA = """
CREATE TABLE a (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER);
CREATE TABLE b (id BIGINT NOT NULL PRIMARY KEY, x INTEGER, y INTEGER);
CREATE TABLE c (id INTEGER, x INTEGER, y INTEGER);
CREATE INDEX a_x ON a (x);
CREATE INDEX b_x ON b (x);
CREATE VIEW positive_b (id, v) AS SELECT id, y FROM b WHERE y > 0;
"""
VIEWS = {
    "selection": "SELECT id, y AS v FROM a WHERE x = 1 OR y IN (2, 3)",
    "coercion": "SELECT id, y AS v FROM a WHERE x = '1'",
    "expressions": "SELECT CASE x WHEN 1 THEN y * 2 ELSE coalesce(y, -1) END AS v, id + 10 AS id FROM b;",
    "nonunique_key": "SELECT x AS id, y AS v FROM c WHERE id < 2",
    "union_all": "SELECT id, y AS v FROM a WHERE x = 1 UNION ALL SELECT id, y FROM b WHERE x = 2",
    "union": "SELECT id, 1 AS v FROM a WHERE x > 0 UNION SELECT id, 1 FROM c",
    "except": "SELECT id, x AS v FROM a EXCEPT SELECT id, x FROM c",
    "intersect": "SELECT id, x AS v FROM a INTERSECT SELECT id, x FROM b",
    "distinct": "SELECT DISTINCT x AS id, 0 AS v FROM c WHERE x IS NOT NULL",
    "join": "SELECT a.id, b.y AS v FROM a JOIN b ON b.id = a.x WHERE a.y = 1 OR a.y = 2",
    "join_using": "SELECT id, a.y + b.y AS v FROM a JOIN b USING (id) WHERE b.x IN (1, 2)",
    "join_to_nonunique": "SELECT a.id, c.y AS v FROM a JOIN c ON c.id = a.id AND c.x = a.x",
    "self_join": "SELECT p.id, q.y AS v FROM a p, a q WHERE q.id = p.x",
    "three_way_join": "SELECT a.id, q.y AS v FROM a JOIN b ON b.id = a.x JOIN a q ON q.id = b.x",
    "left_join": "SELECT a.id, b.y AS v FROM a LEFT JOIN b ON b.id = a.x AND b.x = 1",
    "left_key_join": "SELECT a.id, q.y AS v FROM a LEFT JOIN b ON b.id = a.x LEFT JOIN a q ON q.id = b.x",
    "key_semijoin": "SELECT id, y AS v FROM a WHERE x IN (SELECT id FROM b WHERE y = 1 OR x = a.y)",
    "key_join_nonunique_key": "SELECT b.y AS id, a.y AS v FROM b JOIN a ON b.id = a.x WHERE b.x = 1",
    "left_join_chain": """SELECT a.id, q.y AS v FROM a LEFT JOIN b ON b.id = a.x
                          LEFT JOIN a q ON q.id = coalesce(b.x, 0)""",
    "left_join_key": "SELECT a.id * 10 + coalesce(b.id, 9) AS id, b.y AS v FROM a LEFT JOIN b ON b.x = a.id",
    "left_antijoin": "SELECT a.id, a.y AS v FROM a LEFT JOIN b ON b.x = a.id WHERE b.id IS NULL",
    "semijoin": "SELECT id, y AS v FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.x = a.x)",
    "nested_antijoin": """SELECT id, y AS v FROM a WHERE NOT EXISTS
        (SELECT * FROM b WHERE x = a.id AND NOT EXISTS (SELECT 1 FROM c WHERE c.y = b.y))""",
    "in": "SELECT id, y AS v FROM a WHERE x IN (SELECT y FROM b)",
    "not_in": "SELECT id, y AS v FROM a WHERE x NOT IN (SELECT y FROM b WHERE x = 1)",
    "scalar_subquery": "SELECT id, (SELECT count(*) FROM b WHERE b.x = a.id) AS v FROM a",
    "grouped": """SELECT x AS id, sum(y) + count(*) AS v FROM c WHERE x IS NOT NULL
                  GROUP BY x HAVING min(y) < 3""",
    "grouped_null_key": "SELECT x AS id, max(y) AS v FROM a GROUP BY 1",
    "grouped_join": "SELECT a.id, a.y + count(b.id) AS v FROM a LEFT JOIN b ON b.x = a.id GROUP BY a.id",
    "global_aggregate": "SELECT 1 AS id, count(*) AS v FROM a WHERE x = 1",
    "derived_aggregate": """WITH s AS (SELECT x, count(*) AS n FROM b GROUP BY x)
                            SELECT a.id, s.n AS v FROM a LEFT JOIN s ON s.x = a.id""",
    "aggregate_key": """SELECT n AS id, count(*) AS v
                        FROM (SELECT count(*) AS n FROM c GROUP BY x) s GROUP BY n""",
    "member_view": "SELECT a.id, p.v FROM a JOIN positive_b p ON p.id = a.x",
}
INSERT = "INSERT INTO {} VALUES (:id, :x, :y)"
WRITES = [
    INSERT,
    "UPDATE {} SET x = :x WHERE id = :id",
    "UPDATE {} SET y = :y WHERE id = :id",
    "UPDATE {} SET y = :y WHERE x = :x",
    "UPDATE {} SET id = :id WHERE id = :x",
    "DELETE FROM {} WHERE id = :id",
]
values = st.sampled_from([1, 2, 0, 3, None])
parameters = st.fixed_dictionaries({"id": st.integers(0, 3), "x": values, "y": values})
writes = st.builds(
    Statement, st.sampled_from([sql.format(name) for sql in WRITES for name in "abc"]), parameters
)
SEED_STEPS = [
    [Statement(INSERT.format(name), {"id": key, "x": key, "y": 3 - key})] for name in "abc" for key in (1, 2)
]
REJECTING_PUTBACKS = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")


def run_checked_trial(database, view, transactions, base=()):
    """Run `transactions`, each after a probe that selects the whole `view` before and after its writes."""
    recompute = f"SELECT id, v FROM ({view.rstrip(';')}) AS whole"
    steps = []
    for writes in transactions:
        steps += (
            build_step(recompute, *writes, recompute, is_probe=True, is_partial=True),
            build_step(*writes),
        )
    trial = database.run_trial(steps, base)
    key_column = next((name for name in "xy" if f"{name} AS id" in view), "id")
    for writes, probe, step in zip(transactions, trial.steps[::2], trial.steps[1::2], strict=True):
        check_step(probe, step, may_update_key=any(f"SET {key_column} =" in each.sql for each in writes))
    return trial


def check_step(probe, step, *, may_update_key):
    if probe.refusal:
        assert step.refusal.code == probe.refusal.code == "unique_violation"
        return
    before, after = ({row[:1]: row for row in probe.results[index].rows} for index in (0, -1))
    if (None,) in after or len(after) < probe.results[-1].row_count:
        assert step.refusal.code in ("null_key", "duplicate_key")
        return
    changes = [("t", key, before.get(key), after.get(key)) for key in sorted(before | after)]
    assert step.refusal is None
    actual = filterfalse(is_key_update_marker, step.changes.get("g", []))
    # The keys of a key update have a change even for equal rows.
    marked_keys = collect_marked_keys(step.changes.get("g", [])) if may_update_key else ()
    assert sorted(actual) == [each for each in changes if each[2] != each[3] or each[1] in marked_keys]


@pytest.mark.parametrize("view", VIEWS.values(), ids=VIEWS)
def test_incremental_deltas_equal_full_recomputation(open_member, view):
    database = open_member(SCHEMA, define_share("g.t", "id, v", view, **REJECTING_PUTBACKS)).database

    @settings(max_examples=40, deadline=None, database=None, suppress_health_check=list(HealthCheck))
    @given(st.lists(st.lists(writes, min_size=1, max_size=4), min_size=6, max_size=12))
    def check_transactions(transactions):
        run_checked_trial(database, view, SEED_STEPS + transactions)

    check_transactions()


@pytest.mark.parametrize(
    ("view", "first", "second"),
    [
        ("union_all", "INSERT INTO a VALUES (5, 1, 0)", "INSERT INTO b VALUES ({}, 2, 0)"),
        ("join", "INSERT INTO a VALUES (1, 5, 1)", "INSERT INTO b VALUES ({}, 0, 0)"),
        ("join_using", "INSERT INTO a VALUES (5, 0, 0)", "INSERT INTO b VALUES ({}, 1, 0)"),
    ],
)
def test_writes_to_different_tables_conflict_only_on_the_same_view_row(open_member, view, first, second):
    member = open_member(SCHEMA, define_share("g.t", "id, v", VIEWS[view], **REJECTING_PUTBACKS))
    assert have_conflict(member.run_statements(first), member.run_statements(second.format(5)))
    assert not have_conflict(member.run_statements(first), member.run_statements(second.format(6)))


def test_composite_key_follows_declared_order(open_member):
    member = open_member(SCHEMA, define_share("g.t", "id, x, y", "SELECT y, x, id FROM a", key=("x", "id")))
    step = member.commit_statements("INSERT INTO a VALUES (1, 2, 3)")
    assert step.changes == {"g": [("t", (2, 1), None, (1, 2, 3))]}


def test_scan_reports_duplicate_keys_in_existing_data(open_member):
    share = define_share("g.t", "id", "SELECT id FROM c", **REJECTING_PUTBACKS)
    member = open_member(SCHEMA + "INSERT INTO c (id) VALUES (1), (1)", share)
    with pytest.raises(ConfigurationError, match="same key"):
        list(member.database.scan_shared_table("g", "t"))


@pytest.mark.parametrize(
    ("view", "cause"),
    [
        ("SELECT id, random() AS v FROM a", "deterministic"),
        ("SELECT id, CURRENT_TIMESTAMP AS v FROM a", "deterministic"),
        ("SELECT id, unixepoch('now') AS v FROM a", "deterministic"),
        ("SELECT id, x AS v FROM a LIMIT 3", "LIMIT 3 is not supported"),
        ("SELECT id, sum(x) OVER () AS v FROM a", "not supported"),
        ("SELECT a.id, b.x AS v FROM a FULL JOIN b ON a.id = b.id", "not supported"),
        ("SELECT id, :value AS v FROM a", "not supported"),
        ("SELECT x AS id, y AS v FROM a GROUP BY x", "neither grouped nor aggregated"),
        ("WITH RECURSIVE r(id, v) AS (SELECT 1, 1 UNION SELECT id, v FROM r) SELECT * FROM r", "recursive"),
        ("SELECT id, x FROM a", "shared table has"),
        ("SELECT id, z AS v FROM a", "no such column"),
        ("SELECT id, x AS v FROM missing", "no such table"),
        ("SELECT id, a.x AS v FROM a, b", "ambiguous"),
        ("SELECT id, FROM WHERE", "syntax error"),
        ("DELETE FROM a", "one SELECT"),
    ],
)
def test_unsupported_view_is_a_configuration_error(open_member, view, cause):
    with pytest.raises(ConfigurationError, match=cause) as raised:
        open_member(SCHEMA, define_share("g.t", "id, v", view))
    assert (raised.value.file, raised.value.key) == ("peer.toml", "shares[g.t].view")


@pytest.mark.parametrize(
    "view",
    [
        "SELECT x AS id, sum(y) AS v FROM a GROUP BY x",
        "SELECT DISTINCT x AS id, 0 AS v FROM a",
        "SELECT id, y AS v FROM b WHERE id IN (SELECT x FROM a)",
    ],
)
def test_inserts_conflict_only_within_one_view_row(open_member, view):
    member = open_member(SCHEMA, define_share("g.t", "id, v", view, **REJECTING_PUTBACKS))
    member.commit_statements("INSERT INTO b VALUES (1, 0, 0), (2, 0, 0)")
    first, same, other = (
        member.run_statements(f"INSERT INTO a VALUES ({key}, {x}, 1)") for key, x in enumerate((1, 1, 2))
    )
    assert have_conflict(first, same)
    assert not have_conflict(first, other)


def test_grouped_sum_stays_exact_when_a_value_is_not_an_integer(open_member):
    schema = "CREATE TABLE fare (id INTEGER PRIMARY KEY, zone TEXT, amount NUMERIC)"
    view = "SELECT zone AS id, sum(amount) AS v FROM fare GROUP BY zone"
    member = open_member(schema, define_share("g.t", "id:text, v:decimal", view))
    writes = [
        "INSERT INTO fare VALUES (1, 'a', 2)",
        "INSERT INTO fare VALUES (2, 'a', 0.5)",
        "UPDATE fare SET amount = 3",
    ]
    assert [member.commit_statements(sql).changes["g"][0][3][1] for sql in writes] == ["2", "2.5", "6"]
