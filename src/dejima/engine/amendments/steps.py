"""Runs a step that this member may amend, or that carries another member's amendment."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

from dejima.engine.amendments.rounds import RoundRunner
from dejima.engine.amendments.rows import SharedRow
from dejima.engine.amendments.versions import EARLY_ROUND, WHOLE_ROW, check_delta_sizes, decode_version
from dejima.engine.interface import PUTBACK_MISMATCH, Accepted, Step
from dejima.engine.keys.key_updates import Request
from dejima.engine.refusals import FOREIGN_KEY_VIOLATION, StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.row_rules import RejectCheck
from dejima.engine.views.deltas import ViewMaintainer
from dejima.engine.views.projections import add_group_changes
from dejima.model.changes import RowChange
from dejima.model.transactions import AmendedRow

_INTERMEDIATE_STATE_CODES = (
    PUTBACK_MISMATCH,
    FOREIGN_KEY_VIOLATION[0],
    "check_violation",
    "not_null_violation",
    "unique_violation",
)
"""They may concern only a value that an amendment replaces. The refusal of a trigger is final."""

_CheckGetter = Callable[[SharedView], Sequence[RejectCheck]]
_Evaluation = tuple[RejectCheck, str, RowChange]
"""A rule, the value of `dejima_origin()`, and the change that the rule sees."""


@dataclass(eq=False)
class AmendedStepRunner:
    """Its methods raise `StepError`."""

    _peer: str
    _executor: SqlExecutor
    _maintainer: ViewMaintainer
    _get_view: Callable[[str, str], SharedView]
    _check_rules: Callable[[Sequence[RejectCheck], list[RowChange]], None]

    def __post_init__(self) -> None:
        self._backend = self._executor.backend

    def run_putbacks(self, step: Step, start: int, requests: list[Request]) -> RoundRunner:
        """Apply `step.incoming`, and add it to `requests`, which has the applied prediction, if any.

        If the tables cannot hold the rows before their amendment, they get the final rows at once.
        """
        if step.granted_round > EARLY_ROUND:
            check_delta_sizes(changes for _, changes in step.incoming)
        predicted, earlier = requests.copy(), self._backend.operations[start:]
        rounds = self._create_rounds(step, start, predicted)
        requests[:] = rounds.list_requests()
        try:
            rounds.run_rounds(separates_authors=True)
        except StepError as error:
            if error.code not in _INTERMEDIATE_STATE_CODES or rounds.withdrawn:
                raise
            self._executor.lock_operations(start)
            self._backend.rollback_to_savepoint()
            self._backend.replay_operations(earlier)
            if not rounds.round_number:
                for view, changes in requests if step.replay is None and not step.statements else ():
                    self._check_rules(view.preconditions, changes)  # Its message says more than `error`.
                raise
            rounds = self._create_rounds(step, start, predicted)
            rounds.drop_superseded_versions()
            rounds.run_rounds(separates_authors=False)
        return rounds

    def _create_rounds(self, step: Step, start: int, predicted: list[Request]) -> RoundRunner:
        rounds = RoundRunner(self._peer, step, start, predicted, self._executor, self._maintainer)
        for entries, is_sent in ((step.incoming, False), (step.sent, True)):
            for group, changes in entries:
                for version in map(decode_version, changes):
                    rounds.add_version(self._get_view(group, version.table), version, is_sent=is_sent)
        return rounds

    def complete_result(self, step: Step, rounds: RoundRunner, result: Accepted, *, is_origin: bool) -> None:
        """Evaluate the `reject` rules, and give `result` its changes."""
        self.evaluate_rules(
            lambda get_checks: (
                evaluation
                for row in rounds.iterate_rows()
                for evaluation in self._list_evaluations(step, row, get_checks(row.view), is_origin)
            ),
            result,
        )
        result.changes, result.net_changes = rounds.collect_deltas(), add_group_changes(rounds.changes, {})
        check_delta_sizes(result.net_changes.values())
        if is_origin:
            result.amended_rows = tuple(_describe_row(row) for row in rounds.iterate_rows() if row.authors)

    def evaluate_rules(
        self, list_evaluations: Callable[[_CheckGetter], Iterable[_Evaluation]], result: Accepted
    ) -> None:
        """Evaluate the rules of both timings, each on its own state."""
        for evaluation in filter(self._may_hold, list_evaluations(lambda view: view.reject_checks)):
            self._evaluate_rule(*evaluation)
        if evaluations := list(filter(self._may_hold, list_evaluations(lambda view: view.preconditions))):
            self._backend.rollback_to_savepoint()
            self._backend.replay_operations(result.client_operations)
            for evaluation in evaluations:
                self._evaluate_rule(*evaluation)
            self._backend.replay_operations(result.operations[len(result.client_operations) :])

    def _may_hold(self, evaluation: _Evaluation) -> bool:
        check, author, (_, _, old, new) = evaluation
        return author != self._peer and old != new and not check.is_refuted(old, new)

    def _list_evaluations(
        self, step: Step, row: SharedRow, checks: Sequence[RejectCheck], is_origin: bool
    ) -> Iterator[_Evaluation]:
        """A rule sees the net change. At the origin, or if it asks who wrote, it sees each other member's."""
        for check in checks:
            is_split = is_origin or check in row.view.origin_checks
            for amender, change in row.split_change() if is_split else [(None, row.get_change())]:
                yield check, amender or step.origin, change

    def _evaluate_rule(self, check: RejectCheck, author: str, change: RowChange) -> None:
        if self._backend.origin_readers:
            self._backend.set_origin(author)
        self._check_rules([check], [change])


def _describe_row(row: SharedRow) -> AmendedRow:
    columns = row.view.plan.columns
    authors = {
        name: author
        for index, name in enumerate(columns)
        if (author := row.authors.get(index) or row.authors.get(WHOLE_ROW))
    }
    key = dict(zip(row.view.shared_table.key, row.key, strict=True))
    values = None if row.current is None else dict(zip(columns, row.current, strict=True))
    return AmendedRow(row.view.group, row.view.table, key, values, authors)
