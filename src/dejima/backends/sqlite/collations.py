"""The collations that compare timestamps, decimals, times and UUIDs by value."""

import re
from collections.abc import Callable
from contextlib import suppress
from datetime import time
from functools import lru_cache, partial

import apsw

from dejima.backends.sqlite.text_formats import UUID_PATTERN
from dejima.model.values import COLLATIONS
from dejima.sql.tokens import fold_name

_CLAUSE_PATTERN = re.compile(f" COLLATE (?:{'|'.join(COLLATIONS)})")
TIME_COLLATION = "dejima_time"
UUID_COLLATION = "dejima_uuid"


@lru_cache(64)
def _get_time_key(text: str) -> str:
    with suppress(ValueError):
        if text[2:3] == ":":
            return time.fromisoformat(text).replace(tzinfo=None).isoformat()
    return "24:00:00" if text == "24:00" else text


@lru_cache(64)
def _get_uuid_key(text: str) -> str:
    return text.strip("{}").replace("-", "").lower() if UUID_PATTERN.fullmatch(text) else text


def _compare_by_key(get_key: Callable[[str], str], left: str, right: str) -> int:
    """`get_key` must keep any other text: SQLite also applies a collation to an enclosing expression."""
    left, right = get_key(left), get_key(right)
    return (left > right) - (left < right)


def register_collations(connection: apsw.Connection) -> None:
    connection.create_collation(TIME_COLLATION, partial(_compare_by_key, _get_time_key))
    connection.create_collation(UUID_COLLATION, partial(_compare_by_key, _get_uuid_key))
    for name, compare_texts in COLLATIONS.items():
        connection.create_collation(name, compare_texts)


def remove_collations(connection: apsw.Connection, query: str) -> str:
    """Return `query` over shared tables without COLLATE, which hides the declared type of a column."""
    definitions = [
        _CLAUSE_PATTERN.sub("", str(sql).removeprefix("CREATE VIEW ")).replace(") AS ", ") AS (", 1) + ")"
        for name, sql in connection.execute("SELECT name, sql FROM temp.sqlite_schema WHERE type = 'view'")
        if str(name) in fold_name(query) and _CLAUSE_PATTERN.search(str(sql))
    ]
    return f"WITH {', '.join(definitions)} SELECT * FROM ({query}\n)" if definitions else query
