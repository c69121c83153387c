"""The origin side of a contention queue: all waiting writes run as the steps of one attempt.

Each step builds on the ones before it, so a step that another peer refuses aborts the attempt. The retry
keeps the earlier steps and runs the others as *probes*, which every peer evaluates and undoes. One round trip
then sorts out any number of rejections, and probes that pass run for real in the next turn.
"""

from collections import deque
from dataclasses import dataclass

from dejima.database.interface import MISPREDICTED, PUTBACK_MISMATCH
from dejima.protocol.attempts.coordinator import Abort, Coordinator, CoordinatorState
from dejima.protocol.attempts.executor import NON_CONVERGENT
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.decision.fencing import Fencing
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Batch, TurnEnd, TurnGrant, TurnRequest
from dejima.protocol.outbox import Outbox
from dejima.protocol.transactions.table import Transaction, TransactionTable
from dejima.transactions import Refusal

MAX_BATCH_SIZE = 256
_PROBE_TICKS = 3
_REQUEST_RETRY_TICKS = 15
_PROBE_FIRST_RATIO = 0.2
"""While other peers refuse more than this share of the steps, new writes start as probes."""


@dataclass(eq=False)
class TurnQueue:
    """This peer's writes that wait for a turn from one host."""

    _host: str
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _fencing: Fencing
    _requests: TransactionTable
    _attempts: AttemptTable
    _coordinator: Coordinator

    def __post_init__(self) -> None:
        self._waiting: deque[Transaction] = deque()
        self._turn: int | None = None
        self._request_tick = 0
        self._grant: TurnGrant | None = None
        self._attempt: CoordinatorState | None = None
        self._refusal_ratio = 0.0
        self._changed_groups: tuple[str, ...] = ()
        """By the last committed batch."""
        self._is_failing = False
        """The backlog is due to an unavailable member, and not to overload."""

    def add_request(self, request: Transaction) -> None:
        self._waiting.append(request)
        self._request_turn()

    def handle_grant(self, grant: TurnGrant) -> None:
        if grant.turn != self._turn:
            self._outbox.send(self._host, TurnEnd(grant.turn, False))
        elif self._attempt is None:
            self._grant = grant

    def start_granted_turn(self) -> None:
        grant = self._grant
        if grant is None:
            return
        if grant.predecessor is not None and not self._attempts.finished.get(grant.predecessor):
            predecessor = self._attempts.participations.get(grant.predecessor)
            if predecessor is None or predecessor.execution is None:
                return
        self._grant = None
        requests: list[Transaction] = []
        # A batch that is expected to hold a refused step would only abort.
        expected_refusal_count = self._refusal_ratio * min(len(self._waiting), MAX_BATCH_SIZE)
        while self._waiting and len(requests) < MAX_BATCH_SIZE:
            request = self._waiting.popleft()
            if request.outcome is None and request.is_probe is None:
                request.is_probe = expected_refusal_count > 1 or self._refusal_ratio > _PROBE_FIRST_RATIO
                if len(self._waiting) > MAX_BATCH_SIZE and not self._is_failing:
                    self._requests.refuse_if_late(request)
            if request.outcome is None:
                if requests and requests[-1].is_probe:
                    request.is_probe = True  # Ahead of the probes, it could void them in every turn.
                requests.append(request)
        if requests:
            self._start_batch(requests, grant)
        else:
            self._end_turn(is_aborted=False)

    def handle_tick(self) -> None:
        age_ticks = self._clock.tick - self._request_tick
        if self._turn is None or self._attempt is not None or age_ticks < _PROBE_TICKS:
            return
        if age_ticks >= _PROBE_TICKS + self._clock.slack_ticks:
            self._probe_neighbours()
        if self._detector.is_suspected(self._host):
            self._take_turn()
        elif age_ticks % _REQUEST_RETRY_TICKS == 0:
            self._outbox.send(self._host, TurnRequest(self._turn))

    def handle_proposal(self, attempt: CoordinatorState) -> None:
        self._end_turn(is_aborted=False)

    def handle_commit(self, attempt: CoordinatorState) -> None:
        self._changed_groups, self._is_failing = tuple(attempt.participation.cascade.checksums), False
        refusals = attempt.collect_refusals()
        self._update_refusal_ratio(attempt, refusals)
        passed_probes = []
        for index, request in attempt.participation.requests.items():
            if index in refusals:
                self._refuse(request, refusals[index])
            elif request.is_probe:
                request.is_probe = False
                passed_probes.append(request)
        self._requeue(passed_probes)

    def handle_abort(self, attempt: CoordinatorState, abort: Abort) -> None:
        requests = list(attempt.participation.requests.values())
        if abort.refusals:
            self._requeue(self._settle_refusals(attempt, abort.refusals))
        elif abort.failure and abort.failed_steps:
            self._is_failing = True
            for index in attempt.participation.requests.keys() & abort.failed_steps:
                self._requests.refuse_request(requests[index], abort.failure)
            self._requeue([request for request in requests if request.outcome is None])
        elif abort.failure or abort.hints:
            for request in reversed(requests):
                self._requests.schedule_unbatched(request)
        elif not abort.is_withdrawn:
            for request in requests:
                request.abort_count += attempt.is_wounded
            self._requeue(requests)
        if attempt is self._attempt:
            self._end_turn(is_aborted=not abort.is_withdrawn)

    def _probe_neighbours(self) -> None:
        """Otherwise the origins would detect a silent neighbour one after another, each in its own turn."""
        groups = self._roster.alliance.groups
        for name in self._changed_groups:
            for member in groups[name].members if name in groups else ():
                self._detector.probe_node(member)

    def _start_batch(self, requests: list[Transaction], grant: TurnGrant) -> None:
        batch = Batch(
            self._host,
            grant.is_contended or len(requests) > 1,
            frozenset(index for index, request in enumerate(requests) if request.is_probe),
            {
                index: (request.source.ticket, request.source.path)
                for index, request in enumerate(requests)
                if request.source is not None
            },
        )
        # Turns rank in grant order, but a write that was wounded keeps its age so that it cannot starve.
        priority = min([grant.priority, *(request.priority for request in requests if request.abort_count)])
        self._outbox.counters["turns"] += 1
        self._outbox.counters["queued_steps"] += len(requests)
        self._attempt = self._coordinator.start_attempt(requests, priority, self, batch=batch)

    def _settle_refusals(self, attempt: CoordinatorState, refusals: dict[int, Refusal]) -> list[Transaction]:
        """Report the refusals that were computed on committed state, and return the writes to run again."""
        participation = attempt.participation
        retries = []
        is_state_committed, is_past_refusal = True, False
        for index, request in participation.requests.items():
            refusal = refusals.get(index)
            has_effect = not request.is_probe and (not refusal or participation.cascade.is_step_shared(index))
            if refusal and (is_state_committed or (refusal.code == MISPREDICTED and not is_past_refusal)):
                self._refuse(request, refusal)
            else:
                request.is_probe = is_past_refusal or refusal is not None
                retries.append(request)
            is_state_committed &= not has_effect
            is_past_refusal |= has_effect and refusal is not None
        return retries

    def _update_refusal_ratio(self, attempt: CoordinatorState, refusals: dict[int, Refusal]) -> None:
        local_count = len(attempt.votes[self._roster.name].refusals or ())
        ratio = (len(refusals) - local_count) / len(attempt.participation.requests)
        self._refusal_ratio += (ratio - self._refusal_ratio) / 4

    def _refuse(self, request: Transaction, refusal: Refusal) -> None:
        if refusal.code == MISPREDICTED:
            self._outbox.counters["mispredictions"] += 1
            self._requests.schedule_unbatched(request)
        elif refusal.code in (NON_CONVERGENT, PUTBACK_MISMATCH):
            self._requests.schedule_unbatched(request)  # It may need a hint, which a batch cannot carry.
        else:
            self._requests.refuse_request(request, refusal)

    def _requeue(self, requests: list[Transaction]) -> None:
        self._waiting.extendleft(reversed(requests))
        self._request_turn()

    def _request_turn(self) -> None:
        if self._waiting and self._turn is None:
            self._turn, self._request_tick = self._fencing.create_identifier(), self._clock.tick
            if self._detector.is_unreachable(self._host):
                self._take_turn()
            else:
                self._outbox.send(self._host, TurnRequest(self._turn))

    def _take_turn(self) -> None:
        """Run without the host's grant. As a batch, the writes that need the host are refused together."""
        assert self._turn is not None
        self._grant = TurnGrant(self._turn, self._attempts.create_timestamp(), False, None)

    def _end_turn(self, is_aborted: bool) -> None:
        assert self._turn is not None
        self._outbox.send(self._host, TurnEnd(self._turn, is_aborted))
        self._turn = self._grant = self._attempt = None
        self._request_turn()
