"""The lockable structure of a catalog: index prefixes, foreign keys in both directions and triggers."""

from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from dejima.model.spans import format_rank_key_name
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import ROWID_NAMES, Column, ForeignKey, Index, Table, Trigger
from dejima.sql.dialect import Dialect, ParsedTrigger
from dejima.sql.domains import Domain
from dejima.sql.names import get_table_name
from dejima.sql.orderings import Ordering
from dejima.sql.parsing import parse_statement
from dejima.sql.tree import get_target, list_writes

PASSIVE_ACTIONS = ("NO ACTION", "RESTRICT")

RankComponent = tuple[str, Callable[[Any], Any] | None]
"""A column and the encoder of its values, if they need one."""


def has_action(key: ForeignKey) -> bool:
    """Return whether a change of the parent row can change the child rows."""
    return key.on_update not in PASSIVE_ACTIONS or key.on_delete not in PASSIVE_ACTIONS


class Prefix(NamedTuple):
    """Leading index columns. The lock key `(name, *values)` stands for the rows that have those values."""

    name: str
    columns: tuple[str, ...]
    is_unique: bool


class TableSchema:
    def __init__(
        self,
        table: Table,
        image_columns: Sequence[str],
        dialect: Dialect,
        ordered_collations: Container[str | None] = (),
    ) -> None:
        self.name = table.name
        self.definition = table
        self.columns = {column.name: column for column in table.columns}
        self.image_width = len(image_columns)
        self.image_indexes = {name: index for index, name in enumerate(image_columns)}
        self.rowid_column = dialect.find_rowid_column(table, self.image_indexes)
        keys = [table.primary_key] if table.primary_key else []
        if self.rowid_column and self.rowid_column not in self.columns:
            self.columns[self.rowid_column] = Column(self.rowid_column, "INTEGER", is_nullable=False)
            keys.append((self.rowid_column,))
        indexes = [*(Index("", key, is_unique=True) for key in keys), *table.indexes]
        self.unique_indexes = [index for index in indexes if index.is_unique]
        self.domains: dict[str, Domain] = {
            name: domain
            for name, column in self.columns.items()
            if name in self.image_indexes and (domain := dialect.get_domain(column))
        }
        self.prefixes = self._list_prefixes(indexes)
        self.orderings: dict[str, Ordering] = {
            name: ordering
            for name, column in self.columns.items()
            if name in self.image_indexes
            and not column.is_generated
            and (ordering := dialect.get_ordering(column, ordered_collations))
        }
        self.rank_components: list[RankComponent] = []
        """The values of a rank key after its name. They cover all indexed columns."""
        indexed_names = (name for index in indexes for name in index.columns if name)
        self.rank_indexes = {
            name: self._add_rank_component(name, self.orderings[name].encode_stored)
            for name in indexed_names
            if name in self.orderings
        }
        """By column, the index of its rank in a rank key."""
        prefix_names = (name for each in self.prefixes if not each.is_unique for name in each.columns)
        self.value_indexes = {
            name: self._add_rank_component(name, self.domains[name].encode_stored)
            for name in (prefix_names if self.rank_indexes else ())
        }
        """By column of a non-unique prefix, the index in a rank key of the value that its prefix has."""
        self.rank_key_name = format_rank_key_name(self.name, (name for name, _ in self.rank_components))

    def _add_rank_component(self, name: str, encode: Callable[[Any], Any] | None) -> int:
        if (name, encode) not in self.rank_components:
            self.rank_components.append((name, encode))
        return 1 + self.rank_components.index((name, encode))

    def resolve_column(self, name: str) -> str:
        """Return `name`, or the column that it stands for if it is an alias of the rowid."""
        is_alias = name in ROWID_NAMES and name not in self.columns
        return self.rowid_column if is_alias and self.rowid_column else name

    def list_identifying_columns(self) -> list[str]:
        """Return the columns in which no two rows compare equal."""
        keys = (prefix.columns for prefix in self.prefixes if prefix.is_unique)
        if self.definition.has_deferrable_index:
            return []
        return [key[0] for key in keys if len(key) == 1 and self.columns[key[0]].collation is None]

    def find_identity(self) -> Prefix | None:
        """Return the first unique prefix that has a lock key for every row."""
        for prefix in self.prefixes:
            nullable = [name for name in prefix.columns if self.columns[name].is_nullable]
            if prefix.is_unique and nullable in ([], [self.rowid_column]):
                return prefix
        return None

    def list_index_inputs(self, index: Index) -> list[str]:
        """Return a superset of the columns on which a row's entry in `index` depends."""
        if None in index.columns and index.sql is None:
            return list(self.columns)
        text = f"{index.where_sql or ''} {index.sql if None in index.columns else ''}".lower()
        names = [
            name
            for name in self.columns
            if name in index.columns or name.lower() in text or not name.isidentifier()
        ]
        return list(self.columns) if any(self.columns[name].is_generated for name in names) else names

    def _list_prefixes(self, indexes: list[Index]) -> list[Prefix]:
        unique_keys = {index.columns for index in self.unique_indexes if index.where_sql is None}
        prefixes = {}
        for index in indexes:
            columns: tuple[str, ...] = ()
            for name in index.columns:
                if name is None or name not in self.domains:
                    break
                columns += (name,)
                prefixes[columns] = Prefix(
                    f"{self.name}({','.join(columns)})", columns, columns in unique_keys
                )
        return list(prefixes.values())


