"""Refuses a view whose values depend on the order in which the database merges equal values."""

from dejima.rules.views.inspection import ViewInspector
from dejima.rules.views.query import Block, Query, list_queries
from dejima.rules.views.syntax import UnsupportedViewError, is_aggregate
from dejima.sql.catalog import Catalog
from dejima.sql.tree import exp

_TEXT_FUNCTIONS = ("concat", "format", "json", "to_json")


def check_determinism(tree: exp.Expr, query: Query, inspector: ViewInspector) -> None:
    """Raise `UnsupportedViewError` if the resolved view keeps an arbitrary one of equal values."""
    for node in _list_representatives(tree, query, inspector.catalog):
        if cause := inspector.find_ambiguity(node, query, _is_converted_to_text(node, tree)):
            raise UnsupportedViewError(
                f"{describe_node(node)} has {cause}, whose equal values can differ, so the result of "
                "GROUP BY, DISTINCT, a set operation, min or max depends on the order of the rows",
                "normalize the value first, with lower() or a CAST",
            )


def is_summation(node: exp.Expr) -> bool:
    return is_aggregate(node) and bool(node.expressions) and node.name.lower() in ("avg", "sum", "total")


def get_argument(call: exp.Expr) -> exp.Expr:
    argument: exp.Expr = call.expressions[0]
    return get_argument(argument) if isinstance(argument, exp.Distinct) else argument


def is_row_value(node: exp.Expr) -> bool:
    return node.find(exp.Column) is not None and not any(map(is_aggregate, node.walk()))


def describe_node(node: exp.Expr) -> str:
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
            nodes.append(get_argument(call))
    return list(filter(is_row_value, nodes))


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
