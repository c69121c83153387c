"""Divides attempts into slots, each with one worker. A slot is a hint: any process takes any message."""

from typing import Any
from zlib import crc32

from dejima.engine.interface import Step
from dejima.engine.jobs import LockEstimator
from dejima.protocol import messages
from dejima.protocol.messages import Delta, Header

SLOT_COUNT = 12
"""Divisible by 1, 2, 3, 4 and 6 workers."""

PARTICIPANT_MESSAGES = (messages.Proceed, messages.RoundGrant, messages.Unavailable)
"""The worker of the attempt `(sender, number)` handles these without the sequencer."""
COORDINATOR_MESSAGES = (
    messages.Vote,
    messages.Progress,
    messages.Wound,
    messages.Blocking,
    messages.FloorRequest,
)
"""The same for the attempt `(receiver, number)`."""

_NUMBERED_TYPES = frozenset(
    (*PARTICIPANT_MESSAGES, *COORDINATOR_MESSAGES, messages.Decision, messages.Confirm, messages.Finished)
)


def compute_number_slot(number: int) -> int:
    """Attempt numbers alternate with revisions, so their remainders alone would be uneven."""
    return (number * 0x9E3779B1 >> 20 & 0xFFF) % SLOT_COUNT


def compute_key_slot(key: object) -> int:
    """Return the slot of a range's key or of a queue's host, which is the same in every process."""
    return crc32(repr(key).encode()) % SLOT_COUNT


def has_own_write(header: Header, name: str) -> bool:
    """Return whether the attempt has the peer `name` as its coordinator, its host or an origin."""
    batch = header.batch
    return header.coordinator == name or (
        batch is not None and (batch.host == name or any(name in path for _, path in batch.tickets.values()))
    )


def get_slot(sender: str, receiver: str, message: Any) -> int | None:
    """Return the slot to which `sender` should address `message`, or None for the receiver's main process."""
    if type(message) is Delta:
        header = message.header
        if header.batch is not None and (header.batch.host or has_own_write(header, receiver)):
            return None
        return compute_number_slot(header.number)
    return compute_number_slot(message.number) if type(message) in _NUMBERED_TYPES else None


def select_evaluation_slot(delta: Delta, estimator: LockEstimator) -> int:
    """Return the slot that should evaluate the attempt of a first `delta`.

    Attempts pipeline only within one process, so the turns of a queue and the claims of a range share a slot.
    """
    header = delta.header
    if header.batch is not None and header.batch.host:
        return compute_key_slot(header.batch.host)
    key = estimator.find_claimed_range(Step(incoming=[(delta.group, each)]) for each in delta.steps.values())
    return compute_number_slot(header.number) if key is None else compute_key_slot(key)
