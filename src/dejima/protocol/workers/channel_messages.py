"""What a worker and its sequencer send each other, in order and without loss.

A *handle* is the worker's number for one of its `ParticipantState` objects. Either side ignores a handle that
it no longer knows. These messages never leave the peer, so they have no protocol level.
"""

from enum import IntEnum

from msgspec import Struct

from dejima.config.model import Alliance
from dejima.engine.interface import SkippedRows
from dejima.model.changes import LockKey, LockSet
from dejima.protocol.attempts.revision_drafts import RevisionDraft
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.membership.absence_avoidance import AbsenceReport
from dejima.protocol.messages import Delta, Header, Message
from dejima.protocol.records import GroupRecord

SEQUENCER_INDEX = 0
"""The key of a worker's batch in `Effects.channel_batches`. The indexes of workers begin at 1."""
HANDOVER_SHIFT = 24
"""An owner counts its votes from `handover_count << HANDOVER_SHIFT`, so they replace an earlier one's."""
MAX_DEFERRAL_SECONDS = 0.02
"""A message for which nothing waits goes with the next batch, or after this time. That saves a wake-up."""
EXPEDITE_SECONDS = 1.0


class _Message(Struct, array_like=True, gc=False):
    pass


class Forwarded(_Message, tag=1):
    """A node's message that the other process must handle."""

    sender: str
    message: Message


# From a worker to the sequencer.


class Open(_Message, tag=2):
    """The worker has begun an attempt. `Redirect` refuses that, and nothing confirms it."""

    handle: int
    header: Header
    handover_count: int


class Lock(_Message, tag=3):
    """Validate a trial, whose locks the worker's own table has granted. `Verdict` answers."""

    handle: int
    locks: LockSet
    """All that the attempt holds in the worker."""
    snapshot_position: int
    skipped_handles: list[int]
    """The predecessors whose apply does not make the trial stale."""
    needs_number: bool
    """The worker coordinates the attempt, and publishes it if the trial is valid."""
    range_key: LockKey | None
    """Set if the attempt belongs to a range of the worker. No `Redirect` then answers a conflict."""


class Pin(_Message, tag=4):
    """Apply none of `predecessor_handles` until `Unpin`. `Pinned` answers."""

    handle: int
    predecessor_handles: list[int]


class Unpin(_Message, tag=5):
    handle: int


class Prepare(_Message, tag=6):
    """Log a revision. `Durable` answers."""

    handle: int
    draft: RevisionDraft
    has_waited: bool


class RaiseBound(_Message, tag=7):
    """See `TimestampOrder.raise_bound`."""

    handle: int
    timestamp: int


class Propose(_Message, tag=8):
    """Have the witnesses decide an attempt that the worker coordinates. `Committed` or `Ended` answers."""

    handle: int
    record: CommitRecord


class Discard(_Message, tag=9):
    """No revision of the attempt can commit."""

    handle: int
    is_abort: bool


class Return(_Message, tag=10):
    """Only the main process can evaluate the attempt. `Redirect` or `Ended` answers."""

    handle: int


class Probe(_Message, tag=11):
    """See `FailureDetector.probe_node`."""

    node: str


class LateMessage(_Message, tag=12):
    """See `LinkMonitor.record_delta_age` or, for a vote, `LinkMonitor.sample_node`."""

    node: str
    delta_age_seconds: float | None


class MemberNeeded(_Message, tag=13):
    report: AbsenceReport


class Expedite(_Message, tag=14):
    """An attempt waits for another of the same worker, so for a while no outcome may wait for a batch."""


Request = (
    Forwarded
    | Open
    | Lock
    | Pin
    | Unpin
    | Prepare
    | RaiseBound
    | Propose
    | Discard
    | Return
    | Probe
    | LateMessage
    | MemberNeeded
    | Expedite
)


class RequestBatch(Struct, array_like=True, gc=False):
    generation: int
    """That of the last `Start`. Of an earlier generation, only `Forwarded` counts."""
    clock: int
    """The worker's `TimestampOrder.read_clock`."""
    requests: list[Request]
    counters: dict[str, int]
    """Their increases since the previous batch."""


# From the sequencer to a worker.


class Start(_Message, tag=20):
    """The configuration, which does not change until `Stop`."""

    generation: int
    worker_index: int
    name: str
    alliance: Alliance
    listed_peers: list[str]
    protocol_level: int
    boot: int
    groups: dict[str, GroupRecord]
    suspended_members: frozenset[str]


class Stop(_Message, tag=21):
    """The sequencer has taken over all attempts of this generation."""


class Slots(_Message, tag=22):
    """The worker may begin the attempts of these slots without `Assigned`."""

    slot_mask: int


class Assigned(_Message, tag=23):
    """A delta of an attempt that the worker has, or should begin."""

    sender: str
    delta: Delta
    handover_count: int
    range_key: LockKey | None = None
    """A trial in another process has shown that the attempt changes the first rows of this range."""


class Validity(IntEnum):
    VALID = 0
    STALE = 1
    """The locks are granted, but the trial must run again."""
    BLOCKED = 2
    """The trial must run again after `Woken`."""


class Verdict(_Message, tag=24):
    handle: int
    validity: Validity
    number: int = 0
    """See `Lock.needs_number`."""


class Woken(_Message, tag=25):
    handle: int


class Pinned(_Message, tag=26):
    handle: int
    closed_handles: list[int]
    """The predecessors that have ended or whose apply is due. If there is one, none is pinned."""


class Durable(_Message, tag=27):
    """Answers the attempt's oldest unanswered `Prepare`. Only this permits a yes vote."""

    handle: int
    revision: int
    proposal: int


class Committed(_Message, tag=28):
    handle: int
    revision: int
    timestamp: int


class Applied(_Message, tag=29):
    handle: int


class Ended(_Message, tag=30):
    """The attempt has aborted, or the sequencer has taken it over."""

    handle: int


class Redirect(_Message, tag=31):
    """End the attempt, which has had no valid trial, and forward its deltas."""

    handle: int


class FailedOver(_Message, tag=33):
    """See `Node.handle_failover`."""

    node: str


class Health(_Message, tag=34):
    """The attributes of the sequencer's `FailureDetector`, `LinkMonitor` and `AbsenceTracker`."""

    unreachable: dict[str, bool]
    slow_nodes: dict[str, float]
    slow_links: dict[str, float]
    threshold_seconds: float
    own_round_trip_ms: int
    skipped_rows: SkippedRows | None
    absent_members: list[str]
    stored_members: list[str]
    silent_ticks: dict[str, int] = {}
    """Of the `unreachable` nodes. Their increase alone causes no notice."""


Notice = (
    Forwarded
    | Start
    | Stop
    | Slots
    | Assigned
    | Verdict
    | Woken
    | Pinned
    | Durable
    | Committed
    | Applied
    | Ended
    | Redirect
    | FailedOver
    | Health
)


class NoticeBatch(Struct, array_like=True, gc=False):
    position: int
    """Every later trial of the worker must see the commits up to it, also one that reads cached rows."""
    clock: int
    typical_seconds: float
    """See `Clock`."""
    is_busy: bool
    """See `Participant.is_busy`."""
    notices: list[Notice]
