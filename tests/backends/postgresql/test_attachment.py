"""An adapter beside the writer runs the same trials as the writer's."""

import pickle
from contextlib import closing

import psycopg
import pytest

from dejima.backends.postgresql.database import attach_database
from dejima.errors import DatabaseUnavailableError
from tests.support.members import Member, build_step, define_share

SCHEMA = "CREATE TABLE item (id int PRIMARY KEY, amount int); INSERT INTO item VALUES (1, 1), (2, 2)"
SHARE = define_share("pool.item", "id, amount", "SELECT id, amount FROM item")
UPDATE = "UPDATE pool_item SET amount = 5 WHERE amount = 1"


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA, SHARE)) as member:
        yield member


def attach_to(member):
    return closing(attach_database(pickle.loads(pickle.dumps(member.database.create_attachment()))))


def run_ddl(member, sql):
    with psycopg.connect(member.url, autocommit=True) as connection:
        connection.execute(sql)


def test_locks_equal_those_of_the_writer_despite_a_newer_index(member):
    run_ddl(member, "CREATE INDEX ON item (amount)")

    with attach_to(member) as attached:
        trial = attached.run_trial([build_step(UPDATE)])

    assert trial.steps[0].changes == {"pool": [("item", (1,), (1, 1), (1, 5))]}
    assert trial == member.run_statements(UPDATE)


def test_schema_change_before_the_attachment_refuses_trials(member):
    run_ddl(member, "CREATE UNIQUE INDEX ON item (amount)")

    with attach_to(member) as attached:
        assert attached.run_trial([build_step(UPDATE)]).steps[0].refusal.code == "schema_changed"


def test_attachment_needs_the_connection_of_the_writer(member):
    run_ddl(member, f"SELECT pg_terminate_backend({member.database.apply_connection.backend_pid}, 5000)")

    with pytest.raises(DatabaseUnavailableError):
        attach_to(member)
