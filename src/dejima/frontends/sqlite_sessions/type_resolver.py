"""Relates an expression of a SQLite statement to the types and the stored columns that it meets."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from itertools import chain
from typing import NamedTuple

from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.frontends.sqlite_sessions.conditions import CONDITION_NODES
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column, Table
from dejima.sql.errors import StatementError
from dejima.sql.names import NameResolver, Reference
from dejima.sql.parsing import parse_sql
from dejima.sql.tokens import fold_name
from dejima.sql.tree import exp, get_target
from dejima.sql.types import infer_type_name, translate_calls

DATA_TYPE_NAMES = {
    "bigint": ("BIGINT",),
    "integer": ("INT", "SMALLINT", "TINYINT"),
    "float": ("DOUBLE", "FLOAT"),
    "decimal": ("DECIMAL",),
    "text": ("TEXT", "VARCHAR", "CHAR"),
    "boolean": ("BOOLEAN",),
    "bytes": ("VARBINARY", "BINARY", "BLOB"),
    "date": ("DATE",),
    "time": ("TIME",),
    "timestamp": ("TIMESTAMP", "DATETIME"),
    "timestamptz": ("TIMESTAMPTZ",),
    "uuid": ("UUID",),
    "json": ("JSON", "JSONB"),
}
COLUMN_TYPES = {name: column_type for column_type, names in DATA_TYPE_NAMES.items() for name in names}
TYPE_PRESERVING_NODES = (
    *(exp.Paren, exp.Alias, exp.Neg, exp.Abs, exp.Add, exp.Sub, exp.Mul, exp.Div, exp.Mod),
    *(exp.Coalesce, exp.Nullif, exp.Max, exp.Min, exp.Greatest, exp.Least),
)
"""Nodes whose operands have the type of their result."""
_ARITHMETIC_NODES = (exp.Neg, exp.Add, exp.Sub, exp.Mul, exp.Mod)
_AGGREGATE_NODES = (exp.Count, exp.Sum, exp.Filter, exp.Window)
FUNCTION_TYPES = {"julianday": "float", "total": "float", "unixepoch": "decimal", "printf": "text"}
"""Of SQLite's functions that sqlglot lacks. With `subsec`, `unixepoch` has a fraction."""

Columns = tuple[tuple[str, str | None], ...]
"""The name and the declared type of each."""
ParameterTypes = tuple[tuple[str, str], ...]
"""The name and the type of each parameter whose type can widen that of an expression."""


class Relation(NamedTuple):
    name: str
    columns: Columns
    view_sql: str
    """The query of a view that has computed columns, or else empty."""
    generated_names: frozenset[str]


class StoredColumn(NamedTuple):
    table: str
    name: str


DATETIME_RESULT = StoredColumn("", "")
"""Stands for the values of `datetime()` and CURRENT_TIMESTAMP."""

_Output = exp.Expr | Reference | StoredColumn
_Counterpart = exp.Expr | StoredColumn | str
"""A string is the name of a type."""


