"""A range condition conflicts with each write that changes its result, and with no write far outside it."""

import os
from contextlib import closing
from itertools import product
from random import Random

import psycopg
import pytest

from dejima.backends.postgresql import orderings
from dejima.engine.interface import TrialRequest
from dejima.model.spans import have_conflict, is_box, pack_locks
from dejima.model.transactions import Statement
from tests.rules.test_lock_soundness import expand_grammar
from tests.support.members import Member, build_step

SEED_COUNT = int(os.environ.get("DEJIMA_RANGE_SEED_COUNT", "1"))
TYPES = {
    "whole": "bigint",
    "exact": "numeric",
    "cents": "numeric(20, 2)",
    "single": "real",
    "wide": "double precision",
    "instant": "timestamptz",
    "local": "timestamp",
    "day": "date",
    "bytewise": 'text COLLATE "C"',
    "linguistic": 'text COLLATE "und-x-icu"',
    "label": "varchar(9)",
    "token": "uuid",
}
SCHEMA = f"""CREATE TABLE item (id int PRIMARY KEY, kind text, {", ".join(map(" ".join, TYPES.items()))});
{"".join(f"CREATE INDEX ON item (kind, {name});" for name in TYPES)}
CREATE VIEW all_items AS SELECT * FROM item;"""
NUMBERS = ["-3", "0", "2", "3", "2.5", "2.675", "0.1", "16777217", "9007199254740993", "-0.1"]
TIMES = [
    *(f"2024-03-{day} {time}" for day, time in product(("09", "10"), ("00:00", "02:30", "07:00:00.000001"))),
    *("2024-03-10", "2024-11-03 01:30", "2024-11-03T01:30:00-04:00", "2024-11-03T05:45:00Z"),
    *("2024-03-10 07:00:00.0000009+00", "2024-03-10 00:00+0530", "infinity", "-infinity"),
    *("0044-03-15 BC", "12024-01-01", "now", "today"),
]
TEXTS = ["", "a", "a ", "a\t", "a \t", "A", "B", "ab", "é", "_", "😀", "10", "9"]
UUIDS = [f"{digit * 8}-0000-4000-8000-{digit * 12}" for digit in "09aF"]
NUMBER_GRAMMAR = {
    "stored": NUMBERS,
    "text": NUMBERS,
    "limit": [
        *("<text>", "'<text>'", ":p", ":p", "<text> + 1", "-(<text>)", "2 * <text>", "(<text>)::int8"),
        *("CAST(:p AS numeric)", "CAST(:p AS bigint)", "'<text>'::real", "'<text>'::float8", "'NaN'"),
    ],
}
TIME_GRAMMAR = {
    "stored": TIMES[:-2],
    "text": TIMES,
    "type": ["date", "timestamp", "timestamptz"],
    "interval": [
        *("interval '1 day'", "interval '1 day 07:00'", "interval '7 hours ago'", "'1 month'::interval"),
        *("interval '1.9' day", "7 * interval '1 hour'"),
    ],
    "limit": [
        *("'<text>'", ":p", "<type> '<text>'", "CAST(:p AS <type>)", "'<text>'::<type> + <interval>"),
        *("now() - <interval>", "current_date - 400", "date_trunc('day', <type> '<text>')"),
        *("<type> '<text>' AT TIME ZONE 'Asia/Tokyo'", ":p AND CAST(:p AS date) IS NOT NULL"),
        *("to_timestamp(1710054000)", "localtimestamp"),
    ],
}
TEXT_GRAMMAR = {
    "stored": TEXTS,
    "text": TEXTS,
    "limit": ["'<text>'", ":p", "CAST(:p AS text)", "'<text>'::char(3)", "'<text>' COLLATE \"und-x-icu\""],
}
GRAMMARS = {
    **dict.fromkeys(("whole", "cents"), NUMBER_GRAMMAR),
    **dict.fromkeys(("exact", "single", "wide"), NUMBER_GRAMMAR | {"stored": [*NUMBERS, "NaN", "-Infinity"]}),
    **dict.fromkeys(("instant", "local", "day"), TIME_GRAMMAR),
    **dict.fromkeys(("bytewise", "linguistic", "label"), TEXT_GRAMMAR),
    "token": {"stored": UUIDS, "text": UUIDS, "limit": ["'<text>'", ":p", "CAST(:p AS uuid)"]},
}
QUERY_GRAMMAR = {
    "operator": ["<", "<=", ">", ">=", "="],
    "range": [*["<column> <operator> <limit>"] * 4, "<column> BETWEEN <limit> AND <limit>"],
    "condition": ["<range>", "<range>", "kind = 'a' AND <range>", "kind IN ('a', 'c') AND <range>"],
    "query": [
        *["SELECT id FROM item WHERE <condition>"] * 3,
        "SELECT id FROM all_items WHERE <condition>",
        "SELECT id FROM item WHERE id IN (SELECT id FROM item WHERE <condition>)",
    ],
}


