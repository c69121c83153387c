"""The lexical rules and the built-in functions of SQLite."""

import re
from collections.abc import Sequence

from dejima.sql.functions import COMMON_FUNCTIONS, TIME_FUNCTIONS, split_names
from dejima.sql.syntax import Syntax
from dejima.sql.text import quote_name
from dejima.sql.tokens import COMMON_TOKENS, LETTER_OR_DIGIT

_TOKEN_PATTERN = re.compile(
    rf"""--[^\n]* | /\*.*?(?:\*/|\Z) | [xX]'[^']*'? | (?:`[^`]*`?)+ | \[[^\]]*\]?
    | \?[0-9]* | :[0-9]{LETTER_OR_DIGIT}* | [@$](?:{LETTER_OR_DIGIT}|\$)+ {COMMON_TOKENS}""",
    re.VERBOSE | re.DOTALL,
)
_FUNCTIONS = split_names(
    "cast char glob hex if ifnull iif instr json json_array json_extract json_insert json_object json_patch "
    "json_quote json_remove json_replace json_set json_type json_valid like log2 printf quote typeof unhex "
    "unicode"
)


class SqliteSyntax(Syntax):
    grammar_name = "sqlite"
    name_quotes = '"`['
    overrides_grammar_quoting = False
    folds_quoted_names = True
    max_name_bytes = None
    parameter_marker = "?"
    has_locking_clauses = False
    has_typed_casts = False
    keyword_functions = ()
    is_comma_join_loose = False
    deterministic_functions = COMMON_FUNCTIONS | TIME_FUNCTIONS | _FUNCTIONS
    varying_literals = frozenset(["'utc'"])  # It converts from the machine's time zone.
    has_first_row_subqueries = True

    def split_tokens(self, sql: str) -> list[str]:
        return _TOKEN_PATTERN.findall(sql)

    def is_native_parameter(self, token: str) -> bool:
        return token[0] in "?@$"

    def has_open_body(self, words: Sequence[str]) -> bool:
        return "trigger" in words[1:3] and "begin" in words

    def quote_table(self, name: str) -> str:
        return quote_name(name)

    def format_empty_list_test(self, is_negated: bool) -> str:
        return "NOT IN ()" if is_negated else "IN ()"


SQLITE_SYNTAX = SqliteSyntax()
