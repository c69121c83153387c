"""Finds and edits locking clauses, such as FOR UPDATE SKIP LOCKED, in the text of a statement."""

from typing import NamedTuple

from dejima.sql.syntax import Syntax
from dejima.sql.tokens import Tokens

_STRENGTHS = (("update",), ("share",), ("no", "key", "update"), ("key", "share"))


class LockingClause(NamedTuple):
    """The indexes of its first token and of the token after it."""

    start: int
    stop: int
    skips_locked: bool


def list_locking_clauses(tokens: Tokens) -> list[LockingClause]:
    words = tuple(token.text for token in tokens.items)
    clauses = []
    for start in (index for index, word in enumerate(words) if word == "for"):
        for strength in _STRENGTHS:
            stop = start + 1 + len(strength)
            if words[start + 1 : stop] != strength:
                continue
            separator = "of"
            while words[stop] == separator and stop + 2 < len(words):
                stop, separator = stop + 2, ","
            skips_locked = words[stop : stop + 2] == ("skip", "locked")
            clauses.append(
                LockingClause(start, stop + 2 * skips_locked + (words[stop] == "nowait"), skips_locked)
            )
    return clauses


def remove_locking_clauses(sql: str, syntax: Syntax) -> str:
    """Return `sql` without the locking clauses that only the peer's own locks implement.

    With SKIP LOCKED, the database would skip other rows than those that the peer has locked.
    """
    if "for" not in sql.lower():
        return sql
    tokens = Tokens(sql, syntax)
    for start, stop, skips_locked in reversed(list_locking_clauses(tokens)):
        if skips_locked or not syntax.has_locking_clauses:
            sql = sql[: tokens.items[start].start] + sql[tokens.items[stop - 1].end :]
    return sql
