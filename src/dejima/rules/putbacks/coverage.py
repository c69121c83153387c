"""Finds the kinds of change that a share rejects because of its schema, and not by declaration."""

from collections.abc import Iterator

from dejima.rules.putbacks.compile import ROW_NAMES
from dejima.rules.putbacks.form import Putback
from dejima.rules.putbacks.tables import BaseTable
from dejima.sql.catalog import Catalog
from dejima.sql.names import get_table_name
from dejima.sql.parsing import parse_statement
from dejima.sql.tree import exp, get_target, list_writes


def list_rejections(putback: Putback, catalog: Catalog) -> list[str]:
    """Return the cause and the remedy of each. An operation that is declared as "reject" is none."""
    return [
        *putback.rejections,
        *(
            f"{operation} sets no value for the required column {column}. Set one, or give it a DEFAULT"
            for operation in ROW_NAMES
            if operation not in putback.derived_operations
            for statement in getattr(putback, operation) or ()
            for column in _list_omitted_columns(statement.sql, catalog)
        ),
    ]


def _list_omitted_columns(sql: str, catalog: Catalog) -> Iterator[str]:
    """Yield each required column that an INSERT in `sql` omits, and that no trigger may assign."""
    for write in list_writes(parse_statement(sql, catalog.dialect)):
        name = get_table_name(get_target(write), catalog)
        if not isinstance(write, exp.Insert) or name not in catalog.tables:
            continue
        table, source = BaseTable(name, catalog), write.expression
        if isinstance(write.this, exp.Schema):
            assigned = {column.name for column in write.this.expressions}
        elif isinstance(source, exp.Values):
            assigned = set(list(table.columns)[: len(source.expressions[0].expressions)])
        elif isinstance(source, exp.Select) and not source.is_star:
            assigned = set(list(table.columns)[: len(source.expressions)])
        else:
            continue
        for trigger in table.definition.triggers:
            if trigger.tables is not None and not trigger.is_after and "insert" in trigger.events:
                assigned.update(
                    table.columns if trigger.assigned_columns is None else trigger.assigned_columns
                )
        for column in table.columns.values():
            if column.name not in assigned and table.requires_value(column):
                yield f"{name}.{column.name}"
