"""Runs the statements of one client with MySQL's rules for transactions and session state."""

import re
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple, cast

from msgspec import structs
from pygwire.constants import TransactionStatus
from pymysql.constants import SERVER_STATUS

from dejima.backends.mysql.native_results import (
    NATIVE_MODE_PARAMETER,
    ServerProfile,
    VariableValue,
    decode_metadata,
)
from dejima.backends.mysql.reader import MysqlReader
from dejima.frontends import limits
from dejima.frontends.mysql_port import errors
from dejima.frontends.mysql_port.commands import (
    IDEMPOTENCY_KEY_VARIABLE,
    Assignment,
    filter_variables,
    parse_assignments,
    split_variable,
)
from dejima.frontends.mysql_port.errors import MysqlError, build_unsupported_error
from dejima.frontends.mysql_port.packets import split_text_row
from dejima.frontends.mysql_port.results import CharacterSet, ResultSet, build_result_set, get_result_set
from dejima.frontends.mysql_port.syntax import WRITE_KEYWORDS, Translation, unquote_word
from dejima.frontends.mysql_port.variables import SessionVariables
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.sessions.settings import IDEMPOTENCY_KEY
from dejima.frontends.sessions.transaction import QueuedStatement, TransactionManager
from dejima.model.transactions import Statement, StatementResult
from dejima.sql.text import quote_text

_MODES = (
    r"(?P<modes>(?:(?: ,)? (?:isolation level (?:read \w+|repeatable read|serializable)"
    "|read only|read write|with consistent snapshot))*)"
)
_NAME = r"(?P<name>[^\s`\"']+|`(?:[^`]|``)+`|\"(?:[^\"]|\"\")+\")"
_COMMAND_PATTERNS = {
    "begin": f"begin(?: work)?|start transaction{_MODES}",
    "commit": "commit(?: work)?(?: and no chain)?(?: no release)?",
    "roll_back": "rollback(?: work)?(?: and no chain)?(?: no release)?",
    "create_savepoint": f"savepoint {_NAME}",
    "release_savepoint": f"release savepoint {_NAME}",
    "roll_back_to_savepoint": f"rollback(?: work)? to (?:savepoint )?{_NAME}",
    "set_modes": f"set (?P<scope>session |local )?transaction{_MODES}",
    "set_variables": "set .+",
    "show_variables": "show (?P<scope>global |session |local )?variables(?: .+)?",
    "show_warnings": "show (?:warnings|errors)",
    "show_metadata": "(?:show|describe|desc) .+",
    "use_database": f"use {_NAME}",
    "kill_query": "kill query (?P<id>[0-9]{1,10})",
}
_COMMANDS = {name: re.compile(pattern, re.DOTALL) for name, pattern in _COMMAND_PATTERNS.items()}
MAX_COMMAND_LENGTH = 8192
_DDL_KEYWORDS = ("alter", "create", "drop", "rename", "truncate")
_OUTCOME_PREFIX = ["select", "dejima_outcome", "("]


class Completion(NamedTuple):
    """The response to a statement without a result set."""

    row_count: int = 0
    insert_id: int = 0
    message: bytes = b""


class Client(NamedTuple):
    """What the login has established."""

    connection_id: int
    server: ServerProfile
    character_set: CharacterSet
    counts_found_rows: bool
    check_database: Callable[[str], None]
    cancel_query: Callable[[int], None]
    """Takes the id of another connection."""


