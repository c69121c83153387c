"""Runs the tests that all back ends share on MySQL."""

import re
from types import SimpleNamespace

from dejima.backends.mysql.connection import Connection

_CASCADE = "a foreign-key action is refused"
_FOREIGN_SQL = "its SQL exists only in the other databases"
CONFORMANCE_MODULES = {
    "test_bulk_statements": {},
    "test_claims": {
        "claim_waits|empty_range|skip_held_rows|repeated_trial": _FOREIGN_SQL,
        "ordered_claim": "an ordered claim locks its whole range",
    },
    "test_datalog": {"declarations_must_match|cover_dates": "it names the types of the other databases"},
    "test_datalog_constraints": {},
    "test_derived_putbacks": {"AS INTEGER": _FOREIGN_SQL},
    "test_expressions": {"normalized_grouping|05:00": _FOREIGN_SQL},
    "test_generated_views": {},
    "test_key_joins": {},
    "test_managed_tables": {"stay_managed": "it runs a migration"},
    "test_reject_rules": {},
    "test_statement_locks": {},
    "test_steps": {"deferred_foreign_key": _FOREIGN_SQL, "hazard_26": _CASCADE},
    "test_store": {"query_timeout": "the server limits the recursion of its query"},
    "test_view_deltas": {r"-grouped\]": "it expects sum() to be an integer"},
    "test_wide_rows": {},
}
"""The modules of tests/engine that run on MySQL too, with the reason for each pattern of excluded cases."""

_TABLE_PATTERN = re.compile(r"(?is)CREATE TABLE (\w+) \((.*?)\)\s*(?=;|$)")
_REFERENCE_PATTERN = re.compile(
    r"(?i)(^|,)(\s*(?!FOREIGN)(\w+)[^,]*?) (REFERENCES \w+(?: ?\([^)]*\))?(?: ON \w+ (?:SET |NO )?\w+)*)"
)
_TYPE_NAMES = {
    "text": "varchar(200)",
    "timestamptz": "datetime(6)",
    "timestamp with time zone": "datetime(6)",
    "jsonb": "json",
    "bytea": "longblob",
    r"numeric(?! ?\()": "decimal(20, 6)",
}


def is_excluded(item):
    """Return whether a test gets a MySQL `database_url` from the default parameters, but cannot run there."""
    if "database_url" not in item.fixturenames or getattr(item, "callspec", None) is None:
        return False
    if item.callspec.params.get("database_url") != "mysql":
        return False
    if any("database_url" in marker.args[0] for marker in item.iter_markers("parametrize")):
        return False
    exclusions = CONFORMANCE_MODULES.get(item.path.stem) if item.path.parent.name == "engine" else None
    return exclusions is None or any(re.search(pattern, item.name) for pattern in exclusions)


class DirectConnection:
    """The part of the other drivers' interface that tests use. It raises `ServerError`."""

    def __init__(self, url):
        self._connection = Connection(url)
        self.close = self._connection.close

    def execute(self, sql):
        rows = list(self._connection.fetch_rows(sql))
        return SimpleNamespace(fetchall=lambda: rows, fetchone=lambda: rows[0])


def convert_schema(sql):
    """Return a schema that SQLite and PostgreSQL accept, with MySQL's types and foreign-key syntax."""
    for pattern, type_name in _TYPE_NAMES.items():
        sql = re.sub(rf"(?i)(?<=\w )(?<!AS ){pattern}(?!\w)", type_name, sql)
    keys = {}

    def convert_table(table):
        name, body = table.groups()
        key = re.search(r"(?i)PRIMARY KEY \(([^)]*)\)|(?:^|,)\s*(\w+) [^,]*PRIMARY KEY(?! \()", body)
        keys[name] = key and (key[1] or key[2])
        references = [f", FOREIGN KEY ({each[3]}) {each[4]}" for each in _REFERENCE_PATTERN.finditer(body)]
        body = _REFERENCE_PATTERN.sub(r"\1\2", body) + "".join(references)
        return f"CREATE TABLE {name} ({body})"

    sql = _TABLE_PATTERN.sub(convert_table, sql)
    sql = re.sub(r"REFERENCES (\w+)\b(?! ?\()", lambda each: f"{each[0]} ({keys[each[1]]})", sql)
    sql = re.sub(r"(:\d\d)(\+00:00|Z)'", r"\1'", sql)
    return f"SET sql_mode = CONCAT(@@sql_mode, ',ANSI_QUOTES,PIPES_AS_CONCAT,NO_AUTO_VALUE_ON_ZERO'); {sql}"
