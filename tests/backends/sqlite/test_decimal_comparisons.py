"""A SQLite rule compares a shared decimal as PostgreSQL compares a numeric, or refuses the value."""

from contextlib import closing

import psycopg
import pytest

from dejima.config.model import RejectRule
from tests.support.members import Member, define_share, have_conflict

SCHEMA = """CREATE TABLE job (id int PRIMARY KEY, fare {0});
CREATE TABLE tariff (id int PRIMARY KEY, exact_fare {0}, fare numeric);
INSERT INTO tariff VALUES (1, '100.000000000000000001', 100), (2, '9', 0.1);"""
FARES = (
    "100",
    "100.000000000000000001",
    "99.999999999999999999",
    "0.1",
    "0.100000000000000000001",
    "9",
    "-5",
    None,
)


def open_member(directory, **options):
    share = define_share("g.t", "id, fare:decimal", "SELECT id, fare FROM job", **options)
    return closing(Member(f"sqlite:///{directory}/member.db", SCHEMA.format("text"), share))


def insert_fare(member, fare):
    return member.run_incoming(("g", [("t", (1,), None, (1, fare))]))


@pytest.mark.parametrize(
    "condition",
    [
        "new.fare>100",
        "100 <= /* comment */ (new.fare)",
        "new.fare = 0.1 OR new.fare<-4.5",
        "new.fare <> 100.000000000000000001",
        "new.fare > '100'",
        "new.fare >= 1e2",
        "new.fare > 99 + new.id",
        "new.fare NOT BETWEEN 0.1 AND 100",
        "100 BETWEEN 9 AND new.fare",
        "new.fare IN (0.1, 100, NULL)",
        "new.fare IS NULL",
        "new.fare IS DISTINCT FROM 100",
        "new.fare IN (SELECT exact_fare FROM tariff)",
        "new.fare NOT IN (SELECT fare FROM tariff UNION SELECT 9)",
        "new.fare < (SELECT exact_fare FROM tariff WHERE id = 1)",
        "new.fare > (SELECT max(fare) FROM tariff WHERE fare <= new.fare)",
        "EXISTS (SELECT 1 FROM tariff AS t WHERE t.fare = new.fare)",
        "EXISTS (SELECT 1 FROM tariff WHERE coalesce(new.fare, 0) < exact_fare AND id = 1)",
        "CASE WHEN new.fare > 9 THEN new.fare ELSE 200 END > 100",
        "CASE new.fare WHEN 100 THEN true WHEN 0.1 THEN true ELSE false END",
    ],
)
def test_reject_rule_has_the_result_of_postgresql(tmp_path, postgresql_url, condition):
    query = f"SELECT {condition} FROM (SELECT 1 AS id, %s::numeric AS fare) AS new"
    with (
        psycopg.connect(postgresql_url) as reference,
        open_member(tmp_path, reject=(RejectRule(condition, "no"),)) as member,
    ):
        reference.execute(SCHEMA.format("numeric"))
        for fare in FARES:
            expected_code = "rule_rejected" if reference.execute(query, [fare]).fetchone()[0] else None
            refusal = insert_fare(member, fare).steps[0].refusal
            assert (refusal and refusal.code) == expected_code, fare


@pytest.mark.parametrize(
    "condition",
    [
        "new.fare * 100 >= 115",
        "100*new.fare=115",
        "new.fare + 0.1 + 0.1 = 0.3",
        "1 - 2 - new.fare * 3 * 2 = -1.6",
        "new.fare / 2 = 2.5",
        "-new.fare * 100 = -115",
        "(new.fare /* comment */ - 1) * (new.fare + 1) = 0.3225",
        "abs(1.1 - new.fare) * 100 = 5",
        "coalesce(new.fare, 1.15) * 100 = 115",
        "CASE WHEN new.fare > 1 THEN new.fare ELSE 3 END * 100 = 115",
        "new.fare % 1 = 0.15",
        "new.fare + 7 % 4 = 8",
        "2 + new.fare * 100 % 10 = 7",
        "7 % 4 * new.fare = 0.3",
        "7 / 2 * new.fare = 0.3",
        "CAST(new.fare AS INTEGER) / 2 = 2",
        "new.fare * (SELECT fare FROM tariff WHERE id = 1) = 115",
        "new.fare = 0.1 * new.id OR new.fare = 2.3 / 2",
        "new.fare * 3 IN (0.3, 3.45)",
        "new.fare * 100 BETWEEN 115 AND 116",
    ],
)
def test_reject_rule_computes_as_postgresql(tmp_path, postgresql_url, condition):
    query = f"SELECT {condition} FROM (SELECT 1 AS id, $1::numeric AS fare) AS new"
    with (
        psycopg.connect(postgresql_url, cursor_factory=psycopg.RawCursor) as reference,
        open_member(tmp_path, reject=(RejectRule(condition, "no"),)) as member,
    ):
        reference.execute(SCHEMA.format("numeric"))
        for fare in ("1.15", "1.14", "0.1", "5", "-5", "0", None):
            expected_code = "rule_rejected" if reference.execute(query, [fare]).fetchone()[0] else None
            refusal = insert_fare(member, fare).steps[0].refusal
            assert (refusal and refusal.code) == expected_code, fare


