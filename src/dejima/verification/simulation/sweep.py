"""Runs many seeds on a pool of processes."""

import signal
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from types import FrameType
from typing import NamedTuple

from dejima.verification.simulation.scheduler import ViolationError

_MAX_CPU_SECONDS = 60

RunSeed = Callable[[int], Counter[str]]


class SeedResult(NamedTuple):
    seed: int
    counts: Counter[str]
    error: str = ""
    """Empty if the seed passed."""


def run_seeds(run_seed: RunSeed, seeds: range, process_count: int) -> Iterator[SeedResult]:
    with ProcessPoolExecutor(process_count) as executor:
        yield from executor.map(partial(_try_seed, run_seed), seeds, chunksize=4)


def _raise_cpu_timeout(signal_number: int, frame: FrameType | None) -> None:
    functions = " > ".join(entry.name for entry in traceback.extract_stack(frame, limit=12))
    raise ViolationError(f"progress: the run exceeds {_MAX_CPU_SECONDS} CPU seconds, in {functions}")


def _try_seed(run_seed: RunSeed, seed: int) -> SeedResult:
    signal.signal(signal.SIGVTALRM, _raise_cpu_timeout)
    signal.setitimer(signal.ITIMER_VIRTUAL, _MAX_CPU_SECONDS)
    try:
        return SeedResult(seed, run_seed(seed))
    except Exception as error:
        return SeedResult(seed, Counter(), f"{type(error).__name__}: {error}")
