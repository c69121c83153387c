"""The lexical rules and the built-in functions of MySQL and MariaDB, under the peer's `SQL_MODE`."""

import re
from collections.abc import Sequence
from itertools import pairwise

from dejima.sql.errors import StatementError
from dejima.sql.functions import COMMON_FUNCTIONS, split_names
from dejima.sql.syntax import Syntax
from dejima.sql.text import quote_name, quote_text
from dejima.sql.tokens import COMMON_TOKENS, LETTER_OR_DIGIT, fold_name, is_blank

SQL_MODE = "ANSI_QUOTES,NO_BACKSLASH_ESCAPES,PIPES_AS_CONCAT,NO_AUTO_VALUE_ON_ZERO"
"""Quotes and `||` then mean what they do in the SQL that the engine generates."""
EXECUTABLE_COMMENT_PREFIXES = ("/*!", "/*M!")
SESSION_FUNCTIONS = split_names("get_lock release_all_locks release_lock")

_REFUSED_FUNCTIONS = SESSION_FUNCTIONS | split_names("found_rows load_file row_count")
_COMMENT = r"--(?=[\x00-\x20\x7f]|\Z)[^\n]* | /\*.*?(?:\*/|\Z) | \#[^\n]*"
_TOKEN_PATTERN = re.compile(
    rf"{_COMMENT} | [xXbB]'[^']*'? | (?:`[^`]*`?)+ | \?[0-9]* | @+{LETTER_OR_DIGIT}* {COMMON_TOKENS}",
    re.VERBOSE | re.DOTALL,
)
_ESCAPED_CHARACTERS = {"0": "\0", "b": "\b", "n": "\n", "r": "\r", "t": "\t", "Z": "\x1a"}
_ESCAPED_CHARACTERS |= {"%": r"\%", "_": r"\_"}
_FUNCTIONS = split_names(
    "ascii bin_to_uuid cast char_length character_length conv date date_add date_format date_sub datediff "
    "day elt field find_in_set greatest hex hour if ifnull instr isnull json_array json_contains "
    "json_extract json_length json_object json_type json_unquote json_valid json_value lcase least left "
    "locate lpad md5 minute month repeat reverse right rpad second sha2 substring_index timestampadd "
    "timestampdiff truncate ucase unhex uuid_to_bin year"
)


def build_refusal(construct: str, remedy: str) -> StatementError:
    return StatementError("unsupported_statement", f"a MySQL member does not support {construct}: {remedy}")


class MysqlSyntax(Syntax):
    grammar_name = "mysql"
    name_quotes = '"`'
    overrides_grammar_quoting = True
    folds_quoted_names = True
    max_name_bytes = None
    parameter_marker = "?"
    has_locking_clauses = False  # One connection runs all trials, so it needs no row locks.
    has_typed_casts = False
    keyword_functions = (
        *("CHAR", "CONVERT", "EXTRACT", "GROUP_CONCAT", "JSON_TABLE"),
        *("MATCH", "POSITION", "SUBSTRING", "TRIM", "VALUES"),
    )
    is_comma_join_loose = True
    deterministic_functions = COMMON_FUNCTIONS | _FUNCTIONS
    varying_literals = frozenset[str]()
    has_first_row_subqueries = False

    def split_tokens(self, sql: str) -> list[str]:
        return _TOKEN_PATTERN.findall(sql)

    def check_tokens(self, tokens: Sequence[str]) -> None:
        words = [fold_name(token) for token in tokens if not is_blank(token)]
        if any(token.startswith((*EXECUTABLE_COMMENT_PREFIXES, "#")) for token in tokens):
            raise build_refusal("executable comments and # comments", "remove the comment")
        if any(word[0] == "@" for word in words):
            raise build_refusal("variables", "pass the value as a parameter")
        if words[:1] in (["insert"], ["update"], ["delete"]) and "ignore" in words[1:4]:
            raise build_refusal("IGNORE", "skip the rows with WHERE or ON DUPLICATE KEY UPDATE")
        for word, following in pairwise(words):
            if following == "(" and word.strip('"`') in _REFUSED_FUNCTIONS:
                raise build_refusal(f"{word}()", "remove the call")

    def is_native_parameter(self, token: str) -> bool:
        return token[0] == "?"

    def has_open_body(self, words: Sequence[str]) -> bool:
        return "begin" in words and not {"trigger", "function", "procedure"}.isdisjoint(words)

    def quote_table(self, name: str) -> str:
        return quote_name(name)

    def format_empty_list_test(self, is_negated: bool) -> str:
        return f"{'NOT ' * is_negated}IN (SELECT NULL WHERE FALSE)"


MYSQL_SYNTAX = MysqlSyntax()


def standardize_sql(sql: str, sql_mode: str) -> str:
    """Rewrite `sql`, which a server reads under `sql_mode`, to have the same meaning under `SQL_MODE`.

    Comments are removed, apart from the text of an executable one.
    """
    modes = sql_mode.split(",")
    escape = "" if "NO_BACKSLASH_ESCAPES" in modes else r"\\.|"
    name_quotes = '`"' if "ANSI_QUOTES" in modes else "`"
    quoted = "|".join(
        f"{quote}(?:{'' if quote in name_quotes else escape}[^{quote}]|{quote}{quote})*+{quote}"
        for quote in "'\"`"
    )

    def convert_token(match: re.Match[str]) -> str:
        token = match[0]
        if token.startswith(EXECUTABLE_COMMENT_PREFIXES):
            return f" {standardize_sql(re.sub(r'^/[*]M?![0-9]*', '', token[:-2]), sql_mode)} "
        if token[0] in name_quotes:
            return quote_name(token[1:-1].replace(token[0] * 2, token[0]))
        if token[0] in "'\"":
            return quote_text(re.sub(escape + token[0] * 2, _unescape_character, token[1:-1], flags=re.S))
        return {"||": token if "PIPES_AS_CONCAT" in modes else " OR ", "&&": " AND "}.get(token, " ")

    return re.sub(rf"{_COMMENT} | {quoted} | \|\| | &&", convert_token, sql, flags=re.VERBOSE | re.DOTALL)


def _unescape_character(match: re.Match[str]) -> str:
    return _ESCAPED_CHARACTERS.get(match[0][1], match[0][1])
