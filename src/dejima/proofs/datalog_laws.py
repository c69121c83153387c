"""States GetPut and PutGet for a Datalog file, over sets of rows that have the declared types and no NULL."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import product

from msgspec import structs

from dejima.backends.sqlite.affinity import get_affinity
from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.config.model import ColumnType
from dejima.proofs.formulas import Formula
from dejima.proofs.obligations import GET_PUT, DatalogObligation
from dejima.proofs.selection import load_semantics_class
from dejima.proofs.symbolic.constraints import iterate_constraints
from dejima.proofs.symbolic.effects import find_affected_tables
from dejima.proofs.symbolic.logic import (
    FALSE,
    ONE,
    TRUE,
    ZERO,
    NotModelledError,
    Term,
    conjoin,
    negate,
    select_term,
)
from dejima.proofs.symbolic.queries import create_scope
from dejima.proofs.symbolic.relations import Branch, Multiplicity, Relation, Values, declare_relation
from dejima.proofs.symbolic.scopes import State
from dejima.proofs.symbolic.semantics import Semantics
from dejima.proofs.symbolic.sqlite import SqliteSemantics
from dejima.proofs.symbolic.values import SHARED_TYPE_KINDS, Value, are_identical, declare_value, list_terms
from dejima.rules.datalog import program as syntax
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table

_Bindings = dict[syntax.Expression, Value]


def _declare_typed_value(name: str, arguments: Sequence[Term], value_type: ColumnType) -> Value:
    is_float = TRUE if value_type is ColumnType.FLOAT else FALSE
    value = declare_value(name, arguments, SHARED_TYPE_KINDS[value_type], is_float)
    if value_type is ColumnType.BOOLEAN:
        return replace(value, payload=select_term(value.payload > 0, ONE, ZERO))
    return value


def _declare_set(declaration: syntax.Declaration, semantics: Semantics) -> Relation:
    def declare_row(identifier: Term) -> Values:
        return tuple(
            _declare_typed_value(semantics.create_name(name), [identifier], value_type)
            for name, value_type in declaration.columns.items()
        )

    relation = declare_relation(
        semantics.create_name(declaration.name), list(declaration.columns), declare_row
    )
    return replace(relation, multiplicity=Multiplicity.ONCE)


class _Evaluator:
    """Evaluates predicates on the sources of `state`. The view is `requested`, or else the result of get."""

    def __init__(self, program: syntax.Program, state: State, requested: Relation | None = None) -> None:
        self._program = program
        self._state = state
        self._semantics = state.semantics
        self._relations = {program.view.name: requested} if requested else {}

    def get_relation(self, predicate: str) -> Relation:
        if predicate in self._program.sources:
            return self._state.get_table(predicate)
        if predicate in self._program.aggregations:
            raise NotModelledError("an aggregate")
        if predicate not in self._relations:
            self._relations[predicate] = self.evaluate_rules(self._program.rules[predicate])
        return self._relations[predicate]

    def list_constraints(self) -> list[Term]:
        return [negate(self.evaluate_rules([rule]).has_row()) for rule in self._program.constraints]

    def apply_deltas(self, source: str) -> Relation:
        """Return (source - deletions) + insertions."""
        deletions = self.get_relation(f"-{source}")
        kept = self.get_relation(source).filter_rows(lambda row: negate(deletions.contains_row(row)))
        return replace(kept, branches=[*kept.branches, *self.get_relation(f"+{source}").branches])

    def evaluate_rules(self, rules: Sequence[syntax.Rule]) -> Relation:
        branches = []
        for rule in rules:
            atoms = [atom for atom in rule.atoms if not atom.is_negated]
            choices = [self.get_relation(atom.predicate).rename_variables().branches for atom in atoms]
            branches += [self._evaluate_rule(rule, atoms, rows) for rows in product(*choices)]
        return Relation((), branches, Multiplicity.ONCE)

    def _evaluate_rule(
        self, rule: syntax.Rule, atoms: Sequence[syntax.Atom], rows: Sequence[Branch]
    ) -> Branch:
        """Apply `rule` to one branch for each of its positive `atoms`."""
        bindings: _Bindings = {}
        joined, conditions = Branch(), []
        for atom, row in zip(atoms, rows, strict=True):
            joined = joined.join_branch(row)
            for argument, value in zip(atom.arguments, row.values, strict=True):
                if isinstance(argument, syntax.Variable):
                    bindings.setdefault(argument, value)
            conditions.append(self._match_row(atom, bindings, row.values))
        for variable, expression in syntax.iterate_assignments(rule.body, bindings):
            bindings[variable] = self._evaluate_expression(expression, bindings)
        for literal in rule.body:
            if isinstance(literal, syntax.Comparison):
                left, right = (
                    self._evaluate_expression(item, bindings) for item in (literal.left, literal.right)
                )
                conditions.append(self._semantics.compare_values(literal.operator, left, right).is_true)
            elif literal.is_negated:
                relation = self.get_relation(literal.predicate)
                conditions.append(negate(relation.has_row(partial(self._match_row, literal, bindings))))
        values = tuple(
            self._evaluate_expression(item, bindings) for item in filter(None, rule.head.arguments)
        )
        return replace(joined.add_condition(conjoin(*conditions)), values=values)

    def _match_row(self, atom: syntax.Atom, bindings: _Bindings, row: Values) -> Term:
        pairs = [(argument, value) for argument, value in zip(atom.arguments, row, strict=True) if argument]
        expected = [self._evaluate_expression(argument, bindings) for argument, _ in pairs]
        return are_identical(expected, [value for _, value in pairs])

    def _evaluate_expression(self, node: syntax.Expression, bindings: _Bindings) -> Value:
        match node:
            case syntax.Constant(None):
                raise NotModelledError("the constant null")
            case syntax.Constant(constant):
                return self._semantics.build_constant(constant)
            case syntax.Operation("/", _, divisor) if not (
                isinstance(divisor, syntax.Constant) and divisor.value
            ):
                raise NotModelledError("a divisor that can be zero")
            case syntax.Operation(symbol, left, right):
                operands = [self._evaluate_expression(operand, bindings) for operand in (left, right)]
                if symbol != "^" and all(operand.is_integer() is TRUE for operand in operands):
                    return self._semantics.apply_operator(symbol, *operands)
                self._semantics.approximations.append(f"the operator {symbol} on values other than integers")
                result_type = ColumnType.TEXT if symbol == "^" else ColumnType.FLOAT
                return _declare_typed_value(f"operator {symbol}", list_terms(operands), result_type)
        return bindings[node]


def _restrict_table(table: Table, sources: Mapping[str, syntax.Declaration], has_conditions: bool) -> Table:
    """Keep the declared columns of a source, and the constraints that involve no other column."""
    names, columns = sources[table.name].columns.keys(), {column.name: column for column in table.columns}
    foreign_keys = [
        key
        for key in table.foreign_keys
        if key.parent_table in sources
        if names >= set(key.columns) and sources[key.parent_table].columns.keys() >= set(key.parent_columns)
    ]
    return structs.replace(
        table,
        columns=tuple(columns[name] for name in names),
        indexes=tuple(
            index
            for index in table.indexes
            if names >= set(index.columns) and (has_conditions or not index.where_sql)
        ),
        foreign_keys=tuple(foreign_keys),
        checks=table.checks if has_conditions else (),
    )


def _list_schema_constraints(state: State) -> list[Term]:
    """Unlike a rule, a constraint of the schema sees each value with the affinity of its column."""

    def add_affinities(table: Table, row: Values) -> Values:
        pairs = zip(row, table.columns, strict=True)
        return tuple(replace(value, type_name=get_affinity(column.declared_type)) for value, column in pairs)

    tables = {
        name: state.get_table(name).map_rows(partial(add_affinities, table))
        for name, table in state.catalog.tables.items()
    }
    return list(iterate_constraints(create_scope(state.replace_tables(tables), {})))


def _check_side_effects(program: syntax.Program, catalog: Catalog) -> None:
    for source in program.sources:
        if program.rules[f"+{source}"] or program.rules[f"-{source}"]:
            for name, cause in find_affected_tables(catalog, source).items():
                if name in program.sources:
                    raise NotModelledError(cause)


def _list_differences(left: Relation, right: Relation) -> list[Term]:
    """Return one term for each branch, because several small queries are easier than their disjunction."""
    return [
        replace(relation, branches=[branch]).has_row_outside(other)
        for relation, other in ((left, right), (right, left))
        for branch in relation.branches
    ]


def build_datalog_formula(obligation: DatalogObligation) -> Formula:
    """Rules compare values exactly on every database, as SQLite compares values without affinity."""
    program, catalog, semantics = obligation.program, obligation.catalog, SqliteSemantics()
    has_conditions = load_semantics_class(catalog.dialect) is type(semantics)  # Others would be misread.
    tables = {
        name: _restrict_table(catalog.tables[name], program.sources, has_conditions)
        for name in program.sources
    }
    sources = {name: _declare_set(source, semantics) for name, source in program.sources.items()}
    before = State(semantics, Catalog(SQLITE_DIALECT, tables), sources)
    current = _Evaluator(program, before)
    assumptions = [*_list_schema_constraints(before), *current.list_constraints()]

    def has_unique_key(view: Relation) -> Term:
        view = replace(view, names=obligation.view_columns)
        get_key = partial(view.get_values, names=obligation.shared_table.key)
        return negate(view.has_row_pair(lambda first, second: are_identical(get_key(first), get_key(second))))

    assumptions.append(has_unique_key(current.get_relation(program.view.name)))
    if obligation.rule == GET_PUT:
        changes = [
            term for name in sources for term in _list_differences(sources[name], current.apply_deltas(name))
        ]
        return Formula(assumptions, [], changes, before, Relation((), []), Relation((), []))

    _check_side_effects(program, catalog)
    requested = replace(_declare_set(program.view, semantics), names=obligation.view_columns)
    putback = _Evaluator(program, before, requested)
    after = before.replace_tables({name: putback.apply_deltas(name) for name in sources})
    result = _Evaluator(program, after)
    assumptions += [has_unique_key(requested), *putback.list_constraints()]
    violations = _list_differences(requested, result.get_relation(program.view.name))
    new_rows = requested.select_columns(list(obligation.shared_table.columns))
    acceptance_conditions = [*_list_schema_constraints(after), *result.list_constraints()]
    return Formula(assumptions, acceptance_conditions, violations, before, new_rows, None)
