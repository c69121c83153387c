"""Reads a client's SQL under its `sql_mode`, and translates it to the quoting that the engine expects."""

import re
from collections.abc import Callable, Sequence
from decimal import Decimal
from functools import cache
from typing import Any, NamedTuple

from msgspec import Struct

from dejima.backends.mysql.native_results import ServerProfile
from dejima.backends.mysql.syntax import standardize_sql
from dejima.backends.mysql.values import format_literal
from dejima.frontends.mysql_port import errors
from dejima.frontends.mysql_port.errors import MysqlError, build_unsupported_error
from dejima.frontends.mysql_port.results import UTF8MB4, CharacterSet
from dejima.frontends.pgwire.errors import check_limit
from dejima.model.transactions import Statement
from dejima.sql.functions import split_names
from dejima.sql.templates import LONG_SQL_LENGTH, MAX_SQL_LENGTH
from dejima.sql.text import quote_name

LEXICAL_MODES = frozenset(("ANSI_QUOTES", "NO_BACKSLASH_ESCAPES", "PIPES_AS_CONCAT"))
WRITE_KEYWORDS = ("insert", "replace", "update", "delete")
SESSION_FUNCTIONS = ("last_insert_id", "row_count", "connection_id")
"""Without arguments, these return the state of the client's session."""

_STATEMENT_KEYWORDS = ("select", *WRITE_KEYWORDS)
_TABLE_PREFIXES = ("from", "join", "into", "update")
_SELECT_LIST_ENDS = (",", "from", "limit", "where", "union", ";")
_OPERAND_PREFIXES = ("binary", "collate", ".", "|", "-", "+")
_INTRODUCERS = ("_binary", "n", "_utf8", "_utf8mb3", "_utf8mb4")
_STATELESS_CALLS = split_names("concat convert_tz database replace schema select user version")
_STATEFUL_WORDS = split_names(
    "current_date current_time current_timestamp from localtime localtimestamp table"
)
_REPLACEMENTS = {"&&": " AND ", "||": " OR ", "-": "- "}
_SURROGATE_PATTERN = re.compile("[\udc80-\udcff]")
_HEXADECIMAL_PATTERN = re.compile("(?:[0-9a-fA-F]{2})*")
_MYSQL_ONLY_VERSIONS = range(50700, 100000)
"""MariaDB ignores a comment with one of these."""


class Lexicon(NamedTuple):
    """What the meaning of a client's text depends on."""

    sql_mode: str
    """Only its `LEXICAL_MODES`."""
    character_set: CharacterSet
    server: ServerProfile


class InlineValue(NamedTuple):
    """A parameter that only SQL can express."""

    sql: str


class Translation(Struct):
    pieces: list[str] = []
    """The tokens and the blanks."""
    words: list[str] = []
    """The tokens without blanks. Those without quotes are in lower case."""
    piece_indexes: list[int] = []
    """The index of each of `words` in `pieces`."""
    constants: dict[str, str | bytes] = {}
    """The parameters that replace long or binary literals."""
    parameter_indexes: list[int] = []
    """The index of each `?` in `words`."""
    session_values: dict[int, str] = {}
    """By index in `pieces`, the variable or the function whose value replaces the piece."""
    suffixes: dict[int, str] = {}
    """By index in `pieces`, added SQL, such as the column name that a replaced piece would lose."""
    keyword: str = ""
    """The first one after any parentheses and WITH clause."""
    settings: dict[str, str] = {}
    """The values of variables for this statement only."""
    has_limit: bool = False
    locks_rows: bool = False
    has_nowait: bool = False
    reads_client_state: bool = False
    """Always False, because `bind_values` inlines that state."""

    def is_stateless(self) -> bool:
        """Return whether this is a query that reads neither the clock nor a table, not even in a function."""
        words = self.words
        if self.keyword != "select" or not _STATEFUL_WORDS.isdisjoint(words):
            return False
        calls = (words[index - 1] for index, word in enumerate(words) if word == "(")
        return all(name in _STATELESS_CALLS or name in SESSION_FUNCTIONS or name == "," for name in calls)

    def bind_values(self, values: Sequence[Any], get_session_value: Callable[[str], Any]) -> Statement:
        """`values` has one for each `?`."""
        pieces, parameters = self.pieces.copy(), dict[str, Any](self.constants)
        for index, name in self.session_values.items():
            sql = format_literal(value := get_session_value(name))
            if type(value) is int and self.suffixes.get(index, "").startswith("AS"):  # It is a BIGINT column.
                sql = f"CAST({sql} | 0 AS {'SIGNED' if name == 'row_count' or value < 0 else 'UNSIGNED'})"
            pieces[index] = f" {sql} "
        for number, (index, value) in enumerate(zip(self.parameter_indexes, values, strict=True)):
            if self._is_row_limit(index) and isinstance(value, float | str):  # Some drivers send no integers.
                value = _convert_row_limit(value)
            if isinstance(value, InlineValue):
                pieces[self.piece_indexes[index]] = f" {value.sql} "
            else:
                pieces[self.piece_indexes[index]], parameters[f"p{number}"] = f" :p{number} ", value
        for index, suffix in self.suffixes.items():
            pieces[index] += suffix
        return Statement("".join(pieces).strip(), parameters)

    def slice_words(self, start: int, stop: int) -> "Translation":
        """Return a query for the expression from index `start` of `words` up to `stop`."""
        first, last = self.piece_indexes[start], self.piece_indexes[stop - 1]
        values = {
            index - first + 1: name for index, name in self.session_values.items() if first <= index <= last
        }
        return Translation(
            ["SELECT ", *self.pieces[first : last + 1]], constants=self.constants, session_values=values
        )

    def _is_row_limit(self, index: int) -> bool:
        words = self.words
        return words[index - 1] in ("limit", "offset") or (
            words[index - 1],
            words[index - 3 : index - 2],
        ) == (",", ["limit"])


