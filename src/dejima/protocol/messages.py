"""The messages between peers.

`number` identifies an attempt together with its coordinator, which is the sender or the receiver unless the
message names it. Only `Delta`, `ChunkReply`, `Delegate` and the group messages hold anything derived from
rows, and they travel between members of one group.
"""

from collections.abc import Sequence
from enum import IntEnum

from msgspec import Struct

from dejima.config.levels import MIN_PROTOCOL_LEVEL
from dejima.config.model import Group
from dejima.engine.copies.range_digests import KeyRanges, RangeSummary
from dejima.engine.keys.key_changes import KeyHistory
from dejima.model.changes import Row, RowChange, RowUpdate, SideEffect
from dejima.model.transactions import MemberReplies, Refusal
from dejima.protocol.consensus.witness_messages import WitnessMessage
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.receipt_messages import ReceiptMessage
from dejima.protocol.recovery_messages import RecoveryMessage
from dejima.protocol.reservation_messages import ReservationMessage
from dejima.protocol.suspension_messages import SuspensionMessage

Hint = tuple[str, str, int]
"""A peer, and its digests of a shape to withhold and of the count of changed cells that ends the wait."""


class _Message(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


# Propagation and commit, between peers.


class Batch(_Message):
    """Describes an attempt that runs several writes, with one step for each."""

    host: str
    """The host of the contention queue that granted the turn, or "" for coalesced writes."""
    is_contended: bool
    probes: frozenset[int]
    """Steps that every peer evaluates and then undoes."""
    tickets: dict[int, tuple[int, tuple[str, ...]]]
    """For each delegated step, its ticket and the peers that must run their own form of it."""
    is_transferred: bool = False
    """The coordinator has taken each step from its origin's attempt, whose number is the step's ticket.

    A delta of such a batch has only the `probes` and `tickets` of its own steps.
    """


COALESCED_BATCH = Batch("", False, frozenset(), {})


class Header(_Message):
    coordinator: str
    number: int
    priority: int
    """Lower is older, and wins conflicts."""
    incarnations: tuple[int, ...]
    """Of the coordinator's witnesses, as known before the attempt began."""
    hints: tuple[Hint, ...] = ()
    batch: Batch | None = None
    timestamp: int = 0
    """When the attempt began."""
    round_trip_ms: int = 0
    """Of the coordinator's links, if it or a peer that forwarded this header has found them slow."""
    may_follow_younger: bool = False
    """Whether the attempt may pipeline on a younger one. If that causes a deadlock, both abort."""
    clock_offset_seconds: int = 0
    """See `Commit.clock_offset_seconds`."""
    protocol_level: int = MIN_PROTOCOL_LEVEL
    """The coordinator's when the attempt began. It holds at every participant, also across a raise."""
    retry_limit: int = 0
    """How often a write may be repeated for an unavailable member. Peers that can avoid one set it."""
    may_transfer: bool = False
    """Whether a receiver of the coordinator's first deltas may run the writes in a batch of its own."""
    lead_microseconds: int = 0
    """How long after `timestamp` the coordinator expects to propose the commit."""
    may_seal_early: bool = False
    """Whether an abort costs only a retry, so that one unanswered `FloorRequest` justifies a seal."""


class Delta(_Message, tag=1):
    header: Header
    group: str
    fingerprint: int
    tag: int
    """A random identifier of the sender's revision."""
    ancestors: tuple[int, ...]
    """The tags of all deltas that this one was derived from."""
    steps: dict[int, list[RowChange]]
    key_digests: dict[int, bytes] | None = None
    """By step index, for the keyed writes of the sender's own clients."""
    amendable_steps: tuple[int, ...] = ()
    """The steps that no third peer has yet, whose `EARLY_ROUND` the coordinator grants to the receiver."""
    side_effects: tuple[tuple[int, SideEffect, Sequence[Row] | None], ...] = ()
    """Each has a step index and an item of its `Accepted.side_effects` for `group`."""
    is_only_delta: bool = False
    """With `Header.may_transfer`: the sender has sent no changes to another member or group."""
    provisional_steps: tuple[int, ...] = ()
    """The steps with a value that the sender may still retract. A receiver withholds what they cause."""


class DeltaOffer(_Message, tag=70):
    """Stands for a delta of a large transaction. The receiver requests its changes chunk by chunk."""

    delta: Delta
    stream_tag: int
    """The `tag` of the chunk requests."""
    chunk_count: int
    is_complete: bool
    """If not, `delta` only announces one, and its header has no number."""


class ChunkRequest(_Message, tag=71):
    group: str
    tag: int
    index: int


class ChunkReply(_Message, tag=72):
    group: str
    tag: int
    index: int
    chunk: bytes
    """Empty if the sender no longer has the delta."""


class Progress(_Message, tag=73):
    """The sender is still working on this attempt, so its vote is not lost."""

    number: int
    is_queued: bool = False
    """It waits for a batch of a contended range. That is no lock wait, so it wounds nobody."""
    is_stalled: bool = False
    """That range commits nothing."""


class VoteType(IntEnum):
    YES = 0
    """A prepare record is durable, and the net change of each group is exactly what it was told."""
    NO = 1
    """A step that other peers have run is refused. Provisional until quiescence."""
    WAITING = 2
    """Withholding changes that a later input may replace."""
    RETRACTED = 3
    """A late input invalidated a delta that was already sent."""
    BLOCKED = 4
    """Waiting for a lock, or with a refusal, for the decision of a pipelined predecessor."""
    ABORTED = 5
    """This attempt cannot commit, whatever else arrives."""


class Vote(_Message, tag=2):
    number: int
    sequence: int
    """A vote replaces the sender's votes with a lower sequence."""
    vote_type: VoteType
    checksums: dict[str, int]
    """Per group label, the XOR of the tags of the deltas sent and consumed."""
    revision: int = 0
    proposal: int = 0
    clock: int = 0
    """The sender's time in microseconds. Unlike `proposal`, it has no lead."""
    has_clients: bool = False
    refusals: dict[int, Refusal] | None = None
    hints: tuple[Hint, ...] = ()
    answers_recheck: bool = False
    step_mask: int = 0
    """Of coalesced writes, one bit for each that the sender takes part in."""
    failed_steps: tuple[int, ...] = ()
    """Of an aborted batch, the steps that are known to need an unavailable group."""
    awaited_peers: tuple[str, ...] = ()
    """The neighbors whose input could hide what the sender withholds."""
    conditions: tuple[int, ...] = ()
    """A yes vote counts only once these revisions of the sender's undecided predecessors have committed."""
    is_overdue: bool = False
    """The sender has waited so long for `conditions` that it may be in a deadlock."""
    granted_round: int = 0
    """Of the last `RoundGrant` that the sender has received."""
    has_unapplied_predecessors: bool = False
    """A rejection must wait for them. It has no timestamp that would order it after them."""
    completing_peers: tuple[str, ...] | None = None
    """Set while the sender defers changes: the neighbors that are known to be able to complete them."""
    pending_receivers: tuple[str, ...] = ()
    """The neighbors that would get what the sender withholds or defers."""
    partial_release_count: int = 0
    """How many `Proceed` messages with `receivers` the sender has received."""
    retry_limit: int = 0
    """That of the sender's `Header`."""
    steps: tuple[int, ...] = ()
    """Of a batch with transferred or delegated writes, those that the sender takes part in."""
    last_withheld_step: int = 0
    """Of a `WAITING` vote, the highest index of a step with changes that the sender withholds or defers."""
    needs_floors: bool = False
    """The sender has so many attempts that this one would delay a commit once `proposal` is outdated."""


class Decision(_Message, tag=3):
    """The attempt committed. The receiver applies `revision` and confirms."""

    number: int
    timestamp: int
    revision: int
    clock: int = 0
    """As in `Vote`."""


class Confirm(_Message, tag=4):
    """The sender has applied the attempt. Its log and mirror hold its commits up to `position`."""

    number: int
    position: bytes
    """Encrypted: see `dejima.protocol.sequencer.positions`."""


class Finished(_Message, tag=5):
    """The attempt aborted, or every participant of the receiver's writes has applied it."""

    number: int
    steps: tuple[int, ...] = ()
    """If not empty, it committed, and only these steps are known to be applied everywhere."""
    replies: dict[int, MemberReplies] | None = None
    """By transferred or delegated write of the receiver, the replies of the members that it reached."""


class Rejected(_Message, tag=38):
    """A write of the sender's client has ended with a rejection by the receiver, which counts it."""

    code: str
    rule: str
    """The message of a `reject` rule, or "" for any other code."""


class Unavailable(_Message, tag=28):
    """The attempt is about to abort because `member` is unavailable."""

    number: int
    member: str


class Query(_Message, tag=6):
    number: int


class Wound(_Message, tag=7):
    """An older transaction waits for a lock of this attempt."""

    number: int


class Blocking(_Message, tag=26):
    """This attempt is slow, and another transaction waits for one of its locks."""

    number: int


class Proceed(_Message, tag=8):
    """Stop withholding changes."""

    number: int
    keeps_hints: bool = False
    """Release only what the input of `Vote.awaited_peers` could hide."""
    only_deferred: bool = False
    """Release only the changes that `Vote.completing_peers` reports."""
    receivers: tuple[str, ...] = ()
    """If not empty, release only the changes of the groups with one of these members."""


class RoundGrant(_Message, tag=74):
    """The receiver may send its amendments of `steps`."""

    number: int
    round_number: int
    steps: tuple[int, ...]


class FloorRequest(_Message, tag=9):
    number: int
    timestamp: int


class Floor(_Message, tag=10):
    """The attempt commits, if at all, at `timestamp` or later."""

    number: int
    timestamp: int
    is_lead: bool = False
    """The attempt is known to need a slow node."""


class Ping(_Message, tag=13):
    send_time: float = 0.0


class Pong(_Message, tag=14):
    send_time: float = 0.0
    """Copied from the ping."""
    vote_seconds: float = 0.0
    """If the sender's disk or database is persistently slow, how long its fastest recent vote took."""
    has_database_problem: bool = False
    has_stalled: bool = False
    """The sender's process has just resumed, so the ping may have waited for it and not for the link."""


class AdmissionLimit(_Message, tag=29):
    """The sender is overloaded: keep at most `limit` of your clients' writes open in groups with it."""

    process_index: int
    """Each of the sender's processes has its own limit, and the lowest holds."""
    limit: int
    """0 ends it."""


class Stalled(_Message, tag=15):
    """Answers a query: the coordinator cannot obtain the decision, so the receiver should seal."""

    number: int


class Recheck(_Message, tag=19):
    """The attempt is about to be refused. Vote again, to show that the locks are still held."""

    number: int


# Contention queues.


class TurnRequest(_Message, tag=20):
    turn: int


class TurnGrant(_Message, tag=21):
    turn: int
    priority: int
    is_contended: bool
    predecessor: AttemptId | None
    """Start once this attempt's deltas have arrived. A second grant without it follows."""


class TurnEnd(_Message, tag=22):
    turn: int
    is_aborted: bool


class Delegate(_Message, tag=23):
    ticket: int
    path: tuple[str, ...]
    host: str
    update: RowUpdate
    key_digest: bytes = b""
    """Only on the first hop."""


class DelegateReply(_Message, tag=24):
    """The delegated write was not applied. Without a refusal, its origin should run it."""

    ticket: int
    refusal: Refusal | None


class QueueHost(_Message, tag=25):
    """The attempt changes contended rows, whose queue is at `host`."""

    number: int
    host: str


# Comparing and repairing the copies of a group.


class Stage(IntEnum):
    """A member's standing in a group."""

    INITIAL = 0
    """Listed at the member's first start. Its copy takes no writes until all copies are found equal."""
    JOINING = 1
    """Its view is private until a switch admits it."""
    COPYING = 2
    """Joining, and replacing the rows of its view with the group's."""
    STARTED = 3
    STOPPED = 4
    """Its agreed view no longer compiles, so the group takes no writes until a switch."""
    LEFT = 5


class GroupOffer(_Message, tag=30):
    """What the sender's files ask of a group, and how far it has come with that."""

    group: str
    fingerprint: int
    stage: Stage
    checksum: int | None = None
    """Of the sender's copy before the group's first write."""
    nonce: int = 0
    """Identifies the sender's proposal. An answer from a member without one has 0."""
    is_requested: bool = False
    """The sender needs the switch, and does not merely take part in it."""
    has_new_view: bool = False
    """The sender joins or changes a view. Unless some party does, the copies need no comparison."""
    is_scanned: bool = False
    takes_rows: bool = False
    is_ready: bool = False
    is_receiver_member: bool = False
    """By the definition that is in effect at the sender."""
    refused_nonce: int = 0
    """The receiver's proposal, if a switch found that the copies differ."""
    is_empty: bool = False
    """The sender joins, and its views show no row."""
    is_partial: bool = False
    """The sender joins, and has begun to copy rows from another member."""
    has_invalid_rows: bool = False
    """A proposed view of the sender violates the key or a column type of its table."""
    subject: str = ""
    """The member that joins or leaves by standing consent, or "" for a change of the group's terms."""
    has_missed_keys: bool = False
    """The sender stays, and has stored the missed keys of each suspended member that the switch omits."""
    has_all_consents: bool = False
    """The sender is the hub of a change with a subject, and every party has consented."""


class DefinitionRequest(_Message, tag=118):
    """The sender wants to join a group with standing consent, whose members its files need not have."""

    group: str


class DefinitionReply(_Message, tag=119):
    group: str
    definition: Group
    """The one in effect."""
    suspended_members: tuple[str, ...]


class SwitchRequest(_Message, tag=31):
    header: Header
    group: str
    fingerprint: int
    parties: tuple[str, ...]
    subject: str = ""


class SuspensionRequest(_Message, tag=114):
    """The controller asks for a vote on the switch that suspends or resumes `members`."""

    header: Header
    members: tuple[str, ...]
    silent_members: tuple[str, ...]
    """A party that gets an answer from one of these refuses."""
    parties: tuple[str, ...]
    epochs: dict[str, int]
    """As they are after the switch."""


class CopyRequest(_Message, tag=32):
    """Asks for the next chunk of a pass, and acknowledges the one before it."""

    group: str
    fingerprint: int
    is_proposed: bool
    session: int
    sequence: int
    digests: dict[str, dict[int, int]]
    """Of the sender's tables, at sequence 0."""
    keys: list[tuple[str, Row]]
    """Rows that the sender has or has changed, and that may differ."""
    needs_key_history: bool = False
    """The pass ends with sequence 0, whose chunk has `key_history`."""


class CatchUpRequest(CopyRequest, tag=115):
    """Of a suspended member. The pass has only the keys that it has missed, so it needs no `digests`."""


class CopyState(IntEnum):
    RUNNING = 0
    DRAINED = 1
    """The sender has now sent the current state of every row that may differ."""
    EXPIRED = 2
    """The sender does not know the session."""
    DECLINED = 3
    """The sender does not share the group with the receiver."""
    MISMATCHED = 4
    """It does, under another definition."""


class CopyChunk(_Message, tag=33):
    group: str
    session: int
    sequence: int
    state: CopyState
    rows: list[tuple[str, Row, Row | None]] = []
    """(table, key, current row)."""
    ranges: dict[str, KeyRanges] = {}
    """Where the digests differ, at sequence 0."""
    switch: AttemptId | None = None
    """The switch that holds the sender's peer lock."""
    timestamp: int = 0
    definition: Group | None = None
    """The sender's, if `state` is `MISMATCHED`."""
    key_history: KeyHistory | None = None


class ReleaseRequest(_Message, tag=36):
    """Has the receiver applied the attempt, and does it share no group with the `evicted` peers?"""

    attempt_id: AttemptId
    evicted: tuple[str, ...]


class ReleaseReply(_Message, tag=37):
    attempt_id: AttemptId
    evicted: tuple[str, ...]


class SummaryRequest(Struct, array_like=True):
    group: str
    fingerprint: int
    is_proposed: bool
    """Summarize the view that a pending change proposes."""
    table: str
    ranges: KeyRanges


class VerifyRequest(_Message, tag=34):
    """A step of a verification: connect, open a snapshot at `timestamp`, summarize `tables`, or end."""

    group: str
    """One that the sender and the receiver share."""
    session: int
    sequence: int
    """Counts from 1. Repeating an earlier number, or 0, keeps the session open."""
    timestamp: int = 0
    tables: list[SummaryRequest] = []
    is_last: bool = False
    is_background: bool = False
    """Nobody waits for the result."""


class VerifyState(IntEnum):
    RUNNING = 0
    DONE = 1
    LATE = 2
    """The snapshot could not be opened at the requested timestamp."""
    FAILED = 3


class VerifyReply(_Message, tag=35):
    group: str
    session: int
    sequence: int
    state: VerifyState = VerifyState.RUNNING
    clock: int = 0
    summaries: list[RangeSummary | None] = []
    """For each of the request's `tables`. None if the fingerprints of its group differ."""


Message = (
    Delta
    | DeltaOffer
    | ChunkRequest
    | ChunkReply
    | Progress
    | Vote
    | Decision
    | Confirm
    | Finished
    | Rejected
    | Unavailable
    | Query
    | Wound
    | Blocking
    | Proceed
    | RoundGrant
    | FloorRequest
    | Floor
    | Ping
    | Pong
    | AdmissionLimit
    | Stalled
    | Recheck
    | TurnRequest
    | TurnGrant
    | TurnEnd
    | Delegate
    | DelegateReply
    | QueueHost
    | GroupOffer
    | DefinitionRequest
    | DefinitionReply
    | SwitchRequest
    | ReleaseRequest
    | ReleaseReply
    | SuspensionRequest
    | CopyRequest
    | CatchUpRequest
    | CopyChunk
    | VerifyRequest
    | VerifyReply
    | ReceiptMessage
    | RecoveryMessage
    | ReservationMessage
    | SuspensionMessage
    | WitnessMessage
)
