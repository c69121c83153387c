"""Analyzes a PostgreSQL view with the types that the server derives for its expressions."""

import re
from collections.abc import Iterable

from dejima.backends.postgresql.catalog.coercions import RunQuery, coerce_outputs
from dejima.backends.postgresql.catalog.collations import find_collation_conflict
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.config.model import ColumnType, SharedTable
from dejima.errors import DejimaError, StorageError
from dejima.rules.views.clock import is_clock_text, list_time_inputs
from dejima.rules.views.determinism import describe_node, get_argument, is_row_value, is_summation
from dejima.rules.views.inspection import ViewInspector
from dejima.rules.views.query import Query, get_sources, list_queries
from dejima.rules.views.syntax import UnsupportedViewError
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.text import quote_name
from dejima.sql.tree import exp

_INTEGERS = {"int2", "int4", "int8"}
_FLOATS = {"float4", "float8"}
_TEXTS = {"text", "varchar", "bpchar"}
_EXACT_TYPES = {
    *_INTEGERS,
    *_TEXTS,
    "bool",
    "bytea",
    "date",
    "enum",
    "time",
    "timestamp",
    "timestamptz",
    "uuid",
}
"""The types whose equal values are identical."""
_NUMBER_TYPES = {*_FLOATS, "numeric"}
"""Their equal values differ only as text, as 1.0 and 1.00 do."""
_COMPATIBLE_TYPES = ({*_INTEGERS, "numeric", "float8"}, {"text", "varchar"})
_CLOCK_WORD_PATTERN = re.compile(r"\b(now|today|tomorrow|yesterday)\b", re.IGNORECASE)


class PostgresqlViewInspector(ViewInspector):
    needs_filtered_differences = True

    def __init__(self, catalog: Catalog, run_query: RunQuery) -> None:
        self.catalog = catalog
        self._run_query = run_query

    def _fetch_type(self, node: exp.Expr, query: Query) -> str:
        """`coalesce` reduces a domain to its base type."""
        [(name,)] = self._run_query(
            "SELECT CASE typtype WHEN 'e' THEN 'enum' ELSE typname END FROM pg_catalog.pg_type "
            f"WHERE oid = pg_typeof(coalesce({_build_empty_subquery(node, query)}, NULL))"
        )
        return str(name)

    def find_ambiguity(self, node: exp.Expr, query: Query, is_converted_to_text: bool) -> str | None:
        type_name = self._fetch_type(node, query)
        if type_name in _TEXTS:
            rows = self._run_query(
                "SELECT collname FROM pg_catalog.pg_collation WHERE NOT collisdeterministic "
                f"AND oid = to_regcollation(pg_collation_for({_build_empty_subquery(node, query)}))"
            )
            return f"the collation {rows[0][0]}" if rows else None
        is_exact = type_name in _EXACT_TYPES or (type_name in _NUMBER_TYPES and not is_converted_to_text)
        return None if is_exact else f"the type {type_name}"

    def check_view(self, sql: str, tree: exp.Expr, query: Query) -> None:
        for call in filter(is_summation, tree.walk()):
            if self._fetch_type(argument := get_argument(call), query) in _FLOATS:
                raise UnsupportedViewError(
                    f"{call.name}() of the floating-point {describe_node(argument)} depends on the row order",
                    "cast the argument to numeric",
                )
        for union in (each for each in list_queries(query) if len(each.blocks) > 1):
            for name, *outputs in zip(union.names, *(block.outputs for block in union.blocks), strict=False):
                types = {self._fetch_type(output, query) for output in filter(is_row_value, outputs)}
                if len(types) > 1 and not any(types <= compatible for compatible in _COMPATIBLE_TYPES):
                    raise UnsupportedViewError(
                        f"column {name} has the types {' and '.join(sorted(types))} in different branches",
                        "add a CAST to one type in each branch",
                    )
        if literals := self._list_clock_literals(sql, query):
            cause = f"{literals[0]} stands for the current time, which is not deterministic"
            raise UnsupportedViewError(cause, "store a flag in a column, and update it on a schedule")

    def _list_clock_literals(self, sql: str, query: Query) -> list[str]:
        tokens = POSTGRESQL_SYNTAX.split_tokens(sql)

        def is_valid_with(index: int, replacement: str) -> bool:
            literal = _CLOCK_WORD_PATTERN.sub(replacement, tokens[index])
            text = "".join([*tokens[:index], literal, *tokens[index + 1 :]])
            try:
                self._run_query(f"SELECT FROM ({text}\n) AS v LIMIT 0")
            except StorageError:
                raise
            except DejimaError:
                return False
            return True

        # Only the server knows the type of a literal. A label of an enum has neither valid replacement.
        literals = [
            token
            for index, token in enumerate(tokens)
            if token.endswith(("'", "$")) and _CLOCK_WORD_PATTERN.search(token)
            if not is_valid_with(index, "x") and is_valid_with(index, "2000-01-01")
        ]
        texts = (node.name for node, _ in list_time_inputs(query, self) if node.is_string)
        return literals + [f"'{text}'" for text in texts if is_clock_text(text, self.catalog.dialect)]

    def coerce_outputs(self, query: Query) -> None:
        coerce_outputs(query, self._run_query)

    def list_time_operands(self, node: exp.Expr) -> Iterable[exp.Expr]:
        type_name = node.to.sql(POSTGRESQL_SYNTAX.grammar_name) if isinstance(node, exp.Cast) else ""
        return [node.this] if type_name.lower().startswith(("date", "time")) else ()

    def may_hold_text(self, column: Column) -> bool:
        return re.search("text|char|json", column.declared_type) is not None

    def depends_on_index_order(self, tree: exp.Expr) -> bool:
        return False

    def fetch_key_types(self, scan_sql: str, table: SharedTable) -> dict[str, str]:
        """Only a type with fractions matters. `coalesce` reduces a domain to its base type."""
        sql = "SELECT CAST(pg_typeof(coalesce((SELECT {} FROM ({}) AS typed WHERE FALSE), NULL)) AS text)"
        return {
            name: self._run_query(sql.format(quote_name(name), scan_sql))[0][0]
            for name in table.key
            if table.columns[name] in (ColumnType.FLOAT, ColumnType.DECIMAL)
        }

    def check_shared_table(self, name: str, base_tables: Iterable[str]) -> None:
        has_collations = any(
            each.collation for table in base_tables for each in self.catalog.tables[table].columns
        )
        if has_collations and (function := find_collation_conflict(name, self._run_query)):
            cause = f"the view passes text of different collations to {function}, which fails on evaluation"
            raise UnsupportedViewError(cause, "add COLLATE to one operand")


def _build_empty_subquery(node: exp.Expr, query: Query) -> str:
    """Any expression of `query` is valid over all of its sources."""
    sources = ", ".join(render_sql(source.node, POSTGRESQL_SYNTAX) for source in get_sources(query).values())
    return f"(SELECT {render_sql(node, POSTGRESQL_SYNTAX)} FROM {sources} WHERE FALSE)"
