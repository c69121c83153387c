"""The contract of `run_trial`, on every backend."""

import pytest
from msgspec import msgpack

from dejima.config.model import RejectRule
from dejima.engine.interface import Step, TrialRequest
from dejima.model.changes import EXCLUSIVE
from dejima.model.transactions import Statement, Status
from tests.support.members import build_step, define_share, have_conflict

SCHEMA = """
CREATE TABLE cab (id INTEGER PRIMARY KEY, fleet INTEGER NOT NULL DEFAULT 1, fare INTEGER CHECK (fare >= 0),
                  plate TEXT UNIQUE);
CREATE TABLE total (id INTEGER PRIMARY KEY, amount INTEGER);
INSERT INTO cab VALUES (1, 1, 10, 'secret-1'), (2, 1, 20, 'secret-2'), (3, 2, 30, 'secret-3');
INSERT INTO total VALUES (1, 0);
"""
FAMILY_SCHEMA = """
CREATE TABLE parent (id INTEGER PRIMARY KEY);
CREATE TABLE child (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES parent {});
INSERT INTO parent VALUES (1), (2);
INSERT INTO child VALUES (10, 1), (20, 2);
"""
INCREMENT = "UPDATE cab SET fare = fare + 1 WHERE id = 1 RETURNING fare"
FARE_CHANGE = ("cab", (1,), (1, 10), (1, 11))


def define_cabs(group="pool", **options):
    return define_share(f"{group}.cab", "id, fare", "SELECT id, fare FROM cab WHERE fleet = 1", **options)


def test_trial_reports_changes_and_only_apply_stores_them(open_member):
    member = open_member(SCHEMA, define_cabs())
    trial = member.run_statements(INCREMENT)
    assert trial.steps[0].changes == {"pool": [FARE_CHANGE]}
    assert (trial.steps[0].results[0].rows, trial.steps[0].results[0].row_count) == ([(11,)], 1)
    assert member.select_rows("SELECT fare FROM pool_cab WHERE id = 1") == [(10,)]
    member.apply_trial(trial)
    assert member.select_rows("SELECT fare FROM pool_cab WHERE id = 1") == [(11,)]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("UPDATE cab SET plate = 'x' WHERE id = 1", []),
        ("UPDATE cab SET fleet = 2 WHERE id = 1", [("cab", (1,), (1, 10), None)]),
        ("UPDATE cab SET fleet = 1 WHERE id = 3", [("cab", (3,), None, (3, 30))]),
        (
            "UPDATE cab SET id = 9 WHERE id = 1",
            [("cab", (1,), (1, 10), None), ("cab", (9,), None, (9, 10)), ("cab", (1, 9), None, None)],
        ),
    ],
)
def test_view_change_follows_filter_and_key(open_member, sql, expected):
    assert open_member(SCHEMA, define_cabs()).commit_statements(sql).changes.get("pool", []) == expected


def test_trial_without_steps_has_no_results(open_member):
    """A receiver runs one if it holds back all changes of a batch, because their sender is no writer."""
    member = open_member(SCHEMA, define_cabs())
    base = member.run_statements(INCREMENT).operations

    assert member.run_steps([]).steps == member.run_steps([], base).steps == []
    empty, other = member.database.run_trials([TrialRequest([]), TrialRequest([build_step(INCREMENT)])])
    assert (empty.steps, other.steps[0].changes) == ([], {"pool": [FARE_CHANGE]})


def test_refused_steps_and_probes_are_undone_and_later_steps_run(open_member):
    member = open_member(SCHEMA, define_cabs())
    refused = build_step(INCREMENT, "UPDATE cab SET fare = -1 WHERE id = 2")
    steps = [
        refused,
        build_step(INCREMENT),
        refused,
        build_step(INCREMENT, is_probe=True),
        build_step(INCREMENT),
    ]
    trial = member.database.run_trial(steps)
    codes = [step.refusal and step.refusal.code for step in trial.steps]
    assert codes == ["check_violation", None, "check_violation", None, None]
    assert trial.steps[3].changes == trial.steps[4].changes == {"pool": [("cab", (1,), (1, 11), (1, 12))]}
    member.apply_trial(trial)
    assert member.select_rows("SELECT fare FROM cab WHERE id = 1") == [(12,)]


