"""Finds the triggers that replace an incoming shared value."""

import re
from collections.abc import Iterable, Iterator

from dejima.rules.views.plan import ViewPlan
from dejima.sql.catalog import Catalog
from dejima.sql.functions import split_names
from dejima.sql.tokens import is_blank, split_tokens

_CHANGING_VALUES = split_names(
    "'now' clock_timestamp current_timestamp gen_random_uuid localtimestamp nextval now random "
    "statement_timestamp transaction_timestamp"
)
_EXPRESSION_ENDS = split_names(", ; begin execute from returning then where")


def find_overwritten_columns(plan: ViewPlan, catalog: Catalog) -> Iterator[tuple[str, str]]:
    """Yield each (table, column) of a view that an UPDATE trigger always sets to a new value."""
    for table, column in sorted(plan.output_columns):
        for trigger in catalog.tables[table].triggers if table in plan.row_tables else ():
            words = _list_words(trigger.sql or trigger.source, catalog.dialect)
            if column.lower() in _list_assigned_columns(words, table):
                yield table, column


def is_generated_on_write(table: str, column: str, statements: Iterable[str], catalog: Catalog) -> bool:
    """Return whether a trigger or one of `statements` sets a column to a value that describes the write.

    That is the time, a random or sequence value, the origin, or the column's own value plus a constant.
    """
    name = column.lower()
    increment_pattern = re.compile(rf"(\w+ \. )?{re.escape(name)} \+ \d+")
    for sql in (*(trigger.sql or trigger.source for trigger in catalog.tables[table].triggers), *statements):
        words = _list_words(sql, catalog.dialect)
        if f"moddatetime ( '{name}' )" in " ".join(words):
            return True
        for value in _list_assigned_values(words, name):
            is_changing = "dejima_origin" in value or not _CHANGING_VALUES.isdisjoint(value)
            is_independent = name not in value and "select" not in value
            if (is_changing and is_independent) or increment_pattern.fullmatch(" ".join(value)):
                return True
    return False


def _list_words(sql: str, dialect: str) -> list[str]:
    return [token.strip('"').lower() for token in split_tokens(sql, dialect) if not is_blank(token)]


def _list_assigned_values(words: list[str], column: str) -> Iterator[list[str]]:
    """Yield the words of each expression that follows `column =` or `column :=`."""
    for start, operator in enumerate(words):
        if operator == "=" and words[start - 1 - (words[start - 1] == ":")] == column:
            value, depth = [], 0
            for word in words[start + 1 :]:
                depth += (word == "(") - (word == ")")
                if depth < 0 or (depth == 0 and word in _EXPRESSION_ENDS):
                    break
                value.append(word)
            yield value


def _list_assigned_columns(words: list[str], table: str) -> Iterator[str]:
    body_index = words.index("begin") if "begin" in words else 0
    if "update" not in words[:body_index] or "if" in words[body_index:]:
        return
    column, is_own_update = "", False
    for index, word in enumerate(words[body_index:], body_index):
        if word == "set":
            is_own_update = words[index - 1] == table
        elif word in (";", "where"):
            column, is_own_update = "", False
        elif word == "=":
            name_index = index - 1 - (words[index - 1] == ":")
            is_new_row = words[name_index - 2] == "new" and words[name_index - 3] in (";", "begin")
            column = words[name_index] if is_own_update or is_new_row else ""
        elif word == column:  # The new value depends on the incoming one.
            column = ""
        elif column and word in _CHANGING_VALUES:
            yield column
