"""Infers the types of parameters and of computed result columns, which drivers need before execution."""

from contextlib import suppress
from functools import cache, lru_cache
from typing import TYPE_CHECKING, cast

from msgspec import Struct

from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.interface import Reader
from dejima.frontends.sqlite_sessions.type_resolver import (
    TYPE_PRESERVING_NODES,
    Columns,
    ParameterTypes,
    Relation,
    StoredColumn,
    TypeResolver,
    find_predicate,
)
from dejima.model.transactions import RefusalError
from dejima.sql.catalog import Catalog
from dejima.sql.errors import StatementError
from dejima.sql.names import get_table_name
from dejima.sql.parsing import parse_sql
from dejima.sql.tokens import fold_name, split_words
from dejima.sql.tree import exp
from dejima.sql.types import translate_calls

if TYPE_CHECKING:
    from dejima.backends.sqlite.reader import SqliteReader

CACHED_STATEMENT_COUNT = 512
MAX_CACHED_SQL_LENGTH = 8192


class Description(Struct, frozen=True):
    parameter_types: dict[str, str]
    """By name. Omits a parameter whose context implies no type."""
    columns: list[str]
    column_types: list[str]
    parameter_columns: dict[str, set[StoredColumn]] = {}
    """By name, the columns in which a parameter is stored, or with which it is compared."""
    compared_parameters: set[str] = set()
    """The parameters that are operands of a comparison."""
    ambiguous_parameters: set[str] = set()
    """Those without a type that are compared with a computed value."""
    derived_parameters: set[str] = set()
    """Those in a column of a derived table."""
    range_parameters: set[str] = set()
    """Those in a comparison by order, such as `<` or BETWEEN."""
    range_boundaries: dict[str, bool] = {}
    """For a parameter that bounds a range, whether the boundary precedes the values that equal it."""
    division_parameters: set[str] = set()
    """Those in a division of decimals."""
    untyped_division_parameters: set[str] = set()
    """Those in a division with an operand of unknown type."""
    listed_parameters: set[str] = set()
    """Those that are an element of an IN list."""
    equality_parameters: set[str] = set()
    """Those that are the right operand of a comparison with `=`."""
    sort_types: set[str | None] = set()
    """Of the terms of ORDER BY. None stands for an unknown type, such as that of a column number."""
    output_parameters: dict[int, str] = {}
    """By index of a result column that is only a parameter, its name."""
    condition_indexes: list[int] = []
    """Of the result columns whose values are those of conditions."""
    derived_output_parameters: set[str] = set()
    """Those of `derived_parameters` whose value is that of the column."""
    derived_target_columns: dict[str, set[StoredColumn]] = {}
    """By name of such a parameter, the columns that store a column with the name of its own."""
    unconverted_parameters: set[str] = set()
    """Those that are compared with a computed value, to whose type SQLite does not convert them."""
    unconverted_output_parameters: set[str] = set()
    """Those of `derived_output_parameters` whose column is compared in that way."""


def describe_statement(reader: Reader, sql: str, parameter_types: ParameterTypes = ()) -> Description:
    """The inference is cached by all that it uses of the schema, so no change of that outdates it."""
    infer_types = _infer_types if len(sql) <= MAX_CACHED_SQL_LENGTH else _infer_types.__wrapped__
    return infer_types(sql, _read_columns(reader, sql), list_relations(reader, sql), parameter_types)


def list_relations(reader: Reader, sql: str) -> tuple[Relation, ...]:
    """Return the tables and the views that determine the types in `sql`."""
    is_cached, relations = len(sql) <= MAX_CACHED_SQL_LENGTH, dict[str, Relation]()
    sqlite_reader = cast("SqliteReader", reader)
    views, tables = sqlite_reader.get_views(), sqlite_reader.catalog.tables
    pending = list((_list_table_queries if is_cached else _list_table_queries.__wrapped__)(sql))
    while pending:
        name, query = pending.pop()
        if name not in relations:
            with suppress(RefusalError):  # A common table expression or a table-valued function.
                own_columns = _read_columns(reader, query)
                view_sql = "" if all(declared for _, declared in own_columns) else views.get(name, "")
                definitions = tables[name].columns if name in tables else ()
                generated_names = frozenset(fold_name(each.name) for each in definitions if each.is_generated)
                relations[name] = Relation(name, own_columns, view_sql, generated_names)
                pending += _list_table_queries(view_sql) if view_sql else ()
    return tuple(relations.values())


