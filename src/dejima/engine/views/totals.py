"""Keeps the counts and sums of a grouped view in memory, so that a change need not read its whole group.

A group is read once, on first use. Only integer sums are kept, because only they are exact in any order.
"""

from collections.abc import Iterable
from decimal import Decimal

from dejima.engine.backend import Operation
from dejima.engine.chunks.encoding import iterate_operations
from dejima.engine.interface import Commit
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.views.projections import ImageCompiler
from dejima.engine.views.routing import Router
from dejima.model.changes import Row

MAX_GROUP_COUNT = 10_000
_SUM_LIMIT = 2**53


class GroupTotals:
    """The totals reflect committed state and the first operations of the open trial."""

    def __init__(self, view: SharedView, executor: SqlExecutor, compiler: ImageCompiler) -> None:
        assert view.plan.aggregation is not None
        self._plan, branch = view.plan.aggregation
        self.guards = branch.guards
        self._view = view
        self._executor = executor
        self._table = branch.join[0].table
        columns = compiler.list_table_columns(self._table)
        self._router = Router([self], columns)
        self._is_selected = compiler.compile_condition(branch, columns)
        self._compute_inputs = compiler.compile_outputs(branch, columns)
        self._groups: dict[Row, list[int]] = {}
        self._trial_operations: list[Operation] = []
        self._apply_event_count = 0
        """Starts and ends of applies, so it is odd while one runs."""

    def fetch_raw_rows(self, columns: tuple[str, ...], key: Row) -> list[Row]:
        """Like `SharedView.fetch_raw_rows`, with the same locks."""
        parameters: dict[str, object] = {f"k{index}": value for index, value in enumerate(key)}
        totals = self._get_totals(key, parameters) if tuple(map(type, key)) == self._plan.key_types else None
        if totals is None:
            return self._view.fetch_raw_rows(columns, key)
        self._executor.compile_rule(self._plan.totals_sql)[1].add_read_locks(parameters, self._executor.locks)
        for index, total in enumerate(totals):
            is_empty_sum = index and index % 2 == 0 and not totals[index - 1]
            parameters[f"t{index}"] = None if is_empty_sum else total
        return self._executor.execute_rule(self._plan.row_sql, parameters)

    def _get_totals(self, key: Row, parameters: dict[str, object]) -> list[int] | None:
        self.follow_trial()
        if key not in self._groups:
            event_count = self._apply_event_count
            [row] = self._executor.execute_rule(self._plan.totals_sql, parameters)
            self.follow_trial()  # Another trial may have run during the query.
            if event_count % 2 or event_count != self._apply_event_count:
                return None  # Whether `row` includes the commits of that apply is unknown.
            if not all(isinstance(total, int | Decimal) for total in row):
                return None
            if len(self._groups) >= MAX_GROUP_COUNT:  # The largest groups are the most expensive to read.
                self._groups = dict(
                    sorted(self._groups.items(), key=lambda item: item[1])[MAX_GROUP_COUNT // 2 :]
                )
            self._groups[key] = list(map(int, row))
        totals = self._groups[key]
        return totals if max(map(abs, totals)) < _SUM_LIMIT else None

    def follow_trial(self) -> None:
        """Subtract the operations that the backend has undone, and add its new ones."""
        counted, current = self._trial_operations, self._executor.backend.operations
        while counted and (len(counted) > len(current) or counted[-1] is not current[len(counted) - 1]):
            table, old, new = counted.pop()
            self.add_operations([(table, new, old)])
        new_operations = current[len(counted) :]
        self.add_operations(new_operations)
        counted += new_operations

    def begin_apply(self) -> None:
        self._apply_event_count |= 1

    def end_apply(self, commits: Iterable[Commit]) -> None:
        for commit in commits:
            for operations in iterate_operations(commit) if self._groups else ():
                self.add_operations(operations)
        self._apply_event_count += 1

    def forget_operations(self) -> None:
        """Keep counting the operations that the backend forgot. Call `forget_groups` after the trial."""
        self._trial_operations = self._executor.backend.operations.copy()

    def add_operations(self, operations: Iterable[Operation]) -> None:
        try:
            for table, old, new in operations:
                if table == self._table and self._groups:
                    self._add_image(old, -1)
                    self._add_image(new, 1)
        except StepError:  # The next read of the group reports it, if the row is still there.
            self.forget_groups()

    def _add_image(self, image: Row | None, sign: int) -> None:
        if not (image and self._router.find_targets(image) and self._is_selected(image)):
            return
        inputs, key_length = self._compute_inputs(image), len(self._plan.key_types)
        key = inputs[:key_length]
        if (totals := self._groups.get(key)) is None:
            return
        totals[0] += sign
        for index, value in enumerate(inputs[key_length:]):
            if value is None:
                continue
            totals[1 + 2 * index] += sign
            if self._plan.are_summed[index]:
                if type(value) is not int:
                    del self._groups[key]
                    return
                totals[2 + 2 * index] += sign * value

    def forget_groups(self) -> None:
        self._groups.clear()
