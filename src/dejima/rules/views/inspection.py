"""The analyses of a view that depend on the kind of database, and may query it."""

from abc import abstractmethod
from collections.abc import Iterable
from typing import Protocol

from dejima.config.model import SharedTable
from dejima.rules.views.query import Query
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column
from dejima.sql.tree import exp


class ViewInspector(Protocol):
    """Each `query` is a resolved view. A check raises `UnsupportedViewError`."""

    catalog: Catalog
    """The member's schema, without its shared tables."""
    needs_filtered_differences: bool
    """Whether the query planner evaluates a whole EXCEPT, unless each operand repeats a lookup's filter."""

    @abstractmethod
    def find_ambiguity(self, node: exp.Expr, query: Query, is_converted_to_text: bool) -> str | None:
        """Name the type or the collation under which different values of `node` are equal, if any."""

    @abstractmethod
    def check_view(self, sql: str, tree: exp.Expr, query: Query) -> None:
        """Refuse the other constructs whose values depend on the row order, the query plan or the time."""

    @abstractmethod
    def coerce_outputs(self, query: Query) -> None:
        """Make the implicit conversions of the set operations explicit in `Block.outputs`."""

    @abstractmethod
    def list_time_operands(self, node: exp.Expr) -> Iterable[exp.Expr]:
        """Return the children of `node` whose text it converts to a date or a time."""

    @abstractmethod
    def may_hold_text(self, column: Column) -> bool: ...

    @abstractmethod
    def depends_on_index_order(self, tree: exp.Expr) -> bool:
        """Return whether the order in which an index yields rows can change the values of a view."""

    @abstractmethod
    def fetch_key_types(self, scan_sql: str, table: SharedTable) -> dict[str, str]:
        """Return the declared types that `Dialect.format_key_value` needs, by key column."""

    @abstractmethod
    def check_shared_table(self, name: str, base_tables: Iterable[str]) -> None:
        """Refuse a shared table that the database has defined, but may fail to evaluate."""
