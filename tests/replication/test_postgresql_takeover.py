"""The adapters of two replicas on one PostgreSQL database."""

from contextlib import closing

import psycopg
import pytest

from dejima.backends.connect import open_database
from dejima.backends.postgresql.apply import store
from dejima.engine.interface import Commit
from dejima.errors import DatabaseUnavailableError
from tests.support.members import Member, build_step, define_share

SCHEMA = "CREATE TABLE item (id serial PRIMARY KEY, amount int); INSERT INTO item (amount) VALUES (0), (0)"
SHARE = define_share("pool.item", "id, amount", "SELECT id, amount FROM item")


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA, SHARE)) as member:
        yield member


@pytest.fixture
def standby(member):
    attachment = member.database.create_attachment()
    with closing(
        open_database(attachment.alliance, attachment.config, member.url, is_standby=True)
    ) as database:
        yield database


def run_sql(member, sql):
    with psycopg.connect(member.url, autocommit=True) as connection:
        cursor = connection.execute(sql)
        return cursor.description and cursor.fetchall()


def capture_increment(database, item_id):
    trial = database.run_trial([build_step(f"UPDATE item SET amount = amount + 1 WHERE id = {item_id}")])
    return Commit(f"t{item_id}", trial.steps[0].operations, [(f"key{item_id}", b"result")])


def test_standby_takes_over_the_position_and_the_keys_that_followed_its_start(member, standby):
    member.database.apply_commits([capture_increment(member.database, 1)], 1, 0.0)
    run_sql(member, "CREATE TEMPORARY TABLE scratch (id int)")
    run_sql(member, "VACUUM ANALYZE")

    assert standby.take_over()

    assert (standby.get_applied_position(), standby.get_result("key1")) == (1, b"result")
    standby.apply_commits([capture_increment(standby, 1)], 2, 0.0)
    assert run_sql(member, "SELECT amount FROM item ORDER BY id") == [(2,), (0,)]


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE UNIQUE INDEX ON item (id, amount)",
        "ALTER TABLE item ALTER amount SET DEFAULT 3",
        "CREATE FUNCTION get_one() RETURNS int RETURN 1",
    ],
)
def test_standby_does_not_take_over_with_rules_for_an_older_schema(member, standby, sql):
    run_sql(member, sql)

    assert not standby.take_over()


def repeat_apply(database, commit, position):
    """The first call finds the connection closed, and reconnects if it may."""
    with pytest.raises(DatabaseUnavailableError):
        database.apply_commits([commit], position, 0.0)
    database.apply_commits([commit], position, 0.0)


def test_hazard_56_replaced_primary_applies_only_without_the_writer_lock(member, standby, monkeypatch):
    """No stored row excludes a replaced primary, so a failover of the server cannot lose the exclusion."""
    commit = capture_increment(member.database, 1)
    assert standby.take_over()

    with pytest.raises(DatabaseUnavailableError):
        repeat_apply(member.database, commit, 1)
    assert run_sql(member, "SELECT sum(amount) FROM item") == [(0,)]

    monkeypatch.setattr(store, "lock_database", lambda connection: None)
    repeat_apply(member.database, commit, 1)
    assert run_sql(member, "SELECT sum(amount) FROM item") == [(1,)]


def test_hazard_56_replaced_primary_applies_only_without_the_position_check(member, standby, monkeypatch):
    """It gets the writer's lock first, as it may after a failover of the server."""
    commit = capture_increment(member.database, 1)
    assert standby.take_over()
    overwrite = standby.run_trial([build_step("UPDATE item SET amount = 5 WHERE id = 1")], commit.operations)
    standby.apply_commits([commit, Commit("later", overwrite.steps[0].operations, [])], 2, 0.0)
    standby.close()

    with pytest.raises(DatabaseUnavailableError, match="another history"):
        repeat_apply(member.database, commit, 1)
    assert run_sql(member, "SELECT sum(amount) FROM item") == [(5,)]

    read_state = store.PostgresqlStore._read_state
    monkeypatch.setattr(
        store.PostgresqlStore, "_read_state", lambda self, *rest: read_state(self, *rest) and self._state
    )
    repeat_apply(member.database, commit, 1)
    assert run_sql(member, "SELECT sum(amount) FROM item") == [(1,)]
