"""The coordinator role: collects votes until an attempt is quiescent, and proposes its commit."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import filterfalse

from dejima.engine.amendments.versions import AMENDMENT_PENDING
from dejima.engine.interface import Trial
from dejima.model.transactions import MemberReplies, Refusal
from dejima.protocol.attempts.amendments import RoundGrants
from dejima.protocol.attempts.coordinator_state import (
    AbortReason,
    BatchPolicy,
    Conflict,
    CoordinatorPhase,
    CoordinatorState,
    Diverted,
    Failed,
    Interrupted,
    NeedsHints,
    StepsRefused,
    StepsUnsettled,
    Yielded,
)
from dejima.protocol.attempts.executor import Executor
from dejima.protocol.attempts.floors import FloorPublisher
from dejima.protocol.attempts.leads import Leads
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.release_order import ReleaseOrder
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.wide_groups import estimate_vote_seconds
from dejima.protocol.clock import TICK_SECONDS, Clock, get_size_allowance
from dejima.protocol.consensus.consensus import Proposer
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.consensus.fencing import BootState
from dejima.protocol.consensus.watches import WatchQuorum
from dejima.protocol.consensus.witness_messages import CommitRecord, PeerRevisions, Watch, WatchReply
from dejima.protocol.consensus.witness_view import WitnessView
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.identifiers import BOOT_SHIFT, PRIVATE_BIT, AttemptId
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.absence_avoidance import AbsenceAvoider
from dejima.protocol.membership.labels import GroupsByLabel, get_group_name
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import (
    COALESCED_BATCH,
    Batch,
    Blocking,
    Finished,
    Floor,
    FloorRequest,
    Header,
    Proceed,
    Progress,
    Query,
    QueueHost,
    Recheck,
    Stalled,
    Vote,
    VoteType,
    Wound,
)
from dejima.protocol.outbox import Outbox
from dejima.protocol.refusals import (
    NON_CONVERGENT,
    RULE_CODES,
    create_non_convergence_refusal,
    create_unreachable_refusal,
    create_witness_refusal,
)
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.tracing import ReplyTrace
from dejima.protocol.transactions.transaction import Transaction

_MAX_PARTIAL_RELEASES = 4
"""Per peer and attempt. Each can make another peer refuse, which other receivers lead to."""
_MAX_HINT_REPETITIONS = 3
_MAX_UNORDERED_ABORT_COUNT = 4
"""After this many aborts, a write follows only older attempts and is not transferred, so it cannot starve."""
_PROBE_TICKS = 4
_LATE_VOTE_SECONDS = 0.04
_REPORT_MARGIN_TICKS = 10
_VOTE_TIMEOUT_MARGIN_TICKS = 15
"""The vote deadline exceeds the unreachable timeout by this much, so that it catches only lost messages."""


def _get_allowance(attempt: CoordinatorState) -> int:
    return get_size_allowance(attempt.participation.cascade.get_row_count())


def _is_queued_batch(attempt: CoordinatorState) -> bool:
    batch = attempt.participation.header.batch
    return batch is not None and (bool(batch.host) or batch.is_transferred)


def _may_transfer(participation: ParticipantState) -> bool:
    """Return whether another coordinator's batch could replay the writes of a new attempt."""
    header = participation.header
    return (
        (header.batch is None or header.batch is COALESCED_BATCH)
        and not (header.hints or participation.predecessors or participation.cascade.is_packed)
        and participation.connection_id is None
        and not participation.needs_prepare
        and all(
            entry.may_transfer and entry.abort_count < _MAX_UNORDERED_ABORT_COUNT
            for entry in participation.transactions.values()
        )
    )


