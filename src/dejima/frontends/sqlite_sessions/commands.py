"""Statements that the connection answers itself: transaction control, settings and start-up queries."""

import re
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from pygwire.constants import TransactionStatus

from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.sessions.settings import (
    ISOLATION_LEVEL,
    PARAMETERS,
    SERVER_VERSION,
    TRANSACTION_MODES,
)
from dejima.frontends.sessions.transaction import TransactionManager
from dejima.frontends.sqlite_sessions.syntax import (
    ESCAPE_STRING,
    NAME,
    STRING,
    get_parameter_name,
    unquote_name,
    unquote_string,
)
from dejima.frontends.tokens import USER_NAME

MAX_COMMAND_LENGTH = 8192

LITERAL = f"(?:{ESCAPE_STRING}|{STRING})"
ARGUMENT = rf"\s*+({LITERAL}|\$[1-9])(?:::(?:text|varchar))?\s*+"
CALL = r"SELECT (?:pg_catalog\.)?"
NOISE_WORD = "(?: WORK| TRANSACTION)?"
MODES = (
    r"((?:[\s,]++(?:ISOLATION LEVEL (?:SERIALIZABLE|REPEATABLE READ|READ (?:UN)?COMMITTED)"
    "|READ ONLY|READ WRITE|(?:NOT )?DEFERRABLE))*+)"
)
PARAMETER_ALIASES = {
    "names": "client_encoding",
    "schema": "search_path",
    "time zone": "timezone",
    "transaction isolation level": "transaction_isolation",
}

Handler = Callable[..., Awaitable[str | None]]
"""Takes the transaction manager and the groups of the pattern. Returns the value of the result column."""


class CommandType(NamedTuple):
    pattern: re.Pattern[str]
    tag: str
    handler: Handler
    column: str
    """The name of the only result column, as a match template, or "" if there is no result."""


class Command(NamedTuple):
    tag: str
    handler: Handler
    columns: list[str]
    arguments: tuple[str, ...]

    async def execute(
        self, transactions: TransactionManager, parameters: dict[str, Any]
    ) -> list[tuple[Any, ...]]:
        """Return the result rows."""
        arguments = [_bind_argument(argument, parameters) for argument in self.arguments]
        value = await self.handler(transactions, *arguments)
        return [(value,)] if self.columns and self.handler is not _find_extension_type else []


COMMAND_TYPES: list[CommandType] = []


def parse_command(sql: str) -> Command | None:
    if len(sql) <= MAX_COMMAND_LENGTH:
        for command_type in COMMAND_TYPES:
            if match := command_type.pattern.fullmatch(sql):
                columns = [match.expand(command_type.column).lower()] if command_type.column else []
                return Command(command_type.tag, command_type.handler, columns, match.groups(""))
    return None


def _register_command(pattern: str, tag: str, column: str = "") -> Callable[[Handler], Handler]:
    """A space in `pattern` matches any white space."""

    def register_handler(handler: Handler) -> Handler:
        compiled_pattern = re.compile(pattern.replace(" ", r"\s++"), re.IGNORECASE | re.DOTALL)
        COMMAND_TYPES.append(CommandType(compiled_pattern, tag, handler, column))
        return handler

    return register_handler


def _bind_argument(argument: str, parameters: dict[str, Any]) -> str:
    """Replace a parameter reference with a string literal."""
    if not re.fullmatch(r"\$[1-9]", argument):
        return argument
    value = parameters[get_parameter_name(int(argument[1]) - 1)]
    return "''" if value is None else "'" + str(value).replace("'", "''") + "'"


def _parse_modes(modes: str) -> dict[str, str]:
    """Return the values of transaction_isolation and transaction_read_only that `modes` states."""
    text = " ".join(modes.lower().split())
    level = re.search(ISOLATION_LEVEL, text)
    values = {"transaction_isolation": level[0]} if level else {}
    for access in re.findall("read (only|write)", text):
        values["transaction_read_only"] = "on" if access == "only" else "off"
    return values


@_register_command(f"SET TRANSACTION{MODES}", "SET")
async def _set_modes(transactions: TransactionManager, modes: str) -> None:
    for name, value in _parse_modes(modes).items():
        transactions.set_parameter(name, value, is_local=True)


@_register_command(f"SET SESSION CHARACTERISTICS AS TRANSACTION{MODES}", "SET")
async def _set_default_modes(transactions: TransactionManager, modes: str) -> None:
    for name, value in _parse_modes(modes).items():
        transactions.set_parameter(f"default_{name}", value, is_local=False)


@_register_command(f"BEGIN{NOISE_WORD}{MODES}", "BEGIN")
@_register_command(f"START TRANSACTION{MODES}", "START TRANSACTION")
async def _begin_transaction(transactions: TransactionManager, modes: str) -> None:
    await _set_modes(transactions, modes)
    transactions.begin()


@_register_command(f"(?:COMMIT|END){NOISE_WORD}", "COMMIT")
async def _commit_transaction(transactions: TransactionManager) -> None:
    if transactions.status is TransactionStatus.ERROR_TRANSACTION:
        transactions.roll_back()
    else:
        await transactions.commit()


