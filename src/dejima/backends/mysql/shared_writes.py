"""Turns a write to a shared table into a query for its rows. The server has no INSTEAD OF triggers."""

from collections.abc import Sequence

from dejima.backends.mysql.syntax import MYSQL_SYNTAX
from dejima.engine.backend import ViewWrite
from dejima.model.changes import Row
from dejima.sql.errors import StatementError
from dejima.sql.text import quote_name, quote_names
from dejima.sql.tokens import Tokens


def _find_column(name: str, columns: Sequence[str]) -> int:
    if name not in columns:
        raise StatementError("invalid_sql", f"the shared table has no column {name}")
    return columns.index(name)


def build_row_query(sql: str, columns: Sequence[str]) -> str:
    """Return a query for the old and then the new values of each row that `sql` writes."""
    tokens = Tokens(sql, MYSQL_SYNTAX)
    end = tokens.find_token(0, "returning")
    if tokens[0] == "delete" and tokens[1] == "from":
        return f"SELECT {quote_names(columns)} {tokens.get_text(1, end)}"
    if tokens[0] == "update":
        return _build_update_query(tokens, end, columns)
    if (tokens[0], tokens[1]) == ("insert", "into") and tokens[
        tokens.find_token(0, "duplicate", "set")
    ] == ";":
        return _build_insert_query(tokens, end, columns)
    message = "a shared table takes only plain INSERT INTO, UPDATE and DELETE FROM"
    raise StatementError("unsupported_statement", message)


def _build_update_query(tokens: Tokens, end: int, columns: Sequence[str]) -> str:
    values = list(map(quote_name, columns))
    index = source_end = tokens.find_token(0, "set")
    while tokens[index] in ("set", ","):
        start = tokens.find_token(index, "=")
        index = min(tokens.find_token(start, ",", "where", "order", "limit"), end)
        values[_find_column(tokens.get_name(start - 1), columns)] = tokens.get_text(start + 1, index)
    items = ", ".join([quote_names(columns), *values])
    return f"SELECT {items} FROM {tokens.get_text(1, source_end)} {tokens.get_text(index, end)}"


def _build_insert_query(tokens: Tokens, end: int, columns: Sequence[str]) -> str:
    names, index = list(columns), 3
    if tokens[index] == "(" and tokens[index + 1] not in ("select", "with"):
        items = tokens.split_list(index)
        names, index = [tokens.get_name(start) for start, _ in items], items[-1][1] + 1
    values = ["NULL"] * len(columns)
    for name in names:
        values[_find_column(name, columns)] = quote_name(name)
    selects = [] if tokens[index] == "values" else [tokens.get_text(index, end)]
    while tokens[index] in ("values", ","):
        row_end = tokens.find_token(index + 2)
        selects.append(f"SELECT {tokens.get_text(index + 2, row_end)}")
        index = row_end + 1
    definition = f"inserted_rows ({quote_names(names)}) AS ({' UNION ALL '.join(selects)})"
    return f"WITH {definition} SELECT {', '.join(values)} FROM inserted_rows"


def list_view_writes(event: str, rows: Sequence[Row]) -> list[ViewWrite]:
    """`rows` is the result of `build_row_query` for a statement of the kind `event`."""
    if event == "update":
        return [(row[: len(row) // 2], row[len(row) // 2 :]) for row in rows]
    return [(None, row) if event == "insert" else (row, None) for row in rows]
