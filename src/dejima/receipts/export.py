"""Assembles a receipt from the stored changes and the signer's stored batches."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import islice
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from dejima.engine.interface import Reader
from dejima.receipts import rows
from dejima.receipts.document import Change, ProvedChange, Receipt
from dejima.receipts.rows import BatchKey
from dejima.receipts.tree import MerkleTree, compute_digest, derive_salt, split_digests

MAX_CHANGE_COUNT = 10_000
"""Of one receipt."""


class ReceiptQuery(Struct, frozen=True, forbid_unknown_fields=True):
    transaction_id: str
    signer: str
    group: str | None = None
    table: str | None = None
    offset: Annotated[int, Meta(ge=0, le=2**31)] = 0
    """The number of changes to skip."""


class MissingReceipt(Struct):
    cause: str
    unsigned_keys: list[BatchKey] = []
    """The signer's batches that this member lacks."""


def export_receipt(reader: Reader, own_name: str, query: ReceiptQuery) -> Receipt | MissingReceipt:
    """The receipt has the transaction's changes in the groups that this member shares with the signer."""
    selected = islice(
        _iterate_changes(reader, own_name, query), query.offset, query.offset + MAX_CHANGE_COUNT
    )
    changes: defaultdict[BatchKey, dict[bytes, Change]] = defaultdict(dict)
    for key, digest, change in selected:
        changes[key][digest] = change
    if not changes:
        return MissingReceipt(
            f"{own_name} has no such change of transaction_id={query.transaction_id!r} that "
            f"signer={query.signer!r} voted for: it is still being signed, aborted or expired, or its "
            "table lacks `receipts = true`"
        )
    receipt, batches = Receipt(1, query.signer, [], []), rows.read_batches(reader, changes)
    certificates = rows.read_certificates(reader, (batch for each in batches.values() for batch in each))
    for key, unproved in changes.items():
        for batch in batches[key]:
            digests = split_digests(batch.digests)
            if batch.certificate_id not in certificates or unproved.keys().isdisjoint(digests):
                continue
            tree = MerkleTree(batch.salt_seed, digests)
            if (certificate := certificates[batch.certificate_id].decode()) not in receipt.certificates:
                receipt.certificates.append(certificate)
            certificate_index = receipt.certificates.index(certificate)
            for index, digest in enumerate(digests):
                if (proved := unproved.pop(digest, None)) is not None:
                    salt, path = derive_salt(batch.salt_seed, digest), tree.list_path(index)
                    receipt.changes.append(
                        ProvedChange(proved, salt, path, batch.signature, certificate_index)
                    )
    if keys := [key for key, unproved in changes.items() if unproved]:
        cause = f"signer={query.signer!r} has not yet signed the transaction's changes in group {keys[0][0]}"
        return MissingReceipt(cause, keys)
    return receipt


def _iterate_changes(
    reader: Reader, own_name: str, query: ReceiptQuery
) -> Iterator[tuple[BatchKey, bytes, Change]]:
    """Yield each change once, with its digest. A restart or a cycle of groups can store one twice."""
    seen_digests, progress = set(), rows.read_progress(reader)
    for entry in rows.iterate_stored_changes(reader, query.transaction_id):
        if progress is None or entry.position > progress.position:
            return  # A large commit is stored in several parts, and some may be missing.
        if query.signer in (own_name, *entry.other_members) and query.group in (None, entry.group):
            for encoded in entry.changes:
                change, digest = msgspec.json.decode(encoded, type=Change), compute_digest(encoded)
                if query.table in (None, change.table) and digest not in seen_digests:
                    seen_digests.add(digest)
                    yield (entry.group, query.signer, entry.second), digest, change
