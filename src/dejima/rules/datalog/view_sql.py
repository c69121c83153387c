"""Renders get as one SELECT, which the view compiler then treats like a member's own."""

from collections.abc import Collection, Sequence
from itertools import combinations, count

from dejima.config.model import ColumnType
from dejima.rules.datalog.implication import detects_requested_change
from dejima.rules.datalog.inference import ValueType, infer_expression
from dejima.rules.datalog.program import (
    Atom,
    Comparison,
    Constant,
    Expression,
    Literal,
    Operation,
    Program,
    Rule,
    Variable,
    iterate_assignments,
    iterate_variables,
)
from dejima.rules.datalog.rewriting import Unfolder, find_singletons, simplify_rule
from dejima.rules.datalog.sources import SourceTable
from dejima.rules.putbacks.tables import format_where
from dejima.sql.dialect import Dialect
from dejima.sql.text import quote_name, quote_text


class _Scope:
    """The SQL and the type of each bound variable."""

    def __init__(self, dialect: Dialect, outer: "_Scope | None") -> None:
        self.values: dict[Expression, str] = dict(outer.values) if outer else {}
        self.types: dict[Expression, ValueType] = dict(outer.types) if outer else {}
        self.converting_columns: set[str] = outer.converting_columns if outer else set()
        self._dialect = dialect

    def render_expression(self, node: Expression) -> str:
        match node:
            case Constant(str(text)):
                return quote_text(text)
            case Constant(value):
                return "NULL" if value is None else repr(value).upper()
            case Operation(operator, left, right):
                left_sql, right_sql = self.render_expression(left), self.render_expression(right)
                result_type = infer_expression(node, self.types)
                if result_type is ColumnType.FLOAT:
                    left_sql = f"CAST({left_sql} AS double precision)"
                if result_type is ColumnType.INTEGER:  # A column may have 32 bits, or be a decimal.
                    left_sql = self._dialect.format_shared_value(left_sql, result_type)
                    right_sql = self._dialect.format_shared_value(right_sql, result_type)
                may_divide_by_zero = operator == "/" and not (isinstance(right, Constant) and right.value)
                if may_divide_by_zero and self._dialect.fails_on_division_by_zero:
                    right_sql = f"NULLIF({right_sql}, 0)"
                if operator == "/" and result_type is ColumnType.INTEGER:
                    operator = self._dialect.integer_division_operator
                return f"({left_sql} {operator.replace('^', '||')} {right_sql})"
        return self.values[node]

    def render_comparison(self, comparison: Comparison) -> str:
        left, right = map(self.render_expression, (comparison.left, comparison.right))
        if comparison.operator in ("=", "<>"):
            if "NULL" in (left, right):
                test = "IS NULL" if comparison.operator == "=" else "IS NOT NULL"
                return f"{right if left == 'NULL' else left} {test}"
        elif infer_expression(comparison.left, self.types) is ColumnType.TEXT:
            left, right = (
                f"CAST({sql} AS text)" if sql in self.converting_columns else sql for sql in (left, right)
            )
            left += self._dialect.bytewise_collation_clause
        return f"{left} {comparison.operator} {right}"


