"""Binds the parameters of a bulk statement by position.

Binding by name takes quadratic time in SQLite, during which apsw holds the interpreter lock.
"""

from contextlib import suppress
from typing import Any

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX

MAX_NAMED_PARAMETER_COUNT = 5000


def order_parameters(sql: str, parameters: Any) -> Any:
    """Return the mapping `parameters` as a list if `sql` has many, all of the form `:name`."""
    if isinstance(parameters, dict) and sql.count(":") > MAX_NAMED_PARAMETER_COUNT:
        names = dict.fromkeys(token for token in SQLITE_SYNTAX.split_tokens(sql) if token[0] in ":?@$#")
        if all(name[0] == ":" and name[1:].isidentifier() for name in names):
            with suppress(KeyError):  # The execution reports the missing name.
                return [parameters[name[1:]] for name in names]
    return parameters
