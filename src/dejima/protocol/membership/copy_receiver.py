"""Makes this member's view show another member's rows, through its putbacks, one chunk at a time."""

from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass
from functools import partial
from random import Random

from msgspec import msgpack
from msgspec.structs import replace

from dejima.engine.copies.scans import ScanRunner, TableKey
from dejima.engine.interface import Commit, Operations, Step, Trial, TrialRequest
from dejima.engine.jobs import PARTITIONS_CHANGED, Procedure, ReadSharedRows, RunTrials
from dejima.model.changes import READ, LockSet, Row, RowChange
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.membership.base_rows import BaseRows
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT, MAX_CHUNK_ROW_COUNT, KeyQueue
from dejima.protocol.membership.key_updates import KeyUpdates, describe_key_update
from dejima.protocol.membership.plan import PROPOSED_SUFFIX
from dejima.protocol.membership.row_moves import find_move
from dejima.protocol.membership.tracking import COPY_ID, TrackedCopy, Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import CopyChunk, CopyRequest, CopyState
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import PEER_LOCK, LockOwner, LockTable

_RETRY_TICKS, _MAX_RETRY_TICKS = 10, 80
_KEEPALIVE_SEQUENCE = -1
_MAX_TRIAL_COUNT, _MAX_OPEN_CHUNK_COUNT = 2, 3
MAX_BUFFERED_ROW_COUNT, _MAX_BUFFERED_BYTES = 4000, 4 << 20
"""A join first tries to commit a copy of up to this size at once."""


@dataclass(eq=False)
class _ChunkTrial:
    rows: list[tuple[str, Row, Row | None]]
    keys: set[TableKey] | None
    """None if no other chunk may overlap it."""
    is_overlapping: bool
    """It began during the apply of another chunk, or has run beside the trial of one."""
    is_concurrent: bool = False
    """The latter. So it may be refused for a row of that chunk, such as a missing parent."""
    is_outdated: bool = False
    """That chunk has changed rows with `keys`, or deleted any."""


