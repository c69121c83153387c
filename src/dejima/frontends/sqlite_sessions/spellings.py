"""Binds UUIDs and times, which SQLite compares as text, so that one value has one spelling.

A stored parameter takes the spelling of the row that has its unique key, or that its foreign key references.
"""

import json
import re
from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import cache, cached_property
from itertools import chain, pairwise
from typing import TYPE_CHECKING, Any, cast

from dejima.backends.sqlite.collations import TIME_COLLATION, UUID_COLLATION
from dejima.backends.sqlite.spellings import (
    TIME_PATTERN,
    ColumnName,
    IrregularSpellings,
    find_case_variants,
    get_canonical_text,
    list_spellings,
    scan_column,
)
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.config.model import ColumnType
from dejima.engine.interface import Reader
from dejima.engine.refusals import StepError
from dejima.frontends.sqlite_sessions.inference import describe_statement
from dejima.frontends.sqlite_sessions.key_values import Key, list_inserted_rows, list_keys
from dejima.model.transactions import RefusalError, Statement, StatementResult, Status
from dejima.model.values import get_collation_name
from dejima.sql.functions import split_names
from dejima.sql.text import quote_name
from dejima.sql.tokens import split_words

if TYPE_CHECKING:
    from dejima.backends.sqlite.reader import SqliteReader

SPELLED_TYPES = ("time", "uuid")
SPELLING_INFIX = "_spelling_"
"""Is in the name of each parameter of a lookup's list of spellings."""
_LITERAL_PATTERN = re.compile("'([-{}:.0-9a-fA-F]{5,38})'")
_LITERAL_PARAMETER = "dejima_literal"
_TEXT_WORDS = split_names("| concat concat_ws format hex lower printf replace substr substring trim upper")
"""The operator and the functions that can give a UUID another spelling."""
_UPSERT_PHRASES = {("on", "conflict"), ("ignore", "into"), ("replace", "into")}
_COLLATIONS = {"time": TIME_COLLATION, "uuid": UUID_COLLATION} | dict.fromkeys(
    ("timestamp", "timestamptz"), get_collation_name(ColumnType.TIMESTAMP)
)

_Writes = dict[tuple[str, str], list[dict[str, Any]]]
"""By SQL and parameter name, which is empty for a literal: the parameters of each execution."""


class UncommittedSpellings:
    """The times and the non-canonical UUIDs that an open transaction has written. No reader sees those."""

    def __init__(self) -> None:
        self.sent_texts: dict[str, dict[str, _Writes]] = {}
        """By canonical text and spelling."""
        self.returned_texts: dict[str, set[tuple[str, str]]] = {}
        """By canonical text, the UUIDs in results, with their SQL. A default may have written them."""
        self._unsplit_sql: set[str] = set()
        self._words: set[str] = set()

    def collect_words(self) -> set[str]:
        """Return the words of the recorded statements."""
        while self._unsplit_sql:
            self._words.update(split_words(self._unsplit_sql.pop(), SQLITE_SYNTAX))
        return self._words

    def record_statement(self, statement: Statement) -> None:
        self._unsplit_sql.add(statement.sql)
        literals = (("", text) for text in _LITERAL_PATTERN.findall(statement.sql))
        for name, text in chain(statement.parameters.items(), literals):
            if type(text) is str and SPELLING_INFIX not in name:
                canonical_text = get_canonical_text(text)
                if canonical_text != text or TIME_PATTERN.fullmatch(text):
                    spellings = self.sent_texts.setdefault(canonical_text, {})
                    writes = spellings.setdefault(text, {})
                    writes.setdefault((statement.sql, name), []).append(statement.parameters)

    def record_result(self, result: StatementResult, sql: str) -> None:
        for index, type_name in enumerate(result.column_types):
            for row in result.rows if type_name == "uuid" else ():
                if type(text := row[index]) is str and (canonical_text := get_canonical_text(text)) != text:
                    self.returned_texts.setdefault(canonical_text, set()).add((text, sql))


def _is_upsert(sql: str) -> bool:
    return not _UPSERT_PHRASES.isdisjoint(pairwise(split_words(sql, SQLITE_SYNTAX)))


