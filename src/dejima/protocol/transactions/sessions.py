"""Interactive transactions. Each takes locks statement by statement, and commits as an ordinary step."""

from dataclasses import dataclass
from functools import partial
from itertools import count
from typing import NamedTuple

from dejima.engine.interface import Operations, Step, Trial, TrialRequest
from dejima.engine.jobs import RunTrials
from dejima.engine.refusals import build_row_limit_error
from dejima.model.changes import LockSet, merge_locks
from dejima.model.transactions import Outcome, Refusal, Statement, Status
from dejima.protocol.clock import TICK_SECONDS, Clock, get_size_allowance
from dejima.protocol.interface import Captured, ReplyCallback
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.refusals import create_conflict_refusal, create_overload_refusal
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import PEER_LOCK, LockOwner, LockTable, Rank
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.admission import compute_session_template
from dejima.protocol.transactions.clients import ClientRequests
from dejima.protocol.transactions.conflict_ages import ConflictAges, LostAge
from dejima.protocol.transactions.pool_limiter import PoolLimiter
from dejima.protocol.transactions.reservations import Reservation, Reservations
from dejima.protocol.transactions.transaction import Transaction
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait

_MAX_BLOCKING_TICKS = 10
"""A session that keeps an attempt waiting this long loses the conflict, whatever its age."""
_MAX_DDL_BLOCKING_TICKS = 500
"""The same for a session that holds or awaits `PEER_LOCK` in order to change the schema."""
_LOCK_TIMEOUT_SECONDS = 5.0
_COMMIT_TIMEOUT_SECONDS = 30.0


class _Request(NamedTuple):
    reply: ReplyCallback
    lock_deadline: float
    has_own_timeout: bool
    """The deadline refuses only this statement."""
    locks: LockSet | None = None
    """None if the statement runs as a trial."""
    snapshot_position: int | None = None


class Session(LockOwner):
    __slots__ = (
        "blocking_ticks",
        "inherited_age",
        "is_aborted",
        "on_abort",
        "operation_counts",
        "operations",
        "request",
        "reservation",
        "statements",
        "templates",
        "uses_trials",
    )

    def __init__(self, rank: Rank, on_abort: ReplyCallback | None) -> None:
        super().__init__(rank)
        self.on_abort = on_abort
        self.request: _Request | None = None
        self.blocking_ticks = 0
        self.is_aborted = False
        self.inherited_age: LostAge | None = None
        self.reservation: Reservation | None = None
        """It requests at most one, so no session waits for a reservation while it holds another."""
        self.templates: tuple[int, ...] = ()
        """Those of its first admitted writes."""
        self.uses_trials = False
        self.statements: list[Statement] = []
        """Those that ran as trials."""
        self.operations: Operations = []
        self.operation_counts = [0]
        """The length of `operations` after each number of statements."""


