"""Notices DDL that other connections run on the managed tables, including TRUNCATE."""

import re
import zlib
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress

from dejima.backends.mysql.catalog import (
    KEY_ACTIONS_SQL,
    ROUTINES_SQL,
    TRIGGERS_SQL,
    MemberSchema,
    read_table_definitions,
)
from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.errors import NO_SUCH_TABLE, ServerError
from dejima.backends.mysql.stored_views import VIEWS_SQL
from dejima.errors import StorageError
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name

_IRRELEVANT_PATTERN = re.compile(rb",?\n  (FULLTEXT |SPATIAL )?KEY .*?(?=,?\n)| AUTO_INCREMENT=\d+")
"""An index that is not unique changes no result."""
_BEGIN_SNAPSHOT_SQL = "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY"


class SchemaMonitor:
    """Compares the definitions in a thread of its own, so that no trial waits for those queries."""

    def __init__(self, connection: Connection, schema: MemberSchema) -> None:
        self.problem = ""
        self.rebuild_count = 0
        """How often a table may have been truncated or rebuilt, which changes no definition."""
        self._url, self._schema = connection.url, schema
        self._definitions = self._read_definitions(connection)
        self._connection = self._connect()
        self.version = zlib.crc32(repr(sorted(self._definitions.items())).encode())
        self._executor = ThreadPoolExecutor(1)
        self._check: Future[None] | None = None

    def _connect(self) -> Connection:
        """`wait_timeout` ends the snapshot of a paused peer, which delays the server's purge."""
        connection = Connection(self._url)
        connection.execute(f"SET lock_wait_timeout = 1, wait_timeout = 60; {_BEGIN_SNAPSHOT_SQL}")
        return connection

    def _read_definitions(self, connection: Connection) -> dict[str, object]:
        """Return a value by the description of each object that the compiled rules depend on."""
        tables = self._schema.tables
        results = connection.execute(";".join([TRIGGERS_SQL, KEY_ACTIONS_SQL, VIEWS_SQL, ROUTINES_SQL]))
        triggers, keys, views, routines = (result.rows for result in results)
        definitions = read_table_definitions(connection, tables)
        return {
            **{f"table {name}": _IRRELEVANT_PATTERN.sub(b"", sql) for name, sql in definitions.items()},
            **{f"trigger {row[1]}": row for row in triggers if fold_name(row[0]) in tables},
            **{f"foreign key {row[1]}": row for row in keys if fold_name(row[4]) in tables},
            **{f"view {row[0]}": row for row in views if fold_name(row[0]) in self._schema.views},
            **{f"{row[3].lower()} {row[0]}": row for row in routines},
        }

    def start_check(self) -> None:
        """Update `problem` soon. Raise the unexpected error of an earlier check."""
        if self._check is None or (self._check.done() and not self._check.result()):
            self._check = self._executor.submit(self._check_definitions)

    def _check_definitions(self) -> None:
        with suppress(StorageError):  # The writer's connection reports an unreachable server.
            if self._connection.is_closed:
                self._connection = self._connect()
            self._renew_snapshot(self._connection)
            try:
                old, new = self._definitions, self._read_definitions(self._connection)
                names = sorted(name for name in old | new if old.get(name) != new.get(name))
            except ServerError as error:
                if error.number != NO_SUCH_TABLE:
                    raise
                names = ["a managed table"]
            self.problem = (
                f"another connection changed {names[0]}: undo that, or restart the peer" if names else ""
            )

    def _renew_snapshot(self, connection: Connection) -> None:
        """The server refuses to read a table that was truncated or rebuilt after the snapshot began.

        Those reads lock the tables against DDL until the next snapshot begins.
        """
        names = (quote_name(table.declared_name) for table in self._schema.tables.values())
        reads = (f"SELECT 1 FROM {name} USE INDEX () LIMIT 1" for name in names)
        try:
            connection.execute(";".join([*reads, _BEGIN_SNAPSHOT_SQL]))
        except ServerError:  # After a lock timeout, it is unknown.
            connection.execute(_BEGIN_SNAPSHOT_SQL)
            self.rebuild_count += 1

    def close(self) -> None:
        self._executor.submit(lambda: self._connection.close())
        self._executor.shutdown(wait=False)