def _convert_row_limit(value: float | str) -> int:
    if not re.fullmatch(r"[0-9]{1,18}(\.0)?", text := str(value)):
        raise MysqlError(errors.WRONG_ARGUMENTS, f"the parameter {value!r:.40} of LIMIT is not a row count")
    return int(Decimal(text))


def convert_text(text: str, character_set: CharacterSet) -> str | bytes | InlineValue:
    """Return the value of a string, whose invalid bytes are surrogates. A BLOB gets the same bytes."""
    if text.isascii():
        return text
    if character_set.encoding != UTF8MB4.encoding:
        return InlineValue(
            f"_{character_set.name} x'{text.encode(character_set.encoding, 'surrogateescape').hex()}'"
        )
    return text.encode(errors="surrogateescape") if _SURROGATE_PATTERN.search(text) else text


def unquote_word(word: str) -> str:
    """Return the value of a string or a name in `Translation.words`."""
    return word[1:-1].replace(word[0] * 2, word[0]) if word[0] in "'\"`" else word


@cache
def _compile_token_pattern(sql_mode: str) -> re.Pattern[str]:
    name_quotes = '`"' if "ANSI_QUOTES" in sql_mode else "`"
    escape = "" if "NO_BACKSLASH_ESCAPES" in sql_mode else r"\\"

    def build_quoted_pattern(quotes: str, escape: str) -> str:
        escaped = escape and f"|{escape}."
        return "|".join(f"{each}(?:[^{each}{escape}]++|{each}{each}{escaped})*+{each}" for each in quotes)

    return re.compile(
        rf"""(?P<word>[0-9a-zA-Z_$\x80-\U0010ffff]++|[(),.=<>])
        | (?P<blank>[ \t\r\n\f\v]++)
        | (?P<name>{build_quoted_pattern(name_quotes, "")})
        | (?P<string>{build_quoted_pattern("'" if '"' in name_quotes else chr(34) + "'", escape)})
        | (?P<executable>/\*(?P<mariadb>M)?!(?P<version>[0-9]{{5,6}})?(?=.*?\*/))
        | (?P<comment>--(?=[\x00-\x20\x7f]|\Z)[^\n]*+ | \#[^\n]*+ | /\*.*?\*/)
        | (?P<unterminated>['"`]|/\*)
        | (?P<variable>@@?[\w.$]++)
        | (?P<operator>&& | -(?=-) {"" if "PIPES_AS_CONCAT" in sql_mode else "| [|][|]"})
        | (?P<other>.)""",
        re.VERBOSE | re.DOTALL,
    )


def _is_executed(comment: re.Match[str], server: ServerProfile) -> bool:
    version = int(comment["version"] or 0)
    if not server.is_mariadb:
        return not comment["mariadb"] and version <= server.version_number
    return version <= server.version_number and bool(
        comment["mariadb"] or version not in _MYSQL_ONLY_VERSIONS
    )


