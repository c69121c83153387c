"""The participant role: consumes deltas, votes, and resolves attempts whose coordinator is silent."""

from functools import partial

from dejima.protocol.consensus import Consensus, DecisionCallback
from dejima.protocol.context import Context, get_size_allowance
from dejima.protocol.executor import Executor, create_witness_refusal
from dejima.protocol.fencing import Fencing
from dejima.protocol.groups import Groups
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.large.cascade import PackedCascade, PackedDelta, expand_delta
from dejima.protocol.ledger import Ledger
from dejima.protocol.liveness import FailureDetector, create_unreachable_refusal
from dejima.protocol.messages import Blocking, Delta, Header, Proceed, Query, Recheck, Stalled, Verdict, Vote
from dejima.protocol.participation import Participation
from dejima.protocol.requests import Request, RequestTable, remove_detail
from dejima.protocol.witness_messages import CommitRecord
from dejima.transactions import Refusal

_COORDINATOR_PROBE_TICKS = 3
_NEIGHBOUR_PROBE_TICKS = 4
_QUERY_INTERVAL_TICKS = 15


class Participant:
    def __init__(
        self,
        context: Context,
        detector: FailureDetector,
        fencing: Fencing,
        consensus: Consensus,
        groups: Groups,
        requests: RequestTable,
        ledger: Ledger,
        executor: Executor,
        on_own_attempt_sealed: DecisionCallback,
    ) -> None:
        self._context = context
        self._detector = detector
        self._fencing = fencing
        self._consensus = consensus
        self._groups = groups
        self._requests = requests
        self._ledger = ledger
        self._executor = executor
        self._on_own_attempt_sealed = on_own_attempt_sealed
        self.drain_refusal: Refusal | None = None
        """A stopping peer's answer to new attempts, which would otherwise stay pending until its restart."""

    def join_attempt(self, header: Header, requests: dict[int, Request]) -> Participation:
        participation = Participation(header, requests, self._context)
        if header.hints:
            participation.awaited_hints = tuple(
                hint for hint in header.hints if hint[0] == self._context.name
            )
        self._ledger.participations[participation.attempt_id] = participation
        self._ledger.runnable[participation] = None
        return participation

    def handle_delta(self, sender: str, delta: Delta) -> None:
        group, header = self._groups.get_common_group(delta.group, sender), delta.header
        is_acceptable = group.is_started and delta.fingerprint == group.fingerprint
        if not is_acceptable and self._groups.defer_delta(sender, delta):
            return
        attempt_id = (header.coordinator, header.number)
        participation = self._ledger.participations.get(attempt_id)
        if participation is None:
            if header.coordinator not in self._context.alliance.peers:
                raise ProtocolViolationError(f"{sender} names the unknown coordinator {header.coordinator!r}")
            if header.coordinator == self._context.name or self._ledger.finished.get(attempt_id):
                return
            participation = self.join_attempt(header, {})
            if self.drain_refusal is not None:
                self._abort(participation, self.drain_refusal)
                return
        elif participation.is_decided or attempt_id in self._fencing.unresolved:
            return
        if not is_acceptable:
            self._abort(participation, self._groups.create_refusal(delta.group))
            return
        if type(delta) is PackedDelta and not participation.cascade.is_packed:
            if not (participation.cascade.checksums or participation.awaited_hints):
                participation.cascade = PackedCascade([delta])
                return
            delta = expand_delta(delta)
        if participation.cascade.add_delta(delta):
            self._ledger.runnable[participation] = None

    def handle_proceed(self, sender: str, message: Proceed) -> None:
        participation = self._ledger.participations.get((sender, message.number))
        if participation is not None and participation.awaited_hints:
            participation.awaited_hints, participation.cascade.needs_trial = (), True
            self._ledger.runnable[participation] = None

    def handle_recheck(self, sender: str, message: Recheck) -> None:
        attempt_id = (sender, message.number)
        if self._is_decided(attempt_id) or attempt_id in self._fencing.unresolved:
            self._context.send(
                sender, Vote(message.number, self._fencing.create_identifier(), Verdict.ABORTED, {})
            )
        else:
            participation = self._ledger.participations[attempt_id]
            participation.is_rechecked = True
            self._schedule(participation)

    def handle_stalled(self, sender: str, message: Stalled) -> None:
        attempt_id = (sender, message.number)
        if self._fencing.is_registered and not self._is_decided(attempt_id):
            self._seal_attempt(self._ledger.participations[attempt_id])

    def advance_attempt(self, participation: Participation) -> None:
        """Bring a runnable participation up to date with its inputs, and vote."""
        cascade = participation.cascade
        if cascade.needs_trial and participation.verdict is not Verdict.ABORTED:
            witness_set = self._context.alliance.peers[participation.header.coordinator]
            if cascade.checksums and not self._fencing.is_current:
                self._abort(participation, create_witness_refusal(self._context.name))
                return
            if witness_set not in self._fencing.enlisted_sets:
                self._fencing.enlist(witness_set, partial(self._schedule, participation))
                return
            self._executor.execute_attempt(participation)
        self._send_vote(participation)

    def handle_tick(self) -> None:
        context = self._context
        if not self._fencing.is_registered:
            return
        for attempt_id, participation in list(self._ledger.participations.items()):
            age_ticks = context.tick - participation.start_tick - context.slack_ticks
            if participation.is_decided:
                continue
            if attempt_id in self._fencing.unresolved:
                self._seal_attempt(participation)
            elif age_ticks >= _COORDINATOR_PROBE_TICKS:
                self._check_slow_attempt(participation, age_ticks)
            if age_ticks > 0 and age_ticks % _QUERY_INTERVAL_TICKS == _QUERY_INTERVAL_TICKS - 1:
                context.send(attempt_id[0], Query(attempt_id[1]))
        for attempt_id in [attempt for attempt in self._consensus.instances if self._is_decided(attempt)]:
            if attempt_id[0] in context.listed_peers or attempt_id not in self._requests.unacknowledged:
                del self._consensus.instances[attempt_id]
        if context.tick % _QUERY_INTERVAL_TICKS == 0:
            for coordinator, number in self._requests.unacknowledged:
                context.send(coordinator, Query(number))

    def _schedule(self, participation: Participation) -> None:
        self._ledger.runnable[participation] = None

    def _abort(self, participation: Participation, refusal: Refusal) -> None:
        participation.verdict, participation.refusals = Verdict.ABORTED, {0: refusal}
        self._schedule(participation)

    def _send_vote(self, participation: Participation, is_overdue: bool = False) -> None:
        context, cascade, verdict = self._context, participation.cascade, participation.verdict
        coordinator, number = participation.attempt_id
        if participation.is_decided:
            verdict = Verdict.ABORTED
        elif participation.predecessors and participation.is_speculative():
            if coordinator != context.name and not is_overdue:
                return  # This vote matters only to resolve a deadlock.
            verdict = Verdict.BLOCKED
        if verdict is Verdict.YES and participation.revision is None:
            self._ledger.prepare_revision(participation)
        checksums = {}
        for group, checksum in cascade.checksums.items():
            checksums[context.group_labels[group]] = checksum
        vote = Vote(number, self._fencing.create_identifier(), verdict, checksums)
        vote.row_count = cascade.get_row_count()
        vote.hints, vote.answers_recheck = participation.hints, participation.is_rechecked
        if refusals := participation.refusals:
            is_own = coordinator == context.name
            vote.refusals = (
                refusals if is_own else {index: remove_detail(refusals[index]) for index in refusals}
            )
        if verdict is not Verdict.YES:
            vote.failed_steps = participation.failed_steps
            context.send(coordinator, vote)
            return
        assert participation.revision is not None
        record, outcomes = participation.revision
        vote.revision, vote.proposal, vote.has_clients = record.revision, record.proposal, bool(outcomes)
        if (batch := participation.header.batch) is not None and not batch.host:
            assert participation.execution is not None
            vote.step_mask = sum([1 << index for index in participation.execution.results])
        context.call_when_durable(context.send, coordinator, vote)

    def _check_slow_attempt(self, participation: Participation, age_ticks: int) -> None:
        coordinator = participation.header.coordinator
        allowance = get_size_allowance(participation.cascade.get_row_count())
        if participation.is_speculative():
            self._send_vote(participation, is_overdue=True)
        if participation.waiters and participation.header.batch is None and not participation.is_blocking:
            participation.is_blocking = True
            self._context.send(coordinator, Blocking(participation.header.number))
        if coordinator != self._context.name and self._detector.is_suspected(coordinator, allowance):
            self._seal_attempt(participation)
        elif age_ticks >= _NEIGHBOUR_PROBE_TICKS and participation.verdict is not Verdict.ABORTED:
            self._check_receivers(participation, allowance)

    def _check_receivers(self, participation: Participation, allowance_ticks: int) -> None:
        """The coordinator cannot see a broken link between two participants."""
        outputs = participation.cascade.outputs
        for group, steps in (entry for output in outputs for entry in output.groups.items()):
            for member in self._groups.states[group].others:
                self._detector.probe_node(member)
                if self._detector.is_unreachable(member, allowance_ticks):
                    participation.failed_steps += tuple(steps)
                    self._abort(participation, create_unreachable_refusal(member))

    def _seal_attempt(self, participation: Participation) -> None:
        attempt_id = participation.attempt_id
        if not participation.revisions:
            self._handle_sealed(attempt_id, None)
        elif attempt_id not in self._consensus.instances:
            self._context.counters["seals"] += 1
            incarnations = participation.header.incarnations
            self._consensus.decide_attempt(attempt_id, incarnations, None, self._handle_sealed)

    def _handle_sealed(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        if self._is_decided(attempt_id):
            return
        participation = self._ledger.participations[attempt_id]
        if attempt_id[0] == self._context.name:
            self._on_own_attempt_sealed(attempt_id, record)
        elif record is not None:
            name = self._context.name
            self._ledger.commit_revision(participation, record.timestamp, record.revisions.get(name))
        else:
            self._ledger.discard_attempt(participation)
            participation.refusals = None
            self._send_vote(participation)

    def _is_decided(self, attempt_id: AttemptId) -> bool:
        participation = self._ledger.participations.get(attempt_id)
        return participation is None or participation.is_decided
