"""Lists every shared row that differs between a member and its partners. Rows are sorted on disk."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Any

import apsw
import msgspec

from dejima.config.model import Alliance
from dejima.errors import DejimaError
from dejima.frontends.http.bodies import encode_value
from dejima.tools.member_rows import Scan

_SCHEMA_SQL = "CREATE TABLE shared_row (member, group_name, table_name, key, row)"
_INDEX_SQL = "CREATE INDEX IF NOT EXISTS by_key ON shared_row (group_name, table_name, key, row, member)"
_SELECT_SQL = """SELECT table_name, key, member, row FROM shared_row
WHERE group_name = ? AND member IN (?, ?) ORDER BY table_name, key, row"""

_Entry = tuple[str, dict[str, Any]]
"""A table's name, and one of its rows with values as in the HTTP API."""


class _ExportHeader(msgspec.Struct):
    member: str
    group: str
    row_count: int


class RowEffect(msgspec.Struct):
    action: str
    """One of insert, update and delete, or keep for a row that references an updated one."""
    table: str
    row: dict[str, Any]
    """The current values of a row of a base table, or those to insert."""


class Difference(msgspec.Struct, omit_defaults=True):
    group: str
    table: str
    partner: str
    key: msgspec.Raw
    rows: list[msgspec.Raw]
    """A member has several rows with one key only if its view violates the key."""
    partner_rows: list[msgspec.Raw]
    effects: list[RowEffect] = []
    refusal: str = ""
    """This and `effects` are the result of a dry run of `replace_rows`."""


class CopyStore:
    """The copies of the groups of member `name`, in a temporary database."""

    def __init__(self, alliance: Alliance, name: str) -> None:
        self.groups = {key: group for key, group in alliance.groups.items() if name in group.members}
        self.row_counts: Counter[tuple[str, str]] = Counter()
        """By the (member, group) of each stored copy."""
        self._name = name
        self._connection = apsw.Connection("")
        self._connection.execute(f"{_SCHEMA_SQL}; BEGIN")
        self.close = self._connection.close

    def list_missing_groups(self, member: str) -> list[str]:
        names = (name for name, group in self.groups.items() if member in group.members)
        return [name for name in names if (member, name) not in self.row_counts]

    def add_member(self, member: str, scan: Scan) -> None:
        for group in self.list_missing_groups(member):
            entries = (
                (name, dict(zip(table.columns, map(encode_value, row), strict=True)))
                for name, table in self.groups[group].tables.items()
                for row in scan(group, name)
            )
            self._add_copy(member, group, entries)

    def add_export(self, file: Path) -> None:
        """Add a file of a partner's `encode_export`."""
        with file.open("rb") as lines:
            try:
                header = msgspec.json.decode(lines.readline(), type=_ExportHeader)
                if header.member == self._name or header.group not in self.list_missing_groups(header.member):
                    raise DejimaError(f"{file} is repeated or from no partner of {self._name}: {header}")
                self._add_copy(header.member, header.group, map(msgspec.json.Decoder(_Entry).decode, lines))
            except (msgspec.DecodeError, KeyError) as error:
                raise DejimaError(f"{file} is no export for this alliance.toml: {error}") from None
        if (row_count := self.row_counts[header.member, header.group]) != header.row_count:
            raise DejimaError(f"{file} has {row_count=}; expected {header.row_count}")

    def encode_export(self, group: str) -> Iterator[bytes]:
        """Yield the lines of a file that holds this member's rows of `group`, and nothing else."""
        yield (
            msgspec.json.encode(_ExportHeader(self._name, group, self.row_counts[self._name, group])) + b"\n"
        )
        for table, _, _, row in self._select_rows(group, self._name):
            yield msgspec.json.encode((table, msgspec.Raw(row))) + b"\n"

    def list_differences(self) -> Iterator[Difference]:
        for partner, group in sorted(self.row_counts):
            rows = self._select_rows(group, partner) if partner != self._name else ()
            for (table, key), matches in groupby(rows, itemgetter(0, 1)):
                copies: dict[str, list[msgspec.Raw]] = {self._name: [], partner: []}
                for _, _, member, row in matches:
                    copies[member].append(msgspec.Raw(row))
                if copies[self._name] != copies[partner]:
                    yield Difference(
                        group, table, partner, msgspec.Raw(key), copies[self._name], copies[partner]
                    )

    def _add_copy(self, member: str, group: str, entries: Iterable[_Entry]) -> None:
        def encode_entry(entry: _Entry) -> tuple[str | bytes, ...]:
            table, row = self.groups[group].tables[entry[0]], entry[1]
            parts = ({name: row[name] for name in names} for names in (table.key, table.columns))
            return member, group, entry[0], *map(msgspec.json.encode, parts)

        initial_count = self._connection.total_changes()
        self._connection.executemany(
            "INSERT INTO shared_row VALUES (?, ?, ?, ?, ?)", map(encode_entry, entries)
        )
        self.row_counts[member, group] = self._connection.total_changes() - initial_count

    def _select_rows(self, group: str, partner: str) -> Iterable[Any]:
        self._connection.execute(_INDEX_SQL)
        return self._connection.execute(_SELECT_SQL, (group, self._name, partner))
