"""Rounds a fractional value for an integer column, as PostgreSQL's assignment cast does."""

import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from typing import TYPE_CHECKING, cast

from dejima.backends.sqlite.arithmetic import ROUND_DECIMAL_FUNCTION, ROUND_FLOAT_FUNCTION
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.interface import Reader
from dejima.frontends.sqlite_sessions.inference import (
    CACHED_STATEMENT_COUNT,
    MAX_CACHED_SQL_LENGTH,
    list_relations,
)
from dejima.frontends.sqlite_sessions.type_resolver import ParameterTypes, Relation, TypeResolver
from dejima.sql.errors import StatementError
from dejima.sql.expressions.source_text import get_source_spans
from dejima.sql.parsing import parse_sql
from dejima.sql.tokens import Tokens, fold_name, is_parameter, split_words
from dejima.sql.tree import exp, get_target
from dejima.sql.types import translate_calls

if TYPE_CHECKING:
    from dejima.backends.sqlite.reader import SqliteReader

COMPUTATION_PATTERN = re.compile(r"[\w\")]\s*[-+*/]|\bavg\s*\(", re.IGNORECASE)
_FRACTION_PATTERN = re.compile(
    r"\.[0-9]|[0-9.]e-|\b(avg|numeric|decimal|real|float[48]?|double)\b|(\bselect|[.,])\s*\*", re.IGNORECASE
)
INTEGER_TYPES = ("smallint", "int", "integer", "bigint")
_CHILD_SPANS, _ROW_VALUE_TYPE = "child_spans", "row_value_type"


def may_assign_fraction(reader: Reader, sql: str) -> bool:
    """Return whether an integer column may get a fractional literal, cast or column, without parsing."""
    names = cast("SqliteReader", reader).fractional_names
    if not (_FRACTION_PATTERN.search(sql) or (names and names.intersection(split_words(sql, SQLITE_SYNTAX)))):
        return False
    tokens = Tokens(sql, SQLITE_SYNTAX)
    if tokens[0] == "with":
        return True
    index = tokens.find_token(0, "set", "values", "select")
    name_index = (
        (3 if tokens[1] == "or" else 1) if tokens[0] == "update" else tokens.find_token(0, "into") + 1
    )
    if name_index >= index or tokens[index] not in ("set", "values") or tokens[name_index + 1] == ".":
        return True
    relations = list_relations(reader, f"SELECT * FROM {tokens.get_text(name_index, name_index + 1)}")
    if not relations:
        return True
    table = relations[0]
    types = {
        fold_name(name): kind for name, kind in table.columns if fold_name(name) not in table.generated_names
    }
    return any(
        (name is None or types.get(name) in INTEGER_TYPES) and not _is_plain_value(tokens, start, stop)
        for name, start, stop in _scan_assignments(tokens, index, list(types))
    )


def _scan_assignments(tokens: Tokens, index: int, names: list[str]) -> Iterator[tuple[str | None, int, int]]:
    """Yield each column after the SET or VALUES at `index`, and the token range of its value.

    The column is None for a form that only the parser resolves. `names` is the implicit column list.
    """
    if tokens[index] == "values":
        if tokens[opening := tokens.find_token(0, "(", "values")] == "(":
            names = [tokens.get_name(start) for start, _ in tokens.split_list(opening)]
        while tokens[index] in ("values", ",") and tokens[index + 1] == "(":
            values = tokens.split_list(index + 1)
            yield from ((name, *value) for name, value in zip(names, values, strict=False))
            index = min(values[-1][1] + 1, len(tokens.items) - 1)
        index = tokens.find_token(index, "set", "select")
    while tokens[index] in ("set", ",", "select"):
        stop = tokens.find_token(index + 1, ",", "from", "where", "returning", "on")
        if tokens[index] == "select" or stop < index + 4 or tokens[index + 2] != "=":
            yield None, index, index
            return
        yield tokens.get_name(index + 1), index + 3, stop
        is_continued = tokens[stop] == "from" and tokens[stop - 1] == "distinct"
        index = tokens.find_token(stop, ",", "set") if is_continued else stop
        index = index if tokens[index] == "," else tokens.find_token(index, "set")


