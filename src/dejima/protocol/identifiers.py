"""The identifiers of attempts and revisions."""

AttemptId = tuple[str, int]
"""(coordinator, number)."""

BOOT_SHIFT = 40
"""Attempt numbers and vote identifiers are `boot << BOOT_SHIFT | counter`, so they never decrease."""


def format_attempt_id(attempt_id: AttemptId) -> str:
    coordinator, number = attempt_id
    return f"{coordinator}-{number >> BOOT_SHIFT}-{number & ((1 << BOOT_SHIFT) - 1)}"
