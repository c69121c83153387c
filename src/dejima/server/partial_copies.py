"""Finds the client SQL that could read rows which a join has only partly copied."""

import re
from collections.abc import Collection, Iterable

from dejima.model.transactions import Refusal, Status
from dejima.sql.catalog import Catalog

READ_PATTERN = re.compile(
    r"\b(select|returning|table|using)\b|\bupdate\b(?:(?!\bupdate\b).)*?\bfrom\b", re.I | re.S
)
"""A statement without these only writes its target, so other groups' plain writes continue."""


def compile_name_pattern(
    catalog: Catalog, tables: set[str], complete_views: Collection[str]
) -> re.Pattern[str]:
    """Return a pattern for the names of `tables`, and of the views and functions that read them."""
    functions = {name for name, used in catalog.function_tables.items() if not tables.isdisjoint(used)}
    names = tables | functions
    views = {name: sql for name, sql in catalog.views.items() if name not in complete_views}
    while True:
        pattern = re.compile(
            rf"(?<!\w)(?:{_join_names(names - functions)}|(?P<function>{_join_names(functions)}))(?!\w)", re.I
        )
        if not (dependents := {name for name, sql in views.items() if pattern.search(sql)} - names):
            return pattern
        names |= dependents


def find_partial_read(pattern: re.Pattern[str], sql: str) -> str | None:
    """Return a name of `pattern` that `sql` may read."""
    is_read = READ_PATTERN.search(sql)
    return next((match[0] for match in pattern.finditer(sql) if is_read or match["function"]), None)


def find_partial_read_refusal(pattern: re.Pattern[str], sql: str, peer: str) -> Refusal | None:
    if not (name := find_partial_read(pattern, sql)):
        return None
    message = f"peer {peer} is joining a group, and has copied only part of the rows of {name}"
    return Refusal(Status.UNAVAILABLE, "copy_incomplete", message, peer)


def _join_names(names: Iterable[str]) -> str:
    return "|".join(re.escape(name.rpartition(".")[2]).replace('"', '"+') for name in names) or "(?!)"