def test_trial_runs_on_base_operations_and_omits_them(open_member):
    member = open_member(SCHEMA, define_cabs())
    first = member.run_statements(INCREMENT)
    second = member.database.run_trial(
        [build_step(INCREMENT)], msgpack.decode(msgpack.encode(first.operations))
    )
    assert second.steps[0].results[0].rows == [(12,)]
    assert len(second.operations) == 1


def test_only_writes_of_the_same_row_conflict(open_member):
    member = open_member(SCHEMA, define_cabs())
    incoming = member.run_incoming(("pool", [FARE_CHANGE]))
    assert have_conflict(incoming, member.run_statements(INCREMENT))
    assert not have_conflict(incoming, member.run_statements("UPDATE cab SET fare = 5 WHERE id = 2"))


def test_unexpected_row_count_is_rejected(open_member):
    refusal = open_member(SCHEMA).get_refusal(Statement("DELETE FROM cab WHERE id = :id", {"id": 7}, 1))
    assert (refusal.status, refusal.code, refusal.peer) == (Status.REJECTED, "unexpected_row_count", "fleet")


def test_transaction_past_max_changed_rows_is_invalid(open_member):
    member = open_member(SCHEMA, max_changed_rows=2)
    assert member.get_refusal("UPDATE cab SET fare = 0 WHERE id < 3") is None
    refusal = member.get_refusal("UPDATE cab SET fare = 0")
    assert (refusal.status, refusal.code) == (Status.INVALID, "transaction_too_large")


def test_putback_that_breaks_putget_is_rejected(open_member):
    member = open_member(
        SCHEMA, define_cabs(on_update="UPDATE cab SET fare = new.fare + 1 WHERE id = old.id")
    )
    step = member.run_incoming(("pool", [FARE_CHANGE])).steps[0]
    assert (step.refusal.code, step.changes) == ("putback_mismatch", {})
    assert "column fare" in step.refusal.message


def test_wrong_before_image_is_rejected_and_its_row_is_locked(open_member):
    member = open_member(SCHEMA, define_cabs())
    trial = member.run_incoming(("pool", [("cab", (1,), (1, 11), (1, 12))]))
    assert trial.steps[0].refusal.code == "copies_differ"
    assert have_conflict(trial, member.run_statements(INCREMENT))


def test_hazard_06_change_from_two_paths_runs_one_putback(open_member):
    putback = """UPDATE cab SET fare = new.fare WHERE id = old.id;
                 UPDATE total SET amount = amount + new.fare WHERE id = 1"""
    member = open_member(SCHEMA, define_cabs("a", on_update=putback), define_cabs("b", on_update=putback))
    member.apply_trial(member.run_incoming(("a", [FARE_CHANGE]), ("b", [FARE_CHANGE])))
    assert member.select_rows("SELECT amount FROM total") == [(11,)]


def test_reject_putback_refuses_only_a_change_that_no_other_group_makes(open_member):
    member = open_member(SCHEMA, define_cabs("a", on_update="reject"), define_cabs("b"))
    assert member.run_incoming(("a", [FARE_CHANGE])).steps[0].refusal.code == "putback_rejected"
    step = member.run_incoming(("a", [FARE_CHANGE]), ("b", [FARE_CHANGE])).steps[0]
    assert step.changes == {"a": [FARE_CHANGE], "b": [FARE_CHANGE]}


def test_hazard_32_reject_rule_applies_whichever_group_delivers(open_member):
    rule = RejectRule("new.fare > old.fare", "fares may not rise")
    member = open_member(SCHEMA, define_cabs("fast"), define_cabs("slow", reject=(rule,)))
    assert member.run_incoming(("fast", [FARE_CHANGE])).steps[0].refusal.message == rule.message
    assert member.get_refusal(INCREMENT) is None


