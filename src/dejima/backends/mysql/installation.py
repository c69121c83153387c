"""Creates a member's schema, and installs and removes the peer's tables and triggers."""

import re
import zlib
from collections.abc import Iterator
from contextlib import closing
from uuid import uuid4

from dejima.backends.mysql.catalog import ROUTINES_SQL, TRIGGERS_SQL, MemberSchema, StoredTable, read_triggers
from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.errors import CASCADE_ERROR, DIRECT_WRITE_ERROR, INEXACT_JSON_ERROR, ServerError
from dejima.backends.mysql.member_code import IS_WRITER_SQL, WRITER_LOCK_SQL
from dejima.backends.mysql.own_tables import (
    CAPTURE_TABLE,
    COMMITS_TABLE,
    FORMAT_VERSION,
    OWN_TABLES,
    list_metadata_writes,
    read_metadata,
)
from dejima.backends.mysql.statements import OWN_PREFIX
from dejima.backends.mysql.values import NULL_FIELD
from dejima.config.model import PeerConfig
from dejima.engine.commits.metadata import INSTALLATION_ID
from dejima.engine.migrations.unlogged_tables import UNLOGGED_TABLES, decode_names, encode_names
from dejima.errors import ConfigurationError, DatabaseUnavailableError, DejimaError, FormatVersionError
from dejima.rules.locks.schema import PASSIVE_ACTIONS
from dejima.sql.text import quote_name, quote_text

MIN_PACKET_BYTES = 4 << 20
_MIN_VERSIONS = {"MariaDB": (10, 11), "MySQL": (8, 0, 31)}
_WRITER_LOCK_TIMEOUT_SECONDS = 2
_WRITER_SETTINGS_SQL = """SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED;
SET autocommit = 0, innodb_lock_wait_timeout = 1, lock_wait_timeout = 1, wait_timeout = 60"""
"""`wait_timeout` frees the writer lock of a peer whose machine has lost power."""
_FORMAT_METADATA = "format_version"
_INCOMPLETE_SCHEMA_TABLE = f"{OWN_PREFIX}incomplete_schema"
_DELIMITER_PATTERN = re.compile(r"^[ \t]*DELIMITER[ \t]+(\S+)[ \t\r]*$", re.IGNORECASE | re.MULTILINE)


def connect_writer(url: str) -> Connection:
    """Return a connection without autocommit that holds the lock which the guards require."""
    connection = Connection(url)
    sql = f"{_WRITER_SETTINGS_SQL}; SELECT GET_LOCK({WRITER_LOCK_SQL}, {_WRITER_LOCK_TIMEOUT_SECONDS})"
    if connection.fetch_value(sql) != 1:
        connection.close()
        raise DatabaseUnavailableError("another peer is using the database")
    return connection


def list_server_errors(connection: Connection, file: str, *, durable: bool) -> list[ConfigurationError]:
    [(version, flush_mode, packet_bytes, has_binary_log, is_trusted, log_format)] = connection.fetch_rows(
        "SELECT @@version, @@innodb_flush_log_at_trx_commit, @@max_allowed_packet, @@log_bin, "
        "@@log_bin_trust_function_creators, @@binlog_format"
    )
    product = "MariaDB" if connection.is_mariadb else "MySQL"
    problems = []
    if tuple(map(int, re.findall(r"\d+", version)[:3])) < _MIN_VERSIONS[product]:
        minimum = ".".join(map(str, _MIN_VERSIONS[product]))
        problems.append((f"the server has version {version}", f"use {product} {minimum} or later"))
    if durable and flush_mode not in (1, 3):
        cause = f"with innodb_flush_log_at_trx_commit = {flush_mode}, a crash loses acknowledged commits"
        problems.append((cause, "set it to 1"))
    if packet_bytes < MIN_PACKET_BYTES:
        problems.append((f"max_allowed_packet is {packet_bytes}", f"set it to at least {MIN_PACKET_BYTES}"))
    if has_binary_log and log_format == "STATEMENT":
        problems.append(("binlog_format is STATEMENT, so a replica would run the guards", "set it to ROW"))
    if has_binary_log and not is_trusted:
        cause = "with a binary log, creating a trigger needs the SUPER privilege"
        problems.append((cause, "set log_bin_trust_function_creators to 1"))
    return [ConfigurationError(file, "database", *problem) for problem in problems]


def list_table_names(connection: Connection) -> list[str]:
    return [name for (name,) in connection.fetch_rows("SHOW TABLES")]


def run_script(url: str, script: str) -> None:
    """Run `script` as the `mysql` client would, under the server's default settings."""
    with closing(Connection(url)) as connection:
        connection.execute("SET NAMES utf8mb4, sql_mode = DEFAULT")
        parts = [";", *_DELIMITER_PATTERN.split(script)]
        for delimiter, text in zip(parts[::2], parts[1::2], strict=True):
            for sql in filter(str.strip, [text] if delimiter == ";" else text.split(delimiter)):
                connection.execute(sql)


