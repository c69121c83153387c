"""Relates an expression of a SQLite statement to the types and the stored columns that it meets."""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import NamedTuple

from dejima.sql.catalog import Catalog, Column, Table
from dejima.sql.names import NameResolver, Reference
from dejima.sql.tokens import fold_name
from dejima.sql.tree import exp, get_target
from dejima.sql.types import infer_type_name

DATA_TYPE_NAMES = {
    "bigint": ("BIGINT", "INT", "SMALLINT", "TINYINT"),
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
FUNCTION_TYPES = {"julianday": "float", "total": "float", "unixepoch": "decimal", "printf": "text"}
"""Of SQLite's functions that sqlglot lacks. With `subsec`, `unixepoch` has a fraction."""

Columns = tuple[tuple[str, str | None], ...]
"""The name and the declared type of each."""
ParameterTypes = tuple[tuple[str, str], ...]
"""The name and the type of each parameter whose type can widen that of an expression."""


class StoredColumn(NamedTuple):
    table: str
    name: str


DATETIME_RESULT = StoredColumn("", "")
"""Stands for the values of `datetime()` and CURRENT_TIMESTAMP."""

_Counterpart = exp.Expr | StoredColumn | str
"""A string is the name of a type."""


class TypeResolver:
    def __init__(self, tables: Iterable[tuple[str, Columns]], parameter_types: ParameterTypes = ()) -> None:
        self._parameter_types = dict(parameter_types)
        catalog = Catalog("sqlite", {})
        for table, columns in tables:
            definitions = (Column(fold_name(name), declared_type or "") for name, declared_type in columns)
            catalog.tables[table] = Table(table, tuple(definitions), ())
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

    def _infer_type(self, node: exp.Expr) -> str | None:
        if isinstance(node, exp.Anonymous) and node.name.lower() in FUNCTION_TYPES:
            return FUNCTION_TYPES[node.name.lower()]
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
        if not self._has_unknown_type(node):  # sqlglot makes a quotient with an untyped parameter a float.
            for division in reversed(list(copy.find_all(exp.Div))):
                division.replace(exp.Mul(this=division.this, expression=division.expression))
        return COLUMN_TYPES.get(infer_type_name(copy, "sqlite"))

    def get_expected_type(self, node: exp.Expr) -> str | None:
        """Return the type that the context of `node` implies."""
        found = next(filter(None, map(self._get_counterpart_type, self._list_counterparts(node))), None)
        return found or ("timestamptz" if DATETIME_RESULT in self.find_columns(node) else None)

    def is_in_decimal_division(self, node: exp.Expr) -> bool:
        """Return whether `node` is a decimal that SQLite, given two integers, would divide as an integer."""
        while isinstance(node.parent, TYPE_PRESERVING_NODES):
            node = node.parent
            if isinstance(node, exp.Div):
                return self.get_type(node) == "decimal"
        return False

    def _has_unknown_type(self, node: exp.Expr) -> bool:
        return any(
            not isinstance(each, exp.Placeholder) and not self.get_type(each) for each in _find_operands(node)
        )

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
            if isinstance(parent, exp.Div) and self._has_unknown_type(parent):
                yield "decimal"  # It is bound as an integer or a float, as SQLite reads the same literal.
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
        while isinstance(row.parent, exp.Values | exp.SetOperation | exp.Subquery):
            row = row.parent
        if isinstance(owner := row.parent, exp.Insert):
            target = get_target(owner)
            names = [column.name for column in owner.this.expressions]
            for name in (names or self._names.list_columns(target) or [])[index : index + 1]:
                yield StoredColumn(str(self._names.resolve_table(target)), name or "")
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
            columns = (each for each in (table.columns if table else ()) if each.name == counterpart.name)
            return next((each.declared_type for each in columns), None) or None
        return counterpart if isinstance(counterpart, str) else self.get_type(counterpart)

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
        return (
            self._resolve_reference(self._names.resolve_column(node))
            if isinstance(node, exp.Column)
            else node
        )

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
        while isinstance(source, exp.CTE | exp.SetOperation | exp.Subquery):
            source = source.this
        if not isinstance(source, exp.Select) or not (outputs := self._names.list_outputs(source)):
            return None
        value = outputs[reference.column_index].value
        return self._resolve_reference(value) if isinstance(value, Reference) else self._resolve_value(value)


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
    while isinstance(
        node.parent, (*TYPE_PRESERVING_NODES, exp.Tuple, exp.If, exp.Case, exp.Select, exp.Subquery)
    ):
        node = node.parent
    parent = node.parent
    is_assignment = parent is not None and isinstance(parent.parent, exp.Update | exp.OnConflict)
    return parent if isinstance(parent, exp.Predicate) and not is_assignment else None


def _find_operands(node: exp.Expr) -> Iterator[exp.Expr]:
    """Yield the outermost nodes whose type depends on the rest of the statement."""
    is_typed_call = isinstance(node, exp.Anonymous) and node.name.lower() in FUNCTION_TYPES
    if is_typed_call or isinstance(node, exp.Column | exp.Subquery | exp.Placeholder):
        yield node
    else:
        for child in node.iter_expressions():
            yield from _find_operands(child)
