"""Decides what client SQL may do, with SQLite's own authorizer, and describes its result columns."""

import re
from collections.abc import Collection
from functools import partial
from typing import Any

import apsw
from msgspec import Struct

from dejima.backends.sqlite.collations import remove_collations
from dejima.backends.sqlite.parameters import order_parameters
from dejima.backends.sqlite.schema import PROTOCOL_TABLES, list_virtual_tables
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.absent_members import ABSENT_MEMBER_TABLE
from dejima.engine.refusals import MAX_RESULT_BYTES, StepError
from dejima.model.transactions import CHANGES_PARAMETER, Status
from dejima.sql.tokens import Tokens, fold_name

_PASSIVE_ACTIONS = (apsw.SQLITE_SELECT, apsw.SQLITE_RECURSIVE, apsw.SQLITE_FUNCTION)
_WRITE_ACTIONS = (apsw.SQLITE_INSERT, apsw.SQLITE_UPDATE, apsw.SQLITE_DELETE)
_STATEMENT_KEYWORDS = ("select", "values", "with", "insert", "replace", "update", "delete")
_SYSTEM_TABLE_PATTERN = re.compile("|".join(("sqlite_.*", "pragma_.*", "dbstat", *PROTOCOL_TABLES)))
_IMPLICIT_JOIN_PATTERN = re.compile("using|natural", re.IGNORECASE)
_SYSTEM_FUNCTION_PATTERN = re.compile("dejima_internal_.*|load_extension|fts3_tokenizer")
_UNBOUNDED_FUNCTION_PATTERN = re.compile(
    "instr|like|glob|replace|[lr]?trim|unhex|jsonb?_patch|printf|format|zeroblob|randomblob|match"
)
"""One call takes quadratic time, or makes a value of any size."""
_TYPE_PATTERNS = {
    "boolean": "bool",
    "smallint": "smallint|tinyint|int2",
    "bigint": "big ?int|int8",
    "integer": "integer",
    "int": "int",
    "timestamptz": "timestamptz|timestamp.*with time zone",
    "timestamp": "timestamp|datetime",
    "date": "date",
    "time": r"^time\b(?!.*with time zone)",
    "uuid": "uuid",
    "jsonb": "jsonb",
    "json": "json",
    "varchar": "char",
    "text": "clob|text",
    "bytes": "blob|bytea",
    "float": "real|floa|doub",
    "decimal": "dec|numeric",
}
_MAX_COMPUTED_ROW_BYTES = 4 * MAX_RESULT_BYTES
"""SQLite allocates a whole result row before the peer can measure it."""


class InspectedStatement(Struct):
    sql: str
    columns: list[str] = []
    column_types: list[str | None] = []
    max_value_bytes: int | None = None
    """A lower SQLITE_LIMIT_LENGTH, under which the computed values of a row fit `_MAX_COMPUTED_ROW_BYTES`."""
    is_query: bool = True
    read_tables: set[str] = set()
    """The tables and views that SQLite reports, also through views, triggers and foreign keys."""
    may_block: bool = False
    """The time between two calls of the progress handler is not bounded."""
    reads_client_state: bool = False
    """See `client_state`."""


def build_forbidden_error(message: str) -> StepError:
    return StepError("forbidden_statement", message, status=Status.INVALID)


def get_column_type(declared_type: str | None) -> str | None:
    name = (declared_type or "").lower()
    return next((kind for kind, pattern in _TYPE_PATTERNS.items() if re.search(pattern, name)), None)


