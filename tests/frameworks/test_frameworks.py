"""Applications with default settings and a new connection string. A plain database is the reference."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple

import psycopg
import pytest

from tests.support.alliances import AllianceBuilder

PARTNER_SCHEMA = "CREATE TABLE ride (app TEXT, id INTEGER, fare INTEGER, PRIMARY KEY (app, id))"
SCHEMA_QUERY = """
SELECT concat_ws(' ', table_name, column_name, udt_name, character_maximum_length, is_nullable,
    column_default) FROM information_schema.columns WHERE table_schema = 'public'
    AND table_name <> 'dejima_absent_member'
UNION SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'
UNION SELECT conname || pg_get_constraintdef(oid) FROM pg_constraint
WHERE connamespace = 'public'::regnamespace AND contype <> 't' ORDER BY 1"""


class Application(NamedTuple):
    """`book` commits a ride with a fare of 25 and a receipt, and prints the error of a more expensive one."""

    directory: str
    create: str
    migrate: str
    revert: str
    book: str
    ride_table: str = "rides"
    receipt_table: str = "receipts"


APPLICATIONS = {
    "django": Application(
        "django",
        "python -m django migrate rides 0001",
        "python -m django migrate",
        "python -m django migrate rides 0001",
        "python book.py",
        "rides_ride",
        "rides_receipt",
    ),
    "alembic": Application(
        "alembic",
        "python -m alembic upgrade rides",
        "python -m alembic upgrade head",
        "python -m alembic downgrade -1",
        "python book.py",
    ),
    "active_record": Application(
        "active_record", "rake db:migrate VERSION=1", "rake db:migrate", "rake db:rollback", "ruby book.rb"
    ),
    "sequelize": Application(
        "../frontends/node",
        "node_modules/.bin/sequelize db:migrate --url URL --to 1-rides.cjs",
        "node_modules/.bin/sequelize db:migrate --url URL",
        "node_modules/.bin/sequelize db:migrate:undo --url URL",
        "node book-with-sequelize.js",
    ),
    "jdbc": Application(
        "jdbc", *(f"java Rides.java {step}" for step in ("create", "migrate", "revert", "book"))
    ),
}


@pytest.fixture(scope="module")
def run_step(tmp_path_factory):
    environment = os.environ | {
        "CLASSPATH": "/usr/share/java/postgresql.jar",
        "DJANGO_SETTINGS_MODULE": "settings",
        "OUTPUT_DIRECTORY": str(tmp_path_factory.mktemp("output")),
    }

    def run_application_step(name, step, url):
        application, replacements = APPLICATIONS[name], {"python": sys.executable, "URL": url}
        process = subprocess.run(
            [replacements.get(word, word) for word in getattr(application, step).split()],
            cwd=Path(__file__).parent / application.directory,
            env=environment | {"DATABASE_URL": url},
            capture_output=True,
            text=True,
            timeout=120,
            check=False,
        )
        assert process.returncode == 0, f"{step}: {process.stdout}{process.stderr}"
        return process.stdout

    return run_application_step


@pytest.fixture(scope="module")
def database_urls(create_postgresql_database, run_step):
    """Each application's database, and a copy that stays plain, after its first migration."""

    def create_databases(name):
        run_step(name, "create", url := create_postgresql_database())
        server_url, _, database = url.rpartition("/")
        with psycopg.connect(f"{server_url}/postgres", autocommit=True) as connection:
            connection.execute(f"CREATE DATABASE {database}_plain TEMPLATE {database}")
        return url, f"{url}_plain"

    with ThreadPoolExecutor(2) as pool:
        return dict(zip(APPLICATIONS, pool.map(create_databases, APPLICATIONS), strict=True))


@pytest.fixture(scope="module")
def cluster(start_module_alliance, database_urls):
    """Each application shares its rides with the dispatcher, which shares all of them with the fleet."""
    alliance = AllianceBuilder().add_peer("dispatcher", PARTNER_SCHEMA).add_peer("fleet", PARTNER_SCHEMA)
    columns = {"id": "integer", "fare": "integer"}
    for name, application in APPLICATIONS.items():
        alliance.add_peer(name, "", database=database_urls[name][0])
        views = {
            name: f"SELECT id, fare FROM {application.ride_table}",
            "dispatcher": f"SELECT id, fare FROM ride WHERE app = '{name}'",
        }
        alliance.add_group(name, views, table="ride", columns=columns)
    views = dict.fromkeys(("dispatcher", "fleet"), "SELECT app, id, fare FROM ride")
    alliance.add_group("pool", views, table="ride", key=("app", "id"), columns={"app": "text"} | columns)
    alliance.get_share("fleet", "pool")["reject"] = [{"when": "new.fare > 1000", "message": "fare too high"}]
    return start_module_alliance(alliance)


def describe_schema(url):
    with psycopg.connect(url) as connection:
        return connection.execute(SCHEMA_QUERY).fetchall()


@pytest.mark.parametrize("name", APPLICATIONS)
def test_application_migrates_commits_and_receives_a_rejection(cluster, database_urls, run_step, name):
    application, sql_url = APPLICATIONS[name], cluster.manifest.peers[name].sql_url
    database_url, plain_url = database_urls[name]

    def migrate_both_databases(step):
        with ThreadPoolExecutor(2) as pool:
            steps = [pool.submit(run_step, name, step, url) for url in (plain_url, sql_url)]
            while wait(steps, timeout=0.02).not_done:
                for change in (1, -1):
                    cluster.commit_transaction(
                        "fleet", f"UPDATE ride SET fare = fare + {change} WHERE app = '{name}'"
                    )
        for each in steps:
            each.result()
        assert describe_schema(database_url) == describe_schema(plain_url)

    cluster.commit_transaction(name, f"INSERT INTO {application.ride_table} (fare) VALUES (10)")
    migrate_both_databases("migrate")
    assert "fare too high" in run_step(name, "book", sql_url)

    fleet_sql = "SELECT fare FROM ride WHERE app = :app ORDER BY id"
    assert cluster.query_rows("fleet", fleet_sql, app=name) == [(10,), (25,)]
    join = f"{application.ride_table} AS ride FULL JOIN {application.receipt_table} ON ride.id = ride_id"
    rows = cluster.query_database(name, f"SELECT fare, remark, ride_id = ride.id FROM {join} ORDER BY 1")
    assert rows == [(10, "none", True), (25, "none", True)]

    migrate_both_databases("revert")
    cluster.commit_transaction("fleet", f"UPDATE ride SET fare = fare + 1 WHERE app = '{name}'")
    assert cluster.query_database(name, f"SELECT sum(fare) FROM {application.ride_table}") == [(37,)]
