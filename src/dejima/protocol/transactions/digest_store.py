"""Keeps the key digests of neighbors' writes, in numbered blocks that expire as stored results do."""

import math
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass
from functools import partial
from hashlib import blake2b

from msgspec.structs import replace

from dejima.engine.interface import Commit
from dejima.engine.jobs import UNREADABLE_RESULT, LookUpResults, Procedure
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.key_digests import DIGEST_BYTES
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Stage
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import KeyDigestGaps, KeyDigestsSaved
from dejima.protocol.recovery_messages import KeyDigestReply, KeyDigestRequest
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit

BLOCK_DIGEST_COUNT = 128
REPLY_BLOCK_COUNT = 16


@dataclass(eq=False)
class KeyDigestStore:
    """Until its block is full, a digest is durable in the log: first with its vote, then in checkpoints."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _jobs: JobQueue
    _fencing: Fencing
    _groups: Groups
    _apply_queue: ApplyQueue
    _by_origin: dict[str, KeyDigestsSaved]
    _gaps: KeyDigestGaps

    def __post_init__(self) -> None:
        self._unapplied_blocks: dict[str, bytes] = {}
        self.read_retention_time: Callable[[], float] = lambda: self._clock.wall_time
        """The clock by which stored results expire, and with them the gaps in the digests."""
        self._groups.listeners.append(self._record_joins)
        self._groups.suspension_listeners.append(self._record_joins)

    def add_digests(self, digests_by_origin: dict[str, bytes]) -> None:
        """Keep the digests of a commit whose `Applied` record has just been logged."""
        for origin, digests in digests_by_origin.items():
            saved = self._by_origin.get(origin) or self._by_origin.setdefault(origin, KeyDigestsSaved(origin))
            saved.digests += digests
            if len(saved.digests) >= BLOCK_DIGEST_COUNT * DIGEST_BYTES:
                self._store_block(saved)

    def create_checkpoint(self) -> list[KeyDigestsSaved | KeyDigestGaps]:
        return [self._gaps, *(replace(saved) for saved in self._by_origin.values())]

    def get_start_time(self, group: str) -> float:
        """Return when this peer last joined `group` or lost its log, or 0.0 if it has done neither."""
        self._record_joins()
        return max(self._gaps.join_times.get(group, 0.0), self._gaps.loss_time)

    def record_earlier_members(self, group: str, members: Iterable[str]) -> None:
        """Log that `members` are in `group` without this peer, which learns of them all before it joins."""
        record, known = self._groups.records.get(group), self._gaps.earlier_members
        is_joining = record is not None and record.stage in (Stage.INITIAL, Stage.JOINING, Stage.COPYING)
        if is_joining:
            earlier_members = tuple(dict.fromkeys([*known.get(group, ()), *members]))
            self._set_gaps(replace(self._gaps, earlier_members=known | {group: earlier_members}))

    def _set_gaps(self, gaps: KeyDigestGaps) -> None:
        if gaps != self._gaps:
            self._gaps = gaps
            self._outbox.log(gaps)

    def _record_joins(self) -> None:
        gaps, records, retention_time = self._gaps, self._groups.records, self.read_retention_time()
        missed_groups = self._list_missed_groups()
        self._set_gaps(
            replace(
                gaps,
                join_times=self._update_join_times(gaps.join_times, self._clock.wall_time),
                earlier_members={
                    name: members
                    for name, members in (gaps.earlier_members | missed_groups).items()
                    if name not in records or records[name].stage is not Stage.LEFT
                },
                retention_join_times=self._update_join_times(
                    gaps.retention_join_times, retention_time, missed_groups
                ),
                retention_loss_time=gaps.retention_loss_time or (retention_time if gaps.loss_time else 0.0),
            )
        )

    def _list_missed_groups(self) -> dict[str, tuple[str, ...]]:
        """Return the other members of each group whose writes this peer misses, because it is suspended."""
        name, records = self._membership_view.name, self._groups.records
        return {
            group: state.neighbors
            for group, state in self._groups.states.items()
            if name in state.suspended_members and records[group].definition.select_suspendable_tables(name)
        }

    def _update_join_times(
        self, join_times: dict[str, float], now: float, missed_groups: Container[str] = ()
    ) -> dict[str, float]:
        """Return `join_times` with infinity for each running join, and `now` for each that has ended."""
        join_times = dict(join_times)
        for name, record in self._groups.records.items():
            if record.stage in (Stage.JOINING, Stage.COPYING) or name in missed_groups:
                join_times[name] = math.inf
            elif join_times.get(name) == math.inf:
                join_times[name] = now
        return join_times

    def handle_request(self, sender: str, request: KeyDigestRequest) -> None:
        if self._fencing.is_current or self._fencing.is_resynchronizing:
            self._jobs.run_procedure(self._send_digests(sender, request))

    def _store_block(self, saved: KeyDigestsSaved) -> None:
        key = self._format_block_key(saved.origin, saved.block_count)
        self._unapplied_blocks[key] = saved.digests
        commit = Commit("", [], [(key, saved.digests)])
        self._apply_queue.enqueue_local(QueuedCommit(commit, {}, partial(self._finish_block, key)))
        saved.block_count, saved.digests = saved.block_count + 1, b""
        self._outbox.log(replace(saved))

    def _finish_block(self, key: str) -> None:
        del self._unapplied_blocks[key]

    def _send_digests(self, origin: str, request: KeyDigestRequest) -> Procedure[None]:
        saved = self._by_origin.get(origin) or KeyDigestsSaved(origin)
        end_block = saved.block_count if request.end_block is None else request.end_block
        start_block = max(0, end_block - REPLY_BLOCK_COUNT)
        keys = [self._format_block_key(origin, index) for index in range(start_block, end_block)]
        unapplied_blocks = [self._unapplied_blocks.get(key) for key in keys]
        latest_digests = saved.digests if request.end_block is None else b""
        stored_blocks = (yield LookUpResults(keys)) if keys else []
        if UNREADABLE_RESULT in stored_blocks:
            return  # The origin repeats its request.
        blocks = [first or second for first, second in zip(unapplied_blocks, stored_blocks, strict=True)]
        digests = b"".join([latest_digests, *filter(None, blocks)])
        self._record_joins()
        start_time = (
            self.read_retention_time() - self._membership_view.alliance.settings.idempotency_retention_seconds
        )
        joined_groups = tuple(
            name
            for name, join_time in self._gaps.retention_join_times.items()
            if join_time > start_time and origin in self._gaps.earlier_members.get(name, ())
        )
        has_lost_digests = self._gaps.retention_loss_time > max(0.0, start_time)
        end_block = start_block if any(blocks) else 0
        self._outbox.send(
            origin, KeyDigestReply(request.nonce, digests, end_block, joined_groups, has_lost_digests)
        )

    def _format_block_key(self, origin: str, index: int) -> str:
        """No client can guess it, and a resynchronization, which restarts the numbers, changes it."""
        return blake2b(
            f"{origin} {index}".encode(), digest_size=16, key=self._fencing.position_key
        ).hexdigest()
