"""Spells an incoming timestamp as its SQLite column does, because SQLite compares timestamps as text."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime
from typing import TYPE_CHECKING, NamedTuple

from dejima.config.model import ColumnType
from dejima.engine.backend import Backend
from dejima.engine.interface import Commit
from dejima.model.changes import Row
from dejima.sql.definitions import Table
from dejima.sql.text import quote_name

if TYPE_CHECKING:
    from dejima.engine.shares import SharedView

_FIRST_VALUE_COUNT = 1000
"""Bounds the scan of a column that gets its first values while the peer runs. A start reads all values."""
_SAMPLE_VALUE_COUNT = 32
_NATIVE_VALUE = r"(current_timestamp|datetime\s*\(|strftime\s*\(\s*'(%F|%Y-%m-%d) )"
_ISO_TEXT_PATTERN = re.compile(r"[0-9]T[0-9]{2}:|%[dF]T")
_SUFFIX_PATTERN = re.compile(r"|Z| ?[+-]([01][0-9]|2[0-3])(:?[0-5][0-9])?")
_FORMAT_COUNTS_SQL = """SELECT substr({0}, 11, 1), ltrim(substr({0}, 20), '.0123456789'), length({0}),
    substr({0}, 20, 7) = '.000000', count(*)
FROM (SELECT {0} FROM {1} WHERE {0} NOTNULL LIMIT {2})
WHERE {0} GLOB '????-??-??[ T]??:??:??*' AND typeof({0}) = 'text' GROUP BY 1, 2, 3, 4"""


class TimestampFormat(NamedTuple):
    separator: str
    suffix: str
    min_fraction_digit_count: int = 0

    def format_value(self, canonical_text: str) -> str:
        """Return the same instant in this format. The fraction has more digits if it needs them."""
        instant = datetime.fromisoformat(canonical_text)
        zone = datetime.fromisoformat(f"2000-01-01T00:00{self.suffix.strip()}").tzinfo or UTC
        try:
            instant = instant.replace(tzinfo=UTC).astimezone(zone).replace(tzinfo=None)
        except OverflowError:
            return canonical_text
        timespec = "microseconds" if self.min_fraction_digit_count else "auto"
        if self.min_fraction_digit_count == 3 and instant.microsecond % 1000 == 0:
            timespec = "milliseconds"
        return instant.isoformat(self.separator, timespec) + self.suffix


_CANONICAL_FORMAT = TimestampFormat("T", "+00:00")
NATIVE_FORMAT = TimestampFormat(" ", "")


class TimestampFormatTracker:
    """Sets `text_formats` of `views` from the committed values of their base columns.

    A key column has no entry, because lookups need its canonical form.
    """

    def __init__(self, views: Iterable["SharedView"], backend: Backend) -> None:
        self._backend, views = backend, list(views)
        self._shared_columns = [
            (view, index, sorted(view.column_sources.base_columns[index]))
            for view in views
            for index, (name, column_type) in enumerate(view.shared_table.columns.items())
            if column_type is ColumnType.TIMESTAMP and name not in view.shared_table.key
        ]
        self._stored_formats: dict[tuple[str, str], TimestampFormat] = {}
        self._canonical_tables = {table for view in views for table in _list_canonical_tables(view)}
        self._empty_columns = {column for _, _, columns in self._shared_columns for column in columns}
        """The (table, column) pairs that have had only NULL."""
        self._scan_columns(list(self._empty_columns), value_limit=-1)

    def scan_empty_columns(self) -> None:
        """Call this after commits that `record_commits` has not received."""
        self._scan_columns(list(self._empty_columns))

    def record_commits(self, commits: Sequence[Commit]) -> None:
        """Read the format of each column that got its first value from the applied `commits`."""
        if columns := [column for column in self._empty_columns if self._may_store_value(commits, *column)]:
            self._scan_columns(columns)

    def _may_store_value(self, commits: Sequence[Commit], table: str, column: str) -> bool:
        names = self._backend.layouts[table].columns
        if column in names:
            index = names.index(column)
            for commit in commits:
                if commit.chunks:
                    return True
                for name, _, new_row in commit.operations:
                    if name == table and new_row and new_row[index] is not None:
                        return True
        return False

    def _scan_columns(
        self, base_columns: list[tuple[str, str]], value_limit: int = _FIRST_VALUE_COUNT
    ) -> None:
        for table, column in base_columns:
            names = quote_name(column), quote_name(table)
            if list(self._backend.stream_rows("SELECT 1 FROM {1} WHERE {0} NOTNULL LIMIT 1".format(*names))):
                self._empty_columns.remove((table, column))
                sql = _FORMAT_COUNTS_SQL.format(*names, value_limit)
                if stored_format := _select_format(self._backend.stream_rows(sql)):
                    self._stored_formats[table, column] = stored_format
        for view, index, columns in self._shared_columns:
            view.text_formats.pop(index, None)
            if formats := {self._get_format(*column) for column in columns} - {_CANONICAL_FORMAT}:
                view.text_formats[index] = min(formats).format_value

    def _get_format(self, table: str, column: str) -> TimestampFormat:
        """For a column without values, return the format in which the member most likely writes."""
        definition = self._backend.catalog.tables[table]
        if stored_format := self._stored_formats.get((table, column)):
            return stored_format
        if _get_schema_format(definition, column) == NATIVE_FORMAT:
            return NATIVE_FORMAT
        if table in self._canonical_tables or _needs_canonical_format(definition, column):
            return _CANONICAL_FORMAT
        if self._stored_formats:
            return min((name != table, each) for (name, _), each in self._stored_formats.items())[1]
        return _CANONICAL_FORMAT


def _list_canonical_tables(view: "SharedView") -> frozenset[str]:
    """Return the base tables of `view` if it has a timestamp key, or its text has a `T` separator."""
    columns = view.shared_table.columns
    has_timestamp_key = any(columns[name] is ColumnType.TIMESTAMP for name in view.shared_table.key)
    return view.base_tables if has_timestamp_key or _ISO_TEXT_PATTERN.search(view.plan.sql) else frozenset()


def _needs_canonical_format(table: Table, column: str) -> bool:
    """Return whether `column` may reference a shared key, or the text of `table` has a `T` separator."""
    texts = [
        *table.checks,
        *(each.default_sql or "" for each in table.columns),
        *(each.sql for each in table.triggers),
    ]
    return any(column in key.columns for key in table.foreign_keys) or any(
        map(_ISO_TEXT_PATTERN.search, texts)
    )


def sample_format(
    run_query: Callable[[str], Iterable[Row]], table: str, column: str, definition: Table | None
) -> TimestampFormat | None:
    """Return the format of the first values of `column`, or else the one that its default writes."""
    sql = _FORMAT_COUNTS_SQL.format(quote_name(column), quote_name(table), _SAMPLE_VALUE_COUNT)
    is_native = definition is not None and _get_schema_format(definition, column) == NATIVE_FORMAT
    return _select_format(run_query(sql)) or (NATIVE_FORMAT if is_native else None)


def _select_format(format_counts: Iterable[Row]) -> TimestampFormat | None:
    """Return the most frequent format in the result of `_FORMAT_COUNTS_SQL`."""
    row_counts = Counter[tuple[str, str]]()
    padding_counts: dict[tuple[str, str], Counter[int]] = {}
    for separator, suffix, length, has_six_zeros, row_count in format_counts:
        if _SUFFIX_PATTERN.fullmatch(suffix):
            row_counts[separator, suffix] += row_count
            digit_count = max(0, length - len(suffix) - len("2000-01-01 00:00:00."))
            # Six digits that are not all zero occur both with and without padding.
            if digit_count in (0, 3) or has_six_zeros:
                padding_counts.setdefault((separator, suffix), Counter())[digit_count] += row_count
    if not row_counts:
        return None
    [(delimiters, _)] = row_counts.most_common(1)
    [(digit_count, _)] = padding_counts.get(delimiters, Counter([0])).most_common(1)
    return TimestampFormat(*delimiters, digit_count)


def _get_schema_format(table: Table, name: str) -> TimestampFormat:
    """Return the format of SQLite's `datetime()` if the default or a trigger writes it to column `name`."""
    default_sql = next((column.default_sql for column in table.columns if column.name == name), None)
    assignment = re.compile(rf"\b{re.escape(name)}\W*=[\s(]*{_NATIVE_VALUE}", re.IGNORECASE)
    is_native = re.search(_NATIVE_VALUE, default_sql or "", re.IGNORECASE) or any(
        assignment.search(trigger.sql) for trigger in table.triggers
    )
    return NATIVE_FORMAT if is_native else _CANONICAL_FORMAT
