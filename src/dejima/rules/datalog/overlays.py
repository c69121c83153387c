"""Evaluates predicates on a hypothetical state, and computes how they differ from the stored one."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import cache
from typing import NamedTuple

from dejima.model.changes import Row
from dejima.rules.datalog.lookups import (
    Context,
    Lookup,
    RowProducer,
    TableRead,
    compile_selection,
)
from dejima.rules.datalog.program import Rule
from dejima.rules.datalog.sources import Indexes
from dejima.rules.datalog.states import ResultState, State
from dejima.rules.putbacks.form import Execute
from dejima.rules.rows import build_index_getter

RowCounts = dict[str, Mapping[Row, int]]


class Difference(NamedTuple):
    """Rows that a predicate has in one state, including all that it lacks in the other."""

    get_rows: RowProducer
    reads: frozenset[TableRead] = frozenset()


def _memoize_rows(iterate_rows: Callable[[Context], Iterable[Row]]) -> RowProducer:
    def get_rows(context: Context) -> Collection[Row]:
        rows: Collection[Row] | None = context.cache.get(get_rows)
        if rows is None:
            rows = context.cache[get_rows] = dict.fromkeys(iterate_rows(context))
        return rows

    return get_rows


class Overlay(State):
    """`base` after `Context.patches` change the predicates `patched`.

    A difference with `is_added` holds rows of this state, and one without it holds rows of `base`.
    """

    def __init__(self, base: State, patched: Collection[str], empty_in_base: Collection[str] = ()) -> None:
        super().__init__(base.program, base.sources)
        self.get_difference = cache(self._compile_difference)
        self._base = base
        self._patched = patched
        self._empty_in_base = empty_in_base
        self._affected = base.program.find_dependents(patched)
        self._get_projection = cache(self._compile_projection)
        self._get_absent_rows = cache(self._compile_absent_rows)

    def _compile_absent_rows(self, predicate: str) -> RowProducer:
        """Return exactly the rows of the patched `predicate` that only `base` has."""
        return self.get_difference(predicate, False).get_rows

    def _compile_lookup(self, predicate: str, bound: Indexes, outputs: Indexes) -> Lookup:
        if predicate not in self._affected:
            return self._base.get_lookup(predicate, bound, outputs)
        if predicate in self._patched:
            return self._compile_patched_lookup(predicate, bound, outputs)
        if predicate in self._empty_in_base:
            added = self.get_difference(predicate, True)
            return Lookup(
                compile_selection(added.get_rows, bound, outputs), 0.1 if bound else 20, 1, added.reads
            )
        return super()._compile_lookup(predicate, bound, outputs)

    def _compile_patched_lookup(self, predicate: str, bound: Indexes, outputs: Indexes) -> Lookup:
        added, removed = self.get_difference(predicate, True).get_rows, self._get_absent_rows(predicate)
        others = self.list_other_columns(predicate, bound + outputs)
        stored = self._base.get_lookup(predicate, bound, outputs)
        witnesses = self._base.get_lookup(predicate, bound + outputs, others) if others else stored
        find_added, find_removed = (compile_selection(rows, bound, outputs) for rows in (added, removed))
        find_removed_witnesses = compile_selection(removed, bound + outputs, others)

        def has_witness(context: Context, values: Row) -> bool:
            is_found: bool | None = context.cache.get((has_witness, values))
            if is_found is None:
                removed_rows = find_removed_witnesses(context, values)
                is_found = any(row not in removed_rows for row in witnesses.find_rows(context, values))
                context.cache[has_witness, values] = is_found
            return is_found

        def find_rows(context: Context, values: Row) -> Iterator[Row]:
            yield from (added_rows := find_added(context, values))
            removed_rows = find_removed(context, values)
            for row in stored.find_rows(context, values) if outputs or not removed_rows else removed_rows:
                if row in added_rows:
                    continue
                if row not in removed_rows or (others and has_witness(context, values + row)):
                    yield row

        return stored._replace(find_rows=find_rows, reads=stored.reads | witnesses.reads)

    def _compile_difference(self, predicate: str, is_added: bool) -> Difference:
        if predicate in self._patched:
            return Difference(lambda context: context.patches.get((predicate, is_added), ()))
        if predicate in self._empty_in_base and not is_added:
            return Difference(lambda _: ())
        if predicate not in self.program.aggregations:
            return self.compile_rule_difference(self.program.rules[predicate], is_added)
        aggregation = self.program.aggregations[predicate]
        members = [self.get_difference(aggregation.predicate, side) for side in (True, False)]
        group = tuple(range(aggregation.group_width))
        lookup = (self if is_added else self._base).get_lookup(
            predicate, group, self.list_other_columns(predicate)
        )

        def iterate_rows(context: Context) -> Iterator[Row]:
            for values in {row[: len(group)]: None for side in members for row in side.get_rows(context)}:
                yield from lookup.find_rows(context, values)

        return Difference(_memoize_rows(iterate_rows), lookup.reads.union(*(side.reads for side in members)))

    def compile_rule_difference(self, rules: Iterable[Rule], is_added: bool) -> Difference:
        """A solution in only one state has a literal that holds in only that state. Each starts one plan."""
        state = self if is_added else self._base
        plans, reads = [], frozenset[TableRead]()
        for rule in rules:
            for atom in (atom for atom in rule.atoms if atom.predicate in self._affected):
                columns = tuple(index for index, node in enumerate(atom.arguments) if node)
                seeds = self._get_projection(atom.predicate, columns, is_added != atom.is_negated)
                inputs, outputs = list(filter(None, atom.arguments)), tuple(range(len(rule.head.arguments)))
                plan = state.compile_join(rule, inputs, outputs, None if atom.is_negated else atom)
                plans.append((seeds.get_rows, plan.run_plan))
                reads |= seeds.reads | plan.reads

        def iterate_rows(context: Context) -> Iterator[Row]:
            for get_seeds, run_plan in plans:
                if rows := get_seeds(context):
                    yield from run_plan(context, rows)

        return Difference(_memoize_rows(iterate_rows), reads)

    def _compile_projection(self, predicate: str, columns: Indexes, is_added: bool) -> Difference:
        """Omit the values that both differences have: an update of other columns does not change them."""
        own, opposite = self.get_difference(predicate, is_added), self.get_difference(predicate, not is_added)
        get_columns = build_index_getter(columns)
        if not self.list_other_columns(predicate, columns):
            return own

        def list_rows(context: Context) -> Iterable[Row]:
            if not (rows := own.get_rows(context)):
                return ()
            unchanged = set(map(get_columns, opposite.get_rows(context)))
            return [values for values in map(get_columns, rows) if values not in unchanged]

        return Difference(_memoize_rows(list_rows), own.reads | opposite.reads)


def create_previous_context(row_counts: RowCounts, execute: Execute) -> Context:
    """Return a context in which `PreviousState` reverts `row_counts`."""
    context = Context(execute, {}, row_counts=row_counts)
    for name, counts in row_counts.items():
        context.patches[name, True] = [row for row, count in counts.items() if count < 0]
        context.patches[name, False] = [row for row, count in counts.items() if count > 0]
    return context


class PreviousState(Overlay, ResultState):
    """The sources before changes that the database has already executed."""

    _rejects_overflow = False  # A transaction may correct a stored overflow.

    def _compile_absent_rows(self, predicate: str) -> RowProducer:
        """A written row is not new if another base row already had its declared values."""
        source = self.sources[predicate]
        return _memoize_rows(
            lambda context: (
                row
                for row, count in context.row_counts.get(predicate, {}).items()
                if count > 0 and not source.has_more_rows(row, count, context.execute)
            )
        )
