"""Decides which statements the server must plan for the values of each execution.

After five executions, the server builds a generic plan of a prepared statement. That plan ignores how rare a
lifted literal is, and locks every partition of its tables.
"""

from functools import lru_cache

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.rules.views.syntax import split_conjuncts
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table
from dejima.sql.errors import StatementError
from dejima.sql.literals import LITERAL_PREFIX
from dejima.sql.names import get_table_name
from dejima.sql.parsing import parse_statement
from dejima.sql.templates import CACHE_SIZE, LONG_SQL_LENGTH
from dejima.sql.tokens import split_words
from dejima.sql.tree import WRITE_TYPES, exp

_BLOCK_TYPES = (exp.Select, *WRITE_TYPES)


class PlanChooser:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._partitioned_names = {name.rpartition(".")[2] for name in catalog.partition_roots.values()}
        self._has_selective_literal = lru_cache(CACHE_SIZE)(self._find_selective_literal)

    def needs_custom_plan(self, sql: str) -> bool:
        """`sql` has `:name` parameters."""
        if self._partitioned_names and self._reaches_partitions(sql):
            return True
        return LITERAL_PREFIX in sql and (len(sql) >= LONG_SQL_LENGTH or self._has_selective_literal(sql))

    def _reaches_partitions(self, sql: str) -> bool:
        views = self._catalog.views
        words, pending = set[str](), [sql]
        while pending:
            new_words = set(split_words(pending.pop(), POSTGRESQL_SYNTAX)) - words
            words |= new_words
            pending += [views[word] for word in new_words if word in views]
        return not words.isdisjoint(self._partitioned_names)

    def _find_selective_literal(self, sql: str) -> bool:
        """Return whether a literal is in a condition of a query that finds its rows by no unique key."""
        try:
            tree = parse_statement(sql, POSTGRESQL_SYNTAX)
        except StatementError:
            return True
        literals = (node for node in tree.find_all(exp.Placeholder) if node.name.startswith(LITERAL_PREFIX))
        clauses = (node.find_ancestor(exp.Where, exp.Join) for node in literals)
        blocks = {
            id(block): block for each in clauses if each and (block := each.find_ancestor(*_BLOCK_TYPES))
        }
        return not all(map(self._has_key_condition, blocks.values()))

    def _has_key_condition(self, block: exp.Expr) -> bool:
        where = block.args.get("where")
        fixed_columns = [
            condition.this
            for condition in split_conjuncts(where and where.this)
            if isinstance(condition, exp.EQ | exp.In)
            and list(condition.find_all(exp.Column, exp.Select)) == [condition.this]
        ]
        for node in block.find_all(exp.Table):
            table = self._catalog.tables.get(get_table_name(node, self._catalog))
            names = {column.name for column in fixed_columns if column.table in ("", node.alias_or_name)}
            if table and node.find_ancestor(*_BLOCK_TYPES) is block and _contains_unique_key(table, names):
                return True
        return False


def _contains_unique_key(table: Table, names: set[str]) -> bool:
    return any(each.is_unique and not each.where_sql and names >= {*each.columns} for each in table.indexes)
