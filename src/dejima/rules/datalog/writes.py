"""Turns deleted and inserted rows into statements that respect the keys of the database."""

from collections.abc import Iterator, Mapping
from graphlib import CycleError, TopologicalSorter
from typing import Any, NamedTuple

from dejima.model.changes import Row
from dejima.rules.datalog.sources import Indexes, SourceTable
from dejima.rules.putbacks.form import Execute


class Write(NamedTuple):
    source: SourceTable
    old: Row | None
    new: Row | None

    def execute_statement(self, execute: Execute) -> None:
        source, old, new = self
        matched: Indexes = ()
        if old:
            known = [index for index, value in enumerate(old) if value is not None]
            matched = source.find_unique_key(known) or source.all_columns
        written = tuple(index for index, value in enumerate(new or ()) if not old or old[index] != value)
        if new:
            source.check_exact_values(new, written, execute)
        old_values, names = select_values(old, matched), source.parameter_names
        parameters = dict(zip((names["old"][index] for index in matched), old_values, strict=True))
        parameters.update(
            zip((names["new"][index] for index in written), select_values(new, written), strict=True)
        )
        execute(
            source.get_write_sql(matched, tuple(value is None for value in old_values), written), parameters
        )


def select_values(row: Row | None, columns: Indexes) -> Row:
    return tuple([row[index] for index in columns]) if row else ()


def _split_exchanges(writes: list[Write]) -> tuple[list[Write], list[Write]]:
    """Return updates that replace each unique value that another row takes, and the remaining writes."""
    claims = {
        (each.source, key, select_values(each.new, key)) for each in writes for key in each.source.unique_keys
    }
    releases: list[Write] = []
    remaining: list[Write] = []
    for source, old, new in writes:
        if old and new and not source.table.definition.has_deferrable_index:
            row: list[Any] = list(old)
            for key in source.unique_keys:
                changed = [index for index in key if old[index] != new[index]]
                if (
                    changed
                    and None not in (values := select_values(old, key))
                    and (source, key, values) in claims
                ):
                    row[changed[0]] = source.create_temporary_value(changed[0], len(releases))
            if tuple(row) != old:
                releases.append(Write(source, old, tuple(row)))
                old = tuple(row)
        if old != new:
            remaining.append(Write(source, old, new))
    return releases, remaining


class WriteSorter:
    """Orders writes so that a key is released before it is claimed, and exists while a row refers to it."""

    def __init__(self, sources: Mapping[str, SourceTable]) -> None:
        self._references = {
            source: [
                (columns, parent, parent_columns)
                for key in source.table.definition.foreign_keys
                if (parent := sources.get(key.parent_table))
                and (columns := source.find_columns(key.columns))
                and (parent_columns := parent.find_columns(key.parent_columns))
            ]
            for source in sources.values()
        }
        self._keys = {source: set(source.unique_keys) for source in sources.values()}
        for _, parent, columns in (item for references in self._references.values() for item in references):
            self._keys[parent].add(columns)

    def sort_writes(self, writes: list[Write]) -> list[Write]:
        """A cycle of foreign keys keeps the given order, which succeeds only if they are deferred."""
        try:
            return self._sort_topologically(writes)
        except CycleError:
            releases, writes = _split_exchanges(writes)
        try:
            return releases + self._sort_topologically(writes)
        except CycleError:
            return releases + writes

    def _sort_topologically(self, writes: list[Write]) -> list[Write]:
        dependencies = list(self._iterate_dependencies(writes)) if len(writes) > 1 else ()
        if not dependencies:
            return writes
        sorter = TopologicalSorter[Write](dict.fromkeys(writes, ()))
        for earlier, later in dependencies:
            if earlier is not later:
                sorter.add(later, earlier)
        return list(sorter.static_order())

    def _iterate_dependencies(self, writes: list[Write]) -> Iterator[tuple[Write, Write]]:
        releases, claims = {}, {}
        for write in writes:
            for key in self._keys[write.source]:
                old, new = select_values(write.old, key), select_values(write.new, key)
                if old and old != new and None not in old:
                    releases[write.source, key, old] = write
                if new and old != new and None not in new:
                    claims[write.source, key, new] = write
        yield from ((releases[value], write) for value, write in claims.items() if value in releases)
        for write in writes:
            for columns, parent, key in self._references[write.source]:
                if claim := claims.get((parent, key, select_values(write.new, columns))):
                    yield claim, write
                if release := releases.get((parent, key, select_values(write.old, columns))):
                    yield write, release
