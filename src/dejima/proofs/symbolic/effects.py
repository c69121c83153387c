"""Finds the tables that triggers and foreign-key actions can change. Their contents then become unknown."""

from collections.abc import Collection, Iterator

from dejima.proofs.obligations import PASSIVE_ACTIONS, has_action
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import ForeignKey, Trigger
from dejima.sql.names import get_table_name
from dejima.sql.tree import WRITE_TYPES, exp, get_target

_EVENTS = ("insert", "update", "delete")


def find_affected_tables(
    catalog: Catalog, table: str, events: Collection[str] = _EVENTS, columns: Collection[str] | None = None
) -> dict[str, str]:
    """Return the cause by table, for `events` on `table`. An update assigns `columns`, or any if None."""
    causes = dict(_iterate_direct_effects(catalog, table, events, columns))
    pending = list(causes)
    while pending:
        source = pending.pop()
        for name, _ in _iterate_direct_effects(catalog, source, _EVENTS, None):
            if name not in causes:
                causes[name] = causes[source]
                pending.append(name)
    return causes


def list_plain_cascades(catalog: Catalog, parent: str) -> list[tuple[str, ForeignKey]]:
    """Return the tables that a delete from `parent` changes by one ON DELETE CASCADE and in no other way."""
    affected_tables = [catalog.tables[name] for name in find_affected_tables(catalog, parent, ["delete"])]
    if any(table.triggers for table in (catalog.tables[parent], *affected_tables)):
        return []
    keys_by_table = {table.name: list(filter(has_action, table.foreign_keys)) for table in affected_tables}
    return [
        (name, keys[0])
        for name, keys in keys_by_table.items()
        if [(key.parent_table, key.on_delete) for key in keys] == [(parent, "CASCADE")]
    ]


def _iterate_direct_effects(
    catalog: Catalog, table: str, events: Collection[str], columns: Collection[str] | None
) -> Iterator[tuple[str, str]]:
    for trigger in catalog.tables[table].triggers:
        for name in _list_trigger_targets(catalog, table, trigger, events):
            yield name, f"the trigger {trigger.name}" if trigger.sql else trigger.name
    for child in catalog.tables.values():
        for key in child.foreign_keys:
            changes_key = "update" in events and (columns is None or set(columns) & set(key.parent_columns))
            if key.parent_table == table and (
                ("delete" in events and key.on_delete not in PASSIVE_ACTIONS)
                or (changes_key and key.on_update not in PASSIVE_ACTIONS)
            ):
                yield child.name, f"the foreign-key action of {child.name}"


def _list_trigger_targets(
    catalog: Catalog, table: str, trigger: Trigger, events: Collection[str]
) -> list[str]:
    if trigger.tables is not None:
        return list(catalog.tables)
    parsed = catalog.dialect.parse_trigger(trigger)
    if parsed.event not in events:
        return []
    writes: list[exp.Expr] = [item for item in parsed.statements if isinstance(item, WRITE_TYPES)]
    targets = [get_table_name(get_target(write), catalog) for write in writes]
    if not catalog.tables.keys() >= set(targets):
        return list(catalog.tables)  # A view's INSTEAD OF trigger can write any table.
    return [*targets, table] if parsed.can_skip_row else targets
