"""Binds UUIDs and times, which SQLite compares as text, so that one value has one spelling.

A value that the database holds keeps its stored spelling. The spelling of one value never selects another's.
"""

import json
import re
from collections.abc import Collection
from contextlib import suppress
from functools import cache
from itertools import chain
from typing import TYPE_CHECKING, cast

from dejima.api.postgres.emulation.inference import describe_statement
from dejima.database.interface import Reader
from dejima.database.refusals import StepError
from dejima.database.sqlite.spellings import (
    TIME_PATTERN,
    ColumnName,
    IrregularSpellings,
    get_canonical_text,
    list_spellings,
    scan_column,
)
from dejima.transactions import RefusalError, Statement, StatementResult, Status

if TYPE_CHECKING:
    from dejima.database.sqlite.reader import SqliteReader

SPELLED_TYPES = ("time", "uuid")
SPELLING_INFIX = "_spelling_"
"""Is in the name of each parameter of a lookup's list of spellings."""
_LITERAL_PATTERN = re.compile("'([-{}:.0-9a-fA-F]{5,38})'")
_LITERAL_PARAMETER = "dejima_literal"


class UncommittedSpellings:
    """The times and the non-canonical UUIDs that an open transaction has written. No reader sees those."""

    def __init__(self) -> None:
        self.sent_texts: dict[str, set[tuple[str, str, str]]] = {}
        """By canonical text: the spelling, its statement and its parameter, which is empty for a literal."""
        self.returned_texts: dict[str, set[str]] = {}
        """By canonical text, the UUIDs in results. A default or a trigger may have written them."""

    def record_statement(self, statement: Statement) -> None:
        literals = (("", text) for text in _LITERAL_PATTERN.findall(statement.sql))
        for name, text in chain(statement.parameters.items(), literals):
            if type(text) is str and SPELLING_INFIX not in name:
                canonical_text = get_canonical_text(text)
                if canonical_text != text or TIME_PATTERN.fullmatch(text):
                    self.sent_texts.setdefault(canonical_text, set()).add((text, statement.sql, name))

    def record_result(self, result: StatementResult) -> None:
        for index, type_name in enumerate(result.column_types):
            for row in result.rows if type_name == "uuid" else ():
                if type(text := row[index]) is str and (canonical_text := get_canonical_text(text)) != text:
                    self.returned_texts.setdefault(canonical_text, set()).add(text)


class SpellingResolver:
    """Serves one execution of one statement, on a reader's thread."""

    def __init__(self, reader: Reader, uncommitted: UncommittedSpellings) -> None:
        self._reader, self._uncommitted = cast("SqliteReader", reader), uncommitted
        self._describe_statement = cache(lambda sql: describe_statement(reader, sql))
        self._get_noncanonical_columns = cache(self._find_noncanonical_columns)

    def list_columns(self, type_name: str, tables: Collection[str] | None = None) -> frozenset[ColumnName]:
        """Return the managed columns of `type_name`: all of them, or those that `tables` may show."""
        columns = self._reader.typed_columns.get(type_name, frozenset())
        if tables is None or not self._reader.catalog.views.keys().isdisjoint(tables):
            return columns
        return frozenset(each for each in columns if each[0] in tables)

    def list_keys(self, columns: Collection[ColumnName], type_name: str) -> frozenset[ColumnName]:
        """Return those of `columns` that are in a unique index, and the keys that they reference."""
        keys = set[ColumnName]()
        for table_name, name in columns:
            if table := self._reader.catalog.tables.get(table_name):
                if any(index.is_unique and name in index.columns for index in table.indexes):
                    keys.add((table_name, name))
                for key in table.foreign_keys:
                    pairs = zip(key.columns, key.parent_columns, strict=False)
                    keys.update((key.parent_table, parent) for child, parent in pairs if child == name)
        return self.list_columns(type_name) & keys

    def list_candidates(self, value: str, columns: frozenset[ColumnName]) -> list[str]:
        """Return the spellings that the UUID `value` may have in `columns`, or none if they are canonical."""
        noncanonical = self._get_noncanonical_columns(columns, "uuid")
        others = self._find_uncommitted_texts(value, self.list_columns("uuid"))
        others.update(*(each.get(value, ()) for each in noncanonical.values()))
        return (
            list(dict.fromkeys([*list_spellings(value), *sorted(others)])) if noncanonical or others else []
        )

    def find_stored_uuids(self, values: set[str]) -> dict[str, str]:
        """Search the keys first, which have indexes, and then all columns."""
        columns, stored = self.list_columns("uuid"), dict[str, str]()
        for searched in (self.list_keys(columns, "uuid"), columns) if values else ():
            if remaining := values - stored.keys():
                stored |= self.find_stored_spellings(remaining, searched, "uuid")
        return stored

    def find_stored_spellings(
        self, sent_texts: Collection[str], columns: frozenset[ColumnName], type_name: str
    ) -> dict[str, str]:
        """Return how `columns` spell `sent_texts`, by canonical text. Refuse a value that has two spellings.

        The result may omit a value that is both sent and stored in canonical form.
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
        for spellings in found.values():
            if len(spellings) > 1:
                raise self._build_error(
                    f"the database has one {type_name} as {' and '.join(map(repr, sorted(spellings)))}: "
                    "update those rows to one spelling, or send the parameter as text"
                )
        return {value: min(spellings) for value, spellings in found.items() if spellings}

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
        reader, catalog = self._reader, self._reader.catalog
        tracked = self.list_columns(type_name)
        found = reader.spelling_tracker.find_noncanonical_columns(reader, columns & tracked, type_name)
        for column in columns - tracked:
            tables = reader.list_read_tables(column[0])
            sources = self._get_noncanonical_columns(
                frozenset(each for each in tracked if each[0] in tables), type_name
            )
            if sources or column[0] not in catalog.views or tables & catalog.unmanaged_tables:
                found[column] = dict(chain.from_iterable(each.copy().items() for each in sources.values()))
        return found

    def _add_stored_texts(self, found: dict[str, set[str]], column: ColumnName, texts: list[str]) -> None:
        for text in self._reader.find_stored_texts(*column, json.dumps(texts)):
            found.setdefault(get_canonical_text(text), set()).add(text)

    def _find_uncommitted_texts(self, value: str, columns: frozenset[ColumnName]) -> set[str]:
        texts = set(self._uncommitted.returned_texts.get(value, ()))
        for text, sql, name in self._uncommitted.sent_texts.get(value, ()):
            with suppress(RefusalError):  # That statement has failed.
                description = self._describe_statement(
                    sql if name else sql.replace(f"'{text}'", f":{_LITERAL_PARAMETER} ")
                )
                if not columns.isdisjoint(description.target_columns.get(name or _LITERAL_PARAMETER, ())):
                    texts.add(text)
        return texts

    def _build_error(self, message: str) -> RefusalError:
        return self._reader.build_error(StepError("unsupported_feature", message, status=Status.INVALID))
