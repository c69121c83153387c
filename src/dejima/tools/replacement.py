"""The dry run of `replace_rows`: copies a partner's rows into a scratch copy of the member's database."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, closing
from dataclasses import dataclass
from hashlib import blake2b
from itertools import groupby
from operator import attrgetter
from typing import Any

import msgspec

from dejima.engine.copies.scans import TableKey
from dejima.engine.engine import Engine
from dejima.engine.interface import Accepted, Commit, Operations, Reader, Step
from dejima.frontends.http.bodies import decode_container, encode_value
from dejima.model.changes import Row
from dejima.model.transactions import Statement
from dejima.protocol.membership.copy_receiver import describe_lost_row, describe_refusal
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT
from dejima.sql.catalog import Catalog
from dejima.sql.text import quote_name
from dejima.tools.differences import CopyStore, Difference, RowEffect


def add_effects(
    open_copy: Callable[[], AbstractContextManager[Engine]], store: CopyStore
) -> Iterator[Difference]:
    """Yield the differences of `store`, with what taking the partner's rows does to the member's database.

    Only the running members know the join's source, so each distinct copy of a group is previewed.
    """
    differing_copies = {(each.partner, each.group) for each in store.list_differences()}
    equal_counts = Counter(group for _, group in store.row_counts.keys() - differing_copies)
    joined_groups = {group for _, group in differing_copies if equal_counts[group] == 1}  # Only its own.
    digests: dict[str, set[bytes]] = {}
    with ExitStack() as resources:
        database = resources.enter_context(open_copy())
        for (_, group), items in groupby(store.list_differences(), attrgetter("partner", "group")):
            differences = list(items)
            rows = [(each.table, each.key, each.partner_rows) for each in differences]
            if (digest := blake2b(msgspec.json.encode(rows)).digest()) not in digests.get(group, ()):
                if group in digests:
                    resources.close()
                    database = resources.enter_context(open_copy())
                digests.setdefault(group, set()).add(digest)
                with closing(database.open_reader()) as reader:
                    _TrialCopy(database, reader, group, joined_groups, differences).copy_rows()
            yield from differences


@dataclass
class _TrialCopy:
    """Writes rows under the conditions of `RowWriter`, but singly where possible, to tell their effects."""

    _database: Engine
    _reader: Reader
    _group: str
    _joined_groups: set[str]
    """These are not in effect yet, so the copy may change them."""
    _differences: list[Difference]

    def __post_init__(self) -> None:
        self._absent_keys = {_get_key(each) for each in self._differences if not each.partner_rows}

    def copy_rows(self) -> None:
        remaining = sorted(self._differences, key=lambda each: not each.partner_rows)
        while remaining:  # A row may need another that follows it, or exchange a unique value with it.
            refused = [each for each in remaining if not self._write_rows([each])]
            if len(refused) == len(remaining):
                for start in range(0, len(refused), CHUNK_ROW_COUNT):
                    self._write_chunk(refused[start : start + CHUNK_ROW_COUNT])
                refused = [each for each in refused if each.refusal]
            remaining = refused if len(refused) < len(remaining) else []

    def _write_chunk(self, chunk: list[Difference]) -> None:
        if len(chunk) > 1 and not self._write_rows(chunk):
            self._write_chunk(chunk[: len(chunk) // 2])
            self._write_chunk(chunk[len(chunk) // 2 :])

    def _write_rows(self, differences: list[Difference]) -> bool:
        """Return whether they were written. The first of `differences` gets the effects of all."""
        database, group, keys = self._database, self._group, list(map(_get_key, differences))
        rows = (_decode_row(each.partner_rows[0]) if each.partner_rows else None for each in differences)
        triples = zip(keys, database.read_shared_rows(group, keys), rows, strict=True)
        changes = [(*key, old, new) for key, old, new in triples if old != new]
        trial = database.run_trial([Step(incoming=[(group, changes)])])
        [result], view_changes = trial.steps, {}
        if isinstance(result, Accepted):
            view_changes = result.get_net_changes()
            other_groups = sorted(result.changes.keys() - self._joined_groups - {group})
            result.changes = {name: result.changes[name] for name in other_groups}
        refusal = describe_refusal(trial, is_join=True) or describe_lost_row(
            trial, group, view_changes, lambda _, key: key in self._absent_keys
        )
        for each in differences if len(differences) == 1 or not refusal else ():
            each.refusal = refusal
        if result.operations and not refusal:
            differences[0].effects = list(self._list_effects(result.operations))
            commit = Commit("", result.operations, [])
            database.apply_commits([commit], database.get_applied_position() + 1, 0.0)
        return not refusal

    def _list_effects(self, operations: Operations) -> Iterator[RowEffect]:
        catalog = self._database.executor.backend.catalog
        updated_rows = set()
        for table, old_image, new_image in (each for each in operations if each[0] in catalog.tables):
            is_update = old_image is not None and new_image is not None
            is_repeated = is_update and repr((table, old_image)) in updated_rows  # From a temporary value.
            if is_update:
                updated_rows.add(repr((table, new_image)))
            if not is_repeated:
                names = [column.name for column in catalog.tables[table].columns]
                row = dict(zip(names, old_image or new_image or (), strict=False))
                action = "update" if is_update else "insert" if old_image is None else "delete"
                yield _create_effect(action, table, row)
                if is_update:
                    yield from _list_referencing_rows(self._reader, catalog, table, row)


def _get_key(difference: Difference) -> TableKey:
    return difference.table, _decode_row(difference.key)


def _list_referencing_rows(
    reader: Reader, catalog: Catalog, table: str, row: dict[str, Any]
) -> Iterator[RowEffect]:
    for child in catalog.tables.values():
        for key in (key for key in child.foreign_keys if key.parent_table == table):
            parameters = {f"value_{index}": row[name] for index, name in enumerate(key.parent_columns)}
            condition = " AND ".join(map("{} = :{}".format, map(quote_name, key.columns), parameters))
            sql = f"SELECT * FROM {catalog.dialect.quote_table(child.name)} WHERE {condition}"
            result = reader.execute_query(Statement(sql, parameters), timeout_seconds=600)
            for values in result.rows:
                yield _create_effect("keep", child.name, dict(zip(result.columns, values, strict=True)))


def _create_effect(action: str, table: str, row: dict[str, Any]) -> RowEffect:
    return RowEffect(action, table, {name: encode_value(value) for name, value in row.items()})


def _decode_row(encoded: msgspec.Raw) -> Row:
    values = msgspec.json.decode(encoded).values()
    return tuple(decode_container(value) if isinstance(value, dict) else value for value in values)
