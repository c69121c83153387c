"""The timing of an attempt in a wide group, whose coordinator is its bottleneck (journal/wide-groups.md)."""

from dejima.protocol.clock import TICK_SECONDS

_VOTE_SECONDS_PER_MEMBER = 0.00025
_ALLOWANCE_FACTOR = 3


def estimate_vote_seconds(group_size: int) -> float:
    """Return the expected time from the start of an attempt to the last vote of `group_size` members."""
    return group_size * _VOTE_SECONDS_PER_MEMBER


def get_width_allowance(group_size: int) -> int:
    """Return the ticks by which a participant's timeouts grow, and between its probes of the coordinator."""
    return int(_ALLOWANCE_FACTOR * estimate_vote_seconds(group_size) / TICK_SECONDS)
