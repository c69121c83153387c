"""Guesses the statements of steps before they run. A wrong guess costs only time.

`StepRunner` cannot yield the guess, because its control flow depends on each statement's captured operations.
tests/postgresql/test_round_trips.py fails if the two orders differ.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from dejima.changes import Row, RowChange, RowUpdate
from dejima.database.execution import SqlExecutor
from dejima.database.interface import Step
from dejima.database.postgresql.prefetch import Request, StepPlan
from dejima.database.postgresql.statements import LearnedLookup, Query
from dejima.database.postgresql.values import encode_parameters
from dejima.database.refusals import StepError
from dejima.database.shares import SharedView
from dejima.sql.errors import StatementError
from dejima.transactions import RefusalError, Statement

UpdateEvaluator = Callable[[RowUpdate, Callable[[SharedView, Row], Row | None]], list[RowChange]]

_MAX_STEP_INPUT_COUNT = 1024
"""Taking a prefetched result compares all earlier operations, so a larger step is not planned."""
_MAX_LOOKUP_COUNT = 6
_LOOKUP_USE_COUNT = 256
"""A learned lookup expires after this many plans. It is learned again if it is still needed."""


def learn_lookup(requests: Sequence[Request], query: Query, parameters: dict[str, Any]) -> None:
    """Plan `query` from now on, after the last write among `requests` that has its parameter values."""
    for request in reversed(requests):
        keys_by_value = {request.parameters[key]: key for key in request.query.keys}
        if not request.query.is_lookup and all(parameters[key] in keys_by_value for key in query.keys):
            lookups = request.query.lookups
            source_keys = {key: keys_by_value[parameters[key]] for key in query.keys}
            lookups[query.sql] = LearnedLookup(query, source_keys, _LOOKUP_USE_COUNT)
            if len(lookups) > _MAX_LOOKUP_COUNT:
                del lookups[next(iter(lookups))]
            return


def _list_keys(step: Step) -> Iterator[tuple[str, Row]]:
    return (change[:2] for _, changes in step.incoming for change in changes)


class _UnplannableError(Exception):
    pass


class Lookahead:
    def __init__(
        self,
        views: Mapping[tuple[str, str], SharedView],
        executor: SqlExecutor,
        evaluate_update: UpdateEvaluator,
    ) -> None:
        self._views = views
        self._executor = executor
        self._evaluate_update = evaluate_update
        self._requests: list[Request] = []
        self._rows: dict[tuple[str, Row], Row | None] = {}
        """The presumed shared rows by table and key. Tables of one name are presumed equal in all groups."""
        self._read_rows: dict[tuple[str, Row], Row | None] = {}
        """Those that were read from the server, before all planned steps."""
        self.diverged_keys: set[tuple[str, Row]] = set()
        """The rows whose last incoming change the open trial has refused. It will refuse the next one too."""

    def plan_steps(self, steps: Iterable[Step]) -> Iterator[StepPlan]:
        """Yield a plan for each of the consecutive `steps`. It has no requests if they cannot be guessed."""
        rows: dict[tuple[str, Row], Row | None] = {}
        self._read_rows = {}
        for index, step in enumerate(steps):
            self._requests = []
            is_refused = bool(self.diverged_keys) and not self.diverged_keys.isdisjoint(_list_keys(step))
            is_undone = is_refused or step.is_probe
            self._rows = rows.copy() if is_undone else rows
            try:
                if is_refused or step.is_probe:
                    self._add_incoming_lookups(step)  # A refusal locks the rows by reading them.
                self._plan_step(step)
                if is_refused:
                    self._add_incoming_lookups(step)  # They determine the refusal's code.
            except (_UnplannableError, StepError, StatementError, RefusalError, LookupError):
                self._requests = []
            yield StepPlan(step, self._requests, index == 0, is_undone)

    def record_outcome(self, step: Step, *, has_operations: bool) -> None:
        if not (has_operations or step.is_probe):
            self.diverged_keys.update(_list_keys(step))
        elif has_operations and self.diverged_keys:
            self.diverged_keys.difference_update(_list_keys(step))

    def _add_incoming_lookups(self, step: Step) -> None:
        for group, changes in step.incoming:
            for table, key, _, _ in changes[:_MAX_STEP_INPUT_COUNT]:
                self._add_lookup(self._views[group, table], key)

    def _plan_step(self, step: Step) -> None:
        if step.replay is not None or step.is_partial or len(step.statements) > _MAX_STEP_INPUT_COUNT:
            raise _UnplannableError
        if step.expected:
            self._add_lookup(self._views[step.expected.group, step.expected.table], step.expected.key)
        for statement in step.statements:
            self._add_client_statement(statement)
        requested_changes = list(step.incoming)
        if step.prediction:
            for _, changes in step.incoming:
                self._rows.update({change[:2]: change[2] for change in changes})
            view = self._views[step.prediction.group, step.prediction.table]
            self._add_lookup(view, step.prediction.key)
            changes = self._evaluate_update(step.prediction, self._guess_row)
            self._add_putback(view, changes)
            requested_changes.append((view.group, changes))
        if step.incoming:
            self._add_incoming(step.incoming, is_shown=bool(step.statements or step.prediction))
        for group, changes in () if step.statements else requested_changes:
            self._add_reject_checks(group, changes)
        for request in [request for request in self._requests if request.query.lookups]:
            self._add_learned_lookups(request)

    def _add_learned_lookups(self, request: Request) -> None:
        for sql, lookup in list(request.query.lookups.items()):
            parameters = {key: request.parameters[source] for key, source in lookup.source_keys.items()}
            self._add_request(lookup.query, parameters)
            lookup.remaining_count -= 1
            if not lookup.remaining_count:
                del request.query.lookups[sql]

    def _add_incoming(self, incoming: Sequence[tuple[str, Sequence[RowChange]]], *, is_shown: bool) -> None:
        """`is_shown` says that the step's own write has already made the changes."""
        changed_tables: set[str] = set()
        for group, changes in incoming:
            if len(changes) > _MAX_STEP_INPUT_COUNT:
                raise _UnplannableError
            for table in {change[0]: None for change in changes}:
                view = self._views[group, table]
                missing = [change for change in changes if change[0] == table]
                if is_shown or not changed_tables.isdisjoint(view.base_tables):
                    for change in missing:
                        self._add_lookup(view, change[1])
                    missing = [change for change in missing if self._rows.get(change[:2], ()) != change[3]]
                if not is_shown:
                    self._add_putback(view, missing)
                    changed_tables |= view.base_tables

    def _guess_row(self, view: SharedView, key: Row) -> Row | None:
        row_key = view.table, key
        if row_key in self._rows:
            return self._rows[row_key]
        if row_key not in self._read_rows:
            self._read_rows[row_key] = view.read_row(key)
        return self._read_rows[row_key]

    def _add_client_statement(self, statement: Statement) -> None:
        prepare_statement = self._executor.statement_cache.prepare_statement
        template, parameters = prepare_statement(statement.sql, statement.parameters)
        if template.plan is None or template.is_target_shared:  # Only permitted SQL has a plan.
            raise _UnplannableError
        self._add_request(template.plan[0], parameters)

    def _add_putback(self, view: SharedView, changes: Sequence[RowChange]) -> None:
        putback = view.prepared_putback
        if putback.program is not None:
            raise _UnplannableError
        putback.apply_changes([change[2:] for change in changes], self._add_rule)
        for table, key, _, new in changes:
            self._rows[table, key] = new

    def _add_reject_checks(self, group: str, changes: Sequence[RowChange]) -> None:
        for table, _, old, new in changes:
            for is_refuted, statement, _ in self._views[group, table].reject_checks:
                if not is_refuted(old, new):
                    self._add_rule(statement.sql, statement.bind_parameters(old, new))

    def _add_lookup(self, view: SharedView, key: Row) -> None:
        parameters = {f"k{index}": value for index, value in enumerate(key)}
        self._add_rule(view.get_lookup_sql(view.shared_table.key), parameters)

    def _add_rule(self, sql: str, parameters: Any) -> Sequence[Row]:
        self._add_request(self._executor.compile_rule(sql)[0], parameters)
        return ()

    def _add_request(self, query: Query, parameters: Any) -> None:
        self._requests.append(Request(query, parameters, encode_parameters(query.keys, parameters)))