class ViewRenderer:
    def __init__(self, program: Program, sources: dict[str, SourceTable], dialect: Dialect) -> None:
        self._program = program
        self._sources = sources
        self._dialect = dialect
        self._unfolder = Unfolder(program)
        self._alias_numbers = count(1)

    def render_predicate(self, predicate: str, column_names: Sequence[str]) -> str:
        """Return a query for the distinct rows of a predicate that has rules."""
        rules = [
            simplify_rule(Rule(rule.head, tuple(body)))
            for rule in self._program.rules[predicate]
            for body in self._unfolder.unfold_body(rule.body)
        ]
        is_disjoint = all(_are_disjoint(left.head, right.head) for left, right in combinations(rules, 2))
        blocks = []
        for rule in rules:
            scope = _Scope(self._dialect, None)
            clauses = self._render_body(rule.body, scope)
            items = [
                f"{scope.render_expression(node)} AS {quote_name(name)}"
                for node, name in zip(filter(None, rule.head.arguments), column_names, strict=True)
            ]
            distinct = "DISTINCT " if is_disjoint and not self._has_distinct_rows(rule) else ""
            blocks.append(f"SELECT {distinct}{', '.join(items)}{clauses}")
        empty = f"SELECT {', '.join(f'NULL AS {quote_name(name)}' for name in column_names)} WHERE FALSE"
        return ("\nUNION ALL\n" if is_disjoint else "\nUNION\n").join(blocks) or empty

    def render_constraint(self, constraint: Rule) -> list[str]:
        """Return queries of which one has a row if the stored rows violate `constraint`."""
        return [self._render_violation(body) for body in self._unfolder.unfold_body(constraint.body)]

    def _render_violation(self, body: Sequence[Literal]) -> str:
        matches_null = detects_requested_change(body, self._program)
        return f"SELECT 1{self._render_body(body, _Scope(self._dialect, None), matches_null)} LIMIT 1"

    def _has_distinct_rows(self, rule: Rule) -> bool:
        """Return whether the head determines a unique key of every joined table."""
        known = set(rule.head.arguments)
        pending = [atom for atom in rule.atoms if not atom.is_negated and atom.predicate in self._sources]
        for atom in pending * len(pending):
            columns = [
                i for i, node in enumerate(atom.arguments) if node in known or isinstance(node, Constant)
            ]
            if atom in pending and self._sources[atom.predicate].find_unique_key(columns):
                pending.remove(atom)
                known.update(filter(None, atom.arguments))
        return not pending and not any(atom.predicate in self._program.aggregations for atom in rule.atoms)

    def _render_body(
        self,
        body: Sequence[Literal],
        scope: _Scope,
        matches_null: bool = False,
        nullable: Collection[Variable] = (),
    ) -> str:
        """Return the FROM and WHERE clauses of an unfolded `body`, and bind its variables in `scope`.

        NULL matches NULL in the bound variables `nullable`, and with `matches_null` in a negated view atom.
        """
        conditions = []
        tables, comparisons = [], [literal for literal in body if isinstance(literal, Comparison)]
        atoms = [literal for literal in body if isinstance(literal, Atom)]
        for atom in (atom for atom in atoms if not atom.is_negated):
            table, columns = self._open_relation(atom.predicate, scope)
            tables.append(table)
            for index, node in enumerate(atom.arguments):
                is_new = isinstance(node, Variable) and node not in scope.values
                column = node if node and is_new else Variable(columns[index])
                scope.values[column] = columns[index]
                scope.types[column] = self._program.types[atom.predicate][index]
                if node and not is_new and node in nullable:
                    left, right = columns[index], scope.values[node]
                    conditions.append(f"({left} = {right} OR {left} IS NULL AND {right} IS NULL)")
                elif node and not is_new:
                    comparisons.append(Comparison("=", column, node))
        for variable, value in iterate_assignments(body, scope.values):
            scope.values[variable] = scope.render_expression(value)
            scope.types[variable] = infer_expression(value, scope.types)
        conditions += map(scope.render_comparison, comparisons)
        for atom in (atom for atom in atoms if atom.is_negated):
            for inner in self._unfolder.unfold_body(
                [Atom(atom.predicate, atom.arguments, False, atom.position)]
            ):
                conditions.append(
                    f"NOT EXISTS (SELECT 1{self._render_body(inner, _Scope(self._dialect, scope))})"
                )
                if matches_null and atom.predicate in self._program.find_dependents(
                    [self._program.view.name]
                ):
                    conditions += self._render_null_test(atom, inner, scope)
        return (f" FROM {', '.join(tables)}" if tables else "") + format_where(conditions)

    def _render_null_test(self, atom: Atom, definition: Sequence[Literal], scope: _Scope) -> list[str]:
        """Only rows with NULL evaluate this second negation of `atom`, because it permits no hash join."""
        singletons = find_singletons(
            [each for each in definition if isinstance(each, Atom) and not each.is_negated]
        )
        nullable = [each for each in iterate_variables([atom]) if each in singletons]
        has_values = " AND ".join(f"{scope.values[each]} IS NOT NULL" for each in nullable)
        clauses = self._render_body(definition, _Scope(self._dialect, scope), nullable=nullable)
        return [f"({has_values} OR NOT EXISTS (SELECT 1{clauses}))"] if nullable else []

    def _open_relation(self, predicate: str, scope: _Scope) -> tuple[str, list[str]]:
        """Return a FROM item for a source or an aggregation, and the SQL of its columns."""
        alias = f"r{next(self._alias_numbers)}"
        if source := self._sources.get(predicate):
            columns = [source.format_column(index, f"{alias}.") for index in source.all_columns]
            scope.converting_columns.update(
                sql for index, sql in enumerate(columns) if source.converts_text(index)
            )
            return f"{source.table.sql_name} AS {alias}", columns
        columns = [f"{alias}.a{index}" for index in range(len(self._program.types[predicate]))]
        return f"({self._render_aggregation(predicate)}) AS {alias}", columns

    def _render_aggregation(self, predicate: str) -> str:
        aggregation = self._program.aggregations[predicate]
        types = self._program.types[aggregation.predicate]
        names = [f"c{index}" for index in range(len(types))]
        items = names[: aggregation.group_width]
        grouping = f"GROUP BY {', '.join(items)}" if items else "HAVING count(*) > 0"
        for function, index in aggregation.functions:
            operand = f"CAST(c{index} AS double precision)" if function == "AVG" else f"c{index}"
            collation = self._dialect.bytewise_collation_clause if types[index] is ColumnType.TEXT else ""
            items.append(f"{function}({operand}{collation})")
        outputs = ", ".join(f"{item} AS a{index}" for index, item in enumerate(items))
        return (
            f"SELECT {outputs} FROM ({self.render_predicate(aggregation.predicate, names)}) AS g {grouping}"
        )


def _are_disjoint(left: Atom, right: Atom) -> bool:
    pairs = zip(left.arguments, right.arguments, strict=True)
    return any(
        isinstance(one, Constant) and isinstance(other, Constant) and one != other for one, other in pairs
    )
