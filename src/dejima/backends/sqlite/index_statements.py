"""Logs the statements with which triggers write virtual tables, such as a full-text index.

No hook captures such a write. So a trial records the statement, with the values of OLD and NEW, as an
operation among those on rows. Replay runs it at the same point, where it reads the same rows.
"""

from collections.abc import Iterable
from typing import Any

from dejima.backends.sqlite.schema import StoredTable
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.backend import Operation
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.sql.catalog import INDEX_STATEMENT_TABLE
from dejima.sql.text import quote_text
from dejima.sql.tokens import Tokens

EMPTY_INDEX_STATEMENT: Operation = INDEX_STATEMENT_TABLE, None, ("",)
"""Shows that a commit has logged its statements, although its triggers ran none."""
RECORD_FUNCTION = "dejima_internal_record_index_statement"
EXECUTE_FUNCTION = "dejima_internal_execute_index_statement"
"""Both take the new image of an operation."""
_COMPARISON_TOKENS = ("=", "==", "<", ">", "<=", ">=", "<>", "!=", "!", "is")


class IndexStatement:
    """One INSERT, UPDATE or DELETE of a trigger, in a form that can run outside the trigger."""

    def __init__(self, trigger_sql: str, table: StoredTable | None) -> None:
        """`table` is that of the trigger, or None for a view."""
        tokens = Tokens(trigger_sql, SQLITE_SYNTAX)
        self._may_be_skipped = tokens[0] in ("insert", "replace") and tokens[2] != "ignore"
        self.arguments: list[str] = []
        """The trigger's expression for each parameter."""
        self.sql, index = _rewrite_conflict_clause(tokens)
        offset = tokens.items[index].start
        while index < len(tokens.items) - 1:
            if stop := _find_argument_end(tokens, index):
                if (argument := tokens.get_text(index, stop)) not in self.arguments:
                    self.arguments.append(argument)
                parameter = f"?{self.arguments.index(argument) + 1}"
                replacement = f" {_add_column_properties(parameter, tokens, index, table)} "
            elif (tokens[index], tokens[index + 1]) == ("raise", "("):  # The trial has not reached it.
                stop, replacement = tokens.find_token(index + 2) + 1, " NULL "
            else:
                index += 1
                continue
            self.sql += trigger_sql[offset : tokens.items[index].start] + replacement
            index, offset = stop, tokens.items[stop - 1].end
        self.sql += trigger_sql[offset:]

    def build_call(self, function: str) -> str:
        """Return a statement of the trigger that passes this one to `function`."""
        return f"SELECT {function}({', '.join([quote_text(self.sql), *self.arguments])})"

    def build_recording(self) -> str:
        """Return what follows the statement in a trial. An outer OR IGNORE may have skipped its row."""
        return self.build_call(RECORD_FUNCTION) + (" WHERE changes()" if self._may_be_skipped else "")


def _rewrite_conflict_clause(tokens: Tokens) -> tuple[str, int]:
    """Return the start of the replayed statement, and the index of the token that follows it.

    The trial has passed, so a conflict of rowids in replay is one that a REPLACE of an outer statement has
    resolved, or one with a concurrent commit. Neither may stop the apply.
    """
    if tokens[0] in ("delete", "replace") or (tokens[1], tokens[2]) == ("or", "ignore"):
        return "", 0
    return f"{tokens[0].upper()} OR REPLACE ", 3 if tokens[1] == "or" else 1


def _find_argument_end(tokens: Tokens, index: int) -> int:
    """Return the index after a value of the trigger that starts at token `index`, or else 0."""
    name, following = tokens.get_name(index), tokens[index + 1]
    is_column = name in ("old", "new") and following == "." and tokens[index - 1] != "."
    return index + 3 if is_column or (name, following) == (ORIGIN_FUNCTION, "(") else 0


def _add_column_properties(parameter: str, tokens: Tokens, index: int, table: StoredTable | None) -> str:
    """Make `parameter` compare like the value of OLD or NEW at token `index`.

    Such a value has the collation of its column, which yields to a column on the left. Only a rowid has an
    affinity.
    """
    if table is None or tokens[index + 1] != ".":
        return parameter
    name = tokens.get_name(index + 2)
    column = next((each for each in table.definition.columns if each.name == name), None)
    if column is None or name == table.rowid_column:
        return f"CAST({parameter} AS INTEGER)"
    operator_start = index
    while tokens[operator_start - 1] in _COMPARISON_TOKENS:
        operator_start -= 1
    left = tokens[operator_start - 1]
    follows_column = operator_start < index and (left.isidentifier() or left[:1] in '"`[')
    return (
        f"({parameter} COLLATE {column.collation})" if column.collation and not follows_column else parameter
    )


def has_index_statement(operations: Iterable[Any]) -> bool:
    return any(operation[0] == INDEX_STATEMENT_TABLE for operation in operations)
