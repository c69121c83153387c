"""Lists the base columns that a putback can write."""

from collections.abc import Iterator
from functools import lru_cache
from itertools import takewhile

from dejima.rules.putbacks.form import Putback
from dejima.rules.views.visibility import DELETION, INSERTION, Cell
from dejima.sql.catalog import Catalog, Table
from dejima.sql.names import get_table_name
from dejima.sql.parsing import parse_statement
from dejima.sql.text import quote_name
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


def _list_writes(putback: Putback, catalog: Catalog) -> Iterator[tuple[str, list[str]]]:
    for statement in putback.list_statements():
        if not statement.sql.startswith("SELECT") and (
            write := _describe_write(statement.sql, catalog.dialect)
        ):
            yield get_table_name(write[0], catalog), write[1]


def list_assigned_cells(putback: Putback, catalog: Catalog) -> list[Cell]:
    """Return what the statements of `putback` and their foreign-key actions write, without triggers."""
    cells = [(table, name) for table, names in _list_writes(putback, catalog) for name in names]
    keys = [(table.name, key) for table in catalog.tables.values() for key in table.foreign_keys]
    for parent, name in cells:
        for table, key in keys:
            if key.parent_table == parent and name in (DELETION, *key.parent_columns):
                action = key.on_delete if name == DELETION else key.on_update
                names = [DELETION] if (name, action) == (DELETION, "CASCADE") else key.columns
                if action not in ("NO ACTION", "RESTRICT"):
                    cells += [(table, each) for each in names if (table, each) not in cells]
    return cells


def list_written_cells(putback: Putback, shown_cells: frozenset[Cell], catalog: Catalog) -> Iterator[Cell]:
    """Yield what an incoming change can decide. Of an inserted row, that is only what the view shows."""
    for table, names in _list_writes(putback, catalog):
        yield from ((table, name) for name in names)
        if INSERTION in names or table not in catalog.tables:
            yield from (cell for cell in shown_cells if cell[0] == table or table not in catalog.tables)
        for other in _list_trigger_tables(table, catalog):
            columns = (column.name for column in catalog.tables[other].columns)
            yield from ((other, name) for name in (INSERTION, DELETION, *columns))


def list_cascaded_deletions(putback: Putback, catalog: Catalog) -> set[str]:
    """Return the tables from which `putback` may delete, also through foreign keys and triggers."""
    texts, tables = [each.sql for each in putback.list_statements()], set[str]()
    while True:
        count = len(tables)
        for words in (split_words(text, catalog.dialect) for text in texts):
            for index in range(len(words) - 2):
                if words[index : index + 2] == ["delete", "from"]:
                    is_qualified = words[index + 3 : index + 4] == ["."]
                    name = "".join(words[index + 2 : index + (5 if is_qualified else 3)])
                    name = name.removeprefix("public.").removeprefix("main.")
                    tables.add(catalog.qualified_names.get(name, name))
        tables.update(
            table.name
            for table in catalog.tables.values()
            if any(key.on_delete == "CASCADE" and key.parent_table in tables for key in table.foreign_keys)
        )
        tables.intersection_update(catalog.tables)
        if len(tables) == count:
            return tables
        texts = [text for name in tables for text in _list_deletion_triggers(catalog.tables[name])]


def _list_deletion_triggers(table: Table) -> Iterator[str]:
    """Yield their SQL. A procedural trigger without known statements may delete from each of its tables."""
    for trigger in table.triggers:
        if trigger.tables is None:
            if "delete" in takewhile("on".__ne__, split_words(trigger.sql, "sqlite")):
                yield trigger.sql
        elif "delete" in trigger.events:
            yield from (*trigger.statements, *(f"DELETE FROM {quote_name(name)}" for name in trigger.tables))


def _list_trigger_tables(table: str, catalog: Catalog) -> set[str]:
    triggers = catalog.tables[table].triggers if table in catalog.tables else ()
    names = {name for each in triggers for name in each.tables or split_words(each.sql, catalog.dialect)}
    return (names & catalog.tables.keys()) - {table}
