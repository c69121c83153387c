"""Prepares SQL for the server, and decides what client SQL may do."""

from collections.abc import Collection, Iterable, Sequence
from typing import Any

from msgspec import Struct

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA, VIEW_ANCHOR
from dejima.backends.postgresql.connection import Command, Connection, build_call
from dejima.backends.postgresql.errors import ServerError
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.postgresql.trials.claim_locks import ClaimLock
from dejima.backends.postgresql.values import UNKNOWN_OID, get_column_type
from dejima.engine.backend import Operation
from dejima.engine.refusals import StepError
from dejima.model.changes import Row
from dejima.model.transactions import StatementResult, Status
from dejima.sql.text import quote_name, quote_names
from dejima.sql.tokens import replace_parameters, split_words

_MAX_DEFERRED_OPERATION_COUNT = 64
_FIRST_WORDS = ("select", "values", "table", "with", "insert", "update", "delete", "merge", "(")
PRIVATE_NAMES = (
    OWN_SCHEMA,
    "pg_authid",
    "pg_shadow",
    "pg_user_mapping",
    "pg_user_mappings",
    "pg_subscription",
)


class Query(Struct):
    sql: str
    """With `$N` placeholders."""
    keys: Sequence[Any]
    """The key of each placeholder in the parameters."""
    final_counts: dict[tuple[int, int], int] = {}
    """By `TrialState._context`, the consecutive executions after which its step ran no further statement."""
    has_succeeded: bool = False
    audit_scope: Any = None
    claim_lock: ClaimLock | None = None
    audit_version: object = None
    """These three belong to `Auditor.get_scope`."""
    read_tables: frozenset[str] | None = None
    """None unless the statement is known to write nothing."""
    needs_custom_plan: bool = False
    """See `PlanChooser`."""
    repeated_indexes: Sequence[int] = ()
    """The indexes in `keys` of the parameters with several uses."""
    inferred_oids: dict[tuple[int, ...], list[int]] = {}
    """The server's parameter types, by the declared ones. See `resolve_repeated_parameters`."""

    def is_independent_of(self, operations: Sequence[Operation], start: int) -> bool:
        """Return whether it may run without `operations[start:]`. `audit_scope` must be current."""
        tables = self.read_tables
        if tables is None or self.audit_scope or len(operations) - start > _MAX_DEFERRED_OPERATION_COUNT:
            return False
        return not any(operation[0] in tables for operation in operations[start:])


def build_query(sql: str, *, needs_custom_plan: bool = False) -> Query:
    numbers: dict[str, int] = {}
    repeated_indexes = set[int]()

    def number_parameter(name: str) -> str:
        if name in numbers:
            repeated_indexes.add(numbers[name] - 1)
        return f" ${numbers.setdefault(name, len(numbers) + 1)}"

    text = replace_parameters(sql, POSTGRESQL_SYNTAX, number_parameter)
    return Query(
        text, tuple(numbers), needs_custom_plan=needs_custom_plan, repeated_indexes=sorted(repeated_indexes)
    )


def describe_query(connection: Connection, query: Query) -> Command:
    return connection.get_command(query.sql, (UNKNOWN_OID,) * len(query.keys))


def check_client_sql(sql: str, system_functions: Collection[str]) -> None:
    """Refuse SQL that could change the peer's session, or reach beyond the member's tables."""
    if "\0" in sql:
        raise _build_forbidden_error("sql contains a NUL character")
    words = ["", *split_words(sql, POSTGRESQL_SYNTAX), ""]
    if words[1] not in _FIRST_WORDS:
        raise _build_forbidden_error("only SELECT, INSERT, UPDATE and DELETE are allowed")
    for previous, word, following in zip(words, words[1:], words[2:], strict=False):
        if word in PRIVATE_NAMES or (word == "pg_settings" and "update" in words):
            raise _build_forbidden_error(f"{word} is internal")
        if word in system_functions and (following == "(" or previous == "."):
            raise _build_forbidden_error(f"function {word} depends on the session or changes the server")
        if (previous, word) == ("u", "&") and 'u&"' in sql.lower():
            raise _build_forbidden_error("identifiers with Unicode escapes are not supported")


def _build_forbidden_error(message: str) -> StepError:
    return StepError("forbidden_statement", message, status=Status.INVALID)


def build_result(command: Command, rows: list[Row], row_count: int) -> StatementResult:
    if not command.columns:
        return StatementResult(command.columns, rows, row_count)
    column_types: list[str | None] = [get_column_type(type_oid).value for type_oid in command.type_oids]
    return StatementResult(command.columns, rows, len(rows), column_types)


def build_shared_view_sql(name: str, columns: Iterable[str], select_sql: str) -> tuple[str, str]:
    """Return the statements that define `name` for one connection. A write to it only sends a notice."""
    return (
        f"CREATE OR REPLACE TEMP VIEW {quote_name(name)} ({quote_names(columns)}) "
        "WITH (security_invoker) AS "  # A client's role may own it, and the peer's trials read it too.
        f"SELECT * FROM ({select_sql}) AS shared WHERE CAST(NULL AS {VIEW_ANCHOR}) IS NULL",
        f"CREATE OR REPLACE TRIGGER dejima INSTEAD OF INSERT OR UPDATE OR DELETE ON {quote_name(name)} "
        f"FOR EACH ROW EXECUTE FUNCTION {OWN_SCHEMA}.dejima_capture_view_write()",
    )


def create_shared_view(
    connection: Connection, name: str, columns: Iterable[str], select_sql: str, *, has_timeout: bool = True
) -> None:
    definitions = build_shared_view_sql(name, columns, select_sql)
    timeout = "1s" if has_timeout else "0"
    statements = "BEGIN READ WRITE", f"SET LOCAL lock_timeout = '{timeout}'", *definitions, "COMMIT"
    try:
        connection.queue += map(build_call, statements)
        connection.execute_queue()
    except ServerError as error:
        connection.execute_command(*build_call("ROLLBACK"))
        error.was_queued = False
        raise
