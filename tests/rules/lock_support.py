"""Runs statements on SQLite and collects their lock sets, as a database adapter does."""

import apsw

from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.backends.sqlite.schema import read_catalog, read_tables
from dejima.model.changes import READ, WRITE
from dejima.model.spans import SpanIndex
from dejima.rules.locks.planner import LockPlanner
from dejima.rules.locks.reads import RowSource


class LockedDatabase:
    def __init__(self, schema):
        self.connection = apsw.Connection(":memory:", statementcachesize=500)
        self.connection.execute(f"PRAGMA foreign_keys = ON; PRAGMA recursive_triggers = ON; {schema}")
        self.connection.limit(apsw.SQLITE_LIMIT_TRIGGER_DEPTH, 100)
        self.tables = read_tables(self.connection)
        layouts = {name: table.layout.columns for name, table in self.tables.items()}
        catalog = read_catalog(self.connection, self.tables.values(), SQLITE_DIALECT)
        self.planner = LockPlanner(catalog, RowSource(self.connection.execute), layouts)
        self.operations = []
        self.connection.preupdate_hook(self.record_operation)

    def record_operation(self, update):
        old, new = update.old, update.new
        if self.tables[update.table_name].has_hidden_rowid:
            old, new = old and (*old, update.rowid), new and (*new, update.rowid_new)
        self.operations.append((update.table_name, old, new))

    def execute_statement(self, sql, parameters):
        """Return the result rows and the row operations, or None if a constraint failed."""
        self.operations = []
        try:
            return self.connection.execute(sql, parameters).fetchall(), self.operations
        except (apsw.ConstraintError, apsw.MismatchError):
            return None
        except apsw.SQLError as error:
            assert "trigger recursion" in str(error) or "triggers nested" in str(error), error
            return None

    def run_trial(self, sql, parameters=()):
        """Return the outcome and the lock set of a statement, and roll it back."""
        locks = {}
        plan = self.planner.compile_statement(sql)
        self.connection.execute("BEGIN")
        execute = self.connection.execute
        plan.add_read_locks(parameters, locks, RowSource(execute, run_query=execute))
        outcome = self.execute_statement(sql, parameters)
        if outcome is None:
            plan.add_failure_locks(parameters, locks)
        else:
            self.planner.add_operation_locks(self.operations, locks)
        self.connection.execute("ROLLBACK")
        return outcome, locks


def has_conflict(first, second):
    modes = ((first[key], second[key]) for key in first.keys() & second.keys())
    return (
        SpanIndex(first).has_conflict(second.items())
        or SpanIndex(second).has_conflict(first.items())
        or any((left & READ and right & WRITE) or (left & WRITE and right & READ) for left, right in modes)
    )
