"""Verifies a receipt offline, with only the authority's certificate."""

import json
from collections import Counter
from datetime import datetime

import msgspec

from dejima.certificates import CertificateError, NodeCertificate
from dejima.receipts.document import SIGNATURE_PREFIX, ProvedChange, Receipt, ReceiptError, encode_change
from dejima.receipts.tree import DIGEST_BYTES, SALT_BYTES, compute_digest, compute_root


def verify_receipt(content: bytes, authority_certificates: bytes) -> Receipt:
    """Return the receipt in `content`, or raise `ReceiptError` unless its signer has signed every change."""
    try:
        receipt = msgspec.json.decode(content.decode("utf-8-sig"), type=Receipt)
        json.loads(content, object_pairs_hook=_reject_repeated_keys)
        certificates = [
            NodeCertificate(each.encode(), authority_certificates) for each in receipt.certificates
        ]
    except (UnicodeDecodeError, RecursionError, msgspec.DecodeError) as error:
        raise ReceiptError(f"the file is not a receipt: {error}") from None
    except CertificateError as error:
        raise ReceiptError(str(error)) from None
    if not receipt.changes:
        raise ReceiptError("the receipt has no changes")
    for certificate in certificates:
        if certificate.name != receipt.signer:
            raise ReceiptError(f"signer={receipt.signer!r}, but the certificate is of {certificate.name!r}")
    for index, proved in enumerate(receipt.changes):
        if cause := _find_flaw(proved, certificates):
            raise ReceiptError(f"changes[{index}] {cause}")
    return receipt


def _reject_repeated_keys(pairs: list[tuple[str, object]]) -> None:
    """Only the last value of a key is verified, but a person or another parser may read the first."""
    for key, count in Counter(key for key, _ in pairs).items():
        if count > 1:
            raise ReceiptError(f"the receipt has been altered: an object has the key {key!r} {count} times")


def _find_flaw(proved: ProvedChange, certificates: list[NodeCertificate]) -> str:
    if len(proved.salt) != SALT_BYTES or any(len(each) != DIGEST_BYTES for each in proved.path):
        return f"needs a salt of {SALT_BYTES} bytes, and path entries of {DIGEST_BYTES}"
    if not 0 <= proved.certificate_index < len(certificates):
        return f"has certificate_index={proved.certificate_index}, which is out of range"
    certificate = certificates[proved.certificate_index]
    root = compute_root(compute_digest(encode_change(proved.change)), proved.salt, proved.path)
    if not certificate.has_signed(SIGNATURE_PREFIX + root, proved.signature):
        return f"is not what {certificate.name} signed: a value or the proof has been altered"
    try:
        is_late = datetime.fromisoformat(proved.change.commit_time) > certificate.expiry_time
    except (ValueError, TypeError):
        return f"has commit_time={proved.change.commit_time!r}, which is not a time with an offset"
    return f"is later than the certificate's expiry on {certificate.expiry_time:%F}" if is_late else ""
