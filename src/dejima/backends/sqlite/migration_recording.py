"""Runs a migration statement by statement without committing it, and records the rows that each changes."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import apsw
from msgspec.structs import replace

from dejima.backends.sqlite.connection import open_connection, run_script
from dejima.backends.sqlite.database import open_sqlite_database
from dejima.backends.sqlite.guards import list_guarded_tables
from dejima.backends.sqlite.indexes import mark_statement
from dejima.backends.sqlite.migration_rows import (
    HiddenRowidChanges,
    add_counter_statements,
    format_rows,
    list_sequence_statements,
)
from dejima.backends.sqlite.schema import DEFINITIONS_SQL
from dejima.backends.sqlite.script_state import check_pragma
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.migrations.sources import build_source_marker
from dejima.engine.migrations.steps import (
    MAX_ROW_COUNT,
    MAX_ROWS_LENGTH,
    RecordedMigration,
    RecordedStep,
    Recording,
)
from dejima.errors import DejimaError
from dejima.model.changes import Row
from dejima.sql.definitions import ROWID_NAMES
from dejima.sql.repeatability import is_repeatable
from dejima.sql.text import quote_name, quote_names
from dejima.sql.tokens import Tokens, fold_name, split_statements, split_words

_TableName = tuple[str, str]
"""The schema and the folded name."""

_DEFINITIONS_SQL = """SELECT schema, lower(list.name), group_concat(sql, ';')
FROM pragma_table_list AS list JOIN (
    SELECT 'main' AS schema, * FROM main.sqlite_schema UNION ALL SELECT 'temp', * FROM temp.sqlite_schema
) AS objects USING (schema) WHERE list.type = 'table' AND list.name NOT GLOB 'sqlite_*'
    AND tbl_name = list.name COLLATE NOCASE GROUP BY 1, 2"""
_INDIRECT_SOURCES_SQL = (
    "SELECT lower(name) FROM pragma_table_list WHERE type <> 'table' OR schema NOT IN (?, ?)"
)
_WRITE_ACTIONS = (apsw.SQLITE_DELETE, apsw.SQLITE_INSERT, apsw.SQLITE_UPDATE)
_QUERY_KEYWORDS = ("delete", "insert", "replace", "update", "with")
_SOURCE_ENDS = ("order", "where", ";")
_COUNTER_FUNCTIONS = frozenset(("changes", "last_insert_rowid"))
_CONSTRAINT_BYPASS_PRAGMAS = ("ignore_check_constraints", "writable_schema")
_VIOLATIONS_SQL = f"PRAGMA main.integrity_check({2**31 - 1})"
_TEMPORARY_TRIGGERS_SQL = "SELECT name FROM temp.sqlite_schema WHERE type = 'trigger'"


def record_migration(path: Path, alliance: Alliance, config: PeerConfig) -> RecordedMigration:
    """Raise an error if the result violates a foreign key or breaks a rule."""
    with closing(open_connection(str(path), apsw.SQLITE_OPEN_READWRITE)) as connection:
        connection.execute("BEGIN IMMEDIATE; SAVEPOINT dejima_check")
        managed_names = set(list_guarded_tables(connection))
        script = config.migration_sql or ""
        reads_counters = not _COUNTER_FUNCTIONS.isdisjoint(split_words(script, SQLITE_SYNTAX))
        recorder = _Recorder(connection, managed_names, reads_counters=reads_counters)
        with _verify_constraints(connection, script):
            for sql in split_statements(script, SQLITE_SYNTAX):
                recorder.run_statement(sql)
        for table, *_ in connection.execute("PRAGMA foreign_key_check"):
            raise DejimaError(f"it would violate a foreign key of table {table}")
        schema_sql = "\n;".join(str(sql) for (sql,) in connection.execute(DEFINITIONS_SQL))
        migrated_config = replace(config, schema_sql=schema_sql)
        with closing(open_sqlite_database(alliance, migrated_config, None, durable=False)) as database:
            catalog = database.get_catalog()
        recording = recorder.finish_recording(managed_names.union(catalog.management_reasons))
        logged_sql = "".join(f"{mark_statement(*each)}\n;" for each in recording.list_statements()) or ";"
        connection.execute("ROLLBACK TO dejima_check")
        logged_sql += build_source_marker(
            (f"main.{quote_name(recording.old_names[table_id])}" for table_id in recording.source_ids),
            lambda name: connection.execute(f"SELECT * FROM {name}"),
        )
    changed_ids = recording.list_changed_ids() | (recorder.redefined_ids & recording.old_managed_ids)
    names = {recording.names[table_id] for table_id in changed_ids & recording.final_ids}
    return RecordedMigration(
        logged_sql,
        catalog,
        [table for name, table in catalog.tables.items() if name in names],
        list(recording.list_unmanaged_ids()),
        [recording.names[table_id] for table_id in recording.list_adopted_ids()],
    )


@contextmanager
def _verify_constraints(connection: apsw.Connection, script: str) -> Iterator[None]:
    """Raise `DejimaError` if the block, which runs `script`, adds a violation that SQLite has not refused."""
    if not any(name in script.lower() for name in _CONSTRAINT_BYPASS_PRAGMAS):
        yield
        return
    old_violations = Counter(connection.execute(_VIOLATIONS_SQL, can_cache=False))
    yield
    connection.pragma("ignore_check_constraints", False)
    connection.pragma("writable_schema", "RESET")
    for (violation,) in Counter(connection.execute(_VIOLATIONS_SQL, can_cache=False)) - old_violations:
        if violation != "ok":
            raise DejimaError(f"it would violate a constraint: {violation}")


class _Recorder:
    def __init__(self, connection: apsw.Connection, managed_names: set[str], *, reads_counters: bool) -> None:
        self._connection = connection
        self._reads_counters = reads_counters
        self._recording = Recording()
        self._definitions: dict[_TableName, str] = {}
        self._ids: dict[_TableName, int] = {}
        self._savepoint_ids: dict[str, dict[_TableName, int]] = {}
        self._hidden_changes: dict[_TableName, HiddenRowidChanges | None] = {}
        """Of the current statement."""
        self._column_names: dict[int, set[str]] = {}
        self._removed_columns: dict[int, set[str]] = defaultdict(set)
        self.redefined_ids: set[int] = set()
        """The tables in which a column has got the name of an earlier one."""
        self._update_tables()
        self._recording.old_names = dict(self._recording.names)
        self._recording.old_managed_ids = self._find_main_ids(managed_names)

    def finish_recording(self, managed_names: set[str]) -> Recording:
        self._recording.final_ids = self._find_main_ids(name for _, name in self._ids)
        self._recording.final_managed_ids = self._find_main_ids(managed_names)
        return self._recording

    def _find_main_ids(self, names: Iterable[str]) -> set[int]:
        return {self._ids["main", name] for name in names if ("main", name) in self._ids}

    def run_statement(self, sql: str) -> None:
        tokens = Tokens(sql, SQLITE_SYNTAX)
        check_pragma(tokens)
        if tokens[0] in ("savepoint", "rollback"):
            return self._run_savepoint_command(tokens)
        repeatable_sql = self._build_repeatable_sql(tokens)
        is_query, old_ids = tokens[0] in _QUERY_KEYWORDS, self._ids
        accesses = self._list_accesses(sql) if is_query or tokens[0] == "create" else set()
        old_rowid = self._connection.last_insert_rowid()
        keys = self._execute_statement(repeatable_sql or sql)
        for (trigger,) in self._connection.execute(_TEMPORARY_TRIGGERS_SQL) if not is_query else ():
            raise DejimaError(f"a migration runs without triggers, so remove the temporary trigger {trigger}")
        read_ids, written_ids = set[int](), set[int]()
        for is_write, schema, name in accesses:
            table = (schema or ("temp" if ("temp", name) in old_ids else "main"), name)
            if table in old_ids:
                (written_ids if is_write and is_query else read_ids).add(old_ids[table])
        changes_schema = not is_query or (True, "main", "sqlite_master") in accesses
        altered_ids = self._update_tables() if changes_schema else set()
        rows = {}
        for table, table_id in self._ids.items() if written_ids or tokens[0] == "create" else ():
            if table_id in written_ids:
                statements = rows[table_id] = self._list_row_statements(table, keys.get(table, set()))
                if statements or (statements == [] and tokens[0] == "insert"):  # An ignored row counts too.
                    statements += list_sequence_statements(self._connection, *table)
                if statements is not None and self._reads_counters:
                    rows[table_id] = add_counter_statements(self._connection, statements, old_rowid)
            elif table not in old_ids and tokens[tokens.find_token(0, "as")] == "as":
                rows[table_id] = self._list_row_statements(table, None)
        self._recording.steps.append(
            RecordedStep(
                repeatable_sql or sql, bool(repeatable_sql), changes_schema, altered_ids, read_ids, rows
            )
        )

    def _run_savepoint_command(self, tokens: Tokens) -> None:
        name = tokens.get_name(len(tokens.items) - 2)
        if tokens[0] == "rollback" and tokens[tokens.find_token(0, "to")] != "to":
            raise DejimaError("a migration is one transaction, so it cannot contain ROLLBACK")
        self._connection.execute(tokens.sql)
        if tokens[0] == "savepoint":
            self._savepoint_ids[name] = self._ids
        else:
            self._ids, self._definitions = self._savepoint_ids[name], self._read_definitions()
        self._recording.steps.append(RecordedStep(tokens.sql, True, False, set(), set(), {}))

    def _build_repeatable_sql(self, tokens: Tokens) -> str | None:
        """Return the statement in a form that gives each copy the same rows and rowids, if there is one."""
        if not is_repeatable(tokens):
            return None
        words = {tokens.get_name(index) for index in range(len(tokens.items) - 1)}
        if any(
            name in words for (name,) in self._connection.execute(_INDIRECT_SOURCES_SQL, ("main", "temp"))
        ):
            return None
        if not words.isdisjoint(ROWID_NAMES) and any(
            table[1] in words and not self._list_key_indexes(table) and self._create_hidden_changes(table)
            for table in self._ids
        ):
            return None  # A dump renumbers hidden rowids.
        index = tokens.find_token(0, "from")
        creates_table = tokens[0] == "create" and "table" in (tokens[1], tokens[2])
        if not (creates_table or tokens[0] == "insert") or tokens[index] != "from":
            return tokens.sql
        # New rowids follow the order of the scan, which an index of only this copy would change.
        index += 3 if tokens[index + 2] == "." else 1
        if tokens[index + 1] not in _SOURCE_ENDS:  # An alias.
            index += 2 if tokens[index + 1] == "as" else 1
        if tokens[index + 1] not in _SOURCE_ENDS or not words.isdisjoint(("distinct", "group")):
            return None
        end = tokens.items[index].end
        return f"{tokens.sql[:end]} NOT INDEXED{tokens.sql[end:]}"

    def _list_accesses(self, sql: str) -> set[tuple[bool, str | None, str]]:
        """Return (is a write, schema, name) for each table that `sql` would use."""
        accesses = set()

        def add_access(action: int, *arguments: str | None) -> int:
            name, _, schema, _ = arguments
            if name is not None and (action == apsw.SQLITE_READ or action in _WRITE_ACTIONS):
                accesses.add((action != apsw.SQLITE_READ, schema, fold_name(name)))
            return apsw.SQLITE_OK

        self._connection.authorizer = add_access
        self._connection.execute(f"EXPLAIN {sql}", can_cache=False).fetchall()
        self._connection.authorizer = None
        return accesses

    def _execute_statement(self, sql: str) -> dict[_TableName, set[Row] | None]:
        """Return the keys of the changed rows by table, or None where they are unknown."""
        keys: dict[_TableName, set[Row] | None] = defaultdict(set)
        key_indexes: dict[_TableName, list[int]] = {}
        self._hidden_changes = {}

        def add_keys(update: Any) -> None:
            table = update.database_name, fold_name(update.table_name)
            if table not in self._ids or (table_keys := keys[table]) is None:
                return
            if table not in key_indexes:
                key_indexes[table] = self._list_key_indexes(table)
                self._hidden_changes[table] = (
                    None if key_indexes[table] else self._create_hidden_changes(table)
                )
            if indexes := key_indexes[table]:
                keys[table] = None
                with suppress(apsw.RangeError):  # The hook cannot return a row with a virtual column.
                    images = filter(None, (update.old, update.new))
                    table_keys.update(tuple(image[index] for index in indexes) for image in images)
                    keys[table] = table_keys
            else:
                changes = self._hidden_changes[table]
                if changes and update.opcode != apsw.SQLITE_INSERT and (update.rowid,) not in table_keys:
                    changes.read_old_row(self._connection, update.rowid)
                    if changes.length > MAX_ROWS_LENGTH:
                        keys[table] = None
                table_keys.update(((update.rowid,), (update.rowid_new,)))
            if len(table_keys) > MAX_ROW_COUNT:
                keys[table] = None

        self._connection.preupdate_hook(add_keys)
        run_script(self._connection, sql)
        self._connection.preupdate_hook(None)
        return keys

    def _read_definitions(self) -> dict[_TableName, str]:
        rows: list[Any] = self._connection.execute(_DEFINITIONS_SQL).fetchall()
        return {(schema, name): sql for schema, name, sql in rows}

    def _update_tables(self) -> set[int]:
        """Give each table an id, and return those of the tables whose definition has changed."""
        old_definitions, self._definitions = self._definitions, self._read_definitions()
        old_ids, self._ids = self._ids, {}
        removed_ids = [old_ids[table] for table in old_ids.keys() - self._definitions.keys()]
        altered_ids, names = set(removed_ids), self._recording.names
        for table, definition in self._definitions.items():
            # Only a rename both removes and adds a name.
            table_id = self._ids[table] = old_ids.get(table, removed_ids[0] if removed_ids else len(names))
            names[table_id] = table[1]
            if definition != old_definitions.get(table):
                altered_ids.add(table_id)
                self._follow_columns(table, table_id)
        return altered_ids

    def _follow_columns(self, table: _TableName, table_id: int) -> None:
        names = {name for name, *_ in self._list_columns(table)}
        if not names.isdisjoint(self._removed_columns[table_id]):
            self.redefined_ids.add(table_id)
        self._removed_columns[table_id] |= self._column_names.setdefault(table_id, names) - names

    def _list_columns(self, table: _TableName) -> list[Any]:
        """Return the name of each column, its kind of generation and whether it is in the primary key."""
        sql = "SELECT lower(name), hidden, pk FROM pragma_table_xinfo(?2, ?1)"
        return self._connection.execute(sql, table).fetchall()

    def _list_key_indexes(self, table: _TableName) -> list[int]:
        """Return the indexes of the primary key's columns if `table` has no rowid, and otherwise none."""
        sql = "SELECT wr FROM pragma_table_list(?2) WHERE schema = ?1"
        if not self._connection.execute(sql, table).get:
            return []
        return [index for index, (*_, is_key) in enumerate(self._list_columns(table)) if is_key]

    def _create_hidden_changes(self, table: _TableName) -> HiddenRowidChanges | None:
        """`table` has a rowid. Return None if that is its primary key, which then needs no index."""
        rows = self._list_columns(table)
        key_columns = [name for name, _, is_key in rows if is_key]
        sql = "SELECT 1 FROM pragma_index_list(?2, ?1) WHERE origin = 'pk'"
        if key_columns and not self._connection.execute(sql, table).get:
            return None
        return HiddenRowidChanges(
            ".".join(map(quote_name, table)),
            _select_rowid_name([name for name, *_ in rows]),
            [name for name, generation, _ in rows if not generation],
            key_columns,
        )

    def _list_row_statements(self, table: _TableName, keys: set[Row] | None) -> list[str] | None:
        """Return statements that replace the rows with `keys`, or else all, with their current images."""
        rows = self._list_columns(table)
        names = [name for name, *_ in rows]
        columns = [name for name, generation, _ in rows if not generation]
        if not (key_columns := [names[index] for index in self._list_key_indexes(table)]):
            key_columns = [_select_rowid_name(names)]
            columns += key_columns
        target, key_sql = ".".join(map(quote_name, table)), quote_names(key_columns)
        conditions = (
            ["true"] if keys is None else [f"({key_sql}) IN ({values})" for values in format_rows(keys)]
        )
        if changes := None if keys is None else self._hidden_changes.get(table):
            statements = list(changes.list_deletes())
        else:
            statements = [f"DELETE FROM {target} WHERE {condition}" for condition in conditions]
        queries = (f"SELECT {quote_names(columns)} FROM {target} WHERE {each}" for each in conditions)
        images: Iterable[Row] = (
            row for sql in queries for row in self._connection.execute(sql, can_cache=False)
        )
        if keys is not None:
            images = _skip_repeated_keys(images, list(map(columns.index, key_columns)))
        length = 0
        for values in format_rows(images):
            plain_insert = f"INSERT INTO {target} ({quote_names(columns)}) {values}"
            statements.append(changes.build_insert(values) if changes else plain_insert)
            if (length := length + len(values)) > MAX_ROWS_LENGTH:
                return None
        return statements


def _skip_repeated_keys(rows: Iterable[Row], key_indexes: list[int]) -> Iterator[Row]:
    """Under a collation, both the old and the new key may select a row."""
    keys = set()
    for row in rows:
        if (key := tuple(row[index] for index in key_indexes)) not in keys:
            keys.add(key)
            yield row


def _select_rowid_name(columns: list[str]) -> str:
    return next(alias for alias in ROWID_NAMES if alias not in columns)
