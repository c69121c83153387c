"""Reads generic plans. Scans are disabled, so one that remains has no alternative at any table size."""

import re
from collections.abc import Iterator, Sequence
from typing import Any

from dejima.backends.postgresql.database import PostgresqlDatabase
from dejima.backends.postgresql.statements import build_query
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.proofs.plans.interface import Candidate, Plan, name_candidates

_DISABLED_METHODS = ("seqscan", "bitmapscan", "hashjoin", "mergejoin", "material")
_LARGE_TABLES_SQL = """DELETE FROM pg_statistic WHERE starelid >= 16384;
UPDATE pg_class SET relpages = sign(pg_relation_size(oid)),
    reltuples = CASE pg_relation_size(oid) WHEN 0 THEN -1 ELSE 1e6 END
WHERE oid >= 16384 AND relkind = 'r';"""
"""Makes the member's tables look large. An empty one with `reltuples = -1` counts as ten pages."""
_INDEX_COLUMNS_SQL = """SELECT relname, ARRAY(
    SELECT pg_get_indexdef(indexrelid, number, true) FROM generate_series(1, indnkeyatts) AS number)
FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid WHERE relname !~ '^pg_'"""


class PostgresqlPlanner:
    """Implements `Planner`."""

    def __init__(self, database: PostgresqlDatabase) -> None:
        self._connection = database.trial_connection

    def explain_statement(self, sql: str, candidates: Sequence[Candidate] = ()) -> Plan:
        by_name = name_candidates(candidates)
        root, index_columns = self._fetch_plan(sql, by_name)
        plan = Plan([], {})
        for node in _iterate_nodes(root):
            if node["Node Type"] not in ("Seq Scan", "Index Scan", "Index Only Scan"):
                continue
            name = node.get("Index Name", "")
            key_length = _count_searched_columns(index_columns.get(name, []), node.get("Index Cond", ""))
            if not key_length:
                plan.scanned_tables.append(node["Relation Name"])
            elif name in by_name:
                plan.key_lengths[by_name[name]] = key_length
        return plan

    def _fetch_plan(self, sql: str, candidates: dict[str, Candidate]) -> tuple[Any, dict[str, list[str]]]:
        query = build_query(sql)
        arguments = f"({', '.join('NULL' for _ in query.keys)})" if query.keys else ""
        commands = [
            "SET TRANSACTION READ WRITE;",
            "SET LOCAL plan_cache_mode = force_generic_plan; SET LOCAL jit = off;",
            *(f"SET LOCAL enable_{method} = off;" for method in _DISABLED_METHODS),
            *(candidate.build_sql(POSTGRESQL_SYNTAX, name) for name, candidate in candidates.items()),
            _LARGE_TABLES_SQL,
            f"PREPARE dejima_explained AS {query.sql}",
        ]
        with self._connection.open_session() as session, session.transaction(force_rollback=True):
            session.execute("".join(commands).encode())
            [([explanation],)] = session.execute(
                f"EXPLAIN (FORMAT JSON) EXECUTE dejima_explained{arguments}".encode()
            )
            session.execute("DEALLOCATE dejima_explained")
            return explanation["Plan"], dict(session.execute(_INDEX_COLUMNS_SQL).fetchall())


def _iterate_nodes(node: dict[str, Any]) -> Iterator[dict[str, Any]]:
    yield node
    for child in node.get("Plans", ()):
        yield from _iterate_nodes(child)


def _count_searched_columns(columns: Sequence[str], condition: str) -> int:
    """A condition on a later column of an index, without the earlier ones, reads the whole index."""
    is_searched = [bool(re.search(rf"\({re.escape(column)}[ )]", condition)) for column in columns]
    return [*is_searched, False].index(False)
