"""Finds the triggers that replace an incoming shared value, after which no update can be accepted."""

from collections.abc import Iterator

from dejima.rules.views.plan import ViewPlan
from dejima.sql.catalog import Catalog
from dejima.sql.functions import split_names
from dejima.sql.tokens import is_blank, split_tokens

_CHANGING_VALUES = split_names(
    "'now' clock_timestamp current_timestamp gen_random_uuid localtimestamp nextval now random "
    "statement_timestamp transaction_timestamp"
)


def find_overwritten_columns(plan: ViewPlan, catalog: Catalog) -> Iterator[tuple[str, str]]:
    """Yield each (table, column) of a view that an UPDATE trigger always sets to a new value."""
    for table, column in sorted(plan.output_columns):
        for trigger in catalog.tables[table].triggers if table in plan.row_tables else ():
            tokens = split_tokens(trigger.sql or trigger.source, catalog.dialect)
            words = [token.strip('"').lower() for token in tokens if not is_blank(token)]
            if column.lower() in _list_assigned_columns(words, table):
                yield table, column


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
