"""Creates a member's schema, and checks that the peer can manage an existing one."""

import re
from collections import deque
from contextlib import closing
from pathlib import Path

import apsw
from msgspec.structs import replace

from dejima.backends.sqlite.access import Inspector
from dejima.backends.sqlite.connection import open_writer, run_script
from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.backends.sqlite.guards import install_guards, list_guarded_tables
from dejima.backends.sqlite.schema import PROTOCOL_TABLES, StoredTable, list_table_names, read_catalog
from dejima.backends.sqlite.script_state import discard_script_state
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.backends.sqlite.triggers import create_trigger_copies
from dejima.config.model import PeerConfig
from dejima.engine.migrations.table_selection import TableGraph, remove_column_names, select_managed_tables
from dejima.engine.origin import ORIGIN_FUNCTION, find_origin_readers
from dejima.engine.refusals import StepError
from dejima.errors import ConfigurationError, DejimaError
from dejima.sql.catalog import Catalog
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name, split_statements, split_words

_INTERNAL_TABLE_PATTERN = re.compile(r"CREATE TABLE sqlite_(sequence|stat\d)\s*\(")
"""The shell's `.schema` prints these statements, although only SQLite may run them."""


def create_schema(connection: apsw.Connection, config: PeerConfig) -> None:
    """Run schema.sql if the database is empty. It is one transaction even if it has BEGIN and COMMIT."""
    if config.schema_sql is None or connection.execute("SELECT count(*) FROM sqlite_schema").get:
        return
    connection.config(apsw.SQLITE_DBCONFIG_ENABLE_TRIGGER, 1)
    connection.create_scalar_function(ORIGIN_FUNCTION, lambda *_: config.name, 0)
    try:
        # After an error the caller closes the connection. A ROLLBACK could fail and hide that error.
        connection.execute("BEGIN")
        connection.pragma("defer_foreign_keys", True)
        with discard_script_state(connection):
            run_script(connection, _remove_internal_tables(config.schema_sql))
        connection.execute("COMMIT")
        connection.pragma("writable_schema", "RESET")  # A dump inserts virtual tables into sqlite_schema.
    except (apsw.SQLError, apsw.ConstraintError, apsw.MismatchError, apsw.BindingsError, ValueError) as error:
        file = config.file.removesuffix("peer.toml") + "schema.sql"
        raise ConfigurationError(file, "SQL", str(error), "correct the statement for SQLite") from None
    connection.pragma("wal_checkpoint", "TRUNCATE")  # A restart would otherwise read all the loaded pages.
    connection.config(apsw.SQLITE_DBCONFIG_ENABLE_TRIGGER, 0)


def _remove_internal_tables(script: str) -> str:
    if not _INTERNAL_TABLE_PATTERN.search(script):
        return script
    return ";\n".join(
        sql for sql in split_statements(script, SQLITE_SYNTAX) if not _INTERNAL_TABLE_PATTERN.match(sql)
    )


def read_origin_readers(connection: apsw.Connection, config: PeerConfig) -> frozenset[str]:
    """Like `find_origin_readers`, for the schema of `connection`."""
    rows = connection.execute("SELECT iif(type = 'view', name, ''), sql FROM sqlite_schema WHERE sql NOTNULL")
    return find_origin_readers(config, [(str(name), str(sql)) for name, sql in rows], SQLITE_SYNTAX)


def read_managed_catalog(
    connection: apsw.Connection, tables: dict[str, StoredTable], config: PeerConfig
) -> Catalog:
    """Return the catalog of those `tables` that the peer manages."""
    existing = list(map(fold_name, list_table_names(connection, "table", "virtual", "shadow")))
    for name in config.exempt_tables:
        if fold_name(name) not in existing:
            cause = f"no such table: {name}"
            raise ConfigurationError(config.file, "exempt_tables", cause, "correct or remove the name")
    catalog = read_catalog(connection, tables.values(), SQLITE_DIALECT)
    reasons = select_managed_tables(config, _build_table_graph(catalog, list_guarded_tables(connection)))
    return replace(
        catalog,
        tables={name: table for name, table in catalog.tables.items() if name in reasons},
        management_reasons=reasons,
        unmanaged_tables=frozenset(tables.keys() - reasons),
    )