def test_hazard_29_database_error_text_is_only_in_detail(open_member):
    putback = "UPDATE cab SET fare = new.fare, plate = 'secret-2' WHERE id = old.id"
    member = open_member(SCHEMA, define_cabs(on_update=putback))
    refusal = member.run_incoming(("pool", [FARE_CHANGE])).steps[0].refusal
    assert (refusal.code, refusal.message) == ("unique_violation", "a unique constraint is violated")
    assert "plate" in refusal.detail


def test_hazard_24_swap_of_unique_values_applies(open_member):
    member = open_member(SCHEMA)
    member.commit_statements(
        "UPDATE cab SET plate = 'temporary' WHERE id = 1",
        "UPDATE cab SET plate = 'secret-1' WHERE id = 2",
        "UPDATE cab SET plate = 'secret-2' WHERE id = 1",
    )
    assert member.select_rows("SELECT id FROM cab ORDER BY plate") == [(2,), (1,), (3,)]


def test_hazard_26_foreign_key_cascade_applies_once(open_member):
    share = define_share("g.child", "id, parent_id", "SELECT * FROM child")
    member = open_member(FAMILY_SCHEMA.format("ON DELETE CASCADE ON UPDATE CASCADE"), share)
    step = member.commit_statements("DELETE FROM parent WHERE id = 1", "UPDATE parent SET id = 1")
    assert step.changes == {"g": [("child", (10,), (10, 1), None), ("child", (20,), (20, 2), (20, 1))]}
    assert member.select_rows("SELECT * FROM child") == [(20, 1)]
    assert member.get_refusal("INSERT INTO child VALUES (30, 9)").code == "foreign_key_violation"


def test_deferred_foreign_key_is_checked_at_the_end_of_each_complete_step(open_member):
    member = open_member(FAMILY_SCHEMA.format("DEFERRABLE INITIALLY DEFERRED"))
    orphan, parent = "INSERT INTO child VALUES (30, 3)", "INSERT INTO parent VALUES (3)"
    steps = member.database.run_trial([build_step(orphan), build_step(parent)]).steps
    assert [step.refusal and step.refusal.code for step in steps] == ["foreign_key_violation", None]
    operations = member.database.run_trial([build_step(orphan, is_partial=True)]).steps[0].client_operations
    assert member.database.run_trial([Step(operations)]).steps[0].refusal.code == "foreign_key_violation"
    member.apply_trial(member.database.run_trial([build_step(parent, replay=operations)]))
    assert member.select_rows("SELECT parent_id FROM child WHERE id = 30") == [(3,)]


def test_putback_that_needs_a_later_group_is_tried_again(open_member):
    children = define_share("a.child", "id, parent_id", "SELECT * FROM child")
    member = open_member(
        FAMILY_SCHEMA.format(""), children, define_share("b.parent", "id", "SELECT id FROM parent")
    )
    trial = member.run_incoming(
        ("a", [("child", (30,), None, (30, 3))]), ("b", [("parent", (3,), None, (3,))])
    )
    member.apply_trial(trial)
    assert member.select_rows("SELECT parent_id FROM child WHERE id = 30") == [(3,)]


def test_shared_table_is_written_through_the_putback(open_member):
    member = open_member(SCHEMA, define_cabs(on_delete="UPDATE cab SET fleet = 0 WHERE id = old.id"))
    step = member.commit_statements(
        "UPDATE pool_cab SET fare = fare + 1",
        "INSERT INTO pool_cab VALUES (4, 40) RETURNING id",
        "DELETE FROM pool_cab WHERE id = 2 RETURNING fare",
        "UPDATE pool_cab SET fare = 0 WHERE id = 3",
    )
    results = [(result.row_count, result.rows) for result in step.results]
    assert results == [(2, []), (1, [(4,)]), (1, [(21,)]), (0, [])]
    expected_rows = [(1, 1, 11), (2, 0, 21), (3, 2, 30), (4, 1, 40)]
    assert member.select_rows("SELECT id, fleet, fare FROM cab ORDER BY id") == expected_rows
    assert member.get_refusal("INSERT INTO pool_cab VALUES (1, 11)").code == "duplicate_key"
    assert member.get_refusal("INSERT INTO pool_cab (fare) VALUES (1)").code == "null_key"


