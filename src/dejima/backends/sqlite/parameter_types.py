"""Gives each reference to `old` or `new` the order of its shared type."""

import math
from collections.abc import Sequence
from functools import lru_cache

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.config.model import ColumnType, SharedTable
from dejima.model.values import get_collation_name
from dejima.sql.dialect import ParameterReference
from dejima.sql.errors import StatementError
from dejima.sql.parsing import parse_statement
from dejima.sql.tree import exp

_OPERANDS = {
    ColumnType.DECIMAL: "CAST({} AS NUMERIC)",
    ColumnType.TIMESTAMP: f"({{}} COLLATE {get_collation_name(ColumnType.TIMESTAMP)})",
}
"""SQLite receives these types as text, which has another order than their values."""
_EXACT_DECIMAL = f"({{}} COLLATE {get_collation_name(ColumnType.DECIMAL)})"
FIRST_RESULT_INDEXES = {"coalesce": 0, "ifnull": 0, "iif": 1, "if": 1}
"""The first argument that each of these functions can return."""


def add_parameter_types(
    tokens: list[str], references: Sequence[ParameterReference], table: SharedTable, is_condition: bool
) -> None:
    columns = {index: column for index, column in references if table.columns[column] in _OPERANDS}
    uses: dict[str, str] = {}
    if columns:
        numbered = (
            f":{table.columns[columns[n]]}_{n}" if n in columns else each for n, each in enumerate(tokens)
        )
        uses = _classify_uses("SELECT 1 WHERE " * is_condition + "".join(numbered))
    for index, column in columns.items():
        use = uses.get(f"{table.columns[column]}_{index}")
        # A stored key has its canonical text, so a plain equality finds it, and uses its index.
        if use != "text" and not (use == "equality" and column in table.key and not is_condition):
            template = _EXACT_DECIMAL if use == "decimals" else _OPERANDS[table.columns[column]]
            tokens[index] = template.format(tokens[index])


@lru_cache(256)
def _classify_uses(sql: str) -> dict[str, str]:
    try:
        tree = parse_statement(sql, SQLITE_SYNTAX)
    except StatementError:  # Compiling the rule reports it.
        return {}
    return {node.name: _classify_use(node) for node in tree.find_all(exp.Placeholder)}


def _classify_use(node: exp.Expr) -> str:
    """Return "text" if `node` is stored or concatenated, and "decimals" if it is compared only with decimal
    parameters. Otherwise return "equality" or "operand".
    """
    parent = node.parent
    match parent:
        case exp.Insert() | exp.DPipe():
            return "text"
        case exp.Predicate() if all(map(_is_decimal_parameter, parent.iter_expressions())):
            return "decimals"
        case exp.Anonymous() if (node.index or 0) >= FIRST_RESULT_INDEXES.get(parent.name.lower(), math.inf):
            return _classify_result(parent)
        case exp.EQ():
            return "text" if isinstance(parent.parent, exp.Update | exp.OnConflict) else "equality"
        case exp.Paren() | exp.Alias() | exp.Tuple() | exp.Values() | exp.Select():
            return _classify_use(parent)
        case exp.Case() | exp.If() if node.arg_key != "this":
            return _classify_result(parent)
    return "operand"


def _classify_result(conditional: exp.Expr) -> str:
    return "text" if _classify_use(conditional) == "text" else "operand"


def _is_decimal_parameter(node: exp.Expr) -> bool:
    return isinstance(node.unnest(), exp.Placeholder) and node.unnest().name.startswith(ColumnType.DECIMAL)
