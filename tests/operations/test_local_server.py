"""The PostgreSQL server that `cluster up` runs."""

import os

import psycopg
import pytest

from dejima.tools import postgresql
from dejima.tools.member_roles import SCHEMA_EPILOGUE, create_member_database

SCHEMA = """
CREATE EXTENSION moddatetime;
CREATE SCHEMA fleet;
CREATE TYPE fleet.state AS ENUM ('free');
CREATE TYPE pair AS (a int, b int);
CREATE TYPE span AS RANGE (subtype = float8);
CREATE DOMAIN fare AS int;
CREATE TABLE fleet.cab (id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY, state fleet.state);
CREATE TABLE ride (id int) PARTITION BY RANGE (id);
CREATE TABLE other_ride PARTITION OF ride DEFAULT;
CREATE SEQUENCE ticket;
CREATE VIEW cabs AS SELECT id FROM fleet.cab;
CREATE FUNCTION get_one() RETURNS int RETURN 1 -- No semicolon."""
DROP_SQL = """DROP SCHEMA fleet CASCADE; DROP TABLE other_ride, ride; DROP TYPE pair, span, fare;
DROP SEQUENCE ticket; DROP FUNCTION get_one"""


def test_member_cannot_see_the_sql_or_database_of_another(postgresql_directory):
    url = create_member_database(postgresql_directory, "curious", has_schema=True).peer_url
    other_url = create_member_database(postgresql_directory, "private").peer_url
    postgresql.run_script(url, SCHEMA + SCHEMA_EPILOGUE)
    with psycopg.connect(other_url) as other, psycopg.connect(url) as connection:
        other.execute("SELECT 'marker'")

        assert "marker" not in str(connection.execute("SELECT query FROM pg_stat_activity").fetchall())
    with pytest.raises(psycopg.OperationalError, match="permission denied"):
        psycopg.connect(url, dbname="private")


def test_member_takes_over_the_objects_of_the_superuser(postgresql_directory):
    postgresql.run_script(postgresql.create_database(postgresql_directory, "upgraded"), SCHEMA)
    urls = create_member_database(postgresql_directory, "upgraded", has_schema=True)

    assert postgresql.run_script(urls.peer_url, f"{DROP_SQL}; SHOW is_superuser") == "off\n"
    assert postgresql.run_script(urls.operator_url, "SELECT current_user").strip() == postgresql.SUPERUSER


def test_server_starts_from_the_files_that_a_power_loss_leaves(tmp_path):
    pid_file = tmp_path / "data" / "postmaster.pid"
    (tmp_path / "data.new" / "incomplete").mkdir(parents=True)
    try:
        postgresql.run_script(postgresql.create_database(tmp_path, "a", durable=False), "SELECT 7 INTO t")
        reused_pid_text = "\n".join([str(os.getpid()), *pid_file.read_text().splitlines()[1:]])
        for text in ("", reused_pid_text):
            postgresql.stop_server(tmp_path, "immediate")
            pid_file.write_text(text)
            (tmp_path / "port").write_text("")
            url = postgresql.create_database(tmp_path, "a", durable=False)

            assert postgresql.run_script(url, "TABLE t") == "7\n"
    finally:
        postgresql.stop_server(tmp_path, "immediate")