def translate_statement(script: str, offset: int, lexicon: Lexicon) -> tuple[Translation, int]:
    """Return the statement of `script` that starts at `offset`, and the offset after its semicolon."""
    translation, match_token = Translation(), _compile_token_pattern(lexicon.sql_mode).match
    pieces, words, piece_indexes = translation.pieces, translation.words, translation.piece_indexes
    sql_length, is_in_comment = 0, False
    while match := match_token(script, offset):
        kind, token, offset = match.lastgroup, match[0], match.end()
        word = ""
        if kind == "word":
            word = token.lower()
        elif kind == "blank":
            pass
        elif kind == "string":
            token = _translate_string(token, translation, lexicon)
            word = token.strip()
        elif kind == "comment":
            token = " "
        elif kind == "executable" and is_in_comment:
            raise MysqlError(errors.PARSE_ERROR, f"the comment at offset={match.start()} is nested")
        elif kind == "executable":
            token = " "
            if not (is_in_comment := _is_executed(match, lexicon.server)):
                offset = script.index("*/", offset) + 2
        elif kind == "unterminated":
            raise MysqlError(errors.PARSE_ERROR, f"the {token} at offset={match.start()} is not closed")
        elif is_in_comment and script.startswith("*/", offset - 1) and kind == "other":
            token, offset, is_in_comment = " ", offset + 1, False
        elif token == ";":
            break
        else:
            word = token.lower() if kind == "variable" else token
            token = _REPLACEMENTS[token] if kind == "operator" else token
        if word:
            words.append(word)
            piece_indexes.append(len(pieces))
        pieces.append(token)
        if (sql_length := sql_length + len(token)) > MAX_SQL_LENGTH:
            check_limit("sql_length", sql_length, MAX_SQL_LENGTH)
    if not script.isascii() and any(map(_SURROGATE_PATTERN.search, pieces)):
        raise MysqlError(errors.PARSE_ERROR, f"a name is not valid {lexicon.character_set.name}")
    if words[:2] == ["set", "statement"] and "for" in words:
        _remove_statement_settings(translation)
    _analyze_words(translation, lexicon.server.database)
    if "like" in words and words[0] != "show" and "NO_BACKSLASH_ESCAPES" not in lexicon.sql_mode:
        _add_like_escapes(translation)
    return translation, offset


def _translate_string(token: str, translation: Translation, lexicon: Lexicon) -> str:
    """Return the SQL for a string literal. A long or binary one becomes a parameter."""
    sql = standardize_sql(token, lexicon.sql_mode) if token[0] == '"' or "\\" in token else token
    words, character_set = translation.words, lexicon.character_set
    is_adjacent = token[0] == "'" and translation.piece_indexes[-1:] == [len(translation.pieces) - 1]
    previous = words[-1] if words and (is_adjacent or words[-1][0] == "_") else ""
    if previous.endswith("'") or token[0] == '"':  # Adjacent quotes would be an escape.
        sql = f" {sql}"
    fits_text = len(sql) <= LONG_SQL_LENGTH and "\0" not in sql
    if fits_text and sql.isascii() and previous != "_binary":
        return sql
    text = unquote_word(sql.lstrip())
    value: str | bytes | InlineValue
    if previous == "x" and _HEXADECIMAL_PATTERN.fullmatch(text):
        value = bytes.fromhex(text)
    elif previous in _INTRODUCERS:
        data = text.encode(character_set.encoding, "surrogateescape")
        value = (
            data if previous == "_binary" else convert_text(data.decode(errors="surrogateescape"), UTF8MB4)
        )
    else:
        value, previous = convert_text(text, character_set), ""
    while previous:  # The value replaces its prefixes, of which `_binary x'00'` has two.
        words.pop()
        del translation.pieces[translation.piece_indexes.pop() :]
        previous = "_binary" if words[-1:] == ["_binary"] else ""
    if isinstance(value, InlineValue):
        return f" {value.sql}"
    if isinstance(value, str) and fits_text:
        return f" {format_literal(value)}"
    translation.constants[name := f"c{len(translation.constants)}"] = value
    return f" :{name} "


