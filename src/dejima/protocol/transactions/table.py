"""Open writes at their origin: waiting clients, idempotency keys and final outcomes."""

from collections import Counter, deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import InitVar, dataclass
from functools import partial

import msgspec

from dejima.engine.interface import Commit
from dejima.model.transactions import MemberReplies, Outcome, Refusal, Status
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId, format_attempt_id
from dejima.protocol.interface import ReplyCallback
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import DelegateReply, Rejected
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.records import Acknowledged, PendingResults
from dejima.protocol.refusals import remove_detail
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.transactions.admission import Admission
from dejima.protocol.transactions.pending_results import PendingResultKeeper
from dejima.protocol.transactions.results import Lookup, ResultLookup, StoredResult, decode_result
from dejima.protocol.transactions.transaction import Transaction
from dejima.rules.putbacks.form import RULE_REJECTED

_FINAL_DELEGATION_CODES = ("peer_unreachable", "queue_full", "queue_timeout")
"""Besides rejections, the refusals after which the origin of a delegated write need not run it."""
_MIN_LOOKUP_TIMEOUT_SECONDS = 2.0
"""A busy database usually answers by then, which permits a definite status."""
_OUTCOME_TIMEOUT_SECONDS = 5.0
_LOOKUP_RETRY_TICKS = 10
_MAX_REJECTION_KIND_COUNT = 256
_MAX_RULE_LENGTH = 200
"""Another member names the kinds, and each becomes a label of a metric."""

KeyCallback = Callable[[Transaction | StoredResult | None], None]


