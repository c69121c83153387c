"""Detects direct writes, since a migration's check, to the unmanaged tables that it changes and then copies.

The logged copy has the rows of the check, whereas the change would also reach later ones.
"""

import re
from collections.abc import Callable, Iterable
from hashlib import blake2b

from msgspec import msgpack

from dejima.engine.migrations.steps import CONFLICT_CAUSE
from dejima.errors import DejimaError

RowReader = Callable[[str], Iterable[object]]
"""Returns all rows of the table with the given SQL name, in any order."""

_MARKER_PREFIX = "\n;SELECT 'dejima: source tables "
_MARKER_PATTERN = re.compile(f"{_MARKER_PREFIX}([0-9a-f]+)'")


def build_source_marker(sql_names: Iterable[str], read_rows: RowReader) -> str:
    """Return a statement for the end of the logged script, with a digest of each table before the script."""
    digests = {name: _compute_digest(read_rows(name)) for name in sql_names}
    return f"{_MARKER_PREFIX}{msgpack.encode(digests).hex()}'" if digests else ""


def has_sources(script: str) -> bool:
    return _MARKER_PREFIX in script


def check_sources(script: str, read_rows: RowReader) -> None:
    """Raise `DejimaError` if a table differs from its digest in the logged `script`."""
    for encoded in _MARKER_PATTERN.findall(script)[-1:]:
        for name, digest in msgpack.decode(bytes.fromhex(encoded), type=dict[str, str]).items():
            if _compute_digest(read_rows(name)) != digest:
                raise DejimaError(
                    f"{CONFLICT_CAUSE}; stop the writers of table {name}, and repeat the command"
                )


def _compute_digest(rows: Iterable[object]) -> str:
    return hex(sum(int.from_bytes(blake2b(msgpack.encode(row), digest_size=16).digest()) for row in rows))