@pytest.fixture(scope="module", params=["UTC", "America/New_York"])
def member(request, create_postgresql_database):
    url = create_postgresql_database()
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"ALTER DATABASE {connection.info.dbname} SET TimeZone = '{request.param}'")
    with closing(Member(url, SCHEMA)) as member:
        yield member


def generate_insertion(random, row_id):
    values = (
        f"'{random.choice(GRAMMARS[name]['stored'])}'{'::numeric' * (name == 'whole')}"
        if random.random() < 0.95
        else "NULL"
        for name in TYPES
    )
    return f"INSERT INTO item VALUES ({row_id}, '{random.choice('ab')}', {', '.join(values)})"


def generate_query(random, columns):
    grammar = GRAMMARS[column := random.choice(columns)]
    sql = expand_grammar("<query>", random, grammar | QUERY_GRAMMAR | {"column": [column]})
    value = random.choice(grammar["text"])
    if grammar["text"] is NUMBERS and random.random() < 0.6:
        value = float(value) if "." in value else int(value)
    return Statement(sql, {"p": value})


def find_violations(member, seed, columns=tuple(TYPES)):
    """Return how many rows were outside the boxes of queries, and the queries that such a row matches."""
    random = Random(seed)
    insertions = [member.run_statements(generate_insertion(random, row_id)) for row_id in range(40)]
    operations = [operation for trial in insertions for operation in trial.operations]
    packed_locks = pack_locks({key: mode for trial in insertions for key, mode in trial.locks.items()})
    outside_count = 0
    for query in (generate_query(random, columns) for _ in range(250)):
        locks = member.run_statements(query).locks
        [result] = member.run_steps([build_step(query)], operations).steps
        if result.refusal is None and any(map(is_box, locks)):
            matches = {row_id for (row_id,) in result.results[0].rows}
            outside = {index for index, each in enumerate(insertions) if not have_conflict(locks, each.locks)}
            outside_count += len(outside)
            if matches & outside or (matches and not have_conflict(locks, packed_locks)):
                return outside_count, [(query, [operations[index] for index in matches & outside])]
    return outside_count, []


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_row_outside_the_box_of_a_random_query_does_not_match_it(member, seed):
    outside_count, violations = find_violations(member, seed)
    assert violations == []
    assert outside_count > 1500


@pytest.mark.parametrize(
    ("column", "owner", "name", "fault"),
    [
        ("single", orderings, "widen_number", lambda number, _: (number, number)),
        ("day", orderings._TimeOrdering, "_include_date", lambda _, low, high: (low, high)),
        ("bytewise", orderings._TextOrdering, "find_value_bounds", lambda _, value: (value, value)),
    ],
    ids=["rounding", "time_of_day", "trailing_spaces"],
)
def test_random_queries_detect_a_box_that_is_too_narrow(member, column, owner, name, fault, monkeypatch):
    monkeypatch.setattr(owner, name, fault)
    assert any(find_violations(member, seed, [column])[1] for seed in range(20))


