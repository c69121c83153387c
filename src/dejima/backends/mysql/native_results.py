"""Results in the server's own encoding, and the facts about the server that the MySQL port needs."""

import re

from msgspec import Struct, msgpack

from dejima.backends.mysql.connection import STRICT_SQL_MODE, Connection, Result
from dejima.backends.mysql.syntax import MYSQL_SYNTAX, build_refusal
from dejima.engine import refusals
from dejima.model.transactions import StatementResult
from dejima.sql.tokens import is_blank

NATIVE_MODE_PARAMETER = "dejima_client_sql_mode"
"""With this parameter, a result has `NativeMetadata`, and each row of a query is one value: its packet's
payload. The parameter has those of `CLIENT_MODES` that are in the client's `sql_mode`."""
CLIENT_MODES = ("ANSI_QUOTES", "NO_AUTO_VALUE_ON_ZERO", "NO_ZERO_DATE", "NO_ZERO_IN_DATE")

VariableValue = int | float | str

METADATA_PATTERN = re.compile(r"(?i)\s*(show|describe|desc)\b")
_NAME = r"(\w+|`[^`]+`|\"[^\"]+\")"
_ALLOWED_METADATA_PATTERN = re.compile(
    r"show (full )?(character set|charset|collation|columns|databases|engines|fields|index|indexes|keys"
    r"|schemas|table status|tables|triggers|create (table|view))\b"
    rf"(?!.*(;|\( (select|table|values|with)\b)).*|(describe|desc) {_NAME}( \. {_NAME})?",
    re.DOTALL,
)
_WRITE_PATTERN = re.compile(r"(?i)\s*(insert|replace|update)\b")


class NativeMetadata(Struct, array_like=True):
    column_definitions: list[bytes] = []
    """The payloads of the server's packets. Empty for a write, whose rows have decoded values."""
    unchanged_row_count: int = 0
    """The matched rows that already had their new values."""
    generated_id: int = 0
    """The new value of `LAST_INSERT_ID()`, or 0 if the statement has set none."""


class ServerProfile(Struct, frozen=True, eq=False):
    greeting_version: str
    version_number: int
    """As in executable comments."""
    is_mariadb: bool
    database: str
    variables: dict[str, VariableValue]
    """The global ones."""
    switches: frozenset[str]
    """The variables whose 0 and 1 are shown as OFF and ON."""
    is_utc: bool
    is_system_utc: bool
    """Whether the global time zone, and the one named SYSTEM, equal UTC in winter and in summer."""


_METADATA_DECODER = msgpack.Decoder(NativeMetadata)


def decode_metadata(result: StatementResult) -> NativeMetadata:
    return _METADATA_DECODER.decode(result.native_metadata) if result.native_metadata else NativeMetadata()


def list_column_definitions(result: Result) -> list[bytes]:
    return [field.get_all_data() for field in result.fields]


def build_query_result(result: Result, *, is_native: bool) -> StatementResult:
    rows = refusals.collect_result_rows(result.rows)
    metadata = msgpack.encode(NativeMetadata(list_column_definitions(result))) if is_native else b""
    return StatementResult(result.list_names(), rows, len(rows), result.list_type_names(), None, metadata)


def apply_client_modes(sql: str, client_modes: str, is_mariadb: bool) -> str:
    """Make a write treat zero keys and zero dates as the client's `sql_mode` does."""
    if (match := _WRITE_PATTERN.match(sql)) is None:
        return sql
    modes = [each for each in STRICT_SQL_MODE.split(",") if each not in CLIENT_MODES[1:]]
    assignment = (
        f"sql_mode = '{','.join(modes + [each for each in CLIENT_MODES[1:] if each in client_modes])}'"
    )
    if is_mariadb:
        return f"SET STATEMENT {assignment} FOR {sql}"
    return f"{match[0]} /*+ SET_VAR({assignment}) */ {sql[match.end() :]}"


def execute_metadata_statement(
    connection: Connection, sql: str, client_modes: str, timeout_seconds: float
) -> Result:
    """Run a SHOW or DESCRIBE statement that can read only the schema, or raise `StatementError`."""
    tokens = MYSQL_SYNTAX.split_tokens(sql)
    MYSQL_SYNTAX.check_tokens(tokens)
    if not _ALLOWED_METADATA_PATTERN.fullmatch(
        " ".join(token.lower() for token in tokens if not is_blank(token))
    ):
        raise build_refusal("this SHOW or DESCRIBE statement", "run it on the server directly")
    # SHOW CREATE quotes names as the mode says.
    sql_mode = "NO_BACKSLASH_ESCAPES,STRICT_ALL_TABLES" + ",ANSI_QUOTES" * ("ANSI_QUOTES" in client_modes)
    try:
        request = f"SET sql_mode = '{sql_mode}';{sql}"
        return connection.execute(request, timeout_seconds, refusals.MAX_RESULT_BYTES, native_index=1)[1]
    finally:
        if not connection.is_closed:
            connection.execute(f"SET sql_mode = '{STRICT_SQL_MODE}'")


def read_server_profile(connection: Connection) -> ServerProfile:
    texts = {name: value or "" for name, value in connection.fetch_rows("SHOW GLOBAL VARIABLES")}
    switches = {name: int(value == "ON") for name, value in texts.items() if value in ("ON", "OFF")}
    numbers = {name: int(value) for name, value in texts.items() if value.isdecimal()}
    utc_test = " AND ".join(
        f"CONVERT_TZ({date}, '+00:00', {{0}}) <=> {date}" for date in ("NOW()", "NOW() + INTERVAL 6 MONTH")
    )
    [(database, is_utc, is_system_utc)] = connection.fetch_rows(
        f"SELECT DATABASE(), {utc_test.format('@@global.time_zone')}, {utc_test.format(repr('SYSTEM'))}"
    )
    major, minor, patch = map(int, re.findall("[0-9]+", texts["version"])[:3])
    return ServerProfile(
        connection.greeting_version,
        major * 10_000 + minor * 100 + patch,
        connection.is_mariadb,
        database,
        texts | numbers | switches,
        frozenset(switches),
        bool(is_utc),
        bool(is_system_utc),
    )
