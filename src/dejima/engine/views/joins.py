"""Computes the changes of all views over one key join, without undoing the step.

Views that differ only in their filters and outputs, such as one for each partner, share the lookups and the
locks. The joined rows before and after the step are built once, and then routed like rows of one table.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from dejima.engine.backend import Operation
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.views.projections import ImageCompiler, Projection, TableProjections, ViewChanges
from dejima.engine.views.routing import Router
from dejima.engine.waiting import yield_if_due
from dejima.model.changes import Row
from dejima.rules.rows import are_identical, build_getter
from dejima.rules.views.images import Branch, Guard, includes_unique_key
from dejima.sql.text import quote_name, quote_names

_STATES = _BEFORE, _AFTER = 0, 1
_RowPair = tuple[Row | None, Row | None]
"""One row in each of `_STATES`."""


@dataclass(eq=False)
class _TableGuards:
    guards: list[Guard]


class _Input:
    """One table of the join. Its rows have only the columns that the join and its views use."""

    def __init__(self, index: int, branches: Sequence[Branch], executor: SqlExecutor) -> None:
        join = branches[0].join
        self.table = join[index].table
        layout = executor.backend.layouts[self.table]
        used_columns = {
            *layout.identity,
            *join[index].columns,
            *(name for each in join if each.referrer_index == index for name in each.referrer_columns),
            *(name for branch in branches for table, name in branch.list_columns() if table == index),
        }
        self.columns = [name for name in layout.columns if name in used_columns]
        self.get_row = build_getter(layout.columns, self.columns)
        self.get_identity = build_getter(self.columns, layout.identity)
        self.filters = [
            sql
            for table, sql in branches[0].table_filters
            if table == index and all((table, sql) in branch.table_filters for branch in branches)
        ]
        """The conditions of this table that all views have."""
        guards = [
            _TableGuards([guard for guard in branch.guards if all(pair[0][0] == index for pair in guard)])
            for branch in branches
        ]
        self.may_be_shown = Router(guards, [(index, name) for name in self.columns]).find_targets


class _Lookup:
    """Finds the rows of `target` by the values of `columns`."""

    def __init__(self, target: _Input, columns: Sequence[str], executor: SqlExecutor) -> None:
        catalog = executor.backend.catalog
        self.target = target
        self.get_values = build_getter(target.columns, columns)
        self.is_unique = includes_unique_key(columns, catalog.tables[target.table])
        self.parameter_names = [f"k{index}" for index in range(len(columns))]
        conditions = [f"{quote_name(name)} = :k{index}" for index, name in enumerate(columns)]
        self.sql = (
            f"SELECT {quote_names(target.columns)} FROM {catalog.dialect.quote_table(target.table)} "
            f"WHERE {' AND '.join(conditions + [f'({sql})' for sql in target.filters])}"
        )


@dataclass
class _Link:
    """Connects a table with its referrer, the table of the join that holds its key."""

    to_table: _Lookup
    to_referrer: _Lookup
    referrer_offset: int
    """The index of the referrer's first column in a joined row."""
    unmatched_pairs: list[_RowPair]
    """One row of NULLs for a left join, else none."""