class Session:
    def __init__(self, transactions: TransactionManager, client: Client) -> None:
        self.transactions = transactions
        self.client = client
        self.variables = SessionVariables(client.server, client.character_set)
        self._function_values = {"last_insert_id": 0, "row_count": 0, "connection_id": client.connection_id}
        self._had_timeouts = False
        self._next_modes: dict[str, VariableValue] = {}
        """Those that SET TRANSACTION has chosen for the next transaction only."""

    def is_in_transaction(self) -> bool:
        return self.transactions.status is not TransactionStatus.IDLE

    def get_status_flags(self) -> int:
        has_plain_strings = "NO_BACKSLASH_ESCAPES" in self.variables.sql_modes
        return (
            SERVER_STATUS.SERVER_STATUS_IN_TRANS * self.is_in_transaction()
            | SERVER_STATUS.SERVER_STATUS_AUTOCOMMIT * self.variables.is_autocommit
            | SERVER_STATUS.SERVER_STATUS_NO_BACKSLASH_ESCAPES * has_plain_strings
        )

    def handle_error(self, error: SqlError) -> None:
        """Only a conflict ends an open transaction, as a deadlock does on the server."""
        self._function_values["row_count"] = -1
        if error.is_conflict() or not self.is_in_transaction():
            self.transactions.roll_back()
        else:
            self.transactions.undo_failed_statement()

    async def execute_statement(
        self, translation: Translation, values: Sequence[Any]
    ) -> ResultSet | Completion:
        variables = self.variables
        if translation.settings:
            self.variables = variables.assign_values(list(translation.settings.items()))
        max_row_count = self.variables.max_row_count
        try:
            response = await self._dispatch_statement(translation, values)
        finally:
            if translation.settings:
                self.variables = variables
        is_unlimited = translation.keyword == "select" and not translation.has_limit
        if isinstance(response, ResultSet) and is_unlimited and len(response.rows) > max_row_count:
            response = response._replace(rows=response.rows[:max_row_count])
        self._function_values["row_count"] = response.row_count if isinstance(response, Completion) else -1
        return response

    async def describe_statement(self, translation: Translation) -> Sequence[bytes]:
        """Return the column definitions. A client learns those of other statements when it runs them."""
        if translation.keyword != "select" or translation.words[:3] == _OUTCOME_PREFIX:
            return []
        sql = self._bind_values(translation, [0] * len(translation.parameter_indexes)).sql
        try:
            return await self.transactions.call_reader(
                lambda reader: cast(MysqlReader, reader).define_columns(sql)
            )
        except SqlError as error:
            if errors.convert_error(error).number != errors.DUPLICATE_COLUMN[0]:
                raise
            return []  # MariaDB describes a query with LIMIT as a derived table, which needs unique names.

    async def _dispatch_statement(
        self, translation: Translation, values: Sequence[Any]
    ) -> ResultSet | Completion:
        keyword, words = translation.keyword, translation.words
        if len(values) != len(translation.parameter_indexes):
            raise MysqlError(errors.PARSE_ERROR, "only a prepared statement can have a ? parameter")
        if words[:3] == _OUTCOME_PREFIX and words[4:] == [")"]:
            key = values[0] if values else await self._evaluate_expression(translation, 3, 4)
            return build_result_set(
                {"dejima_outcome": "text"}, [(await self.transactions.get_outcome(str(key)),)]
            )
        if keyword == "select" or keyword in WRITE_KEYWORDS:
            return await self._execute_data_statement(translation, self._bind_values(translation, values))
        if not words:
            return Completion()
        if keyword == "set" and values:
            translation, values = _quote_parameters(translation, values), ()
        text = " ".join(words)
        for name, pattern in _COMMANDS.items() if not values and len(text) <= MAX_COMMAND_LENGTH else ():
            if match := pattern.fullmatch(text):
                return await getattr(self, f"_{name}")(match, translation) or Completion()
        if keyword in _DDL_KEYWORDS:
            raise build_unsupported_error("DDL", "stop the peer, and change the schema on the server")
        raise build_unsupported_error(
            f"this {keyword.upper():.40} statement", "see the manual's page mysql-clients.md"
        )

    def _bind_values(self, translation: Translation, values: Sequence[Any]) -> Statement:
        statement = translation.bind_values(values, self._get_session_value)
        statement.parameters[NATIVE_MODE_PARAMETER] = self.variables.server_modes
        return statement

    def _get_session_value(self, word: str) -> VariableValue | None:
        if word in self._function_values:
            return self._function_values[word]
        if word == IDEMPOTENCY_KEY_VARIABLE:
            return self.transactions.settings.idempotency_key or None
        if word == "@dejima_last_transaction_id":
            return self.transactions.settings.last_transaction_id or None
        scope, name = split_variable(word)
        if name in ("identity", "last_insert_id"):
            return self._function_values["last_insert_id"]
        return self.variables.get_value(name, is_global=scope == "global")

    async def _execute_data_statement(
        self, translation: Translation, statement: Statement
    ) -> ResultSet | Completion:
        keyword, transactions = translation.keyword, self.transactions
        if keyword == "select" and "last_insert_id" in statement.sql.lower() and _sets_insert_id(translation):
            raise build_unsupported_error("LAST_INSERT_ID(value) in a query", "call it in a write")
        if translation.is_stateless():
            return get_result_set(await self._read_outside_transaction(statement))
        self.variables.check_defaults()
        if not self.is_in_transaction():
            self._start_transaction(is_block=not self.variables.is_autocommit)
        self._apply_timeouts()
        is_write = keyword != "select" or translation.locks_rows
        queued = QueuedStatement(statement, is_write, keyword.upper(), translation)
        transactions.queue_execution(queued)
        await (transactions.run_queue() if self.is_in_transaction() else transactions.commit())
        result = queued.result
        assert result is not None
        if keyword == "select":
            return get_result_set(result)
        metadata = decode_metadata(result)
        # A `generated_id` of 0 is also the result of LAST_INSERT_ID(0), as when a counter is decremented.
        if metadata.generated_id or (
            keyword == "update" and result.row_count and _sets_insert_id(translation)
        ):
            self._function_values["last_insert_id"] = metadata.generated_id
        if result.columns:
            return get_result_set(result)
        changed_count = result.row_count - metadata.unchanged_row_count
        message = b"Rows matched: %d  Changed: %d  Warnings: 0" % (result.row_count, changed_count)
        row_count = result.row_count if self.client.counts_found_rows else changed_count
        # After a trigger, the server does not report the argument of LAST_INSERT_ID() as the insert id.
        insert_id = result.last_insert_rowid or metadata.generated_id
        return Completion(row_count, insert_id, message * (keyword == "update"))

    async def _read_outside_transaction(self, statement: Statement) -> StatementResult:
        seconds = self.variables.statement_timeout_seconds or self.transactions.get_timeout_seconds()
        execute = partial(self.transactions.context.queries.execute_query, statement, seconds)
        result: StatementResult = await self.transactions.wait_for_reply(execute)
        return result

    async def _evaluate_expression(self, translation: Translation, start: int, stop: int) -> str | None:
        """Return the text of the expression from index `start` of `translation.words` up to `stop`."""
        word = translation.words[start]
        if stop == start + 1 and word[0] not in "@:_":
            return None if word == "null" else unquote_word(word)
        if "from" in translation.words[start:stop]:
            raise build_unsupported_error("a subquery in SET", "run the query first")
        statement = self._bind_values(translation.slice_words(start, stop), ())
        [value] = split_text_row((await self._read_outside_transaction(statement)).rows[0][0])
        return None if value is None else value.decode(errors="replace")

    def _start_transaction(self, *, is_block: bool) -> None:
        """A transaction that may write is serializable at any level."""
        modes, self._next_modes = self._next_modes, {}
        if modes.get("transaction_read_only", self.variables.get_value("transaction_read_only")):
            self.transactions.set_parameter("transaction_read_only", "on", is_local=True)
        if is_block:
            level = modes.get("transaction_isolation") or self.variables.get_value("transaction_isolation")
            if str(level).endswith("COMMITTED"):
                self.transactions.set_parameter("transaction_isolation", "read committed", is_local=True)
            self.transactions.begin()

    def _apply_timeouts(self) -> None:
        """Unlike `Settings`, MySQL's variables survive a rollback, so they are copied for each statement."""
        variables = self.variables
        self._had_timeouts |= variables.has_timeouts
        if self._had_timeouts:
            statement_seconds, lock_seconds = (
                variables.statement_timeout_seconds,
                variables.lock_timeout_seconds,
            )
            for name, seconds in ("statement_timeout", statement_seconds), ("lock_timeout", lock_seconds):
                value = (
                    None
                    if seconds is None
                    else str(min(max(round(seconds * 1000), 1), limits.MAX_TIMEOUT_MS))
                )
                self.transactions.set_parameter(name, value, is_local=True)

    async def _begin(self, match: re.Match[str], _: Translation) -> None:
        await self._commit()
        self._next_modes |= _parse_modes(modes := match["modes"] or "")
        self._start_transaction(is_block=True)
        if "snapshot" in modes:
            self.transactions.queue_execution(QueuedStatement(Statement("SELECT 1"), False, "SELECT"))
            await self.transactions.run_queue()

    async def _commit(self, *_: object) -> None:
        await self.transactions.commit()

    async def _roll_back(self, *_: object) -> None:
        self.transactions.roll_back(has_failed=False)

    async def _create_savepoint(self, match: re.Match[str], _: Translation) -> None:
        if not (self.is_in_transaction() or self.variables.is_autocommit):
            self._start_transaction(is_block=True)
        if self.is_in_transaction():
            await self.transactions.create_savepoint(_get_savepoint_name(match), replaces_namesake=True)

    async def _release_savepoint(self, match: re.Match[str], _: Translation) -> None:
        await self.transactions.release_savepoint(_get_savepoint_name(match))

    async def _roll_back_to_savepoint(self, match: re.Match[str], _: Translation) -> None:
        await self.transactions.roll_back_to_savepoint(_get_savepoint_name(match))

    async def _set_modes(self, match: re.Match[str], _: Translation) -> None:
        modes = _parse_modes(match["modes"])
        checked_variables = self.variables.assign_values(list(modes.items()))
        if match["scope"]:
            self.variables = checked_variables
        elif self.is_in_transaction():
            message = "Transaction characteristics can't be changed while a transaction is in progress"
            raise MysqlError(errors.TRANSACTION_IN_PROGRESS, message)
        else:
            self._next_modes |= modes

    async def _set_variables(self, _: re.Match[str], translation: Translation) -> None:
        values = [
            (each.name, await self._evaluate_assignment(translation, each))
            for each in parse_assignments(translation.words)
        ]
        variables = self.variables.assign_values(
            [each for each in values if each[0] != IDEMPOTENCY_KEY_VARIABLE]
        )
        for name, value in values:
            if name == IDEMPOTENCY_KEY_VARIABLE:
                self.transactions.set_parameter(IDEMPOTENCY_KEY, str(value or ""), is_local=False)
        if not self.is_in_transaction() or variables.is_autocommit > self.variables.is_autocommit:
            await self._commit()
        self.variables = variables

    async def _evaluate_assignment(
        self, translation: Translation, assignment: Assignment
    ) -> VariableValue | None:
        name, start, stop = assignment
        if translation.words[start:stop] == ["default"]:
            return None
        value = await self._evaluate_expression(translation, start, stop)
        if value is None and name not in (IDEMPOTENCY_KEY_VARIABLE, "character_set_results"):
            raise MysqlError(errors.WRONG_VALUE, f"Variable '{name}' can't be set to the value of 'NULL'")
        return "utf8mb4" if value is None and name == "character_set_results" else value

    async def _show_variables(self, match: re.Match[str], translation: Translation) -> ResultSet:
        rows = self.variables.list_values(is_global=match["scope"] == "global ")
        condition = translation.words[translation.words.index("variables") + 1 :]
        return build_result_set({"Variable_name": "text", "Value": "text"}, filter_variables(rows, condition))

    async def _show_warnings(self, *_: object) -> ResultSet:
        """No response reports a warning, so clients that ask anyway get none."""
        return build_result_set({"Level": "text", "Code": "integer", "Message": "text"}, [])

    async def _show_metadata(self, _: re.Match[str], translation: Translation) -> ResultSet:
        return get_result_set(await self._read_outside_transaction(self._bind_values(translation, ())))

    async def _use_database(self, _: re.Match[str], translation: Translation) -> None:
        self.client.check_database(unquote_word(translation.pieces[translation.piece_indexes[1]]))

    async def _kill_query(self, match: re.Match[str], _: Translation) -> None:
        self.client.cancel_query(int(match["id"]))


