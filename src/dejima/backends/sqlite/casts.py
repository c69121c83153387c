"""Refuses casts to the types that SQLite lacks. It would reduce their text to its numeric prefix."""

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.refusals import StepError
from dejima.model.transactions import Status
from dejima.sql.tokens import Tokens

_ALTERNATIVES = {
    "date": "date(value)",
    "uuid": "the value without a cast",
    **dict.fromkeys(("time", "timetz"), "time(value)"),
    **dict.fromkeys(("datetime", "timestamp", "timestamptz"), "datetime(value)"),
    **dict.fromkeys(("json", "jsonb"), "json(value)"),
}


def check_casts(sql: str) -> None:
    """Raise `StepError` if the client's `sql` casts anything but NULL to such a type."""
    if "cast" not in sql.lower():
        return
    tokens, opening_indexes = Tokens(sql, SQLITE_SYNTAX), list[int]()
    for index, (text, _, _) in enumerate(tokens.items):
        if text == "(":
            opening_indexes.append(index)
        elif text == ")":
            del opening_indexes[-1:]
        elif text == "as" and opening_indexes and tokens[opening_indexes[-1] - 1] == "cast":
            name = tokens.get_name(index + 1)
            if name in _ALTERNATIVES and (tokens[index - 2], tokens[index - 1]) != ("(", "null"):
                message = f"SQLite's cast to {name.upper()} yields a number: write {_ALTERNATIVES[name]}"
                raise StepError("unsupported_feature", message, status=Status.INVALID)
