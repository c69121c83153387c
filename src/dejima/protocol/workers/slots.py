"""Divides attempts into slots, each with one worker. A slot is a hint: any process takes any message."""

from collections.abc import Callable
from typing import Any
from zlib import crc32

from dejima.engine.interface import Step
from dejima.engine.jobs import LockEstimator
from dejima.model.changes import LockKey
from dejima.protocol import messages
from dejima.protocol.messages import Batch, Delta, Header

NUMBER_SLOT_COUNT = 12
"""Of the slots of other peers' attempts. It is divisible by 1, 2, 3, 4 and 6 workers."""
SLOT_COUNT = 15
"""Of the slots that other nodes address. The last ones get only the votes on a worker's own attempts."""
ADDRESSED_SLOTS = (1 << SLOT_COUNT) - 1
RANGE_SLOT_COUNT = 48
"""The further slots, for the ranges of ordered claims. Only the range's owner can compute them."""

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

_NUMBER_MODULUS = 32
"""The last `SLOT_COUNT` remainders of an attempt's number name the slot of a worker that coordinates it."""


def get_coordinator_slot(number: int) -> int | None:
    slot = number % _NUMBER_MODULUS - (_NUMBER_MODULUS - SLOT_COUNT)
    return slot if slot >= 0 else None


def create_attempt_number(create_identifier: Callable[[], int], slot_mask: int) -> int:
    """Return the next identifier for a coordinator with `slot_mask`, which is 0 for the main process."""
    while True:
        slot = get_coordinator_slot(number := create_identifier())
        if (not slot_mask) if slot is None else slot_mask >> slot & 1:
            return number


def compute_number_slot(number: int) -> int:
    """Return the slot of an attempt at its other participants. Remainders alone would be uneven."""
    return (number * 0x9E3779B1 >> 20 & 0xFFF) % NUMBER_SLOT_COUNT


def compute_range_slot(key: LockKey) -> int:
    return SLOT_COUNT + crc32(repr(key).encode()) % RANGE_SLOT_COUNT


def has_own_step(batch: Batch, name: str) -> bool:
    return any([name in path for _, path in batch.tickets.values()])  # noqa: C419


def needs_main_process(header: Header, name: str) -> bool:
    """Return whether a delta with `header` must not begin its attempt in a worker of the peer `name`.

    Any turn of a queue may have a write of this peer, and the turns pipeline only within one process.
    """
    batch = header.batch
    return header.coordinator == name or (
        batch is not None and (bool(batch.host) or has_own_step(batch, name))
    )


def get_slot(sender: str, receiver: str, message: Any) -> int | None:
    """Return the slot to which `sender` should address `message`, or None for the receiver's main process."""
    message_type = type(message)
    if message_type is Delta:
        header = message.header
        return None if needs_main_process(header, receiver) else compute_number_slot(header.number)
    if message_type in COORDINATOR_MESSAGES:
        return get_coordinator_slot(message.number)
    return compute_number_slot(message.number) if message_type in PARTICIPANT_MESSAGES else None


def select_evaluation_slot(delta: Delta, estimator: LockEstimator) -> int:
    """Return the slot that should evaluate the attempt of a first `delta`. A range's claims share one."""
    key = estimator.find_claimed_range(Step(incoming=[(delta.group, each)]) for each in delta.steps.values())
    return compute_number_slot(delta.header.number) if key is None else compute_range_slot(key)
