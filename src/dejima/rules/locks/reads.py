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
from dejima.model.spans import HAS_SPANS, create_range_span
from dejima.rules.locks.constraints import Access, Bound, Constant, Lookup, Parameter
from dejima.sql.dialect import Dialect
from dejima.sql.domains import UnboundedReadError
from dejima.sql.text import quote_name

MAX_LOOKUP_COUNT = 64
"""A lookup with more keys or rows than this is abandoned for a table lock."""
MAX_KEY_COUNT = 1024
"""An access with more keys than this locks the table."""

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
        for key, mode in self._constant_locks:
            locks[key] = locks.get(key, 0) | mode

    def add_range_locks(self, parameters: Any, locks: LockSet, source: RowSource | None = None) -> None:
        """Like `add_locks`, with a span instead of a table lock for each access that has a key range."""
        source = source or self._source
        locks[HAS_SPANS] = 0
        for access in self.accesses:
            if access.prefix:
                self._add_access_locks(access, parameters, locks, source)
            added = _list_constant_locks(access)
            if access.key_range and not access.has_locking_clause:
                prefix, minimum, maximum = access.key_range
                limits = self._evaluate_bound(minimum, parameters, source) if minimum else [-(2**63)]
                limits += self._evaluate_bound(maximum, parameters, source) if maximum else [2**63 - 1]
                if [type(limit) is int and -(2**63) <= limit < 2**63 for limit in limits] == [True, True]:
                    added = [
                        (create_range_span(prefix.name, *limits), READ),
                        ((access.table.name, None), READ),
                    ]
            for key, mode in added:
                locks[key] = locks.get(key, 0) | mode

    def _add_access_locks(self, access: Access, parameters: Any, locks: LockSet, source: RowSource) -> None:
        assert access.prefix
        components = [[access.prefix.name]]
        try:
            for name, bound in zip(access.prefix.columns, access.bounds, strict=True):
                values = self._evaluate_bound(bound, parameters, source)
                components.append(list(map(access.table.domains[name].encode_operand, values)))
            added = [(key, access.mode) for key in _combine_values(components, MAX_KEY_COUNT)]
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
                values += _list_elements(parameters[item.key]) if item.is_list else [parameters[item.key]]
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


def _list_constant_locks(access: Access) -> list[tuple[LockKey, int]]:
    """Return the locks of `access` that no parameter affects.

    Two locking clauses can reach one row through the keys of different prefixes. So each also locks the names
    of the prefixes, in a way that conflicts only if the prefixes differ.
    """
    table, mode = access.table, access.mode
    locks: list[tuple[LockKey, int]] = [] if access.prefix else [((table.name,), mode)]
    if mode != READ:
        locks.append(((table.name, "for update"), READ))  # Only a READ key leads to an intention lock.
    if access.has_locking_clause:
        for prefix in (None, *table.prefixes):
            if prefix_mode := mode & WRITE if prefix == access.prefix else READ:
                locks.append(((table.name, "for update", prefix and prefix.name), prefix_mode))
    return locks


def _list_elements(value: Any) -> list[Any]:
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
