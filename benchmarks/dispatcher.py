"""Bookings per second of one PostgreSQL dispatcher that picks the vehicle and has a join view per fleet.

Usage: python -m benchmarks.dispatcher --fleets 60 [--skip-locked] [--clients 256]
"""

from pathlib import Path

import typer

from dejima.verification.bench.display import publish_report
from dejima.verification.bench.parameters import BenchmarkError, DatabaseKind, GimletParameters, Load, Profile
from dejima.verification.bench.runs import run_benchmark


def measure_dispatcher(
    fleets: int = 60,
    skip_locked: bool = False,
    clients: int = 256,
    duration: float = 8.0,
    scale: float = 0.5,
    directory: Path | None = None,
    json: Path | None = None,
) -> None:
    """Send one-shot bookings from 8 apps in a closed loop. `scale` 0.5 provides 45,000 free vehicles."""
    parameters = GimletParameters(
        scale,
        dispatcher_count=2,
        fleet_count=fleets,
        database=DatabaseKind.POSTGRESQL,
        profile=Profile.PRODUCTION,
        rides_per_vehicle=2,
        booking_dispatcher=2 if skip_locked else 1,
    )
    report = run_benchmark(parameters, Load(0, clients, duration, warmup_seconds=3), directory=directory)
    if report["types"].keys() - {"book", "look_up"}:
        raise BenchmarkError(f"every vehicle was booked before the end; raise {scale=}")
    publish_report(report, json)


if __name__ == "__main__":
    typer.run(measure_dispatcher)
