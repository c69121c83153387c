"""Binds a source declaration to its base table, and writes the statements that access single rows of it."""

from collections.abc import Collection, Iterable
from functools import lru_cache

from dejima.config.document import suggest_name
from dejima.config.model import ColumnType
from dejima.model.changes import Row
from dejima.model.values import InvalidValueError, RowCanonicalizer
from dejima.rules.datalog.parser import TYPE_NAMES
from dejima.rules.datalog.program import DatalogError, Declaration
from dejima.rules.putbacks.form import Execute, create_rejection
from dejima.rules.putbacks.tables import BaseTable, format_where
from dejima.rules.putbacks.temporary_values import list_temporary_values
from dejima.rules.rows import build_getter
from dejima.sql.catalog import Catalog
from dejima.sql.text import quote_name

Indexes = tuple[int, ...]
"""Columns of a predicate."""

_MAX_SMALLINT = 2**15 - 1


class SourceTable:
    """Rows have the declared columns. Statements match a row by `:old_COLUMN` and write `:new_COLUMN`."""

    def __init__(self, declaration: Declaration, catalog: Catalog) -> None:
        self.name = name = declaration.name
        if name not in catalog.tables:
            cause = f"source {name} is not a base table of the database"
            raise DatalogError(declaration.position, cause, suggest_name(name, catalog.tables))
        self.table = BaseTable(name, catalog)
        self.columns = list(declaration.columns)
        self.all_columns = tuple(range(len(self.columns)))
        self._declaration = declaration
        self._dialect = catalog.dialect
        self._check_columns()
        definition = self.table.definition
        indexes = [index for index in definition.indexes if not index.where_sql]
        keys = [definition.primary_key, *(index.columns for index in indexes if index.is_unique)]
        self.unique_keys = list(dict.fromkeys(filter(None, map(self.find_columns, keys))))
        self._leading_columns = {*definition.primary_key[:1], *(index.columns[0] for index in indexes)}
        self._canonicalize_row = RowCanonicalizer(
            declaration.columns, catalog.dialect.numeric_text_types
        ).canonicalize_row
        self._referenced_columns = {
            column
            for table in catalog.tables.values()
            for key in table.foreign_keys
            if key.parent_table == name
            for column in key.parent_columns
        }
        self.get_declared_values = build_getter(list(self.table.columns), self.columns)
        suffixes = [name if name.isidentifier() else index for index, name in enumerate(self.columns)]
        self.parameter_names = {row: [f"{row}_{suffix}" for suffix in suffixes] for row in ("old", "new")}
        self.get_write_sql = lru_cache(256)(self._build_write)
        self._loss_queries = {
            index: f"SELECT 1 WHERE {test}"
            for index, (column, value_type) in enumerate(declaration.columns.items())
            for parameter in [f":{self.parameter_names['new'][index]}"]
            if (test := self._dialect.build_loss_test(parameter, self.table.columns[column], value_type))
        }
        self._formatted_columns = [index for index in self.all_columns if self._is_formatted(index)]

    def _check_columns(self) -> None:
        position = self._declaration.position
        for name, value_type in self._declaration.columns.items():
            column = self.table.columns.get(name)
            if column is None:
                cause = f"table {self.name} has no column {name!r}"
                raise DatalogError(position, cause, suggest_name(name, self.table.columns))
            if not self._dialect.can_store(column, value_type):
                cause = f"{self.name}.{name} has type {column.declared_type}, not {TYPE_NAMES[value_type]}"
                raise DatalogError(position, cause, "declare the type that the column has")
            if column.collation:
                cause = f"{self.name}.{name} has the collation {column.collation}, but rules compare exactly"
                raise DatalogError(position, cause, "remove the collation, or write the share in SQL")

    def find_columns(self, names: Collection[str | None]) -> Indexes:
        """Return the indexes of `names`, or () unless all of them are declared."""
        indexes = tuple(self.columns.index(name) for name in names if name in self.columns)
        return indexes if len(indexes) == len(names) else ()

    def find_unique_key(self, columns: Collection[int]) -> Indexes:
        return next((key for key in self.unique_keys if all(index in columns for index in key)), ())

    def has_index(self, columns: Indexes) -> bool:
        return any(self.columns[index] in self._leading_columns for index in columns)

    def convert_row(self, row: Row) -> Row:
        try:
            return self._canonicalize_row(row)
        except InvalidValueError as error:
            message = "a value does not have the type that its Datalog source declares"
            raise create_rejection("invalid_value", message, f"{self.name}: {error}") from None

    def format_column(self, index: int, qualifier: str = "") -> str:
        """Return SQL that reads a column as its declared type. A string can stand for any static type."""
        sql = qualifier + quote_name(self.columns[index])
        return f"CAST({sql} AS text)" if self._is_formatted(index) else sql

    def _is_string(self, index: int) -> bool:
        return self._declaration.columns[self.columns[index]] is ColumnType.TEXT

    def _is_formatted(self, index: int) -> bool:
        return self._is_string(index) and self._get_cast(index) not in (None, "text")

    def convert_image(self, values: Row, execute: Execute) -> Row:
        """Return the declared `values` of a captured row as a lookup spells them."""
        if indexes := self._formatted_columns:
            items = ", ".join(f"CAST({self._format_parameter('old', index)} AS text)" for index in indexes)
            parameters = {self.parameter_names["old"][index]: values[index] for index in indexes}
            texts = dict(zip(indexes, execute(f"SELECT {items}", parameters)[0], strict=True))
            values = tuple(texts.get(index, value) for index, value in enumerate(values))
        return self.convert_row(values)

    def has_more_rows(self, row: Row, row_count: int, execute: Execute) -> bool:
        """Return whether more than `row_count` base rows have the declared values `row`."""
        if self.find_unique_key([index for index, value in enumerate(row) if value is not None]):
            return False
        # The type of a formatted column may have no equality, or equate values with different texts.
        columns = tuple(
            index
            for index in self.all_columns
            if index not in self._formatted_columns or self.has_index((index,))
        )
        sql = self.build_select(columns, [row[index] is None for index in columns])
        parameters = {self.parameter_names["old"][index]: row[index] for index in columns}
        if not self._formatted_columns:  # Powers of two bound the number of distinct statements.
            return len(execute(f"{sql} LIMIT {2 ** row_count.bit_length()}", parameters)) > row_count
        return sum(self.convert_row(each) == row for each in execute(sql, parameters)) > row_count

    def check_exact_values(self, row: Row, columns: Indexes, execute: Execute) -> None:
        """Raise `RefusalError` if one of `columns` would round or truncate its value in `row`."""
        for index in columns:
            sql = self._loss_queries.get(index)
            if sql and execute(sql, {self.parameter_names["new"][index]: row[index]}):
                message = "a column of this member would round or truncate a value"
                raise create_rejection("invalid_value", message, f"{self.name}.{self.columns[index]}")

    def create_temporary_value(self, index: int, number: int) -> object:
        """Return NULL, or a value for a unique column that is likely unused and differs for each `number`."""
        column = self.table.columns[self.columns[index]]
        is_key = column.name in self._referenced_columns or column.name in self.table.definition.primary_key
        if column.is_nullable and not is_key:
            return None
        if column.declared_type == "smallint":
            return _MAX_SMALLINT - number
        if not self._is_string(index):
            return list_temporary_values(ColumnType.INTEGER, number)[2]
        is_date = column.declared_type.lower().startswith(("date", "timestamp"))
        values = list_temporary_values(ColumnType.DATE if is_date else ColumnType.TEXT, number)
        return values[2 if column.declared_type == "uuid" else 1]

    def converts_text(self, index: int) -> bool:
        """Return whether a column, such as a SQLite DATE, compares the text '2020' as a number."""
        return self._dialect.compares_text_as_number(self.table.columns[self.columns[index]])

    def _get_cast(self, index: int) -> str | None:
        return self._dialect.get_parameter_type(self.table.columns[self.columns[index]])

    def _format_parameter(self, row_name: str, index: int) -> str:
        parameter = f":{self.parameter_names[row_name][index]}"
        type_name = self._get_cast(index)
        if type_name and row_name == "old" and not self._is_string(index):
            type_name = self._dialect.widen_type(type_name)
        return f"CAST({parameter} AS {type_name})" if type_name else parameter

    def _format_conditions(self, columns: Indexes, is_null: Iterable[bool]) -> list[str]:
        return [
            quote_name(self.columns[index])
            + (" IS NULL" if is_null_column else f" = {self._format_parameter('old', index)}")
            for index, is_null_column in zip(columns, is_null, strict=True)
        ]

    def build_select(self, columns: Indexes, is_null: Iterable[bool]) -> str:
        items = ", ".join(map(self.format_column, self.all_columns))
        where = format_where(self._format_conditions(columns, is_null))
        return f"SELECT {items} FROM {self.table.sql_name}{where}"

    def _build_write(self, matched: Indexes, is_null: tuple[bool, ...], written: Indexes) -> str:
        """Return an INSERT without `matched` columns, a DELETE without `written` ones, or else an UPDATE."""
        values = {self.columns[index]: self._format_parameter("new", index) for index in written}
        if not matched:
            return self.table.build_insert(values)
        conditions = self._format_conditions(matched, is_null)
        return self.table.build_update(values, conditions) if values else self.table.build_delete(conditions)
