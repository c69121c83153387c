"""Computes the locks of a logged statement with which a SQLite trigger has written a virtual table.

| The inserted rowid | Locks |
|---|---|
| An integer from OLD or NEW | EXCLUSIVE on that rowid, and READ on the table's allocation key |
| Assigned by the table, anew in each replay | WRITE on the allocation key |
| Computed in any other way | EXCLUSIVE on all virtual tables |
"""

import re
from functools import lru_cache
from typing import NamedTuple

from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockSet
from dejima.rules.locks.rows import Image
from dejima.sql.catalog import INDEX_STATEMENT_TABLE
from dejima.sql.syntax import Syntax
from dejima.sql.tokens import Tokens

_ROWID_KEY_NAME = f"{INDEX_STATEMENT_TABLE}(table,rowid)"
_ALLOCATION_KEY_NAME = f"{INDEX_STATEMENT_TABLE}(table)"
TABLES_BY_KEY_NAME = dict.fromkeys(
    (INDEX_STATEMENT_TABLE, _ROWID_KEY_NAME, _ALLOCATION_KEY_NAME), INDEX_STATEMENT_TABLE
)
_ROWID_NAMES = ("rowid", "oid", "_rowid_", "docid")
_PARAMETER_PATTERN = re.compile(r"(?:CAST\()?\?([0-9]+)(?: AS INTEGER\))?")


class _Insertion(NamedTuple):
    table: str
    has_rowid: bool
    parameter_number: int | None = None
    """Of the parameter that is the rowid of the only row."""


def add_virtual_row_locks(syntax: Syntax, _: Image | None, new: Image | None, locks: LockSet) -> None:
    """`new` has the SQL of the statement, and then its parameters."""
    if not new or (insertion := _parse_insertion(new[0], syntax)) is None:
        return
    table, has_rowid, parameter_number = insertion
    modes: LockSet = {(INDEX_STATEMENT_TABLE,): WRITE}
    if not has_rowid:
        modes[_ALLOCATION_KEY_NAME, table] = WRITE
    elif parameter_number and type(rowid := new[parameter_number]) is int:
        modes |= {(_ALLOCATION_KEY_NAME, table): READ, (_ROWID_KEY_NAME, table, rowid): EXCLUSIVE}
    else:
        modes[INDEX_STATEMENT_TABLE,] = EXCLUSIVE
    for key, mode in modes.items():
        locks[key] = mode | locks.get(key, 0)


@lru_cache(1024)
def _parse_insertion(sql: str, syntax: Syntax) -> _Insertion | None:
    """Return None if `sql` is not an INSERT or a REPLACE."""
    tokens = Tokens(sql, syntax)
    if tokens[0] not in ("insert", "replace"):
        return None
    opening = tokens.find_token(0, "into") + 2
    table = tokens.get_name(opening - 1)
    columns = tokens.split_list(opening) if tokens[opening] == "(" else []
    indexes = [index for index, (start, _) in enumerate(columns) if tokens.get_name(start) in _ROWID_NAMES]
    if not indexes:
        return _Insertion(table, has_rowid=False)
    source = columns[-1][1] + 1
    if tokens[source] == "values" and tokens[tokens.find_token(source, ",", "union")] == ";":
        values = tokens.split_list(source + 1)
    elif tokens[source] == "select" and tokens[tokens.find_token(source, "union", "*")] == ";":
        values = tokens.split_list(source)
    else:
        values = []
    match = indexes[0] < len(values) and _PARAMETER_PATTERN.fullmatch(tokens.get_text(*values[indexes[0]]))
    return _Insertion(table, has_rowid=True, parameter_number=int(match[1]) if match else None)
