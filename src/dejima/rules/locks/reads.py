"""Computes the locks of solved table accesses at run time."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import product
from math import nan, prod
from types import MappingProxyType
from typing import Any, NamedTuple, NoReturn

import msgspec

from dejima.model.changes import READ, WRITE, LockKey, LockSet
from dejima.model.spans import HAS_SPANS, create_box, pack_locks
from dejima.rules.locks.constraints import Access, Bound, Constant, Lookup, Parameter
from dejima.rules.locks.ranges import list_intervals
from dejima.sql.dialect import Dialect
from dejima.sql.domains import UnboundedReadError
from dejima.sql.orderings import RunQuery
from dejima.sql.text import quote_name

MAX_LOOKUP_COUNT = 64
"""A lookup with more keys or rows than this is abandoned for a table lock."""
MAX_KEY_COUNT = 1024
"""An access whose lists of values have more combinations than this, and than the longest, locks the table."""
MAX_LIST_LENGTH = 100_000
"""The keys of a longer list would take a noticeable time to compute, so it locks the table too."""
MAX_BOX_COUNT = 16
"""An access with more keys than this locks them whole, whatever its ranges."""

RunLookup = Callable[[str, tuple[Any, ...]], Iterable[Sequence[Any]]]
"""Runs a query in the trial's transaction. Placeholders are `?N` for SQLite and `$N` for PostgreSQL."""

_MAX_SEARCHED_COUNT = 8
_SIMPLE_ARRAY_PATTERN = re.compile(r'\{(?:"?[\w-]++"?(?:,|(?=\})))*+\}', re.ASCII)


class RowSource(NamedTuple):
    """Where lookups find their rows."""

    run_lookup: RunLookup
    old_images: Mapping[str, Sequence[Sequence[Any]]] = MappingProxyType({})
    """By table, the rows that have been updated or deleted since the reads took place."""
    list_operations: Callable[[], Sequence[tuple[str, Any, Any]]] = tuple
    """Returns the latest row operations of the trial. A row that one has written needs no query."""
    run_query: RunQuery | None = None
    """Evaluates the computed limits of ranges. Only a client's statement has it."""

    def may_narrow(self, access: Access) -> bool:
        """A rule keeps the keys of a prefix, because the chunks of a large step are compared by key."""
        return access.prefix is None or self.run_query is not None


def _refuse_lookup(sql: str, key: tuple[Any, ...]) -> NoReturn:
    raise UnboundedReadError


NO_LOOKUPS = RowSource(_refuse_lookup)
"""Outside a trial, an access that needs a lookup locks its table."""


