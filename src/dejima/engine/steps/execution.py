"""Runs SQL in a trial and collects the locks that it needs."""

import operator
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any, NamedTuple, Protocol, runtime_checkable

from dejima.engine.backend import Backend, SupportsBatches, ViewWrite
from dejima.engine.chunks.encoding import unpack_operations
from dejima.engine.claims.ordered import OrderedClaimRunner
from dejima.engine.claims.runner import ClaimRegistry, ClaimRunner
from dejima.engine.refusals import StepError
from dejima.engine.sql_analysis import run_analysis
from dejima.engine.waiting import run_in_thread, yield_if_due
from dejima.model.changes import EXCLUSIVE, READ, LockSet, Row, merge_locks
from dejima.model.transactions import Statement, StatementResult, Status
from dejima.rules.locks.constraints import Lookup
from dejima.rules.locks.escalation import MAX_LOCK_COUNT
from dejima.rules.locks.planner import LockPlanner
from dejima.rules.locks.ranges import OperandHistory
from dejima.rules.locks.reads import NO_LOOKUPS, RowSource
from dejima.rules.locks.statements import StatementPlan
from dejima.sql.errors import StatementError
from dejima.sql.locking import remove_locking_clauses
from dejima.sql.templates import StatementCache, Template

_MAX_RULE_COUNT = 4096

_locks: ContextVar[LockSet] = ContextVar("locks")
_may_spill = ContextVar("may_spill", default=False)
"""Set in the trial of a large transaction, whose operations may be spilled to chunks as they arrive."""


@runtime_checkable
class ReportsReadTables(Protocol):
    """A backend whose database tells, when it compiles a statement, which tables the statement reads."""

    def list_read_tables(self, sql: str) -> Collection[str]: ...


@runtime_checkable
class DefersReplay(Protocol):
    """A backend that replays operations only for the statements that can depend on them."""

    def declare_query(self, prepared: Any, read_tables: frozenset[str]) -> None:
        """Record that the statement `prepared` writes nothing, and reads no other managed tables."""


class CompiledStatement(NamedTuple):
    prepared: Any
    lock_plan: StatementPlan
    claim_runner: ClaimRunner[Any] | OrderedClaimRunner | None


def needs_rows_for_locks(statement: CompiledStatement) -> bool:
    bounds = (bound for access in statement.lock_plan.read_plan.accesses for bound in access.bounds)
    return bool(statement.claim_runner) or any(
        isinstance(each, Lookup) for bound in bounds for each in bound.values
    )


def _record_query(queries: list[str], sql: str, arguments: tuple[Any, ...]) -> list[Row]:
    queries.append(sql)
    return []


def _plan_failure(plan: StatementPlan) -> None:
    run_analysis(lambda _: plan.get_failure_plan(), plan.sql)


