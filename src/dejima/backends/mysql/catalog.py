"""Reads a member's schema, and refuses the managed tables that the peer cannot capture or replay."""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from msgspec.structs import replace

from dejima.backends.mysql import domains
from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.dialect import MYSQL_DIALECT
from dejima.backends.mysql.member_code import CodeAnalyzer, MemberTrigger
from dejima.backends.mysql.statements import OWN_PREFIX
from dejima.backends.mysql.stored_views import read_views
from dejima.backends.mysql.syntax import standardize_sql
from dejima.backends.mysql.values import CODECS, ValueCodec, get_base_type
from dejima.config.model import PeerConfig
from dejima.engine.backend import RowLayout
from dejima.engine.migrations.table_selection import TableGraph, remove_column_names, select_managed_tables
from dejima.errors import ConfigurationError
from dejima.rules.locks.schema import has_action
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column, ForeignKey, Index, Table, Trigger
from dejima.sql.errors import StatementError
from dejima.sql.parsing import parse_sql
from dejima.sql.text import quote_name, quote_text
from dejima.sql.tokens import fold_name

AUTO_INCREMENT_DEFAULT = "next_auto_increment()"
_LITERAL_DEFAULT_PATTERN = re.compile(r"-?\d+(\.\d+)?|'[^\\]*'")
_TABLES_SQL = """SELECT table_name, table_type, engine, create_options FROM information_schema.tables
WHERE table_schema = DATABASE()"""
_COLUMNS_SQL = """SELECT table_name, column_name, CAST(column_type AS CHAR), is_nullable,
CAST(column_default AS CHAR), extra, collation_name
FROM information_schema.columns WHERE table_schema = DATABASE() ORDER BY ordinal_position"""
_INDEXES_SQL = """SELECT table_name, index_name, non_unique, column_name, sub_part
FROM information_schema.statistics WHERE table_schema = DATABASE() ORDER BY index_name, seq_in_index"""
_KEY_COLUMNS_SQL = """SELECT table_name, constraint_name, column_name,
CASE WHEN referenced_table_schema = DATABASE() THEN '' ELSE referenced_table_schema || '.' END
    || referenced_table_name, referenced_column_name FROM information_schema.key_column_usage
WHERE table_schema = DATABASE() AND referenced_table_name IS NOT NULL
ORDER BY constraint_name, ordinal_position"""
KEY_ACTIONS_SQL = """SELECT table_name, constraint_name, update_rule, delete_rule, referenced_table_name
FROM information_schema.referential_constraints WHERE constraint_schema = DATABASE()"""
_CHECKS_SQL = """SELECT table_name, check_clause FROM information_schema.check_constraints {}
WHERE constraint_schema = DATABASE() ORDER BY constraint_name"""
TRIGGERS_SQL = """SELECT event_object_table, trigger_name, action_timing, event_manipulation, definer,
CAST(action_statement AS CHAR) FROM information_schema.triggers WHERE trigger_schema = DATABASE()
ORDER BY event_object_table, action_timing, event_manipulation, action_order"""
ROUTINES_SQL = """SELECT routine_name, routine_definition, sql_mode, routine_type
FROM information_schema.routines WHERE routine_schema = DATABASE()"""


class StoredTable(NamedTuple):
    """What capture and replay need of one managed table."""

    definition: Table
    declared_name: str
    codecs: tuple[ValueCodec, ...]
    self_updating_columns: frozenset[str]
    """Those with ON UPDATE CURRENT_TIMESTAMP."""
    cascading_keys: list[tuple[str, ForeignKey]]
    """The declared name of the child and each foreign key whose action would change its rows."""

    @property
    def layout(self) -> RowLayout:
        return RowLayout(
            tuple(column.name for column in self.definition.columns), self.definition.primary_key
        )


def _fetch_by_table(connection: Connection, sql: str) -> dict[str, list[Any]]:
    rows = defaultdict(list)
    for name, *values in connection.fetch_rows(sql):
        rows[fold_name(name)].append(values)
    return rows


def _convert_default(default: str | None, extra: str, is_mariadb: bool) -> str | None:
    """An expression becomes a call that no analysis evaluates, because the catalog garbles its escapes."""
    if "auto_increment" in extra:
        return AUTO_INCREMENT_DEFAULT
    if default is None or (is_mariadb and default == "NULL"):
        return None
    if default.lower().startswith("current_timestamp"):
        return "current_timestamp"
    if not (is_mariadb or "default_generated" in extra):
        return quote_text(default)
    return default if _LITERAL_DEFAULT_PATTERN.fullmatch(default) else f"expression({quote_text(default)})"


