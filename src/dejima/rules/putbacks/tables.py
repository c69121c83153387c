"""Schema facts about one base table, and the text of the statements that write it."""

from collections.abc import Collection, Mapping, Sequence

from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column
from dejima.sql.text import quote_name


def format_where(conditions: Sequence[str]) -> str:
    return f" WHERE {' AND '.join(dict.fromkeys(conditions))}" if conditions else ""


class BaseTable:
    """In the statement builders, `values` maps column names to SQL, and `conditions` are conjuncts."""

    def __init__(self, name: str, catalog: Catalog) -> None:
        self.name = name
        self.sql_name = catalog.dialect.quote_table(name)
        self.definition = catalog.tables[name]
        self.columns = {column.name: column for column in self.definition.columns}
        self.former_defaults = catalog.former_defaults.get(name, {})
        self._catalog = catalog

    def find_unique_key(self, columns: Collection[str]) -> tuple[str, ...]:
        """Return a unique key that is a subset of `columns`, or ()."""
        indexes = [index for index in self.definition.indexes if index.is_unique and not index.where_sql]
        for key in [self.definition.primary_key, *(index.columns for index in indexes)]:
            if key and all(name in columns for name in key):
                return tuple(filter(None, key))
        return ()

    def requires_value(self, column: Column) -> bool:
        """Return whether an INSERT must name `column`."""
        primary_key = self.definition.primary_key
        is_rowid = self._catalog.dialect.find_rowid_column(self.definition, ()) == column.name
        has_default = is_rowid or column.is_generated or column.default_sql is not None
        return not has_default and (not column.is_nullable or column.name in primary_key)

    def has_delete_actions(self) -> bool:
        """Return whether deleting a row can change other rows through a foreign key."""
        return any(
            key.parent_table == self.name and key.on_delete not in ("NO ACTION", "RESTRICT")
            for table in self._catalog.tables.values()
            for key in table.foreign_keys
        )

    def build_absence_test(self, conditions: Sequence[str]) -> str:
        return f"NOT EXISTS (SELECT 1 FROM {self.sql_name}{format_where(conditions)})"

    def build_insert(self, values: dict[str, str], conditions: Sequence[str] = ()) -> str:
        items = ", ".join(values.values())
        rows = f"SELECT {items}{format_where(conditions)}" if conditions else f"VALUES ({items})"
        has_sequence = any(
            column.name in values and (column.default_sql or "").startswith("nextval(")
            for column in self._catalog.tables[self.name].columns
        )
        if has_sequence:  # The column may be GENERATED ALWAYS AS IDENTITY.
            rows = f"OVERRIDING SYSTEM VALUE {rows}"
        return f"INSERT INTO {self.sql_name} ({', '.join(map(quote_name, values))}) {rows}"

    def build_update(self, values: dict[str, str], conditions: Sequence[str]) -> str:
        return f"UPDATE {self.sql_name} SET {', '.join(format_equalities(values))}{format_where(conditions)}"

    def is_in_unique_index(self, column: str) -> bool:
        return any(index.is_unique and column in index.columns for index in self.definition.indexes)

    def build_delete(self, conditions: Sequence[str]) -> str:
        return f"DELETE FROM {self.sql_name}{format_where(conditions)}"


def format_equalities(values: dict[str, str]) -> list[str]:
    return [f"{quote_name(name)} = {value}" for name, value in values.items()]


class PartialUpdate(str):
    """The text of an UPDATE of all `values`, which can be narrowed to those whose shared columns change."""

    _table: BaseTable
    _values: dict[str, str]
    _conditions: Sequence[str]
    _inputs: Mapping[str, Collection[str]]

    @classmethod
    def create(
        cls,
        table: BaseTable,
        values: dict[str, str],
        conditions: Sequence[str],
        inputs: Mapping[str, Collection[str]],
    ) -> str:
        """`inputs` has the shared columns on which each of `values` depends."""
        update = cls(table.build_update(values, conditions))
        update._table, update._values, update._conditions, update._inputs = table, values, conditions, inputs
        return update

    def narrow_assignments(self, changed_columns: set[str]) -> str:
        """Return the statement for a change of `changed_columns`, or "" if it would assign nothing."""
        values = {
            name: sql
            for name, sql in self._values.items()
            if not changed_columns.isdisjoint(self._inputs[name])
        }
        return self._table.build_update(values, self._conditions) if values else ""
