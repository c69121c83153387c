"""The participant role: consumes deltas, votes, and resolves attempts whose coordinator is silent."""

from dataclasses import dataclass
from functools import partial

from dejima.protocol.attempts.executor import Executor, create_witness_refusal
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock, get_size_allowance
from dejima.protocol.decision.consensus import Consensus, DecisionCallback
from dejima.protocol.decision.fencing import Fencing
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.large.cascade import PackedCascade, PackedDelta, expand_delta
from dejima.protocol.liveness import FailureDetector, create_unreachable_refusal
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Blocking, Delta, Header, Proceed, Query, Recheck, Stalled, Vote, VoteType
from dejima.protocol.outbox import Outbox
from dejima.protocol.transactions.table import Transaction, TransactionTable, remove_detail
from dejima.protocol.witness_messages import CommitRecord
from dejima.transactions import Refusal

_COORDINATOR_PROBE_TICKS = 3
_NEIGHBOUR_PROBE_TICKS = 4
_QUERY_INTERVAL_TICKS = 15


@dataclass(eq=False)
class Participant:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _fencing: Fencing
    _consensus: Consensus
    _groups: Groups
    _requests: TransactionTable
    _attempts: AttemptTable
    _executor: Executor
    _on_own_attempt_sealed: DecisionCallback

    def __post_init__(self) -> None:
        self.drain_refusal: Refusal | None = None
        """A stopping peer's answer to new attempts, which would otherwise stay pending until its restart."""
        self._clock.add_timer(
            self._handle_tick, lambda: self._attempts.participations or self._requests.unacknowledged
        )

    def join_attempt(self, header: Header, requests: dict[int, Transaction]) -> ParticipantState:
        participation = ParticipantState(header, requests, self._clock)
        if header.hints:
            participation.awaited_hints = tuple(hint for hint in header.hints if hint[0] == self._roster.name)
        self._attempts.participations[participation.attempt_id] = participation
        self._attempts.runnable[participation] = None
        return participation

    def handle_delta(self, sender: str, delta: Delta) -> None:
        group, header = self._groups.get_common_group(delta.group, sender), delta.header
        is_acceptable = group.is_started and delta.fingerprint == group.fingerprint
        if not is_acceptable and self._groups.defer_delta(sender, delta):
            return
        attempt_id = (header.coordinator, header.number)
        participation = self._attempts.participations.get(attempt_id)
        if participation is None:
            if header.coordinator not in self._roster.alliance.peers:
                raise ProtocolViolationError(f"{sender} names the unknown coordinator {header.coordinator!r}")
            if header.coordinator == self._roster.name or self._attempts.finished.get(attempt_id):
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
            self._attempts.runnable[participation] = None

    def handle_proceed(self, sender: str, message: Proceed) -> None:
        participation = self._attempts.participations.get((sender, message.number))
        if participation is not None and participation.awaited_hints:
            participation.awaited_hints, participation.cascade.needs_trial = (), True
            self._attempts.runnable[participation] = None

    def handle_recheck(self, sender: str, message: Recheck) -> None:
        attempt_id = (sender, message.number)
        if self._is_decided(attempt_id) or attempt_id in self._fencing.unresolved:
            self._outbox.send(
                sender, Vote(message.number, self._fencing.create_identifier(), VoteType.ABORTED, {})
            )
        else:
            participation = self._attempts.participations[attempt_id]
            participation.is_rechecked = True
            self._schedule(participation)

    def handle_stalled(self, sender: str, message: Stalled) -> None:
        attempt_id = (sender, message.number)
        if self._fencing.is_registered and not self._is_decided(attempt_id):
            self._seal_attempt(self._attempts.participations[attempt_id])

    def advance_attempt(self, participation: ParticipantState) -> None:
        """Bring a runnable participation up to date with its inputs, and vote."""
        cascade = participation.cascade
        if cascade.needs_trial and participation.verdict is not VoteType.ABORTED:
            witness_set = self._roster.alliance.peers[participation.header.coordinator]
            if cascade.checksums and not self._fencing.is_current:
                self._abort(participation, create_witness_refusal(self._roster.name))
                return
            if witness_set not in self._fencing.enlisted_sets:
                self._fencing.enlist(witness_set, partial(self._schedule, participation))
                return
            self._executor.execute_attempt(participation)
        self._send_vote(participation)

    def _handle_tick(self) -> None:
        if not self._fencing.is_registered:
            return
        for attempt_id, participation in list(self._attempts.participations.items()):
            age_ticks = self._clock.tick - participation.start_tick - self._clock.slack_ticks
            if participation.is_decided:
                continue
            if attempt_id in self._fencing.unresolved:
                self._seal_attempt(participation)
            elif age_ticks >= _COORDINATOR_PROBE_TICKS:
                self._check_slow_attempt(participation, age_ticks)
            if age_ticks > 0 and age_ticks % _QUERY_INTERVAL_TICKS == _QUERY_INTERVAL_TICKS - 1:
                self._outbox.send(attempt_id[0], Query(attempt_id[1]))
        for attempt_id in [attempt for attempt in self._consensus.instances if self._is_decided(attempt)]:
            if attempt_id[0] in self._roster.listed_peers or attempt_id not in self._requests.unacknowledged:
                del self._consensus.instances[attempt_id]
        if self._clock.tick % _QUERY_INTERVAL_TICKS == 0:
            for coordinator, number in self._requests.unacknowledged:
                self._outbox.send(coordinator, Query(number))

    def _schedule(self, participation: ParticipantState) -> None:
        self._attempts.runnable[participation] = None

    def _abort(self, participation: ParticipantState, refusal: Refusal) -> None:
        participation.verdict, participation.refusals = VoteType.ABORTED, {0: refusal}
        self._schedule(participation)

    def _send_vote(self, participation: ParticipantState, is_overdue: bool = False) -> None:
        cascade, verdict = participation.cascade, participation.verdict
        coordinator, number = participation.attempt_id
        if participation.is_decided:
            verdict = VoteType.ABORTED
        elif participation.predecessors and participation.is_speculative():
            if coordinator != self._roster.name and not is_overdue:
                return  # This vote matters only to resolve a deadlock.
            verdict = VoteType.BLOCKED
        if verdict is VoteType.YES and participation.revision is None:
            self._attempts.prepare_revision(participation)
        checksums = {}
        for group, checksum in cascade.checksums.items():
            checksums[self._roster.group_labels[group]] = checksum
        vote = Vote(number, self._fencing.create_identifier(), verdict, checksums)
        vote.row_count = cascade.get_row_count()
        vote.hints, vote.answers_recheck = participation.hints, participation.is_rechecked
        if refusals := participation.refusals:
            is_own = coordinator == self._roster.name
            vote.refusals = (
                refusals if is_own else {index: remove_detail(refusals[index]) for index in refusals}
            )
        if verdict is not VoteType.YES:
            vote.failed_steps = participation.failed_steps
            self._outbox.send(coordinator, vote)
            return
        assert participation.revision is not None
        record, outcomes = participation.revision
        vote.revision, vote.proposal, vote.has_clients = record.revision, record.proposal, bool(outcomes)
        if (batch := participation.header.batch) is not None and not batch.host:
            assert participation.execution is not None
            vote.step_mask = sum([1 << index for index in participation.execution.results])
        self._outbox.call_when_durable(self._outbox.send, coordinator, vote)

    def _check_slow_attempt(self, participation: ParticipantState, age_ticks: int) -> None:
        coordinator = participation.header.coordinator
        allowance = get_size_allowance(participation.cascade.get_row_count())
        if participation.is_speculative():
            self._send_vote(participation, is_overdue=True)
        if participation.waiters and participation.header.batch is None and not participation.is_blocking:
            participation.is_blocking = True
            self._outbox.send(coordinator, Blocking(participation.header.number))
        if coordinator != self._roster.name and self._detector.is_suspected(coordinator, allowance):
            self._seal_attempt(participation)
        elif age_ticks >= _NEIGHBOUR_PROBE_TICKS and participation.verdict is not VoteType.ABORTED:
            self._check_receivers(participation, allowance)

    def _check_receivers(self, participation: ParticipantState, allowance_ticks: int) -> None:
        """The coordinator cannot see a broken link between two participants."""
        outputs = participation.cascade.outputs
        for group, steps in (entry for output in outputs for entry in output.groups.items()):
            for member in self._groups.states[group].others:
                self._detector.probe_node(member)
                if self._detector.is_unreachable(member, allowance_ticks):
                    participation.failed_steps += tuple(steps)
                    self._abort(participation, create_unreachable_refusal(member))

    def _seal_attempt(self, participation: ParticipantState) -> None:
        attempt_id = participation.attempt_id
        if not participation.revisions:
            self._handle_sealed(attempt_id, None)
        elif attempt_id not in self._consensus.instances:
            self._outbox.counters["seals"] += 1
            incarnations = participation.header.incarnations
            self._consensus.decide_attempt(attempt_id, incarnations, None, self._handle_sealed)

    def _handle_sealed(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        if self._is_decided(attempt_id):
            return
        participation = self._attempts.participations[attempt_id]
        if attempt_id[0] == self._roster.name:
            self._on_own_attempt_sealed(attempt_id, record)
        elif record is not None:
            name = self._roster.name
            self._attempts.commit_revision(participation, record.timestamp, record.revisions.get(name))
        else:
            self._attempts.discard_attempt(participation)
            participation.refusals = None
            self._send_vote(participation)

    def _is_decided(self, attempt_id: AttemptId) -> bool:
        participation = self._attempts.participations.get(attempt_id)
        return participation is None or participation.is_decided
