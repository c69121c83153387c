"""The identifiers of attempts and revisions."""

AttemptId = tuple[str, int]
"""(coordinator, number)."""

BOOT_SHIFT = 40
"""Attempt numbers and revisions are `boot << BOOT_SHIFT | counter`, so they never decrease."""
PRIVATE_BIT = 1 << (BOOT_SHIFT - 1)
"""Marks the number of an attempt that has reached no other peer. Those have a counter of their own."""


def format_attempt_id(attempt_id: AttemptId) -> str:
    coordinator, number = attempt_id
    kind = "local-" if number & PRIVATE_BIT else ""
    return f"{coordinator}-{number >> BOOT_SHIFT}-{kind}{number & (PRIVATE_BIT - 1)}"