class Inspector:
    """Installs its authorizer only while it inspects, because apsw often prepares cached statements again."""

    def __init__(
        self,
        connection: apsw.Connection,
        exempt_tables: Collection[str],
        index_triggers: Collection[str] = (),
    ) -> None:
        """The `index_triggers` may use the virtual tables among `exempt_tables`."""
        self._index_triggers = index_triggers
        self._virtual_tables = list_virtual_tables(connection)
        self._connection = connection
        self._exempt_tables = exempt_tables

    def inspect_statement(self, sql: str, *, is_client_sql: bool = True) -> InspectedStatement:
        """Compile `sql` without running it. Raise `StepError` or an apsw error if it may not run."""
        statement = self._compile_statement(_extract_statement(sql))
        if _IMPLICIT_JOIN_PATTERN.search(sql):
            self._authorize_joined_tables(statement)
        if statement.is_query and None in statement.column_types:
            query = remove_collations(self._connection, statement.sql)
            if query != statement.sql:
                statement.column_types = self._compile_statement(query).column_types
        if statement.reads_client_state and is_client_sql:
            statement.sql = _replace_changes_calls(statement.sql)
        return statement

    def _authorize_joined_tables(self, statement: InspectedStatement) -> None:
        """SQLite does not report a table of which only USING or NATURAL reads a column."""
        tokens = Tokens(statement.sql, SQLITE_SYNTAX)
        if any(token.text in ("using", "natural") for token in tokens.items):
            for index in range(1, len(tokens.items)):
                is_function = tokens[index].startswith("sqlite_") and tokens[index + 1] == "("
                if tokens[index - 1] in ("from", "join", ",", "(", ".") and not is_function:
                    self._check_table(tokens.get_name(index))

    def _check_table(self, table: str, *, is_write: bool = False) -> None:
        if _SYSTEM_TABLE_PATTERN.fullmatch(table) and (is_write or table != ABSENT_MEMBER_TABLE):
            raise build_forbidden_error(f"table {table} is internal")

    def _compile_statement(self, sql: str) -> InspectedStatement:
        statement = InspectedStatement(sql)

        def describe_cursor(cursor: apsw.Cursor, *_: Any) -> bool:
            description = cursor.get_description()
            statement.columns = [name for name, _ in description]
            statement.column_types = [get_column_type(declared_type) for _, declared_type in description]
            computed_count = sum(declared_type is None for _, declared_type in description)
            if computed_count * MAX_RESULT_BYTES > _MAX_COMPUTED_ROW_BYTES:
                statement.max_value_bytes = _MAX_COMPUTED_ROW_BYTES // computed_count
            statement.is_query = cursor.is_readonly
            return False

        if self._virtual_tables:  # Listing connects them. The authorizer would refuse their own statements.
            list_virtual_tables(self._connection)
        cursor = self._connection.cursor()
        cursor.exec_trace = describe_cursor
        self._connection.authorizer = partial(self._authorize_action, statement)
        try:
            cursor.execute(statement.sql, order_parameters(statement.sql, _NullParameters()), can_cache=False)
        except apsw.ExecTraceAbort:
            pass
        finally:
            self._connection.authorizer = None
        return statement

    def _authorize_action(
        self,
        statement: InspectedStatement,
        action: int,
        name: str | None,
        function: str | None,
        _: str | None,
        trigger: str | None,
    ) -> int:
        if action in _PASSIVE_ACTIONS:
            is_unbounded = _UNBOUNDED_FUNCTION_PATTERN.fullmatch(function or "")
            statement.may_block |= action == apsw.SQLITE_RECURSIVE or bool(is_unbounded)
            statement.reads_client_state |= function in ("last_insert_rowid", "changes")
            if function == "total_changes":
                raise build_forbidden_error("total_changes() would count the writes of other clients")
            return apsw.SQLITE_OK
        table = fold_name(name or "")
        if action != apsw.SQLITE_READ and action not in _WRITE_ACTIONS:
            raise build_forbidden_error("only SELECT, INSERT, UPDATE and DELETE are allowed")
        self._check_table(table, is_write=action in _WRITE_ACTIONS)
        if table in self._virtual_tables and trigger in self._index_triggers:
            return apsw.SQLITE_OK
        if table in self._exempt_tables:
            raise build_forbidden_error(
                f"table {table} is exempt, unmanaged or virtual, so no transaction can use it"
            )
        if action == apsw.SQLITE_READ:
            statement.read_tables.add(table)
        return apsw.SQLITE_OK


class _NullParameters(dict[str, None]):
    def __missing__(self, name: str) -> None:
        return None


def _replace_changes_calls(sql: str) -> str:
    """SQLite cannot set the value of `changes()`, so it becomes a parameter."""
    tokens = Tokens(sql, SQLITE_SYNTAX)
    for index in reversed(range(len(tokens.items) - 2)):
        if (tokens.get_name(index), tokens[index + 1], tokens[index + 2]) == ("changes", "(", ")"):
            start, end = tokens.items[index].start, tokens.items[index + 2].end
            sql = f"{sql[:start]} :{CHANGES_PARAMETER} {sql[end:]}"
    return sql


def _extract_statement(sql: str) -> str:
    tokens = Tokens(sql, SQLITE_SYNTAX)
    if tokens[0] not in _STATEMENT_KEYWORDS:
        raise build_forbidden_error("only SELECT, INSERT, UPDATE and DELETE are allowed")
    end = [token.text for token in tokens.items].index(";")
    if any(token.text != ";" for token in tokens.items[end:]):
        raise build_forbidden_error("sql must hold exactly one statement")
    for index in range(end):
        if tokens[index + 1] == "(" and _SYSTEM_FUNCTION_PATTERN.fullmatch(name := tokens.get_name(index)):
            raise build_forbidden_error(f"function {name} is internal")
    return tokens.get_text(0, end)