def read_triggers(connection: Connection) -> list[MemberTrigger]:
    """Return the member's triggers in firing order. Only SHOW CREATE TRIGGER has their exact text."""
    triggers = []
    for table, name, timing, event, definer, _ in connection.fetch_rows(TRIGGERS_SQL):
        if not name.startswith(OWN_PREFIX):
            [(_, sql_mode, sql, _, collation, *_)] = connection.fetch_rows(
                f"SHOW CREATE TRIGGER {quote_name(name)}"
            )
            header = r"\sFOR\s+EACH\s+ROW\b\s*((FOLLOWS|PRECEDES)\s+(`[^`]*`|\S+)\s+)?"
            body = re.split(header, sql, maxsplit=1, flags=re.IGNORECASE)[-1]
            triggers.append(MemberTrigger(name, table, timing, event, body, sql_mode, definer, collation))
    return triggers


def read_table_definitions(connection: Connection, tables: Mapping[str, StoredTable]) -> dict[str, bytes]:
    """Return each CREATE TABLE by table name. MariaDB prints a binary default raw, so it may not be UTF-8."""
    names = (table.declared_name.replace("`", "``") for table in tables.values())
    queries = ["SET character_set_results = binary", *(f"SHOW CREATE TABLE `{name}`" for name in names)]
    try:
        results = connection.execute(";".join(queries))[1:]
    finally:
        if not connection.is_closed:
            connection.execute("SET character_set_results = utf8mb4")
    return {name: result.rows[0][1] for name, result in zip(tables, results, strict=True)}


