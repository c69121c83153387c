"""What a group is told about one row in one round, and how a delta carries that."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec import msgpack

from dejima.engine.chunks.encoding import get_chunks
from dejima.engine.refusals import TRANSACTION_TOO_LARGE, StepError
from dejima.model.changes import Row, RowChange
from dejima.model.transactions import Status

AMENDMENT_PENDING = "too_many_amendments"
"""The refusal code of a step that needs a round. A client sees it only if none is granted."""
MAX_ROUND_COUNT = 8
EARLY_ROUND = 1
"""The coordinator may grant it together with the first delta of a step, if that goes to just one member."""

MAX_AMENDED_ROW_COUNT, MAX_AMENDED_BYTES = 50_000, 16 << 20
"""Of one group's changes in an amended step. They are not divided into chunks."""

WHOLE_ROW = -1
"""In `RowVersion.authors`, stands for an insertion or a deletion."""

_AMENDED_TABLE = "*"

_decode_authors = msgpack.Decoder(tuple[dict[int, str], tuple[int, ...]]).decode


class RowVersion(NamedTuple):
    table: str
    key: Row
    before: Row | None
    """The row before the step, in every round. It equals `after` if an amendment has undone the change."""
    after: Row | None
    round_number: int = 0
    authors: Mapping[int, str] = {}
    """By column index, the member whose amendment set the value. The client's write set all others."""
    overridden: tuple[int, ...] = ()
    """The columns of `authors` that the client's write had changed too."""


def encode_version(version: RowVersion) -> RowChange:
    """Return a change of no table, or an ordinary one for round 0. In a delta, the former come first."""
    table, key, before, after, round_number, authors, overridden = version
    if not round_number:
        return table, key, before, after
    header = table, round_number, msgpack.encode((dict(sorted(authors.items())), overridden))
    return _AMENDED_TABLE, header + key, before, after


def decode_version(change: RowChange) -> RowVersion:
    table, key, before, after = change
    if table != _AMENDED_TABLE:
        return RowVersion(table, key, before, after)
    return RowVersion(key[0], key[3:], before, after, key[1], *_decode_authors(key[2]))


def has_amendment(incoming: Iterable[tuple[str, Sequence[RowChange]]]) -> bool:
    for _, changes in incoming:  # noqa: SIM110  Every incoming step passes here.
        if changes and changes[0][0] == _AMENDED_TABLE:
            return True
    return False


def check_delta_sizes(deltas: Iterable[Sequence[RowChange]]) -> None:
    """Raise `StepError` if one of `deltas`, which may be packed, is too large for an amended step."""
    for changes in deltas:
        row_count = changes[0][1][0] if get_chunks(changes) else len(changes)
        if row_count > MAX_AMENDED_ROW_COUNT or len(msgpack.encode(changes)) > MAX_AMENDED_BYTES:
            limits = f"max_amended_row_count={MAX_AMENDED_ROW_COUNT} or max_amended_bytes={MAX_AMENDED_BYTES}"
            message = f"a group's changes in an amended transaction exceed {limits}; divide the transaction"
            raise StepError(TRANSACTION_TOO_LARGE, message, status=Status.INVALID)
