"""Runs the recipes of docs/business-rules.md as they are written, on a real cluster of each database."""

import json
import shlex
from datetime import UTC, datetime, timedelta

import psycopg
import pytest

from dejima.client import Client
from dejima.tools.cluster import start_cluster, stop_cluster
from tests.support.clusters import RunningCluster, run_command
from tests.support.manual import collect_files, list_snippets, read_page, run_session

PAGE = read_page("business-rules.md")


@pytest.fixture(params=["SQLite", "PostgreSQL"])
def cluster(request, tmp_path):
    for name, text in collect_files(PAGE, request.param).items():
        path = tmp_path / name
        path.parent.mkdir(parents=True, exist_ok=True)
        uses_server = (path.name, request.param) == ("peer.toml", "PostgreSQL")
        path.write_text('database = "postgresql"\n' * uses_server + text)
    assert run_command("check", tmp_path).returncode == 0
    try:
        start_cluster(tmp_path)
        yield RunningCluster(tmp_path)
    finally:
        stop_cluster(tmp_path)


def test_sessions_have_the_documented_output(cluster):
    outcomes = run_session(cluster, "".join(list_snippets(PAGE, "console")))
    assert outcomes[0]["amendments"] == json.loads(list_snippets(PAGE, "json")[0])["amendments"]
    arguments = shlex.split(list_snippets(PAGE, "sh")[0])[3:]
    assert (
        "amended in ride(3): fare, vehicle_id" in run_command("explain", cluster.directory, *arguments).stdout
    )

    fleet, app = cluster.manifest.peers["fleet"], cluster.manifest.peers["app"]
    with Client(fleet.http_url, fleet.token) as client:
        commit = next(iter(client.stream_changes("0")))
    assert (commit.transaction_id, commit.origin) == (outcomes[0]["transaction_id"], "app")
    assert abs(datetime.now(UTC) - commit.commit_time) < timedelta(minutes=10)

    with psycopg.connect(app.sql_url) as connection:
        connection.execute("INSERT INTO ride (id, fare) VALUES (3, 100)")
        connection.commit()
        assert connection.execute("SELECT vehicle_id FROM ride WHERE id = 3").fetchall() == [(8,)]
    with psycopg.connect(fleet.sql_url) as connection:
        connection.execute("INSERT INTO ride (id, fare) VALUES (4, 6000)")
        connection.execute("UPDATE tariff SET cents = 300")
        if fleet.database_url.startswith("postgres"):
            connection.execute("NOTIFY rides")  # The transaction must now commit in its own backend.
    audit_rows = cluster.query_rows(
        "fleet", "SELECT origin, fare FROM ride_audit WHERE ride_id = 4 ORDER BY 1"
    )
    assert audit_rows == [("dispatcher", 5000), ("fleet", 6000)]
    cluster.assert_copies_equal()
