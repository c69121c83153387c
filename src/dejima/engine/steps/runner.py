"""The meaning of a trial's steps, for every kind of database."""

from collections.abc import Container, Sequence

from msgspec import msgpack, structs

from dejima.config.model import Settings
from dejima.engine import refusals
from dejima.engine.amendments.steps import AmendedStepRunner
from dejima.engine.amendments.versions import has_amendment
from dejima.engine.backend import Operation, SupportsPipelining
from dejima.engine.chunks.encoding import MAX_INLINE_BYTES
from dejima.engine.interface import MISPREDICTED, Accepted, Operations, Refused, Step, StepResult
from dejima.engine.keys.cascaded_rows import (
    check_cascaded_rows,
    check_retained_children,
    check_returned_moves,
    run_cascading_putbacks,
)
from dejima.engine.keys.key_updates import (
    Markers,
    Request,
    check_key_updates,
    combine_key_updates,
    list_rule_changes,
    plan_key_updates,
)
from dejima.engine.refusals import StepError, build_row_limit_error
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.overwrites import check_key_shift
from dejima.engine.steps.plans import StepPlanner
from dejima.engine.steps.prediction import Predictor
from dejima.engine.steps.putbacks import check_net_changes, run_putbacks, write_shared_table
from dejima.engine.steps.repeated_deletions import find_repeated_deletions
from dejima.engine.steps.request_constraints import has_new_null, iterate_overlapped_requests
from dejima.engine.steps.request_order import postpone_covered_requests
from dejima.engine.steps.row_rules import RejectCheck
from dejima.engine.steps.side_effects import SideEffectAnalysis, list_authored_changes
from dejima.engine.views.deltas import ViewMaintainer
from dejima.engine.views.projections import ViewChanges, add_group_changes
from dejima.engine.waiting import yield_if_due
from dejima.model.changes import (
    RowChange,
    RowUpdate,
    SideEffects,
    is_key_update_marker,
    merge_locks,
    merge_side_effects,
)
from dejima.model.transactions import RefusalError, Statement, StatementResult, Status
from dejima.rules.putbacks.form import RULE_REJECTED, Change
from dejima.rules.views.visibility import may_mask_values

_Incoming = Sequence[tuple[str, Sequence[RowChange]]]


