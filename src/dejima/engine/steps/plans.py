"""Compiles the statements of each shape of step, so that a backend can send them in one round trip.

A shape is a sequence of shares with their kinds of change. Its plan has the putbacks, the lookups of view
deltas and the `reject` rules, in the order in which `StepRunner` runs them. The runner still requests each
statement and alone interprets its result, so a plan that the step leaves costs time and changes no outcome.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from operator import itemgetter
from typing import Any, NamedTuple

from dejima.config.model import ColumnType
from dejima.engine.backend import Operation, PlannedCall, SupportsPipelining
from dejima.engine.keys.key_updates import Request
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor, needs_rows_for_locks
from dejima.engine.steps.putbacks import MIN_BATCH_ROW_COUNT
from dejima.engine.views.joins import KeyJoin
from dejima.model.changes import RowChange
from dejima.model.transactions import Statement
from dejima.rules.putbacks.form import get_execution_rank
from dejima.rules.rows import RowGetter, build_index_getter
from dejima.sql.templates import LONG_SQL_LENGTH

_MAX_PLAN_COUNT = 4096
_MAX_REQUEST_COUNT = 8
_MAX_CLIENT_STATEMENT_COUNT = 64
_PAUSE_STEP_COUNT = 64
"""After a step has not needed a statement, this many steps send neither it nor the later ones in advance."""
_EXACT_TYPES = (ColumnType.INTEGER, ColumnType.TEXT)
"""A shared value of these types equals the stored one."""

_Shape = tuple[tuple[SharedView, tuple[tuple[bool, bool], ...]], ...]
"""The view of each request, and whether each of its changes is an insertion and a deletion."""

_get_table = itemgetter(0)


def _get_rank(change: RowChange) -> int:
    return get_execution_rank(change[2:])


class _RequestPlan(NamedTuple):
    reads_rows: bool
    """The step has written a table of the view, so the runner looks up whether it shows the changes."""
    runs_putback: bool
    """False if the step has written a table that the putback would, and so probably has made the changes."""


class _JoinLookup(NamedTuple):
    """Reads the row that a key join reaches from a requested row."""

    request_index: int
    get_values: RowGetter
    statement: Any
    parameter_names: Sequence[str]


class StepPlan:
    def __init__(
        self,
        requests: list[_RequestPlan],
        join_lookups: list[_JoinLookup],
        executor: SqlExecutor,
        *,
        has_rules: bool,
    ) -> None:
        self._requests = requests
        self._join_lookups = join_lookups
        self._has_rules = has_rules
        self._compile_rule = executor.compile_rule
        self._missed_statement: Any = None
        self._remaining_pause_count = 0

    def bind_calls(self, requests: Sequence[Request]) -> list[PlannedCall]:
        calls: list[PlannedCall] = []
        compile_rule = self._compile_rule
        for (view, changes), (reads_rows, runs_putback) in zip(requests, self._requests, strict=True):
            for change in changes if reads_rows else ():
                lookup = compile_rule(view.get_lookup_sql(view.shared_table.key)).prepared
                calls.append((lookup, {f"k{index}": value for index, value in enumerate(change[1])}))
            if not runs_putback:
                continue
            for change in changes if len(changes) == 1 else sorted(changes, key=_get_rank):
                old, new = view.format_change(change[2:])
                for statement in view.prepared_putback.select_statements(old, new):
                    prepared, _, claim_runner = compile_rule(statement.sql)
                    calls.append(
                        (None, None) if claim_runner else (prepared, statement.bind_parameters(old, new))
                    )
        write_count = len(calls)
        for index, get_values, prepared, names in self._join_lookups:
            for change in requests[index][1]:
                for row in change[2:]:
                    if row and None not in (values := get_values(row)):
                        call = prepared, dict(zip(names, values, strict=True))
                        calls += () if call in calls[write_count:] else (call,)
        for view, changes in requests if self._has_rules else ():
            for is_refuted, rule, _ in view.reject_checks:
                for _, _, old, new in changes:
                    if not is_refuted(old, new):
                        call = compile_rule(rule.sql).prepared, rule.bind_parameters(old, new)
                        calls += () if call in calls[write_count:] else (call,)
        return self._omit_missed_calls(calls) if self._remaining_pause_count else calls

    def record_miss(self, statement: Any) -> None:
        """Record that a step has not requested `statement` where this plan has it."""
        self._missed_statement, self._remaining_pause_count = statement, _PAUSE_STEP_COUNT

    def _omit_missed_calls(self, calls: list[PlannedCall]) -> list[PlannedCall]:
        self._remaining_pause_count -= 1
        indexes = (index for index, call in enumerate(calls) if call[0] is self._missed_statement)
        return calls[: next(indexes, None)]


class StepPlanner:
    """Compiles each plan at the first step of its shape."""

    def __init__(self, backend: SupportsPipelining, executor: SqlExecutor, joins: Iterable[KeyJoin]) -> None:
        self._announce_calls = backend.announce_calls
        self._executor = executor
        self._joins = list(joins)
        self._get_plan = lru_cache(_MAX_PLAN_COUNT)(self._compile_plan)

    def announce_statements(self, statements: Sequence[Statement]) -> None:
        """Announce all of a client's `statements`, unless the engine runs others between them."""
        if len(statements) > _MAX_CLIENT_STATEMENT_COUNT:
            return
        calls: list[PlannedCall] = []
        for statement in statements:
            if len(statement.sql) >= LONG_SQL_LENGTH:
                return
            try:
                template, parameters = self._executor.compile_client_statement(statement)
            except StepError:  # An earlier statement may fail first.
                return
            has_range = bool(template.plan.lock_plan.read_plan.range_accesses)  # A limit may need a query.
            if template.is_target_shared or has_range or needs_rows_for_locks(template.plan):
                return
            calls.append((template.plan.prepared, parameters))
        self._announce_calls(calls, None)

    def announce_putbacks(
        self, requests: Sequence[Request], earlier: Sequence[Operation], *, checks_rules: bool
    ) -> None:
        """Announce the rest of a step that has the operations `earlier`, and now runs `requests`."""
        shape: list[Any] = []
        for view, changes in requests:
            if len(changes) >= MIN_BATCH_ROW_COUNT or len(shape) == _MAX_REQUEST_COUNT:
                return
            kinds = []
            for change in changes:
                kinds.append((change[2] is None, change[3] is None))
            shape.append((view, tuple(kinds)))
        if plan := self._get_plan(tuple(shape), frozenset(map(_get_table, earlier)), checks_rules):
            self._announce_calls(plan.bind_calls(requests), plan.record_miss)

    def _compile_plan(
        self, shape: _Shape, earlier_tables: frozenset[str], checks_rules: bool
    ) -> StepPlan | None:
        """Return None if a step has only one statement, or if results decide which ones it has."""
        written_tables, requests, statement_count = set(earlier_tables), [], 0
        for view, kinds in shape:
            putback = view.prepared_putback
            operations = [
                putback.on_insert if is_insertion else putback.on_delete if is_deletion else putback.on_update
                for is_insertion, is_deletion in kinds
            ]
            if None in operations or not putback.is_row_wise:
                return None
            rules = [self._executor.compile_rule(each.sql) for part in operations for each in part or ()]
            targets = {table for rule in rules for table in rule.lock_plan.written_tables}
            changed_tables = written_tables & view.base_tables
            requests.append(_RequestPlan(bool(changed_tables), targets.isdisjoint(changed_tables)))
            written_tables |= targets
            statement_count += len(rules) + len(kinds) * bool(changed_tables)
        join_lookups = [
            lookup
            for join in self._joins
            for index, (view, _) in enumerate(shape)
            for lookup in self._iterate_join_lookups(join, index, view, written_tables)
        ]
        has_rules = checks_rules and any(view.reject_checks for view, _ in shape)
        if statement_count < 2 and not (join_lookups or has_rules):
            return None
        return StepPlan(requests, join_lookups, self._executor, has_rules=has_rules)

    def _iterate_join_lookups(
        self, join: KeyJoin, request_index: int, view: SharedView, written_tables: set[str]
    ) -> Iterator[_JoinLookup]:
        """Yield the lookups of `join` whose key `view` shows. A row that the step writes needs none."""
        branches = [each for each in view.plan.branches if each.join[0].table == join.root_table]
        if not branches or join.root_table not in written_tables:
            return
        types = view.shared_table.columns.values()
        outputs = [
            each if kind in _EXACT_TYPES else None
            for each, kind in zip(branches[0].outputs, types, strict=True)
        ]
        for joined, sql, parameter_names in join.root_lookups:
            columns = [(0, name) for name in joined.referrer_columns]
            if joined.table not in written_tables and all(each in outputs for each in columns):
                get_values = build_index_getter(list(map(outputs.index, columns)))
                prepared = self._executor.compile_rule(sql).prepared
                yield _JoinLookup(request_index, get_values, prepared, parameter_names)
