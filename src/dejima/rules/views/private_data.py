"""Finds the data of a base row that the deletion and the insertion of its shared row would lose."""

import re
from collections.abc import Iterable, Sequence

from dejima.rules.putbacks.inversion import is_injective
from dejima.rules.views.comparisons import Comparisons
from dejima.rules.views.images import find_guards, includes_unique_key
from dejima.rules.views.lineage import Lineage
from dejima.rules.views.query import Query
from dejima.sql.catalog import Catalog
from dejima.sql.tree import exp


def _find_constant_columns(lineage: Lineage, catalog: Catalog) -> set[str]:
    guards = find_guards(lineage.conditions, [lineage.alias], Comparisons(lineage.inner_sources, catalog))
    return {guard[0][0][1] for guard in guards if len(guard) == 1}


def _remove_exact_casts(node: exp.Expr, comparisons: Comparisons) -> exp.Expr:
    """Remove the casts to text, and those of an integer to an exact number type."""
    holder = exp.Paren(this=node.copy())
    for cast in reversed(list(holder.find_all(exp.Cast, exp.Anonymous))):
        if isinstance(cast, exp.Cast):
            operand, type_name = cast.this, cast.to.sql()
        elif cast.name.upper() == "CAST":
            operand, type_name = cast.expressions[0].this, cast.expressions[0].alias
        else:
            continue
        is_integer = isinstance(operand, exp.Column) and comparisons.get_python_type(operand) is int
        if re.fullmatch(r"text|varchar" + r"|\w*int\w*|numeric|decimal" * is_integer, type_name.lower()):
            cast.replace(operand)
    return holder


def find_equal_columns(lineage: Lineage, outputs: Iterable[exp.Expr], catalog: Catalog) -> set[str]:
    """Return the columns of the table of `lineage` whose values follow from `outputs` and the joins."""
    comparisons = Comparisons(lineage.inner_sources, catalog)
    equal_columns = comparisons.find_equal_columns(lineage.conditions, lineage.alias)
    return {
        equal_columns[column.table, column.name]
        for output in outputs
        if is_injective(_remove_exact_casts(output, comparisons))
        for column in output.find_all(exp.Column)
        if (column.table, column.name) in equal_columns
    }


def is_unique_key(columns: set[str], lineage: Lineage, catalog: Catalog) -> bool:
    """Return whether `columns` identify a row of the table of `lineage` among those that pass its filter."""
    names = list(columns | _find_constant_columns(lineage, catalog))
    return bool(columns) and includes_unique_key(names, catalog.tables[lineage.table])


def _list_outputs(lineage: Lineage, query: Query) -> list[exp.Expr]:
    """A lineage omits the outputs of the optional side of a left join."""
    return [*filter(None, lineage.outputs), *(output for block in query.blocks for output in block.outputs)]


def is_joined_on_key(lineage: Lineage, query: Query, key_indexes: Sequence[int], catalog: Catalog) -> bool:
    """Return whether the view shows columns of the table of `lineage`, and has one of its rows per key."""
    columns = (column for output in _list_outputs(lineage, query) for column in output.find_all(exp.Column))
    outputs = [lineage.outputs[index] or exp.Null() for index in key_indexes]
    key_columns = [find_equal_columns(lineage, [output], catalog) for output in outputs]
    return (
        any(column.table == lineage.alias for column in columns)
        and all(key_columns)
        and is_unique_key(set[str]().union(*key_columns), lineage, catalog)
    )


def has_private_data(lineage: Lineage, query: Query, catalog: Catalog) -> bool:
    """Return whether the table has a column that the view does not determine, or is referenced."""
    outputs = _list_outputs(lineage, query)
    known = _find_constant_columns(lineage, catalog) | find_equal_columns(lineage, outputs, catalog)
    is_referenced = any(
        key.parent_table == lineage.table for table in catalog.tables.values() for key in table.foreign_keys
    )
    columns = catalog.tables[lineage.table].columns
    return is_referenced or not all(column.name in known or column.is_generated for column in columns)
