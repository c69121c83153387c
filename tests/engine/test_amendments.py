"""The steps of an amended write at one member, on both databases."""

import pytest

from dejima.config.model import RejectRule
from dejima.engine.amendments.versions import AMENDMENT_PENDING, RowVersion, decode_version, encode_version
from dejima.engine.interface import Step
from dejima.errors import ConfigurationError
from dejima.rules.putbacks.triggers import Volatility
from dejima.tools.share_checks import list_origin_warnings, list_trigger_errors
from tests.support.members import define_share

OLD_TIME, NEW_TIME = "2020-01-01T00:00:00+00:00", "2021-02-03T04:05:06.500000+00:00"
SCHEMA = f"""CREATE TABLE job (job_no BIGINT PRIMARY KEY, fare BIGINT, changed TIMESTAMPTZ);
INSERT INTO job VALUES (1, 50, '{OLD_TIME}'), (2, 50, '{OLD_TIME}');"""
SQLITE_TRIGGER = """CREATE TRIGGER touch AFTER UPDATE ON job
BEGIN UPDATE job SET changed = strftime('%FT%T+00:00', 'now') WHERE job_no = NEW.job_no; END"""
POSTGRESQL_TRIGGER = """
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.changed := now(); RETURN NEW; END$$;
CREATE TRIGGER touch BEFORE UPDATE ON job FOR EACH ROW EXECUTE FUNCTION touch()"""


def define_rides(amends=("updated_at",), **options):
    view = "SELECT job_no + 100 AS id, fare, changed AS updated_at FROM job"
    return define_share("pool.ride", "id, fare, updated_at:timestamp", view, amends=amends, **options)


def build_delta(key, time, round_number=0, **authors):
    indexes = {["id", "fare", "updated_at"].index(name): author for name, author in authors.items()}
    version = RowVersion("ride", (key,), (key, 50, OLD_TIME), (key, 60, time), round_number, indexes)
    return "pool", [encode_version(version)]


def read_rides(member):
    return sorted(member.database.scan_shared_table("pool", "ride"))


@pytest.fixture
def schema(database_url):
    return SCHEMA + (SQLITE_TRIGGER if database_url.startswith("sqlite") else POSTGRESQL_TRIGGER)


def test_trigger_amends_only_in_a_granted_round_and_keeps_the_sent_value(open_member, schema):
    member, step = (
        open_member(schema, define_rides()),
        Step(incoming=[build_delta(101, OLD_TIME)], origin="app"),
    )
    assert member.run_steps([step]).steps[0].refusal.code == AMENDMENT_PENDING
    step.granted_round = 2
    version = decode_version(member.run_steps([step]).steps[0].changes["pool"][0])
    assert (version.round_number, version.authors) == (2, {2: "fleet"}) and version.after[2] > NEW_TIME
    step.sent = [build_delta(101, NEW_TIME, 2, updated_at="fleet")]
    member.apply_trial(trial := member.run_steps([step]))
    assert set(trial.steps[0].changes["pool"]) == {*step.incoming[0][1], *step.sent[0][1]}
    assert read_rides(member)[0] == (101, 60, NEW_TIME)


def test_hazard_57_amended_value_replaces_that_of_the_own_trigger(open_member, schema):
    member = open_member(schema, define_rides())
    steps = [
        Step(
            incoming=[build_delta(key, OLD_TIME), build_delta(key, NEW_TIME, 2, updated_at="hub")],
            origin="app",
        )
        for key in (101, 102)
    ]
    for _ in range(5):  # PostgreSQL changes its round trips once it knows the statements.
        trial = member.run_steps(steps)
        assert [len(result.changes["pool"]) for result in trial.steps] == [2, 2]
    member.apply_trial(trial)
    assert read_rides(member) == [(101, 60, NEW_TIME), (102, 60, NEW_TIME)]
    [commit] = member.reader.read_changes(0, 1)
    [(stored_value,)] = member.select_rows("SELECT changed FROM job WHERE job_no = 2")
    assert commit.transactions["transaction-1"][-1][2]["changed"] == stored_value


