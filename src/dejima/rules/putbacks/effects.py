"""Lists the base columns that a putback can write."""

from collections.abc import Iterator
from functools import lru_cache

from dejima.rules.putbacks.form import Putback
from dejima.rules.views.visibility import DELETION, INSERTION, Cell
from dejima.sql.catalog import Catalog
from dejima.sql.names import get_table_name
from dejima.sql.parsing import parse_statement
from dejima.sql.tokens import split_words
from dejima.sql.tree import WRITE_TYPES, exp, get_target


@lru_cache(1024)
def _describe_write(sql: str, dialect: str) -> tuple[exp.Table, list[str]] | None:
    """Return the target of a write, and its assigned columns, `INSERTION` or `DELETION`."""
    if not isinstance(tree := parse_statement(sql, dialect), WRITE_TYPES):
        return None
    clauses = tree.find_all(exp.Update, exp.OnConflict)
    names = [
        name.name
        for each in clauses
        for item in each.expressions
        for name in item.this.find_all(exp.Identifier)
    ]
    return get_target(tree).copy(), names + {
        "insert": [INSERTION],
        "delete": [DELETION],
        "merge": [INSERTION, DELETION],
    }.get(tree.key, [])


def list_written_cells(putback: Putback, shown_cells: frozenset[Cell], catalog: Catalog) -> Iterator[Cell]:
    """Yield what an incoming change can decide. Of an inserted row, that is only what the view shows."""
    for statement in putback.list_statements():
        if statement.sql.startswith("SELECT") or not (
            write := _describe_write(statement.sql, catalog.dialect)
        ):
            continue
        table = get_table_name(write[0], catalog)
        yield from ((table, name) for name in write[1])
        if INSERTION in write[1] or table not in catalog.tables:
            yield from (cell for cell in shown_cells if cell[0] == table or table not in catalog.tables)
        for other in _list_trigger_tables(table, catalog):
            columns = (column.name for column in catalog.tables[other].columns)
            yield from ((other, name) for name in (INSERTION, DELETION, *columns))


def _list_trigger_tables(table: str, catalog: Catalog) -> set[str]:
    triggers = catalog.tables[table].triggers if table in catalog.tables else ()
    names = {name for each in triggers for name in each.tables or split_words(each.sql, catalog.dialect)}
    return (names & catalog.tables.keys()) - {table}
