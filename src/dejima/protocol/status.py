"""Summarizes a peer's components for its operator."""

from collections.abc import Iterator

from dejima.model.changes import LockKey
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import TICK_SECONDS, Clock
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.identifiers import format_attempt_id
from dejima.protocol.interface import PeerStatus, PendingCommit, RejectionCount
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.absent_member_table import AbsentMemberTable
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.locks import LockOwner
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.table import TransactionTable

_MIN_PENDING_SECONDS = 1.0


def _format_owner(owner: LockOwner) -> str:
    return (
        format_attempt_id(owner.attempt_id)
        if isinstance(owner, ParticipantState)
        else f"session {owner.rank[2]}"
    )


def _format_lock_key(key: LockKey) -> str:
    """Return `ride(id) = (7)` for a key of rows, and the name alone for one of a whole table."""
    values = ", ".join(repr(value) for value in key[1:] if value is not None)
    return f"{key[0]} = ({values})" if values else str(key[0])


def _list_hot_rows(hot_keys: HotKeys) -> list[tuple[str, str]]:
    """A SQLite row has a key for its rowid too, which is omitted if its table has another hot key."""
    rows = dict.fromkeys(
        (_format_lock_key(key), host) for key, host in hot_keys.hosts.items() if host and key
    )
    keyed_tables = {text.partition("(")[0] for text, _ in rows if "(" in text and "rowid" not in text}
    return [row for row in rows if row[0].partition("(rowid)")[0] not in keyed_tables]


def _iterate_pending_commits(
    name: str, clock: Clock, order: TimestampOrder, delivery: Delivery, transactions: TransactionTable
) -> Iterator[PendingCommit]:
    """The origin of a delegated write knows only that it waits for the attempt's coordinator."""
    for number, committed in delivery.unconfirmed.items():
        age_seconds = (order.read_clock() - committed.record.timestamp) / 1e6
        yield PendingCommit(format_attempt_id((name, number)), age_seconds, sorted(committed.remaining))
    for attempt_id, writes in transactions.unacknowledged.items():
        if attempt_id[0] != name:
            age_seconds = max(
                (clock.now - each.arrival_time for each in writes), default=_MIN_PENDING_SECONDS
            )
            yield PendingCommit(format_attempt_id(attempt_id), age_seconds, [attempt_id[0]])


def create_status(
    name: str,
    clock: Clock,
    outbox: Outbox,
    detector: FailureDetector,
    transactions: TransactionTable,
    attempts: AttemptTable,
    hot_keys: HotKeys,
    links: LinkMonitor,
    order: TimestampOrder,
    delivery: Delivery,
    absent_members: AbsentMemberTable,
    state: str,
    fence_reason: str,
    position: int,
) -> PeerStatus:
    """`Reconfiguration.add_progress` adds the groups."""
    participations, tick = attempts.participations.values(), clock.tick
    return PeerStatus(
        state=state,
        fence_reason=fence_reason,
        position=position,
        groups={},
        mismatched_groups=[],
        unreachable_nodes=detector.list_unreachable(),
        open_request_count=len(transactions.open_transactions),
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
        hot_keys=_list_hot_rows(hot_keys),
        counters=dict(outbox.counters),
        slow_nodes=links.slow_nodes.copy(),
        nodes_with_database_problem=links.list_database_problems(),
        silent_nodes=detector.list_silent(),
        absent_members=dict(absent_members.stored_reasons),
        incoming_rejections=[
            RejectionCount(code, rule, count) for (code, rule), count in transactions.rejections.most_common()
        ],
        pending_commits=[
            each
            for each in _iterate_pending_commits(name, clock, order, delivery, transactions)
            if each.age_seconds >= _MIN_PENDING_SECONDS
        ],
    )
