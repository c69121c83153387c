"""Expressions have the value that the database gives them, wherever the peer evaluates them."""

from decimal import Decimal
from itertools import product
from random import Random

import pytest

from dejima.config.model import ColumnType, RejectRule
from dejima.errors import ConfigurationError
from dejima.model.transactions import RefusalError, Statement
from dejima.model.values import canonicalize_value
from dejima.rules.views.images import RowExpression
from dejima.rules.views.plan import compile_view
from dejima.sql.expressions.operators import UndefinedResultError
from dejima.sql.expressions.terms import compile_term
from tests.engine.test_view_deltas import REJECTING_PUTBACKS
from tests.support.members import define_share

GRAMMAR = {
    "number": [
        *["small", "medium", "large"] * 3,
        *["0", "3", "-7", "2147483647", "4294967296"],
        *(f"({{number}} {operator} {{number}})" for operator in "+-*/%"),
        "- ({number})",
        "coalesce({number}, {number})",
        "CASE WHEN {truth} THEN {number} END",
        "CASE {text} WHEN 'a' THEN 1 ELSE {number} END",
    ],
    "text": [*["label"] * 3, "'a'", "'it''s'", "({text} || {text})", "coalesce({text}, '')"],
    "truth": [
        *(f"{{number}} {operator} {{number}}" for operator in ("=", "<>", "<", "<=", ">", ">=")),
        "{number} IS DISTINCT FROM {number}",
        "{text} = {text}",
        "{text} IS NOT NULL",
        "{number} IN (0, 5, NULL)",
        "label NOT IN ('a', '7')",
        "flag",
        "({truth}) IS TRUE",
        "NOT {truth}",
        "{truth} AND {truth}",
        "({truth} OR {truth})",
    ],
}
DIALECT_NUMBERS = {
    "sqlite": ["min({number}, {number})", "max({number}, 1)", "({number} / 100.0)", "({truth})", "label"],
    "mysql": ["least({number}, {number})", "({number} DIV 7)", "({number} / 64)", "({truth})", "price"],
    "postgresql": [
        "least({number}, {number})",
        "greatest({number}, 1)",
        "({number})::smallint",
        *["price", "({number} * 0.01)", "({number} / 100.0)", "round({number} * 0.5)", "({number})::numeric"],
    ],
}
SCHEMA = """CREATE TABLE item (id integer PRIMARY KEY,
    small smallint, medium integer, large bigint, label text, flag boolean, price numeric);"""


def define_view(view, columns="id, value:text", **options):
    return define_share("g.t", columns, view, **REJECTING_PUTBACKS | options)


def generate_expression(random, grammar, symbol):
    class Expansion:
        def __getitem__(self, name):
            return random.choice(grammar[name]).format_map(self)

    return Expansion()[symbol]


def test_python_evaluation_equals_the_database_wherever_it_is_defined(open_member, database_url):
    dialect, random = database_url.partition(":")[0], Random(0)
    grammar = GRAMMAR | {"number": GRAMMAR["number"] + DIALECT_NUMBERS[dialect]}
    expressions = {generate_expression(random, grammar, symbol) for symbol in list(GRAMMAR) * 60}
    if dialect == "mysql":
        expressions = {sql.replace("IS DISTINCT FROM", "<=>") for sql in expressions}
    shares = [
        define_share(
            f"g.t{index}", "id, value:text", f"SELECT id, {sql} AS value FROM item", **REJECTING_PUTBACKS
        )
        for index, sql in enumerate(sorted(expressions))
    ]
    mistyped = [2.5, "x"] if dialect == "sqlite" else []
    domains = [[None, 0, 5, -19, 2**bits - 1, -(2**bits), *mistyped] for bits in (15, 31, 63)]
    rows = random.sample(
        list(
            product(
                *domains,
                [None, "a", "7", "é "],
                [None, True, False],
                [None, "-2.50", "0.000001", "1e12" if dialect == "mysql" else "1e20", "7"],
            )
        ),
        12,
    )
    member = open_member(SCHEMA)
    insert = "INSERT INTO item VALUES (:c0, :c1, :c2, :c3, :c4, :c5, :c6)"
    for row_id, row in enumerate(rows):
        member.commit_statements(
            Statement(insert, {f"c{n}": value for n, value in enumerate((row_id, *row))})
        )
    stored_rows = member.select_rows("SELECT * FROM item")
    catalog = member.database.executor.backend.catalog
    inspector = member.database.executor.backend.create_view_inspector(catalog)
    names, compared_count = [column.name for column in catalog.tables["item"].columns], 0
    for share, table in shares:
        plan = compile_view(share.view, table, inspector, "peer.toml", "view")
        for output in (branch.outputs[1] for branch in plan.branches):
            for row in stored_rows if isinstance(output, RowExpression) else ():
                indexes = {f"p{n}": names.index(name) for n, (_, name) in enumerate(output.inputs)}
                try:
                    actual = compile_term(output.term, indexes)(row, None)
                except UndefinedResultError:
                    continue
                try:
                    [(_, expected)] = member.select_rows(f"{share.view} WHERE id = {row[0]}")
                except RefusalError:
                    with pytest.raises(RefusalError):  # Only a constant may fail: no peer accepts that view.
                        member.select_rows(f"{share.view} WHERE id = -1")
                    break
                if isinstance(actual, Decimal):
                    actual, expected = (
                        canonicalize_value(each, ColumnType.DECIMAL) for each in (actual, expected)
                    )
                assert repr(actual) == repr(expected), (share.view, row)
                compared_count += 1
    assert compared_count > 400


