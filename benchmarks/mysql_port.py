"""Compares the MySQL port with a direct connection to the same server, alternately.

Writes go to a private table: a managed one at the port, and an equal exempt one directly.
Run from the repository root: python -m benchmarks.mysql_port
"""

import random
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import pymysql

from dejima.tools.cluster import start_cluster, stop_cluster
from tests.frontends.mysql_port.fleet import create_fleet_alliance, fetch_rows, get_login

ROW_COUNT = 100_000
REPEAT_COUNT = 3
DIGITS = " UNION ALL ".join(f"SELECT {digit} d" for digit in range(10))
TABLE_SQL = f"""
CREATE TABLE {{0}} (id INT AUTO_INCREMENT PRIMARY KEY, fare DECIMAL(8, 2), at DATETIME, note VARCHAR(80));
INSERT INTO {{0}} (fare, at, note) WITH n AS ({DIGITS})
SELECT a.d * 3.5, now(), repeat('x', 20 + 4 * b.d) FROM n a, n b, n c, n d, n e;
"""


def read_row(connection, table):
    fetch_rows(connection, f"SELECT * FROM {table} WHERE id = {random.randint(1, ROW_COUNT)}")


def read_page(connection, table):
    fetch_rows(connection, f"SELECT * FROM {table} WHERE id > {random.randrange(ROW_COUNT - 100)} LIMIT 100")


def read_table(connection, table):
    assert len(fetch_rows(connection, f"SELECT * FROM {table} LIMIT {ROW_COUNT}")) == ROW_COUNT


def read_table_with_client(connection, table):
    options = [f"-h{connection.host}", f"-P{connection.port}", b"-u" + connection.user, connection.db]
    command = ["mysql", "--no-defaults", "--default-character-set=utf8mb4", b"-p" + connection.password]
    subprocess.run(
        [*command, *options, f"-eSELECT * FROM {table} LIMIT {ROW_COUNT}"], capture_output=True, check=True
    )


def update_row(connection, table):
    fetch_rows(connection, f"UPDATE {table} SET fare = fare + 1 WHERE id = {random.randint(1, ROW_COUNT)}")


def run_transaction(connection, table, update_count=2):
    connection.begin()
    read_row(connection, table)
    for _ in range(update_count):
        update_row(connection, table)
    connection.commit()


def run_long_transaction(connection, table):
    run_transaction(connection, table, 200)


def insert_rows(connection, table):
    rows = [(random.randrange(100), f"it's ride {random.random()}") for _ in range(1000)]
    connection.cursor().executemany(f"INSERT INTO {table} (fare, note) VALUES (%s, %s)", rows)


CALL_COUNTS = {
    read_row: 500,
    read_page: 100,
    read_table: 1,
    read_table_with_client: 2,
    update_row: 100,
    run_transaction: 50,
    run_long_transaction: 1,
    insert_rows: 3,
}


def measure_milliseconds(call, connection, table):
    """Return the median duration of `call`."""
    durations = []
    for _ in range(CALL_COUNTS[call]):
        start_time = time.perf_counter()
        call(connection, table)
        durations.append(1000 * (time.perf_counter() - start_time))
    return statistics.median(durations)


def main():
    alliance = create_fleet_alliance("mysql", exempt_tables=["direct_trip"])
    alliance.schemas["fleet"] += TABLE_SQL.format("trip") + TABLE_SQL.format("direct_trip")
    with tempfile.TemporaryDirectory() as path, ExitStack() as resources:
        resources.callback(stop_cluster, directory := alliance.write_directory(Path(path)))
        entry = start_cluster(directory).peers["fleet"]
        targets = [
            (pymysql.connect(**get_login(url), autocommit=True, ssl_disabled=True), table)
            for url, table in ((entry.database_url, "direct_trip"), (entry.sql_url, "trip"))
        ]
        for call in CALL_COUNTS:
            runs = [[measure_milliseconds(call, *target) for target in targets] for _ in range(REPEAT_COUNT)]
            direct, port = (" ".join(f"{each:.2f}" for each in column) for column in zip(*runs, strict=True))
            ratio = statistics.median(port / direct for direct, port in runs)
            print(f"{call.__name__:<23} direct {direct} ms, port {port} ms: {ratio:.1f}x")


if __name__ == "__main__":
    main()
