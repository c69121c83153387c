"""Lists the base columns that a putback can write."""

from collections.abc import Collection, Iterator
from functools import lru_cache
from itertools import permutations, takewhile

from msgspec import structs

from dejima.rules.putbacks.form import Putback
from dejima.rules.views.visibility import DELETION, INSERTION, Cell
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table, Trigger
from dejima.sql.dialect import Dialect
from dejima.sql.names import get_table_name
from dejima.sql.parsing import parse_view
from dejima.sql.text import quote_name
from dejima.sql.tokens import mask_integers, split_words
from dejima.sql.tree import WRITE_TYPES, exp, get_target


@lru_cache(1024)
def _describe_write(sql: str, dialect: Dialect) -> tuple[exp.Table, list[str]] | None:
    """Return the target of a write, and its assigned columns, `INSERTION` or `DELETION`.

    The statements of a hub's shares often differ only in a member's number, and are then parsed once.
    """
    if not isinstance(tree := parse_view(mask_integers(sql, dialect), dialect), WRITE_TYPES):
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
    cells = list_assigned_cells(putback, catalog)
    yield from cells
    for target in (target for target, name in cells if name == INSERTION or target not in catalog.tables):
        yield from (cell for cell in shown_cells if cell[0] == target or target not in catalog.tables)
    yield from _list_derived_cells(cells, catalog)


def _list_derived_cells(cells: list[Cell], catalog: Catalog) -> Iterator[Cell]:
    """Yield the generated columns and the trigger writes that can follow from writing `cells`."""
    tables = list(dict.fromkeys(target for target, _ in cells if target in catalog.tables))
    for table in (catalog.tables[name] for name in tables):
        yield from ((table.name, column.name) for column in table.columns if column.is_generated)
        for trigger in table.triggers:
            yield from ((table.name, name) for name in _list_own_writes(trigger, table, catalog))
        for other in sorted(_list_trigger_tables(table, catalog)):
            yield from ((other, name) for name in _list_cell_names(catalog.tables[other]))
            tables += [] if other in tables else [other]


def find_selected_cells(putback: Putback, catalog: Catalog) -> frozenset[Cell]:
    """Return the columns that each INSERT of `putback` into their table selects together with a claimed row.

    Any other value, such as a constant or a looked-up default, may stand in for that of another share.
    """
    writes = _list_writes(Putback("", on_insert=putback.on_insert), catalog)
    claimed_tables = {table for table, columns in writes if {INSERTION, DELETION}.isdisjoint(columns)}
    names: dict[str, set[str]] = {}
    for statement in putback.list_statements():
        if isinstance(tree := parse_view(statement.sql, catalog.dialect), exp.Insert):
            table = get_table_name(get_target(tree), catalog)
            sources = tree.expression.find_all(exp.Table) if tree.expression else ()
            has_claim = any(get_table_name(each, catalog) in claimed_tables - {table} for each in sources)
            selected = _find_selected_columns(tree, catalog.tables.get(table)) if has_claim else set()
            names[table] = names.get(table, selected) & selected
    return frozenset((table, name) for table in names for name in names[table])


def _find_selected_columns(insert: exp.Insert, table: Table | None) -> set[str]:
    source = insert.expression
    if isinstance(source, exp.Values) and len(source.expressions) == 1:
        values = source.expressions[0].expressions
    elif isinstance(source, exp.Select) and not source.is_star:
        values = source.expressions
    else:
        return set()
    columns = (
        insert.this.expressions or [each for each in table.columns if not each.is_generated] if table else ()
    )
    return {column.name for column, value in zip(columns, values, strict=False) if value.find(exp.Column)}


