"""Open writes at their origin: waiting clients, idempotency keys and final outcomes."""

import re
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import lru_cache, partial
from hashlib import blake2b

import msgspec

from dejima.changes import LockSet, RowUpdate
from dejima.database.interface import Commit, Database, Operations
from dejima.protocol.apply.queue import ApplyQueue
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.interface import ReplyCallback
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Delegate, DelegateReply
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.records import Acknowledged
from dejima.protocol.transactions.admission import AdmissionLimit
from dejima.transactions import Outcome, Refusal, Statement, Status


class StoredResult(msgspec.Struct, array_like=True, gc=False):
    """The stored format of an idempotency key's result."""

    fingerprint: bytes
    attempt_id: AttemptId | None
    outcome: Outcome


_LITERAL = re.compile(r"'[^']*'|\b\d+\b")
_FINAL_DELEGATION_CODES = ("peer_unreachable", "queue_full", "queue_timeout")
"""Besides rejections, the refusals after which the origin of a delegated write need not run it."""

decode_result = msgspec.msgpack.Decoder(StoredResult).decode
_encode_body = msgspec.json.Encoder(order="deterministic", enc_hook=repr).encode


def compute_fingerprint(statements: list[Statement]) -> bytes:
    return blake2b(_encode_body(statements), digest_size=16).digest()


@lru_cache(256)
def _hash_template(sql: str) -> int:
    return hash(_LITERAL.sub("", sql))


def remove_detail(refusal: Refusal) -> Refusal:
    """Return the part of `refusal` that may leave this peer."""
    return msgspec.structs.replace(refusal, detail="")


@dataclass(slots=True, eq=False)
class Transaction:
    """One write, from its arrival to its outcome, across any number of attempts."""

    statements: list[Statement]
    priority: int
    arrival_time: float
    key: str | None = None
    fingerprint: bytes = b""
    waiters: list[tuple[float, ReplyCallback]] = field(default_factory=list)
    """(deadline, callback) of each waiting client."""
    attempt_id: AttemptId | None = None
    """The attempt that may commit this write. While it is set, no other runs it and none refuses it."""
    outcome: Outcome | None = None
    """Set once the outcome is certain, which is before it may be reported."""
    abort_count: int = 0
    vote_timeout_count: int = 0
    """Each one lengthens the next vote deadline, so that a slow cascade can finish."""
    template: int | None = None
    session_work: tuple[Operations, LockSet] | None = None
    """What an interactive transaction has executed, in place of `statements`."""
    is_repeatable: bool = True
    """False for an interactive transaction, whose client has already seen the results."""
    has_yielded: bool = False
    """A write yields once, because its own trial may be what keeps the suspect from answering."""

    max_coalesced_count: int = 60
    """The most steps of an attempt that this write may share. `Vote.step_mask` has a bit for each."""

    # Contention queues.
    may_queue: bool = True
    is_probe: bool | None = None
    """Whether its next batch only evaluates it. None until it has been in a batch."""

    # Delegation.
    may_delegate: bool = True
    source: Delegate | None = None
    """The message by which a neighbour delegated this write, in place of `statements`."""
    ticket: int | None = None
    forwarded_update: RowUpdate | None = None
    """What this peer has delegated to a neighbour."""

    def get_template(self) -> int:
        """Return a cache key that is equal for writes that differ only in their literals."""
        if self.template is None:
            self.template = sum([_hash_template(statement.sql[:1024]) for statement in self.statements])
        return self.template


