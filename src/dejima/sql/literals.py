"""Replaces inlined literals with parameters, so that statements which differ in values share a template.

A literal stays where it is more than a value: in a result column (it is part of the name), in ORDER BY or
GROUP BY (an ordinal), in a type, in a conflict target, or where it may have to match an index expression.
PostgreSQL gives a parameter one type, but a string a type for each use, so a string also stays unless it is
certain to be used once and to get a type.
"""

import re
from collections.abc import Container
from decimal import Decimal
from enum import Enum, auto
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import Any

from dejima.sql.catalog import Catalog
from dejima.sql.dialect import Dialect
from dejima.sql.tokens import is_blank

LITERAL_PREFIX = "_literal_"
MAX_LIFTED_COUNT = 1000
"""SQLite resolves named parameters in quadratic time, so a bulk statement keeps its literals."""

_SHAPE_CACHE_SIZE = 512
_MAX_SHAPE_LENGTH = 2 * MAX_LIFTED_COUNT
# The leading character class lets the regular expression engine skip all other characters quickly.
_SIMPLE_LITERAL_PATTERN = re.compile(
    r"(['0-9](?:(?<=')[^']*+(?:''[^']*+)*+'|(?<=[0-9])(?<![\w.$:?].)[0-9]*+(?:\.[0-9]++)?+(?![\w.])))"
)


class _Context(Enum):
    VALUE = auto()
    CONDITION = auto()
    """Like VALUE, but function arguments stay."""
    SYNTAX = auto()
    """Literals stay until the next clause."""
    RESULT = auto()
    """Like SYNTAX, and subqueries stay too."""
    VERBATIM = auto()
    """Literals stay until the closing parenthesis."""


_CLAUSES = {
    **dict.fromkeys(("SET", "VALUES"), _Context.VALUE),
    **dict.fromkeys(("WHERE", "ON"), _Context.CONDITION),
    **dict.fromkeys(("FROM", "JOIN", "USING"), _Context.SYNTAX),
    **dict.fromkeys(("SELECT", "ORDER", "GROUP", "HAVING", "WINDOW"), _Context.RESULT),
    **dict.fromkeys(("RETURNING", "CONFLICT", "INDEXED"), _Context.VERBATIM),
}
_LIFTING_CONTEXTS = (_Context.VALUE, _Context.CONDITION)
_OPERAND_PREFIXES = {*"=<>+-*/%|(,", "AND", "OR", "NOT", "BETWEEN", "WHEN", "THEN", "ELSE", "SELECT"}
_GROUP_PREFIXES = {*_OPERAND_PREFIXES, "IN", "ANY", "EXISTS", "WHERE", "ON"}
_STRING_SUFFIXES = {
    *",);+-*/%|",
    "::",
    "AND",
    "OR",
    "AS",
    "WHEN",
    "THEN",
    "ELSE",
    "END",
    "LIMIT",
    "FOR",
    *_CLAUSES,
}
_TYPED_LISTS = {"IN", "VALUES", "ANY", "ALL", "COALESCE", "NULLIF", "LOWER", "UPPER"}
"""PostgreSQL infers the type of a parameter that is a whole item in the parentheses after these words."""
_OUTPUT_REFERENCES = {"DISTINCT", "GROUP", "ORDER", "OVER"}
"""The clauses that these words start may repeat an expression of the select list, or name it by number."""
_SIGN_DEPENDENT_INTEGER = "2147483648"
"""With a minus sign this literal is an integer, but the negated parameter would be a bigint."""
_LITERAL_PATTERN = re.compile(
    r"(?P<integer>[0-9]{1,18})|(?P<real>[0-9]{1,18}\.[0-9]{1,18})"
    r"|'(?P<text>(?:[^']++|'')*+)'|[xX]'(?P<blob>(?:[0-9a-fA-F]{2})*+)'"
)


class LiteralLifter:
    """Tokenizes only the first statement of each shape: its text apart from numbers and strings."""

    def __init__(self, catalog: Catalog) -> None:
        self._dialect = dialect = catalog.dialect
        conditions = (index.where_sql or "" for table in catalog.tables.values() for index in table.indexes)
        # The query planner uses a partial index only for a statement that repeats its literals.
        self._kept_tokens = frozenset(token for sql in conditions for token in dialect.split_tokens(sql))
        types = (column.declared_type for table in catalog.tables.values() for column in table.columns)
        # In a column of type `interval day`, the literal '1' is a day, and the parameter is a second.
        prefixes = tuple(f"{name} " for name in dialect.literal_scaling_types)
        self._lifts_strings = not any(name.startswith(prefixes) for name in types)
        self._get_lifted_indexes = lru_cache(_SHAPE_CACHE_SIZE)(self._analyze_shape)

    def lift_literals(self, sql: str) -> tuple[str, dict[str, Any]]:
        """Return an equivalent statement and the values of the parameters that it gained."""
        if len(sql) <= _MAX_SHAPE_LENGTH and LITERAL_PREFIX not in sql:
            pieces = _SIMPLE_LITERAL_PATTERN.split(sql)
            shape = pieces.copy()
            shape[1::2] = ["''" if literal[0] == "'" else "0" for literal in pieces[1::2]]
            indexes = self._get_lifted_indexes(*shape)
            if indexes is not None:
                return _replace_literals(pieces, indexes, self._dialect, self._kept_tokens)
        return lift_literals(sql, self._dialect, self._kept_tokens, self._lifts_strings)

    def _analyze_shape(self, *pieces: str) -> list[int] | None:
        """Return the indexes of the pieces to lift, or None unless the tokenizer finds the same literals."""
        tokens = self._dialect.split_tokens("".join(pieces))
        token_spans = list(pairwise(accumulate(map(len, tokens), initial=0)))
        spans = enumerate(pairwise(accumulate(map(len, pieces), initial=0)))
        literals = {span: index for index, span in spans if index % 2}
        lifted = [
            token_spans[n]
            for n in _find_operands(tokens, self._dialect, self._lifts_strings)
            if _parse_literal(tokens[n], self._dialect) is not None
        ]
        return (
            [literals[span] for span in lifted] if set(lifted) <= set(literals) <= set(token_spans) else None
        )