def find_row_local_cells(putback: Putback, key: Collection[str], catalog: Catalog) -> frozenset[Cell]:
    """Return the columns that `putback` writes only in the base row of an updated view row with `key`.

    The result is empty if `putback` accepts insertions.
    """
    if putback.on_insert is not None or putback.program is not None:
        return frozenset()
    parameters = {f"{row}_{name}" for row in ("old", "new") for name in key}
    keyed = tuple(each for each in putback.on_update or () if _is_keyed_update(each.sql, parameters, catalog))
    others = tuple(each for each in putback.on_update or () if each not in keyed)
    cells = list_assigned_cells(putback, catalog)
    return frozenset(
        (table, name)
        for table, names in _list_writes(Putback("", on_update=keyed), catalog)
        for name in names
    ).difference(
        list_assigned_cells(structs.replace(putback, on_update=others), catalog),
        _list_derived_cells(cells, catalog),
    )


def _is_keyed_update(sql: str, parameters: set[str], catalog: Catalog) -> bool:
    """Return whether `sql` is an UPDATE that equates each primary key column with one of `parameters`."""
    tree = parse_view(sql, catalog.dialect)
    if not isinstance(tree, exp.Update) or not (where := tree.args.get("where")):
        return False
    target = get_target(tree)
    table = catalog.tables.get(get_table_name(target, catalog))
    condition = where.this.unnest()
    equated = {
        column.name
        for term in (condition.flatten() if isinstance(condition, exp.And) else [condition])
        if isinstance(term, exp.EQ)
        for column, value in permutations((term.this, term.expression))
        if isinstance(column, exp.Column) and column.table in ("", target.alias_or_name)
        if _get_parameter_name(value) in parameters
    }
    return table is not None and bool(table.primary_key) and equated.issuperset(table.primary_key)


def _get_parameter_name(value: exp.Expression) -> str:
    """Return the name of the parameter that `value` is, apart from casts, or an empty string."""
    while isinstance(value, exp.Cast | exp.Paren):
        value = value.this
    return value.name if isinstance(value, exp.Placeholder) else ""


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
        texts = [
            text for name in tables for text in _list_deletion_triggers(catalog.tables[name], catalog.dialect)
        ]


def _list_deletion_triggers(table: Table, dialect: Dialect) -> Iterator[str]:
    """Yield their SQL. A procedural trigger without known statements may delete from each of its tables."""
    for trigger in table.triggers:
        if trigger.tables is None:
            if "delete" in takewhile("on".__ne__, split_words(trigger.sql, dialect)):
                yield trigger.sql
        elif "delete" in trigger.events:
            yield from (*trigger.statements, *(f"DELETE FROM {quote_name(name)}" for name in trigger.tables))


def _list_cell_names(table: Table) -> list[str]:
    return [INSERTION, DELETION, *(column.name for column in table.columns)]


def _list_trigger_words(trigger: Trigger, catalog: Catalog) -> list[str]:
    """Return the words of the statements that `trigger` runs, if those are known."""
    words = split_words(trigger.sql, catalog.dialect)
    body = words[words.index("begin") :] if "begin" in words else words
    return body + split_words(";".join(trigger.statements), catalog.dialect)


def _list_trigger_tables(table: Table, catalog: Catalog) -> set[str]:
    """Return the other tables that the triggers of `table` may write."""
    names = {name for each in table.triggers for name in each.tables or _list_trigger_words(each, catalog)}
    return ({catalog.qualified_names.get(name, name) for name in names} & catalog.tables.keys()) - {
        table.name
    }


def _list_own_writes(trigger: Trigger, table: Table, catalog: Catalog) -> list[str]:
    """Return the columns, `INSERTION` and `DELETION` that `trigger` may write in its own `table`."""
    is_procedural = trigger.tables is not None
    if is_procedural and (trigger.assigned_columns is None or table.name in (trigger.tables or ())):
        return _list_cell_names(table)
    words = set(_list_trigger_words(trigger, catalog))
    if table.name.rpartition(".")[2] not in words:
        words.clear()
    keywords = {"insert": INSERTION, "delete": DELETION, "replace": DELETION}
    names = (words - {INSERTION, DELETION}) | {keywords[word] for word in words & keywords.keys()}
    return [
        name for name in _list_cell_names(table) if name in names or name in (trigger.assigned_columns or ())
    ]
