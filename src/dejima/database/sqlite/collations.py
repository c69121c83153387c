"""The collations that make a shared table compare its timestamps and decimals by value."""

import re

import apsw

from dejima.sql.tokens import fold_name
from dejima.values import COLLATIONS

_CLAUSE_PATTERN = re.compile(f" COLLATE (?:{'|'.join(COLLATIONS)})")


def register_collations(connection: apsw.Connection) -> None:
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
