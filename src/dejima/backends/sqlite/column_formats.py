"""Keeps each UUID, time and timestamp column of a managed table in one text format (see `text_formats`).

The candidates of a column only shrink while the adapter is open, so those that a reader finds in any snapshot
include the format of every later value.
"""

import logging
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import product
from typing import TYPE_CHECKING, Any, NamedTuple

from msgspec import DecodeError, msgpack

from dejima.backends.sqlite import timestamp_formats
from dejima.backends.sqlite.access import get_column_type
from dejima.backends.sqlite.schema import StoredTable
from dejima.backends.sqlite.text_formats import (
    CANDIDATES,
    FORMATS,
    TIMESTAMP_FORMATS,
    ColumnName,
    Formats,
    RunQuery,
    TimestampFormat,
    UuidFormat,
    get_canonical_text,
    narrow_formats,
    sample_formats,
    scan_formats,
)
from dejima.config.model import ColumnType
from dejima.engine.backend import Operation
from dejima.engine.interface import Commit
from dejima.engine.refusals import StepError
from dejima.errors import ConfigurationError
from dejima.model.changes import READ, WRITE, LockSet, Row
from dejima.model.values import InvalidValueError, canonicalize_value
from dejima.sql.definitions import Column
from dejima.sql.text import quote_name

if TYPE_CHECKING:
    from dejima.engine.shares import SharedView

TARGETS_PARAMETER = "dejima_target_columns"
"""Its value is a msgpack list of `Target`."""
Target = tuple[str, str, str]
"""The name of a UUID, time or timestamp parameter, and the table and the column that store it."""

_CHOICE_BIT_COUNT = 32
_TEXT_UUID_FORMATS = tuple(UuidFormat(*flags) for flags in product(*[(False, True)] * 3, [True]))
_CONVERSION_SQL = {
    "uuid": "UPDATE {0} SET {1} = (SELECT printf('%.8s-%.4s-%.4s-%.4s-%s', digits, substr(digits, 9), "
    "substr(digits, 13), substr(digits, 17), substr(digits, 21)) "
    "FROM (SELECT lower(replace(trim({1}, '{{}}'), '-', '')) AS digits)) "
    "WHERE typeof({1}) = 'text' AND length(replace(trim({1}, '{{}}'), '-', '')) = 32",
    "time": "UPDATE {0} SET {1} = iif(length({1}) = 5, {1} || ':00', rtrim(rtrim({1}, '0'), '.')) "
    "WHERE {1} GLOB '??:??' OR {1} GLOB '??:??:??.*0'",
}
"""By type name, what gives a column canonical values without losing a digit."""

logger = logging.getLogger(__name__)


class _Column(NamedTuple):
    name: ColumnName
    type_name: str
    image_index: int
    is_unique: bool
    default_formats: Formats
    """The formats that fit a value of its DEFAULT clause, or a timestamp that a trigger assigns."""


def get_format_type(column: Column) -> str | None:
    """Return the key in `CANDIDATES` of a column whose declaration makes the peer check it."""
    type_name = (get_column_type(column.declared_type) or "").removesuffix("tz")
    return type_name if type_name in CANDIDATES and not column.is_generated else None


