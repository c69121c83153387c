"""The computations of SCRAM-SHA-256 that both sides of a PostgreSQL login need."""

import hashlib
import hmac
from typing import NamedTuple


class Credentials(NamedTuple):
    user: str
    password: bytes


def derive_scram_keys(password: bytes, salt: bytes, iteration_count: int) -> tuple[bytes, bytes]:
    """Return the client key and the server key of RFC 5802."""
    salted = hashlib.pbkdf2_hmac("sha256", password, salt, iteration_count)
    return hmac.digest(salted, b"Client Key", "sha256"), hmac.digest(salted, b"Server Key", "sha256")


def compute_scram_proof(client_key: bytes, transcript: bytes) -> bytes:
    signature = hmac.digest(hashlib.sha256(client_key).digest(), transcript, "sha256")
    return bytes(left ^ right for left, right in zip(client_key, signature, strict=True))
