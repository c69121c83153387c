"""Interleaved steps share round trips, and have the results of running one after another."""

from contextlib import closing

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from dejima.backends.postgresql.connection import Connection
from dejima.config.model import RejectRule
from dejima.engine.interface import Step, TrialRequest
from dejima.model.transactions import Statement
from tests.backends.postgresql.test_adapter import define_trigger
from tests.support.members import Member, build_step, define_share, have_conflict, run_without_plans

SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY, fare bigint CHECK (fare >= 0));
CREATE TABLE meter (id int PRIMARY KEY, change_count int, max_fare int);
INSERT INTO cab SELECT generate_series(1, 30), 10; INSERT INTO meter SELECT id, 0, 14 FROM cab;
CREATE TABLE audit (id int, fare int);""" + define_trigger(
    "AFTER UPDATE", "INSERT INTO audit VALUES (NEW.id, NEW.max_fare)", "meter"
)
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
    replay = [("meter", (key, 0, 14), (key, 5, 20))] if key < 99 else []
    return {
        "statements": build_step(statement, f"SELECT change_count FROM meter WHERE id = {key}"),
        "one_statement": build_step(statement),
        "hidden_conflict": build_step(
            f"UPDATE meter SET max_fare = max_fare - 1 WHERE id = {key} + 1",
            statement,
            "SELECT count(*) FROM audit",
        ),
        "replay": Step(replay),
        "replay_and_other_read": build_step("SELECT sum(fare) FROM cab", replay=replay),
        "replay_and_own_read": build_step("SELECT 1", f"SELECT * FROM meter WHERE id = {key}", replay=replay),
        "putback": Step(incoming=[pool]),
        "two_groups": Step(incoming=[pool, rank]),
        "delegating_origin": build_step(statement, expected=rank_update, incoming=[rank]),
        "delegating_relay": Step(prediction=pool_update, expected=rank_update, incoming=[rank]),
        "queue_host": Step(prediction=pool_update),
    }


KINDS = ("statements", "putback", "two_groups", "delegating_origin", "delegating_relay", "queue_host")
REPLAY_KINDS = ("replay", "replay_and_other_read", "replay_and_own_read")


def run_trials(database, *step_lists):
    """Return the trials and their round trips, once their statements are prepared."""
    for _ in range(5):
        round_trip_count = database.trial_connection.round_trip_count
        trials = database.run_trials([TrialRequest(steps) for steps in step_lists])
    return trials, database.trial_connection.round_trip_count - round_trip_count


@pytest.mark.parametrize("kind", KINDS)
def test_independent_steps_and_trials_take_the_round_trips_of_one_step(database, kind):
    steps = [build_steps(database, 10, key=key)[kind] for key in range(1, 31)]
    _, expected_count = run_trials(database, steps[:1])
    trials, round_trip_count = run_trials(database, steps[:20], *([step] for step in steps[20:]))
    rows = [step.changes["pool"][0][3] for trial in trials for step in trial.steps]
    assert (rows, round_trip_count) == ([(key, 11) for key in range(1, 31)], expected_count)


def test_single_statements_on_one_row_share_a_round_trip(database):
    [trial], round_trip_count = run_trials(database, [build_step(add_fare(1))] * 30)
    assert [step.results[0].rows for step in trial.steps] == [[(fare,)] for fare in range(11, 41)]
    assert round_trip_count == 1


@pytest.mark.parametrize(("amount", "code"), [(9, "rule_rejected"), (-99, "check_violation")])
def test_refused_step_does_not_repeat_the_others(database, amount, code):
    steps = [build_steps(database, 10, amount if key == 9 else 1, key)["putback"] for key in range(1, 31)]
    [trial], round_trip_count = run_trials(database, steps)
    assert [step.refusal and step.refusal.code for step in trial.steps] == [None] * 8 + [code] + [None] * 21
    assert round_trip_count <= 5


def test_statements_of_a_step_see_one_time_although_another_step_fails(database):
    step = build_step("SELECT now()", "SELECT 1", "SELECT now()")
    [_, trial], _ = run_trials(database, [build_step("SELECT 2", add_fare(-99))], [step])
    first, _, last = trial.steps[0].results
    assert first.rows == last.rows


step_arguments = st.tuples(
    st.sampled_from([*KINDS, "one_statement", "one_statement", "hidden_conflict", *REPLAY_KINDS]),
    st.sampled_from([10, 10, 11, 12]),
    st.sampled_from([0, 1, 1, 1, 2, 9, -99]),
    st.sampled_from([1, 1, 2, 3, 4, 5, 99]),
    st.sampled_from([False, False, False, True]),
)


@settings(deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(arguments=st.lists(st.lists(step_arguments, min_size=1, max_size=6), min_size=1, max_size=3))
def test_interleaved_trials_equal_sequential_ones(database, arguments):
    requests = [
        TrialRequest(
            [
                replace(build_steps(database, *values)[kind], is_probe=is_probe)
                for kind, *values, is_probe in each
            ]
        )
        for each in arguments
    ]
    [base_trial] = run_without_plans(database, requests[:1])
    requests.append(TrialRequest(requests[-1].steps, base_trial.operations))
    expected = run_without_plans(database, requests)
    for trial, expected_trial in zip(database.run_trials(requests), expected, strict=True):
        assert trial.steps == expected_trial.steps
        assert expected_trial.locks.items() <= trial.locks.items()
        assert {key[1:] for key in trial.locks.keys() - expected_trial.locks.keys()} <= {(None,)}


@pytest.fixture
def switched_connections(monkeypatch):
    """The connections that have turned triggers off, and so lost their cached plans."""
    connections, send_queue = set(), Connection.send_queue

    def record_queue(connection):
        if any(b"'replica'" in command.sql for command, _ in connection.queue):
            connections.add(connection)
        send_queue(connection)

    monkeypatch.setattr(Connection, "send_queue", record_queue)
    return connections


@pytest.mark.parametrize("keys", [(1,), (1, 2)])
def test_query_of_another_table_needs_no_replay(database, switched_connections, keys):
    trials, _ = run_trials(
        database, *([build_steps(database, 10, key=key)["replay_and_other_read"]] for key in keys)
    )
    assert [trial.steps[0].results[0].rows for trial in trials] == [[(300,)]] * len(keys)
    assert not switched_connections


@pytest.mark.parametrize("other_steps", [[], [[build_step(add_fare(1, 3))]]])
def test_write_of_another_row_needs_no_replay_of_an_earlier_step(database, switched_connections, other_steps):
    steps = [build_steps(database, 10)["replay"], build_step("UPDATE meter SET max_fare = 9 WHERE id = 2")]
    [trial, *_], round_trip_count = run_trials(database, steps, *other_steps)
    assert [len(step.operations) for step in trial.steps] == [1, 2]
    assert (round_trip_count, switched_connections) == (1, set())


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE meter SET max_fare = max_fare + 1 WHERE id = 1 RETURNING max_fare - 1",
        "UPDATE cab SET fare = (SELECT max_fare FROM meter WHERE id = 1) WHERE id = 2 RETURNING fare",
        "SELECT max(max_fare) FROM meter",
    ],
)
@pytest.mark.parametrize("other_steps", [[], [[build_step(add_fare(1, 3))]]])
def test_step_sees_the_replay_of_an_earlier_one_that_it_reads(database, sql, other_steps):
    step_lists = [build_steps(database, 10)["replay"], build_step(sql)], *other_steps
    for _ in range(3):  # Only the first run does not expect the conflict.
        [trial, *_] = database.run_trials(list(map(TrialRequest, step_lists)))
        assert trial.steps[1].results[0].rows == [(20,)]


def test_replay_with_triggers_off_has_its_own_connection(database, switched_connections):
    steps = build_steps(database, 10)
    run_trials(database, [steps["replay_and_own_read"]], [steps["one_statement"]])
    assert len(switched_connections - {database.trial_connection}) == len(switched_connections) == 1


def test_schema_check_of_a_replayed_step_joins_the_round_trip_of_its_batch(database):
    steps = build_steps(database, 10)
    assert run_trials(database, [steps["replay"]], [steps["one_statement"]])[1] == 1


def test_forbidden_statement_never_runs(database):
    step = build_step(add_fare(1), "SELECT pg_advisory_lock(7)")
    assert {database.run_trial([step]).steps[0].refusal.code for _ in range(5)} == {"forbidden_statement"}
    connection = database.apply_connection
    assert connection.execute_command(connection.get_command("SELECT pg_try_advisory_lock(7)"))[0] == [
        (True,)
    ]


@pytest.mark.parametrize(
    ("first", "value"),
    [
        ("INSERT INTO invoice DEFAULT VALUES", "lastval()"),
        ("INSERT INTO invoice DEFAULT VALUES", "DEFAULT"),
        ("SELECT set_config('app.id', new.id::text, true)", "current_setting('app.id')::int"),
    ],
)
def test_putback_keeps_session_state_between_its_statements(postgresql_url, first, value):
    schema = """CREATE TABLE invoice (id serial);
        CREATE TABLE ride (id int PRIMARY KEY, number int DEFAULT currval('invoice_id_seq'))"""
    on_insert = f"{first}; INSERT INTO ride VALUES (new.id, {value})"
    share = define_share("g.ride", "id", "SELECT id FROM ride", on_insert=on_insert)
    steps = [Step(incoming=[("g", [("ride", (key,), None, (key,))])]) for key in (1, 2, 3)]
    with closing(Member(postgresql_url, schema, share)) as member:
        operations = member.database.run_trial(steps).operations
    expected = [new[0] for table, _, new in operations if table == "invoice"] or [1, 2, 3]
    assert [new[1] for table, _, new in operations if table == "ride"] == expected


def test_ordered_claims_of_different_ranges_share_round_trips(postgresql_url):
    schema = """CREATE TABLE cab (id int PRIMARY KEY, zone int, is_free bool); CREATE INDEX ON cab (zone);
        INSERT INTO cab SELECT id, id % 10, true FROM generate_series(0, 99) AS id"""
    claim = """UPDATE cab SET is_free = false
        WHERE id = (SELECT id FROM cab WHERE zone = :zone AND is_free ORDER BY id LIMIT 1 FOR UPDATE)"""
    steps = [build_step(Statement(claim, {"zone": index % 10}), "SELECT 1") for index in range(20)]
    with closing(Member(postgresql_url, schema)) as member:
        [trial], round_trip_count = run_trials(member.database, steps)
        assert ([new[0] for _, _, new in trial.operations], round_trip_count) == (list(range(20)), 1)
        trials, round_trip_count = run_trials(member.database, *([step] for step in steps))
        assert ([each.operations[0][2][0] for each in trials], round_trip_count) == (list(range(10)) * 2, 2)
        requests = [TrialRequest([steps[index]], trials[index].operations) for index in range(10)]
        for _ in range(2):  # The first pass prepares the replay.
            round_trip_count = member.database.trial_connection.round_trip_count
            trials = member.database.run_trials(requests)
        assert [[new[0] for _, _, new in each.operations] for each in trials] == [
            [key] for key in range(10, 20)
        ]
        assert member.database.trial_connection.round_trip_count == round_trip_count + 1


def test_step_does_not_see_the_replay_of_a_later_one(database):
    steps = [build_steps(database, fare)["putback"] for fare in (10, 11)]
    steps[1] = replace(steps[1], replay=database.run_trial(steps).steps[1].operations)
    [trial], _ = run_trials(database, steps)
    assert [step.changes["pool"][0][2:] for step in trial.steps] == [((1, 10), (1, 11)), ((1, 11), (1, 12))]


def test_join_locks_the_row_to_which_an_earlier_step_has_moved_a_row_of_the_base(database):
    base = database.run_trial([build_step(add_fare(1))]).operations
    query = "SELECT max_fare FROM cab JOIN meter ON meter.id = cab.fare WHERE cab.id = 1"
    trial = database.run_trial([build_step(add_fare(1)), build_step(query)], base)
    assert have_conflict(trial, database.run_trial([build_step("DELETE FROM meter WHERE id = 12")]))
