"""Finds how a SQLite column spells its UUIDs, because SQLite compares them as text."""

import re
from collections.abc import Callable, Iterable
from itertools import product
from typing import NamedTuple

from dejima.changes import Row
from dejima.sql.text import quote_name

_SAMPLE_SQL = """SELECT {0} FROM (SELECT {0} FROM {1} LIMIT 1000) WHERE typeof({0}) = 'text' LIMIT 32"""
UUID_PATTERN = re.compile(r"(\{)?[0-9a-f]{8}(-?)(?:[0-9a-f]{4}\2){3}[0-9a-f]{12}(?(1)\})", re.IGNORECASE)
_NUMBER_PATTERN = re.compile("[0-9]+(e[0-9]+)?", re.IGNORECASE)


class UuidFormat(NamedTuple):
    is_upper_case: bool
    has_hyphens: bool
    has_braces: bool

    def format_value(self, canonical_text: str) -> str:
        text = canonical_text if self.has_hyphens else canonical_text.replace("-", "")
        text = text.upper() if self.is_upper_case else text
        text = f"{{{text}}}" if self.has_braces else text
        # A column declared UUID has numeric affinity, so it would round such a text.
        return canonical_text if _NUMBER_PATTERN.fullmatch(text) else text


def list_uuid_spellings(canonical_text: str) -> list[str]:
    """Return `canonical_text` in each format."""
    return [UuidFormat(*flags).format_value(canonical_text) for flags in product((False, True), repeat=3)]


def sample_uuid_formats(
    run_query: Callable[[str], Iterable[Row]], table: str, column: str
) -> set[UuidFormat]:
    """Return the formats of the first values of `column`."""
    rows = run_query(_SAMPLE_SQL.format(quote_name(column), quote_name(table)))
    texts = [text for (text,) in rows if UUID_PATTERN.fullmatch(text)]
    cases = {text.isupper() for text in texts if text.lower() != text.upper()} or {False}
    return {UuidFormat(is_upper_case, "-" in text, "{" in text) for text in texts for is_upper_case in cases}
