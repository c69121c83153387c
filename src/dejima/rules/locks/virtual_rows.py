"""Computes the locks of a logged statement with which a SQLite trigger has written a virtual table.

A replay runs these statements in commit order. Only those that could then fail or replace a row need locks:
insertions, updates of a rowid, and updates of an R-tree, which checks its coordinates.

| The written rowid | Locks |
|---|---|
| An integer from OLD or NEW | EXCLUSIVE on that rowid, and READ on the table's allocation key |
| Assigned by the table, anew in each replay | WRITE on the allocation key |
| Computed in any other way | EXCLUSIVE on all virtual tables |
"""

import re
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockSet
from dejima.rules.locks.rows import Image
from dejima.sql.catalog import INDEX_STATEMENT_TABLE, VirtualTable
from dejima.sql.syntax import Syntax
from dejima.sql.tokens import Tokens

_ROWID_KEY_NAME = f"{INDEX_STATEMENT_TABLE}(table,rowid)"
_ALLOCATION_KEY_NAME = f"{INDEX_STATEMENT_TABLE}(table)"
TABLES_BY_KEY_NAME = dict.fromkeys(
    (INDEX_STATEMENT_TABLE, _ROWID_KEY_NAME, _ALLOCATION_KEY_NAME), INDEX_STATEMENT_TABLE
)
_PARAMETER_PATTERN = re.compile(r"(?:CAST\()?\?([0-9]+)(?: AS INTEGER\))?")


class _Write(NamedTuple):
    table: str
    has_rowid: bool
    parameter_number: int | None = None
    """Of the parameter that is the rowid of the only row."""


class VirtualRowLocker:
    def __init__(self, tables: Mapping[str, VirtualTable], syntax: Syntax) -> None:
        self._tables, self._syntax = tables, syntax
        self._get_write = lru_cache(1024)(self._parse_write)

    def add_locks(self, _: Image | None, new: Image | None, locks: LockSet) -> None:
        """`new` has the SQL of the statement, and then its parameters."""
        if not new or (write := self._get_write(new[0])) is None:
            return
        table, has_rowid, parameter_number = write
        modes: LockSet = {(INDEX_STATEMENT_TABLE,): WRITE}
        if not has_rowid:
            modes[_ALLOCATION_KEY_NAME, table] = WRITE
        elif parameter_number and type(rowid := new[parameter_number]) is int:
            modes |= {(_ALLOCATION_KEY_NAME, table): READ, (_ROWID_KEY_NAME, table, rowid): EXCLUSIVE}
        else:
            modes[INDEX_STATEMENT_TABLE,] = EXCLUSIVE
        for key, mode in modes.items():
            locks[key] = mode | locks.get(key, 0)

    def _parse_write(self, sql: str) -> _Write | None:
        """Return None if `sql` needs no lock."""
        tokens = Tokens(sql, self._syntax)
        if tokens[0] not in ("insert", "replace", "update"):
            return None
        is_update = tokens[0] == "update"
        name_index = tokens.find_token(0, "set") - 1 if is_update else tokens.find_token(0, "into") + 1
        if (table := self._tables.get(tokens.get_name(name_index))) is None:  # A migration has dropped it.
            return None
        return (_parse_update if is_update else _parse_insertion)(tokens, name_index, table)


def _find_parameter(tokens: Tokens, start: int, stop: int) -> int | None:
    match = _PARAMETER_PATTERN.fullmatch(tokens.get_text(start, stop))
    return int(match[1]) if match else None


def _parse_update(tokens: Tokens, name_index: int, table: VirtualTable) -> _Write | None:
    name, where_index = tokens.get_name(name_index), tokens.find_token(name_index, "where")
    for start, _ in tokens.split_list(name_index + 1):
        targets = range(start, tokens.find_token(start, "="))
        if any(tokens.get_name(index) in table.rowid_names for index in targets):
            return _Write(name, has_rowid=True)
    if not table.is_rtree:
        return None
    condition = [tokens.get_name(index) for index in range(where_index + 1, len(tokens.items))]
    if condition[:2] != [*table.rowid_names, "="]:
        return _Write(name, has_rowid=True)
    return _Write(name, True, _find_parameter(tokens, where_index + 3, len(tokens.items) - 1))


def _parse_insertion(tokens: Tokens, name_index: int, table: VirtualTable) -> _Write:
    name, source = tokens.get_name(name_index), name_index + 1
    indexes = [0] if table.is_rtree else []
    if tokens[source] == "(":
        columns = tokens.split_list(source)
        indexes = [n for n, (start, _) in enumerate(columns) if tokens.get_name(start) in table.rowid_names]
        source = columns[-1][1] + 1
    if not indexes:
        return _Write(name, has_rowid=False)
    if tokens[source] == "values" and tokens[tokens.find_token(source, ",", "union")] == ";":
        values = tokens.split_list(source + 1)
    elif tokens[source] == "select" and tokens[tokens.find_token(source, "union", "*")] == ";":
        values = tokens.split_list(source)
    else:
        values = []
    is_known = len(indexes) == 1 and indexes[0] < len(values)
    return _Write(name, True, _find_parameter(tokens, *values[indexes[0]]) if is_known else None)
