"""Lets the database's own planner choose among hypothetical indexes."""

from collections.abc import Iterator

from dejima.engine.engine import Engine
from dejima.engine.shares import SharedView
from dejima.engine.views.deltas import KeyFinder
from dejima.proofs.obligations import restrict_catalog
from dejima.proofs.plans.interface import Candidate, Plan
from dejima.proofs.selection import create_planner
from dejima.sql.parsing import parse_statement
from dejima.sql.tree import exp

MAX_INDEX_WIDTH = 2
"""A write locks every prefix of every index, so a wide index costs more than it saves."""


def _is_compared_with_constant(column: exp.Column) -> bool:
    """An index for a filter such as `pooled = 1` would still read the whole shared table."""
    parent = column.parent
    if isinstance(parent, exp.Connector | exp.Where | exp.Not):
        return True
    return isinstance(parent, exp.Predicate) and len(list(parent.find_all(exp.Column, exp.Placeholder))) == 1


class IndexAdvisor:
    """`database` must be a scratch database."""

    def __init__(self, database: Engine) -> None:
        self._executor = database.executor
        self._joins = database.joins
        self._catalog = database.executor.backend.catalog
        self._explain_statement = create_planner(database).explain_statement

    def list_warnings(self, view: SharedView) -> list[str]:
        keys_by_problem: dict[str, dict[str, None]] = {}
        for key, sql in dict.fromkeys(self._iterate_statements(view)):
            if (plan := self._explain_statement(sql)).scanned_tables:
                indexes = "".join(
                    f"\n    {index.build_sql(self._catalog.dialect)}"
                    for index in self._select_indexes(sql, plan)
                )
                fix = f"To avoid that, run:{indexes}" if indexes else "No index on plain columns avoids that."
                problem = f"a write scans {' and '.join(sorted(set(plan.scanned_tables)))}. {fix}"
                keys_by_problem.setdefault(problem, {})[key] = None
        return [f"in {', '.join(keys)}, {problem}" for problem, keys in keys_by_problem.items()]

    def _iterate_statements(self, view: SharedView) -> Iterator[tuple[str, str]]:
        """Yield the configuration key and the SQL of each statement that a write can run for `view`."""
        yield "view", view.get_lookup_sql(view.shared_table.key)
        for branch in view.plan.branches:
            if join := self._joins.get(branch.join):
                yield from (("view", sql) for sql in join.list_statements())
        for dependency in view.plan.dependencies:
            yield "view", view.get_lookup_sql(dependency.key_columns)
            if dependency.key_query:
                yield "view", KeyFinder(view, dependency, self._executor).key_query
        for statement in view.putback.list_statements():
            yield statement.key.partition("].")[2], statement.sql

    def _list_candidates(self, sql: str, plan: Plan) -> list[Candidate]:
        """Return an index on each column that `sql` or a foreign-key check could search by."""
        catalog = restrict_catalog(self._catalog, [sql, *plan.scanned_tables])
        names = {
            column.name
            for text in (sql, *catalog.views.values())
            for column in parse_statement(text, catalog.dialect).find_all(exp.Column)
            if not _is_compared_with_constant(column)
        }
        return [
            Candidate(table.name, (column.name,))
            for table in catalog.tables.values()
            for column in table.columns
            if column.name in names or any(column.name in key.columns for key in table.foreign_keys)
        ]

    def _select_indexes(self, sql: str, plan: Plan) -> list[Candidate]:
        """Return a minimal set of indexes that avoids as many of the scans in `plan` as possible."""
        candidates = self._list_candidates(sql, plan)
        # Among equals, a planner takes the newest index, and the first columns tend to identify a row.
        best_plan = self._explain_statement(sql, candidates[::-1])
        selected = list(best_plan.key_lengths)
        for index in best_plan.key_lengths:
            others = [other for other in selected if other != index]
            if len(self._explain_statement(sql, others).scanned_tables) <= len(best_plan.scanned_tables):
                selected = others
        for position, (table, _) in enumerate(selected):
            for candidate in candidates:
                columns = tuple(dict.fromkeys(selected[position].columns + candidate.columns))
                if (
                    candidate.table == table
                    and len(selected[position].columns) < len(columns) <= MAX_INDEX_WIDTH
                ):
                    trial = [*selected[:position], Candidate(table, columns), *selected[position + 1 :]]
                    if self._explain_statement(sql, trial).key_lengths.get(trial[position]) == len(columns):
                        selected[position] = trial[position]
        return selected