class ReadPlan:
    def __init__(self, accesses: Sequence[Access], dialect: Dialect, source: RowSource) -> None:
        self.accesses = accesses
        self.tables = frozenset(access.table.name for access in accesses)
        self._dialect = dialect
        self._source = source
        self._lookup_queries: dict[Lookup, str] = {}
        self.range_accesses = [access for access in accesses if access.limits]
        accesses = [access for access in accesses if not access.limits]
        constant_locks: LockSet = {}
        for access in accesses:
            for key, mode in _list_constant_locks(access):
                constant_locks[key] = constant_locks.get(key, 0) | mode
        self._constant_locks = tuple(constant_locks.items())
        self._point_reads: list[tuple[str, str | int, int, Access]] = []
        self._general_accesses: list[Access] = []
        for access in accesses:
            if access.prefix is None or ((access.table.name,) in constant_locks and access.mode == READ):
                continue
            is_integer = (
                dialect.has_common_key_encoding
                or access.table.domains[access.prefix.columns[0]].name == "integer"
            )
            match access.bounds:
                case [Bound(values=(Parameter(parameter, False, False),))] if is_integer:
                    self._point_reads.append((access.prefix.name, parameter, access.mode, access))
                case _:
                    self._general_accesses.append(access)

    def count_table_locks(self) -> int:
        return sum(access.prefix is None for access in self.accesses)

    def add_locks(self, parameters: Any, locks: LockSet, source: RowSource | None = None) -> None:
        key: LockKey
        for name, parameter, mode, access in self._point_reads:
            value = parameters[parameter]
            if type(value) is int and value.bit_length() < 64:
                key = (name, value)
                locks[key] = locks.get(key, 0) | mode
            else:
                self._add_access_locks(access, parameters, locks, self._source)
        for access in self._general_accesses:
            self._add_access_locks(access, parameters, locks, source or self._source)
        for access in self.range_accesses:
            self._add_range_locks(access, parameters, locks, source or self._source)
        for key, mode in self._constant_locks:
            locks[key] = locks.get(key, 0) | mode

    def _add_range_locks(self, access: Access, parameters: Any, locks: LockSet, source: RowSource) -> None:
        table, boxes = access.table, []
        if intervals := source.may_narrow(access) and list_intervals(access, parameters, source.run_query):
            with suppress(UnboundedReadError):
                columns = access.prefix.columns if access.prefix else ()
                indexes = [table.value_indexes[name] for name in columns]
                keys = _combine_values(self._encode_bounds(access, parameters, source), MAX_BOX_COUNT)
                boxes = [
                    create_box(table.rank_key_name, [*zip(indexes, key, key, strict=True), *intervals])
                    for key in keys
                ]
        added = _list_constant_locks(access, has_box=bool(boxes))
        if boxes:
            added += [(box, access.mode) for box in boxes] + [(HAS_SPANS, 0), ((table.name, None), READ)]
        elif access.prefix:
            self._add_access_locks(access, parameters, locks, source)
        for key, mode in added:
            locks[key] = locks.get(key, 0) | mode

    def _encode_bounds(self, access: Access, parameters: Any, source: RowSource) -> list[list[Any]]:
        """Return the key components that each column of the prefix can have."""
        return [
            list(
                map(
                    access.table.domains[name].encode_operand, self._evaluate_bound(bound, parameters, source)
                )
            )
            for name, bound in zip(access.prefix.columns if access.prefix else (), access.bounds, strict=True)
        ]

    def _add_access_locks(self, access: Access, parameters: Any, locks: LockSet, source: RowSource) -> None:
        assert access.prefix
        try:
            components = [[access.prefix.name], *self._encode_bounds(access, parameters, source)]
            max_count = min(max(MAX_KEY_COUNT, *map(len, components)), MAX_LIST_LENGTH)
            added = [(key, access.mode) for key in _combine_values(components, max_count)]
            if len(added) > MAX_KEY_COUNT:
                added = [*pack_locks(dict(added)).items(), ((access.table.name, None), READ)]
        except UnboundedReadError:
            added = _list_constant_locks(replace(access, prefix=None))
        for key, mode in added:
            locks[key] = locks.get(key, 0) | mode

    def _evaluate_bound(self, bound: Bound, parameters: Any, source: RowSource) -> list[Any]:
        """Return the values of `bound` except NULL, which equals nothing and is in no lock key."""
        values = []
        for item in bound.values:
            if isinstance(item, Parameter) and item.is_negated:
                value = parameters[item.key]
                values.append(-value if type(value) is int else nan)  # No lock key can hold NaN.
            elif isinstance(item, Parameter):
                values += list_elements(parameters[item.key]) if item.is_list else [parameters[item.key]]
            elif isinstance(item, Constant):
                values.append(item.value)
            else:
                values += self._evaluate_lookup(item, parameters, source)
        if None not in values:
            return values
        if bound.matches_null:
            raise UnboundedReadError
        return [value for value in values if value is not None]

    def _evaluate_lookup(self, lookup: Lookup, parameters: Any, source: RowSource) -> list[Any]:
        """The rows of `lookup.access` are locked too, so the result holds for as long as the locks do."""
        table = lookup.access.table
        images = source.old_images.get(table.name, ())
        if len(images) > MAX_LOOKUP_COUNT:
            raise UnboundedReadError
        if lookup not in self._lookup_queries:
            self._lookup_queries[lookup] = _build_lookup_query(lookup, self._dialect)
        values = [image[table.image_indexes[lookup.column]] for image in images]
        components = [self._evaluate_bound(bound, parameters, source) for bound in lookup.access.bounds]
        assert lookup.access.prefix
        for key in _combine_values(components, MAX_LOOKUP_COUNT):
            for name, value in zip(lookup.access.prefix.columns, key, strict=True):
                table.domains[name].encode_operand(value)  # Raises for a value that the query may refuse.
            if row := _find_written_row(lookup, key, source.list_operations()[-_MAX_SEARCHED_COUNT:]):
                values.append(row[table.image_indexes[lookup.column]])
            else:
                values += [row[0] for row in source.run_lookup(self._lookup_queries[lookup], key)]
            if len(values) > MAX_LOOKUP_COUNT:
                raise UnboundedReadError
        return values


