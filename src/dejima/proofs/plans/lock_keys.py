"""Estimates query plans from lock plans, for a database whose planner scans any table that is empty."""

from collections.abc import Sequence

from msgspec.structs import replace

from dejima.engine.engine import Engine
from dejima.proofs.plans.interface import Candidate, Plan
from dejima.rules.locks.planner import LockPlanner
from dejima.rules.locks.reads import NO_LOOKUPS
from dejima.sql.definitions import Index


class LockKeyPlanner:
    """Implements `Planner`. An access without a lock key on an index counts as a scan."""

    def __init__(self, database: Engine) -> None:
        self._catalog = database.get_catalog()

    def explain_statement(self, sql: str, candidates: Sequence[Candidate] = ()) -> Plan:
        tables = dict(self._catalog.tables)
        for name, columns in candidates:
            tables[name] = replace(tables[name], indexes=(*tables[name].indexes, Index("", columns)))
        planner, plan = LockPlanner(replace(self._catalog, tables=tables), NO_LOOKUPS, {}), Plan([], {})
        for access in planner.compile_statement(sql).read_plan.accesses:
            if access.prefix is None:
                plan.scanned_tables.append(access.table.name)
            elif (candidate := Candidate(access.table.name, access.prefix.columns)) in candidates:
                plan.key_lengths[candidate] = len(candidate.columns)
        return plan
