"""sqlglot's grammar, adapted so that a tree has the meaning that the database gives to its text."""

from functools import cache, partialmethod
from typing import Any

from sqlglot import Dialect, Parser, TokenType, exp

from dejima.sql.syntax import Syntax

INTERVAL_TEXT = "interval_text"
"""The key in the `meta` of an interval literal that has its text, of which sqlglot may drop a part."""
UNARY_PLUS = "+"
"""The function name that stands for this operator. In SQLite it removes the affinity of its operand."""


def _parse_untyped_cast(parser: Any) -> exp.Expr:
    """Keep the type name as written, because it selects the affinity. sqlglot renders NUMERIC as REAL."""
    operand = parser._parse_assignment()
    if not parser._match(TokenType.ALIAS):
        parser.raise_error("expected AS")
    first_token, depth = parser._curr, 0
    while parser._curr and (depth or parser._curr.token_type != TokenType.R_PAREN):
        depth += {TokenType.L_PAREN: 1, TokenType.R_PAREN: -1}.get(parser._curr.token_type, 0)
        parser._advance()
    type_name = exp.Var(this=parser._find_sql(first_token, parser._prev))
    return exp.Anonymous(this="CAST", expressions=[exp.Alias(this=operand, alias=type_name)])


def _parse_interval(parser: Any, parse_interval: Any, *arguments: Any, **options: Any) -> Any:
    first_token = parser._curr
    if isinstance(node := parse_interval(parser, *arguments, **options), exp.Interval):
        node.meta[INTERVAL_TEXT] = parser._find_sql(first_token, parser._prev)
    return node


def _parse_unary_plus(parser: Any) -> exp.Expr:
    return exp.Anonymous(this=UNARY_PLUS, expressions=[parser._parse_unary()])


def _parse_parameter(parser: Any) -> exp.Expr | None:
    text = parser._prev.text
    return exp.Placeholder(this=text.removeprefix(":")) if text[0] in ":?" else None


@cache
def get_grammar(syntax: Syntax) -> Dialect:
    grammar = Dialect.get_or_raise(syntax.grammar_name)
    if not syntax.overrides_grammar_quoting:
        return grammar
    quoting = {"QUOTES": ["'"], "STRING_ESCAPES": ["'"], "IDENTIFIERS": list(syntax.name_quotes)}
    members = {
        "Tokenizer": type("Tokenizer", (grammar.tokenizer_class,), quoting),
        "UNESCAPED_SEQUENCES": {},
    }
    standard_grammar: Dialect = type(f"Standard{type(grammar).__name__}", (type(grammar),), members)()
    return standard_grammar


@cache
def get_parser_class(syntax: Syntax) -> type[Parser]:
    """Return a parser that keeps each function call as an `exp.Anonymous` instead of translating it."""
    base = get_grammar(syntax).parser_class
    function_parsers: dict[str, Any] = {
        name: base.FUNCTION_PARSERS[name] for name in syntax.keyword_functions
    }
    if not syntax.has_typed_casts:
        function_parsers["CAST"] = _parse_untyped_cast
    members = {
        "_parse_interval": partialmethod(_parse_interval, base._parse_interval),
        "FUNCTIONS": {},
        "FUNCTION_PARSERS": function_parsers,
        "PLACEHOLDER_PARSERS": {TokenType.PARAMETER: _parse_parameter},
        "UNARY_PARSERS": {**base.UNARY_PARSERS, TokenType.PLUS: _parse_unary_plus},
    }
    if syntax.overrides_grammar_quoting:  # `||` then concatenates, and binds more tightly than `*`.
        members["EXPONENT"] = {**base.EXPONENT, TokenType.DPIPE: exp.DPipe}
    return type("VerbatimParser", (base,), members)
