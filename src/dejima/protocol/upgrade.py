"""Converts the logs of the removed `ordering = "single_log"`.

There, the first witness set replicated the state of one acceptor. A majority of that set holds every reply
that the acceptor sent, so each witness can continue with its own copy as an acceptor of its own.
"""

from collections.abc import Iterable, Iterator

from msgspec import msgpack
from msgspec.structs import replace

from dejima.config.model import Alliance
from dejima.errors import StorageError
from dejima.protocol.records import EntryAppended, IncarnationsSeen, Record, SnapshotInstalled
from dejima.protocol.recovery import RecoveredState


def upgrade_witness_records(records: Iterable[Record]) -> Iterator[Record]:
    for record in records:
        if isinstance(record, (EntryAppended, SnapshotInstalled)):
            payload = record.payload if isinstance(record, EntryAppended) else record.snapshot[2]
            entries = msgpack.decode(payload, type=list[Record])
            yield from (entry for entry in entries if not isinstance(entry, IncarnationsSeen))
        else:
            yield record


def upgrade_peer_state(state: RecoveredState, alliance: Alliance) -> None:
    """Raise `StorageError` if `state` needs a decision that its coordinator's witness set does not have."""
    installed = state.installed
    first_set, (leader, *_) = next(iter(alliance.witness_sets.items()))
    if installed is None or installed.witness_sets != {leader: (leader,)}:
        return
    home_sets = dict.fromkeys(installed.home_sets, first_set) | alliance.peers
    if any(home_sets[coordinator] != first_set for coordinator, _ in state.prepared):
        raise StorageError(
            'the log has undecided transactions of ordering="single_log"; start the previous release at all '
            "nodes, and stop them when `dejima status` lists no undecided transaction"
        )
    state.installed = replace(installed, home_sets=home_sets, witness_sets=alliance.witness_sets)
