"""Finds the triggers that replace an incoming shared value."""

import re
from collections.abc import Iterable, Iterator
from enum import Flag

from dejima.rules.views.plan import ViewPlan
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table
from dejima.sql.dialect import Dialect
from dejima.sql.functions import split_names
from dejima.sql.tokens import is_blank

_CHANGING_VALUES = split_names(
    "'now' clock_timestamp current_timestamp gen_random_uuid localtimestamp nextval now random "
    "randomblob statement_timestamp transaction_timestamp"
)
_LIST_ENDS = split_names("; begin execute from returning then where")
_STATEMENT_STARTS = [[word] for word in (";", "begin", "then", "else", "loop", "set")]


def find_overwritten_columns(plan: ViewPlan, catalog: Catalog) -> Iterator[tuple[str, str]]:
    """Yield each (table, column) of a view that an UPDATE trigger always sets to a new value."""
    for table, column in sorted(plan.output_columns):
        for trigger in catalog.tables[table].triggers if table in plan.row_tables else ():
            words = _list_words(trigger.sql or trigger.source, catalog.dialect)
            if column.lower() in _list_assigned_columns(words, table):
                yield table, column


class Volatility(Flag):
    """Properties of the value that a putback stores in a column."""

    NONE = 0
    UNREPEATABLE = 1
    """It can depend on the time, or on a random or sequence value, but not on other rows."""
    GENERATED = 2
    """It is just such a value, the origin, or the column's own value plus a constant."""


def find_volatility(table: Table, column: str, statements: Iterable[str], dialect: Dialect) -> Volatility:
    """Analyze the assignments of `column` in `statements` and in the triggers of `table`."""
    name, volatility = column.lower(), Volatility.NONE
    [default] = (
        _list_words(each.default_sql or "", dialect) for each in table.columns if each.name == column
    )
    if not _CHANGING_VALUES.isdisjoint(default):  # The putback of a narrower view may leave the column out.
        volatility |= Volatility.UNREPEATABLE
    values: list[list[str]] = []
    for sql in (*(trigger.sql or trigger.source for trigger in table.triggers), *statements):
        words = _list_words(sql, dialect)
        if f"moddatetime ( '{name}' )" in " ".join(words):
            return Volatility.UNREPEATABLE | Volatility.GENERATED
        assigned = (value for target, value in _list_assignments(words, table) if target == name)
        values += (default if value == ["default"] else value for value in assigned)
    for value in values:
        is_changing = not _CHANGING_VALUES.isdisjoint(value)
        reads_input = any(word == name or word.startswith(":new_") for word in value)
        is_increment = re.fullmatch(rf"(\w+ \. )?{re.escape(name)} \+ \d+", " ".join(value))
        if is_changing:
            volatility |= Volatility.UNREPEATABLE
        if is_increment or ((is_changing or "dejima_origin" in value) and not reads_input):
            volatility |= Volatility.GENERATED
    return Volatility.NONE if any("select" in value for value in values) else volatility


def _list_words(sql: str, dialect: Dialect) -> list[str]:
    return [token.strip('"').lower() for token in dialect.split_tokens(sql) if not is_blank(token)]


def _list_assignments(words: list[str], table: Table) -> Iterator[tuple[str, list[str]]]:
    """Yield the name and the expression of each column that an update, an insert or `NEW.name :=` sets."""
    table_name, is_own_write = table.name.rpartition(".")[2].lower(), False
    all_names = [column.name.lower() for column in table.columns]
    for index, word in enumerate(words):
        rest, previous = words[index + 1 :], words[max(index - 3, 0) : index]
        if word == ";" or (word == "update" and previous[-1:] != ["do"]):
            is_own_write = False
        elif word == "set" and is_own_write:
            yield from ((each[0], each[2:]) for each in _split_list(rest) if each[1:2] == ["="])
        elif word == "new" and previous[-1:] in _STATEMENT_STARTS and "=" in rest[2:4]:
            yield rest[1], _split_list(rest[rest.index("=") + 1 :])[0]
        elif word == table_name and ("into" in previous or "update" in previous):
            is_own_write, names = True, all_names
            if rest[:1] == ["("]:
                names = ["".join(name) for name in _split_list(rest[1:])]
                yield from ((name, ["default"]) for name in all_names if name not in names)
            start = next((n for n, each in enumerate(rest, 1) if each in ("select", "values")), 0)
            if start and "into" in previous:
                yield from zip(
                    names, _split_list(rest[start + (rest[start - 1] == "values") :]), strict=False
                )


def _split_list(words: list[str]) -> list[list[str]]:
    """Return the comma-separated expressions at the start of `words`."""
    expressions, depth = [list[str]()], 0
    for word in words:
        depth += (word in ("(", "case")) - (word in (")", "end"))
        if depth < 0 or (depth == 0 and word in _LIST_ENDS):
            break
        if depth == 0 and word == ",":
            expressions.append([])
        else:
            expressions[-1].append(word)
    return expressions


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
            is_new_row = words[name_index - 2] == "new" and words[name_index - 3] in (";", "begin", "set")
            column = words[name_index] if is_own_update or is_new_row else ""
        elif word == column:  # The new value depends on the incoming one.
            column = ""
        elif column and word in _CHANGING_VALUES:
            yield column
