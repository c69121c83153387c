"""The peer's own tables. A long value has several parts, so that no write exceeds `max_allowed_packet`."""

from collections.abc import Iterable, Iterator
from hashlib import sha256
from itertools import groupby
from operator import itemgetter
from typing import Any

from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.statements import OWN_PREFIX
from dejima.engine.absent_members import ABSENT_MEMBER_TABLE
from dejima.model.changes import Row
from dejima.sql.text import quote_text

FORMAT_VERSION = 1
CAPTURE_TABLE, COMMITS_TABLE = f"{OWN_PREFIX}capture", f"{OWN_PREFIX}commits"
METADATA_TABLE, RESULTS_TABLE = f"{OWN_PREFIX}metadata", f"{OWN_PREFIX}results"
RECEIPTS_TABLE = f"{OWN_PREFIX}receipts"
_TEXT = "VARCHAR(255) CHARACTER SET utf8mb4 COLLATE utf8mb4_bin NOT NULL"
_PART = "part INT NOT NULL, value MEDIUMBLOB NOT NULL"
OWN_TABLES = {
    # Only an open trial has rows here.
    CAPTURE_TABLE: f"""id BIGINT AUTO_INCREMENT PRIMARY KEY, table_name {_TEXT},
        old_image LONGTEXT CHARACTER SET ascii, new_image LONGTEXT CHARACTER SET ascii""",
    ABSENT_MEMBER_TABLE: f"name {_TEXT} PRIMARY KEY, reason {_TEXT}",
    METADATA_TABLE: f"name {_TEXT}, {_PART}, PRIMARY KEY (name, part)",
    RESULTS_TABLE: f"""key_digest BINARY(32) NOT NULL, stored_at DOUBLE NOT NULL, {_PART},
        PRIMARY KEY (key_digest, part), INDEX (stored_at)""",
    RECEIPTS_TABLE: f"""key_digest BINARY(32) NOT NULL, receipt_part VARBINARY(2048) NOT NULL,
        stored_at DOUBLE NOT NULL, {_PART},
        PRIMARY KEY (key_digest, receipt_part, part), INDEX (stored_at)""",
    # The feed entry of each applied batch, by the position of its last commit.
    COMMITS_TABLE: f"""position BIGINT NOT NULL, applied_at DOUBLE NOT NULL, {_PART},
        PRIMARY KEY (position, part)""",
}
_PART_BYTES = 1 << 19


def compute_digest(key: str) -> bytes:
    return sha256(key.encode()).digest()


def format_digest(key: str) -> str:
    """Return the literal of a `key_digest`."""
    return f"x'{compute_digest(key).hex()}'"


def list_part_rows(prefix_sql: str, value: bytes) -> list[str]:
    """Return the VALUES rows of `value`. `prefix_sql` has the columns before `part`."""
    parts = enumerate(value[start : start + _PART_BYTES] for start in range(0, len(value) or 1, _PART_BYTES))
    return [f"({prefix_sql}, {index}, x'{part.hex()}')" for index, part in parts]


def join_parts(rows: Iterable[Row]) -> Iterator[tuple[Any, bytes]]:
    """Yield the key and the whole value from (key, part's value) rows in the order of the primary key."""
    return ((key, b"".join(map(itemgetter(1), parts))) for key, parts in groupby(rows, itemgetter(0)))


def read_metadata(connection: Connection, name: str) -> bytes:
    sql = f"SELECT value FROM {METADATA_TABLE} WHERE name = {quote_text(name)} ORDER BY part"
    return b"".join(value for (value,) in connection.fetch_rows(sql))


def list_metadata_writes(name: str, value: bytes) -> list[str]:
    inserts = (
        f"INSERT INTO {METADATA_TABLE} VALUES {row}" for row in list_part_rows(quote_text(name), value)
    )
    return [f"DELETE FROM {METADATA_TABLE} WHERE name = {quote_text(name)}", *inserts]


def read_position(connection: Connection) -> int:
    return int(connection.fetch_value(f"SELECT max(position) FROM {COMMITS_TABLE}") or 0)
