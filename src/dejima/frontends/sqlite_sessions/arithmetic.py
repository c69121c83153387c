"""Rewrites the arithmetic that PostgreSQL clients generate, and to which SQLite gives another meaning."""

import re
from collections.abc import Collection
from contextlib import suppress
from functools import lru_cache
from typing import TYPE_CHECKING, cast

from dejima.backends.sqlite.arithmetic import OPERAND_FUNCTION, QUOTIENT_FUNCTION
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.interface import Reader
from dejima.frontends.sqlite_sessions.inference import (
    CACHED_STATEMENT_COUNT,
    MAX_CACHED_SQL_LENGTH,
    list_relations,
)
from dejima.frontends.sqlite_sessions.type_resolver import (
    FUNCTION_TYPES,
    ParameterTypes,
    Relation,
    TypeResolver,
)
from dejima.sql.errors import StatementError
from dejima.sql.expressions.source_text import SourceSpans, get_source_spans
from dejima.sql.parsing import parse_sql
from dejima.sql.text import quote_name
from dejima.sql.tokens import split_words
from dejima.sql.tree import exp
from dejima.sql.types import translate_calls

if TYPE_CHECKING:
    from dejima.backends.sqlite.reader import SqliteReader

OPERATOR_PATTERN = re.compile(r"[-+/%]|[\w\")]\s*\*(?!\s*from\b)\s*[\w\"(:]", re.IGNORECASE)
_CLOCK_WORDS = {"current_date", "current_time", "current_timestamp", "date", "datetime", "time"}
_NUMERIC_CAST_PATTERN = re.compile(r"\bas\s+(numeric|decimal)\b", re.IGNORECASE)
_OPERATORS = (exp.Add, exp.Sub, exp.Mul, exp.Div, exp.Mod)
_NUMBER_TYPES = ("smallint", "int", "integer", "bigint", "float", "decimal", "boolean")
_OPERAND_SPANS = "operand_spans"
_QUOTIENT_SPAN = "quotient_span"
_RIGHT_START = "right_operand_start"
_FUNCTION_TYPES = FUNCTION_TYPES | {"unixepoch": "bigint"}
"""With `subsec`, its result is a float, whose division needs no rewrite either."""


def may_need_rewrite(reader: Reader, sql: str) -> bool:
    """Return whether `sql` names a date or a time, or casts to NUMERIC. This is far faster than parsing."""
    words = set(split_words(sql, SQLITE_SYNTAX))
    names = cast("SqliteReader", reader).temporal_names
    return bool(words & _CLOCK_WORDS or words & names or _NUMERIC_CAST_PATTERN.search(sql))


def rewrite_arithmetic(
    reader: Reader,
    sql: str,
    temporal_names: Collection[str],
    parameter_types: ParameterTypes,
    *,
    checks_only_quotients: bool = False,
) -> str:
    """Return `sql` with a check of each operand that may be a date or a time, and with decimal divisions.

    `temporal_names` are the parameters of those types. The check runs on each value, because a TIMESTAMP
    column may hold numbers. A decimal quotient, which `parameter_types` can cause, gets a range check.
    """
    rewrite = _rewrite_operators if len(sql) <= MAX_CACHED_SQL_LENGTH else _rewrite_operators.__wrapped__
    return rewrite(
        sql, list_relations(reader, sql), frozenset(temporal_names), parameter_types, checks_only_quotients
    )


