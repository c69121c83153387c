"""Interactive transactions: operations and locks accumulate here, and propagate at commit."""

from dataclasses import dataclass
from functools import partial

from dejima.database.interface import Database, Operations, Step, Trial
from dejima.database.refusals import TRANSACTION_TOO_LARGE
from dejima.protocol.apply.ordering import TimestampOrder
from dejima.protocol.clock import TICK_SECONDS, Clock, get_size_allowance
from dejima.protocol.decision.fencing import Fencing
from dejima.protocol.interface import ReplyCallback
from dejima.protocol.locks import LockOwner, LockTable, Rank
from dejima.protocol.membership.roster import Roster
from dejima.protocol.outbox import Outbox
from dejima.protocol.transactions.scheduler import CONFLICT_MESSAGE, Scheduler
from dejima.protocol.transactions.table import Transaction
from dejima.transactions import Outcome, Refusal, Statement, Status

_MAX_BLOCKING_TICKS = 10
"""A session that keeps another transaction waiting this long loses the conflict, whatever its age."""
_LOCK_TIMEOUT_SECONDS = 5.0
_COMMIT_TIMEOUT_SECONDS = 30.0

_Pending = tuple[Statement, ReplyCallback, float]


class Session(LockOwner):
    __slots__ = ("blocking_ticks", "is_aborted", "operation_counts", "operations", "pending", "statements")

    def __init__(self, rank: Rank) -> None:
        super().__init__(rank)
        self.statements: list[Statement] = []
        self.operations: Operations = []
        self.operation_counts = [0]
        """The length of `operations` after each number of statements."""
        self.pending: _Pending | None = None
        """The statement that waits for a lock, with its callback and deadline."""
        self.blocking_ticks = 0
        self.is_aborted = False


@dataclass(eq=False)
class Sessions:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _database: Database
    _fencing: Fencing
    _locks: LockTable
    _order: TimestampOrder
    _scheduler: Scheduler

    def __post_init__(self) -> None:
        self.open_sessions: dict[int, Session] = {}
        refusal = Refusal(Status.OVERLOADED, "conflict", CONFLICT_MESSAGE, self._roster.name)
        self._conflict = Outcome(refusal.status, error=refusal)
        self._clock.add_timer(self._handle_tick, lambda: self.open_sessions)

    def begin_session(self) -> int:
        session_id = self._fencing.create_identifier()
        self.open_sessions[session_id] = Session(
            (self._order.create_timestamp(), self._roster.name, session_id)
        )
        return session_id

    def execute_statement(self, session_id: int, statement: Statement, reply: ReplyCallback) -> None:
        session = self.open_sessions[session_id]
        if session.is_aborted:
            self._outbox.reply(reply, self._conflict)
        else:
            session.pending = (statement, reply, self._clock.now + _LOCK_TIMEOUT_SECONDS)
            self.resume_session(session)

    def resume_session(self, session: Session) -> None:
        if session.pending is None:
            return
        step = Step(session.operations, [session.pending[0]], is_partial=True)
        step.max_row_count = self._roster.max_inline_rows
        trial = self._database.run_trial([step])
        if (refusal := trial.steps[0].refusal) and refusal.code == TRANSACTION_TOO_LARGE:
            step.max_row_count = 0
            on_result = partial(self._finish_statement, session, session.pending)
            self._outbox.start_task(lambda: self._database.run_trial([step]), on_result)
        else:
            self._finish_statement(session, session.pending, trial)

    def _finish_statement(self, session: Session, pending: _Pending, trial: Trial) -> None:
        if session.pending is not pending:
            return
        statement, reply, _ = pending
        if not self._locks.acquire(session, trial.locks):
            self.handle_wound(session)
            return
        session.pending = None
        result = trial.steps[0]
        if result.refusal is not None:
            self._outbox.reply(reply, Outcome(result.refusal.status, error=result.refusal))
            return
        session.statements.append(statement)
        session.operations = result.client_operations
        session.operation_counts.append(len(session.operations))
        self._outbox.reply(reply, Outcome(Status.PENDING, results=result.results))

    def handle_wound(self, session: Session) -> None:
        """Abort a session that waits for a lock while an older transaction waits for it."""
        if session.blockers and any(waiter.rank < session.rank for waiter in session.waiters):
            self._abort_session(session)

    def rollback_session(self, session_id: int, statement_count: int) -> None:
        session = self.open_sessions[session_id]
        del session.statements[statement_count:], session.operation_counts[statement_count + 1 :]
        session.operations = session.operations[: session.operation_counts[-1]]

    def commit_session(self, session_id: int, idempotency_key: str | None, reply: ReplyCallback) -> None:
        session, now = self.open_sessions.pop(session_id), self._clock.now
        if session.is_aborted:
            self._outbox.reply(reply, self._conflict)
            return
        request = Transaction(session.statements, session.rank[0], now, idempotency_key, may_queue=False)
        request.session_work = (session.operations, session.held_locks)
        request.is_repeatable = False
        self._locks.release(session)
        timeout_seconds = _COMMIT_TIMEOUT_SECONDS + TICK_SECONDS * get_size_allowance(len(session.operations))
        if self._scheduler.admit_request(request, now + timeout_seconds, reply):
            self._scheduler.start_request(request)

    def close_session(self, session_id: int) -> None:
        if (session := self.open_sessions.pop(session_id, None)) is not None:
            self._abort_session(session)

    def _handle_tick(self) -> None:
        for session in self.open_sessions.values():
            session.blocking_ticks = session.blocking_ticks + 1 if session.waiters else 0
            is_expired = session.pending is not None and session.pending[2] <= self._clock.now
            if is_expired or session.blocking_ticks > _MAX_BLOCKING_TICKS:
                self._abort_session(session)

    def _abort_session(self, session: Session) -> None:
        session.is_aborted = True
        self._locks.release(session)
        if session.pending is not None:
            self._outbox.reply(session.pending[1], self._conflict)
            session.pending = None