@dataclass(eq=False)
class RowWriter:
    """Commits received rows as local writes. It skips a refused row, which may depend on a later one.

    A deletion that takes other shared rows with it runs only once the source is known to lack those too.
    """

    _membership_view: MembershipView
    _jobs: JobQueue
    _history: CommitHistory
    _locks: LockTable
    _apply_queue: ApplyQueue
    _tracker: Tracker

    def __post_init__(self) -> None:
        self._trials: list[_ChunkTrial] = []
        self._unapplied: dict[LockOwner, set[TableKey] | None] = {}
        """For each queued commit, the keys that it changes in the view, or None if it deletes any."""
        self._may_overlap = True
        """No trial has conflicted with another chunk."""
        self._row_count = CHUNK_ROW_COUNT
        self._is_blocked = False
        self.is_stopped = False
        self.rows: list[tuple[str, Row, Row | None]] = []
        """Those that are in no trial."""
        self.written_count = 0
        self.refused_count = 0
        self.refused_keys: list[TableKey] = []
        """The latest ones."""
        self.refusal_cause = ""
        self.postponed_keys: list[TableKey] = []
        """Deletions to request again after all other keys."""
        self._ever_postponed_keys: set[TableKey] = set()
        self.key_updates = KeyUpdates("", BaseRows(self._tracker.scans, []))
        self.defers_deletions = False
        self.record_differences: Callable[[str, list[RowChange]], None] | None = None
        """If set, it receives the view and the differences of each chunk, and no row is written."""
        self.save_rows: Callable[[Operations], None] = lambda _: None

    @property
    def is_applying(self) -> bool:
        return bool(self._unapplied)

    def write_rows(self, copy: TrackedCopy, *, is_join: bool, has_peer_lock: bool) -> bool:
        """Continue with `rows`, and return whether all are committed or refused. See also `is_applying`.

        With `is_join`, a row must pass the `reject` rules and change no other group. Otherwise the rows are
        those of a resynchronization, for which this member has already voted.
        """
        if self._is_blocked:
            self._is_blocked = False  # The next event may have released the locks.
        elif (
            self.rows and len(self._trials) < _MAX_TRIAL_COUNT and (chunk := self._take_chunk(has_peer_lock))
        ):
            self._trials.append(chunk)
            for each in self._trials if len(self._trials) > 1 else ():
                each.is_overlapping = each.is_concurrent = True
            self._history.reader_count += 1
            self._jobs.run_procedure(self._write_chunk(chunk, copy, is_join, has_peer_lock))
        return not (self.rows or self._trials)

    def needs_rows(self) -> bool:
        """Return whether the trial of further rows could run beside the current ones."""
        has_few_rows = len(self.rows) < CHUNK_ROW_COUNT
        return self._may_overlap and has_few_rows and all(each.keys for each in self._trials)

    def _take_chunk(self, has_peer_lock: bool) -> _ChunkTrial | None:
        """Remove the rows of the next trial, unless it has to wait for the previous chunks.

        Locks order overlapping chunks as they do any writes, but the lookup of this member's own rows takes
        none. So a row waits while another chunk has its key.
        """
        others = [*self._unapplied.values(), *(each.keys for each in self._trials)]
        if len(others) >= _MAX_OPEN_CHUNK_COUNT or None in others:
            return None
        rows = self.rows[: self._row_count]
        may_overlap = (
            self._may_overlap
            and not (has_peer_lock or self.key_updates.old_keys)
            and len(rows) >= CHUNK_ROW_COUNT
            and all(row[2] for row in rows)
        )
        if others and not may_overlap:
            return None
        latest_rows = {row[:2]: row for row in rows}
        busy_keys = [key for keys in others for key in latest_rows.keys() & (keys or ())]
        if len(busy_keys) > len(latest_rows) // 2:
            return None
        self.rows[: len(rows)] = [latest_rows.pop(key) for key in sorted(set(busy_keys), key=repr)]
        return _ChunkTrial(
            list(latest_rows.values()), set(latest_rows) if may_overlap else None, bool(others)
        )

    def _write_chunk(
        self, chunk: _ChunkTrial, copy: TrackedCopy, is_join: bool, has_peer_lock: bool
    ) -> Procedure[None]:
        owner = LockOwner((2**63, self._membership_view.name, 0))
        view, rows, position = copy.view, chunk.rows, self._history.position
        copy.absent_keys.difference_update(row[:2] for row in rows)
        copy.absent_keys.update(row[:2] for row in rows if row[2] is None)
        lock_holders = self._locks.list_peer_lock_holders() if has_peer_lock else []
        own_rows = yield ReadSharedRows(view, [row[:2] for row in rows])
        pairs = zip(rows, own_rows or (), strict=False)
        differences = [(table, key, own_row, row) for (table, key, row), own_row in pairs if own_row != row]
        if self.record_differences is not None:
            self.record_differences(view, differences)
            differences = []
        deferred_keys = {each[:2] for each in differences if self.defers_deletions and each[3] is None}
        differences = [each for each in differences if each[:2] not in deferred_keys]
        found_changes = yield from self.key_updates.add_updates(differences)
        changes = found_changes or []
        # A step with `replay` is this member's own write, to which no `reject` rule applies.
        step = Step(replay=None if is_join else [], incoming=[(view, changes)])
        [trial] = yield RunTrials([TrialRequest([step])])
        if not is_join and trial.steps[0].refusal and len(changes) == 1 and changes[0][2] is None:
            step, trial = (yield from find_move(self._tracker, copy, changes[0])) or (step, trial)
        view_changes = self._tracker.split_changes([step], trial, is_copy=True)
        self._trials.remove(chunk)
        self.rows[:0] = rows
        refusal = describe_refusal(trial, is_join)
        lost_row = not refusal and describe_lost_row(
            trial, view, view_changes, partial(self._is_absent, view, changes)
        )
        is_valid = not (
            own_rows is None
            or chunk.is_outdated
            or (chunk.is_concurrent and (refusal or lost_row))
            or found_changes is None
            or self.is_stopped
            or any(step.refusal and step.refusal.code == PARTITIONS_CHANGED for step in trial.steps)
            or self._history.is_stale(trial.locks, position, {})
        )
        if not (is_valid and self._acquire_locks(owner, trial.locks, lock_holders)):
            self._is_blocked = True
            if chunk.is_overlapping:
                self._may_overlap = False
            elif self._row_count > CHUNK_ROW_COUNT:  # Other writes could invalidate every large trial.
                self._row_count = max(self._row_count // 2, CHUNK_ROW_COUNT)
        elif refusal:
            self._handle_refusal(len(rows), describe_key_update(view, changes) + refusal)
        elif lost_row:
            if not self._postpone_deletions(rows):
                self._handle_refusal(len(rows), lost_row)
        else:
            del self.rows[: len(rows)]
            copy.absent_keys.difference_update({row[:2] for row in rows} - deferred_keys)
            self.key_updates.finish_updates(row[:2] for row in rows)
            self._ever_postponed_keys.difference_update(row[:2] for row in rows)
            self._row_count = min(2 * self._row_count, MAX_CHUNK_ROW_COUNT)
            self.written_count += len(changes)
            if changes:
                self._tracker.record_copied_tables(view, trial)
                self.save_rows(trial.operations)
                commit = Commit(COPY_ID, trial.operations, [])
                written = view_changes.get(view, ())
                has_deletion = not all(change[3] for change in written)
                keys = self._unapplied[owner] = None if has_deletion else {change[:2] for change in written}
                for other in self._trials:
                    other.is_outdated |= keys is None or not keys.isdisjoint(other.keys or ())
                finish_chunk = partial(self._finish_chunk, owner)
                self._apply_queue.enqueue_local(
                    QueuedCommit(commit, trial.locks, finish_chunk, None, view_changes)
                )
        if owner not in self._unapplied:
            self._finish_chunk(owner)

    def _is_absent(self, view: str, changes: list[RowChange], name: str, key: TableKey) -> bool:
        """Return whether the source lacks `key` in the view `name`. It lacks the old keys of `changes`."""
        return self._tracker.is_absent_at_source(name, key) or (
            name == view and any(each[:2] == key and each[3] is None for each in changes)
        )

    def add_chunk(self, chunk: CopyChunk, tables: Container[str]) -> None:
        """Take the rows of `chunk`. Call `merge_chunks` before writing those of several chunks."""
        is_reserved = self.key_updates.is_reserved
        self.rows += [row for row in chunk.rows if row[0] in tables and not is_reserved(*row[:2])]

    def merge_chunks(self) -> None:
        """Keep the last version of each of `rows`, and try to write them in one commit."""
        self.rows = list({row[:2]: row for row in self.rows}.values())
        self._row_count = max(len(self.rows), CHUNK_ROW_COUNT)

    def _acquire_locks(self, owner: LockOwner, locks: LockSet, peer_lock_holders: list[LockOwner]) -> bool:
        if any(holder.held_locks for holder in peer_lock_holders):
            self._locks.grant(owner, locks | {PEER_LOCK: READ})
            return True
        return self._locks.acquire(owner, locks)

    def _postpone_deletions(self, rows: list[tuple[str, Row, Row | None]]) -> bool:
        """Return False if each deletion among `rows`, which begin `self.rows`, was postponed before."""
        keys = {row[:2]: None for row in rows if row[2] is None and row[:2] not in self._ever_postponed_keys}
        self.rows[: len(rows)] = [row for row in rows if row[:2] not in keys]
        self.postponed_keys += keys
        self._ever_postponed_keys.update(keys)
        return bool(keys)

    def _handle_refusal(self, row_count: int, cause: str) -> None:
        self._row_count = max(row_count // 2, 1)
        if row_count == 1:
            self.refused_keys = [*self.refused_keys[1 - CHUNK_ROW_COUNT :], self.rows.pop(0)[:2]]
            self.refused_count += 1
            self.refusal_cause = cause

    def _finish_chunk(self, owner: LockOwner) -> None:
        self._unapplied.pop(owner, None)
        self._history.reader_count -= 1
        self._locks.release(owner)


def describe_refusal(trial: Trial, is_join: bool) -> str:
    """Return why a copy cannot commit `trial`, whose changes are those of the groups in effect, or ""."""
    result = trial.steps[0]
    if result.refusal is not None:
        return result.refusal.message
    if result.changes and is_join:
        return f"it would also change group {', '.join(result.changes)}"
    return ""


def describe_lost_row(
    trial: Trial,
    view: str,
    view_changes: Mapping[str, list[RowChange]],
    is_absent_at_source: Callable[[str, TableKey], bool],
) -> str:
    """Name a shared row that `trial` deletes although the source may have it, or return "".

    The copy would insert that row again, without its private columns and the rows that reference it.
    """
    if any(operation[2] is None for operation in trial.operations):
        for name in (view, *trial.steps[0].changes):
            for table, key, _, row in view_changes.get(name, ()):
                if row is None and not is_absent_at_source(name, (table, key)):
                    group = name.removesuffix(PROPOSED_SUFFIX)
                    return f"it would also delete key {list(key)} of {group}_{table}, which the group has"
    return ""


class CopyReceiver:
    """One pass over the key ranges whose digests differ. Afterwards it follows the source's changes."""

    def __init__(
        self,
        clock: Clock,
        outbox: Outbox,
        scans: ScanRunner,
        writer: RowWriter,
        copy: TrackedCopy,
        source: str,
        request: CopyRequest,
    ) -> None:
        """`request` has sequence 0 and the current digests of `copy`."""
        self._clock = clock
        self._outbox = outbox
        self._scans = scans
        self.writer = writer
        self.source = source
        self.queue = KeyQueue(copy)
        self.tables: Container[str] = copy.tables
        """Those whose rows it takes from `source`."""
        self.chunk: CopyChunk | None = None
        """The answer to the latest request."""
        self.were_digests_equal = False
        self.is_caught_up = False
        self._is_chunk_added = False
        """The writer has the rows of `chunk`. It gets them once those of the previous one are in a trial."""
        self._retry_ticks = _RETRY_TICKS
        self._switch: AttemptId | None = None
        self._is_buffering, self._buffered_byte_count = request.is_proposed, 0
        self._send_request(request)

    def has_ended(self) -> bool:
        return self.queue.has_failed or (self.chunk is not None and self.chunk.state > CopyState.DRAINED)

    def handle_chunk(self, sender: str, chunk: CopyChunk) -> None:
        expected = (self.source, self._request.session, self._request.sequence)
        if self.chunk is None and (sender, chunk.session, chunk.sequence) == expected:
            self.chunk, self._is_chunk_added = chunk, False
            if chunk.sequence == 0 and chunk.state is CopyState.RUNNING:
                chunk.ranges = {name: each for name, each in chunk.ranges.items() if name in self.tables}
                self.were_digests_equal = not chunk.ranges
                self.is_caught_up = self._request.needs_key_history
                self.queue.add_ranges(self._scans, {} if self.is_caught_up else chunk.ranges)

    def advance_copy(self, switch: AttemptId | None = None) -> bool:
        """Return whether the copy is final: nothing is left, and `switch` holds both sides' peer locks."""
        chunk, queue, request = self.chunk, self.queue, self._request
        if switch != self._switch:
            self._switch = switch
            queue.keys.update(dict.fromkeys(self.writer.refused_keys))
        if self._clock.tick - self._request_tick >= self._retry_ticks:
            self._repeat_request()
        is_written = self._write_rows(switch)
        if chunk is None:
            return False
        has_next_rows = not self._is_chunk_added and chunk.rows and chunk.state is CopyState.RUNNING
        if not (is_written or (has_next_rows and self.writer.needs_rows())):
            return False
        if not self._is_chunk_added:
            self._is_chunk_added = True
            self.writer.add_chunk(chunk, self.tables)
            self._buffered_byte_count += len(msgpack.encode(chunk.rows)) if self._is_buffering else 0
            if chunk.rows and chunk.state is CopyState.RUNNING:  # The source reads while this member writes.
                self._send_request(replace(request, sequence=request.sequence + 1, digests={}, keys=[]))
            if not self._write_rows(switch) or self.chunk is None:
                return False
        if self.has_ended() or self.writer.is_applying:
            return False
        is_source_drained = chunk.state is CopyState.DRAINED
        keys = queue.take_keys(MAX_CHUNK_ROW_COUNT) if is_source_drained else []
        if is_source_drained and not keys and queue.is_drained():
            if self._stop_buffering():
                return self.advance_copy(switch)
            queue.keys.update(dict.fromkeys(self.writer.postponed_keys))
            keys, self.writer.postponed_keys = queue.take_keys(MAX_CHUNK_ROW_COUNT), []
        if is_source_drained and not keys:
            self.is_caught_up |= queue.is_drained()
            if switch is not None and chunk.switch == switch and queue.is_drained():
                return True
            if switch is None and self._clock.tick == self._request_tick:
                return False
        self._send_request(replace(request, sequence=request.sequence + 1, digests={}, keys=keys))
        return False

    def _write_rows(self, switch: AttemptId | None) -> bool:
        """Return whether the writer has finished with its rows, or only collects them."""
        if len(self.writer.rows) > MAX_BUFFERED_ROW_COUNT or self._buffered_byte_count > _MAX_BUFFERED_BYTES:
            self._stop_buffering()
        return self._is_buffering or self.writer.write_rows(
            self.queue.copy, is_join=self._request.is_proposed, has_peer_lock=switch is not None
        )

    def _repeat_request(self) -> None:
        """Each repetition brings another copy of the chunk, so they become rarer."""
        request = self._request
        if self.chunk is not None:
            request = replace(request, sequence=_KEEPALIVE_SEQUENCE, digests={}, keys=[])
        self._request_tick, self._retry_ticks = self._clock.tick, min(2 * self._retry_ticks, _MAX_RETRY_TICKS)
        self._outbox.send(self.source, request)

    def _stop_buffering(self) -> bool:
        """Return False if it has stopped before."""
        was_buffering, self._is_buffering = self._is_buffering, False
        if was_buffering:
            self.writer.merge_chunks()
        return was_buffering

    def _send_request(self, request: CopyRequest) -> None:
        self._request, self._request_tick, self.chunk = request, self._clock.tick, None
        self._retry_ticks = _RETRY_TICKS
        self._outbox.send(self.source, request)


@dataclass(eq=False)
class Receivers:
    """At most one running copy per group."""

    _clock: Clock
    _outbox: Outbox
    _random: Random
    _scans: ScanRunner
    _create_writer: Callable[[], RowWriter]

    def __post_init__(self) -> None:
        self.by_group: dict[str, CopyReceiver] = {}

    def start_copy(
        self,
        group: str,
        fingerprint: int,
        copy: TrackedCopy,
        source: str,
        *,
        is_proposed: bool,
        needs_key_history: bool = False,
    ) -> None:
        assert copy.digests is not None
        digests = {table: digests.copy() for table, digests in copy.digests.items()}
        request = CopyRequest(group, fingerprint, is_proposed, self._random.getrandbits(63), 0, digests, [])
        request.needs_key_history = needs_key_history
        self.by_group[group] = CopyReceiver(
            self._clock, self._outbox, self._scans, self._create_writer(), copy, source, request
        )

    def stop_copy(self, group: str) -> None:
        if (receiver := self.by_group.pop(group, None)) is not None:
            receiver.queue.close()
            receiver.writer.is_stopped = True

    def handle_chunk(self, sender: str, chunk: CopyChunk) -> None:
        if chunk.group in self.by_group:
            self.by_group[chunk.group].handle_chunk(sender, chunk)
