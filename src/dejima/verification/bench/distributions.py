"""Skewed random choices."""

from bisect import bisect
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate
from random import Random
from typing import TypeVar

T = TypeVar("T")


def compute_zipf_weights(count: int, exponent: float) -> list[float]:
    """Return the probabilities of ranks 1 to `count`."""
    weights = [float(rank**-exponent) for rank in range(1, count + 1)]
    total = sum(weights)
    return [weight / total for weight in weights]


def create_sampler(random: Random, values: Sequence[T], weights: Iterable[float]) -> Callable[[], T]:
    """Return a function that draws one of `values` in proportion to `weights`."""
    *bounds, total = accumulate(weights)
    draw_fraction = random.random
    return lambda: values[bisect(bounds, draw_fraction() * total)]