class StepRunner:
    def __init__(
        self,
        peer: str,
        views: dict[str, SharedView],
        executor: SqlExecutor,
        predictor: Predictor,
        settings: Settings,
    ) -> None:
        self.views = {(view.group, view.table): view for view in views.values()}
        self._peer = peer
        self._views_by_sql_name = views
        self._constrained_views = [view for view in views.values() if view.putback.constrained_tables]
        checked_views = [view for view in views.values() if view.putback.has_request_constraints]
        self._constrained_groups = tuple(view.group for view in checked_views)
        self._request_programs = [view.putback.program for view in views.values() if view.putback.program]
        self._datalog_tables = [name for name, view in self.views.items() if view.putback.program]
        self._has_preconditions = any(view.preconditions for view in views.values())
        self._uses_origin = bool(executor.backend.origin_readers)
        self._executor = executor
        self._evaluate_update = predictor.evaluate_update
        self._backend = executor.backend
        self.maintainer = ViewMaintainer(views.values(), executor, settings.max_transaction_bytes)
        self.planner = None
        if isinstance(self._backend, SupportsPipelining) and not self._uses_origin:
            self.planner = StepPlanner(self._backend, executor, self.maintainer.joins.values())
        self.partial_inputs = predictor.partial_inputs
        self._side_effects = SideEffectAnalysis(peer, executor.backend.catalog, self.maintainer)
        self.totals = tuple(self.maintainer.totals.values())
        self._max_changed_rows = settings.max_changed_rows
        self._amending_views = {name for name, view in self.views.items() if view.putback.amended_columns}
        self._amendments = AmendedStepRunner(
            peer, executor, self.maintainer, self._get_view, self._check_reject_rules
        )

    def run_steps(self, steps: Sequence[Step]) -> list[StepResult]:
        return [self.run_step(step) for step in steps]

    def run_step(self, step: Step) -> StepResult:
        """Run `step` in the open trial, and undo it if it is refused or a probe."""
        if not step.records_locks:
            return self._run_in_savepoint(step)
        if not (trial_locks := self._executor.locks):  # Interleaving reads them while the step runs.
            if isinstance(result := self._run_in_savepoint(step), Accepted):
                result.locks = trial_locks.copy()
            return result
        self._executor.locks = {}
        try:
            if isinstance(result := self._run_in_savepoint(step), Accepted):
                result.locks = self._executor.locks
            return result
        finally:
            merge_locks(trial_locks, self._executor.locks)
            self._executor.locks = trial_locks

    def _run_in_savepoint(self, step: Step) -> StepResult:
        backend = self._backend
        start = len(backend.operations)
        requests: list[Request] = []
        result: StepResult
        backend.push_savepoint()
        try:
            result = self._execute_step(step, start, requests)
        except StepError as error:
            result = Refused(error.build_refusal(self._peer))
        except RefusalError as error:
            result = Refused(structs.replace(error.refusal, peer=self._peer))
        if isinstance(result, Refused):
            self._undo_refused_step(start, requests)
            if requests and result.refusal.status is Status.REJECTED:
                result.has_tried_all_rows = all(view.putback.is_row_wise for view, _ in requests)
        elif step.is_probe:
            backend.rollback_to_savepoint()
            result.operations = []
        backend.pop_savepoint()
        return result

    def _undo_refused_step(self, start: int, requests: list[Request]) -> None:
        self._executor.lock_operations(start)
        self._backend.rollback_to_savepoint()
        # The refusal may depend on the rows whose before images `run_putbacks` did not read.
        for view, changes in requests:
            for change in changes:
                view.lock_row(change[1])

    def _execute_step(self, step: Step, start: int, requests: list[Request]) -> Accepted:
        result = Accepted([], {}, constrained_groups=self._constrained_groups)
        for program in self._request_programs:
            program.start_step()
        backend, executor = self._backend, self._executor
        echo = self._find_echo(step, step.expected) if step.expected else []
        expected_changes = echo or (self._evaluate_update(step.expected) if step.expected else [])
        is_origin = step.replay is not None or bool(step.statements)
        row_limit = step.max_row_count or self._max_changed_rows
        backend.set_row_limit(row_limit)
        markers: Markers = {}
        if is_origin:
            if self._uses_origin:
                backend.set_origin(self._peer)
            if step.replay:
                if len(step.replay) > row_limit:
                    raise build_row_limit_error(self._max_changed_rows)
                backend.replay_operations(_decode_operations(step.replay))
            if step.replaced_keys:
                self._list_requests(step.replaced_keys, markers)
            if step.statements:
                result.results = self._execute_statements(step, None if step.is_partial else markers)
            if markers:
                result.replaced_keys = [(view.group, found.copy()) for view, found in markers.items()]
            backend.run_deferred_triggers()
            result.client_operations = backend.operations[start:]
        if self._uses_origin:
            backend.set_origin(step.origin or self._peer)
        if step.prediction:
            predicted = [(step.prediction.group, self._evaluate_update(step.prediction))]
            self._apply_incoming(predicted, start, requests, markers, is_origin)
        if step.incoming and step.expected:
            own_changes = self._compute_changes(start)
            _check_prediction(step.expected, expected_changes, own_changes)
            _check_returned_rows(step.expected, step.incoming, own_changes)
        rounds = None
        if has_amendment(step.incoming) or (self._amending_views and self._may_amend(step)):
            rounds = self._amendments.run_putbacks(step, start, requests)
            markers |= rounds.markers
        elif echo:
            requests += self._list_requests(step.incoming, markers)
        elif step.incoming:
            self._apply_incoming(step.incoming, start, requests, markers, is_origin)

        operations = result.operations = backend.operations[start:]
        if len(operations) > row_limit:
            raise build_row_limit_error(self._max_changed_rows)
        executor.add_operation_locks(operations, executor.locks)
        if is_origin and step.incoming:
            result.putback_locks = {}
            putback_operations = operations[len(result.client_operations) :]
            executor.add_operation_locks(putback_operations, result.putback_locks, is_complete=False)
            check_retained_children(
                backend, self.views.values(), result.client_operations, putback_operations
            )
        if step.is_partial:
            return result
        backend.check_deferred_constraints(operations)
        changes = rounds.changes if rounds else self.maintainer.compute_changes(operations)
        is_amended = rounds is not None and rounds.round_number > 0
        if step.max_row_count and _is_large(operations, changes, row_limit):
            raise build_row_limit_error(self._max_changed_rows)  # As a large step, it sends them in chunks.
        if step.expected and not step.incoming:
            _check_prediction(step.expected, expected_changes, changes)
        if not (is_origin or is_amended):
            checked = []  # Views for different groups often have the same rules and changes.
            for view in changes:
                if view.reject_checks and (item := (view.reject_checks, changes[view])) not in checked:
                    self._check_reject_rules(view.reject_checks, list_rule_changes(view, item[1], markers))
                    checked.append(item)
        if requests:
            if not is_amended:
                check_net_changes(requests, changes)
            if step.is_alternative:
                result.awaited_groups = self.partial_inputs.find_all_hiding_groups(changes)
                result.has_masks = any(may_mask_values(view.plan) for view in changes)
            elif not echo:  # An echo only repeats the origin's own changes, which it never withholds.
                result.awaited_groups = self.partial_inputs.find_awaited_groups(requests, changes)
                result.completing_groups, result.provisional_groups = (
                    self.partial_inputs.find_incomplete_groups(requests, changes, operations)
                )
        if markers:
            if is_origin:
                check_returned_moves(markers, changes, operations[len(result.client_operations) :])
            elif not has_amendment(step.incoming):
                check_cascaded_rows(requests, changes)
            check_key_updates(requests, markers, changes, self.views.values())
        if self._request_programs and len(requests) > 1:
            self._check_overlapped_requests(step, requests, operations[len(result.client_operations) :])
        for view in self._constrained_views:
            self._check_rule_constraints(view, operations)
        effects: SideEffects = {}
        if requests and step.origin not in ("", self._peer):
            effects = self._side_effects.find_own_effects(requests, changes, operations)
        if rounds:
            merge_side_effects(effects, rounds.side_effects.items())
        if effects or step.side_effects:
            self._check_side_effects(step, effects, changes, result)
        if rounds and is_amended:
            if not is_origin:
                self._check_amended_key_updates(step, changes, result)
            self._amendments.complete_result(step, rounds, result, is_origin=is_origin)
            return result
        if self._has_preconditions and not is_origin:
            self._check_remaining_preconditions(
                changes, [] if rounds else requests[:1] if step.prediction else requests, markers, operations
            )
        add_group_changes(changes, result.changes)
        if self._datalog_tables:
            result.constrained_groups = self.list_constrained_groups(result.changes)
        return result

    def list_constrained_groups(self, changes: dict[str, list[RowChange]]) -> tuple[str, ...]:
        """Return `Accepted.constrained_groups` for a step with `changes`."""
        groups = self._constrained_groups
        for group, table in self._datalog_tables:
            if any(change[0] == table and has_new_null(change) for change in changes.get(group, ())):
                groups += (group,)
        return groups

    def _check_side_effects(
        self, step: Step, effects: SideEffects, changes: ViewChanges, result: Accepted
    ) -> None:
        """Set `result.side_effects`, and evaluate the rules that must see them with their author."""
        merge_side_effects(effects, (step.side_effects or {}).items())
        effects = result.side_effects = self._side_effects.extend_to_views(
            effects, changes, result.operations
        )
        is_origin = step.origin == self._peer
        if is_origin or self._uses_origin:
            self._amendments.evaluate_rules(
                lambda get_checks: (
                    (check, author, change)
                    for view, author, change in list_authored_changes(effects, changes)
                    for check in get_checks(view)
                    if is_origin or check in view.origin_checks
                ),
                result,
            )
            if self._uses_origin:
                self._backend.set_origin(step.origin)

    def _check_amended_key_updates(self, step: Step, changes: ViewChanges, result: Accepted) -> None:
        """The rounds follow each key by itself, so they see only the deletion and the insertion."""
        updates = [
            (view, change)
            for view in changes
            for change in list_rule_changes(view, changes[view], {})
            if change[2] and change[3] and view.get_key(change[3]) != change[1]
        ]
        self._amendments.evaluate_rules(
            lambda get_checks: (
                (check, step.origin, change) for view, change in updates for check in get_checks(view)
            ),
            result,
        )

    def _may_amend(self, step: Step) -> bool:
        names = {(group, change[0]) for group, changes in step.incoming for change in changes}
        if step.prediction:
            names.add((step.prediction.group, step.prediction.table))
        return not self._amending_views.isdisjoint(names)

    def _find_echo(self, step: Step, update: RowUpdate) -> list[RowChange]:
        """Return the input of a client's step if it is just what `update` predicts. It needs no lookup."""
        match step.incoming:
            case [(update.group, [(update.table, update.key, before, _) as change])] if step.statements:
                if self._evaluate_update(update, lambda *_: before) == [change]:
                    return [change]
        return []

    def _apply_incoming(
        self, incoming: _Incoming, start: int, requests: list[Request], markers: Markers, is_origin: bool
    ) -> None:
        """Run the putbacks of `incoming`, and add it to `requests` and `markers`."""
        is_unchanged = len(self._backend.operations) == start
        requests += (new_requests := self._list_requests(incoming, markers))
        if self._has_preconditions and is_unchanged and not is_origin:
            for view, changes in new_requests:
                self._check_reject_rules(view.preconditions, list_rule_changes(view, changes, markers))
        if len(new_requests) > 1:
            new_requests = postpone_covered_requests(new_requests)
        if markers:
            applied = {} if is_unchanged else self._compute_changes(start)
            stages = plan_key_updates(new_requests, markers, applied)
            putback_start = len(self._backend.operations)
            for stage in filter(None, stages):
                run_cascading_putbacks(stage, self._executor, start, lambda: self._compute_changes(start))
            if all(stages):
                operations = self._backend.operations[putback_start:]
                check_key_shift(combine_key_updates(new_requests, markers), self._backend, operations)
        else:
            earlier = self._backend.operations[start:]
            if self.planner:
                self.planner.announce_putbacks(new_requests, earlier, checks_rules=not is_origin)
            run_putbacks(new_requests, self._executor, earlier)
        self._backend.run_deferred_triggers()

    def _check_remaining_preconditions(
        self, changes: ViewChanges, checked: list[Request], markers: Markers, operations: list[Operation]
    ) -> None:
        """Check the changes that a putback has caused in other views, for which the step must be undone."""
        known = {
            (view, change) for view, found in checked for change in list_rule_changes(view, found, markers)
        }
        remaining = [
            (view, change)
            for view in changes
            for change in list_rule_changes(view, changes[view], markers)
            if (view, change) not in known
            and not all(each.is_refuted(*change[2:]) for each in view.preconditions)
        ]
        if remaining:
            self._backend.rollback_to_savepoint()
            for view, change in remaining:
                self._check_reject_rules(view.preconditions, [change])
            self._backend.replay_operations(operations)

    def check_group_changes(self, group: str, changes: Sequence[RowChange]) -> None:
        """Raise `StepError` if a `reject` rule holds for one of `changes` in the trial's current state."""
        for view, view_changes in self._list_requests([(group, changes)], {}):
            self._check_reject_rules(view.reject_checks, view_changes)

    def _check_reject_rules(self, checks: Sequence[RejectCheck], changes: list[RowChange]) -> None:
        execute_rule = self._executor.execute_rule
        for is_refuted, statement, message in checks:
            for _, _, old, new in changes:
                if old is new or is_refuted(old, new):  # A key update's marker has no rows.
                    continue
                yield_if_due()
                if execute_rule(statement.sql, statement.bind_parameters(old, new)):
                    raise StepError(RULE_REJECTED, message)

    def _compute_changes(self, start: int) -> ViewChanges:
        self._executor.lock_operations(start)
        return self.maintainer.compute_changes(self._backend.operations[start:])

    def _execute_statements(self, step: Step, markers: Markers | None) -> list[StatementResult]:
        results, byte_count = [], 0
        if len(step.statements) > 1 and self.planner and not step.is_partial:
            self.planner.announce_statements(step.statements)
        try:
            for index, statement in enumerate(step.statements):  # noqa: B007
                results.append(result := self._execute_statement(statement, markers))
                byte_count += sum(map(refusals.estimate_row_bytes, result.rows))
                if byte_count > refusals.MAX_RESULT_BYTES:
                    raise refusals.build_result_limit_error()
                yield_if_due()
            return results
        except (StepError, RefusalError) as error:
            if step.expected is None:
                refusal = error.build_refusal(self._peer) if isinstance(error, StepError) else error.refusal
                statement_index = index if len(step.statements) > 1 else None
                raise RefusalError(structs.replace(refusal, statement_index=statement_index)) from error
            # The refusal would reach the queue host. The origin runs a mispredicted write again by itself.
            raise _build_misprediction_error(step.expected) from None

    def _execute_statement(self, statement: Statement, markers: Markers | None) -> StatementResult:
        result, target, view_writes = self._executor.execute_statement(statement)
        if view_writes:
            if target not in self._views_by_sql_name:
                raise refusals.build_view_write_error()
            if repeated := find_repeated_deletions(view_writes):
                view_writes = [write for index, write in enumerate(view_writes) if index not in repeated]
                result.rows = [row for index, row in enumerate(result.rows) if index not in repeated]
                result.row_count = len(view_writes)
            write_shared_table(self._views_by_sql_name[target], view_writes, self._executor, markers)
        expected_row_count = statement.expected_row_count
        if expected_row_count is not None and result.row_count != expected_row_count:
            message = f"row_count={result.row_count} differs from expected_row_count={expected_row_count}"
            raise StepError("unexpected_row_count", message)
        return result

    def _list_requests(self, incoming: _Incoming, markers: Markers) -> list[Request]:
        """Return a request for each table in each item of `incoming`, and add its markers to `markers`."""
        requests = []
        for group, changes in incoming:
            changes_by_table: dict[str, list[RowChange]] = {}
            for change in changes:
                if is_key_update_marker(change):
                    markers.setdefault(self._get_view(group, change[0]), []).append(change)
                elif change[0] in changes_by_table:
                    changes_by_table[change[0]].append(change)
                else:
                    table_changes = changes_by_table[change[0]] = [change]
                    requests.append((self._get_view(group, change[0]), table_changes))
        return requests

    def _get_view(self, group: str, table: str) -> SharedView:
        try:
            return self.views[group, table]
        except KeyError:
            raise StepError("unknown_share", f"this member has no share for {group}.{table}") from None

    def _check_overlapped_requests(
        self, step: Step, requests: list[Request], operations: list[Operation]
    ) -> None:
        for view, request in iterate_overlapped_requests(requests, step.joint_groups):
            base_changes = self._collect_base_changes(operations, self._backend.catalog.tables)
            if base_changes and view.putback.program:
                view.putback.program.check_request(request, base_changes, self._executor.execute_rule)

    def _check_rule_constraints(self, view: SharedView, operations: list[Operation]) -> None:
        if base_changes := self._collect_base_changes(operations, view.putback.constrained_tables):
            view.putback.check_constraints(base_changes, self._executor.execute_rule)

    def _collect_base_changes(
        self, operations: list[Operation], tables: Container[str]
    ) -> dict[str, list[Change]]:
        base_changes: dict[str, list[Change]] = {}
        for table, old, new in operations:
            if table in tables:
                width = len(self._backend.catalog.tables[table].columns)
                base_changes.setdefault(table, []).append((old and old[:width], new and new[:width]))
        return base_changes


