"""Derives the locks of a session's statements, and decides which statements the server must report on."""

import math
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from itertools import chain
from typing import Any, NamedTuple

from dejima.backends.postgresql.apply.sequences import SequenceTracker
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.sessions.activity import compare_activity
from dejima.backends.postgresql.sessions.guard import build_forbidden_error
from dejima.backends.postgresql.sessions.statements import DEFERRED_WORK, SessionStatement
from dejima.backends.postgresql.trials.audit import Auditor, AuditScope
from dejima.backends.postgresql.trials.claim_locks import ClaimLock
from dejima.engine.backend import Operation
from dejima.engine.commits.feed import decode_batches, list_schemas
from dejima.engine.refusals import StepError
from dejima.engine.steps.execution import SqlExecutor
from dejima.model.changes import READ, LockSet
from dejima.rules.locks.claims import Claim
from dejima.rules.locks.sessions import SessionPlan
from dejima.sql.errors import StatementError
from dejima.sql.templates import CACHE_SIZE

CONTENTION_SECONDS = 10.0
_MAX_TYPICAL_ROW_COUNT = 100

_RELATIONS_SQL = """SELECT oid::bigint, relname, pg_table_is_visible(oid) FROM pg_class
WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'
AND relnamespace <> 'dejima_internal'::regnamespace"""
_COLUMNS_SQL = (
    "SELECT attrelid::bigint, attnum, attname FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0"
)
_FOREIGN_NAMES_SQL = """SELECT relname, relpersistence = 't' FROM pg_catalog.pg_class
WHERE relnamespace = pg_my_temp_schema() OR oid = ANY ($1) AND NOT pg_table_is_visible(oid)"""


class PlannedQuery(NamedTuple):
    plan: SessionPlan
    literals: dict[str, Any]
    audit_scope: AuditScope | None
    """If not None, the statement can run code whose reads and writes only the server knows."""


