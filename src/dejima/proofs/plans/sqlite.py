"""Reads the output of EXPLAIN QUERY PLAN (https://sqlite.org/eqp.html)."""

import re
from collections import defaultdict
from collections.abc import Sequence

from dejima.backends.sqlite.database import SqliteDatabase
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.proofs.plans.interface import Candidate, Plan, name_candidates
from dejima.sql.locking import remove_locking_clauses
from dejima.sql.parsing import parse_statement
from dejima.sql.tree import exp

_ACCESS_PATTERN = re.compile(r"(SCAN|SEARCH) (?:main\.)?(.+?)(?: EXISTS)?(?: USING (.+?))?(?: LEFT-JOIN)?")
_SUBQUERY_PATTERN = re.compile(r"(?:CO-ROUTINE|MATERIALIZE) (.+)")
_UNSTORED_PATTERN = re.compile(r"CONSTANT ROW|VALUES CLAUSE|VIRTUAL TABLE|\(subquery-\d+\)")
_INDEX_PATTERN = re.compile(r"INDEX (\w+) \((.+)\)")


class SqlitePlanner:
    """Implements `Planner`. It drops the statistics, because they would justify scans of small tables."""

    def __init__(self, database: SqliteDatabase) -> None:
        self._connection = connection = database.connection
        if connection.table_exists("main", "sqlite_stat1"):
            connection.execute("DROP TABLE sqlite_stat1; DROP TABLE IF EXISTS sqlite_stat4")
            connection.pragma("writable_schema", "RESET")

    def explain_statement(self, sql: str, candidates: Sequence[Candidate] = ()) -> Plan:
        by_name = name_candidates(candidates)
        details = self._fetch_details(remove_locking_clauses(sql, SQLITE_SYNTAX), by_name)
        subqueries = {match[1] for match in map(_SUBQUERY_PATTERN.fullmatch, details) if match}
        plan = Plan([], {})
        for access in filter(None, map(_ACCESS_PATTERN.fullmatch, details)):
            method, alias, index_text = access.groups("")
            if alias in subqueries or _UNSTORED_PATTERN.search(alias):
                continue
            if method == "SCAN" or index_text.startswith("AUTOMATIC"):
                plan.scanned_tables.append(_resolve_alias(alias.lower(), sql))
            elif (index := _INDEX_PATTERN.search(index_text)) and index[1] in by_name:
                plan.key_lengths[by_name[index[1]]] = len(set(re.findall(r"(\w+)[=<>]", index[2])))
        return plan

    def _fetch_details(self, sql: str, candidates: dict[str, Candidate]) -> list[str]:
        connection = self._connection
        connection.execute("BEGIN")
        try:
            for name, candidate in candidates.items():
                connection.execute(candidate.build_sql(SQLITE_SYNTAX, name))
            rows = connection.execute(sql, defaultdict(lambda: None), explain=2, can_cache=False)
            return [row[3] for row in rows]
        finally:
            connection.execute("ROLLBACK")


def _resolve_alias(alias: str, sql: str) -> str:
    tables = parse_statement(sql, SQLITE_SYNTAX).find_all(exp.Table)
    return next((table.name for table in tables if table.alias == alias), alias)
