"""Analyzes a MySQL view from its syntax tree and the types of its columns."""

from collections.abc import Iterable, Iterator
from itertools import pairwise

from dejima.backends.mysql.values import CODECS, get_base_type
from dejima.config.model import ColumnType, SharedTable
from dejima.rules.views.determinism import describe_node, is_summation
from dejima.rules.views.inspection import ViewInspector
from dejima.rules.views.query import Query, get_sources, list_queries
from dejima.rules.views.syntax import UnsupportedViewError
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column
from dejima.sql.tokens import split_words
from dejima.sql.tree import exp

_UNSUPPORTED_KEY_TYPES = (ColumnType.DECIMAL, ColumnType.JSON, ColumnType.TIMESTAMP)
"""The server returns them as text that is not in the canonical form."""


def _hides_collation(node: exp.Expr) -> bool:
    is_cast = isinstance(node, exp.Anonymous) and node.name.upper() == "CAST"
    return is_cast or isinstance(node, exp.Predicate)


class MysqlViewInspector(ViewInspector):
    needs_filtered_differences = True

    def __init__(self, catalog: Catalog) -> None:
        self.catalog = catalog

    def find_ambiguity(self, node: exp.Expr, query: Query, is_converted_to_text: bool) -> str | None:
        columns = self._list_base_columns(node, query, skips_casts=True)
        names = [clause.expression.name for clause in node.find_all(exp.Collate)]
        names += [column.collation for column in columns if column.collation and not column.is_enum]
        return f"the collation {names[0]}" if names else None

    def _list_base_columns(self, node: exp.Expr, query: Query, *, skips_casts: bool) -> Iterator[Column]:
        for each in node.walk(prune=_hides_collation if skips_casts else None):
            if isinstance(each, exp.Column) and (source := get_sources(query).get(each.table)):
                index = source.columns.index(each.name)
                if isinstance(source.relation, Query):
                    for block in source.relation.blocks:
                        yield from self._list_base_columns(
                            block.outputs[index], query, skips_casts=skips_casts
                        )
                else:
                    yield self.catalog.tables[source.relation].columns[index]

    def check_view(self, sql: str, tree: exp.Expr, query: Query) -> None:
        words = split_words(sql, self.catalog.dialect)
        if any(word == "!" and following != "=" for word, following in pairwise(words)):
            raise UnsupportedViewError("the operator ! is not supported in a view", "write NOT")
        for column in self._list_base_columns(tree, query, skips_casts=False):
            if get_base_type(column.declared_type) == "float":
                cause = f"column {column.name} is a FLOAT, of which the server returns only six digits"
                raise UnsupportedViewError(cause, "change its type to DOUBLE or DECIMAL")
        for each in list_queries(query):
            for outputs in zip(*(block.outputs for block in each.blocks), strict=False):
                if len(names := {self._find_type_name(node, query) for node in outputs} - {None}) > 1:
                    cause = f"a set operation converts {describe_node(outputs[0])}, whose types are {names}"
                    raise UnsupportedViewError(cause, "give it one type in every branch, with CAST")

    def _find_type_name(self, node: exp.Expr, query: Query) -> str | None:
        """Integers and decimals count as one type, because they convert exactly."""
        node = node.unnest()
        if isinstance(node, exp.Literal):
            return "text" if node.is_string else "integer"
        if not isinstance(node, exp.Column) or isinstance(get_sources(query)[node.table].relation, Query):
            return None
        [column] = self._list_base_columns(node, query, skips_casts=False)
        return CODECS[get_base_type(column.declared_type)].type_name.replace("decimal", "integer")

    def coerce_outputs(self, query: Query) -> None:
        """`check_view` has refused the conversions."""

    def list_time_operands(self, node: exp.Expr) -> Iterable[exp.Expr]:
        return ()

    def may_hold_text(self, column: Column) -> bool:
        return False

    def depends_on_index_order(self, tree: exp.Expr) -> bool:
        """A sum of floats does."""
        return any(map(is_summation, tree.walk()))

    def fetch_key_types(self, scan_sql: str, table: SharedTable) -> dict[str, str]:
        for name in table.key:
            if table.columns[name] in _UNSUPPORTED_KEY_TYPES:
                cause = (
                    f"key column {name} has type {table.columns[name]}, which MySQL members do not support"
                )
                raise UnsupportedViewError(cause, "use an integer, text, bytes, a date or a UUID as the key")
        return {}

    def check_shared_table(self, name: str, base_tables: Iterable[str]) -> None:
        """The server has compiled the view."""