def _remove_statement_settings(translation: Translation) -> None:
    """MariaDB's drivers send a statement's limits as `SET STATEMENT name = value FOR ...`."""
    count = translation.words.index("for") + 1
    for text in "".join(translation.words[2 : count - 1]).split(","):
        name, _, value = text.partition("=")
        if name not in ("max_statement_time", "sql_select_limit"):
            raise build_unsupported_error(f"SET STATEMENT {name:.64}", "set the variable for the session")
        translation.settings[name] = value
    end = translation.piece_indexes[count - 1] + 1
    translation.pieces[:end] = [""] * end
    del translation.words[:count], translation.piece_indexes[:count]


def _add_like_escapes(translation: Translation) -> None:
    """Under the peer's NO_BACKSLASH_ESCAPES, a pattern would have no escape character."""
    words = [*translation.words, ";", ";"]
    ends, openings = dict[int, int](), list[int]()
    for index, word in enumerate(words):
        if word in ("(", "case"):
            openings.append(index)
        elif openings and (word == ")" or (word == "end" and words[openings[-1]] == "case")):
            ends[openings.pop()] = index
    for index, word in enumerate(translation.words):
        if word == "like" and words[index - 1] != "sounds" and words[index + 1] != ";":
            last = _find_operand_end(words, index + 1, ends, translation)
            if words[last + 1] != "escape" and last < len(translation.words):
                suffix_index = translation.piece_indexes[last]
                translation.suffixes[suffix_index] = " ESCAPE '\\' " + translation.suffixes.get(
                    suffix_index, ""
                )


def _find_operand_end(words: list[str], index: int, ends: dict[int, int], translation: Translation) -> int:
    """Return the index of the last word of the simple expression that starts at `index`."""
    while True:
        index = ends.get(index, index)
        if index + 1 >= len(translation.words) or words[index + 1] == "like":
            return index
        word, following = words[index], words[index + 1]
        is_concatenation = translation.pieces[translation.piece_indexes[index + 1]] == "|"
        is_call = following == "(" and word[0] not in "')"
        is_prefix = word in _OPERAND_PREFIXES or (word[0] == "_" and following == "x")
        if not (
            is_prefix or is_call or is_concatenation or following in (".", "collate") or following[0] == "'"
        ):
            return index
        index += 1


def _analyze_words(translation: Translation, database: str) -> None:
    words, pieces, piece_indexes = translation.words, translation.pieces, translation.piece_indexes
    keyword = words[0] if words else ""
    depth, is_in_select_list = 0, False
    for index, word in enumerate(words):
        stop = index + 1
        if word == "(" or word == ")":
            depth += 1 if word == "(" else -1
        elif word == "select" or word == "from":
            is_in_select_list = word == "select" if depth == 0 else is_in_select_list
        elif word == "limit":
            translation.has_limit |= depth == 0
        elif word == "for":
            translation.locks_rows |= words[stop : stop + 1] in (["update"], ["share"])
        elif word == "lock" and words[stop : stop + 3] == ["in", "share", "mode"]:
            translation.locks_rows = True  # The back end removes only the standard clause.
            for piece_index, text in zip(
                piece_indexes[index : index + 4], ("FOR", "SHARE", "", ""), strict=True
            ):
                pieces[piece_index] = text
        elif word == "nowait":
            translation.has_nowait = translation.locks_rows
        elif word == "." and index > 1 and unquote_word(pieces[piece_indexes[index - 1]]) == database:
            if keyword != "show" and (
                words[index - 2] in _TABLE_PREFIXES or words[stop + 1 : stop + 2] == ["."]
            ):
                pieces[piece_indexes[index - 1]], pieces[piece_indexes[index]] = " ", ""
        elif word[0] in "@?" or (word in SESSION_FUNCTIONS and words[stop : stop + 2] == ["(", ")"]):
            stop += 2 * (word in SESSION_FUNCTIONS)
            first, last = piece_indexes[index], piece_indexes[stop - 1]
            is_item = is_in_select_list and depth == 0 and words[index - 1] in ("select", ",")
            if is_item and (stop == len(words) or words[stop] in _SELECT_LIST_ENDS):
                translation.suffixes[first] = f"AS {quote_name(''.join(pieces[first : last + 1]))} "
            pieces[first + 1 : last + 1] = [""] * (last - first)
            if word == "?":
                translation.parameter_indexes.append(index)
            else:
                translation.session_values[first] = word
        if keyword == "(" or (keyword == "with" and depth == 0 and word in _STATEMENT_KEYWORDS):
            keyword = word
    translation.keyword = "select" if keyword == "with" else keyword
