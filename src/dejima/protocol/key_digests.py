"""Keyed digests of idempotency keys, which neighbors keep so that a key outlives its origin's disks."""

from hashlib import blake2b

DIGEST_BYTES = 20
"""4 identify the secret, 12 the key, and 4 the request's body."""
_KEY_END = 16


class KeyDigester:
    def __init__(self, secret: bytes) -> None:
        self._secret = blake2b(secret, digest_size=32).digest()
        self.secret_id = blake2b(self._secret, digest_size=4).digest()

    def compute_digest(self, key: str, fingerprint: bytes) -> bytes:
        key_digest = blake2b(key.encode(), digest_size=12, key=self._secret).digest()
        body_digest = blake2b(key_digest + fingerprint, digest_size=4, key=self._secret).digest()
        return self.secret_id + key_digest + body_digest


def format_result_key(digest: bytes) -> str:
    """Return the key under which a resynchronized origin stores `digest`. No client can guess it."""
    return digest[:_KEY_END].hex()


def split_digests(digests: bytes) -> list[bytes]:
    return [digests[start : start + DIGEST_BYTES] for start in range(0, len(digests), DIGEST_BYTES)]
