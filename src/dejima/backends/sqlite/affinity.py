"""The type affinity of SQLite columns (https://sqlite.org/datatype3.html)."""

import re


def get_affinity(declared_type: str) -> str:
    """Return the affinity of a column type, in lower case."""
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
