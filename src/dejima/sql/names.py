"""The name resolver. It assumes that the database accepts the SQL, and answers None where it is uncertain."""

from itertools import pairwise
from typing import NamedTuple

from dejima.sql.catalog import Catalog
from dejima.sql.definitions import ROWID_NAMES
from dejima.sql.parsing import parse_view
from dejima.sql.tree import WRITE_TYPES, FromItem, exp, is_nested_join, list_from_items

ColumnNames = list[str | None]
"""None is a name that the database chooses. An empty name is the text of an expression, as in SQLite."""


class Reference(NamedTuple):
    source: exp.Expr | None
    """A FROM item, a write's target, the ON CONFLICT clause for `excluded`, or the SELECT of a result alias.

    None if the statement does not define the name, as for OLD and NEW in a trigger.
    """
    name: str
    column_index: int | None = None
    """None for SQLite's rowid."""


class Output(NamedTuple):
    name: str | None
    """As in `ColumnNames`."""
    value: exp.Expr | Reference
    """A reference if it comes from `*`."""


def get_table_name(table: exp.Table, catalog: Catalog) -> str:
    """Return the catalog name of `table`, which includes its schema unless that is the default one."""
    if not table.db:
        return catalog.qualified_names.get(table.name, table.name)
    return table.name if table.db in catalog.dialect.scoping.default_schemas else f"{table.db}.{table.name}"


class _UncertainNameError(Exception):
    pass


