"""The state of one attempt at its coordinator, its legal transitions, and the reasons for an abort."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Protocol

from msgspec import Struct

from dejima.config.model import MIN_WIDE_GROUP_SIZE
from dejima.engine.amendments.versions import AMENDMENT_PENDING
from dejima.engine.interface import PUTBACK_MISMATCH, Trial
from dejima.model.transactions import MemberReplies, Refusal
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.consensus.watches import WatchQuorum
from dejima.protocol.consensus.witness_messages import PeerRevisions
from dejima.protocol.interface import InvalidStateError, check_invariants
from dejima.protocol.membership.labels import GroupsByLabel
from dejima.protocol.messages import Hint, Vote, VoteType
from dejima.protocol.refusals import NON_CONVERGENT


class Conflict(Struct):
    """The attempt had to give up its locks, or did not take them. Nothing is wrong with its writes."""


class Interrupted(Struct):
    """A message was lost, a participant restarted, or a predecessor aborted."""

    is_vote_timeout: bool = False


class Failed(Struct):
    """Another attempt with the same steps would end with `refusal` too."""

    refusal: Refusal
    steps: tuple[int, ...] = ()
    """The steps that are known to meet `refusal` by themselves."""


class StepsRefused(Struct):
    """At quiescence, some participant refuses steps that others have run."""

    refusals: dict[int, Refusal]


class StepsUnsettled(Struct):
    """The refusals of `steps` are not final before a `Proceed`, which could disclose them or later ones."""

    steps: tuple[int, ...]


class NeedsHints(Struct):
    """A participant sent a change too early."""

    hints: tuple[Hint, ...]


class Yielded(Struct):
    """The attempt blocked others while `suspect` was silent."""

    suspect: str


class Diverted(Struct):
    """The write needs a hot key, whose queue is at `host`."""

    host: str


AbortReason = (
    Conflict | Interrupted | Failed | StepsRefused | StepsUnsettled | NeedsHints | Yielded | Diverted
)


class BatchPolicy(Protocol):
    """Whatever selected the steps of an attempt. All methods but the last have defaults."""

    def check_trial(self, attempt: "CoordinatorState", trial: Trial) -> AbortReason | None:
        """Return a reason to abort before any other peer learns of `attempt`."""
        return None

    def handle_local_commit(self, attempt: "CoordinatorState") -> None:
        """The attempt changed no shared table."""
        return

    def handle_proposal(self, attempt: "CoordinatorState") -> None:
        """All votes are yes, and the commit record is on its way to the witnesses."""
        return

    def handle_commit(self, attempt: "CoordinatorState") -> None:
        return

    def handle_abort(self, attempt: "CoordinatorState", reason: AbortReason) -> None: ...


class CoordinatorPhase(Enum):
    PRIVATE = auto()
    """No other node knows the attempt, whose number is provisional."""
    COLLECTING = auto()
    PROPOSED = auto()
    """The witnesses decide. The coordinator may neither abort nor raise the floor."""
    ENDED = auto()

    __hash__ = object.__hash__


_TRANSITIONS: dict[CoordinatorPhase, tuple[CoordinatorPhase, ...]] = {
    CoordinatorPhase.PRIVATE: (CoordinatorPhase.COLLECTING, CoordinatorPhase.ENDED),
    CoordinatorPhase.COLLECTING: (CoordinatorPhase.PROPOSED, CoordinatorPhase.ENDED),
    CoordinatorPhase.PROPOSED: (CoordinatorPhase.ENDED,),
    CoordinatorPhase.ENDED: (),
}


@dataclass(slots=True, eq=False)
class CoordinatorState:
    participation: ParticipantState
    policy: BatchPolicy
    replies: MemberReplies
    phase: CoordinatorPhase = CoordinatorPhase.PRIVATE
    votes: dict[str, Vote] = field(default_factory=dict)
    non_yes_votes: dict[str, VoteType] = field(default_factory=dict)
    """Peers whose latest vote is not yes."""
    unbalanced_groups: dict[str, None] = field(default_factory=dict)
    """Groups whose members have not all reported the same checksum."""
    has_conditions: bool = False
    """Whether some vote has been conditional."""
    watch: WatchQuorum | None = None
    floor: int = 0
    sent_floors: dict[str, int] = field(default_factory=dict)
    """The last floor that `FloorPublisher` has sent to each voter."""
    has_floor_request: bool = False
    proposal_time: float = 0.0
    progress_tick: int = 0
    """When a participant last reported that it is still working."""
    wide_group_size: int = 0
    """The member count of the largest wide group that a vote has named, or 0."""
    last_voter_tick: int = 0
    """With a wide group, when the first vote of some peer last arrived."""
    is_wounded: bool = False
    may_yield: bool = False
    """Whether to abort, for the sake of the transactions that it blocks, when a peer is only suspected."""
    is_blocking: bool = False
    is_rechecking: bool = False
    proceeded: tuple[str, ...] = ()
    """Peers that were told to stop withholding changes."""
    proceeded_with_hints: tuple[str, ...] = ()
    """Peers that were told to withhold only what their hints name."""
    undeferred: tuple[str, ...] = ()
    """Peers that were told to send the changes that they defer."""
    partial_releases: tuple[tuple[str, bool], ...] = ()
    """The peer and `only_deferred` of each `Proceed` with `receivers`."""
    granted_rounds: dict[str, int] = field(default_factory=dict)
    """The last round of amendments that each peer was granted."""
    owner: str = ""
    """The peer whose batch has used this attempt as a ticket. The attempt itself is then never proposed."""
    is_bound: bool = False
    """A batch of `owner` that is undecided here has the write."""
    deferred_abort: AbortReason | None = None
    """Takes effect once that batch has ended without the write."""

    def awaits_amendment(self) -> bool:
        return any(self.votes[peer].granted_round < number for peer, number in self.granted_rounds.items())

    def enter_phase(self, phase: CoordinatorPhase) -> None:
        if phase not in _TRANSITIONS[self.phase]:
            attempt_id = self.participation.attempt_id
            raise InvalidStateError(
                f"the coordinator of attempt {attempt_id} cannot go from {self.phase.name} to {phase.name}"
            )
        self.phase = phase

    def record_vote(self, sender: str, vote: Vote, groups: GroupsByLabel) -> None:
        votes = self.votes
        votes[sender] = vote
        if vote.conditions:
            self.has_conditions = True
        if vote.vote_type is not VoteType.YES:
            self.non_yes_votes[sender] = vote.vote_type
        elif self.non_yes_votes:
            self.non_yes_votes.pop(sender, None)
        for group, checksum in vote.checksums.items():
            members = groups[group].members
            if len(members) >= MIN_WIDE_GROUP_SIZE:
                self.wide_group_size = max(self.wide_group_size, len(members))
            if len(votes) < len(members):
                self.unbalanced_groups[group] = None
                continue
            for member in members:
                if member not in votes or votes[member].checksums.get(group) != checksum:
                    self.unbalanced_groups[group] = None
                    break
            else:
                self.unbalanced_groups.pop(group, None)

    def list_open_conditions(self) -> PeerRevisions:
        """Return the revisions that the votes depend on, unless all are known to have committed."""
        revisions = [(peer, revision) for peer, vote in self.votes.items() for revision in vote.conditions]
        is_committed = (
            self.watch is not None and self.watch.timestamp and self.watch.covers_revisions(revisions)
        )
        return [] if is_committed else revisions

    def may_resolve_dissent(self) -> bool:
        """Return whether the votes justify a reaction. Only a `Proceed` may precede open conditions."""
        vote_types = set(self.non_yes_votes.values())
        if VoteType.BLOCKED in vote_types:
            return False
        return not self.list_open_conditions() or (
            vote_types == {VoteType.WAITING}
            and not any(vote.refusals or vote.hints for vote in self.votes.values())
        )

    def list_unsettled_steps(self) -> tuple[int, ...]:
        """Return the steps of a batch for which a peer does not forward a later step that one withholds.

        The changes that it does not forward may hide what the waiting peer withholds. So may those of the
        refused step itself if its inputs contradict each other: only outside a batch are they forwarded.
        """
        participation, vote_types = self.participation, self.non_yes_votes.values()
        batch, execution = participation.header.batch, participation.execution
        if batch is None or execution is None or VoteType.WAITING not in vote_types:
            return ()
        if VoteType.RETRACTED in vote_types:
            return tuple(execution.results)
        refused = filter(participation.cascade.is_step_shared, self.collect_refusals().keys() - batch.probes)
        if not (steps := tuple(sorted(refused))):
            return ()
        refusals = (vote.refusals.get(steps[0]) for vote in self.votes.values() if vote.refusals)
        is_contradicted = any(each and each.code in (NON_CONVERGENT, PUTBACK_MISMATCH) for each in refusals)
        first_unsafe_step = steps[0] if is_contradicted else steps[0] + 1
        waiting = (vote for vote in self.votes.values() if vote.vote_type is VoteType.WAITING)
        return steps if any(vote.last_withheld_step >= first_unsafe_step for vote in waiting) else ()

    def is_blocked(self) -> bool:
        """Return whether the attempt may be in a deadlock. Any other is about to finish."""
        if VoteType.BLOCKED in self.non_yes_votes.values():
            return True
        return any(self.votes[peer].is_overdue for peer, _ in self.list_open_conditions())

    def collect_refusals(self) -> dict[int, Refusal]:
        """Return one refusal per refused step, preferring the peer with the lowest name.

        A pending amendment comes first: a probe gets no round, and the others may accept the amended row.
        """
        refusals: dict[int, Refusal] = {}
        for peer in sorted(self.votes, reverse=True):
            for index, refusal in (self.votes[peer].refusals or {}).items():
                if index not in refusals or refusals[index].code != AMENDMENT_PENDING:
                    refusals[index] = refusal
        return refusals

    def select_replies(self, steps: Iterable[int]) -> dict[int, MemberReplies]:
        """An origin must not learn which members the other writes of the batch have reached (P6)."""
        step_sets = [(peer, set(vote.steps)) for peer, vote in self.votes.items()]
        members = {index: tuple([peer for peer, each in step_sets if index in each]) for index in steps}
        replies = {names: self.replies.select_members(names) for names in set(members.values())}
        return {index: replies[names] for index, names in members.items()}

    def select_delegated_replies(self, origin: str) -> dict[int, MemberReplies]:
        batch = self.participation.header.batch
        assert batch is not None
        return self.select_replies(index for index, (_, path) in batch.tickets.items() if path[0] == origin)

    def validate_state(self) -> None:
        participation, is_private = self.participation, self.phase is CoordinatorPhase.PRIVATE
        vote_types = {peer: vote.vote_type for peer, vote in self.votes.items() if vote.vote_type}
        is_proposed = self.phase is CoordinatorPhase.PROPOSED
        are_one_shot = [entry.session is None for entry in participation.transactions.values()]
        check_invariants(
            (participation.attempt_id, self.phase),
            interactive_steps_come_first=are_one_shot == sorted(are_one_shot),
            is_open=self.phase is not CoordinatorPhase.ENDED,
            private_attempt_has_no_delta=not (is_private and participation.cascade.checksums),
            non_yes_votes_match_votes=self.non_yes_votes == vote_types,
            ticket_has_no_revision=not (self.owner and (is_proposed or participation.revisions)),
            proposal_is_unconditional=not (is_proposed and self.list_open_conditions()),
            proposal_is_unanimous=not (is_proposed and (vote_types or self.unbalanced_groups)),
        )