class MemberSchema:
    def __init__(self, connection: Connection, config: PeerConfig) -> None:
        """Raise `ConfigurationError` for an unknown table in `config`. See also `list_errors`."""
        self._config, self.is_mariadb = config, connection.is_mariadb
        self._relations = _fetch_by_table(connection, _TABLES_SQL)
        self.declared_names = {fold_name(row[0]): row[0] for row in connection.fetch_rows(_TABLES_SQL)}
        self._columns = _fetch_by_table(connection, _COLUMNS_SQL)
        self._indexes = _fetch_by_table(connection, _INDEXES_SQL)
        join = "JOIN information_schema.table_constraints USING (constraint_schema, constraint_name)"
        self._checks = _fetch_by_table(connection, _CHECKS_SQL.format("" if self.is_mariadb else join))
        self._foreign_keys = _read_foreign_keys(connection)
        self.triggers = read_triggers(connection)
        self.views = read_views(
            connection, {name: [row[0] for row in rows] for name, rows in self._columns.items()}
        )
        names = [name for name, rows in self._relations.items() if rows[0][0] not in ("VIEW", "SEQUENCE")]
        names = sorted(name for name in names if not name.startswith(OWN_PREFIX))
        routine_rows = connection.fetch_rows(ROUTINES_SQL)
        routines = {fold_name(row[0]): row[1] and standardize_sql(row[1], row[2]) for row in routine_rows}
        databases = connection.fetch_rows("SHOW DATABASES")
        self._analyzer = CodeAnalyzer(
            [*names, *self.views], routines, [fold_name(row[0]) for row in databases]
        )
        self._code = {name: remove_column_names(sql, MYSQL_DIALECT) for name, sql in self.views.items()}
        for trigger in self.triggers:
            name = fold_name(trigger.table)
            self._code[name] = "\n;".join([self._code.get(name, ""), *self._analyzer.list_code(trigger)])
        own_triggers = (row for row in connection.fetch_rows(TRIGGERS_SQL) if row[1].startswith(OWN_PREFIX))
        guarded_tables = {fold_name(row[0]) for row in own_triggers}
        keys = [(name, key.parent_table) for name in names for key in self._foreign_keys[name]]
        graph = TableGraph(
            MYSQL_DIALECT, names, guarded_tables, keys, self._code, self._analyzer.find_relations
        )
        if missing := set(map(fold_name, config.exempt_tables)).difference(names):
            cause = f"no such table: {min(missing)}"
            raise ConfigurationError(config.file, "exempt_tables", cause, "correct or remove the name")
        reasons = select_managed_tables(config, graph)
        self._unmanaged_tables = frozenset(names).difference(reasons)
        self.tables = {name: self._build_table(name) for name in sorted(reasons)}
        definitions = read_table_definitions(connection, self.tables)
        self._tables_with_periods = {
            name for name, sql in definitions.items() if b" WITHOUT OVERLAPS)" in sql
        }
        for table in self.tables.values():
            indexed_names = {name for index in table.definition.indexes for name in index.columns}
            for column in table.definition.columns:
                if column.collation and column.name in indexed_names and not column.is_enum:
                    domains.load_collation(column.collation, connection.fetch_rows)
        functions = [fold_name(row[0]) for row in routine_rows if row[3] == "FUNCTION"]
        self.catalog = Catalog(
            MYSQL_DIALECT,
            {name: table.definition for name, table in self.tables.items()},
            dict(self.views),
            function_tables={name: self._list_function_tables(name) for name in functions},
            management_reasons=reasons,
            unmanaged_tables=self._unmanaged_tables,
            warnings=tuple(
                f"a foreign key of table {child} has an action, so a write that would make it change rows is "
                "refused: change or delete those rows first"
                for child in sorted(
                    {child for table in self.tables.values() for child, _ in table.cascading_keys}
                )
            ),
        )

    def _list_function_tables(self, name: str) -> tuple[str, ...]:
        """An unsupported function gets an unknown table, with which the lock planner refuses its callers."""
        call = f"{quote_name(name)}()"
        if construct := self._analyzer.find_unsupported_construct(call):
            return (f"function {name}, which uses {construct}",)
        return tuple(sorted(self._analyzer.find_relations(call)))

    def _build_table(self, name: str) -> StoredTable:
        columns, self_updating_columns = [], []
        for column_name, declared_type, is_nullable, default, extra, collation in self._columns[name]:
            extra, is_enum = extra.lower(), get_base_type(declared_type) in ("enum", "set")
            is_exact = collation and domains.EXACT_COLLATION_PATTERN.fullmatch(collation) and not is_enum
            columns.append(
                Column(
                    fold_name(column_name),
                    declared_type,
                    is_nullable == "YES",
                    _convert_default(default, extra, self.is_mariadb),
                    is_generated=bool(re.search("(virtual|stored) generated", extra)),
                    collation=None if is_exact else collation,
                    is_enum=is_enum,
                )
            )
            self_updating_columns += [columns[-1].name] * ("on update" in extra)
        indexes: dict[str, Index] = {}
        for index_name, is_not_unique, column_name, _ in self._indexes[name]:
            index = indexes.get(index_name, Index(index_name, (), not int(is_not_unique)))
            indexes[index_name] = replace(
                index, columns=(*index.columns, column_name and fold_name(column_name))
            )
        late_columns = [
            each.name for each in columns if each.is_generated or each.default_sql == AUTO_INCREMENT_DEFAULT
        ]
        triggers = [self._analyzer.describe_trigger(each, late_columns) for each in self._list_triggers(name)]
        triggers += [
            Trigger(
                each, f"BEFORE UPDATE BEGIN SET NEW.{quote_name(each)} = now(); END", (), (each,), ("update",)
            )
            for each in self_updating_columns
        ]
        definition = Table(
            name,
            tuple(columns),
            tuple(filter(None, indexes["PRIMARY"].columns)) if "PRIMARY" in indexes else (),
            tuple(indexes.values()),
            # The guards refuse a write that would cause an action.
            tuple(
                replace(key, on_update="RESTRICT", on_delete="RESTRICT") for key in self._foreign_keys[name]
            ),
            tuple(triggers),
            tuple(self._list_checks(name)),
            has_rowid=False,
        )
        return StoredTable(
            definition,
            self.declared_names[name],
            tuple(CODECS.get(get_base_type(column.declared_type), CODECS["blob"]) for column in columns),
            frozenset(self_updating_columns),
            [
                (self.declared_names[child], key)
                for child, keys in self._foreign_keys.items()
                for key in keys
                if key.parent_table == name and has_action(key)
            ],
        )

    def _list_triggers(self, table: str) -> list[MemberTrigger]:
        return [trigger for trigger in self.triggers if fold_name(trigger.table) == table]

    def _list_checks(self, table: str) -> Iterator[str]:
        """Omit those that cannot be parsed. A check only helps to derive a putback."""
        for (clause,) in self._checks[table]:
            if not self.is_mariadb:  # MySQL escapes the text once more.
                clause = re.sub(r"\b_\w+(?=\\')|\\(.)", r"\1", clause)
            with suppress(StatementError):
                parse_sql(sql := standardize_sql(clause, "ANSI_QUOTES"), MYSQL_DIALECT)
                yield sql

    def list_unwrapped_triggers(self) -> list[MemberTrigger]:
        """Return all triggers of each managed table that has one without the wrapper."""
        names = {fold_name(each.table) for each in self.triggers if each.get_own_body() is None}
        return [each for name in self.tables if name in names for each in self._list_triggers(name)]

    def list_errors(self) -> list[ConfigurationError]:
        """Return each change that the member must make before the peer can manage its tables."""
        errors = [
            ConfigurationError(
                self._config.file, "database", f"table {name} {cause}", f"{fix}, or exempt the table"
            )
            for name in self.tables
            for cause, fix in self._list_table_problems(name)
        ]
        if triggers := self.list_unwrapped_triggers():
            cause = (
                f"the triggers {', '.join(each.name for each in triggers)} would fire again in each replay"
            )
            script = "DELIMITER $$\n" + "".join(
                f"{sql} $$\n" for each in triggers for sql in each.list_wrapping_statements()
            )
            fix = f"stop the writes, and run this as their definer or an administrator:\n{script}"
            errors.append(ConfigurationError(self._config.file, "database", cause, f"{fix}DELIMITER ;"))
        return errors

    def _list_table_problems(self, name: str) -> Iterator[tuple[str, str]]:
        (table_type, engine, options), *namesakes = self._relations[name]
        if namesakes:
            yield "has the name of another in a different letter case", "rename one"
        if engine != "InnoDB":
            yield f"has the engine {engine}, which lacks transactions", "use ENGINE = InnoDB"
        if table_type != "BASE TABLE" or "partitioned" in (options or ""):
            yield "is partitioned or system-versioned", "make it an ordinary table"
        for index_name, is_not_unique, column_name, prefix_length in self._indexes[name]:
            if not int(is_not_unique) and (prefix_length or column_name is None):
                yield (
                    f"has the unique index {index_name} on a prefix or an expression",
                    "index a whole column",
                )
        if name in self._tables_with_periods:
            yield "has a key WITHOUT OVERLAPS", "drop that key"
        table = self.tables[name]
        if self.is_mariadb and table.self_updating_columns and not table.definition.primary_key:
            yield "has a column with ON UPDATE, but no primary key", "add a primary key"
        for column_name, declared_type, _, default, extra, collation in self._columns[name]:
            if "nextval(" in (default or ""):  # The replay after a restore would not advance the sequence.
                yield f"has column {column_name}, whose default uses a sequence", "use AUTO_INCREMENT"
            if get_base_type(declared_type) not in CODECS or "invisible" in extra.lower():
                yield f"has the unsupported column {column_name} {declared_type} {extra}".strip(), "change it"
            if collation and collation.partition("_")[0] not in domains.CHARACTER_SETS:
                yield f"has column {column_name} with the collation {collation}", "convert it to utf8mb4"
        for child, keys in self._foreign_keys.items():
            for key in keys:
                if name in (child, key.parent_table) and not {child, key.parent_table} <= self.tables.keys():
                    yield f"is linked by a foreign key of {child} to {key.parent_table}", "manage both tables"
                elif name == child and not self._is_unique_key(key.parent_table, key.parent_columns):
                    yield (
                        f"references columns of {key.parent_table} that are not unique",
                        "add a unique index",
                    )
        for trigger in self._list_triggers(name):
            code = "\n;".join(self._analyzer.list_code(trigger))
            if construct := self._analyzer.find_unsupported_construct(trigger.get_standard_body()):
                yield f"has the trigger {trigger.name}, which uses {construct}", "rewrite the trigger"
            for other in sorted(self._analyzer.find_relations(code) & self._unmanaged_tables):
                yield f"has the trigger {trigger.name}, which uses the unmanaged table {other}", "manage both"
            for view in sorted(self._analyzer.find_relations(code) & self.views.keys()):
                yield f"has the trigger {trigger.name}, which uses the view {view}", "name its base tables"

    def _is_unique_key(self, table: str, columns: Sequence[str]) -> bool:
        indexes = self.tables[table].definition.indexes
        return any(index.is_unique and set(index.columns) <= set(columns) for index in indexes)


def _read_foreign_keys(connection: Connection) -> dict[str, list[ForeignKey]]:
    columns, keys = _fetch_by_table(connection, _KEY_COLUMNS_SQL), defaultdict(list)
    for table, name, on_update, on_delete, _ in sorted(connection.fetch_rows(KEY_ACTIONS_SQL)):
        rows = (map(fold_name, row[1:]) for row in columns[fold_name(table)] if row[0] == name)
        child_columns, parents, parent_columns = zip(*rows, strict=True)
        keys[fold_name(table)].append(
            ForeignKey(child_columns, parents[0], parent_columns, on_update, on_delete)
        )
    return keys
