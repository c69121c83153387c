"""A peer's position in the form that other nodes store, to show it later that it has lost commits.

A position counts private writes, so only its peer can read it. Encrypted positions of one peer compare, as
bytes, in the order of their creation.
"""

import struct
from hashlib import blake2b

KEY_BYTES = 16

_NONCE = struct.Struct(">IQ")  # The boot, and a time in microseconds that increases within it.


def encrypt_position(key: bytes, boot: int, timestamp: int, position: int) -> bytes:
    nonce = _NONCE.pack(boot, timestamp)
    return nonce + (position ^ _compute_keystream(key, nonce)).to_bytes(8)


def decrypt_position(key: bytes, encrypted: bytes) -> tuple[int, int]:
    """Return the boot and the position. Another key gives a random position of 64 bits."""
    boot, timestamp = _NONCE.unpack_from(encrypted)
    if not boot:
        return 0, timestamp
    nonce, ciphertext = encrypted[: _NONCE.size], encrypted[_NONCE.size :]
    return boot, int.from_bytes(ciphertext) ^ _compute_keystream(key, nonce)


def upgrade_position(stored: bytes | int) -> bytes:
    """Give an integer from the log of an earlier release boot 0, so that it precedes all others."""
    if isinstance(stored, bytes):
        return stored
    return _NONCE.pack(0, stored) if stored else b""


def _compute_keystream(key: bytes, nonce: bytes) -> int:
    return int.from_bytes(blake2b(nonce, digest_size=8, key=key).digest())