def _is_plain_value(tokens: Tokens, start: int, stop: int) -> bool:
    """Return whether the tokens from `start` to `stop` are an integer, NULL or a parameter."""
    text = tokens[stop - 1]
    is_single = stop == start + 1 + (tokens[start] == "-")
    return is_single and (text.isdecimal() or text == "null" or is_parameter(text))


def round_assignments(reader: Reader, sql: str, parameter_types: ParameterTypes) -> str:
    """Return `sql` with a rounding call around each fractional expression that an integer column receives."""
    rewrite = _insert_calls if len(sql) <= MAX_CACHED_SQL_LENGTH else _insert_calls.__wrapped__
    return rewrite(sql, list_relations(reader, sql), parameter_types)


@lru_cache(CACHED_STATEMENT_COUNT)
def _insert_calls(sql: str, tables: tuple[Relation, ...], parameter_types: ParameterTypes) -> str:
    with suppress(StatementError, RecursionError):
        tree = parse_sql(sql, SQLITE_SYNTAX, keeps_text=True)
        if not isinstance(tree, exp.Insert | exp.Update):
            return sql
        spans = get_source_spans(tree)
        # The parent keeps the span, because the next two calls replace nodes.
        for parent in tree.find_all(exp.Insert, exp.EQ, exp.Tuple, exp.Subquery):
            parent.meta[_CHILD_SPANS] = {
                (child.arg_key, child.index): spans.get(id(child)) for child in parent.iter_expressions()
            }
        translate_calls(tree, SQLITE_SYNTAX)
        _mark_decimals(tree)
        target = fold_name(get_target(tree).name)
        types = {
            fold_name(name): kind for each in tables if each.name == target for name, kind in each.columns
        }
        resolver, insertions = TypeResolver(tables, parameter_types), list[tuple[int, str]]()
        for names, source in _list_assignments(tree, resolver.list_implicit_columns(target)):
            indexes = [
                index for index, name in enumerate(names) if types.get(fold_name(name)) in INTEGER_TYPES
            ]
            insertions += _list_insertions(source, indexes, resolver)
        text = spans.text
        for offset, inserted in sorted(insertions, reverse=True):
            text = text[:offset] + inserted + text[offset:]
        return text if insertions else sql
    return sql


def _get_span(node: exp.Expr) -> tuple[int, int] | None:
    spans: dict[object, tuple[int, int]] = node.parent.meta.get(_CHILD_SPANS, {}) if node.parent else {}
    return spans.get((node.arg_key, node.index))


def _mark_decimals(tree: exp.Expr) -> None:
    """Give a literal with a fraction, `avg` and `round` their types in PostgreSQL. sqlglot infers floats."""
    for node in reversed(list(tree.find_all(exp.Literal, exp.Avg, exp.Round))):
        if not isinstance(node, exp.Literal):
            node.replace(exp.Mul(this=node.this, expression=exp.cast(exp.null(), "DECIMAL")))
        elif node.is_number and not node.is_int:
            node.replace(exp.cast(exp.null(), "DECIMAL"))


def _list_assignments(tree: exp.Expr, all_names: list[str]) -> Iterator[tuple[list[str], exp.Expr]]:
    """Yield the names of assigned columns, with the value, the row or the query that they receive."""
    if isinstance(tree, exp.Insert) and (source := tree.expression):
        names = [column.name for column in tree.this.expressions] or get_target(tree).alias_column_names
        for row in source.expressions if isinstance(source, exp.Values) else [source]:
            yield names or all_names, row
    for clause in tree.find_all(exp.Update, exp.OnConflict):
        for assignment in clause.expressions:
            if isinstance(assignment, exp.EQ):
                left, right = assignment.this.unnest(), assignment.expression
                if isinstance(left, exp.Tuple):
                    yield [column.name for column in left.expressions], right.unnest()
                else:
                    yield [left.name], right