class TransactionTable:
    def __init__(
        self,
        roster: Roster,
        clock: Clock,
        outbox: Outbox,
        database: Database,
        apply_queue: ApplyQueue,
        unacknowledged: Iterable[AttemptId],
    ) -> None:
        self._roster = roster
        self._clock = clock
        self._outbox = outbox
        self._database = database
        self._apply_queue = apply_queue
        self._admission = AdmissionLimit(roster.alliance.settings)
        self.open_requests: dict[Transaction, None] = {}
        self.by_key: dict[str, Transaction] = {}
        self.by_ticket: dict[int, Transaction] = {}
        self.runnable: deque[Transaction] = deque()
        """Requests that wait for an attempt of their own."""
        self.contended: deque[tuple[Transaction, str]] = deque()
        """(request, host) pairs that wait to enter a contention queue."""
        self.unacknowledged: dict[AttemptId, list[Transaction]] = {attempt: [] for attempt in unacknowledged}
        """Committed attempts with clients here that some participant may not have applied."""
        self._early_keys: RecentMap[str, bool] = RecentMap(2048)
        """Keys that were reported before the rest of their attempt."""
        self._recent_refusals: RecentMap[str, Outcome] = RecentMap(2048)

    def add_request(self, request: Transaction) -> None:
        self.open_requests[request] = None
        if request.key is not None:
            self.by_key[request.key] = request

    def find_request(self, key: str) -> Transaction | StoredResult | None:
        """Return the open request with `key`, or else its final result."""
        if (request := self.by_key.get(key)) is not None:
            return request
        encoded = self._database.get_result(key)
        if encoded is None:
            return None
        stored = decode_result(encoded)
        if (
            stored.attempt_id is None
            or stored.attempt_id not in self.unacknowledged
            or self._early_keys.get(key)
        ):
            return stored
        request = self.restore_request(key, stored)
        request.outcome = stored.outcome
        self.unacknowledged[stored.attempt_id].append(request)
        return request

    def restore_request(self, key: str, stored: StoredResult) -> Transaction:
        """Open a request for an attempt of an earlier boot. A client that repeats it adds the statements."""
        request = Transaction([], 0, self._clock.now, key, stored.fingerprint, attempt_id=stored.attempt_id)
        self.add_request(request)
        return request

    def get_outcome(self, key: str) -> Outcome | None:
        found = self.find_request(key)
        if found is None:
            return self._recent_refusals.get(key)
        return found.outcome if isinstance(found, StoredResult) else Outcome(Status.PENDING)

    def acknowledge_attempt(self, attempt_id: AttemptId) -> None:
        """Report the writes of an attempt that every participant has applied."""
        requests = self.unacknowledged.pop(attempt_id, None)
        if requests is not None:
            self._outbox.log(Acknowledged(attempt_id))
            for request in requests:
                self._report_commit(request)

    def acknowledge_request(self, attempt_id: AttemptId, request: Transaction) -> None:
        """Report one write of an attempt, if that is still due."""
        if request in (requests := self.unacknowledged.get(attempt_id, [])):
            requests.remove(request)
            if request.key is not None:
                self._early_keys.put(request.key, True)
            self._report_commit(request)

    def _report_commit(self, request: Transaction) -> None:
        if request.outcome is not None and request.outcome.timeline:
            request.outcome.timeline += (self._clock.now,)
            if request.is_probe is None and request.ticket is None:  # A contention queue has its own limit.
                self._admission.record_commit(self._clock.now - request.arrival_time)
        self.finish_request(request)

    def refuse_request(self, request: Transaction, refusal: Refusal) -> None:
        """End a write that no attempt can commit. A rejection is final for its key, so it is stored first."""
        assert request.outcome is None
        request.attempt_id = None
        request.outcome = outcome = Outcome(refusal.status, error=refusal)
        if request.source is not None:
            is_returned = (
                refusal.status is not Status.REJECTED and refusal.code not in _FINAL_DELEGATION_CODES
            )
            public = None if is_returned else remove_detail(refusal)
            self._outbox.send(request.source.path[-1], DelegateReply(request.source.ticket, public))
        elif request.key is not None and refusal.status is Status.REJECTED:
            stored = msgspec.msgpack.encode(StoredResult(request.fingerprint, None, outcome))
            commit = Commit("", [], [(request.key, stored)])
            self._apply_queue.enqueue_local(commit, partial(self.finish_request, request))
            return
        elif request.key is not None:
            self._recent_refusals.put(request.key, outcome)
        self.finish_request(request)

    def refuse_overloaded(self, request: Transaction, code: str, message: str) -> None:
        self.refuse_request(request, Refusal(Status.OVERLOADED, code, message, self._roster.name))

    def refuse_if_full(self, request: Transaction) -> bool:
        limit = self._admission.compute_limit(self._clock.now, len(self.open_requests))
        if is_full := len(self.open_requests) > limit:
            message = f"this peer already has its current limit of {limit} open writes"
            self.refuse_overloaded(request, "queue_full", message)
        return is_full

    def refuse_if_late(self, request: Transaction) -> bool:
        limit_ms = self._roster.alliance.settings.max_queue_delay_ms
        if is_late := self._clock.now - request.arrival_time > limit_ms / 1000:
            message = f"the write could not start within max_queue_delay_ms={limit_ms}"
            self.refuse_overloaded(request, "queue_timeout", message)
        return is_late

    def schedule_unbatched(self, request: Transaction) -> None:
        """Take a write out of contention queues for good. A delegated one returns to its origin."""
        request.attempt_id = request.is_probe = None
        request.may_queue = False
        if request.source is None:
            self.runnable.appendleft(request)
        else:
            self.refuse_overloaded(request, "not_delegable", "the origin must run this write")

    def finish_request(self, request: Transaction) -> None:
        outcome = request.outcome
        assert outcome is not None
        del self.open_requests[request]
        if request.key is not None:
            del self.by_key[request.key]
        if request.ticket is not None:
            self.drop_ticket(request)
        for _, callback in request.waiters:
            self._outbox.reply(callback, outcome)

    def abandon_requests(self) -> None:
        """Answer every waiting client with `pending`, because this peer will learn no more outcomes."""
        for request in self.open_requests:
            while request.waiters:
                self._outbox.reply(request.waiters.pop()[1], Outcome(Status.PENDING))

    def drop_ticket(self, request: Transaction) -> None:
        """Revoke a delegation: from now on this peer refuses any step that carries the ticket."""
        assert request.ticket is not None
        del self.by_ticket[request.ticket]
        request.ticket = request.forwarded_update = None
