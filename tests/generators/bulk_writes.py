"""The part of the differential generator that runs large writes, claims and key updates through a chain.

Peers a - b - c share `ride` without `driver` and without its child table `invoice`. All three get the same
private values, so each must have the rows of one plain database that runs every committed statement.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import NamedTuple

import apsw
import psycopg

from tests.support.alliances import AllianceBuilder

PEERS = "abc"
GROUPS = ("ab", "bc")
SHARED_COLUMNS = dict.fromkeys(("id", "zone", "fare"), "integer")
ZONE_COUNT = 3
KEY_STEP = 100_000
"""Each insertion and key update gets a range of this many unused keys."""
LOCKING_CLAUSE = " FOR UPDATE SKIP LOCKED"

_RIDE_TABLE = "CREATE TABLE ride (id bigint PRIMARY KEY, zone bigint, fare bigint, driver text)"
_INVOICE_TABLE = """CREATE TABLE invoice (
    number bigint PRIMARY KEY, ride_id bigint REFERENCES ride ON UPDATE CASCADE ON DELETE CASCADE);
CREATE INDEX invoice_ride ON invoice (ride_id);"""
_PARTITIONS = """ PARTITION BY HASH (id);
CREATE TABLE ride_0 PARTITION OF ride FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE ride_1 PARTITION OF ride FOR VALUES WITH (MODULUS 2, REMAINDER 1)"""
_COUNTER_TABLE = "CREATE TABLE counter (id bigint PRIMARY KEY, n bigint); INSERT INTO counter VALUES (1, 0);"
_COUNTER_TRIGGERS = {
    "sqlite": "CREATE TRIGGER t AFTER UPDATE ON ride BEGIN UPDATE counter SET n = n + 1; END;",
    "postgres": """CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN UPDATE counter SET n = n + 1; RETURN NULL; END';
        CREATE TRIGGER t AFTER UPDATE ON ride FOR EACH ROW EXECUTE FUNCTION count_update();""",
}


class Write(NamedTuple):
    kind: str
    statements: list[str]
    """Each returns the column `id`."""


def format_insertion(table, first_key, row_count):
    series = f"WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < {row_count - 1})"
    rows = f"SELECT {first_key} + n, n % {ZONE_COUNT}, n % 7 FROM ({series} SELECT n FROM s) AS series"
    return f"INSERT INTO {table} (id, zone, fare) {rows} RETURNING id"


class ChainComparison:
    def __init__(self, case):
        self._case = case
        self._random = random = case.random
        self._dialects = {name: random.choice(list(_COUNTER_TRIGGERS)) for name in PEERS}
        has_default_limits = random.random() < 0.1
        self.step_count = 3 if has_default_limits else 30
        self._large_row_count = 4000 if has_default_limits else random.choice([4, 16])
        self._chunk_row_count = 500 if has_default_limits else random.choice([1, 3, 7])
        self._replacing_peer = random.choice([None] * 9 + list(PEERS))
        """Its written putback cannot keep private data in a key update, so it rejects those of others."""
        self._next_key = KEY_STEP
        self._plain = case.cleanup.enter_context(closing(apsw.Connection(":memory:")))
        self._plain.execute(f"PRAGMA foreign_keys = ON; {_RIDE_TABLE}; {_INVOICE_TABLE}")
        self._cluster = self._start_alliance(has_default_limits)

    def _start_alliance(self, has_default_limits):
        random = self._random
        alliance = AllianceBuilder(
            large_transaction_rows=self._large_row_count, chunk_rows=self._chunk_row_count
        )
        for name, dialect in self._dialects.items():
            partitions = _PARTITIONS if dialect == "postgres" and random.random() < 0.3 else ""
            schema = f"{_RIDE_TABLE}{partitions}; {_INVOICE_TABLE}"
            schema += random.choice(["", "CREATE INDEX ride_zone ON ride (zone, id);"])
            # PostgreSQL needs quadratic time to update one row repeatedly in a transaction.
            if random.random() < 0.3 and not (has_default_limits and dialect == "postgres"):
                schema += _COUNTER_TABLE + _COUNTER_TRIGGERS[dialect]
            workers = random.choice([0, 0, 1])
            alliance.add_peer(name, schema, http_workers=workers, trial_workers=workers)
        for group in GROUPS:
            shares = {name: {"view": f"SELECT {', '.join(SHARED_COLUMNS)} FROM ride"} for name in group}
            for name, share in shares.items():
                share["view"] += random.choice(["", "", " WHERE id > 0"])
                if name == self._replacing_peer:
                    share["on_delete"] = "DELETE FROM ride WHERE id = old.id"
                else:
                    share["policy"] = {"delete": "remove"}
            alliance.add_group(group, shares, table="ride", columns=SHARED_COLUMNS)
        return self._case.start_alliance(
            alliance, [name for name in PEERS if self._dialects[name] == "postgres"]
        )

    def compare_step(self):
        if len(self._list_keys()) < 2 * self._large_row_count:
            self._refill_tables()
        steps = [self._compare_transaction] * 6 + [self._compare_claims, self._compare_insertions]
        self._compare_rows(self._random.choice(steps)())

    def _list_keys(self, condition="true"):
        return [key for (key,) in self._plain.execute(f"SELECT id FROM ride WHERE {condition} ORDER BY id")]

    def _allocate_keys(self):
        """Return the first of `KEY_STEP` keys that are above all used ones."""
        self._next_key += KEY_STEP
        return self._next_key

    def _choose_row_count(self):
        limit = self._large_row_count
        return self._random.choice([1, 2, limit, limit + 1, limit + limit // 4, 2 * limit])

    def _refill_tables(self):
        """Insert shared rows, and give every row private data with a local write at each peer."""
        insertion = format_insertion("ride", self._allocate_keys(), 3 * self._large_row_count)
        self._cluster.commit_transaction(self._random.choice(PEERS), insertion)
        statements = [
            "INSERT INTO invoice SELECT id, id FROM ride WHERE driver IS NULL",
            "UPDATE ride SET driver = 'driver ' || id WHERE driver IS NULL",
        ]
        for name in PEERS:
            self._cluster.commit_transaction(name, *statements)
        self._plain.execute(";".join([insertion, *statements])).fetchall()

    def _generate_write(self, table):
        """No statement depends on the order of rows, or uses a key that another row has had."""
        random, row_count = self._random, self._choose_row_count()
        zone = random.randrange(ZONE_COUNT)
        condition = random.choice(["true", "true", f"zone = {zone}", f"zone <> {zone}", "fare % 2 = 0"])
        search = f"SELECT id FROM ride WHERE {condition} ORDER BY id{random.choice(['', ' DESC'])}"
        is_claim = random.random() < 0.5
        rows = f"id IN ({search} LIMIT {row_count}{LOCKING_CLAUSE if is_claim else ''})"
        offset = self._next_key
        kind, statements = random.choice(
            [
                ("deletion", [f"DELETE FROM {table} WHERE {rows}"]),
                ("update", [f"UPDATE {table} SET fare = fare + 1 WHERE {rows}"]),
                ("update", [f"UPDATE {table} SET zone = (zone + 1) % {ZONE_COUNT} WHERE {rows}"]),
                ("key update", [f"UPDATE {table} SET id = id + {offset} WHERE {rows}"]),
                ("key update", [f"UPDATE {table} SET id = id + {offset}, fare = fare + 1 WHERE {rows}"]),
                (
                    "key update in two statements",
                    [
                        f"UPDATE ride SET id = -id WHERE {rows}",
                        f"UPDATE ride SET id = {offset} - id WHERE id < 0",
                    ],
                ),
                ("insertion", []),
            ]
        )
        if kind == "insertion":
            return Write(kind, [format_insertion(table, self._allocate_keys(), row_count)])
        if "key" in kind:
            self._next_key = 2 * offset + KEY_STEP
        return Write(kind + " of claimed rows" * is_claim, [f"{sql} RETURNING id" for sql in statements])

    def _compare_transaction(self):
        random = self._random
        origin, route = random.choice(PEERS), random.choice(["http", "http", "sql port", "sql port block"])
        shared_table = f"{random.choice([group for group in GROUPS if origin in group])}_ride"
        table = "ride" if origin == self._replacing_peer else random.choice(["ride"] * 3 + [shared_table])
        writes = [self._generate_write(table) for _ in range(random.choice([1, 1, 2]))]
        statements = [sql for write in writes for sql in write.statements]
        context = f"{route} at {origin} of {self._dialects}: {statements}"
        if route == "http":
            actual = self._submit_statements(origin, statements)
        else:
            actual = self._run_session(
                origin, statements, is_block=route != "sql port" or len(statements) > 1
            )
        if isinstance(actual, str):
            may_reject = self._replacing_peer not in (None, origin) and any(
                "key" in each.kind for each in writes
            )
            assert may_reject and "change of a key" in actual, f"{context}\n{actual}"
            self._case.counts["chain: key update rejected"] += 1
            return context
        expected = [
            sorted(self._plain.execute(sql.replace(LOCKING_CLAUSE, "").replace(shared_table, "ride")))
            for sql in statements
        ]
        assert actual == expected, f"{context}\n{expected=!s:.1000}\n{actual=!s:.1000}"
        size = "large" if sum(map(len, expected)) > self._large_row_count else "small"
        self._case.counts.update(f"chain: {size} {write.kind}" for write in writes)
        return context

    def _compare_claims(self):
        """Run concurrent claims without `ORDER BY`, which must delete disjoint rows."""
        limits = [(self._random.choice(PEERS), self._choose_row_count()) for _ in range(3)]
        claim = "DELETE FROM ride WHERE id IN (SELECT id FROM ride LIMIT {}{}) RETURNING id"
        results = self._submit_concurrently(
            [(origin, claim.format(limit, LOCKING_CLAUSE)) for origin, limit in limits]
        )
        context = f"concurrent claims {limits} of {self._dialects}"
        expected_count = min(len(self._list_keys()), sum(limit for _, limit in limits))
        for (_, limit), result in zip(limits, results, strict=True):
            assert not isinstance(result, str) and len(result[0]) <= limit, f"{context}\n{result!s:.1000}"
        keys = [key for [rows] in results for key in rows]
        assert len(keys) == len(set(keys)) == expected_count, f"{context}\n{keys!s:.1000}"
        self._plain.executemany("DELETE FROM ride WHERE id = ?", keys)
        self._case.counts["chain: concurrent claims"] += 1
        return context

    def _compare_insertions(self):
        """Run a large and a small insertion of one key concurrently. Exactly one must commit."""
        first_key, row_count = self._allocate_keys(), 2 * self._large_row_count
        statements = [
            format_insertion("ride", first_key, row_count),
            format_insertion("ride", first_key + self._random.randrange(row_count), 1),
        ]
        requests = [(self._random.choice(PEERS), sql) for sql in statements]
        results = self._submit_concurrently(requests)
        context = f"concurrent insertions {requests} of {self._dialects}"
        committed = [sql for sql, each in zip(statements, results, strict=True) if not isinstance(each, str)]
        assert len(committed) == 1, f"{context}\n{results!s:.1000}"
        self._plain.execute(committed[0]).fetchall()
        self._case.counts["chain: concurrent insertions"] += 1
        return context

    def _submit_concurrently(self, requests):
        with ThreadPoolExecutor() as pool:
            futures = []
            for origin, sql in requests:
                futures.append(pool.submit(self._submit_statements, origin, [sql]))
                time.sleep(self._random.random() * 0.02)
        return [future.result() for future in futures]

    def _submit_statements(self, origin, statements):
        """Return the sorted rows of each statement, or the text of the rejection."""
        outcome = self._cluster.submit_transaction(origin, *statements)
        if outcome["status"] == "rejected":
            return str(outcome)
        assert outcome["status"] == "committed", (origin, self._dialects, statements, outcome)
        return [sorted(map(tuple, result["rows"])) for result in outcome["results"]]

    def _run_session(self, origin, statements, *, is_block):
        """Return a result as that of `_submit_statements`."""
        try:
            with psycopg.connect(
                self._cluster.manifest.peers[origin].sql_url, autocommit=not is_block
            ) as session:
                return [sorted(session.execute(sql)) for sql in statements]
        except psycopg.Error as error:
            return f"{error.sqlstate}: {error}"

    def _compare_rows(self, context):
        for table in ("ride", "invoice"):
            expected = set(self._plain.execute(f"SELECT * FROM {table}"))
            for name in PEERS:
                actual = set(self._cluster.query_database(name, f"SELECT * FROM {table}"))
                assert actual == expected, (
                    f"{context}\n{table} at {name} lacks {expected - actual!s:.500} "
                    f"and has {actual - expected!s:.500}"
                )
