"""A Merkle tree whose proofs reveal nothing about its other leaves."""

from collections.abc import Iterable, Sequence
from hashlib import sha256

DIGEST_BYTES = 32
SALT_BYTES = 16


def compute_digest(content: bytes) -> bytes:
    return sha256(content).digest()


def split_digests(digests: bytes) -> list[bytes]:
    return [digests[start : start + DIGEST_BYTES] for start in range(0, len(digests), DIGEST_BYTES)]


def derive_salt(seed: bytes, digest: bytes) -> bytes:
    return sha256(seed + digest).digest()[:SALT_BYTES]


def compute_root(digest: bytes, salt: bytes, path: Iterable[bytes]) -> bytes:
    node = _hash_leaf(digest, salt)
    for sibling in path:
        node = _hash_pair(node, sibling)
    return node


def _hash_leaf(digest: bytes, salt: bytes) -> bytes:
    return sha256(b"\0" + salt + digest).digest()


def _hash_pair(left: bytes, right: bytes) -> bytes:
    """The pair is sorted, so a path needs no directions."""
    return sha256(b"\1" + left + right if left < right else b"\1" + right + left).digest()


class MerkleTree:
    def __init__(self, seed: bytes, digests: Sequence[bytes]) -> None:
        """`digests` must not be empty. A node without a sibling moves up unchanged."""
        level = [_hash_leaf(digest, derive_salt(seed, digest)) for digest in digests]
        self._levels = [level]
        while len(level) > 1:
            level = [*map(_hash_pair, level[::2], level[1::2]), *level[len(level) // 2 * 2 :]]
            self._levels.append(level)
        self.root = level[0]

    def list_path(self, leaf_index: int) -> list[bytes]:
        siblings = ((level, (leaf_index >> depth) ^ 1) for depth, level in enumerate(self._levels))
        return [level[index] for level, index in siblings if index < len(level)]