def _find_written_row(
    lookup: Lookup, key: tuple[Any, ...], operations: Sequence[tuple[str, Any, Any]]
) -> Sequence[Any] | None:
    """Return the only row that `lookup` can find for `key`, if it is the last one written to its table."""
    table, prefix = lookup.access.table, lookup.access.prefix
    row = next((new for name, _, new in reversed(operations) if name == table.name), None)
    if not (row and prefix and prefix.is_unique) or table.definition.has_deferrable_index:
        return None
    is_stored = not any(table.columns[name].is_generated for name in (lookup.column, *prefix.columns))
    return (
        row if is_stored and key == tuple(row[table.image_indexes[name]] for name in prefix.columns) else None
    )


def _list_constant_locks(access: Access, has_box: bool = False) -> list[tuple[LockKey, int]]:
    """Return the locks of `access` that no parameter affects.

    Two locking clauses can reach one row through the keys of different prefixes. So each also locks the names
    of the prefixes, in a way that conflicts only if the prefixes differ.
    """
    table, mode = access.table, access.mode
    table_mode = mode & WRITE if has_box else mode
    locks: list[tuple[LockKey, int]] = (
        [((table.name,), table_mode)] if table_mode and not access.prefix else []
    )
    if mode != READ:
        locks.append(((table.name, "for update"), READ))  # Only a READ key leads to an intention lock.
    if access.has_locking_clause:
        for prefix in (None, *table.prefixes):
            if prefix_mode := mode & WRITE if prefix == access.prefix else READ:
                locks.append(((table.name, "for update", prefix and prefix.name), prefix_mode))
    return locks


def list_elements(value: Any) -> list[Any]:
    """Return the elements of a list, of a JSON array, or of a PostgreSQL array of simple words."""
    if type(value) is list:
        return value
    if type(value) is str and value.startswith("["):
        with suppress(msgspec.DecodeError, UnicodeError):
            return list(map(str, msgspec.json.decode(value, type=list[int | str])))
    if type(value) is not str or not _SIMPLE_ARRAY_PATTERN.fullmatch(value):
        raise UnboundedReadError
    elements = value[1:-1].split(",") if value != "{}" else []
    if any(element.count('"') == 1 for element in elements):
        raise UnboundedReadError
    return [element.strip('"') for element in elements]


def _combine_values(components: list[list[Any]], max_count: int) -> Iterable[tuple[Any, ...]]:
    if prod(map(len, components)) > max_count:
        raise UnboundedReadError
    return product(*components)


def _build_lookup_query(lookup: Lookup, dialect: Dialect) -> str:
    assert lookup.access.prefix
    marker = dialect.parameter_marker
    columns = enumerate(lookup.access.prefix.columns, 1)
    condition = " AND ".join(f"{quote_name(name)} = {marker}{number}" for number, name in columns)
    table = dialect.quote_table(lookup.access.table.name)
    column = quote_name(lookup.column)
    return f"SELECT {column} FROM {table} WHERE {condition} LIMIT {MAX_LOOKUP_COUNT + 1}"
