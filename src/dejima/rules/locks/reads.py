"""Computes the READ locks of solved table accesses at run time."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import product
from math import prod
from typing import Any

from dejima.changes import READ, LockKey, LockSet
from dejima.rules.locks.constraints import Access, Bound, Constant, Lookup, Parameter
from dejima.rules.locks.keys import UnboundedReadError
from dejima.sql.text import quote_name, quote_table

MAX_LOOKUP_COUNT = 64
"""A lookup with more keys or rows than this is abandoned for a table lock."""
MAX_KEY_COUNT = 1024
"""An access with more keys than this locks the table."""

RunLookup = Callable[[str, tuple[Any, ...]], Iterable[Sequence[Any]]]
"""Runs a query in the trial's transaction. Placeholders are `?N` for SQLite and `$N` for PostgreSQL."""

OldImages = Mapping[str, Sequence[Sequence[Any]]]
"""By table, the rows that have been updated or deleted since the reads took place."""

_NO_IMAGES: OldImages = {}


class ReadPlan:
    def __init__(self, accesses: Sequence[Access], dialect: str, run_lookup: RunLookup) -> None:
        self.accesses = accesses
        self.tables = frozenset(access.table.name for access in accesses)
        self._dialect = dialect
        self._run_lookup = run_lookup
        self._lookup_queries: dict[Lookup, str] = {}
        self._table_keys = list(dict.fromkeys((each.table.name,) for each in accesses if not each.prefix))
        self._general_accesses: list[Access] = []
        point_reads = []
        for access in accesses:
            if access.prefix is None or (access.table.name,) in self._table_keys:
                continue
            match access.bounds:
                case [Bound(values=(Parameter(key),))] if dialect == "sqlite":
                    point_reads.append((access.prefix.name, key, access))
                case _:
                    self._general_accesses.append(access)
        self._point_reads = tuple(point_reads)
        self._has_only_point_reads = not (self._general_accesses or self._table_keys)

    def add_locks(self, parameters: Any, locks: LockSet, old_images: OldImages = _NO_IMAGES) -> None:
        key: LockKey
        for name, parameter, access in self._point_reads:
            value = parameters[parameter]
            if type(value) is int and value.bit_length() < 64:
                key = (name, value)
                locks[key] = locks.get(key, 0) | READ
            else:
                self._add_access_locks(access, parameters, locks, old_images)
        if self._has_only_point_reads:
            return
        for access in self._general_accesses:
            self._add_access_locks(access, parameters, locks, old_images)
        for key in self._table_keys:
            locks[key] = locks.get(key, 0) | READ

    def _add_access_locks(
        self, access: Access, parameters: Any, locks: LockSet, old_images: OldImages
    ) -> None:
        assert access.prefix
        keys: Iterable[LockKey]
        components = [[access.prefix.name]]
        try:
            for name, bound in zip(access.prefix.columns, access.bounds, strict=True):
                values = self._evaluate_bound(bound, parameters, old_images)
                components.append(list(map(access.table.domains[name].encode_operand, values)))
            keys = _combine_values(components, MAX_KEY_COUNT)
        except UnboundedReadError:
            keys = [(access.table.name,)]
        for key in keys:
            locks[key] = locks.get(key, 0) | READ

    def _evaluate_bound(self, bound: Bound, parameters: Any, old_images: OldImages) -> list[Any]:
        """Return the values of `bound` except NULL, which equals nothing and is in no lock key."""
        values = []
        for source in bound.values:
            if isinstance(source, Parameter):
                values.append(parameters[source.key])
            elif isinstance(source, Constant):
                values.append(source.value)
            else:
                values += self._evaluate_lookup(source, parameters, old_images)
        if None not in values:
            return values
        if bound.matches_null:
            raise UnboundedReadError
        return [value for value in values if value is not None]

    def _evaluate_lookup(self, lookup: Lookup, parameters: Any, old_images: OldImages) -> list[Any]:
        """The rows of `lookup.access` are locked too, so the result holds for as long as the locks do."""
        table = lookup.access.table
        images = old_images.get(table.name, ())
        if len(images) > MAX_LOOKUP_COUNT:
            raise UnboundedReadError
        if lookup not in self._lookup_queries:
            self._lookup_queries[lookup] = _build_lookup_query(lookup, self._dialect)
        values = [image[table.image_indexes[lookup.column]] for image in images]
        components = [self._evaluate_bound(bound, parameters, old_images) for bound in lookup.access.bounds]
        assert lookup.access.prefix
        for key in _combine_values(components, MAX_LOOKUP_COUNT):
            for name, value in zip(lookup.access.prefix.columns, key, strict=True):
                table.domains[name].encode_operand(value)  # Raises for a value that the query may refuse.
            values += [row[0] for row in self._run_lookup(self._lookup_queries[lookup], key)]
            if len(values) > MAX_LOOKUP_COUNT:
                raise UnboundedReadError
        return values


def _combine_values(components: list[list[Any]], max_count: int) -> Iterable[tuple[Any, ...]]:
    if prod(map(len, components)) > max_count:
        raise UnboundedReadError
    return product(*components)


def _build_lookup_query(lookup: Lookup, dialect: str) -> str:
    assert lookup.access.prefix
    marker = "?" if dialect == "sqlite" else "$"
    columns = enumerate(lookup.access.prefix.columns, 1)
    condition = " AND ".join(f"{quote_name(name)} = {marker}{number}" for number, name in columns)
    table = quote_table(lookup.access.table.name, dialect)
    column = quote_name(lookup.column)
    return f"SELECT {column} FROM {table} WHERE {condition} LIMIT {MAX_LOOKUP_COUNT + 1}"
