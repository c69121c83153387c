"""Tracks which UUID and TIME columns hold non-canonical text, which SQLite does not compare by value."""

import re
import threading
from collections.abc import Iterator
from functools import lru_cache
from itertools import chain
from typing import Any, NoReturn, Protocol

from dejima.engine.interface import Reader
from dejima.engine.refusals import StepError
from dejima.model.transactions import RefusalError, Status
from dejima.sql.catalog import Catalog
from dejima.sql.text import quote_name

REFUSAL_FUNCTION = "dejima_refuse_spelling"
UUID_PATTERN = re.compile(r"(\{)?[0-9a-f]{8}(-?)(?:[0-9a-f]{4}\2){3}[0-9a-f]{12}(?(1)\})", re.IGNORECASE)
TIME_PATTERN = re.compile(r"([0-9]{2}:[0-9]{2})(?::([0-9]{2})(?:\.([0-9]{1,9}))?)?")
_NUMBER_PATTERN = re.compile("[0-9]+(e[0-9]+)?", re.IGNORECASE)
_NONCANONICAL_CONDITIONS = {
    "uuid": "length({0}) <> 36 OR {0} COLLATE BINARY <> lower({0})",
    "mixed-case uuid": "{0} COLLATE BINARY <> lower({0}) AND {0} COLLATE BINARY <> upper({0})",
    "time": "length({0}) < 8 OR {0} GLOB '*.*0'",
}
_MAX_FOLLOWED_COMMIT_COUNT = 10_000
"""After more commits, a scan replaces the change feed."""

ColumnName = tuple[str, str]
"""The table and the column."""
IrregularSpellings = dict[str, frozenset[str]]
"""By canonical text, the stored texts that `list_spellings` omits, such as a UUID in mixed case."""


def refuse_spelling(*arguments: object) -> NoReturn:
    """The SQL function that reports a failed binding when its statement is executed."""
    [message] = arguments
    raise StepError("unsupported_feature", str(message), status=Status.INVALID)


def get_canonical_text(text: str) -> str:
    """Return the canonical form of a UUID or a time. Any other `text` is unchanged."""
    if UUID_PATTERN.fullmatch(text):
        digits = text.strip("{}").replace("-", "").lower()
        return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"
    if match := TIME_PATTERN.fullmatch(text):
        return f"{match[1]}:{match[2] or '00'}.{(match[3] or '').rstrip('0')}".removesuffix(".")
    return text


def list_spellings(canonical_text: str) -> list[str]:
    """Return the usual spellings of a UUID or a time, starting with `canonical_text`."""
    if match := TIME_PATTERN.fullmatch(canonical_text):
        padded = f"{canonical_text[:8]}.{match[3] or '':0<6}"
        prefixes = (padded[:length] for length in (5, 12, 15))
        return [canonical_text, *(each for each in prefixes if get_canonical_text(each) == canonical_text)]
    texts = [canonical_text, canonical_text.replace("-", "")]
    texts += [each.upper() for each in texts]
    texts += [f"{{{each}}}" for each in texts]
    # A column declared UUID has numeric affinity, so it would round such a text.
    return [canonical_text if _NUMBER_PATTERN.fullmatch(each) else each for each in texts]


class ColumnReader(Reader, Protocol):
    """The members of `SqliteReader` with which columns are scanned."""

    @property
    def catalog(self) -> Catalog: ...

    def stream_rows(self, sql: str, **parameters: str) -> Iterator[Any]: ...

    def read_position(self) -> int: ...


def scan_column(reader: ColumnReader, column: ColumnName, type_name: str) -> IrregularSpellings | None:
    """Return None if every value of `column` is canonical."""
    table, name = map(quote_name, column)
    condition = _NONCANONICAL_CONDITIONS[type_name].format(name)
    found: dict[ColumnName, IrregularSpellings] = {}
    for (value,) in reader.stream_rows(f"SELECT {name} FROM {table} WHERE {condition}"):
        _record_value(found, column, value)
    return found.get(column)


def build_prefix_query(column: ColumnName) -> str:
    """Return a query that has a row if a UUID in `column` begins with the parameter `prefix`."""
    table, name = map(quote_name, column)
    return f"SELECT 1 FROM {table} WHERE {name} COLLATE BINARY BETWEEN :prefix AND :prefix || '~' LIMIT 1"


def find_case_variants(reader: ColumnReader, column: ColumnName, canonical_text: str) -> list[str]:
    """Return how the indexed `column` may spell a UUID. Each letter takes one probe per case."""
    sql, variants = build_prefix_query(column), []
    for text in {each.lower() for each in list_spellings(canonical_text)}:
        *parts, suffix = re.split("(?<=[a-f])", text)  # No affinity converts a prefix that ends in a letter.
        prefixes = [""]
        for part in parts:
            candidates = [prefix + each for prefix in prefixes for each in (part, part.upper())]
            prefixes = [each for each in candidates if list(reader.stream_rows(sql, prefix=each))]
        variants += [prefix + suffix for prefix in prefixes]
    return variants


def _record_value(columns: dict[ColumnName, IrregularSpellings], column: ColumnName, value: object) -> None:
    if type(value) is str and (canonical_text := get_canonical_text(value)) != value:
        irregular = columns.setdefault(column, {})
        if value not in list_spellings(canonical_text):
            irregular[canonical_text] = irregular.get(canonical_text, frozenset()) | {value}


class SpellingTracker:
    """Scans a column of a managed table once, and then follows the change feed."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._catalog: Catalog | None = None
        self._position = 0
        self._scanned_columns: dict[str, set[str]] = {}
        """By table."""
        self._noncanonical_columns: dict[ColumnName, IrregularSpellings] = {}
        """An entry outlives its rows, because a snapshot may still read them."""

    def find_noncanonical_columns(
        self, reader: ColumnReader, columns: frozenset[ColumnName], type_name: str
    ) -> dict[ColumnName, IrregularSpellings]:
        """Return those of `columns` that hold, or have held, a non-canonical value."""
        with self._lock:
            if reader.catalog is not self._catalog and reader.catalog != self._catalog:
                self._scanned_columns.clear()
            self._catalog = reader.catalog
            self._follow_feed(reader)
            for table, name in columns:
                if name not in self._scanned_columns.get(table, ()):
                    if (irregular := scan_column(reader, (table, name), type_name)) is not None:
                        self._noncanonical_columns.setdefault((table, name), {}).update(irregular)
                    self._scanned_columns.setdefault(table, set()).add(name)
            return {
                each: self._noncanonical_columns[each] for each in columns & self._noncanonical_columns.keys()
            }

    def _follow_feed(self, reader: ColumnReader) -> None:
        position, tables = reader.read_position(), frozenset(self._scanned_columns)
        while tables and 0 < position - self._position <= _MAX_FOLLOWED_COMMIT_COUNT:
            try:
                commits = reader.read_changes(self._position, position - self._position, tables)
            except RefusalError:  # The commits have expired, or are too large for the feed.
                commits = []
            if not commits:
                break
            for commit in commits:
                for table, _, row in chain.from_iterable(commit.transactions.values()):
                    for name in self._scanned_columns[table]:
                        _record_value(self._noncanonical_columns, (table, name), row and row.get(name))
            self._position = commits[-1].position
        if position != self._position:
            self._scanned_columns.clear()
            self._position = position


@lru_cache(64)
def get_spelling_tracker(filename: str) -> SpellingTracker:
    """Return the tracker that this process's readers of `filename` share."""
    return SpellingTracker()
