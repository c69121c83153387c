"""Finds the shared tables for which the change of one chunk is also that of the whole large step.

Only such a change may leave the member before the later chunks have run. Any other could show a value that
the transaction replaces, or a row that it hides (P6).
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from itertools import groupby
from operator import itemgetter

from dejima.engine.chunks.encoding import unpack_operations
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.views.deltas import ViewMaintainer
from dejima.engine.waiting import yield_if_due
from dejima.rules.rows import build_getter

_OPERATIONS = ("on_insert", "on_update", "on_delete")


class FinalChangeAnalysis:
    def __init__(
        self, views: Collection[SharedView], maintainer: ViewMaintainer, executor: SqlExecutor
    ) -> None:
        self._views = views
        self._maintainer = maintainer
        self._executor = executor

    def list_final_tables(self, group: str | None, chunks: Sequence[bytes]) -> list[tuple[str, str]]:
        """Implement `Database.list_final_tables`."""
        rewritten = self._find_repeated_writes(chunks) if group is None else self._analyze_putbacks(group)
        return [
            (view.group, view.table)
            for view in self._views
            if self._is_projection(view) and rewritten.isdisjoint(view.base_tables)
        ]

    def _is_projection(self, view: SharedView) -> bool:
        """Return whether each row of `view` is a function of one base row, and of no other view row's."""
        is_row_local = all(map(self._maintainer.get_complete_projections, view.base_tables))
        return is_row_local and view.plan.has_unique_key and len(view.plan.branches) == 1

    def _analyze_putbacks(self, group: str) -> set[str]:
        """Return the base tables in which changes of different rows of `group` may write the same row."""
        executor, tables = self._executor, set[str]()
        view_counts = Counter[str]()
        for view in (each for each in self._views if each.group == group):
            putback = view.prepared_putback
            is_derived = putback.program is None and all(
                name in putback.derived_operations or not getattr(putback, name) for name in _OPERATIONS
            )
            if is_derived and self._is_projection(view):
                view_counts.update(view.base_tables)
                continue
            tables |= view.base_tables
            for statement in putback.list_statements():
                tables |= executor.planner.compile_statement(statement.sql).tables
        for table, view_count in view_counts.items():
            tables |= executor.planner.find_side_effect_tables(table)
            if view_count > 1 or executor.backend.catalog.tables[table].has_conflict_clause:
                tables.add(table)
        return tables

    def _find_repeated_writes(self, chunks: Sequence[bytes]) -> set[str]:
        """Return the base tables in which several operations of `chunks` may write the same row."""
        layouts = self._executor.backend.layouts
        hashes: defaultdict[str, set[int]] = defaultdict(set)
        write_counts = Counter[str]()
        for chunk in chunks:
            for table, run in groupby(sorted(unpack_operations(chunk), key=itemgetter(0)), itemgetter(0)):
                if layout := layouts.get(table):
                    get_identity = build_getter(layout.columns, layout.identity or layout.columns)
                    identities = []
                    for _, old, new in run:
                        identities.append(get_identity(old or new or ()))
                        if old and new and (identity := get_identity(new)) != identities[-1]:
                            identities.append(identity)
                    hashes[table].update(map(hash, identities))
                    write_counts[table] += len(identities)
            yield_if_due()
        return {table for table, count in write_counts.items() if len(hashes[table]) < count}