@pytest.mark.parametrize(
    ("database_url", "expression"),
    [
        ("sqlite", "body ->> 'http.status'"),
        ("sqlite", "body -> '$.list' ->> -1"),
        ("sqlite", "+kind = 5"),
        ("sqlite", "kind NOT IN ('private') IS TRUE"),
        ("sqlite", "id || 2 * 3"),
        ("sqlite", "CAST(kind AS NUMERIC)- -0x10 -- comment\n"),
        ("postgresql", "(body::jsonb ->> 'http.status')::int"),
        ("postgresql", "(body::jsonb -> 'list' ->> -1)::int"),
        ("postgresql", "(id = 2 IS NULL)::int"),
        ("postgresql", "coalesce(nullif(id, 1), '7') / 2"),
        ("postgresql", "(2 ^ id ^ 3)::int + position('s' IN body)"),
    ],
    indirect=["database_url"],
)
def test_view_expression_runs_as_written(open_member, expression):
    view = f"SELECT id, {expression} AS value FROM event"
    schema = "CREATE TABLE event (id integer PRIMARY KEY, kind text, body text)"
    member = open_member(schema, define_view(view, "id, value"))
    step = member.commit_statements(
        """INSERT INTO event VALUES (1, '5', '{"http.status": 2, "list": [3, 4]}')"""
    )
    assert [change[3] for change in step.changes["g"]] == member.select_rows(view)


ORDER_SCHEMAS = {
    "sqlite": "CREATE TABLE tag (id int PRIMARY KEY, name text COLLATE NOCASE, km real, price numeric)",
    "postgresql": """CREATE EXTENSION citext; CREATE TABLE tag (
        id int PRIMARY KEY, name citext, km float8, price numeric, code char(3), weight real)""",
}


@pytest.mark.parametrize(
    ("database_url", "view"),
    [
        *product(
            ORDER_SCHEMAS,
            [
                "SELECT count(*) AS id, name AS value FROM tag GROUP BY name",
                "SELECT DISTINCT 1 AS id, label AS value FROM (SELECT name AS label FROM tag) AS s",
                "SELECT 1 AS id, min(name) AS value FROM tag",
                "SELECT id, name AS value FROM tag UNION SELECT id + 1, name FROM tag",
            ],
        ),
        ("postgresql", "SELECT 1 AS id, sum(km * 2)::text AS value FROM tag"),
        ("postgresql", "SELECT id, (SELECT avg(t.km + u.id) FROM tag u)::text AS value FROM tag t"),
        ("postgresql", "SELECT count(*) AS id, price::text AS value FROM tag GROUP BY price"),
        ("postgresql", "SELECT id, name::text AS value FROM tag UNION ALL SELECT -id, code FROM tag"),
    ],
    indirect=["database_url"],
)
def test_view_without_one_definite_result_is_refused(open_member, database_url, view):
    with pytest.raises(ConfigurationError, match=r"order|different branches"):
        open_member(ORDER_SCHEMAS[database_url.partition(":")[0]], define_view(view))


