"""The dry run of `replace_rows`: copies a partner's rows into a scratch copy of the member's database."""

from collections.abc import Iterable, Iterator
from contextlib import closing
from typing import Any

import msgspec

from dejima.api.http.bodies import decode_container, encode_value
from dejima.changes import Row
from dejima.database.engine import Engine
from dejima.database.interface import Commit, Reader, Step
from dejima.sql.catalog import Catalog
from dejima.sql.text import quote_name, quote_table
from dejima.tools.differences import Difference, RowEffect
from dejima.transactions import Statement


def add_effects(database: Engine, differences: Iterable[Difference]) -> Iterator[Difference]:
    """Yield `differences`, and for one partner of each group, with what taking its row does to `database`."""
    sources: dict[str, str] = {}
    refused: list[Difference] = []
    with closing(database.open_reader()) as reader:
        while True:  # A row may need another that follows it.
            earlier_count, refused = len(refused), []
            for difference in differences:
                if sources.setdefault(difference.group, difference.partner) == difference.partner:
                    _copy_row(database, reader, difference)
                if difference.refusal:
                    refused.append(difference)
                else:
                    yield difference
            if len(differences := refused) == earlier_count:
                yield from refused
                return


def _copy_row(database: Engine, reader: Reader, difference: Difference) -> None:
    old, new = (_decode_row(rows[0]) if rows else None for rows in (difference.rows, difference.partner_rows))
    change = difference.table, _decode_row(difference.key), old, new
    [result] = database.run_trial([Step(incoming=[(difference.group, [change])])]).steps
    difference.refusal = result.refusal.message if result.refusal else ""
    catalog = database.executor.backend.catalog
    for table, old_image, new_image in result.operations:
        if table in catalog.tables:
            names = [column.name for column in catalog.tables[table].columns]
            row = dict(zip(names, old_image or new_image or (), strict=False))
            action = "insert" if old_image is None else "delete" if new_image is None else "update"
            difference.effects.append(_create_effect(action, table, row))
            if action == "update":
                difference.effects += _list_referencing_rows(reader, catalog, table, row)
    if result.operations:
        database.apply_commits([Commit("", result.operations, [])], database.get_applied_position() + 1, 0.0)


def _list_referencing_rows(
    reader: Reader, catalog: Catalog, table: str, row: dict[str, Any]
) -> Iterator[RowEffect]:
    for child in catalog.tables.values():
        for key in (key for key in child.foreign_keys if key.parent_table == table):
            parameters = {f"value_{index}": row[name] for index, name in enumerate(key.parent_columns)}
            condition = " AND ".join(map("{} = :{}".format, map(quote_name, key.columns), parameters))
            sql = f"SELECT * FROM {quote_table(child.name, catalog.dialect)} WHERE {condition}"
            result = reader.execute_query(Statement(sql, parameters), timeout_seconds=600)
            for values in result.rows:
                yield _create_effect("keep", child.name, dict(zip(result.columns, values, strict=True)))


def _create_effect(action: str, table: str, row: dict[str, Any]) -> RowEffect:
    return RowEffect(action, table, {name: encode_value(value) for name, value in row.items()})


def _decode_row(encoded: msgspec.Raw) -> Row:
    values = msgspec.json.decode(encoded).values()
    return tuple(decode_container(value) if isinstance(value, dict) else value for value in values)
