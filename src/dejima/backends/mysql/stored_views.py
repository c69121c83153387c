"""Reads the member's SQL views, in the form in which a member would write their queries."""

import re
from collections.abc import Mapping, Sequence

from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.syntax import MYSQL_SYNTAX, standardize_sql
from dejima.sql.text import quote_name
from dejima.sql.tokens import Tokens, fold_name

VIEWS_SQL = "SELECT table_name, view_definition FROM information_schema.views WHERE table_schema = DATABASE()"


def read_views(connection: Connection, columns: Mapping[str, Sequence[str]]) -> dict[str, str]:
    """Return the query of each view that the account may read. `columns` has the column names of each."""
    qualifier = re.escape(f"{quote_name(connection.fetch_value('SELECT DATABASE()'))}.")
    # The server names the database before `table.column`, and before a table in FROM.
    pattern = re.compile(rf"""('[^']*')|(?<!\.){qualifier}(?="[^"]*"\.)|((?:from|join) \(*){qualifier}""")
    views = {}
    for name, sql in connection.fetch_rows(VIEWS_SQL):
        sql = _replace_negations(pattern.sub(r"\1\2", standardize_sql(sql, "")))
        if sql := _rename_outputs(sql, columns.get(fold_name(name), ())):
            views[fold_name(name)] = sql
    return views


def _replace_negations(sql: str) -> str:
    """MariaDB prints NOT as `!` before a parenthesis or a call."""
    tokens = Tokens(sql, MYSQL_SYNTAX)
    for index, token in enumerate(tokens.items[:-2]):
        if token.text == "!" and "(" in (tokens[index + 1], tokens[index + 2]) and tokens[index + 1] != "=":
            end = tokens.items[tokens.find_token(index + 2 + (tokens[index + 1] != "("))].end
            return _replace_negations(f"{sql[: token.start]}(NOT {sql[token.end : end]}){sql[end:]}")
    return sql


def _rename_outputs(sql: str, names: Sequence[str]) -> str:
    """MySQL omits the view's own column list. Return "" if `sql` has no select list for `names`."""
    tokens, pieces, offset = Tokens(sql, MYSQL_SYNTAX), list[str](), 0
    index = tokens.find_token(0, "select")
    for name in names:
        if tokens[index := tokens.find_token(min(index + 1, len(tokens.items) - 1), "as")] != "as":
            return ""
        pieces += sql[offset : tokens.items[index + 1].start], quote_name(name)
        offset = tokens.items[index + 1].end
    return "".join(pieces) + sql[offset:] if names else ""
