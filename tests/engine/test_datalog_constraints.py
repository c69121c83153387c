"""Datalog constraints hold after a member's own writes, also with duplicates, NULL and large sums."""

import pytest

from tests.engine.test_datalog import commit_changes, define_rules

RULES = """source cab('ID':int, 'NUMBER':int). source shift('CAB':int, 'DRIVER':int).
    view v('ID':int, 'NUMBER':int).
    v(I, N) :- cab(I, N). +cab(I, N) :- v(I, N), not cab(I, N). -cab(I, N) :- cab(I, N), not v(I, N)."""
SCHEMA = """CREATE TABLE cab (id BIGINT PRIMARY KEY, number BIGINT); INSERT INTO cab VALUES (1, 1);
    CREATE TABLE shift (id BIGINT PRIMARY KEY, cab BIGINT, driver BIGINT);
    INSERT INTO shift VALUES (1, 1, 7), (2, 1, 8);"""
SUM_CONSTRAINT = "total(C, SUM(D)) :- shift(C, D). _|_ :- total(_, S), S < 0."


@pytest.fixture
def open_constrained(open_member, tmp_path):
    return lambda rules, sql="": open_member(
        SCHEMA + sql, define_rules(tmp_path, "id, number", f"{RULES} {rules}")
    )


def test_update_to_a_duplicate_lowers_a_count(open_constrained):
    member = open_constrained("drivers(C, COUNT(D)) :- shift(C, D). _|_ :- drivers(_, N), N < 2.")
    assert member.get_refusal("UPDATE shift SET driver = 7 WHERE id = 2").code == "rule_rejected"
    assert member.get_refusal("INSERT INTO shift VALUES (3, 2, 7), (4, 2, 7)").code == "rule_rejected"
    member.commit_statements("INSERT INTO shift VALUES (3, 1, 8)")
    member.commit_statements("UPDATE shift SET driver = 7 WHERE id = 2")


def test_inserted_duplicate_does_not_hide_a_lost_join(open_constrained):
    member = open_constrained(
        "source duty('ID':int). driving(D) :- shift(C, D), cab(C, _). _|_ :- duty(D), not driving(D).",
        "CREATE TABLE duty (id BIGINT PRIMARY KEY); INSERT INTO duty VALUES (7)",
    )
    assert member.get_refusal("INSERT INTO shift VALUES (3, 1, 7)", "DELETE FROM cab").code == "rule_rejected"


@pytest.mark.parametrize(
    "rules", ["_|_ :- shift(C, _), not v(_, C).", "orphan(D) :- shift(C, D), not v(_, C). _|_ :- orphan(_)."]
)
def test_null_does_not_match_a_null_of_the_view(open_constrained, rules):
    member = open_constrained(rules)
    member.commit_statements("INSERT INTO cab VALUES (2, NULL)", "INSERT INTO shift VALUES (3, 1, 9)")
    assert member.get_refusal("INSERT INTO shift VALUES (4, NULL, 9)").code == "rule_rejected"


@pytest.mark.parametrize("body", ["-cab(I, _)", "cab(I, N), not v(I, N)"])
def test_row_with_null_does_not_count_as_deleted(open_constrained, body):
    member = open_constrained(f"deleted(COUNT(I)) :- {body}. _|_ :- deleted(N), N > 1.")
    member.commit_statements("INSERT INTO cab VALUES (2, NULL), (3, NULL)")
    commit_changes(member, ("t", (1,), (1, 1), None))
    assert member.select_rows("SELECT id FROM cab ORDER BY id") == [(2,), (3,)]


def test_sum_overflow_is_rejected(open_constrained):
    member = open_constrained(SUM_CONSTRAINT)
    member.commit_statements(f"INSERT INTO shift VALUES (3, 1, {2**63 - 16})")
    assert member.get_refusal("INSERT INTO shift VALUES (4, 1, 1)").code == "invalid_value"


@pytest.mark.parametrize("function", ["SUM", "AVG"])
def test_float_overflow_is_rejected(open_constrained, function):
    member = open_constrained(
        f"source fare('AMOUNT':real). total({function}(A)) :- fare(A). _|_ :- total(S), S < 0.",
        "CREATE TABLE fare (id BIGINT PRIMARY KEY, amount DOUBLE PRECISION)",
    )
    assert member.get_refusal("INSERT INTO fare VALUES (1, 1e308), (2, 1.1e308)").code == "invalid_value"


def test_stored_overflow_can_be_corrected(open_constrained):
    member = open_constrained(SUM_CONSTRAINT, f"INSERT INTO shift VALUES (3, 1, {2**63 - 1})")
    member.commit_statements("DELETE FROM shift WHERE id = 3")
    assert member.select_rows("SELECT count(*) FROM shift") == [(2,)]


@pytest.mark.parametrize("body", ["cab(I, N, 2)", "cab(I, N, S), S > 1"])
def test_row_with_null_matches_its_own_row_in_a_filtered_view(open_member, tmp_path, body):
    rules = f"""source cab('ID':int, 'NUMBER':int, 'STATE':int). view v('ID':int, 'NUMBER':int).
        v(I, N) :- cab(I, N, S), S > 0. +cab(I, N, 1) :- v(I, N), not cab(I, N, _).
        -cab(I, N, S) :- cab(I, N, S), S > 0, not v(I, N).
        _|_ :- {body}, not v(I, N). _|_ :- cab(I, N, 0), not v(I, N)."""
    schema = """CREATE TABLE cab (id BIGINT PRIMARY KEY, number BIGINT, state BIGINT);
        INSERT INTO cab VALUES (1, NULL, 1), (2, NULL, 2)"""
    member = open_member(schema, define_rules(tmp_path, "id, number", rules))
    assert member.get_refusal("UPDATE cab SET state = 0").code == "rule_rejected"
    member.commit_statements("UPDATE cab SET state = 2")
    assert member.run_incoming(("g", [("t", (1,), (1, None), None)])).steps[0].refusal.code == "rule_rejected"