def test_normalized_grouping_is_accepted(open_member, database_url):
    view = "SELECT lower(name) AS id, sum(price) AS value FROM tag GROUP BY lower(name)"
    member = open_member(
        ORDER_SCHEMAS[database_url.partition(":")[0]], define_view(view, "id:text, value:decimal")
    )
    step = member.commit_statements("INSERT INTO tag (id, name, price) VALUES (1, 'a', 0.5), (2, 'A', 2)")
    assert step.changes["g"] == [("t", ("a",), None, ("a", "2.5"))]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT van.id, d.name AS value FROM van JOIN depot d ON d.id = depot_id JOIN depot e ON e.id = d.id",
        "SELECT id, 'north' AS value FROM van WHERE state IN ('free', 'booked') AND state NOT IN ('a', 'b')",
    ],
)
def test_share_can_select_from_a_stored_view(open_member, query):
    schema = f"""CREATE TABLE depot (id int PRIMARY KEY, name text); INSERT INTO depot VALUES (1, 'north');
        CREATE TABLE van (id int PRIMARY KEY, depot_id int, state varchar(9)); CREATE VIEW item AS {query}"""
    member = open_member(schema, define_view("SELECT * FROM item"))
    step = member.commit_statements("INSERT INTO van VALUES (5, 1, 'free'), (6, 2, 'sold')")
    assert step.changes["g"] == [("t", (5,), None, (5, "north"))]


JOB_SCHEMA = """CREATE TABLE job (id int PRIMARY KEY, fare {}, starts_at timestamptz);
CREATE TABLE shift (starts_at timestamptz); INSERT INTO shift VALUES ('2026-03-15 09:00:00+00:00');"""
JOB_COLUMNS = "id, fare:decimal, starts_at:timestamp"


@pytest.mark.parametrize(
    ("condition", "is_rejected"),
    [
        ("new.fare < 100", True),
        ("new.fare > 100", False),
        ("new.fare BETWEEN 3 AND 21", True),
        ("new.fare = 20.50", True),
        ("new.starts_at < (SELECT starts_at FROM shift)", True),
        ("new.starts_at = '2026-03-15 01:00:00-05:00'", True),
        ("new.starts_at > '2026-03-15 07:00:00Z'", False),
    ],
)
def test_reject_rule_compares_values_and_not_their_text(open_member, condition, is_rejected):
    share = define_share("g.t", JOB_COLUMNS, "SELECT * FROM job", reject=(RejectRule(condition, "no"),))
    member = open_member(JOB_SCHEMA.format("numeric"), share)
    [step] = member.run_incoming(("g", [("t", (1,), None, (1, "20.5", "2026-03-15T06:00:00+00:00"))])).steps
    assert (step.refusal and step.refusal.code) == ("rule_rejected" if is_rejected else None)


@pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
def test_shared_table_stores_text_exactly_and_compares_it_by_value(open_member):
    member = open_member(JOB_SCHEMA.format("text"), define_share("g.t", JOB_COLUMNS, "SELECT * FROM job"))
    row = (1, "10.000000000000000000001", "2026-03-15T06:00:00+00:00")
    member.commit_statements("INSERT INTO job VALUES (2, '9', '2026-03-15 10:00:00.120 +01:00')")
    member.apply_trial(member.run_incoming(("g", [("t", (1,), None, row)])))
    assert member.select_rows("SELECT id, fare FROM g_t WHERE fare > 10") == [row[:2]]
    assert member.select_rows(f"SELECT id FROM g_t WHERE starts_at = '{row[2]}'") == [(1,)]
    result = member.reader.execute_query(Statement("SELECT id, starts_at FROM g_t ORDER BY starts_at"), 60)
    assert ([row[0] for row in result.rows], result.column_types) == ([1, 2], ["int", "timestamptz"])


@pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
def test_rules_keep_all_digits_of_a_decimal(open_member):
    options = {
        "on_update": "UPDATE job SET fare = coalesce(iif(new.fare > 9, new.fare, NULL), 0) WHERE id = old.id",
        "reject": (RejectRule("new.fare < old.fare", "reduced"),),
    }
    member = open_member(
        JOB_SCHEMA.format("text"), define_share("g.t", JOB_COLUMNS, "SELECT * FROM job", **options)
    )
    member.commit_statements("INSERT INTO job VALUES (1, '12345678901234567.85', NULL)")
    lower, old, higher = ((1, f"12345678901234567.8{digit}", None) for digit in "159")
    [reduced], [raised] = (
        member.run_incoming(("g", [("t", (1,), old, new)])).steps for new in (lower, higher)
    )
    assert (reduced.refusal.message, raised.refusal) == ("reduced", None)
