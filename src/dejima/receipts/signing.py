"""Turns a member's commits into signed batches, and checks the batches of other members."""

import math
import secrets
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from itertools import groupby
from operator import itemgetter
from typing import Any

from dejima.certificates import CertificateError, Credentials, NodeCertificate, sign_content
from dejima.engine.commits.shared_changes import SharedCommit
from dejima.model.changes import Row
from dejima.protocol.receipt_messages import SignedBatch
from dejima.receipts.document import SIGNATURE_PREFIX, Change, encode_change
from dejima.receipts.rows import StoredChanges, compute_short_id
from dejima.receipts.tree import DIGEST_BYTES, SALT_BYTES, MerkleTree, compute_digest, split_digests

MAX_BATCH_CHANGE_COUNT = 512
"""The tree of a full batch takes about a millisecond, during which the peer does nothing else."""
_MAX_ENTRY_CHANGE_COUNT = 128
_EPOCH = datetime.fromtimestamp(0, UTC)
_INFINITIES = {math.inf: "Infinity", -math.inf: "-Infinity"}

load_certificate = lru_cache(maxsize=2048)(NodeCertificate)


def iterate_entries(commit: SharedCommit) -> Iterator[StoredChanges]:
    """Yield the changes of `commit` in the form that is signed, a bounded number at a time."""
    commit_time = f"{_EPOCH + timedelta(microseconds=commit.timestamp):%Y-%m-%dT%H:%M:%S.%f}Z"
    second = commit.timestamp // 1_000_000
    for each in commit.groups:
        for transaction_id, pairs in groupby(each.iterate_changes(), itemgetter(0)):
            changes, head = [], (transaction_id, each.group, each.other_members, second, commit.position)
            for _, (table, _, before, after) in pairs:
                old, new = (_name_values(each.columns[table], row) for row in (before, after))
                changes.append(
                    encode_change(Change(commit_time, each.group, new, old, table, transaction_id))
                )
                if len(changes) == _MAX_ENTRY_CHANGE_COUNT:
                    yield StoredChanges(*head, changes)
                    changes = []
            if changes:
                yield StoredChanges(*head, changes)


def _name_values(columns: Sequence[str], row: Row | None) -> dict[str, Any] | None:
    if row is not None and (math.inf in row or -math.inf in row):  # JSON would have null for them.
        row = tuple(_INFINITIES.get(value, value) for value in row)
    return None if row is None else dict(zip(columns, row, strict=True))


def iterate_batches(
    credentials: Credentials, entries: Iterable[StoredChanges]
) -> Iterator[tuple[str, int, SignedBatch]]:
    """Yield the group, the second and the signed batch of each part of `entries`."""
    changes: defaultdict[tuple[str, int, tuple[str, ...]], list[bytes]] = defaultdict(list)
    for entry in entries:
        changes[entry.group, entry.second, entry.other_members] += entry.changes
    certificate_id = compute_short_id(credentials.certificate)
    for (group, second, recipients), encoded in changes.items():
        for start in range(0, len(encoded), MAX_BATCH_CHANGE_COUNT):
            digests = list(map(compute_digest, encoded[start : start + MAX_BATCH_CHANGE_COUNT]))
            seed = secrets.token_bytes(SALT_BYTES)
            signature = sign_content(credentials, SIGNATURE_PREFIX + MerkleTree(seed, digests).root)
            yield group, second, SignedBatch(recipients, seed, b"".join(digests), signature, certificate_id)


def check_batch(batch: SignedBatch, signer: str, certificate: bytes, authority_certificates: bytes) -> None:
    """Raise `CertificateError` unless the receipts that follow from `batch` would verify."""
    loaded = load_certificate(certificate, authority_certificates)
    change_count, remainder = divmod(len(batch.digests), DIGEST_BYTES)
    if remainder or not 0 < change_count <= MAX_BATCH_CHANGE_COUNT or len(batch.salt_seed) != SALT_BYTES:
        raise CertificateError(f"the batch has {len(batch.digests)} bytes of digests, or a malformed seed")
    root = MerkleTree(batch.salt_seed, split_digests(batch.digests)).root
    if loaded.name != signer or not loaded.has_signed(SIGNATURE_PREFIX + root, batch.signature):
        raise CertificateError(f"the batch does not have the signature of signer={signer!r}")


def is_covered(
    own_batches: Iterable[SignedBatch], signer: str, signed_batches: Iterable[SignedBatch]
) -> bool:
    """Return whether `signed_batches` have each change of `own_batches` for which `signer` voted."""
    own = {batch.digests for batch in own_batches if signer in batch.recipients}
    signed = {batch.digests for batch in signed_batches}
    if own <= signed:
        return True
    signed_digests = {digest for digests in signed for digest in split_digests(digests)}
    return all(signed_digests.issuperset(split_digests(digests)) for digests in own - signed)
