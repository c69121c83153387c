"""The messages, jobs, syncs and statements of single writes of the `production` profile equal `records/`.

After an intended change, `pytest tests/costs --update-records` rewrites those files.
"""

import os
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from pathlib import Path
from uuid import uuid4

import psycopg
import pytest

from dejima.tools import postgresql
from dejima.tools.ports import allocate_ports
from dejima.verification.bench.benchmarks import generate_directory
from dejima.verification.bench.directory import add_peer_keys
from dejima.verification.bench.gimlet.templates import get_statements
from dejima.verification.bench.parameters import DatabaseKind, GimletParameters, Profile
from tests.costs.recorder import SERVER_SETTINGS, Recorder
from tests.support.alliances import GENEROUS_SETTINGS

RECORD_DIRECTORY = Path(__file__).with_name("records")
PARAMETERS = GimletParameters(
    scale=0.005,
    app_count=1,
    dispatcher_count=2,
    fleet_count=2,
    hot_origin_count=2,
    rides_per_vehicle=1,
    database=DatabaseKind.POSTGRESQL,
    profile=Profile.PRODUCTION,
    settings=GENEROUS_SETTINGS,
)
APP_SCHEMA, FLEET_SCHEMA = "production/app_renamed", "production/fleet_coded"
RUN_COUNT = 3
"""The last run of each write is recorded. The others open connections and fill caches."""
HOT_WRITE_COUNT = 5
ZONE_SQL = """SELECT zone_id FROM (
    SELECT DISTINCT ON (zone_id) * FROM vehicle WHERE ride_id IS NULL ORDER BY zone_id, free_since, vehicle_id
) AS head WHERE fleet_id = 1 AND vehicle_id % 20 > 1 AND zone_id > 2 ORDER BY zone_id"""
"""The zones, none of them barred, whose next vehicle belongs to `fleet_1` and has one dispatcher."""


class Writer:
    """Sends the benchmark's statements. Each ride involves `app_1`, `dispatcher_1` and `fleet_1`."""

    def __init__(self, cluster, session):
        self._cluster, self._session = cluster, session
        self._ride_ids = count(10**9 + 1, 5)  # A partner fleet shares each ride whose id is a multiple of 5.
        self._zones = [zone for (zone,) in cluster.query_rows("dispatcher_1", ZONE_SQL)]
        self._booked_rides = []

    def book_ride(self):
        self._booked_rides.append(parameters := self._create_ride())
        self._commit_write("app_1", APP_SCHEMA, "book", parameters)

    def accept_ride(self):
        self._commit_write("fleet_1", FLEET_SCHEMA, "accept", self._booked_rides.pop())

    def book_ride_interactively(self):
        parameters = self._create_ride()
        self._session.execute(f"SET dejima.idempotency_key = '{uuid4().hex}'")
        with self._session.transaction():
            for kind in ("lock_rider", "book", "insert_note"):
                [sql] = get_statements(APP_SCHEMA, kind)
                self._session.execute(re.sub(r":(\w+)", r"%(\1)s::bigint", sql), parameters, prepare=True)

    def write_hot_row(self):
        self._commit_write("app_1", APP_SCHEMA, "hot", {"id": 0, "amount": 1})

    def create_hot_row(self, recorder):
        """While the witnesses are paused, each write of the row conflicts with the earlier ones.

        They start one by one. Two that overtake each other would need a timer to end their deadlock.
        """
        cluster, writes = self._cluster, []
        with ThreadPoolExecutor(HOT_WRITE_COUNT) as executor, ExitStack() as stack:
            for witness in cluster.manifest.witnesses:
                cluster.pause_node(witness)
                stack.callback(cluster.resume_node, witness)
            for _ in range(HOT_WRITE_COUNT):
                recorder.run_until_blocked(lambda: writes.append(executor.submit(self.write_hot_row)))
        for write in writes:
            write.result()

    def _create_ride(self):
        ride_id, zone = next(self._ride_ids), self._zones.pop()
        names = {"ride": ride_id, "note": ride_id, "pickup": zone, "dropoff": zone}
        return names | {"rider": 1, "dispatcher": 1, "amount": 500}

    def _commit_write(self, peer, schema, kind, parameters):
        statements = [
            {
                "sql": sql,
                "parameters": {name: parameters[name] for name in re.findall(r":(\w+)", sql)},
                "expected_row_count": 1,
            }
            for sql in get_statements(schema, kind)
        ]
        self._cluster.commit_transaction(peer, *statements, idempotency_key=uuid4().hex)


@pytest.fixture(scope="module")
def server_directory(tmp_path_factory):
    """The directory of a running server that logs every statement."""
    directory = tmp_path_factory.mktemp("postgresql")
    postgresql.start_server(directory, allocate_ports(1)[0], SERVER_SETTINGS)
    yield directory
    postgresql.stop_server(directory, "immediate")
    shutil.rmtree(directory)


@pytest.fixture(scope="module")
def records(server_directory, start_module_alliance, tmp_path_factory):
    """By name, the record of each write. They run in one order, whichever tests are selected."""
    directory, trace_directory = tmp_path_factory.mktemp("alliance"), tmp_path_factory.mktemp("trace")
    generate_directory(PARAMETERS, directory)
    for file in directory.glob("peers/*/peer.toml"):
        url = postgresql.create_database(server_directory, file.parent.name)
        file.write_text(file.read_text().replace('database = "postgresql"', f'database = "{url}"'))
        file.chmod(0o600)
        add_peer_keys(directory, file.parent.name, {"http_workers": 1, "trial_workers": 1})
    recorder = Recorder(trace_directory, server_directory)
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("PYTHONPATH", f"{trace_directory}{os.pathsep}{Path(__file__).parents[2]}")
        environment.setenv("PYTHONHASHSEED", "0")  # Some statements list the names of a set.
        cluster = start_module_alliance(directory)
    with psycopg.connect(cluster.manifest.peers["app_1"].sql_url, autocommit=True) as session:
        writer = Writer(cluster, session)
        recorder.stop_time(cluster)

        def record_last_run(action):
            return [recorder.record_action(action) for _ in range(RUN_COUNT)][-1]

        records = {
            "booking": record_last_run(writer.book_ride),
            "status_update": record_last_run(writer.accept_ride),
            "interactive_booking": record_last_run(writer.book_ride_interactively),
        }
        recorder.record_action(lambda: writer.create_hot_row(recorder))
        return records | {"hot_write": record_last_run(writer.write_hot_row)}


@pytest.mark.parametrize("name", ["booking", "status_update", "hot_write", "interactive_booking"])
def test_write_matches_its_record(records, name, request):
    file = RECORD_DIRECTORY / f"{name}.txt"
    if request.config.getoption("--update-records"):
        file.write_text(records[name])
    assert records[name] == file.read_text()


@pytest.mark.parametrize("name", ["booking", "interactive_booking"])
def test_booking_takes_seven_hops_and_one_trial_at_the_dispatcher(records, name):
    """`--update-records` cannot change this."""
    [section] = [each for each in records[name].split("\n\n") if each.startswith("dispatcher_1\n")]
    assert "hop 7: then app_1 replies committed\n" in records[name]
    assert re.findall(r"trial_count=(\d+)", section) == ["1"]


def test_hot_write_is_delegated(records):
    assert records["hot_write"].startswith("hop 1: app_1 -> dispatcher_1 Delegate\n")
