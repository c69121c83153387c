"""Planned statements share a round trip, and a wrong plan changes no result."""

from contextlib import closing
from unittest.mock import Mock

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from dejima.config.model import RejectRule
from dejima.database.interface import Step
from dejima.transactions import Statement
from tests.database.members import Member, build_step, define_share

SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY, fare bigint CHECK (fare >= 0));
CREATE TABLE meter (id int PRIMARY KEY, change_count int, max_fare int);
INSERT INTO cab VALUES (1, 10), (2, 10); INSERT INTO meter VALUES (1, 0, 14), (2, 0, 14);"""
ON_UPDATE = """UPDATE cab SET fare = new.fare WHERE id = old.id;
UPDATE meter SET change_count = change_count + 1 WHERE id = old.id"""


@pytest.fixture
def database(postgresql_url):
    rule = RejectRule("EXISTS (SELECT 1 FROM meter WHERE id = new.id AND max_fare < new.fare)", "too high")
    view = "SELECT id, fare FROM cab"
    shares = [
        define_share(name, "id, fare", view, on_update=ON_UPDATE, reject=rules, delegate=True)
        for name, rules in (("pool.cab", (rule,)), ("rank.cab", ()))
    ]
    with closing(Member(postgresql_url, SCHEMA, *shares)) as member:
        yield member.database


def add_fare(amount, key=1):
    sql = "UPDATE cab SET fare = fare + :amount WHERE id = :id RETURNING fare"
    return Statement(sql, {"amount": amount, "id": key})


def build_incoming(group, fare, amount=1, key=1):
    return group, [("cab", (key,), (key, fare), (key, fare + amount))]


def build_steps(database, fare, amount=1, key=1):
    """Return each kind of step that adds `amount` to a row, if that row has `fare`."""
    statement = add_fare(amount, key)
    pool_update, rank_update = database.predict_updates([statement])
    pool, rank = (build_incoming(group, fare, amount, key) for group in ("pool", "rank"))
    return {
        "statements": build_step(statement, "SELECT change_count FROM meter WHERE id = 1"),
        "putback": Step(incoming=[pool]),
        "two_groups": Step(incoming=[pool, rank]),
        "delegating_origin": build_step(statement, expected=rank_update, incoming=[rank]),
        "delegating_relay": Step(prediction=pool_update, expected=rank_update, incoming=[rank]),
        "queue_host": Step(prediction=pool_update),
    }


KINDS = ("statements", "putback", "two_groups", "delegating_origin", "delegating_relay", "queue_host")


@pytest.mark.parametrize("kind", KINDS)
def test_steps_with_several_statements_share_a_round_trip(database, kind):
    steps = [build_steps(database, fare)[kind] for fare in (10, 11, 12)]
    for _ in range(4):
        round_trip_count = database.trial_connection.round_trip_count
        trial = database.run_trial(steps)
        assert [step.changes["pool"][0][3] for step in trial.steps] == [(1, 11), (1, 12), (1, 13)]
    lookup_count = kind == "queue_host"
    assert database.trial_connection.round_trip_count == round_trip_count + 1 + lookup_count


def group_by_write(executions):
    """Return each write in order, with the set of lookups between it and the next one."""
    groups = [(None, set())]
    for query, parameters in executions:
        call = query.sql, tuple(parameters[key] for key in query.keys)
        if query.is_lookup:
            groups[-1][1].add(call)
        else:
            groups.append((call, set()))
    return groups


def test_lookahead_plans_exactly_the_statements_that_the_engine_runs(database, monkeypatch):
    """`Lookahead` restates the order of `StepRunner` and `run_putbacks`, so it must change with them."""
    _, [first] = build_incoming("pool", 10)
    _, [second] = build_incoming("pool", 10, key=2)
    steps = build_steps(database, 10) | {
        "two_rows": Step(incoming=[("pool", [second, first])]),
        "one_row_per_group": Step(incoming=[("rank", [first]), ("pool", [first, second])]),
        "insert_and_delete": Step(
            incoming=[("pool", [("cab", (3,), None, (3, 10)), ("cab", (2,), (2, 10), None)])]
        ),
        "echo": build_step(add_fare(1), incoming=[("pool", [first])]),
    }
    runner = database._postgresql.runner
    lookahead, execute_query = runner.lookahead, Mock(wraps=runner.execute_query)
    monkeypatch.setattr(runner, "lookahead", None)  # Learned lookups would conceal a difference.
    monkeypatch.setattr(runner, "execute_query", execute_query)
    for kind, step in steps.items():
        execute_query.reset_mock()
        assert database.run_trial([step]).steps[0].refusal is None
        expected = group_by_write(call.args[:2] for call in execute_query.call_args_list)
        [plan] = lookahead.plan_steps([step])
        assert group_by_write((each.query, each.parameters) for each in plan.requests) == expected, kind


def count_round_trips(database, steps):
    """Return the trial of `steps` and its round trips, once its statements are prepared."""
    for _ in range(5):
        round_trip_count = database.trial_connection.round_trip_count
        trial = database.run_trial(steps)
    return trial, database.trial_connection.round_trip_count - round_trip_count


@pytest.mark.parametrize("kind", KINDS)
def test_probes_share_a_round_trip(database, kind):
    steps = [build_steps(database, 10)[kind]]
    steps += [replace(build_steps(database, 11, amount)[kind], is_probe=True) for amount in (1, 2, 3) * 10]
    trial, round_trip_count = count_round_trips(database, steps)
    assert [step.changes["pool"][0][3][1] for step in trial.steps] == [11, *(12, 13, 14) * 10]
    assert round_trip_count == 1 + (kind == "queue_host")


def test_rejected_probes_share_a_round_trip(database):
    steps = [Step(incoming=[build_incoming("pool", 10, amount)], is_probe=True) for amount in (1, 9) * 15]
    trial, round_trip_count = count_round_trips(database, steps)
    assert [step.refusal and step.refusal.code for step in trial.steps] == [None, "rule_rejected"] * 15
    assert round_trip_count == 1


def test_steps_that_build_on_a_refused_one_share_round_trips(database):
    steps = [Step(incoming=[build_incoming("pool", fare)]) for fare in range(10, 138)]
    trial, round_trip_count = count_round_trips(database, steps)
    assert [step.refusal is None for step in trial.steps] == [True] * 4 + [False] * 124
    assert round_trip_count < 10


def test_announced_trials_with_several_steps_share_a_round_trip(database):
    trials = [[build_steps(database, fare)[kind] for fare in (10, 11)] for kind in ("statements", "putback")]
    for _ in range(4):
        round_trip_count = database.trial_connection.round_trip_count
        database.prefetch_trials(trials)
        for trial in map(database.run_trial, trials):
            assert [step.changes["pool"][0][3] for step in trial.steps] == [(1, 11), (1, 12)]
    assert database.trial_connection.round_trip_count == round_trip_count + 1


def test_lookup_of_a_join_view_is_learned(postgresql_url):
    view = "SELECT cab.id, fare, max_fare FROM cab JOIN meter ON meter.id = cab.id"
    share = define_share("pool.cab", "id, fare, max_fare", view)
    with closing(Member(postgresql_url, SCHEMA, share)) as member:
        for amount in range(1, 6):
            round_trip_count = member.database.trial_connection.round_trip_count
            trial = member.database.run_trial([build_step(add_fare(amount, key)) for key in (1, 2)])
            expected = [(key, 10 + amount, 14) for key in (1, 2)]
            assert [step.changes["pool"][0][3] for step in trial.steps] == expected
        assert member.database.trial_connection.round_trip_count == round_trip_count + 1


step_arguments = st.tuples(
    st.sampled_from(KINDS),
    st.integers(10, 12),
    st.sampled_from([0, 1, 1, 2, 9, -99]),
    st.integers(1, 3),
    st.sampled_from([False, False, False, True]),
)


@settings(deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(arguments=st.lists(step_arguments, min_size=1, max_size=6))
def test_trials_are_equal_with_and_without_lookahead(database, arguments):
    steps = []
    for kind, fare, amount, key, is_probe in arguments:
        steps.append(build_steps(database, fare, amount, key)[kind])
        steps[-1].is_probe = is_probe

    def run_trials():
        database.prefetch_trials([*([step] for step in steps), steps, steps[::-1]])
        first = database.run_trial(steps[:1])
        batch = database.run_trial(steps[:0:-1], first.operations)
        return [first, batch, *map(database.run_trial, [*([step] for step in steps[1:]), steps, steps[::-1]])]

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(database._postgresql.runner, "lookahead", None)
        expected = run_trials()
    for kind in KINDS * 4:
        database.run_trial([build_steps(database, 10)[kind]])
    assert run_trials() == expected


def test_forbidden_statement_is_not_prefetched(database):
    step = build_step(add_fare(1), "SELECT pg_advisory_lock(7)")
    assert {database.run_trial([step]).steps[0].refusal.code for _ in range(5)} == {"forbidden_statement"}
    connection = database.apply_connection
    assert connection.execute_command(connection.get_command("SELECT pg_try_advisory_lock(7)"))[0] == [
        (True,)
    ]
