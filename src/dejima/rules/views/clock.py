"""Finds the texts, such as 'now', that a view would convert to the current time."""

import re
from collections.abc import Iterator

from dejima.errors import DejimaError, StorageError
from dejima.rules.views.determinism import RunQuery
from dejima.rules.views.query import Query, Source, list_queries
from dejima.rules.views.syntax import UnsupportedViewError
from dejima.sql.catalog import Catalog
from dejima.sql.functions import SQLITE_CLOCK_ARGUMENTS, SQLITE_TIME_FUNCTIONS
from dejima.sql.tokens import split_tokens
from dejima.sql.tree import exp

_POSTGRES_CLOCK_PATTERN = re.compile(r"\b(now|today|tomorrow|yesterday)\b", re.IGNORECASE)
_STORED_PATTERNS = {
    dialect: re.compile(rf'(\A|")\s*+({words})\s*+(\Z|"(?!\s*:))', re.IGNORECASE)
    for dialect, words in (
        ("sqlite", "|".join([*sorted(SQLITE_CLOCK_ARGUMENTS), "subsecond", "subsec"])),
        ("postgres", r"[\d:. ]*+(now|today|tomorrow|yesterday)[-+\d:., ]*+(am|pm|z|utc|allballs)?"),
    )
}
_TEXT_TYPE_PATTERN = re.compile("text|char|json")


def is_clock_text(value: object, dialect: str) -> bool:
    """Return whether the stored `value`, or a JSON string in it, stands for the current time."""
    text = value.decode(errors="replace") if isinstance(value, bytes) else value
    return isinstance(text, str) and _STORED_PATTERNS[dialect].search(text) is not None


def check_clock_literals(sql: str, query: Query, catalog: Catalog, run_query: RunQuery) -> None:
    """Raise `UnsupportedViewError` if the PostgreSQL view `sql` reads a literal as the current time."""
    tokens = split_tokens(sql, catalog.dialect)

    def is_valid_with(index: int, replacement: str) -> bool:
        literal = _POSTGRES_CLOCK_PATTERN.sub(replacement, tokens[index])
        try:
            run_query(
                f"SELECT FROM ({''.join([*tokens[:index], literal, *tokens[index + 1 :]])}\n) AS v LIMIT 0"
            )
        except StorageError:
            raise
        except DejimaError:
            return False
        return True

    # Only the server knows the type of a literal. A label of an enum has neither valid replacement.
    literals = [
        token
        for index, token in enumerate(tokens)
        if token.endswith(("'", "$")) and _POSTGRES_CLOCK_PATTERN.search(token)
        if not is_valid_with(index, "x") and is_valid_with(index, "2000-01-01")
    ]
    inputs = _list_time_inputs(query, catalog)
    literals += [
        f"'{each.name}'" for each, _ in inputs if each.is_string and is_clock_text(each.name, catalog.dialect)
    ]
    if literals:
        cause = f"{literals[0]} stands for the current time, which is not deterministic"
        raise UnsupportedViewError(cause, "store a flag in a column, and update it on a schedule")


def find_time_inputs(query: Query, catalog: Catalog) -> frozenset[tuple[str, str]]:
    """Return the (table, column) pairs whose text `query` converts to a date or a time."""
    return frozenset(
        (table, column.name)
        for node, table in _list_time_inputs(query, catalog)
        for column in (catalog.tables[table].columns if table else ())
        if column.name == node.name
        and (catalog.dialect == "sqlite" or _TEXT_TYPE_PATTERN.search(column.declared_type))
    )


def _list_time_inputs(query: Query, catalog: Catalog) -> Iterator[tuple[exp.Expr, str]]:
    """Yield each literal, and each base column with its table, whose value can reach such a conversion."""
    blocks = (block for each in list_queries(query) for block in each.blocks)
    sources = {source.alias: source for block in blocks for source in block.sources}
    for node in query.node.walk():
        if catalog.dialect == "sqlite":
            if isinstance(node, exp.Anonymous) and node.name.lower() in SQLITE_TIME_FUNCTIONS:
                for argument in node.expressions:
                    yield from _trace_value(argument, sources)
        elif isinstance(node, exp.Cast) and re.match("date|time", node.to.sql("postgres"), re.IGNORECASE):
            yield from _trace_value(node.this, sources)


def _trace_value(node: exp.Expr, sources: dict[str, Source]) -> Iterator[tuple[exp.Expr, str]]:
    if isinstance(node, exp.Literal):
        yield node, ""
    elif isinstance(node, exp.Column) and (source := sources.get(node.table)):
        if isinstance(source.relation, str):
            yield node, source.relation
        else:
            for block in source.relation.blocks:
                yield from _trace_value(block.outputs[source.columns.index(node.name)], sources)
    elif not isinstance(node, exp.Predicate | exp.Where):
        for child in node.iter_expressions():
            if not (isinstance(node, exp.Case | exp.If) and child.arg_key == "this"):
                yield from _trace_value(child, sources)