@pytest.mark.parametrize(
    ("condition", "column", "inside", "outside"),
    [
        ("whole < 3000", "whole", "2999", "3000"),
        ("exact >= 10.25", "exact", "10.25", "10.24"),
        (
            "instant < timestamptz '2024-01-01 00:00Z' + interval '9 second'",
            "instant",
            "2024-01-01 00:00:08Z",
            "2024-01-01 00:00:09Z",
        ),
        (
            "instant BETWEEN '2024-01-01' AND '2024-01-01 01:00'",
            "instant",
            "2024-01-01 01:00",
            "2024-01-01 01:01",
        ),
        ("instant < now() - interval '30 days'", "instant", "2020-01-01", "now"),
        ("local < now() - interval '30 days'", "local", "2020-01-01", "now"),
        ("day > '2024-01-31'", "day", "2024-02-01", "2024-01-31"),
        ("bytewise < 'ride-0100'", "bytewise", "ride-0099", "ride-0101"),
        ("kind = 'a' AND whole < 5", "whole", "4", "5"),
    ],
)
@pytest.mark.parametrize("verb", ["DELETE FROM item WHERE {}", "SELECT 1 FROM item WHERE {} LIMIT 9"])
def test_range_conflicts_only_with_its_own_rows(member, verb, condition, column, inside, outside):
    locks = member.run_statements(verb.format(condition)).locks
    sql = f"INSERT INTO item (id, kind, {column}) VALUES (1, 'a', '{{}}')"
    writes = [member.run_statements(sql.format(value)) for value in (inside, outside)]
    assert [have_conflict(locks, write.locks) for write in writes] == [True, False]


@pytest.mark.parametrize(
    ("condition", "value", "row", "is_narrow"),
    [
        ("single = :p AND id = :p", "16777217", "(id, single) VALUES (16777216, 16777216)", False),
        ("id <> :p AND kind = CAST(:p AS text)", "007", "(id, kind) VALUES (1, '7')", True),
        (
            "day = :p AND local >= :p",
            "2024-06-01 12:00",
            "(id, day, local) VALUES (1, '2024-06-01', '2024-06-01')",
            False,
        ),
        ("kind = :p AND label = :p", "a", "(id, kind, label) VALUES (1, 'a', 'a')", True),
        ("id = ANY(:p) AND whole = ANY(:p)", "[1, 2]", "(id, whole) VALUES (1, 2)", True),
        (
            "instant <= :p AND instant >= :p",
            "2024-06-01T12:00:00Z",
            "(id, instant) VALUES (1, '2024-06-01 12:00Z')",
            True,
        ),
    ],
)
def test_lock_covers_a_string_parameter_with_several_uses(member, condition, value, row, is_narrow):
    query, insertion = (
        Statement(f"SELECT id FROM item WHERE {condition}", {"p": value}),
        f"INSERT INTO item {row}",
    )
    assert len(member.run_statements(insertion, query).steps[0].results[1].rows) == 1
    locks = member.run_statements(query).locks
    assert have_conflict(locks, member.run_statements(insertion).locks)
    if is_narrow:
        other_insertion = "INSERT INTO item (id, kind, instant) VALUES (9, 'z', '2000-01-01 00:00Z')"
        assert not have_conflict(locks, member.run_statements(other_insertion).locks)


def test_text_range_under_a_linguistic_collation_locks_the_table(member):
    assert ("item",) in member.run_statements("SELECT 1 FROM item WHERE linguistic < 'b'").locks


def test_invalid_limit_is_reported_as_an_error_of_the_statement(member):
    sql = "DELETE FROM item WHERE {} < now() - interval 'soon'"
    assert member.get_refusal(sql.format("instant")).code == member.get_refusal(sql.format("now()")).code


@pytest.mark.parametrize("order", [slice(None), slice(None, None, -1)], ids=["write_first", "read_first"])
def test_steps_that_conflict_through_a_range_are_not_interleaved(member, order):
    insertion = build_step("INSERT INTO item (id, whole) VALUES (1, 5)")
    query = build_step("SELECT 1", "SELECT count(*) FROM item WHERE whole < 9")
    for _ in range(40):  # A conflict pauses the interleaving for some calls.
        trials = member.database.run_trials([TrialRequest([step]) for step in (insertion, query)[order]])
        assert trials[order][1].steps[0].results[1].rows == [(0,)]
        results = member.run_steps([query, insertion][order]).steps[order]
        assert results[0].results[1].rows == [(int(order.step == -1),)]
