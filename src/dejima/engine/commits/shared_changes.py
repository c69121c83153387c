"""The changes of tables with `receipts`, which a commit carries through the log into its feed entry."""

from collections.abc import Iterator
from typing import NamedTuple

from msgspec import Struct, msgpack

from dejima.engine.chunks.encoding import get_chunks, unpack_changes
from dejima.model.changes import RowChange


class GroupChanges(Struct, array_like=True, gc=False):
    """What one commit changed in one group. This is a stored format."""

    group: str
    other_members: tuple[str, ...]
    """The members that voted for the commit besides this one."""
    columns: dict[str, tuple[str, ...]]
    """The column names of the changed tables with receipts."""
    steps: list[tuple[str, list[RowChange]]]
    """(transaction id, changes). A packed change may also hold rows of tables without receipts."""

    def iterate_changes(self) -> Iterator[tuple[str, RowChange]]:
        """Yield the transaction id and the change of each changed row of a table in `columns`."""
        for transaction_id, changes in self.steps:
            for part in map(unpack_changes, chunks) if (chunks := get_chunks(changes)) else [changes]:
                for change in part:
                    if change[0] in self.columns and change[2] != change[3]:
                        yield transaction_id, change


class SharedCommit(NamedTuple):
    position: int
    timestamp: int
    """The commit time in microseconds since 1970, which is equal at all members."""
    groups: list[GroupChanges]


decode_group_changes = msgpack.Decoder(list[GroupChanges]).decode
