"""Analyzes the body of a PL/pgSQL trigger function, as far as its tokens allow."""

from collections.abc import Callable

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.tokens import Tokens, split_statements, split_words

_CONDITION_KEYWORDS = ("if", "elsif", "elseif")
_SQL_KEYWORDS = ("select", "with", "insert", "update", "delete")


def list_assigned_columns(body: str) -> tuple[str, ...] | None:
    """Return the columns that `body` may assign in NEW, or None if it may change NEW or OLD otherwise."""
    columns = []
    for statement in split_statements(body, POSTGRESQL_SYNTAX):
        words = ["begin", *split_words(statement, POSTGRESQL_SYNTAX), "", "", ""]
        has_targets = not {"alias", "call", "fetch", "for", "foreach", "get"}.isdisjoint(words)
        is_into_list = False
        for index, word in enumerate(words):
            previous = words[index - 1]
            if word in ("into", "from"):
                is_into_list = word == "into" and previous != "insert"
            is_target = (
                has_targets or is_into_list or previous in ("begin", "declare", "else", "loop", "then")
            )
            if word in ("new", "old") and is_target:
                if (word, words[index + 1]) != ("new", "."):
                    return None
                columns.append(words[index + 2])
    return tuple(columns)


def list_returned_values(body: str) -> set[str]:
    """Return the words after each RETURN of `body`, such as "new" or "null"."""
    statements = (split_words(sql, POSTGRESQL_SYNTAX) for sql in split_statements(body, POSTGRESQL_SYNTAX))
    return {" ".join(words[words.index("return") + 1 :]) for words in statements if "return" in words}


def extract_statements(body: str, is_relevant: Callable[[str], bool]) -> list[str] | None:
    """Return SQL statements that access the same rows as the parts of `body` for which `is_relevant` holds.

    Return None if such a part is not a condition, an assignment, a query or a write.
    """
    statements = []
    for text in filter(is_relevant, split_statements(body, POSTGRESQL_SYNTAX)):
        tokens, start = Tokens(text, POSTGRESQL_SYNTAX), 0
        end = len(tokens.items) - 1
        while start < end and tokens[start] in ("begin", "else", *_CONDITION_KEYWORDS):
            if tokens[start] in _CONDITION_KEYWORDS:
                condition_start, start = start + 1, tokens.find_token(start, "then")
                statements.append(f"SELECT {tokens.get_text(condition_start, start)}")
            start += 1
        if start >= end or not is_relevant(tokens.get_text(start, end)):
            continue
        if tokens[start] == "perform":
            statements.append(f"SELECT {tokens.get_text(start + 1, end)}")
        elif tokens[start] in _SQL_KEYWORDS:
            statements.append(_remove_into_clause(tokens, start, end))
        elif (sign := tokens.find_token(start, "=")) < end and sign - start <= 4:
            statements.append(f"SELECT {tokens.get_text(sign + 1, end)}")
        else:
            return None
    return list(filter(is_relevant, statements))


def _remove_into_clause(tokens: Tokens, start: int, end: int) -> str:
    keyword = tokens.find_token(start, "into")
    if tokens[keyword - 1] == "insert":
        keyword = tokens.find_token(keyword + 1, "into")
    if keyword == end:
        return tokens.get_text(start, end)
    stop = keyword + 2 + (tokens[keyword + 1] == "strict")
    while stop < end and tokens[stop] in (",", "."):
        stop += 2
    return f"{tokens.get_text(start, keyword)} {tokens.get_text(stop, end) if stop < end else ''}"
