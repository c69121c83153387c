"""What a worker and the sequencer send each other. One channel keeps the messages of an attempt in order."""

from msgspec import Raw, Struct, defstruct, structs

from dejima.engine.interface import Commit, Operations
from dejima.model.changes import LockSet
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.messages import Pong

OpaqueCommit = defstruct(
    "OpaqueCommit",
    [
        (
            each.name,
            Raw if each.name == "operations" else each.type,
            *([] if each.required else [each.default]),
        )
        for each in structs.fields(Commit)
    ],
    array_like=True,
    gc=False,
)
"""A `Commit` with the same encoding, whose operations stay encoded."""


class _Message(Struct, array_like=True, gc=False):
    pass


class Lock(_Message, tag=1):
    attempt_id: AttemptId
    priority: int
    locks: LockSet
    snapshot_position: int


class Prepare(_Message, tag=2):
    attempt_id: AttemptId
    min_proposal: int
    has_lead: bool
    incarnations: tuple[int, ...]
    commit: Raw
    groups: tuple[str, ...]
    key_digests: dict[str, bytes] | None


class Decide(_Message, tag=3):
    attempt_id: AttemptId
    revision: int
    timestamp: int
    clock: int
    """The fastest clock that the worker has heard of. A commit waits until the sequencer's reaches it."""


class Discard(_Message, tag=4):
    attempt_id: AttemptId


class SequenceValues(_Message, tag=5):
    operations: Operations


class Locked(_Message, tag=10):
    attempt_id: AttemptId
    is_granted: bool


class Durable(_Message, tag=11):
    """Answers the oldest unanswered `Prepare`."""

    revision: int
    proposal: int


class Synced(_Message, tag=12):
    attempt_id: AttemptId
    position: int


class PongReceived(_Message, tag=13):
    sender: str
    pong: Pong


Request = Lock | Prepare | Decide | Discard | SequenceValues
Reply = Locked | Durable | Synced | PongReceived
