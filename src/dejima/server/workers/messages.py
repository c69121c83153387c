"""What a peer and its HTTP workers send each other. A worker chooses each `request_id`."""

from msgspec import Struct

from dejima.api.http.exchange import Request
from dejima.api.queries import QueryCounts
from dejima.config.launch import PeerLaunch
from dejima.transactions import Outcome, TransactionRequest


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


class Credentials(_Message, tag=8):
    """The first message to a worker, repeated at each reload."""

    launch: PeerLaunch


class PeerReady(_Message, tag=9):
    """The peer is ready, with these rules and the last `Credentials`, until the shared version changes."""

    version: int
    pickled_reader_factory: bytes | None
    """None if only the peer can run queries."""


class Drain(_Message, tag=10):
    """Stop accepting connections, finish the running requests and exit."""


class Statistics(_Message, tag=11):
    """A worker sends the first one when it has started."""

    query_counts: QueryCounts


MessageToPeer = Write | RelayedRequest | StreamResume | Close | Statistics
MessageToWorker = WriteOutcome | Response | StreamStart | StreamData | Close | Credentials | PeerReady | Drain
