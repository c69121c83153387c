"""The verdicts on the rules of a PostgreSQL member."""

import pytest

from tests.proofs.rules import ALL_TYPES, VALID_CASES, Case, decide_case
from tests.proofs.test_sql_rules import POOL, REFUTED_CASES, UPDATE_ZONE

UPDATE_FARE = "UPDATE ride SET fare = new.fare WHERE id = old.id"
TRIGGER = """CREATE FUNCTION adjust() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {}; RETURN new; END $$;
CREATE TRIGGER on_move BEFORE UPDATE ON cab FOR EACH ROW EXECUTE FUNCTION adjust()"""


@pytest.mark.parametrize("name", VALID_CASES)
def test_valid_rules_are_proved(name, postgresql_url):
    verdicts = decide_case(VALID_CASES[name], postgresql_url)
    assert {(verdict.outcome, verdict.explanation) for verdict in verdicts} == {("proved", "")}


@pytest.mark.parametrize(
    "case",
    [
        *(REFUTED_CASES[name] for name in ("do_nothing", "comparison_with_null", "shared_parent")),
        ALL_TYPES.with_rules(on_update=ALL_TYPES.options["on_update"].replace("day = new.day,", "")),
    ],
)
def test_solver_finds_a_counterexample_that_replays(case, postgresql_url):
    [verdict] = decide_case(case, postgresql_url)
    assert "found by Z3" in verdict.explanation


@pytest.mark.parametrize(("body", "expected"), [("NULL", "unknown"), ("new.zone := 1", "refuted")])
def test_rule_with_a_trigger_is_tested_at_random(body, expected, postgresql_url):
    [verdict] = decide_case(POOL.with_rules(TRIGGER.format(body), on_update=UPDATE_ZONE), postgresql_url)
    assert verdict.outcome == expected


@pytest.mark.parametrize(
    ("column", "constraint", "condition", "rule"),
    [
        (
            "hold hold_code",
            "",
            "WHERE hold IS NULL",
            {"on_insert": "INSERT INTO ride VALUES (new.id, new.fare)"},
        ),
        ("is_open boolean NOT NULL", "CHECK (is_open)", "", {"on_update": f"{UPDATE_FARE} AND is_open"}),
        (
            "cab_id bigint NOT NULL",
            "FOREIGN KEY (cab_id) REFERENCES cab",
            "",
            {"on_update": f"{UPDATE_FARE} AND cab_id IN (SELECT id FROM cab)"},
        ),
    ],
    ids=["domain_default", "check", "foreign_key"],
)
def test_proof_uses_domain_defaults_and_no_unvalidated_constraint(
    column, constraint, condition, rule, postgresql_url
):
    schema = f"""CREATE DOMAIN hold_code AS bigint DEFAULT 1; CREATE TABLE cab (id bigint PRIMARY KEY);
        CREATE TABLE ride (id bigint PRIMARY KEY, fare bigint, {column});
        {constraint and f"ALTER TABLE ride ADD {constraint} NOT VALID"}"""
    [verdict] = decide_case(
        Case(schema, "id, fare", f"SELECT id, fare FROM ride {condition}", rule), postgresql_url
    )
    assert verdict.outcome in ("refuted", "unknown")
