"""Concrete databases and view changes, as the solver and the random tester propose them."""

import re
from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
from typing import Any
from uuid import UUID

from msgspec import Struct

from dejima.config.model import ColumnType
from dejima.model.changes import Row
from dejima.proofs.obligations import DatalogObligation, Obligation, SqlObligation
from dejima.rules.views.query import Query, resolve_query
from dejima.rules.views.syntax import parse_select
from dejima.sql.tree import exp

Tables = dict[str, list[dict[str, Any]]]
"""The rows of each base table, as values by column name."""
ColumnName = tuple[str, str]
"""(table, column)"""

_TYPE_PATTERNS = {
    ColumnType.BOOLEAN: "bool",
    ColumnType.INTEGER: "int(?!erval)",
    ColumnType.FLOAT: "real|floa|doub",
    ColumnType.DECIMAL: "numeric|decimal",
    ColumnType.BYTES: "blob|bytea",
    ColumnType.TIMESTAMP: "timestamp|datetime",
    ColumnType.DATE: "date",
    ColumnType.UUID: "uuid",
    ColumnType.JSON: "json",
    ColumnType.TEXT: "",
}


class Scenario(Struct):
    tables: Tables
    new_rows: list[Row] = []
    """The shared rows to insert or update."""
    deleted_keys: list[Row] | None = []
    """None deletes every shared row outside `new_rows`."""
    witness: Tables | None = None
    """A database whose view shows `new_rows`, if the law covers only rows that the view can show."""


def build_sample(column_type: ColumnType, index: int) -> Any:
    """Return the canonical value number `index` of `column_type`. Different indexes give different values."""
    samples = {
        ColumnType.INTEGER: index,
        ColumnType.FLOAT: index * 1.5,
        ColumnType.DECIMAL: str(index + 1),
        ColumnType.TEXT: "z" * (index // 26) + chr(ord("a") + index % 26),
        ColumnType.BOOLEAN: bool(index % 2),
        ColumnType.BYTES: str(index).encode(),
        ColumnType.DATE: (date(2000, 1, 1) + timedelta(index)).isoformat(),
        ColumnType.TIMESTAMP: (datetime(2000, 1, 1, tzinfo=UTC) + timedelta(index)).isoformat(),
        ColumnType.UUID: str(UUID(int=index)),
        ColumnType.JSON: f"[{index}]",
    }
    return samples[column_type]


def infer_column_types(obligation: Obligation) -> dict[ColumnName, ColumnType]:
    """Return the type of the values that each base column is meant to hold."""
    catalog = obligation.catalog
    types = {
        (name, column.name): next(
            item
            for item, pattern in _TYPE_PATTERNS.items()
            if re.search(pattern, column.declared_type.lower().partition("(")[0])
        )
        for name, table in catalog.tables.items()
        for column in table.columns
    }
    if isinstance(obligation, DatalogObligation):
        for name, source in obligation.program.sources.items():
            for column_name, declared_type in source.columns.items():
                if not catalog.dialect.enforces_column_types or declared_type is not ColumnType.TEXT:
                    types[name, column_name] = declared_type
    elif isinstance(obligation, SqlObligation) and not catalog.dialect.enforces_column_types:
        query = resolve_query(parse_select(obligation.view, catalog.dialect)[0], catalog)
        for name, shared_type in obligation.shared_table.columns.items():
            for origin in _iterate_origins(query, name.lower()):
                if types[origin] is not ColumnType.INTEGER or shared_type is ColumnType.BOOLEAN:
                    types[origin] = shared_type
    return types


def _iterate_origins(query: Query, name: str) -> Iterator[ColumnName]:
    """Yield the base columns that output `name` of `query` shows unchanged."""
    for block in query.blocks:
        output = block.outputs[query.names.index(name)].unnest()
        for source in block.sources:
            if isinstance(output, exp.Column) and source.alias == output.table:
                if isinstance(source.relation, str):
                    yield source.relation, output.name
                else:
                    yield from _iterate_origins(source.relation, output.name)
