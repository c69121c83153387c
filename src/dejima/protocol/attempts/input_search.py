"""Splits deltas that contradict each other into the subsets that a trial accepts."""

from collections.abc import Callable
from itertools import chain, combinations

from dejima.protocol.attempts.cascade import Results
from dejima.protocol.trial_runner import Evaluation

_MAX_CANDIDATE_COUNT = 32
"""The number of trials is quadratic in this."""


def find_alternatives(
    candidate_count: int,
    run_trial: Callable[[frozenset[int]], Evaluation[Results]],
    trials: dict[frozenset[int], Results],
) -> Evaluation[dict[frozenset[int], Results]]:
    """Return maximal accepted sets of candidate indexes, so that each accepted pair is part of one.

    `trials` caches the result of each subset. It stays valid while candidates are only appended.
    """

    def is_accepted(subset: frozenset[int]) -> Evaluation[bool]:
        if subset not in trials:
            trials[subset] = yield from run_trial(subset)
        return all(result.refusal is None for result in trials[subset].values())

    alternatives: dict[frozenset[int], Results] = {}
    indexes = range(min(candidate_count, _MAX_CANDIDATE_COUNT))
    for seed in chain(combinations(indexes, 1), combinations(indexes, 2)):
        subset = frozenset(seed)
        if not any(subset <= other for other in alternatives) and (yield from is_accepted(subset)):
            for index in indexes:
                if (yield from is_accepted(subset | {index})):
                    subset |= {index}
            alternatives[subset] = trials[subset]
    return alternatives
