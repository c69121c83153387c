"""Rounds a computed value for an integer column, as PostgreSQL's assignment cast does."""

import re
from collections.abc import Iterator, Sequence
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
from dejima.sql.tokens import fold_name, split_words
from dejima.sql.tree import exp, get_target
from dejima.sql.types import translate_calls

if TYPE_CHECKING:
    from dejima.backends.sqlite.reader import SqliteReader

COMPUTATION_PATTERN = re.compile(r"[\w\")]\s*[-+*/]|\bavg\s*\(", re.IGNORECASE)
_FRACTION_PATTERN = re.compile(r"\.[0-9]|\b(avg|numeric|decimal|real|float[48]?|double)\b", re.IGNORECASE)
INTEGER_TYPES = ("smallint", "int", "integer", "bigint")
_CHILD_SPANS = "child_spans"


def may_compute_fraction(reader: Reader, sql: str) -> bool:
    """Return whether `sql` has a fractional literal, cast or column. This is far faster than parsing."""
    names = cast("SqliteReader", reader).fractional_names
    return bool(
        _FRACTION_PATTERN.search(sql) or (names and names.intersection(split_words(sql, SQLITE_SYNTAX)))
    )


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
            and value.find(exp.Binary, exp.Column, exp.Placeholder)
            and (span := _get_span(value))
        ):
            function = _select_function([_infer_assigned_type(value, resolver)])
            if function:
                yield from ((span[0], f" {function}("), (span[1], ")"))


def _infer_assigned_type(value: exp.Expr, resolver: TypeResolver) -> str | None:
    """An expression of unknown type, such as a call of `abs`, may pass on the fraction of an operand."""
    if (type_name := resolver.get_type(value)) not in (None, "json", "text"):
        return type_name
    types = {_infer_assigned_type(each, resolver) for each in value.iter_expressions()}
    return next((name for name in ("float", "decimal") if name in types), None)


def _list_branch_types(query: exp.Expr, resolver: TypeResolver) -> list[list[str | None]]:
    if isinstance(query, exp.SetOperation):
        return _list_branch_types(query.this, resolver) + _list_branch_types(query.expression, resolver)
    if query.is_star:
        return [resolver.list_result_types(query)]
    return [[_infer_assigned_type(output, resolver) for output in query.expressions]]


def _select_function(type_names: Sequence[str | None]) -> str | None:
    if "float" in type_names:
        return ROUND_FLOAT_FUNCTION
    return ROUND_DECIMAL_FUNCTION if "decimal" in type_names else None
