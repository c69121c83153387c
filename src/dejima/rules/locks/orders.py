"""Locks for an ordered claim: a write of the first rows of a range, as with `ORDER BY free_since LIMIT 1`.

Its result depends only on those rows and on the absence of other matching rows before them. So a writer locks
the rank of each old and new row that may match: an integer that never decreases along the order. The claim
locks the span of ranks up to its last row, and a row that enters the range behind that does not conflict.
"""

import math
import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from dejima.model.changes import READ, WRITE, LockKey, LockSet
from dejima.model.spans import create_range_span
from dejima.rules.locks.constraints import Access, Constant
from dejima.rules.locks.rows import Image
from dejima.rules.locks.schema import TableSchema
from dejima.rules.views.syntax import split_conjuncts
from dejima.sql.catalog import Catalog
from dejima.sql.dialect import Dialect
from dejima.sql.domains import UnboundedReadError
from dejima.sql.names import NameResolver
from dejima.sql.tree import exp

_TIME_PATTERN = re.compile(
    r"(\d{4})-(\d\d)-(\d\d)(?:([ T])(\d\d):(\d\d):(\d\d)(?:\.\d+)?(?:Z|\+00:00)?)?", re.ASCII
)
_MAX_NUMBER_RANK = 2**61


def compute_rank(value: Any) -> int | None:
    """Return the rank of a number or of a time in UTC, which SQLite sorts as text. None may be anywhere."""
    if type(value) in (int, float) and math.isfinite(value):
        return max(-_MAX_NUMBER_RANK, min(int(value // 1), _MAX_NUMBER_RANK))
    if type(value) is str and (match := _TIME_PATTERN.fullmatch(value)):
        return _MAX_NUMBER_RANK + int(
            "".join(match.groups("")).replace(" ", "0").replace("T", "1").ljust(15, "0")
        )
    return None


def has_ranks(table: TableSchema, name: str, dialect: Dialect) -> bool:
    """Return whether `compute_rank` agrees with the order of column `name`."""
    column = table.columns[name]
    return dialect.is_sorted_by_rank(column) and not (
        column.collation or column.is_enum or column.is_generated
    )


@dataclass(frozen=True)
class RowOrder:
    """The order by `column` among the rows of `table` that have equal `range_columns`."""

    table: TableSchema
    range_columns: tuple[str, ...]
    column: str
    filters: tuple[tuple[str, frozenset[Any]], ...]
    """Columns with the encoded values that a matching row can have in them."""

    @cached_property
    def name(self) -> str:
        return f"{self.table.name}({','.join(self.range_columns)}) by {self.column}"

    def add_row_locks(self, image: Image, locks: LockSet) -> None:
        """Lock the rank of the old or the new row of an operation."""
        if key := self.find_range_key(image):
            locks[key] = locks.get(key, 0) | WRITE
            locks[(*key, compute_rank(image[self.table.image_indexes[self.column]]))] = WRITE

    def find_range_key(self, image: Image) -> LockKey:
        """Return the key of the range whose claims may match a row, or () if there is none."""
        if any(self._encode_value(image, name) not in values for name, values in self.filters):
            return ()
        key = (self.name, *(self._encode_value(image, name) for name in self.range_columns))
        return () if None in key else key

    def has_exact_key(self, image: Image) -> bool:
        """Return whether JSON holds the key of a row exactly."""
        return all(type(image[index]) in (int, str) for index in self._identity_indexes)

    def get_row_id(self, image: Image) -> tuple[Any, ...]:
        """Return the table's name and the stored key of a row. A lock key may stand for several rows."""
        return self.table.name, *[image[index] for index in self._identity_indexes]

    @cached_property
    def _identity_indexes(self) -> list[int]:
        identity = self.table.find_identity()
        assert identity is not None
        return [self.table.image_indexes[name] for name in identity.columns]

    def _encode_value(self, image: Image, name: str) -> Any:
        value, domain = image[self.table.image_indexes[name]], self.table.domains.get(name)
        return value if value is None or domain is None else domain.encode_stored(value)

    def add_claim_locks(
        self, range_values: LockKey, claimed: Sequence[Image], locks: LockSet, *, is_descending: bool
    ) -> None:
        """Lock the ranks up to the rows `claimed`.

        The whole range is locked too, for the comparisons of lock sets that ignore spans. Once the trial is
        complete, `LockEscalator.add_intention_locks` leaves only the span.
        """
        ranks = [compute_rank(row[self.table.image_indexes[self.column]]) for row in claimed]
        low, high = -(2**63), 2**63 - 1
        if len(known_ranks := [rank for rank in ranks if rank is not None]) == len(ranks):
            low, high = (min(known_ranks), high) if is_descending else (low, max(known_ranks))
        key = (self.name, *range_values)
        locks[key] = locks.get(key, 0) | READ
        locks[create_range_span(self.name, low, high, range_values)] = READ


def list_filters(
    select: exp.Select, access: Access, catalog: Catalog
) -> Iterator[tuple[str, frozenset[Any]]]:
    """Yield the `RowOrder.filters` of a claim, whose solved access to its table is `access`."""
    table, names, dialect = access.table, NameResolver(catalog), catalog.dialect
    stored_names = [
        name for name in table.image_indexes if name in table.columns and not table.columns[name].is_generated
    ]
    for name in stored_names:
        bound = access.variables[name].bound
        constants = [each.value for each in bound.values if isinstance(each, Constant)] if bound else []
        if bound and len(constants) == len(bound.values):
            with suppress(UnboundedReadError):
                yield name, frozenset(map(table.domains[name].encode_operand, constants))
    for condition in split_conjuncts(select.args.get("where")):
        match condition:
            case exp.Is(this=column, expression=exp.Null()) if not condition.args.get("negate"):
                value = None
            case exp.Not(this=column):
                value = False
            case _:
                column, value = condition, True
        reference = names.resolve_column(column) if isinstance(column, exp.Column) else None
        if not reference or reference.source is not access.source or reference.name not in stored_names:
            continue
        if value is None or dialect.has_boolean_type:
            yield reference.name, frozenset([value])