class TypeResolver:
    def __init__(
        self,
        tables: Sequence[Relation],
        parameter_types: ParameterTypes = (),
        *,
        widens_sums: bool = False,
        function_types: Mapping[str, str] = FUNCTION_TYPES,
    ) -> None:
        """With `widens_sums`, a sum of bigints is a decimal, as in PostgreSQL."""
        self._relations, self._widens_sums = tables, widens_sums
        self._function_types = function_types
        self._views: dict[str, exp.Expr] = {}
        self._parameter_types = dict(parameter_types)
        self._implicit_columns: dict[str, list[str]] = {}
        catalog = Catalog(SQLITE_DIALECT, {})
        for table, columns, view_sql, generated_names in tables:
            if view_sql:
                with suppress(StatementError):
                    self._views[table] = parse_sql(view_sql, SQLITE_SYNTAX)
                    translate_calls(self._views[table], SQLITE_SYNTAX)
            definitions = (Column(fold_name(name), declared_type or "") for name, declared_type in columns)
            catalog.tables[table] = Table(table, tuple(definitions), ())
            self._implicit_columns[table] = [
                column.name for column in catalog.tables[table].columns if column.name not in generated_names
            ]
        self._tables = catalog.tables
        """A column's declared type is a key of `RESULT_TYPES`."""
        self._names = NameResolver(catalog)
        self._types: dict[int, str | None] = {}
        self._sources: dict[int, StoredColumn | None] = {}
        """Both by node `id`, because all parameters of a long CASE ask for the same node."""

    def get_type(self, node: exp.Expr) -> str | None:
        """Return the type of the value of `node`."""
        if id(node) not in self._types:
            value = self._resolve_value(node)
            if isinstance(value, exp.Expr):
                self._types[id(node)] = self._infer_type(value)
            else:
                self._types[id(node)] = value and self._get_counterpart_type(value)
        return self._types[id(node)]

    @cached_property
    def _division_resolver(self) -> "TypeResolver":
        """A sum is widened only where that selects the type of a parameter's division."""
        if self._widens_sums:
            return self
        return TypeResolver(
            self._relations,
            tuple(self._parameter_types.items()),
            widens_sums=True,
            function_types=self._function_types,
        )

    def _infer_type(self, node: exp.Expr) -> str | None:
        if not self._widens_sums and any(each.find(exp.Placeholder) for each in node.find_all(exp.Div)):
            return self._division_resolver.get_type(node)
        if isinstance(node, exp.Sum):
            is_distinct = isinstance(node.this, exp.Distinct)
            term_type = self.get_type(node.this.expressions[0] if is_distinct else node.this)
            if term_type == "bigint" and self._widens_sums:
                return "decimal"
            return "bigint" if term_type in ("boolean", "smallint", "int", "integer") else term_type
        if isinstance(node, exp.Window | exp.Filter):
            return self.get_type(node.this)
        if isinstance(node, exp.Count):
            return "bigint"
        if isinstance(node, exp.Replace):
            return "text"
        if self._widens_sums and _counts_whole_seconds(node):
            return "bigint"
        if isinstance(node, exp.Anonymous) and node.name.lower() in FUNCTION_TYPES:
            return self._function_types[node.name.lower()]
        copy = exp.paren(node)
        for original, operand in list(zip(_find_operands(node), _find_operands(copy), strict=True)):
            operand_type = (
                self._parameter_types.get(original.name)
                if isinstance(original, exp.Placeholder)
                else self.get_type(original)
            )
            operand.replace(
                exp.cast(exp.null(), DATA_TYPE_NAMES.get(operand_type, [operand_type.upper()])[0])
                if operand_type
                else exp.null()
            )
        for division in reversed(list(copy.find_all(exp.Div))):  # With NULL, sqlglot would make it a float.
            division.replace(exp.Mul(this=division.this, expression=division.expression))
        type_name = infer_type_name(copy, SQLITE_SYNTAX)
        if type_name == "BOOLEAN" and copy.find(*_ARITHMETIC_NODES):
            while term := copy.find(*_ARITHMETIC_NODES):  # sqlglot gives a sum of booleans their type.
                term.replace(exp.cast(exp.null(), "BIGINT"))
            type_name = infer_type_name(copy, SQLITE_SYNTAX)
        return COLUMN_TYPES.get(type_name)

    def get_expected_type(self, node: exp.Expr) -> str | None:
        """Return the type that the context of `node` implies."""
        found = next(filter(None, map(self._get_counterpart_type, self._list_counterparts(node))), None)
        return found or ("timestamptz" if DATETIME_RESULT in self.find_columns(node) else None)

    def is_in_decimal_division(self, node: exp.Expr) -> bool:
        """Return whether `node` is a decimal that SQLite, given two integers, would divide as an integer."""
        division = _find_division(node)
        return division is not None and self.is_decimal_division(division)

    def is_decimal_division(self, division: exp.Div) -> bool:
        """A decimal operand also decides if the other one has no numeric type, as that of `->>`."""
        if self.get_type(division) in (None, "json", "text"):
            return "decimal" in map(self._division_resolver.get_type, division.iter_expressions())
        return self.get_type(division) == "decimal"

    def is_in_untyped_division(self, node: exp.Expr) -> bool:
        """Return whether `node` is in a division for which an unknown type decides whether it truncates."""
        division = _find_division(node)
        operands = list(division.iter_expressions()) if division else []
        if any(self.get_type(each) in ("float", "decimal") for each in operands):
            return False
        return any(
            not isinstance(each, (*TYPE_PRESERVING_NODES, exp.Placeholder, exp.Null))
            and self.get_type(each) in (None, "json")
            for operand in operands
            for each in operand.walk(prune=lambda each: not isinstance(each, TYPE_PRESERVING_NODES))
        )

    def list_condition_indexes(self, statement: exp.Expr) -> list[int]:
        """Return the indexes of the result columns of `statement` whose values are those of conditions."""
        if isinstance(statement, exp.SetOperation):
            others = self.list_condition_indexes(statement.expression)
            return [index for index in self.list_condition_indexes(statement.this) if index in others]
        return [
            index for index, value in enumerate(self._list_results(statement)) if self._is_condition(value)
        ]

    def list_result_types(self, statement: exp.Expr) -> list[str | None]:
        """Return the type of each result column. The list is empty if the columns are unknown."""
        values = map(self._resolve_output, self._list_results(statement))
        return [None if value is None else self._get_counterpart_type(value) for value in values]

    def _list_results(self, statement: exp.Expr) -> list[_Output]:
        """Return the result columns of a SELECT or of RETURNING, with each `*` expanded."""
        if isinstance(statement, exp.Select):
            return [output.value for output in self._names.list_outputs(statement) or ()]
        values: list[_Output] = []
        for output in returning.expressions if (returning := statement.args.get("returning")) else ():
            if isinstance(output, exp.Star):
                if not (table := self._tables.get(str(self._names.resolve_table(get_target(statement))))):
                    return []
                values += [StoredColumn(table.name, column.name) for column in table.columns]
            else:
                values.append(output)
        return values

    def _is_condition(self, node: _Output) -> bool:
        match value := self._resolve_output(node):
            case StoredColumn():
                return self._get_counterpart_type(value) == "boolean"
            case exp.Paren() | exp.Escape() | exp.Nullif():
                return self._is_condition(value.this)
            case exp.Case() | exp.If() | exp.Coalesce():
                results = [
                    each
                    for each in value.iter_expressions()
                    if (each.arg_key != "this" or isinstance(value, exp.Coalesce))
                    and not isinstance(each, exp.Null)
                ]
                return bool(results) and all(map(self._is_condition, results))
        return isinstance(value, CONDITION_NODES)

    def list_implicit_columns(self, table: str) -> list[str]:
        """Return the columns that an INSERT into `table` without a column list assigns."""
        return self._implicit_columns.get(table, [])

    def find_columns(self, node: exp.Expr) -> Iterator[StoredColumn]:
        """Yield the columns in which `node` is stored, or with whose values it is compared."""
        return filter(None, map(self._find_source, self._list_counterparts(node)))

    def is_compared_untyped(self, node: exp.Expr) -> bool:
        """Return whether `node` is compared with a computed value, to whose type SQLite does not convert."""
        return find_predicate(node) is not None and any(
            isinstance(each, exp.Expr)
            and not isinstance(each, exp.Placeholder | exp.Null)
            and not isinstance(self._resolve_value(each), StoredColumn)
            for each in self._list_counterparts(node)
        )

    def _list_counterparts(self, node: exp.Expr) -> Iterator[_Counterpart]:
        """Yield what the value of `node` must agree with, nearest first."""
        parent = node.parent
        case = parent.parent if isinstance(parent, exp.If) and isinstance(parent.parent, exp.Case) else None
        if isinstance(parent, exp.If) and node.arg_key == "this":
            yield case.this if case and case.this else "boolean"
        elif isinstance(parent, exp.Case) and node.arg_key == "this":
            yield from (branch.this for branch in parent.args["ifs"])
        elif isinstance(parent, (*TYPE_PRESERVING_NODES, exp.If, exp.Case)):
            if isinstance(parent, exp.Div) and self.is_in_untyped_division(node):
                yield "decimal"
            if not isinstance(parent, exp.Paren | exp.Alias):
                yield case or parent
            yield from self._list_counterparts(case or parent)
        elif isinstance(parent, exp.Cast):
            yield self.get_type(parent) or "text"
        elif isinstance(parent, exp.Limit | exp.Offset) or node.arg_key in ("start", "length", "decimals"):
            yield "bigint"
        elif isinstance(parent, exp.Like | exp.ILike | exp.Glob | exp.DPipe | exp.Concat | exp.ConcatWs):
            yield "text"
        elif isinstance(parent, exp.Connector | exp.Not | exp.Where | exp.Having) or node.arg_key == "on":
            yield "boolean"
        elif isinstance(parent, exp.Predicate):
            yield from _list_other_operands(parent, node)
        elif isinstance(parent, exp.Tuple | exp.Select) and node.index is not None:
            yield from self._list_element_counterparts(parent, node.index)

    def _list_element_counterparts(self, row: exp.Expr, index: int) -> Iterator[_Counterpart]:
        """Handle element `index` of a row that is inserted, or compared with another row."""
        own_row = row
        while isinstance(row.parent, exp.Values | exp.SetOperation | exp.Subquery) or _is_copied(row):
            row = (row.parent_select if _is_copied(row) else row.parent) or row
        if isinstance(owner := row.parent, exp.Insert):
            target = get_target(owner)
            names = [column.name for column in owner.this.expressions]
            table = str(self._names.resolve_table(target))
            for name in (names or self.list_implicit_columns(table))[index : index + 1]:
                yield StoredColumn(table, name)
            return
        others = _list_other_operands(owner, row) if isinstance(owner, exp.Predicate) else []
        for other in (each for operand in (*others, row) for each in _list_rows(operand)):
            if other is not own_row:
                yield from (other.expressions if isinstance(other, exp.Tuple | exp.Select) else [other])[
                    index : index + 1
                ]

    def _get_counterpart_type(self, counterpart: _Counterpart) -> str | None:
        if isinstance(counterpart, StoredColumn):
            table = self._tables.get(counterpart.table)
            for index, column in enumerate(table.columns if table else ()):
                if column.name == counterpart.name:
                    return column.declared_type or self._get_computed_type(counterpart.table, index)
            return None
        return counterpart if isinstance(counterpart, str) else self.get_type(counterpart)

    def _get_computed_type(self, view: str, column_index: int) -> str | None:
        """Return the type of a view's column, if it is a condition or a number."""
        if (output := self._find_output(self._views.get(view), column_index)) is None:
            return None
        if self._is_condition(output):
            return "boolean"
        value = self._resolve_output(output)
        found = None if value is None else self._get_counterpart_type(value)
        return found if found in ("integer", "bigint", "float", "decimal") else None

    def _find_source(self, counterpart: _Counterpart) -> StoredColumn | None:
        if not isinstance(counterpart, exp.Expr):
            return counterpart if isinstance(counterpart, StoredColumn) else None
        if id(counterpart) not in self._sources:
            value, source = self._resolve_value(counterpart), None
            is_call = isinstance(value, exp.Anonymous) and value.name.lower() == "datetime"
            if is_call or isinstance(value, exp.Datetime | exp.CurrentTimestamp):
                source = DATETIME_RESULT
            elif isinstance(value, (*TYPE_PRESERVING_NODES, exp.If, exp.Case)):
                is_conditional = isinstance(value, exp.If | exp.Case)
                results = (
                    each for each in value.iter_expressions() if not is_conditional or each.arg_key != "this"
                )
                source = next(filter(None, map(self._find_source, results)), None)
            self._sources[id(counterpart)] = value if isinstance(value, StoredColumn) else source
        return self._sources[id(counterpart)]

    def _resolve_value(self, node: exp.Expr) -> _Counterpart | None:
        """Follow a column or a scalar subquery to a stored column, or to the expression that computes it."""
        node = node.unalias()
        if isinstance(node, exp.Subquery):
            return self._resolve_value(node.selects[0]) if node.selects else None
        if not isinstance(node, exp.Column):
            return node
        reference = self._names.resolve_column(node)
        if reference is None and (update := _find_assigning_update(node)):
            # The target of SET is not ambiguous, even if a table of FROM has a column of that name.
            return StoredColumn(str(self._names.resolve_table(get_target(update))), node.name)
        return self._resolve_reference(reference)

    def _resolve_reference(self, reference: Reference | None) -> _Counterpart | None:
        if reference is None or (source := reference.source) is None:
            return None
        if reference.column_index is None:
            return "bigint"
        if isinstance(source, exp.OnConflict) and source.parent:
            source = get_target(source.parent)
        if isinstance(source, exp.Table):
            if isinstance(definition := self._names.resolve_table(source), str):
                return StoredColumn(definition, reference.name or "")
            source = definition
        output = self._find_output(source, reference.column_index)
        return None if output is None else self._resolve_output(output)

    def _find_output(self, query: exp.Expr | None, index: int) -> exp.Expr | Reference | None:
        while isinstance(query, exp.CTE | exp.SetOperation | exp.Subquery):
            query = query.this
        outputs = (self._names.list_outputs(query) if isinstance(query, exp.Select) else None) or []
        return outputs[index].value if index < len(outputs) else None

    def _resolve_output(self, value: _Output) -> _Counterpart | None:
        if isinstance(value, StoredColumn):
            return value
        return self._resolve_reference(value) if isinstance(value, Reference) else self._resolve_value(value)


