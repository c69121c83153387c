"""Random statements whose lock sets do not conflict commute on SQLite, with equal results."""

import re
from dataclasses import replace
from random import Random

import pytest

from dejima.model import spans
from dejima.rules.locks import ranges
from dejima.rules.locks.planner import LockPlanner
from dejima.rules.locks.statements import StatementPlan
from tests.rules.lock_support import LockedDatabase, has_conflict

TABLES = [
    "(k INTEGER PRIMARY KEY, x <type> <constraint>, y <type> <constraint>)",
    "(k INTEGER PRIMARY KEY, x <type> <reference>, y <type>)",
    "(k <type> PRIMARY KEY, x <type> <reference>, y <type> <constraint>) WITHOUT ROWID",
    "(k <type> PRIMARY KEY, x <type> <constraint>, y <type>, UNIQUE (x, y))",
    "(k <type> UNIQUE, x <type> <reference>, y <type>)",
]
GRAMMAR = {
    "definition": TABLES,
    "type": ["INT", "INT", "INT", "INT", "TEXT", "TEXT COLLATE NOCASE", "TEXT COLLATE RTRIM", "REAL", ""],
    "constraint": ["", "", "UNIQUE", "UNIQUE ON CONFLICT IGNORE", "NOT NULL DEFAULT 2"],
    "reference": ["", "REFERENCES <table> (k) ON DELETE <action> ON UPDATE <action>"],
    "action": ["NO ACTION", "RESTRICT", "CASCADE", "SET NULL"],
    "index": ["(x)", "(y, x)", "(x COLLATE NOCASE)", "(x) WHERE y > 1", "(x, lower(y))", "(x + y)"],
    "unique": ["", "", "UNIQUE"],
    "timing": ["BEFORE", "AFTER", "AFTER"],
    "body": ["<write>", "SELECT RAISE(<raise>) WHERE EXISTS (<query>)"],
    "raise": ["IGNORE", "ABORT, 'refused'"],
    "table": ["a", "b", "c"],
    "column": ["k", "k", "k", "x", "x", "y"],
    "literal": [*"1234512345", "'1'", "'02'", "3.0", "' 4'", "2.5", "'2.5'", "'p'", "'P'", "'p '", "NULL"],
    "value": ["<literal>", ":p", ":q"],
    "comparison": ["<", "<=", ">", ">="],
    "limit": [*["<value>"] * 4, "<value> + 1", "-<value>", "<value> || ''", "(SELECT <value>)"],
    "relation": ["<table>", "<table>", "<table>", "<table>", "v", "(<query>)"],
    "join": ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"],
    "compound": ["UNION", "UNION ALL", "EXCEPT", "INTERSECT"],
    "aggregate": ["count(*)", "total(y)", "max(k)", "json_group_array(hex(k))", "count(*) OVER ()"],
    "alias": ["s", "t"],
    "filter": [
        *["t.<column> = <value>"] * 8,
        "<column> IS <value>",
        "t.<column> BETWEEN <value> AND <value>",
        "<value> < t.<column>",
        *["t.<column> <comparison> <limit>"] * 5,
        "<limit> <comparison> t.<column>",
        "+t.<column> <comparison> <limit>",
        "t.<column> <comparison> <limit> COLLATE NOCASE",
        "t.<column> = <value> AND t.<column> <comparison> <limit>",
        "<column> IN (<value>, <value>)",
        "(x, y) = (<value>, <value>)",
        "<filter> AND <filter>",
        "(<filter> OR <filter>)",
        "NOT <column> = <value>",
        "<column> = <value> IS NULL",
        "<column> = <value> COLLATE NOCASE",
        "<column> IN (SELECT <column> FROM <relation> t WHERE <filter>)",
        "<column> = (SELECT <column> FROM <relation> t WHERE <filter>)",
        "k = <value> AND NOT EXISTS (SELECT 1 FROM <relation> s WHERE <column> = t.<column>)",
    ],
    "query": [
        "SELECT * FROM <relation> t WHERE <filter>",
        "SELECT x AS k, k AS x, y FROM <relation> t",
        "SELECT t.k, s.x, s.y FROM <relation> t <join> <relation> s ON s.<column> = t.<column>",
        "SELECT t.k, s.k AS x, s.y FROM <table> t <join> <table> s ON s.k = t.x AND <alias>.k = <value>",
        "SELECT k, s.x, t.y FROM <table> t <join> <table> s USING (k)",
        "SELECT k, x, (SELECT y FROM <relation> s WHERE s.<column> = t.<column>) AS y FROM <table> t",
        "SELECT * FROM <table> <compound> SELECT <column>, x, y FROM <table>",
        "SELECT k, x, <aggregate> AS y FROM <table> GROUP BY <column>",
        "SELECT k, x, <aggregate> AS y FROM <table>",
        "SELECT * FROM <table> ORDER BY k LIMIT 2",
        "SELECT * FROM <table> NATURAL <join> (SELECT <column> FROM <table>)",
        "SELECT k, x, y FROM (SELECT (t.<column>), s.* FROM <table> t, <table> s)",
        "SELECT * FROM (WITH w (x, k, y) AS (SELECT * FROM <table>) SELECT k, x, y FROM w)",
    ],
    "policy": ["", "", "OR IGNORE", "OR REPLACE"],
    "source": ["<value>", "<value>", "<value>", "(SELECT x FROM <table> WHERE k = <value>)"],
    "write": [
        "INSERT <policy> INTO <table> VALUES (coalesce(<value>, 6), <source>, <value>)",
        "UPDATE <policy> <table> SET <column> = <source> WHERE <column> = <value>",
        "DELETE FROM <table> WHERE <column> = <value>",
        "UPDATE <policy> <table> SET <column> = <source> WHERE <column> <comparison> <value>",
    ],
    "insert": ["INSERT <policy> INTO <table> VALUES (:key, <value>, <value>)"],
    "statement": [
        *["SELECT * FROM (<query>) t WHERE <filter>", "<write>", "<insert>"] * 3,
        "INSERT INTO <table> (k, y) VALUES (:key, <value>) ON CONFLICT DO NOTHING",
        "<insert> ON CONFLICT (k) DO UPDATE SET x = excluded.x WHERE y > 2",
        "UPDATE <table> AS t SET y = (SELECT y FROM <relation> s WHERE s.k = t.x) WHERE <filter> RETURNING *",
        "UPDATE <table> AS t SET y = s.y FROM <table> s WHERE s.k = t.x AND <alias>.k = <value>",
        "DELETE FROM <table> AS t WHERE <filter>",
        "UPDATE a SET y = <value> WHERE k IN (SELECT k FROM a t WHERE <filter> ORDER BY y, k LIMIT 1)",
    ],
}
VALUES = [1, 2, 3, 4, 5, 1, 2, 3, 4, 5, "1", "02", "3.0", 4.0, 2.5, "p", "P", "p ", b"1", True]


