"""The participant role: consumes deltas, votes, and reports the progress of slow attempts."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import islice

from dejima.config.model import MIN_WIDE_GROUP_SIZE
from dejima.engine.amendments.versions import decode_version
from dejima.model.transactions import Refusal
from dejima.protocol.attempts.executor import Executor
from dejima.protocol.attempts.participant_state import Failure, ParticipantState, Phase
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.wide_groups import estimate_vote_seconds, get_width_allowance
from dejima.protocol.attempts.writers import WriterCheck
from dejima.protocol.backlog import BacklogMonitor
from dejima.protocol.clock import Clock, get_size_allowance
from dejima.protocol.consensus.fencing import BootState
from dejima.protocol.identifiers import BOOT_SHIFT
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.suspension.writes import collect_missed_keys
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import (
    COALESCED_BATCH,
    Batch,
    Blocking,
    Delta,
    Header,
    Proceed,
    Progress,
    Recheck,
    RoundGrant,
    Vote,
    VoteType,
    Wound,
)
from dejima.protocol.outbox import Outbox
from dejima.protocol.refusals import create_overload_refusal, create_unreachable_refusal, remove_detail
from dejima.protocol.sequencer.locks import find_queue_head
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.transaction import Transaction

SLOW_ATTEMPT_TICKS = 3
_NEIGHBOUR_PROBE_TICKS = 4
_PROGRESS_INTERVAL_TICKS = 5
_MIN_BUSY_COUNT = 4
"""With fewer prepared attempts, requesting a floor when one is needed takes fewer messages."""
_BACKLOG_COUNT = 256
"""With this many open attempts, slow ones are checked once per progress interval instead of each tick."""


def is_check_due(clock: Clock, attempt_count: int) -> bool:
    """Return whether this tick checks the slow ones among `attempt_count` open attempts."""
    return attempt_count < _BACKLOG_COUNT or clock.tick % _PROGRESS_INTERVAL_TICKS == 0


@dataclass(eq=False)
class Participant:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _links: LinkMonitor
    _fencing: BootState
    _groups: Groups
    _order: TimestampOrder
    _attempts: AttemptTable
    _executor: Executor
    _backlog: BacklogMonitor

    def __post_init__(self) -> None:
        self.refusal: Refusal | None = None
        """The answer to new attempts of a peer that is stopping, or that cannot apply commits."""
        self.is_sequencer_busy = False
        """In a worker, `is_busy` of the main process, which has the attempts of all processes."""
        self.add_transferred_steps: Callable[[ParticipantState, Batch], None]
        """See `Tickets.add_steps`."""
        self._clock.add_timer(self._handle_tick, lambda: self._attempts.participations)

    def join_attempt(self, header: Header, transactions: dict[int, Transaction]) -> ParticipantState:
        """The caller starts the evaluation."""
        participation = self._attempts.create_attempt(header, transactions)
        if header.hints:
            participation.awaited_hints = tuple(
                hint for hint in header.hints if hint[0] == self._membership_view.name
            )
            participation.cascade.may_stay_packed = not participation.awaited_hints
        return participation

    def handle_delta(self, sender: str, delta: Delta) -> None:
        group, header = self._groups.get_common_group(delta.group, sender), delta.header
        is_acceptable = group.accepts_delta(delta)
        if not is_acceptable and self._groups.defer_delta(sender, delta):
            return
        refusal = None if is_acceptable else self._groups.create_refusal(delta.group, sender)
        attempt_id = (header.coordinator, header.number)
        participation = self._attempts.participations.get(attempt_id)
        is_wide = (group_size := len(group.others) + 1) >= MIN_WIDE_GROUP_SIZE
        if participation is None:
            if header.coordinator not in self._membership_view.alliance.peers:
                raise ProtocolViolationError(f"{sender} names the unknown coordinator {header.coordinator!r}")
            if header.protocol_level > self._membership_view.protocol_level:
                raise ProtocolViolationError(
                    f"{sender} sent an attempt with protocol_level={header.protocol_level} "
                    f"to a peer with {self._membership_view.protocol_level}"
                )
            if header.coordinator == self._membership_view.name or self._attempts.finished.get(attempt_id):
                return
            if sender == header.coordinator and not (delta.ancestors or is_wide):
                self._links.record_delta_age(sender, (self._order.read_clock() - header.timestamp) / 1e6)
            if seconds := self._links.slow_links.get(header.coordinator):
                header.round_trip_ms = max(header.round_trip_ms, round(seconds * 1000))
            participation, refusal = self.join_attempt(header, {}), self.refusal or refusal
            # Only neighbors get this peer's limit. A queue's batch is too costly to repeat.
            is_excess = sender != header.coordinator and self._backlog.is_full()
            if is_excess and header.batch in (None, COALESCED_BATCH):
                refusal = refusal or create_overload_refusal(self._membership_view.name)
            if header.may_transfer and sender == header.coordinator and not delta.ancestors:
                tables = (decode_version(each).table for each in delta.steps.get(0, ()))
                definition = self._groups.records[delta.group].definition
                if not group.has_writers or all(definition.is_writer(sender, table) for table in tables):
                    participation.transferable_delta = delta
            self._executor.start_evaluation(participation)
        elif participation.is_decided or participation.phase is Phase.RECOVERED:
            return
        if is_wide:
            participation.cascade.wide_group_size = max(participation.cascade.wide_group_size, group_size)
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
                participation.cascade.consume_deltas(
                    self._membership_view.alliance.settings.max_transaction_bytes
                )
                or (group.has_writers and participation.cascade.update_writer_refusals())
                or participation.has_unexecuted_ticket(participation.execution)
            ):
                self._executor.start_evaluation(participation)
            else:
                self._attempts.pending_voters[participation] = None

    def _hold_forbidden_changes(self, participation: ParticipantState, sender: str, delta: Delta) -> Delta:
        cascade = participation.cascade
        if cascade.writer_check is None:
            cascade.writer_check = WriterCheck(
                self._membership_view.name, self._membership_view.alliance.settings
            )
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
        if self._attempts.is_decided(attempt_id) or attempt_id in self._fencing.unresolved:
            last_sequence = ((self._fencing.boot + 1) << BOOT_SHIFT) - 1
            self._outbox.send(sender, Vote(message.number, last_sequence, VoteType.ABORTED, {}))
        else:
            participation = self._attempts.participations[attempt_id]
            participation.is_rechecked = True
            self._attempts.pending_voters[participation] = None

    def send_vote(self, participation: ParticipantState, is_overdue: bool = False) -> None:
        """Tell the coordinator the state of `participation`, unless it is about to change anyway."""
        vote_type, execution = participation.get_vote_type(), participation.execution
        coordinator, number = participation.attempt_id
        if vote_type is VoteType.BLOCKED and not (is_overdue or participation.blockers):
            return  # It waits for a trial or for predecessors. That matters only to resolve a deadlock.
        if vote_type is VoteType.YES and participation.revision is None:
            links = self._links
            may_lead = participation.header.round_trip_ms or links.slow_nodes or links.own_round_trip_ms
            lead_seconds = self._compute_lead(participation) if may_lead else 0.0
            if group_size := participation.cascade.wide_group_size:
                age_seconds = (self._order.read_clock() - participation.header.timestamp) / 1e6
                lead_seconds = max(lead_seconds, estimate_vote_seconds(group_size) - age_seconds)
            missed_keys = None
            if self._groups.suspended_members:
                missed_keys = collect_missed_keys(
                    self._groups, participation.cascade.list_propagated_changes()
                )
            self._attempts.prepare_revision(participation, self._groups, lead_seconds, missed_keys)
            if participation.phase is not Phase.PREPARED:
                return  # A worker gets the revision, and then votes, once the sequencer has made it durable.
        checksums = {}
        for group, checksum in participation.cascade.checksums.items():
            checksums[self._membership_view.group_labels[group]] = checksum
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
        if vote.refusals and coordinator != self._membership_view.name:
            vote.refusals = {index: remove_detail(refusal) for index, refusal in vote.refusals.items()}
        if vote_type is VoteType.YES:
            vote.is_overdue = is_overdue
            self._send_yes_vote(participation, vote)
        else:
            self._outbox.send(coordinator, vote)

    def _send_yes_vote(self, participation: ParticipantState, vote: Vote) -> None:
        header = participation.header
        assert participation.revision is not None and participation.execution is not None
        record, outcomes, _ = participation.revision
        vote.revision, vote.proposal, vote.has_clients = record.revision, record.proposal, bool(outcomes)
        if participation.predecessors:
            vote.conditions = participation.list_conditions()
            vote.proposal = self._attempts.get_min_proposal(participation)
        vote.clock = self._order.read_clock()
        vote.needs_floors = self.is_sequencer_busy or self.is_busy()
        if header.batch is not None and (header.batch.is_transferred or header.batch.tickets):
            vote.steps = tuple(participation.execution.results)
        elif header.batch is not None and not header.batch.host:
            vote.step_mask = sum([1 << index for index in participation.execution.results])
        participation.vote_record_count = self._outbox.record_count
        self._outbox.call_when_durable(self._release_vote, participation, vote)

    def is_busy(self) -> bool:
        """Only shared attempts have revisions, so the result discloses no private write."""
        participations = self._attempts.participations
        if len(participations) < _MIN_BUSY_COUNT:
            return False
        prepared = (each for each in participations.values() if each.revisions)
        return next(islice(prepared, _MIN_BUSY_COUNT - 1, None), None) is not None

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
        clock, participations = self._clock, self._attempts.participations
        if not (self._fencing.is_registered and is_check_due(clock, len(participations))):
            return
        for participation in list(participations.values()):
            age_ticks = clock.tick - participation.start_tick - clock.slack_ticks
            is_slow = age_ticks >= SLOW_ATTEMPT_TICKS and participation.phase is not Phase.RECOVERED
            if is_slow and participation.may_wait_for_others():
                self._check_slow_attempt(participation, age_ticks)

    def _check_slow_attempt(self, participation: ParticipantState, age_ticks: int) -> None:
        coordinator, number = participation.attempt_id
        idle_ticks = self._clock.tick - participation.progress_tick - self._clock.slack_ticks
        if idle_ticks >= SLOW_ATTEMPT_TICKS and participation.predecessors:
            self._resolve_deadlock(participation)
        if self._clock.tick % _PROGRESS_INTERVAL_TICKS == 0 and self._is_working(participation):
            self._outbox.send(coordinator, Progress(number, participation.is_queued))
        is_awaited = participation.waiters or participation.successors
        if is_awaited and participation.header.batch is None and not participation.is_blocking:
            participation.is_blocking = True
            self._outbox.send(coordinator, Blocking(number))
        if age_ticks >= _NEIGHBOUR_PROBE_TICKS and participation.phase is not Phase.FAILED:
            self._check_receivers(participation, get_size_allowance(participation.cascade.get_row_count()))

    def _resolve_deadlock(self, participation: ParticipantState) -> None:
        """Apply wound-wait to pipelined attempts, which are exempt from it while they advance."""
        if participation.is_speculative():
            self.send_vote(participation, is_overdue=True)
        for other in participation.predecessors:
            is_younger_holder = other.rank > participation.rank and other.held_locks
            if is_younger_holder and not other.is_decided:
                self._outbox.send(other.header.coordinator, Wound(other.header.number))

    def _is_working(self, participation: ParticipantState) -> bool:
        """Return whether the next vote waits only for this peer's database, its log or an advancing queue."""
        is_syncing = self._attempts.is_syncing(participation) and not participation.is_speculative()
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
        if group_size := participation.cascade.wide_group_size:
            if participation.header.coordinator == self._membership_view.name:
                return  # It pings only the members that owe a vote.
            if self._clock.tick - participation.start_tick < get_width_allowance(group_size):
                return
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
