"""Quotes names and text. This module does not import the SQL parser."""

from collections.abc import Iterable


def quote_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def quote_names(names: Iterable[str]) -> str:
    return ", ".join(map(quote_name, names))


def quote_text(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"