def lift_literals(
    sql: str, dialect: Dialect, kept_tokens: Container[str] = (), lifts_strings: bool = True
) -> tuple[str, dict[str, Any]]:
    """Like `LiteralLifter.lift_literals`, without a cache."""
    if LITERAL_PREFIX in sql:
        return sql, {}
    tokens = dialect.split_tokens(sql)
    text, values = _replace_literals(
        tokens, _find_operands(tokens, dialect, lifts_strings), dialect, kept_tokens
    )
    return (text, values) if len(values) <= MAX_LIFTED_COUNT else (sql, {})


def _replace_literals(
    pieces: list[str], indexes: list[int], dialect: Dialect, kept_tokens: Container[str]
) -> tuple[str, dict[str, Any]]:
    values: dict[str, Any] = {}
    for index in indexes:
        value = _parse_literal(pieces[index], dialect)
        if value is not None and pieces[index] not in kept_tokens:
            name = f"{LITERAL_PREFIX}{len(values)}"
            values[name] = value
            pieces[index] = f":{name} "
    return "".join(pieces), values


def _find_operands(tokens: list[str], dialect: Dialect, lifts_strings: bool) -> list[int]:
    """Return the indexes of the tokens that start an operand which may be a parameter."""
    token_indexes = [index for index, token in enumerate(tokens) if token != " " and not is_blank(token)]
    words = [tokens[index].upper() for index in token_indexes]
    lifts_outputs = words[:1] == ["INSERT"] and _OUTPUT_REFERENCES.isdisjoint(words)
    for name in map(str.upper, dialect.literal_scaling_types):
        lifts_strings &= name not in words or {("::", name), ("AS", name)}.isdisjoint(pairwise(words))
    indexes = []
    context, opener = _Context.SYNTAX, ""
    enclosing: list[tuple[_Context, str]] = []
    for index, previous, word, following in zip(
        token_indexes, ["", *words], words, [*words[1:], ";"], strict=False
    ):
        if word == "(":
            enclosing.append((context, opener))
            is_next_row = previous == "," and opener == "VALUES" and len(enclosing) == 1
            context, opener = (
                _get_nested_context(context, previous, dialect),
                opener if is_next_row else previous,
            )
        elif word == ")" and enclosing:
            context, opener = enclosing.pop()
        elif word in _CLAUSES:
            if context is not _Context.VERBATIM and previous != "DISTINCT":
                is_insert_source = word == "SELECT" and lifts_outputs and not enclosing
                context, opener = _Context.VALUE if is_insert_source else _CLAUSES[word], word
        elif word == "UPDATE" and previous == "DO":
            context = _Context.SYNTAX
        elif context in _LIFTING_CONTEXTS:
            if word in ("AS", "::"):
                context = _Context.CONDITION  # A type follows, and its modifiers look like arguments.
            elif previous in _OPERAND_PREFIXES:
                is_item = previous in ("(", ",") and following in (",", ")")
                has_type = not is_item or opener in _TYPED_LISTS or not dialect.infers_parameter_types
                if word[0] != "'" or (lifts_strings and has_type and following in _STRING_SUFFIXES):
                    indexes.append(index)
    return indexes


def _get_nested_context(context: _Context, previous: str, dialect: Dialect) -> _Context:
    if context is _Context.VALUE:
        has_operands = previous in _TYPED_LISTS or previous.lower() in (
            "cast",
            *dialect.deterministic_functions,
        )
    else:
        has_operands = context is _Context.SYNTAX
    is_group = previous in _GROUP_PREFIXES and context is not _Context.RESULT
    return context if has_operands or is_group else _Context.VERBATIM


def _parse_literal(token: str, dialect: Dialect) -> Any:
    """Return the value of `token`, or None unless the database is certain to read the same value."""
    match = _LITERAL_PATTERN.fullmatch(token)
    if match is None:
        return None
    if match.lastgroup == "integer":
        return None if token == _SIGN_DEPENDENT_INTEGER else int(token)
    if match.lastgroup == "text":
        return match["text"].replace("''", "'")
    if match.lastgroup == "blob":
        return bytes.fromhex(match["blob"]) if dialect.has_blob_literals else None
    if dialect.has_decimal_type:
        return Decimal(token)
    return float(token) if len(token) <= 16 else None
