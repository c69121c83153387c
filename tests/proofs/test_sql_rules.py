"""The verdicts on SQL rules."""

from dataclasses import replace

import pytest

from dejima.config.model import RejectRule
from dejima.proofs.solver import solve_obligation
from dejima.proofs.templates import build_templates
from tests.proofs.rules import (
    ANTIJOIN,
    ARITHMETIC,
    JOIN,
    LEFT_JOIN,
    SELECTION,
    VALID_CASES,
    Case,
    decide_case,
    open_case,
)

POOL = Case(
    "CREATE TABLE cab (id INTEGER PRIMARY KEY, zone INTEGER, pooled INTEGER NOT NULL DEFAULT 1)",
    "id, zone",
    "SELECT id, zone FROM cab WHERE pooled = 1",
)
UPDATE_ZONE = "UPDATE cab SET zone = new.zone WHERE id = old.id"
RENAME_DRIVER = "UPDATE driver SET name = new.name WHERE name = old.name"


def define_trigger(body, timing="AFTER"):
    return f"CREATE TABLE audit (id); CREATE TRIGGER on_move {timing} UPDATE ON cab BEGIN {body}; END"


PROVED_CASES = {
    **VALID_CASES,
    "value_outside_the_range_of_the_view": replace(
        SELECTION,
        schema=SELECTION.schema.replace("state INTEGER", "state INT NOT NULL CHECK (state IN (0, 1))"),
    ).with_rules(
        on_update="UPDATE cab SET state = new.status <> 'free', job = new.ride WHERE cab_no = old.id"
    ),
    "constraint_rejects": POOL.with_rules(on_insert="INSERT INTO cab (id, zone) VALUES (new.id, new.zone)"),
    "reject_rule_rejects": POOL.with_rules(
        on_update=f"{UPDATE_ZONE} AND new.zone IS NOT NULL",
        reject=(RejectRule("new.zone IS NULL", "no zone"),),
    ),
    "precondition_rejects": POOL.with_rules(
        on_insert="INSERT OR IGNORE INTO cab (id, zone) VALUES (new.id, new.zone)",
        reject=(RejectRule("EXISTS (SELECT 1 FROM cab WHERE id = new.id)", "taken", "before"),),
    ),
    "same_origin_in_putback_and_rule": POOL.with_rules(
        on_update=f"{UPDATE_ZONE} AND dejima_origin() = 'app'",
        reject=(RejectRule("dejima_origin() <> 'app'", "only the app"),),
    ),
    "amendment": POOL.with_rules(
        on_insert="INSERT INTO cab (id, zone) VALUES (new.id, coalesce(new.zone, 1))", amends=("zone",)
    ),
    "replace": POOL.with_rules(on_insert="REPLACE INTO cab VALUES (new.id, new.zone, NULL)"),
    "unrelated_trigger": POOL.with_rules(
        define_trigger("INSERT INTO audit VALUES (new.id)"), on_update=UPDATE_ZONE
    ),
    "declared_side_effect": JOIN.with_rules(on_update=RENAME_DRIVER, derives_rows=True),
    "cascade": replace(
        LEFT_JOIN, schema=LEFT_JOIN.schema.replace("REFERENCES car", "REFERENCES car ON DELETE CASCADE")
    ).with_rules(on_delete="DELETE FROM car WHERE car_id = old.id"),
    "derived_parent_update": replace(
        JOIN, columns="id, driver_id, name:text", view=JOIN.view.replace(" name", " ride.driver_id, name")
    ).with_rules(on_insert=None, on_update=None, policy={"parent": "update"}),
    **{
        f"derived_{name}": case.with_rules(on_insert=None, on_update=None, on_delete=None)
        for name, case in VALID_CASES.items()
    },
}
REFUTED_CASES = {
    "identical_unshared_row_is_ignored": POOL.with_rules(
        on_insert="""INSERT INTO cab SELECT new.id, new.zone, 1
                     WHERE NOT EXISTS (SELECT 1 FROM cab WHERE id = new.id AND zone = new.zone)"""
    ),
    "or_ignore": POOL.with_rules(on_insert="INSERT OR IGNORE INTO cab VALUES (new.id, new.zone, 1)"),
    "do_nothing": POOL.with_rules(
        on_insert="INSERT INTO cab VALUES (new.id, new.zone, 1) ON CONFLICT DO NOTHING"
    ),
    "comparison_with_null": POOL.with_rules(on_update=f"{UPDATE_ZONE} AND zone <> new.zone"),
    "missing_where": POOL.with_rules(on_update="UPDATE cab SET zone = new.zone"),
    "one_wrong_value": POOL.with_rules(on_update=f"{UPDATE_ZONE} AND new.zone * 7 IS NOT 864199"),
    "division_truncates_toward_zero": ARITHMETIC.with_rules(
        on_update=ARITHMETIC.options["on_update"].replace("* 10", "* 10 + 1")
    ),
    "not_in_with_null": replace(ANTIJOIN, schema=ANTIJOIN.schema.replace("NOT NULL", "")).with_rules(
        on_insert=ANTIJOIN.options["on_insert"]
    ),
    "derived_parent_insert_without_foreign_key": Case(
        JOIN.schema.replace("REFERENCES driver", ""),
        "id, driver_id, name:text",
        JOIN.view.replace(" name", " ride.driver_id, name"),
        {"on_insert": None, "policy": {"parent": "insert"}},
    ),
    "shared_parent": JOIN.with_rules(on_update=RENAME_DRIVER),
    "duplicate_key": replace(POOL, schema=POOL.schema.replace("PRIMARY KEY", "")).with_rules(
        on_insert="INSERT INTO cab VALUES (new.id, new.zone, 1), (new.id, new.zone, 1)"
    ),
}
UNMODELLED_FAULTS = {
    "trigger_writes": POOL.with_rules(
        define_trigger("DELETE FROM cab WHERE zone = 2"), on_update=UPDATE_ZONE
    ),
    "trigger_skips": POOL.with_rules(
        define_trigger("SELECT RAISE(IGNORE) WHERE new.zone = 2", "BEFORE"), on_update=UPDATE_ZONE
    ),
    "conflict_clause": replace(
        POOL, schema=POOL.schema.replace("zone INTEGER", "zone INTEGER UNIQUE ON CONFLICT REPLACE")
    ).with_rules(on_update=UPDATE_ZONE),
    "recursive_cascade": replace(
        POOL, schema=POOL.schema.replace("zone INTEGER", "zone INTEGER REFERENCES cab ON DELETE CASCADE")
    ).with_rules(on_delete="DELETE FROM cab WHERE id = old.id"),
    "collation": Case(
        "CREATE TABLE tag (id TEXT COLLATE NOCASE CHECK (id IN ('a', 'A')))",
        "id:text",
        "SELECT id FROM tag",
        {"on_delete": "DELETE FROM tag WHERE id = old.id"},
    ),
}