def expand_grammar(text, random, grammar=GRAMMAR):
    return re.sub(
        r"<(\w+)>", lambda match: expand_grammar(random.choice(grammar[match[1]]), random, grammar), text
    )


def generate_statement(random, symbol="<statement>"):
    parameters = {name: random.choice([*VALUES, None]) for name in "pq"} | {"key": random.choice(VALUES)}
    return expand_grammar(symbol, random), parameters


def generate_database(random):
    statements = [expand_grammar(f"CREATE TABLE {name} <definition>", random) for name in "abc"]
    statements += [
        expand_grammar(f"CREATE <unique> INDEX {name}_i ON {name} <index>", random) for name in "abc"
    ]
    view_grammar = GRAMMAR | {"value": ["<literal>"], "relation": ["<table>"]}
    statements.append(expand_grammar("CREATE VIEW v AS <query>", random, view_grammar))
    for index in range(random.choice([0, 1, 3])):
        event, rows = random.choice([("INSERT", ["new"]), ("UPDATE", ["old", "new"]), ("DELETE", ["old"])])
        grammar = GRAMMAR | {"value": [f"{row}.{column}" for row in rows for column in "kxy"]}
        trigger = f"CREATE TRIGGER t{index} <timing> {event} ON <table> BEGIN <body>; END"
        statements.append(expand_grammar(trigger, random, grammar))
    database = LockedDatabase(";".join(statements))
    for _ in range(30):
        database.execute_statement(*generate_statement(random, "<insert>"))
    return database, statements


def normalize_outcome(outcome):
    """Drop hidden rowids, which an adapter allocates, and the order of rows."""
    if outcome is None:
        return None
    rows, operations = outcome
    changes = [(table, old and old[:3], new and new[:3]) for table, old, new in operations]
    return sorted(map(repr, rows)), sorted(map(repr, changes))


def find_violations(seed):
    """Return the number of pairs without a conflict, and those in which one changed the other's outcome."""
    random = Random(seed)
    database, schema = generate_database(random)
    statements = [generate_statement(random) for _ in range(80)]
    trials = [(statement, *database.run_trial(*statement)) for statement in statements]
    pair_count, violations = 0, []
    for first, first_outcome, first_locks in trials:
        if first_outcome is None or not first_outcome[1]:
            continue
        database.connection.execute("BEGIN")
        database.execute_statement(*first)
        database.connection.execute("SAVEPOINT second")
        for second, expected, second_locks in trials:
            if not has_conflict(first_locks, second_locks):
                pair_count += 1
                if normalize_outcome(database.execute_statement(*second)) != normalize_outcome(expected):
                    violations.append((schema, first, second))
                database.connection.execute("ROLLBACK TO second")
        database.connection.execute("ROLLBACK")
    return pair_count, violations


def test_statements_without_a_lock_conflict_commute():
    total_pair_count = 0
    for seed in range(60):
        pair_count, violations = find_violations(seed)
        assert not violations, f"seed={seed}"
        total_pair_count += pair_count
    assert total_pair_count > 20_000


def find_unconverted_bounds(limit, ordering, *arguments, find_bounds=ranges._find_bounds):
    """A fault: read numeric text as a number, even if the column compares it as text."""
    return find_bounds(limit, replace(ordering, name="numeric"), *arguments)


@pytest.mark.parametrize(
    ("owner", "method", "fault"),
    [
        (StatementPlan, "add_failure_locks", lambda *_: None),
        (LockPlanner, "_add_trigger_locks", lambda *_: None),
        (ranges, "_find_bounds", find_unconverted_bounds),
        (spans, "_is_below", lambda first, second: type(first) is type(second) is int and first <= second),
    ],
    ids=["failure_locks", "trigger_locks", "range_without_affinity", "range_without_its_ends"],
)
def test_commutation_check_detects_missing_locks(owner, method, fault, monkeypatch):
    monkeypatch.setattr(owner, method, fault)
    assert any(find_violations(seed)[1] for seed in range(60))