def _quote_parameters(translation: Translation, values: Sequence[Any]) -> Translation:
    """Return a SET statement with a literal for each parameter."""
    words, pieces = translation.words.copy(), translation.pieces.copy()
    for index, value in zip(translation.parameter_indexes, values, strict=True):
        if not isinstance(value, str | int | float | None):
            raise MysqlError(errors.WRONG_ARGUMENTS, "a parameter of SET must be text or a number")
        text = str(value).removesuffix(".0" * isinstance(value, float))
        words[index] = pieces[translation.piece_indexes[index]] = (
            "null" if value is None else quote_text(text)
        )
    return structs.replace(translation, words=words, pieces=pieces, parameter_indexes=[])


def _sets_insert_id(translation: Translation) -> bool:
    words = translation.words
    return any(
        word == "last_insert_id"
        and words[index + 1 : index + 2] == ["("]
        and words[index + 2 : index + 3] != [")"]
        for index, word in enumerate(words)
    )


def _get_savepoint_name(match: re.Match[str]) -> str:
    return unquote_word(match["name"]).lower()


def _parse_modes(text: str) -> dict[str, VariableValue]:
    modes: dict[str, VariableValue] = {}
    if level := re.search(r"level (serializable|\w+ \w+)", text):
        modes["transaction_isolation"] = level[1].upper().replace(" ", "-")
    if access := re.search("read (only|write)", text):
        modes["transaction_read_only"] = int(access[1] == "only")
    return modes
