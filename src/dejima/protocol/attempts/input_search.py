"""Splits deltas that contradict each other into the subsets that a trial accepts."""

from collections.abc import Callable
from functools import cache
from itertools import chain, combinations

from dejima.protocol.attempts.cascade import Results

_MAX_CANDIDATE_COUNT = 32
"""The number of trials is quadratic in this."""


def find_alternatives(
    candidate_count: int, run_trial: Callable[[frozenset[int]], Results]
) -> dict[frozenset[int], Results]:
    """Return maximal accepted sets of candidate indexes, so that each accepted pair is part of one."""
    run_cached_trial = cache(run_trial)

    def is_accepted(subset: frozenset[int]) -> bool:
        return all(result.refusal is None for result in run_cached_trial(subset).values())

    alternatives: dict[frozenset[int], Results] = {}
    indexes = range(min(candidate_count, _MAX_CANDIDATE_COUNT))
    for seed in chain(combinations(indexes, 1), combinations(indexes, 2)):
        subset = frozenset(seed)
        if not any(subset <= other for other in alternatives) and is_accepted(subset):
            for index in indexes:
                if is_accepted(subset | {index}):
                    subset |= {index}
            alternatives[subset] = run_cached_trial(subset)
    return alternatives
