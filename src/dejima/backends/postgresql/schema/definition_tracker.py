"""The definitions of a PostgreSQL database, as the log records them."""

from collections.abc import Collection

from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.schema.replaced_columns import read_replacements, select_replacements
from dejima.engine.definitions import Definitions


class PostgresqlDefinitionTracker:
    def __init__(self, schema: MemberSchema, connection: Connection) -> None:
        self._schema, self._connection = schema, connection

    def collect_definitions(
        self,
        old: Definitions,
        old_names: Collection[str],
        new_names: Collection[str],
        unaltered_names: Collection[str],
        version: int,
    ) -> Definitions:
        new = {**self._schema.select_logged_definitions(new_names), **select_replacements(old, new_names)}
        if tables := [table for name, table in self._schema.tables.items() if name in unaltered_names]:
            with self._connection.open_session() as session:
                new |= read_replacements(session, tables, old, new, version)
        return new

    def list_missing_changes(self, old: Definitions, new: Definitions) -> list[str]:
        return self._schema.list_missing_changes(self._connection, old, new)

    def plan_view_changes(self, new: Definitions) -> None:
        """`list_missing_changes` covers the views."""
