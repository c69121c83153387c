"""Answers most lookups of a new idempotency key without a round trip."""

from collections.abc import Callable, Sequence

_BYTE_COUNT = 2**23
_PREFIX_LENGTH = 4
_SHIFT = 8 * _PREFIX_LENGTH - (8 * _BYTE_COUNT - 1).bit_length()
_SWEEP_KEY_COUNT = 1000
_SWEEP_INTERVAL_KEY_COUNT = 1_000_000


def _get_bit_index(digest: bytes) -> int:
    return int.from_bytes(digest[:_PREFIX_LENGTH]) >> _SHIFT


class KeyFilter:
    """One bit for each digest prefix, which is clear only if no stored digest has that prefix.

    All bits start set. Sweeps then rebuild one range after another, which also forgets expired keys.
    """

    def __init__(self, list_digests: Callable[[bytes, int], Sequence[bytes]]) -> None:
        """`list_digests(start, limit)` returns the stored digests from `start`, in ascending order."""
        self._list_digests = list_digests
        self._bits = bytearray(b"\xff") * _BYTE_COUNT
        self._sweep_offset = 0
        self._added_count = _SWEEP_INTERVAL_KEY_COUNT

    def add_digest(self, digest: bytes) -> None:
        index = _get_bit_index(digest)
        self._bits[index >> 3] |= 1 << (index & 7)
        self._added_count += 1

    def may_contain(self, digest: bytes) -> bool:
        index = _get_bit_index(digest)
        return bool(self._bits[index >> 3] >> (index & 7) & 1)

    def sweep_range(self) -> None:
        """Continue a sweep, or begin one if enough keys were added since the last."""
        start = self._sweep_offset
        if start == 0 and self._added_count < _SWEEP_INTERVAL_KEY_COUNT:
            return
        digests = self._list_digests((start * 8 << _SHIFT).to_bytes(_PREFIX_LENGTH), _SWEEP_KEY_COUNT)
        end = _get_bit_index(digests[-1]) >> 3 if len(digests) == _SWEEP_KEY_COUNT else _BYTE_COUNT
        self._bits[start:end] = bytes(end - start)
        for digest in digests:
            self.add_digest(digest)
        self._sweep_offset, self._added_count = end % _BYTE_COUNT, 0
