"""`dejima simulate`."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Annotated

import typer


def run_simulation(
    seed: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    count: Annotated[int, typer.Option(min=1, help="The number of seeds. One seed prints its trace.")] = 1,
    processes: Annotated[int, typer.Option(min=1, help="Worker processes for a range of seeds.")] = 1,
    regions: Annotated[
        list[int] | None,
        typer.Option(min=2, help="Instead, measure an alliance of this many 20-peer regions. Repeatable."),
    ] = None,
    reconfigure: Annotated[bool, typer.Option(help="Instead, join, change, leave and evict.")] = False,
    standbys: Annotated[bool, typer.Option(help="Give one or two peers standbys, which fail too.")] = False,
    overload: Annotated[bool, typer.Option(help="Instead, write faster than some peers can commit.")] = False,
    suspension: Annotated[bool, typer.Option(help="Add suspendable members, with long outages.")] = False,
    workers: Annotated[
        bool, typer.Option(help="Give each peer up to three workers, which fail too.")
    ] = False,
) -> None:
    """Check the protocol in a deterministic simulation with random topologies, traffic and faults."""
    if regions:
        _print_scaling(regions, seed)
        return
    from dejima.verification.simulation import overload as overload_run
    from dejima.verification.simulation import reconfiguration, run
    from dejima.verification.simulation import suspension as suspension_run
    from dejima.verification.simulation.standbys import run as standby_run

    options = {reconfiguration: reconfigure, standby_run: standbys, overload_run: overload}
    module = next((each for each, is_set in (options | {suspension_run: suspension}).items() if is_set), run)
    run_seed = partial(module.run_seed, has_workers=workers)
    counts, failed_seeds = (
        _trace_seed(run_seed, seed) if count == 1 else _sweep_seeds(run_seed, seed, count, processes)
    )
    for name, value in sorted(counts.items()):
        print(f"{name:<40}{value:>14,}")
    if failed_seeds:
        print("failing seeds:", *failed_seeds)
    print(f"{count - len(failed_seeds)} of {count} seeds passed")
    if failed_seeds:
        raise typer.Exit(1)


def _print_scaling(region_counts: list[int], seed: int) -> None:
    from dejima.verification.simulation.scale import ScaleResult, measure_alliance

    results = [measure_alliance(region_count, seed) for region_count in region_counts]
    for name, *values in zip(ScaleResult._fields, *results, strict=True):
        print(f"{name:<28}", *(f"{round(value, 2):>10,}" for value in values))


def _trace_seed(run_seed: Callable[..., Counter[str]], seed: int) -> tuple[Counter[str], list[int]]:
    from dejima.verification.simulation.scheduler import ViolationError

    try:
        return run_seed(seed, print), []
    except ViolationError as error:
        print(f"seed {seed} failed: {error}")
        return Counter(), [seed]


def _sweep_seeds(
    run_seed: Callable[..., Counter[str]], first_seed: int, seed_count: int, process_count: int
) -> tuple[Counter[str], list[int]]:
    from dejima.verification.simulation.sweep import run_seeds

    counts: Counter[str] = Counter()
    failed_seeds = []
    for result in run_seeds(run_seed, range(first_seed, first_seed + seed_count), process_count):
        counts += result.counts
        if result.error:
            failed_seeds.append(result.seed)
            print(f"seed {result.seed} failed: {result.error}", flush=True)
    return counts, failed_seeds