def test_copied_row_keeps_its_generated_value(open_member, schema):
    member = open_member(schema, define_rides())
    member.apply_trial(member.run_steps([Step(replay=[], incoming=[build_delta(101, NEW_TIME)])]))
    assert read_rides(member)[0] == (101, 60, NEW_TIME)


def test_own_write_to_the_shared_table_sends_the_amended_row(open_member, schema):
    result = open_member(schema, define_rides()).commit_statements(
        "UPDATE pool_ride SET fare = 60 WHERE id = 101"
    )
    [(_, _, _, (_, fare, time))] = result.changes["pool"]
    assert fare == 60 and time > NEW_TIME


@pytest.mark.parametrize(("column", "cause"), [("id", "part of the key"), ("changed", "not a column")])
def test_amends_lists_only_shared_columns_outside_the_key(open_member, column, cause):
    with pytest.raises(ConfigurationError, match=cause):
        open_member(SCHEMA, define_rides((column,)))


@pytest.mark.parametrize("amends", [(), ("updated_at",)])
def test_check_reports_an_undeclared_amendment_and_a_misspelled_origin(open_member, schema, amends):
    rule = RejectRule("dejima_origin() IN ('fleet', 'otehr') OR dejima_origin() = 'app_' || new.id", "no")
    member = open_member(schema, define_rides(amends, reject=(rule,)))
    view, catalog = member.database.views["pool_ride"], member.database.executor.backend.catalog
    errors = list(list_trigger_errors(member.config, view, catalog))
    assert ['add "updated_at"' in error for error in errors] == ([] if amends else [True])
    [warning] = list_origin_warnings(member.alliance, view)
    assert "reject[0].when" in warning and "'otehr'" in warning


def test_update_undoes_the_amendment_of_a_copied_row(open_member):
    member = open_member(
        SCHEMA, define_rides(("fare",), on_insert="INSERT INTO job VALUES (new.id - 100, 0, NULL)")
    )
    member.apply_trial(
        member.run_steps([Step(replay=[], incoming=[("pool", [("ride", (103,), None, (103, 9, None))])])])
    )
    assert read_rides(member)[2] == (103, 9, None)


@pytest.mark.parametrize(
    ("putback", "expected_volatility"),
    [
        (
            "INSERT INTO job VALUES (new.id - 100, new.fare, CURRENT_TIMESTAMP)",
            Volatility.UNREPEATABLE | Volatility.GENERATED,
        ),
        (
            "INSERT INTO job (changed, job_no) SELECT coalesce(new.updated_at, CURRENT_TIMESTAMP), 1",
            Volatility.UNREPEATABLE,
        ),
        (
            "UPDATE job SET changed = CASE WHEN new.fare > 0 THEN CURRENT_TIMESTAMP END, fare = 1",
            Volatility.UNREPEATABLE,
        ),
        ("UPDATE job SET fare = (SELECT job_no FROM job ORDER BY random() LIMIT 1)", None),
    ],
)
def test_volatile_columns_follow_from_the_putback(open_member, putback, expected_volatility):
    view = open_member(SCHEMA, define_rides(on_insert=putback)).database.views["pool_ride"]
    assert view.volatile_columns == ({2: expected_volatility} if expected_volatility else {})


@pytest.mark.parametrize("amends", [(), ("updated_at",)])
def test_precondition_sees_earlier_steps_and_precedes_a_constraint(open_member, amends):
    rule = RejectRule("EXISTS (SELECT 1 FROM job WHERE fare = new.fare)", "the fare is taken", "before")
    index = "CREATE UNIQUE INDEX job_fare ON job (fare) WHERE fare > 50"
    member = open_member(SCHEMA + index, define_rides(amends, reject=(rule,)))
    trial = member.run_steps(
        [Step(incoming=[build_delta(key, OLD_TIME)], origin="app") for key in (101, 102)]
    )
    assert [step.refusal and step.refusal.message for step in trial.steps] == [None, rule.message]
