"""Runs COPY FROM STDIN as multi-row INSERT statements of the current transaction."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import chain, cycle, islice
from typing import Any

from pygwire import messages

from dejima.backends.sqlite.text_formats import FORMATS
from dejima.engine.interface import Reader
from dejima.frontends import limits
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.connection import SqlConnection
from dejima.frontends.pgwire.errors import FatalError, SqlError, check_limit
from dejima.frontends.sessions.transaction import QueuedStatement, TransactionManager
from dejima.frontends.sqlite_sessions.binding import TEMPORAL_TYPES, ParameterBinder, create_binder
from dejima.frontends.sqlite_sessions.copy_formats import CopyStatement, parse_copy_statement, parse_rows
from dejima.frontends.sqlite_sessions.syntax import get_parameter_name
from dejima.frontends.sqlite_sessions.values import CONVERTED_TYPES, OIDS_BY_NAME, decode_value, get_type_oid
from dejima.model.transactions import RefusalError, Statement, attach_original
from dejima.sql.text import quote_name, quote_names

VALUES_PER_INSERT = 500
NUMBER_OIDS = (
    {length: OIDS_BY_NAME[f"int{length}"] for length in (2, 4, 8)},
    {length: OIDS_BY_NAME[f"float{length}"] for length in (4, 8)},
)


async def receive_copy(
    sql: str, connection: SqlConnection, transactions: TransactionManager
) -> tuple[int, QueuedStatement | None]:
    """Queue the insertions. Return the row count, and the last execution if there is a row."""
    statement = parse_copy_statement(sql)
    column_oids = await transactions.call_reader(partial(_describe_columns, statement))
    columns = list(column_oids)
    format_code = int(statement.format == "binary")
    await connection.send_data(messages.CopyInResponse(format_code, [format_code] * len(columns)).to_wire())
    rows = _decode_rows(statement, await _receive_data(connection), list(column_oids.values()))
    row_count, execution = 0, None
    type_names = [CONVERTED_TYPES.get(oid, "") for oid in column_oids.values()]
    first_insert = _create_insert(statement.table, columns, [[None] * len(columns)])
    binder = await transactions.call_reader(partial(create_binder, sql=first_insert.sql, temporal_names=()))
    while batch := list(islice(rows, max(1, VALUES_PER_INSERT // len(columns)))):
        insert = _convert_insert(_create_insert(statement.table, columns, batch), type_names, binder)
        execution = QueuedStatement(insert, is_write=True, tag="INSERT 0")
        transactions.queue_execution(execution)
        row_count += len(batch)
        check_limit(
            "changed_rows", row_count, transactions.context.service.alliance.settings.max_changed_rows
        )
        await asyncio.sleep(0)
    return row_count, execution


def _describe_columns(statement: CopyStatement, reader: Reader) -> dict[str, int]:
    """Return the type of each column of the data, which by default omits generated ones."""
    result = reader.describe_statement(f"SELECT {statement.columns} FROM {statement.table}")
    column_oids = {}
    for name, type_name in zip(result.columns, result.column_types, strict=True):
        with suppress(RefusalError):
            if statement.columns == "*":
                reader.describe_statement(f"INSERT INTO {statement.table} ({quote_name(name)}) VALUES (NULL)")
            column_oids[name] = get_type_oid(type_name or "text")
    if not column_oids:
        raise SqlError(errors.FEATURE_NOT_SUPPORTED, f"{statement.table} has no column that COPY can write")
    return column_oids


async def _receive_data(connection: SqlConnection) -> bytes:
    data = bytearray()
    while True:
        match await connection.read_message():
            case messages.CopyData() as message:
                data += message.data
                check_limit("request_bytes", len(data), limits.MAX_REQUEST_BYTES)
            case messages.CopyDone():
                return bytes(data)
            case messages.CopyFail():
                raise SqlError(errors.QUERY_CANCELED, "the client aborted COPY")
            case messages.Flush() | messages.Sync():
                pass
            case unexpected:
                raise FatalError(errors.PROTOCOL_VIOLATION, f"{type(unexpected).__name__} during COPY")


def _decode_rows(statement: CopyStatement, data: bytes, oids: list[int]) -> Iterator[list[Any]]:
    row_number = 1
    try:
        for fields in parse_rows(statement, data):
            if len(fields) != len(oids):
                raise SqlError(errors.BAD_COPY_FILE_FORMAT, f"{len(fields)} fields; expected {len(oids)}")
            yield [
                _decode_field(field, oid, statement.format == "binary")
                for field, oid in zip(fields, oids, strict=True)
            ]
            row_number += 1
    except SqlError as error:
        raise SqlError(error.sqlstate, f"COPY {statement.table}, row {row_number}: {error}") from None


def _convert_insert(insert: Statement, type_names: list[str], row_binder: ParameterBinder) -> Statement:
    """`type_names` and `row_binder` describe one row of `insert`."""
    names = insert.parameters
    binder = ParameterBinder(row_binder.description, dict(zip(names, cycle(row_binder.uses.values()))))
    types = {
        name: kind for name, kind in zip(names, cycle(type_names)) if kind in (*TEMPORAL_TYPES, *FORMATS)
    }
    return attach_original(binder.convert_statement(insert, types, {}), insert)


def _decode_field(field: bytes | None, oid: int, is_binary: bool) -> Any:
    """SQLite's numeric types have no width, so the length of a binary number gives its own."""
    for oids_by_length in NUMBER_OIDS if is_binary and field else ():
        if oid in oids_by_length.values():
            oid = oids_by_length.get(len(field or b""), oid)
    return decode_value(field, oid, is_binary)


def _create_insert(table: str, columns: list[str], rows: list[list[Any]]) -> Statement:
    parameters = {get_parameter_name(index): value for index, value in enumerate(chain.from_iterable(rows))}
    placeholders = (f":{name}" for name in parameters)
    tuples = ", ".join(f"({', '.join(islice(placeholders, len(columns)))})" for _ in rows)
    return Statement(f"INSERT INTO {table} ({quote_names(columns)}) VALUES {tuples}", parameters)