def create_schema(connection: Connection, config: PeerConfig) -> None:
    """Run schema.sql if the database is empty. DDL is not atomic, so a table marks an unfinished run."""
    file, names = config.file.removesuffix("peer.toml") + "schema.sql", list_table_names(connection)
    if _INCOMPLETE_SCHEMA_TABLE in names:
        fix = "drop and create the database, so that schema.sql runs again"
        raise ConfigurationError(file, "SQL", "an earlier run of this script was interrupted", fix)
    if names or not config.schema_sql:
        return
    old_routines = connection.fetch_rows(ROUTINES_SQL)
    connection.execute(f"CREATE TABLE {_INCOMPLETE_SCHEMA_TABLE} (id INT PRIMARY KEY)")
    try:
        run_script(connection.url, config.schema_sql)
        with closing(Connection(connection.url)) as other:
            for trigger in read_triggers(other):
                for sql in trigger.list_wrapping_statements():
                    other.execute(sql)
    except ServerError as error:
        drops = [
            f"DROP {row[3]} {quote_name(row[0])}"
            for row in connection.fetch_rows(ROUTINES_SQL)
            if row not in old_routines
        ]
        for name, kind in connection.fetch_rows("SHOW FULL TABLES"):
            drops.append(f"DROP {'VIEW' if kind == 'VIEW' else 'TABLE'} {quote_name(name)}")
        connection.execute(";".join(["SET foreign_key_checks = 0", *drops]))
        raise ConfigurationError(file, "SQL", str(error), "correct the statement for MySQL") from None
    connection.execute(f"DROP TABLE {_INCOMPLETE_SCHEMA_TABLE}")


def create_own_tables(connection: Connection) -> None:
    """`COMMITS_TABLE` comes last, so it exists only if the others and the metadata do."""
    if COMMITS_TABLE not in list_table_names(connection):
        *others, last = (
            f"CREATE TABLE IF NOT EXISTS {name} ({sql}) ENGINE = InnoDB" for name, sql in OWN_TABLES.items()
        )
        writes = list_metadata_writes(INSTALLATION_ID, uuid4().bytes)
        writes += list_metadata_writes(_FORMAT_METADATA, b"%d" % FORMAT_VERSION)
        connection.execute(";".join([*others, *writes, "COMMIT", last]))
    if (version := int(read_metadata(connection, _FORMAT_METADATA))) != FORMAT_VERSION:
        raise FormatVersionError("the MySQL database", version, FORMAT_VERSION)


def _build_signal(condition: str, number: int, message: str) -> str:
    items = f"MYSQL_ERRNO = {number}, MESSAGE_TEXT = {quote_text(message[:128])}"
    return f"IF {condition} THEN SIGNAL SQLSTATE '45000' SET {items}; END IF;"


def _list_json_columns(table: StoredTable, event: str) -> Iterator[tuple[str, str]]:
    """Yield the name of each column that MySQL stores in binary form, and a test that `event` changes it.

    A replay starts from text, so a trial must store only values that their own text yields.
    """
    for column in table.definition.columns if event != "DELETE" else ():
        if column.declared_type == "json" and not column.is_generated:
            name = quote_name(column.name)
            is_changed = f"NOT (CAST(OLD.{name} AS CHAR) <=> CAST(NEW.{name} AS CHAR))"
            yield name, is_changed if event == "UPDATE" else "TRUE"


def _build_guard(table: StoredTable, event: str, peer: str) -> str:
    """Also refuse a write that would cascade, because a foreign-key action fires no trigger."""
    message = f"write through the dejima peer {peer}, which manages table {table.declared_name}"
    statements = [_build_signal(f"NOT ({IS_WRITER_SQL})", DIRECT_WRITE_ERROR, message)]
    for name, is_changed in _list_json_columns(table, event):
        parsed = f"CAST(CAST(NEW.{name} AS CHAR) AS JSON)"  # A decimal or a time becomes what its text means.
        statements.append(f"IF @@foreign_key_checks AND {is_changed} THEN SET NEW.{name} = {parsed}; END IF;")
    for child, key in table.cascading_keys if event != "INSERT" else ():
        if (key.on_update if event == "UPDATE" else key.on_delete) in PASSIVE_ACTIONS:
            continue
        pairs = [tuple(map(quote_name, each)) for each in zip(key.columns, key.parent_columns, strict=True)]
        matches = " AND ".join(f"child.{column} = OLD.{parent}" for column, parent in pairs)
        condition = f"EXISTS (SELECT 1 FROM {quote_name(child)} AS child WHERE {matches})"
        message = f"a foreign-key action would change rows of {child}; change them first"
        signal = _build_signal(condition, CASCADE_ERROR, message)
        changes = (f"NOT (CAST(OLD.{name} AS BINARY) <=> CAST(NEW.{name} AS BINARY))" for _, name in pairs)
        test = f" AND ({' OR '.join(changes)})" if event == "UPDATE" else ""
        statements.append(f"IF @@foreign_key_checks{test} THEN {signal} END IF;")
    return f"BEGIN {' '.join(statements)} END"


