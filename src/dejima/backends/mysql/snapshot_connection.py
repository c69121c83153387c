"""A read transaction on a MySQL database."""

from collections.abc import Iterator

from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.dialect import NUMERIC_TEXT_TYPES
from dejima.backends.mysql.installation import list_table_names
from dejima.backends.mysql.own_tables import RESULTS_TABLE, join_parts
from dejima.backends.mysql.statements import OWN_PREFIX
from dejima.backends.mysql.values import format_literal
from dejima.engine.copies.read_snapshots import SnapshotConnection
from dejima.sql.tokens import fold_name

_BEGIN_SQL = "SET net_write_timeout = 3600; START TRANSACTION READ ONLY"


class MysqlSnapshotConnection(SnapshotConnection):
    table_prefix = OWN_PREFIX
    numeric_text_types = NUMERIC_TEXT_TYPES

    def __init__(self, url: str) -> None:
        self._connection = Connection(url)
        self._connection.execute(_BEGIN_SQL)
        self.stream_rows, self.close = self._connection.stream_rows, self._connection.close

    def scan_results(self, prefix: bytes) -> Iterator[bytes]:
        rows = self.stream_rows(
            f"SELECT key_digest, whole.value FROM {RESULTS_TABLE} AS head JOIN {RESULTS_TABLE} AS whole "
            f"USING (key_digest) WHERE head.part = 0 "
            f"AND left(head.value, {len(prefix)}) = {format_literal(prefix)} ORDER BY key_digest, whole.part"
        )
        return (result for _, result in join_parts(rows))

    def read_column_names(self, table: str) -> set[str]:
        sql = "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = DATABASE()"
        return {fold_name(column) for name, column in self.stream_rows(sql) if fold_name(name) == table}

    def has_tables(self) -> bool:
        return bool(list_table_names(self._connection))