class ColumnFormats:
    def __init__(self, tables: Mapping[str, StoredTable], run_query: RunQuery) -> None:
        self.on_locks: Callable[[LockSet], None] = lambda _: None
        """Receives the locks of a trial that narrows the candidates of a column."""
        self.unlocked_choices: set[tuple[_Column, Formats]] = set()
        """For `lock_choices`. A statement may run in a thread that has no access to its trial's locks."""
        self.columns_by_table: dict[str, list[_Column]] = {}
        self._tables, self._run_query = tables, run_query
        self._columns: dict[ColumnName, _Column] = {}
        self._linked_columns: dict[ColumnName, list[ColumnName]] = {}
        """By foreign keys, in either direction."""
        self._committed: dict[ColumnName, Formats] = {}
        """Empty for a column with several formats, as an earlier release or a migration may leave it."""
        self._undecided_columns: list[_Column] = []
        """Those with several candidates."""
        for name, table in tables.items():
            for each in table.definition.columns:
                if type_name := get_format_type(each):
                    self._add_column((name, each.name), type_name)
            for key in table.definition.foreign_keys:
                for child, parent in zip(key.columns, key.parent_columns, strict=True):
                    self._linked_columns.setdefault((name, child), []).insert(0, (key.parent_table, parent))
                    self._linked_columns.setdefault((key.parent_table, parent), []).append((name, child))
        self._sampled_formats: dict[ColumnName, Formats] = {}
        """Of the text columns that are shared as UUIDs, and the shared timestamps with several formats."""
        self._shared_keys: set[ColumnName] = set()
        self._canonical_tables: set[str] = set()
        self._reported_columns: set[ColumnName] = set()
        self._narrowed: dict[ColumnName, Formats] = {}
        """The candidates in the open trial, where they differ from `_committed`."""

    def _add_column(self, name: ColumnName, type_name: str) -> None:
        table = self._tables[name[0]]
        stored = next((each for each in table.definition.columns if each.name == name[1]), None)
        if name in self._columns or stored is None or stored.is_generated:
            return
        if type_name == "timestamp":
            default_formats = timestamp_formats.find_schema_formats(
                self._run_query, table.definition, name[1]
            )
        else:
            default_formats = _find_default_formats(self._run_query, stored.default_sql, type_name)
        is_unique = any(each.is_unique and name[1] in each.columns for each in table.definition.indexes)
        column = _Column(name, type_name, table.layout.columns.index(name[1]), is_unique, default_formats)
        self.columns_by_table.setdefault(name[0], []).append(column)
        self._columns[name] = column
        self._undecided_columns.append(column)
        formats = scan_formats(self._run_query, name, type_name)
        if type_name == "timestamp" and any(timestamp_formats.list_trigger_values(table.definition, name[1])):
            for written in default_formats[:1]:  # The trigger would add a second format, or always fail.
                formats = tuple(each for each in formats if each[:2] in (written[:2], ("", "")))
        self._set_formats(column, formats)

    def scan_undecided_columns(self) -> None:
        """Call this after commits that `record_commits` has not received."""
        for column in self._undecided_columns:
            formats = self._committed[column.name]
            self._set_formats(column, scan_formats(self._run_query, column.name, column.type_name, formats))

    def _set_formats(self, column: _Column, formats: Formats) -> None:
        if column.type_name == "timestamp" and formats != TIMESTAMP_FORMATS:
            formats = (tuple(each for each in formats if each in column.default_formats) or formats)[:1]
        self._committed[column.name] = formats
        if len(formats) <= 1:
            self._undecided_columns = [each for each in self._undecided_columns if each is not column]

    def list_uniform_columns(self) -> frozenset[ColumnName]:
        return frozenset(name for name, formats in self._committed.items() if formats)

    def check_installation(self, file: str, *, is_first_start: bool) -> None:
        """Refuse a column with several formats. A later start only warns, because stored data must open."""
        for table, name in sorted(
            self._columns.keys() - self.list_uniform_columns() - self._reported_columns
        ):
            self._reported_columns.add((table, name))
            type_name = self._columns[table, name].type_name
            cause = f"column {table}.{name} has {type_name.upper()} values in several text formats"
            cause += ", counting those that its triggers write" * (type_name == "timestamp")
            columns = self._list_referential_closure((table, name))
            template = _CONVERSION_SQL.get(type_name) or timestamp_formats.build_conversion(
                self._read_first_format((table, name))
            )
            sql = "; ".join(template.format(*map(quote_name, each)) for each in columns)
            alternative = "declare and share it as text" if type_name == "timestamp" else "declare it as TEXT"
            fix = f"{alternative}, or convert it: {sql}"
            if is_first_start:
                raise ConfigurationError(file, "database", cause, fix)
            fix = f"put this into migration.sql, and run `dejima reconfigure`: {sql}"
            logger.warning("mixed_column_formats", extra={"cause": cause, "fix": fix})

    def _read_first_format(self, name: ColumnName) -> TimestampFormat:
        """For a column with several formats, return that of its schema, or else of its first timestamp."""
        table, column = map(quote_name, name)
        formats = self._columns[name].default_formats
        sql = f"SELECT {column} FROM {table} WHERE {column} GLOB '????-??-??[ T]??:??*' LIMIT 1"
        for (value,) in self._run_query(sql):
            formats += narrow_formats(TIMESTAMP_FORMATS, value, "timestamp")
        known = (each for each in formats if isinstance(each, TimestampFormat) and each.separator)
        return next(known, timestamp_formats.CANONICAL_FORMAT)

    def _list_referential_closure(self, name: ColumnName) -> list[ColumnName]:
        """Return `name` and each column that foreign keys connect it to. All must keep equal texts."""
        names = [name]
        for each in names:
            names += [
                other for other in dict.fromkeys(self._linked_columns.get(each, ())) if other not in names
            ]
        return names

    def register_views(self, views: Iterable["SharedView"]) -> None:
        """Make the putbacks of `views` receive each value outside a key in the format of its base column."""
        for view in views:
            self._canonical_tables.update(timestamp_formats.list_canonical_tables(view))
            for index, (name, column_type) in enumerate(view.shared_table.columns.items()):
                if column_type is ColumnType.TIMESTAMP:
                    self._register_timestamp(view, index, is_key=name in view.shared_table.key)
                sources = view.column_sources.base_columns[index] if column_type is ColumnType.UUID else ()
                if name in view.shared_table.key:
                    self._shared_keys.update(sources)
                elif sources:
                    if min(sources) not in self._columns:
                        self._sample_text_column(min(sources))
                    view.text_formats[index] = partial(self._format_shared_uuid, min(sources))

    def _register_timestamp(self, view: "SharedView", index: int, *, is_key: bool) -> None:
        """A shared timestamp is checked whatever the declared type of its base columns."""
        sources = sorted(view.column_sources.base_columns[index])
        for name in sources:
            self._add_column(name, "timestamp")
        columns = [self._columns[name] for name in sources if name in self._columns]
        columns = [column for column in columns if column.type_name == "timestamp"]
        for column in columns:
            if not self._committed[column.name]:
                self._sampled_formats[column.name] = (self._read_first_format(column.name),)
        if columns and not is_key:
            view.text_formats[index] = partial(self._format_shared_timestamp, columns)

    def _format_shared_timestamp(self, columns: list[_Column], text: str) -> str:
        """For a column without values, choose the format in which the member most likely writes."""
        formats = next(filter(None, map(self._find_timestamp_formats, columns)), ())
        table, name = columns[0].name
        if not (
            formats
            or table in self._canonical_tables
            or timestamp_formats.needs_canonical_format(self._tables[table].definition, name)
        ):
            names = (each for each in self._list_related_columns(columns[0]) if self._has_timestamps(each))
            formats = next(map(self._get_formats, names), ())
        is_canonical = not formats or formats[0] == timestamp_formats.CANONICAL_FORMAT
        return text if is_canonical else formats[0].format_value(text)

    def _has_timestamps(self, name: ColumnName) -> bool:
        return any(each[0] for each in self._get_formats(name))

    def _find_timestamp_formats(self, column: _Column) -> Formats:
        """Return the candidates of `column` with the preferred one first, or none if nothing suggests one."""
        if not self._has_timestamps(column.name):
            return self._sampled_formats.get(column.name, column.default_formats)
        return self._get_formats(column.name)

    def _format_shared_uuid(self, name: ColumnName, text: str) -> str:
        """A text column, such as Django's `char(32)`, is not checked. A sample at the start decides."""
        if name in self._columns:
            return str(self._format_value(self._columns[name], text))
        return self._sampled_formats.get(name, FORMATS["uuid"])[0].format_value(text)

    def _sample_text_column(self, name: ColumnName) -> None:
        for each in (name, *self._linked_columns.get(name, ())):
            formats = sample_formats(self._run_query, each, "uuid", _TEXT_UUID_FORMATS)
            if 0 < len(formats) < len(_TEXT_UUID_FORMATS):
                self._sampled_formats.setdefault(name, formats)

    def convert_parameters(self, parameters: dict[str, Any]) -> dict[str, Any]:
        """Return `parameters` with each one that `TARGETS_PARAMETER` names in the format of its column."""
        converted = parameters.copy()
        with suppress(DecodeError, TypeError):  # A client has sent a parameter with that name.
            for name, table, column_name in msgpack.decode(parameters[TARGETS_PARAMETER], type=list[Target]):
                if name in parameters and (column := self._columns.get((table, column_name))):
                    converted[name] = self._format_value(column, parameters[name])
        return converted

    def _format_value(self, column: _Column, value: Any) -> Any:
        """Among several candidates, choose that of the default, or of a related column for its joins."""
        if column.type_name == "timestamp":
            with suppress(InvalidValueError):
                for each in self._find_timestamp_formats(column):
                    return each.format_value(canonicalize_value(value, ColumnType.TIMESTAMP))
            return value
        if (text := get_canonical_text(value, column.type_name)) is None:
            return value
        formats = self._get_formats(column.name)
        for name in self._list_related_columns(column):
            if len({each.format_value(text) for each in formats}) <= 1:
                break
            related = FORMATS[column.type_name][:1] if name in self._shared_keys else self._get_formats(name)
            for preferred in (related, self._columns[name].default_formats):
                formats = tuple(each for each in formats if each in preferred) or formats
        return formats[0].format_value(text) if formats else text

    def _list_related_columns(self, column: _Column) -> Iterator[ColumnName]:
        """Yield `column` and all others of its type, with the closest first."""
        neighbors = (each.name for each in self.columns_by_table[column.name[0]])
        for name in (column.name, *self._linked_columns.get(column.name, ()), *neighbors, *self._columns):
            if name in self._columns and self._columns[name].type_name == column.type_name:
                yield name

    def _get_formats(self, name: ColumnName) -> Formats:
        return self._narrowed.get(name) or self._committed[name]

    def check_operation(self, table: str, old: Row | None, new: Row) -> None:
        """Raise `StepError` if a trial stores a value in another format than that of its column."""
        for column in self.columns_by_table[table]:
            value, committed = new[column.image_index], self._committed[column.name]
            if value is None or (old and old[column.image_index] == value):
                continue
            if not committed:
                _check_mixed_column(column, old and old[column.image_index], value)
                continue
            known = self._get_formats(column.name)
            if (formats := narrow_formats(known, value, column.type_name)) != committed:
                self.unlocked_choices.add((column, formats[:1]))
                if not formats:
                    raise _build_format_error(column, value, self._format_value(column, value))
                self._narrowed[column.name] = formats

    def lock_choices(self) -> None:
        """Make concurrent trials conflict unless they choose the same candidate. A refusal only reads.

        Each bit of the candidate's hash writes the key of its value, and reads that of the other value.
        """
        while self.unlocked_choices:
            column, chosen = self.unlocked_choices.pop()
            table, name = column.name
            locks: LockSet = {(table, "format", name, n): READ for n in range(2 * _CHOICE_BIT_COUNT)}
            for each in chosen:
                digest = zlib.crc32(repr(each[:2] if column.type_name == "timestamp" else each).encode())
                for bit in range(_CHOICE_BIT_COUNT):
                    locks[table, "format", name, 2 * bit + (digest >> bit & 1)] = WRITE
            self.on_locks(locks)

    def record_replay(self, operations: Sequence[Operation]) -> None:
        """Follow the `operations` of earlier trials, on which the open one builds."""
        for column in self._undecided_columns:
            self._narrowed[column.name] = _narrow_by_rows(self._get_formats(column.name), column, operations)

    def end_trial(self) -> None:
        self._narrowed.clear()

    def record_commits(self, commits: Sequence[Commit]) -> None:
        for commit in commits if self._undecided_columns else ():
            for column in self._undecided_columns:
                self._set_formats(
                    column, _narrow_by_rows(self._committed[column.name], column, commit.operations)
                )
            if commit.chunks:
                self.scan_undecided_columns()