class SessionPlanner:
    def __init__(
        self,
        connection: Connection,
        schema: MemberSchema,
        executor: SqlExecutor,
        auditor: Auditor,
        sequences: SequenceTracker,
    ) -> None:
        relations = connection.fetch_rows(_RELATIONS_SQL)
        managed_oids = {relation.oid for relation in schema.guarded_relations}
        visible_oids = ",".join(str(oid) for oid, _, is_visible in relations if is_visible)
        self.foreign_names_query = _FOREIGN_NAMES_SQL, f"{{{visible_oids}}}"
        """Lists the names that a session resolves differently, and whether each is temporary."""
        self.enum_oids = frozenset(
            oid for (oid,) in connection.fetch_rows("SELECT enumtypid::bigint FROM pg_enum")
        )
        self.add_operation_locks = executor.add_operation_locks
        self.add_intention_locks = executor.add_intention_locks
        self.compare_activity = partial(compare_activity, auditor, managed_oids)
        self._planner = executor.planner.sessions
        self._auditor = auditor
        self._sequences = sequences
        self._tables = schema.tables
        self._hideable_names = schema.hideable_names
        self.table_names = frozenset(schema.tables)
        self._cascading_tables = {name for name, table in schema.tables.items() if table.definition.triggers}
        self._cascading_tables.update(
            name
            for table in schema.tables.values()
            for key in table.definition.foreign_keys
            for name in (table.name, key.parent_table)
        )
        self._table_locks: dict[tuple[frozenset[str], AuditScope | None], LockSet] = {}
        self._contention_times: dict[frozenset[str], float] = {}
        self._managed_names = {name for _, name, _ in relations}
        self._managed_names -= {name for oid, name, _ in relations if oid not in managed_oids}
        self._column_names = {
            (oid, number): name for oid, number, name in connection.fetch_rows(_COLUMNS_SQL)
        }
        self._full_scope = AuditScope(frozenset(), frozenset(schema.tables))
        self._get_trial_plan = lru_cache(CACHE_SIZE // 8)(executor.planner.compile_statement)
        self._scopes: dict[frozenset[str], AuditScope | None] = {}

    def clear_cache(self) -> None:
        self._scopes.clear()
        self._table_locks.clear()

    def record_table_locks(
        self, statement: SessionStatement, query: PlannedQuery, locks: LockSet, row_count: int
    ) -> None:
        """Remember which whole tables the triggers and functions of `statement` have read.

        A large `row_count` of changed rows escalates its locks, and a text that is too long to plan widens
        its audit. Neither says anything about the next statement with the same words.
        """
        if row_count > _MAX_TYPICAL_ROW_COUNT:
            return
        if table_locks := {key: mode for key, mode in locks.items() if mode & READ and len(key) == 1}:
            if len(self._table_locks) >= CACHE_SIZE:
                self._table_locks.clear()
            self._table_locks[statement.names, query.audit_scope] = table_locks
        elif self._table_locks:
            self._table_locks.pop((statement.names, query.audit_scope), None)

    def get_expected_locks(self, statement: SessionStatement, query: PlannedQuery) -> LockSet:
        """Return the recorded table locks. Waiting for them first avoids a conflict afterwards."""
        return dict(self._table_locks.get((statement.names, query.audit_scope), ()))

    def record_contention(self, statement: SessionStatement, now: float) -> None:
        if len(self._contention_times) >= CACHE_SIZE:
            self._contention_times.clear()
        self._contention_times[statement.names] = now

    def is_contended(self, statement: SessionStatement, now: float) -> bool:
        """Return whether a statement with the same words has recently waited for a lock."""
        return now < self._contention_times.get(statement.names, -math.inf) + CONTENTION_SECONDS

    def list_named_tables(self, sql: str) -> frozenset[str]:
        return self._planner.plan_opaque_text(sql).tables

    def list_reachable_tables(self, statement: SessionStatement) -> frozenset[str]:
        """Return a superset of the managed tables that `statement` reads or writes, without parsing it."""
        tables = self.list_named_tables(statement.query)
        is_open = statement.runs_unknown_code or (statement.may_write and tables & self._cascading_tables)
        return self.table_names if is_open or self._auditor.find_scope(statement.query) else tables

    def is_known(self, statement: SessionStatement) -> bool:
        """Return False if `statement` might name code that is newer than what the peer has analyzed."""
        return statement.names in self._scopes or statement.runs_unknown_code

    def plan_statement(self, statement: SessionStatement, foreign_names: frozenset[str]) -> PlannedQuery:
        """`foreign_names` stand for other relations in the session than in lock plans."""
        if statement.plan is None:
            if not statement.names.isdisjoint(("nextval", "default")):
                self._sequences.observe_sql(statement.query)
            statement.plan = self._planner.plan_statement(statement.query)
        if foreign_names and not foreign_names.isdisjoint(statement.names):
            return PlannedQuery(self._planner.plan_opaque_text(""), {}, self._full_scope)
        plan, literals = statement.plan
        if (
            statement.runs_unknown_code
            or (plan.has_unknown_tables and statement.query not in ("", DEFERRED_WORK.query))
            or not statement.targets - statement.shared_tables <= self._managed_names
        ):
            return PlannedQuery(plan, literals, self._full_scope)
        scope = self.get_scope(statement)
        if (
            foreign_names
            and statement.may_write
            and any(self._tables[name].definition.triggers for name in plan.tables)
        ):
            scope = scope or AuditScope(plan.tables, frozenset())  # A trigger's names follow the session too.
        if statement.calls_writer:  # It may write a table without capture.
            scope = scope or AuditScope(plan.tables, frozenset())
        return PlannedQuery(plan, literals, scope)

    def check_deferred_triggers(
        self, operations: Iterable[Operation], temporary_names: frozenset[str]
    ) -> None:
        """Raise `StepError` if one would use a temporary table. The capture tests only earlier tables."""
        for table in {operation[0] for operation in operations} & self.table_names if temporary_names else ():
            if any(each.contype == "t" and each.condeferrable for each in self._tables[table].constraints):
                for name in sorted(temporary_names.intersection(self._hideable_names[table])):
                    raise build_forbidden_error(
                        f"the temporary relation {name} hides a table from a trigger of table {table}"
                    )

    def get_scope(self, statement: SessionStatement) -> AuditScope | None:
        """Return the result of `Auditor.find_scope`. `is_known` is true afterwards."""
        if statement.names not in self._scopes:
            if len(self._scopes) >= CACHE_SIZE:
                self._scopes.clear()
            self._scopes[statement.names] = self._auditor.find_scope(statement.query)
        return self._scopes[statement.names]

    def find_claim_lock(self, sql: str) -> ClaimLock | None:
        return self._auditor.find_claim_lock(sql)

    def add_table_locks(self, names: Iterable[str], locks: LockSet) -> None:
        for name in names:
            locks[name,] = locks.get((name,), 0) | READ

    def add_failure_locks(
        self, statement: SessionStatement, query: PlannedQuery, parameters: Mapping[Any, Any], locks: LockSet
    ) -> None:
        """Lock whatever can have made `statement` fail."""
        if query.audit_scope is not None:
            self.add_table_locks(query.audit_scope.reachable_tables, locks)
        if statement.may_write and query.plan.tables:
            try:
                self._get_trial_plan(statement.query).add_failure_locks(parameters, locks)
            except StatementError:
                self.add_table_locks(self._tables, locks)

    def add_updated_row_locks(
        self, claim: Claim, batches: Iterable[tuple[int, bytes]], start: int, end: int, locks: LockSet
    ) -> None:
        """Lock the rows of `claim.table` that the commits after position `start` and up to `end` updated.

        Lock the table if the feed entries `batches` lack one of those commits.
        """
        name, position = claim.table.name, start
        schemas = list_schemas(b"", [self._tables[name].definition])
        with suppress(StepError):
            for commit in decode_batches(batches, start, schemas, frozenset([name])):
                position = commit.position
                for _, old, new in chain.from_iterable(commit.transactions.values()):
                    if old and new:
                        locks[claim.encode_key([new[column] for column in claim.identity.columns])] = READ
        if position < end:
            self.add_table_locks([name], locks)

    def add_row_lock(
        self, claim: Claim, columns: Sequence[tuple[int, int, int]], values: Sequence[Any], locks: LockSet
    ) -> None:
        """Lock a row that `claim` returned, or its table if the described `columns` hold no unique key."""
        table_oid = self._tables[claim.table.name].oid
        row = {
            self._column_names[oid, number]: value
            for (oid, number, _), value in zip(columns, values, strict=True)
            if oid == table_oid and (oid, number) in self._column_names
        }
        self._planner.add_claimed_row_locks(claim, row, locks)