class SpellingResolver:
    """Serves one execution of one statement, on a reader's thread."""

    def __init__(self, reader: Reader, uncommitted: UncommittedSpellings) -> None:
        self._reader, self._uncommitted = cast("SqliteReader", reader), uncommitted
        self._describe_statement = cache(lambda sql: describe_statement(reader, sql))
        self._is_indexed = cache(self._reader.is_indexed)
        self._scan_mixed_case = cache(lambda column: scan_column(self._reader, column, "mixed-case uuid"))
        self._is_upsert = cache(_is_upsert)
        self._get_noncanonical_columns = cache(self._find_noncanonical_columns)

    def list_columns(self, type_name: str, tables: Collection[str] | None = None) -> frozenset[ColumnName]:
        """Return the managed columns of `type_name`: all of them, or those that `tables` may show."""
        columns = self._reader.typed_columns.get(type_name, frozenset())
        if tables is None:
            return columns
        names = set(tables)
        for view in self._reader.catalog.views.keys() & names:
            try:
                self._reader.describe_statement(f"SELECT * FROM {quote_name(view)}")
            except RefusalError:  # No statement reads this view.
                continue
            names |= self._reader.list_read_tables(view)
        return frozenset(each for each in columns if each[0] in names)

    def list_candidates(self, value: str, columns: frozenset[ColumnName]) -> list[str]:
        """Return the spellings that the UUID `value` may have in `columns`, or none if they are canonical."""
        noncanonical = self._get_noncanonical_columns(columns | self._source_columns, "uuid")
        others = self._find_uncommitted_texts(value, self.list_columns("uuid"))
        others.update(text for text, _ in self._uncommitted.returned_texts.get(value, ()))
        others.update(*(each.get(value, ()) for each in noncanonical.values()))
        for column in columns - self.list_columns("uuid"):
            others.update(self._find_untracked_texts(column, value))
        if noncanonical or others or self._has_unknown_spellings:
            return list(dict.fromkeys([*list_spellings(value), *sorted(others)]))
        return []

    def _find_untracked_texts(self, column: ColumnName, value: str) -> Collection[str]:
        """Return texts that include the mixed-case spellings of the UUID `value` in `column`."""
        if self._is_managed_view(column[0]):
            return ()
        if self._is_indexed(column):
            return find_case_variants(self._reader, column, value)
        return (self._scan_mixed_case(column) or {}).get(value, ())

    def _is_managed_view(self, name: str) -> bool:
        catalog = self._reader.catalog
        return name in catalog.views and not self._reader.list_read_tables(name) & catalog.unmanaged_tables

    @cached_property
    def _has_unknown_spellings(self) -> bool:
        """The uncommitted writes or their triggers may compute text, or copy it from an unmanaged table."""
        words, catalog = self._uncommitted.collect_words(), self._reader.catalog
        triggers = (each for name in words & catalog.tables.keys() for each in catalog.tables[name].triggers)
        words = words.union(*(split_words(each.sql, SQLITE_SYNTAX) for each in triggers))
        return bool(words & _TEXT_WORDS or words & catalog.unmanaged_tables)

    @cached_property
    def _source_columns(self) -> frozenset[ColumnName]:
        """The UUID columns whose values the uncommitted writes may have copied to any other column."""
        words, tables = self._uncommitted.collect_words(), self._reader.catalog.tables
        has_trigger = any(tables[name].triggers for name in words & tables.keys())
        return self.list_columns("uuid", None if has_trigger else words)

    def find_derived_spellings(self, values: set[str], columns: frozenset[ColumnName]) -> dict[str, str]:
        """Return how `columns` and the keys that they reference spell the UUIDs `values`."""
        keys = {key.column for column in columns for key in list_keys(self._reader.catalog, *column)}
        found = self._find_spellings(values, columns | (self.list_columns("uuid") & keys), "uuid")
        return {value: self._get_only_spelling(texts, "uuid") for value, texts in found.items() if texts}

    def find_key_spellings(
        self, statement: Statement, texts: dict[str, str], column: ColumnName, type_name: str
    ) -> dict[str, str]:
        """Return what to store in `column` for `texts`, which are parameters of `statement` by name."""
        catalog, resolved = self._reader.catalog, dict[str, str]()
        for key in list_keys(catalog, *column):
            if key.column not in self.list_columns(type_name):
                continue
            found = self._find_spellings(set(texts.values()), frozenset([key.column]), type_name)
            for name in texts.keys() - resolved.keys():
                spellings = found[get_canonical_text(texts[name])]
                if key.other_columns and spellings - {texts[name]}:
                    rows = list_inserted_rows(statement, name, catalog.tables[column[0]])
                    if not key.is_referenced and any(key.other_columns.keys() - row.keys() for row in rows):
                        self._check_upsert(statement, spellings | {texts[name]})
                        candidates = {
                            each
                            for each in spellings
                            for row in rows
                            if self._has_row(key, each, row, is_partial=True)
                        }
                        if len(candidates) == 1:  # With that spelling, the index detects a duplicate.
                            resolved[name] = min(candidates)
                            continue
                    spellings = {each for each in spellings for row in rows if self._has_row(key, each, row)}
                    spellings = spellings & {texts[name]} or spellings
                if spellings:
                    resolved[name] = self._get_only_spelling(spellings, type_name)
        resolved = texts | resolved
        if len(set(resolved.values())) > len(set(map(get_canonical_text, resolved.values()))):
            self._unify_repeated_keys(statement, resolved, column)
        return resolved

    def _unify_repeated_keys(self, statement: Statement, texts: dict[str, str], column: ColumnName) -> None:
        """Give those of `texts` that may be in one key the same spelling, or refuse an upsert."""
        catalog = self._reader.catalog
        for key in (each for each in list_keys(catalog, *column) if not each.is_referenced):
            first_texts: dict[tuple[str, ...], str] = {}
            for name, text in texts.items():
                for row in list_inserted_rows(statement, name, catalog.tables[column[0]]):
                    values = (text, *(str(row.get(each)) for each in key.other_columns))
                    first_text = first_texts.setdefault(tuple(map(get_canonical_text, values)), text)
                    self._check_upsert(statement, {first_text, text})
                    texts[name] = first_text

    def _check_upsert(self, statement: Statement, spellings: set[str]) -> None:
        """Refuse `statement` if it is an upsert, and one of its keys may have several `spellings`."""
        if len(spellings) > 1 and self._is_upsert(statement.sql):
            raise self._build_error(
                f"an upsert cannot match a key that is spelled {' and '.join(map(repr, sorted(spellings)))}: "
                "use one spelling in the table and the statement, or send the parameter as text"
            )

    def _has_row(self, key: Key, text: str, row: dict[str, Any], *, is_partial: bool = False) -> bool:
        """Return whether `key` has a row with `text` and the other values of the inserted `row`.

        An unknown value matches if `is_partial`, and in a referenced key, which the foreign key checks.
        """
        matches_unknown = is_partial or key.is_referenced
        values = {name: row[source] for name, source in key.other_columns.items() if source in row}
        if len(values) < len(key.other_columns) and not matches_unknown:
            return False
        table = self._reader.catalog.tables[key.column[0]]
        conditions, parameters = [f"{quote_name(key.column[1])} = :text"], {"text": text}
        for index, (name, value) in enumerate(values.items()):
            collations = (
                f" COLLATE {collation}"
                for type_name, collation in _COLLATIONS.items()
                if (table.name, name) in self.list_columns(type_name)
            )
            conditions.append(f"{quote_name(name)} = :value_{index}{next(collations, '')}")
            parameters[f"value_{index}"] = value
        sql = f"SELECT 1 FROM {quote_name(table.name)} WHERE {' AND '.join(conditions)} LIMIT 1"
        uncommitted_rows = (
            each
            for write in self._list_writes(text, frozenset([key.column]))
            for each in list_inserted_rows(*write, table)
        )
        return bool(list(self._reader.stream_rows(sql, **parameters))) or any(
            all(
                get_canonical_text(str(each.get(name))) == get_canonical_text(str(value))
                for name, value in values.items()
                if name in each or not matches_unknown
            )
            for each in uncommitted_rows
        )

    def _get_only_spelling(self, spellings: set[str], type_name: str) -> str:
        if len(spellings) > 1:
            raise self._build_error(
                f"the database has one {type_name} as {' and '.join(map(repr, sorted(spellings)))}: "
                "update those rows to one spelling, or send the parameter as text"
            )
        return min(spellings)

    def _find_spellings(
        self, sent_texts: Collection[str], columns: frozenset[ColumnName], type_name: str
    ) -> dict[str, set[str]]:
        """Return how `columns` spell `sent_texts`, by canonical text.

        The result may be empty for a value that is both sent and stored in canonical form.
        """
        values = set(map(get_canonical_text, sent_texts))
        found = {value: self._find_uncommitted_texts(value, columns) for value in values}
        noncanonical = self._get_noncanonical_columns(columns, type_name)
        for column, irregular in noncanonical.items():
            texts = [text for value in values for text in (*list_spellings(value), *irregular.get(value, ()))]
            self._add_stored_texts(found, column, texts)
        known_texts = chain(sent_texts, *found.values())
        remaining = list({value for text in known_texts if (value := get_canonical_text(text)) != text})
        for column in columns - noncanonical.keys() if remaining else ():
            self._add_stored_texts(found, column, remaining)
        tables = {table for table, _ in columns}
        for value in values:
            found[value] = found[value] or {
                text
                for text, sql in self._uncommitted.returned_texts.get(value, ())
                if set() < self._reader.catalog.tables.keys() & split_words(sql, SQLITE_SYNTAX) <= tables
            }
        return found

    def check_order(self, columns: frozenset[ColumnName]) -> None:
        """Refuse a range of non-canonical UUIDs in a sorted query, whose pages would omit rows."""
        for column in self._get_noncanonical_columns(columns, "uuid"):
            if scan_column(self._reader, column, "uuid") is not None:
                raise self._build_error(
                    f"SQLite cannot sort {'.'.join(column)} by value: update its UUIDs to lower case "
                    "with hyphens, or send the parameter as text"
                )

    def _find_noncanonical_columns(
        self, columns: frozenset[ColumnName], type_name: str
    ) -> dict[ColumnName, IrregularSpellings]:
        """The change feed has no generated column, view or unmanaged table."""
        if not columns:
            return {}
        reader = self._reader
        tracked = self.list_columns(type_name)
        found = reader.spelling_tracker.find_noncanonical_columns(reader, columns & tracked, type_name)
        for column in columns - tracked:
            tables = reader.list_read_tables(column[0])
            sources = self._get_noncanonical_columns(
                frozenset(each for each in tracked if each[0] in tables), type_name
            )
            if sources or not self._is_managed_view(column[0]):
                found[column] = dict(chain.from_iterable(each.copy().items() for each in sources.values()))
        return found

    def _add_stored_texts(self, found: dict[str, set[str]], column: ColumnName, texts: list[str]) -> None:
        for text in self._reader.find_stored_texts(*column, json.dumps(texts)):
            found.setdefault(get_canonical_text(text), set()).add(text)

    def _find_uncommitted_texts(self, value: str, columns: frozenset[ColumnName]) -> set[str]:
        texts = self._uncommitted.sent_texts.get(value, ())
        return {text for text in texts if any(self._list_writes(text, columns))}

    def _list_writes(self, text: str, columns: frozenset[ColumnName]) -> Iterator[tuple[Statement, str]]:
        """Yield each uncommitted statement that stores `text` in `columns`, and its parameter's name."""
        writes = self._uncommitted.sent_texts.get(get_canonical_text(text), {}).get(text, {})
        for (sent_sql, name), executions in writes.items():
            sql = sent_sql if name else sent_sql.replace(f"'{text}'", f":{_LITERAL_PARAMETER} ")
            with suppress(RefusalError):  # That statement has failed.
                targets = self._describe_statement(sql).target_columns
                if not columns.isdisjoint(targets.get(name or _LITERAL_PARAMETER, ())):
                    for parameters in executions:
                        yield Statement(sql, parameters), name or _LITERAL_PARAMETER

    def _build_error(self, message: str) -> RefusalError:
        return self._reader.build_error(StepError("unsupported_feature", message, status=Status.INVALID))
