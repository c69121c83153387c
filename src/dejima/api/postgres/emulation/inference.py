"""Infers the types of parameters and of computed result columns, which drivers need before execution."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache

from msgspec import Struct

from dejima.database.interface import Reader
from dejima.sql.catalog import Catalog, Column, Table
from dejima.sql.errors import StatementError
from dejima.sql.names import NameResolver, Reference, get_table_name
from dejima.sql.parsing import parse_sql
from dejima.sql.tokens import fold_name
from dejima.sql.tree import exp, get_target
from dejima.sql.types import infer_type_name, translate_calls
from dejima.transactions import RefusalError

CACHED_STATEMENT_COUNT = 512
MAX_CACHED_SQL_LENGTH = 8192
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


class Description(Struct, frozen=True):
    parameter_types: dict[str, str]
    """By name. Omits a parameter whose context implies no type."""
    columns: list[str]
    column_types: list[str]


_Columns = tuple[tuple[str, str | None], ...]
"""The name and the declared type of each."""


def describe_statement(reader: Reader, sql: str) -> Description:
    """The inference is cached by all that it uses of the schema, so no change of that outdates it."""
    is_cached = len(sql) <= MAX_CACHED_SQL_LENGTH
    columns, tables = _read_columns(reader, sql), []
    for name, query in (_list_table_queries if is_cached else _list_table_queries.__wrapped__)(sql):
        with suppress(RefusalError):  # A common table expression or a table-valued function.
            tables.append((name, _read_columns(reader, query)))
    return (_infer_types if is_cached else _infer_types.__wrapped__)(sql, columns, tuple(tables))


def _read_columns(reader: Reader, sql: str) -> _Columns:
    result = reader.describe_statement(sql)
    return tuple(zip(result.columns, result.column_types, strict=True))


@lru_cache(CACHED_STATEMENT_COUNT)
def _list_table_queries(sql: str) -> list[tuple[str, str]]:
    """Return the name of each table that `sql` uses, with a query for its columns."""
    with suppress(StatementError, RecursionError):
        catalog = Catalog("sqlite", {})
        return [
            (
                get_table_name(table, catalog),
                f"SELECT * FROM {'.'.join(part.sql('sqlite') for part in table.parts)}",
            )
            for table in parse_sql(sql, "sqlite").find_all(exp.Table)
        ]
    return []


@lru_cache(CACHED_STATEMENT_COUNT)
def _infer_types(sql: str, columns: _Columns, tables: tuple[tuple[str, _Columns], ...]) -> Description:
    column_types = [declared_type for _, declared_type in columns]
    parameter_types: dict[str, str] = {}
    with suppress(StatementError, RecursionError):  # A driver can exchange any value as text.
        statement = parse_sql(sql, "sqlite")
        translate_calls(statement, "sqlite")
        resolver = TypeResolver(tables)
        for placeholder in statement.find_all(exp.Placeholder):
            if parameter_type := resolver.get_expected_type(placeholder):
                parameter_types.setdefault(placeholder.name, parameter_type)
        outputs = _get_outputs(statement)
        if len(outputs) == len(column_types):
            column_types = [
                declared_type or resolver.get_type(output)
                for declared_type, output in zip(column_types, outputs, strict=True)
            ]
    # INTEGER is also SQLite's own name for 64 bits, and no value is known yet.
    type_names = ["bigint" if name == "integer" else name or "text" for name in column_types]
    return Description(parameter_types, [name for name, _ in columns], type_names)


def _get_outputs(statement: exp.Expr) -> list[exp.Expr]:
    if isinstance(statement, exp.Query):
        return statement.selects
    returning = statement.args.get("returning")
    return returning.expressions if returning else []


class TypeResolver:
    def __init__(self, tables: Iterable[tuple[str, _Columns]]) -> None:
        catalog = Catalog("sqlite", {})
        for table, columns in tables:
            definitions = (Column(fold_name(name), declared_type or "") for name, declared_type in columns)
            catalog.tables[table] = Table(table, tuple(definitions), ())
        self._tables = catalog.tables
        """A column's declared type is a key of `RESULT_TYPES`."""
        self._names = NameResolver(catalog)

    def get_type(self, node: exp.Expr) -> str | None:
        """Return the type of the value of `node`."""
        node = node.unalias()
        if isinstance(node, exp.Column):
            return self._get_referenced_type(self._names.resolve_column(node))
        if isinstance(node, exp.Subquery):
            return self.get_type(node.selects[0]) if node.selects else None
        copy = exp.paren(node)
        for original, operand in list(zip(_find_operands(node), _find_operands(copy), strict=True)):
            operand_type = None if isinstance(original, exp.Placeholder) else self.get_type(original)
            operand.replace(
                exp.cast(exp.null(), DATA_TYPE_NAMES.get(operand_type, [operand_type.upper()])[0])
                if operand_type
                else exp.null()
            )
        return COLUMN_TYPES.get(infer_type_name(copy, "sqlite"))

    def get_expected_type(self, node: exp.Expr) -> str | None:
        """Return the type that the context of `node` implies."""
        parent = node.parent
        if isinstance(parent, exp.If) and node.arg_key != "this":
            parent = parent.parent if isinstance(parent.parent, exp.Case) else parent
            return self.get_type(parent) or self.get_expected_type(parent)
        if isinstance(parent, TYPE_PRESERVING_NODES) or (parent is not None and node.arg_key == "default"):
            return self.get_type(parent) or self.get_expected_type(parent)
        if isinstance(parent, exp.Cast):
            return self.get_type(parent)
        if isinstance(parent, exp.Limit | exp.Offset) or node.arg_key in ("start", "length", "decimals"):
            return "bigint"
        if isinstance(parent, exp.Like | exp.ILike):
            return "text"
        if isinstance(parent, exp.Connector | exp.Not | exp.Where):
            return "boolean"
        if isinstance(parent, exp.Predicate):
            siblings = (sibling for sibling in parent.iter_expressions() if sibling is not node)
            return self.get_type(next(siblings, node))
        if isinstance(parent, exp.Tuple | exp.Select) and node.index is not None:
            return self._get_element_type(parent, node.index)
        return None

    def _get_element_type(self, row: exp.Expr, index: int) -> str | None:
        """Return the type of element `index` of a row that is inserted, or compared with another row."""
        owner = row.parent.parent if isinstance(row.parent, exp.Values) else row.parent
        if isinstance(owner, exp.Predicate) and isinstance(owner.this, exp.Tuple):
            elements = owner.this.expressions
            return self.get_type(elements[index]) if index < len(elements) else None
        if isinstance(owner, exp.Insert):
            names = [column.name for column in owner.this.expressions]
            names = names or self._names.list_columns(get_target(owner)) or []
            return self._get_stored_type(get_target(owner), names[index]) if index < len(names) else None
        return None

    def _get_stored_type(self, source: exp.Table, name: str | None) -> str | None:
        table = self._tables.get(str(self._names.resolve_table(source)))
        types = (column.declared_type for column in (table.columns if table else ()) if column.name == name)
        return next(filter(None, types), None)

    def _get_referenced_type(self, reference: Reference | None) -> str | None:
        if reference is None or (source := reference.source) is None:
            return None
        if reference.column_index is None:
            return "bigint"
        if isinstance(source, exp.OnConflict) and source.parent:
            source = get_target(source.parent)
        if isinstance(source, exp.Table):
            if isinstance(definition := self._names.resolve_table(source), str):
                return self._get_stored_type(source, reference.name)
            source = definition
        while isinstance(source, exp.CTE | exp.SetOperation | exp.Subquery):
            source = source.this
        if not isinstance(source, exp.Select) or not (outputs := self._names.list_outputs(source)):
            return None
        value = outputs[reference.column_index].value
        return self._get_referenced_type(value) if isinstance(value, Reference) else self.get_type(value)


def _find_operands(node: exp.Expr) -> Iterator[exp.Expr]:
    """Yield the outermost nodes whose type depends on the rest of the statement."""
    if isinstance(node, exp.Column | exp.Subquery | exp.Placeholder):
        yield node
    else:
        for child in node.iter_expressions():
            yield from _find_operands(child)
