"""Generated views, data and updates against full recomputation, on every backend."""

from contextlib import closing

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from dejima.model.transactions import Statement
from tests.engine.test_view_deltas import INSERT, REJECTING_PUTBACKS, SCHEMA, WRITES, run_checked_trial
from tests.support.members import Member, build_step, define_share

SETTINGS = settings(deadline=None, database=None, suppress_health_check=list(HealthCheck))
GRAMMAR = {
    "column": ["t.x", "t.y", "t.id"],
    "number": ["0", "1", "2", "-1"],
    "comparison": ["=", "<>", "<", ">="],
    "value": [
        *["{column}"] * 8,
        "({value} + {value})",
        "({number} - {value} * 3) / 2",
        "coalesce({value}, {number})",
        "CASE {column} WHEN {number} THEN {value} WHEN 3 THEN 7 END",
        "CASE WHEN {filter} THEN {value} ELSE {number} END",
    ],
    "filter": [
        *["{value} {comparison} {number}"] * 3,
        "{column} {comparison} {column}",
        "{column} IN (1, {number})",
        "{column} IS NOT NULL",
        "t.x = {number} OR t.y = {number}",
        "({filter} OR {column} IS NULL)",
        "{filter} AND {filter}",
        "NOT ({filter})",
    ],
    "table": ["a", "b", "c"],
    "keyed": ["a", "b"],
    "link": ["u.id = t.x", "u.id = t.id", "u.id = t.y AND u.x > 0"],
    "any_link": ["{link}", "u.x = t.x", "u.y < t.y"],
    "not": ["", "NOT"],
    "membership": [
        "{not} EXISTS (SELECT 1 FROM {table} u WHERE {any_link})",
        "{value} {not} IN (SELECT {value} FROM {table} t {where})",
    ],
    "join": ["JOIN", "LEFT JOIN"],
    "rows": ["SELECT t.id, {value} AS v FROM {table} t WHERE {filter}"],
    "aggregate": [
        "count(*)",
        "count({value})",
        "sum({value})",
        "sum(t.y) - count(t.y)",
        "CAST(avg({value}) * 60 AS INTEGER)",
        "min({value})",
        "max({value})",
    ],
    "having": ["", "", "HAVING {aggregate} {comparison} 2"],
    "where": ["", "WHERE {filter}"],
}
VIEW_CLASSES = {
    "projection": ["{rows}", "SELECT {value} AS id, {value} AS v FROM {table} t {where}"],
    "joins": [
        "SELECT t.id, {value} AS v FROM {keyed} t {join} {table} u ON {link} {where}",
        "SELECT t.id, u.y AS v FROM {keyed} t {join} {table} u ON {link} {where}",
    ],
    "subquery": ["SELECT id, {value} AS v FROM {keyed} t WHERE {membership}"],
    "set_operation": [
        *(f"{{rows}} {operator} {{rows}}" for operator in ("UNION", "UNION ALL", "EXCEPT", "INTERSECT")),
        "SELECT DISTINCT {value} AS id, 0 AS v FROM {table} t {where}",
    ],
    "grouping": [
        *["SELECT x AS id, {aggregate} AS v FROM {table} t {where} GROUP BY x {having}"] * 3,
        "SELECT 1 AS id, {aggregate} AS v FROM {table} t {where} {having}",
        "SELECT u.x AS id, {aggregate} AS v FROM {table} t {join} {table} u ON {link} GROUP BY u.x {having}",
    ],
}


class Expansion:
    """Maps each grammar symbol to a random text."""

    def __init__(self, random):
        self.random = random

    def __getitem__(self, symbol):
        return self.random.choice((GRAMMAR | VIEW_CLASSES)[symbol]).format_map(self)


def generate_write(random):
    values = {name: random.choice([0, 1, 1, 2, 3, None]) for name in "xy"}
    sql = random.choice([INSERT, INSERT, *WRITES]).format(random.choice("abc"))
    return Statement(sql, values | {"id": random.randrange(5)})


@pytest.mark.parametrize("view_class", VIEW_CLASSES)
def test_generated_view_deltas_equal_full_recomputation(database_url, view_class):
    @settings(SETTINGS, max_examples=20 if database_url.startswith("sqlite") else 6)
    @given(st.randoms(use_true_random=True))
    def check_view(random):
        view = Expansion(random)[view_class]
        if database_url.startswith("mysql"):  # Its `/` and its sum() yield decimals.
            view = view.replace(" / ", " DIV ").replace("AS INTEGER", "AS SIGNED")
            view = f"SELECT id, v DIV 1 AS v FROM ({view}) AS sums" if "sum(" in view else view
        share = define_share("g.t", "id, v", view, **REJECTING_PUTBACKS)
        with closing(Member(database_url, SCHEMA, share)) as member:
            deletion = build_step(*(f"DELETE FROM {table}" for table in "abc"), is_partial=True)
            undecided = [member.database.run_trial([deletion])]
            for _ in range(12):
                transactions = [[generate_write(random) for _ in range(size)] for size in (1, 1, 3, 1, 2)]
                base = [operation for trial in undecided for operation in trial.operations]
                trial = run_checked_trial(member.database, view, transactions, base)
                undecided += [trial] if random.random() < 0.7 else []
                while undecided and random.random() < 0.7:
                    member.apply_trial(undecided.pop(0))

    check_view()
