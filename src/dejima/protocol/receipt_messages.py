"""The messages with which the members of a group exchange their signatures for receipts."""

from msgspec import Struct


class _Message(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


class SignedBatch(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    """One member's signature of some changes of one group. This is also a stored format."""

    recipients: tuple[str, ...]
    """The other members that voted for these changes. Only they may get the batch."""
    salt_seed: bytes
    digests: bytes
    """The concatenated digests of the changes, in the order of the tree's leaves."""
    signature: bytes
    """Of the tree's root."""
    certificate_id: str


class ReceiptBatches(_Message, tag=130):
    group: str
    second: int
    """The commit time of all the changes, in whole seconds since 1970."""
    batches: list[SignedBatch]
    certificates: list[bytes]


class ReceiptRequest(_Message, tag=131):
    """Asks for the batches of one second again."""

    group: str
    second: int
    known_seeds: list[bytes]
    """The `salt_seed` of each batch that the sender already has."""


ReceiptMessage = ReceiptBatches | ReceiptRequest