def _is_large(operations: list[Operation], changes: ViewChanges, row_limit: int) -> bool:
    """A join can repeat one wide value in every change, so a view's changes are measured one at a time."""
    for view_changes in changes.values():
        if len(view_changes) > row_limit:
            return True
        byte_count = 0
        for change in view_changes:
            if (byte_count := byte_count + len(msgpack.encode(change))) > MAX_INLINE_BYTES:
                return True
    return len(msgpack.encode(operations)) > MAX_INLINE_BYTES


def _decode_operations(operations: Operations) -> list[Operation]:
    return [
        (table, None if old is None else tuple(old), None if new is None else tuple(new))
        for table, old, new in operations
    ]


def _check_prediction(update: RowUpdate, expected: list[RowChange], changes: ViewChanges) -> None:
    actual = [change for view in changes if view.group == update.group for change in changes[view]]
    if actual != expected:
        raise _build_misprediction_error(update)


def _check_returned_rows(update: RowUpdate, incoming: _Incoming, changes: ViewChanges) -> None:
    """Refuse input that differs from a row of `changes`, unless the delegate has amended that row.

    Its sender may know only the columns of `update`, so its putback would undo the write's other changes.
    """
    rows = {(view.group, *change[:2]): change[3] for view in changes for change in changes[view]}
    amended_group = update.group if has_amendment(incoming) else None
    for group, group_changes in incoming:
        if group != amended_group and any(
            rows.get((group, *change[:2]), change[3]) != change[3] for change in group_changes
        ):
            raise _build_misprediction_error(update)


def _build_misprediction_error(update: RowUpdate) -> StepError:
    return StepError(MISPREDICTED, f"the change of group {update.group} differs from its prediction")
