"""Summarizes a peer's components for its operator."""

from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import TICK_SECONDS, Clock
from dejima.protocol.identifiers import format_attempt_id
from dejima.protocol.interface import PeerStatus
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.locks import LockOwner
from dejima.protocol.outbox import Outbox
from dejima.protocol.transactions.hot_keys import HotKeys
from dejima.protocol.transactions.table import TransactionTable


def _format_owner(owner: LockOwner) -> str:
    return format_attempt_id(owner.rank[1:])


def create_status(
    state: str,
    fence_reason: str,
    position: int,
    clock: Clock,
    outbox: Outbox,
    detector: FailureDetector,
    requests: TransactionTable,
    attempts: AttemptTable,
    hot_keys: HotKeys,
) -> PeerStatus:
    """`Reconfiguration.add_progress` adds the groups."""
    participations, tick = attempts.participations.values(), clock.tick
    return PeerStatus(
        state=state,
        fence_reason=fence_reason,
        position=position,
        groups={},
        mismatched_groups=[],
        unreachable_nodes=sorted(detector.unreachable),
        open_request_count=len(requests.open_requests),
        undecided_attempts=[
            (_format_owner(entry), entry.header.coordinator, (tick - entry.start_tick) * TICK_SECONDS)
            for entry in participations
            if not entry.is_decided
        ],
        lock_waits=[
            (_format_owner(entry), [_format_owner(blocker) for blocker in entry.blockers])
            for entry in participations
            if entry.blockers
        ],
        hot_keys=[(repr(key), host) for key, host in hot_keys.hosts.items() if host],
        counters=dict(outbox.counters),
    )
