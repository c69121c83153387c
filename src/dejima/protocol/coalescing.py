"""Runs writes that arrive in one event-loop pass as the steps of one attempt.

They share its messages, log records and consensus, so a write costs less the busier its origin is.
A lock conflict halves the attempt. Whatever else delays or aborts it makes each write run alone, so none
fails because of another.
"""

from dejima.database.interface import Database
from dejima.protocol.context import Context
from dejima.protocol.coordinator import Abort, Attempt, Coordinator
from dejima.protocol.delivery import Delivery
from dejima.protocol.locks import LockTable
from dejima.protocol.messages import COALESCED_BATCH
from dejima.protocol.recent import RecentMap
from dejima.protocol.requests import Request, RequestTable

MIN_COALESCED_COUNT = 2
_SLOW_TICKS = 3
_SUSPENSION_SECONDS = 1.0


class Coalescer:
    def __init__(
        self,
        context: Context,
        database: Database,
        locks: LockTable,
        requests: RequestTable,
        coordinator: Coordinator,
        delivery: Delivery,
    ) -> None:
        self._context = context
        self._database = database
        self._locks = locks
        self._requests = requests
        self._coordinator = coordinator
        self._delivery = delivery
        self._is_shared: RecentMap[int, bool | None] = RecentMap(512)
        """By statement template, whether its last write was shared or local. None if it must run alone."""
        self.attempts: dict[int, Attempt] = {}
        self._suspended_until = 0.0

    def record_solo_run(self, request: Request, is_shared: bool | None) -> None:
        if request.template is not None:
            self._is_shared.put(request.template, is_shared)

    def start_attempts(self, requests: list[Request]) -> list[Request]:
        """Start one attempt for the shared and one for the local `requests`, and return the remainder."""
        context = self._context
        if context.now < self._suspended_until or not context.alliance.settings.coalescing:
            return requests
        candidates: dict[tuple[bool, int], list[Request]] = {}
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
                context.counters["coalesced_writes"] += len(steps)
                attempt = self._coordinator.start_attempt(
                    steps, steps[0].priority, self, batch=COALESCED_BATCH
                )
                self.attempts[attempt.participation.header.number] = attempt
        return remainder

    def handle_proposal(self, attempt: Attempt) -> None:
        """Nothing is final before the decision."""

    def handle_commit(self, attempt: Attempt) -> None:
        for index, refusal in attempt.collect_refusals().items():
            self._requests.refuse_request(attempt.participation.requests[index], refusal)

    def handle_abort(self, attempt: Attempt, abort: Abort) -> None:
        del self.attempts[attempt.participation.header.number]
        if not abort.is_withdrawn:
            requests = attempt.participation.requests.values()
            is_conflict = attempt.is_wounded or not (attempt.participation.execution or abort.failure)
            for request in reversed(requests):
                request.max_coalesced_count = (len(requests) + 1) // 2
                request.abort_count += not is_conflict
                self._requests.runnable.appendleft(request)

    def handle_tick(self) -> None:
        context = self._context
        for number, attempt in list(self.attempts.items()):
            if number in self._coordinator.collecting:
                if context.tick - attempt.participation.start_tick >= _SLOW_TICKS + 2 * context.slack_ticks:
                    self._suspended_until = context.now + _SUSPENSION_SECONDS
                    self._coordinator.abort_attempt(attempt, Abort())
            elif number in self._delivery.unconfirmed:
                self._acknowledge_complete_steps(attempt)
            elif attempt.participation.is_decided:
                del self.attempts[number]

    def _acknowledge_complete_steps(self, attempt: Attempt) -> None:
        """Report each write whose own participants have all applied the attempt."""
        participation, waiting_mask = attempt.participation, 0
        for peer in self._delivery.unconfirmed[participation.header.number].remaining:
            waiting_mask |= attempt.votes[peer].step_mask
        for index, request in participation.requests.items():
            if not waiting_mask >> index & 1:
                self._requests.acknowledge_request(participation.attempt_id, request)