@lru_cache(CACHED_STATEMENT_COUNT)
def _rewrite_operators(
    sql: str,
    tables: tuple[Relation, ...],
    temporal_names: frozenset[str],
    parameter_types: ParameterTypes,
    checks_only_quotients: bool,
) -> str:
    with suppress(StatementError, RecursionError):
        tree = parse_sql(sql, SQLITE_SYNTAX, keeps_text=True)
        spans = get_source_spans(tree)
        for node in tree.find_all(*_OPERATORS):  # `translate_calls` copies nodes, with their `meta`.
            if not _is_in_conflict_target(node):  # That must equal the expression of its index.
                node.meta[_OPERAND_SPANS] = spans.get(id(node.this)), spans.get(id(node.expression))
                node.meta[_RIGHT_START] = _find_start(node.expression, spans)
                node.meta[_QUOTIENT_SPAN] = _find_quotient_span(node, spans)
        output_spans = _list_unnamed_outputs(tree, spans)
        translate_calls(tree, SQLITE_SYNTAX)
        resolver, insertions = TypeResolver(tables, function_types=_FUNCTION_TYPES), list[tuple[int, str]]()
        has_numeric_cast = _NUMERIC_CAST_PATTERN.search(sql)
        for node in () if checks_only_quotients else tree.find_all(*_OPERATORS):
            left_span, right_span = node.meta.get(_OPERAND_SPANS, (None, None))
            for operand, span in ((node.this, left_span), (node.expression, right_span)):
                if span and _may_be_temporal(operand, resolver, temporal_names):
                    insertions += (span[0], f" {OPERAND_FUNCTION}("), (span[1], ")")
            is_division = isinstance(node, exp.Div) and has_numeric_cast
            right_start = node.meta.get(_RIGHT_START)
            if is_division and right_start and "decimal" in map(resolver.get_type, node.iter_expressions()):
                # SQLite's cast to NUMERIC keeps an integer, whose division truncates.
                insertions.append((right_start, "1.0 / "))
        quotient_resolver = TypeResolver(tables, parameter_types, function_types=_FUNCTION_TYPES)
        for node in tree.find_all(exp.Div):  # At one offset, a later insertion encloses an earlier one.
            span = (has_numeric_cast or node.find(exp.Placeholder)) and node.meta.get(_QUOTIENT_SPAN)
            if span and quotient_resolver.is_decimal_division(node):
                insertions += (span[0], f" {QUOTIENT_FUNCTION}("), (span[1], ")")
        text = spans.text
        insertions += [
            (end, f" AS {quote_name(text[start:end])}")
            for start, end in output_spans
            if any(start <= offset < end for offset, _ in insertions)
        ]
        for offset, inserted in sorted(
            insertions, key=lambda each: (each[0], each[1][0] == " "), reverse=True
        ):
            text = text[:offset] + inserted + text[offset:]
        return text if insertions else sql
    return sql


def _find_start(operand: exp.Expr, spans: SourceSpans) -> int | None:
    """The operators that SQLite evaluates before a division, such as `->>`, have no span of their own."""
    while id(operand) not in spans and isinstance(operand, exp.Paren | exp.Binary):
        operand = operand.this
    return spans[id(operand)][0] if id(operand) in spans else None


def _find_quotient_span(node: exp.Expr, spans: SourceSpans) -> tuple[int, int] | None:
    start = _find_start(node, spans) if isinstance(node, exp.Div) else None
    while id(node) not in spans and isinstance(node, exp.Binary):
        node = node.expression
    return (start, spans[id(node)][1]) if start and id(node) in spans else None


def _is_in_conflict_target(node: exp.Expr) -> bool:
    while node.parent and not isinstance(node.parent, exp.OnConflict):
        node = node.parent
    return node.arg_key in ("conflict_keys", "index_predicate")


def _list_unnamed_outputs(tree: exp.Expr, spans: SourceSpans) -> list[tuple[int, int]]:
    """Return the span of each result column without an alias, which SQLite names by its text."""
    found = []
    for clause in tree.find_all(exp.Select, exp.Returning):
        for output in clause.expressions:
            first = last = output
            while isinstance(first, exp.Connector):
                first = first.this
            while isinstance(last, exp.Connector):
                last = last.expression
            if not isinstance(output, exp.Alias) and id(first) in spans and id(last) in spans:
                found.append((spans[id(first)][0], spans[id(last)][1]))
    return found


def _may_be_temporal(operand: exp.Expr, resolver: TypeResolver, temporal_names: frozenset[str]) -> bool:
    if isinstance(operand.unnest(), _OPERATORS) or resolver.get_type(operand) in _NUMBER_TYPES:
        return False
    if isinstance(operand.unnest(), exp.Placeholder):
        return operand.unnest().name in temporal_names
    return True
