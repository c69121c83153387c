"""Compares the result of `->>` with a text parameter as PostgreSQL does, whose `->>` always returns text."""

from contextlib import suppress
from functools import lru_cache

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.interface import Reader
from dejima.frontends.sqlite_sessions.inference import CACHED_STATEMENT_COUNT, MAX_CACHED_SQL_LENGTH
from dejima.frontends.sqlite_sessions.type_resolver import find_predicate
from dejima.sql.errors import StatementError
from dejima.sql.expressions.source_text import SourceSpans, get_source_spans
from dejima.sql.parsing import parse_sql
from dejima.sql.tokens import Tokens
from dejima.sql.tree import exp


def rewrite_json_comparisons(_: Reader, sql: str, name: str) -> str:
    """Return `sql` with text in place of each `->>` result that parameter `name` is tested to equal.

    Return "" if the parameter is in any other comparison.
    """
    rewrite = _convert_operands if len(sql) <= MAX_CACHED_SQL_LENGTH else _convert_operands.__wrapped__
    return rewrite(sql, name)


@lru_cache(CACHED_STATEMENT_COUNT)
def _convert_operands(sql: str, name: str) -> str:
    with suppress(StatementError, RecursionError):
        tree = parse_sql(sql, SQLITE_SYNTAX, keeps_text=True)
        spans = get_source_spans(tree)
        operand_spans = [
            _find_operand_span(each, spans)
            for each in tree.find_all(exp.Placeholder)
            if each.name == name and find_predicate(each) and not _is_null_test(each.parent)
        ]
        if not operand_spans or None in operand_spans:
            return ""
        text, previous_start = spans.text, len(spans.text)
        for start, end in sorted(filter(None, operand_spans), reverse=True):
            operand = text[start:end]
            tokens = Tokens(operand, SQLITE_SYNTAX).items[
                -5:-2
            ]  # The operator precedes a path of one token and the end.
            if end > previous_start or [token.text for token in tokens] != ["-", ">", ">"]:
                return ""
            json_sql = operand[: tokens[-1].start] + operand[tokens[-1].end :]
            text_sql = f" iif(typeof({operand}) IN ('integer', 'real'), {json_sql}, {operand}) "
            text, previous_start = text[:start] + text_sql + text[end:], start
        return text
    return ""


def _is_null_test(node: exp.Expr | None) -> bool:
    return isinstance(node, exp.Is) and isinstance(node.expression, exp.Null)


def _find_operand_span(parameter: exp.Expr, spans: SourceSpans) -> tuple[int, int] | None:
    """Return the span of the `->>` expression that is the other operand of `=` or `<>`."""
    if not isinstance(comparison := parameter.parent, exp.EQ | exp.NEQ):
        return None
    operand = (comparison.expression if comparison.this is parameter else comparison.this).unnest()
    return spans.get(id(operand)) if isinstance(operand, exp.JSONExtractScalar) else None
