"""What a peer and its workers send each other. The sender of a request chooses its `request_id`.

Whatever a SQL session or a trial derives from a client's values is pickled, because msgpack cannot hold
every value.
"""

from msgspec import Raw, Struct

from dejima.config.launch import PeerLaunch
from dejima.engine.claims.stripes import StripeOwner
from dejima.engine.interface import Operations
from dejima.frontends.http.exchange import Request
from dejima.frontends.queries import QueryCounts
from dejima.model.transactions import Outcome, TransactionRequest


class _Message(Struct, array_like=True, gc=False):
    pass


class Write(_Message, tag=0):
    request_id: int
    request: TransactionRequest


class WriteOutcome(_Message, tag=1):
    request_id: int
    outcome: Outcome


class RelayedRequest(_Message, tag=2):
    """Ends with `Response` or `Close`."""

    request_id: int
    request: Request


class Response(_Message, tag=3):
    request_id: int
    head: bytes
    body: bytes


class StreamStart(_Message, tag=4):
    request_id: int


class StreamData(_Message, tag=5):
    request_id: int
    data: bytes
    needs_resume: bool


class StreamResume(_Message, tag=6):
    """The client's connection is writable."""

    request_id: int


class Close(_Message, tag=7):
    """To a worker: close the connection. To the peer: the connection of a stream has closed."""

    request_id: int


class Configuration(_Message, tag=8):
    """Urgent. The first message to a worker, repeated at each reload."""

    launch: PeerLaunch
    has_adapter: bool
    evaluates_attempts: bool
    http_socket_count: int
    """The worker's other listening sockets are those of the SQL port."""


class PeerState(_Message, tag=9):
    """Urgent. See `DataService`."""

    is_ready: bool = False
    pickled_reader_factory: bytes | None = None
    """None if only the peer can run queries."""
    pickled_partial_copy_pattern: bytes | None = None
    is_in_takeover: bool = False
    """See `PrimaryService.is_in_takeover`."""


class Drain(_Message, tag=10):
    """Stop accepting connections, finish the running requests and exit."""


class Heartbeat(_Message, tag=11):
    """Sent periodically from the end of the worker's start."""

    utilization: float
    """Of its main thread, since the previous heartbeat."""
    query_counts: QueryCounts | None


class AdapterChange(_Message, tag=12):
    """Urgent. The peer has closed its PostgreSQL adapter."""

    version: int
    pickled_attachment: bytes | None
    """That of the next adapter, once workers may use it."""


class AdapterAttached(_Message, tag=28):
    """The worker has compiled the rules of that `AdapterChange`."""

    version: int


class BackendPids(_Message, tag=29):
    """Of the worker's trial connections."""

    pids: list[int]


class ObservedNames(_Message, tag=30):
    """What one process has learned from client SQL. It precedes the messages that depend on it."""

    sequence_names: set[str]
    claim_key_names: set[str]


class SequenceValues(_Message, tag=31):
    """The argument of `SequenceTracker.record_values`. It precedes the results that use the values."""

    operations: Operations


class TrialsBlocked(_Message, tag=34):
    """See `PostgresqlDatabase.on_trials_blocked`."""


class AdapterUpdate(_Message):
    """What the worker's next trials must know. It accompanies another message, so that it wakes no worker."""

    pickled_operations: list[bytes] | None
    """For `RowCache.add_committed_operations`, those of each apply since the previous update."""
    pending_sequence_values: dict[str, int]
    """The peer's `SequenceTracker.pending_values`."""
    stripe_owner: StripeOwner


class StartJob(_Message, tag=32):
    job_id: int
    pickled_job: bytes
    """A `TrialJob`, and the set that its requests have in place of the lock table."""
    received_count: int
    """The number of results whose locks that set reflects."""
    adapter_update: AdapterUpdate


class Notices(_Message, tag=35):
    batch: Raw
    """A `NoticeBatch`, encoded before the sequencer changes the objects in it."""
    adapter_update: AdapterUpdate


class Requests(_Message, tag=36):
    batch: Raw
    """A `RequestBatch`."""


class RelayedFrame(_Message, tag=37):
    """The worker has no direct connection for these messages to `node`."""

    node: str
    node_messages: Raw


class ReceivedFrame(_Message, tag=38):
    """From `node`, while the worker has no adapter."""

    node: str
    node_messages: Raw


class NetworkState(_Message, tag=39):
    """Urgent. What direct connections need."""

    launch: PeerLaunch
    """With the published nodes, and with copies of the credentials that the peer has loaded."""
    level: int
    signed_order: bytes
    epoch: int
    node_epochs: dict[str, int]


class JobResult(_Message, tag=33):
    job_id: int
    pickled_result: bytes


class SessionBegin(_Message, tag=13):
    session_id: int
    age_seconds: float


class LockRequest(_Message, tag=14):
    session_id: int
    pickled_locks: bytes
    snapshot_position: int | None
    timeout_seconds: float | None


class LockReply(_Message, tag=15):
    """Urgent if it refuses."""

    session_id: int
    outcome: Outcome | None
    """None if the locks were granted without a wait."""


class SessionAbort(_Message, tag=16):
    """Urgent."""

    session_id: int
    outcome: Outcome


class SessionCommit(_Message, tag=17):
    """Ends with `WriteOutcome`."""

    request_id: int
    session_id: int
    pickled_captured: bytes
    idempotency_key: str | None


class SessionClose(_Message, tag=18):
    session_id: int


class LockCancellation(_Message, tag=27):
    session_id: int


class Migration(_Message, tag=19):
    """Ends with `WriteOutcome`."""

    request_id: int
    pickled_arguments: bytes


class OutcomeQuery(_Message, tag=20):
    """Its `Answer` is the result of `SessionService.get_outcome`."""

    request_id: int
    idempotency_key: str


class EpochQuery(_Message, tag=21):
    """Its `Answer` is the result of `Primary.confirm_epoch`."""

    request_id: int


class Cancellation(_Message, tag=22):
    """A cancel request that a worker passes to the peer, and the peer to all workers before its `Answer`.

    It is urgent, so it cannot reach a statement that the client sends after that answer.
    """

    request_id: int
    cancel_key: tuple[int, bytes]


class Answer(_Message, tag=23):
    request_id: int
    value: Outcome | bool | None


class SessionHostCall(_Message, tag=24):
    """A call of a method of `SessionHost`."""

    request_id: int
    method_name: str
    pickled_arguments: bytes


class SessionHostResult(_Message, tag=25):
    request_id: int
    pickled_result: bytes


class UrgentMessageEnd(_Message, tag=26):
    """Follows each urgent message. See `SharedCounters.urgent_message_counts`."""


Question = OutcomeQuery | EpochQuery | Cancellation
SessionRequest = (
    SessionBegin | LockRequest | LockCancellation | SessionCommit | SessionClose | Migration | OutcomeQuery
)
SessionMessage = LockReply | SessionAbort | SessionHostCall
PortRequest = Write | RelayedRequest | StreamResume | Close | Question | SessionRequest | SessionHostResult
PortMessage = SessionMessage | Response | StreamStart | StreamData | Close | PeerState | Cancellation | Drain
AdapterReport = JobResult | SequenceValues | ObservedNames | TrialsBlocked
AttemptMessage = Requests | RelayedFrame | ReceivedFrame
MessageToPeer = PortRequest | AdapterReport | AttemptMessage | AdapterAttached | BackendPids | Heartbeat
_AdapterMessage = AdapterChange | ObservedNames | StartJob | Notices | NetworkState
MessageToWorker = WriteOutcome | Answer | Configuration | UrgentMessageEnd | PortMessage | _AdapterMessage
