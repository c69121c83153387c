"""Lookups: compiled queries of one predicate, from its bound columns to its output columns.

A lookup is lazy and yields distinct rows, so an existence test stops at the first row of a large group.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from dejima.model.changes import Row
from dejima.rules.datalog.sources import Indexes, SourceTable
from dejima.rules.putbacks.form import Execute
from dejima.rules.rows import build_index_getter

_PAGE_SIZES = (4, 256)
_SCAN_COST = 10_000


@dataclass(slots=True)
class Context:
    """One evaluation. The database must not change during it."""

    execute: Execute
    patches: dict[tuple[str, bool], Collection[Row]]
    """The rows that an overlay adds to (True) or removes from (False) a predicate."""
    cache: dict[object, Any] = field(default_factory=dict)
    row_counts: dict[str, Mapping[Row, int]] = field(default_factory=dict)
    """By source, how many base rows with each of these values a transaction has added, net."""


RowProducer = Callable[[Context], Collection[Row]]


class TableRead(NamedTuple):
    source: SourceTable
    columns: Indexes

    def build_sql(self) -> str:
        sql = self.source.build_select(self.columns, [False] * len(self.columns))
        return f"{sql} LIMIT {_PAGE_SIZES[0]}"


class Lookup(NamedTuple):
    find_rows: Callable[[Context, Row], Iterable[Row]]
    cost: float
    """An estimate of the rows that one call reads. It only decides join orders."""
    row_count: float
    reads: frozenset[TableRead] = frozenset()


def compile_table_lookup(source: SourceTable, bound: Indexes, outputs: Indexes) -> Lookup:
    """Lookups that bind one unique key share one statement and its cached result."""
    unique_key = source.find_unique_key(bound)
    read = TableRead(source, unique_key or tuple(sorted(bound)))
    first_sql = read.build_sql()
    names = [source.parameter_names["old"][index] for index in read.columns]
    get_arguments = build_index_getter(list(map(bound.index, read.columns)))
    get_bound, get_outputs = build_index_getter(bound), build_index_getter(outputs)

    def find_rows(context: Context, values: Row) -> Iterator[Row]:
        arguments, seen = get_arguments(values), set()
        for page_size in (*_PAGE_SIZES, None):
            sql = first_sql
            if page_size != _PAGE_SIZES[0] or None in arguments:
                sql = source.build_select(read.columns, [value is None for value in arguments])
                sql += f" LIMIT {page_size}" if page_size else ""
            rows = context.cache.get((sql, arguments))
            if rows is None:
                raw_rows = context.execute(sql, dict(zip(names, arguments, strict=True)))
                rows = context.cache[sql, arguments] = list(map(source.convert_row, raw_rows))
            for row in rows:
                if get_bound(row) == values and (result := get_outputs(row)) not in seen:
                    seen.add(result)
                    yield result
            if len(rows) != page_size or (seen and not outputs):
                return

    row_count = 1 if unique_key or not outputs else 1 + 16 / len(bound) ** 2 if bound else _SCAN_COST
    cost = row_count if source.has_index(bound) or not (bound or outputs) else _SCAN_COST + row_count
    return Lookup(find_rows, cost, row_count, frozenset([read]))


def compile_selection(
    get_rows: RowProducer, bound: Indexes, outputs: Indexes
) -> Callable[[Context, Row], Collection[Row]]:
    """Look up rows in memory, through a hash index that is built once per evaluation."""
    get_bound, get_outputs = build_index_getter(bound), build_index_getter(outputs)

    def find_rows(context: Context, values: Row) -> Collection[Row]:
        index: dict[Row, dict[Row, None]] | None = context.cache.get(find_rows)
        if index is None:
            index = {}
            for row in get_rows(context):
                index.setdefault(get_bound(row), {})[get_outputs(row)] = None
            context.cache[find_rows] = index
        return index.get(values, ())

    return find_rows


def has_rows(rows: Iterable[Row]) -> bool:
    for _ in rows:
        return True
    return False