def _is_copied(source: exp.Expr) -> bool:
    """Return whether `source` is the table of an inserted `SELECT * FROM` without other clauses."""
    select = source.parent.parent if isinstance(source.parent, exp.From) else None
    return (
        isinstance(select, exp.Select)
        and isinstance(select.parent, exp.Insert)
        and [type(each) for each in select.iter_expressions()] == [exp.Star, exp.From]
    )


def _counts_whole_seconds(node: exp.Expr) -> bool:
    """Return whether `node` calls `unixepoch` without the modifier `subsec`."""
    return (
        isinstance(node, exp.Anonymous)
        and node.name.lower() == "unixepoch"
        and all(isinstance(each, exp.Literal) for each in node.expressions[1:])
        and not any(each.is_string and "subsec" in each.name.lower() for each in node.expressions)
    )


def _find_assigning_update(column: exp.Expr) -> exp.Update | None:
    """Return the UPDATE whose SET clause has `column` as a target, alone or in a column list."""
    target = column.parent if isinstance(column.parent, exp.Tuple | exp.Paren) else column
    assignment = target.parent
    if isinstance(assignment, exp.EQ) and assignment.this is target:
        return assignment.parent if isinstance(assignment.parent, exp.Update) else None
    return None


def _find_division(node: exp.Expr) -> exp.Div | None:
    while isinstance(node.parent, TYPE_PRESERVING_NODES):
        node = node.parent
        if isinstance(node, exp.Div):
            return node
    return None


