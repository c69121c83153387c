"""Lists the base columns that a view shows, and those that decide what it shows."""

from collections.abc import Iterator

from dejima.rules.views.images import Branch, ImageColumn, JoinedTable, RowExpression
from dejima.rules.views.plan import ViewPlan
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table

Cell = tuple[str, str]
"""A base table, and one of its columns, `INSERTION` or `DELETION`."""

INSERTION, DELETION = "+", "-"


def list_shown_cells(plan: ViewPlan) -> frozenset[Cell]:
    existence = ((table, event) for table in plan.row_tables for event in (INSERTION, DELETION))
    return plan.output_columns.union(existence)


def list_hiding_cells(plan: ViewPlan, catalog: Catalog) -> Iterator[Cell]:
    """Yield the cells whose change can keep the value of another cell out of the view."""
    for branch in plan.branches:
        yield from ((branch.join[index].table, name) for index, name in _list_hiding_columns(branch, catalog))
    for dependency in plan.dependencies:
        names = {*dependency.used_columns, INSERTION, DELETION}.difference(dependency.copied_columns.values())
        yield from ((dependency.table, name) for name in names)


def may_mask_values(plan: ViewPlan) -> bool:
    """Return whether a cell can hide the value of another cell in a row that stays in the view."""
    if plan.copies_rows:
        return False
    return len(plan.branches) != 1 or any(
        _list_masks(branch) or any(joined.is_optional for joined in branch.join) for branch in plan.branches
    )


def _list_masks(branch: Branch) -> list[RowExpression]:
    return [each for each in branch.outputs if isinstance(each, RowExpression) and len(each.inputs) > 1]


def _list_hiding_columns(branch: Branch, catalog: Catalog) -> set[ImageColumn]:
    masks = _list_masks(branch)
    columns = {column for guard in branch.guards for column, _ in guard}
    columns.update(column for expression in (*branch.conditions, *masks) for column in expression.inputs)
    for index, joined in reversed(list(enumerate(branch.join))[1:]):
        referrer = catalog.tables[branch.join[joined.referrer_index].table]
        has_foreign_key = _has_foreign_key(referrer, joined)
        is_nullable = any(
            each.is_nullable for each in referrer.columns if each.name in joined.referrer_columns
        )
        always_matches = joined.is_optional or (has_foreign_key and not is_nullable)
        if not always_matches or any(column[0] == index for column in columns):
            columns.update((joined.referrer_index, name) for name in joined.referrer_columns)
            columns.update([] if has_foreign_key else [(index, DELETION)])
            columns.update([(index, INSERTION)] if joined.is_optional else [])
    return columns


def _has_foreign_key(referrer: Table, joined: JoinedTable) -> bool:
    pairs = set(zip(joined.referrer_columns, joined.columns, strict=True))
    return any(
        key.parent_table == joined.table and set(zip(key.columns, key.parent_columns, strict=True)) == pairs
        for key in referrer.foreign_keys
    )