@_register_command(f"(?:ROLLBACK|ABORT){NOISE_WORD}", "ROLLBACK")
async def _roll_back_transaction(transactions: TransactionManager) -> None:
    await transactions.run_queue()
    transactions.roll_back(has_failed=transactions.status is TransactionStatus.ERROR_TRANSACTION)


@_register_command(f"SAVEPOINT ({NAME})", "SAVEPOINT")
async def _create_savepoint(transactions: TransactionManager, name: str) -> None:
    await transactions.create_savepoint(unquote_name(name))


@_register_command(f"RELEASE (?:SAVEPOINT )?({NAME})", "RELEASE")
async def _release_savepoint(transactions: TransactionManager, name: str) -> None:
    await transactions.release_savepoint(unquote_name(name))


@_register_command(f"ROLLBACK{NOISE_WORD} TO (?:SAVEPOINT )?({NAME})", "ROLLBACK")
async def _roll_back_to_savepoint(transactions: TransactionManager, name: str) -> None:
    await transactions.roll_back_to_savepoint(unquote_name(name))


def _normalize_parameter_name(name: str) -> str:
    name = " ".join(name.lower().split())
    return PARAMETER_ALIASES.get(name, name)


@_register_command(
    rf"SET (?:SESSION |(LOCAL) )?([\w.]++)(?:\s*+=\s*+| TO )({LITERAL}|[\w.,\s\x22$-]++)", "SET"
)
@_register_command(
    rf"SET (?:SESSION |(LOCAL) )?(TIME ZONE|NAMES|SCHEMA) (?:INTERVAL )?"
    rf"({LITERAL}|\w++)(?: HOUR TO MINUTE)?",
    "SET",
)
async def _set_parameter(transactions: TransactionManager, scope: str, name: str, text: str) -> None:
    value = None if text.upper() == "DEFAULT" else unquote_string(text) if "'" in text else text
    transactions.set_parameter(_normalize_parameter_name(name), value, is_local=bool(scope))


@_register_command(rf"{CALL}set_config\({ARGUMENT},{ARGUMENT},\s*+(true|false)\s*+\)", "SELECT", "set_config")
async def _call_set_config(transactions: TransactionManager, name: str, value: str, is_local: str) -> str:
    transactions.set_parameter(
        unquote_string(name), unquote_string(value), is_local=is_local.lower() == "true"
    )
    return unquote_string(value)


@_register_command("RESET ALL", "RESET")
@_register_command("DISCARD ALL", "DISCARD ALL")
async def _reset_parameters(transactions: TransactionManager) -> None:
    for name in PARAMETERS.keys() - TRANSACTION_MODES:
        transactions.set_parameter(name, None, is_local=False)


@_register_command(r"RESET ([\w.]++)", "RESET")
async def _reset_parameter(transactions: TransactionManager, name: str) -> None:
    transactions.set_parameter(name, None, is_local=False)


@_register_command(r"SHOW ([\w.\s]++)", "SHOW", r"\1")
async def _show_parameter(transactions: TransactionManager, name: str) -> str:
    return transactions.get_parameter(_normalize_parameter_name(name))


@_register_command(rf"SELECT dejima_outcome\({ARGUMENT}\)", "SELECT", "dejima_outcome")
async def _get_outcome(transactions: TransactionManager, idempotency_key: str) -> str | None:
    return await transactions.get_outcome(unquote_string(idempotency_key))


@_register_command(f"DEALLOCATE (?:PREPARE )?({NAME})", "DEALLOCATE")
@_register_command("CLOSE ALL", "CLOSE CURSOR ALL")
@_register_command(r"UNLISTEN \*", "UNLISTEN")
@_register_command(rf"{CALL}(pg_advisory_unlock_all)\(\)", "SELECT", r"\1")
async def _release_resources(transactions: TransactionManager, *_: str) -> None:
    """Pools send these. The caller owns prepared statements, and the other resources cannot be acquired."""


@_register_command(r"(DECLARE|FETCH|LISTEN|NOTIFY|PREPARE|EXECUTE|SET|BEGIN|COMMIT|ROLLBACK)\b.*", "")
async def _refuse_command(transactions: TransactionManager, keyword: str) -> None:
    raise SqlError(errors.FEATURE_NOT_SUPPORTED, f"this {keyword.upper()} statement is not supported")


@_register_command(
    rf"{CALL}(version|current_schema|current_database|current_user)(?:\(\))?",
    "SELECT",
    r"\1",
)
async def _get_server_information(transactions: TransactionManager, function: str) -> str | None:
    return {
        "version": f"PostgreSQL {SERVER_VERSION} on SQLite",
        "current_schema": "public",
        "current_database": transactions.context.service.name,
        "current_user": USER_NAME,
    }.get(function.lower())


@_register_command(r"SELECT (?>.*?\bFROM pg_type\b).*(?:to_regtype|'hstore').*", "SELECT", "oid")
async def _find_extension_type(transactions: TransactionManager) -> None:
    """Drivers look up extension types when they connect. SQLite has none, so the result has no row."""
