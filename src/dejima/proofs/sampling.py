"""Generates small random databases whose values often collide and often equal the literals of the rules."""

import re
from collections.abc import Iterable
from contextlib import suppress
from random import Random
from typing import Any

from dejima.config.model import ColumnType
from dejima.model.values import InvalidValueError, canonicalize_value
from dejima.proofs.obligations import Obligation, SqlObligation, list_tokens
from dejima.proofs.scenarios import ColumnName, Tables, build_sample
from dejima.sql.definitions import Column

MAX_ROW_COUNT = 3
SAMPLE_COUNT = 3
NULL_PROBABILITY = 0.12
_SOURCE_WEIGHTS = (3, 5, 1)
"""Of the samples of a column's type, the literals that follow its name, and all literals."""


def _list_literal_values(token: str) -> list[Any]:
    if re.fullmatch(r"\d{1,9}(\.\d+)?", token, re.ASCII):
        number = float(token)
        return [number, number, number, number + 1, number - 1, -number]
    return [token[1:-1].replace("''", "'")] if token.startswith("'") else []


def _convert_literals(literals: Iterable[Any], column_type: ColumnType) -> list[Any]:
    values = []
    for literal in literals:
        with suppress(InvalidValueError):
            values.append(canonicalize_value(literal, column_type))
    return values


class DatabaseSampler:
    def __init__(
        self, obligation: Obligation, types: dict[ColumnName, ColumnType], texts: list[str], seed: int
    ) -> None:
        """`texts` is the SQL of the view and the rules."""
        catalog = obligation.catalog
        self._tables = catalog.tables
        self.random = Random(seed)
        self._allows_null = isinstance(obligation, SqlObligation)
        literals: dict[str, list[Any]] = {"": [], **{column.lower(): [] for _, column in types}}
        checks = [sql for table in self._tables.values() for sql in table.checks]
        for sql in [*texts, *catalog.views.values(), *checks]:
            column = ""
            for token in list_tokens(sql, catalog.dialect):
                column = token if token in literals else column
                literals[column] += _list_literal_values(token)
        all_literals = [literal for values in literals.values() for literal in values]
        samples = {
            (name, column.name): catalog.dialect.list_sample_values(column)
            for name, table in self._tables.items()
            for column in table.columns
        }
        self._sources = {
            (table, column): (
                samples.get((table, column))
                or [build_sample(column_type, index) for index in range(SAMPLE_COUNT)],
                _convert_literals(literals[column.lower()], column_type),
                _convert_literals(all_literals, column_type),
            )
            for (table, column), column_type in types.items()
        }

    def _generate_value(self, table: str, column: Column) -> Any:
        if self._allows_null and column.is_nullable and self.random.random() < NULL_PROBABILITY:
            return None
        sources = self._sources[table, column.name]
        [values] = self.random.choices(sources, _SOURCE_WEIGHTS)
        return self.random.choice(values or sources[0])

    def _generate_row(self, table: str) -> dict[str, Any]:
        return {column.name: self._generate_value(table, column) for column in self._tables[table].columns}

    def generate_tables(self) -> Tables:
        """A table is rarely empty, because one empty table empties a join."""
        row_counts = [0, *range(1, MAX_ROW_COUNT + 1), *range(2, MAX_ROW_COUNT + 1)]
        return {
            name: [self._generate_row(name) for _ in range(self.random.choice(row_counts))]
            for name in self._tables
        }

    def mutate_tables(self, tables: Tables) -> Tables:
        """Return a copy of `tables` with a few rows added, removed or changed in one column."""
        result = {name: list(rows) for name, rows in tables.items()}
        for name in self.random.choices(list(result), k=self.random.randint(1, 2 + len(result))):
            rows, new_row = result[name], self._generate_row(name)
            action = self.random.choice(
                ["insert", "update", "update", "update", "delete"] if rows else ["insert"]
            )
            if action == "insert":
                rows.append(new_row)
                continue
            old_row = rows.pop(self.random.randrange(len(rows)))
            if action == "update":
                rows.append(old_row | dict([self.random.choice(list(new_row.items()))]))
        return result
