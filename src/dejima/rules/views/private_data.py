"""Finds the data of a base row that the deletion and the insertion of its shared row would lose."""

from collections.abc import Iterable, Sequence

from dejima.rules.putbacks.inversion import is_injective
from dejima.rules.views.comparisons import Comparisons
from dejima.rules.views.images import find_guards, includes_unique_key
from dejima.rules.views.lineage import Lineage
from dejima.rules.views.query import Query
from dejima.sql.catalog import Catalog
from dejima.sql.tree import exp


def find_determined_columns(lineage: Lineage, outputs: Iterable[exp.Expr], catalog: Catalog) -> set[str]:
    """Return the columns of the table of `lineage` whose values follow from `outputs` and the filter."""
    comparisons = Comparisons(lineage.inner_sources, catalog)
    guards = find_guards(lineage.conditions, [lineage.alias], comparisons)
    return {guard[0][0][1] for guard in guards if len(guard) == 1} | {
        column.name
        for output in outputs
        if is_injective(_remove_text_casts(output))
        for column in output.find_all(exp.Column)
        if column.table == lineage.alias
    }


def _remove_text_casts(node: exp.Expr) -> exp.Expr:
    holder = exp.Paren(this=node.copy())
    for cast in list(holder.find_all(exp.Cast)):
        if cast.is_type("text"):
            cast.replace(cast.this)
    return holder


def _find_equal_columns(lineage: Lineage, outputs: Iterable[exp.Expr], catalog: Catalog) -> set[str]:
    """Return the columns of the table of `lineage` that a join equates with the input of an output."""
    comparisons = Comparisons(lineage.inner_sources, catalog)
    equal_columns = comparisons.find_equal_columns(lineage.conditions, lineage.alias)
    return {
        equal_columns[column.table, column.name]
        for output in outputs
        if is_injective(_remove_text_casts(output))
        for column in output.find_all(exp.Column)
        if (column.table, column.name) in equal_columns
    }


def _list_outputs(lineage: Lineage, query: Query) -> list[exp.Expr]:
    """A lineage omits the outputs of the optional side of a left join."""
    return [*filter(None, lineage.outputs), *(output for block in query.blocks for output in block.outputs)]


def is_joined_on_key(lineage: Lineage, query: Query, key_indexes: Sequence[int], catalog: Catalog) -> bool:
    """Return whether the view shows columns of the table of `lineage`, and has one of its rows per key."""
    columns = (column for output in _list_outputs(lineage, query) for column in output.find_all(exp.Column))
    outputs = [lineage.outputs[index] or exp.Null() for index in key_indexes]
    key_columns = [_find_equal_columns(lineage, [output], catalog) for output in outputs]
    return (
        any(column.table == lineage.alias for column in columns)
        and all(key_columns)
        and includes_unique_key(list(set[str]().union(*key_columns)), catalog.tables[lineage.table])
    )


def has_private_data(lineage: Lineage, query: Query, catalog: Catalog) -> bool:
    """Return whether the table has a column that the view does not determine, or is referenced."""
    outputs = _list_outputs(lineage, query)
    known = find_determined_columns(lineage, outputs, catalog) | _find_equal_columns(
        lineage, outputs, catalog
    )
    is_referenced = any(
        key.parent_table == lineage.table for table in catalog.tables.values() for key in table.foreign_keys
    )
    columns = catalog.tables[lineage.table].columns
    return is_referenced or not all(column.name in known or column.is_generated for column in columns)
