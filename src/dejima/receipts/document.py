"""The JSON file that a third party gets."""

from typing import Any, Literal

import msgspec
from msgspec import Struct

from dejima.errors import DejimaError

SIGNATURE_PREFIX = b"dejima receipt\0"
"""Keeps the signature of a root from being valid for anything else."""


class ReceiptError(DejimaError):
    """A receipt does not exist, or does not prove what it states."""


class Change(Struct, forbid_unknown_fields=True, gc=False):
    """The change of one shared row. Its digest is that of its compact JSON with sorted keys."""

    commit_time: str
    group: str
    new: dict[str, Any] | None
    old: dict[str, Any] | None
    table: str
    transaction_id: str


encode_change = msgspec.json.Encoder(order="deterministic").encode


class ProvedChange(Struct, forbid_unknown_fields=True):
    change: Change
    salt: bytes
    path: list[bytes]
    signature: bytes
    certificate_index: int


class Receipt(Struct, forbid_unknown_fields=True):
    format: Literal[1]
    signer: str
    changes: list[ProvedChange]
    certificates: list[str]
