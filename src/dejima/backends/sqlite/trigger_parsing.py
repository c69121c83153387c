"""Splits a SQLite CREATE TRIGGER statement into its event and its parsed statements."""

import itertools

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.sql.definitions import Trigger
from dejima.sql.dialect import ParsedTrigger
from dejima.sql.errors import StatementError
from dejima.sql.parsing import parse_statement
from dejima.sql.tokens import is_blank


def parse_trigger(trigger: Trigger) -> ParsedTrigger:
    """RAISE is replaced by a function of its message."""
    tokens = [" " if is_blank(token) else token for token in SQLITE_SYNTAX.split_tokens(trigger.sql)]
    indexes = [index for index, token in enumerate(tokens) if token != " "]
    words = [tokens[index].upper() for index in indexes]
    can_skip_row = False
    for position in range(len(words) - 2):
        if words[position : position + 2] == ["RAISE", "("]:
            can_skip_row |= words[position + 2] == "IGNORE"
            tokens[indexes[position]], tokens[indexes[position + 2]] = "raise_error", "NULL"
    begin = next(
        position
        for position, word in enumerate(words)
        if word == "BEGIN"
        and position > words.index("ON")
        and words[position + 1] in ("SELECT", "INSERT", "REPLACE", "UPDATE", "DELETE", "WITH", "VALUES")
    )
    header = words[:begin]
    ends = [indexes[position] for position, word in enumerate(words) if word == ";" or position == begin]
    texts = ["".join(tokens[start + 1 : end]) for start, end in itertools.pairwise(ends)]
    if words[-1] == ";":
        texts.pop()
    if "WHEN" in header:
        texts.insert(0, "SELECT " + "".join(tokens[indexes[header.index("WHEN")] + 1 : indexes[begin]]))
    try:
        statements = [parse_statement(text, SQLITE_SYNTAX) for text in texts]
    except StatementError as error:
        raise StatementError(error.code, f"trigger {trigger.name}: {error.message}") from None
    event = next(word for word in header if word in ("INSERT", "UPDATE", "DELETE"))
    name_or_keyword, timing = header[header.index(event) - 2 : header.index(event)]
    is_after = timing == "AFTER" and name_or_keyword not in ("TRIGGER", "EXISTS", ".")
    return ParsedTrigger(event.lower(), is_after, can_skip_row, statements)
