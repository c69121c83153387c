"""Compiles a rule body to a pipeline of index nested-loop joins, cheapest literal first."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence

from dejima.model.changes import Row
from dejima.rules.datalog.expressions import compile_expression
from dejima.rules.datalog.lookups import Context, Lookup, TableRead, has_rows
from dejima.rules.datalog.program import (
    Atom,
    Comparison,
    Constant,
    Expression,
    Literal,
    Variable,
    is_bound,
    iterate_variables,
    match_assignment,
)
from dejima.rules.datalog.sources import Indexes
from dejima.rules.rows import build_getter

GetLookup = Callable[[str, Indexes, Indexes], Lookup]
_Stage = Callable[[Context, Iterable[Row]], Iterable[Row]]


class JoinPlan:
    """Maps rows of values for `inputs` to the values of `outputs` in each solution of `body`.

    As in SQL, NULL equals nothing. Only a negated atom of `null_matching_predicates` matches it.
    """

    def __init__(
        self,
        body: Sequence[Literal],
        inputs: Sequence[Expression],
        outputs: Sequence[Expression],
        get_lookup: GetLookup,
        null_matching_predicates: set[str],
        satisfied_atom: Atom | None = None,
    ) -> None:
        self.cost = 0.0
        self.row_count = 1.0
        self.reads: frozenset[TableRead] = frozenset()
        self._get_lookup = get_lookup
        self._null_matching_predicates = null_matching_predicates
        self._outputs = outputs
        self._pending = [literal for literal in body if literal is not satisfied_atom]
        atoms = [literal for literal in body if isinstance(literal, Atom)]
        uses = Counter(iterate_variables(atom for atom in atoms if not atom.is_negated))
        self._join_variables = {variable for variable, use_count in uses.items() if use_count > 1}
        nodes = [*inputs, *outputs, *(node for atom in atoms for node in atom.arguments)]
        constants = list(dict.fromkeys(node for node in nodes if isinstance(node, Constant)))
        self._constants = tuple(constant.value for constant in constants)
        self._layout: list[Expression] = list(constants)
        """What each column of the rows between two stages holds."""
        self._stages: list[_Stage] = []
        self._extend_layout(inputs)
        while self._pending:
            self._add_literal(min(self._pending, key=self._estimate_cost))
        self._get_outputs = build_getter(self._layout, outputs)

    def run_plan(self, context: Context, inputs: Iterable[Row]) -> Iterator[Row]:
        rows = map(self._constants.__add__, inputs) if self._constants else inputs
        for stage in self._stages:
            rows = stage(context, rows)
        return map(self._get_outputs, rows)

    def _extend_layout(self, nodes: Sequence[Expression]) -> None:
        """Append `nodes`, and filter on those that are constants, repeated or joined."""
        for node in nodes:
            if node in self._layout:
                self._add_equality_filter(self._layout.index(node), len(self._layout))
            self._layout.append(node)
        if joined := [node for node in nodes if node in self._join_variables]:
            get_joined = build_getter(self._layout, joined)
            self._add_filter(lambda row: None not in get_joined(row))

    def _add_equality_filter(self, left_index: int, right_index: int) -> None:
        self._add_filter(lambda row: row[left_index] == row[right_index])

    def _add_filter(self, is_selected: Callable[[Row], object]) -> None:
        self._stages.append(lambda _, rows: filter(is_selected, rows))

    def _select_lookup(self, atom: Atom) -> tuple[Lookup, list[Expression], list[Expression]]:
        """Return the lookup of `atom` at this point of the plan, its bound arguments and its outputs."""
        uses = Counter(iterate_variables([*self._outputs, *self._pending]))
        arguments = {index: node for index, node in enumerate(atom.arguments) if node}
        bound = {index: node for index, node in arguments.items() if node in self._layout}
        outputs = {
            index: node
            for index, node in arguments.items()
            if index not in bound and isinstance(node, Variable) and uses[node] > 1
        }
        lookup = self._get_lookup(atom.predicate, tuple(bound), tuple(outputs))
        return lookup, list(bound.values()), list(outputs.values())

    def _estimate_cost(self, literal: Literal) -> tuple[bool, float]:
        """Return whether `literal` has to wait for a variable, and its cost. A filter also reduces rows."""
        is_ready = is_bound(literal, self._layout) or match_assignment(literal, self._layout) is not None
        if isinstance(literal, Comparison) or (literal.is_negated and not is_ready):
            return not is_ready, 0
        lookup, _, outputs = self._select_lookup(literal)
        return False, lookup.cost if outputs else lookup.cost / 2

    def _add_literal(self, literal: Literal) -> None:
        if isinstance(literal, Atom):
            self._add_atom(literal)
        elif assignment := match_assignment(literal, self._layout):
            evaluate = compile_expression(assignment[1], self._layout)
            self._stages.append(
                lambda _, rows: ((*row, value) for row in rows if (value := evaluate(row)) is not None)
            )
            self._extend_layout([assignment[0]])
        else:
            self._add_filter(compile_expression(literal, self._layout))
        self._pending.remove(literal)

    def _add_atom(self, atom: Atom) -> None:
        lookup, bound, outputs = self._select_lookup(atom)
        find_rows, get_values = lookup.find_rows, build_getter(self._layout, bound)
        self.cost += self.row_count * lookup.cost
        self.reads |= lookup.reads
        if outputs:
            self.row_count *= lookup.row_count
            self._stages.append(
                lambda context, rows: (
                    row + more for row in rows for more in find_rows(context, get_values(row))
                )
            )
            self._extend_layout(outputs)
            return
        is_negated = atom.is_negated
        is_strict = is_negated and atom.predicate not in self._null_matching_predicates
        get_strict_values = build_getter(self._layout, iterate_variables(bound) if is_strict else ())

        def filter_rows(context: Context, rows: Iterable[Row]) -> Iterator[Row]:
            for row in rows:
                if (
                    None in get_strict_values(row)
                    or has_rows(find_rows(context, get_values(row))) != is_negated
                ):
                    yield row

        self._stages.append(filter_rows)
