"""The participant role: consumes deltas, votes, and resolves attempts whose coordinator is silent."""

from collections.abc import Callable
from dataclasses import dataclass

import math
from dejima.v import V
from dejima.engine.amendments.versions import decode_version
from dejima.model.transactions import Refusal
from dejima.protocol.attempts.executor import Executor
from dejima.protocol.attempts.participant_state import Failure, ParticipantState, Phase
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.writers import WriterCheck
from dejima.protocol.clock import TICK_SECONDS, Clock, get_size_allowance
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.identifiers import BOOT_SHIFT, AttemptId
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import (
    Batch,
    Blocking,
    Delta,
    Header,
    Proceed,
    Progress,
    Query,
    Recheck,
    RoundGrant,
    Stalled,
    Vote,
    VoteType,
    Wound,
)
from dejima.protocol.outbox import Outbox
from dejima.protocol.refusals import create_unreachable_refusal, remove_detail
from dejima.protocol.sequencer.locks import find_queue_head
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction

_COORDINATOR_PROBE_TICKS = 3
_NEIGHBOUR_PROBE_TICKS = 4
_QUERY_INTERVAL_TICKS = 15
_PROGRESS_INTERVAL_TICKS = 5
_BACKLOG_COUNT = 256
"""With this many open attempts, slow ones are checked once per progress interval instead of each tick."""


