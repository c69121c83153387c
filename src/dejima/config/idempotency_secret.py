"""The secret with which a peer digests its idempotency keys. It must outlive the peer's disk and mirror."""

from hashlib import sha256
from pathlib import Path


def get_secret_file(private_key_file: Path) -> Path:
    return private_key_file.with_suffix(".secret")


def read_idempotency_secret(private_key_file: Path, loaded_key: bytes | None = None) -> bytes:
    """Derive the secret from the peer's first private key. Whoever replaces that key saves the secret.

    `loaded_key` is the accepted content of `private_key_file`, which may have been edited since.
    """
    if (secret_file := get_secret_file(private_key_file)).exists():
        return secret_file.read_bytes().strip()
    content = loaded_key or private_key_file.read_bytes()
    pem_body = content.partition(b"PRIVATE KEY-----")[2].partition(b"-----END")[0]
    encoded_key = b"".join(pem_body.split())
    return sha256(b"dejima idempotency secret " + encoded_key).hexdigest().encode()