def _find_default_formats(run_query: RunQuery, default_sql: str | None, type_name: str) -> Formats:
    with suppress(StepError):  # It may call a function that this connection lacks.
        for (value,) in run_query(f"SELECT {default_sql}") if default_sql else ():
            return narrow_formats(FORMATS[type_name], value, type_name)
    return FORMATS[type_name]


def _narrow_by_rows(formats: Formats, column: _Column, operations: Iterable[Operation]) -> Formats:
    for table, _, new in operations:
        if table == column.name[0] and new:
            formats = narrow_formats(formats, new[column.image_index], column.type_name)
    return formats


def _check_mixed_column(column: _Column, old_value: object, value: object) -> None:
    """Its unique index would not find an equal value in another format, so only a conversion may write it."""
    text = get_canonical_text(value, column.type_name)  # None for a timestamp.
    if column.is_unique and text not in (None, get_canonical_text(old_value, column.type_name)):
        detail = f"convert the values of {'.'.join(column.name)} to one format, and restart the peer"
        raise StepError("invalid_value", "a unique column has values in several text formats", detail)


def _build_format_error(column: _Column, value: str, expected_text: str) -> StepError:
    message = f"a {column.type_name.upper()} value is not in the text format of its column"
    detail = f"in {'.'.join(column.name)}, write {value!r} as {expected_text!r}, or send a typed parameter"
    return StepError("invalid_value", message, detail)
