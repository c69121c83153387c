"""A putback that is evaluated on cached rows gives the same trial as its SQL."""

import re
from contextlib import closing
from random import Random

import psycopg
import pytest

from dejima.config.model import RejectRule
from dejima.engine.interface import Commit, Step
from dejima.model.transactions import Statement
from tests.backends.postgresql.test_adapter import BYPASS_GUARDS
from tests.support.members import Member, build_step, define_share

PLAIN = "id serial PRIMARY KEY, amount int NOT NULL, label text, note timestamptz DEFAULT now()"
ROWS = "INSERT INTO item (id, amount, label) VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 3, 'c')"
TABLE = f"CREATE TABLE item ({PLAIN}); {ROWS}"
SCHEMAS = {
    "plain": TABLE,
    "smallint": TABLE.replace(" int ", " smallint "),
    "bigint": TABLE.replace(" int NOT NULL", " bigint"),
    "varchar": TABLE.replace("text", "varchar(1)"),
    "domain": "CREATE DOMAIN small int CHECK (VALUE < 4);" + TABLE.replace(" int ", " small "),
    "unvalidated_check": f"{TABLE}; ALTER TABLE item ADD CHECK (id > 1) NOT VALID",
    "row_check": f"{TABLE}; ALTER TABLE item ADD CHECK (item IS NOT NULL)",
    "index": f"{TABLE}; CREATE INDEX ON item (label)",
    "covering_index": f"{TABLE}; CREATE INDEX ON item (note) INCLUDE (label)",
    "exclusion": f"{TABLE}; ALTER TABLE item ADD EXCLUDE (amount WITH =)",
    "child": f"{TABLE}; ALTER TABLE item ADD FOREIGN KEY (amount) REFERENCES item",
}
SHARE = define_share("pool.item", "id, amount, label:text", "SELECT id, amount, label FROM item")
LABELS = [*"abcd", "e ", "\0", None, Random(0).randbytes(2000).hex()]


def build_update(before, after):
    return Step(incoming=[("pool", [("item", before[:1], before, after)])])


def generate_step(random, rows):
    key = random.randrange(1, 5)
    if random.random() < 0.25:
        statements = (
            f"DELETE FROM item WHERE id = {key}",
            f"INSERT INTO item VALUES ({key}, 1, 'n', NULL)",
            f"INSERT INTO item VALUES ({key}, 2, 'n', '2020-01-01')",
            f"UPDATE item SET id = 5 - id, note = '2021-01-01' WHERE id = {key}",
        )
        return build_step(random.choice(statements))
    after = (key, random.choice([1, 2, 3, 4, 5, 2**15, 2**31, None]), random.choice(LABELS))
    return build_update(rows.get(key) or (key, 1, "a"), after)


def generate_steps(random, rows):
    steps = []
    for _ in range(random.choice([1, 1, 2, 4])):
        steps.append(step := generate_step(random, rows))
        step.is_probe = random.random() < 0.2
        if step.incoming and not step.is_probe:
            after = step.incoming[0][1][0][3]
            rows[after[0]] = after
    return steps


def describe_trial(trial):
    """The text of a server error can name the location of a row version."""
    return re.sub(r"tuple \(\d+,\d+\)", "", repr(trial.steps)), repr(trial.operations), trial.locks


@pytest.mark.parametrize("schema", SCHEMAS)
def test_trial_equals_that_of_the_sql(postgresql_url, schema, monkeypatch):
    monkeypatch.setattr("dejima.backends.postgresql.trials.column_copies._COPIES_PER_ROUND_TRIP", 0)
    random = Random(schema)
    with closing(Member(postgresql_url, SCHEMAS[schema], SHARE)) as member:
        database = member.database
        for position in range(1, 80):
            rows = {row[0]: row for row in member.select_rows("SELECT id, amount, label FROM item")}
            base = []
            for _ in range(3):
                steps = generate_steps(random, dict(rows))
                with pytest.MonkeyPatch.context() as patch:
                    patch.setattr(database.requests.copies, "find_plan", lambda *_, **__: None)
                    expected = database.run_trial(steps, base)
                trial = database.run_trial(steps, base)
                assert describe_trial(trial) == describe_trial(expected)
                base += trial.operations
                rows |= {new[0]: new[:3] for _, _, new in trial.operations if new}
            database.apply_commits([Commit("transaction", base, [])], position, 1000.0)


RULES = {
    "other_table": "EXISTS (SELECT 1 FROM quota WHERE id = new.id AND capacity < new.amount)",
    "same_row": "(SELECT amount FROM item WHERE id = new.id) > 7",
    "all_rows": "(SELECT sum(amount) FROM item) > 15",
    "error": "EXISTS (SELECT 1 FROM quota WHERE id = new.id AND capacity / (new.amount - 5) > 2)",
}


def open_checked_member(url, rule):
    schema = f"""{TABLE}; CREATE TABLE quota (id int PRIMARY KEY, capacity int);
        INSERT INTO quota VALUES (1, 7), (2, 8)"""
    options = {"reject": (RejectRule(RULES[rule], "full"),), "delegate": True}
    columns, view = "id, amount, label:text", SHARE[0].view
    shares = [define_share(f"{group}.item", columns, view, **options) for group in ("pool", "other")]
    return closing(Member(url, schema, *shares))


