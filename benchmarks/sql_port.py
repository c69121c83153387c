"""Measures the SQL port: pgbench against a direct connection and PgBouncer, and long transactions.

Run from the repository root: python -m benchmarks.sql_port pgbench|statements [--help]
"""

import re
import socket
import statistics
import subprocess
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import psycopg
import typer
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from dejima.tools.cluster import start_cluster, stop_cluster
from dejima.tools.member_roles import create_member_database
from dejima.tools.ports import allocate_ports
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until

SCALE = 8
REPEAT_COUNT = 3
PGBENCH_SCHEMA = f"""
CREATE TABLE pgbench_branches (bid int PRIMARY KEY, bbalance int, filler char(88));
CREATE TABLE pgbench_tellers (tid int PRIMARY KEY, bid int, tbalance int, filler char(84));
CREATE TABLE pgbench_accounts (aid int PRIMARY KEY, bid int, abalance int, filler char(84));
CREATE TABLE pgbench_history (tid int, bid int, aid int, delta int, mtime timestamp, filler char(22));
CREATE TABLE item_note (id bigserial PRIMARY KEY, item_id int, body text);
INSERT INTO pgbench_branches SELECT generate_series(1, {SCALE}), 0;
INSERT INTO pgbench_tellers SELECT n + 1, n / 10 + 1, 0 FROM generate_series(0, 10 * {SCALE} - 1) AS n;
INSERT INTO pgbench_accounts SELECT n + 1, n / 100000 + 1, 0, ''
FROM generate_series(0, 100000 * {SCALE} - 1) AS n;
"""
BALANCE_QUERY = """SELECT coalesce(sum(delta), 0) = ALL (
    SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
    UNION ALL SELECT sum(bbalance) FROM pgbench_branches) FROM pgbench_history"""
ORM_SCRIPT = """\\set id random(100, 10099)
BEGIN;
SELECT value FROM item WHERE id = :id FOR UPDATE;
UPDATE item SET value = value + 1 WHERE id = :id;
INSERT INTO item_note (item_id, body) VALUES (:id, 'changed');
COMMIT;"""
SCRIPTS = {
    "select-only": None,
    "tpcb-like": None,
    "orm": ORM_SCRIPT,
    "hot-row": "UPDATE item SET value = value + 1 WHERE id = 1;",
}
"""None stands for pgbench's own script of that name. Each of the others increments one shared row."""

app = typer.Typer()


@contextmanager
def start_member(database, schema, **options):
    alliance = create_item_alliance("ab")
    alliance.schemas["a"] += schema
    alliance.peers["a"] |= options
    if database == "postgresql":
        alliance.peers["a"]["database"] = database
    with tempfile.TemporaryDirectory() as path:
        directory = alliance.write_directory(Path(path))
        try:
            yield directory, start_cluster(directory).peers["a"]
        finally:
            stop_cluster(directory)


@contextmanager
def start_pgbouncer(database_url, server_account):
    """Yield the URL of a session pool in front of `database_url`."""
    [port], options = allocate_ports(1), conninfo_to_dict(database_url)

    def is_listening():
        with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return True

    with tempfile.TemporaryDirectory() as path:
        Path(path, "users").write_text('"{user}" "{password}"\n'.format_map(options))
        Path(path, "pgbouncer.ini").write_text(
            f"[databases]\n* = host={options['host']} port={options['port']}\n[pgbouncer]\n"
            f"listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\nuser = {server_account}\n"
            f"auth_type = scram-sha-256\nauth_file = {path}/users\ndefault_pool_size = 100\n"
        )
        with subprocess.Popen(["pgbouncer", "--quiet", f"{path}/pgbouncer.ini"]) as process:
            try:
                wait_until(is_listening)
                yield make_conninfo(database_url, host="127.0.0.1", port=port)
            finally:
                process.kill()


def get_cpu_seconds(entry):
    """Return the CPU time of the peer process, and that of its workers."""
    peer = psutil.Process(entry.pid)
    return sum(peer.cpu_times()[:2]), sum(sum(child.cpu_times()[:2]) for child in peer.children())


