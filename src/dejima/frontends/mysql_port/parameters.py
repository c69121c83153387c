"""Decodes the parameters of prepared statements. They stay values, and never become SQL text unchecked."""

import math
import re
import struct
from typing import Any

from pymysql.constants import FIELD_TYPE

from dejima.frontends.mysql_port import errors
from dejima.frontends.mysql_port.errors import MysqlError
from dejima.frontends.mysql_port.packets import PayloadReader
from dejima.frontends.mysql_port.results import DATE_TYPES, FLOAT_FORMATS, INTEGER_WIDTHS, CharacterSet
from dejima.frontends.mysql_port.syntax import InlineValue, Translation, convert_text

_UNSIGNED_FLAG = 0x80
_BLOB_TYPES = (FIELD_TYPE.TINY_BLOB, FIELD_TYPE.MEDIUM_BLOB, FIELD_TYPE.LONG_BLOB, FIELD_TYPE.BLOB)
_DECIMAL_PATTERN = re.compile(rb"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?")
_DATE, _TIME = struct.Struct("<HBBBBBI"), struct.Struct("<?IBBBI")


class PreparedStatement:
    def __init__(self, translation: Translation) -> None:
        self.translation = translation
        self.long_values: dict[int, bytearray] = {}
        """By parameter index, the data that was sent ahead of the next execution."""
        self._types = b""
        """Two bytes for each parameter. A client sends them only when they change."""

    def read_values(self, reader: PayloadReader, character_set: CharacterSet) -> list[Any]:
        """`reader` is at the null bitmap of a COM_STMT_EXECUTE packet."""
        if not (count := len(self.translation.parameter_indexes)):
            return []
        null_bitmap = reader.read_bytes((count + 7) // 8)
        if reader.read_integer(1):
            self._types = reader.read_bytes(2 * count)
        if not self._types or max(self.long_values, default=0) >= count:
            raise MysqlError(errors.WRONG_ARGUMENTS, f"the parameters do not match parameter_count={count}")
        values: list[Any] = []
        for index in range(count):
            type_code, flags = self._types[2 * index : 2 * index + 2]
            if index in self.long_values:
                values.append(_decode_string(bytes(self.long_values[index]), type_code, character_set))
            elif null_bitmap[index >> 3] >> (index & 7) & 1 or type_code == FIELD_TYPE.NULL:
                values.append(None)
            else:
                values.append(_read_value(reader, type_code, not flags & _UNSIGNED_FLAG, character_set))
        return values


def _read_value(reader: PayloadReader, type_code: int, is_signed: bool, character_set: CharacterSet) -> Any:
    if width := INTEGER_WIDTHS.get(type_code):
        integer = reader.read_integer(width, is_signed=is_signed)
        return integer if integer < 2**63 else InlineValue(str(integer))
    if float_format := FLOAT_FORMATS.get(type_code):
        [number] = float_format.unpack(reader.read_bytes(float_format.size))
        if not math.isfinite(number):
            raise MysqlError(errors.WRONG_ARGUMENTS, f"the database has no value {number}")
        return number
    data = reader.read_string()
    if type_code in DATE_TYPES:
        year, month, day, *time = _DATE.unpack_from(data.ljust(_DATE.size, b"\0"))
        text = f"{year:04}-{month:02}-{day:02}"
        return text if type_code == FIELD_TYPE.DATE else f"{text} {_format_time(*time)}"
    if type_code == FIELD_TYPE.TIME:
        is_negative, days, hours, *time = _TIME.unpack_from(data.ljust(_TIME.size, b"\0"))
        return "-" * is_negative + _format_time(24 * days + hours, *time)
    return _decode_string(data, type_code, character_set)


def _format_time(hours: int, minutes: int, seconds: int, microseconds: int) -> str:
    return f"{hours:02}:{minutes:02}:{seconds:02}" + f".{microseconds:06}" * bool(microseconds)


def _decode_string(data: bytes, type_code: int, character_set: CharacterSet) -> Any:
    if type_code in (FIELD_TYPE.DECIMAL, FIELD_TYPE.NEWDECIMAL):
        if not _DECIMAL_PATTERN.fullmatch(data):
            raise MysqlError(errors.WRONG_ARGUMENTS, f"the parameter {data!r:.40} is not a decimal")
        return InlineValue(data.decode())
    if type_code in _BLOB_TYPES:
        return data
    return convert_text(data.decode(character_set.encoding, "surrogateescape"), character_set)
