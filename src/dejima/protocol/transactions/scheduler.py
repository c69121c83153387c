"""Admits client writes, gives each an attempt of its own, retries it, and enforces its timeout."""

import math
from dataclasses import dataclass

from dejima.database.interface import Database
from dejima.protocol.attempts.coordinator import Abort, Coordinator, CoordinatorState
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.clock import Clock, get_size_allowance
from dejima.protocol.interface import ReplyCallback
from dejima.protocol.liveness import FailureDetector, create_unreachable_refusal
from dejima.protocol.locks import LockTable
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Hint
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.transactions.coalescing import MIN_COALESCED_COUNT, Coalescer
from dejima.protocol.transactions.hot_keys import HotKeys
from dejima.protocol.transactions.table import (
    StoredResult,
    Transaction,
    TransactionTable,
    compute_fingerprint,
)
from dejima.transactions import Outcome, Refusal, Status

CONFLICT_MESSAGE = "the transaction lost a conflict with another one; run it again"

_MAX_CACHED_HINTS = 128


@dataclass(eq=False)
class Scheduler:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _database: Database
    _detector: FailureDetector
    _locks: LockTable
    _hot_keys: HotKeys
    _requests: TransactionTable
    _coordinator: Coordinator
    _coalescer: Coalescer

    def __post_init__(self) -> None:
        self._settings = self._roster.alliance.settings
        self._next_deadline = math.inf
        self._hints: RecentMap[int, tuple[Hint, ...]] = RecentMap(512)
        self._suspects: dict[Transaction, str] = {}
        """For each write that has yielded its locks, the peer whose answer it waits for."""
        self._clock.add_timer(self._handle_tick, lambda: self._requests.open_requests)

    def admit_request(self, request: Transaction, deadline: float, reply: ReplyCallback) -> bool:
        """Open `request` and return True, unless its key has a request or a result, or the queue is full."""
        requests = self._requests
        if deadline < self._next_deadline:
            self._next_deadline = deadline
        if request.key is not None:
            request.fingerprint = compute_fingerprint(request.statements)
            if (earlier := requests.find_request(request.key)) is not None:
                self._repeat_request(earlier, request, deadline, reply)
                return False
        request.waiters.append((deadline, reply))
        requests.add_request(request)
        return not requests.refuse_if_full(request)

    def start_runnable(self) -> None:
        runnable = self._requests.runnable
        capacity = self._get_capacity()
        requests: list[Transaction] = []
        while runnable and len(requests) < capacity:
            request = runnable.popleft()
            if request.outcome is not None:
                continue
            if not request.is_repeatable:
                self._requests.refuse_overloaded(request, "conflict", CONFLICT_MESSAGE)
            elif not request.waiters:
                self._requests.refuse_overloaded(
                    request, "timeout", "the write was aborted after its timeout"
                )
            elif self._hot_keys.hosts and (host := self._predict_host(request)):
                self._requests.contended.append((request, host))
            else:
                requests.append(request)
        if len(requests) >= MIN_COALESCED_COUNT:
            requests = self._coalescer.start_attempts(requests)
        for request in requests:
            self.start_request(request)

    def start_request(self, request: Transaction, hints: tuple[Hint, ...] = ()) -> None:
        if self._hints and not hints:
            hints = self._hints.get(request.get_template()) or ()
        attempt = self._coordinator.start_attempt([request], request.priority, self, hints)
        attempt.may_yield = request.is_repeatable and not request.has_yielded
        if request.session_work is not None:
            # Its previous owner released these locks in this same call, so nobody has taken them.
            self._locks.grant(attempt.participation, request.session_work[1])

    def handle_proposal(self, attempt: CoordinatorState) -> None:
        if attempt.proceeded:
            participation = attempt.participation
            hints = tuple(hint for hint in participation.header.hints if hint[0] not in attempt.proceeded)
            self._hints.put(participation.requests[0].get_template(), hints)

    def handle_commit(self, attempt: CoordinatorState) -> None:
        """The attempts reports a committed write, once every participant has applied it."""
        participation = attempt.participation
        self._coalescer.record_solo_run(
            participation.requests[0], None if participation.header.hints else True
        )

    def handle_abort(self, attempt: CoordinatorState, abort: Abort) -> None:
        request = attempt.participation.requests[0]
        if abort.is_withdrawn:
            is_queued = attempt.participation.execution is None
            self._coalescer.record_solo_run(request, is_shared=None if is_queued else False)
            return
        refusal = abort.failure or (abort.refusals or {}).get(0)
        if refusal:
            self._requests.refuse_request(request, refusal)
        elif abort.hints and request.waiters:
            hints = attempt.participation.header.hints + abort.hints
            self._hints.put(request.get_template(), hints[-_MAX_CACHED_HINTS:])
            self._outbox.counters["hinted_retries"] += 1
            self.start_request(request, hints)
        elif abort.suspect:
            request.has_yielded = True
            self._suspects[request] = abort.suspect
        else:
            request.abort_count += 1
            self._requests.runnable.appendleft(request)

    def _handle_tick(self) -> None:
        now = self._clock.now
        if self._suspects:
            self._resume_yielded()
        if self._next_deadline <= now:
            open_requests = self._requests.open_requests
            for request in list(open_requests):
                if any(deadline <= now for deadline, _ in request.waiters):
                    self._expire_waiters(request)
            deadlines = (deadline for request in open_requests for deadline, _ in request.waiters)
            self._next_deadline = min(deadlines, default=math.inf)
        for request in self._requests.runnable if self._get_capacity() <= 0 else ():
            if request.outcome is None and request.may_queue and not request.abort_count:
                self._requests.refuse_if_late(request)

    def _resume_yielded(self) -> None:
        suspects, self._suspects = self._suspects, {}
        for request, peer in suspects.items():
            if request.outcome is not None:
                continue
            if self._detector.is_unreachable(peer):
                self._requests.refuse_request(request, create_unreachable_refusal(peer))
            elif self._detector.is_suspected(peer):
                self._suspects[request] = peer
            else:
                self._requests.runnable.appendleft(request)

    def _predict_host(self, request: Transaction) -> str:
        """Return the queue host if the parameters name a hot key, to save the trial that would find it."""
        if request.may_queue and self._hot_keys.queued_templates.get(request.get_template()):
            return self._hot_keys.find_host(self._database.estimate_locks(request.statements))
        return ""

    def _get_capacity(self) -> int:
        return self._settings.max_active_transactions - len(self._coordinator.collecting)

    def _repeat_request(
        self, earlier: Transaction | StoredResult, request: Transaction, deadline: float, reply: ReplyCallback
    ) -> None:
        if earlier.fingerprint != request.fingerprint:
            message = f"idempotency key {request.key!r} was already used with other statements"
            refusal = Refusal(Status.INVALID, "idempotency_key_reused", message, self._roster.name)
            self._outbox.reply(reply, Outcome(Status.INVALID, error=refusal))
        elif isinstance(earlier, StoredResult):
            self._outbox.reply(reply, earlier.outcome)
        else:
            if not earlier.statements:
                earlier.statements, earlier.priority = request.statements, request.priority
                earlier.is_repeatable = request.is_repeatable
            earlier.waiters.append((deadline, reply))

    def _expire_waiters(self, request: Transaction) -> None:
        """Refuse a write that nobody waits for, if it cannot commit. Otherwise report `pending`."""
        if request.outcome is None and all(deadline <= self._clock.now for deadline, _ in request.waiters):
            message = "the write reached no decision within its timeout"
            refusal = Refusal(Status.OVERLOADED, "timeout", message, self._roster.name)
            # Revoking a ticket would abort the batch that carries it, and delay others past their timeouts.
            if request.attempt_id is None and request.ticket is None:
                self._requests.refuse_request(request, refusal)
                return
            coordinator, number = request.attempt_id or ("", 0)
            attempt = self._coordinator.collecting.get(number) if coordinator == self._roster.name else None
            # Only a commit selects a host. In a lock convoy, each write gets its lock as it times out.
            if (
                attempt is not None
                and attempt.listener is self
                and not self._hot_keys.list_unhosted_keys(attempt.participation.held_locks)
            ):
                failure = self._find_unresolved_holder(attempt.participation) or refusal
                self._coordinator.abort_attempt(attempt, Abort(failure=failure))
                return
        for deadline, reply in request.waiters:
            if deadline <= self._clock.now:
                self._outbox.reply(reply, Outcome(Status.PENDING))
        request.waiters = [waiter for waiter in request.waiters if waiter[0] > self._clock.now]

    def _find_unresolved_holder(self, participation: ParticipantState) -> Refusal | None:
        for holder in participation.blockers:
            if (
                isinstance(holder, ParticipantState)
                and holder.revisions
                and self._clock.tick - holder.start_tick
                >= self._detector.timeout_ticks + get_size_allowance(holder.cascade.get_row_count())
            ):
                message = "the write needs a lock of a transaction whose decision cannot be obtained"
                return Refusal(
                    Status.UNAVAILABLE, "lock_holder_unresolved", message, holder.header.coordinator
                )
        return None
