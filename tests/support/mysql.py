"""Runs the tests that all back ends share on MySQL."""

import re
from contextlib import contextmanager

import pymysql
from pymysql.constants import CLIENT

from dejima.backends.mysql.connection import _DECODERS, STRICT_SQL_MODE, Connection
from tests.frontends.mysql_port.fleet import get_login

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
    "test_store": {},
    "test_view_deltas": {r"-grouped\]": "it expects sum() to be an integer"},
    "test_wide_rows": {},
}
"""The modules of tests/engine that run on MySQL too, with the reason for each pattern of excluded cases."""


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


class Cursor(list):
    def fetchall(self):
        return list(self)

    def fetchone(self):
        return self[0] if self else None


class DirectConnection:
    """The part of the other drivers' interface that tests use. It raises `ServerError`."""

    def __init__(self, url):
        self._connection = Connection(url)
        self.close = self._connection.close

    def execute(self, sql):
        result = self._connection.execute(sql)[-1]
        cursor = Cursor(result.rows)
        cursor.rowcount = result.row_count
        return cursor


class PortConnection:
    """A client of the MySQL port with the quoting, values and row counts of `DirectConnection`."""

    def __init__(self, url):
        options = {"conv": _DECODERS, "client_flag": CLIENT.FOUND_ROWS, "ssl_disabled": True}
        self._connection = pymysql.connect(**get_login(url), **options, autocommit=None)
        self.close = self._connection.close
        self.execute(f"SET sql_mode = '{STRICT_SQL_MODE}'")

    def execute(self, sql):
        cursor = self._connection.cursor()
        cursor.execute(sql)
        return cursor

    @contextmanager
    def transaction(self):
        self._connection.begin()
        try:
            yield
            self._connection.commit()
        finally:
            self._connection.rollback()
