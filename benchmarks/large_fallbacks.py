"""Time and resident memory of two peers for the large updates whose chunks cannot run independently.

Usage: python -m benchmarks.large_fallbacks ROW_COUNT [CASE ...]

The `wide` cases write 1 MB to each row.
"""

import sys
import time
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import psutil
import psycopg

from benchmarks.members import select_numbers
from dejima.verification.bench.directory import AllianceBuilder, define_table
from dejima.verification.bench.large import read_peak_megabytes
from dejima.verification.bench.parameters import DatabaseKind
from dejima.verification.bench.runs import start_all_nodes
from dejima.verification.history.faults.cluster import LocalCluster

IDLE_SECONDS = 12
PEERS = ("origin", "receiver")
SCHEMA_SQL = """
CREATE TABLE item (id BIGINT PRIMARY KEY, price BIGINT, version BIGINT {constraint}, label TEXT);
CREATE TABLE counter (id BIGINT PRIMARY KEY, value BIGINT);
INSERT INTO counter VALUES (1, 0);
INSERT INTO item {rows};
"""
UPDATE_SQL = "UPDATE item SET price = price * 11 / 10, version = version + 1"
TRIGGER_SQL = "CREATE TRIGGER t AFTER UPDATE ON item {} BEGIN UPDATE counter SET value = value + 1; END;"
WIDE_SQL = "UPDATE item SET version = 2, label = {}"
ITEM_VIEW = "SELECT * FROM item"
JOIN_VIEW = "SELECT i.id, price, value + 1 AS version, label FROM item i JOIN counter c ON c.id = i.version"
COUNTER_VIEW = "SELECT id, value FROM counter"
SUM_VIEW = "SELECT version AS id, sum(price) AS value FROM item WHERE version > 1 GROUP BY version"
ITEM_TABLE = define_table("id", "price", "version", "label", label="text")


class Case(NamedTuple):
    statements: tuple[str, ...] = (UPDATE_SQL,)
    origin_view: str = ITEM_VIEW
    aggregating_peer: str = ""
    shares_counter: bool = False
    receiver_trigger: str = ""
    receiver_constraint: str = ""
    receiver_rules: tuple[dict, ...] = ()
    origin_database: DatabaseKind = DatabaseKind.SQLITE


CASES = {
    "independent": Case(),
    "origin_sum": Case(aggregating_peer="origin"),
    "receiver_sum": Case(aggregating_peer="receiver"),
    "counter": Case(receiver_trigger=TRIGGER_SQL.format("WHEN new.id % 10 = 0")),
    "reject_rule": Case(receiver_rules=({"when": "new.version = 2", "message": "version=2 is rejected"},)),
    "constraint": Case(receiver_constraint="CHECK (version < 2)"),
    "interactive": Case(("BEGIN", UPDATE_SQL, "COMMIT")),
    "shared_table": Case((UPDATE_SQL.replace("item", "g_item"),)),
    "second_input": Case(receiver_trigger=TRIGGER_SQL.format("WHEN new.id = 1"), shares_counter=True),
    "parent_row": Case(("UPDATE counter SET value = 1",), origin_view=JOIN_VIEW),
    "postgresql": Case(origin_database=DatabaseKind.POSTGRESQL),
    "wide": Case((WIDE_SQL.format("hex(randomblob(500000))"),)),
    "wide_postgresql": Case(
        (
            WIDE_SQL.format(
                "(SELECT string_agg(md5(id || ' ' || n), '') FROM generate_series(1, 31250) AS n)"
            ),
        ),
        origin_database=DatabaseKind.POSTGRESQL,
    ),
}


def write_alliance(case, row_count, directory):
    rows = select_numbers(row_count, "n, n * 997 % 100003, 1, 'item ' || n")
    builder = AllianceBuilder("large", case.origin_database, {})
    builder.add_peer("origin", SCHEMA_SQL.format(constraint="", rows=rows))
    builder.database = DatabaseKind.SQLITE
    schema_sql = SCHEMA_SQL.format(constraint=case.receiver_constraint, rows=rows)
    builder.add_peer("receiver", schema_sql + case.receiver_trigger)
    builder.add_share("origin", "g", "item", ITEM_TABLE, {"view": case.origin_view})
    builder.add_share("receiver", "g", "item", ITEM_TABLE, {"view": ITEM_VIEW, "reject": case.receiver_rules})
    views = dict.fromkeys(PEERS, COUNTER_VIEW) if case.shares_counter else {}
    if case.aggregating_peer:
        builder.add_peer("auditor", "CREATE TABLE counter (id BIGINT PRIMARY KEY, value BIGINT)")
        views = {case.aggregating_peer: SUM_VIEW, "auditor": COUNTER_VIEW}
    for peer, view in views.items():
        builder.add_share(peer, "h", "counter", define_table("id", "value"), {"view": view})
    builder.write_directory(directory)


def execute_statements(cluster, peer, statements):
    """Return the rows of the last statement, or the first line of the error."""
    url, options = cluster.manifest.peers[peer].sql_url, "-c statement_timeout=600000"
    with psycopg.connect(url, autocommit=True, options=options) as connection:
        try:
            cursor = [connection.execute(sql) for sql in statements][-1]
        except psycopg.Error as error:
            return str(error).splitlines()[0]
        return cursor.fetchall() if cursor.description else "committed"


def measure_case(name, row_count):
    with TemporaryDirectory() as directory:
        write_alliance(CASES[name], row_count, Path(directory))
        with closing(LocalCluster(Path(directory))) as cluster:
            start_all_nodes(cluster)
            start_time = time.monotonic()
            outcome = execute_statements(cluster, "origin", CASES[name].statements)
            seconds = time.monotonic() - start_time
            time.sleep(IDLE_SECONDS)
            pids = [cluster.get_pid(peer) for peer in PEERS]
            peak_mb = [read_peak_megabytes(pid) for pid in pids]
            idle_mb = [round(psutil.Process(pid).memory_info().rss / 1e6) for pid in pids]
            print(f"{name:13}{seconds:6.1f} s, {peak_mb=}, {idle_mb=}: {outcome}", flush=True)
            expected_rows = [(row_count if outcome == "committed" else 0,)]
            for peer in PEERS:
                rows = execute_statements(cluster, peer, ["SELECT count(*) FROM g_item WHERE version = 2"])
                assert rows == expected_rows, rows


if __name__ == "__main__":
    for case_name in sys.argv[2:] or CASES:
        measure_case(case_name, int(sys.argv[1]))