def _list_insertions(
    source: exp.Expr, indexes: Sequence[int], resolver: TypeResolver
) -> Iterator[tuple[int, str]]:
    """Yield the offsets and the texts that round the columns of `source` at `indexes`."""
    if isinstance(source, exp.Select | exp.SetOperation):
        # An outer query rounds, because DISTINCT, GROUP BY and ORDER BY must see the fractions.
        columns = list(zip(*_list_branch_types(source, resolver), strict=False))
        names = [f"column{index}" for index in range(len(columns))]
        outputs = [
            f"{function}({name})"
            if index in indexes and (function := _select_function(columns[index]))
            else name
            for index, name in enumerate(names)
        ]
        if outputs != names and (span := _get_span(source)):
            yield span[0], f" WITH assigned_rows_({', '.join(names)}) AS ("
            yield span[1], f") SELECT {', '.join(outputs)} FROM assigned_rows_ WHERE true "
        return
    for index, value in enumerate(source.expressions if isinstance(source, exp.Tuple) else [source]):
        if (
            index in indexes
            and not (value.is_int or isinstance(value, exp.Null))
            and (span := _get_span(value))
        ):
            function = _select_function([_infer_assigned_type(value, resolver)])
            if function:
                yield from ((span[0], f" {function}("), (span[1], ")"))


def _infer_assigned_type(value: exp.Expr, resolver: TypeResolver) -> str | None:
    """An expression of unknown type, such as a call of `abs`, may pass on the fraction of an operand."""
    if any(_FRACTION_PATTERN.search(each.name) for each in value.find_all(exp.Literal) if each.is_string):
        return "decimal"  # The rounding function refuses the text of a fraction.
    if (type_name := resolver.get_type(value)) not in (None, "json", "text"):
        return type_name
    if isinstance(value, exp.Column):
        return _infer_row_value_type(value, resolver)
    return _select_fractional_type(value.iter_expressions(), resolver)


def _select_fractional_type(values: Iterable[exp.Expr], resolver: TypeResolver) -> str | None:
    types = {_infer_assigned_type(each, resolver) for each in values}
    return next((name for name in ("float", "decimal") if name in types), None)


def _infer_row_value_type(node: exp.Expr, resolver: TypeResolver) -> str | None:
    """`TypeResolver` gives the columns of a VALUES subquery no types, so any value may reach `node`."""
    if _ROW_VALUE_TYPE not in (meta := node.root().meta):
        meta[_ROW_VALUE_TYPE] = None  # A value may itself be such a column.
        subqueries = (
            each for each in node.root().find_all(exp.Values) if not isinstance(each.parent, exp.Insert)
        )
        values = (
            value for each in subqueries for row in each.expressions for value in row.iter_expressions()
        )
        meta[_ROW_VALUE_TYPE] = _select_fractional_type(values, resolver)
    return cast(str | None, meta[_ROW_VALUE_TYPE])


def _list_branch_types(query: exp.Expr, resolver: TypeResolver) -> list[list[str | None]]:
    if isinstance(query, exp.SetOperation):
        return _list_branch_types(query.this, resolver) + _list_branch_types(query.expression, resolver)
    if query.is_star:
        types = resolver.list_result_types(query)
        return [[name or _infer_row_value_type(query, resolver) for name in types]]
    return [[_infer_assigned_type(output, resolver) for output in query.expressions]]


def _select_function(type_names: Sequence[str | None]) -> str | None:
    if "float" in type_names:
        return ROUND_FLOAT_FUNCTION
    return ROUND_DECIMAL_FUNCTION if "decimal" in type_names else None