def _list_other_operands(predicate: exp.Expr, operand: exp.Expr) -> list[exp.Expr]:
    if operand is not predicate.this:
        return [predicate.this]
    return [each for each in predicate.iter_expressions() if each is not operand]


def _list_rows(node: exp.Expr) -> Iterator[exp.Expr]:
    """Yield each SELECT of `node`, or its first row."""
    if isinstance(node, exp.SetOperation):
        yield from chain(_list_rows(node.this), _list_rows(node.expression))
    elif isinstance(node, exp.Subquery | exp.Values):
        yield from _list_rows(node.this or node.expressions[0])
    else:
        yield node


def find_predicate(node: exp.Expr) -> exp.Expr | None:
    """Return the comparison that receives the value of `node`. An assignment is none."""
    containers = (exp.Tuple, exp.Values, exp.If, exp.Case, exp.Select, exp.Subquery)
    while isinstance(node.parent, (*TYPE_PRESERVING_NODES, *containers)):
        is_first, node = node.arg_key == "this", node.parent
        case = node.parent if isinstance(node, exp.If) and node.arg_key == "ifs" else node
        if is_first and isinstance(case, exp.Case) and case.this:
            return case
        if isinstance(node, exp.Nullif) and not is_first:
            return node
    parent = node.parent
    is_assignment = parent is not None and isinstance(parent.parent, exp.Update | exp.OnConflict)
    return parent if isinstance(parent, exp.Predicate) and not is_assignment else None


def _find_operands(node: exp.Expr) -> Iterator[exp.Expr]:
    """Yield the outermost nodes whose type depends on the rest of the statement."""
    is_typed_call = isinstance(node, exp.Anonymous) and node.name.lower() in FUNCTION_TYPES
    if is_typed_call or isinstance(node, (exp.Column, exp.Subquery, exp.Placeholder, *_AGGREGATE_NODES)):
        yield node
    else:
        for child in node.iter_expressions():
            yield from _find_operands(child)
