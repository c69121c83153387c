"""The lexer. It is lossless, takes linear time and is fast enough to run on every write."""

from collections.abc import Callable
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple

from dejima.sql.syntax import Syntax

LETTER = r"[^\x00-@\[-^`{-\x7f]"  # A-Z, a-z, underscore and everything past ASCII.
LETTER_OR_DIGIT = r"[^\x00-/:-@\[-^`{-\x7f]"
COMMON_TOKENS = rf"""
    | [ \t\r\n\f\v]+
    | '[^']*+(?:''[^']*+)*+'? | "[^"]*+(?:""[^"]*+)*+"?
    | :: | :?{LETTER}(?:{LETTER_OR_DIGIT}++|\$)*+
    | (?:[0-9][0-9_]*\.?|\.[0-9])(?:[eE][+-]|{LETTER_OR_DIGIT})*+
    | .
"""
_BLANK_PREFIXES = (" ", "\t", "\r", "\n", "\f", "\v", "--", "/*")
_ASCII_LOWER_CASE = str.maketrans("ABCDEFGHIJKLMNOPQRSTUVWXYZ", "abcdefghijklmnopqrstuvwxyz")


def is_blank(token: str) -> bool:
    """Return whether `token` is white space or a comment."""
    return token.startswith(_BLANK_PREFIXES)


def is_parameter(token: str) -> bool:
    """Return whether `token` is a `:name` parameter."""
    return token[0] == ":" and token not in (":", "::")


def fold_name(name: str) -> str:
    """Return `name` with its ASCII letters in lower case. No database folds other letters."""
    return name.lower() if name.isascii() else name.translate(_ASCII_LOWER_CASE)


def normalize_name(token: str, syntax: Syntax) -> str:
    """Return the catalog name that an identifier stands for. Any other token is only folded."""
    if token[0] not in syntax.name_quotes:
        return fold_name(token)
    name = token[1:-1].replace(token[-1] * 2, token[-1])
    return fold_name(name) if syntax.folds_quoted_names else name


def split_words(sql: str, syntax: Syntax) -> list[str]:
    """Return the normalized tokens of `sql`, without blanks."""
    return [normalize_name(token, syntax) for token in syntax.split_tokens(sql) if not is_blank(token)]


@lru_cache(4096)
def mask_constants(sql: str, syntax: Syntax) -> str:
    """Return `sql` with the same value in all integers and in all strings."""
    tokens = syntax.split_tokens(sql)
    return "".join("0" if each.isdecimal() else "''" if each[0] == "'" else each for each in tokens)


def mask_integers(sql: str, syntax: Syntax) -> str:
    """Like `mask_constants`, but keep the strings, which SQLite also accepts as names."""
    return "".join("1" if each.isdecimal() else each for each in syntax.split_tokens(sql))


def replace_parameters(sql: str, syntax: Syntax, get_replacement: Callable[[str], str]) -> str:
    """Replace each `:name` outside quotes and comments with `get_replacement(name)`."""
    tokens = syntax.split_tokens(sql)
    return "".join(get_replacement(token[1:]) if is_parameter(token) else token for token in tokens)


class Token(NamedTuple):
    text: str
    """Folded to lower case, with any quotes."""
    start: int
    end: int


class Tokens:
    """The tokens of `sql` without blanks and followed by a semicolon, for edits that keep all other text."""

    def __init__(self, sql: str, syntax: Syntax) -> None:
        self.sql = sql
        self.syntax = syntax
        texts = syntax.split_tokens(sql)
        self.items = [
            Token(fold_name(text), end - len(text), end)
            for text, end in zip(texts, accumulate(map(len, texts)), strict=True)
            if not is_blank(text)
        ]
        self.items.append(Token(";", len(sql), len(sql)))

    def __getitem__(self, index: int) -> str:
        return self.items[index].text

    def get_name(self, index: int) -> str:
        """Return the catalog name at `index`. Where SQLite expects a name, it also accepts a string."""
        text = self[index]
        if text[0] == "'":
            return text[1:-1].replace("''", "'")
        return normalize_name(self.get_text(index, index + 1) or text, self.syntax)

    def get_text(self, start: int, stop: int) -> str:
        """Return the SQL of the tokens from index `start` up to, but excluding, `stop`."""
        return self.sql[self.items[start].start : self.items[stop - 1].end]

    def find_token(self, start: int, *texts: str) -> int:
        """Return the index of the next of `texts` outside parentheses, or else of the enclosing end."""
        depth = 0
        for index in range(start, len(self.items)):
            text = self[index]
            if depth == 0 and (text in texts or text in (")", ";")):
                return index
            depth += (text == "(") - (text == ")")
        return len(self.items) - 1

    def split_list(self, opening: int) -> list[tuple[int, int]]:
        """Return the (start, stop) indexes of each item in the parentheses that open at index `opening`."""
        items = [(opening + 1, self.find_token(opening + 1, ","))]
        while self[stop := items[-1][1]] == ",":
            items.append((stop + 1, self.find_token(stop + 1, ",")))
        return items


def split_statements(script: str, syntax: Syntax) -> list[str]:
    """Return the non-empty statements of `script`, without the blanks and the semicolons around them.

    The body of a trigger or a function belongs to its CREATE statement.
    """
    tokens = Tokens(script, syntax)
    statements = []
    start = 0
    while start < len(tokens.items):
        end = _find_statement_end(tokens, start)
        if end > start:
            statements.append(tokens.get_text(start, end))
        start = end + 1
    return statements


def _find_statement_end(tokens: Tokens, start: int) -> int:
    last_index = len(tokens.items) - 1
    end = tokens.find_token(start)
    while tokens[end] != ";":
        end = tokens.find_token(end + 1)
    if tokens[start] != "create":
        return end
    has_body = tokens.syntax.has_open_body([token.text for token in tokens.items[start:end]])
    while has_body and end < last_index and (tokens[end - 2], tokens[end - 1]) != (";", "end"):
        end = tokens.find_token(end + 1)
    return end
