"""Refuses a view whose values depend on the row order, the query plan or a conversion between branches."""

from collections.abc import Callable, Iterator, Sequence

from dejima.model.changes import Row
from dejima.rules.views.query import Block, Query, list_queries
from dejima.rules.views.syntax import UnsupportedViewError, is_aggregate
from dejima.sql.catalog import Catalog
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.grammar import UNARY_PLUS
from dejima.sql.tree import exp

RunQuery = Callable[[str], Sequence[Row]]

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
"""The PostgreSQL types whose equal values are identical."""
_NUMBER_TYPES = {*_FLOATS, "numeric"}
"""Their equal values differ only as text, as 1.0 and 1.00 do."""
_COMPATIBLE_TYPES = ({*_INTEGERS, "numeric", "float8"}, {"text", "varchar"})
_TEXT_FUNCTIONS = ("concat", "format", "json", "to_json")


def check_determinism(tree: exp.Expr, query: Query, catalog: Catalog, run_query: RunQuery) -> None:
    """Raise `UnsupportedViewError` if two evaluations of the resolved view can differ on the same rows."""
    inspector = _TypeInspector(query, catalog, run_query)
    for node in _list_representatives(tree, query, catalog):
        if cause := inspector.find_ambiguity(node, _is_converted_to_text(node, tree)):
            raise UnsupportedViewError(
                f"{_describe_node(node)} has {cause}, whose equal values can differ, so the result of "
                "GROUP BY, DISTINCT, a set operation, min or max depends on the order of the rows",
                "normalize the value first, with lower() or a CAST",
            )
    if catalog.dialect == "sqlite":
        return
    for call in filter(is_summation, tree.walk()):
        if inspector.get_type(argument := _get_argument(call)) in _FLOATS:
            raise UnsupportedViewError(
                f"{call.name}() of the floating-point {_describe_node(argument)} depends on the row order",
                "cast the argument to numeric",
            )
    for union in (each for each in list_queries(query) if len(each.blocks) > 1):
        for name, *outputs in zip(union.names, *(block.outputs for block in union.blocks), strict=False):
            types = {inspector.get_type(output) for output in filter(_is_row_value, outputs)}
            if len(types) > 1 and not any(types <= compatible for compatible in _COMPATIBLE_TYPES):
                raise UnsupportedViewError(
                    f"column {name} has the types {' and '.join(sorted(types))} in different branches",
                    "add a CAST to one type in each branch",
                )


def is_summation(node: exp.Expr) -> bool:
    return is_aggregate(node) and bool(node.expressions) and node.name.lower() in ("avg", "sum", "total")


def _get_argument(call: exp.Expr) -> exp.Expr:
    argument: exp.Expr = call.expressions[0]
    return _get_argument(argument) if isinstance(argument, exp.Distinct) else argument


def _is_row_value(node: exp.Expr) -> bool:
    return node.find(exp.Column) is not None and not any(map(is_aggregate, node.walk()))


def _describe_node(node: exp.Expr) -> str:
    names = ", ".join(dict.fromkeys(column.name for column in node.find_all(exp.Column)))
    return f"column {names}" if isinstance(node, exp.Column) else f"expression of {names}"


def _is_converted_to_text(node: exp.Expr, tree: exp.Expr) -> bool:
    return any(
        node in conversion.walk()
        for conversion in tree.walk()
        if isinstance(conversion, exp.DPipe)
        or (isinstance(conversion, exp.Cast) and conversion.is_type(*exp.DataType.TEXT_TYPES))
        or (isinstance(conversion, exp.Anonymous) and conversion.name.lower().startswith(_TEXT_FUNCTIONS))
    )


def _list_representatives(tree: exp.Expr, query: Query, catalog: Catalog) -> list[exp.Expr]:
    """Return the expressions of which the database keeps an arbitrary one among equal values."""
    nodes = [
        node
        for each in list_queries(query)
        for block in each.blocks
        for candidates in (block.grouping or [], [] if each.is_concatenation else block.outputs)
        for node in candidates
        if len(each.blocks) > 1 or not _is_determined_by_key(node, candidates, block, catalog)
    ]
    for call in filter(is_aggregate, tree.walk()):
        if call.name.lower() in ("min", "max") and call.expressions:
            nodes.append(_get_argument(call))
    return list(filter(_is_row_value, nodes))


def _is_determined_by_key(node: exp.Expr, keys: list[exp.Expr], block: Block, catalog: Catalog) -> bool:
    """Whether `keys` include the primary key of every table that `node` reads."""
    columns = {(key.table, key.name) for key in keys if isinstance(key, exp.Column)}
    aliases = {
        source.alias
        for source in block.sources
        if isinstance(source.relation, str) and (primary_key := catalog.tables[source.relation].primary_key)
        if all((source.alias, name) in columns for name in primary_key)
    }
    return all(column.table in aliases for column in node.find_all(exp.Column))


class _TypeInspector:
    """Every source of a resolved view has its own alias, so any expression is valid over all of them."""

    def __init__(self, query: Query, catalog: Catalog, run_query: RunQuery) -> None:
        blocks = (block for each in list_queries(query) for block in each.blocks)
        self._sources = {source.alias: source for block in blocks for source in block.sources}
        self._catalog = catalog
        self._run_query = run_query

    def _build_empty_subquery(self, node: exp.Expr) -> str:
        sources = ", ".join(render_sql(source.node, "postgres") for source in self._sources.values())
        return f"(SELECT {render_sql(node, 'postgres')} FROM {sources} WHERE FALSE)"

    def get_type(self, node: exp.Expr) -> str:
        """Ask PostgreSQL for the type of `node`. `coalesce` reduces a domain to its base type."""
        [(name,)] = self._run_query(
            "SELECT CASE typtype WHEN 'e' THEN 'enum' ELSE typname END FROM pg_catalog.pg_type "
            f"WHERE oid = pg_typeof(coalesce({self._build_empty_subquery(node)}, NULL))"
        )
        return str(name)

    def find_ambiguity(self, node: exp.Expr, is_converted_to_text: bool) -> str | None:
        """Name the type or the collation under which different values of `node` are equal, if any."""
        if self._catalog.dialect == "sqlite":
            return next((f"the collation {name}" for name in self._list_sqlite_collations(node)), None)
        type_name = self.get_type(node)
        if type_name in _TEXTS:
            rows = self._run_query(
                "SELECT collname FROM pg_catalog.pg_collation WHERE NOT collisdeterministic "
                f"AND oid = to_regcollation(pg_collation_for({self._build_empty_subquery(node)}))"
            )
            return f"the collation {rows[0][0]}" if rows else None
        is_exact = type_name in _EXACT_TYPES or (type_name in _NUMBER_TYPES and not is_converted_to_text)
        return None if is_exact else f"the type {type_name}"

    def _list_sqlite_collations(self, node: exp.Expr) -> Iterator[str]:
        """A column's collation passes through a cast and a unary plus, and COLLATE through anything."""
        node = node.unalias().unnest()
        if clause := node.find(exp.Collate):
            yield from {clause.expression.name.upper()} - {"BINARY"}
        elif isinstance(node, exp.Anonymous) and node.name.upper() in ("CAST", UNARY_PLUS):
            yield from self._list_sqlite_collations(node.expressions[0])
        elif isinstance(node, exp.Column):
            source = self._sources[node.table]
            index = source.columns.index(node.name)
            if isinstance(source.relation, Query):
                for block in source.relation.blocks:
                    yield from self._list_sqlite_collations(block.outputs[index])
            elif collation := self._catalog.tables[source.relation].columns[index].collation:
                yield collation