@dataclass(eq=False)
class Participant:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _links: LinkMonitor
    _fencing: Fencing
    _consensus: Consensus
    _groups: Groups
    _order: TimestampOrder
    _transactions: TransactionTable
    _attempts: AttemptTable
    _executor: Executor
    _delivery: Delivery

    def __post_init__(self) -> None:
        self.refusal: Refusal | None = None
        """The answer to new attempts of a peer that is stopping, or that cannot apply commits."""
        self.add_transferred_steps: Callable[[ParticipantState, Batch], None]
        """See `Tickets.add_steps`."""
        self._clock.add_timer(
            self._handle_tick, lambda: self._attempts.participations or self._transactions.unacknowledged
        )

        self._seal_alarm = self._clock.create_alarm()

    def seal_blockers(self):
        self._seal_alarm.time = math.inf
        if not V.get("seal"):
            return
        timeout = max(0.010, V["seal"] * self._clock.typical_seconds)
        for attempt_id, time in list(self._order.unanswered.items()):
            if self._clock.now >= time + timeout:
                del self._order.unanswered[attempt_id]
                p = self._attempts.participations[attempt_id]
                if self._clock.now < time + 1.5 * timeout:
                    self._seal_attempt(p)
                else:
                    self._order.unanswered[attempt_id] = self._clock.now - timeout / 2
                    self._seal_alarm.time = min(self._seal_alarm.time, self._clock.now + timeout / 2)
            else:
                self._seal_alarm.time = min(self._seal_alarm.time, time + timeout)

    def join_attempt(self, header: Header, transactions: dict[int, Transaction]) -> ParticipantState:
        """The caller starts the evaluation."""
        participation = ParticipantState(header, transactions, self._clock)
        if header.hints:
            participation.awaited_hints = tuple(hint for hint in header.hints if hint[0] == self._roster.name)
            participation.cascade.may_stay_packed = not participation.awaited_hints
        self._attempts.add_attempt(participation)
        return participation

    def handle_delta(self, sender: str, delta: Delta) -> None:
        group, header = self._groups.get_common_group(delta.group, sender), delta.header
        is_acceptable = group.accepts_delta(delta)
        if not is_acceptable and self._groups.defer_delta(sender, delta):
            return
        refusal = None if is_acceptable else self._groups.create_refusal(delta.group)
        attempt_id = (header.coordinator, header.number)
        participation = self._attempts.participations.get(attempt_id)
        if participation is None:
            if header.coordinator not in self._roster.alliance.peers:
                raise ProtocolViolationError(f"{sender} names the unknown coordinator {header.coordinator!r}")
            if header.protocol_level > self._roster.protocol_level:
                raise ProtocolViolationError(
                    f"{sender} sent an attempt with protocol_level={header.protocol_level} "
                    f"to a peer with {self._roster.protocol_level}"
                )
            if header.coordinator == self._roster.name or self._attempts.finished.get(attempt_id):
                return
            if sender == header.coordinator and not delta.ancestors:
                self._links.record_delta_age(sender, (self._order.read_clock() - header.timestamp) / 1e6)
            if seconds := self._links.slow_links.get(header.coordinator):
                header.round_trip_ms = max(header.round_trip_ms, round(seconds * 1000))
            participation, refusal = self.join_attempt(header, {}), self.refusal or refusal
            if header.may_transfer and sender == header.coordinator and not delta.ancestors:
                tables = (decode_version(each).table for each in delta.steps.get(0, ()))
                definition = self._groups.records[delta.group].definition
                if not group.has_writers or all(definition.is_writer(sender, table) for table in tables):
                    participation.transferable_delta = delta
            self._executor.start_evaluation(participation)
        elif participation.is_decided or participation.phase is Phase.RECOVERED:
            return
        if header.batch is not None and header.batch.is_transferred:
            self.add_transferred_steps(participation, header.batch)
        for index, digest in delta.key_digests.items() if delta.key_digests else ():
            participation.cascade.key_digests[index] = sender, digest
        if group.has_writers and is_acceptable:
            delta = self._hold_forbidden_changes(participation, sender, delta)
        if refusal is not None:
            self._attempts.fail_attempt(participation, Failure(refusal))
        elif participation.cascade.add_delta(delta) and participation.phase is not Phase.EVALUATING:
            if participation.phase is not Phase.FAILED and (
                participation.cascade.consume_deltas(self._roster.alliance.settings.max_transaction_bytes)
                or (group.has_writers and participation.cascade.update_writer_refusals())
                or participation.has_unexecuted_ticket(participation.execution)
            ):
                self._executor.start_evaluation(participation)
            else:
                self._attempts.pending_voters[participation] = None

    def _hold_forbidden_changes(self, participation: ParticipantState, sender: str, delta: Delta) -> Delta:
        cascade = participation.cascade
        if cascade.writer_check is None:
            cascade.writer_check = WriterCheck(self._roster.name, self._roster.alliance.settings)
        return cascade.writer_check.filter_delta(sender, self._groups.records[delta.group].definition, delta)

    def handle_proceed(self, sender: str, message: Proceed) -> None:
        participation = self._attempts.participations.get((sender, message.number))
        if participation is not None and (participation.may_withhold or participation.awaited_hints):
            if message.receivers:
                participation.partial_releases += (message,)
            else:
                participation.may_defer = False
                participation.may_withhold &= message.only_deferred
                if not (message.keeps_hints or message.only_deferred):
                    participation.awaited_hints = ()
            if participation.phase in (Phase.EXECUTED, Phase.PREPARED):
                self._executor.release_changes(participation)

    def handle_round_grant(self, sender: str, grant: RoundGrant) -> None:
        """If a running trial misses the grant, its vote asks for another."""
        participation = self._attempts.participations.get((sender, grant.number))
        if participation is not None and grant.round_number > participation.granted_round:
            participation.granted_round = grant.round_number
            participation.cascade.add_grant(grant)
            if participation.phase in (Phase.EXECUTED, Phase.PREPARED):
                self._executor.start_evaluation(participation)

    def handle_recheck(self, sender: str, message: Recheck) -> None:
        attempt_id = (sender, message.number)
        if self._is_decided(attempt_id) or attempt_id in self._fencing.unresolved:
            last_sequence = ((self._fencing.boot + 1) << BOOT_SHIFT) - 1
            self._outbox.send(sender, Vote(message.number, last_sequence, VoteType.ABORTED, {}))
        else:
            participation = self._attempts.participations[attempt_id]
            participation.is_rechecked = True
            self._attempts.pending_voters[participation] = None

    def handle_stalled(self, sender: str, message: Stalled) -> None:
        attempt_id = (sender, message.number)
        if self._fencing.is_registered and not self._is_decided(attempt_id):
            self._seal_attempt(self._attempts.participations[attempt_id])

    def send_vote(self, participation: ParticipantState, is_overdue: bool = False) -> None:
        """Tell the coordinator the state of `participation`, unless it is about to change anyway."""
        vote_type, execution = participation.get_vote_type(), participation.execution
        coordinator, number = participation.attempt_id
        if vote_type is VoteType.BLOCKED and not (is_overdue or participation.blockers):
            return  # It waits for a trial or for predecessors. That matters only to resolve a deadlock.
        checksums = {}
        for group, checksum in participation.cascade.checksums.items():
            checksums[self._roster.group_labels[group]] = checksum
        participation.vote_count += 1
        vote = Vote(number, self._fencing.boot << BOOT_SHIFT | participation.vote_count, vote_type, checksums)
        vote.hints, vote.answers_recheck = participation.hints, participation.is_rechecked
        vote.granted_round, vote.retry_limit = participation.granted_round, participation.header.retry_limit
        vote.partial_release_count = len(participation.partial_releases)
        if participation.predecessors:
            vote.has_unapplied_predecessors = participation.has_unapplied_predecessors()
        if execution is not None:
            vote.refusals, vote.awaited_peers = execution.refusals or None, execution.awaited_peers
            vote.completing_peers = execution.completing_peers
            vote.pending_receivers = execution.pending_receivers
            vote.last_withheld_step = execution.last_withheld_step
        elif participation.failure is not None and participation.failure.refusal is not None:
            vote.refusals, vote.failed_steps = {0: participation.failure.refusal}, participation.failure.steps
        if vote.refusals and coordinator != self._roster.name:
            vote.refusals = {index: remove_detail(refusal) for index, refusal in vote.refusals.items()}
        if vote_type is VoteType.YES:
            vote.is_overdue = is_overdue
            self._send_yes_vote(participation, vote)
        else:
            self._outbox.send(coordinator, vote)

    def _send_yes_vote(self, participation: ParticipantState, vote: Vote) -> None:
        header = participation.header
        if participation.revision is None:
            may_lead = header.round_trip_ms or self._links.slow_nodes or self._links.own_round_trip_ms
            self._attempts.prepare_revision(
                participation, self._compute_lead(participation) if may_lead else 0.0
            )
        assert participation.revision is not None and participation.execution is not None
        record, outcomes, _ = participation.revision
        vote.revision, vote.proposal, vote.has_clients = record.revision, record.proposal, bool(outcomes)
        if participation.predecessors:
            vote.conditions = participation.list_conditions()
            vote.proposal = self._attempts.get_min_proposal(participation)
        vote.clock = self._order.read_clock()
        if header.batch is not None and header.batch.is_transferred:
            vote.steps = tuple(participation.execution.results)
        elif header.batch is not None and not header.batch.host:
            vote.step_mask = sum([1 << index for index in participation.execution.results])
        participation.vote_record_count = self._outbox.record_count
        self._outbox.call_when_durable(self._release_vote, participation, vote)

    def _release_vote(self, participation: ParticipantState, vote: Vote) -> None:
        if participation.vote_count == 1 and not participation.has_waited:
            self._links.record_own_vote(self._clock.now - participation.start_time)
        self._outbox.send(participation.header.coordinator, vote)

    def _compute_lead(self, participation: ParticipantState) -> float:
        """Return the expected time until the decision if the attempt needs a slow link, and else 0.0."""
        header = participation.header
        round_trip_seconds = header.round_trip_ms / 1000
        # The vote and the decision each take half a round trip, and the witnesses one.
        delay_seconds = 2 * round_trip_seconds if round_trip_seconds > self._links.threshold_seconds else 0.0
        for group in participation.cascade.checksums.keys() & self._groups.states.keys():
            for member in self._groups.states[group].others:
                delay_seconds = max(delay_seconds, self._links.get_delay(member))
        return delay_seconds + self._clock.typical_seconds if delay_seconds else self._links.get_own_delay()

    def _handle_tick(self) -> None:
        clock = self._clock
        if not self._fencing.is_registered:
            return
        checks_attempts = (
            len(self._attempts.participations) < _BACKLOG_COUNT or clock.tick % _PROGRESS_INTERVAL_TICKS == 0
        )
        for attempt_id, participation in list(self._attempts.participations.items()):
            age_ticks = clock.tick - participation.start_tick - clock.slack_ticks
            if participation.is_decided or (participation.origin and not participation.predecessors):
                continue
            if participation.phase is Phase.RECOVERED:
                self._seal_attempt(participation)
            elif age_ticks >= _COORDINATOR_PROBE_TICKS and checks_attempts:
                self._check_slow_attempt(participation, age_ticks)
            if age_ticks > 0 and age_ticks % _QUERY_INTERVAL_TICKS == _QUERY_INTERVAL_TICKS - 1:
                self._outbox.send(attempt_id[0], Query(attempt_id[1]))
        for attempt_id in [attempt for attempt in self._consensus.instances if self._is_decided(attempt)]:
            if (
                attempt_id[0] in self._roster.listed_peers
                or attempt_id not in self._transactions.unacknowledged
            ):
                del self._consensus.instances[attempt_id]
        if clock.tick % _QUERY_INTERVAL_TICKS == 0:
            for coordinator, number in self._transactions.unacknowledged:
                self._outbox.send(coordinator, Query(number))

    def _check_slow_attempt(self, participation: ParticipantState, age_ticks: int) -> None:
        coordinator, number = participation.attempt_id
        allowance = get_size_allowance(participation.cascade.get_row_count())
        idle_ticks = self._clock.tick - participation.progress_tick - self._clock.slack_ticks
        if idle_ticks >= _COORDINATOR_PROBE_TICKS and participation.predecessors:
            self._resolve_deadlock(participation)
        if self._clock.tick % _PROGRESS_INTERVAL_TICKS == 0 and self._is_working(participation):
            self._outbox.send(coordinator, Progress(number, participation.is_queued))
        is_awaited = participation.waiters or participation.successors
        if is_awaited and participation.header.batch is None and not participation.is_blocking:
            participation.is_blocking = True
            self._outbox.send(coordinator, Blocking(number))
        round_trip_ticks = int(participation.header.round_trip_ms / 1000 / TICK_SECONDS)
        is_late = age_ticks >= 2 * round_trip_ticks
        if coordinator != self._roster.name and (
            (is_late and self._detector.is_suspected(coordinator, allowance + round_trip_ticks))
            or self._blocks_commits(participation, allowance)
        ):
            self._seal_attempt(participation)
        elif age_ticks >= _NEIGHBOUR_PROBE_TICKS and participation.phase is not Phase.FAILED:
            self._check_receivers(participation, allowance)

    def _resolve_deadlock(self, participation: ParticipantState) -> None:
        """Apply wound-wait to pipelined attempts, which are exempt from it while they advance."""
        if participation.is_speculative():
            self.send_vote(participation, is_overdue=True)
        for other in participation.predecessors:
            is_younger_holder = other.rank > participation.rank and other.held_locks
            if is_younger_holder and not other.is_decided:
                self._outbox.send(other.header.coordinator, Wound(other.header.number))

    def _blocks_commits(self, participation: ParticipantState, allowance_ticks: int) -> bool:
        """Return whether other commits have waited too long for a floor, however slow the coordinator is."""
        clock = self._clock
        waiting_ticks = clock.tick - self._order.blocking_ticks.get(participation.attempt_id, clock.tick)
        return waiting_ticks >= self._detector.seal_ticks + clock.slack_ticks + allowance_ticks

    def _is_working(self, participation: ParticipantState) -> bool:
        """Return whether the next vote waits only for this peer's database, its log or an advancing queue."""
        is_syncing = (
            participation.vote_record_count > self._outbox.durable_count
            and not participation.is_speculative()
        )
        if self.refusal is not None and self.refusal.code == "database_unavailable":
            return False  # The vote deadline must free the locks at the other members.
        awaits_apply = (
            participation.is_rechecked
            and participation.has_unapplied_predecessors()
            and all(other.is_decided for other in participation.predecessors)
        )
        return (
            is_syncing
            or awaits_apply
            or (
                self._executor.is_evaluating(participation)
                and (not participation.blockers or self._poll_queue_progress(participation))
            )
        )

    def _poll_queue_progress(self, participation: ParticipantState) -> bool:
        """Return whether a transaction ahead has ended recently. Its retry would have the same priority."""
        previous_rank = participation.queue_head_rank
        participation.queue_head_rank = find_queue_head(participation).rank
        return participation.queue_head_rank[0] > previous_rank[0]

    def _check_receivers(self, participation: ParticipantState, allowance_ticks: int) -> None:
        """The coordinator cannot see a broken link between two participants."""
        refusal, failed_steps = None, []
        for group, steps in (
            entry for output in participation.cascade.outputs for entry in output.groups.items()
        ):
            for member in self._groups.states[group].others:
                self._detector.probe_node(member)
                if self._detector.is_unreachable(member, allowance_ticks):
                    refusal = create_unreachable_refusal(member)
                    failed_steps += list(steps)
        if refusal is not None:
            self._attempts.fail_attempt(participation, Failure(refusal, tuple(failed_steps)))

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
        participation, name = self._attempts.participations[attempt_id], self._roster.name
        if attempt_id[0] == name:
            self._delivery.handle_sealed(attempt_id, record)
        elif record is not None:
            self._attempts.commit_revision(participation, record.timestamp, record.revisions.get(name))
        else:
            self._attempts.discard_attempt(participation)
            self.send_vote(participation)

    def _is_decided(self, attempt_id: AttemptId) -> bool:
        participation = self._attempts.participations.get(attempt_id)
        return participation is None or participation.is_decided
