"""Encodes PostgreSQL values for lock keys."""

import re
from datetime import date
from typing import Any
from uuid import UUID

from dejima.sql.definitions import Column
from dejima.sql.domains import Domain, UnboundedReadError, encode_integer

_DATE_PATTERN = re.compile(r"\d{4}-\d\d-\d\d", re.ASCII)
_UUID_PATTERN = re.compile(r"[0-9a-f]{32}")


def get_domain(column: Column) -> Domain | None:
    type_name = "enum" if column.is_enum else re.sub(r"\(\d+\)", "", column.declared_type.lower())
    return None if column.collation else _DOMAINS.get(type_name)


def encode_text(value: Any) -> str:
    if type(value) is str:
        return value.rstrip(" ")
    raise UnboundedReadError


def encode_uuid(value: Any) -> str:
    if isinstance(value, str | UUID) and _UUID_PATTERN.fullmatch(text := str(value).lower().replace("-", "")):
        return text
    raise UnboundedReadError


def _encode_date(value: Any) -> str:
    if isinstance(value, str | date) and _DATE_PATTERN.fullmatch(text := str(value)):
        return text
    raise UnboundedReadError


_DOMAINS = {
    **dict.fromkeys(("smallint", "int", "integer", "bigint"), Domain("integer", int, encode_integer)),
    **dict.fromkeys(("text", "varchar", "character varying"), Domain("text", encode_text, encode_text)),
    "character": Domain("character", encode_text, encode_text),
    "enum": Domain("enum", encode_text, encode_text),
    "uuid": Domain("uuid", encode_uuid, encode_uuid),
    "date": Domain("date", str, _encode_date),
}