@pytest.mark.parametrize(
    "sql",
    [
        "COMMIT",
        "SAVEPOINT s",
        "DROP TABLE cab",
        "CREATE TABLE t (a INTEGER)",
        "SELECT 1; SELECT 2",
        "SELEC",
        "",
    ],
)
def test_only_one_query_or_write_is_valid(open_member, sql):
    assert open_member(SCHEMA).get_refusal(sql).status == Status.INVALID


@pytest.mark.parametrize("is_incoming", [False, True])
def test_large_write_locks_its_table_against_row_readers_and_writers(open_member, monkeypatch, is_incoming):
    for module in ("rules.locks.escalation", "rules.locks.planner", "engine.steps.execution"):
        monkeypatch.setattr(f"dejima.{module}.MAX_LOCK_COUNT", 20)
    schema = f"""CREATE TABLE item (id INTEGER PRIMARY KEY); CREATE TABLE other (id INTEGER PRIMARY KEY);
        CREATE TABLE part (id INTEGER PRIMARY KEY, item_id INTEGER REFERENCES item);
        INSERT INTO item VALUES {", ".join(f"({key})" for key in range(100))}"""
    member = open_member(schema, define_share("g.t", "id", "SELECT id FROM item"))
    if is_incoming:
        large = member.run_incoming(("g", [("t", (key,), (key,), None) for key in range(100)]))
    else:
        large = member.run_statements("DELETE FROM item")
    assert (len(large.operations), len(large.locks) <= 20) == (100, True)
    for sql in (
        "SELECT * FROM item WHERE id = 1",
        "DELETE FROM item WHERE id = 1",
        "INSERT INTO part VALUES (1, 1)",
    ):
        assert have_conflict(large, member.run_statements(sql)), sql
    assert not have_conflict(large, member.run_statements("INSERT INTO other VALUES (1)"))


def test_reject_rule_reads_no_table_when_the_change_alone_refutes_it(open_member):
    schema = """CREATE TABLE ride (id INTEGER PRIMARY KEY, state TEXT);
        CREATE TABLE permit (id INTEGER PRIMARY KEY)"""
    condition = "(new.state = 'booked' OR old.id > 0) AND NOT EXISTS (SELECT 1 FROM permit WHERE id = new.id)"
    share = define_share("g.t", "id, state:text", "SELECT * FROM ride", reject=(RejectRule(condition, "no"),))
    member = open_member(schema, share)
    permit = member.run_statements("INSERT INTO permit VALUES (1)")
    for state in ("booked", "done", None):
        trial = member.run_incoming(("g", [("t", (1,), None, (1, state))]))
        assert bool(trial.steps[0].refusal) == have_conflict(trial, permit) == (state == "booked")


@pytest.mark.parametrize(
    "sql",
    [INCREMENT, "DELETE FROM cab WHERE plate = 'secret-2'", "UPDATE pool_cab SET fare = 1 WHERE id = 2"],
)
def test_estimated_lock_is_an_exclusive_lock_of_the_trial(open_member, sql):
    member = open_member(SCHEMA, define_cabs())
    trial = member.run_statements(sql)
    [(key, mode)] = member.database.estimate_locks([Statement(sql)]).items()
    assert mode == trial.locks[key] == EXCLUSIVE


def test_estimate_omits_reads_scans_private_tables_and_invalid_sql(open_member):
    member = open_member(SCHEMA, define_cabs())
    for sql in (
        "SELECT fare FROM cab WHERE id = 1",
        "UPDATE cab SET fare = 1",
        "UPDATE cab SET fare = 1 WHERE id = (SELECT amount FROM total WHERE id = 1)",
        "UPDATE total SET amount = 1 WHERE id = 1",
        "UPDATE cab SET fare = 1 WHERE id = :missing",
        "UPDATE (",
    ):
        member.run_statements(sql)
        assert member.database.estimate_locks([Statement(sql)]) == {}, sql


def test_replay_before_a_new_statement_is_not_captured_again(open_member):
    member = open_member("CREATE TABLE t (id INTEGER PRIMARY KEY)")
    base = member.run_statements("INSERT INTO t VALUES (1)").operations
    assert member.database.run_trial([build_step("SELECT count(*) FROM t")], base).operations == []
