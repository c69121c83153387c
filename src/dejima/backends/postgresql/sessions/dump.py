"""Recognizes the statements of pg_dump that the guard would otherwise refuse.

A dump must include the peer's own tables, because they hold the position from which the log continues it.
"""

import re

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.sessions.statements import SessionStatement

_NAME = r'(?:[a-z_][a-z0-9_]*+|(?:"[^"]*+")++)'
_OWN_SCHEMA = f'(?:{OWN_SCHEMA}|"{OWN_SCHEMA}")'
_OF_THIS_DATABASE = r"subdbid = \(SELECT oid FROM pg_database\s+WHERE datname = current_database\(\)\)"
_LOCK_PATTERN = re.compile(rf"LOCK TABLE (?:{_NAME}\.{_NAME},? )++IN ACCESS SHARE MODE(?: NOWAIT)?")
_COPY_PATTERN = re.compile(rf"COPY {_OWN_SCHEMA}\.{_NAME} \((?:{_NAME}(?:, )?)*+\) TO stdout;")
_CURSOR_PATTERN = re.compile(
    rf"DECLARE _pg_dump_cursor CURSOR FOR SELECT (?:{_NAME}, )*+{_NAME} FROM ONLY {_OWN_SCHEMA}\.{_NAME}"
)
_SETTING_SQL = (
    "SELECT set_config(name, '{}', false) FROM pg_settings WHERE name = 'restrict_nonsystem_relation_kind'"
)
_SETTING_STATEMENTS = frozenset(map(_SETTING_SQL.format, ("view", "view, foreign-table")))
_SUBSCRIPTION_COUNT_PATTERN = re.compile(
    rf"SELECT count\(\*\) FROM pg_subscription WHERE {_OF_THIS_DATABASE}"
)
_SUBSCRIPTIONS_PREFIX = "SELECT s.tableoid, s.oid, s.subname,"


def match_dump_statement(sql: str) -> SessionStatement | None:
    if _LOCK_PATTERN.fullmatch(sql):
        return SessionStatement(keyword="lock", holds_locks=True)
    if _COPY_PATTERN.fullmatch(sql):
        return SessionStatement(keyword="copy", needs_write_token=True, is_repeatable=False)
    if _CURSOR_PATTERN.fullmatch(sql):
        return SessionStatement(keyword="declare", needs_write_token=True)
    if sql in _SETTING_STATEMENTS or _SUBSCRIPTION_COUNT_PATTERN.fullmatch(sql):
        return SessionStatement(keyword="select", has_effect=sql in _SETTING_STATEMENTS)
    return None


def lists_subscriptions(sql: str) -> bool:
    """Return whether `sql` is the query with which a superuser dumps subscriptions and their passwords."""
    return sql.startswith(_SUBSCRIPTIONS_PREFIX) and "\nFROM pg_subscription s\n" in sql
