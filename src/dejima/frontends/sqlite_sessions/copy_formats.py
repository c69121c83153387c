"""Parses COPY FROM STDIN statements, and their data in the text, CSV and binary formats."""

import re
import struct
from collections.abc import Iterator

from msgspec import Struct

from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.sqlite_sessions.syntax import (
    ESCAPE_STRING,
    NAME,
    STRING,
    unescape_bytes,
    unquote_string,
)
from dejima.frontends.sqlite_sessions.values import BOOLEANS
from dejima.sql.wire import unpack_values

COPY_PATTERN = re.compile(
    rf"COPY\s++(?P<table>{NAME}(?:\.{NAME})?)\s*+(?:\((?P<columns>\s*+{NAME}\s*+(?:,\s*+{NAME}\s*+)*+)\))?"
    r"\s*+FROM\s++STDIN\b(?P<options>.*)",
    re.IGNORECASE | re.DOTALL,
)
OPTION_TOKEN_PATTERN = re.compile(rf"{ESCAPE_STRING}|{STRING}|\w++|[^\s(),]", re.DOTALL)
BINARY_HEADER = b"PGCOPY\n\xff\r\n\0" + bytes(8)
BINARY_TRAILER = b"\xff\xff"

Fields = list[bytes | None]


class CopyStatement(Struct):
    table: str
    columns: str
    """A list of names in SQL syntax, or "*"."""
    format: str
    delimiter: bytes
    null: bytes
    quote: bytes
    has_header: bool


def parse_copy_statement(sql: str) -> CopyStatement:
    match = COPY_PATTERN.fullmatch(sql)
    if match is None:
        raise SqlError(errors.FEATURE_NOT_SUPPORTED, "expected COPY table [(columns)] FROM STDIN [options]")
    options = _parse_options(match["options"])
    data_format = options.pop("format", "text").lower()
    delimiter = options.pop("delimiter", "," if data_format == "csv" else "\t").encode()
    null = options.pop("null", "" if data_format == "csv" else "\\N").encode()
    quote = options.pop("quote", '"').encode()
    header = options.pop("header", "false").lower()
    is_supported = dict.fromkeys(options, False) | {
        "format": data_format in ("text", "csv", "binary"),
        "delimiter": len(delimiter) == 1 and delimiter not in b"\r\n\\" + quote,
        "quote": len(quote) == 1 and quote not in b"\r\n",
        "escape": options.get("escape", "").encode() in (b"", quote),
        "header": header in BOOLEANS,
        "encoding": options.get("encoding", "utf8").lower() in ("utf8", "utf-8"),
        "freeze": True,
    }
    if names := [name for name, is_valid in is_supported.items() if not is_valid]:
        raise SqlError(errors.FEATURE_NOT_SUPPORTED, f"unsupported COPY option or value: {', '.join(names)}")
    return CopyStatement(
        match["table"], match["columns"] or "*", data_format, delimiter, null, quote, BOOLEANS[header]
    )


def _parse_options(text: str) -> dict[str, str]:
    """Parse either the parenthesized option syntax or the older one without commas."""
    tokens = [token for token in OPTION_TOKEN_PATTERN.findall(text) if token.upper() not in ("WITH", "AS")]
    tokens.reverse()
    options = {}
    while tokens:
        name = tokens.pop().lower()
        if name in ("csv", "binary"):
            options["format"] = name
        elif name in ("header", "freeze") and not (tokens and tokens[-1].strip("'").lower() in BOOLEANS):
            options[name] = "true"
        elif tokens:
            value = tokens.pop()
            options[name] = unquote_string(value) if "'" in value else value
        else:
            raise SqlError(errors.SYNTAX_ERROR, f"COPY option {name} has no value")
    return options


def parse_rows(statement: CopyStatement, data: bytes) -> Iterator[Fields]:
    if statement.format == "binary":
        return _parse_binary_rows(data)
    rows = _parse_lines(statement, data.removeprefix(b"\xef\xbb\xbf"))
    if statement.has_header:
        next(rows, None)
    return rows


def _parse_binary_rows(data: bytes) -> Iterator[Fields]:
    if not data.startswith(BINARY_HEADER):
        raise SqlError(errors.BAD_COPY_FILE_FORMAT, "invalid header of binary data")
    payload, offset = memoryview(data), len(BINARY_HEADER)
    while payload[offset:] not in (b"", BINARY_TRAILER):
        try:
            fields, offset = unpack_values(payload, offset)
        except struct.error:
            raise SqlError(errors.BAD_COPY_FILE_FORMAT, "truncated binary data") from None
        yield fields


def _parse_lines(statement: CopyStatement, data: bytes) -> Iterator[Fields]:
    """The `csv` module cannot serve here: before Python 3.13 it reads NULL and "" alike."""
    symbols = {b"delimiter": re.escape(statement.delimiter), b"quote": re.escape(statement.quote)}
    quoted_pattern = re.compile(rb"%(quote)b((?:[^%(quote)b]++|%(quote)b{2})*+)%(quote)b" % symbols)
    is_csv = statement.format == "csv"
    part = (
        rb"[^%(delimiter)b%(quote)b\r\n]++|%(quote)b[^%(quote)b]*+%(quote)b"
        if is_csv
        else rb"[^%(delimiter)b\\\r\n]++|\\."
    )
    field_pattern = re.compile((rb"((?:" + part + rb")*+)(%(delimiter)b|\r\n?|\n|\Z)") % symbols, re.DOTALL)

    def decode_field(text: bytes) -> bytes | None:
        if text == statement.null:
            return None
        if is_csv:
            return quoted_pattern.sub(
                lambda match: match[1].replace(2 * statement.quote, statement.quote), text
            )
        return unescape_bytes(text)

    fields: Fields = []
    offset = 0
    while fields or data[offset : offset + 5] not in (b"", b"\\.", b"\\.\n", b"\\.\r\n"):
        match = field_pattern.match(data, offset)
        if match is None:
            raise SqlError(errors.BAD_COPY_FILE_FORMAT, "unterminated quoted field or escape")
        fields.append(decode_field(match[1]))
        offset = match.end()
        if match[2] != statement.delimiter:
            yield fields
            fields = []
