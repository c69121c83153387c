"""Decides which DDL a session may run, and which existing relations it changes."""

from dejima.backends.postgresql.sessions.guard import build_unsupported_error
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.functions import split_names
from dejima.sql.tokens import Tokens

DDL_KEYWORDS = split_names(
    "alter checkpoint cluster comment create drop grant import load reassign refresh reindex repack revoke "
    "security truncate"
)

_RELATION_KINDS = split_names("index sequence table view")
_OBJECT_KINDS = _RELATION_KINDS | split_names("domain extension function procedure schema trigger type")
_MODIFIERS = split_names("constraint global local on or recursive replace unique")
_CLOCK_TYPES = {
    "current_date": "date",
    "current_time": "timetz",
    "current_timestamp": "timestamptz",
    "localtime": "time",
    "localtimestamp": "timestamp",
    "now": "timestamptz",
}
_REFUSED_PAIRS = {
    *(("disable", "trigger"), ("enable", "always"), ("enable", "replica"), ("enable", "trigger")),
    *(("index", "concurrently"), ("owner", "to"), ("security", "definer")),
}


def find_name_end(tokens: Tokens, index: int) -> int:
    """Return the index of the last part of the qualified table name that starts at or just after `index`."""
    while tokens[index] in ("from", "into", "only"):
        index += 1
    while tokens[index + 1] == ".":
        index += 2
    return index


def is_temporary(tokens: Tokens, index: int) -> bool:
    """Return whether the words from `index` on, which follow CREATE or INTO, declare a temporary object."""
    index = _skip_modifiers(tokens, index)
    return tokens[index] in ("temp", "temporary") and tokens[index + 1] not in ("from", ".", ";")


def is_temporary_function(tokens: Tokens, start: int) -> bool:
    """Return whether the statement at `start` creates or drops one function in pg_temp, as Sequelize does."""
    index = _skip_modifiers(tokens, start + 1)
    return (
        tokens[start] in ("create", "drop")
        and (tokens[index], tokens[(index := _skip_condition(tokens, index + 1))]) == ("function", "pg_temp")
        and tokens[index + 1] == "."
        and tokens[tokens.find_token(index, ",", "cascade", "definer")] == ";"
    )


def get_object_kind(tokens: Tokens, start: int) -> str:
    """Return the kind of permanent object that the DDL at `start` concerns, or raise `StepError`."""
    keyword, kind = tokens[start], tokens[_skip_modifiers(tokens, start + 1)]
    if keyword not in ("alter", "comment", "create", "drop"):
        raise _build_error(keyword.upper())
    if kind not in _OBJECT_KINDS and keyword != "comment":
        raise _build_error(f"{keyword} {kind}".upper())
    for index in range(start, tokens.find_token(start)):
        if (pair := (tokens[index], tokens[index + 1])) in _REFUSED_PAIRS:
            raise _build_error(" ".join(pair).upper())
        if tokens[index] == "grant" and kind == "schema":
            raise _build_error("GRANT")
        ends_path = (tokens[index - 1], tokens[index]) == (",", "pg_temp") and tokens[index + 1] != "."
        if tokens[index].lstrip('"').startswith(("dejima_", "pg_temp")) and not (
            ends_path and kind in ("function", "procedure")
        ):
            raise _build_error("DDL on the peer's objects or in pg_temp")
    return kind


def changes_only_storage(tokens: Tokens) -> bool:
    """Return whether `tokens` create, alter, drop or comment on tables, indexes or sequences."""
    kind = tokens[_skip_modifiers(tokens, 1)]
    return tokens[0] in DDL_KEYWORDS and kind in ("column", "index", "sequence", "table")


def is_concurrent(tokens: Tokens, *, is_managed: bool) -> bool:
    """Return whether `tokens` create or drop an index concurrently, and add no key to a managed table."""
    index = 2 if tokens[1] == "unique" and not is_managed else 1
    return tokens[0] in ("create", "drop") and (tokens[index], tokens[index + 1]) == ("index", "concurrently")


def list_targets(tokens: Tokens, start: int) -> list[str]:
    """Return the SQL names of the existing relations that the DDL or TRUNCATE at `start` changes."""
    keyword, kind = tokens[start], tokens[_skip_modifiers(tokens, start + 1)]
    if (keyword, kind) == ("create", "index"):
        index = tokens.find_token(start, "on") + 1
    elif keyword == "truncate" or (keyword in ("alter", "drop") and kind in _RELATION_KINDS):
        index = start + 1 + (keyword != "truncate" or kind == "table")
        index += tokens[index] == "concurrently"
    else:
        return []
    index, targets = _skip_condition(tokens, index), []
    while tokens[index] != ";":
        targets.append(tokens.get_text(index + (tokens[index] == "only"), find_name_end(tokens, index) + 1))
        index = tokens.find_token(index, ",") + 1
        if keyword in ("alter", "create") or tokens[index - 1] != ",":
            break
    return targets


def replace_clock_defaults(sql: str, literal: str) -> str:
    """Return `sql` with the timestamptz `literal` as the transaction's time in defaults of added columns."""
    tokens = Tokens(sql, POSTGRESQL_SYNTAX)
    indexes = {
        index
        for start in range(1, len(tokens.items))
        if tokens[start] == "default" and tokens[start - 1] != "set"
        for index in range(start + 1, _find_default_end(tokens, start))
        if tokens[index] in _CLOCK_TYPES
    }
    for index in sorted(indexes, reverse=True):
        start = index - 2 if (tokens[index - 2], tokens[index - 1]) == ("pg_catalog", ".") else index
        end = tokens.find_token(index + 2) if tokens[index + 1] == "(" else index
        if tokens[start - 1] == "." or (tokens[index] == "now" and end != index + 2):
            continue
        precision = tokens.get_text(index + 1, end + 1) if end > index + 2 else ""
        value = f"({literal}::{_CLOCK_TYPES[tokens[index]]}{precision})"
        sql = sql[: tokens.items[start].start] + value + sql[tokens.items[end].end :]
    return sql


def _find_default_end(tokens: Tokens, index: int) -> int:
    bracket_depth = 0
    while True:
        index = tokens.find_token(index + 1, "[", "]", *(() if bracket_depth else (",", "check")))
        if tokens[index] not in ("[", "]"):
            return index
        bracket_depth += 1 if tokens[index] == "[" else -1


def _skip_modifiers(tokens: Tokens, index: int) -> int:
    while tokens[index] in _MODIFIERS:
        index += 1
    return index


def _skip_condition(tokens: Tokens, index: int) -> int:
    return index + 2 if (tokens[index], tokens[index + 1]) == ("if", "exists") else index


def _build_error(subject: str) -> Exception:
    return build_unsupported_error(f"the SQL port does not run {subject}")
