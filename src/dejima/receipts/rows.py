"""The rows in which a member's database stores what receipts need. These are stored formats.

| Key | Part | Value |
|---|---|---|
| `changes BUCKET` | A hash of the value | `StoredChanges` of some transactions with consecutive ids |
| `batches GROUP SIGNER SECOND` | The batch's salt seed | A `SignedBatch` |
| `certificate ID` | Empty | A PEM certificate, stored again with each batch so that it expires last |
| `progress` | Empty | `Progress` |
"""

import re
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec import Struct, msgpack

from dejima.engine.interface import Reader, ReceiptRow
from dejima.protocol.receipt_messages import SignedBatch
from dejima.receipts.tree import compute_digest

_PROGRESS_KEY = "progress"
_BUCKET_SUFFIX_PATTERN = re.compile(r"\d{1,2}(\.\d+)?$")

BatchKey = tuple[str, str, int]
"""(group, signer, second)."""


class StoredChanges(Struct, array_like=True, gc=False):
    """Changes of one transaction in one group."""

    transaction_id: str
    group: str
    other_members: tuple[str, ...]
    second: int
    position: int
    """Of the commit. All its changes are stored once `Progress.position` has reached it."""
    changes: list[bytes]
    """Each is an encoded `Change`."""


class Progress(Struct, array_like=True):
    position: int
    """This member has signed its commits up to this one."""
    awaited: list[BatchKey] = []
    """The seconds with a change that another member has yet to sign."""


def compute_short_id(content: bytes) -> str:
    return compute_digest(content)[:16].hex()


def _format_changes_key(transaction_id: str) -> str:
    """A hundred attempts of one coordinator share a key, so that their changes are compressed together."""
    return f"changes {_BUCKET_SUFFIX_PATTERN.sub('', transaction_id)}"


def _format_batch_key(key: BatchKey) -> str:
    return "batches {} {} {}".format(*key)


def iterate_change_rows(entries: Iterable[StoredChanges]) -> Iterator[ReceiptRow]:
    entries_by_key = defaultdict(list)
    for entry in entries:
        entries_by_key[_format_changes_key(entry.transaction_id)].append(entry)
    for key, bucket in entries_by_key.items():
        value = zlib.compress(msgpack.encode(bucket), zlib.Z_BEST_SPEED)
        yield key, compute_short_id(value), value


def create_batch_row(key: BatchKey, batch: SignedBatch) -> ReceiptRow:
    return _format_batch_key(key), batch.salt_seed.hex(), msgpack.encode(batch)


def create_certificate_row(certificate: bytes) -> ReceiptRow:
    return f"certificate {compute_short_id(certificate)}", "", certificate


def create_progress_row(progress: Progress) -> ReceiptRow:
    return _PROGRESS_KEY, "", msgpack.encode(progress)


def iterate_stored_changes(reader: Reader, transaction_id: str) -> Iterator[StoredChanges]:
    for _, value in reader.read_receipt_rows([_format_changes_key(transaction_id)]):
        entries = msgpack.decode(zlib.decompress(value), type=list[StoredChanges])
        yield from (entry for entry in entries if entry.transaction_id == transaction_id)


def read_batches(reader: Reader, keys: Iterable[BatchKey]) -> dict[BatchKey, list[SignedBatch]]:
    names = {_format_batch_key(key): key for key in keys}
    batches: dict[BatchKey, list[SignedBatch]] = {key: [] for key in names.values()}
    for name, value in reader.read_receipt_rows(list(names)):
        batches[names[name]].append(msgpack.decode(value, type=SignedBatch))
    return batches


def read_certificates(reader: Reader, batches: Iterable[SignedBatch]) -> dict[str, bytes]:
    """Return the certificates of `batches` by id."""
    rows = reader.read_receipt_rows(list({f"certificate {batch.certificate_id}" for batch in batches}))
    return {compute_short_id(value): value for _, value in rows}


def read_progress(reader: Reader) -> Progress | None:
    rows = reader.read_receipt_rows([_PROGRESS_KEY])
    return msgpack.decode(rows[0][1], type=Progress) if rows else None