class NameResolver:
    """Caches by node, so a tree must not change between two questions about it."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._dialect, self._scoping = catalog.dialect, catalog.dialect.scoping
        self._columns: dict[int, tuple[exp.Expr, ColumnNames | None]] = {}
        self._items: dict[int, tuple[exp.Expr, list[FromItem]]] = {}
        self._conditions: dict[int, tuple[exp.Expr, exp.Expr]] = {}

    def resolve_table(self, table: exp.Table | exp.Column) -> exp.CTE | str:
        """Return the definition or the catalog name of `table`, which is a column in SQLite's `IN name`."""
        if isinstance(table, exp.Column):
            return (None if table.table else self._find_definition(table)) or table.name
        owner = table.parent if isinstance(table.parent, exp.Schema) else table
        is_target = isinstance(owner.parent, WRITE_TYPES) and owner.arg_key == "this"
        definition = None if table.db or is_target else self._find_definition(table)
        return definition or get_table_name(table, self._catalog)

    def resolve_column(self, column: exp.Column) -> Reference | None:
        if column.db not in ("", *self._scoping.default_schemas) or column.is_star:
            return None
        path: list[exp.Expr] = [column]
        try:
            while statement := path[-1].parent:
                if reference := self._search_statement(statement, path, column):
                    return reference if not column.db or self._is_base_table(reference.source) else None
                path.append(self._find_whole_condition(statement))
        except _UncertainNameError:
            return None
        return Reference(None, column.name)

    def list_items(self, statement: exp.Expr) -> list[FromItem]:
        """Like `list_from_items`."""
        if id(statement) not in self._items:
            self._items[id(statement)] = statement, list_from_items(statement, self._dialect)
        return self._items[id(statement)][1]

    def list_join_pairs(self, items: list[FromItem], index: int) -> list[tuple[Reference, Reference]] | None:
        """Return the left and right columns that USING or NATURAL equates in the join of `items[index]`."""
        pairs = []
        try:
            for name in self._list_merged_names(items, index):
                left = self._search_items(items, range(items[index].left_start, index), "", name)
                right = self._search_source(items[index], name)
                if left is None or right is None:
                    return None
                pairs.append((left, right))
        except _UncertainNameError:
            return None
        return pairs

    def list_outputs(self, select: exp.Select) -> list[Output] | None:
        """Return the result columns of `select`, with each `*` expanded."""
        outputs: list[Output] = []
        try:
            for item in select.expressions:
                if isinstance(item, exp.Star | exp.Column) and item.is_star:
                    outputs += self._expand_star(self.list_items(select), item.text("table"))
                elif not isinstance(inner := item.unalias().unnest(), exp.Query) and inner.is_star:
                    return None
                else:
                    outputs.append(Output(item.alias or self._dialect.get_output_name(item), item.unalias()))
        except _UncertainNameError:
            return None
        return outputs

    def list_columns(self, source: exp.Expr) -> ColumnNames | None:
        """Return the column names of a table reference or a query."""
        if id(source) not in self._columns:
            self._columns[id(source)] = source, None  # A recursive definition finds this entry.
            names = self._list_defined_columns(source)
            is_insert_target = isinstance(source.parent, exp.Insert) and source.arg_key == "this"
            aliases = [] if is_insert_target else source.alias_column_names
            self._columns[id(source)] = source, None if names is None else [*aliases, *names[len(aliases) :]]
        return self._columns[id(source)][1]

    def _list_defined_columns(self, source: exp.Expr) -> ColumnNames | None:
        match source:
            case exp.Table(this=exp.Identifier()):
                name = self.resolve_table(source)
                if isinstance(name, exp.CTE):
                    return self.list_columns(name)
                if table := self._catalog.tables.get(name):
                    return [column.name for column in table.columns]
                if name in self._catalog.views:
                    return self.list_columns(parse_view(self._catalog.views[name], self._dialect))
            case exp.Select() if (outputs := self.list_outputs(source)) is not None:
                return [output.name for output in outputs]
            case exp.CTE() | exp.SetOperation() | exp.Subquery():
                return self.list_columns(source.this)
            case exp.Values() if not source.find(exp.Star):
                return [f"column{index + 1}" for index in range(len(source.expressions[0].expressions))]
        return None

    def _find_whole_condition(self, node: exp.Expr) -> exp.Expr:
        """Return the root of the chain of AND and OR that `node` is a link of, or else `node`."""
        links = []
        while isinstance(node, exp.Connector) and isinstance(parent := node.parent, exp.Connector):
            if id(node) in self._conditions:
                node = self._conditions[id(node)][1]
            else:
                links.append(node)
                node = parent
        for link in links:
            self._conditions[id(link)] = link, node
        return node

    def _find_definition(self, table: exp.Expr) -> exp.CTE | None:
        node, enclosing_definition = table, None
        while statement := node.parent:
            if isinstance(statement, exp.With):
                enclosing_definition = node
            elif clause := statement.args.get("with_"):
                sees_all = (
                    node is not clause or clause.args.get("recursive") or self._scoping.has_forward_ctes
                )
                for definition in clause.expressions:
                    if definition is enclosing_definition and not sees_all:
                        break
                    if isinstance(definition, exp.CTE) and definition.alias == table.name:
                        return definition
            node = statement
        return None

    def _is_base_table(self, source: exp.Expr | None) -> bool:
        return (
            isinstance(source, exp.Table) and not source.alias and self.resolve_table(source) == source.name
        )

    def _search_statement(
        self, statement: exp.Expr, path: list[exp.Expr], column: exp.Column
    ) -> Reference | None:
        """Search the names that `statement` defines for `column`. `path` leads from it up to a child."""
        clause = path[-1].arg_key
        if isinstance(statement, exp.CTE) and self._scoping.has_inlined_ctes:
            raise _UncertainNameError
        if isinstance(statement, exp.SetOperation | exp.Subquery | exp.Values) and clause == "order":
            raise _UncertainNameError
        is_merge_action = isinstance(statement.parent, exp.When)
        if not isinstance(statement, (exp.Select, *WRITE_TYPES)) or clause == "with_" or is_merge_action:
            return None
        if isinstance(statement, exp.Insert) and clause == "expression":
            return None
        items = self.list_items(statement)
        if clause == "conflict" and column.table == "excluded":
            reference = self._search_source(items[0], column.name)
            return reference and reference._replace(source=path[-1])
        alias = self._search_aliases(statement, column)
        if alias and clause in ("order", "distinct"):
            raise _UncertainNameError  # A bare name there is the alias, and one in an expression is not.
        indexes = self._list_visible_indexes(items, path)
        if indexes is None:
            return None
        if self._scoping.has_aliases_in_conditions:
            sees_alias = clause != "expressions"
        else:
            sees_alias = clause == "group" and len(path) == 2
        return self._search_items(items, indexes, column.table, column.name) or (
            alias if sees_alias else None
        )

    def _list_visible_indexes(self, items: list[FromItem], path: list[exp.Expr]) -> range | None:
        """Return the items that the start of `path` can name, or None if it is inside a derived table."""
        ancestors = {id(node): child.arg_key for child, node in pairwise(path)}
        if path[-1].arg_key in ("limit", "offset", "whens"):
            raise _UncertainNameError
        for index, item in enumerate(items):
            key = ancestors.get(id(item.source))
            if key and (key != "joins" or item.join):
                if isinstance(item.source, exp.Subquery | exp.Values) and not is_nested_join(item):
                    return None
                raise _UncertainNameError
            if id(item.join) in ancestors and self._scoping.has_scoped_join_conditions:
                return range(item.left_start, index + 1)
        return range(len(items))

    def _search_aliases(self, statement: exp.Expr, column: exp.Column) -> Reference | None:
        if isinstance(statement, exp.Select) and not column.table:
            for item in statement.expressions:
                if item.alias == column.name:
                    values = [id(output.value) for output in self.list_outputs(statement) or ()]
                    if not values:
                        raise _UncertainNameError
                    return Reference(statement, column.name, values.index(id(item.unalias())))
        return None

    def _search_items(
        self, items: list[FromItem], indexes: range, qualifier: str, name: str
    ) -> Reference | None:
        matches: list[Reference] = []
        candidates = []
        is_complete = True
        for index in indexes:
            item = items[index]
            is_named = item.source.alias or isinstance(item.source.this, exp.Identifier)
            if qualifier and is_named and not is_nested_join(item) and item.source.alias_or_name != qualifier:
                continue
            if not qualifier and item.join and name in self._list_merged_names(items, index):
                if item.join.side in ("RIGHT", "FULL"):
                    raise _UncertainNameError
                continue
            candidates.append(item.source)
            try:
                if qualifier and not is_named:
                    raise _UncertainNameError
                matches += filter(None, [self._search_source(item, name)])
            except _UncertainNameError:
                is_complete = False  # A second match there would make the database refuse the name.
        if len(matches) == 1:
            return matches[0]
        if matches or not is_complete:
            raise _UncertainNameError
        if candidates and name in self._scoping.system_columns:
            if name in ROWID_NAMES and len(candidates) == 1 and self._has_rowid(candidates[0]):
                return Reference(candidates[0], name)
            raise _UncertainNameError
        if candidates and qualifier and self._scoping.has_attribute_calls:
            raise _UncertainNameError
        return None

    def _search_source(self, item: FromItem, name: str) -> Reference | None:
        names = self._get_item_columns(item)
        index = names.index(name) if name in names else None
        other_names = (
            names if index is None else names[:index] if self._scoping.renames_repeated_columns else []
        )
        has_generated_name = "" in other_names or len(set(other_names)) < len(other_names)
        if None in other_names or (has_generated_name and not name.isidentifier()):
            raise _UncertainNameError
        return None if index is None else Reference(item.source, name, index)

    def _has_rowid(self, source: exp.Expr) -> bool:
        name = self.resolve_table(source) if isinstance(source, exp.Table) else None
        return isinstance(name, str) and name in self._catalog.tables and self._catalog.tables[name].has_rowid

    def _get_item_columns(self, item: FromItem) -> ColumnNames:
        names = None if is_nested_join(item) else self.list_columns(item.source)
        if names is None:
            raise _UncertainNameError
        return names

    def _list_merged_names(self, items: list[FromItem], index: int) -> list[str]:
        item = items[index]
        if item.join is None or item.join.method != "NATURAL":
            return [column.name for column in (item.join and item.join.args.get("using")) or ()]
        left_names = [
            name for left in items[item.left_start : index] for name in self._get_item_columns(left)
        ]
        right_names = self._get_item_columns(item)
        if not all((*left_names, *right_names)):
            raise _UncertainNameError
        return [name for name in dict.fromkeys(left_names) if name and name in right_names]

    def _expand_star(self, items: list[FromItem], qualifier: str) -> list[Output]:
        outputs: list[Output] = []
        left_start = 0
        for index, item in enumerate(items):
            if qualifier not in ("", item.source.alias_or_name):
                continue
            merged_names = [] if qualifier else self._list_merged_names(items, index)
            left_start = left_start if item.join else len(outputs)
            if item.join and merged_names:
                is_order_known = item.join.method != "NATURAL" or index == item.left_start + 1
                if item.join.side in ("RIGHT", "FULL"):
                    raise _UncertainNameError
                if self._scoping.lists_merged_columns_first:
                    ranks: dict[str | None, int] = {name: rank for rank, name in enumerate(merged_names)}
                    if not (is_order_known and ranks.keys() <= {each.name for each in outputs[left_start:]}):
                        raise _UncertainNameError
                    outputs[left_start:] = sorted(
                        outputs[left_start:], key=lambda output: ranks.get(output.name, len(ranks))
                    )
            outputs += [
                Output(name, Reference(item.source, name or "", column_index))
                for column_index, name in enumerate(self._get_item_columns(item))
                if name not in merged_names
            ]
        if not outputs:
            raise _UncertainNameError
        return outputs
