"""The JSON bodies of transactions and queries.

A value that JSON lacks is an object with one key: {"$bytes": base64}, or {"$float": "Infinity"},
"-Infinity" or "NaN". A parameter may also be {"$integer": digits}, for clients whose numbers have 53 bits.
An array in `IN (:name)` is a list of values. Any other array or object parameter is bound as its JSON text.
`parameter_types` says which strings are decimals, dates, timestamps or UUIDs.
"""

import json
import re
from collections.abc import Sequence
from datetime import datetime
from math import isfinite
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from dejima.config.model import ColumnType
from dejima.engine.copies.comparison import TableReport
from dejima.frontends import limits
from dejima.frontends.context import InvalidRequestError
from dejima.frontends.http.responses import ErrorBody, describe_refusal
from dejima.model.timings import Timings
from dejima.model.transactions import (
    AmendedRow,
    Outcome,
    Statement,
    StatementResult,
    Status,
    TransactionRequest,
)
from dejima.model.values import decode_tagged_value
from dejima.sql.dialect import Dialect
from dejima.sql.errors import StatementError
from dejima.sql.lists import expand_list_parameters, get_list_name
from dejima.sql.tokens import replace_parameters

T = TypeVar("T")
TimeoutMilliseconds = Annotated[int, Meta(ge=1, le=limits.MAX_TIMEOUT_MS)]


ParameterTypes = dict[str, Literal["decimal", "date", "timestamp", "uuid"]]
"""By name, the type of a parameter or of each of its elements."""


class StatementBody(Statement, forbid_unknown_fields=True, gc=False):
    parameter_types: ParameterTypes = msgspec.field(default_factory=dict)


class TransactionBody(Struct, forbid_unknown_fields=True, gc=False):
    statements: Annotated[list[StatementBody], Meta(min_length=1, max_length=limits.MAX_STATEMENT_COUNT)]
    timeout_ms: TimeoutMilliseconds = limits.DEFAULT_TIMEOUT_MS


class QueryBody(Struct, forbid_unknown_fields=True, gc=False):
    sql: str
    parameters: dict[str, Any] = {}
    parameter_types: ParameterTypes = {}
    timeout_ms: TimeoutMilliseconds = limits.DEFAULT_TIMEOUT_MS


class TimingsBody(Struct):
    """By group and name, how often each duration in microseconds occurred."""

    histograms: Timings


class QueryResultBody(Struct, gc=False):
    columns: list[str]
    rows: Sequence[Sequence[Any]]


class StatementResultBody(QueryResultBody, gc=False):
    row_count: int


class OutcomeBody(Struct, omit_defaults=True, gc=False):
    status: Status
    transaction_id: str
    results: list[StatementResultBody]
    error: ErrorBody | None = None
    amendments: list[AmendedRow] | None = None


class ChangeBody(Struct, gc=False):
    table: str
    old: dict[str, Any] | None
    new: dict[str, Any] | None


class CommitBody(Struct, gc=False):
    cursor: str
    transaction_id: str
    origin: str | None
    commit_time: datetime | None
    changes: list[ChangeBody]


class ReleaseBody(Struct, forbid_unknown_fields=True):
    group: str
    """A group that an eviction has dissolved."""


class MaintenanceBody(Struct, forbid_unknown_fields=True):
    is_enabled: bool
    """Whether the member stays suspended. Its peer remembers that across restarts."""


class VerificationBody(Struct):
    verified: bool
    tables: list[TableReport]


_TOO_MANY_VALUES_PATTERN = re.compile(
    rb'(?:(?:[^",\[{]++|"(?:[^"\\]++|\\.)*+")*+[,\[{]){%d}+' % limits.MAX_JSON_VALUE_COUNT
)
"""Counts the commas and opening brackets outside strings. Three bytes of JSON can decode to 64."""

_transaction_decoder = msgspec.json.Decoder(TransactionBody)
_query_decoder = msgspec.json.Decoder(QueryBody)
encode_json = msgspec.json.Encoder().encode


def decode_transaction(
    body: bytes, idempotency_key: str | None, dialect: Dialect
) -> tuple[TransactionRequest, list[ParameterTypes]]:
    """Return the request, and for each statement the types that depend on a SQLite schema."""
    transaction, statements, types = _decode_body(_transaction_decoder, body), [], []
    for each in transaction.statements:
        statements.append(statement := Statement(each.sql, each.parameters, each.expected_row_count))
        types.append(_decode_parameters(statement, each.parameter_types, dialect))
        if not 0 <= (statement.expected_row_count or 0) < 2**63:
            message = f"expected_row_count={statement.expected_row_count} is negative or exceeds 64 bits"
            raise InvalidRequestError("malformed_request", message)
    return TransactionRequest(statements, idempotency_key, transaction.timeout_ms / 1000), types