def find_nested_conditions(reader: Reader, sql: str) -> list[int]:
    """Return the `condition_indexes` of `sql`, which is parsed only if it has a form that can nest one."""
    words = split_words(sql, SQLITE_SYNTAX)
    nesting_words = {
        "case",
        "coalesce",
        "if",
        "ifnull",
        "iif",
        "nullif",
        *cast("SqliteReader", reader).get_views(),
    }
    if words.count("select") < 2 and nesting_words.isdisjoint(words):
        return []
    return describe_statement(reader, sql).condition_indexes


def _read_columns(reader: Reader, sql: str) -> Columns:
    result = reader.describe_statement(sql)
    return tuple(zip(result.columns, result.column_types, strict=True))


@lru_cache(CACHED_STATEMENT_COUNT)
def _list_table_queries(sql: str) -> list[tuple[str, str]]:
    """Return the name of each table that `sql` uses, with a query for its columns."""
    with suppress(StatementError, RecursionError):
        catalog = Catalog(SQLITE_DIALECT, {})
        return [
            (
                get_table_name(table, catalog),
                f"SELECT * FROM {'.'.join(part.sql('sqlite') for part in table.parts)}",
            )
            for table in parse_sql(sql, SQLITE_SYNTAX).find_all(exp.Table)
        ]
    return []


@lru_cache(CACHED_STATEMENT_COUNT)
def _infer_types(
    sql: str, columns: Columns, tables: tuple[Relation, ...], parameter_types: ParameterTypes
) -> Description:
    column_types = [declared_type for _, declared_type in columns]
    description = Description({}, [name for name, _ in columns], [])
    with suppress(StatementError, RecursionError):  # A driver can exchange any value as text.
        statement = parse_sql(sql, SQLITE_SYNTAX)
        translate_calls(statement, SQLITE_SYNTAX)
        resolver, context_resolver = TypeResolver(tables, parameter_types), TypeResolver(tables)
        typed_names = dict(parameter_types)
        for placeholder in statement.find_all(exp.Placeholder):
            is_typed = placeholder.name in typed_names  # Its own type would hide that of its context.
            _describe_parameter(placeholder, context_resolver if is_typed else resolver, description)
            if resolver.is_in_decimal_division(placeholder):
                description.division_parameters.add(placeholder.name)
            if resolver.is_in_untyped_division(placeholder):
                description.untyped_division_parameters.add(placeholder.name)
        _follow_parameters(statement, context_resolver, tables, description)
        description.condition_indexes.extend(resolver.list_condition_indexes(statement))
        for term in statement.find_all(exp.Ordered):
            description.sort_types.add(None if term.this.is_int else resolver.get_type(term.this))
        outputs = _get_outputs(statement)
        has_star = any(output.is_star for output in outputs)
        if has_star and len(types := resolver.list_result_types(statement)) == len(column_types):
            column_types = [
                declared or inferred for declared, inferred in zip(column_types, types, strict=True)
            ]
        elif len(outputs) == len(column_types):
            for index, output in enumerate(outputs):
                if isinstance(value := output.unalias().unnest(), exp.Placeholder):
                    description.output_parameters[index] = value.name
            column_types = [
                declared_type or resolver.get_type(output)
                for declared_type, output in zip(column_types, outputs, strict=True)
            ]
    # INTEGER is also SQLite's own name for 64 bits, and no value is known yet.
    description.column_types.extend(
        "bigint"
        if name == "integer"
        else name or ("boolean" if index in description.condition_indexes else "text")
        for index, name in enumerate(column_types)
    )
    return description