def run_pgbench(entry, url, script, client_count, seconds):
    """Return the transaction count, and the CPU microseconds of the peer and of its workers for each."""
    source = ["-f", "-"] if SCRIPTS[script] else ["-b", script]
    options = ["-n", "-Mprepared", f"-c{client_count}", "-j2", f"-T{seconds}", "--max-tries=0"]
    start_times = get_cpu_seconds(entry)
    output = subprocess.check_output(["pgbench", *options, *source, url], input=SCRIPTS[script], text=True)
    count = int(re.search(r"processed: (\d+)", output)[1])
    pairs = zip(start_times, get_cpu_seconds(entry), strict=True)
    return count, *(1e6 * (end - start) / count for start, end in pairs)


@app.command("pgbench")
def compare_pgbench(
    clients: int = 8,
    seconds: int = 5,
    workers: int = 2,
    managed: bool = True,
    scripts: str = ",".join(SCRIPTS),
):
    """Alternate between the three connections. --no-managed leaves pgbench's tables unmanaged."""
    options = {"http_workers": workers} | ({} if managed else {"managed_tables": "shared"})
    with start_member("postgresql", PGBENCH_SCHEMA, **options) as (directory, entry):
        server_directory = directory / ".run" / "postgresql"
        socket_url = create_member_database(server_directory, "plain").peer_url
        with psycopg.connect(socket_url, autocommit=True) as connection:
            connection.execute((directory / "peers" / "a" / "schema.sql").read_text())
        for url in (socket_url, entry.sql_url):
            with psycopg.connect(url, autocommit=True) as connection:
                connection.execute("INSERT INTO item SELECT generate_series(100, 10099), 0")
                connection.execute("VACUUM ANALYZE")
        increment_count = 0
        with start_pgbouncer(socket_url, (server_directory / "data").owner()) as pool_url:
            urls = {"direct": socket_url.partition("?")[0], "PgBouncer": pool_url, "SQL port": entry.sql_url}
            for script in scripts.split(","):
                count = compare_connections(entry, urls, script, clients, seconds)
                increment_count += count if SCRIPTS[script] else 0
        with psycopg.connect(entry.sql_url, autocommit=True) as connection:
            assert connection.execute(BALANCE_QUERY).fetchone() == (True,)
            assert connection.execute("SELECT sum(value) FROM item").fetchone() == (increment_count,)


def compare_connections(entry, urls, script, client_count, seconds):
    """Print the rates of `script`. Return the number of its transactions at the last of `urls`."""
    runs = [
        [run_pgbench(entry, url, script, client_count, seconds) for url in urls.values()]
        for _ in range(REPEAT_COUNT)
    ]
    for index, name in enumerate(urls):
        rates = (f"{run[index][0] / seconds:.0f}/s ({run[index][0] / run[0][0]:.2f}x)" for run in runs)
        print(f"{script}, {name}: {', '.join(rates)}")
    counts, *cpu_times = zip(*(run[-1] for run in runs), strict=True)
    print(
        "  CPU each: peer {:.0f} us, workers {:.0f} us".format(*map(statistics.median, cpu_times)), flush=True
    )
    return sum(counts)


@app.command("statements")
def measure_long_transactions():
    for database in ("sqlite", "postgresql"):
        with start_member(database, "") as (_, entry), psycopg.connect(entry.sql_url) as connection:
            for count in (100, 1000, 10_000):
                start_time, start_cpu_seconds = time.perf_counter(), sum(get_cpu_seconds(entry))
                for index in range(count):
                    connection.execute("INSERT INTO item VALUES (%s, 0)", [count + index])
                connection.commit()
                seconds, cpu_seconds = (
                    time.perf_counter() - start_time,
                    sum(get_cpu_seconds(entry)) - start_cpu_seconds,
                )
                print(
                    f"{database}, {count} statements: {1e6 * seconds / count:.0f} us each, "
                    f"peer CPU {1e6 * cpu_seconds / count:.0f} us"
                )


if __name__ == "__main__":
    app()