class Schema:
    def __init__(self, catalog: Catalog, image_columns: Mapping[str, Sequence[str]]) -> None:
        """A table that `image_columns` omits has images of all its columns in declared order."""
        self.catalog = catalog
        self.dialect = catalog.dialect
        self.tables = {
            name: TableSchema(
                table,
                image_columns.get(name) or [column.name for column in table.columns],
                self.dialect,
                catalog.ordered_collations,
            )
            for name, table in catalog.tables.items()
        }
        self.children: dict[str, list[tuple[TableSchema, ForeignKey]]] = {name: [] for name in self.tables}
        for table in self.tables.values():
            for parent, foreign_key in self.list_parents(table):
                self.children[parent.name].append((table, foreign_key))
        self._parsed_triggers: dict[str, list[ParsedTrigger]] = {}

    def list_parents(self, table: TableSchema) -> list[tuple[TableSchema, ForeignKey]]:
        keys = table.definition.foreign_keys
        return [(self.tables[key.parent_table], key) for key in keys if key.parent_table in self.tables]

    def list_triggers(self, name: str) -> list[ParsedTrigger]:
        """Return the SQL triggers of a table or view."""
        if name not in self._parsed_triggers:
            triggers = self._get_trigger_definitions(name)
            parsed = [self.dialect.parse_trigger(each) for each in triggers if each.tables is None]
            can_skip_row = any(each.assigned_columns is None for each in triggers)
            self._parsed_triggers[name] = parsed + [  # One assignment, because other threads read it.
                ParsedTrigger(
                    event,
                    each.is_after,
                    can_skip_row,
                    [parse_statement(sql, self.dialect) for sql in each.statements],
                )
                for each in triggers
                for event in (each.events if each.statements else ())
            ]
        return self._parsed_triggers[name]

    def list_procedural_tables(self, name: str, event: str | None = None) -> list[str]:
        """Return the tables that the procedural triggers of a table or view may read or write."""
        triggers = [each for each in self._get_trigger_definitions(name) if event in (None, *each.events)]
        return [table for trigger in triggers for table in trigger.tables or ()]

    def list_named_relations(self, words: Iterable[str]) -> list[str]:
        """Return the tables and views, in any schema, whose names are among `words`."""
        word_set = set(words)
        names = (*self.tables, *self.catalog.views)
        return [name for name in names if name in word_set or name.rpartition(".")[2] in word_set]

    def list_trigger_targets(self, trigger: ParsedTrigger) -> list[str]:
        writes = (write for statement in trigger.statements for write in list_writes(statement))
        return [get_table_name(get_target(write), self.catalog) for write in writes]

    def find_side_effect_tables(self, name: str) -> set[str]:
        """Return the tables that triggers and foreign-key actions may write after a write to `name`."""
        found: set[str] = set()
        pending = [name]
        while pending:
            targets = set(self._iterate_direct_targets(pending.pop())) - found
            found |= targets
            pending += targets
        return found

    def _iterate_direct_targets(self, name: str) -> Iterator[str]:
        yield from self.list_procedural_tables(name)
        for trigger in self.list_triggers(name):
            yield from self.list_trigger_targets(trigger)
        for child, key in self.children.get(name, ()):
            if has_action(key):
                yield child.name

    def _get_trigger_definitions(self, name: str) -> tuple[Trigger, ...]:
        table = self.catalog.tables.get(name)
        return table.triggers if table else self.catalog.view_triggers.get(name, ())
