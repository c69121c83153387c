"""Quoting and type names. This module does not import the SQL parser."""

import re
from collections.abc import Iterable


def quote_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def quote_names(names: Iterable[str]) -> str:
    return ", ".join(map(quote_name, names))


def quote_table(name: str, dialect: str) -> str:
    """Quote a catalog name, which in PostgreSQL may start with a schema."""
    return ".".join(map(quote_name, name.split(".", 1) if dialect == "postgres" else [name]))


def quote_text(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def get_affinity(declared_type: str) -> str:
    """Return the SQLite affinity of a column type, in lower case."""
    name = declared_type.lower()
    for affinity, pattern in (
        ("integer", "int"),
        ("text", "char|clob|text"),
        ("blob", "blob|^$"),
        ("real", "real|floa|doub"),
    ):
        if re.search(pattern, name):
            return affinity
    return "numeric"
