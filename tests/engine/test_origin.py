"""`dejima_origin()` in rules, putbacks and triggers, and the origins in the change feed."""

from datetime import UTC, datetime

import pytest
from msgspec import msgpack

from dejima.backends.postgresql.schema.installation import uninstall_objects
from dejima.config.model import RejectRule
from dejima.engine.commits.feed import decode_batches
from dejima.engine.interface import Commit, CommittedChanges, Step, TrialRequest
from dejima.errors import ConfigurationError
from dejima.model.changes import READ
from tests.support.members import Member, build_step, define_share

SCHEMA = """
CREATE TABLE job (id BIGINT PRIMARY KEY, fare BIGINT, writer TEXT);
CREATE TABLE audit (job_id BIGINT, origin TEXT NOT NULL DEFAULT (dejima_origin()));
INSERT INTO job (id, fare) VALUES (1, 100), (2, 100), (3, 100), (4, 100);"""
POSTGRESQL_TRIGGER = """
CREATE FUNCTION record_update() RETURNS trigger LANGUAGE plpgsql
AS $$BEGIN INSERT INTO audit VALUES (NEW.id, dejima_origin()); RETURN NULL; END$$;
CREATE TRIGGER record_update AFTER UPDATE ON job FOR EACH ROW EXECUTE FUNCTION record_update();"""
SQLITE_TRIGGER = """
CREATE TRIGGER record_update AFTER UPDATE ON job
BEGIN INSERT INTO audit VALUES (NEW.id, dejima_origin()); END"""


def define_rides(**options):
    return define_share("pool.ride", "id, fare", "SELECT id, fare FROM job", **options)


def build_update(origin, job_id, fare=200):
    return Step(incoming=[("pool", [("ride", (job_id,), (job_id, 100), (job_id, fare))])], origin=origin)


def list_audit_rows(trial):
    return [tuple(new[:2]) for table, _, new in trial.operations if table == "audit"]


@pytest.fixture
def audited_schema(database_url):
    return SCHEMA + (SQLITE_TRIGGER if database_url.startswith("sqlite") else POSTGRESQL_TRIGGER)


def test_trigger_sees_the_origin_of_each_step_of_a_batch(open_member, audited_schema):
    rule = RejectRule("new.fare > (SELECT 500)", "too high")
    member = open_member(audited_schema, define_rides(reject=(rule,)))
    own_step = build_step("UPDATE job SET fare = 1 WHERE id = 2")
    steps = [build_update("app", 1), own_step, build_update("refused", 4, 900), build_update("airport", 3)]
    for _ in range(6):  # PostgreSQL changes its round trips once it knows the statements.
        assert list_audit_rows(member.run_steps(steps)) == [(1, "app"), (2, "fleet"), (3, "airport")]
        trials = member.database.run_trials([TrialRequest([step]) for step in steps])
        assert list(map(list_audit_rows, trials)) == [[(1, "app")], [(2, "fleet")], [], [(3, "airport")]]
    assert not (trials[0].locks["audit",] | trials[0].locks["job",]) & READ


@pytest.mark.parametrize("timing", ["after", "before"])
@pytest.mark.parametrize("origin_sql", ["dejima_origin()", "(SELECT name FROM sender)"])
def test_rule_rejects_only_the_named_origin(open_member, timing, origin_sql):
    rule = RejectRule(f"{origin_sql} = 'app' AND new.fare <> old.fare", "apps cannot set fares", timing)
    member = open_member(
        SCHEMA + "CREATE VIEW sender AS SELECT dejima_origin() AS name", define_rides(reject=(rule,))
    )
    for _ in range(3):
        trial = member.run_steps([build_update("other", 1), build_update("app", 2), build_update("other", 3)])
        assert [step.refusal and step.refusal.message for step in trial.steps] == [None, rule.message, None]


def test_putback_and_default_see_the_origin(open_member):
    putback = """UPDATE job SET fare = new.fare, writer = dejima_origin() WHERE id = old.id;
        INSERT INTO audit (job_id) VALUES (new.id)"""
    member = open_member(SCHEMA, define_rides(on_update=putback))
    member.restart()
    member.apply_trial(member.run_steps([build_update("app", 1)]))
    sql = "SELECT writer, origin, dejima_origin() FROM job JOIN audit ON job_id = id"
    assert member.select_rows(sql) == [("app", "app", "fleet")]


@pytest.mark.parametrize(
    ("schema", "view"),
    [
        (SCHEMA, "SELECT id, fare FROM job WHERE writer = dejima_origin()"),
        (
            SCHEMA + "CREATE TABLE note (writer TEXT CHECK (writer = dejima_origin()))",
            "SELECT id, fare FROM job",
        ),
    ],
    ids=["view", "check"],
)
def test_view_or_check_cannot_depend_on_the_origin(open_member, schema, view):
    with pytest.raises(ConfigurationError, match=r"(?i)dejima_origin"):
        open_member(schema, define_share("pool.ride", "id, fare", view))


def test_client_cannot_set_or_read_the_postgresql_setting(postgresql_url):
    function = """CREATE FUNCTION assign(value text) RETURNS text LANGUAGE sql
        AS $$SELECT set_config('dejima.' || 'origin', value, true)$$"""
    member = Member(postgresql_url, SCHEMA + POSTGRESQL_TRIGGER + function, define_rides())
    try:
        step = build_step(
            "SELECT current_setting('dejima.origin', true)",
            "UPDATE job SET writer = assign('app') WHERE id = 2",
            "UPDATE job SET writer = assign(repeat('0', 32) || 'app') WHERE id = 3",
        )
        trial = member.run_steps([build_update("app", 1), step])
    finally:
        member.close()
    assert trial.steps[1].results[0].rows == [("",)]
    assert list_audit_rows(trial) == [(1, "app"), (2, "fleet"), (3, "fleet")]


def test_trigger_works_after_uninstall(postgresql_url, connect_directly):
    Member(postgresql_url, SCHEMA + POSTGRESQL_TRIGGER, define_rides()).close()
    uninstall_objects(postgresql_url)
    connection = connect_directly()
    connection.execute("UPDATE job SET fare = 1 WHERE id = 1")
    assert connection.execute("SELECT * FROM audit").fetchall() == [(1, "fleet")]


def test_feed_has_origins_and_commit_times(open_member):
    member = open_member(SCHEMA, define_rides())
    operations = member.run_steps([build_update("other", job_id) for job_id in (1, 2, 3, 4)]).operations
    commits = [
        Commit(
            "hub-2-1-7",
            operations[:2],
            [],
            step_sizes={0: 1, 3: 1},
            timestamp=1_000_001,
            delegated_origins={3: "app"},
        ),
        Commit("fleet-1-local-8", operations[2:3], [], timestamp=2_000_000),
        Commit("resynchronization", operations[3:], [], timestamp=3_000_000),
    ]
    member.database.apply_commits(commits, 3, 1000.0)
    feed = member.reader.read_changes(0, 10)
    assert [commit.origins for commit in feed] == [
        {"hub-2-1-7.0": "hub-2", "hub-2-1-7.3": "app"},
        {"fleet-1-local-8": "fleet"},
        {},
    ]
    assert feed[0].time == datetime(1970, 1, 1, 0, 0, 1, 1, UTC)


def test_feed_entry_of_format_version_1_has_no_origin():
    entry = msgpack.encode([{"app-1-7": [["job", None, [1]]]}])
    [commit] = decode_batches([(1, entry)], 0, [[2, {"job": ["id"]}]], frozenset())
    assert commit == CommittedChanges(1, {"app-1-7": [("job", None, {"id": 1})]}, {}, None)
