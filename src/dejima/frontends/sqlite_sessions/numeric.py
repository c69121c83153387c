"""The binary form of `numeric`: a header and base-10000 digits. No conversion uses a rounding context."""

import struct
from decimal import Decimal

from dejima.model.values import MAX_DECIMAL_EXPONENT

HEADER = struct.Struct("!HhHH")
"""Digit count, base-10000 exponent of the first digit, sign and decimal scale."""
POSITIVE = 0x0000
NEGATIVE = 0x4000
SPECIAL_VALUES = {0xC000: "NaN", 0xD000: "Infinity", 0xF000: "-Infinity"}
SPECIAL_SIGNS = {text: sign for sign, text in SPECIAL_VALUES.items()}


def decode_numeric(data: bytes) -> str:
    digit_count, weight, sign, scale = HEADER.unpack_from(data)
    if sign in SPECIAL_VALUES:
        return SPECIAL_VALUES[sign]
    digits = struct.unpack(f"!{digit_count}H", data[HEADER.size :])
    if sign not in (POSITIVE, NEGATIVE) or max(digits, default=0) > 9999:
        raise ValueError("invalid sign or digit")
    if max(4 * abs(weight), scale) > MAX_DECIMAL_EXPONENT:
        raise OverflowError(f"the exponent exceeds {MAX_DECIMAL_EXPONENT}")
    coefficient = "".join(f"{digit:04d}" for digit in digits)
    number = Decimal(f"{'-' if sign else ''}0{coefficient}E{4 * (weight + 1 - digit_count)}")
    integer, _, fraction = format(number, "f").partition(".")
    return f"{integer}.{fraction.rstrip('0').ljust(scale, '0')}".removesuffix(".")


def encode_numeric(text: str) -> bytes:
    number = Decimal(text)
    is_negative, decimal_digits, exponent = number.as_tuple()
    if not isinstance(exponent, int):
        return HEADER.pack(0, 0, SPECIAL_SIGNS[str(number)], 0)
    coefficient = "".join(map(str, decimal_digits)) + "0" * (exponent % 4)
    coefficient = "0" * (-len(coefficient) % 4) + coefficient if number else ""
    digits = [int(coefficient[offset : offset + 4]) for offset in range(0, len(coefficient), 4)]
    weight = len(digits) - 1 + exponent // 4 if number else 0
    header = HEADER.pack(len(digits), weight, NEGATIVE if is_negative else POSITIVE, max(0, -exponent))
    return header + struct.pack(f"!{len(digits)}H", *digits)
