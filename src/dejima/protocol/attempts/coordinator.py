"""The coordinator role: collects votes until an attempt is quiescent, and proposes its commit."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from dejima.protocol.attempts.executor import create_non_convergence_refusal, create_witness_refusal
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock, get_size_allowance
from dejima.protocol.decision.consensus import Consensus
from dejima.protocol.decision.delivery import Delivery
from dejima.protocol.decision.fencing import Fencing
from dejima.protocol.decision.witness_view import WitnessView
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.liveness import FailureDetector, create_unreachable_refusal
from dejima.protocol.membership.labels import GroupsByLabel, get_group_name
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import (
    Batch,
    Blocking,
    Finished,
    Floor,
    FloorRequest,
    Header,
    Hint,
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
from dejima.protocol.transactions.hot_keys import HotKeys
from dejima.protocol.transactions.table import Transaction
from dejima.protocol.witness_messages import CommitRecord
from dejima.transactions import Refusal

_MAX_HINT_REPETITIONS = 3
_PROBE_TICKS = 4
_REPORT_MARGIN_TICKS = 10
_VOTE_TIMEOUT_MARGIN_TICKS = 15
"""The vote deadline exceeds the unreachable timeout by this much, so that it catches only lost messages."""


class Abort(NamedTuple):
    """Why an attempt ended without a commit. With no field set, another attempt may well succeed."""

    is_withdrawn: bool = False
    """It involved no other peer, and its writes have been dealt with."""
    failure: Refusal | None = None
    """Applies to the attempt as a whole."""
    failed_steps: tuple[int, ...] = ()
    """The steps that would meet `failure` by themselves too."""
    refusals: dict[int, Refusal] | None = None
    """By step index, at quiescence."""
    hints: tuple[Hint, ...] = ()
    suspect: str = ""
    """Another attempt is useless until this peer answers."""


class AttemptListener(Protocol):
    def handle_proposal(self, attempt: "CoordinatorState") -> None:
        """All votes are yes, and the commit record is on its way to the witnesses."""

    def handle_commit(self, attempt: "CoordinatorState") -> None: ...

    def handle_abort(self, attempt: "CoordinatorState", abort: Abort) -> None: ...


@dataclass(slots=True, eq=False)
class CoordinatorState:
    participation: ParticipantState
    listener: AttemptListener
    votes: dict[str, Vote] = field(default_factory=dict)
    non_yes_votes: dict[str, VoteType] = field(default_factory=dict)
    """Peers whose latest vote is not yes."""
    unbalanced_groups: dict[str, None] = field(default_factory=dict)
    """Groups whose members have not all reported the same checksum."""
    floor: int = 0
    row_count: int = 0
    progress_tick: int = 0
    is_wounded: bool = False
    may_yield: bool = False
    """Whether to abort, for the sake of the transactions that it blocks, when a peer is only suspected."""
    is_blocking: bool = False
    is_rechecking: bool = False
    proceeded: tuple[str, ...] = ()
    """Peers that were told to stop withholding changes."""

    def collect_refusals(self) -> dict[int, Refusal]:
        """Return one refusal per refused step, preferring the peer with the lowest name."""
        refusals: dict[int, Refusal] = {}
        for peer in sorted(self.votes, reverse=True):
            refusals.update(self.votes[peer].refusals or {})
        return refusals


@dataclass(eq=False)
class Coordinator:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _view: WitnessView
    _fencing: Fencing
    _consensus: Consensus
    _hot_keys: HotKeys
    _attempts: AttemptTable
    _participant: Participant
    _delivery: Delivery

    def __post_init__(self) -> None:
        self._groups = GroupsByLabel()
        self.collecting: dict[int, CoordinatorState] = {}
        """Attempts that this peer may still abort, or promise a floor for."""
        self._proposed: dict[int, CoordinatorState] = {}
        self._clock.add_timer(self._handle_tick)

    def start_attempt(
        self,
        requests: list[Transaction],
        priority: int,
        listener: AttemptListener,
        hints: tuple[Hint, ...] = (),
        batch: Batch | None = None,
    ) -> CoordinatorState:
        incarnations = self._view.incarnations[self._view.home_set]
        number = self._fencing.create_identifier()
        header = Header(
            self._roster.name, number, priority, incarnations, hints, batch, self._attempts.create_timestamp()
        )
        participation = self._participant.join_attempt(header, dict(enumerate(requests)))
        for request in requests:
            request.attempt_id = participation.attempt_id
        attempt = self.collecting[number] = CoordinatorState(participation, listener)
        return attempt

    def handle_vote(self, sender: str, vote: Vote) -> None:
        attempt = self.collecting.get(vote.number)
        if attempt is None:
            self._delivery.answer_query(sender, vote.number)
            return
        for group in vote.checksums:
            if sender not in self._groups[group].members:
                raise ProtocolViolationError(f"{sender} votes on group {group!r}, of which it is no member")
        previous = attempt.votes.get(sender)
        if previous is not None and previous.sequence >= vote.sequence:
            return
        if vote.verdict is VoteType.ABORTED:
            attempt.votes[sender] = vote  # The sender keeps its locks until it is told of the abort.
            self.abort_attempt(
                attempt, Abort(failure=(vote.refusals or {}).get(0), failed_steps=vote.failed_steps)
            )
        elif previous is not None and not previous.checksums.keys() <= vote.checksums.keys():
            self.abort_attempt(attempt, Abort())  # The participant restarted and forgot deltas.
        else:
            self._record_vote(attempt, sender, vote)
            self._evaluate(attempt)

    def handle_progress(self, sender: str, progress: Progress) -> None:
        if (attempt := self.collecting.get(progress.number)) is not None:
            attempt.progress_tick = self._clock.tick

    def handle_wound(self, sender: str, wound: Wound) -> None:
        attempt = self.collecting.get(wound.number)
        if attempt is not None:
            attempt.is_wounded = True
            self._evaluate(attempt)

    def handle_blocking(self, sender: str, message: Blocking) -> None:
        if (attempt := self.collecting.get(message.number)) is not None:
            attempt.is_blocking = True

    def handle_query(self, sender: str, query: Query) -> None:
        self._delivery.answer_query(sender, query.number)
        consensus = self._consensus
        is_stalled = consensus.is_stalled and (self._roster.name, query.number) in consensus.instances
        if is_stalled or not self._fencing.is_registered:
            self._outbox.send(sender, Stalled(query.number))

    def handle_queue_host(self, sender: str, message: QueueHost) -> None:
        participation = self._attempts.participations.get((sender, message.number))
        if participation is not None and message.host in self._roster.alliance.peers:
            self._hot_keys.record_conflict(participation.held_locks, message.host)

    def handle_floor_request(self, sender: str, request: FloorRequest) -> None:
        if (attempt := self.collecting.get(request.number)) is not None:
            attempt.floor = max(attempt.floor, request.timestamp)
        elif (attempt := self._proposed.get(request.number)) is None:
            self._delivery.answer_query(sender, request.number)
            return
        self._outbox.send(sender, Floor(request.number, attempt.floor))

    def _handle_tick(self) -> None:
        tick = self._clock.tick
        for attempt in list(self.collecting.values()):
            participation = attempt.participation
            if not participation.cascade.checksums:
                participation.start_tick = tick  # It waits for a local lock, and no message can be lost.
            age_ticks = tick - participation.start_tick - self._clock.slack_ticks
            if age_ticks < _PROBE_TICKS:
                continue
            for peer in self._list_awaited_peers(attempt):
                self._detector.probe_node(peer)
            timeout_ticks = (
                self._detector.timeout_ticks + self._clock.slack_ticks + _VOTE_TIMEOUT_MARGIN_TICKS
            )
            timeout_ticks += get_size_allowance(attempt.row_count)
            if not attempt.is_wounded:  # An older transaction must not wait for a lengthened deadline.
                timeout_ticks *= 1 + min(
                    (entry.vote_timeout_count for entry in participation.requests.values()), default=0
                )
            is_expired = min(age_ticks, tick - attempt.progress_tick) > timeout_ticks
            if not (self._abort_if_unreachable(attempt) or self._yield_if_suspected(attempt)) and is_expired:
                self._outbox.counters["vote_timeouts"] += 1
                for request in participation.requests.values():
                    request.vote_timeout_count += 1
                self.abort_attempt(attempt, Abort())

    def abort_attempt(self, attempt: CoordinatorState, abort: Abort) -> None:
        participation = attempt.participation
        number = participation.header.number
        del self.collecting[number]
        if participation.is_decided:
            attempt.listener.handle_abort(attempt, Abort(is_withdrawn=True))
        else:
            self._outbox.counters["aborted_attempts"] += 1
            self._announce_abort(attempt, abort)

    def _announce_abort(self, attempt: CoordinatorState, abort: Abort) -> None:
        participation = attempt.participation
        self._attempts.discard_attempt(participation)
        labels = [self._roster.group_labels[group] for group in participation.cascade.checksums]
        if groups := [*labels, *attempt.unbalanced_groups]:
            members = (member for group in groups for member in self._groups[group].members)
            for peer in dict.fromkeys([*attempt.votes, *members]):
                self._outbox.send(peer, Finished(participation.header.number))
            self._delivery.schedule_trim()
        attempt.listener.handle_abort(attempt, abort)

    def _record_vote(self, attempt: CoordinatorState, sender: str, vote: Vote) -> None:
        votes = attempt.votes
        votes[sender] = vote
        attempt.row_count = max(attempt.row_count, vote.row_count)
        if vote.verdict is not VoteType.YES:
            is_remote_conflict = vote.verdict is VoteType.BLOCKED and sender != self._roster.name
            if (
                is_remote_conflict
                and not attempt.non_yes_votes
                and attempt.participation.header.batch is None
            ):
                self._hot_keys.record_conflict(attempt.participation.held_locks)
            attempt.non_yes_votes[sender] = vote.verdict
        elif attempt.non_yes_votes:
            attempt.non_yes_votes.pop(sender, None)
        for group, checksum in vote.checksums.items():
            for member in self._groups[group].members:
                if member not in votes or votes[member].checksums.get(group) != checksum:
                    attempt.unbalanced_groups[group] = None
                    break
            else:
                attempt.unbalanced_groups.pop(group, None)

    def _evaluate(self, attempt: CoordinatorState) -> None:
        if self._detector.unreachable and self._abort_if_unreachable(attempt):
            return
        if attempt.non_yes_votes and VoteType.BLOCKED in attempt.non_yes_votes.values():
            # A wounded attempt that waits for nothing is about to finish, so it cannot be in a deadlock.
            if attempt.is_wounded:
                self._outbox.counters["wounded_attempts"] += 1
                self.abort_attempt(attempt, Abort())
        elif not attempt.unbalanced_groups and self._roster.name in attempt.votes:
            if attempt.non_yes_votes:
                self._resolve_dissent(attempt)
            else:
                self._propose_commit(attempt)

    def _resolve_dissent(self, attempt: CoordinatorState) -> None:
        """Act on a quiescent attempt in which not every vote is yes."""
        header = attempt.participation.header
        non_yes_votes = sorted(attempt.non_yes_votes.items())
        limits = dict.fromkeys(attempt.proceeded, _MAX_HINT_REPETITIONS)
        hints = [hint for peer, _ in non_yes_votes for hint in attempt.votes[peer].hints]
        if new_hints := tuple(hint for hint in hints if header.hints.count(hint) < limits.get(hint[0], 1)):
            self.abort_attempt(attempt, Abort(hints=new_hints))
        elif waiting := [peer for peer, verdict in non_yes_votes if verdict is VoteType.WAITING]:
            if set(waiting).isdisjoint(attempt.proceeded):
                # A repeated hint shows that an earlier attempt released its peer too soon.
                peer = min(
                    waiting,
                    key=lambda name: max(
                        header.hints.count(hint) for hint in header.hints if hint[0] == name
                    ),
                )
                attempt.proceeded += (peer,)
                self._outbox.send(peer, Proceed(header.number))
        elif retracting := [peer for peer, verdict in non_yes_votes if verdict is VoteType.RETRACTED]:
            if self._recheck_votes(attempt):
                groups = {
                    get_group_name(group) for peer in retracting for group in attempt.votes[peer].checksums
                }
                self.abort_attempt(
                    attempt, Abort(failure=create_non_convergence_refusal(retracting[0], groups))
                )
        elif self._recheck_votes(attempt):
            self.abort_attempt(attempt, Abort(refusals=attempt.collect_refusals()))

    def _recheck_votes(self, attempt: CoordinatorState) -> bool:
        """Return whether all participants held their locks at one time. If that is unknown, ask them.

        A participant that seals or restarts releases its locks, so its deltas may be stale when refused.
        """
        unchecked = self._list_unchecked_peers(attempt)
        if len(attempt.votes) <= 2 or not unchecked:
            return True
        if not attempt.is_rechecking:
            attempt.is_rechecking = True
            for peer in unchecked:
                self._outbox.send(peer, Recheck(attempt.participation.header.number))
        return False

    def _list_unchecked_peers(self, attempt: CoordinatorState) -> list[str]:
        name = self._roster.name
        return [peer for peer, vote in attempt.votes.items() if peer != name and not vote.answers_recheck]

    def _propose_commit(self, attempt: CoordinatorState) -> None:
        participation, votes = attempt.participation, attempt.votes
        header = participation.header
        if not self._view.has_home_quorum(header.incarnations):
            is_outdated = header.incarnations != self._view.incarnations[self._view.home_set]
            failure = None if is_outdated else create_witness_refusal(self._roster.name)
            self.abort_attempt(attempt, Abort(failure=failure))
            return
        self._proposed[header.number] = self.collecting.pop(header.number)
        attempt.floor = max(attempt.floor, *[vote.proposal for vote in votes.values()])
        record = CommitRecord(attempt.floor, {peer: vote.revision for peer, vote in votes.items()})
        self._consensus.decide_attempt(
            participation.attempt_id, header.incarnations, record, self._handle_decided
        )
        if self._hot_keys.hosts:
            groups = (self._groups[label] for vote in votes.values() for label in vote.checksums)
            if host := self._hot_keys.select_host(participation.held_locks, groups):
                for peer in votes:
                    self._outbox.send(peer, QueueHost(header.number, host))
        attempt.listener.handle_proposal(attempt)

    def _handle_decided(self, attempt_id: AttemptId, record: CommitRecord | None) -> None:
        attempt = self._proposed.pop(attempt_id[1])
        if record is None:
            self._outbox.counters["sealed_attempts"] += 1
            self._announce_abort(attempt, Abort())
            return
        self._outbox.counters["committed_attempts"] += 1
        origins = [peer for peer, vote in attempt.votes.items() if vote.has_clients]
        self._delivery.deliver_commit(attempt_id, record, origins)
        attempt.listener.handle_commit(attempt)

    def _list_awaited_peers(self, attempt: CoordinatorState) -> Iterator[str]:
        yield from attempt.non_yes_votes
        if attempt.is_rechecking:
            yield from self._list_unchecked_peers(attempt)
        for group in attempt.unbalanced_groups:
            yield from self._groups[group].members

    def _awaits_neighbour_report(self, attempt: CoordinatorState, peer: str) -> bool:
        """Only a neighbour of the unreachable `peer` can tell which steps of a queued batch need it."""
        participation = attempt.participation
        batch, age_ticks = participation.header.batch, self._clock.tick - participation.start_tick
        timeout_ticks = self._detector.timeout_ticks + 2 * self._clock.slack_ticks + _REPORT_MARGIN_TICKS
        is_recent = age_ticks < timeout_ticks and self._detector.probe_node(peer) < 2 * timeout_ticks
        return batch is not None and bool(batch.host) and is_recent

    def _yield_if_suspected(self, attempt: CoordinatorState) -> bool:
        for peer in self._list_awaited_peers(attempt) if attempt.is_blocking and attempt.may_yield else ():
            if self._detector.is_suspected(peer, get_size_allowance(attempt.row_count)):
                self._outbox.counters["yielded_attempts"] += 1
                self.abort_attempt(attempt, Abort(suspect=peer))
                return True
        return False

    def _abort_if_unreachable(self, attempt: CoordinatorState) -> bool:
        detector, allowance = self._detector, get_size_allowance(attempt.row_count)
        for peer in self._list_awaited_peers(attempt):
            if detector.is_unreachable(peer, allowance) and not self._awaits_neighbour_report(attempt, peer):
                self.abort_attempt(attempt, Abort(failure=create_unreachable_refusal(peer)))
                return True
        return False
