"""Sparse histograms of durations, which are fine enough for a p99 and can be added and subtracted."""

import math
from collections import Counter, defaultdict
from functools import partial

Timings = dict[str, dict[str, dict[int, int]]]
"""By group and name, how often each duration occurred. The durations are rounded microseconds."""

_BUCKETS_PER_E_FOLD = 16
"""The rounding error is at most 3%."""
_BUCKET_MICROSECONDS = [round(math.expm1(index / _BUCKETS_PER_E_FOLD)) for index in range(640)]
"""The last exceeds the Unix time, and thereby any jump of a clock."""


def create_timings() -> Timings:
    """Return timings in which each group, name and duration is created at its first use."""
    return defaultdict(partial(defaultdict, Counter))


def round_duration(seconds: float) -> int:
    """Return the key in `Timings` of `seconds`. A negative duration counts as 0."""
    return _BUCKET_MICROSECONDS[round(math.log1p(seconds * 1e6) * _BUCKETS_PER_E_FOLD)] if seconds > 0 else 0