def decode_query(body: bytes, dialect: Dialect) -> tuple[Statement, ParameterTypes, float]:
    """Return the statement, the types that depend on a SQLite schema, and the timeout in seconds."""
    query = _decode_body(_query_decoder, body)
    statement = Statement(query.sql, query.parameters)
    return statement, _decode_parameters(statement, query.parameter_types, dialect), query.timeout_ms / 1000


def decode_release(body: bytes) -> ReleaseBody:
    return _decode_body(msgspec.json.Decoder(ReleaseBody), body)


def decode_maintenance(body: bytes) -> MaintenanceBody:
    return _decode_body(msgspec.json.Decoder(MaintenanceBody), body)


def encode_outcome(outcome: Outcome) -> bytes:
    body = OutcomeBody(outcome.status, outcome.transaction_id, [])
    for result in outcome.results:
        body.results.append(StatementResultBody(result.columns, _encode_rows(result.rows), result.row_count))
    if outcome.error is not None:
        body.error = describe_refusal(outcome.error)
    if outcome.amendments:
        body.amendments = [
            msgspec.structs.replace(each, key=encode_row(each.key), row=encode_row(each.row))
            for each in outcome.amendments
        ]
    return encode_json(body)


def encode_query_result(result: StatementResult) -> bytes:
    return encode_json(QueryResultBody(result.columns, _encode_rows(result.rows)))


def encode_value(value: Any) -> Any:
    if type(value) is bytes:
        return {"$bytes": value}
    if type(value) is float and not isfinite(value):
        return {"$float": json.dumps(value)}
    return value


def encode_row(row: dict[str, Any] | None) -> dict[str, Any] | None:
    return row and {column: encode_value(value) for column, value in row.items()}


def _encode_rows(rows: Sequence[Sequence[Any]]) -> Sequence[Sequence[Any]]:
    """Return `rows` itself unless a value needs a tag."""
    for row in rows:
        for value in row:
            if type(value) is bytes or (type(value) is float and not isfinite(value)):
                return [list(map(encode_value, row)) for row in rows]
    return rows


def _decode_body(decoder: msgspec.json.Decoder[T], body: bytes) -> T:
    if len(body) > limits.MAX_JSON_VALUE_COUNT and _TOO_MANY_VALUES_PATTERN.match(body):
        message = f"the body exceeds max_json_value_count={limits.MAX_JSON_VALUE_COUNT}"
        raise InvalidRequestError("request_too_large", f"{message}; pass a large JSON parameter as a string")
    try:
        return decoder.decode(body.removeprefix(b"\xef\xbb\xbf"))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidRequestError("malformed_request", f"invalid request body: {error}") from None


def _decode_parameters(statement: Statement, types: ParameterTypes, dialect: Dialect) -> ParameterTypes:
    """Replace the parameters of `statement` with the values to bind. Return the types that SQLite needs."""
    parameters = statement.parameters
    array_names = {name for name in types if type(parameters.get(name)) is list}
    if list in map(type, parameters.values()):
        try:
            statement.sql = expand_list_parameters(statement.sql, parameters, dialect)
        except StatementError as error:
            raise InvalidRequestError(error.code, error.message) from None
    for name, value in parameters.items():
        if type(value) is str:
            continue
        if type(value) is dict or type(value) is list:
            try:
                value = parameters[name] = decode_container(value)
            except (ValueError, RecursionError) as error:
                raise InvalidRequestError("invalid_parameter", f"parameter {name}: {error}") from None
        if type(value) is int and not -(2**63) <= value < 2**63:
            message = f"parameter {name}: the integer exceeds 64 bits; pass a decimal as a string"
            raise InvalidRequestError("invalid_parameter", message)
    if not types:
        return types
    owners = {name: get_list_name(name) or name for name, value in parameters.items() if type(value) is str}
    types = {
        name: types[owner] for name, owner in owners.items() if owner in types and name not in array_names
    }
    if not dialect.has_decimal_type:
        return types
    # The server infers the type of a string from its context, but compares two parameters as text.
    statement.sql = replace_parameters(
        statement.sql,
        dialect,
        lambda name: (
            " " + dialect.format_shared_value(f":{name}", ColumnType.DECIMAL)
            if types.get(name) == "decimal"
            else f":{name}"
        ),
    )
    return {}


def decode_container(value: dict[str, Any] | list[Any]) -> Any:
    decoded = decode_tagged_value(value)
    return encode_json(value).decode() if decoded is value else decoded
