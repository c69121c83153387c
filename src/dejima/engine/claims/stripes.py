"""Lets the claims of several processes take different rows without a message (journal/claim-stripes.md).

The keys of a table hash to stripes. A claim with SKIP LOCKED and no ORDER BY prefers the rows of its worker's
current stripe. That is only a preference: the locks resolve two claims of one row.
"""

from typing import NamedTuple

_INDEX_PARAMETER, _COUNT_PARAMETER = "_claim_stripe_index", "_claim_stripe_count"
ROTATION_SECONDS = 0.05
"""A worker has one stripe for this long. Otherwise every claim would scan the rows of an idle worker."""
ATTEMPT_ROTATION_SECONDS = 1.0
"""For workers that know only their own locks: a claim is applied before another one has its stripe."""


class StripeOwner(NamedTuple):
    """One of the processes of a peer that run claims."""

    worker_index: int = 0
    worker_count: int = 1
    rotation_seconds: float = ROTATION_SECONDS

    def bind_stripe(self, now: float) -> dict[str, int]:
        """Return the parameters of `build_stripe_condition`. All workers must read `now` from one clock.

        Every second stripe is unused, so that the locks of one owner's claims are granted before the next
        owner reaches that stripe.
        """
        stripe_count = 2 * self.worker_count
        stripe_index = (2 * self.worker_index + int(now / self.rotation_seconds)) % stripe_count
        return {_INDEX_PARAMETER: stripe_index, _COUNT_PARAMETER: stripe_count}


def build_stripe_condition(hash_sql: str) -> str:
    """Return SQL that tests whether the non-negative integer `hash_sql` selects the bound stripe."""
    return f"({hash_sql}) % CAST(:{_COUNT_PARAMETER} AS integer) = CAST(:{_INDEX_PARAMETER} AS integer)"
