"""Finds the uses of `dejima_origin()`. A member without any does no work for that function."""

from collections.abc import Iterable

from dejima.config.model import PeerConfig
from dejima.sql.syntax import Syntax
from dejima.sql.tokens import split_words

ORIGIN_FUNCTION = "dejima_origin"


def find_origin_readers(
    config: PeerConfig, definitions: Iterable[tuple[str, str]], dialect: Syntax
) -> frozenset[str]:
    """Return `ORIGIN_FUNCTION` and the functions and views that lead to it, or nothing if it is unused.

    `definitions` has the name and the SQL of each schema object. The name is "" if no query can use it.
    """
    texts = list(definitions)
    if not any(ORIGIN_FUNCTION in sql.lower() for _, sql in [*texts, ("", repr(config.shares))]):
        return frozenset()
    references = [(name, set(split_words(sql, dialect))) for name, sql in texts if name]
    names = {ORIGIN_FUNCTION}
    while callers := {name for name, words in references if not names.isdisjoint(words)} - names:
        names |= callers
    return frozenset(names)
