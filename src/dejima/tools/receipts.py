"""Fetches a receipt from a running peer."""

from pathlib import Path

import msgspec

from dejima.config.document import suggest_name
from dejima.receipts.document import Receipt, ReceiptError
from dejima.receipts.export import ReceiptQuery
from dejima.tools.endpoints import find_endpoints
from dejima.tools.files import write_private_file
from dejima.tools.manifest import ClusterError
from dejima.tools.status import fetch_body

EXPORT_TIMEOUT_SECONDS = 120


def save_receipt(directory: Path, name: str, query: ReceiptQuery, output_file: Path) -> Receipt:
    """Raise `ReceiptError`, and write nothing, if the peer `name` has no such receipt."""
    if name not in (endpoints := find_endpoints(directory)):
        raise ClusterError(f"{directory} has no peer {name!r}; {suggest_name(name, endpoints)}")
    parameters = {key: value for key, value in msgspec.structs.asdict(query).items() if value is not None}
    receipt = fetch_body(
        "/v1/receipts", Receipt, endpoints[name], params=parameters, timeout=EXPORT_TIMEOUT_SECONDS
    )
    if isinstance(receipt, str):
        raise ReceiptError(f"{name} gives no receipt: {receipt}")
    write_private_file(output_file, msgspec.json.format(msgspec.json.encode(receipt)) + b"\n")
    return receipt
