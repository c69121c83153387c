"""The lexical rules and the built-in functions of PostgreSQL."""

import re
from collections.abc import Sequence
from itertools import pairwise

from dejima.config.model import ColumnType
from dejima.sql.functions import COMMON_FUNCTIONS, split_names
from dejima.sql.syntax import Syntax
from dejima.sql.text import quote_name
from dejima.sql.tokens import COMMON_TOKENS, LETTER, LETTER_OR_DIGIT

_ESCAPED_TEXT = r"(?:[^'\\]++|\\.?|'')*+"
_CONTINUATION = r"'[ \t\f]*+(?:--[^\r\n]*+)?+[\r\n](?:[ \t\r\n\f\v]++|--[^\r\n]*+)*+'"
"""PostgreSQL joins strings that a line break separates, and the first one's prefix applies to all."""
_TOKEN_PATTERN = re.compile(
    rf"""--[^\r\n]* | /\* | [eE]'{_ESCAPED_TEXT}(?:{_CONTINUATION}{_ESCAPED_TEXT})*+'? | [bBxX]'[^']*'?
    | (\$(?:{LETTER}{LETTER_OR_DIGIT}*)?\$).*?(?:\1|\Z) | \$[0-9]+
    | (?<=\w):(?!:) {COMMON_TOKENS}""",
    re.VERBOSE | re.DOTALL,
)
_COMMENT_DELIMITER_PATTERN = re.compile(r"/\*|\*/")
_FUNCTIONS = split_names(
    "ascii btrim char_length chr convert_from convert_to date_part date_trunc decode div encode greatest "
    "initcap json_build_array json_build_object jsonb_array_length jsonb_build_array jsonb_build_object "
    "jsonb_extract_path jsonb_extract_path_text jsonb_set jsonb_typeof least left lpad make_date md5 repeat "
    "reverse right rpad split_part strpos timezone to_json to_jsonb to_timestamp translate"
)

NUMERIC_TEXT_TYPES = (ColumnType.INTEGER, ColumnType.FLOAT)
"""A `numeric` arrives as text. No other text can be in a column of these shared types."""


class PostgresqlSyntax(Syntax):
    grammar_name = "postgres"
    name_quotes = '"'
    overrides_grammar_quoting = False
    folds_quoted_names = False
    max_name_bytes = 63
    parameter_marker = "$"
    has_locking_clauses = True
    has_typed_casts = True
    keyword_functions = (
        *("CAST", "EXTRACT", "JSON_OBJECT", "JSON_TABLE", "OVERLAY"),
        *("POSITION", "SUBSTRING", "TRIM", "XMLELEMENT", "XMLTABLE"),
    )
    is_comma_join_loose = True
    deterministic_functions = COMMON_FUNCTIONS | _FUNCTIONS
    varying_literals = frozenset[str]()
    has_first_row_subqueries = False

    def split_tokens(self, sql: str) -> list[str]:
        if "/*" not in sql:
            return [match[0] for match in _TOKEN_PATTERN.finditer(sql)]
        tokens, start = [], 0
        while match := _TOKEN_PATTERN.match(sql, start):
            end = _find_comment_end(sql, start) if match[0] == "/*" else match.end()
            tokens.append(sql[start:end])
            start = end
        return tokens

    def is_native_parameter(self, token: str) -> bool:
        return token[0] == "$" and token[1:].isdigit()

    def has_open_body(self, words: Sequence[str]) -> bool:
        return ("begin", "atomic") in pairwise(words) and tuple(words[-2:]) != ("atomic", "end")

    def quote_table(self, name: str) -> str:
        """`name` may start with a schema."""
        return ".".join(map(quote_name, name.split(".", 1)))

    def format_empty_list_test(self, is_negated: bool) -> str:
        return " <> ALL ('{}')" if is_negated else " = ANY ('{}')"


POSTGRESQL_SYNTAX = PostgresqlSyntax()


def _find_comment_end(sql: str, start: int) -> int:
    """Return the offset after the block comment at `start`, which may contain others."""
    depth = 0
    for delimiter in _COMMENT_DELIMITER_PATTERN.finditer(sql, start):
        depth += 1 if delimiter[0] == "/*" else -1
        if depth == 0:
            return delimiter.end()
    return len(sql)