@pytest.mark.parametrize(
    ("operand", "expected_row_count"), [("* 100", 2), ("* '100'", 2), ("* 99", 0), ("/ 0", 0)]
)
def test_putback_compares_the_decimal_result(tmp_path, operand, expected_row_count):
    statement = f"UPDATE tariff SET fare = 7 WHERE new.fare {operand} >= 115"
    with open_member(tmp_path, on_insert=f"INSERT INTO job VALUES (new.id, new.fare); {statement}") as member:
        member.apply_trial(insert_fare(member, "1.15"))
        assert member.select_rows("SELECT count(*) FROM tariff WHERE fare = 7") == [(expected_row_count,)]


@pytest.mark.parametrize(
    ("output", "stored", "fare", "expected_value"),
    [
        ("fare / 100.0", "{}.fare * 100", "1.1", 110),
        ("round(fare + 0.2, 2)", "{}.fare - 0.2", "0.3", 0.1),
        ("fare + 0.2", "{}.fare - 0.2", "0.3", None),
    ],
)
def test_putback_stores_and_finds_the_decimal_result(sqlite_url, output, stored, fare, expected_value):
    """The last view would show 0.1 as 0.30000000000000004."""
    share = define_share(
        "g.t",
        "id, fare:decimal",
        f"SELECT id, {output} AS fare FROM job",
        on_insert=f"INSERT INTO job VALUES (new.id, {stored.format('new')})",
        on_update="reject",
        on_delete=f"DELETE FROM job WHERE id = old.id AND fare = {stored.format('old')}",
    )
    with closing(Member(sqlite_url, SCHEMA.format("real"), share)) as member:
        trial = insert_fare(member, fare)
        if expected_value is None:
            assert trial.steps[0].refusal.code == "putback_mismatch"
            return
        member.apply_trial(trial)
        assert member.select_rows("SELECT fare FROM job") == [(expected_value,)]
        member.apply_trial(member.run_incoming(("g", [("t", (1,), (1, fare), None)])))
        assert member.select_rows("SELECT fare FROM job") == []


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE tariff SET fare = 7 WHERE fare < new.fare",
        "REPLACE INTO tariff SELECT id, exact_fare, 7 FROM tariff WHERE fare < new.fare",
        "UPDATE tariff SET fare = iif(fare < new.fare, 7, fare)",
    ],
)
@pytest.mark.parametrize(("fare", "expected_row_count"), [("100", 1), ("100.000000000000000001", 2)])
def test_putback_selects_rows_by_exact_comparison(tmp_path, statement, fare, expected_row_count):
    with open_member(tmp_path, on_insert=f"INSERT INTO job VALUES (new.id, new.fare); {statement}") as member:
        member.apply_trial(insert_fare(member, fare))
        assert member.select_rows("SELECT count(*) FROM tariff WHERE fare = 7") == [(expected_row_count,)]


@pytest.mark.parametrize(
    "condition", ["new.fare * 2 > 200", "abs(new.fare) > 100", "(new.fare, 1) > (100, 1)"]
)
def test_computed_comparison_refuses_a_value_that_sqlite_would_round(tmp_path, condition):
    with open_member(tmp_path, reject=(RejectRule(condition, "no"),)) as member:
        fares = ("0.30000000000000004", None, str(2**63 - 1), "100.000000000000000001")
        refusals = [insert_fare(member, fare).steps[0].refusal for fare in fares]
        assert [each and each.code for each in refusals] == [None, None, "rule_rejected", "rule_failed"]
        assert "column fare" in refusals[-1].message


def test_rewritten_subquery_locks_its_table(tmp_path):
    rule = RejectRule("new.fare IN (SELECT fare FROM tariff)", "no")
    with open_member(tmp_path, reject=(rule,)) as member:
        assert have_conflict(
            insert_fare(member, "5"), member.run_statements("INSERT INTO tariff VALUES (3, 5, 5)")
        )
