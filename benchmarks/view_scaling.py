"""Median time of a one-row update, from trial to commit, for each class of SQL view at two table sizes.

Usage: python -m benchmarks.view_scaling [POSTGRESQL_PORT]
With a port, it starts a PostgreSQL server there instead of using SQLite.
"""

import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path
from random import Random
from statistics import median
from tempfile import TemporaryDirectory

from benchmarks.members import apply_trial, open_member, select_numbers
from dejima.engine.interface import Step
from dejima.model.transactions import Statement
from dejima.tools import postgresql

ROW_COUNTS = (10_000, 1_000_000)
UPDATE_COUNT = 1000
AGGREGATES = "count(*) + sum(y) + CAST(avg(y) AS INTEGER) + min(y) + max(y)"
VIEWS = {
    "selection, projection": ("a", "SELECT id, y * 2 AS v FROM a WHERE zone >= 0"),
    "inner join": ("b", "SELECT a.id, a.y + b.y AS v FROM a JOIN b ON b.id = a.b_id"),
    "left join": ("b", "SELECT a.id, b.y AS v FROM a LEFT JOIN b ON b.id = a.b_id"),
    "semijoin": ("b", "SELECT id, y AS v FROM a WHERE EXISTS (SELECT 1 FROM b WHERE id = b_id AND y = 0)"),
    "antijoin": (
        "b",
        "SELECT id, y AS v FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE id = b_id AND y = 0)",
    ),
    "IN": ("b", "SELECT id, y AS v FROM a WHERE b_id IN (SELECT id FROM b WHERE y = 0)"),
    "NOT IN": ("b", "SELECT id, y AS v FROM a WHERE b_id NOT IN (SELECT id FROM b WHERE y = 0)"),
    "UNION ALL": ("b", "SELECT id, y AS v FROM a WHERE y < 0 UNION ALL SELECT id, y FROM b WHERE y > 0"),
    "UNION": ("b", "SELECT id, y AS v FROM a WHERE y < 0 UNION SELECT id, y FROM b"),
    "EXCEPT": ("b", "SELECT id, 0 AS v FROM a EXCEPT SELECT id, y FROM b"),
    "INTERSECT": ("b", "SELECT id, 0 AS v FROM a INTERSECT SELECT id, y FROM b"),
    "DISTINCT": ("a", "SELECT DISTINCT b_id AS id, 0 AS v FROM a WHERE y = 0"),
    "DISTINCT, 10 values": ("a", "SELECT DISTINCT zone AS id, 0 AS v FROM a WHERE y % 2 = 0"),
    "GROUP BY, small groups": ("a", "SELECT b_id AS id, count(*) + sum(y) AS v FROM a GROUP BY b_id"),
    "GROUP BY, 10 groups": ("a", f"SELECT zone AS id, {AGGREGATES} AS v FROM a GROUP BY zone"),
    "GROUP BY over a join": ("b", "SELECT a.id, sum(b.y) AS v FROM a JOIN b ON b.id = a.b_id GROUP BY a.id"),
}
"""The updated table and the view of each class."""


def build_schema(row_count):
    return f"""
    CREATE TABLE a (id INTEGER PRIMARY KEY, b_id INTEGER, zone INTEGER, y INTEGER);
    CREATE TABLE b (id INTEGER PRIMARY KEY, y INTEGER);
    INSERT INTO a {select_numbers(row_count, f"n, n * 7 % {row_count}, n % 10, 0")};
    INSERT INTO b {select_numbers(row_count, "n, 0")};
    CREATE INDEX a_b_id ON a (b_id); CREATE INDEX a_zone ON a (zone, y); ANALYZE"""


def time_update(database, table, key):
    step = Step(statements=[Statement(f"UPDATE {table} SET y = 1 - y WHERE id = :id", {"id": key}, 1)])
    position = database.get_applied_position() + 1
    start = time.perf_counter()
    apply_trial(database, database.run_trial([step]), position)
    return time.perf_counter() - start


def measure_view(urls, table, view):
    """The databases take turns, to see the same machine load. A slow view stops after 10 seconds."""
    random, putbacks = Random(1), dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
    with ExitStack() as stack:
        databases = {
            row_count: stack.enter_context(
                closing(open_member(url, build_schema(row_count), view, **putbacks))
            )
            for row_count, url in zip(ROW_COUNTS, urls, strict=True)
        }
        samples, deadline = [], time.monotonic() + 10
        while len(samples) < UPDATE_COUNT and time.monotonic() < deadline:
            samples.append([time_update(databases[n], table, random.randrange(n)) for n in ROW_COUNTS])
    return [median(times) * 1e6 for times in zip(*samples, strict=True)]


def main(port=None):
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory()))
        urls = [f"sqlite:///{directory}/{row_count}.db" for row_count in ROW_COUNTS]
        if port:
            postgresql.start_server(directory, int(port))
            stack.callback(postgresql.stop_server, directory)
            urls = [postgresql.create_database(directory, f"rows_{row_count}") for row_count in ROW_COUNTS]
        for name, (table, view) in VIEWS.items():
            small, large = measure_view(urls, table, view)
            print(f"{name:24}{small:8.0f} us{large:10.0f} us{large / small:8.2f}x", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