class KeyJoin:
    def __init__(
        self, branches: Sequence[tuple[SharedView, Branch]], executor: SqlExecutor, compiler: ImageCompiler
    ) -> None:
        """All `branches` must have the same `join`."""
        plans = [branch for _, branch in branches]
        join = plans[0].join
        inputs = self._inputs = [_Input(index, plans, executor) for index in range(len(join))]
        self._executor = executor
        self._links = {
            inputs[index]: _Link(
                _Lookup(inputs[index], joined.columns, executor),
                _Lookup(inputs[joined.referrer_index], joined.referrer_columns, executor),
                sum(len(each.columns) for each in inputs[: joined.referrer_index]),
                [(null_row := (None,) * len(inputs[index].columns), null_row)] if joined.is_optional else [],
            )
            for index, joined in enumerate(join)
            if index
        }
        self.root_table = join[0].table
        self.root_lookups = [
            (joined, link.to_table.sql, link.to_table.parameter_names)
            for joined, link in zip(join[1:], self._links.values(), strict=True)
            if joined.referrer_index == 0
        ]
        """Each table that the root references, with the SQL and the parameters that find its row."""
        columns = [(index, name) for index, each in enumerate(inputs) for name in each.columns]
        self._projections = TableProjections(
            [Projection(view, branch, columns, compiler) for view, branch in branches], columns
        )

    def list_statements(self) -> list[str]:
        return [lookup.sql for link in self._links.values() for lookup in (link.to_table, link.to_referrer)]

    def add_changes(
        self, operations: Mapping[str, Sequence[Operation]], changes: ViewChanges, budget: MemoryBudget
    ) -> bool:
        """Append the effect of a step's net `operations`. Return whether `changes` need `merge_changes`."""
        written: dict[_Input, list[_RowPair]] = {}
        changed = []
        for each in self._inputs:
            if each.table in operations:
                get_row, pairs = each.get_row, written.setdefault(each, [])
                for _, old, new in operations[each.table]:
                    pairs.append(pair := (old and get_row(old), new and get_row(new)))
                    if not are_identical(*pair):
                        changed.append((each, pair))
        if not changed:
            return False
        rows, needs_merge = _StepRows(written, self._executor, budget), False
        add_changes = self._projections.add_changes
        for old, new in self._find_root_rows(changed, rows):
            yield_if_due()
            old_rows, new_rows = self._join_row(old, _BEFORE, rows), self._join_row(new, _AFTER, rows)
            if len(old_rows) == len(new_rows) == 1:
                needs_merge |= add_changes(old_rows[0], new_rows[0], changes)
                continue
            for row in old_rows:
                needs_merge |= add_changes(row, None, changes)
            for row in new_rows:
                needs_merge |= add_changes(None, row, changes)
        return needs_merge

    def _find_root_rows(
        self, changed: list[tuple[_Input, _RowPair]], rows: "_StepRows"
    ) -> dict[_RowPair, None]:
        """Return the rows of the root table that reach one of `changed`, before or after the step."""
        roots: dict[_RowPair, None] = {}
        for table, pair in changed:
            if table not in self._links:
                roots[pair] = None
                continue
            for state, row in zip(_STATES, pair, strict=True):
                pairs, link = [pair] if row and table.may_be_shown(row) else [], self._links.get(table)
                while link:
                    keys = [link.to_table.get_values(each[state] or ()) for each in pairs]
                    pairs = [each for key in keys for each in rows.find_pairs(link.to_referrer, key, state)]
                    link = self._links.get(link.to_referrer.target)
                roots.update(dict.fromkeys(pairs))
        return roots

    def _join_row(self, root_row: Row | None, state: int, rows: "_StepRows") -> list[Row]:
        """There are several results only if views complete a key with different constants."""
        joined = [root_row] if root_row and self._inputs[0].may_be_shown(root_row) else []
        for link in self._links.values():
            extended = []
            for row in joined:
                key = link.to_referrer.get_values(row[link.referrer_offset :])
                for pair in rows.find_pairs(link.to_table, key, state) or link.unmatched_pairs:
                    extended.append(row + (pair[state] or ()))
            joined = extended
        return joined


class _StepRows:
    """The tables before and after one step. The database must be in the state after it."""

    def __init__(
        self, written: dict[_Input, list[_RowPair]], executor: SqlExecutor, budget: MemoryBudget
    ) -> None:
        self._budget = budget
        self._written = written
        self._executor = executor
        self._indexes: dict[_Lookup, dict[Row, list[_RowPair]]] = {}
        self._results: dict[tuple[_Lookup, Row], list[_RowPair]] = {}

    def find_pairs(self, lookup: _Lookup, values: Row, state: int) -> list[_RowPair]:
        """Return the rows that have `values` in `state`."""
        if None in values:
            return []
        if (pairs := self._results.get((lookup, values))) is None:
            pairs = self._results[lookup, values] = self._read_pairs(lookup, values)
        found = []
        for pair in pairs:
            if (row := pair[state]) and lookup.get_values(row) == values:
                found.append(pair)
        return found

    def _read_pairs(self, lookup: _Lookup, values: Row) -> list[_RowPair]:
        """Return the rows that have `values` in either state. A written unique key is already locked."""
        written = self._get_index(lookup).get(values, []) if lookup.target in self._written else []
        if written and lookup.is_unique:
            return written
        get_identity = lookup.target.get_identity
        rows = self._executor.execute_rule(lookup.sql, dict(zip(lookup.parameter_names, values, strict=True)))
        if not lookup.is_unique:
            self._budget.add_rows(rows * len(_STATES))
        if not written:
            return list(zip(rows, rows, strict=True))
        identities = {get_identity(new) for _, new in written if new}
        return written + [(row, row) for row in rows if get_identity(row) not in identities]

    def _get_index(self, lookup: _Lookup) -> dict[Row, list[_RowPair]]:
        if lookup not in self._indexes:
            index = self._indexes[lookup] = {}
            for pair in self._written[lookup.target]:
                for values in {lookup.get_values(row) for row in pair if row}:
                    index.setdefault(values, []).append(pair)
        return self._indexes[lookup]