class SqlExecutor:
    def __init__(
        self, backend: Backend, shared_tables: Collection[str], exempt_tables: Collection[str]
    ) -> None:
        self.backend = backend
        self.locks = {}
        self.statement_cache = StatementCache(backend.catalog, shared_tables, exempt_tables)
        image_columns = {name: layout.columns for name, layout in backend.layouts.items()}
        rows = self._rows = RowSource(backend.fetch_rows, list_operations=lambda: backend.operations)
        self.planner = LockPlanner(backend.catalog, rows, image_columns)
        self.add_operation_locks = self.planner.add_operation_locks
        self.add_intention_locks = self.planner.escalator.add_intention_locks
        self.coarsen_locks = self.planner.escalator.coarsen_locks
        self.claims = ClaimRegistry(self.planner)
        self._rules: dict[str, CompiledStatement] = {}

    @property
    def locks(self) -> LockSet:
        """The locks of the current trial. Trials that interleave run in different greenlets."""
        return _locks.get()

    @locks.setter
    def locks(self, locks: LockSet) -> None:
        _locks.set(locks)

    def compile_rule(self, sql: str) -> CompiledStatement:
        if compiled := self._rules.get(sql):
            return compiled
        try:
            compiled = self._compile_statement(sql, self.backend.prepare_rule, self.backend.fetch_rows)
        except StatementError as error:
            raise StepError("rule_failed", "a view or a rule cannot be analyzed", error.message) from None
        if isinstance(compiled.claim_runner, ClaimRunner):
            compiled.claim_runner.avoids_absent_members = True
        elif plan := compiled.lock_plan.plan_ordered_claim():
            self.planner.add_order(plan.order)
            compiled = compiled._replace(
                claim_runner=OrderedClaimRunner(sql, plan, self.backend, self.claims, compiled.prepared)
            )
        if len(self._rules) >= _MAX_RULE_COUNT:
            del self._rules[next(iter(self._rules))]
        self._rules[sql] = compiled
        return compiled

    def check_rule(self, sql: str) -> None:
        """Raise `StepError` if the database refuses `sql`. Its locks are planned at its first use."""
        self.backend.prepare_rule(remove_locking_clauses(sql, syntax=self.backend.catalog.dialect))

    def get_claim_runner(self, sql: str) -> ClaimRunner[Any] | OrderedClaimRunner | None:
        """Return None also for a rule that has not been compiled."""
        return compiled.claim_runner if (compiled := self._rules.get(sql)) else None

    def _compile_statement(
        self,
        sql: str,
        prepare_sql: Callable[[str], Any],
        run_statement: Callable[[Any, Any], Any],
        analyze: Callable[[Callable[[str], Any], str], Any] = operator.call,
    ) -> CompiledStatement:
        """A rule's analysis does not wait: the event loop must not see a closed SQLite adapter."""
        backend = self.backend
        text = analyze(partial(remove_locking_clauses, syntax=backend.catalog.dialect), sql)
        prepared = analyze(prepare_sql, text)
        read_tables = (
            analyze(backend.list_read_tables, text) if isinstance(backend, ReportsReadTables) else ()
        )
        plan = analyze(partial(self.planner.compile_statement, reported_tables=read_tables), sql)
        if plan.is_query and isinstance(backend, DefersReplay):
            backend.declare_query(prepared, plan.read_plan.tables)
        runner = ClaimRunner(plan, backend, self.claims, prepare_sql, run_statement) if plan.claim else None
        return CompiledStatement(prepared, plan, runner)

    def execute_rule(self, sql: str, parameters: Any) -> list[Row]:
        """Run one statement of the member's configuration, or one generated from it."""
        statement, lock_plan, claim_runner = self._rules.get(sql) or self.compile_rule(sql)
        locks = self.locks
        if len(locks) > MAX_LOCK_COUNT:
            self.planner.escalator.escalate_locks(locks)
        try:
            if claim_runner:
                rows: list[Row] | None = self._run_claim(claim_runner, parameters, accepts_fewer=False)
                return self._claim_with_range_lock(statement, lock_plan, parameters) if rows is None else rows
            lock_plan.add_read_locks(parameters, locks)
            return self.backend.fetch_rows(statement, parameters)
        except StepError:
            lock_plan.add_failure_locks(parameters, locks)
            raise

    def _claim_with_range_lock(self, statement: Any, lock_plan: StatementPlan, parameters: Any) -> list[Row]:
        """A claim that finds no row only reads its range, despite FOR UPDATE, so such claims do not queue."""
        locks, start = self.locks, len(self.backend.operations)
        range_locks: LockSet = {}
        lock_plan.add_read_locks(parameters, range_locks)
        read_locks = {key: locks.get(key, 0) | mode & READ for key, mode in range_locks.items()}
        merge_locks(locks, range_locks)
        rows = self.backend.fetch_rows(statement, parameters)
        if not rows and len(self.backend.operations) == start:
            locks.update(read_locks)
        return rows

    def lock_query(self, sql: str, parameters: Any) -> None:
        """Take the locks of a rule that only reads, without running it."""
        if len(locks := self.locks) > MAX_LOCK_COUNT:
            self.planner.escalator.escalate_locks(locks)
        self.compile_rule(sql).lock_plan.add_read_locks(parameters, locks)

    def _run_claim(
        self, runner: ClaimRunner[Any] | OrderedClaimRunner, parameters: Any, *, accepts_fewer: bool
    ) -> Any:
        self.claims.pending_count += 1
        try:
            return runner.run_claim(parameters, self.locks, accepts_fewer=accepts_fewer)
        finally:
            self.claims.pending_count -= 1

    def execute_rules(self, calls: Sequence[tuple[str, Any]], *, are_independent: bool) -> None:
        """Like `execute_rule` for each (SQL, parameters). They form one batch if no lock depends on a row."""
        rules = {sql: self.compile_rule(sql) for sql in dict(calls)}
        if not isinstance(self.backend, SupportsBatches) or any(map(needs_rows_for_locks, rules.values())):
            for sql, parameters in calls:
                self.execute_rule(sql, parameters)
            return
        locks = self.locks
        if len(locks) > MAX_LOCK_COUNT:
            self.planner.escalator.escalate_locks(locks)
        for sql, parameters in calls:
            rules[sql].lock_plan.add_read_locks(parameters, locks)
        try:
            self.backend.execute_batch(
                [(rules[sql].prepared, parameters) for sql, parameters in calls], are_independent
            )
        except StepError:
            for sql, parameters in calls:
                rules[sql].lock_plan.add_failure_locks(parameters, locks)
            raise

    def _prepare_statement(self, statement: Statement) -> tuple[Template, dict[str, Any]]:
        """Like `StatementCache.prepare_statement`, but it may wait."""
        cache, sql = self.statement_cache, statement.sql
        if cache.is_slow(sql):
            return run_in_thread(partial(cache.prepare_statement, sql, statement.parameters))
        return cache.prepare_statement(sql, statement.parameters)

    def compile_client_statement(self, statement: Statement) -> tuple[Template, dict[str, Any]]:
        """Return the template of `statement`, which then has a plan, and its parameters."""
        backend = self.backend
        try:
            template, parameters = self._prepare_statement(statement)
            if template.plan is None:
                template.plan = self._compile_statement(
                    template.sql,
                    backend.prepare_client_statement,
                    partial(backend.execute_client_statement, target=template.target),
                    run_analysis,
                )
        except StatementError as error:
            raise StepError(error.code, error.message, status=Status.INVALID) from None
        return template, backend.resolve_parameters(template.plan.prepared, parameters)

    def execute_statement(self, statement: Statement) -> tuple[StatementResult, str, list[ViewWrite]]:
        """Run client SQL. Return its result, its target and, for a shared table, the requested writes."""
        backend, locks = self.backend, self.locks
        template, parameters = self.compile_client_statement(statement)
        prepared, lock_plan, claim_runner = template.plan
        try:
            outcome = None
            if claim_runner and not _may_spill.get():  # A claim cannot read or undo spilled operations.
                outcome = self._run_claim(claim_runner, parameters, accepts_fewer=lock_plan.is_query)
            if outcome is None and lock_plan.read_plan.range_accesses:
                outcome = self._execute_range_statement(template, parameters)
            elif outcome is None:
                lock_plan.add_read_locks(parameters, locks)
                outcome = backend.execute_client_statement(prepared, parameters, template.target)
        except StepError:
            _plan_failure(lock_plan)
            lock_plan.add_failure_locks(parameters, locks)
            raise
        result, view_writes = outcome
        return result, template.target or "", view_writes

    def _execute_range_statement(self, template: Template, parameters: Any) -> Any:
        """A limit may read the clock, which advances in SQLite, and when a server's transaction restarts."""
        prepared, lock_plan, _ = template.plan
        history = OperandHistory(self._evaluate_operand)
        source = self._rows._replace(run_query=history)
        lock_plan.add_read_locks(parameters, self.locks, source)
        outcome = self.backend.execute_client_statement(prepared, parameters, template.target)
        if history.rows:
            lock_plan.add_read_locks(parameters, self.locks, source)
        return outcome

    def _evaluate_operand(self, sql: str, arguments: tuple[Any, ...]) -> list[Row]:
        try:
            return self.backend.fetch_rows(sql, arguments)
        except StepError:  # The statement itself reports the error to its client.
            return []

    def estimate_locks(self, statements: Sequence[Statement], targets: Container[str | None]) -> LockSet:
        """Implement `Database.estimate_locks` for the writes of `targets`."""
        locks: LockSet = {}
        for target, lock_plan, parameters in self._find_plans(statements):
            if target in targets:
                lock_plan.target_plan.add_locks(parameters, locks)
        return dict.fromkeys(locks, EXCLUSIVE)

    def estimate_read_locks(self, statements: Sequence[Statement]) -> LockSet:
        """Implement `Database.estimate_read_locks`."""
        locks: LockSet = {}
        for _, lock_plan, parameters in self._find_plans(statements):
            unknown_limits: list[str] = []
            source = NO_LOOKUPS._replace(run_query=partial(_record_query, unknown_limits))
            estimate: LockSet = {}
            lock_plan.add_read_locks(parameters, estimate, source)
            merge_locks(locks, {} if unknown_limits else estimate)
        return locks

    def _find_plans(self, statements: Sequence[Statement]) -> list[tuple[str | None, StatementPlan, Any]]:
        """Return the target, plan and parameters of each of `statements` that a trial has compiled."""
        cache = self.statement_cache
        try:
            prepared = [
                cache.prepare_statement(each.sql, each.parameters)
                for each in statements
                if not cache.is_slow(each.sql)
            ]
        except StatementError:
            return []
        return [(each.target, each.plan.lock_plan, parameters) for each, parameters in prepared if each.plan]

    @contextmanager
    def allow_spilling(self) -> Iterator[None]:
        """Let the enclosed trial of client SQL move its operations to chunks while it runs."""
        token = _may_spill.set(True)
        try:
            yield
        finally:
            _may_spill.reset(token)

    def lock_chunks(self, statements: Sequence[Statement], chunks: Sequence[bytes], locks: LockSet) -> None:
        """Lock the operations that a finished trial of `statements` moved to `chunks` while it ran."""
        plans = self._find_plans(statements)
        for _, plan, _ in plans:
            _plan_failure(plan)
        if len(plans) < len(statements) or any(plan.has_implicit_reads for _, plan, _ in plans):
            for chunk in chunks:
                self.planner.add_operation_locks(unpack_operations(chunk), locks, is_complete=False)
                yield_if_due()
            self.add_intention_locks(locks)

    def lock_tables(self, names: Iterable[str]) -> None:
        """Take a READ lock on each of the managed tables `names`."""
        for name in names:
            self.locks[name,] = self.locks.get((name,), 0) | READ

    def lock_operations(self, start: int) -> None:
        """Lock the trial's operations from index `start`. Call this before undoing them."""
        self.planner.add_operation_locks(self.backend.operations[start:], self.locks)
