"""Sends a joining or resynchronizing member the current state of every row in which it may differ."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from msgspec import msgpack

from dejima.engine.commits.key_history_expiry import read_dated_key_history
from dejima.engine.copies.range_digests import SUBRANGE_COUNT, KeyRanges, list_different_residues
from dejima.engine.copies.scans import Scan, ScanError, ScanRunner, TableKey
from dejima.engine.jobs import Procedure, ReadSharedRows
from dejima.engine.keys.key_changes import KeyHistory
from dejima.model.changes import Row
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT, MAX_CHUNK_ROW_COUNT, KeyQueue
from dejima.protocol.membership.tracking import TrackedCopy
from dejima.protocol.messages import CopyChunk, CopyRequest, CopyState
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.ordering import TimestampOrder

_SESSION_TIMEOUT_TICKS = 250
_MAX_CHUNK_BYTES = 1 << 20


@dataclass(slots=True)
class CopySession:
    request: CopyRequest
    start_tick: int
    contact_tick: int
    queue: KeyQueue | None = None
    chunk: CopyChunk | None = None
    """The answer to `request`."""
    row_count: int = CHUNK_ROW_COUNT
    """Of the next chunk, so that it has about `_MAX_CHUNK_BYTES` at most."""
    is_reading: bool = False
    rows: list[tuple[str, Row, Row | None]] | None = None
    """Read for the next chunk."""
    history_scan: Scan[KeyHistory] | None = None
    ranges: dict[str, KeyRanges] = field(default_factory=dict)
    """Where the copies may differ, whatever their digests."""
    last_keys: set[TableKey] | None = None
    """Of a catch-up, the keys to send before it counts as drained, once they are few."""


class CopySource:
    def __init__(
        self,
        clock: Clock,
        outbox: Outbox,
        jobs: JobQueue,
        scans: ScanRunner,
        groups: Groups,
        order: TimestampOrder,
        attempts: AttemptTable,
        find_copy: Callable[[str, CopyRequest], TrackedCopy | None],
        get_history_start_time: Callable[[str], float],
    ) -> None:
        """`find_copy` returns None unless the sender of the request may have those rows."""
        self._clock = clock
        self._outbox = outbox
        self._jobs = jobs
        self._scans = scans
        self._groups = groups
        self._order = order
        self._attempts = attempts
        self._find_copy = find_copy
        self._get_history_start_time = get_history_start_time
        self.sessions: dict[tuple[str, int], CopySession] = {}

    def list_copies(self) -> list[TrackedCopy]:
        return [session.queue.copy for session in self.sessions.values() if session.queue]

    def handle_request(self, sender: str, request: CopyRequest) -> None:
        session, tick = self.sessions.get((sender, request.session)), self._clock.tick
        if session is None and request.sequence == 0:
            self.sessions[sender, request.session] = CopySession(request, tick, tick)
        elif session is None:
            self._end_session(sender, request, CopyState.EXPIRED)
        elif request.sequence > session.request.sequence and session.queue is not None:
            session.request, session.contact_tick, session.chunk = request, tick, None
            session.queue.keys.update(
                {key: None for key in request.keys if key[0] in session.queue.copy.tables}
            )
        elif request.sequence <= session.request.sequence:
            session.contact_tick = tick
            if session.chunk is not None and request.sequence == session.request.sequence:
                self._outbox.send(sender, session.chunk)

    def end_sessions(self, group: str = "", member: str = "") -> None:
        for (sender, _), session in list(self.sessions.items()):
            if session.request.group == group or sender == member:
                self._end_session(sender, session.request, CopyState.EXPIRED)

    def answer_requests(self, switch: AttemptId | None) -> None:
        for (sender, _), session in list(self.sessions.items()):
            is_abandoned = self._clock.tick - session.contact_tick > _SESSION_TIMEOUT_TICKS
            if is_abandoned or (session.queue is not None and session.queue.has_failed):
                self._end_session(sender, session.request, CopyState.EXPIRED)
            elif session.chunk is None and (queue := session.queue or self._open_queue(sender, session)):
                session.chunk = self._read_chunk(session, queue, switch)
                if session.chunk is not None:
                    session.chunk.switch, session.chunk.timestamp = switch, self._order.released_timestamp
                    self._outbox.send(sender, session.chunk)

    def _open_queue(self, sender: str, session: CopySession) -> KeyQueue | None:
        """First outwait the attempts that had begun here, which a resynchronizing member may have lost."""
        if any(entry.start_tick <= session.start_tick for entry in self._attempts.participations.values()):
            return None
        session.queue = self._create_queue(sender, session)
        if session.queue is None and (sender, session.request.session) in self.sessions:
            self._end_session(sender, session.request, CopyState.EXPIRED)
        return session.queue

    def _create_queue(self, sender: str, session: CopySession) -> KeyQueue | None:
        if sender in self._groups.suspended_members:
            return None  # Writes continue without it, so its copy would not be of one moment.
        if (copy := self._find_copy(sender, session.request)) is None:
            is_member = self._groups.has_member(session.request.group, sender)
            self._end_session(
                sender, session.request, CopyState.MISMATCHED if is_member else CopyState.DECLINED
            )
            return None
        return KeyQueue(copy)

    def _is_drained(
        self, session: CopySession, queue: KeyQueue, chunk: CopyChunk, switch: AttemptId | None
    ) -> bool:
        return queue.is_drained()

    def _read_chunk(
        self, session: CopySession, queue: KeyQueue, switch: AttemptId | None
    ) -> CopyChunk | None:
        request = session.request
        chunk = CopyChunk(request.group, request.session, request.sequence, CopyState.RUNNING)
        if queue.copy.digests is None or session.is_reading:
            return None
        if request.sequence == 0:
            chunk.ranges = session.ranges.copy()
            for table, digests in queue.copy.digests.items():
                if residues := list_different_residues(digests, request.digests.get(table, {})):
                    chunk.ranges[table] = KeyRanges(SUBRANGE_COUNT, frozenset(residues))
            if request.needs_key_history:
                chunk.key_history = self._read_key_history(session, queue)
                if chunk.key_history is None:
                    return None
                chunk.key_history.start_time = self._get_history_start_time(request.group)
                chunk.key_history.read_time = self._clock.wall_time
                return chunk
            queue.add_ranges(self._scans, chunk.ranges)
            return chunk
        if session.rows is None and (keys := queue.take_keys(session.row_count)):
            session.is_reading = True
            self._jobs.run_procedure(self._read_rows(session, queue, keys))
            return None
        chunk.rows, session.rows = session.rows or [], None
        if self._is_drained(session, queue, chunk, switch):
            chunk.state = CopyState.DRAINED
        return chunk if chunk.rows or chunk.state is CopyState.DRAINED else None

    def _read_key_history(self, session: CopySession, queue: KeyQueue) -> KeyHistory | None:
        if session.history_scan is None:
            tables = queue.copy.tables.items()
            indexes = {name: list(map(list(table.columns).index, table.key)) for name, table in tables}
            job = partial(read_dated_key_history, queue.copy.view, indexes)
            session.history_scan = self._scans.start_scan(job)
        try:
            return session.history_scan.take_result()
        except ScanError:
            queue.has_read_error = True
            return None

    def _read_rows(self, session: CopySession, queue: KeyQueue, keys: list[TableKey]) -> Procedure[None]:
        rows: list[Row | None] | None = yield ReadSharedRows(queue.copy.view, keys)
        queue.has_read_error |= rows is None
        chunk_rows = [(table, key, row) for (table, key), row in zip(keys, rows or (), strict=False)]
        while (byte_count := len(msgpack.encode(chunk_rows))) > 2 * _MAX_CHUNK_BYTES and len(chunk_rows) > 1:
            del chunk_rows[len(chunk_rows) // 2 :]
        fitting_count = max(len(chunk_rows) * _MAX_CHUNK_BYTES // byte_count, 1)
        session.row_count = min(2 * session.row_count, fitting_count, MAX_CHUNK_ROW_COUNT)
        session.is_reading, session.rows = False, chunk_rows
        queue.keys.update(dict.fromkeys(keys[len(chunk_rows) :]))

    def _end_session(self, sender: str, request: CopyRequest, state: CopyState) -> None:
        session = self.sessions.pop((sender, request.session), None)
        if session is not None and session.queue is not None:
            session.queue.close()
            if session.history_scan is not None:
                session.history_scan.close()
        chunk = CopyChunk(request.group, request.session, request.sequence, state)
        if state is CopyState.MISMATCHED:
            chunk.definition = self._groups.records[request.group].definition
        self._outbox.send(sender, chunk)
