"""Compiles a member's rules on the schema that a migration would produce, without committing it."""

from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any, cast

from dejima.changes import Row
from dejima.config.model import Alliance, PeerConfig
from dejima.database.backend import Backend
from dejima.database.postgresql.connection import Connection, build_call
from dejima.database.postgresql.errors import ServerError, translate_error
from dejima.database.postgresql.scans import build_script_command
from dejima.database.postgresql.schema import MemberSchema
from dejima.database.postgresql.statements import Query, build_query, build_shared_view_sql, describe_query
from dejima.database.postgresql.values import check_shared_type
from dejima.database.shares import compile_shares


def check_migrated_rules(url: str, alliance: Alliance, config: PeerConfig) -> None:
    """Raise `ConfigurationError` if the peer could not open its database after `config.migration_sql`."""
    with closing(Connection(url)) as connection:
        with connection.open_session() as session:
            session.execute("BEGIN")
            session.execute(build_script_command(config.migration_sql or ""))
            schema = MemberSchema(session, config)
        compile_shares(cast(Backend, _CompilingBackend(connection, schema)), alliance, config)


class _CompilingBackend:
    """The part of `Backend` that `compile_shares` uses, inside one open transaction."""

    def __init__(self, connection: Connection, schema: MemberSchema) -> None:
        self.catalog = schema.catalog
        self.layouts = {name: table.layout for name, table in schema.tables.items()}
        self._connection = connection

    def define_shared_table(self, name: str, columns: dict[str, Any], select_sql: str) -> None:
        with self._use_savepoint() as connection:
            type_oids = describe_query(connection, build_query(select_sql)).type_oids
            [(time_zone,)] = connection.fetch_rows("SELECT current_setting('TimeZone')")
            for column, type_oid in zip(columns, type_oids, strict=True):
                check_shared_type(column, columns[column], type_oid, time_zone)
            for sql in build_shared_view_sql(name, columns, select_sql):
                connection.execute_command(*build_call(sql))

    def prepare_rule(self, sql: str) -> Query:
        with self._use_savepoint() as connection:
            describe_query(connection, query := build_query(sql))
        return query

    def fetch_rows(self, query: Query, parameters: object) -> list[Row]:
        with self._use_savepoint() as connection:
            return connection.fetch_rows(query.sql)

    @contextmanager
    def _use_savepoint(self) -> Iterator[Connection]:
        connection = self._connection
        connection.execute_command(*build_call("SAVEPOINT rule"))
        try:
            yield connection
        except ServerError as error:
            connection.execute_command(*build_call("ROLLBACK TO rule"))
            raise translate_error(error, is_client_sql=False) from None
        connection.execute_command(*build_call("RELEASE rule"))
