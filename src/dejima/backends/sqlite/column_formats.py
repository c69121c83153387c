"""Keeps each UUID and TIME column of a managed table in one text format (see `text_formats`).

The candidates of a column only shrink while the adapter is open, so those that a reader finds in any snapshot
include the format of every later value.
"""

import logging
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import product
from typing import TYPE_CHECKING, Any, NamedTuple

from msgspec import DecodeError, msgpack

from dejima.backends.sqlite.access import get_column_type
from dejima.backends.sqlite.schema import StoredTable
from dejima.backends.sqlite.text_formats import (
    FORMATS,
    ColumnName,
    Formats,
    RunQuery,
    TimeFormat,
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
from dejima.sql.text import quote_name

if TYPE_CHECKING:
    from dejima.engine.shares import SharedView

TARGETS_PARAMETER = "dejima_target_columns"
"""Its value is a msgpack list of `Target`."""
Target = tuple[str, str, str]
"""The name of a UUID or time parameter, and the table and the column that store it."""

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
    """The formats that fit a value of its DEFAULT clause."""


class ColumnFormats:
    def __init__(self, tables: Mapping[str, StoredTable], run_query: RunQuery) -> None:
        self.on_locks: Callable[[LockSet], None] = lambda _: None
        """Receives the locks of a trial that narrows the candidates of a column."""
        self.unlocked_choices: set[tuple[_Column, Formats]] = set()
        """For `lock_choices`. A statement may run in a thread that has no access to its trial's locks."""
        self.columns_by_table: dict[str, list[_Column]] = {}
        self._run_query = run_query
        self._columns: dict[ColumnName, _Column] = {}
        self._linked_columns: dict[ColumnName, list[ColumnName]] = {}
        """By foreign keys, in either direction."""
        for name, table in tables.items():
            definition = table.definition
            unique_names = {each for index in definition.indexes if index.is_unique for each in index.columns}
            for each in definition.columns:
                if (type_name := get_column_type(each.declared_type)) in FORMATS and not each.is_generated:
                    index = table.layout.columns.index(each.name)
                    default_formats = _find_default_formats(run_query, each.default_sql, type_name)
                    is_unique = each.name in unique_names
                    column = _Column((name, each.name), type_name, index, is_unique, default_formats)
                    self.columns_by_table.setdefault(name, []).append(column)
                    self._columns[column.name] = column
            for key in definition.foreign_keys:
                for child, parent in zip(key.columns, key.parent_columns, strict=True):
                    self._linked_columns.setdefault((name, child), []).insert(0, (key.parent_table, parent))
                    self._linked_columns.setdefault((key.parent_table, parent), []).append((name, child))
        self._sampled_formats: dict[ColumnName, UuidFormat | TimeFormat] = {}
        """Of the text columns that are shared as UUIDs."""
        self._shared_keys: set[ColumnName] = set()
        self._committed = {name: FORMATS[column.type_name] for name, column in self._columns.items()}
        """Empty for a column with several formats, as an earlier release or a migration may leave it."""
        self._narrowed: dict[ColumnName, Formats] = {}
        """The candidates in the open trial, where they differ from `_committed`."""
        self._undecided_columns = list(self._columns.values())
        """Those with several candidates."""
        self.scan_undecided_columns()

    def scan_undecided_columns(self) -> None:
        """Call this after commits that `record_commits` has not received."""
        for column in self._undecided_columns:
            stored_formats = scan_formats(self._run_query, column.name, column.type_name)
            self._set_formats(
                column, tuple(each for each in self._committed[column.name] if each in stored_formats)
            )

    def _set_formats(self, column: _Column, formats: Formats) -> None:
        self._committed[column.name] = formats
        if len(formats) <= 1:
            self._undecided_columns = [each for each in self._undecided_columns if each is not column]

    def list_uniform_columns(self) -> frozenset[ColumnName]:
        return frozenset(name for name, formats in self._committed.items() if formats)

    def check_installation(self, file: str, *, is_first_start: bool) -> None:
        """Refuse a column with several formats. A later start only warns, because stored data must open."""
        for table, name in (each for each, formats in self._committed.items() if not formats):
            type_name = self._columns[table, name].type_name
            cause = f"column {table}.{name} has {type_name.upper()} values in several text formats"
            columns = self._list_referential_closure((table, name))
            sql = "; ".join(_CONVERSION_SQL[type_name].format(*map(quote_name, each)) for each in columns)
            fix = f"declare it as TEXT, or convert it: {sql}"
            if is_first_start:
                raise ConfigurationError(file, "database", cause, fix)
            fix = f"put this into migration.sql, and run `dejima reconfigure`: {sql}"
            logger.warning("mixed_column_formats", extra={"cause": cause, "fix": fix})

    def _list_referential_closure(self, name: ColumnName) -> list[ColumnName]:
        """Return `name` and each column that foreign keys connect it to. All must keep equal texts."""
        names = [name]
        for each in names:
            names += [
                other for other in dict.fromkeys(self._linked_columns.get(each, ())) if other not in names
            ]
        return names

    def register_views(self, views: Iterable["SharedView"]) -> None:
        """Make the putbacks of `views` receive each UUID outside a key in the format of its base column."""
        for view in views:
            for index, (name, column_type) in enumerate(view.shared_table.columns.items()):
                sources = view.column_sources.base_columns[index] if column_type is ColumnType.UUID else ()
                if name in view.shared_table.key:
                    self._shared_keys.update(sources)
                elif sources:
                    if min(sources) not in self._columns:
                        self._sample_text_column(min(sources))
                    view.text_formats[index] = partial(self._format_shared_uuid, min(sources))

    def _format_shared_uuid(self, name: ColumnName, text: str) -> str:
        """A text column, such as Django's `char(32)`, is not checked. A sample at the start decides."""
        if name in self._columns:
            return str(self._format_value(self._columns[name], text))
        return self._sampled_formats.get(name, FORMATS["uuid"][0]).format_value(text)

    def _sample_text_column(self, name: ColumnName) -> None:
        for each in (name, *self._linked_columns.get(name, ())):
            formats = sample_formats(self._run_query, each, "uuid", _TEXT_UUID_FORMATS)
            if 0 < len(formats) < len(_TEXT_UUID_FORMATS):
                self._sampled_formats.setdefault(name, formats[0])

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
        """Make concurrent trials conflict unless they choose the same candidate. A refusal only reads."""
        while self.unlocked_choices:
            column, chosen = self.unlocked_choices.pop()
            table, name = column.name
            candidates = enumerate(FORMATS[column.type_name])
            self.on_locks(
                {
                    (table, "format", name, index): WRITE if each in chosen else READ
                    for index, each in candidates
                }
            )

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
    text = get_canonical_text(value, column.type_name)
    if column.is_unique and text not in (None, get_canonical_text(old_value, column.type_name)):
        detail = f"convert the values of {'.'.join(column.name)} to one format, and restart the peer"
        raise StepError("invalid_value", "a unique column has values in several text formats", detail)


def _build_format_error(column: _Column, value: str, expected_text: str) -> StepError:
    message = f"a {column.type_name.upper()} value is not in the text format of its column"
    detail = f"in {'.'.join(column.name)}, write {value!r} as {expected_text!r}, or send a typed parameter"
    return StepError("invalid_value", message, detail)