@dataclass(eq=False)
class Coordinator:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _links: LinkMonitor
    _view: WitnessView
    _fencing: BootState
    _consensus: Proposer
    _locks: LockTable
    _order: TimestampOrder
    _hot_keys: HotKeys
    _attempts: AttemptTable
    _executor: Executor
    _participant: Participant
    _delivery: Delivery
    _round_grants: RoundGrants
    _absences: AbsenceAvoider

    def __post_init__(self) -> None:
        self._groups = GroupsByLabel()
        self.collecting: dict[int, CoordinatorState] = {}
        """Attempts that this peer may still abort, or promise a floor for."""
        self._queued_numbers: set[int] = set()
        """Of those that wait in another peer's queue. It may lag a tick behind."""
        self._proposed: dict[int, CoordinatorState] = {}
        self.leads = Leads(self._clock, self._outbox, self._links, self._order)
        self._floors = FloorPublisher(self._clock, self._outbox, self._links, self._order)
        self.create_number: Callable[[], int] = self._fencing.create_identifier
        self.private_count = 0
        """The counter of private attempt numbers. Each worker begins it in a range of its own."""
        self._clock.add_timer(self._handle_tick)

    def create_attempt(
        self, transactions: list[Transaction], priority: int, policy: BatchPolicy, batch: Batch | None = None
    ) -> CoordinatorState:
        """Open a private attempt with one step for each of `transactions`, without evaluating it."""
        self.private_count += 1
        number = self._fencing.boot << BOOT_SHIFT | PRIVATE_BIT | self.private_count
        header = Header(
            self._membership_view.name,
            number,
            priority,
            self._view.incarnations[self._view.home_set],
            transactions[0].hints if transactions and batch is None else (),
            batch,
        )
        header.protocol_level = self._membership_view.protocol_level
        header.may_follow_younger = not (batch and (batch.host or batch.is_transferred)) and all(
            [entry.abort_count < _MAX_UNORDERED_ABORT_COUNT for entry in transactions]  # noqa: C419
        )
        participation = self._participant.join_attempt(header, dict(enumerate(transactions)))
        if self._round_grants.amenders and batch is None:
            # An amendment fails all successors, so retries that pipeline again take quadratic work.
            participation.may_pipeline = not any(entry.abort_count for entry in transactions)
        for transaction in transactions:
            transaction.attempt_id, transaction.transferred_result = participation.attempt_id, None
            if transaction.session is not None and (captured := transaction.captured) is not None:
                header.may_follow_younger &= not transaction.has_inherited_age
                self._locks.transfer(transaction.session, participation)
                participation.connection_id = captured.connection_id
                participation.needs_prepare = captured.needs_prepare or captured.has_unmanaged_reads
        replies = MemberReplies(self._membership_view.name, self._clock.now)
        attempt = self.collecting[number] = CoordinatorState(participation, policy, replies)
        return attempt

    def start_attempt(
        self, transactions: list[Transaction], priority: int, policy: BatchPolicy, batch: Batch | None = None
    ) -> CoordinatorState:
        attempt = self.create_attempt(transactions, priority, policy, batch)
        attempt.participation.origin = self
        self._executor.start_evaluation(attempt.participation)
        return attempt

    def accept_trial(self, participation: ParticipantState, trial: Trial) -> bool:
        attempt = self.collecting[participation.header.number]
        if (reason := attempt.policy.check_trial(attempt, trial)) is not None:
            self.abort_attempt(attempt, reason)
            return False
        for index, transaction in participation.transactions.items():
            transaction.changed_groups = tuple(trial.steps[index].changes)
        return True

    def publish_attempt(self, participation: ParticipantState) -> None:
        """Give the attempt its final number, so that the numbers that others see count no private write."""
        header, number = participation.header, self.create_number()
        attempt = self.collecting[number] = self.collecting.pop(header.number)
        attempt.enter_phase(CoordinatorPhase.COLLECTING)
        self._attempts.renumber_attempt(participation, number)
        header.timestamp, header.round_trip_ms = self._order.read_clock(), self._links.own_round_trip_ms
        header.clock_offset_seconds = self._order.compute_clock_offset()
        header.may_transfer = self._membership_view.alliance.settings.contention_queues and _may_transfer(
            participation
        )
        self._floors.complete_header(attempt)
        participation.start_tick = self._clock.tick
        for transaction in participation.transactions.values():
            transaction.replies = attempt.replies
        if participation.trace:
            participation.trace.votes = ReplyTrace(self._clock)

    def transfer_attempt(self, attempt: CoordinatorState, owner: str) -> None:
        """Turn `attempt` into a ticket for the batches of `owner`, and end it at all other members."""
        attempt.owner = owner
        self._attempts.withdraw_revisions(attempt.participation)
        for peer in self._list_informed_peers(attempt):
            self._end_participation(attempt, peer)

    def _end_participation(self, ticket: CoordinatorState, peer: str) -> None:
        """A batch needs the locks that a ticket still holds at `peer`."""
        if peer not in (ticket.owner, self._membership_view.name):
            self._outbox.send(peer, Finished(ticket.participation.header.number))

    def resume_transferred(self, attempt: CoordinatorState, *, is_committed: bool) -> None:
        """The batch that had the ticket `attempt` is decided."""
        attempt.progress_tick = self._clock.tick
        if is_committed:
            del self.collecting[attempt.participation.header.number]
            attempt.enter_phase(CoordinatorPhase.ENDED)
            self._attempts.discard_attempt(attempt.participation)
            self._delivery.schedule_trim()
        elif attempt.deferred_abort is not None:
            self.abort_attempt(attempt, attempt.deferred_abort)

    def withdraw_attempt(self, participation: ParticipantState) -> None:
        attempt = self.collecting.pop(participation.header.number)
        attempt.enter_phase(CoordinatorPhase.ENDED)
        attempt.policy.handle_local_commit(attempt)

    def count_active(self) -> int:
        """Count the collecting attempts, without the backlogs of ranges, which their owners limit."""
        return len(self.collecting) - len(self._queued_numbers)

    def validate_state(self) -> None:
        for attempt in (self.collecting | self._proposed).values():
            attempt.validate_state()

    def handle_vote(self, sender: str, vote: Vote) -> None:
        attempt = self.collecting.get(vote.number)
        if attempt is None:
            self._delivery.answer_query(sender, vote.number)
            return
        if attempt.owner and not (sender == attempt.owner and vote.vote_type is VoteType.ABORTED):
            return self._end_participation(attempt, sender)
        for group in vote.checksums:
            if sender not in self._groups.member_sets[group]:
                raise ProtocolViolationError(f"{sender} votes on group {group!r}, of which it is no member")
        previous = attempt.votes.get(sender)
        if previous is not None and previous.sequence >= vote.sequence:
            return
        if vote.vote_type is VoteType.ABORTED:
            attempt.record_vote(sender, vote, self._groups)  # It keeps its locks until told of the abort.
            if not vote.refusals:
                self._floors.handle_seal(attempt)
            self.abort_attempt(
                attempt, Failed(vote.refusals[0], vote.failed_steps) if vote.refusals else Interrupted()
            )
        elif previous is not None and not previous.checksums.keys() <= vote.checksums.keys():
            self.abort_attempt(attempt, Interrupted())  # The participant restarted and forgot deltas.
        else:
            self._record_vote(attempt, sender, vote)
            if attempt.wide_group_size and previous is None:
                attempt.last_voter_tick = self._clock.tick
            self._evaluate(attempt)
            if vote.needs_floors and attempt.phase is CoordinatorPhase.COLLECTING:
                self._floors.handle_vote(attempt, sender)

    def handle_watch_reply(self, sender: str, reply: WatchReply) -> None:
        attempt = self.collecting.get(reply.number)
        if attempt is not None and attempt.watch is not None:
            attempt.watch.add_reply(sender, reply, self._view)
            if attempt.watch.timestamp:
                attempt.floor = max(attempt.floor, attempt.watch.timestamp + 1)
                self._evaluate(attempt)

    def handle_progress(self, sender: str, progress: Progress) -> None:
        if (attempt := self.collecting.get(progress.number)) is not None:
            attempt.progress_tick = self._clock.tick
            if progress.is_queued:
                self._queued_numbers.add(progress.number)
            if progress.is_stalled and attempt.is_blocking:  # Whatever it blocks may hold up its queue.
                self.abort_attempt(attempt, Conflict())

    def handle_wound(self, sender: str, wound: Wound) -> None:
        attempt = self.collecting.get(wound.number)
        if attempt is not None:
            attempt.is_wounded = True
            self._evaluate(attempt)

    def handle_blocking(self, sender: str, message: Blocking) -> None:
        if (attempt := self.collecting.get(message.number)) is not None:
            attempt.is_blocking = True

    def handle_failover(self, node: str) -> None:
        """The former primary may have lost a turn's delta, and all later turns would await its timeout."""
        for attempt in list(self.collecting.values()):
            is_open_turn = _is_queued_batch(attempt) and attempt.phase is CoordinatorPhase.COLLECTING
            if is_open_turn and node in self._list_awaited_peers(attempt):
                self.abort_attempt(attempt, Interrupted())

    def handle_query(self, sender: str, query: Query) -> None:
        self._delivery.answer_query(sender, query.number)
        if (attempt := self.collecting.get(query.number)) is not None and attempt.owner:
            self._end_participation(attempt, sender)
        consensus = self._consensus
        is_stalled = (
            consensus.is_stalled and (self._membership_view.name, query.number) in consensus.instances
        )
        if is_stalled or not self._fencing.is_registered:
            self._outbox.send(sender, Stalled(query.number))

    def handle_queue_host(self, sender: str, message: QueueHost) -> None:
        participation = self._attempts.participations.get((sender, message.number))
        if participation is not None and message.host in self._membership_view.alliance.peers:
            self._hot_keys.record_conflict(participation.held_locks, message.host)

    def handle_floor_request(self, sender: str, request: FloorRequest) -> None:
        if (attempt := self.collecting.get(request.number)) is not None:
            attempt.floor = max(attempt.floor, request.timestamp, self._order.read_clock())
            if attempt.wide_group_size:  # Any member may ask, so each must get a floor that lasts.
                lead_seconds = estimate_vote_seconds(attempt.wide_group_size) / 2
                attempt.floor = max(attempt.floor, self._order.read_clock(lead_seconds))
            if seconds := self._get_slowest_round_trip(attempt):
                start_timestamp = attempt.participation.header.timestamp
                attempt.floor = max(attempt.floor, start_timestamp + int(seconds * 1e6))
        elif (attempt := self._proposed.get(request.number)) is None:
            self._delivery.answer_query(sender, request.number)
            return
        attempt.has_floor_request |= sender != self._membership_view.name
        self._outbox.send(sender, Floor(request.number, attempt.floor))

    def _handle_tick(self) -> None:
        clock = self._clock
        self._queued_numbers &= self.collecting.keys()
        for attempt in list(self.collecting.values()):
            start_tick = max(attempt.participation.start_tick, attempt.last_voter_tick)
            age_ticks = clock.tick - start_tick - clock.slack_ticks
            if (
                attempt.phase is not CoordinatorPhase.COLLECTING
                or age_ticks < _PROBE_TICKS
                or attempt.is_bound
            ):
                continue
            for peer in self._list_awaited_peers(attempt):
                self._detector.probe_node(peer)
            if self._abort_if_unreachable(attempt) or self._yield_if_suspected(attempt):
                continue
            if self._links.own_round_trip_ms:
                self.leads.extend_lead(attempt, self._links.own_round_trip_ms / 1000)
            if min(age_ticks, clock.tick - attempt.progress_tick) > self._compute_vote_timeout(attempt):
                self._outbox.counters["vote_timeouts"] += 1
                self.abort_attempt(attempt, Interrupted(is_vote_timeout=True))

    def _compute_vote_timeout(self, attempt: CoordinatorState) -> float:
        ticks = self._detector.timeout_ticks + self._clock.slack_ticks + _VOTE_TIMEOUT_MARGIN_TICKS
        ticks += _get_allowance(attempt) + int(2 * self._get_slowest_round_trip(attempt) / TICK_SECONDS)
        if attempt.is_wounded:  # An older transaction must not wait for a lengthened deadline.
            return ticks
        transactions = attempt.participation.transactions.values()
        return ticks * (1 + min((entry.vote_timeout_count for entry in transactions), default=0))

    def _get_slowest_round_trip(self, attempt: CoordinatorState) -> float:
        """Return the round-trip time of the slowest awaited peer that counts as slow, or 0.0."""
        peers = self._list_awaited_peers(attempt) if self._links.slow_nodes else ()
        return max(map(self._links.get_delay, peers), default=0.0)

    def abort_attempt(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        """End an attempt that has not been proposed, as soon as no batch can commit its write."""
        if attempt.is_bound:
            attempt.deferred_abort = attempt.deferred_abort or reason
            # Whoever waited for the ticket before that batch shared its locks has not wounded the batch.
            batch_id = attempt.participation.transactions[0].attempt_id
            assert batch_id is not None
            self._outbox.send(attempt.owner, Wound(batch_id[1]))
            return
        del self.collecting[attempt.participation.header.number]
        if not isinstance(reason, Diverted):
            self._outbox.counters["aborted_attempts"] += 1
        if isinstance(reason, Failed) and attempt.participation.header.batch is None:
            attempt.replies.awaited_members = tuple(self._list_awaited_peers(attempt))
        self._announce_abort(attempt, reason)

    def _announce_abort(self, attempt: CoordinatorState, reason: AbortReason) -> None:
        participation = attempt.participation
        attempt.enter_phase(CoordinatorPhase.ENDED)
        if not (participation.header.batch and participation.header.batch.is_transferred):
            self._absences.announce_abort(attempt, reason)  # It would name a member of another's write.
        if not participation.is_decided:
            self._attempts.discard_attempt(participation)
        if peers := self._list_informed_peers(attempt):
            for peer in peers:
                self._outbox.send(peer, Finished(participation.header.number))
            self._delivery.schedule_trim()
        attempt.policy.handle_abort(attempt, reason)

    def _list_informed_peers(self, attempt: CoordinatorState) -> list[str]:
        """Return the peers that may have a delta of `attempt`, as far as this one knows."""
        labels = [
            self._membership_view.group_labels[group] for group in attempt.participation.cascade.checksums
        ]
        groups = [*labels, *attempt.unbalanced_groups]
        members = (member for group in groups for member in self._groups[group].members)
        return list(dict.fromkeys([*attempt.votes, *members])) if groups else []

    def _record_vote(self, attempt: CoordinatorState, sender: str, vote: Vote) -> None:
        is_remote_conflict = vote.vote_type is VoteType.BLOCKED and sender != self._membership_view.name
        if is_remote_conflict and not attempt.non_yes_votes and attempt.participation.header.batch is None:
            self._hot_keys.record_conflict(attempt.participation.held_locks)
        self._order.observe_clock(vote.clock)
        if self._clock.now - attempt.participation.start_time > _LATE_VOTE_SECONDS:
            self._links.sample_node(sender)
        attempt.record_vote(sender, vote, self._groups)
        if vote.vote_type is not VoteType.BLOCKED:
            attempt.replies.votes.append((sender, self._clock.now, vote.step_mask))
        if (trace := attempt.participation.trace) and trace.votes:
            trace.votes.add_reply(sender)
        self.leads.announce_lead(attempt, sender, vote)

    def _evaluate(self, attempt: CoordinatorState) -> None:
        # With a wide group, a search for each vote would take quadratic time. Each tick makes one.
        may_fail = self._detector.unreachable and not attempt.wide_group_size
        if attempt.owner or (may_fail and self._abort_if_unreachable(attempt)):
            return
        if attempt.is_wounded and attempt.is_blocked():
            self._outbox.counters["wounded_attempts"] += 1
            self.abort_attempt(attempt, Conflict())
        elif (
            attempt.unbalanced_groups
            or self._membership_view.name not in attempt.votes
            or (attempt.granted_rounds and attempt.awaits_amendment())
        ):
            return
        elif attempt.non_yes_votes:
            if attempt.may_resolve_dissent():
                self._resolve_dissent(attempt)
        elif attempt.has_conditions and (revisions := attempt.list_open_conditions()):
            self._watch_revisions(attempt, revisions)
        elif not (participation := attempt.participation).needs_prepare:
            self._propose_commit(attempt)
        elif participation.execution is not None:
            self._attempts.prepare_session(
                participation, participation.execution, partial(self._handle_prepared, attempt)
            )

    def _handle_prepared(self, attempt: CoordinatorState, refusal: Refusal | None) -> None:
        if refusal is None:
            self._evaluate(attempt)
        else:
            self.abort_attempt(attempt, Failed(refusal))

    def _watch_revisions(self, attempt: CoordinatorState, revisions: PeerRevisions) -> None:
        """Learn of their commits from the witnesses, which is two hops sooner than from the voters."""
        if attempt.watch is None or not attempt.watch.covers_revisions(revisions):
            attempt.watch = WatchQuorum(revisions)
            for witness in self._view.home_witnesses:
                self._outbox.send(witness, Watch(attempt.participation.header.number, revisions))

    def _resolve_dissent(self, attempt: CoordinatorState) -> None:
        """Act on a quiescent attempt in which not every vote is yes."""
        header = attempt.participation.header
        if any(
            attempt.votes[peer].partial_release_count < count
            for peer, count in Counter(peer for peer, _ in attempt.partial_releases).items()
            if attempt.votes[peer].vote_type is VoteType.WAITING
        ):
            return  # A `Proceed` is unanswered.
        if unsettled_steps := attempt.list_unsettled_steps() or self._list_blocking_steps(attempt):
            return self.abort_attempt(attempt, StepsUnsettled(unsettled_steps))
        if self._withhold_after_refusal(attempt):
            return
        non_yes_votes = sorted(attempt.non_yes_votes.items())
        deferring = [peer for peer, _ in non_yes_votes if attempt.votes[peer].completing_peers is not None]
        if deferring:
            return self._release_deferring_peers(attempt, deferring)
        limits = dict.fromkeys(attempt.proceeded, _MAX_HINT_REPETITIONS)
        hints = [hint for peer, _ in non_yes_votes for hint in attempt.votes[peer].hints]
        if new_hints := tuple(hint for hint in hints if header.hints.count(hint) < limits.get(hint[0], 1)):
            self.abort_attempt(attempt, NeedsHints(new_hints))
        elif self._round_grants.grant_next_round(header.number, attempt.votes, attempt.granted_rounds):
            return
        elif waiting := [peer for peer, vote_type in non_yes_votes if vote_type is VoteType.WAITING]:
            self._release_waiting_peer(attempt, waiting)
        elif retracting := [peer for peer, vote_type in non_yes_votes if vote_type is VoteType.RETRACTED]:
            if self._recheck_votes(attempt):
                groups = {
                    get_group_name(group) for peer in retracting for group in attempt.votes[peer].checksums
                }
                refusal = create_non_convergence_refusal(retracting[0], groups)
                self.abort_attempt(attempt, Failed(_explain_non_convergence(attempt, refusal)))
        else:
            self._refuse_steps(attempt)

    def _list_blocking_steps(self, attempt: CoordinatorState) -> tuple[int, ...]:
        """Return the refused steps of a batch whose changes could have hidden what a waiting peer withholds.

        They caused no `VoteType.NO`: each is a probe, or its refusing peer withholds an earlier step.
        """
        header, votes = attempt.participation.header, attempt.votes
        if (batch := header.batch) is None:
            return ()
        order = ReleaseOrder(self._membership_view.alliance, header, votes)
        waiting = [peer for peer, kind in attempt.non_yes_votes.items() if kind is VoteType.WAITING]
        steps = {
            index
            for peer, vote in votes.items()
            for index, refusal in (vote.refusals or {}).items()
            if (index in batch.probes or (peer in waiting and refusal.code != AMENDMENT_PENDING))
            and attempt.participation.cascade.is_step_shared(index)
            and order.may_block_input(
                [peer], [each for each in waiting if votes[each].last_withheld_step >= index]
            )
        }
        return tuple(sorted(steps))

    def _refuse_steps(self, attempt: CoordinatorState) -> None:
        if self._recheck_votes(attempt):
            refusals = {
                index: _explain_non_convergence(attempt, refusal)
                for index, refusal in attempt.collect_refusals().items()
            }
            self.abort_attempt(attempt, StepsRefused(refusals))

    def _withhold_after_refusal(self, attempt: CoordinatorState) -> bool:
        """Return whether a refusing peer may have kept back the input that a waiting one awaits.

        Then only the changes that could end the refusal are released. Without any, the refusal is final.
        """
        header, votes = attempt.participation.header, attempt.votes
        refusing = [peer for peer, kind in attempt.non_yes_votes.items() if kind is VoteType.NO]
        if not refusing or header.hints or any(votes[peer].hints for peer in attempt.non_yes_votes):
            return False
        waiting = sorted(peer for peer, kind in attempt.non_yes_votes.items() if kind is VoteType.WAITING)
        refusals, probes = attempt.collect_refusals(), header.batch.probes if header.batch else ()
        last_withheld_step = max((votes[peer].last_withheld_step for peer in waiting), default=-1)
        steps = tuple(
            sorted(index for index in refusals if index <= last_withheld_step and index not in probes)
        )
        order = ReleaseOrder(self._membership_view.alliance, header, votes)
        if (
            not steps
            or len(waiting) + len(refusing) < len(attempt.non_yes_votes)
            or any(refusal.code == AMENDMENT_PENDING for refusal in refusals.values())
            or not order.may_block_input(refusing, waiting)
        ):
            return False
        if not set(waiting).isdisjoint(attempt.proceeded):
            return True  # A `Proceed` is unanswered.
        receivers = {
            peer: order.list_receivers_toward(peer, refusing)
            for peer in waiting
            if attempt.partial_releases.count((peer, False)) < _MAX_PARTIAL_RELEASES
        }
        if senders := [peer for peer in receivers if receivers[peer]]:
            peer = order.select_waiting_peer(senders)
            attempt.partial_releases += ((peer, False),)
            self._outbox.send(peer, Proceed(header.number, receivers=receivers[peer]))
        elif header.batch is not None:
            self.abort_attempt(attempt, StepsUnsettled(steps))
        else:
            self._refuse_steps(attempt)
        return True

    def _release_deferring_peers(self, attempt: CoordinatorState, deferring: list[str]) -> None:
        """This precedes every abort and amendment round, so a deferral acts only as a delay of deltas."""
        if not set(deferring).isdisjoint(attempt.undeferred):
            return
        header, votes = attempt.participation.header, attempt.votes
        order, peers = (
            ReleaseOrder(self._membership_view.alliance, header, votes),
            sorted(attempt.non_yes_votes),
        )
        only_waits = not header.hints and all(
            votes[peer].vote_type is VoteType.WAITING and not (votes[peer].hints or votes[peer].refusals)
            for peer in peers
        )
        if only_waits and (upstream_peers := order.list_upstream_peers(peers, deferring)):
            return self._release_waiting_peer(attempt, upstream_peers)
        for peer in order.select_deferring_peers(deferring):
            if not self._release_first_receivers(attempt, order, peer, only_deferred=True):
                attempt.undeferred += (peer,)
                self._outbox.send(peer, Proceed(header.number, only_deferred=True))

    def _release_first_receivers(
        self, attempt: CoordinatorState, order: ReleaseOrder, peer: str, *, only_deferred: bool
    ) -> bool:
        """Return whether `peer` is told to send only the changes that can reach another waiting peer."""
        header = attempt.participation.header
        if header.hints or (peer, only_deferred) in attempt.partial_releases:
            return False
        if receivers := order.list_first_receivers(peer, sorted(attempt.non_yes_votes)):
            attempt.partial_releases += ((peer, only_deferred),)
            self._outbox.send(peer, Proceed(header.number, only_deferred=only_deferred, receivers=receivers))
        return bool(receivers)

    def _release_waiting_peer(self, attempt: CoordinatorState, waiting: list[str]) -> None:
        """Send one of `waiting` a `Proceed`, unless an earlier one is unanswered."""
        header, votes = attempt.participation.header, attempt.votes
        unanswered = (peer for peer in attempt.proceeded_with_hints if votes[peer].awaited_peers)
        if set(waiting).isdisjoint((*attempt.proceeded, *unanswered)):
            order = ReleaseOrder(self._membership_view.alliance, header, votes)
            peer = order.select_waiting_peer(waiting)
            if self._release_first_receivers(attempt, order, peer, only_deferred=False):
                return
            keeps_hints = bool(votes[peer].awaited_peers) and any(hint[0] == peer for hint in header.hints)
            if keeps_hints:
                attempt.proceeded_with_hints += (peer,)
            else:
                attempt.proceeded += (peer,)
            self._outbox.send(peer, Proceed(header.number, keeps_hints))

    def _recheck_votes(self, attempt: CoordinatorState) -> bool:
        """Return whether all participants held their locks at one time. If that is unknown, ask them.

        A participant that seals or restarts releases its locks, so its deltas may be stale when refused.
        A single other one voted under this peer's first locks, unless they were shared with a predecessor.
        """
        if (batch := attempt.participation.header.batch) is not None and batch.is_transferred:
            return True  # Only a commit makes the refusal of a transferred write final.
        unchecked = self._list_unchecked_peers(attempt)
        has_later_locks = attempt.participation.predecessors or attempt.participation.cascade.input_count
        awaits_apply = any(vote.has_unapplied_predecessors for vote in attempt.votes.values())
        if not unchecked or (len(attempt.votes) <= 2 and not (has_later_locks or awaits_apply)):
            return True
        if not attempt.is_rechecking:
            attempt.is_rechecking = attempt.participation.is_rechecked = True
            for peer in unchecked:
                self._outbox.send(peer, Recheck(attempt.participation.header.number))
        return False

    def _list_unchecked_peers(self, attempt: CoordinatorState) -> list[str]:
        name = self._membership_view.name
        return [
            peer
            for peer, vote in attempt.votes.items()
            if vote.has_unapplied_predecessors or (peer != name and not vote.answers_recheck)
        ]

    def _propose_commit(self, attempt: CoordinatorState) -> None:
        participation, votes = attempt.participation, attempt.votes
        header = participation.header
        if not self._view.has_home_quorum(header.incarnations):
            is_outdated = header.incarnations != self._view.incarnations[self._view.home_set]
            reason = (
                Interrupted() if is_outdated else Failed(create_witness_refusal(self._membership_view.name))
            )
            self.abort_attempt(attempt, reason)
            return
        attempt.enter_phase(CoordinatorPhase.PROPOSED)
        if participation.trace:
            participation.trace.enter_phase("witnesses")
        self._proposed[header.number] = self.collecting.pop(header.number)
        self._floors.handle_proposal(attempt)
        record = CommitRecord(attempt.floor, {peer: vote.revision for peer, vote in votes.items()})
        self._consensus.decide_attempt(
            participation.attempt_id, header.incarnations, record, self._handle_decided
        )
        # The groups of unrelated writes would move the center, for as long as the key stays hot.
        if self._hot_keys.hosts and (header.batch is None or header.batch.host):
            groups = (self._groups[label] for vote in votes.values() for label in vote.checksums)
            if host := self._hot_keys.select_host(participation.held_locks, groups):
                for peer in votes:
                    self._outbox.send(peer, QueueHost(header.number, host))
        for transaction in participation.transactions.values():
            if transaction.on_proposal is not None:
                transaction.on_proposal(header.number, votes)
        attempt.policy.handle_proposal(attempt)

    def _handle_decided(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        attempt = self._proposed.pop(attempt_id[1])
        if record is None:
            self._outbox.counters["sealed_attempts"] += 1
            self._floors.handle_seal(attempt)
            self._announce_abort(attempt, Interrupted())
            return
        attempt.enter_phase(CoordinatorPhase.ENDED)
        self._outbox.counters["committed_attempts"] += 1
        self._floors.handle_commit(attempt)
        self.leads.record_slow_nodes(attempt)
        origins = [peer for peer, vote in attempt.votes.items() if vote.has_clients]
        self._delivery.deliver_commit(attempt_id, record, origins)
        attempt.replies.decision_time = self._clock.now
        committed, batch = self._delivery.unconfirmed[attempt_id[1]], attempt.participation.header.batch
        committed.replies = attempt.replies
        if batch is not None and batch.host and batch.tickets:
            committed.select_replies = attempt.select_delegated_replies
        attempt.policy.handle_commit(attempt)

    def _list_awaited_peers(self, attempt: CoordinatorState) -> Iterator[str]:
        if attempt.owner:
            yield attempt.owner
            return
        yield from attempt.non_yes_votes
        if attempt.is_rechecking:
            yield from self._list_unchecked_peers(attempt)
        for group in attempt.unbalanced_groups:
            members = self._groups[group].members
            missing = (
                list(filterfalse(attempt.votes.__contains__, members)) if attempt.wide_group_size else ()
            )
            yield from missing or members

    def _awaits_neighbour_report(self, attempt: CoordinatorState, peer: str) -> bool:
        """Only a neighbour of the unreachable `peer` can tell which steps of a queued batch need it."""
        age_ticks = self._clock.tick - attempt.participation.start_tick
        timeout_ticks = self._detector.timeout_ticks + 2 * self._clock.slack_ticks + _REPORT_MARGIN_TICKS
        is_recent = age_ticks < timeout_ticks and self._detector.probe_node(peer) < 2 * timeout_ticks
        return _is_queued_batch(attempt) and is_recent

    def _yield_if_suspected(self, attempt: CoordinatorState) -> bool:
        for peer in self._list_awaited_peers(attempt) if attempt.is_blocking and attempt.may_yield else ():
            if self._detector.is_suspected(peer, _get_allowance(attempt)):
                self._outbox.counters["yielded_attempts"] += 1
                self.abort_attempt(attempt, Yielded(peer))
                return True
        return False

    def _abort_if_unreachable(self, attempt: CoordinatorState) -> bool:
        detector, allowance = self._detector, _get_allowance(attempt)
        for peer in self._list_awaited_peers(attempt):
            if detector.is_unreachable(peer, allowance) and not self._awaits_neighbour_report(attempt, peer):
                self.abort_attempt(attempt, Failed(create_unreachable_refusal(peer)))
                return True
        return False


def _explain_non_convergence(attempt: CoordinatorState, refusal: Refusal) -> Refusal:
    """A member that refuses a row forwards none of it, which leaves the others with contradicting parts."""
    if refusal.code != NON_CONVERGENT or attempt.participation.header.batch is not None:
        return refusal
    others = (
        each for peer in sorted(attempt.votes) for each in (attempt.votes[peer].refusals or {}).values()
    )
    return next((each for each in others if each.code in RULE_CODES), refusal)
