"""Keeps the results of `pending` commits, whose rows in the database may expire before they are reported."""

from collections.abc import Iterable, Mapping
from functools import partial

from msgspec import msgpack
from msgspec.structs import replace

from dejima.engine.interface import Commit
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.records import PendingResults
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit
from dejima.protocol.transactions.results import StoredResult
from dejima.protocol.transactions.transaction import Transaction

_MAX_PENDING_FRACTION = 0.01
"""Of the retention. The result of a write that was open for longer is stored again when it is reported."""


class PendingResultKeeper:
    """An open transaction has its own result, so this holds only those of earlier boots and of renewals."""

    def __init__(
        self,
        membership_view: MembershipView,
        clock: Clock,
        apply_queue: ApplyQueue,
        recovered: Mapping[AttemptId, PendingResults | None],
    ) -> None:
        self._membership_view = membership_view
        self._clock = clock
        self._apply_queue = apply_queue
        self._recovered = {
            attempt_id: replace(pending, start_time=min(pending.start_time, clock.now))
            for attempt_id, pending in recovered.items()
            if pending is not None
        }
        self.by_key = {key: result for each in self._recovered.values() for key, result in each.results}

    def collect_results(self, attempt_id: AttemptId, transactions: list[Transaction]) -> PendingResults:
        """Return the results of `transactions`, and those that an earlier boot left for their attempt."""
        recovered = self._recovered.get(attempt_id)
        results = dict(recovered.results if recovered else ())
        for transaction in transactions:
            if transaction.key is not None and transaction.outcome is not None:
                outcome = replace(transaction.outcome, timeline=(), replies=None)
                stored = StoredResult(transaction.fingerprint, attempt_id, outcome)
                results[transaction.key] = msgpack.encode(stored)
        return PendingResults(self._get_start_time(attempt_id, transactions), list(results.items()))

    def renew_results(self, attempt_id: AttemptId, transactions: list[Transaction]) -> None:
        """Restart the retention of the results that are about to be reported, if they are late."""
        max_seconds = (
            _MAX_PENDING_FRACTION * self._membership_view.alliance.settings.idempotency_retention_seconds
        )
        is_late = self._clock.now - self._get_start_time(attempt_id, transactions) > max_seconds
        if is_late and (results := self.collect_results(attempt_id, transactions).results):
            self.by_key.update(results)
            entry = QueuedCommit(Commit("", [], results), {}, partial(self._remove_results, results))
            self._apply_queue.enqueue_local(entry)

    def release_attempt(self, attempt_id: AttemptId, transactions: list[Transaction]) -> None:
        """Every participant has applied the attempt."""
        if recovered := self._recovered.get(attempt_id):
            self._remove_results(recovered.results)
        self.renew_results(attempt_id, transactions)
        self._recovered.pop(attempt_id, None)

    def _get_start_time(self, attempt_id: AttemptId, transactions: list[Transaction]) -> float:
        recovered = self._recovered.get(attempt_id)
        arrival_times = [transaction.arrival_time for transaction in transactions]
        return min([recovered.start_time if recovered else self._clock.now, *arrival_times])

    def _remove_results(self, results: Iterable[tuple[str, bytes]]) -> None:
        for key, _ in results:
            self.by_key.pop(key, None)