@dataclass(eq=False)
class Sessions:
    """`PeerService` documents the public methods."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _jobs: JobQueue
    _history: CommitHistory
    _locks: LockTable
    _runner: TrialRunner
    _order: TimestampOrder
    _clients: ClientRequests
    _reservations: Reservations

    def __post_init__(self) -> None:
        self._ages = ConflictAges(self._clock)
        self.pool_limiter = PoolLimiter(self._membership_view, self._clock, self._outbox, self._runner)
        self.open_sessions: dict[int, Session] = {}
        self._session_ids = count(1)
        self._conflict = Outcome(Status.OVERLOADED, error=create_conflict_refusal(self._membership_view.name))
        self._clock.add_timer(self._handle_tick, lambda: any(map(_needs_ticks, self.open_sessions.values())))

    def begin_session(self, on_abort: ReplyCallback | None, age_seconds: float) -> int:
        session_id = next(self._session_ids)
        self._history.reader_count += session_id == 1  # The snapshots of sessions begin outside the protocol.
        rank = (
            self._order.create_timestamp() - int(age_seconds * 1e6),
            self._membership_view.name,
            session_id,
        )
        self.open_sessions[session_id] = Session(rank, on_abort)
        self.pool_limiter.session_count += 1
        return session_id

    def acquire_statement_locks(
        self,
        session_id: int,
        locks: LockSet,
        snapshot_position: int | None,
        reply: ReplyCallback,
        lock_timeout_seconds: float | None,
    ) -> bool:
        session = self.open_sessions[session_id]
        session.request = self._create_request(reply, lock_timeout_seconds, locks, snapshot_position)
        return self._admit_locks(session, locks) and self._try_locks(session)

    def execute_statement(
        self, session_id: int, statement: Statement, reply: ReplyCallback, lock_timeout_seconds: float | None
    ) -> None:
        session = self.open_sessions[session_id]
        session.request = self._create_request(reply, lock_timeout_seconds, None, None)
        if session.is_aborted:
            self._finish_request(session, self._conflict)
        else:
            session.uses_trials = True
            self._runner.start_evaluation(session, self._run_statement(session, statement))

    def cancel_session_request(self, session_id: int) -> None:
        message = "the client canceled the statement"
        refusal = Refusal(Status.INVALID, "query_canceled", message, self._membership_view.name)
        if (session := self.open_sessions.get(session_id)) is not None and session.request is not None:
            self._refuse_request(session, refusal)

    def rollback_session(self, session_id: int, statement_count: int) -> None:
        session = self.open_sessions[session_id]
        del session.statements[statement_count:], session.operation_counts[statement_count + 1 :]
        session.operations = session.operations[: session.operation_counts[-1]]

    def commit_session(
        self,
        session_id: int,
        captured: Captured | None,
        idempotency_key: str | None,
        reply: ReplyCallback,
        refusal: Refusal | None,
    ) -> None:
        session = self.open_sessions.pop(session_id)
        self._end_database_transaction(session)
        if session.is_aborted:
            self.pool_limiter.session_count -= 1
            self._outbox.reply(reply, self._conflict)
            return
        if captured is None or session.statements:
            captured = Captured(session.statements, session.operations, captured.results if captured else [])
        transaction = Transaction(captured.statements, session.rank[0], self._clock.now, idempotency_key)
        transaction.captured, transaction.may_delegate = captured, False
        transaction.session, transaction.session_locks = session, session.held_locks
        if (
            captured.connection_id is not None
            or len(captured.operations) > self._membership_view.max_inline_rows
        ):
            transaction.may_queue, transaction.max_step_count = False, 1
        transaction.session_templates = session.templates
        transaction.has_inherited_age = session.inherited_age is not None
        transaction.on_end = partial(
            self._handle_end, session, session.held_locks, bool(captured.operations), self._clock.now
        )
        if session.reservation is not None:
            transaction.on_proposal = partial(self._reservations.handle_proposal, session.reservation)
            transaction.may_queue, transaction.max_step_count = False, 1
        elif transaction.has_inherited_age:
            transaction.max_step_count = 1
        timeout_seconds = _COMMIT_TIMEOUT_SECONDS + TICK_SECONDS * get_size_allowance(
            len(captured.operations)
        )
        self._clients.submit_transaction(transaction, timeout_seconds, reply, refusal)

    def _handle_end(
        self, session: Session, locks: LockSet, has_writes: bool, commit_time: float, outcome: Outcome | None
    ) -> None:
        self.pool_limiter.session_count -= 1
        self.pool_limiter.record_commit(self._clock.now - commit_time)
        if session.reservation and has_writes and outcome is not None and outcome.status is Status.COMMITTED:
            self._reservations.handle_commit(session.reservation)
        self._end_reservation(session)
        is_conflict = outcome is not None and outcome.error == self._conflict.error
        self._end_age(session, locks if is_conflict else {})
        if is_conflict:
            self._reservations.record_conflict(locks)

    def _end_age(self, session: Session, lost_locks: LockSet) -> None:
        """Use up the age that `session` has inherited, and pass its priority on to `lost_locks`."""
        if session.inherited_age is not None:
            session.inherited_age.expiry_time = 0.0
        if lost_locks:
            self._ages.record_conflict(session.rank[0], lost_locks)

    def close_session(self, session_id: int) -> None:
        if (session := self.open_sessions.pop(session_id, None)) is not None:
            self.pool_limiter.session_count -= 1
            if session.inherited_age is not None:
                session.inherited_age.is_taken = False  # It has only read the row, or rolled back.
            self._end_session(session)

    def handle_wake(self, session: Session) -> None:
        if session.request is None or session.request.locks is None:
            self._runner.resume_evaluation(session)
        else:
            reply = session.request.reply
            if self._try_locks(session):
                self._outbox.reply(reply, Outcome(Status.PENDING))

    def handle_wound(self, session: Session) -> None:
        """End a wait of `session` that may be part of a deadlock."""
        if session.waiters and _awaits_reservation(session):
            self._skip_reservation(session)  # Its holder may be among the waiters.
        elif session.blockers and any(waiter.rank < session.rank for waiter in session.waiters):
            self._abort_session(session)

    def _create_request(
        self, reply: ReplyCallback, timeout_seconds: float | None, locks: LockSet | None, position: int | None
    ) -> _Request:
        deadline = self._clock.now + (_LOCK_TIMEOUT_SECONDS if timeout_seconds is None else timeout_seconds)
        return _Request(reply, deadline, timeout_seconds is not None, locks, position)

    def _admit_locks(self, session: Session, locks: LockSet) -> bool:
        """Return False, and refuse the request, if the write that needs `locks` is beyond the limits."""
        if (template := compute_session_template(session.templates, locks)) is not None:
            if refusal := self._clients.check_session(template) or self._check_pools(session, template):
                self._finish_request(session, Outcome(refusal.status, error=refusal))
                return False
            session.templates += (template,)
        return True

    def _check_pools(self, session: Session, template: int) -> Refusal | None:
        """Refuse only at the first write that is known to be shared, so that little work is lost."""
        limiter, is_shared = self.pool_limiter, self._clients.is_session_shared
        if limiter.session_count <= limiter.max_session_count:
            return None
        if not is_shared(template) or any(map(is_shared, session.templates)):
            return None
        limiter.record_refusal()
        return create_overload_refusal(self._membership_view.name)

    def _try_locks(self, session: Session) -> bool:
        """Return True, without a reply, if the locks of the session's request are granted and valid."""
        request = session.request
        assert request is not None and request.locks is not None
        if session.is_aborted:
            self._finish_request(session, self._conflict)
        elif not (
            self._prepare_locks(session, request.locks, may_wait=request.snapshot_position is None)
            and self._acquire_locks(session, request.locks)
        ):
            self._check_lock_wait(session)
        elif request.snapshot_position is not None and self._history.is_stale(
            request.locks, request.snapshot_position, {}
        ):
            self._abort_session(session)
        else:
            session.request = None
            return True
        return False

    def _prepare_locks(self, session: Session, locks: LockSet, *, may_wait: bool) -> bool:
        """Return whether `session` may request `locks` now. If not, it is woken when it has its reservation.

        `may_wait` is False for SKIP LOCKED, and for a statement whose snapshot would be stale after the wait.
        """
        if session.awaited_locks is None:
            if session.inherited_age is None and (age := self._ages.take_age(session.rank[0], locks)):
                session.inherited_age, session.rank = age, (age.priority, *session.rank[1:])
            has_time = session.request is not None and session.request.lock_deadline > self._clock.now
            if may_wait and has_time and session.reservation is None and not session.waiters:
                session.reservation = self._reservations.request_reservation(session, locks)
        return not _awaits_reservation(session)

    def _skip_reservation(self, session: Session) -> None:
        """Make `session` request its locks without the reservation that it waits for."""
        self._end_reservation(session)
        self._locks.woken.append(session)

    def _end_reservation(self, session: Session) -> None:
        if session.reservation is not None:
            self._reservations.end_reservation(session.reservation)

    def _acquire_locks(self, session: Session, locks: LockSet) -> bool:
        """A request for `PEER_LOCK` has no other key."""
        if PEER_LOCK in locks:
            return self._locks.acquire_peer_lock(session)
        return self._locks.acquire(session, locks.copy())

    def _run_statement(self, session: Session, statement: Statement) -> Evaluation[None]:
        runner, step = self._runner, Step(statements=[statement], is_partial=True)
        while True:
            trial: Trial = yield TrialRequest(
                [step], session.operations, self._locks.written_keys, session.rank[2], session.held_locks
            )
            if not self._admit_locks(session, trial.locks):
                return None
            wait: Wait | None = Wait.RESUME
            if self._prepare_locks(session, trial.locks, may_wait=not trial.claimed_keys):
                wait = runner.lock_trial(session, trial, runner.is_stale(session, trial))
            if wait is None:
                break
            self._check_lock_wait(session)
            yield wait
        result, max_row_count = trial.steps[0], self._membership_view.alliance.settings.max_changed_rows
        refusal = result.refusal
        if len(session.operations) + len(result.operations) > max_row_count:
            refusal = build_row_limit_error(max_row_count).build_refusal(self._membership_view.name)
        if refusal is not None:
            return self._finish_request(session, Outcome(refusal.status, error=refusal))
        session.statements.append(statement)
        session.operations += result.operations
        session.operation_counts.append(len(session.operations))
        self._finish_request(session, Outcome(Status.PENDING, results=list(result.results)))

    def _check_lock_wait(self, session: Session) -> None:
        request = session.request
        if request is None or not (session.blockers or _awaits_reservation(session)):
            return
        if request.lock_deadline > self._clock.now:
            self.handle_wound(session)
        elif _awaits_reservation(session):
            self._skip_reservation(session)  # The rows may well be free.
        elif request.has_own_timeout:
            message = "another transaction holds a lock that the statement needs"
            refusal = Refusal(Status.OVERLOADED, "lock_not_available", message, self._membership_view.name)
            self._refuse_request(session, refusal)
        else:
            self._abort_session(session)

    def _refuse_request(self, session: Session, refusal: Refusal) -> None:
        """End the session's request. It keeps the locks that it holds."""
        self._runner.cancel_evaluation(session)
        if session.awaited_locks is not None:
            self._locks.cancel_wait(session)
        if _awaits_reservation(session):
            self._end_reservation(session)
            session.reservation = None
        self._finish_request(session, Outcome(refusal.status, error=refusal))

    def _handle_tick(self) -> None:
        for session in self.open_sessions.values():
            session.blocking_ticks = session.blocking_ticks + 1 if _blocks_attempt(session, set()) else 0
            runs_ddl = self._locks.is_exclusive(session)
            if session.blocking_ticks > (_MAX_DDL_BLOCKING_TICKS if runs_ddl else _MAX_BLOCKING_TICKS):
                self._reservations.record_conflict(session.held_locks)
                self._abort_session(session)
            self._check_lock_wait(session)

    def _finish_request(self, session: Session, outcome: Outcome) -> None:
        if session.request is not None:
            self._outbox.reply(session.request.reply, outcome)
            session.request = None

    def _abort_session(self, session: Session) -> None:
        locks = session.held_locks.copy()
        merge_locks(locks, session.awaited_locks or {})
        self._end_age(session, locks)
        if session.request is None and session.on_abort is not None:
            self._outbox.reply(session.on_abort, self._conflict)
        self._end_session(session)

    def _end_session(self, session: Session) -> None:
        session.is_aborted = True
        self._end_reservation(session)
        self._runner.cancel_evaluation(session)
        self._locks.release(session)
        self._finish_request(session, self._conflict)
        self._end_database_transaction(session)

    def _end_database_transaction(self, session: Session) -> None:
        """An adapter may keep the transaction of a session's trial open until its next job."""
        if session.uses_trials:
            session.uses_trials = False
            self._jobs.submit_job(RunTrials([]), lambda _: None)


def _awaits_reservation(session: Session) -> bool:
    return session.reservation is not None and session.reservation.is_waiting


def _needs_ticks(session: Session) -> object:
    return session.waiters or session.request


def _blocks_attempt(session: Session, visited: set[Session]) -> bool:
    """Return whether anything but another session waits for `session`, directly or not."""
    visited.add(session)
    return any(
        not isinstance(waiter, Session) or (waiter not in visited and _blocks_attempt(waiter, visited))
        for waiter in session.waiters
    )
