"""Analyzes a SQLite view from its syntax tree alone."""

from collections.abc import Iterable, Iterator

from dejima.config.model import SharedTable
from dejima.rules.views.determinism import is_summation
from dejima.rules.views.inspection import ViewInspector
from dejima.rules.views.query import Query, get_sources
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column
from dejima.sql.functions import TIME_FUNCTIONS
from dejima.sql.grammar import UNARY_PLUS
from dejima.sql.tree import exp


class SqliteViewInspector(ViewInspector):
    needs_filtered_differences = False

    def __init__(self, catalog: Catalog) -> None:
        self.catalog = catalog

    def find_ambiguity(self, node: exp.Expr, query: Query, is_converted_to_text: bool) -> str | None:
        return next((f"the collation {name}" for name in self._list_collations(node, query)), None)

    def _list_collations(self, node: exp.Expr, query: Query) -> Iterator[str]:
        """A column's collation passes through a cast and a unary plus, and COLLATE through anything."""
        node = node.unalias().unnest()
        if clause := node.find(exp.Collate):
            yield from {clause.expression.name.upper()} - {"BINARY"}
        elif isinstance(node, exp.Anonymous) and node.name.upper() in ("CAST", UNARY_PLUS):
            yield from self._list_collations(node.expressions[0], query)
        elif isinstance(node, exp.Column):
            source = get_sources(query)[node.table]
            index = source.columns.index(node.name)
            if isinstance(source.relation, Query):
                for block in source.relation.blocks:
                    yield from self._list_collations(block.outputs[index], query)
            elif collation := self.catalog.tables[source.relation].columns[index].collation:
                yield collation

    def list_time_operands(self, node: exp.Expr) -> Iterable[exp.Expr]:
        return (
            node.expressions
            if isinstance(node, exp.Anonymous) and node.name.lower() in TIME_FUNCTIONS
            else ()
        )

    def may_hold_text(self, column: Column) -> bool:
        return True

    def depends_on_index_order(self, tree: exp.Expr) -> bool:
        """A sum of floats does, and so does the first row of a subquery."""
        return any(
            is_summation(node)
            or (isinstance(node, exp.Subquery) and node.arg_key != "query" and not node.alias)
            for node in tree.walk()
        )

    def check_view(self, sql: str, tree: exp.Expr, query: Query) -> None:
        """`parse_select` has refused the calls that read the clock."""

    def coerce_outputs(self, query: Query) -> None:
        """A set operation converts no value."""

    def fetch_key_types(self, scan_sql: str, table: SharedTable) -> dict[str, str]:
        return {}

    def check_shared_table(self, name: str, base_tables: Iterable[str]) -> None:
        """Every operation has a collation."""
