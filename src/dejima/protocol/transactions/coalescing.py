"""Runs writes that arrive in one event-loop pass as the steps of one attempt.

They share its messages, log records and consensus, so a write costs less the busier its origin is.
A lock conflict halves the attempt. Whatever else delays or aborts it makes each write run alone, so none
fails because of another.
"""

from collections.abc import Collection
from dataclasses import dataclass
from functools import partial

from dejima.database.interface import Database
from dejima.protocol.attempts.coordinator import Abort, Coordinator, CoordinatorState
from dejima.protocol.clock import Clock
from dejima.protocol.decision.delivery import Delivery
from dejima.protocol.locks import LockTable
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import COALESCED_BATCH
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.transactions.table import Transaction, TransactionTable

MIN_COALESCED_COUNT = 2
_SLOW_TICKS = 3
_SUSPENSION_SECONDS = 1.0


@dataclass(eq=False)
class Coalescer:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _database: Database
    _locks: LockTable
    _requests: TransactionTable
    _coordinator: Coordinator
    _delivery: Delivery

    def __post_init__(self) -> None:
        self._is_shared: RecentMap[int, bool | None] = RecentMap(512)
        """By statement template, whether its last write was shared or local. None if it must run alone."""
        self.attempts: dict[int, CoordinatorState] = {}
        self._suspended_until = 0.0
        self._clock.add_timer(self._handle_tick)

    def record_solo_run(self, request: Transaction, is_shared: bool | None) -> None:
        if request.template is not None:
            self._is_shared.put(request.template, is_shared)

    def start_attempts(self, requests: list[Transaction]) -> list[Transaction]:
        """Start one attempt for the shared and one for the local `requests`, and return the remainder."""
        if self._clock.now < self._suspended_until or not self._roster.alliance.settings.coalescing:
            return requests
        candidates: dict[tuple[bool, int], list[Transaction]] = {}
        remainder = []
        for request in requests:
            is_shared = self._is_shared.get(request.get_template())
            if (
                is_shared is None
                or request.abort_count
                or not request.may_queue
                or self._locks.has_conflict(self._database.estimate_locks(request.statements))
            ):
                remainder.append(request)
            else:
                candidates.setdefault((is_shared, request.max_coalesced_count), []).append(request)
        for (_, max_count), group in candidates.items():
            for start in range(0, len(group), max_count):
                steps = group[start : start + max_count]
                if len(steps) < MIN_COALESCED_COUNT:
                    remainder += steps
                    continue
                self._outbox.counters["coalesced_writes"] += len(steps)
                attempt = self._coordinator.start_attempt(
                    steps, steps[0].priority, self, batch=COALESCED_BATCH
                )
                self.attempts[attempt.participation.header.number] = attempt
        return remainder

    def handle_proposal(self, attempt: CoordinatorState) -> None:
        """Nothing is final before the decision."""

    def handle_commit(self, attempt: CoordinatorState) -> None:
        committed = self._delivery.unconfirmed[attempt.participation.header.number]
        committed.on_confirm = partial(self._acknowledge_complete_steps, attempt)
        for index, refusal in attempt.collect_refusals().items():
            self._requests.refuse_request(attempt.participation.requests[index], refusal)

    def handle_abort(self, attempt: CoordinatorState, abort: Abort) -> None:
        del self.attempts[attempt.participation.header.number]
        if not abort.is_withdrawn:
            requests = attempt.participation.requests.values()
            is_conflict = attempt.is_wounded or not (attempt.participation.execution or abort.failure)
            for request in reversed(requests):
                request.max_coalesced_count = (len(requests) + 1) // 2
                request.abort_count += not is_conflict
                self._requests.runnable.appendleft(request)

    def _handle_tick(self) -> None:
        for number, attempt in list(self.attempts.items()):
            if number in self._coordinator.collecting:
                if (
                    self._clock.tick - attempt.participation.start_tick
                    >= _SLOW_TICKS + 2 * self._clock.slack_ticks
                ):
                    self._suspended_until = self._clock.now + _SUSPENSION_SECONDS
                    self._coordinator.abort_attempt(attempt, Abort())
            elif attempt.participation.is_decided:
                del self.attempts[number]

    def _acknowledge_complete_steps(self, attempt: CoordinatorState, unconfirmed: Collection[str]) -> None:
        """Report each write whose own participants have all applied the attempt."""
        participation, waiting_mask = attempt.participation, 0
        for peer in unconfirmed:
            waiting_mask |= attempt.votes[peer].step_mask
        for index, request in participation.requests.items():
            if not waiting_mask >> index & 1:
                self._requests.acknowledge_request(participation.attempt_id, request)