def _describe_parameter(placeholder: exp.Expr, resolver: TypeResolver, description: Description) -> None:
    name = placeholder.name
    if parameter_type := resolver.get_expected_type(placeholder):
        description.parameter_types.setdefault(name, parameter_type)
    elif resolver.is_compared_untyped(placeholder):
        description.ambiguous_parameters.add(name)
    columns = set(resolver.find_columns(placeholder))
    description.parameter_columns.setdefault(name, set()).update(columns)
    if predicate := find_predicate(placeholder):
        description.compared_parameters.add(name)
        if (
            placeholder.parent is predicate
            and placeholder.arg_key == "expressions"
            and isinstance(predicate, exp.In)
        ):
            description.listed_parameters.add(name)
        elif isinstance(predicate, exp.EQ) and predicate.expression is placeholder:
            description.equality_parameters.add(name)
        if isinstance(predicate, exp.LT | exp.LTE | exp.GT | exp.GTE | exp.Between):
            description.range_parameters.add(name)
            side = placeholder.arg_key if placeholder.parent is predicate else None
            if isinstance(predicate, exp.Between):
                description.range_boundaries.update({name: side == "low"} if side in ("low", "high") else {})
            elif side:
                description.range_boundaries[name] = isinstance(predicate, exp.GTE | exp.LT) == (
                    side != "this"
                )
    elif not description.parameter_columns[name] and placeholder.find_ancestor(exp.CTE, exp.From, exp.Join):
        description.derived_parameters.add(name)
        if isinstance(_find_enclosing_value(placeholder).parent, exp.Select | exp.Tuple):
            description.derived_output_parameters.add(name)


def _find_enclosing_value(node: exp.Expr) -> exp.Expr:
    """Return the outermost expression around `node` that has its type."""
    while isinstance(node.parent, (*TYPE_PRESERVING_NODES, exp.If, exp.Case)):
        node = node.parent
    return node


def _get_derived_column_name(placeholder: exp.Expr) -> str:
    """Return the name of the derived table's column whose value is that of `placeholder`."""
    output = _find_enclosing_value(placeholder)
    row, index = output.parent, output.index or 0
    table: exp.Expr | None = output.find_ancestor(exp.CTE, exp.From, exp.Join)
    if table and table.parent and table.parent.is_star:  # sqlglot also gives this form to a CTE of VALUES.
        table = table.parent.parent
    names = table.alias_column_names if isinstance(table, exp.CTE) else []
    if index < len(names):
        return names[index]
    while row and isinstance(row.parent, exp.SetOperation):
        row = row.parent
    outputs = row.selects if isinstance(row, exp.Query) else []
    return outputs[index].alias if index < len(outputs) else f"column{index + 1}"


def _follow_parameters(
    statement: exp.Expr, resolver: TypeResolver, tables: tuple[Relation, ...], description: Description
) -> None:
    """Set `derived_target_columns` and the unconverted parameters of `description`."""
    computed_columns = {
        StoredColumn(table.name, fold_name(name))
        for table in tables
        for name, declared_type in table.columns
        if table.view_sql and not declared_type
    }

    def is_unconverted(node: exp.Expr) -> bool:
        return (
            isinstance(node.parent, exp.Max | exp.Min | exp.Greatest | exp.Least)
            or resolver.is_compared_untyped(node)
            or (bool(computed_columns) and not computed_columns.isdisjoint(resolver.find_columns(node)))
        )

    @cache
    def find_targets(name: str) -> set[StoredColumn]:
        nodes = [column for column in statement.find_all(exp.Column) if column.name == name]
        return {each for node in nodes if not find_predicate(node) for each in resolver.find_columns(node)}

    @cache
    def has_unconverted_use(name: str) -> bool:
        return any(
            column.name == name and is_unconverted(column) for column in statement.find_all(exp.Column)
        )

    for placeholder in statement.find_all(exp.Placeholder):
        if (name := placeholder.name) in description.derived_output_parameters:
            column_name = _get_derived_column_name(placeholder)
            description.derived_target_columns[name] = find_targets(column_name)
            if has_unconverted_use(column_name):
                description.unconverted_output_parameters.add(name)
        if is_unconverted(placeholder):
            description.unconverted_parameters.add(name)


def _get_outputs(statement: exp.Expr) -> list[exp.Expr]:
    if isinstance(statement, exp.Query):
        return statement.selects
    returning = statement.args.get("returning")
    return returning.expressions if returning else []
