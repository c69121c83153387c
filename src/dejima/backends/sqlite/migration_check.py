"""Finds the use of the clock or of random values in a migration, also through defaults and views."""

from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

import apsw

from dejima.backends.sqlite.connection import open_connection, run_script

_TIME_ARGUMENT_INDEXES = dict.fromkeys(("date", "time", "datetime", "julianday", "unixepoch"), 0) | {
    "strftime": 1
}
_VOLATILE_FUNCTIONS = ("random", "randomblob", "current_date", "current_time", "current_timestamp")


def find_volatile_function(path: Path, script: str) -> str | None:
    """Return a function that `script` calls and that depends on more than its arguments. Nothing commits."""
    called: list[str] = []

    def call_builtin(name: str, *arguments: Any) -> Any:
        index = _TIME_ARGUMENT_INDEXES.get(name, len(arguments))
        if not called and (len(arguments) <= index or str(arguments[index]).lower() in ("now", "subsec")):
            called.append(name)
        [(value,)] = builtins.execute(f'SELECT "{name}"({", ".join("?" * len(arguments))})', arguments)
        return value

    with (
        closing(apsw.Connection(":memory:")) as builtins,
        closing(open_connection(str(path), apsw.SQLITE_OPEN_READWRITE)) as connection,
    ):
        for name in (*_TIME_ARGUMENT_INDEXES, *_VOLATILE_FUNCTIONS):
            connection.create_scalar_function(
                name, partial(call_builtin, name), deterministic=name in _TIME_ARGUMENT_INDEXES
            )
        connection.execute("BEGIN")
        run_script(connection, script)
    return next(iter(called), None)
