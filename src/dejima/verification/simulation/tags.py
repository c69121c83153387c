"""Tags: text values that name the transaction that wrote them and the scope in which they may be shared.

They let the checker attribute row operations and message contents without knowing either format.
"""

import re

PRIVATE_SCOPE = "private"
"""No group shares this scope."""

_TAG_PATTERN = re.compile(rb"<(\d+):(private|left|right|zone\d)>")


def format_tag(transaction_number: int, scope: str) -> str:
    """Transaction number 0 stands for the initial data."""
    return f"<{transaction_number}:{scope}>"


def get_zone_scope(zone: int) -> str:
    return f"zone{zone}"


def find_tags(payload: bytes) -> list[tuple[int, str]]:
    """Return the (transaction number, scope) of each tag in `payload`, in order."""
    return [(int(number), scope.decode()) for number, scope in _TAG_PATTERN.findall(payload)]
