"""Provokes refusals at every stage and size of a transaction, and checks that no database changes."""

import logging
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from typing import Any, NamedTuple
from uuid import uuid4

import psycopg

from tests.generators.refusal_schemas import (
    DECLARED_CAUSES,
    PEERS,
    TABLES,
    TRIGGER_CAUSES,
    RefusingAlliance,
    get_refused_code,
    select_numbers,
)
from tests.generators.runner import run_generator
from tests.support.clusters import wait_until

TRANSACTION_COUNT = 40
SLOW_WEIGHT = 0.2
"""The relative frequency of a cause that takes seconds."""
TRANSIENT_STATUSES = ("unavailable", "overloaded")
COMMIT_TIMEOUT_MS = 20_000
SHARED_WRITE = "UPDATE item SET value = value + 1 WHERE id = 2"


class Cause(NamedTuple):
    codes: str
    """The refusal codes that name the cause, separated by spaces."""
    statement: Any = SHARED_WRITE
    weight: float = 1
    condition: Any = nullcontext()
    """A context in which `statement` is refused."""


class Result(NamedTuple):
    status: str
    code: str = ""
    message: str = ""


class RefusalTest:
    def __init__(self, case):
        self._random, self._counts = case.random, case.counts
        self._alliance = RefusingAlliance(case.random)
        self._cluster = case.start_alliance(self._alliance, self._alliance.postgresql_peers)
        self._executor = case.cleanup.enter_context(ThreadPoolExecutor(4))
        self._next_id = self._alliance.row_count
        self._increment_count = 0
        self._cluster.commit_transaction(
            "a", "UPDATE item SET value = 1 WHERE id = 1", idempotency_key="used"
        )
        self._expected_rows = self._read_rows()

    def check_refusal(self):
        random = self._random
        origin, peer = random.choice(PEERS), random.choice(PEERS)
        port = random.choice(["http", "http", "sql_script", "sql_session"])
        causes = [*self._list_rule_causes(origin, peer), *self._list_outage_causes(origin, peer, port)]
        causes += self._list_origin_causes(origin, port) if peer == origin else []
        [cause] = random.choices(causes, [cause.weight for cause in causes])
        size, statements = self._draw_writes()
        statements.insert(
            random.choice([len(statements), random.randint(0, len(statements))]), cause.statement
        )
        key = "used" if cause.codes == "idempotency_key_reused" else uuid4().hex
        # These writes may share a batch with the refused one.
        origins = random.choices([origin, *PEERS], k=random.randint(0, 3)) if cause.weight >= 1 else []
        increments = self._executor.map(self._increment_counter, origins)
        with cause.condition:
            result = self._submit_statements(origin, port, statements, key)
        self._increment_count += len([*increments, self._increment_counter(origin)])
        description = (
            f"{origin=}, {peer=}, {port=}, {result}, {self._alliance.postgresql_peers=}, {statements!s:.1000}"
        )
        if result.status == "committed" and "committed" in cause.codes:
            return self._accept_commit(description)
        rows = self._read_rows()
        changed_tables = [name for name in rows if rows[name] != self._expected_rows[name]]
        assert not changed_tables, f"{changed_tables=}: {description}"
        is_expected = result.code in cause.codes.split() or result.status in TRANSIENT_STATUSES
        assert is_expected, f"expected {cause.codes}: {description}"
        database = "postgresql" if peer in self._alliance.postgresql_peers else "sqlite"
        distance = abs(PEERS.index(origin) - PEERS.index(peer))
        self._counts.update([f"code {result.code}", f"port {port}", f"{size} at {distance=} on {database}"])

    def check_commit(self):
        """The same writes commit without a cause."""
        origin, statements = self._random.choice(PEERS), [SHARED_WRITE, *self._draw_writes()[1]]
        self._commit_statements(origin, statements)
        self._commit_statements(origin, [f"DELETE FROM item WHERE id > {self._alliance.row_count}"])
        self._accept_commit(f"{origin=}, {statements}")

    def _accept_commit(self, description):
        self._expected_rows = self._read_rows()
        first, *others = (self._expected_rows[peer, "item"][1:] for peer in PEERS)
        assert others == [first, first], f"the copies differ: {description}"
        self._counts["commits"] += 1

    def _list_rule_causes(self, origin, peer):
        names = [name for name in DECLARED_CAUSES if name != "rule_rejected" or peer != origin]
        names += [*TRIGGER_CAUSES, "statement_timeout"] if peer in self._alliance.trigger_peers else []
        names += ["putback_mismatch"] if peer not in (origin, "b") else []
        row_id = self._random.choice([1, self._alliance.large_rows + 1, self._alliance.row_count - 1])
        for name in names:
            codes = "invalid_sql invalid_value rule_failed" if name == "overflow" else name
            sql = f"UPDATE item SET code = {get_refused_code(peer, name)} WHERE id = {row_id}"
            yield Cause(codes, sql, SLOW_WEIGHT if name == "statement_timeout" else 2)
        yield Cause("putback_rejected", "UPDATE tag SET value = 1")
        yield Cause("non_convergent putback_mismatch", "UPDATE ring SET value = 1")

    def _list_outage_causes(self, origin, peer, port):
        if peer != origin:
            yield Cause("peer_unreachable", SHARED_WRITE, SLOW_WEIGHT, self._stop_nodes([peer]))
        if port == "http":
            # A write that reached the last witness is pending, and may commit when the others return.
            outage = self._stop_nodes(list(self._cluster.manifest.witnesses)[1:])
            yield Cause("witnesses_unreachable committed", SHARED_WRITE, SLOW_WEIGHT / 2, outage)
        is_postgresql = peer in self._alliance.postgresql_peers
        lock_sql = "BEGIN; LOCK TABLE item" if is_postgresql else "BEGIN IMMEDIATE"
        yield Cause(
            "database_busy statement_timeout",
            SHARED_WRITE,
            SLOW_WEIGHT,
            self._run_directly(peer, lock_sql, "ROLLBACK"),
        )
        rename = "ALTER TABLE item RENAME {} TO {}".format
        change = self._run_directly(
            peer, rename("value", "total"), rename("total", "value"), needs_restart=True
        )
        yield Cause("schema_changed invalid_sql rule_failed", SHARED_WRITE, SLOW_WEIGHT, change)

    def _list_origin_causes(self, origin, port):
        is_postgresql = origin in self._alliance.postgresql_peers
        yield Cause("syntax_error invalid_sql", "UPDATE item SET WHERE")
        yield Cause("unknown_table invalid_sql", "DELETE FROM missing")
        yield Cause("invalid_sql", "UPDATE item SET missing = 1")
        yield Cause("invalid_value", "UPDATE item SET value = 'text' WHERE id = 1")
        yield Cause("null_key", "UPDATE tag SET id = NULL WHERE number = 1")
        yield Cause("duplicate_key", "UPDATE tag SET id = 2, value = 5 WHERE number = 1")
        yield Cause(
            "transaction_too_large", "INSERT INTO audit (value) SELECT 0 FROM note, zone WHERE zone.id <= 8"
        )
        if port != "http":
            yield Cause("rollback", "ROLLBACK")
            return
        yield Cause("unexpected_row_count", {"sql": SHARED_WRITE, "expected_row_count": 2}, 3)
        yield Cause("missing_parameter", "UPDATE item SET value = :missing")
        yield Cause("multiple_statements", "DELETE FROM note; DELETE FROM item")
        yield Cause("unsupported_statement forbidden_statement", "VACUUM")
        yield Cause("exempt_table forbidden_statement", "INSERT INTO memo VALUES (1)")
        internal_table = "dejima_internal.commits" if is_postgresql else "dejima_commits"
        yield Cause("forbidden_statement unknown_table", f"SELECT * FROM {internal_table}")
        yield Cause("statement_too_complex", f"SELECT {'(' * 200}1{')' * 200}")
        yield Cause("statement_too_large", f"SELECT '{'x' * 2**20}'")
        megabyte = "repeat('x', 1000000)" if is_postgresql else "zeroblob(1000000)"
        yield Cause("result_too_large", f"SELECT {megabyte} FROM zone")
        if origin == "a":
            yield Cause("idempotency_key_reused", weight=2)

    def _draw_writes(self):
        """Return a size class, and statements that would commit. They delete neither id 2 nor an odd id."""
        random, alliance = self._random, self._alliance
        sizes = {"small": 2, "chunk": alliance.chunk_rows, "threshold": alliance.large_rows}
        size, row_count = random.choice([*sizes.items(), ("large", alliance.row_count - 2)])
        row_count += random.randint(-1, 1)
        remainder = random.randrange(0, 100, 2)
        writes = [
            f"UPDATE item SET value = value + 1 WHERE id BETWEEN 2 AND {row_count + 1}",
            f"UPDATE note SET value = value + 1 WHERE id <= {row_count}",
            f"INSERT INTO item (id, value) {select_numbers(f'i + {self._next_id}, 0', row_count)}",
            f"DELETE FROM item WHERE id BETWEEN 3 AND {row_count} AND id % 100 = {remainder}",
        ]
        self._next_id += row_count
        statements = random.sample(writes, random.randint(0, 3))
        return size if statements else "alone", statements

    @contextmanager
    def _stop_nodes(self, names):
        for name in names:
            self._cluster.kill_node(name)
        yield
        self._cluster.start_all_nodes()

    @contextmanager
    def _run_directly(self, peer, sql, undo_sql, *, needs_restart=False):
        with self._cluster.connect_database(peer) as connection:
            connection.execute(sql)
            yield
            connection.execute(undo_sql)
        if needs_restart:
            self._cluster.stop_node(peer)
            self._cluster.start_node(peer)

    def _increment_counter(self, origin):
        self._commit_statements(origin, ["UPDATE counter SET value = value + 1"])

    def _commit_statements(self, origin, statements):
        results = Counter()

        def try_commit():
            result = self._submit_statements(origin, "http", statements, uuid4().hex, COMMIT_TIMEOUT_MS)
            assert result.status in ("committed", *TRANSIENT_STATUSES), f"{origin=}, {result}, {statements}"
            results[result] += 1
            return result.status == "committed"

        try:
            wait_until(try_commit)
        except AssertionError as error:
            error.add_note(f"{origin=}, {statements=}, {results=}")
            raise

    def _submit_statements(self, origin, port, statements, key, timeout_ms=20_000):
        if port != "http":
            return self._submit_to_sql_port(origin, port, statements)

        def submit_request():
            outcome = self._cluster.submit_transaction(
                origin, *statements, idempotency_key=key, timeout_ms=timeout_ms
            )
            if outcome["status"] == "pending":
                return self._cluster.start_all_nodes()
            error = outcome.get("error", {})
            return Result(outcome["status"], error.get("code", ""), error.get("message", ""))

        return wait_until(submit_request, 300)

    def _submit_to_sql_port(self, origin, port, statements):
        ending = "ROLLBACK" if "ROLLBACK" in statements else "COMMIT"
        statements = ["BEGIN", *(sql for sql in statements if sql != ending), ending]
        url = self._cluster.manifest.peers[origin].sql_url
        with psycopg.connect(url, autocommit=True, options="-c statement_timeout=20s") as connection:
            try:
                for sql in statements if port == "sql_session" else [";".join(statements)]:
                    connection.execute(sql)
            except psycopg.Error as error:
                return _convert_sql_error(error)
        return Result("committed") if ending == "COMMIT" else Result("rejected", "rollback")

    def _read_rows(self):
        """Return the rows of each (peer, table) from a direct connection, after checking the counters."""
        rows = {}
        for peer in PEERS:
            with self._cluster.connect_database(peer) as connection:
                for table in TABLES:
                    rows[peer, table] = connection.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall()
            counters, expected_value = rows.pop((peer, "counter")), self._increment_count
            assert counters == [(1, expected_value), (2, expected_value)], (
                f"{peer=}, {counters=}, {expected_value=}"
            )
        return rows


def _convert_sql_error(error):
    """A refusal of the peer names its code. An error of the member's server has only its SQLSTATE."""
    if match := re.search(r"status=(\w+) code=(\w+)", error.diag.message_detail or ""):
        return Result(*match.groups(), str(error))
    codes = {
        "22003": "invalid_value",
        "22P02": "invalid_value",
        "23502": "not_null_violation",
        "23503": "foreign_key_violation",
        "23505": "unique_violation",
        "23514": "check_violation",
        "42601": "syntax_error",
        "42703": "invalid_sql",
        "42P01": "unknown_table",
        "57014": "statement_timeout",
        "P0001": "constraint_violation",
    }
    if error.sqlstate not in codes:
        raise error
    return Result("rejected", codes[error.sqlstate], str(error))


def run_case(case):
    test = RefusalTest(case)
    for _ in range(TRANSACTION_COUNT):
        test.check_commit() if case.random.random() < 0.1 else test.check_refusal()


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    run_generator(run_case, __doc__)