@pytest.mark.parametrize("name", PROVED_CASES)
def test_valid_rules_are_proved(name):
    verdicts = decide_case(PROVED_CASES[name])
    assert {verdict.outcome for verdict in verdicts} == {"proved"}, "\n".join(
        item.explanation for item in verdicts
    )


@pytest.mark.parametrize("name", REFUTED_CASES)
def test_solver_finds_a_counterexample_that_replays(name):
    [verdict] = decide_case(REFUTED_CASES[name])
    assert "found by Z3" in verdict.explanation
    assert verdict.outcome == "refuted"


@pytest.mark.parametrize("name", UNMODELLED_FAULTS)
def test_fault_outside_the_model_is_refuted(name):
    [verdict] = decide_case(UNMODELLED_FAULTS[name])
    assert verdict.outcome == "refuted", verdict


def test_relevant_trigger_gives_unknown_and_a_seeded_random_test():
    case = POOL.with_rules(define_trigger("DELETE FROM cab WHERE pooled = 0"), on_update=UPDATE_ZONE)
    [verdict] = decide_case(case)
    assert verdict.outcome == "unknown"
    assert (
        "the trigger on_move. Randomized testing (seed 1) found no counterexample in 30"
        in verdict.explanation
    )
    assert decide_case(case) == [verdict]


def test_floating_point_rounding_is_not_a_violation():
    case = Case(
        "CREATE TABLE trip (id INTEGER PRIMARY KEY, miles REAL)",
        "id, km:float",
        "SELECT id, miles * 1.609 + 0.1 AS km FROM trip",
        {"on_update": "UPDATE trip SET miles = new.km / 1.609 - 0.1 / 1.609 WHERE id = old.id"},
    )
    assert [verdict.outcome for verdict in decide_case(case)] == ["unknown"]


@pytest.mark.parametrize(("written_numbers", "is_proved"), [((5, 6, 7), True), ((5, 6, 8), False)])
def test_template_is_proved_only_if_every_instance_is_valid(written_numbers, is_proved):
    obligations = []
    for shown, written in zip((5, 6, 7), written_numbers, strict=True):
        case = POOL.with_rules(on_insert=f"INSERT INTO cab VALUES (new.id, new.zone, {written})")
        with open_case(replace(case, view=POOL.view.replace("1", str(shown)))) as (_, _, [obligation]):
            obligations.append(obligation)
    [template] = build_templates(obligations)
    assert solve_obligation(template.obligation, template.parameter_names).is_proved == is_proved


@pytest.mark.parametrize(
    ("assignment", "expected_outcome"), [("zone = 7", "unknown"), ("pooled = 0", "refuted")]
)
def test_amending_trigger_may_change_only_the_listed_columns(assignment, expected_outcome):
    trigger = define_trigger(f"UPDATE cab SET {assignment} WHERE id = new.id")
    [verdict] = decide_case(POOL.with_rules(trigger, on_update=UPDATE_ZONE, amends=("zone",)))
    assert verdict.outcome == expected_outcome
