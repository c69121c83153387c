"""Makes a SQLite rule compare a shared timestamp as an instant where SQLite would ignore its collation.

The collation of a parameter does not leave an IN list, a scalar subquery or a derived table.
"""

from dejima.backends.sqlite.decimal_comparisons import list_operands
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.config.model import ColumnType
from dejima.model.values import get_collation_name
from dejima.sql.errors import StatementError
from dejima.sql.expressions.source_text import get_source_spans
from dejima.sql.parsing import parse_sql
from dejima.sql.tree import exp

_COLLATION = get_collation_name(ColumnType.TIMESTAMP)


def rewrite_timestamp_comparisons(sql: str, collation: str = _COLLATION) -> str:
    """Return the bound rule `sql` with `collation` on the left operand of each such comparison."""
    if collation not in sql:
        return sql
    try:
        tree = parse_sql(sql, SQLITE_SYNTAX, keeps_text=True)
    except StatementError:  # Compiling the rule reports it.
        return sql
    spans, names = get_source_spans(tree), _find_timestamp_columns(tree, collation)
    offsets = []
    for node in tree.walk():
        for operands in _list_comparisons(node):
            effective = operands[:1] if isinstance(node, exp.In | exp.Anonymous) else operands
            if any(_is_timestamp(each, names, collation) for each in operands) and not any(
                map(_has_collation, effective)
            ):
                span = spans.get(id(operands[0])) or spans.get(id(operands[0].unnest()))
                offsets += [span[1]] if span else []
    sql = spans.text
    for offset in sorted(offsets, reverse=True):
        sql = f"{sql[:offset]} COLLATE {collation} {sql[offset:]}"
    return sql


def _list_comparisons(node: exp.Expr) -> list[list[exp.Expr]]:
    """Return each group of scalar expressions that `node` compares, starting with the left operand."""
    if isinstance(node, exp.Anonymous) and node.name.lower() == "nullif":
        return [node.expressions]
    operands = list_operands(node)
    if not any(each is node.this for each in operands):
        return []
    others = [each for each in operands if each is not node.this]
    if not isinstance(node.this, exp.Tuple):
        return [[node.this, *(each for each in others if not isinstance(each, exp.Tuple))]]
    rows = [row for each in others for row in _list_outputs(each)] if isinstance(node, exp.In) else []
    return list(map(list, zip(node.this.expressions, *rows, strict=False)))


def _has_collation(operand: exp.Expr) -> bool:
    nodes = operand.walk(prune=lambda node: isinstance(node, exp.Query))
    return any(isinstance(node, exp.Collate) for node in nodes)


def _list_outputs(query: exp.Expr) -> list[list[exp.Expr]]:
    """Return the expressions of each row or branch of `query`."""
    match query.unnest():
        case exp.Values() as values:
            return [row.expressions for row in values.expressions]
        case exp.SetOperation() as operation:
            return _list_outputs(operation.this) + _list_outputs(operation.expression)
        case exp.Select() as select if select.is_star and (source := select.find(exp.Values)):
            return _list_outputs(source)
        case other:
            return [other.expressions]


def _is_timestamp(node: exp.Expr, column_names: set[str], collation: str) -> bool:
    """Return whether the value of `node` derives from a timestamp parameter or one of `column_names`."""
    if isinstance(node, exp.Query | exp.Values):
        return any(
            _is_timestamp(each, column_names, collation) for row in _list_outputs(node) for each in row
        )
    if isinstance(node, exp.Collate):
        return bool(node.expression.name == collation)
    if isinstance(node, exp.Column):
        return node.name.lower() in column_names
    return any(_is_timestamp(each, column_names, collation) for each in node.iter_expressions())


def _find_timestamp_columns(tree: exp.Expr, collation: str) -> set[str]:
    """Return the names of the columns of derived tables that have such values."""
    columns = []
    for table in tree.find_all(exp.CTE, exp.Subquery):
        if isinstance(table, exp.CTE) or isinstance(table.parent, exp.From | exp.Join):
            rows = _list_outputs(table.this)
            names = table.alias_column_names or [each.alias_or_name for each in rows[0]]
            columns += [pair for row in rows for pair in zip(names, row, strict=False)]
    found: set[str] = set()
    for _ in columns:
        found |= {name.lower() for name, output in columns if _is_timestamp(output, found, collation)}
    return found
