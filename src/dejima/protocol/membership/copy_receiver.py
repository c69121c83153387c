"""Makes this member's view show another member's rows, through its putbacks, one chunk at a time."""

from functools import partial
from random import Random

from msgspec.structs import replace

from dejima.changes import READ, Row, RowChange
from dejima.database.interface import Commit, Database, Step, Trial
from dejima.database.scans import ScanRunner, TableKey
from dejima.protocol.apply.queue import ApplyQueue
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.locks import PEER_LOCK, LockOwner, LockTable
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT, KeyQueue
from dejima.protocol.membership.roster import Roster
from dejima.protocol.membership.tracking import COPY_ID, TrackedCopy
from dejima.protocol.messages import CopyChunk, CopyRequest, CopyState
from dejima.protocol.outbox import Outbox
from dejima.transactions import RefusalError

_RETRY_TICKS = 10


class RowWriter:
    """Commits received rows as local writes. It skips a refused row, which may depend on a later one."""

    def __init__(self, roster: Roster, database: Database, locks: LockTable, apply_queue: ApplyQueue) -> None:
        self._database = database
        self._locks = locks
        self._apply_queue = apply_queue
        self._owner = LockOwner((2**63, roster.name, 0))
        self._is_committing = False
        self.rows: list[tuple[str, Row, Row | None]] = []
        self.written_count = 0
        self.refused_count = 0
        self.refused_keys: list[TableKey] = []
        """The latest ones."""
        self.refusal_cause = ""

    def write_rows(self, view: str, *, may_change_groups: bool, has_peer_lock: bool) -> bool:
        """Continue with `rows`, and return whether all are applied or refused."""
        count = CHUNK_ROW_COUNT
        while self.rows and not self._is_committing:
            try:
                changes = self._list_changes(view, count)
            except RefusalError:
                return False
            trial = self._database.run_trial([Step(replay=[], incoming=[(view, changes)])])
            if refusal := _describe_refusal(trial, may_change_groups):
                if count > 1:
                    count = max(min(count, len(self.rows)) // 2, 1)
                    continue
                self.refused_keys = [*self.refused_keys[1 - CHUNK_ROW_COUNT :], self.rows[0][:2]]
                self.refused_count += 1
                self.refusal_cause = refusal
            elif changes:
                if not self._commit_trial(trial, has_peer_lock):
                    return False
                self.written_count += len(changes)
            del self.rows[:count]
        return not self._is_committing

    def _list_changes(self, view: str, count: int) -> list[RowChange]:
        rows = self.rows[:count]
        own_rows = self._database.read_shared_rows(view, [row[:2] for row in rows])
        pairs = zip(rows, own_rows, strict=True)
        return [(table, key, own_row, row) for (table, key, row), own_row in pairs if own_row != row]

    def _commit_trial(self, trial: Trial, has_peer_lock: bool) -> bool:
        if has_peer_lock:
            self._locks.grant(self._owner, trial.locks | {PEER_LOCK: READ})
        elif not self._locks.acquire(self._owner, trial.locks):
            self._locks.release(self._owner)
            return False
        self._is_committing = True
        self._apply_queue.enqueue_local(Commit(COPY_ID, trial.operations, []), self._finish_commit)
        return True

    def _finish_commit(self) -> None:
        self._is_committing = False
        self._locks.release(self._owner)


def _describe_refusal(trial: Trial, may_change_groups: bool) -> str:
    result = trial.steps[0]
    if result.refusal is not None:
        return result.refusal.message
    if result.changes and not may_change_groups:
        return f"it would also change group {', '.join(result.changes)}"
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
        self.chunk: CopyChunk | None = None
        """The answer to the latest request."""
        self.were_digests_equal = False
        self.is_caught_up = False
        self._switch: AttemptId | None = None
        self._send_request(request)

    def has_ended(self) -> bool:
        return self.queue.has_failed or (self.chunk is not None and self.chunk.state > CopyState.DRAINED)

    def handle_chunk(self, sender: str, chunk: CopyChunk) -> None:
        expected = (self.source, self._request.session, self._request.sequence)
        if self.chunk is None and (sender, chunk.session, chunk.sequence) == expected:
            self.chunk = chunk
            self.writer.rows += [row for row in chunk.rows if row[0] in self.queue.copy.tables]
            if chunk.sequence == 0 and chunk.state is CopyState.RUNNING:
                self.were_digests_equal = not chunk.ranges
                self.queue.add_ranges(self._scans, chunk.ranges)

    def advance_copy(self, switch: AttemptId | None = None) -> bool:
        """Return whether the copy is final: nothing is left, and `switch` holds both sides' peer locks."""
        chunk, queue, request = self.chunk, self.queue, self._request
        if switch != self._switch:
            self._switch = switch
            queue.keys.update(dict.fromkeys(self.writer.refused_keys))
        if chunk is None:
            if self._clock.tick - self._request_tick >= _RETRY_TICKS:
                self._send_request(request)
            return False
        is_written = self.writer.write_rows(
            queue.copy.view, may_change_groups=not request.is_proposed, has_peer_lock=switch is not None
        )
        if not is_written or self.has_ended():
            return False
        is_source_drained = chunk.state is CopyState.DRAINED
        keys = queue.take_keys() if is_source_drained else []
        if is_source_drained and not keys:
            self.is_caught_up |= queue.is_drained()
            if switch is not None and chunk.switch == switch and queue.is_drained():
                return True
            if switch is None and self._clock.tick == self._request_tick:
                return False
        self._send_request(replace(request, sequence=request.sequence + 1, digests={}, keys=keys))
        return False

    def _send_request(self, request: CopyRequest) -> None:
        self._request, self._request_tick, self.chunk = request, self._clock.tick, None
        self._outbox.send(self.source, request)


class Receivers:
    """At most one running copy per group."""

    def __init__(
        self,
        roster: Roster,
        clock: Clock,
        outbox: Outbox,
        random: Random,
        database: Database,
        scans: ScanRunner,
        locks: LockTable,
        apply_queue: ApplyQueue,
    ) -> None:
        self._roster = roster
        self._clock = clock
        self._outbox = outbox
        self._random = random
        self._scans = scans
        self._create_writer = partial(RowWriter, roster, database, locks, apply_queue)
        self.by_group: dict[str, CopyReceiver] = {}

    def start_copy(
        self, group: str, fingerprint: int, copy: TrackedCopy, source: str, *, is_proposed: bool
    ) -> None:
        assert copy.digests is not None
        digests = {table: digests.copy() for table, digests in copy.digests.items()}
        request = CopyRequest(group, fingerprint, is_proposed, self._random.getrandbits(63), 0, digests, [])
        self.by_group[group] = CopyReceiver(
            self._clock, self._outbox, self._scans, self._create_writer(), copy, source, request
        )

    def stop_copy(self, group: str) -> None:
        if (receiver := self.by_group.pop(group, None)) is not None:
            receiver.queue.close()

    def handle_chunk(self, sender: str, chunk: CopyChunk) -> None:
        if chunk.group in self.by_group:
            self.by_group[chunk.group].handle_chunk(sender, chunk)