def _build_skipped_update_test(table: StoredTable) -> str:
    """MariaDB does not store an otherwise unchanged row, although NEW has the current time.

    The times are compared as text, because `<=>` with a TIMESTAMP of NEW is false for equal values.
    """
    key = " AND ".join(f"{name} = NEW.{name}" for name in map(quote_name, table.definition.primary_key))
    names = map(quote_name, sorted(table.self_updating_columns))
    is_stored = " AND ".join(f"CAST({name} AS CHAR) <=> CAST(NEW.{name} AS CHAR)" for name in names)
    return f"EXISTS (SELECT 1 FROM {quote_name(table.declared_name)} WHERE {key} AND NOT ({is_stored}))"


def _build_capture(table: StoredTable, event: str, is_mariadb: bool) -> str:
    columns = list(zip(table.definition.columns, table.codecs, strict=True))

    def encode_image(row: str) -> str:
        fields = (codec.encoding_sql.format(f"{row}.{quote_name(column.name)}") for column, codec in columns)
        items = (f"IFNULL(CAST({field} AS CHAR CHARACTER SET ascii), '{NULL_FIELD}')" for field in fields)
        return f"CONCAT_WS(',', {', '.join(items)})"

    statements = []
    for name, is_changed in _list_json_columns(table, event):
        text, message = (
            f"CAST(NEW.{name} AS CHAR)",
            f"a number in column {name} changes when its text is parsed",
        )
        condition = f"{is_changed} AND CAST(CAST({text} AS JSON) AS CHAR) <> {text}"
        statements.append(_build_signal(condition, INEXACT_JSON_ERROR, message))
    old = "NULL" if event == "INSERT" else encode_image("OLD")
    new = "NULL" if event == "DELETE" else encode_image("NEW")
    if is_mariadb and event == "UPDATE" and table.self_updating_columns:
        new = f"IF({_build_skipped_update_test(table)}, {old}, {new})"
    statements.append(
        f"INSERT INTO {CAPTURE_TABLE} VALUES (NULL, {quote_text(table.definition.name)}, {old}, {new});"
    )
    return f"IF @@foreign_key_checks THEN {' '.join(statements)} END IF"


def _list_triggers(table: StoredTable, peer: str, is_mariadb: bool) -> Iterator[tuple[str, str, str]]:
    """Yield the timing, the event and the body of each of the peer's triggers."""
    for event in ("INSERT", "UPDATE", "DELETE"):
        yield "BEFORE", event, _build_guard(table, event, peer)
    for event in ("INSERT", "UPDATE", "DELETE"):
        yield "AFTER", event, _build_capture(table, event, is_mariadb)


def install_triggers(connection: Connection, schema: MemberSchema, peer: str) -> None:
    """Make exactly the managed tables refuse direct writes. Old triggers are dropped last.

    A guard is the last BEFORE trigger, and the capture the first AFTER trigger, so both see the final row.
    """
    rows = connection.fetch_rows(TRIGGERS_SQL)
    own_names = {row[1] for row in rows if row[1].startswith(OWN_PREFIX)}
    names_by_event: dict[tuple[str, ...], list[str]] = {}
    for table_name, name, timing, event, *_ in rows:
        names_by_event.setdefault((table_name, timing, event), []).append(name)
    creations, kept_names, new_tables = [], set(), set()
    for table in schema.tables.values():
        for timing, event, body in _list_triggers(table, peer, schema.is_mariadb):
            names = names_by_event.get((table.declared_name, timing, event), [])
            if timing == "BEFORE" and own_names.isdisjoint(names):
                new_tables.add(table.definition.name)
            prefix = f"{OWN_PREFIX}{zlib.crc32(f'{table.declared_name} {event} {body}'.encode()):08x}_"
            if names and (name := names[-1 if timing == "BEFORE" else 0]).startswith(prefix):
                kept_names.add(name)
                continue
            order = f"PRECEDES {quote_name(names[0])} " if names and timing == "AFTER" else ""
            header = f"{prefix}{uuid4().hex[:12]} {timing} {event} ON {quote_name(table.declared_name)}"
            creations.append(f"CREATE TRIGGER {header} FOR EACH ROW {order}{body}")
    if new_tables and own_names:
        new_tables |= decode_names(read_metadata(connection, UNLOGGED_TABLES))
        connection.execute(
            ";".join([*list_metadata_writes(UNLOGGED_TABLES, encode_names(new_tables)), "COMMIT"])
        )
    for sql in [*creations, *(f"DROP TRIGGER {name}" for name in sorted(own_names - kept_names))]:
        connection.execute(sql)


def uninstall_objects(url: str) -> None:
    """The wrappers of the member's triggers stay. Without the peer, they have no effect."""
    try:
        with closing(connect_writer(url)) as connection:
            connection.execute(
                f"DROP TABLE IF EXISTS {COMMITS_TABLE}"
            )  # Direct writes end the log's validity.
            for row in connection.fetch_rows(TRIGGERS_SQL):
                if row[1].startswith(OWN_PREFIX):
                    connection.execute(f"DROP TRIGGER {row[1]}")
            connection.execute(f"DROP TABLE IF EXISTS {', '.join(OWN_TABLES)}")
    except (ServerError, DatabaseUnavailableError) as error:
        raise DejimaError(f"cannot remove the peer's tables and triggers: {error}") from None
