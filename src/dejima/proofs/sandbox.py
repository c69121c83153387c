"""Loads small databases into trials of an empty scratch database."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from dejima.engine.refusals import StepError
from dejima.engine.steps.execution import SqlExecutor
from dejima.model.changes import Row
from dejima.proofs.obligations import Obligation
from dejima.proofs.scenarios import Tables, build_sample, infer_column_types
from dejima.sql.text import quote_names


class Sandbox:
    def __init__(self, executor: SqlExecutor, obligation: Obligation) -> None:
        self.column_types = infer_column_types(obligation)
        self._backend = executor.backend
        self._catalog = obligation.catalog
        self._statements: dict[str, Any] = {}

    def execute_sql(self, sql: str, parameters: dict[str, Any] | None = None) -> list[Row]:
        if sql not in self._statements:
            self._statements[sql] = self._backend.prepare_rule(sql)
        return self._backend.fetch_rows(self._statements[sql], parameters or {})

    @contextmanager
    def load_tables(self, tables: Tables) -> Iterator[None]:
        """Insert, with triggers, those rows of `tables` that the constraints accept. Roll back on exit."""
        try:
            self._backend.begin_trial(())
            if self._backend.origin_readers:
                self._backend.set_origin("another_member")
            names = sorted(tables, key=lambda name: len(self._catalog.tables[name].foreign_keys))
            pending = [(name, row) for name in names for row in tables[name]]
            while len(orphans := [item for item in pending if self._insert_row(*item)]) < len(pending):
                pending = orphans
            self.check_deferred_constraints()
            yield
        finally:
            self._backend.end_trial()

    @contextmanager
    def undo_writes(self) -> Iterator[None]:
        self._backend.push_savepoint()
        try:
            yield
        finally:
            self._backend.rollback_to_savepoint()
            self._backend.pop_savepoint()

    def check_deferred_constraints(self) -> None:
        self._backend.run_deferred_triggers()
        self._backend.check_deferred_constraints(self._backend.operations)

    def _insert_row(self, name: str, row: dict[str, Any]) -> bool:
        """Return True if `row` was refused only because its parent row is missing."""
        values = {
            column.name: row.get(column.name, build_sample(self.column_types[name, column.name], 1))
            for column in self._catalog.tables[name].columns
            if not column.is_generated
            if column.name in row or not (column.is_nullable or column.default_sql)
        }
        parameters = {f"value_{index}": value for index, value in enumerate(values.values())}
        dialect = self._catalog.dialect
        target = f"{dialect.quote_table(name)} ({quote_names(values)}){dialect.identity_override_clause}"
        self._backend.push_savepoint()
        try:
            self.execute_sql(f"INSERT INTO {target} VALUES (:{', :'.join(parameters)})", parameters)
        except StepError as error:
            self._backend.rollback_to_savepoint()
            return error.code == "foreign_key_violation"
        finally:
            self._backend.pop_savepoint()
        return False

    def read_tables(self) -> dict[str, list[Row]]:
        return {
            name: self.execute_sql(
                f"SELECT {quote_names(column.name for column in table.columns)} "
                f"FROM {self._catalog.dialect.quote_table(name)}"
            )
            for name, table in self._catalog.tables.items()
        }
