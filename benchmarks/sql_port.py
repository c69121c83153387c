"""Measures the SQL port: pgbench against a direct connection, and long transactions on both databases.

Run from the repository root: python -m benchmarks.sql_port pgbench [CLIENT_COUNT [SECONDS]]
                          or: python -m benchmarks.sql_port statements
"""

import re
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import psutil
import psycopg

from dejima.tools.cluster import start_cluster, stop_cluster
from dejima.tools.member_roles import create_member_database
from tests.support.alliances import create_item_alliance

SCALE = 8
REPEAT_COUNT = 3
PGBENCH_SCHEMA = f"""
CREATE TABLE pgbench_branches (bid int PRIMARY KEY, bbalance int, filler char(88));
CREATE TABLE pgbench_tellers (tid int PRIMARY KEY, bid int, tbalance int, filler char(84));
CREATE TABLE pgbench_accounts (aid int PRIMARY KEY, bid int, abalance int, filler char(84));
CREATE TABLE pgbench_history (tid int, bid int, aid int, delta int, mtime timestamp, filler char(22));
INSERT INTO pgbench_branches SELECT generate_series(1, {SCALE}), 0;
INSERT INTO pgbench_tellers SELECT n + 1, n / 10 + 1, 0 FROM generate_series(0, 10 * {SCALE} - 1) AS n;
INSERT INTO pgbench_accounts SELECT n + 1, n / 100000 + 1, 0, ''
FROM generate_series(0, 100000 * {SCALE} - 1) AS n;
"""
BALANCE_QUERY = """SELECT sum(delta) = ALL (
    SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
    UNION ALL SELECT sum(bbalance) FROM pgbench_branches) FROM pgbench_history"""
SCRIPTS = {
    "select-only": None,
    "tpcb-like": None,
    "hot shared row": "UPDATE item SET value = value + 1 WHERE id = 1;",
}
"""None stands for pgbench's own script of that name."""


@contextmanager
def start_member(database, schema):
    alliance = create_item_alliance("ab")
    alliance.schemas["a"] += schema
    if database == "postgresql":
        alliance.peers["a"]["database"] = database
    with tempfile.TemporaryDirectory() as path:
        directory = alliance.write_directory(Path(path))
        try:
            yield directory, start_cluster(directory).peers["a"]
        finally:
            stop_cluster(directory)


def get_cpu_seconds(entry):
    return sum(psutil.Process(entry.pid).cpu_times()[:2])


def run_pgbench(entry, url, script, client_count, seconds):
    """Return the transaction count, and the peer's CPU microseconds for each."""
    source = ["-f", "-"] if SCRIPTS[script] else ["-b", script]
    command = ["pgbench", "-n", "-M", "prepared", f"-c{client_count}", "-j2", f"-T{seconds}", *source, url]
    start_cpu_seconds = get_cpu_seconds(entry)
    output = subprocess.check_output(command, input=SCRIPTS[script], text=True)
    count = int(re.search(r"processed: (\d+)", output)[1])
    return count, 1e6 * (get_cpu_seconds(entry) - start_cpu_seconds) / count


def compare_pgbench(client_count=8, seconds=5):
    with start_member("postgresql", PGBENCH_SCHEMA) as (directory, entry):
        plain_url = create_member_database(directory / ".run" / "postgresql", "plain").peer_url.partition(
            "?"
        )[0]
        with psycopg.connect(plain_url, autocommit=True) as connection:
            connection.execute((directory / "peers" / "a" / "schema.sql").read_text())
            connection.execute("ANALYZE")
        for script in SCRIPTS:
            runs = [
                [run_pgbench(entry, url, script, client_count, seconds) for url in (plain_url, entry.sql_url)]
                for _ in range(REPEAT_COUNT)
            ]
            rates = ", ".join(
                f"{port[0] / seconds:.0f}/s ({port[0] / direct[0]:.2f}x)" for direct, port in runs
            )
            print(f"{script}: {rates}; peer CPU {statistics.median(port[1] for _, port in runs):.0f} us each")
        with psycopg.connect(entry.sql_url, autocommit=True) as connection:
            assert connection.execute(BALANCE_QUERY).fetchone() == (True,)
            assert connection.execute("SELECT sum(value) FROM item").fetchone() == (
                sum(port[0] for _, port in runs),
            )


def measure_long_transactions():
    for database in ("sqlite", "postgresql"):
        with start_member(database, "") as (_, entry), psycopg.connect(entry.sql_url) as connection:
            for count in (100, 1000, 10_000):
                start_time, start_cpu_seconds = time.perf_counter(), get_cpu_seconds(entry)
                for index in range(count):
                    connection.execute("INSERT INTO item VALUES (%s, 0)", [count + index])
                connection.commit()
                seconds, cpu_seconds = (
                    time.perf_counter() - start_time,
                    get_cpu_seconds(entry) - start_cpu_seconds,
                )
                print(
                    f"{database}, {count} statements: {1e6 * seconds / count:.0f} us each, "
                    f"peer CPU {1e6 * cpu_seconds / count:.0f} us"
                )


if __name__ == "__main__":
    {"pgbench": compare_pgbench, "statements": measure_long_transactions}[sys.argv[1]](
        *map(int, sys.argv[2:])
    )
