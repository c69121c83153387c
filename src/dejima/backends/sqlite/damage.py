"""Detects a corrupt database file, so that the peer stops using it and restores it from the mirror.

Checking a whole file takes too long for every start. So any connection that meets corruption leaves a marker
file, and only a marked database is checked.
"""

import os
from contextlib import closing, suppress
from pathlib import Path

import apsw

from dejima.errors import StorageError

_CORRUPTION_ERRORS = (apsw.CorruptError, apsw.NotADBError)
_CONSTRAINT_REPORTS = ("ok", "NULL value in ", "CHECK constraint ", "non-", "NUMERIC value ", "TEXT value ")
"""Prefixes of the reports of an integrity check that an intact file with legacy rows can cause."""
_FULL_TEXT_REPORTS = ("fts5: ", "malformed inverted index ", "unable to validate the inverted index ")


class CorruptDatabaseError(StorageError):
    def __init__(self, filename: str, cause: object) -> None:
        super().__init__(filename, str(cause))

    def __str__(self) -> str:
        return "the database {} is corrupt ({}); the next start restores it from the mirror".format(
            *self.args
        )


def _get_marker_path(filename: str) -> str:
    return f"{os.path.realpath(filename)}-corrupt"


def is_marked(filename: str) -> bool:
    return os.path.exists(_get_marker_path(filename))


def is_corruption(error: Exception) -> bool:
    """A full-text index that disagrees with its content table raises the same error, in an intact file."""
    code = getattr(error, "extendedresult", 0)
    return isinstance(error, _CORRUPTION_ERRORS) and code != apsw.SQLITE_CORRUPT_VTAB


def mark_corrupt(filename: str, cause: object) -> CorruptDatabaseError:
    with suppress(OSError):
        Path(_get_marker_path(filename)).touch()
    return CorruptDatabaseError(filename, cause)


def check_structure(connection: apsw.Connection, filename: str, pragma: str = "quick_check") -> None:
    """Raise `CorruptDatabaseError` if the database of `connection`, `filename` or its copy, is corrupt."""
    connection.pragma("ignore_check_constraints", True)
    try:
        for (report,) in connection.execute(f"PRAGMA main.{pragma}"):
            if not str(report).startswith(_CONSTRAINT_REPORTS + _FULL_TEXT_REPORTS):
                raise mark_corrupt(filename, " ".join(str(report).split())[:200])
    except _CORRUPTION_ERRORS as error:
        raise mark_corrupt(filename, error) from error


def check_marked_database(filename: str) -> None:
    """Raise `CorruptDatabaseError` if `filename` is marked and fails a full check. Else remove any marker."""
    if not is_marked(filename):
        return
    with (
        suppress(apsw.CantOpenError),
        closing(apsw.Connection(filename, apsw.SQLITE_OPEN_READONLY)) as connection,
    ):
        check_structure(connection, filename, "integrity_check")
    os.remove(_get_marker_path(filename))