def _build_table_graph(catalog: Catalog, guarded_tables: list[str]) -> TableGraph:
    tables = catalog.tables
    code = {name: "\n;".join(trigger.sql for trigger in table.triggers) for name, table in tables.items()}
    for name, sql in catalog.views.items():
        triggers = (trigger.sql for trigger in catalog.view_triggers.get(name, ()))
        code[name] = "\n;".join([remove_column_names(sql, SQLITE_SYNTAX), *triggers])

    def find_relations(sql: str) -> set[str]:
        words = [
            "",
            "",
            *(word.strip("'") for word in split_words(sql, SQLITE_SYNTAX)),
        ]  # A string can be a name.
        triples = zip(words, words[1:], words[2:], strict=False)
        return code.keys() & {word for schema, dot, word in triples if dot != "." or schema == "main"}

    keys = [(name, key.parent_table) for name, table in tables.items() for key in table.foreign_keys]
    return TableGraph(SQLITE_SYNTAX, tables, guarded_tables, keys, code, find_relations)


def check_tables(tables: dict[str, StoredTable], managed: dict[str, StoredTable], file: str) -> None:
    for name, table in tables.items():
        if name in managed and table.has_virtual_columns and table.rowid_column is None:
            cause = f"table {name} is WITHOUT ROWID and has a VIRTUAL generated column"
            raise ConfigurationError(file, "database", cause, "make the column STORED, or exempt the table")
        if any(ORIGIN_FUNCTION in check.lower() for check in table.definition.checks):
            cause = (
                f"a CHECK of table {name} calls {ORIGIN_FUNCTION}(), which a stored row does not determine"
            )
            raise ConfigurationError(file, "database", cause, "test that in a trigger")
        for key in table.definition.foreign_keys:
            if (name in managed) != (key.parent_table in managed):
                cause = f"a foreign key links {name} to {key.parent_table}, and one is exempt or missing"
                raise ConfigurationError(file, "exempt_tables", cause, "exempt both tables or neither")
            if name in managed and len(key.columns) != len(key.parent_columns):
                cause = f"a foreign key of {name} does not match the primary key of {key.parent_table}"
                raise ConfigurationError(file, "database", cause, "name the parent columns in REFERENCES")


def check_encoding(connection: apsw.Connection, tables: dict[str, StoredTable], file: str) -> None:
    """Refuse text that is not UTF-8. Its row could not be captured, so no statement could repair it later."""

    def is_valid(table: str, columns: str) -> bool:
        try:
            deque(connection.execute(f"SELECT {columns} FROM main.{quote_name(table)}", can_cache=False), 0)
        except UnicodeDecodeError:
            return False
        return True

    for name, table in tables.items():
        if not is_valid(name, "*"):
            columns = [column for column in table.layout.columns if not is_valid(name, quote_name(column))]
            cause = f"table {name} has text that is not valid UTF-8, in {columns=}"
            fix = "convert its encoding, store it as a BLOB with CAST, or exempt the table"
            raise ConfigurationError(file, "database", cause, fix)


def copy_triggers(
    connection: apsw.Connection,
    catalog: Catalog,
    tables: dict[str, StoredTable],
    inspector: Inspector,
    file: str,
) -> None:
    """Create the TEMP copy of each trigger, and refuse one that reaches a table outside `tables`."""
    create_trigger_copies(connection, catalog, tables)
    for name, table in tables.items():
        if not table.definition.triggers:
            continue
        assignments = ", ".join(f"{quote_name(column)} = NULL" for column in table.list_insertable_columns())
        try:
            inspector.inspect_statement(f"INSERT INTO {quote_name(name)} DEFAULT VALUES")
            inspector.inspect_statement(f"UPDATE {quote_name(name)} SET {assignments}")
            inspector.inspect_statement(f"DELETE FROM {quote_name(name)}")
        except (StepError, apsw.SQLError) as error:
            cause = f"a trigger on table {name} cannot run: {error}"
            fix = "correct the trigger, or exempt all of its tables or none"
            raise ConfigurationError(file, "exempt_tables", cause, fix) from None


def uninstall_objects(path: Path, peer_name: str) -> None:
    try:
        with closing(open_writer(str(path), durable=True)) as connection, connection:
            install_guards(connection, [], peer_name)
            for table in PROTOCOL_TABLES:
                connection.execute(f"DROP TABLE IF EXISTS {table}")
    except apsw.Error as error:
        raise DejimaError(f"cannot remove the peer's tables from {path}: {error}") from None
