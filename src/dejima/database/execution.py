"""Runs SQL in a trial and collects the locks that it needs."""

from collections.abc import Collection, Container, Iterable, Sequence
from contextvars import ContextVar
from typing import Any

from dejima.changes import EXCLUSIVE, READ, LockSet, Row
from dejima.database.backend import Backend, ViewWrite
from dejima.database.refusals import StepError
from dejima.rules.locks.escalation import MAX_LOCK_COUNT
from dejima.rules.locks.planner import LockPlanner, StatementPlan
from dejima.sql.errors import StatementError
from dejima.sql.templates import StatementCache
from dejima.transactions import Statement, StatementResult, Status

_locks: ContextVar[LockSet] = ContextVar("locks")


class SqlExecutor:
    def __init__(
        self, backend: Backend, shared_tables: Collection[str], exempt_tables: Collection[str]
    ) -> None:
        self.backend = backend
        self.locks = {}
        self.statement_cache = StatementCache(backend.catalog, shared_tables, exempt_tables)
        image_columns = {name: layout.columns for name, layout in backend.layouts.items()}
        self._planner = LockPlanner(backend.catalog, backend.fetch_rows, image_columns)
        self.add_operation_locks = self._planner.add_operation_locks
        self.add_intention_locks = self._planner.escalator.add_intention_locks
        self.coarsen_locks = self._planner.escalator.coarsen_locks
        self._rules: dict[str, tuple[Any, StatementPlan]] = {}

    @property
    def locks(self) -> LockSet:
        """The locks of the current trial. Trials that interleave run in different greenlets."""
        return _locks.get()

    @locks.setter
    def locks(self, locks: LockSet) -> None:
        _locks.set(locks)

    def compile_rule(self, sql: str) -> tuple[Any, StatementPlan]:
        if sql not in self._rules:
            try:
                self._rules[sql] = self.backend.prepare_rule(sql), self._planner.compile_statement(sql)
            except StatementError as error:
                raise StepError("rule_failed", "a view or a rule cannot be analyzed", error.message) from None
        return self._rules[sql]

    def execute_rule(self, sql: str, parameters: Any) -> list[Row]:
        """Run one statement of the member's configuration, or one generated from it."""
        statement, lock_plan = self._rules.get(sql) or self.compile_rule(sql)
        if len(self.locks) > MAX_LOCK_COUNT:
            self._planner.escalator.escalate_locks(self.locks)
        try:
            lock_plan.add_read_locks(parameters, self.locks)
            return self.backend.fetch_rows(statement, parameters)
        except StepError:
            lock_plan.add_failure_locks(parameters, self.locks)
            raise

    def execute_statement(self, statement: Statement) -> tuple[StatementResult, str, list[ViewWrite]]:
        """Run client SQL. Return its result, its target and, for a shared table, the requested writes."""
        try:
            template, parameters = self.statement_cache.prepare_statement(statement.sql, statement.parameters)
            if template.plan is None:
                prepared = self.backend.prepare_client_statement(template.sql)
                template.plan = prepared, self._planner.compile_statement(template.sql)
        except StatementError as error:
            raise StepError(error.code, error.message, status=Status.INVALID) from None
        prepared, lock_plan = template.plan
        try:
            lock_plan.add_read_locks(parameters, self.locks)
            result, view_writes = self.backend.execute_client_statement(prepared, parameters)
        except StepError:
            lock_plan.add_failure_locks(parameters, self.locks)
            raise
        return result, template.target or "", view_writes

    def estimate_locks(self, statements: Sequence[Statement], targets: Container[str | None]) -> LockSet:
        """Implement `Database.estimate_locks` for the writes of `targets`."""
        locks: LockSet = {}
        for statement in statements:
            try:
                template, parameters = self.statement_cache.prepare_statement(
                    statement.sql, statement.parameters
                )
            except StatementError:
                return {}
            if template.plan and template.target in targets:
                template.plan[1].target_plan.add_locks(parameters, locks)
        return dict.fromkeys(locks, EXCLUSIVE)

    def lock_tables(self, names: Iterable[str]) -> None:
        """Take a READ lock on each of the managed tables `names`."""
        for name in names:
            self.locks[name,] = self.locks.get((name,), 0) | READ

    def lock_operations(self, start: int) -> None:
        """Lock the trial's operations from index `start`. Call this before undoing them."""
        self._planner.add_operation_locks(self.backend.operations[start:], self.locks)
