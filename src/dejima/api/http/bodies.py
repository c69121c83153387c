"""The JSON bodies of transactions and queries.

A value that JSON lacks is an object with one key: {"$bytes": base64}, or {"$float": "Infinity"},
"-Infinity" or "NaN". A parameter may also be {"$integer": digits}, for clients whose numbers have 53 bits.
An array in `IN (:name)` is a list of values. Any other array or object parameter is bound as its JSON text.
"""

import base64
import json
import re
from collections.abc import Callable, Sequence
from datetime import datetime
from math import isfinite
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, Struct

from dejima.api import limits
from dejima.api.context import InvalidRequestError
from dejima.api.http.responses import ErrorBody, describe_refusal
from dejima.database.comparison import TableReport
from dejima.sql.errors import StatementError
from dejima.sql.lists import expand_list_parameters
from dejima.transactions import AmendedRow, Outcome, Statement, StatementResult, Status, TransactionRequest

T = TypeVar("T")
TimeoutMilliseconds = Annotated[int, Meta(ge=1, le=limits.MAX_TIMEOUT_MS)]


class TransactionBody(Struct, forbid_unknown_fields=True, gc=False):
    statements: Annotated[list[Statement], Meta(min_length=1, max_length=limits.MAX_STATEMENT_COUNT)]
    timeout_ms: TimeoutMilliseconds = limits.DEFAULT_TIMEOUT_MS


class QueryBody(Struct, forbid_unknown_fields=True, gc=False):
    sql: str
    parameters: dict[str, Any] = {}
    timeout_ms: TimeoutMilliseconds = limits.DEFAULT_TIMEOUT_MS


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


class VerificationBody(Struct):
    verified: bool
    tables: list[TableReport]


TAG_DECODERS: dict[str, Callable[[str], Any]] = {
    "$bytes": lambda text: base64.b64decode(text, validate=True),
    "$float": float,
    "$integer": int,
}

_TOO_MANY_VALUES_PATTERN = re.compile(
    rb'(?:(?:[^",\[{]++|"(?:[^"\\]++|\\.)*+")*+[,\[{]){%d}+' % limits.MAX_JSON_VALUE_COUNT
)
"""Counts the commas and opening brackets outside strings. Three bytes of JSON can decode to 64."""

_transaction_decoder = msgspec.json.Decoder(TransactionBody)
_query_decoder = msgspec.json.Decoder(QueryBody)
encode_json = msgspec.json.Encoder().encode


def decode_transaction(body: bytes, idempotency_key: str | None, dialect: str) -> TransactionRequest:
    transaction = _decode_body(_transaction_decoder, body)
    for statement in transaction.statements:
        _decode_parameters(statement, dialect)
        if not 0 <= (statement.expected_row_count or 0) < 2**63:
            message = f"expected_row_count={statement.expected_row_count} is negative or exceeds 64 bits"
            raise InvalidRequestError("malformed_request", message)
    return TransactionRequest(transaction.statements, idempotency_key, transaction.timeout_ms / 1000)


def decode_query(body: bytes, dialect: str) -> tuple[Statement, float]:
    """Return the statement and its timeout in seconds."""
    query = _decode_body(_query_decoder, body)
    statement = Statement(query.sql, query.parameters)
    _decode_parameters(statement, dialect)
    return statement, query.timeout_ms / 1000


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


def _decode_parameters(statement: Statement, dialect: str) -> None:
    """Replace each array and object among the parameters of `statement` with the values to bind."""
    parameters = statement.parameters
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


def decode_container(value: dict[str, Any] | list[Any]) -> Any:
    if isinstance(value, dict) and len(value) == 1:
        [(tag, text)] = value.items()
        if tag in TAG_DECODERS:
            if not isinstance(text, str):
                raise ValueError(f"the value of {tag} must be a string")
            return TAG_DECODERS[tag](text)
    return encode_json(value).decode()