@dataclass(eq=False)
class TransactionTable:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _locks: LockTable
    _lookup: ResultLookup
    _apply_queue: ApplyQueue
    recovered_attempts: InitVar[Mapping[AttemptId, PendingResults | None]]

    def __post_init__(self, recovered_attempts: Mapping[AttemptId, PendingResults | None]) -> None:
        self.admission = Admission(self._membership_view, self._clock)
        self.shared_templates: RecentMap[int, bool | None] = RecentMap(512)
        """By statement template, whether its last write was shared or local. None if it must run alone."""
        self._last_id_number = 0
        self.open_transactions: dict[Transaction, None] = {}
        self.late_writes: dict[Transaction, Refusal] = {}
        """Writes that have waited too long to start, each with the refusal that it gets if it is shared."""
        self.by_key: dict[str, Transaction] = {}
        self.by_ticket: dict[int, Transaction] = {}
        self.runnable: deque[Transaction] = deque()
        """The queue of transactions that wait for an attempt."""
        self.contended: deque[tuple[Transaction, str]] = deque()
        """(transaction, host) pairs that wait to enter a contention queue."""
        self.unacknowledged: dict[AttemptId, list[Transaction]] = {
            attempt: [] for attempt in recovered_attempts
        }
        """Committed attempts with clients here that some participant may not have applied."""
        self.unreachable_peers: set[str] = set()
        """Those that a refusal has named since the last status. They may be outside this peer's groups."""
        self.rejections: Counter[tuple[str, str]] = Counter()
        """By code and rule, the writes of other origins that this peer has rejected."""
        self.on_late_outcome: ReplyCallback = lambda _: None
        self.defer_refusal: Callable[[Transaction, Refusal], bool] = lambda *_: False
        self._early_keys: RecentMap[str, bool] = RecentMap(2048)
        """Keys that were reported before the rest of their attempt."""
        self._recent_refusals: RecentMap[str, Outcome] = RecentMap(2048)
        self._keeper = PendingResultKeeper(
            self._membership_view, self._clock, self._apply_queue, recovered_attempts
        )
        self._clock.add_timer(self._retry_lookups, lambda: self._lookup.waiting)

    def _retry_lookups(self) -> None:
        if self._clock.tick % _LOOKUP_RETRY_TICKS == 0:
            self._lookup.retry_lookups(self._clock.now)

    def list_pending_results(self) -> dict[AttemptId, PendingResults]:
        return {each[0]: self._keeper.collect_results(*each) for each in self.unacknowledged.items()}

    def add_transaction(self, transaction: Transaction) -> None:
        self.open_transactions[transaction] = None
        if transaction.key is not None:
            self.by_key[transaction.key] = transaction

    def find_key(
        self, key: str, on_found: KeyCallback, timeout_seconds: float, on_timeout: Callable[[], None]
    ) -> None:
        """Call `on_found` with the open transaction that has `key`, or else with its final result or None."""
        if key in self.by_key:
            on_found(self.by_key[key])
        else:
            on_result = partial(self._handle_stored_result, key, on_found, self._keeper.by_key.get(key))
            deadline = self._clock.now + max(timeout_seconds, _MIN_LOOKUP_TIMEOUT_SECONDS)
            self._lookup.look_up_key(key, Lookup(on_result, deadline, on_timeout))

    def _handle_stored_result(
        self, key: str, on_found: KeyCallback, kept_result: bytes | None, stored: StoredResult | None
    ) -> None:
        if stored is None and kept_result is not None:
            stored = decode_result(kept_result)
        if stored is None or key in self.by_key:
            on_found(self.by_key.get(key))
        elif stored.attempt_id in self.unacknowledged and not self._early_keys.get(key):
            transaction = self.restore_transaction(key, stored)
            transaction.outcome = stored.outcome
            self.unacknowledged[stored.attempt_id].append(transaction)
            on_found(transaction)
        else:
            on_found(stored)

    def restore_transaction(self, key: str, stored: StoredResult) -> Transaction:
        """Open a transaction of an earlier boot. A client that repeats it adds the statements."""
        transaction = Transaction(
            [], 0, self._clock.now, key, stored.fingerprint, attempt_id=stored.attempt_id
        )
        self.add_transaction(transaction)
        return transaction

    def find_outcome(self, key: str, reply: Callable[[Outcome | None], None]) -> None:
        def handle_key(found: Transaction | StoredResult | None) -> None:
            if found is None:
                outcome = self._recent_refusals.get(key)
            else:
                outcome = found.outcome if isinstance(found, StoredResult) else Outcome(Status.PENDING)
            self._outbox.reply(lambda _: reply(outcome), outcome or Outcome(Status.PENDING))

        on_timeout = partial(self._outbox.reply, reply, Outcome(Status.PENDING))
        self.find_key(key, handle_key, _OUTCOME_TIMEOUT_SECONDS, on_timeout)

    def acknowledge_attempt(self, attempt_id: AttemptId) -> None:
        """Report the writes of an attempt that every participant has applied."""
        transactions = self.unacknowledged.pop(attempt_id, None)
        if transactions is not None:
            self._keeper.release_attempt(attempt_id, transactions)
            self._outbox.log(Acknowledged(attempt_id))
            for transaction in transactions:
                self._report_commit(transaction)

    def acknowledge_transaction(self, attempt_id: AttemptId, transaction: Transaction) -> None:
        """Report one write of an attempt, if that is still due."""
        if transaction in (transactions := self.unacknowledged.get(attempt_id, [])):
            transactions.remove(transaction)
            if transaction.key is not None:
                self._early_keys.put(transaction.key, True)
                self._keeper.renew_results(attempt_id, [transaction])
            self._report_commit(transaction)

    def acknowledge_steps(self, attempt_id: AttemptId, steps: Iterable[int]) -> None:
        step_ids = {f"{format_attempt_id(attempt_id)}.{index}" for index in steps}
        for transaction in self.unacknowledged.get(attempt_id, []).copy():
            if transaction.outcome is not None and transaction.outcome.transaction_id in step_ids:
                self.acknowledge_transaction(attempt_id, transaction)

    def set_replies(self, attempt_id: AttemptId, replies: Mapping[int, MemberReplies]) -> None:
        """Take the replies to this peer's steps of another coordinator's batch."""
        for transaction in self.unacknowledged.get(attempt_id, ()):
            step = transaction.outcome.transaction_id.rpartition(".")[2] if transaction.outcome else ""
            if step.isdecimal() and int(step) in replies:
                transaction.replies = replies[int(step)]

    def handle_rejected(self, sender: str, message: Rejected) -> None:
        kind = message.code[:_MAX_RULE_LENGTH], message.rule[:_MAX_RULE_LENGTH]
        has_room = kind in self.rejections or len(self.rejections) < _MAX_REJECTION_KIND_COUNT
        self.rejections[kind if has_room else ("other", "")] += 1

    def create_pending_outcome(self, transaction: Transaction) -> Outcome:
        """An undecided write gets a provisional id, because each of its attempts would give it another."""
        decided = transaction.outcome or Outcome(Status.PENDING)
        transaction.pending_id = (
            transaction.pending_id or decided.transaction_id or self._create_id("pending")
        )
        return Outcome(
            Status.PENDING, transaction.pending_id, timeline=decided.timeline, replies=transaction.replies
        )

    def _create_id(self, kind: str) -> str:
        self._last_id_number = max(self._last_id_number + 1, int(self._clock.now * 1e6))
        return f"{self._membership_view.name}-{kind}-{self._last_id_number:x}"

    def _report_commit(self, transaction: Transaction) -> None:
        if transaction.replies is not None and not transaction.replies.decision_time:
            transaction.replies = None  # Another coordinator has committed it.
        if transaction.outcome is not None and transaction.outcome.timeline:
            transaction.outcome.timeline += (self._clock.now,)
        self.finish_transaction(transaction)

    def refuse_transaction(self, transaction: Transaction, refusal: Refusal) -> None:
        """End a write that no attempt can commit. A rejection is final for its key, so it is stored first."""
        assert transaction.outcome is None
        if transaction.session is not None:
            self._locks.release(transaction.session)
        if refusal.code == "peer_unreachable":
            self.unreachable_peers.add(refusal.peer)
        transaction.attempt_id = None
        transaction.outcome = outcome = Outcome(refusal.status, self._create_id("refused"), error=refusal)
        is_remote = (
            refusal.peer != self._membership_view.name and refusal.peer in self._membership_view.listed_peers
        )
        if refusal.status is Status.REJECTED and is_remote and transaction.source is None:
            rule = refusal.message if refusal.code == RULE_REJECTED else ""
            self._outbox.send(refusal.peer, Rejected(refusal.code, rule))
        if transaction.source is not None:
            is_returned = (
                refusal.status is not Status.REJECTED and refusal.code not in _FINAL_DELEGATION_CODES
            )
            public = None if is_returned else remove_detail(refusal)
            self._outbox.send(transaction.source.path[-1], DelegateReply(transaction.source.ticket, public))
        elif transaction.key is not None and refusal.status is Status.REJECTED:
            stored = msgspec.msgpack.encode(StoredResult(transaction.fingerprint, None, outcome))
            commit = Commit("", [], [(transaction.key, stored)])
            self._apply_queue.enqueue_local(
                QueuedCommit(commit, {}, None, partial(self.finish_transaction, transaction))
            )
            return
        elif transaction.key is not None:
            self._recent_refusals.put(transaction.key, outcome)
        self.finish_transaction(transaction)

    def refuse_or_defer(self, transaction: Transaction, refusal: Refusal) -> None:
        """Like `refuse_transaction`, unless `RefusalDeferrer` takes the write."""
        if not self.defer_refusal(transaction, refusal):
            self.refuse_transaction(transaction, refusal)

    def refuse_overloaded(self, transaction: Transaction, code: str, message: str) -> None:
        self.refuse_transaction(
            transaction, Refusal(Status.OVERLOADED, code, message, self._membership_view.name)
        )

    def refuse_if_full(self, transaction: Transaction) -> bool:
        """Refuse a new write beyond `max_queued_transactions`, or a client's beyond an admission limit."""
        limit = self._membership_view.alliance.settings.max_queued_transactions
        transaction.is_likely_local = self.shared_templates.get(transaction.get_template()) is False
        if len(self.open_transactions) > limit:
            self.refuse_overloaded(
                transaction, "queue_full", f"this peer already has its limit of {limit} open writes"
            )
        elif transaction.source is None and (refusal := self.admission.admit_to_trial(transaction)):
            self.refuse_transaction(transaction, refusal)
        return transaction.outcome is not None

    def refuse_if_late(self, transaction: Transaction, *, may_be_local: bool = False) -> bool:
        limit_ms = self._membership_view.alliance.settings.max_queue_delay_ms
        start_time = max(
            transaction.arrival_time, transaction.deferral_end_time, self._clock.get_backlog_end_time()
        )
        if is_late := self._clock.now - start_time > limit_ms / 1000:
            message = f"the write could not start within max_queue_delay_ms={limit_ms}"
            refusal = Refusal(Status.OVERLOADED, "queue_timeout", message, self._membership_view.name)
            if may_be_local and not self.admission.list_routes(transaction.get_template()):
                self.late_writes[transaction] = refusal
            else:
                self.refuse_transaction(transaction, refusal)
        return is_late

    def schedule_unbatched(self, transaction: Transaction) -> None:
        """Take a write out of batches for good. A delegated one returns to its origin."""
        transaction.attempt_id = transaction.is_probe = None
        transaction.may_queue, transaction.max_step_count = False, 1
        if transaction.source is None:
            self.runnable.appendleft(transaction)
        else:
            self.refuse_overloaded(transaction, "not_delegable", "the origin must run this write")

    def finish_transaction(self, transaction: Transaction) -> None:
        outcome = transaction.outcome
        assert outcome is not None
        del self.open_transactions[transaction]
        self.late_writes.pop(transaction, None)
        self.admission.release_write(transaction)
        if transaction.key is not None:
            del self.by_key[transaction.key]
        if transaction.ticket is not None:
            self.drop_ticket(transaction)
        outcome.replies, outcome.pending_id = transaction.replies, transaction.pending_id
        if transaction.on_end is not None:
            transaction.on_end(outcome)
        if transaction.pending_id:
            self._outbox.reply(self.on_late_outcome, outcome)
        for _, callback in transaction.waiters:
            self._outbox.reply(callback, outcome)

    def abandon_transactions(self) -> None:
        """Answer every waiting client with `pending`, because this peer will learn no more outcomes."""
        for transaction in self.open_transactions:
            while transaction.waiters:
                self._outbox.reply(transaction.waiters.pop()[1], Outcome(Status.PENDING))

    def drop_ticket(self, transaction: Transaction) -> None:
        """Revoke a delegation: from now on this peer refuses any step that carries the ticket."""
        assert transaction.ticket is not None
        del self.by_ticket[transaction.ticket]
        transaction.ticket = transaction.forwarded_update = None