def predict_step(member, key, addend):
    statement = Statement("UPDATE item SET amount = amount / 2 + :n WHERE id = :id", {"n": addend, "id": key})
    return Step(prediction=member.database.predict_updates([statement])[0])


@pytest.mark.parametrize("rule", RULES)
def test_batch_with_rules_and_predictions_equals_that_of_the_sql(postgresql_url, rule):
    random = Random(rule)
    with open_checked_member(postgresql_url, rule) as member:
        database, refusal_count = member.database, 0
        for position in range(1, 60):
            change = random.choice(["item SET amount = 1", f"quota SET capacity = {random.randrange(4, 9)}"])
            base = member.run_statements(f"UPDATE {change} WHERE id = {random.randrange(1, 6)}").operations
            steps = [predict_step(member, random.randrange(1, 4), random.randrange(1, 8)) for _ in range(6)]
            for step in steps:
                step.is_probe = random.random() < 0.2
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(database.requests.copies, "find_plan", lambda *_, **__: None)
                for step, result in zip(steps, database.run_trial(steps, base).steps, strict=True):
                    if result.changes and random.random() < 0.3:
                        step.prediction, step.incoming = None, list(result.changes.items())[:1]
                expected = database.run_trial(steps, base)
            trial = database.run_trial(steps, base)
            for actual_step, expected_step in zip(trial.steps, expected.steps, strict=True):
                assert actual_step == expected_step
            assert all(
                mode & ~trial.locks.get(key, 0) == 0
                for key, mode in expected.locks.items()
                if None not in key
            )
            refusal_count += sum(bool(step.refusal) for step in trial.steps)
            database.apply_commits([Commit("transaction", base + trial.operations, [])], position, 1000.0)
        assert refusal_count


def test_rules_of_a_batch_on_one_row_share_a_round_trip(postgresql_url):
    with open_checked_member(postgresql_url, "other_table") as member:
        steps = [predict_step(member, 1, addend) for addend in [3, 1, 1, 1] * 25]
        for _ in range(2):
            member.database.run_trial(steps)
        round_trip_count = member.database.trial_connection.round_trip_count
        assert len(member.database.run_trial(steps).operations) > 50
        assert member.database.trial_connection.round_trip_count <= round_trip_count + 2


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, TABLE, SHARE)) as member:
        member.apply_trial(member.database.run_trial([build_update((1, 1, "a"), (1, 5, "a"))]))
        member.database.run_trial([build_update((9, 1, "a"), (9, 2, "a"))])  # Prepares the lookup.
        yield member


@pytest.mark.parametrize("rows", [[(1, 5, "a")], [(2, 2, "b"), (3, 3, "c")]], ids=["cached", "uncached"])
def test_schema_check_and_uncached_rows_share_one_round_trip(member, rows):
    round_trip_count = member.database.trial_connection.round_trip_count
    trial = member.database.run_trial([build_update(row, (row[0], 9, row[2])) for row in rows])
    assert len(trial.operations) == len(rows)
    assert member.database.trial_connection.round_trip_count == round_trip_count + 1


def test_copies_of_an_uncached_hot_row_between_statements_run_no_sql(member, monkeypatch):
    steps, sql_steps = [], []
    for amount in range(2, 22, 2):
        steps.append(build_update((2, amount, "b"), (2, amount + 1, "b")))
        steps.append(build_step("UPDATE item SET amount = amount + 1 WHERE id = 2"))
    run_sql = member.database.requests.copies._run_sql

    def record_steps(steps, ends_trial):
        sql_steps.extend(steps)
        return run_sql(steps, ends_trial=ends_trial)

    monkeypatch.setattr(member.database.requests.copies, "_run_sql", record_steps)
    assert member.database.run_trial(steps).operations[-1][2][:2] == (2, 22)
    assert sql_steps == steps[1::2]


def test_changes_that_follow_a_missing_one_are_refused_in_few_round_trips(member):
    steps = [build_update((1, amount, "a"), (1, amount + 1, "a")) for amount in [5, *range(7, 107)]]
    round_trip_count = member.database.trial_connection.round_trip_count
    first, *others = member.database.run_trial(steps).steps
    assert first.refusal is None and {result.refusal.code for result in others} == {"copies_differ"}
    assert member.database.trial_connection.round_trip_count < round_trip_count + 10


def test_copy_before_a_statement_keeps_a_private_change_of_its_base(member):
    database = member.database
    base = member.run_statements("UPDATE item SET note = NULL WHERE id = 1").operations
    steps = [build_update((1, 5, "a"), (1, 6, "a")), build_step("UPDATE item SET label = 'z' WHERE id = 1")]
    images = [new[:4] for _, _, new in database.run_trial(steps, base).operations]
    assert images == [(1, 6, "a", None), (1, 6, "z", None)]


def test_periodic_check_notices_a_change_that_bypasses_the_guards(member):
    with psycopg.connect(member.url) as connection:
        connection.execute(f"{BYPASS_GUARDS}; DELETE FROM item")
    member.database.check_server()
    trial = member.database.run_trial([build_update((1, 5, "a"), (1, 6, "a"))])
    assert trial.steps[0].refusal.code == "putback_mismatch"
