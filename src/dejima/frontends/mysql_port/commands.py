"""Parses the SET and SHOW VARIABLES statements, which the port answers itself."""

from fnmatch import fnmatchcase
from typing import NamedTuple

from dejima.frontends.mysql_port import errors
from dejima.frontends.mysql_port.errors import MysqlError, build_unsupported_error
from dejima.frontends.mysql_port.syntax import unquote_word

IDEMPOTENCY_KEY_VARIABLE = "@dejima_idempotency_key"
_SESSION_SCOPES = ("", "session", "local")
_SCOPES = ("session", "local", "global", "persist", "persist_only")
_CHARACTER_SET_VARIABLES = ("character_set_client", "character_set_connection", "character_set_results")
_NAME_CONDITION_WORDS = ("where", "variable_name", "=", "or", "in", "(", ")", ",")


class Assignment(NamedTuple):
    name: str
    start: int
    stop: int
    """The value consists of the words from index `start` up to this one."""


def split_variable(word: str) -> tuple[str, str]:
    """Return the scope and the name of `@@scope.name` or `@@name`."""
    if not word.startswith("@@"):
        raise build_unsupported_error(f"the user variable {word:.64}", "keep the value in the application")
    scope, _, name = word[2:].rpartition(".")
    return scope, name


def parse_assignments(words: list[str]) -> list[Assignment]:
    """`words` are those of a SET statement."""
    assignments, start, depth = list[Assignment](), 1, 0
    for index, word in enumerate([*words, ","]):
        depth += (word == "(") - (word == ")")
        if word == "," and (depth == 0 or index == len(words)):
            assignments += _parse_item(words[start:index], start)
            start = index + 1
    return assignments


def _parse_item(words: list[str], start: int) -> list[Assignment]:
    scope, stop = "", start + len(words)
    match words:
        case ["names", _] | ["names", _, "collate", _] | ["charset", _]:
            return [Assignment(name, start + 1, start + 2) for name in _CHARACTER_SET_VARIABLES]
        case ["character", "set", _]:
            return [Assignment(name, start + 2, stop) for name in _CHARACTER_SET_VARIABLES]
        case [first, *rest] if first in _SCOPES:
            scope, words = first, rest
    match words:
        case [name, "=", _, *rest] | [name, ":", "=", _, *rest]:
            if name[0] == "@" and name != IDEMPOTENCY_KEY_VARIABLE:
                scope, name = split_variable(name)
            if scope not in _SESSION_SCOPES:
                raise build_unsupported_error(f"SET {scope.upper():.40}", "connect to the server directly")
            return [Assignment(unquote_word(name).lower(), stop - len(rest) - 1, stop)]
    raise MysqlError(errors.PARSE_ERROR, "SET takes NAMES, TRANSACTION, or a list of `variable = value`")


def filter_variables(rows: list[tuple[str, str]], condition: list[str]) -> list[tuple[str, str]]:
    """`condition` has the words that follow SHOW VARIABLES."""
    strings = [unquote_word(word).lower() for word in condition if word[0] == "'"]
    if condition[:1] == ["like"] and len(condition) == 2 and strings:
        pattern = strings[0][:256].translate(str.maketrans("%_*?[", "*?\0\0\0")).replace("\\?", "_")
        return [row for row in rows if fnmatchcase(row[0], pattern)]
    if any(word[0] != "'" and unquote_word(word).lower() not in _NAME_CONDITION_WORDS for word in condition):
        raise build_unsupported_error(
            "this condition in SHOW VARIABLES", "use LIKE or Variable_name IN (...)"
        )
    return [row for row in rows if not condition or row[0] in strings]
