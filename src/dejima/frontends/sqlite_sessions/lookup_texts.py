"""Finds the texts with which a UUID or a time parameter must be compared."""

import re
from collections.abc import Collection
from functools import cache, partial
from typing import TYPE_CHECKING, cast

from dejima.backends.sqlite.text_formats import FORMATS, ColumnName, Formats, scan_formats
from dejima.engine.interface import Reader
from dejima.engine.refusals import StepError
from dejima.model.transactions import Status
from dejima.sql.text import quote_name

if TYPE_CHECKING:
    from dejima.backends.sqlite.reader import SqliteReader

_MIXED_CASE_SQL = """SELECT {1} FROM {0}
WHERE {1} COLLATE BINARY <> lower({1}) AND {1} COLLATE BINARY <> upper({1}) AND typeof({1}) = 'text'"""
_PREFIX_SQL = "SELECT 1 FROM {0} WHERE {1} COLLATE BINARY BETWEEN :prefix AND :prefix || '~' LIMIT 1"


class LookupResolver:
    """Serves the parameters of `type_name` in one execution of one statement, on a reader's thread."""

    def __init__(self, reader: Reader, type_name: str) -> None:
        self._reader, self._type_name = cast("SqliteReader", reader), type_name
        self._get_formats = cache(partial(self._reader.find_text_formats, type_name=type_name))
        self._is_indexed = cache(partial(self._reader.avoids_scan, prefix=""))
        self._get_mixed_case_texts = cache(self._read_mixed_case_texts)

    def list_columns(self, relations: Collection[str]) -> frozenset[ColumnName]:
        """Return the columns of this type in the tables that `relations` are, or read."""
        return frozenset[ColumnName]().union(
            *(self._reader.list_typed_columns(name, self._type_name) for name in relations)
        )

    def resolve_views(self, columns: frozenset[ColumnName]) -> frozenset[ColumnName]:
        """Return `columns` with each of a view replaced by all that it may show."""
        sources = {each: self.list_columns([each[0]]) for each in columns}
        return frozenset[ColumnName]().union(
            *([each] if each in found else found or [each] for each, found in sources.items())
        )

    def list_texts(self, value: str, columns: frozenset[ColumnName]) -> list[str]:
        """Return every text that the canonical `value` can have in `columns`, or none if that is unknown."""
        texts = set[str]()
        for column in columns:
            if column in self._reader.uniform_columns:
                texts.update(each.format_value(value) for each in self._get_formats(column))
            elif self._type_name == "uuid":
                usual_texts = {each.format_value(value) for each in FORMATS["uuid"]}
                texts.update(usual_texts, self._find_case_variants(column, set(map(str.lower, usual_texts))))
            else:
                return []
        return sorted(texts)

    def choose_text(self, value: str, columns: frozenset[ColumnName]) -> str:
        """Return `value` in a format that fits all of `columns`, if there is one."""
        formats = self._intersect_formats([self._get_formats(column) for column in columns])
        return formats[0].format_value(value) if formats else value

    def list_sorted_texts(self, value: str, columns: frozenset[ColumnName]) -> list[str]:
        """Like `list_texts` for a range in a sorted query, whose pages would omit rows of another format."""
        candidates = [
            self._get_formats(column)
            if column in self._reader.uniform_columns
            else scan_formats(self._reader.stream_rows, column, self._type_name)
            for column in columns
        ]
        if not (formats := self._intersect_formats(candidates)):
            message = (
                f"SQLite cannot sort {', '.join(sorted(map('.'.join, columns)))} by value: "
                "convert the values to one text format, or send the parameter as text"
            )
            raise self._reader.build_error(StepError("unsupported_feature", message, status=Status.INVALID))
        return sorted({each.format_value(value) for each in formats})

    def _intersect_formats(self, candidates: list[Formats]) -> Formats:
        return tuple(each for each in FORMATS[self._type_name] if all(each in other for other in candidates))

    def _find_case_variants(self, column: ColumnName, lower_case_texts: set[str]) -> list[str]:
        """Return how `column` may write a UUID in mixed case. With an index, each letter takes two probes."""
        sql, variants = _PREFIX_SQL.format(*map(quote_name, column)), []
        if not self._is_indexed(sql):
            stored_texts = self._get_mixed_case_texts(column)
            return [each for text in lower_case_texts for each in stored_texts.get(text, ())]
        for text in lower_case_texts:
            *parts, suffix = re.split(
                "(?<=[a-f])", text
            )  # No affinity converts a prefix that ends in a letter.
            prefixes = [""]
            for part in parts:
                candidates = [prefix + each for prefix in prefixes for each in (part, part.upper())]
                prefixes = [each for each in candidates if list(self._reader.stream_rows(sql, prefix=each))]
            variants += [prefix + suffix for prefix in prefixes]
        return variants

    def _read_mixed_case_texts(self, column: ColumnName) -> dict[str, list[str]]:
        """Return them by their lower case."""
        texts: dict[str, list[str]] = {}
        for (text,) in self._reader.stream_rows(_MIXED_CASE_SQL.format(*map(quote_name, column))):
            texts.setdefault(text.lower(), []).append(text)
        return texts
